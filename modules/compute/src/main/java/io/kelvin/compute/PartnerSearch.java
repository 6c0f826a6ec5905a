package io.kelvin.compute;

import io.kelvin.compute.ReadingSample.Reading;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds the readings of a sample that have a partner among the probes: a reading at the same time,
 * within a tolerance, and optionally with the same values.
 *
 * <p>The readings are sorted by a hash of the fields that must be equal. Each run of one hash is an
 * implicit k-d tree of latitude and longitude, whose root is the run's middle element. A probe
 * skips the subtrees that are fully matched, so its amortized cost is at most the square root of
 * the run's length, however dense the readings are.
 */
final class PartnerSearch {
  /** Covers the rounding of a normalized longitude, so that the tree prunes no partner. */
  private static final double ROUNDING_DEGREES = 1e-9;

  private final double toleranceDegrees;
  private final boolean comparesValues;
  private final Reading[] readings;
  private final long[] runKeys;

  /** The index of each run's first reading, followed by the length of {@link #readings}. */
  private final int[] runStarts;

  /** By the index of a subtree's root. */
  private final int[] unmatchedCounts;

  private final BitSet matchedIndices = new BitSet();

  PartnerSearch(List<Reading> sample, double toleranceDegrees, boolean comparesValues) {
    this.toleranceDegrees = toleranceDegrees;
    this.comparesValues = comparesValues;
    readings = sample.toArray(Reading[]::new);
    Arrays.sort(readings, Comparator.comparingLong(this::computeKey));
    runKeys = Arrays.stream(readings).mapToLong(this::computeKey).distinct().toArray();
    runStarts = new int[runKeys.length + 1];
    unmatchedCounts = new int[readings.length];
    for (int run = 0, end = 0; run < runKeys.length; run++) {
      while (end < readings.length && computeKey(readings[end]) == runKeys[run]) {
        end++;
      }
      runStarts[run + 1] = end;
      buildTree(runStarts[run], end, true);
    }
  }

  /** Marks the readings whose partner {@code probe} is. */
  void matchPartners(Reading probe) {
    int run = Arrays.binarySearch(runKeys, computeKey(probe));
    if (run < 0) {
      return;
    }
    double lon = normalizeLongitude(probe.lon());
    searchTree(runStarts[run], runStarts[run + 1], true, probe, lon);
    if (Math.abs(lon) + toleranceDegrees + ROUNDING_DEGREES >= 180) {
      searchTree(runStarts[run], runStarts[run + 1], true, probe, lon - Math.copySign(360, lon));
    }
  }

  int countMatchedReadings() {
    return matchedIndices.cardinality();
  }

  Stream<Reading> streamMatchedReadings() {
    return matchedIndices.stream().mapToObj(index -> readings[index]);
  }

  private void buildTree(int start, int end, boolean splitsLatitude) {
    if (start < end) {
      Arrays.sort(
          readings,
          start,
          end,
          Comparator.comparingDouble(reading -> getCoordinate(reading, splitsLatitude)));
      int root = (start + end) >>> 1;
      unmatchedCounts[root] = end - start;
      buildTree(start, root, !splitsLatitude);
      buildTree(root + 1, end, !splitsLatitude);
    }
  }

  /** Returns the number of newly matched readings. {@code lon} stands for that of {@code probe}. */
  private int searchTree(int start, int end, boolean splitsLatitude, Reading probe, double lon) {
    int root = (start + end) >>> 1;
    if (start == end || unmatchedCounts[root] == 0) {
      return 0;
    }
    double offsetDegrees =
        (splitsLatitude ? probe.lat() : lon) - getCoordinate(readings[root], splitsLatitude);
    boolean isAboveRoot = offsetDegrees > toleranceDegrees + ROUNDING_DEGREES;
    boolean isBelowRoot = offsetDegrees < -toleranceDegrees - ROUNDING_DEGREES;
    int matchCount = 0;
    if (!isAboveRoot
        && !isBelowRoot
        && !matchedIndices.get(root)
        && isPartner(readings[root], probe)) {
      matchedIndices.set(root);
      matchCount++;
    }
    if (!isAboveRoot) {
      matchCount += searchTree(start, root, !splitsLatitude, probe, lon);
    }
    if (!isBelowRoot) {
      matchCount += searchTree(root + 1, end, !splitsLatitude, probe, lon);
    }
    unmatchedCounts[root] -= matchCount;
    return matchCount;
  }

  private boolean isPartner(Reading reading, Reading probe) {
    return reading.timeMillis() == probe.timeMillis()
        && (!comparesValues || reading.valueHash() == probe.valueHash())
        && reading.hasPosition(probe.lat(), probe.lon(), toleranceDegrees);
  }

  private long computeKey(Reading reading) {
    // The addition turns -0.0 into 0.0.
    return Double.doubleToLongBits(reading.timeMillis() + 0.0) * 0x9e3779b97f4a7c15L
        + (comparesValues ? reading.valueHash() : 0);
  }

  private static double getCoordinate(Reading reading, boolean isLatitude) {
    return isLatitude ? reading.lat() : normalizeLongitude(reading.lon());
  }

  private static double normalizeLongitude(double lon) {
    return lon - 360 * Math.rint(lon / 360);
  }
}
