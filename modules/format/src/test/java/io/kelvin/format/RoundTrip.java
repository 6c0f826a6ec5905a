package io.kelvin.format;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.Bounds;
import io.kelvin.core.VariableStats;
import java.lang.reflect.Array;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Encodes a tile, and compares all that it says with a scalar evaluation of the source. */
final class RoundTrip {
  private final TileData data;
  private final EncodedTile tile;
  private final TileIndex index;
  private final TileSummary summary;
  private final ColumnDecoder decoder = new ColumnDecoder();
  private final Map<String, Long> removedCounts = new TreeMap<>();

  private RoundTrip(TileData data, EncodedTile tile) {
    this.data = data;
    this.tile = tile;
    index = TileValidator.validate(ByteBuffer.wrap(tile.bytes()));
    summary = index.getSummary();
  }

  /** Checks a tile that has the variable {@link RandomTiles#READING_INDEX}. */
  static EncodedTile checkTile(TileData data) {
    EncodedTile tile = TileEncoder.encode(data);
    checkTile(data, tile);
    return tile;
  }

  static void checkTile(TileData data, EncodedTile tile) {
    new RoundTrip(data, tile).checkReadings();
  }

  static double[] decodeColumn(
      ColumnDecoder decoder, TileIndex index, int chunk, int column, byte[] tile) {
    double[] values = new double[index.getReadingCount(chunk)];
    double[] page = new double[ColumnDecoder.OUTPUT_LENGTH];
    decoder.open(index, chunk, column, needed -> sliceColumn(tile, index, chunk, needed));
    for (int count = 0, length; (length = decoder.read(page)) > 0; count += length) {
      System.arraycopy(page, 0, values, count, length);
    }
    return values;
  }

  static ByteBuffer sliceColumn(byte[] tile, TileIndex index, int chunk, int column) {
    return ByteBuffer.wrap(tile, index.getOffset(chunk, column), index.getLength(chunk, column));
  }

  private static ByteBuffer copyUnaligned(ByteBuffer bytes) {
    return ByteBuffer.allocateDirect(bytes.remaining() + 3).position(3).put(bytes).position(3);
  }

  private void checkReadings() {
    double[][] expected = data.getColumns().stream().map(this::evaluate).toArray(double[][]::new);
    BitSet validReadings = new BitSet();
    IntStream.range(0, expected[0].length)
        .filter(i -> Math.abs(expected[0][i]) <= 90 && Math.abs(expected[1][i] - 90) <= 270)
        .filter(i -> !Double.isNaN(expected[2][i]))
        .forEach(validReadings::set);
    assertEquals(expected[0].length, tile.readingCount());
    assertEquals(tile.readingCount() - validReadings.cardinality(), tile.invalidCoordinateCount());
    assertEquals(removedCounts, tile.removedByRangeCounts());
    assertEquals(tile.bytes().length, index.getTileLength());
    BitSet storedReadings = new BitSet();
    int chunk = 0;
    for (TileSummary.Section section : summary.sections()) {
      assertEquals(chunk, section.firstChunk());
      for (; chunk < section.firstChunk() + section.chunkCount(); chunk++) {
        checkChunk(chunk, expected, section.bounds(), storedReadings);
      }
    }
    assertEquals(validReadings, storedReadings);
  }

  private void checkChunk(int chunk, double[][] expected, Bounds sectionBounds, BitSet stored) {
    double[] readings = decodeEveryWay(chunk, index.getColumnIndex(RandomTiles.READING_INDEX));
    for (int position = 0; position < expected.length; position++) {
      double[] source = expected[position];
      int column = position <= TileIndex.TIME_COLUMN ? position : position + 2;
      double[] values =
          Arrays.stream(readings).map(i -> Double.isNaN(i) ? i : source[(int) i]).toArray();
      assertArrayEquals(values, decodeEveryWay(chunk, column), index.describe(chunk, column));
      checkStatistics(chunk, column, Arrays.stream(values).filter(Double::isFinite).toArray());
      if (column < TileIndex.TIME_COLUMN && index.hasQuanta(chunk, column)) {
        int scale = index.getQuantaPerDegree();
        double[] centers =
            Arrays.stream(values).map(value -> (Math.floor(value * scale) + 0.5) / scale).toArray();
        assertArrayEquals(
            centers, decodeEveryWay(chunk, TileIndex.COARSE_LAT_COLUMN + column), 1e-4);
      }
    }
    List<Bounds> allBounds = List.of(index.getBounds(chunk), sectionBounds);
    for (int i :
        Arrays.stream(readings).filter(Double::isFinite).mapToInt(i -> (int) i).toArray()) {
      assertFalse(stored.get(i));
      stored.set(i);
      for (Bounds bounds : allBounds) {
        assertTrue(contains(bounds, expected[0][i], expected[1][i], expected[2][i]));
      }
    }
  }

  private static boolean contains(Bounds bounds, double lat, double lon, double timeMillis) {
    double wrapped = lon >= 180 ? lon - 360 : lon;
    return lat >= bounds.south()
        && lat <= bounds.north()
        && (wrapped >= bounds.west() ? wrapped : wrapped + 360) <= bounds.east()
        && timeMillis >= bounds.minTimeMillis()
        && timeMillis <= bounds.maxTimeMillis();
  }

  private void checkStatistics(int chunk, int column, double[] values) {
    assertEquals(Arrays.stream(values).summaryStatistics().getMin(), index.getMin(chunk, column));
    assertEquals(Arrays.stream(values).summaryStatistics().getMax(), index.getMax(chunk, column));
    assertEquals(
        index.getReadingCount(chunk) - values.length, index.getMissingCount(chunk, column));
    for (VariableStats stats : summary.variables()) {
      if (stats.name().equals(index.getColumnName(column))) {
        for (double value : values) {
          double multiple = Math.scalb(value, -stats.lowestBitExponent());
          assertTrue(multiple == Math.rint(multiple) && (multiple != 0 || value == 0));
          assertTrue(value >= stats.min() && value <= stats.max());
          assertTrue(!stats.isFloat32() || (float) value == value);
        }
      }
    }
  }

  /** Decodes from a heap buffer, from an unaligned direct one, and with the scalar decoder. */
  private double[] decodeEveryWay(int chunk, int column) {
    IntFunction<ByteBuffer> bytes = needed -> sliceColumn(tile.bytes(), index, chunk, needed);
    index.verify(chunk, column, bytes.apply(column));
    double[] values = decodeColumn(decoder, index, chunk, column, tile.bytes());
    assertArrayEquals(ScalarDecoder.decodeColumn(index, chunk, column, bytes), values);
    if (index.isFloat32(column)) {
      decoder.open(index, chunk, column, needed -> copyUnaligned(bytes.apply(needed)));
      float[] page = new float[ColumnDecoder.OUTPUT_LENGTH];
      for (int count = 0, length; (length = decoder.readKeys()) > 0; count += length) {
        decoder.convertPresent(page);
        decoder.markMissing(page);
        for (int i = 0; i < length; i++) {
          assertEquals(values[count + i], page[i]);
        }
      }
    }
    return values;
  }

  /** Returns the column's decoded values in row-major order. */
  private double[] evaluate(PackedColumn column) {
    Shape shape = data.shape();
    Packing packing = column.packing();
    ValueConverter converter = ValueConverter.forColumn(column);
    double[] values = new double[shape.getReadingCount()];
    for (int i = 0; i < values.length; i++) {
      int row = i / shape.columnCount();
      int element =
          column
              .strides()
              .getElementIndex(
                  row / shape.rowCount(), row % shape.rowCount(), i % shape.columnCount());
      double packed = getPackedValue(column, element);
      double value = ScalarDecoder.unpackValue(converter, packed);
      boolean isMissing = !Double.isFinite(value);
      for (Number missingValue : packing.missingValues()) {
        isMissing |= missingValue.doubleValue() == packed;
      }
      if (!isMissing
          && (isOutside(packing.packedRange(), packed)
              || isOutside(packing.unpackedRange(), value))) {
        removedCounts.merge(column.name(), 1L, Long::sum);
        isMissing = true;
      }
      values[i] = isMissing ? Double.NaN : value;
    }
    return values;
  }

  private static boolean isOutside(Packing.ValidRange range, double value) {
    return (range.min() != null && value < range.min().doubleValue())
        || (range.max() != null && value > range.max().doubleValue());
  }

  private static double getPackedValue(PackedColumn column, int element) {
    if (column.type().name().startsWith("UINT")) {
      long bits =
          Array.getLong(column.values(), element)
              & (-1L >>> (64 - 8 * column.type().getByteCount()));
      return bits >= 0 ? (double) bits : Double.parseDouble(Long.toUnsignedString(bits));
    }
    return Array.getDouble(column.values(), element);
  }
}
