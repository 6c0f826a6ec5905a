package io.kelvin.compute;

import io.kelvin.executor.session.SlowdownMeter;
import io.kelvin.protocol.NodeCapacities;
import io.kelvin.protocol.proto.NodeCapacity;
import org.jspecify.annotations.Nullable;

/**
 * Counts the consecutive heartbeats with a symptom of a slow node: a delay, slow transfers or slow
 * scans. The count only makes the leader measure the node. A busy node has the symptoms too, and
 * its own use of the CPU and the link clears them. Confined to the event loop.
 */
final class SlownessSymptoms {
  /** A full link delays a heartbeat's round trip, and a lack of CPU time also its timer. */
  private static final long MAX_DELAY_MILLIS = 40;

  private final SlowdownMeter meter;
  private long lastHeartbeatMillis;
  private CapacityProbe.@Nullable Usage lastUsage;

  /** The interval of the latest heartbeat's response, or 0 without one. */
  private long intervalMillis;

  /** The round trip to a distant leader, which is no symptom. */
  private long minDelayMillis = Long.MAX_VALUE;

  private int symptomCount;

  SlownessSymptoms(SlowdownMeter meter) {
    this.meter = meter;
  }

  void recordResponse(long intervalMillis) {
    this.intervalMillis = intervalMillis;
  }

  /** Returns HeartbeatRequest.symptom_count for the heartbeat at {@code nowMillis}. */
  int recordHeartbeat(long nowMillis, CapacityProbe.Usage usage, boolean areTransfersSlow) {
    long elapsedMillis = nowMillis - lastHeartbeatMillis;
    if (lastUsage != null && intervalMillis > 0 && elapsedMillis >= intervalMillis) {
      NodeCapacity used = usage.computeRatesSince(lastUsage, (double) elapsedMillis / 1000);
      meter.recordCoreShare(used.getCoreShare(), nowMillis);
      long delayMillis = elapsedMillis - intervalMillis;
      minDelayMillis = Math.min(minDelayMillis, delayMillis);
      boolean hasSymptom =
          (!NodeCapacities.isSufficient(used)
                  && (areTransfersSlow || delayMillis - minDelayMillis > MAX_DELAY_MILLIS))
              || meter.needsMeasurement(nowMillis);
      symptomCount = hasSymptom ? symptomCount + 1 : 0;
    }
    lastHeartbeatMillis = nowMillis;
    lastUsage = usage;
    intervalMillis = 0;
    return symptomCount;
  }
}
