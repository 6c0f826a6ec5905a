package io.kelvin.compute;

import io.kelvin.core.PositionSample;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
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

  /**
   * Has a bit for each cell in which a sampled reading can have a partner; most probes end here.
   */
  private final BitSet cellFilter = new BitSet(1 << FILTER_BITS_LOG2);

  private PartnerSearch partners;
  private PartnerSearch equalPartners;

  ReadingSample(double toleranceDegrees) {
    this.toleranceDegrees = toleranceDegrees;
    partners = new PartnerSearch(readings, toleranceDegrees, false);
    equalPartners = partners;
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
    partners = new PartnerSearch(readings, toleranceDegrees, false);
    equalPartners = new PartnerSearch(readings, toleranceDegrees, true);
    for (Reading reading : readings) {
      for (int corner = 0; corner < 4; corner++) {
        long cell =
            hashCell(
                reading.lat() + ((corner & 1) == 0 ? -toleranceDegrees : toleranceDegrees),
                reading.lon() + ((corner & 2) == 0 ? -toleranceDegrees : toleranceDegrees),
                reading.timeMillis());
        cellFilter.set(getFilterBit(cell));
      }
    }
  }

  /** Marks the sampled readings whose partner this reading is. */
  void probeReading(double lat, double lon, double timeMillis, long valueHash) {
    if (cellFilter.get(getFilterBit(hashCell(lat, lon, timeMillis)))) {
      Reading probe = new Reading(lat, lon, timeMillis, valueHash);
      partners.matchPartners(probe);
      equalPartners.matchPartners(probe);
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
    return Math.ceilDiv(addedCount * partners.countMatchedReadings(), Math.max(1, readings.size()));
  }

  /** Returns an estimate of how many of all added readings have a partner with their values. */
  long estimateEqualCount() {
    return Math.ceilDiv(
        addedCount * equalPartners.countMatchedReadings(), Math.max(1, readings.size()));
  }

  /** Returns whether the readings with a partner all have its values, and these vary. */
  boolean hasEqualValues() {
    return equalPartners.countMatchedReadings() == partners.countMatchedReadings()
        && partners.streamMatchedReadings().mapToLong(Reading::valueHash).distinct().count() > 1;
  }

  float getPartnerShare() {
    return (float) partners.countMatchedReadings() / Math.max(1, readings.size());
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
