package io.kelvin.driver;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.MessageLite;
import io.kelvin.core.Bounds;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.fakes.FakeLoop;
import io.kelvin.fakes.FakeNetwork;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.DriverMethods;
import io.kelvin.protocol.ExecutorMethods;
import io.kelvin.protocol.Leader;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.PackedBox;
import io.kelvin.protocol.proto.AttemptReport;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.CopyBlobRequest;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.protocol.proto.ExecutorCommand;
import io.kelvin.protocol.proto.FinishQueryRequest;
import io.kelvin.protocol.proto.GetMembersResponse;
import io.kelvin.protocol.proto.LocateTilesRequest;
import io.kelvin.protocol.proto.LocateTilesResponse;
import io.kelvin.protocol.proto.Member;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.NodeRole;
import io.kelvin.protocol.proto.OpenQueryResponse;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.ReportProgressRequest;
import io.kelvin.protocol.proto.ReportProgressResponse;
import io.kelvin.protocol.proto.ReserveMemoryRequest;
import io.kelvin.protocol.proto.ReserveMemoryResponse;
import io.kelvin.protocol.proto.RunTask;
import io.kelvin.protocol.proto.ScanComparison;
import io.kelvin.protocol.proto.SliceResult;
import io.kelvin.protocol.proto.StartDriverRequest;
import io.kelvin.protocol.proto.SyncRequest;
import io.kelvin.protocol.proto.SyncResponse;
import io.kelvin.protocol.proto.TilePage;
import io.kelvin.protocol.proto.VariableInfo;
import io.kelvin.protocol.proto.WorkStats;
import io.kelvin.transport.Method;
import io.kelvin.transport.Transport;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A real driver service on the first of some nodes, whose leader and executors are stubs. */
final class StubCluster implements Leader {
  private static final long MAX_ATTEMPT_MILLIS = 200;

  /** Completes one attempt at a time. */
  private final class StubExecutor {
    final String nodeId;
    final List<AttemptReport> reports = new ArrayList<>();
    CompletableFuture<SyncResponse> poll = new CompletableFuture<>();
    long commandCount;
    int acknowledgedCount;
    long busyUntilMillis;

    StubExecutor(String nodeId) {
      this.nodeId = nodeId;
    }

    CompletableFuture<SyncResponse> sync(SyncRequest request) {
      syncCount++;
      acknowledgedCount = (int) request.getNextReportIndex();
      answerPoll(poll);
      request.getCommandsList().stream()
          .skip(commandCount - request.getFirstCommandIndex())
          .forEach(this::runCommand);
      CompletableFuture<SyncResponse> response = new CompletableFuture<>();
      poll = response;
      loop.schedule(request.getWaitMillis(), () -> answerPoll(response));
      return response;
    }

    void runCommand(ExecutorCommand command) {
      commandCount++;
      if (command.hasAbandonedAddress()) {
        abandonedAddresses.add(command.getAbandonedAddress());
      }
      if (command.hasScanComparison()) {
        comparisonsByNode
            .computeIfAbsent(nodeId, _ -> new ArrayList<>())
            .add(command.getScanComparison());
      }
      AttemptReport.Builder report = AttemptReport.newBuilder();
      if (command.hasRunTask()) {
        taskCommands.add(command.getRunTask());
        busyUntilMillis =
            Math.max(busyUntilMillis, loop.getMillis())
                + taskDelayMillisByNode.getOrDefault(nodeId, 0L);
      }
      if (command.hasRunTask() && command.getRunTask().getExceedsBuffers() && lacksScanMemory) {
        report.setAttemptId(command.getRunTask().getAttemptId()).setNeedsFewerBindings(true);
      } else if (command.hasRunTask() && failureByNode.containsKey(nodeId)) {
        report.mergeFrom(failureByNode.get(nodeId));
        report.setAttemptId(command.getRunTask().getAttemptId());
      } else if (command.hasRunTask()
          && ((haveTilesMoved && command.getRunTask().getReplicasCount() == 0)
              || isReadFailing.test(command.getRunTask()))) {
        report
            .setAttemptId(command.getRunTask().getAttemptId())
            .addAllUnreadableBlobIds(command.getRunTask().getBlobIdsList());
      } else if (command.hasRunTask()) {
        report.setAttemptId(command.getRunTask().getAttemptId()).setStats(taskStats);
        command
            .getRunTask()
            .getBindingsList()
            .forEach(binding -> report.addAppliedSlices(binding.getSlice()));
      } else if (command.hasFinishSlice() && finishFailureByNode.containsKey(nodeId)) {
        busyUntilMillis = Math.max(busyUntilMillis, loop.getMillis()) + finishFailureMillis;
        report.mergeFrom(finishFailureByNode.get(nodeId));
        report.setAttemptId(command.getFinishSlice().getAttemptId());
      } else if (command.hasFinishSlice()) {
        firstPackTargets.add(command.getFinishSlice().getTargetAddresses(0));
        report
            .setAttemptId(command.getFinishSlice().getAttemptId())
            .setResult(SliceResult.newBuilder().setSlice(command.getFinishSlice().getSlice()));
        if (packLength > 0) {
          report.getResultBuilder().setLength(packLength).addCopiesBuilder().setNodeId(nodeId);
        }
      } else {
        return;
      }
      busyUntilMillis =
          Math.max(busyUntilMillis, loop.getMillis()) + random.nextLong(1, MAX_ATTEMPT_MILLIS);
      loop.schedule(
          busyUntilMillis - loop.getMillis(),
          () -> {
            reports.add(report.build());
            answerPoll(poll);
          });
    }

    void answerPoll(CompletableFuture<SyncResponse> response) {
      long scanMillis = nodeId.equals(longScanNodeId) ? loop.getMillis() : 0;
      response.complete(
          SyncResponse.newBuilder()
              .setLongScanNanos(scanMillis * 1_000_000)
              .setLongScanReadingCount(scanMillis)
              .setNextCommandIndex(commandCount)
              .setIsWaitingForDisks(loop.getMillis() < diskWaitEndMillis)
              .setFirstReportIndex(acknowledgedCount)
              .addAllReports(reports.subList(acknowledgedCount, reports.size()))
              .build());
    }
  }

  final FakeLoop loop = new FakeLoop();
  final FakeMemoryLender accumulators = new FakeMemoryLender(192 << 20);

  /** While this is set, the planner's jobs are added to {@link #heldJobs} instead of being run. */
  boolean holdsJobs;

  DriverService drivers;
  long openedGenerationId;

  final Queue<Runnable> heldJobs = new ArrayDeque<>();
  final Map<String, AttemptReport> finishFailureByNode = new HashMap<>();
  final Map<Long, FinishQueryRequest> endsByQuery = new HashMap<>();

  /** By node id, the report of each task that the node runs. */
  final Map<String, AttemptReport> failureByNode = new HashMap<>();

  /** The nodes without free memory, which the leader does not grant and which refuse sessions. */
  final Set<String> busyNodeIds = new HashSet<>();

  final Set<String> deadNodeIds = new HashSet<>();

  /** The nodes that the leader has found slow. */
  final Set<String> slowNodeIds = new HashSet<>();

  final List<String> abandonedAddresses = new ArrayList<>();
  final List<ReportProgressRequest> progressReports = new ArrayList<>();
  final Set<String> firstPackTargets = new HashSet<>();

  /** The additional duration of each attempt that {@link #finishFailureByNode} fails. */
  long finishFailureMillis;

  /** Whether each tile is readable only at a replica that the listing of tiles lacks. */
  boolean haveTilesMoved;

  Predicate<RunTask> isReadFailing = _ -> false;

  /** By node id, the additional duration of each task. */
  final Map<String, Long> taskDelayMillisByNode = new HashMap<>();

  /** The node that reports a running scan, which advances by one reading per millisecond. */
  String longScanNodeId = "";

  /** By node id, the comparisons that it has been sent. */
  final Map<String, List<ScanComparison>> comparisonsByNode = new HashMap<>();

  /** The statistics of each successful task. */
  WorkStats taskStats = WorkStats.getDefaultInstance();

  /** Until then every node reports that it waits for disks. */
  long diskWaitEndMillis;

  /** Whether a task that exceeds the buffers is reported to need fewer bindings. */
  boolean lacksScanMemory;

  final List<RunTask> taskCommands = new ArrayList<>();
  int syncCount;

  /** The length of each slice pack. An empty one needs no copies. */
  int packLength;

  record PackCopy(NodeInfo source, NodeInfo target) {}

  final List<PackCopy> packCopies = new ArrayList<>();

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<NodeInfo> nodes;
  private final TilePage page;
  private final Transport client;

  /** Each tile has 65,536 readings from the whole globe. */
  StubCluster(int nodeCount, int tileCount) {
    this(nodeCount, tileCount, 256 << 20);
  }

  /** The driver's node has a budget of {@code driverNodeBytes}, and the others have 256 MiB. */
  StubCluster(int nodeCount, int tileCount, long driverNodeBytes) {
    FakeNetwork network = new FakeNetwork(loop);
    client = network.connect("client", loop);
    nodes =
        IntStream.range(0, nodeCount)
            .mapToObj(index -> createNode(index, index == 0 ? driverNodeBytes : 256 << 20))
            .toList();
    page = createPage(tileCount);
    for (NodeInfo node : nodes) {
      Transport transport = network.connect(node.getAddress(), loop);
      Map<Long, StubExecutor> executors = new HashMap<>();
      transport.register(
          ExecutorMethods.OPEN_QUERY,
          loop,
          request -> {
            if (busyNodeIds.contains(node.getNodeId())) {
              throw new KelvinException(ErrorCode.REFUSED, "0 bytes are available");
            }
            openedGenerationId = request.getGenerationId();
            executors.remove(request.getSpec().getQueryId());
            return completedFuture(
                OpenQueryResponse.newBuilder().setDenseBytes(request.getDenseBytes()).build());
          });
      transport.register(
          ExecutorMethods.SYNC,
          loop,
          request ->
              executors
                  .computeIfAbsent(request.getQueryId(), _ -> new StubExecutor(node.getNodeId()))
                  .sync(request));
      transport.register(BlobMethods.COPY_BLOB, loop, request -> copyPack(request, node));
      if (node.equals(nodes.getFirst())) {
        drivers =
            new DriverService(
                new DriverContext(node, loop, transport, this, this::runJob, accumulators, random));
      }
    }
  }

  /** Returns a global mean, with further JSON members {@code keys}. */
  static QuerySpec createSpec(long queryId, String user, double resolution, String keys) {
    return QuerySpec.newBuilder()
        .setQueryId(queryId)
        .setUser(user)
        .setDatasetReadingCount(1 << 30)
        .addVariables(
            VariableInfo.newBuilder()
                .setName("sst")
                .setMin(-300)
                .setMax(300)
                .setLowestBitExponent(-15)
                .setIsFloat32(true))
        .setQueryJson(
            """
            {"dataset": "d", "bbox": [-180, -90, 180, 90], "grid": {"resolution": %s},
             "aggregates": {"a": {"op": "mean", "value": "sst"}}%s}
            """
                .formatted(resolution, keys))
        .build();
  }

  <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callDriverNode(
      Method<Q, R> method, Q request) {
    return client.call(nodes.getFirst().getAddress(), method, request, 30_000);
  }

  void startDriver(QuerySpec spec) {
    startDriver(StartDriverRequest.newBuilder().setSpec(spec));
  }

  void startDriver(StartDriverRequest.Builder request) {
    var _ = callDriverNode(DriverMethods.START_DRIVER, request.setEpoch(1).build());
    loop.runFor(10);
  }

  @Override
  @SuppressWarnings("unchecked") // Each method gets its own type of response.
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      Method<Q, R> method, Q request, long timeoutMillis) {
    CompletableFuture<R> response = new CompletableFuture<>();
    boolean isQueued =
        request instanceof ReserveMemoryRequest memory && listGranted(memory).isEmpty();
    loop.schedule(
        isQueued ? 1_000 : 0, () -> response.complete((R) createResponse(method, request)));
    return response;
  }

  private List<NodeInfo> listGranted(ReserveMemoryRequest request) {
    return nodes.stream()
        .filter(node -> !busyNodeIds.contains(node.getNodeId()))
        .filter(
            node ->
                request.getExcludedNodeIdsCount() == nodes.size()
                    || !request.getExcludedNodeIdsList().contains(node.getNodeId()))
        .toList();
  }

  private MessageLite createResponse(Method<?, ?> method, MessageLite request) {
    if (method.equals(LeaderMethods.GET_MEMBERS)) {
      GetMembersResponse.Builder response = GetMembersResponse.newBuilder().setVersion(1);
      nodes.forEach(
          node ->
              response.addMembers(
                  Member.newBuilder()
                      .setInfo(node)
                      .setNodeNumber(nodes.indexOf(node))
                      .setIsDegraded(slowNodeIds.contains(node.getNodeId()))
                      .setIsSlow(slowNodeIds.contains(node.getNodeId()))
                      .setIsLive(!deadNodeIds.contains(node.getNodeId()))));
      return response.build();
    } else if (method.equals(LeaderMethods.LIST_TILES)) {
      return page;
    } else if (request instanceof LocateTilesRequest locate) {
      LocateTilesResponse.Builder response = LocateTilesResponse.newBuilder();
      if (haveTilesMoved) {
        locate
            .getBlobIdsList()
            .forEach(
                blobId -> response.addTilesBuilder().setBlobId(blobId).addReplicaNodeNumbers(0));
      }
      return response.build();
    } else if (request instanceof ReserveMemoryRequest memory) {
      return ReserveMemoryResponse.newBuilder()
          .addAllNodes(listGranted(memory))
          .setBytesPerNode(192 << 20)
          .build();
    } else if (request instanceof FinishQueryRequest finish) {
      endsByQuery.put(finish.getQueryId(), finish);
      return Empty.getDefaultInstance();
    } else if (request instanceof ReportProgressRequest report) {
      progressReports.add(report);
    }
    return ReportProgressResponse.getDefaultInstance();
  }

  private CompletableFuture<BlobCopy> copyPack(CopyBlobRequest request, NodeInfo target) {
    nodes.stream()
        .filter(node -> request.getSourceAddressesList().contains(node.getAddress()))
        .forEach(source -> packCopies.add(new PackCopy(source, target)));
    return completedFuture(BlobCopy.newBuilder().setNodeId(target.getNodeId()).build());
  }

  private void runJob(Runnable job) {
    if (holdsJobs) {
      heldJobs.add(job);
    } else {
      loop.execute(job);
    }
  }

  private static NodeInfo createNode(int index, long budgetBytes) {
    return NodeInfo.newBuilder()
        .setNodeId("node-" + index)
        .setAddress("node-" + index)
        .setHost("host-" + index)
        .setRack("rack-" + index % 2)
        .setRole(NodeRole.NODE_ROLE_COMPUTE)
        .setCoreCount(1)
        .setMemoryBudgetBytes(budgetBytes)
        .build();
  }

  private static TilePage createPage(int tileCount) {
    TilePage.Builder page = TilePage.newBuilder().setPageCount(1);
    for (int tile = 0; tile < tileCount; tile++) {
      page.addBlobIds(tile + 1)
          .addIndexLengths(1000)
          .addReplicaCounts(0)
          .addSectionCounts(1)
          .addBoxes(PackedBox.pack(new Bounds(-180, -90, 180, 90, 0, 0)))
          .addMinTimeMillis(0)
          .addMaxTimeMillis(0)
          .addFirstChunks(0)
          .addChunkCounts(4)
          .addReadingCounts(65_536)
          .addUnitKeys(0);
    }
    return page.build();
  }
}
