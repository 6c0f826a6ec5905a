package io.kelvin.testing;

import io.kelvin.aggregate.AccumulatorLayout;
import io.kelvin.aggregate.BlockPartial;
import io.kelvin.aggregate.PartialContext;
import io.kelvin.core.Batch;
import io.kelvin.core.BlockLayout;
import io.kelvin.core.Bounds;
import io.kelvin.core.DatasetStats;
import io.kelvin.core.Query;
import io.kelvin.core.QueryParser;
import io.kelvin.core.VariableStats;
import io.kelvin.core.ZOrder;
import io.kelvin.format.TileIndex;
import io.kelvin.format.TileSummary;
import io.kelvin.scan.BatchSink;
import io.kelvin.scan.ChunkReader;
import io.kelvin.scan.ChunkScanner;
import io.kelvin.scan.ScanPlan;
import io.kelvin.scan.TileScan;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * Times decoding, mapping and accumulation in one thread, on the tiles of a local cluster that has
 * one dataset. It scans a sample of regions, and extrapolates to all readings.
 *
 * <p>Arguments: the cluster's directory, the number of rounds, and groups of query files. The files
 * of a group are separated by commas, and share one scan.
 */
public final class KernelBenchmark {
  private static final int BLOB_HEADER_BYTES = 36;
  private static final double REGION_DEGREES = 22.5;
  private static final int CHUNKS_PER_TASK = 256;
  private static final int SAMPLE_INTERVAL = 15;

  private record Tile(TileIndex index, ByteBuffer bytes) {}

  private record Visit(
      TileIndex index, int chunk, List<TileScan> scans, int[] columns, ByteBuffer[] bytes) {}

  private record Chunk(Tile tile, int index, Bounds bounds, long region) {}

  private static final class Output implements BatchSink, PartialContext {
    final BlockLayout blocks;
    final AccumulatorLayout accumulator;
    final ScanPlan plan;
    final ChunkScanner scanner;
    final BlockPartial[] partials;

    Output(Query query, DatasetStats stats) {
      accumulator = AccumulatorLayout.create(query, stats);
      long cellBytes = Math.max(accumulator.getBytesPerCell(), accumulator.getResultBytesPerCell());
      int cellsLog2 = 63 - Long.numberOfLeadingZeros((1 << 20) / cellBytes);
      blocks = new BlockLayout(query.grid(), (cellsLog2 + 1) / 2, cellsLog2 / 2, 1);
      plan = new ScanPlan(query, blocks);
      scanner = plan.newScanner();
      partials = new BlockPartial[blocks.getBlockCount()];
    }

    @Override
    public void accept(int block, Batch batch) {
      if (partials[block] == null) {
        partials[block] = accumulator.newPartial(blocks.getCellsPerBlock(), this);
      }
      partials[block].add(batch);
    }

    void closePartials(CRC32C checksum) {
      for (BlockPartial partial : partials) {
        if (partial != null) {
          if (checksum != null) {
            Arrays.stream(partial.finish()).forEach(checksum::update);
          }
          partial.close();
        }
      }
      Arrays.fill(partials, null);
    }

    @Override
    public boolean tryReserve(long bytes) {
      return true;
    }

    @Override
    public void release(long bytes) {}

    @Override
    public Path getSpillDirectory() {
      throw new UnsupportedOperationException("every reservation succeeds, so nothing spills");
    }
  }

  private record Group(List<Output> outputs, List<Visit> visits, double scale) {}

  private KernelBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    List<Tile> tiles = mapTiles(Path.of(arguments[0]));
    DatasetStats stats = computeStats(tiles);
    List<Chunk> chunks = listChunks(tiles);
    List<Group> groups = new ArrayList<>();
    for (String files : Arrays.copyOfRange(arguments, 2, arguments.length)) {
      List<Output> outputs = new ArrayList<>();
      for (String file : files.split(",", -1)) {
        outputs.add(new Output(QueryParser.parse(Files.readString(Path.of(file))), stats));
      }
      groups.add(createGroup(chunks, outputs));
    }
    int roundCount = Integer.parseInt(arguments[1]);
    double[][] seconds = new double[groups.size()][roundCount];
    ChunkReader reader = new ChunkReader();
    CRC32C checksum = new CRC32C();
    for (int round = 0; round < roundCount; round++) {
      for (int group = 0; group < groups.size(); group++) {
        seconds[group][round] = timeGroup(groups.get(group), reader);
        for (Output output : groups.get(group).outputs()) {
          output.closePartials(round == roundCount - 1 ? checksum : null);
        }
      }
    }
    double totalSeconds = 0;
    for (double[] runs : seconds) {
      double meanSeconds = Arrays.stream(runs, roundCount / 2, roundCount).average().orElseThrow();
      System.out.printf("%.2f ", meanSeconds);
      totalSeconds += meanSeconds;
    }
    System.out.printf("= %.2f core-seconds; checksum %08x%n", totalSeconds, checksum.getValue());
  }

  private static List<Tile> mapTiles(Path clusterDirectory) throws IOException {
    Map<Path, Path> filesByName = new TreeMap<>();
    try (Stream<Path> files = Files.walk(clusterDirectory)) {
      files
          .filter(file -> Files.isRegularFile(file) && file.toString().contains("/tiles/"))
          .forEach(file -> filesByName.put(file.getFileName(), file));
    }
    List<Tile> tiles = new ArrayList<>();
    for (Path file : filesByName.values()) {
      try (FileChannel channel = FileChannel.open(file)) {
        long length = channel.size() - BLOB_HEADER_BYTES;
        ByteBuffer bytes = channel.map(FileChannel.MapMode.READ_ONLY, BLOB_HEADER_BYTES, length);
        tiles.add(
            new Tile(TileIndex.parse(bytes.slice(0, TileIndex.getIndexLength(bytes))), bytes));
      }
    }
    return tiles;
  }

  private static DatasetStats computeStats(List<Tile> tiles) {
    Map<String, VariableStats> variables = new TreeMap<>();
    long readingCount = 0;
    for (Tile tile : tiles) {
      TileSummary summary = tile.index().getSummary();
      readingCount += summary.readingCount();
      summary
          .variables()
          .forEach(stats -> variables.merge(stats.name(), stats, VariableStats::merge));
    }
    return new DatasetStats(readingCount, variables);
  }

  /** Orders the chunks by region and time, as the planner does. */
  private static List<Chunk> listChunks(List<Tile> tiles) {
    List<Chunk> chunks = new ArrayList<>();
    for (Tile tile : tiles) {
      for (int chunk = 0; chunk < tile.index().getChunkCount(); chunk++) {
        Bounds bounds = tile.index().getBounds(chunk);
        chunks.add(new Chunk(tile, chunk, bounds, computeLocation(bounds, REGION_DEGREES)));
      }
    }
    chunks.sort(
        Comparator.comparingLong(Chunk::region)
            .thenComparingLong(chunk -> chunk.bounds().minTimeMillis()));
    return chunks;
  }

  private static long computeLocation(Bounds bounds, double degrees) {
    int x = (int) (((bounds.west() + bounds.east()) / 2 + 180) / degrees);
    int y = (int) (((bounds.south() + bounds.north()) / 2 + 90) / degrees);
    return ZOrder.interleaveBits(x, y);
  }

  private static Group createGroup(List<Chunk> chunks, List<Output> outputs) {
    List<Chunk> selected = new ArrayList<>(chunks);
    selected.removeIf(
        chunk ->
            outputs.stream().noneMatch(output -> output.blocks.grid().intersects(chunk.bounds())));
    List<Visit> visits = new ArrayList<>();
    int sampledCount = 0;
    for (int start = 0; start < selected.size(); start += SAMPLE_INTERVAL * CHUNKS_PER_TASK) {
      List<Chunk> task =
          selected.subList(start, Math.min(selected.size(), start + CHUNKS_PER_TASK));
      task.sort(Comparator.comparingLong(chunk -> computeLocation(chunk.bounds(), 0.125)));
      task.forEach(chunk -> addVisit(chunk.tile(), chunk.index(), outputs, visits));
      sampledCount += task.size();
    }
    return new Group(outputs, visits, (double) selected.size() / Math.max(1, sampledCount));
  }

  private static void addVisit(Tile tile, int chunk, List<Output> outputs, List<Visit> visits) {
    List<TileScan> scans = outputs.stream().map(output -> output.plan.bind(tile.index())).toList();
    if (scans.stream().noneMatch(scan -> scan.isChunkNeeded(chunk))) {
      return;
    }
    TileIndex index = tile.index();
    int[] columns =
        scans.stream()
            .flatMapToInt(scan -> Arrays.stream(scan.getColumns(chunk)))
            .distinct()
            .sorted()
            .toArray();
    ByteBuffer[] bytes =
        Arrays.stream(columns)
            .mapToObj(
                column ->
                    tile.bytes()
                        .slice(index.getOffset(chunk, column), index.getLength(chunk, column)))
            .toArray(ByteBuffer[]::new);
    visits.add(new Visit(index, chunk, scans, columns, bytes));
  }

  private static double timeGroup(Group group, ChunkReader reader) {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (Visit visit : group.visits()) {
      reader.openChunk(visit.index(), visit.chunk(), visit.columns(), visit.bytes());
      for (int query = 0; query < visit.scans().size(); query++) {
        Output output = group.outputs().get(query);
        reader.addQuery(output.scanner, visit.scans().get(query), output);
      }
      reader.scanChunk();
    }
    long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    return group.scale() * (double) nanos / 1e9;
  }
}
