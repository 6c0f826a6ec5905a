package io.kelvin.core;

/** Bounds on the heap that a scan needs beside its input and its accumulators. */
public final class ScanMemory {
  /** What one scan may use without a charge: a compute node's heap provides it for each core. */
  public static final long UNCHARGED_BYTES = 2 << 20;

  private static final long REGISTER_BYTES = (Batch.CAPACITY + Batch.PADDING) * Double.BYTES + 64;

  /** The cells of a page and of four batches, and the table that groups a page by block. */
  private static final long SCANNER_BASE_BYTES = 80 << 10;

  /** A page of a constant, as float32 and as float64. */
  private static final long CONSTANT_BYTES = 14 << 10;

  /** Four batches as float32 and as float64, and one that is widened. */
  private static final long REGISTERS_PER_INPUT_COLUMN = 7;

  /** The page buffers of one decoded column. */
  private static final long DECODER_BASE_BYTES = 64 << 10;

  private ScanMemory() {}

  /**
   * Returns a bound on one query's buffers in one scan.
   *
   * @param columnCount the columns of the query, with lat, lon and time
   * @param inputColumnCount those of them that the aggregates' inputs read
   * @param registerCount the intermediate values that its expressions hold at once
   */
  public static long estimateScannerBytes(
      int columnCount, int inputColumnCount, int registerCount) {
    return SCANNER_BASE_BYTES
        + columnCount * CONSTANT_BYTES
        + (inputColumnCount * REGISTERS_PER_INPUT_COLUMN + registerCount) * REGISTER_BYTES;
  }

  /** Returns a bound on a column's decoder, which keeps a copy of its largest chunk. */
  public static long estimateDecoderBytes(int maxChunkLength) {
    return DECODER_BASE_BYTES + maxChunkLength + maxChunkLength / 4;
  }
}
