package io.kelvin.compute;

import io.kelvin.core.PositionSample;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

  /** The sampled readings, indexed for probes. Most probes end at the filter. */
  private record Index(
      CoordinateFilter filter,
      PartnerSearch partners,
      PartnerSearch equalPartners,
      long[] partnerValueHashes) {}

  private final double toleranceDegrees;
  private final int capacity;
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Reading> readings = new ArrayList<>();
  private long addedCount;
  private int partnerCount;
  private @Nullable Index index;

  ReadingSample(double toleranceDegrees) {
    this(toleranceDegrees, CAPACITY);
  }

  /** The counts are exact if at most {@code capacity} readings are added. */
  ReadingSample(double toleranceDegrees, int capacity) {
    this.toleranceDegrees = toleranceDegrees;
    this.capacity = capacity;
  }

  void addReading(double lat, double lon, double timeMillis, long valueHash) {
    if (addedCount++ < capacity) {
      readings.add(new Reading(lat, lon, timeMillis, valueHash));
      return;
    }
    long replacedIndex = (long) (random.nextDouble() * addedCount);
    if (replacedIndex < capacity) {
      readings.set((int) replacedIndex, new Reading(lat, lon, timeMillis, valueHash));
    }
  }

  void seal() {
    if (!readings.isEmpty()) {
      CoordinateFilter filter =
          new CoordinateFilter(CoordinateFilter.ALL_COORDINATE_COUNT, readings.size());
      readings.forEach(
          reading -> filter.addReading(reading.lat(), reading.lon(), reading.timeMillis()));
      index =
          new Index(
              filter,
              new PartnerSearch(readings, toleranceDegrees, false),
              new PartnerSearch(readings, toleranceDegrees, true),
              new long[readings.size()]);
    }
  }

  /** Marks the sampled readings whose partner this reading is. */
  void probeReading(double lat, double lon, double timeMillis, long valueHash) {
    if (index != null && index.filter().mayContain(lat, lon, timeMillis)) {
      Reading probe = new Reading(lat, lon, timeMillis, valueHash);
      for (int count = index.partners().matchPartners(probe); count > 0; count--) {
        index.partnerValueHashes()[partnerCount++] = valueHash;
      }
      index.equalPartners().matchPartners(probe);
    }
  }

  boolean isEmpty() {
    return readings.isEmpty();
  }

  List<Reading> getReadings() {
    return readings;
  }

  long getAddedCount() {
    return addedCount;
  }

  /** Returns an estimate of how many of all added readings have a partner. */
  long estimatePartnerCount() {
    return extrapolateCount(countMatchedReadings());
  }

  /** Returns the number of added readings that {@code sampledCount} sampled ones stand for. */
  long extrapolateCount(long sampledCount) {
    return Math.ceilDiv(addedCount * sampledCount, Math.max(1, readings.size()));
  }

  /** Returns the sampled readings that have a partner with their values. */
  Stream<Reading> streamEqualReadings() {
    return index == null ? Stream.empty() : index.equalPartners().streamMatchedReadings();
  }

  /** Returns up to {@code maxCount} evenly spaced readings whose partners all have other values. */
  List<Reading> selectDifferentReadings(int maxCount) {
    if (index == null) {
      return List.of();
    }
    Set<Reading> equalReadings = streamEqualReadings().collect(Collectors.toSet());
    List<Reading> different =
        index.partners().streamMatchedReadings().filter(it -> !equalReadings.contains(it)).toList();
    int count = Math.min(maxCount, different.size());
    return IntStream.range(0, count)
        .mapToObj(i -> different.get(i * different.size() / count))
        .toList();
  }

  /**
   * Returns how many sampled readings would be expected to equal their partners if each had the
   * partner of another. {@code equalCount} equal their own.
   */
  double computeChanceEqualCount(int equalCount) {
    if (index == null || partnerCount < 2) {
      return 0;
    }
    long[] hashes =
        index.partners().streamMatchedReadings().mapToLong(Reading::valueHash).toArray();
    long[] partnerHashes = index.partnerValueHashes();
    Arrays.sort(hashes);
    Arrays.sort(partnerHashes, 0, partnerCount);
    long pairCount = 0;
    int start = 0;
    int end = 0;
    for (long hash : hashes) {
      while (start < partnerCount && partnerHashes[start] < hash) {
        start++;
      }
      while (end < partnerCount && partnerHashes[end] <= hash) {
        end++;
      }
      pairCount += end - start;
    }
    return Math.max(0, pairCount - equalCount) / (partnerCount - 1.0);
  }

  float getPartnerShare() {
    return (float) countMatchedReadings() / Math.max(1, readings.size());
  }

  float computeShare(Predicate<Reading> predicate) {
    return (float) readings.stream().filter(predicate).count() / Math.max(1, readings.size());
  }

  private int countMatchedReadings() {
    return index == null ? 0 : index.partners().countMatchedReadings();
  }
}
