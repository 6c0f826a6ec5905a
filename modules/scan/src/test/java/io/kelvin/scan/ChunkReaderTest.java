package io.kelvin.scan;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.format.Shape;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ChunkReaderTest {
  private static final int READING_COUNT = 8192;

  @Test
  void idleReaderDiscardsTheDecodersOfAWideQueryAndRemainsUsable() {
    Random random = new Random(1);
    Map<String, double[]> bands = new HashMap<>();
    for (int band = 0; band < 100; band++) {
      bands.put("band_" + band, random.doubles(READING_COUNT).toArray());
    }
    double[] zeros = new double[READING_COUNT];
    TestTile tile =
        new TestTile(Shape.ofPoints(READING_COUNT), zeros, zeros, new long[READING_COUNT], bands);
    int[] columns = bands.keySet().stream().mapToInt(tile.index::getColumnIndex).toArray();
    ChunkReader reader = new ChunkReader();
    reader.openChunk(tile.index, 0, columns, tile.sliceColumns(columns, 0));
    Arrays.stream(columns).forEach(reader::getColumn);
    assertTrue(reader.estimateRetainedBytes() > 6 << 20);

    reader.trimDecoders();
    assertTrue(reader.estimateRetainedBytes() < 2 << 20);

    reader.openChunk(tile.index, 0, columns, tile.sliceColumns(columns, 0));
    bands.forEach(
        (name, values) -> {
          PageColumn column = reader.getColumn(tile.index.getColumnIndex(name));
          column.advancePage();
          assertEquals(values[0], column.getValues()[0]);
        });
  }
}
