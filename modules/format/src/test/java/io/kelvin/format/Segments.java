package io.kelvin.format;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.kelvin.format.SegmentDescription.Member;
import io.kelvin.format.SegmentDescription.Origin;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Builds segments in memory. */
final class Segments {
  static final Origin ORIGIN = new Origin("sst", -7, 1, 2, List.of(9L, 3L, -1L));

  private Segments() {}

  static TileIndex parseIndex(byte[] file) {
    return TileIndex.parse(ByteBuffer.wrap(file));
  }

  static SegmentDescription parseDescription(byte[] segment) {
    TileIndex index = parseIndex(segment);
    return SegmentDescription.parse(
        index,
        ByteBuffer.wrap(segment, index.getDescriptionOffset(), index.getDescriptionLength()));
  }

  /** {@code version} applies only to a tile. */
  static SegmentInput selectChunks(byte[] file, long version, IntPredicate filter) {
    TileIndex index = parseIndex(file);
    BitSet chunks = new BitSet();
    IntStream.range(0, index.getChunkCount()).filter(filter).forEach(chunks::set);
    List<Member> members =
        index.isSegment()
            ? parseDescription(file).members()
            : List.of(Member.ofTile("tile-" + version, version, "ff", index));
    return new SegmentInput(index, members, chunks, ByteBuffer.wrap(file)::slice);
  }

  static byte[] writeUnverified(List<SegmentInput> inputs) {
    return writeFile(new SegmentWriter(ORIGIN, inputs));
  }

  /** Returns a verified segment of version 4 with all chunks of a tile or a segment. */
  static byte[] transcodeTile(byte[] file) {
    List<SegmentInput> inputs = List.of(selectChunks(file, 1, _ -> true));
    SegmentLimits limits = new SegmentLimits();
    inputs.getFirst().chunks().stream()
        .forEach(chunk -> limits.addChunk(inputs.getFirst().index(), chunk));
    ByteBuffer scratch = ByteBuffer.allocate((int) limits.getScratchLength());
    byte[] segment = writeFile(new SegmentWriter(ORIGIN, inputs, createScratch(scratch)));
    verifySegment(segment, inputs);
    return segment;
  }

  static SegmentWriter.Scratch createScratch(ByteBuffer file) {
    return new SegmentWriter.Scratch(
        (offset, bytes) -> file.position((int) offset).put(bytes), file::slice);
  }

  static byte[] writeFile(SegmentWriter writer) {
    ByteBuffer file = ByteBuffer.allocate(writer.getLength());
    writer.writeTo(
        (offset, bytes) -> {
          assertEquals(file.position(), offset);
          file.put(bytes);
        });
    assertFalse(file.hasRemaining());
    return file.array();
  }

  static byte[] writeSegment(List<SegmentInput> inputs) {
    byte[] segment = writeUnverified(inputs);
    verifySegment(segment, inputs);
    return segment;
  }

  static void verifySegment(byte[] segment, List<SegmentInput> inputs) {
    SegmentVerifier.verifySegment(ByteBuffer.wrap(segment)::slice, segment.length, ORIGIN, inputs);
  }
}
