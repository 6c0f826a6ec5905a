package io.kelvin.executor.task;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.aggregate.AccumulatorLayout;
import io.kelvin.aggregate.BlockPartial;
import io.kelvin.core.BlockLayout;
import io.kelvin.core.FootprintColumns;
import io.kelvin.core.LanguageVersion;
import io.kelvin.core.ScanMemory;
import io.kelvin.executor.cache.CacheDisk;
import io.kelvin.executor.cache.LocalCacheFile;
import io.kelvin.executor.partial.AccumulatorPool;
import io.kelvin.executor.partial.PartialTable;
import io.kelvin.executor.partial.QueryLayout;
import io.kelvin.executor.read.FakeStorage;
import io.kelvin.executor.schedule.QueryPriority;
import io.kelvin.executor.schedule.TaskScheduler;
import io.kelvin.executor.session.ExecutorContext;
import io.kelvin.executor.session.ExecutorResources;
import io.kelvin.executor.session.QuerySession;
import io.kelvin.fakes.FakeLoop;
import io.kelvin.fakes.FakeNetwork;
import io.kelvin.fakes.ReachableBytes;
import io.kelvin.format.PackedColumn;
import io.kelvin.format.PackedType;
import io.kelvin.format.Packing;
import io.kelvin.format.Shape;
import io.kelvin.format.TileData;
import io.kelvin.format.TileEncoder;
import io.kelvin.format.TileIndex;
import io.kelvin.protocol.ExecutorMethods;
import io.kelvin.protocol.StatsMessages;
import io.kelvin.protocol.proto.AttemptReport;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.protocol.proto.Fragment;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.OpenQueryRequest;
import io.kelvin.protocol.proto.PartialRef;
import io.kelvin.protocol.proto.PlanShape;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.RunTask;
import io.kelvin.scan.ChunkReader;
import io.kelvin.scan.ChunkScanner;
import io.kelvin.scan.ScanPlan;
import io.kelvin.scan.TileScan;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares what each kind of task holds on the heap with what it is charged. */
class TaskAllocationTest {
  private static final long BUDGET_BYTES = 32 << 20;
  private static final int SIDE = 192;
  private static final double PIXEL_DEGREES = 1.0 / 64;
  private static final byte[] TILE_BYTES = encodeTile();
  private static final TileIndex INDEX = TileIndex.parse(ByteBuffer.wrap(TILE_BYTES));

  private static final String BOX = "'bbox': [10, 40, 13, 43], ";
  private static final String MEDIAN = "{'op': 'median', 'value': 'x + %d'}";
  private static final List<String> GRIDS =
      List.of(
          BOX + "'grid': {'width': 1, 'height': 1}",
          BOX + "'grid': {'width': 61, 'height': 61}",
          BOX + "'grid': {'width': 257, 'height': 257}",
          BOX
              + "'grid': {'width': 100, 'height': 100}, 'mask': {'type': 'Polygon', 'coordinates': [[[10, 40], [13, 40], [12, 43], [10, 40]]]}",
          "'grid': {'crs': 'EPSG:32632', 'extent': [580000, 4420000, 850000, 4780000], 'resolution': 2000}");
  private static final List<String> AGGREGATES =
      List.of(
          createAggregates("{'op': 'count', 'where': 'x > %d'}", 1),
          createAggregates("{'op': 'mean', 'value': 'x', 'where': 'x * 48 > %d'}", 48),
          createAggregates("{'op': 'sum', 'value': 'exp(x * 50) + %d'}", 2),
          createAggregates("{'op': 'variance', 'value': 'x + %d'}", 2),
          createAggregates("{'op': 'max', 'value': 'x + %d'}", 1),
          createAggregates(
              "{'op': 'histogram', 'value': 'x + %d', 'bins': 32, 'range': [0, 1]}", 1),
          createAggregates("{'op': 'best', 'values': ['x + %d'], 'score': 'lat * x'}", 1),
          createAggregates(MEDIAN, 1),
          createAggregates(MEDIAN, 2));

  @TempDir Path directory;

  private final FakeLoop clock = new FakeLoop();
  private final FakeNetwork network = new FakeNetwork(clock);
  private final FakeStorage storage = new FakeStorage(network, clock, "storage", 400_000);
  private ExecutorResources resources;
  private AccumulatorPool pool;

  static Stream<Arguments> listQueries() {
    List<Arguments> queries = new ArrayList<>();
    for (String grid : GRIDS) {
      for (String aggregates : AGGREGATES) {
        queries.add(Arguments.of(grid, aggregates, false));
        if (!grid.contains("mask") && !aggregates.contains("best")) {
          queries.add(Arguments.of(grid, aggregates, true));
        }
      }
      queries.add(Arguments.of(grid, createAggregates(MEDIAN, 15), false));
    }
    return queries.stream();
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("listQueries")
  void chargesCoverTheScannerAndTheContributions(
      String grid, String aggregates, boolean hasFootprints) {
    TaskRun run = createRun(grid, aggregates, hasFootprints, "holder", BUDGET_BYTES);
    TaskInput input = new TaskInput(run);
    input.selectChunks(input.findChunks(run.command, Map.of(1L, INDEX)));
    TaskScan scan = new TaskScan(run, input, List.of());
    ChunkScanner scanner = run.getScanPlan().newScanner();
    ChunkReader reader = new ChunkReader();
    for (TaskInput.Chunk chunk : input.getChunks()) {
      int[] columns = chunk.scan().getColumns(chunk.index());
      reader.openChunk(INDEX, chunk.index(), columns, readColumns(chunk.index(), columns));
      scan.joinChunk(reader, scanner, chunk.scan(), 0);
      reader.scanChunk();
    }
    long scannerBytes = measureBytes(scanner);
    long scratchBytes = measureBytes(List.of(scanner, reader));
    long routerBytes = ReachableBytes.measureBytes(scan, TaskAllocationTest::isShared);
    long scanLoanBytes = pool.getReservedBytes();
    scan.finishChunks();
    scan.end(null);
    long chargedBytes =
        input.getContributionBytes() + Math.max(scanLoanBytes, pool.getReservedBytes());

    // A fragment is copied from its block, and all fragments are then copied into the payload.
    Contributions.Outgoing outgoing = scan.getOutcome().join().contributions().getFirst();
    List<Fragment> fragments = outgoing.slices().getFirst().getFragmentsList();
    long peakBytes =
        Math.max(
            routerBytes + fragments.stream().mapToInt(Fragment::getLength).max().orElseThrow(),
            2L * outgoing.payload().remaining());
    String query = "%s, footprints %s, %.60s".formatted(grid, hasFootprints, aggregates);
    assertAtMost(scannerBytes, run.getScanPlan().estimateScannerBytes(), "the scanner of " + query);
    assertAtMost(
        scratchBytes + peakBytes,
        TaskInput.estimateScanBytes(List.of(input))
            - input.getContributionBytes()
            + chargedBytes
            + ScanMemory.UNCHARGED_BYTES,
        "the scan of " + query);
    assertAtMost(peakBytes, chargedBytes + (128 << 10), "the contributions of " + query);
  }

  /** Without free accumulator memory, the task is scanned again with the charge that it needs. */
  @ParameterizedTest
  @CsvSource({"1, 0", "2, 33554432"})
  void rowsOfFootprintsBeyondThePlannedSizeAreChargedAndDeliveredOnce(
      int gridIndex, long poolBytes) {
    TaskRun run =
        createRun(GRIDS.get(gridIndex), createAggregates(MEDIAN, 2), true, "holder", poolBytes);
    List<Long> payloadSizes = new ArrayList<>();
    network
        .connect("holder", clock)
        .register(
            ExecutorMethods.CONTRIBUTE,
            clock,
            request -> {
              long payloadBytes =
                  request.getSlices(0).getFragmentsList().stream()
                      .mapToLong(Fragment::getLength)
                      .sum();
              payloadSizes.add(payloadBytes);
              long chargedBytes =
                  resources.taskPool().getCapacityBytes()
                      - resources.taskPool().getFreeBytes()
                      + pool.getReservedBytes();
              assertAtMost(2 * payloadBytes, chargedBytes, "the rows and their payload");
              return CompletableFuture.completedFuture(Empty.getDefaultInstance());
            });
    CompletableFuture<?> end = run.run();
    clock.runUntil(end::isDone, 5_000);
    end.join();
    clock.runFor(100);

    assertEquals(1, payloadSizes.size());
    assertTrue(payloadSizes.getFirst() > resources.receivePool().getCapacityBytes());
    assertEquals(SIDE * SIDE, run.stats.getReadingsScanned());
    assertEquals(poolBytes == 0, run.hasBeenScanned());
    assertEquals(0, pool.getReservedBytes());
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("listQueries")
  void accountCoversTheLocalPartials(String grid, String aggregates, boolean hasFootprints) {
    TaskRun run = createRun(grid, aggregates, hasFootprints, "", 1L << 30);
    CompletableFuture<?> end = run.run();
    clock.runUntil(end::isDone, 5_000);
    end.join();

    List<BlockPartial> blocks = new ArrayList<>();
    run.session
        .partials
        .findPartial(0, 1)
        .sealBlocks()
        .values()
        .forEach(block -> blocks.addAll(block.getStripes()));
    // The objects of a block are in the reservation, beside the account's arrays.
    // The measurement also includes the specifications that all blocks share.
    long objectBytes =
        (blocks.size() + 1L) * run.session.layout.query().aggregates().size() * 1024L;
    assertAtMost(
        measureBytes(blocks),
        pool.getReservedBytes() + objectBytes,
        "the partials of %s, footprints %s, %.60s".formatted(grid, hasFootprints, aggregates));
  }

  private static void assertAtMost(long measuredBytes, long chargedBytes, String subject) {
    assertTrue(
        measuredBytes <= chargedBytes,
        "%d bytes are held and %d charged for %s".formatted(measuredBytes, chargedBytes, subject));
  }

  private static long measureBytes(Object root) {
    return ReachableBytes.measureBytes(
        root, object -> isShared(object) || object instanceof TaskScan);
  }

  private static boolean isShared(Object object) {
    return object instanceof ScanPlan
        || object instanceof TileScan
        || object instanceof BlockLayout
        || object instanceof TileIndex
        || object instanceof QueryLayout
        || object instanceof QuerySession
        || object instanceof AccumulatorLayout
        || object instanceof AccumulatorPool.Account
        || object instanceof TaskRun
        || object instanceof TaskInput
        || object instanceof RunTask;
  }

  private static ByteBuffer[] readColumns(int chunk, int[] columns) {
    return Arrays.stream(columns)
        .mapToObj(
            column -> {
              int start = INDEX.getOffset(chunk, column);
              int length = INDEX.getLength(chunk, column);
              return ByteBuffer.allocateDirect(length).put(TILE_BYTES, start, length).flip();
            })
        .toArray(ByteBuffer[]::new);
  }

  private static String createAggregates(String template, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> "'a%d': %s".formatted(index, template.formatted(index)))
        .collect(Collectors.joining(", "));
  }

  /** An empty {@code holderAddress} is the node itself. The account reserves nothing at first. */
  private TaskRun createRun(
      String grid, String aggregates, boolean hasFootprints, String holderAddress, long poolBytes) {
    storage.bytes = TILE_BYTES;
    resources =
        ExecutorResources.create(
            new ExecutorContext(
                NodeInfo.newBuilder()
                    .setCoreCount(1)
                    .setMemoryBudgetBytes(holderAddress.isEmpty() ? 1L << 30 : BUDGET_BYTES)
                    .build(),
                clock,
                network.connect("compute", clock),
                Runnable::run,
                Runnable::run,
                new SplittableRandom(1),
                directory,
                new CacheDisk(new LocalCacheFile(directory.resolve("cache"), 0), clock, 0),
                new CacheDisk(new LocalCacheFile(directory.resolve("states"), 0), clock, 0),
                (_, _) -> new CompletableFuture<>()));
    String queryJson =
        "{'dataset': 'swath', %s, 'footprints': %s, 'aggregates': {%s}}"
            .formatted(grid, hasFootprints, aggregates)
            .replace('\'', '"');
    OpenQueryRequest.Builder request =
        OpenQueryRequest.newBuilder()
            .setSpec(
                QuerySpec.newBuilder()
                    .setQueryId(1)
                    .setQueryJson(queryJson)
                    .setLanguageVersion(LanguageVersion.CURRENT.getNumber())
                    .setDatasetReadingCount(SIDE * SIDE)
                    .addAllVariables(
                        INDEX.getSummary().variables().stream()
                            .map(StatsMessages::toMessage)
                            .toList()))
            .setShape(
                PlanShape.newBuilder()
                    .setBlockWidthLog2(6)
                    .setBlockHeightLog2(6)
                    .setStepsPerBlock(1))
            .addAllSliceStarts(List.of(0, 1))
            .setPeerTimeoutMillis(1_000);
    request.setSliceStarts(1, QueryLayout.create(request.build()).blocks().getBlockCount());
    pool = new AccumulatorPool(poolBytes, directory);
    PartialTable partials =
        new PartialTable(QueryLayout.create(request.build()), pool.openAccount(0, 0));
    RunTask command =
        RunTask.newBuilder()
            .addBlobIds(1)
            .addIndexLengths(INDEX.getIndexLength())
            .addFirstChunks(0)
            .addChunkCounts(INDEX.getChunkCount())
            .addStorageAddresses(storage.address)
            .addReplicaCounts(1)
            .addReplicas(0)
            .addBindings(PartialRef.newBuilder().setPartialId(1).setAddress(holderAddress))
            .build();
    return new TaskRun(
        new QuerySession(resources, request.build(), partials, new QueryPriority("ada", 0)),
        new TaskScheduler<>(1, () -> 0, resources.userShares(), ScanJob::new),
        new Contributions(resources),
        command,
        clock.getMillis(),
        AttemptReport.newBuilder());
  }

  /** Returns a swath of square pixels with footprints, and random values of {@code x}. */
  private static byte[] encodeTile() {
    Shape shape = Shape.ofRows(SIDE, SIDE);
    SplittableRandom random = new SplittableRandom(1);
    List<PackedColumn> variables = new ArrayList<>();
    variables.add(createColumn("x", shape, _ -> random.nextDouble()));
    for (int corner = 0; corner < FootprintColumns.CORNER_COUNT; corner++) {
      double latOffset = (corner < 2 ? -0.5 : 0.5) * PIXEL_DEGREES;
      double lonOffset = (corner % 3 == 0 ? -0.5 : 0.5) * PIXEL_DEGREES;
      variables.add(
          createColumn(FootprintColumns.LAT_OFFSET_NAMES.get(corner), shape, _ -> latOffset));
      variables.add(
          createColumn(FootprintColumns.LON_OFFSET_NAMES.get(corner), shape, _ -> lonOffset));
    }
    variables.add(createColumn(FootprintColumns.MAX_RADIUS_NAME, shape, _ -> PIXEL_DEGREES));
    variables.add(createColumn(FootprintColumns.MEAN_RADIUS_NAME, shape, _ -> PIXEL_DEGREES));
    PackedColumn latitudes =
        createColumn(
            "lat", shape, reading -> 40 + (Math.floorDiv(reading, SIDE) + 0.5) * PIXEL_DEGREES);
    PackedColumn longitudes =
        createColumn("lon", shape, reading -> 10 + (reading % SIDE + 0.5) * PIXEL_DEGREES);
    PackedColumn times = PackedColumn.ofTime(new long[SIDE * SIDE], shape.getDenseStrides());
    return TileEncoder.encode(new TileData(shape, latitudes, longitudes, times, variables)).bytes();
  }

  private static PackedColumn createColumn(String name, Shape shape, IntToDoubleFunction values) {
    return new PackedColumn(
        name,
        "",
        PackedType.FLOAT64,
        IntStream.range(0, SIDE * SIDE).mapToDouble(values).toArray(),
        shape.getDenseStrides(),
        Packing.IDENTITY);
  }
}
