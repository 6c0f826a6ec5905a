package io.kelvin.catalog;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.kelvin.protocol.proto.TileSection;
import java.io.IOException;
import java.util.List;

/**
 * The sections of a tile or a segment as a byte string, of varints unless noted:
 *
 * <pre>
 * index length, section count
 * sections: first chunk, chunk count, reading count, box (fixed 64),
 *           minimum time less the file's, duration
 * </pre>
 */
final class SectionCodec {
  /** An upper bound for the header, and for each section. */
  private static final int MAX_ENTRY_BYTES = 48;

  private SectionCodec() {}

  static int getMaxLength(int sectionCount) {
    return MAX_ENTRY_BYTES * (1 + sectionCount);
  }

  /** Writes the sections of a file whose earliest time is {@code minTimeMillis}. */
  static void encodeSections(
      CodedOutputStream output, int indexLength, List<TileSection> sections, long minTimeMillis)
      throws IOException {
    output.writeUInt32NoTag(indexLength);
    output.writeUInt32NoTag(sections.size());
    for (TileSection section : sections) {
      output.writeUInt32NoTag(section.getFirstChunk());
      output.writeUInt32NoTag(section.getChunkCount());
      output.writeUInt64NoTag(section.getReadingCount());
      output.writeFixed64NoTag(section.getBox());
      output.writeUInt64NoTag(section.getMinTimeMillis() - minTimeMillis);
      output.writeUInt64NoTag(section.getMaxTimeMillis() - section.getMinTimeMillis());
    }
  }

  static int decodeSectionCount(CodedInputStream input) throws IOException {
    input.readUInt32(); // index length
    return input.readUInt32();
  }

  /** Passes each section to {@code visitor}, and returns the file's index length. */
  static int decodeSections(
      CodedInputStream input, long minTimeMillis, SectionedFile.SectionVisitor visitor)
      throws IOException {
    int indexLength = input.readUInt32();
    for (int remaining = input.readUInt32(); remaining > 0; remaining--) {
      int firstChunk = input.readUInt32();
      int chunkCount = input.readUInt32();
      long readingCount = input.readUInt64();
      long box = input.readFixed64();
      long startMillis = minTimeMillis + input.readUInt64();
      long endMillis = startMillis + input.readUInt64();
      visitor.visitSection(firstChunk, chunkCount, readingCount, box, startMillis, endMillis);
    }
    return indexLength;
  }
}
