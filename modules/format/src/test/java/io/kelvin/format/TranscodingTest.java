package io.kelvin.format;

import static io.kelvin.format.Segments.parseIndex;
import static io.kelvin.format.Segments.selectChunks;
import static io.kelvin.format.Segments.transcodeTile;
import static io.kelvin.format.TileIndex.COARSE_LAT_COLUMN;
import static io.kelvin.format.TileIndex.FIRST_VARIABLE_COLUMN;
import static io.kelvin.format.TileIndex.LAT_COLUMN;
import static io.kelvin.format.TileIndex.LON_COLUMN;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class TranscodingTest {
  @Property(tries = 40)
  void randomTileKeepsItsReadingsAndNoChunkGrows(@ForAll long seed, @ForAll TileFormat format) {
    byte[] tile = TileEncoder.encode(RandomTiles.createTile(seed, 260), format).bytes();
    if (parseIndex(tile).getChunkCount() > 0) {
      assertSameReadings(tile, transcodeTile(tile));
    }
  }

  @Property
  void smoothTilesKeepTheirReadings(@ForAll TileFormat format) {
    for (TileData data : SmoothTiles.listTiles()) {
      byte[] tile = TileEncoder.encode(data, format).bytes();
      assertSameReadings(tile, transcodeTile(tile));
    }
  }

  /** Compares both decoders, which share no code, with the tile's readings. */
  static void assertSameReadings(byte[] tile, byte[] segment) {
    TileIndex original = parseIndex(tile);
    TileIndex index = parseIndex(segment);
    assertEquals(4, index.getVersion());
    assertEquals(original.getChunkCount(), index.getChunkCount());
    ColumnDecoder decoder = new ColumnDecoder();
    for (int chunk = 0; chunk < index.getChunkCount(); chunk++) {
      int originalChunk = index.getOriginalChunk(chunk);
      int growth = 0;
      for (int column = 0; column < index.getColumnCount(); column++) {
        growth +=
            index.getContentLength(chunk, column)
                - original.getContentLength(originalChunk, column);
        double[] values = RoundTrip.decodeColumn(decoder, index, chunk, column, segment);
        assertArrayEquals(
            values,
            ScalarDecoder.decodeColumn(
                index.findView(chunk), chunk, column, sliceColumns(segment, index, chunk)));
        if (!TileIndex.isCoarse(column)) {
          assertArrayEquals(
              RoundTrip.decodeColumn(decoder, original, originalChunk, column, tile), values);
        }
      }
      assertTrue(growth <= 0, "chunk " + chunk + " grew by " + growth + " bytes");
    }
  }

  @Test
  void projectedRasterTakesAFewBitsForItsCoordinates() {
    byte[] tile = TileEncoder.encode(SmoothTiles.createProjectedRaster(256)).bytes();
    assertTrue(measureBits(tile, LAT_COLUMN) > 10);
    byte[] segment = transcodeTile(tile);
    assertTrue(measureBits(segment, LAT_COLUMN) < 2.5);
    assertTrue(measureBits(segment, LON_COLUMN) < 2.5);
    assertTrue(measureBits(segment, COARSE_LAT_COLUMN) < 0.4);
  }

  @Test
  void gaussianNoiseIsWithinAThirdOfABitOfItsEntropy() {
    byte[] segment =
        transcodeTile(TileEncoder.encode(SmoothTiles.createProjectedRaster(256)).bytes());
    assertEquals(
        computeEntropyBits(SmoothTiles.NOISE_DEVIATION),
        measureBits(segment, FIRST_VARIABLE_COLUMN),
        1.0 / 3);
  }

  @Test
  void trackOfScaledIntegersIsPredictedInsteadOfRefined() {
    byte[] tile = TileEncoder.encode(SmoothTiles.createTrack(20_000)).bytes();
    assertNotNull(parseIndex(tile).findBuckets(0, LAT_COLUMN));
    byte[] segment = transcodeTile(tile);
    assertNull(parseIndex(segment).findBuckets(0, LAT_COLUMN));
    assertEquals(
        computeEntropyBits(SmoothTiles.TRACK_DEVIATION), measureBits(segment, LAT_COLUMN), 0.5);
  }

  @Test
  void pointsOfVersionOneGainBuckets() {
    byte[] tile =
        TileEncoder.encode(SmoothTiles.createScatteredPoints(20_000), TileFormat.VERSION_1).bytes();
    assertNull(parseIndex(tile).findBuckets(0, LAT_COLUMN));
    assertNotNull(parseIndex(transcodeTile(tile)).findBuckets(0, LAT_COLUMN));
  }

  @Test
  void axesStayAxes() {
    Shape shape = Shape.ofRows(128, 128);
    double[] axis = IntStream.range(0, 128).mapToDouble(i -> 10.001 + 0.002 * i).toArray();
    TileData grid =
        new TileData(
            shape,
            new PackedColumn(
                "lat", "", PackedType.FLOAT64, axis, Strides.PER_ROW, Packing.IDENTITY),
            new PackedColumn(
                "lon", "", PackedType.FLOAT64, axis, Strides.PER_COLUMN, Packing.IDENTITY),
            PackedColumn.ofTime(new long[] {0}, Strides.PER_TILE),
            List.of());
    byte[] segment = transcodeTile(TileEncoder.encode(grid).bytes());
    TileIndex index = parseIndex(segment);
    ColumnDecoder decoder = new ColumnDecoder();
    decoder.open(index, 0, LAT_COLUMN, sliceColumns(segment, index, 0));
    assertTrue(decoder.dependsOnlyOn(ColumnDecoder.Dimension.ROW));
    decoder.open(index, 0, LON_COLUMN, sliceColumns(segment, index, 0));
    assertTrue(decoder.dependsOnlyOn(ColumnDecoder.Dimension.POSITION));
  }

  @Test
  void secondCompactionCopiesVersionFourAndTranscodesVersionThree() {
    byte[] tile = TileEncoder.encode(SmoothTiles.createProjectedRaster(200)).bytes();
    byte[] expected = transcodeTile(tile);
    byte[] copied = Segments.writeSegment(List.of(selectChunks(tile, 1, _ -> true)));
    assertEquals(3, parseIndex(copied).getVersion());
    assertArrayEquals(expected, transcodeTile(copied));
    assertArrayEquals(expected, transcodeTile(expected));
    assertArrayEquals(
        expected, Segments.writeSegment(List.of(selectChunks(expected, 1, _ -> true))));
  }

  @Test
  void verifierRejectsEachDamagedByteOfTheScratchFileThatChangesAReading() {
    byte[] tile = TileEncoder.encode(SmoothTiles.createProjectedRaster(40)).bytes();
    List<SegmentInput> inputs = List.of(selectChunks(tile, 1, _ -> true));
    ByteBuffer scratch = ByteBuffer.allocate(tile.length);
    SegmentWriter writer =
        new SegmentWriter(Segments.ORIGIN, inputs, Segments.createScratch(scratch));
    int rejectedCount = 0;
    for (int offset = 0; offset < scratch.position(); offset += 7) {
      scratch.array()[offset] ^= 4;
      byte[] segment = Segments.writeFile(writer);
      try {
        Segments.verifySegment(segment, inputs);
        assertSameReadings(tile, segment);
      } catch (KelvinException failure) {
        assertEquals(ErrorCode.CORRUPT_DATA, failure.getCode());
        rejectedCount++;
      }
      scratch.array()[offset] ^= 4;
    }
    assertTrue(rejectedCount > scratch.position() / 8, "rejected only " + rejectedCount);
  }

  @Test
  void corruptInputIsNotTranscoded() {
    byte[] tile = TileEncoder.encode(SmoothTiles.createProjectedRaster(40)).bytes();
    tile[tile.length - 6] ^= 1;
    assertEquals(
        ErrorCode.CORRUPT_DATA,
        assertThrows(KelvinException.class, () -> transcodeTile(tile)).getCode());
  }

  @Test
  void uploadCannotHaveTheEncodingsOfVersionFour() {
    byte[] segment =
        transcodeTile(TileEncoder.encode(SmoothTiles.createProjectedRaster(64)).bytes());
    TileIndex view = parseIndex(segment).findView(0);
    List<ColumnDescriptor> descriptors = new ArrayList<>();
    List<EncodedChunk.Column> columns = new ArrayList<>();
    for (int column = 0; column < view.getColumnCount(); column++) {
      descriptors.add(view.getDescriptor(column));
      columns.add(
          new EncodedChunk.Column(
              view.sliceContents(RoundTrip.sliceColumn(segment, view, 0, column)),
              PackedRecords.Entry.copyOf(view, 0, column).statistics(),
              view.getRefinement(0, column)));
    }
    TileWriter writer = new TileWriter(TileFormat.VERSION_2, descriptors);
    writer.addChunk(new EncodedChunk(view.getChunkShape(0), view.getLongitudeRange(0), columns));
    ByteBuffer tile = ByteBuffer.wrap(writer.finish(64 * 64));
    String message =
        assertThrows(KelvinException.class, () -> TileValidator.validate(tile)).getMessage();
    assertTrue(message.contains("has an encoding that format version 2 lacks"), message);
  }

  @Test
  void fuzzedColumnChunksFailCleanlyOrDecodeInFull() {
    Random random = new Random(1);
    List<TileData> sources = new ArrayList<>(SmoothTiles.listTiles());
    IntStream.range(0, 25).forEach(seed -> sources.add(RandomTiles.createTile(seed, 70)));
    ColumnDecoder decoder = new ColumnDecoder();
    int rejectedCount = 0;
    for (TileData source : sources) {
      byte[] tile = TileEncoder.encode(source).bytes();
      if (parseIndex(tile).getChunkCount() == 0) {
        continue;
      }
      byte[] segment = transcodeTile(tile);
      TileIndex index = parseIndex(segment);
      for (int attempt = 0; attempt < 1500; attempt++) {
        int column = random.nextInt(index.getColumnCount());
        if (index.findKeyColumn(0, column) == column) {
          ByteBuffer bytes = mutateBytes(RoundTrip.sliceColumn(segment, index, 0, column), random);
          rejectedCount += tryDecode(decoder, index, column, bytes) ? 0 : 1;
        }
      }
      // A failure leaves nothing in the decoder that affects the next column chunk.
      assertArrayEquals(
          RoundTrip.decodeColumn(new ColumnDecoder(), index, 0, FIRST_VARIABLE_COLUMN, segment),
          RoundTrip.decodeColumn(decoder, index, 0, FIRST_VARIABLE_COLUMN, segment));
    }
    assertTrue(rejectedCount > 5000, "rejected only " + rejectedCount);
  }

  @Test
  void decoderRejectsEveryTruncation() {
    ColumnDecoder decoder = new ColumnDecoder();
    byte[] segment =
        transcodeTile(TileEncoder.encode(SmoothTiles.createProjectedRaster(64)).bytes());
    TileIndex index = parseIndex(segment);
    for (int column = 0; column < index.getColumnCount(); column++) {
      for (int length = 0; length < index.getLength(0, column); length++) {
        ByteBuffer bytes = ByteBuffer.wrap(segment, index.getOffset(0, column), length);
        assertFalse(tryDecode(decoder, index, column, bytes));
      }
    }
  }

  /** Changes up to three bytes, mostly near either end, where the headers and patches are. */
  private static ByteBuffer mutateBytes(ByteBuffer original, Random random) {
    byte[] bytes = new byte[original.remaining()];
    original.get(bytes);
    int distance = random.nextInt(Math.min(bytes.length, 4 << (2 * random.nextInt(7))));
    int offset = random.nextBoolean() ? distance : bytes.length - 1 - distance;
    for (int end = Math.min(offset + 1 + random.nextInt(3), bytes.length); offset < end; offset++) {
      bytes[offset] = (byte) (random.nextBoolean() ? random.nextInt() : random.nextInt(14) - 1);
    }
    return ByteBuffer.wrap(bytes);
  }

  private static boolean tryDecode(
      ColumnDecoder decoder, TileIndex index, int column, ByteBuffer bytes) {
    try {
      decoder.open(index, 0, column, _ -> bytes);
      int count = 0;
      for (int length; (length = decoder.readKeys()) > 0; ) {
        count += length;
      }
      assertEquals(index.getReadingCount(0), count);
      return true;
    } catch (KelvinException failure) {
      assertEquals(ErrorCode.CORRUPT_DATA, failure.getCode());
      return false;
    }
  }

  private static IntFunction<ByteBuffer> sliceColumns(byte[] file, TileIndex index, int chunk) {
    return column -> RoundTrip.sliceColumn(file, index, chunk, column);
  }

  private static double computeEntropyBits(double deviation) {
    return Math.log(deviation * Math.sqrt(2 * Math.PI * Math.E)) / Math.log(2);
  }

  /** Returns a column's bits per reading. */
  private static double measureBits(byte[] file, int column) {
    TileIndex index = parseIndex(file);
    return 8.0
        * IntStream.range(0, index.getChunkCount())
            .map(chunk -> index.getLength(chunk, column))
            .sum()
        / IntStream.range(0, index.getChunkCount()).map(index::getReadingCount).sum();
  }
}
