package io.kelvin.testing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kelvin.catalog.CatalogState;
import io.kelvin.cluster.LeaderClient;
import io.kelvin.consensus.RaftMember;
import io.kelvin.consensus.ReplicatedLog;
import io.kelvin.coordinator.leader.Coordinator;
import io.kelvin.coordinator.term.AbsenceTimeouts;
import io.kelvin.coordinator.term.CompactionOptions;
import io.kelvin.coordinator.term.LeaderOptions;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.QueryParser;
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
import io.kelvin.protocol.proto.AttemptReport;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommandResult;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.protocol.proto.ExecutorCommand;
import io.kelvin.protocol.proto.HeartbeatRequest;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.NodeRecord;
import io.kelvin.protocol.proto.NodeRole;
import io.kelvin.protocol.proto.OpenQueryResponse;
import io.kelvin.protocol.proto.QueryPhase;
import io.kelvin.protocol.proto.QueryRecord;
import io.kelvin.protocol.proto.SliceResult;
import io.kelvin.protocol.proto.SyncRequest;
import io.kelvin.protocol.proto.SyncResponse;
import io.kelvin.protocol.proto.UserLimits;
import io.kelvin.transport.Transport;
import java.io.BufferedInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Runs the production leader and driver on a catalog of synthetic entries, to their end: a query
 * over all tiles, the status, the choice of compaction batches, and the repair of a lost storage
 * node. The other nodes are stubs that acknowledge each command after a simulated delay, so the
 * real time that passes is the CPU time of the leader and the driver, on one thread and without
 * sockets.
 *
 * <p>Arguments: a backup from {@code io.kelvin.catalog.CatalogBenchmark}, and the number of compute
 * nodes. The system property {@code kelvin.replica_count} must be that of the backup.
 */
public final class LargeCatalogBenchmark {
  private static final String LEADER_ADDRESS = "coordinator";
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
  private final FakeNetwork network = new FakeNetwork(loop);
  private final SplittableRandom random = new SplittableRandom(1);
  private final CatalogState catalog = new CatalogState();
  private final Coordinator coordinator;
  private String lostNodeId = "";
  private long taskCount;
  private long chunkCount;
  private long copyCount;
  private long compactionTaskCount;

  private LargeCatalogBenchmark(String backupFile, int computeCount) throws IOException {
    try (InputStream input = new BufferedInputStream(new FileInputStream(backupFile))) {
      catalog.readSnapshot(input).run();
    }
    RaftMember self = new RaftMember(LEADER_ADDRESS, LEADER_ADDRESS);
    FakeRaftGroup<Command, CommandResult> raft =
        new FakeRaftGroup<>(loop, List.of(self), new CatalogState());
    ReplicatedLog<Command, CommandResult> log = raft.createLog(self, catalog, loop);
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
                loop, network.connect(LEADER_ADDRESS, loop), catalog, log, random, options));
    log.start(coordinator);
    raft.electLeader(0);
    catalog.getNodes().stream().map(NodeRecord::getInfo).forEach(this::startStorageNode);
    for (int index = 0; index < computeCount; index++) {
      startComputeNode("compute-" + index);
    }
    loop.runFor(5_000);
  }

  public static void main(String[] arguments) throws IOException {
    LargeCatalogBenchmark benchmark =
        new LargeCatalogBenchmark(arguments[0], Integer.parseInt(arguments[1]));
    benchmark.measureCensus();
    benchmark.measureQuery();
    benchmark.measureRepair();
    benchmark.measureCompaction();
  }

  private void measureQuery() {
    long heapBytes = measureHeapBytes();
    CompletableFuture<QueryRecord> accepted =
        coordinator.getServices().queries().submitQuery(QueryParser.parse(QUERY_JSON), "user", "");
    measurePhase("query, until the first task", () -> taskCount > 0);
    long queryId = accepted.join().getSpec().getQueryId();
    long expectedChunkCount = 32 * catalog.findDataset("swath").orElseThrow().getTileCount();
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
        .awaitCompaction("swath", catalog.getVersion(), DAY_MILLIS);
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
    // The end of the previous event, and the longest event. The loop tests isDone between events.
    long[] nanos = {startNanos, 0};
    long simulatedMillis =
        loop.runUntil(
            () -> {
              long nowNanos = System.nanoTime();
              nanos[1] = Math.max(nanos[1], nowNanos - nanos[0]);
              nanos[0] = nowNanos;
              return isDone.getAsBoolean();
            },
            DAY_MILLIS);
    System.out.printf(
        "%s: %.2f s of CPU, %.1f simulated s, longest event %d ms%n",
        name, (System.nanoTime() - startNanos) / 1e9, simulatedMillis / 1e3, nanos[1] / 1_000_000);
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
    sendHeartbeats(info, transport);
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
            .setMemoryBudgetBytes(256 << 20)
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
    sendHeartbeats(info, transport);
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
