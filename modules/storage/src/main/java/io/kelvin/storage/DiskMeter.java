package io.kelvin.storage;

/** Is told of the progress of a job on the disk. */
public interface DiskMeter {
  DiskMeter NONE = (_, _) -> {};

  /**
   * Records a read that the page cache could not serve, once it has ended.
   *
   * @param isSeek false if it continues the job's previous read
   */
  void recordRead(int byteCount, boolean isSeek);

  /** Returns whether so many reads wait that the disk's throughput decides their latency. */
  default boolean hasBacklog() {
    return false;
  }
}
