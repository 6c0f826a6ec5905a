package io.kelvin.format;

import static io.kelvin.format.Segments.ORIGIN;
import static io.kelvin.format.Segments.parseDescription;
import static io.kelvin.format.Segments.parseIndex;
import static io.kelvin.format.Segments.selectChunks;
import static io.kelvin.format.Segments.verifySegment;
import static io.kelvin.format.Segments.writeSegment;
import static io.kelvin.format.Segments.writeUnverified;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.Checksums;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.format.SegmentDescription.Member;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

class SegmentTest {
  @Property(tries = 25)
  void chunksKeepTheirReadingsThroughTwoCompactions(@ForAll long seed) {
    Random random = new Random(seed);
    Map<Long, byte[]> tiles = new HashMap<>();
    tiles.put(1L, encodeGrid(300, 0, 1, TileFormat.VERSION_2));
    for (long version = 2; version <= 6; version++) {
      TileData data = RandomTiles.createTile(random.nextLong(), 200);
      List<PackedColumn> variables =
          data.variables().reversed().stream().filter(_ -> random.nextInt(4) > 0).toList();
      TileData subset = new TileData(data.shape(), data.lat(), data.lon(), data.time(), variables);
      TileFormat format = TileFormat.findLatest(1 + random.nextInt(2));
      tiles.put(version * 1000, TileEncoder.encode(subset, format).bytes());
    }
    List<SegmentInput> halves = new ArrayList<>();
    for (int parity : List.of(0, 1)) {
      List<SegmentInput> inputs = new ArrayList<>();
      tiles.forEach(
          (version, tile) -> inputs.add(selectChunks(tile, version, i -> i % 2 == parity)));
      halves.add(selectChunks(writeSegment(inputs), 0, _ -> true));
    }
    byte[] segment = writeSegment(halves);

    TileIndex index = TileIndex.parse(ByteBuffer.wrap(segment));
    Set<List<Long>> chunkIds = new HashSet<>();
    for (int chunk = 0; chunk < index.getChunkCount(); chunk++) {
      long version = index.getMemberVersion(chunk);
      assertTrue(chunkIds.add(List.of(version, (long) index.getOriginalChunk(chunk))));
      assertSameChunk(tiles.get(version), segment, index, chunk);
    }
    Map<Long, Long> expectedCounts = new HashMap<>();
    tiles.forEach(
        (version, tile) ->
            parseIndex(tile)
                .getSummary()
                .sections()
                .forEach(
                    section -> expectedCounts.merge(version, section.readingCount(), Long::sum)));
    assertEquals(expectedCounts, index.getMemberReadingCounts());
    assertEquals(
        index.getChunkCount(),
        index.getSummary().sections().stream().mapToInt(TileSummary.Section::chunkCount).sum());
    assertTrue(
        index.getIndexLength() + 4L * index.getChunkCount() * index.getColumnCount()
            < index.estimateHeapBytes());
    assertBlocksCoverFile(segment);
    expectedCounts
        .keySet()
        .forEach(version -> assertMemberIndex(tiles.get(version), version, halves));
  }

  private static void assertMemberIndex(byte[] tile, long version, List<SegmentInput> segments) {
    MemberIndex member = new MemberIndex(version);
    segments.forEach(segment -> member.addSegment(segment.index()));
    TileIndex index = member.createIndex();
    TileIndex original = parseIndex(tile);
    assertEquals(original.getSummary().sections(), index.getSummary().sections());
    assertEquals(original.getColumnCount(), index.getColumnCount());
    for (int chunk = 0; chunk < index.getChunkCount(); chunk++) {
      for (int column = 0; column < index.getColumnCount(); column++) {
        MemberIndex.Location location = member.getLocation(chunk, column);
        ByteBuffer bytes =
            segments
                .get(location.segment())
                .reader()
                .readRange(location.offset(), location.length());
        location.verify(bytes);
        int originalColumn = original.getColumnIndex(index.getColumnName(column));
        assertEquals(original.getMax(chunk, originalColumn), index.getMax(chunk, column));
        assertEquals(
            original.sliceContents(RoundTrip.sliceColumn(tile, original, chunk, originalColumn)),
            index.sliceContents(bytes));
      }
    }
  }

  @Test
  void memberThatLacksOrRepeatsAChunkIsCorrupt() {
    byte[] tile = encodeGrid(256, 0, 1, TileFormat.VERSION_2);
    TileIndex segment = parseIndex(writeSegment(List.of(selectChunks(tile, 8, i -> i != 1))));
    MemberIndex member = new MemberIndex(8);
    member.addSegment(segment);
    assertCorrupt(member::createIndex);
    assertCorrupt(() -> member.addSegment(segment));
  }

  private static void assertSameChunk(byte[] tile, byte[] segment, TileIndex index, int chunk) {
    TileIndex original = parseIndex(tile);
    int originalChunk = index.getOriginalChunk(chunk);
    TileIndex view = index.findView(chunk);
    assertEquals(original.getBounds(originalChunk), index.getBounds(chunk));
    assertEquals(original.getQuantaPerDegree(), view.getQuantaPerDegree());
    for (int column = 0; column < index.getColumnCount(); column++) {
      int originalColumn = original.getColumnIndex(index.getColumnName(column));
      assertEquals(
          originalColumn < 0 ? -1 : column, view.getColumnIndex(index.getColumnName(column)));
      if (originalColumn >= 0) {
        assertEquals(original.decodesToFloat32(originalColumn), view.decodesToFloat32(column));
        assertEquals(original.getMin(originalChunk, originalColumn), index.getMin(chunk, column));
        assertEquals(original.getBits(originalChunk, originalColumn), index.getBits(chunk, column));
        assertArrayEquals(
            RoundTrip.decodeColumn(
                new ColumnDecoder(), original, originalChunk, originalColumn, tile),
            RoundTrip.decodeColumn(new ColumnDecoder(), index, chunk, column, segment));
      }
    }
  }

  private static void assertBlocksCoverFile(byte[] segment) {
    int offset = parseIndex(segment).getIndexLength();
    TileChecksums blocks = new TileChecksums(ByteBuffer.wrap(segment, 0, offset));
    for (int block = 0; block < blocks.getEntryCount(); block++) {
      int end = blocks.getEndOffset(block);
      assertEquals(
          blocks.getChecksum(block),
          Checksums.computeCrc32c(ByteBuffer.wrap(segment, offset, end - offset)));
      offset = end;
    }
    assertEquals(segment.length, offset);
  }

  @Test
  void tilesOfOnePackingShareAViewAndInterleaveByPosition() {
    TileIndex index =
        parseIndex(
            writeSegment(
                IntStream.rangeClosed(1, 3)
                    .mapToObj(
                        i ->
                            selectChunks(encodeGrid(512, i, 1, TileFormat.VERSION_2), i, _ -> true))
                    .toList()));
    for (int chunk = 0; chunk < index.getChunkCount(); chunk++) {
      assertSame(index.findView(0), index.findView(chunk));
      assertEquals(1 + chunk % 3, index.getMemberVersion(chunk));
      assertEquals(index.getOriginalChunk(chunk / 3 * 3), index.getOriginalChunk(chunk));
    }
    assertThrows(IllegalStateException.class, index::getQuantaPerDegree);
    assertThrows(IllegalStateException.class, () -> index.isFloat32(5));
  }

  @Test
  void chunksOfOneDayAreAdjacentWhateverTheirPacking() {
    long dayMillis = 86_400_000;
    long[] timesMillis = {dayMillis, -1, dayMillis - 1, 0};
    List<SegmentInput> inputs = new ArrayList<>();
    for (int tile = 0; tile < timesMillis.length; tile++) {
      byte[] bytes = encodeGrid(640, timesMillis[tile], 1 + tile % 2, TileFormat.VERSION_2);
      inputs.add(selectChunks(bytes, tile + 1, _ -> true));
    }
    TileIndex index = parseIndex(writeSegment(inputs));
    List<Long> days =
        IntStream.range(0, index.getChunkCount())
            .mapToObj(chunk -> Math.floorDiv(index.getBounds(chunk).minTimeMillis(), dayMillis))
            .toList();
    assertEquals(days.stream().sorted().toList(), days);
    assertEquals(Set.of(-1L, 0L, 1L), Set.copyOf(days));
  }

  @Test
  void descriptionNamesTheOriginAndOnlyTheMembersWithChunks() {
    byte[] tile = encodeGrid(256, 0, 1, TileFormat.VERSION_1);
    byte[] segment =
        writeSegment(
            List.of(selectChunks(tile, 8, i -> i == 2), selectChunks(tile, 5, _ -> false)));
    assertEquals(
        new SegmentDescription(ORIGIN, List.of(new Member("tile-8", 8, "ff", 4, 256 * 256))),
        parseDescription(segment));
  }

  @Test
  void verifierRejectsEveryFlippedBitAndTruncation() {
    List<SegmentInput> inputs = createSmallInputs(1, 2, 0.5);
    byte[] segment = writeSegment(inputs);
    for (int offset = 0; offset < segment.length; offset++) {
      byte[] damaged = segment.clone();
      damaged[offset] ^= (byte) (1 << (offset % 8));
      assertCorrupt(() -> verifySegment(damaged, inputs));
      int length = offset;
      assertCorrupt(
          () ->
              SegmentVerifier.verifySegment(
                  ByteBuffer.wrap(segment)::slice, length, ORIGIN, inputs));
    }
  }

  @Test
  void verifierRejectsAnIntactSegmentOfOtherReadings() {
    List<SegmentInput> inputs = createSmallInputs(1, 2, 0.5);
    SegmentInput first = inputs.getFirst();
    SegmentInput last = inputs.getLast();
    SegmentInput otherTime = selectChunks(encodeGrid(10, 9, 1, TileFormat.VERSION_1), 1, _ -> true);
    for (List<SegmentInput> others :
        List.of(
            List.of(first),
            List.of(first, last, last),
            List.of(otherTime, last),
            createSmallInputs(2, 1, 0.5),
            createSmallInputs(1, 3, 0.5),
            createSmallInputs(1, 2, 0.25))) {
      byte[] segment = writeUnverified(others);
      assertCorrupt(() -> verifySegment(segment, inputs));
    }
    List<SegmentInput> repeated = List.of(first, last, last);
    assertCorrupt(() -> verifySegment(writeUnverified(repeated), repeated));
  }

  @Test
  void malformedIndexWithAValidChecksumIsCorruptOrSummarized() {
    byte[] segment = writeSegment(createSmallInputs(1, 2, 0.5));
    int end = parseIndex(segment).getIndexLength() - Integer.BYTES;
    int rejectedCount = 0;
    for (int bit = 0; bit < end * Byte.SIZE; bit++) {
      ByteBuffer damaged = ByteBuffer.wrap(segment.clone()).order(ByteOrder.LITTLE_ENDIAN);
      damaged.array()[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      damaged.putInt(end, Checksums.computeCrc32c(damaged.slice(0, end)));
      try {
        assertFalse(TileIndex.parse(damaged).getSummary().sections().isEmpty());
        assertTrue(new TileChecksums(damaged.slice(0, end + Integer.BYTES)).getEntryCount() > 0);
      } catch (KelvinException failure) {
        assertEquals(ErrorCode.CORRUPT_DATA, failure.getCode());
        rejectedCount++;
      }
    }
    assertNotEquals(0, rejectedCount);
  }

  @Test
  void corruptInputIsNotCopied() {
    byte[] tile = encodeGrid(10, 0, 1, TileFormat.VERSION_2);
    tile[tile.length - 6] ^= 1;
    assertCorrupt(() -> writeUnverified(List.of(selectChunks(tile, 1, _ -> true))));
  }

  @Test
  void segmentIsNoValidUpload() {
    byte[] segment = writeSegment(createSmallInputs(1, 2, 0.5));
    String message = assertCorrupt(() -> TileValidator.validate(ByteBuffer.wrap(segment)));
    assertTrue(message.contains("the format version is 3"), message);
  }

  @Test
  void writerAcceptsAsManySchemasAsTheLimitsDo() {
    SegmentLimits limits = new SegmentLimits();
    List<SegmentInput> inputs = new ArrayList<>();
    while (limits.isWithinLimits()) {
      int version = inputs.size() + 1;
      inputs.add(selectChunks(encodeGrid(8, 0, version, TileFormat.VERSION_2), version, _ -> true));
      limits.addChunk(inputs.getLast().index(), 0);
    }
    assertEquals(
        ErrorCode.TOO_LARGE,
        assertThrows(KelvinException.class, () -> new SegmentWriter(ORIGIN, inputs)).getCode());
    inputs.removeLast();
    assertTrue(inputs.size() > 5000);
    assertEquals(inputs.size(), parseIndex(writeSegment(inputs)).getChunkCount());
  }

  @Test
  void parityLayoutFollowsFromTheFileLength() {
    for (int bodyLength :
        new int[] {1, 4096, 128 * 4096, 128 * 4096 + 1, 100_000_000, 1_000_000_000}) {
      SegmentParity layout = new SegmentParity(bodyLength);
      assertEquals(layout, SegmentParity.findLayout(layout.getFileLength()));
    }
    assertNull(SegmentParity.findLayout(new SegmentParity(128 * 4096).getFileLength() + 1));
    assertTrue(new SegmentParity(100_000_000).getFileLength() < 102_000_000);
  }

  private static List<SegmentInput> createSmallInputs(
      long firstVersion, long lastVersion, double scale) {
    return List.of(
        selectChunks(encodeGrid(10, 0, 1, TileFormat.VERSION_1), firstVersion, _ -> true),
        selectChunks(encodeGrid(10, 1, scale, TileFormat.VERSION_2), lastVersion, _ -> true));
  }

  private static byte[] encodeGrid(int side, long timeMillis, double scale, TileFormat format) {
    Shape shape = Shape.ofRows(side, side);
    double[] axis = IntStream.range(0, side).mapToDouble(i -> 0.1 * i).toArray();
    int[] values = new Random(1).ints(shape.getReadingCount(), 0, 1000).toArray();
    Packing packing = Packing.IDENTITY.withScaling(scale, 0, false);
    return TileEncoder.encode(
            new TileData(
                shape,
                new PackedColumn(
                    "lat", "", PackedType.FLOAT64, axis, Strides.PER_ROW, Packing.IDENTITY),
                new PackedColumn(
                    "lon", "", PackedType.FLOAT64, axis, Strides.PER_COLUMN, Packing.IDENTITY),
                PackedColumn.ofTime(new long[] {timeMillis}, Strides.PER_TILE),
                List.of(
                    new PackedColumn(
                        "sst", "K", PackedType.INT32, values, shape.getDenseStrides(), packing))),
            format)
        .bytes();
  }

  private static String assertCorrupt(Executable action) {
    KelvinException error = assertThrows(KelvinException.class, action);
    assertEquals(ErrorCode.CORRUPT_DATA, error.getCode(), error.getMessage());
    return error.getMessage();
  }
}
