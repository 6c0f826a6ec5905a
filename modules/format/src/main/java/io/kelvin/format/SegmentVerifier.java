package io.kelvin.format;

import io.kelvin.core.Checksums;
import io.kelvin.core.KelvinException;
import io.kelvin.format.SegmentDescription.Member;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Shows that a segment decodes to exactly the selected readings of its inputs. It uses only the
 * code that reads files, and none of {@link SegmentWriter}'s.
 */
public final class SegmentVerifier {
  private record ChunkId(long version, int originalChunk) {}

  private record InputChunk(SegmentInput input, int chunk) {}

  private final TileValidator.RangeReader reader;
  private final TileIndex index;
  private final ChunkChecker checker;
  private final ColumnDecoder decoder = new ColumnDecoder();
  private final double[] page = new double[ColumnDecoder.OUTPUT_LENGTH];

  private SegmentVerifier(TileValidator.RangeReader reader, TileIndex index) {
    this.reader = reader;
    this.index = index;
    checker = new ChunkChecker(index);
  }

  /**
   * Reads all {@code length} bytes of a segment, and returns its index. Throws CORRUPT_DATA unless
   * it has each selected chunk once and no other, under the right member and with the same
   * variables, units, packing and values, and unless its index, description and parity are true.
   */
  public static TileIndex verifySegment(
      TileValidator.RangeReader reader,
      int length,
      SegmentDescription.Origin origin,
      List<SegmentInput> inputs) {
    int indexLength = TileIndex.getIndexLength(reader.readRange(0, TileIndex.PREFIX_LENGTH));
    Corruption.checkRange("the index length", indexLength, 0, length);
    TileIndex index = TileIndex.parse(reader.readRange(0, indexLength));
    check(index.isSegment() && index.getTileLength() == length, "format or length");
    Map<ChunkId, InputChunk> expectedChunks = new HashMap<>();
    Map<Long, Member> members = new TreeMap<>();
    for (SegmentInput input : inputs) {
      for (int chunk : input.chunks().stream().toArray()) {
        Member member = input.getMember(chunk);
        TileIndex source = input.index();
        check(!source.isSegment() || source.getMemberVersion(chunk) == member.version(), "inputs");
        Member earlier = members.put(member.version(), member);
        ChunkId id = new ChunkId(member.version(), source.getOriginalChunk(chunk));
        check(earlier == null || earlier.equals(member), "inputs, which disagree on a member");
        check(
            expectedChunks.put(id, new InputChunk(input, chunk)) == null,
            "inputs, which repeat a chunk");
      }
    }
    check(index.getChunkCount() == expectedChunks.size(), "chunk count");
    SegmentDescription description =
        SegmentDescription.parse(
            index, reader.readRange(index.getDescriptionOffset(), index.getDescriptionLength()));
    check(
        description.equals(new SegmentDescription(origin, List.copyOf(members.values()))),
        "description");
    SegmentVerifier verifier = new SegmentVerifier(reader, index);
    for (int chunk = 0; chunk < index.getChunkCount(); chunk++) {
      InputChunk expected =
          expectedChunks.remove(
              new ChunkId(index.getMemberVersion(chunk), index.getOriginalChunk(chunk)));
      if (expected == null) {
        throw createError("member or number of chunk " + chunk);
      }
      verifier.verifyChunk(chunk, expected);
    }
    verifier.verifyParity();
    return index;
  }

  private void verifyChunk(int chunk, InputChunk expected) {
    TileIndex view = index.findView(chunk);
    TileIndex source = expected.input().index().findView(expected.chunk());
    check(
        view.getChunkShape(chunk).equals(source.getChunkShape(expected.chunk()))
            && listPacking(view).equals(listPacking(source)),
        "shape or schema of chunk " + chunk);
    ChunkChecker.ValueSink comparer =
        (_, column, values, count) -> {
          int sourceColumn = source.getColumnIndex(index.getColumnName(column));
          boolean isEqual =
              sourceColumn < 0
                  ? index.getMissingCount(chunk, column) == count
                  : hasValues(expected, sourceColumn, values, count);
          if (!isEqual) {
            throw createError("values of " + index.describe(chunk, column));
          }
        };
    ByteBuffer[] coordinates = new ByteBuffer[TileIndex.FIRST_VARIABLE_COLUMN];
    Arrays.setAll(coordinates, column -> readColumn(chunk, column));
    checker.checkCoordinates(chunk, column -> coordinates[column], comparer);
    for (int column = coordinates.length; column < index.getColumnCount(); column++) {
      checker.checkColumn(chunk, column, readColumn(chunk, column), comparer);
    }
  }

  private static Map<String, ColumnDescriptor> listPacking(TileIndex view) {
    Map<String, ColumnDescriptor> packing = new HashMap<>();
    for (int column = 0; column < view.getColumnCount(); column++) {
      if (view.getColumnIndex(view.getColumnName(column)) == column) {
        packing.put(view.getColumnName(column), view.getDescriptor(column).withoutValues());
      }
    }
    return packing;
  }

  /** Returns whether a column of {@code expected} decodes to the bits of {@code values}. */
  private boolean hasValues(InputChunk expected, int column, double[] values, int count) {
    decoder.open(
        expected.input().index(),
        expected.chunk(),
        column,
        needed -> expected.input().readColumn(expected.chunk(), needed));
    int start = 0;
    for (int length; (length = decoder.read(page)) > 0; start += length) {
      if (!Arrays.equals(page, 0, length, values, start, start + length)) {
        return false;
      }
    }
    return start == count;
  }

  private ByteBuffer readColumn(int chunk, int column) {
    ByteBuffer bytes =
        reader.readRange(index.getOffset(chunk, column), index.getLength(chunk, column));
    index.verify(chunk, column, bytes);
    return bytes;
  }

  /** Removing all pages from the parity must leave zeros. */
  private void verifyParity() {
    SegmentParity layout =
        new SegmentParity(index.getDescriptionOffset() + index.getDescriptionLength());
    int firstEntry = index.getChunkCount() * index.getColumnCount() + 1;
    byte[][] blocks = new byte[layout.getStripeCount()][SegmentParity.BLOCK_LENGTH];
    for (int stripe = 0; stripe < blocks.length; stripe++) {
      reader.readRange(layout.getBlockOffset(stripe), blocks[stripe].length).get(blocks[stripe]);
      check(
          Checksums.computeCrc32c(ByteBuffer.wrap(blocks[stripe]))
              == index.getBlockChecksum(firstEntry + stripe),
          "parity's checksum");
    }
    for (int pageNumber = 0; pageNumber < layout.getPageCount(); pageNumber++) {
      byte[] block = blocks[pageNumber % blocks.length];
      ByteBuffer bytes =
          reader.readRange(
              pageNumber * SegmentParity.PAGE_LENGTH, layout.getPageLength(pageNumber));
      check(layout.matchesPage(block, pageNumber, bytes), "checksum of a page");
      layout.addPage(block, pageNumber, bytes);
    }
    byte[] zeros = new byte[SegmentParity.PAGE_LENGTH];
    for (byte[] block : blocks) {
      check(Arrays.equals(block, 0, zeros.length, zeros, 0, zeros.length), "parity");
    }
  }

  private static void check(boolean isTrue, String subject) {
    if (!isTrue) {
      throw createError(subject);
    }
  }

  private static KelvinException createError(String subject) {
    return Corruption.createError("the segment fails the check of its " + subject);
  }
}
