package io.kelvin.scan;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.BlockLayout;
import io.kelvin.core.Expression;
import io.kelvin.core.Query;
import io.kelvin.core.QueryParser;
import io.kelvin.format.Shape;
import io.kelvin.format.TileIndex;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the estimates of a scan's heap with the objects that a scan leaves reachable. */
class ScanMemoryTest {
  private static final int SIDE = 128;
  private static final int OBJECT_BYTES = 64;
  private static final Map<Class<?>, Integer> ELEMENT_BYTES =
      Map.of(
          boolean.class,
          1,
          byte.class,
          1,
          short.class,
          2,
          char.class,
          2,
          long.class,
          8,
          double.class,
          8);

  private static final String ALIGNED_GRID =
      """
      "bbox": [10, 40, 20, 50], "grid": {"width": 100, "height": 100}""";
  private static final String UNALIGNED_GRID =
      """
      "bbox": [10.013, 40.017, 19.9, 49.9], "grid": {"width": 33, "height": 33}""";
  private static final String FINE_GRID =
      """
      "bbox": [10.013, 40.017, 19.9, 49.9], "grid": {"width": 3333, "height": 3333}""";
  private static final String MASKED_GRID =
      UNALIGNED_GRID
          + """
          , "mask": {"type": "Polygon", "coordinates": [[[10, 40], [20, 40], [15, 50], [10, 40]]]}""";
  private static final String PROJECTED_GRID =
      """
      "grid": {"crs": "EPSG:32633", "extent": [100000, 4400000, 900000, 5500000], "resolution": 2000}""";

  @ParameterizedTest
  @ValueSource(strings = {ALIGNED_GRID, UNALIGNED_GRID, FINE_GRID, MASKED_GRID, PROJECTED_GRID})
  void estimatesCoverTheScannerAndTheDecoders(String grid) throws IllegalAccessException {
    ScanPlan plan = createPlan(grid);
    ChunkScanner scanner = plan.newScanner();
    ChunkReader reader = new ChunkReader();
    // A decoder keeps the buffers of each encoding that it has read.
    for (int variant = 0; variant < 8; variant++) {
      TestTile tile = createTile(variant);
      TileScan scan = plan.bind(tile.index);
      for (int chunk = 0; chunk < tile.index.getChunkCount(); chunk++) {
        if (scan.isChunkNeeded(chunk)) {
          reader.openChunk(
              tile.index, chunk, scan.getColumns(chunk), tile.readColumns(scan, chunk));
          reader.addQuery(scanner, scan, (_, _) -> {});
          reader.scanChunk();
        }
      }
    }

    long scannerBytes = measureBytes(scanner);
    long decoderBytes = measureBytes(reader);
    assertTrue(decoderBytes > 64 << 10, "decoderBytes is " + decoderBytes);
    assertTrue(scannerBytes <= plan.estimateScannerBytes(), "scannerBytes is " + scannerBytes);
    assertTrue(decoderBytes <= reader.estimateRetainedBytes(), "decoderBytes is " + decoderBytes);
  }

  @Test
  void planWithAnAddedConditionSharesTheMaskIndex() {
    ScanPlan plan = createPlan(MASKED_GRID);
    ScanPlan filtered = plan.addCondition(Expression.parse("time < 5"));
    plan.buildMaskIndex(() -> {});

    assertFalse(filtered.needsMaskIndex());
    assertSame(plan.findMaskIndex(), filtered.findMaskIndex());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 48})
  void estimateCoversTheBuffersOfFootprints(int meanCount) throws IllegalAccessException {
    String means =
        IntStream.range(0, meanCount)
            .mapToObj(
                index ->
                    """
                    "mean_%d": {"op": "mean", "value": "x", "where": "kind == %d"}"""
                        .formatted(index, index))
            .collect(Collectors.joining(", "));
    Query query =
        QueryParser.parse(
            """
            {"dataset": "swath", %s, "footprints": true, "aggregates": {%s}}
            """
                .formatted(ALIGNED_GRID, means));
    ScanPlan plan = new ScanPlan(query, new BlockLayout(query.grid(), 4, 4, 1));

    long scannerBytes = measureBytes(plan.newScanner());
    assertTrue(
        scannerBytes <= plan.estimateScannerBytes(),
        "scannerBytes is %d, and the estimate %d"
            .formatted(scannerBytes, plan.estimateScannerBytes()));
  }

  private static ScanPlan createPlan(String grid) {
    Query query =
        QueryParser.parse(
            """
            {"dataset": "swath", %s, "where": "x > 0.1",
             "aggregates": {"total": {"op": "sum", "value": "x"}}}
            """
                .formatted(grid));
    return new ScanPlan(query, new BlockLayout(query.grid(), 4, 4, 1));
  }

  /** The bits of {@code variant} select points or a swath, float32 or float64, and gaps. */
  private static TestTile createTile(int variant) {
    Random random = new Random(variant);
    int count = SIDE * SIDE;
    double[][] columns = new double[3][count];
    for (int reading : IntStream.range(0, count).toArray()) {
      int row = reading / SIDE;
      columns[0][reading] = 41 + (row + random.nextDouble()) * 0.02;
      columns[1][reading] = 12 + (reading % SIDE + random.nextDouble()) * 0.02;
      columns[2][reading] =
          (variant & 4) != 0 && reading % 7 == 0 ? Double.NaN : random.nextDouble();
      for (double[] column : columns) {
        column[reading] = (variant & 2) == 0 ? (float) column[reading] : column[reading];
      }
    }
    Shape shape = (variant & 1) == 0 ? Shape.ofPoints(count) : Shape.ofRows(SIDE, SIDE);
    return new TestTile(shape, columns[0], columns[1], new long[count], Map.of("x", columns[2]));
  }

  private static long measureBytes(Object root) throws IllegalAccessException {
    return measureBytes(root, Collections.newSetFromMap(new IdentityHashMap<>()));
  }

  /** Omits the plans, the tile's index and the JDK's objects, which a scan does not own. */
  @SuppressWarnings("ByteBufferBackingArray") // A buffer retains its whole array.
  private static long measureBytes(Object object, Set<Object> visited)
      throws IllegalAccessException {
    if (object == null
        || object instanceof ScanPlan
        || object instanceof ChunkPlan
        || object instanceof BlockLayout
        || object instanceof TileIndex
        || !visited.add(object)) {
      return 0;
    }
    Class<?> type = object.getClass();
    long bytes = OBJECT_BYTES;
    if (type.isArray()) {
      bytes += (long) Array.getLength(object) * ELEMENT_BYTES.getOrDefault(type.componentType(), 4);
    }
    if (object instanceof Object[] elements) {
      for (Object element : elements) {
        bytes += measureBytes(element, visited);
      }
    } else if (object instanceof Collection<?> elements) {
      bytes += measureBytes(elements.toArray(), visited);
    } else if (object instanceof ByteBuffer buffer && buffer.hasArray()) {
      bytes += measureBytes(buffer.array(), visited);
    }
    for (; type.getName().startsWith("io.kelvin"); type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (!field.getType().isPrimitive() && !Modifier.isStatic(field.getModifiers())) {
          field.setAccessible(true);
          bytes += measureBytes(field.get(object), visited);
        }
      }
    }
    return bytes;
  }
}
