package io.kelvin.format;

import static io.kelvin.format.Corruption.checkRange;
import static io.kelvin.format.TileIndex.LAT_COLUMN;
import static io.kelvin.format.TileIndex.TIME_COLUMN;

import java.util.List;
import java.util.stream.IntStream;

/** Checks that the records of an index are consistent, so that its accessors cannot fail. */
final class TileIndexChecker {
  private TileIndexChecker() {}

  static void checkIndex(TileIndex index) {
    if (index.isSegment()) {
      checkSegmentTable(index);
    } else {
      checkPacking(index);
    }
    int unclaimedCount = index.getSourceReadingCount();
    for (int chunk = 0; chunk < index.getChunkCount(); chunk++) {
      int maxReadingCount = Math.min(unclaimedCount, TileIndex.MAX_CHUNK_READINGS);
      unclaimedCount -=
          checkRange("a chunk's reading count", index.getReadingCount(chunk), 1, maxReadingCount);
      for (int column = 0; column < index.getColumnCount(); column++) {
        checkColumnChunk(index, chunk, column);
      }
      checkChunk(index, chunk);
      checkRefinement(index, chunk, LAT_COLUMN);
      checkRefinement(index, chunk, TileIndex.LON_COLUMN);
    }
    checkRange("the end of the chunks", index.getDescriptionOffset(), 0, TileIndex.MAX_TILE_BYTES);
    checkRange("the tile length", index.getTileLength(), 0, TileIndex.MAX_TILE_BYTES);
  }

  private static void checkPacking(TileIndex index) {
    ValueConverter time = index.getConverter(TIME_COLUMN);
    if (time.type() != PackedType.INT64 || !time.isIdentity()) {
      throw Corruption.createError("the time column has the packing " + time);
    }
    if (!index.getConverter(TileIndex.COARSE_LON_COLUMN).equals(index.getQuantizer().converter)) {
      throw Corruption.createError("a coarse coordinate column has an unexpected packing");
    }
  }

  private static void checkSegmentTable(TileIndex index) {
    SegmentTable table = index.getSegmentTable();
    int chunkCount = index.getChunkCount();
    for (int chunk = 0; chunk < chunkCount; chunk++) {
      checkPacking(index.findView(chunk));
    }
    for (int section = 1; section <= table.sectionCount; section++) {
      int minEnd = section == table.sectionCount ? chunkCount : 0;
      checkRange(
          "a section's end",
          table.getSectionStart(section),
          Math.max(minEnd, table.getSectionStart(section - 1) + 1),
          chunkCount);
    }
    List<Long> versions =
        IntStream.range(0, table.memberCount).mapToObj(table::getVersion).toList();
    if (!versions.equals(List.copyOf(index.getMemberReadingCounts().keySet()))) {
      throw Corruption.createError("the members are not ascending, or one has no chunk");
    }
  }

  private static void checkChunk(TileIndex index, int chunk) {
    ChunkShape shape = index.getChunkShape(chunk);
    checkRange(
        "a row length", shape.rowLength(), ChunkShape.MIN_ROW_LENGTH, ChunkShape.MAX_ROW_LENGTH);
    checkRange("a row count", shape.getRowCount(), 1, ChunkShape.MAX_ROW_COUNT);
    LongitudeRange range = index.getLongitudeRange(chunk);
    boolean isValid =
        range.west() >= -180
            && range.west() < 180
            && range.east() >= range.west()
            && range.east() <= range.west() + 360;
    if (!isValid) {
      throw Corruption.createError("chunk " + chunk + " has the invalid " + range);
    }
  }

  private static void checkColumnChunk(TileIndex index, int chunk, int column) {
    checkRange("a column's offset", index.getOffset(chunk, column), 0, TileIndex.MAX_TILE_BYTES);
    checkRange(
        "a column's length", index.getLength(chunk, column), 1, TileIndex.MAX_COLUMN_CHUNK_BYTES);
    int readingCount = index.getReadingCount(chunk);
    int invalidCount = Math.min(index.getMissingCount(chunk, LAT_COLUMN), readingCount - 1);
    int missingCount =
        checkRange(
            "a missing count",
            index.getMissingCount(chunk, column),
            invalidCount,
            column <= TIME_COLUMN ? invalidCount : readingCount);
    double min = index.getMin(chunk, column);
    double max = index.getMax(chunk, column);
    boolean isValid =
        missingCount == readingCount
            ? min == Double.POSITIVE_INFINITY && max == Double.NEGATIVE_INFINITY
            : min >= TileIndex.getLeastValue(column)
                && min <= max
                && max <= TileIndex.getGreatestValue(column);
    if (!isValid) {
      throw Corruption.createError(
          index.describe(chunk, column) + " has the invalid range " + min + " to " + max);
    }
  }

  private static void checkRefinement(TileIndex index, int chunk, int column) {
    BucketRange buckets = index.findBuckets(chunk, column);
    if (buckets != null
        && !(index.hasQuanta(chunk, column)
            && CenterKeys.create(
                    index.findView(chunk).getConverter(column), buckets.quantaPerDegree())
                .canRepresent(buckets))) {
      throw Corruption.createError(
          index.describe(chunk, column) + " is refined, but lacks quanta or a suitable packing");
    }
  }
}
