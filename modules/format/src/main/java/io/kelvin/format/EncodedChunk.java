package io.kelvin.format;

import io.kelvin.core.ChecksumTrailer;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The encoded columns of one chunk, by column index. */
record EncodedChunk(ChunkShape shape, LongitudeRange longitudes, List<Column> columns) {

  PackedRecords.ChunkRecord toRecord() {
    return new PackedRecords.ChunkRecord(
        shape,
        columns.get(TileIndex.LAT_COLUMN).refinement(),
        columns.get(TileIndex.LON_COLUMN).refinement(),
        longitudes);
  }

  /** A column chunk without its trailer. */
  record Column(
      ByteBuffer contents,
      ValueStatistics statistics,
      @Nullable Refinement refinement,
      BitSummary bits) {
    Column(ByteBuffer contents, ValueStatistics statistics, @Nullable Refinement refinement) {
      this(contents, statistics, refinement, BitSummary.UNKNOWN);
    }

    static Column copyOf(
        ByteWriter contents, ValueStatistics statistics, @Nullable Refinement refinement) {
      return new Column(contents.copyBytes(), statistics, refinement);
    }

    Column withBits(BitSummary newBits) {
      return new Column(contents, statistics, refinement, newBits);
    }

    int getStoredLength() {
      return contents.remaining() + ChecksumTrailer.LENGTH;
    }
  }
}
