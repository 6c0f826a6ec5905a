package io.kelvin.compute;

import io.kelvin.core.PositionSample;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;

/**
 * A uniform random sample of one tile's readings, which counts those that have a partner among the
 * readings of another. All readings are added, then it is sealed, and then it is probed.
 */
final class ReadingSample {
  /** {@code valueHash} is 0 if the values were not read. */
  record Reading(double lat, double lon, double timeMillis, long valueHash) {
    boolean hasPosition(double otherLat, double otherLon, double toleranceDegrees) {
      return Math.abs(lat - otherLat) <= toleranceDegrees
          && PositionSample.computeDistance(lon, otherLon) <= toleranceDegrees;
    }
  }

  /** An overlap of 0.1% of the readings is missed in 1.7% of the samples. */
  static final int CAPACITY = 4096;

  /** A cell is wider than twice the tolerance, so a reading has partners in at most four. */
  private static final int CELLS_PER_DEGREE = 2048;

  private static final int FILTER_BITS_LOG2 = 18;

  private final double toleranceDegrees;
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Reading> readings = new ArrayList<>();
  private long addedCount;

  /** A profile has many readings at one position, which one probe matches together. */
  private final Map<Reading, Integer> unmatchedCounts = new HashMap<>();

  private final Map<Long, List<Reading>> readingsByCell = new HashMap<>();

  /** Has a bit for each key of {@link #readingsByCell}; most probes end here. */
  private final BitSet cellFilter = new BitSet(1 << FILTER_BITS_LOG2);

  /** For each sampled reading that has a partner, whether one of them has its values. */
  private final Map<Reading, Boolean> valueEqualities = new HashMap<>();

  private int matchedCount;

  ReadingSample(double toleranceDegrees) {
    this.toleranceDegrees = toleranceDegrees;
  }

  void addReading(double lat, double lon, double timeMillis, long valueHash) {
    if (addedCount++ < CAPACITY) {
      readings.add(new Reading(lat, lon, timeMillis, valueHash));
      return;
    }
    long index = (long) (random.nextDouble() * addedCount);
    if (index < CAPACITY) {
      readings.set((int) index, new Reading(lat, lon, timeMillis, valueHash));
    }
  }

  void seal() {
    for (Reading reading : readings) {
      if (unmatchedCounts.merge(reading, 1, Integer::sum) > 1) {
        continue;
      }
      for (int corner = 0; corner < 4; corner++) {
        long cell =
            hashCell(
                reading.lat() + ((corner & 1) == 0 ? -toleranceDegrees : toleranceDegrees),
                reading.lon() + ((corner & 2) == 0 ? -toleranceDegrees : toleranceDegrees),
                reading.timeMillis());
        cellFilter.set(getFilterBit(cell));
        List<Reading> cellReadings = readingsByCell.computeIfAbsent(cell, _ -> new ArrayList<>(1));
        if (cellReadings.isEmpty() || !cellReadings.getLast().equals(reading)) {
          cellReadings.add(reading);
        }
      }
    }
  }

  /** Marks the sampled readings whose partner this reading is. */
  void probeReading(double lat, double lon, double timeMillis, long valueHash) {
    long cell = hashCell(lat, lon, timeMillis);
    if (!cellFilter.get(getFilterBit(cell))) {
      return;
    }
    for (Reading reading : readingsByCell.getOrDefault(cell, List.of())) {
      if (reading.timeMillis() == timeMillis && reading.hasPosition(lat, lon, toleranceDegrees)) {
        valueEqualities.merge(reading, reading.valueHash() == valueHash, Boolean::logicalOr);
        Integer count = unmatchedCounts.remove(reading);
        matchedCount += count == null ? 0 : count;
      }
    }
  }

  boolean isEmpty() {
    return readings.isEmpty();
  }

  List<Reading> getReadings() {
    return readings;
  }

  /** Returns an estimate of how many of all added readings have a partner. */
  long estimatePartnerCount() {
    return Math.ceilDiv(addedCount * matchedCount, Math.max(1, readings.size()));
  }

  /** Returns whether the readings with a partner all have its values, and these vary. */
  boolean hasEqualValues() {
    return !valueEqualities.containsValue(false)
        && valueEqualities.keySet().stream()
                .mapToLong(Reading::valueHash)
                .distinct()
                .limit(2)
                .count()
            > 1;
  }

  float getPartnerShare() {
    return (float) matchedCount / Math.max(1, readings.size());
  }

  float computeShare(Predicate<Reading> predicate) {
    return (float) readings.stream().filter(predicate).count() / Math.max(1, readings.size());
  }

  private static long hashCell(double lat, double lon, double timeMillis) {
    long row = (long) Math.floor(lat * CELLS_PER_DEGREE);
    long column = Math.floorMod((long) Math.floor(lon * CELLS_PER_DEGREE), 360 * CELLS_PER_DEGREE);
    long multiplier = 0x9e3779b97f4a7c15L;
    return (((row << 20) + column) * multiplier + (long) timeMillis) * multiplier;
  }

  private static int getFilterBit(long cell) {
    return (int) (cell >>> (Long.SIZE - FILTER_BITS_LOG2));
  }
}
