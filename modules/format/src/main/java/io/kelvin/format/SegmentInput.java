package io.kelvin.format;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;

/**
 * The chunks that a segment takes from one file.
 *
 * @param members one for a tile, and those of its {@link SegmentDescription} for a segment
 * @param reader must supply every column chunk of {@code chunks}
 */
public record SegmentInput(
    TileIndex index,
    List<SegmentDescription.Member> members,
    BitSet chunks,
    TileValidator.RangeReader reader) {

  public SegmentInput {
    int memberCount = index.isSegment() ? index.getSegmentTable().memberCount : 1;
    if (members.size() != memberCount || chunks.length() > index.getChunkCount()) {
      throw new IllegalArgumentException(
          "a file of %d members and %d chunks got %d members and chunks up to %d"
              .formatted(memberCount, index.getChunkCount(), members.size(), chunks.length() - 1));
    }
  }

  SegmentDescription.Member getMember(int chunk) {
    return members.get(index.isSegment() ? index.getSegmentTable().getMember(chunk) : 0);
  }

  /** Returns a column chunk with any trailer, or throws CORRUPT_DATA. */
  ByteBuffer readColumn(int chunk, int column) {
    ByteBuffer bytes =
        reader.readRange(index.getOffset(chunk, column), index.getLength(chunk, column));
    index.verify(chunk, column, bytes);
    return bytes;
  }
}
