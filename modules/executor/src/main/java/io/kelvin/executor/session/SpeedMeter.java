package io.kelvin.executor.session;

import io.kelvin.protocol.proto.NodeSpeed;
import io.kelvin.protocol.proto.WorkStatsOrBuilder;
import java.util.LinkedHashMap;

/**
 * Measures a node's speeds from the work that it does, for the cost model. Confined to the event
 * loop.
 *
 * <p>Each recent query gives one sample of each speed. Code that is not yet compiled, a starved
 * machine and a shared link all make a sample too slow, and nothing makes one too fast, so the
 * estimates are low quantiles of the time per unit.
 */
public final class SpeedMeter {
  private static final int MAX_SAMPLE_COUNT = 32;
  private static final double CPU_QUANTILE = 0.25;
  private static final double LINK_QUANTILE = 0.05;

  /** A query's first tasks wait for the compiler, so its sample is mostly that of its last ten. */
  private static final double WEIGHT_DECAY_PER_JOB = 0.85;

  /** A smaller transfer measures latency, not bandwidth. */
  private static final long MIN_TRANSFER_BYTES = 128 << 10;

  /** Starting a task costs about this many units, which is most of the time of a smaller scan. */
  private static final double MIN_SCAN_COST_UNITS = 4e6;

  /** The byte fractions are mostly those of the last 200 tasks. */
  private static final double BYTE_DECAY_PER_TASK = 0.995;

  private final Samples scans = new Samples(CPU_QUANTILE);
  private final Samples encodings = new Samples(CPU_QUANTILE);
  private final Samples storageReads = new Samples(LINK_QUANTILE);
  private final Samples peerReads = new Samples(LINK_QUANTILE);
  private double neededBytes;
  private double cachedBytes;
  private double sharedBytes;

  /** Records the origins of one task's input. */
  public void recordReads(WorkStatsOrBuilder stats) {
    long totalBytes = stats.getBytesRead() + stats.getBytesCached() + stats.getBytesShared();
    neededBytes = BYTE_DECAY_PER_TASK * neededBytes + (double) totalBytes;
    cachedBytes = BYTE_DECAY_PER_TASK * cachedBytes + (double) stats.getBytesCached();
    sharedBytes = BYTE_DECAY_PER_TASK * sharedBytes + (double) stats.getBytesShared();
  }

  public void recordTask(long queryId, double costPerReading, WorkStatsOrBuilder stats) {
    double costUnits = (double) stats.getReadingsScanned() * costPerReading;
    if (costUnits > 0) {
      scans.add(queryId, Math.max(MIN_SCAN_COST_UNITS, costUnits), stats.getScanNanos());
    }
    if (stats.getBytesRead() >= MIN_TRANSFER_BYTES) {
      storageReads.keepFastest(queryId, stats.getBytesRead(), stats.getReadNanos());
    }
  }

  public void recordSlice(long queryId, long sliceBytes, WorkStatsOrBuilder stats) {
    encodings.add(queryId, (double) sliceBytes, stats.getEncodeNanos());
    // The time of a merge also covers the fetches of kept states, which wait for a disk.
    if (stats.getBytesMerged() >= MIN_TRANSFER_BYTES && stats.getBytesReused() == 0) {
      peerReads.keepFastest(queryId, stats.getBytesMerged(), stats.getMergeNanos());
    }
  }

  public NodeSpeed getSpeed() {
    return NodeSpeed.newBuilder()
        .setNanosPerCostUnit(scans.getNanosPerUnit())
        .setNanosPerEncodedByte(encodings.getNanosPerUnit())
        .setStorageBytesPerSecond(storageReads.getUnitsPerSecond())
        .setPeerBytesPerSecond(peerReads.getUnitsPerSecond())
        .setCachedByteFraction(cachedBytes / Math.max(1, neededBytes))
        .setSharedByteFraction(sharedBytes / Math.max(1, neededBytes))
        .build();
  }

  private record Sample(double amount, double nanos) {
    double getNanosPerUnit() {
      return nanos / amount;
    }

    Sample addLater(Sample later) {
      return new Sample(
          WEIGHT_DECAY_PER_JOB * amount + later.amount, WEIGHT_DECAY_PER_JOB * nanos + later.nanos);
    }

    Sample chooseFaster(Sample other) {
      return getNanosPerUnit() <= other.getNanosPerUnit() ? this : other;
    }
  }

  /** The samples of one speed, by query. Without any, the speed is 0. */
  private static final class Samples {
    private final double quantile;
    private final LinkedHashMap<Long, Sample> byQuery = new LinkedHashMap<>();

    Samples(double quantile) {
      this.quantile = quantile;
    }

    void add(long queryId, double amount, long nanos) {
      if (amount > 0 && nanos > 0) {
        byQuery.merge(queryId, new Sample(amount, (double) nanos), Sample::addLater);
        dropOldest();
      }
    }

    void keepFastest(long queryId, long byteCount, long nanos) {
      if (nanos > 0) {
        byQuery.merge(
            queryId, new Sample((double) byteCount, (double) nanos), Sample::chooseFaster);
        dropOldest();
      }
    }

    double getNanosPerUnit() {
      return byQuery.values().stream()
          .mapToDouble(Sample::getNanosPerUnit)
          .sorted()
          .skip((long) (quantile * byQuery.size()))
          .findFirst()
          .orElse(0);
    }

    double getUnitsPerSecond() {
      return byQuery.isEmpty() ? 0 : 1e9 / getNanosPerUnit();
    }

    private void dropOldest() {
      if (byQuery.size() > MAX_SAMPLE_COUNT) {
        byQuery.pollFirstEntry();
      }
    }
  }
}
