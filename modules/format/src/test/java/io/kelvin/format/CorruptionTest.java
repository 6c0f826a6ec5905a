package io.kelvin.format;

import static io.kelvin.format.RoundTrip.sliceColumn;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.ChecksumTrailer;
import io.kelvin.core.Checksums;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

class CorruptionTest {
  private static final int SST_COLUMN = TileIndex.FIRST_VARIABLE_COLUMN;

  private final byte[] tile = createSmallTile(1000);
  private final TileIndex index = TileIndex.parse(ByteBuffer.wrap(tile));

  @Test
  void validatorAcceptsAnyFragmentation() {
    for (int fragmentLength : new int[] {1, 5, 12, 13, 1000}) {
      TileValidator validator = new TileValidator();
      for (int start = 0; start < tile.length; start += fragmentLength) {
        validator.update(
            ByteBuffer.wrap(tile, start, Math.min(fragmentLength, tile.length - start)));
      }
      assertEquals(index.getSummary(), validator.finish(wrap(tile)::slice).index().getSummary());
    }
  }

  @Test
  void everyTruncationAndAnyExtraByteIsRejected() {
    for (int length = 0; length < tile.length; length++) {
      ByteBuffer truncated = ByteBuffer.wrap(tile, 0, length);
      assertCorrupt(() -> TileValidator.validate(truncated));
      if (length < index.getIndexLength()) {
        assertCorrupt(() -> TileIndex.parse(truncated));
      }
    }
    assertInvalid(Arrays.copyOf(tile, tile.length + 1), "continues past its length");
  }

  @Test
  void decoderRejectsEveryTruncationOfAColumn() {
    ColumnDecoder decoder = new ColumnDecoder();
    for (int column = 0; column < index.getColumnCount(); column++) {
      for (int length = 0; length < index.getLength(0, column); length++) {
        ByteBuffer bytes = ByteBuffer.wrap(tile, index.getOffset(0, column), length);
        int truncatedColumn = column;
        assertCorrupt(() -> index.verify(0, truncatedColumn, bytes));
        assertCorrupt(() -> decoder.open(index, 0, truncatedColumn, _ -> bytes));
      }
    }
  }

  @Test
  void aFlippedBitInAnyByteIsRejected() {
    for (int offset = 0; offset < tile.length; offset++) {
      byte[] damaged = tile.clone();
      damaged[offset] ^= (byte) (1 << (offset % 8));
      assertCorrupt(() -> TileValidator.validate(ByteBuffer.wrap(damaged)));
    }
  }

  @Test
  void intactColumnChunkOfAnotherColumnOrTileIsRejected() {
    ByteBuffer coarseLat = sliceColumn(tile, index, 0, TileIndex.COARSE_LAT_COLUMN);
    assertEquals(index.getLength(0, TileIndex.COARSE_LON_COLUMN), coarseLat.remaining());
    assertCorrupt(() -> index.verify(0, TileIndex.COARSE_LON_COLUMN, coarseLat));
    byte[] laterTile = createSmallTile(2000);
    assertEquals(tile.length, laterTile.length);
    assertCorrupt(
        () ->
            index.verify(
                0, TileIndex.TIME_COLUMN, sliceColumn(laterTile, index, 0, TileIndex.TIME_COLUMN)));
  }

  @Test
  void bytesThatChangeAfterTheirArrivalAreNotBlamedOnTheUpload() {
    TileValidator validator = new TileValidator();
    validator.update(wrap(tile));
    tile[index.getOffset(0, TileIndex.LON_COLUMN)] ^= 1;
    assertEquals(
        ErrorCode.UNAVAILABLE,
        assertThrows(KelvinException.class, () -> validator.finish(wrap(tile)::slice)).getCode());
  }

  @Test
  void anotherVersionIsNamed() {
    tile[4] = 5;
    assertInvalid(tile, "the format version is 5");
  }

  @Test
  void falseStatisticsAreRejectedDespiteValidChecksums() {
    String message = "does not describe the values";
    LongitudeRange arc = index.getLongitudeRange(0);
    assertEquals(wrap(tile), wrap(rewriteTile(arc, statistics -> statistics)));
    assertInvalid(
        rewriteTile(new LongitudeRange(arc.west() + 0.01, arc.east()), statistics -> statistics),
        message);
    assertInvalid(rewriteTile(arc, statistics -> shiftStatistics(statistics, -0.5, 0, 0)), message);
    assertInvalid(rewriteTile(arc, statistics -> shiftStatistics(statistics, 0, -1, 0)), message);
    assertInvalid(rewriteTile(arc, statistics -> shiftStatistics(statistics, 0, 0, 1)), message);
  }

  @Test
  void falseBitsAreRejectedDespiteValidChecksums() {
    LongitudeRange arc = index.getLongitudeRange(0);
    assertEquals(new BitSummary(0, 511), index.getBits(0, SST_COLUMN));
    for (BitSummary bits : List.of(new BitSummary(1, 511), new BitSummary(0, 510))) {
      assertInvalid(
          rewriteTile(arc, statistics -> statistics, bits), "does not describe the values");
    }
  }

  private static ValueStatistics shiftStatistics(
      ValueStatistics statistics, double maxError, int missingCountError, int exponentError) {
    return new ValueStatistics(
        statistics.min(),
        statistics.max() + maxError,
        statistics.missingCount() + missingCountError,
        statistics.lowestBitExponent() + exponentError,
        statistics.isFloat32());
  }

  /** Writes the small tile's columns with an index that has another arc or statistics of sst. */
  private byte[] rewriteTile(LongitudeRange arc, UnaryOperator<ValueStatistics> sstChange) {
    return rewriteTile(arc, sstChange, index.getBits(0, SST_COLUMN));
  }

  private byte[] rewriteTile(
      LongitudeRange arc, UnaryOperator<ValueStatistics> sstChange, BitSummary sstBits) {
    List<ColumnDescriptor> descriptors = new ArrayList<>();
    List<EncodedChunk.Column> columns = new ArrayList<>();
    for (int column = 0; column < index.getColumnCount(); column++) {
      ColumnDescriptor descriptor = index.getDescriptor(column);
      descriptors.add(
          ColumnDescriptor.createEmpty(
              descriptor.name(), descriptor.units(), descriptor.converter()));
      ByteBuffer bytes = sliceColumn(tile, index, 0, column);
      double[] values = RoundTrip.decodeColumn(new ColumnDecoder(), index, 0, column, tile);
      ValueStatistics statistics =
          ValueStatistics.measureValues(
              Arrays.copyOf(values, values.length + Simd.PADDING), values.length);
      columns.add(
          new EncodedChunk.Column(
              index.sliceContents(bytes),
              column == SST_COLUMN ? sstChange.apply(statistics) : statistics,
              null,
              column == SST_COLUMN ? sstBits : BitSummary.UNKNOWN));
    }
    TileWriter writer = new TileWriter(TileFormat.VERSION_2, descriptors);
    writer.addChunk(new EncodedChunk(index.getChunkShape(0), arc, columns));
    return writer.finish(index.getSourceReadingCount());
  }

  @Test
  void quantaOfOtherCoordinatesAreRejectedDespiteValidChecksums() {
    Shape shape = Shape.ofRows(64, 64);
    Random random = new Random(1);
    double[] coordinates = random.doubles(shape.getReadingCount(), 20.002, 22).toArray();
    // Scaled floats are never refined, so they do not depend on their quanta.
    Packing packing = Packing.IDENTITY.withScaling(0.5, 0, false);
    PackedColumn column =
        new PackedColumn(
            "lat", "", PackedType.FLOAT64, coordinates, shape.getDenseStrides(), packing);
    PackedColumn time = PackedColumn.ofTime(new long[] {1000}, Strides.PER_TILE);
    byte[] bytes = TileEncoder.encode(new TileData(shape, column, column, time, List.of())).bytes();
    byte[] original = bytes.clone();
    TileIndex coarseIndex = TileValidator.validate(ByteBuffer.wrap(bytes));

    // Exchanging two words of residuals permutes the quanta, and keeps their range.
    int offset = coarseIndex.getOffset(0, TileIndex.COARSE_LON_COLUMN) - 3 * Integer.BYTES;
    wrap(bytes).putLong(offset, Long.rotateLeft(wrap(bytes).getLong(offset), Integer.SIZE));
    assertInvalid(repairChecksums(bytes, original, coarseIndex), "does not hold the quanta");
  }

  @Test
  void bucketsThatDoNotMatchTheQuantaAreRejectedDespiteValidChecksums() {
    Shape shape = Shape.ofRows(64, 64);
    double[] coordinates = new Random(1).doubles(shape.getReadingCount(), 10.001, 11).toArray();
    PackedColumn column =
        new PackedColumn(
            "lat", "", PackedType.FLOAT64, coordinates, shape.getDenseStrides(), Packing.IDENTITY);
    PackedColumn time = PackedColumn.ofTime(new long[] {1000}, Strides.PER_TILE);
    byte[] original =
        TileEncoder.encode(new TileData(shape, column, column, time, List.of())).bytes();
    TileIndex refinedIndex = TileValidator.validate(ByteBuffer.wrap(original));
    assertEquals(600, refinedIndex.findBuckets(0, TileIndex.LAT_COLUMN).count());
    // Each change moves the boundary between two buckets.
    for (int offset = 100; offset < 600; offset++) {
      byte[] bytes = original.clone();
      bytes[refinedIndex.getOffset(0, TileIndex.LAT_COLUMN) + offset]++;
      bytes[refinedIndex.getOffset(0, TileIndex.LAT_COLUMN) + offset + 1]--;
      assertInvalid(repairChecksums(bytes, original, refinedIndex), "corrupt tile");
    }
  }

  @Test
  void fuzzedTilesWithValidChecksumsFailCleanlyOrDecodeWithinTheirRanges() {
    Random random = new Random(1);
    int rejectedCount = 0;
    for (int seed = 0; seed < 40; seed++) {
      byte[] original = TileEncoder.encode(RandomTiles.createTile(seed, 45)).bytes();
      TileIndex originalIndex = TileIndex.parse(ByteBuffer.wrap(original));
      for (int attempt = 0; attempt < 400; attempt++) {
        byte[] fuzzed =
            repairChecksums(mutateBytes(original, originalIndex, random), original, originalIndex);
        try {
          checkRanges(fuzzed, TileValidator.validate(ByteBuffer.wrap(fuzzed)));
        } catch (KelvinException error) {
          assertEquals(ErrorCode.CORRUPT_DATA, error.getCode());
          rejectedCount++;
        }
      }
    }
    assertTrue(rejectedCount > 8000, "rejected only " + rejectedCount);
  }

  /** Changes up to three bytes, mostly in the index and in the headers of column chunks. */
  private static byte[] mutateBytes(byte[] original, TileIndex index, Random random) {
    byte[] bytes = original.clone();
    int offset = random.nextInt(random.nextBoolean() ? index.getIndexLength() : bytes.length);
    if (index.getChunkCount() > 0 && random.nextBoolean()) {
      int chunk = random.nextInt(index.getChunkCount());
      offset = index.getOffset(chunk, random.nextInt(index.getColumnCount())) + random.nextInt(32);
    }
    for (int end = Math.min(offset + 1 + random.nextInt(3), bytes.length); offset < end; offset++) {
      bytes[offset] = (byte) (random.nextBoolean() ? random.nextInt() : random.nextInt(9) - 1);
    }
    return bytes;
  }

  private static void checkRanges(byte[] bytes, TileIndex index) {
    assertTrue(index.getSummary().sections().size() <= index.getChunkCount());
    ColumnDecoder decoder = new ColumnDecoder();
    for (int chunk = 0; chunk < index.getChunkCount(); chunk++) {
      for (int column = 0; column < index.getColumnCount(); column++) {

        for (double value : RoundTrip.decodeColumn(decoder, index, chunk, column, bytes)) {
          assertTrue(
              Double.isNaN(value)
                  || (value >= index.getMin(chunk, column)
                      && value <= index.getMax(chunk, column)));
        }
      }
    }
  }

  /** Recomputes the checksums at the offsets that {@code index} gives. */
  private static byte[] repairChecksums(byte[] bytes, byte[] original, TileIndex index) {
    for (int chunk = 0; chunk < index.getChunkCount(); chunk++) {
      for (int column = 0; column < index.getColumnCount(); column++) {
        int salt = ChecksumTrailer.recoverSalt(sliceColumn(original, index, chunk, column));
        ChecksumTrailer.writeTrailer(sliceColumn(bytes, index, chunk, column), salt);
      }
    }
    int end = index.getIndexLength() - Integer.BYTES;
    wrap(bytes).putInt(end, Checksums.computeCrc32c(ByteBuffer.wrap(bytes, 0, end)));
    return bytes;
  }

  private static ByteBuffer wrap(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  private static void assertInvalid(byte[] bytes, String expectedText) {
    String message = assertCorrupt(() -> TileValidator.validate(ByteBuffer.wrap(bytes)));
    assertTrue(message.contains(expectedText), message);
  }

  private static String assertCorrupt(Executable action) {
    KelvinException error = assertThrows(KelvinException.class, action);
    assertEquals(ErrorCode.CORRUPT_DATA, error.getCode());
    return error.getMessage();
  }

  private static byte[] createSmallTile(long timeMillis) {
    Shape shape = Shape.ofRows(20, 21);
    float[] lat = new float[shape.getReadingCount()];
    float[] lon = new float[lat.length];
    short[] sst = new short[lat.length];
    for (int i = 0; i < lat.length; i++) {
      lat[i] = 40 + i * 0.001f;
      lon[i] = 100 + i % 21 * 0.1f + i * 0.0001f;
      sst[i] = (short) (i % 5 == 0 ? -1 : i);
    }
    Strides dense = shape.getDenseStrides();
    Packing none = Packing.IDENTITY;
    return TileEncoder.encode(
            new TileData(
                shape,
                new PackedColumn("lat", "", PackedType.FLOAT32, lat, dense, none),
                new PackedColumn("lon", "", PackedType.FLOAT32, lon, dense, none),
                PackedColumn.ofTime(new long[] {timeMillis}, Strides.PER_TILE),
                List.of(
                    new PackedColumn(
                        "sst", "K", PackedType.INT16, sst, dense, none.withMissingValues(-1)))))
        .bytes();
  }
}
