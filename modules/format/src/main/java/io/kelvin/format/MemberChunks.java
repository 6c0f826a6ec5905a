package io.kelvin.format;

import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/**
 * Finds one member's column chunks in the index of a segment. Unlike {@link SegmentTable}, which
 * documents the layout, it does not need the Vector API.
 */
public final class MemberChunks {
  private MemberChunks() {}

  /**
   * Returns the ascending numbers that the member's column chunks have in {@link TileChecksums},
   * which are none unless it is a member. {@code index} has just an intact index.
   */
  public static int[] listEntries(byte[] index, long memberVersion) {
    ByteReader input = new ByteReader(ByteBuffer.wrap(index));
    TileHeader header = TileHeader.readFrom(input);
    if (header.version() < SegmentTable.FORMAT_VERSION) {
      return new int[0];
    }
    int chunkCount = header.chunkCount();
    skipSchemas(input, header.columnCount());
    PackedArray memberVersions = new PackedArray(index, input, input.readInt());
    PackedArray _ = new PackedArray(index, input, /* section count */ input.readInt());
    PackedArray _ = new PackedArray(index, input, chunkCount);
    PackedArray chunkMembers = new PackedArray(index, input, chunkCount);
    return IntStream.range(0, chunkCount)
        .filter(chunk -> memberVersions.getLong(chunkMembers.getInt(chunk)) == memberVersion)
        .flatMap(
            chunk ->
                IntStream.range(0, header.columnCount())
                    .map(column -> TileIndex.getEntryIndex(chunk, column, chunkCount)))
        .sorted()
        .toArray();
  }

  /** Also skips the lengths of the table and of the description, and the variables' names. */
  private static void skipSchemas(ByteReader input, int columnCount) {
    input.readSlice(2 * Integer.BYTES);
    for (int column = TileIndex.FIRST_VARIABLE_COLUMN; column < columnCount; column++) {
      input.readString();
    }
    for (int schemaCount = input.readInt(); schemaCount > 0; schemaCount--) {
      for (int column = 0; column < columnCount; column++) {
        if (input.readUnsignedByte() != 0) {
          ColumnDescriptor.skipUnnamed(input, column);
        }
      }
    }
  }
}
