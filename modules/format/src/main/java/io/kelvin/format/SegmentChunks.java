package io.kelvin.format;

import io.kelvin.format.SegmentOrder.Source;
import java.nio.ByteBuffer;

/**
 * The form in which a segment stores the chunks of its inputs: by default, unchanged. A column is
 * numbered as in the chunk's input.
 */
interface SegmentChunks {
  SegmentChunks UNCHANGED = new SegmentChunks() {};

  default PackedRecords.ChunkRecord getRecord(Source source) {
    return PackedRecords.ChunkRecord.copyOf(source.getIndex(), source.chunk());
  }

  default PackedRecords.Entry getEntry(Source source, int column) {
    return PackedRecords.Entry.copyOf(
        source.getIndex().findView(source.chunk()), source.chunk(), column);
  }

  /** Returns a column chunk without its trailer. */
  default ByteBuffer readContents(Source source, int column) {
    return source.getIndex().sliceContents(source.input().readColumn(source.chunk(), column));
  }
}
