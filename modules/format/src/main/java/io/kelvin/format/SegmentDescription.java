package io.kelvin.format;

import io.kelvin.core.Checksums;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What a segment states about itself, so that a catalog that does not know it can adopt it. Queries
 * do not need this block, so it is not in the index. A string is a u16 length and UTF-8.
 *
 * <pre>
 * string dataset, i64 compaction id, u32 segment number, u32 segment count
 * u32    input count, and for each input its blob id as a signed varint, less the one before
 * for each member, by ascending version:
 *        string tile id, signed varint version, string content hash, u32 chunk count,
 *        u32 reading count
 * a {@link io.kelvin.core.ChecksumTrailer}
 * </pre>
 */
public record SegmentDescription(Origin origin, List<Member> members) {
  /**
   * The compaction that made a segment.
   *
   * @param segmentNumber from 0; repeated attempts to build a segment have the same
   * @param inputBlobIds the files that the compaction's segments replace together
   */
  public record Origin(
      String dataset,
      long compactionId,
      int segmentNumber,
      int segmentCount,
      List<Long> inputBlobIds) {}

  /** A tile that has chunks in a segment. Its counts cover all chunks, also those elsewhere. */
  public record Member(
      String tileId, long version, String contentHash, int chunkCount, int readingCount) {
    public static Member ofTile(String tileId, long version, String contentHash, TileIndex index) {
      int chunkCount = index.getChunkCount();
      int readingCount = IntStream.range(0, chunkCount).map(index::getReadingCount).sum();
      return new Member(tileId, version, contentHash, chunkCount, readingCount);
    }
  }

  /**
   * Parses the block at {@link TileIndex#getDescriptionOffset}, or throws CORRUPT_DATA. The
   * buffer's position does not change.
   */
  public static SegmentDescription parse(TileIndex index, ByteBuffer bytes) {
    if (bytes.remaining() != index.getDescriptionLength()
        || Checksums.computeCrc32c(bytes.duplicate())
            != index.getBlockChecksum(index.getChunkCount() * index.getColumnCount())) {
      throw Corruption.createError("the segment's description does not match its checksum");
    }
    ByteReader input = new ByteReader(index.sliceContents(bytes));
    String dataset = input.readString();
    long compactionId = input.readLong();
    int segmentNumber = input.readInt();
    int segmentCount = input.readInt();
    int inputCount =
        Corruption.checkRange("the input count", input.readInt(), 0, input.getRemainingLength());
    List<Long> inputBlobIds = new ArrayList<>();
    for (long blobId = 0; inputBlobIds.size() < inputCount; inputBlobIds.add(blobId)) {
      blobId += input.readSignedVarint();
    }
    List<Member> members = new ArrayList<>();
    while (input.getRemainingLength() > 0) {
      members.add(
          new Member(
              input.readString(),
              input.readSignedVarint(),
              input.readString(),
              input.readInt(),
              input.readInt()));
    }
    return new SegmentDescription(
        new Origin(dataset, compactionId, segmentNumber, segmentCount, List.copyOf(inputBlobIds)),
        List.copyOf(members));
  }

  /** Returns the block without its trailer. */
  ByteBuffer encode() {
    ByteWriter output = new ByteWriter();
    output.writeString(origin.dataset());
    output
        .writeInt((int) origin.compactionId())
        .writeInt((int) (origin.compactionId() >>> Integer.SIZE))
        .writeInt(origin.segmentNumber())
        .writeInt(origin.segmentCount())
        .writeInt(origin.inputBlobIds().size());
    long previousId = 0;
    for (long blobId : origin.inputBlobIds()) {
      output.writeSignedVarint(blobId - previousId);
      previousId = blobId;
    }
    for (Member member : members) {
      output.writeString(member.tileId());
      output.writeSignedVarint(member.version());
      output.writeString(member.contentHash());
      output.writeInt(member.chunkCount()).writeInt(member.readingCount());
    }
    return output.getBytes();
  }
}
