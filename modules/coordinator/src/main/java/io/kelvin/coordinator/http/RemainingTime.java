package io.kelvin.coordinator.http;

import io.kelvin.core.Json;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Estimates how long a running query still needs. See journal/remaining-time.md. */
final class RemainingTime {
  /** Below this progress, too few tasks have finished to extrapolate their rate. */
  private static final double MIN_EXTRAPOLATED_PROGRESS = 0.02;

  private RemainingTime() {}

  /**
   * Takes {@code progress} and {@code stats} of one report. Returns null if there is no estimate.
   */
  static @Nullable Double estimateSeconds(double progress, Map<String, Object> stats) {
    // The statistics of a later driver lack the time that the adopted progress has taken.
    if (!stats.containsKey("phase_seconds") || Json.getLong(stats, "driver_epoch", 1) > 1) {
      return null;
    }
    double runningSeconds = Json.getDouble(Json.getObject(stats, "phase_seconds"), "execute", 0);
    double totalSeconds =
        progress < MIN_EXTRAPOLATED_PROGRESS
            ? Json.getDouble(stats, "predicted_seconds", 0)
            : runningSeconds / progress;
    return totalSeconds <= runningSeconds ? null : Math.ceil(totalSeconds - runningSeconds);
  }
}
