package io.kelvin.executor;

import io.kelvin.protocol.proto.NodeSpeed;

/** Measures a node's speed from the work that it does, for the cost model. */
final class SpeedMeter {
  /** About a second of scanning outweighs all earlier measurements. */
  private static final double MEMORY_NANOS = 1e9;

  private double scanNanos;
  private double scanCost;

  synchronized void recordScan(double cost, long nanos) {
    double decay = Math.exp((double) -nanos / MEMORY_NANOS);
    scanNanos = scanNanos * decay + (double) nanos;
    scanCost = scanCost * decay + cost;
  }

  synchronized NodeSpeed getSpeed() {
    return NodeSpeed.newBuilder()
        .setNanosPerCostUnit(scanCost == 0 ? 0 : scanNanos / scanCost)
        .build();
  }
}
