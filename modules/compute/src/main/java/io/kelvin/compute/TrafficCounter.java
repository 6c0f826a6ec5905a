package io.kelvin.compute;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Adds up the increases of the busiest interface in one column of /proc/net/dev. A tunnel, bond,
 * VLAN or bridge has the same bytes on several interfaces, so their sum would overstate the link.
 * Not thread-safe.
 */
final class TrafficCounter {
  private final int columnIndex;
  private Map<String, Long> lastCounts = Map.of();
  private long totalBytes;

  TrafficCounter(int columnIndex) {
    this.columnIndex = columnIndex;
  }

  /** Takes the file's {@code lines}, and returns the bytes since the first sample. */
  long addSample(List<String> lines) {
    Map<String, Long> counts = new HashMap<>();
    long maxIncrease = 0;
    for (String line : lines) {
      int colonIndex = line.lastIndexOf(':');
      if (colonIndex >= 0) {
        String name = line.substring(0, colonIndex).strip();
        long count =
            Long.parseLong(line.substring(colonIndex + 1).strip().split(" +", -1)[columnIndex]);
        counts.put(name, count);
        maxIncrease = Math.max(maxIncrease, count - lastCounts.getOrDefault(name, count));
      }
    }
    lastCounts = counts;
    totalBytes += maxIncrease;
    return totalBytes;
  }
}
