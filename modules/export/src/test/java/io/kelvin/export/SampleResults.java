package io.kelvin.export;

import io.kelvin.core.BlockLayout;
import io.kelvin.core.DataType;
import io.kelvin.core.Query;
import io.kelvin.core.QueryParser;
import io.kelvin.core.ResultArray;
import io.kelvin.result.ChunkEncoder;
import io.kelvin.result.ResultSchema;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Writes Zarr results whose elements are a known function of their indices. */
final class SampleResults {
  static final int BIN_COUNT = 3;
  static final List<ResultArray> ARRAYS =
      List.of(
          new ResultArray(
              "peak", DataType.FLOAT32, 0, Map.of("units", "K <&>", "long_name", "max of sst")),
          new ResultArray("total", DataType.FLOAT64, 0, Map.of(), 0),
          new ResultArray("spread", DataType.UINT32, BIN_COUNT, Map.of("units", "1")));

  private static final int BLOCK_SIDE_LOG2 = 5;
  private static final int BLOCK_SIDE = 1 << BLOCK_SIDE_LOG2;

  private SampleResults() {}

  /** Writes a result over [170, -10, -170, 0]; a {@code stepCount} of 0 omits the time step. */
  static Path writeResult(Path directory, int width, int height, int stepCount) throws IOException {
    return writeResult(directory, width, height, stepCount, ARRAYS);
  }

  /** Requires {@code arrays} to differ from {@link #ARRAYS} only in their attributes. */
  static Path writeResult(
      Path directory, int width, int height, int stepCount, List<ResultArray> arrays)
      throws IOException {
    Query query =
        QueryParser.parse(
            """
            {"dataset": "sample", "bbox": [170, -10, -170, 0], "where": "sst < 400 and flags & 1",
             "time": ["2026-01-01T00:00:00Z", "2026-01-%02dT00:00:00Z"],
             "grid": {"width": %d, "height": %d%s},
             "aggregates": {"peak": {"op": "max", "value": "sst"}, "total": {"op": "sum", "value": "sst"},
               "spread": {"op": "histogram", "value": "sst", "range": [270, 300], "bins": 3}}}"""
                .formatted(
                    1 + Math.max(1, stepCount),
                    width,
                    height,
                    stepCount > 0 ? ", \"time_step\": \"P1D\"" : ""));
    return writeResult(directory, query, arrays);
  }

  /** Writes a result of 25 km cells, whose south-western corner is at x = 100 km, y = 2,000 km. */
  static Path writeProjectedResult(Path directory, String crs, int width, int height)
      throws IOException {
    List<Integer> extent =
        List.of(100_000, 2_000_000, 100_000 + 25_000 * width, 2_000_000 + 25_000 * height);
    return writeProjectedResult(directory, crs, extent, width, height);
  }

  static Path writeProjectedResult(
      Path directory, String crs, List<Integer> extent, int width, int height) throws IOException {
    Query query =
        QueryParser.parse(
            """
            {"dataset": "sample", "grid": {"crs": "%s", "extent": %s, "width": %d, "height": %d},
             "aggregates": {"peak": {"op": "max", "value": "sst"}, "total": {"op": "sum", "value": "sst"},
               "spread": {"op": "histogram", "value": "sst", "range": [270, 300], "bins": 3}}}"""
                .formatted(crs, extent, width, height));
    return writeResult(directory, query, ARRAYS);
  }

  private static Path writeResult(Path directory, Query query, List<ResultArray> arrays)
      throws IOException {
    int stepCount = query.grid().getStepCount();
    BlockLayout layout =
        new BlockLayout(query.grid(), BLOCK_SIDE_LOG2, BLOCK_SIDE_LOG2, stepCount > 1 ? 2 : 1);
    ResultSchema schema = new ResultSchema(query, layout, arrays, 7);
    Path zarr = directory.resolve("result.zarr");
    for (Map.Entry<String, byte[]> object : schema.getMetadata().entrySet()) {
      Files.createDirectories(zarr.resolve(object.getKey()).getParent());
      Files.write(zarr.resolve(object.getKey()), object.getValue());
    }
    for (int array = 0; array < ARRAYS.size(); array++) {
      for (int block = 0; block < layout.getBlockCount(); block++) {
        if (layout.getBlockRow(block) != 0 || layout.getBlockColumn(block) != 1) {
          Files.write(
              zarr.resolve(schema.getChunkKey(array, block)), encodeBlock(layout, array, block));
        }
      }
    }
    return zarr;
  }

  /** Returns an element; the second block of the southernmost block row is empty. */
  static double getElement(int array, int step, int row, int column, int bin) {
    if (row < BLOCK_SIDE && column / BLOCK_SIDE == 1) {
      return ARRAYS.get(array).fillValue();
    }
    double base = 1000 * row + column + 100_000 * step;
    return array == 0 ? base : array == 1 ? base + 0.1 : 3e9 + base * (bin + 1);
  }

  private static byte[] encodeBlock(BlockLayout layout, int arrayIndex, int block) {
    ResultArray array = ARRAYS.get(arrayIndex);
    ByteBuffer dense =
        ByteBuffer.allocate(layout.getCellsPerBlock() * array.getBytesPerCell())
            .order(ByteOrder.LITTLE_ENDIAN);
    for (int cell = 0; cell < layout.getCellsPerBlock(); cell++) {
      int step =
          layout.getStepGroup(block) * layout.stepsPerBlock() + cell / (BLOCK_SIDE * BLOCK_SIDE);
      int row = layout.getBlockRow(block) * BLOCK_SIDE + cell / BLOCK_SIDE % BLOCK_SIDE;
      int column = layout.getBlockColumn(block) * BLOCK_SIDE + cell % BLOCK_SIDE;
      for (int bin = 0; bin < Math.max(1, array.binCount()); bin++) {
        ElementType.forDataType(array.dataType())
            .putElement(dense, getElement(arrayIndex, step, row, column, bin));
      }
    }
    return ChunkEncoder.encode(array, dense.flip());
  }
}
