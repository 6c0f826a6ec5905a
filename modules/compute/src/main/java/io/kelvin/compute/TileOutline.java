package io.kelvin.compute;

import io.kelvin.core.Bounds;
import io.kelvin.core.VariableStats;
import io.kelvin.format.TileIndex;
import io.kelvin.format.TileSummary;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * What the index of a tile shows.
 *
 * @param missingCounts by column, the readings without a value
 * @param measuredPixelDegrees the result of {@link PixelSpacing}, or {@link #UNMEASURED}
 */
record TileOutline(
    TileIndex index,
    Bounds bounds,
    List<Bounds> chunkBounds,
    Map<String, VariableStats> variables,
    int readingCount,
    List<Integer> missingCounts,
    double measuredPixelDegrees) {
  /** Exceeds the spacing of float32 values at 360. */
  static final double TOLERANCE_DEGREES = 5e-5;

  /** In an image of a few metres, the next pixel must not count as a valid partner. */
  static final double MAX_TOLERANCE_PER_SPACING = 0.25;

  static final double UNMEASURED = -1;

  static TileOutline of(TileIndex index) {
    TileSummary summary = index.getSummary();
    Map<String, VariableStats> variables = new HashMap<>();
    summary.variables().forEach(stats -> variables.put(stats.name(), stats));
    Bounds bounds =
        summary.sections().stream()
            .map(TileSummary.Section::bounds)
            .reduce(Bounds::union)
            .orElseThrow();
    int chunkCount = index.getChunkCount();
    return new TileOutline(
        index,
        bounds,
        IntStream.range(0, chunkCount).mapToObj(index::getBounds).toList(),
        variables,
        IntStream.range(0, chunkCount).map(index::getReadingCount).sum(),
        IntStream.range(0, index.getColumnCount())
            .mapToObj(
                column ->
                    IntStream.range(0, chunkCount)
                        .map(chunk -> index.getMissingCount(chunk, column))
                        .sum())
            .toList(),
        UNMEASURED);
  }

  TileOutline withMeasuredPixel(double degrees) {
    return new TileOutline(
        index, bounds, chunkBounds, variables, readingCount, missingCounts, degrees);
  }

  boolean hasChunkWithSeveralTimes() {
    return chunkBounds.stream().anyMatch(box -> box.minTimeMillis() != box.maxTimeMillis());
  }

  /** Returns whether a reading within {@code first} can have a partner within {@code second}. */
  static boolean intersects(Bounds first, Bounds second) {
    return intersectsPeriod(first, second, 0)
        && intersectsBox(
            first, second.west(), second.south(), second.east(), second.north(), TOLERANCE_DEGREES);
  }

  static boolean intersectsPeriod(Bounds first, Bounds second, double marginMillis) {
    return second.maxTimeMillis() >= first.minTimeMillis() - marginMillis
        && second.minTimeMillis() <= first.maxTimeMillis() + marginMillis;
  }

  static boolean intersectsBox(
      Bounds bounds, double west, double south, double east, double north, double marginDegrees) {
    double margin = marginDegrees + PartnerSearch.ROUNDING_DEGREES;
    if (north < bounds.south() - margin || south > bounds.north() + margin) {
      return false;
    }
    // The smallest multiple of 360 that moves east to or beyond the west edge of the bounds.
    double shift = 360 * Math.ceil((bounds.west() - margin - east) / 360);
    return west + shift <= bounds.east() + margin;
  }

  BitSet findChunks(Predicate<Bounds> predicate) {
    BitSet chunks = new BitSet();
    for (int chunk = 0; chunk < chunkBounds.size(); chunk++) {
      if (predicate.test(chunkBounds.get(chunk))) {
        chunks.set(chunk);
      }
    }
    return chunks;
  }

  /** Returns the chunks that intersect a chunk of {@code other}. */
  BitSet findIntersectingChunks(TileOutline other) {
    return findIntersectingChunks(other, other.findChunks(box -> intersects(bounds, box)));
  }

  /** Returns the chunks that intersect one of {@code otherChunks} of {@code other}. */
  BitSet findIntersectingChunks(TileOutline other, BitSet otherChunks) {
    return findChunks(box -> other.intersectsChunks(box, otherChunks));
  }

  boolean intersectsChunks(Bounds box, BitSet chunks) {
    if (intersects(bounds, box)) {
      for (int chunk = chunks.nextSetBit(0); chunk >= 0; chunk = chunks.nextSetBit(chunk + 1)) {
        if (intersects(chunkBounds.get(chunk), box)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Cuts {@code chunks}, in their order, into blocks of at most {@code maxReadingCount}. */
  List<BitSet> splitChunks(BitSet chunks, int maxReadingCount) {
    List<BitSet> blocks = new ArrayList<>();
    int blockReadingCount = 0;
    for (int chunk : chunks.stream().toArray()) {
      if (blocks.isEmpty() || blockReadingCount + index.getReadingCount(chunk) > maxReadingCount) {
        blocks.add(new BitSet());
        blockReadingCount = 0;
      }
      blocks.getLast().set(chunk);
      blockReadingCount += index.getReadingCount(chunk);
    }
    return blocks;
  }

  /** A reading without valid coordinates has no value either. */
  boolean isComplete(String name) {
    return countMissingValues(name) <= missingCounts.get(TileIndex.TIME_COLUMN);
  }

  /** Is positive if the variable has several values, and negative if it has none. */
  double getRange(String name) {
    return getStats(name).max() - getStats(name).min();
  }

  VariableStats getStats(String name) {
    return Objects.requireNonNull(variables.get(name));
  }

  double getExtentDegrees() {
    return Footprint.getExtentDegrees(bounds);
  }

  /** Returns the spacing of a square raster with this extent and reading count. */
  double estimateSpacingDegrees() {
    return getExtentDegrees() / Math.sqrt(countReadings());
  }

  int countReadings() {
    return readingCount;
  }

  int countReadings(BitSet chunks) {
    return chunks.stream().map(index::getReadingCount).sum();
  }

  /**
   * Returns the greatest number of values that one of the variables {@code names} has, or without
   * names the number of readings with valid coordinates.
   */
  int countMostValues(List<String> names) {
    return readingCount
        - names.stream()
            .mapToInt(this::countMissingValues)
            .min()
            .orElse(missingCounts.get(TileIndex.TIME_COLUMN));
  }

  int countMissingValues(String name) {
    return missingCounts.get(index.getColumnIndex(name));
  }

  /** The ranges cover the values of {@code other} too. */
  List<DecodedChunk.Variable> listVariables(List<String> names, TileOutline other) {
    return names.stream()
        .map(
            name ->
                new DecodedChunk.Variable(
                    index.getColumnIndex(name),
                    (float) Math.min(getStats(name).min(), other.getStats(name).min()),
                    (float) Math.max(getStats(name).max(), other.getStats(name).max())))
        .toList();
  }

  /** Returns the distance within which a valid reading is the partner of one in {@code other}. */
  double computeValidToleranceDegrees(TileOutline other) {
    double spacingDegrees = Math.max(estimatePixelDegrees(), other.estimatePixelDegrees());
    double roundingDegrees = Math.max(computeRoundingDegrees(), other.computeRoundingDegrees());
    boolean hasNoPixels = measuredPixelDegrees == 0 && other.measuredPixelDegrees == 0;
    return spacingDegrees == 0 || hasNoPixels
        ? TOLERANCE_DEGREES
        : Math.min(
            TOLERANCE_DEGREES,
            Math.max(roundingDegrees, MAX_TOLERANCE_PER_SPACING * spacingDegrees));
  }

  /**
   * Corrects {@link #estimateSpacingDegrees} for an elongated box. That needs the number of
   * readings per time step, which the index shows only if each chunk has a single time.
   */
  private double estimatePixelDegrees() {
    if (hasChunkWithSeveralTimes()) {
      return measuredPixelDegrees > 0 ? measuredPixelDegrees : estimateSpacingDegrees();
    }
    long stepCount = chunkBounds.stream().mapToLong(Bounds::minTimeMillis).distinct().count();
    double pixelCount = (double) readingCount / stepCount;
    double squareDegrees = (bounds.east() - bounds.west()) * (bounds.north() - bounds.south());
    // The box of a single row or column has no area.
    return Math.max(Math.sqrt(squareDegrees / pixelCount), getExtentDegrees() / pixelCount);
  }

  /**
   * Returns the greatest rounding error of a position if the bounds of all chunks are float32
   * values, or else 0. It is half of the least distance between two such pixels.
   */
  private double computeRoundingDegrees() {
    double latDegrees =
        computeFloat32Error(
            chunkBounds.stream().flatMapToDouble(box -> DoubleStream.of(box.south(), box.north())));
    // The bounds do not show whether the file's longitudes start at -180 or at 0.
    double lonDegrees =
        Math.max(
            computeFloat32Error(streamLongitudes()),
            computeFloat32Error(streamLongitudes().map(lon -> lon < 0 ? lon + 360 : lon)));
    return latDegrees == 0 || lonDegrees == 0 ? 0 : Math.max(latDegrees, lonDegrees);
  }

  private DoubleStream streamLongitudes() {
    return chunkBounds.stream().flatMapToDouble(box -> DoubleStream.of(box.west(), box.east()));
  }

  /** Returns half of the greatest ulp of {@code values}, or 0 if one is no float32 value. */
  private static double computeFloat32Error(DoubleStream values) {
    double maxError = 0;
    for (double value : values.toArray()) {
      if ((float) value != value) {
        return 0;
      }
      maxError = Math.max(maxError, Math.ulp((float) value) / 2.0);
    }
    return maxError;
  }

  double getDurationMillis() {
    return (double) (bounds.maxTimeMillis() - bounds.minTimeMillis());
  }
}
