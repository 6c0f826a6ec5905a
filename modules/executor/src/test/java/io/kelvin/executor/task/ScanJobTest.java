package io.kelvin.executor.task;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.Batch;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.executor.cache.CacheDisk;
import io.kelvin.executor.cache.LocalCacheFile;
import io.kelvin.executor.partial.AccumulatorPool;
import io.kelvin.executor.partial.PartialTable;
import io.kelvin.executor.partial.QueryLayout;
import io.kelvin.executor.read.FakeStorage;
import io.kelvin.executor.schedule.BufferPool;
import io.kelvin.executor.schedule.QueryPriority;
import io.kelvin.executor.schedule.TaskScheduler;
import io.kelvin.executor.session.ExecutorContext;
import io.kelvin.executor.session.ExecutorResources;
import io.kelvin.executor.session.QuerySession;
import io.kelvin.fakes.FakeLoop;
import io.kelvin.fakes.FakeNetwork;
import io.kelvin.format.ColumnDecoder;
import io.kelvin.protocol.ExecutorMethods;
import io.kelvin.protocol.StatsMessages;
import io.kelvin.protocol.proto.AttemptReport;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.OpenQueryRequest;
import io.kelvin.protocol.proto.PartialRef;
import io.kelvin.protocol.proto.PlanShape;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.RunTask;
import io.kelvin.scan.BatchSink;
import io.kelvin.scan.ChunkReader;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScanJobTest {
  /** Its task pool holds the tile and the contribution of one task, but not those of two. */
  private static final long BUDGET_BYTES = 32 << 20;

  private static final String QUERY_JSON =
      """
      {"dataset": "swath", "bbox": [-90, -90, 90, 90], "grid": {"width": 1, "height": 1},
       "aggregates": {"middle": {"op": "median", "value": "lat"}}}
      """;

  @TempDir static Path directory;

  private final FakeLoop clock = new FakeLoop();
  private final FakeNetwork network = new FakeNetwork(clock);
  private final FakeStorage storage = new FakeStorage(network, clock, "storage", 40_000);
  private final ExecutorResources resources =
      ExecutorResources.create(
          new ExecutorContext(
              NodeInfo.newBuilder().setCoreCount(1).setMemoryBudgetBytes(BUDGET_BYTES).build(),
              clock,
              network.connect("compute", clock),
              Runnable::run,
              Runnable::run,
              new SplittableRandom(1),
              Path.of(""),
              new CacheDisk(new LocalCacheFile(directory.resolve("cache"), 0), clock, 0),
              new CacheDisk(new LocalCacheFile(directory.resolve("states"), 0), clock, 0),
              (_, _) -> new CompletableFuture<>()));

  private final TaskScheduler<TaskRun> scheduler =
      new TaskScheduler<>(
          ExecutorResources.getTaskSlotCount(resources.context()),
          () -> 0,
          resources.userShares(),
          ScanJob::new);

  @Test
  void tasksOfOneJobShareTheirReads() {
    runJob("", FakeStorage.READING_COUNT);
    assertTrue(storage.servedBytes <= FakeStorage.TILE_BYTES.length);
  }

  @Test
  void jobThatIsRequeuedAtAnyMomentScansEachReadingOnce() {
    int requeuedCount = 0;
    for (int delayMillis = 0; delayMillis < 40; delayMillis++) {
      List<TaskRun> runs = List.of(createRun(1, ""), createRun(2, ""));
      List<CompletableFuture<?>> ends = new ArrayList<>();
      scheduler.submitBatch(() -> runs.forEach(run -> ends.add(run.run())));
      clock.runFor(delayMillis);
      List<TaskRun> waitingRuns = new ArrayList<>();
      scheduler.submitBatch(
          () -> {
            scheduler.requeueReadingJobs();
            scheduler.streamWaitingTasks().forEach(waitingRuns::add);
          });
      requeuedCount += waitingRuns.size();
      clock.runFor(1_000);
      ends.forEach(end -> assertEquals(CompletableFuture.State.SUCCESS, end.state()));
      runs.forEach(run -> assertEquals(FakeStorage.READING_COUNT, run.stats.getReadingsScanned()));
    }
    assertTrue(requeuedCount > 0);
  }

  @Test
  void tasksWhoseContributionsExceedThePoolTogetherRunAlone() {
    network
        .connect("holder", clock)
        .register(
            ExecutorMethods.CONTRIBUTE,
            clock,
            _ -> CompletableFuture.completedFuture(Empty.getDefaultInstance()));
    runJob("holder", 0);
  }

  @Test
  void waitingTasksOfTwoQueriesShareAJobOnlyIfTheyOverlap() {
    for (int slot = 0; slot < ExecutorResources.getTaskSlotCount(resources.context()); slot++) {
      createRun(10 + slot, "").run();
    }
    TaskRun other = createRun(3, "");
    List<TaskRun> runs =
        List.of(
            createRun(1, ""),
            createRun(2, ""),
            new TaskRun(
                other.session,
                scheduler,
                new Contributions(resources),
                other.command.toBuilder().setBlobIds(0, 2).build(),
                clock.getMillis(),
                AttemptReport.newBuilder()));
    runs.forEach(TaskRun::run);
    clock.runFor(10_000);
    runs.forEach(run -> assertEquals(FakeStorage.READING_COUNT, run.stats.getReadingsScanned()));
    assertEquals(
        List.of(true, true, false),
        runs.stream().map(run -> run.stats.getReadingsShared() > 0).toList());
  }

  /** Indexes are not prefetched, so each job requests its own; see journal/disk-cache.md. */
  @Test
  void waitingTasksReadEachIndexOnceAndCountEveryByte() {
    TaskRun first = createRun(1, "");
    List<TaskRun> runs = new ArrayList<>();
    for (int task = 0; task < 10; task++) {
      runs.add(
          new TaskRun(
              first.session,
              scheduler,
              new Contributions(resources),
              first.command.toBuilder().setTask(task).setBlobIds(0, task).build(),
              clock.getMillis(),
              AttemptReport.newBuilder()));
      runs.getLast().run();
    }
    clock.runFor(10_000);
    assertEquals(runs.size(), storage.indexReadCount);
    runs.forEach(run -> assertEquals(FakeStorage.READING_COUNT, run.stats.getReadingsScanned()));
    assertEquals(
        storage.servedBytes, runs.stream().mapToLong(run -> run.stats.getBytesRead()).sum());
  }

  @Test
  void readsAreCancelledWhenTheJobsLastSessionCloses() {
    network.responseDelayMillis = _ -> 100;
    List<TaskRun> runs = List.of(createRun(1, ""), createRun(2, ""));
    CompletableFuture<?> slot = new ScanJob(runs).run(List::of, () -> {});
    runs.getFirst().session.close();
    clock.runFor(150);
    assertFalse(slot.isDone());
    assertTrue(resources.taskPool().getFreeBytes() < resources.taskPool().getCapacityBytes());

    runs.getLast().session.close();
    clock.runFor(1);
    assertTrue(slot.isDone());
    assertEquals(resources.taskPool().getCapacityBytes(), resources.taskPool().getFreeBytes());
    clock.runFor(1_000);
  }

  @Test
  void tasksOfDifferentDatasetsShareNoJob() {
    TaskRun other =
        createRun(
            2,
            QUERY_JSON.replace("swath", "scenes"),
            "",
            new AccumulatorPool(BUDGET_BYTES, Path.of("")).openAccount(BUDGET_BYTES, 1024));
    List<TaskRun> runs = List.of(createRun(1, ""), other);
    scheduler.submitBatch(() -> runs.forEach(TaskRun::run));
    clock.runFor(1_000);

    runs.forEach(run -> assertEquals(FakeStorage.READING_COUNT, run.stats.getReadingsScanned()));
    runs.forEach(run -> assertEquals(0, run.stats.getReadingsShared()));
  }

  @Test
  void scanStopsWithinAPageOfItsQuerysEnd() {
    TaskRun run = createRun(1, "holder");
    assertTrue(scanFirstChunk(run, () -> {}) > 2 * ColumnDecoder.MAX_PAGE_LENGTH);
    assertTrue(scanFirstChunk(run, run.session.partials::close) <= ColumnDecoder.MAX_PAGE_LENGTH);
  }

  /** Returns the number of readings that reach the sink while the task is active. */
  private static int scanFirstChunk(TaskRun run, Runnable afterPage) {
    TaskInput input = new TaskInput(run);
    TaskInput.Chunk chunk = input.findChunks(run.command, Map.of(1L, FakeStorage.INDEX)).getFirst();
    int[] columns = chunk.scan().getColumns(0);
    ByteBuffer tile = ByteBuffer.wrap(FakeStorage.TILE_BYTES);
    ChunkReader reader = new ChunkReader();
    reader.openChunk(
        chunk.tile(),
        0,
        columns,
        Arrays.stream(columns)
            .mapToObj(
                column ->
                    tile.slice(
                        chunk.tile().getOffset(0, column), chunk.tile().getLength(0, column)))
            .toArray(ByteBuffer[]::new));
    TaskScan scan = new TaskScan(run, input, List.of());
    List<Integer> batchSizes = new ArrayList<>();
    reader.addQuery(
        run.getScanPlan().newScanner(),
        chunk.scan(),
        new BatchSink() {
          @Override
          public void accept(int block, Batch batch) {
            batchSizes.add(batch.count);
          }

          @Override
          public boolean isActive() {
            return scan.isActive();
          }
        });
    reader.scanChunk(afterPage);
    return batchSizes.stream().mapToInt(Integer::intValue).sum();
  }

  @Test
  void failedAccumulatorFailsNoOtherTaskOfItsJob() {
    TaskRun failing =
        createRun(
            1, QUERY_JSON, "", new AccumulatorPool(0, Path.of("absent")).openAccount(0, 1024));
    TaskRun other = createRun(2, "");
    new ScanJob(List.of(failing, other)).run(List::of, () -> {});
    clock.runFor(1_000);

    assertEquals(ErrorCode.DISK_FULL, failing.session.partials.findPartial(0, 1).failure.getCode());
    assertTrue(other.session.partials.findPartial(0, 1).coverage.contains(0));
    assertEquals(FakeStorage.READING_COUNT, other.stats.getReadingsShared());
  }

  @Test
  void footprintsThatYieldMoreRowsThanThePoolHoldsAreRefused() {
    String queryJson = "{\"footprints\": true, " + QUERY_JSON.substring(1);
    TaskRun run =
        createRun(1, queryJson, "holder", new AccumulatorPool(0, Path.of("")).openAccount(0, 1024));
    Batch batch = new Batch(1);
    batch.count = Batch.CAPACITY;
    long batchCount =
        resources.taskPool().getCapacityBytes()
            / run.session.layout.accumulator().getRowBytes()
            / batch.count;
    RunTask oneChunk = run.command.toBuilder().clearChunkCounts().addChunkCounts(1).build();
    ContributionBudget budget = new ContributionBudget(run.session.partials.getAccount(), () -> 0);
    try (TaskRouter router = new TaskRouter(run.session, oneChunk, List.of(), budget)) {
      for (long index = 0; index < batchCount; index++) {
        router.accept(0, batch);
      }
      KelvinException error = assertThrows(KelvinException.class, () -> router.accept(0, batch));
      assertEquals(ErrorCode.REFUSED, error.getCode());
      assertTrue(error.getMessage().startsWith("one chunk needs"), error.getMessage());
    }
  }

  @Test
  void jobReadsNoIndexUntilItHasMemoryForItsMetadata() {
    CompletableFuture<Boolean> earlierJob = new CompletableFuture<>();
    BufferPool pool = resources.indexPool();
    pool.runWithBytes(0, pool.getCapacityBytes(), () -> earlierJob);
    TaskRun run = createRun(1, "");
    run.run();
    clock.runFor(1_000);
    assertEquals(0, storage.servedBytes);

    earlierJob.complete(true);
    clock.runFor(1_000);
    assertEquals(FakeStorage.READING_COUNT, run.stats.getReadingsScanned());
    assertTrue(pool.hasCapacity(pool.getCapacityBytes()));
  }

  @Test
  void startedTaskDoesNotRetainAnEarlierJob() {
    TaskRun run = createRun(1, "");
    WeakReference<TaskRun> earlierRun = compareWithNewJob(run);
    new ScanJob(List.of(run)).run(List::of, () -> {});
    clock.runFor(1_000);
    System.gc();

    assertNull(earlierRun.get());
    assertEquals(FakeStorage.READING_COUNT, run.stats.getReadingsScanned());
  }

  /** Compares {@code run} with a job that it does not join, and returns that job's task. */
  private WeakReference<TaskRun> compareWithNewJob(TaskRun run) {
    TaskRun other = createRun(2, "");
    scheduler.submitBatch(
        () -> {
          List.of(other, run).forEach(TaskRun::run);
          assertTrue(run.canJoin(List.of(other), false));
          scheduler.removeWaitingTasks(_ -> true);
        });
    return new WeakReference<>(other);
  }

  /** Runs the same task of two queries. An empty {@code holderAddress} is the node itself. */
  private void runJob(String holderAddress, long expectedSharedCount) {
    List<TaskRun> runs = List.of(createRun(1, holderAddress), createRun(2, holderAddress));
    new ScanJob(runs).run(List::of, () -> {});
    clock.runFor(1_000);
    for (TaskRun run : runs) {
      assertEquals(FakeStorage.READING_COUNT, run.stats.getReadingsScanned());
      assertEquals(expectedSharedCount, run.stats.getReadingsShared());
    }
  }

  private TaskRun createRun(long queryId, String holderAddress) {
    AccumulatorPool pool = new AccumulatorPool(BUDGET_BYTES, Path.of(""));
    return createRun(queryId, QUERY_JSON, holderAddress, pool.openAccount(BUDGET_BYTES, 1024));
  }

  private TaskRun createRun(
      long queryId, String queryJson, String holderAddress, AccumulatorPool.Account account) {
    OpenQueryRequest request =
        OpenQueryRequest.newBuilder()
            .setSpec(
                QuerySpec.newBuilder()
                    .setQueryId(queryId)
                    .setQueryJson(queryJson)
                    .setDatasetReadingCount(FakeStorage.READING_COUNT)
                    .addAllVariables(
                        FakeStorage.INDEX.getSummary().variables().stream()
                            .map(StatsMessages::toMessage)
                            .toList()))
            .setShape(PlanShape.newBuilder().setStepsPerBlock(1))
            .addAllSliceStarts(List.of(0, 1))
            .setPeerTimeoutMillis(1_000)
            .build();
    PartialTable partials = new PartialTable(QueryLayout.create(request), account);
    RunTask command =
        RunTask.newBuilder()
            .addBlobIds(1)
            .addIndexLengths(FakeStorage.INDEX.getIndexLength())
            .addFirstChunks(0)
            .addChunkCounts(FakeStorage.INDEX.getChunkCount())
            .addStorageAddresses(storage.address)
            .addReplicaCounts(1)
            .addReplicas(0)
            .addBindings(PartialRef.newBuilder().setPartialId(1).setAddress(holderAddress))
            .build();
    return new TaskRun(
        new QuerySession(resources, request, partials, new QueryPriority("ada", 0)),
        scheduler,
        new Contributions(resources),
        command,
        clock.getMillis(),
        AttemptReport.newBuilder());
  }
}
