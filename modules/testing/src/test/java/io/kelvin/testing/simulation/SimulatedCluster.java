package io.kelvin.testing.simulation;

import io.kelvin.catalog.Catalog;
import io.kelvin.catalog.CatalogState;
import io.kelvin.consensus.RaftMember;
import io.kelvin.coordinator.leader.LeaderServices;
import io.kelvin.coordinator.term.CompactionOptions;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.fakes.FakeLoop;
import io.kelvin.fakes.FakeNetwork;
import io.kelvin.fakes.FakeProcess;
import io.kelvin.fakes.FakeRaftGroup;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommandResult;
import io.kelvin.protocol.proto.NodeRole;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.storage.BlobKey;
import io.kelvin.transport.Failures;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The nodes, network and log of one seed. */
final class SimulatedCluster {
  private static final long ELECTION_CHECK_MILLIS = 300;
  private static final long CLIENT_TIMEOUT_MILLIS = 15_000;
  private static final long CLIENT_RETRY_MILLIS = 300;

  final FakeLoop clock = new FakeLoop();
  final FakeNetwork network = new FakeNetwork(clock);

  /** The committed state. Only the checks read it; each coordinator has its own. */
  final CatalogState catalog = new CatalogState();

  final Set<RecoveryPath> paths = EnumSet.noneOf(RecoveryPath.class);
  final List<SimulatedCoordinator> coordinators = new ArrayList<>();
  final List<SimulatedDataNode> storageNodes = new ArrayList<>();
  final List<SimulatedComputeNode> computeNodes = new ArrayList<>();
  final List<SimulatedDataNode> dataNodes = new ArrayList<>();
  final List<SimulatedNode> nodes = new ArrayList<>();
  final SplittableRandom random;
  final Configuration configuration;

  /** Whether tasks are whole tile units, whose remote slices take several attempts. */
  boolean hasWholeUnits;

  CompactionOptions compactionOptions = CompactionOptions.DEFAULT;
  int maxFeatureLevel = FeatureLevels.SEGMENTS;

  final Trace trace;
  final NetworkConditions conditions;
  final FakeRaftGroup<Command, CommandResult> raft;
  private SimulatedCoordinator leader;
  private FakeProcess leaderProcess;

  SimulatedCluster(
      long seed,
      Function<RandomGenerator, Configuration> drawConfiguration,
      Path spillDirectory,
      boolean isTraced) {
    random = new SplittableRandom(seed);
    configuration = drawConfiguration.apply(random);
    trace = new Trace(clock, isTraced);
    network.addObserver(trace);
    int latencyMillis = configuration.maxLatencyMillis();
    conditions = new NetworkConditions(network, random, latencyMillis);
    for (int index = 0; index < 3; index++) {
      coordinators.add(new SimulatedCoordinator(this, "coordinator-" + index));
    }
    for (int index = 0; index < configuration.storageCount(); index++) {
      storageNodes.add(new SimulatedDataNode(this, "storage-" + index, NodeRole.NODE_ROLE_STORAGE));
    }
    for (int index = 0; index < configuration.computeCount(); index++) {
      String id = "compute-" + index;
      computeNodes.add(new SimulatedComputeNode(this, id, spillDirectory.resolve(id)));
    }
    dataNodes.addAll(storageNodes);
    dataNodes.addAll(computeNodes);
    nodes.addAll(coordinators);
    nodes.addAll(dataNodes);
    raft =
        new FakeRaftGroup<>(
            clock,
            coordinators.stream().map(node -> new RaftMember(node.id, node.id)).toList(),
            catalog);
    raft.resignationHandler = this::deposeLeader;
    raft.commitDelayMillis = () -> random.nextInt(3 * latencyMillis) + 1;
    raft.applyDelayMillis = () -> random.nextInt(latencyMillis + 1);
  }

  void start() {
    nodes.forEach(SimulatedNode::start);
    checkLeadership();
  }

  /** Returns null during an election. */
  SimulatedCoordinator getLeader() {
    return leader;
  }

  SimulatedNode getNode(String nodeId) {
    return nodes.stream().filter(node -> node.id.equals(nodeId)).findFirst().orElseThrow();
  }

  /** Returns the nodes that the catalog records as the tile's replicas. */
  List<SimulatedDataNode> getReplicas(TileRecord tile) {
    return tile.getReplicaNodeNumbersList().stream()
        .map(
            number ->
                (SimulatedDataNode)
                    getNode(catalog.findNode(number).orElseThrow().getInfo().getNodeId()))
        .toList();
  }

  /** Returns the blob ids of the files in which the present layout has a tile's readings. */
  List<Long> listBlobIdsOf(TileRecord tile) {
    return catalog.listFilesOf(tile).stream().map(TileRecord::getBlobId).toList();
  }

  /** Returns the catalog's files: segments, and retained tiles whose files are not released. */
  List<TileRecord> getRetainedTiles() {
    List<TileRecord> tiles = new ArrayList<>();
    for (Catalog.TileCursor cursor = catalog.scanTiles(_ -> true); !cursor.isDone(); ) {
      tiles.addAll(cursor.readNext(1_000));
    }
    return tiles;
  }

  static BlobKey getKey(TileRecord tile) {
    return getKey(tile.getBlobId());
  }

  static BlobKey getKey(long blobId) {
    return new BlobKey(BlobKind.BLOB_KIND_TILE, blobId, 0);
  }

  <T> T choose(List<T> options) {
    return Configuration.choose(random, options);
  }

  void reportFailure(String message) {
    clock.reportFailure(message, null);
  }

  /** Ends the term; its leader can take a while to notice. */
  void deposeLeader() {
    trace.add(() -> "the term of " + leader + " ends");
    leader = null;
    raft.deposeLeader(random.nextLong(1_500));
  }

  /**
   * Sends a client's request to any coordinator that believes that it leads, and repeats it as
   * {@link #callNode} does. A rejection counts once the leadership is confirmed, as over HTTP.
   */
  <T> CompletableFuture<T> callLeader(Function<LeaderServices, CompletableFuture<T>> request) {
    return callNode(
        () -> coordinators.stream().filter(node -> node.coordinator.isLeader()).toList(),
        node -> {
          LeaderServices services = node.coordinator.getServices();
          return Failures.capture(() -> request.apply(services))
              .exceptionallyCompose(
                  failure -> services.term().rejectIfLeader(KelvinException.from(failure)));
        });
  }

  /** Sends a client's request to one candidate after another, until its outcome is final. */
  <N extends SimulatedNode, T> CompletableFuture<T> callNode(
      Supplier<List<N>> candidates, Function<N, CompletableFuture<T>> request) {
    return callNodeOnce(candidates.get(), request)
        .exceptionallyCompose(
            failure ->
                switch (KelvinException.from(failure).getCode()) {
                  case UNAVAILABLE, TIMEOUT, NOT_LEADER, DISK_FULL, INSUFFICIENT_NODES ->
                      waitFor(CLIENT_RETRY_MILLIS).thenCompose(_ -> callNode(candidates, request));
                  default -> CompletableFuture.failedFuture(failure);
                });
  }

  /** Sends a client's request to one of the candidates that are alive. */
  <N extends SimulatedNode, T> CompletableFuture<T> callNodeOnce(
      List<N> candidates, Function<N, CompletableFuture<T>> request) {
    CompletableFuture<T> attempt = new CompletableFuture<>();
    List<N> alive = candidates.stream().filter(SimulatedNode::isAlive).toList();
    KelvinException timeout = new KelvinException(ErrorCode.TIMEOUT, "no response");
    clock.schedule(
        alive.isEmpty() ? 0 : CLIENT_TIMEOUT_MILLIS, () -> attempt.completeExceptionally(timeout));
    if (!alive.isEmpty()) {
      N node = choose(alive);
      CompletableFuture.completedFuture(node)
          .thenComposeAsync(request, node.process)
          .whenCompleteAsync(
              (value, failure) -> {
                if (failure == null) {
                  attempt.complete(value);
                } else {
                  attempt.completeExceptionally(failure);
                }
              },
              clock);
    }
    return attempt;
  }

  CompletableFuture<Void> waitFor(long delayMillis) {
    return CompletableFuture.runAsync(() -> {}, action -> clock.schedule(delayMillis, action));
  }

  /** Plays Raft's part: a healthy majority elects a leader, and an unhealthy leader is deposed. */
  private void checkLeadership() {
    List<SimulatedCoordinator> healthy =
        coordinators.stream()
            .filter(node -> node.process.isRunning() && !conditions.isIsolated(node.id))
            .toList();
    boolean hasQuorum = healthy.size() > coordinators.size() / 2;
    if (leader == null && hasQuorum) {
      leader = choose(healthy);
      leaderProcess = leader.process;
      raft.electLeader(coordinators.indexOf(leader));
    } else if (leader != null
        && (!hasQuorum || !healthy.contains(leader) || !leaderProcess.isRunning())) {
      deposeLeader();
    }
    clock.schedule(ELECTION_CHECK_MILLIS, this::checkLeadership);
  }
}
