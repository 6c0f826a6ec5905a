package io.kelvin.scan;

import com.sun.management.ThreadMXBean;
import io.kelvin.core.BlockLayout;
import io.kelvin.core.DatasetStats;
import io.kelvin.core.Query;
import io.kelvin.core.QueryParser;
import io.kelvin.core.VariableStats;
import io.kelvin.format.PackedColumn;
import io.kelvin.format.PackedType;
import io.kelvin.format.Packing;
import io.kelvin.format.Shape;
import io.kelvin.format.Strides;
import io.kelvin.format.TileData;
import io.kelvin.format.TileEncoder;
import io.kelvin.format.TileIndex;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Scans a generated tile until the kernels are compiled, so that a node's first query does not run
 * Vector API code in the interpreter, which costs seconds (journal/scan-compilation.md).
 */
public final class ScanWarmup {
  /** Creates the sink of one query, so that the caller's accumulators are compiled too. */
  @FunctionalInterface
  public interface SinkFactory {
    /** The sink receives the same readings many times, for blocks of {@code layout}. */
    BatchSink createSink(Query query, BlockLayout layout, DatasetStats stats);
  }

  private static final int SIDE = 256;
  private static final Shape SHAPE = Shape.ofRows(SIDE, SIDE);

  /** A vector kernel that is not yet compiled allocates tens of bytes per reading. */
  private static final double MAX_ALLOCATED_BYTES_PER_READING = 0.5;

  /** Enough rounds for the methods that run once per chunk to be compiled as well. */
  private static final int MIN_ROUND_COUNT = 200;

  private static final List<String> QUERY_MEMBERS =
      List.of(
          """
          "bbox": [-8, -8, 16, 16], "grid": {"resolution": 0.25}, "where": "level >= 2",
          "aggregates": {"a": {"op": "mean", "value": "packed"}, "b": {"op": "count"}}""",
          """
          "bbox": [-8, -8, 16, 16], "grid": {"resolution": 0.25},
          "aggregates": {"a": {"op": "max", "value": "packed"}, "b": {"op": "min", "value": "packed"},
            "c": {"op": "histogram", "value": "packed", "range": [270, 280], "bins": 4}}""",
          """
          "bbox": [-8, -8, 6, 16], "time": ["1970-01-01T00:00:00", "1970-01-01T00:04:00"],
          "grid": {"resolution": 0.5, "time_step": "PT3M"},
          "aggregates": {"a": {"op": "sum", "value": "real"}}""",
          """
          "bbox": [1, 1, 16, 16], "grid": {"resolution": 0.5}, "where": "level & 4 == 0",
          "aggregates": {"a": {"op": "best", "values": ["real", "level"],
            "score": "sqrt(abs(lat - real)) * real / (level + 1)"}}""");

  private record Task(ChunkScanner scanner, ScanPlan plan, BatchSink sink) {}

  private final ByteBuffer bytes;
  private final TileIndex index;

  private ScanWarmup() {
    byte[] encoded = TileEncoder.encode(generateTile()).bytes();
    bytes = ByteBuffer.allocateDirect(encoded.length).put(0, encoded);
    index = TileIndex.parse(bytes);
  }

  /**
   * Runs on the calling thread, until it is interrupted or for at most {@code timeout}.
   *
   * @return whether the scan has stopped allocating, which shows that every kernel is compiled
   */
  public static boolean warmUpKernels(Duration timeout, SinkFactory sinkFactory) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    ScanWarmup warmup = new ScanWarmup();
    List<Task> tasks = warmup.createTasks(sinkFactory);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    double maxAllocatedBytes =
        MAX_ALLOCATED_BYTES_PER_READING * SHAPE.getReadingCount() * tasks.size();
    for (int round = 1;
        System.nanoTime() - deadlineNanos < 0 && !Thread.currentThread().isInterrupted();
        round++) {
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      tasks.forEach(warmup::scanTile);
      long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
      if (round >= MIN_ROUND_COUNT && allocatedBytes < maxAllocatedBytes) {
        return true;
      }
    }
    return false;
  }

  private List<Task> createTasks(SinkFactory sinkFactory) {
    Map<String, VariableStats> variables = new HashMap<>();
    index.getSummary().variables().forEach(variable -> variables.put(variable.name(), variable));
    DatasetStats stats = new DatasetStats(1L << 32, variables);
    List<Task> tasks = new ArrayList<>();
    for (String members : QUERY_MEMBERS) {
      Query query = QueryParser.parse("{\"dataset\": \"warmup\", " + members + "}");
      BlockLayout layout = new BlockLayout(query.grid(), 5, 5, 1);
      ScanPlan plan = new ScanPlan(query, layout);
      tasks.add(new Task(plan.newScanner(), plan, sinkFactory.createSink(query, layout, stats)));
    }
    return tasks;
  }

  private void scanTile(Task task) {
    TileScan scan = task.plan().bind(index);
    for (int chunk = 0; chunk < index.getChunkCount(); chunk++) {
      int[] columns = scan.getColumns(chunk);
      ByteBuffer[] slices = new ByteBuffer[columns.length];
      for (int position = 0; position < columns.length; position++) {
        int column = columns[position];
        slices[position] =
            bytes.slice(index.getOffset(chunk, column), index.getLength(chunk, column));
      }
      task.scanner().scanChunk(scan, chunk, slices, task.sink());
    }
  }

  /** Generates a curved swath with smooth, noisy and partly missing variables of common types. */
  private static TileData generateTile() {
    SplittableRandom random = new SplittableRandom(1);
    int count = SHAPE.getReadingCount();
    float[] latitudes = new float[count];
    float[] longitudes = new float[count];
    long[] timesMillis = new long[SIDE];
    short[] packed = new short[count];
    float[] reals = new float[count];
    byte[] levels = new byte[count];
    for (int reading = 0; reading < count; reading++) {
      int row = reading / SIDE;
      int column = reading % SIDE;
      double wave = Math.sin(row / 9.0) * Math.sin(column / 13.0) + random.nextDouble(0.3);
      latitudes[reading] =
          (float) (0.04 * row + 2e-5 * column * column - 1 + random.nextDouble(5e-4));
      longitudes[reading] = (float) (0.04 * column + 0.005 * row - 1 + random.nextDouble(5e-4));
      timesMillis[row] = 1000L * row;
      packed[reading] = wave > 0.6 ? Short.MIN_VALUE : (short) (4 * row + random.nextInt(150));
      reals[reading] = (float) Math.exp(3 * wave);
      levels[reading] = (byte) Math.clamp(Math.round(3 - 4 * wave), 0, 5);
    }
    Packing packing =
        Packing.IDENTITY.withScaling(0.005f, 273.15f, true).withMissingValues(Short.MIN_VALUE);
    return new TileData(
        SHAPE,
        createColumn("lat", PackedType.FLOAT32, latitudes, Packing.IDENTITY),
        createColumn("lon", PackedType.FLOAT32, longitudes, Packing.IDENTITY),
        PackedColumn.ofTime(timesMillis, Strides.PER_ROW),
        List.of(
            createColumn("packed", PackedType.INT16, packed, packing),
            createColumn("real", PackedType.FLOAT32, reals, Packing.IDENTITY),
            createColumn("level", PackedType.INT8, levels, Packing.IDENTITY)));
  }

  private static PackedColumn createColumn(
      String name, PackedType type, Object values, Packing packing) {
    return new PackedColumn(name, "", type, values, SHAPE.getDenseStrides(), packing);
  }
}
