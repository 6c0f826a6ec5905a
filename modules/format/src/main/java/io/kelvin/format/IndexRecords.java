package io.kelvin.format;

import org.jspecify.annotations.Nullable;

/**
 * What a tile's index records about each chunk and column chunk, in the layout of one format
 * version. {@link TileIndex} documents the fields, and {@link TileIndexChecker} checks their
 * values.
 */
sealed interface IndexRecords extends EntryTable permits FixedRecords, PackedRecords {
  int getReadingCount(int chunk);

  int getRowLength(int chunk);

  LongitudeRange getLongitudeRange(int chunk);

  /** Returns null unless the chunk of lat or lon is refined. */
  @Nullable Refinement getRefinement(int chunk, int coordinateColumn);

  int getMissingCount(int chunk, int column);

  double getMin(int chunk, int column);

  double getMax(int chunk, int column);

  BitSummary getBits(int chunk, int column);

  /** Returns the number of bytes at the end of each column chunk that hold no values. */
  int getTrailerLength();
}
