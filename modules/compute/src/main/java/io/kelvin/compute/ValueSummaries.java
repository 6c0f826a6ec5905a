package io.kelvin.compute;

import io.kelvin.core.VariableStats;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Two summaries of a tile's values, each of which can show that it is no copy of another tile: that
 * {@link SharedReadingCounter} would not report {@code has_equal_values}.
 */
final class ValueSummaries {
  private static final int SAMPLE_LENGTH = 256;

  /**
   * A copy has under 1 changed reading in 4,096, and so this many in a sample once in 10^8 cases.
   */
  private static final int MIN_DIFFERENT_COUNT = 5;

  private static final int VALUE_BIT_COUNT = 16;
  private static final long VALUE_MASK = (1 << VALUE_BIT_COUNT) - 1;

  /** The missing count, whether the variable varies, and its range as float32. */
  private static final int FIELDS_PER_VARIABLE = 4;

  /**
   * Samples the valid readings with the smallest hashes of their time and float32 position, so that
   * all tiles sample the same ones. Each element has that hash, and below it a hash of the values.
   */
  static final class Sampler implements DecodedChunk.Visitor {
    /** The readings of one position and time, such as the depths of a profile. */
    private record Group(int readingCount, long minValueHash) {}

    private final NavigableMap<Long, Group> groupsByKey = new TreeMap<>();
    private long maxKey = Long.MAX_VALUE;

    @Override
    public void visitReading(
        double lat, double lon, double timeMillis, boolean isValid, long valueHash) {
      long hash =
          CoordinateFilter.hashCell(
              Float.floatToRawIntBits((float) lat + 0f),
              Float.floatToRawIntBits((float) (lon < 0 ? lon + 360 : lon) + 0f),
              timeMillis);
      long key = CoordinateFilter.mixBits(CoordinateFilter.mixBits(hash)) >>> (VALUE_BIT_COUNT + 1);
      if (isValid && key <= maxKey) {
        // The lowest bit depends on the variables' ranges.
        addReading(key, valueHash >>> 1);
      }
    }

    private void addReading(long key, long valueHash) {
      groupsByKey.merge(
          key,
          new Group(1, valueHash),
          (group, _) ->
              new Group(group.readingCount() + 1, Math.min(group.minValueHash(), valueHash)));
      if (groupsByKey.size() > SAMPLE_LENGTH) {
        groupsByKey.pollLastEntry();
        maxKey = groupsByKey.lastKey();
      }
    }

    /** A group is comparable only with one of its size, since a copy can be a subset. */
    long[] toSample() {
      return groupsByKey.entrySet().stream()
          .mapToLong(
              entry ->
                  (CoordinateFilter.mixBits(
                              CoordinateFilter.mixBits(entry.getKey())
                                  + entry.getValue().readingCount())
                          << VALUE_BIT_COUNT)
                      | (entry.getValue().minValueHash() & VALUE_MASK))
          .sorted()
          .toArray();
    }
  }

  private ValueSummaries() {}

  /** Takes two results of {@link Sampler#toSample} for the same variables. */
  static boolean haveDifferentValues(long[] first, long[] second) {
    int differentCount = 0;
    int firstIndex = 0;
    int secondIndex = 0;
    while (firstIndex < first.length
        && secondIndex < second.length
        && differentCount < MIN_DIFFERENT_COUNT) {
      int order =
          Long.compare(
              first[firstIndex] >> VALUE_BIT_COUNT, second[secondIndex] >> VALUE_BIT_COUNT);
      differentCount += order == 0 && first[firstIndex] != second[secondIndex] ? 1 : 0;
      firstIndex += order <= 0 ? 1 : 0;
      secondIndex += order >= 0 ? 1 : 0;
    }
    return differentCount == MIN_DIFFERENT_COUNT;
  }

  /** Returns the tile's reading count, and then the fields of each variable. */
  static long[] summarizeRanges(TileOutline outline, List<String> variableNames) {
    LongStream.Builder fields = LongStream.builder().add(outline.countReadings());
    for (String name : variableNames) {
      VariableStats stats = outline.getStats(name);
      fields
          .add(outline.countMissingValues(name))
          .add(outline.getRange(name) > 0 ? 1 : 0)
          .add(Float.floatToIntBits((float) stats.min() + 0f))
          .add(Float.floatToIntBits((float) stats.max() + 0f));
    }
    return fields.build().toArray();
  }

  /**
   * Takes two results of {@link #summarizeRanges}. Returns true only if {@link
   * SharedReadingCounter#mayBeCopies} returns false.
   */
  static boolean haveDifferentRanges(long[] first, long[] second) {
    if (first[0] != second[0]) {
      return false;
    }
    for (int index = 1; index < first.length; index += FIELDS_PER_VARIABLE) {
      if (first[index] == second[index]
          && first[index + 1] + second[index + 1] > 0
          && (first[index + 2] != second[index + 2] || first[index + 3] != second[index + 3])) {
        return true;
      }
    }
    return false;
  }
}
