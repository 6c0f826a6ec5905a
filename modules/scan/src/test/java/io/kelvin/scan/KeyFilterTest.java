package io.kelvin.scan;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.core.BlockLayout;
import io.kelvin.core.Query;
import io.kelvin.core.QueryParser;
import io.kelvin.format.PackedColumn;
import io.kelvin.format.PackedType;
import io.kelvin.format.Packing;
import io.kelvin.format.Shape;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

/** Compares conditions on packed keys, and their pruning by the index, with {@link ScalarScan}. */
class KeyFilterTest {
  private static final int COUNT = 1100;
  private static final Shape SHAPE = Shape.ofPoints(COUNT);
  private static final String[] OPERATORS = {"<", "<=", ">", ">=", "==", "!="};
  private static final double[] SCALES = {1, 1, 1, 0.01, -0.5, 1e-9, 3};
  private static final int[] MASKS = {1, 4, 7, 257, 0xF0, 1 << 30, Integer.MAX_VALUE, -2, 0};

  @Property(tries = 3000, seed = "1", shrinking = ShrinkingMode.OFF)
  void conditionsMatch(@ForAll long seed) {
    Random random = new Random(seed);
    List<TestTile> tiles = List.of(drawTile(random), drawTile(random));
    List<String> conjuncts = new ArrayList<>();
    for (int count = 1 + random.nextInt(2); count > 0; count--) {
      conjuncts.add(drawComparison(random, tiles.get(random.nextInt(2))));
    }
    Query query = createQuery(String.join(" and ", conjuncts));
    ScanPlan plan = createPlan(query);
    ChunkScanner scanner = plan.newScanner();
    tiles.forEach(tile -> ScanPropertyTest.assertRowsMatch(query, plan, scanner, tile));
  }

  @Test
  void bitsThatAllValuesShareDecideAChunk() {
    short[] flags = new short[COUNT];
    IntStream.range(0, COUNT).forEach(index -> flags[index] = (short) (2 | index % 2 << 3));
    TestTile tile = createTile(PackedType.INT16, flags, Packing.IDENTITY);
    assertEquals("skipped", describeChunk("x & 1 == 1", tile));
    assertEquals("skipped", describeChunk("x >> 1 & 1 == 0", tile));
    assertEquals("0 columns", describeChunk("x & 7 == 2", tile));
    assertEquals("1 columns", describeChunk("x & 8 == 0", tile));
  }

  @Test
  void conjunctThatAChunkProvesIsNotRead() {
    TestTile tile =
        createTile(PackedType.INT32, IntStream.range(0, COUNT).toArray(), Packing.IDENTITY);
    assertEquals("1 columns", describeChunk("x < 5 and isnan(y)", tile));
    assertEquals(
        1,
        createPlan(createQuery("x < 5 and x >= 0"))
            .bind(tile.index)
            .getChunkPlan(0)
            .conditions()
            .length);
  }

  private static String describeChunk(String where, TestTile tile) {
    TileScan scan = createPlan(createQuery(where)).bind(tile.index);
    return scan.isChunkNeeded(0) ? scan.getColumns(0).length + " columns" : "skipped";
  }

  private static String drawComparison(Random random, TestTile tile) {
    String operator = OPERATORS[random.nextInt(OPERATORS.length)];
    double value = tile.getValue("x", random.nextInt(COUNT));
    String operand = "x";
    if (random.nextBoolean()) {
      int shift = random.nextBoolean() ? 0 : random.nextInt(random.nextBoolean() ? 9 : 66);
      int mask = MASKS[random.nextInt(MASKS.length)];
      operand = "(x%s & (%d))".formatted(shift == 0 ? "" : " >> " + shift, mask);
      value = (double) ((long) value >> shift & mask);
    }
    double bound =
        switch (Double.isNaN(value) ? 0 : random.nextInt(8)) {
          case 0 -> new double[] {0, -1, 0.5, 1e30, -1e30}[random.nextInt(5)];
          case 1 -> Math.nextUp(value);
          case 2 -> Math.nextDown(value);
          default -> value;
        };
    return random.nextBoolean()
        ? "%s %s (%s)".formatted(operand, operator, bound)
        : "(%s) %s %s".formatted(bound, operator, operand);
  }

  private static TestTile drawTile(Random random) {
    int commonBits = random.nextBoolean() ? 0 : random.nextInt();
    int varyingBits = random.nextInt() >> random.nextInt(32) & (random.nextBoolean() ? -1 : 0x1FF);
    int[] integers = random.ints(COUNT).map(bits -> commonBits ^ (bits & varyingBits)).toArray();
    short[] shorts = new short[COUNT];
    float[] floats = new float[COUNT];
    for (int index = 0; index < COUNT; index++) {
      shorts[index] = (short) integers[index];
      floats[index] = shorts[index] * 0.1f;
    }
    double scale = SCALES[random.nextInt(SCALES.length)];
    double offset = scale == 1 || random.nextBoolean() ? 0 : 273.15;
    Packing float64 = Packing.IDENTITY.withScaling(scale, offset, false);
    Packing either = float64.withScaling(scale, offset, scale != 1 && random.nextBoolean());
    return switch (random.nextInt(4)) {
      case 0 -> createTile(PackedType.INT32, integers, float64.withMissingValues(integers[0]));
      case 1 -> createTile(PackedType.INT16, shorts, either.withMissingValues(shorts[0]));
      case 2 -> createTile(PackedType.UINT16, shorts, either);
      default -> createTile(PackedType.FLOAT32, floats, either.withMissingValues(floats[0]));
    };
  }

  private static TestTile createTile(PackedType type, Object values, Packing packing) {
    return TestTile.ofVariable(
        SHAPE, new PackedColumn("x", "", type, values, SHAPE.getDenseStrides(), packing));
  }

  private static ScanPlan createPlan(Query query) {
    return new ScanPlan(query, new BlockLayout(query.grid(), 4, 4, 1));
  }

  private static Query createQuery(String where) {
    return QueryParser.parse(
        """
        {"dataset": "d", "bbox": [-1, -1, 1, 1], "grid": {"resolution": 1}, "where": "%s",
         "aggregates": {"total": {"op": "count"}}}"""
            .formatted(where));
  }
}
