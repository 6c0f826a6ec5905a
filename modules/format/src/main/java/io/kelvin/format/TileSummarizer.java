package io.kelvin.format;

import io.kelvin.core.Bounds;
import io.kelvin.core.VariableStats;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Derives the {@link TileSummary} of a tile or a segment. */
record TileSummarizer(TileIndex index) {
  TileSummary summarizeFile() {
    int sectionCount =
        index.isSegment()
            ? index.getSegmentTable().sectionCount
            : Math.min(index.getChunkCount(), TileSummary.MAX_SECTION_COUNT);
    List<TileSummary.Section> sections = new ArrayList<>();
    for (int i = 0; i < sectionCount; i++) {
      sections.add(
          summarizeChunks(getSectionStart(i, sectionCount), getSectionStart(i + 1, sectionCount)));
    }
    List<VariableStats> variables = new ArrayList<>();
    for (int column = 0; column < index.getColumnCount(); column++) {
      if (column != TileIndex.TIME_COLUMN) {
        variables.add(summarizeColumn(column));
      }
    }
    return new TileSummary(
        index.getSourceReadingCount(), List.copyOf(sections), List.copyOf(variables));
  }

  private int getSectionStart(int section, int sectionCount) {
    return index.isSegment()
        ? index.getSegmentTable().getSectionStart(section)
        : index.getChunkCount() * section / sectionCount;
  }

  private TileSummary.Section summarizeChunks(int firstChunk, int endChunk) {
    Bounds bounds = index.getBounds(firstChunk);
    long readingCount = index.getReadingCount(firstChunk);
    for (int chunk = firstChunk + 1; chunk < endChunk; chunk++) {
      bounds = bounds.union(index.getBounds(chunk));
      readingCount += index.getReadingCount(chunk);
    }
    return new TileSummary.Section(firstChunk, endChunk - firstChunk, readingCount, bounds);
  }

  private VariableStats summarizeColumn(int column) {
    double min = Double.POSITIVE_INFINITY;
    double max = Double.NEGATIVE_INFINITY;
    long storedBytes = 0;
    for (int chunk = 0; chunk < index.getChunkCount(); chunk++) {
      min = Math.min(min, index.getMin(chunk, column));
      max = Math.max(max, index.getMax(chunk, column));
      storedBytes += getScannedLength(chunk, column);
    }
    ColumnDescriptor descriptor =
        index.isSegment() ? mergeDescriptors(column) : index.getDescriptor(column);
    return new VariableStats(
        descriptor.name(),
        descriptor.units(),
        min,
        max,
        descriptor.lowestBitExponent(),
        descriptor.hasFloat32Values(),
        storedBytes);
  }

  /** Returns the first descriptor of a segment's column, with the precision of all its values. */
  private ColumnDescriptor mergeDescriptors(int column) {
    return Arrays.stream(index.getSegmentTable().schemas)
        .map(schema -> schema[column])
        .filter(descriptor -> !SegmentTable.isAbsent(descriptor))
        .reduce(ColumnDescriptor::include)
        .orElseThrow(() -> Corruption.createError("no schema has column " + column));
  }

  /** Returns the length of a column chunk and of the one that it depends on or is replaced by. */
  private int getScannedLength(int chunk, int column) {
    if (TileIndex.isCoarse(column)
        && !index.hasQuanta(chunk, column - TileIndex.COARSE_LAT_COLUMN)) {
      return index.getLength(chunk, column - TileIndex.COARSE_LAT_COLUMN);
    }
    return index.getLength(chunk, column)
        + (index.getRefinement(chunk, column) == null
            ? 0
            : index.getLength(chunk, TileIndex.COARSE_LAT_COLUMN + column));
  }
}
