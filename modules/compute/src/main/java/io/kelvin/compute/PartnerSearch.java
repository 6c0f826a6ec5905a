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
 * <p>The readings are in a hash table, by their cell and the fields that must be equal. Each bucket
 * is an implicit k-d tree of latitude and longitude, whose root is its middle element. A probe
 * skips the subtrees that are fully matched, so its amortized cost is at most the square root of
 * the bucket's length, however dense the readings are.
 */
final class PartnerSearch {
  /** Covers the rounding of a normalized longitude, so that the tree prunes no partner. */
  static final double ROUNDING_DEGREES = 1e-9;

  private final double toleranceDegrees;
  private final boolean comparesValues;
  private final Reading[] readings;

  /** The index of each bucket's first reading, followed by the length of {@link #readings}. */
  private final int[] bucketStarts;

  /** By the index of a subtree's root. */
  private final int[] unmatchedCounts;

  private final BitSet matchedIndices;

  PartnerSearch(List<Reading> sample, double toleranceDegrees, boolean comparesValues) {
    this.toleranceDegrees = toleranceDegrees;
    this.comparesValues = comparesValues;
    readings = new Reading[sample.size()];
    matchedIndices = new BitSet(readings.length);
    unmatchedCounts = new int[readings.length];
    bucketStarts = new int[Integer.highestOneBit(Math.max(1, 2 * readings.length - 1)) + 1];
    int[] buckets = new int[readings.length];
    for (int index = 0; index < readings.length; index++) {
      Reading reading = sample.get(index);
      buckets[index] =
          findBucket(
              CoordinateFilter.getRow(reading.lat()),
              CoordinateFilter.getColumn(reading.lon()),
              reading);
      bucketStarts[buckets[index]]++;
    }
    for (int bucket = 1; bucket < bucketStarts.length; bucket++) {
      bucketStarts[bucket] += bucketStarts[bucket - 1];
    }
    for (int index = 0; index < readings.length; index++) {
      readings[--bucketStarts[buckets[index]]] = sample.get(index);
    }
    for (int bucket = 0; bucket + 1 < bucketStarts.length; bucket++) {
      buildTree(bucketStarts[bucket], bucketStarts[bucket + 1], true);
    }
  }

  /** Marks the readings whose partner {@code probe} is, and returns how many had no mark. */
  int matchPartners(Reading probe) {
    int matchCount = 0;
    double marginDegrees = toleranceDegrees + ROUNDING_DEGREES;
    long northRow = CoordinateFilter.getRow(probe.lat() + marginDegrees);
    long westColumn = CoordinateFilter.getColumn(probe.lon() - marginDegrees);
    long eastColumn = CoordinateFilter.getColumn(probe.lon() + marginDegrees);
    for (long row = CoordinateFilter.getRow(probe.lat() - marginDegrees); row <= northRow; row++) {
      matchCount += searchBucket(findBucket(row, westColumn, probe), probe);
      if (eastColumn != westColumn) {
        matchCount += searchBucket(findBucket(row, eastColumn, probe), probe);
      }
    }
    return matchCount;
  }

  private int searchBucket(int bucket, Reading probe) {
    int start = bucketStarts[bucket];
    int end = bucketStarts[bucket + 1];
    double lon = normalizeLongitude(probe.lon());
    int matchCount = searchTree(start, end, true, probe, lon);
    if (Math.abs(lon) + toleranceDegrees + ROUNDING_DEGREES >= 180) {
      matchCount += searchTree(start, end, true, probe, lon - Math.copySign(360, lon));
    }
    return matchCount;
  }

  int countMatchedReadings() {
    return matchedIndices.cardinality();
  }

  Stream<Reading> streamMatchedReadings() {
    return matchedIndices.stream().mapToObj(index -> readings[index]);
  }

  private void buildTree(int start, int end, boolean splitsLatitude) {
    if (end - start == 1) {
      unmatchedCounts[start] = 1;
    } else if (start < end) {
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

  private int findBucket(long row, long column, Reading reading) {
    long cellHash = CoordinateFilter.hashCell(row, column, reading.timeMillis());
    long key = CoordinateFilter.mixBits(cellHash + (comparesValues ? reading.valueHash() : 0));
    return (int) key & (bucketStarts.length - 2);
  }

  private static double getCoordinate(Reading reading, boolean isLatitude) {
    return isLatitude ? reading.lat() : normalizeLongitude(reading.lon());
  }

  private static double normalizeLongitude(double lon) {
    return lon - 360 * Math.rint(lon / 360);
  }
}
