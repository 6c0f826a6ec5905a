package io.kelvin.testing;

import com.sun.management.ThreadMXBean;
import io.kelvin.compute.KernelWarmup;
import io.kelvin.core.Batch;
import io.kelvin.core.BlockLayout;
import io.kelvin.core.BucketDirectory;
import io.kelvin.core.BucketFilter;
import io.kelvin.core.Query;
import io.kelvin.core.QueryParser;
import io.kelvin.format.TileData;
import io.kelvin.format.TileEncoder;
import io.kelvin.format.TileIndex;
import io.kelvin.ingest.IngestOptions;
import io.kelvin.ingest.TileReader;
import io.kelvin.scan.BatchSink;
import io.kelvin.scan.ChunkReader;
import io.kelvin.scan.ChunkScanner;
import io.kelvin.scan.ScanPlan;
import io.kelvin.scan.TileScan;
import io.kelvin.synthetic.SyntheticDataset;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Times the scan of each query of a workload in one thread, without accumulators, and the storage
 * nodes' selection of buckets. The checksum covers every reading of every batch, in any order.
 *
 * <p>Arguments: the directory of the queries, a directory that keeps the encoded tiles between
 * runs, the number of rounds, and a directory of DATASET/*.nc. Without the last, it scans a sample
 * of two weeks of synthetic swaths. Run it with a compute node's JVM options.
 */
public final class ScanBenchmark {
  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

  private static final int SWATH_COUNT = 14 * 288;
  private static final int SWATH_SIZE = 512;
  private static final int SWATH_INTERVAL = 37;

  private record Tile(TileIndex index, ByteBuffer bytes) {}

  private record Visit(TileIndex index, int chunk, TileScan scan, ByteBuffer[] bytes) {}

  private record Selection(ByteBuffer stored, BucketFilter filter) {}

  private static final class Totals {
    long readingCount;
    long byteCount;
    long scanNanos;
    long selectionNanos;
  }

  private final BucketDirectory directory = new BucketDirectory();
  private final ChunkReader reader = new ChunkReader();
  private final List<Visit> visits = new ArrayList<>();
  private final List<Selection> selections = new ArrayList<>();
  private final Totals totals = new Totals();
  private final long[] hashes = new long[Batch.CAPACITY];
  private final String dataset;
  private final ChunkScanner scanner;
  private long checksum;

  private ScanBenchmark(Query query, List<Tile> tiles) {
    dataset = query.dataset();
    ScanPlan plan = new ScanPlan(query, new BlockLayout(query.grid(), 8, 8, 1));
    scanner = plan.newScanner();
    for (Tile tile : tiles) {
      TileScan scan = plan.bind(tile.index());
      for (int chunk = 0; chunk < tile.index().getChunkCount(); chunk++) {
        if (scan.isChunkNeeded(chunk)) {
          addVisit(tile, scan, chunk);
        }
      }
    }
    totals.scanNanos = Long.MAX_VALUE;
    totals.selectionNanos = Long.MAX_VALUE;
  }

  public static void main(String[] arguments) throws IOException {
    Path encodedDirectory = Files.createDirectories(Path.of(arguments[1]));
    Map<String, List<Tile>> tilesByDataset =
        arguments.length > 3
            ? readArchive(Path.of(arguments[3]), encodedDirectory)
            : Map.of("swath", generateSwaths(encodedDirectory));
    KernelWarmup.warmUpKernels(Duration.ofMinutes(1));
    List<ScanBenchmark> benchmarks = new ArrayList<>();
    for (Path file : listFiles(Path.of(arguments[0]))) {
      Query query = QueryParser.parse(Files.readString(file));
      benchmarks.add(
          new ScanBenchmark(query, tilesByDataset.getOrDefault(query.dataset(), List.of())));
    }
    benchmarks.forEach(benchmark -> benchmark.scanChunks(benchmark::addToChecksum));
    long allocatedBytes = 0;
    for (int round = Integer.parseInt(arguments[2]); round > 0; round--) {
      allocatedBytes = benchmarks.stream().mapToLong(ScanBenchmark::timeScan).sum();
      benchmarks.forEach(ScanBenchmark::timeSelection);
    }
    printReport(benchmarks, allocatedBytes);
  }

  private static void printReport(List<ScanBenchmark> benchmarks, long allocatedBytes) {
    Map<String, Totals> totalsByDataset = new TreeMap<>();
    for (ScanBenchmark benchmark : benchmarks) {
      for (String name : List.of(benchmark.dataset, "total")) {
        Totals sum = totalsByDataset.computeIfAbsent(name, _ -> new Totals());
        sum.readingCount += benchmark.totals.readingCount;
        sum.byteCount += benchmark.totals.byteCount;
        sum.scanNanos += benchmark.totals.scanNanos;
        sum.selectionNanos += benchmark.totals.selectionNanos;
      }
    }
    totalsByDataset.forEach(
        (name, sum) ->
            System.out.printf(
                "%-8s %7.1f million readings, each %.3f bytes, scan %.3f ns, selection %.3f ns%n",
                name,
                (double) sum.readingCount / 1e6,
                (double) sum.byteCount / (double) sum.readingCount,
                (double) sum.scanNanos / (double) sum.readingCount,
                (double) sum.selectionNanos / (double) sum.readingCount));
    System.out.printf(
        "the last round's scans allocated %.1f MB; checksum %016x%n",
        (double) allocatedBytes / 1e6,
        benchmarks.stream().mapToLong(benchmark -> benchmark.checksum).sum());
  }

  private static Map<String, List<Tile>> readArchive(Path tileRoot, Path encodedDirectory)
      throws IOException {
    Map<String, List<Tile>> tilesByDataset = new HashMap<>();
    for (Path tileDirectory : listFiles(tileRoot)) {
      List<Tile> tiles = new ArrayList<>();
      for (Path file : listFiles(tileDirectory)) {
        tiles.add(
            loadTile(
                encodedDirectory.resolve(file.getFileName() + ".tile"),
                () -> TileReader.read(file, IngestOptions.DEFAULTS)));
      }
      tilesByDataset.put(tileDirectory.getFileName().toString(), tiles);
    }
    return tilesByDataset;
  }

  private static List<Tile> generateSwaths(Path encodedDirectory) throws IOException {
    SyntheticDataset swaths = SyntheticDataset.ofSwaths(SWATH_COUNT, SWATH_SIZE, 1);
    List<Tile> tiles = new ArrayList<>();
    for (int index :
        IntStream.iterate(0, i -> i < SWATH_COUNT, i -> i + SWATH_INTERVAL).toArray()) {
      tiles.add(
          loadTile(encodedDirectory.resolve(index + ".tile"), () -> swaths.generateTile(index)));
    }
    return tiles;
  }

  private static Tile loadTile(Path encodedFile, Supplier<TileData> source) throws IOException {
    if (!Files.exists(encodedFile)) {
      Files.write(encodedFile, TileEncoder.encode(source.get()).bytes());
    }
    ByteBuffer bytes = copyToDirectBuffer(ByteBuffer.wrap(Files.readAllBytes(encodedFile)));
    return new Tile(TileIndex.parse(bytes), bytes);
  }

  private void addVisit(Tile tile, TileScan scan, int chunk) {
    TileIndex index = tile.index();
    int[] columns = scan.getColumns(chunk);
    ByteBuffer[] bytes = new ByteBuffer[columns.length];
    for (int position = 0; position < columns.length; position++) {
      int column = columns[position];
      bytes[position] =
          tile.bytes().slice(index.getOffset(chunk, column), index.getLength(chunk, column));
      BucketFilter filter = scan.getBucketFilter(chunk, column);
      if (!filter.isAll()) {
        selections.add(new Selection(bytes[position], filter));
        bytes[position] = copyToDirectBuffer(directory.selectBuckets(bytes[position], filter));
      }
    }
    visits.add(new Visit(index, chunk, scan, bytes));
    totals.readingCount += index.getReadingCount(chunk);
    totals.byteCount += Arrays.stream(bytes).mapToLong(ByteBuffer::remaining).sum();
  }

  /** Keeps the least time of all rounds, and returns the bytes that this round allocated. */
  private long timeScan() {
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    long startNanos = THREADS.getCurrentThreadCpuTime();
    scanChunks((_, _) -> {});
    totals.scanNanos = Math.min(totals.scanNanos, THREADS.getCurrentThreadCpuTime() - startNanos);
    return THREADS.getCurrentThreadAllocatedBytes() - startBytes;
  }

  private void timeSelection() {
    long startNanos = THREADS.getCurrentThreadCpuTime();
    for (Selection selection : selections) {
      var _ = directory.selectBuckets(selection.stored(), selection.filter());
    }
    totals.selectionNanos =
        Math.min(totals.selectionNanos, THREADS.getCurrentThreadCpuTime() - startNanos);
  }

  private void scanChunks(BatchSink sink) {
    for (Visit visit : visits) {
      reader.openChunk(
          visit.index(), visit.chunk(), visit.scan().getColumns(visit.chunk()), visit.bytes());
      reader.addQuery(scanner, visit.scan(), sink);
      reader.scanChunk();
    }
  }

  private void addToChecksum(int block, Batch batch) {
    for (int reading = 0; reading < batch.count; reading++) {
      hashes[reading] = mixBits(((long) block << Integer.SIZE) + batch.cells[reading]);
    }
    for (int input = 0; input < batch.inputs.length; input++) {
      double[] values = batch.getValues(input);
      for (int reading = 0; reading < batch.count; reading++) {
        hashes[reading] = mixBits(hashes[reading] + Double.doubleToLongBits(values[reading]));
      }
    }
    for (int reading = 0; reading < batch.count; reading++) {
      checksum += hashes[reading];
    }
  }

  private static long mixBits(long bits) {
    return Long.rotateLeft(bits * 0x9E3779B97F4A7C15L, 29) * 0xBF58476D1CE4E5B9L;
  }

  private static ByteBuffer copyToDirectBuffer(ByteBuffer bytes) {
    return ByteBuffer.allocateDirect(bytes.remaining()).put(bytes).flip();
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    }
  }
}
