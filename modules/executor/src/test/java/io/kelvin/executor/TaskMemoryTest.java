package io.kelvin.executor;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.executor.cache.CacheDisk;
import io.kelvin.executor.cache.LocalCacheFile;
import io.kelvin.executor.read.ChunkSource;
import io.kelvin.executor.read.FakeStorage;
import io.kelvin.executor.session.ExecutorContext;
import io.kelvin.fakes.FakeLoop;
import io.kelvin.fakes.FakeNetwork;
import io.kelvin.format.PackedColumn;
import io.kelvin.format.PackedType;
import io.kelvin.format.Packing;
import io.kelvin.format.Shape;
import io.kelvin.format.Strides;
import io.kelvin.format.TileData;
import io.kelvin.format.TileEncoder;
import io.kelvin.format.TileIndex;
import io.kelvin.protocol.ExecutorMethods;
import io.kelvin.protocol.MemoryBudget;
import io.kelvin.protocol.StatsMessages;
import io.kelvin.protocol.TaskSets;
import io.kelvin.protocol.proto.AttemptReport;
import io.kelvin.protocol.proto.CloseQueryRequest;
import io.kelvin.protocol.proto.ExecutorCommand;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.OpenQueryRequest;
import io.kelvin.protocol.proto.OpenQueryResponse;
import io.kelvin.protocol.proto.PartialRef;
import io.kelvin.protocol.proto.PlanShape;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.RunTask;
import io.kelvin.protocol.proto.SyncRequest;
import io.kelvin.protocol.proto.SyncResponse;
import io.kelvin.transport.Transport;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tasks whose input, indexes or masks are far larger than the planner assumes. */
class TaskMemoryTest {
  private static final MemoryBudget BUDGET = new MemoryBudget(32 << 20);
  private static final String MASK =
      """
      "mask": {"type": "Polygon", "coordinates": [[[-90, -85], [90, -85], [0, 85], [-90, -85]]]},
      """;

  @TempDir static Path directory;

  private final FakeLoop clock = new FakeLoop();
  private final FakeNetwork network = new FakeNetwork(clock);
  private final FakeStorage storage = new FakeStorage(network, clock, "storage", 400_000);
  private final Transport driver = network.connect("driver", clock);
  private final Queue<Runnable> workerJobs = new ArrayDeque<>();
  private final QueryExecutor executor =
      new QueryExecutor(
          new ExecutorContext(
              NodeInfo.newBuilder()
                  .setAddress("compute")
                  .setCoreCount(8)
                  .setMemoryBudgetBytes(BUDGET.totalBytes())
                  .build(),
              clock,
              network.connect("compute", clock),
              workerJobs::add,
              workerJobs::add,
              new SplittableRandom(1),
              Path.of(""),
              new CacheDisk(new LocalCacheFile(directory.resolve("cache"), 0), clock, 0),
              new CacheDisk(new LocalCacheFile(directory.resolve("states"), 0), clock, 0),
              (_, _) -> new CompletableFuture<>()));
  private TileIndex index = FakeStorage.INDEX;

  /** The most bytes that the node has read while no worker ran. */
  private long maxBufferedBytes;

  private long scannedBytes;

  @Test
  void taskWhoseInputExceedsThePoolIsScannedInParts() {
    openQuery(1, 1, "", 1 << 20);
    sendTasks(List.of(createTask(0, 40)));
    runWorkers(5_000);

    AttemptReport report = fetchReports().getFirst();
    assertEquals(List.of(0), report.getAppliedSlicesList());
    assertEquals(40 * FakeStorage.READING_COUNT, report.getStats().getReadingsScanned());
    assertEquals(storage.servedBytes, report.getStats().getBytesRead());
    assertTrue(storage.servedBytes > 4 * BUDGET.getTaskPoolBytes());
    assertTrue(maxBufferedBytes <= BUDGET.getTaskPoolBytes(), "buffered " + maxBufferedBytes);
    assertTrue(TaskSets.decode(openQuery(1, 2, "", 0).getPartials(0).getCoverage()).contains(0));
  }

  @Test
  void tasksOfEverySizeEndWithinThePool() {
    openQuery(1, 1, "", 1 << 20);
    List<Integer> tileCounts = List.of(1, 9, 2, 1, 3, 40, 1, 2, 5, 1, 1, 3);
    sendTasks(
        IntStream.range(0, tileCounts.size())
            .mapToObj(task -> createTask(task, tileCounts.get(task)))
            .toList());
    runWorkers(10_000);

    assertEquals(
        tileCounts.size(),
        fetchReports().stream().filter(report -> report.getAppliedSlicesCount() == 1).count());
    assertTrue(maxBufferedBytes <= BUDGET.getTaskPoolBytes(), "buffered " + maxBufferedBytes);
    assertEquals(1 << 20, executor.getReservedBytes());
  }

  @Test
  void secondTaskOfThreeEighthsOfThePoolIsReadWhileTheFirstAwaitsItsScan() {
    assertEquals(0.3, (double) storage.bytes.length / (double) BUDGET.getTaskPoolBytes(), 0.075);
    openQuery(1, 1, "", 1 << 20);
    sendTasks(
        IntStream.range(0, 3)
            .mapToObj(task -> createTask(task, 1).toBuilder().setBlobIds(0, task).build())
            .toList());

    assertEquals(2, workerJobs.size());
  }

  @Test
  void unreadableLaterPartLeavesNoPartial() {
    openQuery(1, 1, "", 1 << 20);
    storage.bytes[index.getOffset(index.getChunkCount() - 1, TileIndex.LAT_COLUMN)] ^= 1;
    RunTask.Builder task = createTask(0, 40).toBuilder();
    IntStream.range(0, 39).forEach(range -> task.setChunkCounts(range, index.getChunkCount() - 1));
    sendTasks(List.of(task.build()));
    runWorkers(5_000);

    assertEquals(List.of(39L), fetchReports().getFirst().getUnreadableBlobIdsList());
    assertEquals(List.of(39L), fetchReports().getFirst().getDamagedBlobIdsList());
    assertEquals(0, openQuery(1, 2, "", 0).getPartialsCount());
  }

  @Test
  void jobsShareOneReadOfALargeIndex() {
    serveTile(1, 2_000);
    openQuery(1, 1, "", 1 << 20);
    sendTasks(IntStream.range(0, 24).mapToObj(task -> createTask(task, 1)).toList());
    runWorkers(1_000);

    assertEquals(24, fetchReports().stream().filter(r -> r.getAppliedSlicesCount() == 1).count());
    assertEquals(1, storage.indexReadCount);
  }

  @Test
  void waitingTasksReuseAnIndexAndReportEveryByteRead() {
    openQuery(1, 1, "", 1 << 20);
    sendTasks(List.of(createTask(0, 1)));
    runWorkers(1_000);
    sendTasks(IntStream.range(1, 10).mapToObj(task -> createTask(task, 1)).toList(), 1);
    runWorkers(5_000);

    List<AttemptReport> reports = fetchReports();
    assertEquals(10, reports.stream().filter(r -> r.getAppliedSlicesCount() == 1).count());
    assertEquals(1, storage.indexReadCount);
    assertEquals(
        storage.servedBytes, reports.stream().mapToLong(r -> r.getStats().getBytesRead()).sum());
  }

  @Test
  void indexesOfOneTaskAreLoadedInGroups() {
    serveTile(1, 2_000);
    openQuery(1, 1, "", 1 << 20);
    sendTasks(List.of(createTask(0, 100)));
    runWorkers(5_000);

    assertEquals(List.of(0), fetchReports().getFirst().getAppliedSlicesList());
    assertTrue(storage.servedBytes > 4 * BUDGET.getIndexPoolBytes());
    assertTrue(maxBufferedBytes <= BUDGET.getIndexPoolBytes(), "buffered " + maxBufferedBytes);
  }

  @Test
  void indexBeyondTheBuffersWaitsForAnotherQuerysMemory() {
    serveTile(80, 4_000);
    openQuery(1, 1, "", 1024);
    openQuery(2, 1, "", BUDGET.getAccumulatorBytes() - 1024);
    sendTasks(List.of(createTask(0, 1)));
    runWorkers(5_000);
    assertEquals(0, storage.servedBytes);

    executor.endQuery(2);
    runWorkers(5_000);
    assertEquals(List.of(0), fetchReports().getFirst().getAppliedSlicesList());
    assertEquals(1024, executor.getReservedBytes());
  }

  @Test
  void indexThatCanNeverFitIsRefusedUnread() {
    openQuery(1, 1, "", BUDGET.getAccumulatorBytes());
    sendTasks(List.of(createTask(0, 1).toBuilder().setIndexLengths(0, 16 << 20).build()));

    assertEquals("refused", fetchReports().getFirst().getErrorCode());
    assertEquals(0, storage.servedBytes);
  }

  @Test
  void taskThatExceedsTheBuffersAsksForFewerBindingsInsteadOfMemory() {
    openQuery(1, 1, "", BUDGET.getAccumulatorBytes());
    RunTask.Builder task = createTask(0, 1).toBuilder().setIndexLengths(0, 16 << 20);
    sendTasks(List.of(task.setExceedsBuffers(true).build()));

    AttemptReport report = fetchReports().getFirst();
    assertTrue(report.getNeedsFewerBindings());
    assertEquals("", report.getErrorCode());
    assertEquals(0, report.getAppliedSlicesCount() + report.getUntouchedSlicesCount());
  }

  @Test
  void workerBuildsTheMaskIndexBeforeAnyRead() {
    openQuery(1, 1, MASK, 1 << 20);
    sendTasks(List.of(createTask(0, 1), createTask(1, 1)));
    assertEquals(1, workerJobs.size());
    assertEquals(0, storage.servedBytes);

    runWorkers(1_000);
    assertEquals(2, fetchReports().stream().filter(r -> r.getAppliedSlicesCount() == 1).count());
  }

  @Test
  void scanOfAnEndedQueryDecodesNothing() {
    openQuery(1, 1, "", 1 << 20);
    sendTasks(List.of(createTask(0, 1)));
    assertFalse(workerJobs.isEmpty());
    executor.endQuery(1);
    workerJobs.remove().run();

    // A scan would have allocated its block, which stays charged until the loop frees it.
    assertEquals(0, executor.getReservedBytes());
  }

  @Test
  void sessionsOfAnotherGenerationHoldNoMemoryAndFenceNothing() {
    executor.joinGeneration(1);
    openQuery(1, 1_000, "", 1 << 20);
    executor.joinGeneration(2);
    assertEquals(0, executor.getReservedBytes());

    CloseQueryRequest lateClose =
        CloseQueryRequest.newBuilder().setQueryId(1).setGenerationId(1).setSessionId(1_000).build();
    awaitResponse(driver.call("compute", ExecutorMethods.CLOSE_QUERY, lateClose, 1_000));
    OpenQueryRequest lateOpen =
        OpenQueryRequest.newBuilder().setGenerationId(1).setSessionId(1_001).build();
    var refusal = driver.call("compute", ExecutorMethods.OPEN_QUERY, lateOpen, 1_000);
    clock.runUntil(refusal::isDone, 1_000);
    assertEquals(ErrorCode.FENCED, KelvinException.from(refusal.exceptionNow()).getCode());

    openQuery(1, 5, "", 1 << 20);
    assertEquals(1 << 20, executor.getReservedBytes());
  }

  /** Serves a tile of one chunk per layer, whose variables only lengthen its index. */
  private void serveTile(int layerCount, int variableCount) {
    Shape shape = new Shape(layerCount, 46, 45);
    int readingCount = shape.getReadingCount();
    SplittableRandom random = new SplittableRandom(3);
    double[] values = random.doubles(readingCount, -80, 80).toArray();
    List<PackedColumn> coordinates =
        Stream.of("lat", "lon")
            .map(
                name ->
                    new PackedColumn(
                        name,
                        "",
                        PackedType.FLOAT64,
                        values,
                        shape.getDenseStrides(),
                        Packing.IDENTITY))
            .toList();
    PackedColumn times = PackedColumn.ofTime(new long[readingCount], shape.getDenseStrides());
    List<PackedColumn> variables =
        IntStream.range(0, variableCount)
            .mapToObj(
                number ->
                    new PackedColumn(
                        "v" + number,
                        "",
                        PackedType.FLOAT64,
                        random.doubles(layerCount).toArray(),
                        new Strides(0, 1, 0, 0),
                        Packing.IDENTITY))
            .toList();
    storage.bytes =
        TileEncoder.encode(
                new TileData(shape, coordinates.get(0), coordinates.get(1), times, variables))
            .bytes();
    index = TileIndex.parse(ByteBuffer.wrap(storage.bytes));
    assertTrue(ChunkSource.isIndexShared(index.getIndexLength()));
  }

  private OpenQueryResponse openQuery(
      long queryId, long sessionId, String mask, long reservedBytes) {
    String json =
        """
        {"dataset": "swath", "bbox": [-90, -90, 90, 90], "grid": {"width": 1, "height": 1}, %s
         "aggregates": {"total": {"op": "sum", "value": "lat + lon"}}}
        """
            .formatted(mask);
    OpenQueryRequest request =
        OpenQueryRequest.newBuilder()
            .setSpec(
                QuerySpec.newBuilder()
                    .setQueryId(queryId)
                    .setQueryJson(json)
                    .setDatasetReadingCount(1 << 30)
                    .addAllVariables(
                        index.getSummary().variables().stream()
                            .map(StatsMessages::toMessage)
                            .toList()))
            .setSessionId(sessionId)
            .setAdoptsPartials(true)
            .setShape(PlanShape.newBuilder().setStepsPerBlock(1))
            .addAllSliceStarts(List.of(0, 1))
            .setReservationBytes(reservedBytes)
            .setDenseBytes(reservedBytes)
            .setPeerTimeoutMillis(1_000)
            .build();
    return awaitResponse(driver.call("compute", ExecutorMethods.OPEN_QUERY, request, 1_000));
  }

  private RunTask createTask(int task, int tileCount) {
    RunTask.Builder command =
        RunTask.newBuilder()
            .setTask(task)
            .addStorageAddresses(storage.address)
            .addBindings(PartialRef.newBuilder().setPartialId(2));
    for (int blobId = 0; blobId < tileCount; blobId++) {
      command
          .addBlobIds(blobId)
          .addIndexLengths(index.getIndexLength())
          .addFirstChunks(0)
          .addChunkCounts(index.getChunkCount())
          .addReplicaCounts(1)
          .addReplicas(0);
    }
    return command.build();
  }

  private SyncResponse sendTasks(List<RunTask> tasks) {
    return sendTasks(tasks, 0);
  }

  private SyncResponse sendTasks(List<RunTask> tasks, int firstCommandIndex) {
    SyncRequest.Builder request =
        SyncRequest.newBuilder()
            .setQueryId(1)
            .setSessionId(1)
            .setFirstCommandIndex(firstCommandIndex);
    tasks.forEach(task -> request.addCommands(ExecutorCommand.newBuilder().setRunTask(task)));
    return awaitResponse(driver.call("compute", ExecutorMethods.SYNC, request.build(), 1_000));
  }

  private List<AttemptReport> fetchReports() {
    return sendTasks(List.of()).getReportsList();
  }

  private <T> T awaitResponse(CompletableFuture<T> response) {
    clock.runFor(500);
    return response.resultNow();
  }

  private void runWorkers(int durationMillis) {
    for (int millis = 0; millis < durationMillis; millis++) {
      while (!workerJobs.isEmpty()) {
        maxBufferedBytes = Math.max(maxBufferedBytes, storage.servedBytes - scannedBytes);
        scannedBytes = storage.servedBytes;
        workerJobs.remove().run();
      }
      clock.runFor(1);
    }
  }
}
