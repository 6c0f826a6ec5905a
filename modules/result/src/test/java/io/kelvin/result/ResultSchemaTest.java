package io.kelvin.result;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.BlockLayout;
import io.kelvin.core.DataType;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Grid;
import io.kelvin.core.KelvinException;
import io.kelvin.core.Query;
import io.kelvin.core.QueryParser;
import io.kelvin.core.ResultArray;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes a result with padded edge blocks and absent chunks, and reads it back. */
final class ResultSchemaTest {
  private static final Query QUERY =
      QueryParser.parse(
          """
          {"dataset": "swath", "bbox": [170, -10, -170, 5], "grid": {"resolution": 0.5, "time_step": "P1M"},
           "time": ["2026-01-01T00:00:00Z", "2026-03-15T00:00:00Z"],
           "aggregates": {"peak": {"op": "max", "value": "sst"}, "total": {"op": "sum", "value": "sst"},
             "spread": {"op": "histogram", "value": "sst", "range": [270, 300], "bins": 3},
             "n": {"op": "count"}}}
          """);
  private static final Grid GRID = QUERY.grid();
  private static final BlockLayout LAYOUT = new BlockLayout(GRID, 4, 3, 2);
  private static final List<ResultArray> ARRAYS =
      List.of(
          new ResultArray("peak", DataType.FLOAT32, 0, Map.of("units", "K")),
          new ResultArray("total", DataType.FLOAT64, 0, Map.of(), 0),
          new ResultArray("spread", DataType.UINT32, 3, Map.of("bin_units", "K")),
          new ResultArray("n", DataType.UINT64, 0, Map.of()));
  private static final ResultSchema SCHEMA = new ResultSchema(QUERY, LAYOUT, ARRAYS, 42);

  @TempDir Path directory;

  /** Every cell of the first 20 columns is empty. */
  private static double getExpectedValue(
      ResultArray array, int step, int row, int column, int bin) {
    return column < 20 ? array.fillValue() : ((step * 100 + row) * 100 + column) * 10 + bin;
  }

  private static ByteBuffer createDenseBlock(ResultArray array, int block) {
    ByteBuffer dense =
        ByteBuffer.allocate(LAYOUT.getCellsPerBlock() * array.getBytesPerCell())
            .order(ByteOrder.LITTLE_ENDIAN);
    for (int cell = 0; cell < LAYOUT.getCellsPerBlock(); cell++) {
      int step = LAYOUT.getStepGroup(block) * 2 + cell / 128;
      int row = LAYOUT.getBlockRow(block) * 8 + cell / 16 % 8;
      int column = LAYOUT.getBlockColumn(block) * 16 + cell % 16;
      for (int bin = 0; bin < Math.max(1, array.binCount()); bin++) {
        double value = getExpectedValue(array, step, row, column, bin);
        switch (array.dataType()) {
          case UINT32 -> dense.putInt((int) value);
          case UINT64 -> dense.putLong((long) value);
          case FLOAT32 -> dense.putFloat((float) value);
          case FLOAT64 -> dense.putDouble(value);
        }
      }
    }
    return dense.flip();
  }

  private void writeObject(String key, byte[] bytes) throws IOException {
    Files.createDirectories(directory.resolve(key).getParent());
    Files.write(directory.resolve(key), bytes);
  }

  private ZarrReader writeResult() throws IOException {
    for (Map.Entry<String, byte[]> object : SCHEMA.getMetadata().entrySet()) {
      assertTrue(SlicePackIndex.isValidKey(object.getKey()));
      writeObject(object.getKey(), object.getValue());
    }
    for (int index = 0; index < ARRAYS.size(); index++) {
      for (int block = 0; block < LAYOUT.getBlockCount(); block++) {
        ByteBuffer dense = createDenseBlock(ARRAYS.get(index), block);
        String key = SCHEMA.getChunkKey(index, block);
        assertEquals(OptionalInt.of(block), SCHEMA.findBlock(key));
        boolean isEmpty = ChunkEncoder.isEmpty(ARRAYS.get(index), dense);
        assertEquals(LAYOUT.getBlockColumn(block) == 0, isEmpty);
        if (!isEmpty) {
          writeObject(key, ChunkEncoder.encode(ARRAYS.get(index), dense));
        }
      }
    }
    return ZarrReader.open(directory);
  }

  @Test
  void arraysReadBackExactly() throws IOException {
    ZarrReader reader = writeResult();
    assertEquals(List.of("peak", "total", "spread", "n"), reader.getArrayNames());
    for (ResultArray array : ARRAYS) {
      int bins = Math.max(1, array.binCount());
      double[] expected =
          IntStream.range(0, 3 * 30 * 40 * bins)
              .mapToDouble(
                  index -> {
                    int cell = index / bins;
                    return getExpectedValue(
                        array, cell / 1200, cell / 40 % 30, cell % 40, index % bins);
                  })
              .toArray();
      assertArrayEquals(expected, reader.getArray(array.name()).readAll(), array.name());
    }
    assertArrayEquals(
        new double[] {207311, 207321, 208311, 208321},
        reader.getArray("spread").readRegion(new int[] {2, 7, 31, 1}, new int[] {1, 2, 2, 1}));
  }

  @Test
  void explicitZerosKeepEveryValueAndUseNoFillValueOfZero() throws IOException {
    ZarrReader sparse = writeResult();
    List<double[]> expected =
        ARRAYS.stream().map(array -> sparse.getArray(array.name()).readAll()).toList();
    ExplicitZeros.convertDirectory(directory);
    for (int index = 0; index < ARRAYS.size(); index++) {
      ZarrArray array = ZarrReader.open(directory).getArray(ARRAYS.get(index).name());
      assertTrue(array.getFillValue() != 0);
      assertArrayEquals(expected.get(index), array.readAll());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 127, 128, 280, 32_768, 32_769, 32_776, 65_536, 98_304, 1_000_003})
  void zeroChunkDecodesToZeros(int elementCount) {
    for (int elementBytes : new int[] {4, 8}) {
      byte[] frame = new ZeroChunk(elementCount, elementBytes).encodeChunk();
      int length = elementCount * elementBytes;
      assertArrayEquals(new byte[length], BloscFrame.decodeFrame(frame, length));
    }
  }

  @Test
  void coordinatesAndAttributesDescribeTheQuery() throws IOException {
    ZarrReader reader = writeResult();
    assertEquals(QUERY.json(), reader.getAttributes().get("query"));
    assertEquals(42L, reader.getAttributes().get("snapshot_version"));
    assertEquals(-9.75, reader.getArray("lat").readAll()[0]);
    assertEquals(189.75, reader.getArray("lon").readAll()[39]);
    assertEquals(1769904000000.0, reader.getArray("time").readAll()[1]);
    assertArrayEquals(new double[] {275, 285, 295}, reader.getArray("spread_bin").readAll());
    assertEquals("K", reader.getArray("spread_bin").getAttributes().get("units"));
    assertEquals(
        List.of("time", "lat", "lon", "spread_bin"),
        reader.getArray("spread").getDimensions().stream().map(Dimension::name).toList());
  }

  @Test
  void gridMappingAvoidsTheNamesOfResultArrays() throws IOException {
    List<ResultArray> arrays = List.of(new ResultArray("crs", DataType.FLOAT32, 0, Map.of()));
    writeObject(
        "zarr.json", new ResultSchema(QUERY, LAYOUT, arrays, 1).getMetadata().get("zarr.json"));
    ZarrReader reader = ZarrReader.open(directory);
    assertEquals(List.of("crs"), reader.getArrayNames());
    assertEquals("crs_", reader.getArray("crs").getAttributes().get("grid_mapping"));
    assertEquals(
        "latitude_longitude", reader.getArray("crs_").getAttributes().get("grid_mapping_name"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "peak/zarr.json", "peak/c.0.0", "peak/c.2.0.0", "peak/c.0.4.0", "peak/c.0.0.3",
        "peak/c.0.0.-1", "peak/c.0.0.01", "peak/c.0.0.+1", "peak/c.0.0.0.0",
            "peak/c.0.0.9999999999",
        "spread/c.0.0.0", "spread/c.0.0.0.1", "lat/c.0", "other/c.0.0.0", ""
      })
  void keyOfNoChunkHasNoBlock(String key) {
    assertFalse(SCHEMA.findBlock(key).isPresent());
  }

  @Test
  void unreadableResultIsInvalidInput() throws IOException {
    assertEquals(
        ErrorCode.INVALID_INPUT,
        assertThrows(KelvinException.class, () -> ZarrReader.open(directory)).getCode());
    ZarrReader reader = writeResult();
    assertTrue(
        assertThrows(KelvinException.class, () -> reader.getArray("pek"))
            .getMessage()
            .contains("peak, total, spread, n"));
    writeObject("peak/c.0.0.1", new byte[20]);
    assertTrue(
        assertThrows(KelvinException.class, () -> reader.getArray("peak").readAll())
            .getMessage()
            .contains("c.0.0.1"));
  }
}
