package io.kelvin.testing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kelvin.catalog.CatalogSnapshot;
import io.kelvin.catalog.CatalogState;
import io.kelvin.catalog.DeletionBatch;
import io.kelvin.cluster.LeaderClient;
import io.kelvin.consensus.RaftMember;
import io.kelvin.consensus.ReplicatedLog;
import io.kelvin.coordinator.leader.Coordinator;
import io.kelvin.coordinator.term.AbsenceTimeouts;
import io.kelvin.coordinator.term.CompactionOptions;
import io.kelvin.coordinator.term.LeaderOptions;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.QueryParser;
import io.kelvin.core.TileFilter;
import io.kelvin.driver.DriverContext;
import io.kelvin.driver.DriverService;
import io.kelvin.fakes.FakeLoop;
import io.kelvin.fakes.FakeNetwork;
import io.kelvin.fakes.FakeRaftGroup;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.CompactionMethods;
import io.kelvin.protocol.ExecutorMethods;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.MemoryLender;
import io.kelvin.protocol.proto.AcceptQuery;
import io.kelvin.protocol.proto.AttemptReport;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommandResult;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.protocol.proto.ExecutorCommand;
import io.kelvin.protocol.proto.Expire;
import io.kelvin.protocol.proto.FileLayout;
import io.kelvin.protocol.proto.HeartbeatRequest;
import io.kelvin.protocol.proto.ListBlobsResponse;
import io.kelvin.protocol.proto.ListTilesRequest;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.NodeRecord;
import io.kelvin.protocol.proto.NodeRole;
import io.kelvin.protocol.proto.OpenQueryResponse;
import io.kelvin.protocol.proto.QueryPhase;
import io.kelvin.protocol.proto.QueryRecord;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.SetDatasetDeleted;
import io.kelvin.protocol.proto.SliceResult;
import io.kelvin.protocol.proto.SyncRequest;
import io.kelvin.protocol.proto.SyncResponse;
import io.kelvin.protocol.proto.TilePage;
import io.kelvin.protocol.proto.UserLimits;
import io.kelvin.transport.SlowEventMonitor;
import io.kelvin.transport.Transport;
import java.io.BufferedInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Runs the production leader and driver on a catalog of synthetic entries: the status, queries over
 * all tiles, a snapshot, the repair of a lost storage node, the choice of compaction batches, and
 * deletions with their purges. The other nodes are stubs that acknowledge each command after a
 * simulated delay, so the real time that passes is the CPU time of the leader and the driver, on
 * one thread and without sockets. It exits with 1 if an event of the leader has taken over 100 ms
 * of CPU time.
 *
 * <p>Arguments: a backup from {@code io.kelvin.catalog.CatalogBenchmark}, and the number of compute
 * nodes. The system property {@code kelvin.replica_count} must be that of the backup.
 */
public final class LargeCatalogBenchmark {
  private static final String LEADER_ADDRESS = "coordinator";
  private static final String DATASET = "swath";
  private static final long TASK_MILLIS = 100;
  private static final long COPY_MILLIS = 100;
  private static final long HEARTBEAT_MILLIS = 700;
  private static final long DAY_MILLIS = 86_400_000;
  private static final String QUERY_JSON =
      """
      {"dataset": "swath", "bbox": [-180, -90, 180, 90], "grid": {"resolution": 0.1},
       "aggregates": {"n": {"op": "count"}}}
      """;

  private final FakeLoop loop = new FakeLoop();
  private final TimedLoop leaderLoop = new TimedLoop(loop);
  private final FakeNetwork network = new FakeNetwork(loop);
  private final SplittableRandom random = new SplittableRandom(1);
  private final CatalogState catalog = new CatalogState();
  private final Coordinator coordinator;
  private final List<String> slowPhaseNames = new ArrayList<>();
  private String lostNodeId = "";
  private long taskCount;
  private long chunkCount;
  private long copyCount;
  private long compactionTaskCount;

  private LargeCatalogBenchmark(String backupFile, int computeCount) throws IOException {
    long startNanos = System.nanoTime();
    catalog.setIndexer(ForkJoinPool.commonPool());
    try (InputStream input = new BufferedInputStream(new FileInputStream(backupFile))) {
      catalog.readSnapshot(input).run();
    }
    System.out.printf(
        "snapshot: read in %.1f s; heap: %d MB, estimated as %d MB%n",
        (System.nanoTime() - startNanos) / 1e9,
        measureHeapBytes() / 1_000_000,
        catalog.estimateHeapBytes(Long.MAX_VALUE) / 1_000_000);
    RaftMember self = new RaftMember(LEADER_ADDRESS, LEADER_ADDRESS);
    FakeRaftGroup<Command, CommandResult> raft =
        new FakeRaftGroup<>(loop, List.of(self), new CatalogState());
    ReplicatedLog<Command, CommandResult> log = raft.createLog(self, catalog, leaderLoop);
    LeaderOptions options =
        new LeaderOptions(
            Integer.getInteger("kelvin.replica_count", 2),
            1L << 30,
            10,
            DAY_MILLIS,
            DAY_MILLIS,
            DAY_MILLIS,
            new AbsenceTimeouts(5_000, 0),
            FeatureLevels.LATEST,
            1L << 30,
            CompactionOptions.DEFAULT,
            UserLimits.getDefaultInstance());
    coordinator =
        new Coordinator(
            new LeaderTerm.Environment(
                leaderLoop,
                network.connect(LEADER_ADDRESS, leaderLoop),
                catalog,
                log,
                random,
                options));
    log.start(coordinator);
    leaderLoop.execute(() -> raft.electLeader(0));
    catalog.getNodes().stream().map(NodeRecord::getInfo).forEach(this::startStorageNode);
    for (int index = 0; index < computeCount; index++) {
      startComputeNode("compute-" + index);
    }
    measurePhase("election and registrations", () -> loop.getMillis() >= 5_000);
  }

  public static void main(String[] arguments) throws IOException {
    LargeCatalogBenchmark benchmark =
        new LargeCatalogBenchmark(arguments[0], Integer.parseInt(arguments[1]));
    benchmark.measureCensus();
    benchmark.measureQuery();
    benchmark.measureListings();
    benchmark.measureSnapshot();
    benchmark.measureRepair();
    benchmark.measureCompaction();
    benchmark.measureDeletion("every 1,000th tile", "*000.nc");
    benchmark.measureDeletion("a ninth of the tiles, in runs", "*_v01_2*");
    benchmark.measureDatasetDeletion();
    if (!benchmark.slowPhaseNames.isEmpty()) {
      System.out.println("FAILED: the leader has a slow event in " + benchmark.slowPhaseNames);
      System.exit(1);
    }
  }

  private void measureQuery() {
    long heapBytes = measureHeapBytes();
    CompletableFuture<QueryRecord> accepted =
        coordinator.getServices().queries().submitQuery(QueryParser.parse(QUERY_JSON), "user", "");
    measurePhase("query, until it is accepted", accepted::isDone);
    measurePhase(
        "query, until the first task", () -> taskCount > 0 || catalog.getActiveQueries().isEmpty());
    if (taskCount == 0) {
      throw new IllegalStateException("the query has ended without a task");
    }
    long queryId = accepted.join().getSpec().getQueryId();
    if (catalog.getFileLayout(DATASET).getSegmentCount() > 0) {
      // The synthetic segments' chunks depend on the size of the tiles.
      coordinator.getServices().queries().cancelQuery(queryId);
      measurePhase("query, until it is cancelled", () -> catalog.getActiveQueries().isEmpty());
      return;
    }
    long expectedChunkCount = 32 * catalog.findDataset(DATASET).orElseThrow().getTileCount();
    measurePhase("query, until its last tasks", () -> chunkCount > expectedChunkCount * 0.99);
    System.out.printf("added heap: %d MB%n", (measureHeapBytes() - heapBytes) / 1_000_000);
    measurePhase("query, until its end", () -> catalog.getActiveQueries().isEmpty());
    QueryRecord query = catalog.findQuery(queryId).orElseThrow();
    if (query.getPhase() != QueryPhase.QUERY_PHASE_SUCCEEDED || chunkCount != expectedChunkCount) {
      throw new IllegalStateException(
          "ran %d of %d chunks: %s".formatted(chunkCount, expectedChunkCount, query));
    }
    System.out.printf("%d tasks, %d chunks%n", taskCount, chunkCount);
  }

  /** Lists two queries over all tiles, a window of each in turn, as their drivers would. */
  private void measureListings() {
    Transport transport = network.connect("lister", loop);
    List<QuerySpec> specs =
        Stream.of(QUERY_JSON, QUERY_JSON.replace("0.1", "0.25"))
            .map(
                json ->
                    catalog.createSpec(
                        AcceptQuery.newBuilder().setDataset(DATASET).setQueryJson(json).build()))
            .toList();
    long[] fileCount = {0};
    CompletableFuture<Void> listed = listWindows(transport, specs, 0, 1, fileCount);
    measurePhase("two queries, until a first page", () -> fileCount[0] > 0);
    measurePhase("two queries, until all pages", listed::isDone);
    listed.join();
    FileLayout layout = catalog.getFileLayout(DATASET);
    long expectedCount = 2 * (layout.getSegmentCount() + layout.getUncompactedTileCount());
    if (fileCount[0] != expectedCount) {
      throw new IllegalStateException(
          "listed %d of %d files".formatted(fileCount[0], expectedCount));
    }
  }

  private CompletableFuture<Void> listWindows(
      Transport transport, List<QuerySpec> specs, int firstPage, int endPage, long[] fileCount) {
    List<CompletableFuture<TilePage>> pages = new ArrayList<>();
    for (QuerySpec spec : specs) {
      for (int page = firstPage; page < endPage; page++) {
        ListTilesRequest request =
            ListTilesRequest.newBuilder().setSpec(spec).setPage(page).build();
        pages.add(transport.call(LEADER_ADDRESS, LeaderMethods.LIST_TILES, request, DAY_MILLIS));
      }
    }
    return CompletableFuture.allOf(pages.toArray(CompletableFuture[]::new))
        .thenComposeAsync(
            _ -> {
              pages.forEach(page -> fileCount[0] += page.join().getBlobIdsCount());
              int pageCount = pages.getFirst().join().getPageCount();
              if (endPage < pageCount) {
                return listWindows(
                    transport, specs, endPage, Math.min(pageCount, endPage + 8), fileCount);
              }
              return completedFuture(null);
            },
            loop);
  }

  private void measureSnapshot() throws IOException {
    CompletableFuture<CatalogSnapshot> captured =
        CompletableFuture.supplyAsync(catalog::captureSnapshot, leaderLoop);
    measurePhase("snapshot, until it is captured", captured::isDone);
    long startNanos = System.nanoTime();
    long byteCount = captured.join().openStream().transferTo(OutputStream.nullOutputStream());
    System.out.printf(
        "snapshot: %d MB encoded in %.1f s%n",
        byteCount / 1_000_000, (System.nanoTime() - startNanos) / 1e9);
  }

  private void measureDeletion(String name, String idPattern) {
    TileFilter filter = TileFilter.parse(Map.of("id_pattern", idPattern));
    long baseVersion = catalog.getVersion();
    long tileCount = countLiveTiles();
    CompletableFuture<Void> deleted =
        coordinator
            .getServices()
            .deletions()
            .deleteBatches(
                DATASET,
                name,
                findFirstMatch(filter) - 1,
                afterVersion ->
                    catalog.selectDeletionBatch(DATASET, filter, afterVersion, baseVersion));
    measurePhase("deletion of " + name, deleted::isDone);
    deleted.join();
    measurePurge("purge of %d tiles".formatted(tileCount - countLiveTiles()));
  }

  private long findFirstMatch(TileFilter filter) {
    DeletionBatch batch = catalog.selectDeletionBatch(DATASET, filter, 0, catalog.getVersion());
    while (batch.versions().isEmpty()) {
      long afterVersion = Objects.requireNonNull(batch.nextAfterVersion());
      batch = catalog.selectDeletionBatch(DATASET, filter, afterVersion, catalog.getVersion());
    }
    return batch.versions().getFirst();
  }

  private long countLiveTiles() {
    return catalog.findDataset(DATASET).orElseThrow().getTileCount();
  }

  private void measureDatasetDeletion() {
    CompletableFuture<CommandResult> deleted =
        submitCommand(
            Command.newBuilder()
                .setSetDatasetDeleted(
                    SetDatasetDeleted.newBuilder().setDataset(DATASET).setIsDeleted(true)));
    measurePhase("deletion of the dataset", deleted::isDone);
    measurePurge("purge of the dataset");
    if (catalog.findDataset(DATASET).isPresent()) {
      throw new IllegalStateException("the dataset has not been purged");
    }
  }

  private void measurePurge(String name) {
    CompletableFuture<Void> purged = new CompletableFuture<>();
    expireSnapshots(purged);
    measurePhase(name, purged::isDone);
    purged.join();
  }

  /** Does what the leader's collector does once the retention period has passed. */
  private void expireSnapshots(CompletableFuture<Void> purged) {
    submitCommand(Command.newBuilder().setExpire(Expire.newBuilder().setExactPurgeCount(4096)))
        .whenComplete(
            (result, failure) -> {
              if (failure != null) {
                purged.completeExceptionally(failure);
              } else if (result.getHasMore()) {
                expireSnapshots(purged);
              } else {
                purged.complete(null);
              }
            });
  }

  private CompletableFuture<CommandResult> submitCommand(Command.Builder command) {
    return coordinator.getServices().term().submit(command);
  }

  /** The part of the status and the metrics that depends on the catalog's size. */
  private void measureCensus() {
    double[] millis = new double[11];
    for (int index = 0; index < millis.length; index++) {
      loop.runFor(100);
      long startNanos = System.nanoTime();
      coordinator.getServices().replication().getReplicaSets().takeCensus();
      millis[index] = (System.nanoTime() - startNanos) / 1e6;
    }
    Arrays.sort(millis);
    System.out.printf(
        "census: median %.1f ms, maximum %.1f ms%n",
        millis[millis.length / 2], millis[millis.length - 1]);
  }

  private void measureCompaction() {
    coordinator
        .getServices()
        .compaction()
        .awaitCompaction(DATASET, catalog.getVersion(), DAY_MILLIS);
    measurePhase("compaction, until the first task", () -> compactionTaskCount > 0);
  }

  private void measureRepair() {
    long lostCount = catalog.getReplicaCount(1);
    lostNodeId = catalog.findNode(1).orElseThrow().getInfo().getNodeId();
    measurePhase("repair, until the first copy", () -> copyCount > 0);
    measurePhase("repair, until the last copy", () -> copyCount >= lostCount);
    loop.runFor(1_000);
    System.out.printf(
        "%d tiles lost, %d copies, %d under-replicated%n",
        lostCount,
        copyCount,
        coordinator
            .getServices()
            .replication()
            .getReplicaSets()
            .takeCensus()
            .getUnderReplicatedCount());
  }

  private void measurePhase(String name, BooleanSupplier isDone) {
    long startNanos = System.nanoTime();
    long simulatedMillis = loop.runUntil(isDone, DAY_MILLIS);
    TimedLoop.Maxima maxima = leaderLoop.takeMaxima();
    System.out.printf(
        "%s: %.2f s, %.1f simulated s; the leader's longest event: %d ms of CPU time, %d ms in all%n",
        name,
        (System.nanoTime() - startNanos) / 1e9,
        simulatedMillis / 1e3,
        maxima.cpuMillis(),
        maxima.elapsedMillis());
    if (maxima.cpuMillis() > SlowEventMonitor.SLOW_EVENT_MILLIS) {
      slowPhaseNames.add(name);
    }
  }

  private static long measureHeapBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  private void startStorageNode(NodeInfo info) {
    Transport transport = network.connect(info.getAddress(), loop);
    BlobCopy copy =
        BlobCopy.newBuilder()
            .setNodeId(info.getNodeId())
            .setIncarnation(info.getIncarnation())
            .build();
    transport.register(
        BlobMethods.COPY_BLOB,
        loop,
        _ -> {
          copyCount++;
          return respondAfter(COPY_MILLIS, copy);
        });
    startNode(info, transport);
  }

  private void startComputeNode(String nodeId) {
    NodeInfo info =
        NodeInfo.newBuilder()
            .setFeatureRange(FeatureLevels.SUPPORTED)
            .setNodeId(nodeId)
            .setRole(NodeRole.NODE_ROLE_COMPUTE)
            .setAddress(nodeId)
            .setHost(nodeId)
            .setIncarnation(1)
            .setCoreCount(1)
            .setMemoryBudgetBytes(2L << 30)
            .build();
    Transport transport = network.connect(nodeId, loop);
    LeaderClient leader = new LeaderClient(transport, loop, List.of(LEADER_ADDRESS));
    new DriverService(
        new DriverContext(info, loop, transport, leader, loop, new UnlimitedLender(), random));
    transport.register(
        ExecutorMethods.OPEN_QUERY,
        loop,
        request ->
            completedFuture(
                OpenQueryResponse.newBuilder().setDenseBytes(request.getDenseBytes()).build()));
    transport.register(
        CompactionMethods.START_TASK,
        loop,
        _ -> {
          compactionTaskCount++;
          return completedFuture(Empty.getDefaultInstance());
        });
    long[] reportCount = {0};
    transport.register(
        ExecutorMethods.SYNC,
        loop,
        request -> {
          SyncResponse response = runCommands(request, reportCount[0]);
          reportCount[0] += response.getReportsCount();
          return respondAfter(TASK_MILLIS, response);
        });
    startNode(info, transport);
  }

  /** The stub executors have no accumulators. */
  private static final class UnlimitedLender implements MemoryLender {
    @Override
    public boolean tryBorrowBytes(long bytes) {
      return true;
    }

    @Override
    public void returnBytes(long bytes) {}
  }

  private SyncResponse runCommands(SyncRequest request, long firstReportIndex) {
    SyncResponse.Builder response =
        SyncResponse.newBuilder()
            .setNextCommandIndex(request.getFirstCommandIndex() + request.getCommandsCount())
            .setFirstReportIndex(firstReportIndex);
    for (ExecutorCommand command : request.getCommandsList()) {
      if (command.hasRunTask()) {
        taskCount++;
        command.getRunTask().getChunkCountsList().forEach(count -> chunkCount += count);
        AttemptReport.Builder report =
            response.addReportsBuilder().setAttemptId(command.getRunTask().getAttemptId());
        command
            .getRunTask()
            .getBindingsList()
            .forEach(binding -> report.addAppliedSlices(binding.getSlice()));
      } else if (command.hasFinishSlice()) {
        response
            .addReportsBuilder()
            .setAttemptId(command.getFinishSlice().getAttemptId())
            .setResult(SliceResult.newBuilder().setSlice(command.getFinishSlice().getSlice()));
      }
    }
    return response.build();
  }

  private <T> CompletableFuture<T> respondAfter(long delayMillis, T response) {
    CompletableFuture<T> future = new CompletableFuture<>();
    loop.schedule(delayMillis, () -> future.complete(response));
    return future;
  }

  private void startNode(NodeInfo info, Transport transport) {
    transport.register(
        BlobMethods.DELETE_BLOBS, loop, _ -> completedFuture(Empty.getDefaultInstance()));
    // An inventory of tiles fails, since an empty list would remove the node's replicas.
    transport.register(
        BlobMethods.LIST_BLOBS,
        loop,
        request ->
            request.getKind() == BlobKind.BLOB_KIND_TILE
                ? new CompletableFuture<>()
                : completedFuture(ListBlobsResponse.getDefaultInstance()));
    sendHeartbeats(info, transport);
  }

  /** {@code has_been_live} spares the stubs an inventory. */
  private void sendHeartbeats(NodeInfo info, Transport transport) {
    if (!info.getNodeId().equals(lostNodeId)) {
      HeartbeatRequest heartbeat =
          HeartbeatRequest.newBuilder()
              .setInfo(info)
              .setFreeDiskBytes(1L << 50)
              .setHasBeenLive(true)
              .setLineage(catalog.getLineage())
              .build();
      transport.call(LEADER_ADDRESS, LeaderMethods.HEARTBEAT, heartbeat, HEARTBEAT_MILLIS);
      loop.schedule(HEARTBEAT_MILLIS, () -> sendHeartbeats(info, transport));
    }
  }
}
