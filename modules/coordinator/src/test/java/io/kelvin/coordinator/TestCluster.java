package io.kelvin.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.protobuf.MessageLite;
import io.kelvin.catalog.CatalogBackup;
import io.kelvin.catalog.CatalogState;
import io.kelvin.consensus.RaftMember;
import io.kelvin.consensus.ReplicatedLog;
import io.kelvin.coordinator.backup.BackupOptions;
import io.kelvin.coordinator.backup.CommandBuffer;
import io.kelvin.coordinator.leader.Coordinator;
import io.kelvin.coordinator.leader.LeaderServices;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.placement.ReplicaHealth;
import io.kelvin.coordinator.replication.ReplicaCensus;
import io.kelvin.coordinator.replication.ReplicaSets;
import io.kelvin.coordinator.term.AbsenceTimeouts;
import io.kelvin.coordinator.term.CompactionOptions;
import io.kelvin.coordinator.term.LeaderOptions;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.Bounds;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.fakes.FakeLoop;
import io.kelvin.fakes.FakeNetwork;
import io.kelvin.fakes.FakeRaftGroup;
import io.kelvin.protocol.CoordinatorMemory;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.PackedBox;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommandResult;
import io.kelvin.protocol.proto.CommitUploadRequest;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.NodeRole;
import io.kelvin.protocol.proto.PlaceTileRequest;
import io.kelvin.protocol.proto.PlaceTileResponse;
import io.kelvin.protocol.proto.SegmentContent;
import io.kelvin.protocol.proto.SwapFiles;
import io.kelvin.protocol.proto.TileAcknowledgement;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.protocol.proto.TileSection;
import io.kelvin.protocol.proto.TileUpload;
import io.kelvin.protocol.proto.UserLimits;
import io.kelvin.protocol.proto.VariableInfo;
import io.kelvin.transport.Method;
import io.kelvin.transport.Transport;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Three production coordinators, with fake nodes, network, log and clock. */
final class TestCluster {
  static final String DATASET = "swath";
  static final long RETENTION_MILLIS = 120_000;
  static final long UPLOAD_TIMEOUT_MILLIS = 30_000;
  static final long REPAIR_GRACE_MILLIS = 5_000;
  static final long HEAP_BYTES = 32 << 20;
  static final CoordinatorMemory MEMORY = new CoordinatorMemory(HEAP_BYTES);
  static final int DEFAULT_FEATURE_LEVEL = 2;
  static final int MAX_QUEUE_LENGTH = 20;
  static final String QUERY_JSON =
      """
      {"dataset": "swath", "bbox": [0, 0, 16, 8], "grid": {"width": 16, "height": 8},
       "aggregates": {"sst_max": {"op": "max", "value": "sst"}}}
      """;

  final FakeLoop loop = new FakeLoop();
  final FakeNetwork network = new FakeNetwork(loop);
  final SplittableRandom random;
  final FakeRaftGroup<Command, CommandResult> raft;
  final CatalogState catalog = new CatalogState();
  final List<Coordinator> coordinators = new ArrayList<>();
  final List<FakeNode> storageNodes = new ArrayList<>();
  final List<FakeNode> computeNodes = new ArrayList<>();

  /** Deletions of replicas that the catalog counted at the time. */
  final List<String> unsafeDeletions = new ArrayList<>();

  private final Map<String, FakeNode> nodesById = new TreeMap<>();
  private final Transport transport = network.connect("test:1", loop);
  private int leaderIndex;
  private int tileCount;

  TestCluster(int storageCount, int computeCount) {
    this(storageCount, computeCount, 2, 1);
  }

  TestCluster(int storageCount, int computeCount, int replicaCount, long seed) {
    this(storageCount, computeCount, replicaCount, seed, REPAIR_GRACE_MILLIS);
  }

  TestCluster(
      int storageCount, int computeCount, int replicaCount, long seed, long repairGraceMillis) {
    this(storageCount, computeCount, replicaCount, seed, repairGraceMillis, DEFAULT_FEATURE_LEVEL);
  }

  TestCluster(
      int storageCount,
      int computeCount,
      int replicaCount,
      long seed,
      long repairGraceMillis,
      int maxFeatureLevel) {
    this(
        storageCount,
        computeCount,
        replicaCount,
        seed,
        repairGraceMillis,
        maxFeatureLevel,
        CompactionOptions.DEFAULT);
  }

  TestCluster(
      int storageCount,
      int computeCount,
      int replicaCount,
      long seed,
      long repairGraceMillis,
      int maxFeatureLevel,
      CompactionOptions compaction) {
    this(
        storageCount,
        computeCount,
        replicaCount,
        seed,
        new AbsenceTimeouts(repairGraceMillis, 0),
        maxFeatureLevel,
        compaction);
  }

  TestCluster(
      int storageCount,
      int computeCount,
      int replicaCount,
      long seed,
      AbsenceTimeouts absenceTimeouts,
      int maxFeatureLevel,
      CompactionOptions compaction) {
    random = new SplittableRandom(seed);
    List<RaftMember> members =
        IntStream.range(0, 3).mapToObj(i -> new RaftMember("c" + i, "c" + i + ":1")).toList();
    raft = new FakeRaftGroup<>(loop, members, catalog);
    raft.resignationHandler =
        () -> {
          // As in RatisLog, a second resignation of the same leader has no effect.
          int resignedIndex = leaderIndex;
          loop.execute(
              () -> {
                if (leaderIndex == resignedIndex) {
                  electLeader((resignedIndex + 1) % 3);
                }
              });
        };
    LeaderOptions options =
        new LeaderOptions(
            replicaCount,
            1L << 30,
            MAX_QUEUE_LENGTH,
            RETENTION_MILLIS,
            RETENTION_MILLIS,
            UPLOAD_TIMEOUT_MILLIS,
            absenceTimeouts,
            maxFeatureLevel,
            HEAP_BYTES,
            compaction,
            UserLimits.getDefaultInstance());
    for (int index = 0; index < members.size(); index++) {
      startCoordinator(index, new CatalogState(), options, null);
    }
    electLeader(0);
    IntStream.range(0, storageCount).forEach(index -> addStorageNode("host-" + index));
    IntStream.range(0, computeCount).forEach(index -> addComputeNode());
    loop.runFor(1_000);
  }

  static TestCluster createWithSegments(int storageCount, int computeCount) {
    return new TestCluster(
        storageCount, computeCount, 2, 1, REPAIR_GRACE_MILLIS, FeatureLevels.SEGMENTS);
  }

  void restartWithBackups(long bufferBytes, long intervalMillis) {
    raft.deposeLeader();
    loop.runFor(100);
    for (int index = 0; index < 3; index++) {
      CatalogState state = new CatalogState();
      startCoordinator(
          index,
          state,
          coordinators.get(index).getEnvironment().options(),
          new BackupOptions(new CommandBuffer(state, bufferBytes), loop, intervalMillis));
    }
    electLeader(0);
  }

  /** Starts or restarts a coordinator that does not lead; {@code backupOptions} can be null. */
  void startCoordinator(
      int index, CatalogState state, LeaderOptions options, BackupOptions backupOptions) {
    RaftMember member = new RaftMember("c" + index, "c" + index + ":1");
    ReplicatedLog<Command, CommandResult> log =
        raft.createLog(member, backupOptions == null ? state : backupOptions.buffer(), loop);
    network.disconnect(member.address());
    Coordinator coordinator =
        new Coordinator(
            new LeaderTerm.Environment(
                loop, network.connect(member.address(), loop), state, log, random.split(), options),
            backupOptions);
    log.start(coordinator);
    if (index < coordinators.size()) {
      coordinators.remove(index);
    }
    coordinators.add(index, coordinator);
  }

  FakeNode addStorageNode(String host) {
    return addStorageNode(host, "");
  }

  FakeNode addStorageNode(String host, String rack) {
    return addNode(storageNodes, "storage-", NodeRole.NODE_ROLE_STORAGE, host, rack);
  }

  FakeNode addComputeNode() {
    return addNode(computeNodes, "compute-", NodeRole.NODE_ROLE_COMPUTE, "compute-host", "");
  }

  FakeNode getNode(String nodeId) {
    return nodesById.get(nodeId);
  }

  void electLeader(int index) {
    leaderIndex = index;
    raft.electLeader(index);
  }

  /** Restarts all coordinators with the given state, while the nodes run. */
  void replaceCatalog(byte[] snapshot) throws IOException {
    raft.deposeLeader();
    loop.runFor(1_000);
    catalog.readSnapshot(new ByteArrayInputStream(snapshot)).run();
    for (Coordinator coordinator : coordinators) {
      CatalogState state = (CatalogState) coordinator.getEnvironment().catalog();
      state.readSnapshot(new ByteArrayInputStream(snapshot)).run();
    }
    electLeader(0);
  }

  /** Like {@link #replaceCatalog}, as a new generation. Writes files under {@code directory}. */
  void restoreBackup(byte[] backup, Path directory) throws IOException {
    Path raftDirectory = Files.createTempDirectory(directory, "raft");
    CatalogBackup.restore(Files.write(directory.resolve("backup"), backup), raftDirectory);
    try (Stream<Path> files = Files.walk(raftDirectory)) {
      Path snapshot =
          files
              .filter(file -> file.getFileName().toString().matches("snapshot\\.\\d+_\\d+"))
              .findFirst()
              .orElseThrow();
      replaceCatalog(Files.readAllBytes(snapshot));
    }
  }

  LeaderServices getLeader() {
    return coordinators.get(leaderIndex).getServices();
  }

  Node getMember(FakeNode node) {
    return getLeader().membership().getNode(node.id);
  }

  Node.State getState(FakeNode node) {
    return getMember(node).getState();
  }

  long countUnderReplicatedTiles() {
    assertCurrentCensus();
    return getLeader().replication().getReplicaSets().takeCensus().getUnderReplicatedCount();
  }

  <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callLeader(
      Method<Q, R> method, Q request) {
    return transport.call("c" + leaderIndex + ":1", method, request, 2_000);
  }

  <T> T await(CompletableFuture<T> future) {
    loop.runUntil(future::isDone, 60_000);
    if (future.isCompletedExceptionally()) {
      throw KelvinException.from(future.exceptionNow());
    }
    return future.resultNow();
  }

  /** Returns the message of the failure. */
  String awaitFailure(ErrorCode expectedCode, CompletableFuture<?> future) {
    KelvinException error = assertThrows(KelvinException.class, () -> await(future));
    assertEquals(expectedCode, error.getCode(), error.getMessage());
    return error.getMessage();
  }

  TileUpload createUpload(String tileId, String contentHash) {
    return TileUpload.newBuilder()
        .setDataset(DATASET)
        .setTileId(tileId)
        .setContentHash(contentHash)
        .setBaseVersion(catalog.getVersion())
        .setRequestId(Long.toHexString(random.nextLong()))
        .build();
  }

  CompletableFuture<PlaceTileResponse> placeTile(TileUpload upload) {
    return callLeader(
        LeaderMethods.PLACE_TILE,
        PlaceTileRequest.newBuilder().setUpload(upload).setLength(1_000).build());
  }

  /**
   * Writes the copies that {@code placement} asks for, and returns the request that commits them.
   */
  CommitUploadRequest writeCopies(TileUpload upload, PlaceTileResponse placement) {
    CommitUploadRequest.Builder commit =
        CommitUploadRequest.newBuilder()
            .setUpload(upload)
            .setBlobId(placement.getBlobId())
            .setLength(1_000)
            .setIndexLength(100)
            .setReadingCount(50)
            .addSections(
                TileSection.newBuilder()
                    .setChunkCount(1)
                    .setReadingCount(50)
                    .setBox(PackedBox.pack(new Bounds(1, 1, 2, 2, 0, 0))));
    for (String name : List.of("lat", "lon", "sst")) {
      commit.addVariables(
          VariableInfo.newBuilder().setName(name).setMin(1).setMax(2).setStoredBytes(300));
    }
    for (NodeInfo target : placement.getTargetsList()) {
      FakeNode node = getNode(target.getNodeId());
      if (node.isRunning()) {
        node.tiles.add(placement.getBlobId());
        commit.addCopies(node.toCopy());
      }
    }
    return commit.build();
  }

  CompletableFuture<TileAcknowledgement> uploadTile(TileUpload upload) {
    return placeTile(upload)
        .thenCompose(
            placement -> callLeader(LeaderMethods.COMMIT_UPLOAD, writeCopies(upload, placement)));
  }

  CompletableFuture<TileAcknowledgement> uploadNewTile() {
    return uploadTile(createUpload("tile-" + tileCount++, "00"));
  }

  List<TileAcknowledgement> ingestTiles(int count) {
    return IntStream.range(0, count).mapToObj(index -> await(uploadNewTile())).toList();
  }

  /** Swaps the uncompacted tiles for one segment, as a compaction does, and returns its blob id. */
  long swapTiles() {
    TileUpload unused = createUpload("segment", "00");
    CommitUploadRequest file = writeCopies(unused, await(placeTile(unused)));
    SwapFiles.Builder swap =
        SwapFiles.newBuilder().setDataset(DATASET).setCompactionId(file.getBlobId());
    SegmentContent.Builder content =
        swap.addOutputsBuilder()
            .addAllCopies(file.getCopiesList())
            .getContentBuilder()
            .setBlobId(file.getBlobId())
            .setLength(file.getLength())
            .setIndexLength(file.getIndexLength())
            .addAllSections(file.getSectionsList());
    for (TileRecord tile : catalog.listUncompactedTiles(DATASET, 0, Integer.MAX_VALUE)) {
      swap.addInputBlobIds(tile.getBlobId());
      content.addMemberVersions(tile.getVersion()).addMemberReadingCounts(tile.getReadingCount());
    }
    await(getLeader().term().submit(Command.newBuilder().setSwapFiles(swap)));
    return file.getBlobId();
  }

  /** Returns the ids of the tile and segment files on all storage nodes. */
  Set<Long> getStoredBlobIds() {
    return storageNodes.stream().flatMap(node -> node.tiles.stream()).collect(Collectors.toSet());
  }

  List<TileRecord> getLiveTiles() {
    return catalog.listLiveTiles(DATASET, 0, Integer.MAX_VALUE);
  }

  List<FakeNode> getReplicas(TileRecord tile) {
    return tile.getReplicaNodeNumbersList().stream()
        .map(number -> getNode(catalog.findNode(number).orElseThrow().getInfo().getNodeId()))
        .toList();
  }

  /** Checks the leader's incremental census against one of all replica sets. */
  void assertCurrentCensus() {
    ReplicaSets sets = getLeader().replication().getReplicaSets();
    assertEquals(listCounts(sets.takeFullCensus()), listCounts(sets.takeCensus()));
  }

  private static List<Long> listCounts(ReplicaCensus census) {
    return Stream.concat(
            Stream.of(ReplicaHealth.values()).map(census::getTileCount),
            Stream.of(
                census.getUnderReplicatedCount(),
                census.getUnavailableCount(),
                census.getMisplacedCount()))
        .toList();
  }

  /** Checks that each tile is recorded on exactly the running nodes that have it, and how often. */
  void assertReplication(int expectedCount) {
    assertCurrentCensus();
    assertEquals(List.of(), unsafeDeletions);
    for (TileRecord tile : getLiveTiles()) {
      List<String> holders =
          storageNodes.stream()
              .filter(node -> node.isRunning() && node.tiles.contains(tile.getBlobId()))
              .map(node -> node.id)
              .sorted()
              .toList();
      assertEquals(expectedCount, holders.size(), tile.getTileId() + " is on " + holders);
      assertEquals(
          holders,
          getReplicas(tile).stream()
              .filter(FakeNode::isRunning)
              .map(node -> node.id)
              .sorted()
              .toList());
    }
  }

  void checkDeletion(FakeNode node, List<Long> blobIds) {
    for (long blobId : blobIds) {
      if (catalog.findTile(blobId).filter(tile -> getReplicas(tile).contains(node)).isPresent()) {
        unsafeDeletions.add(node.id + " deleted its recorded replica of blob " + blobId);
      }
    }
  }

  private FakeNode addNode(
      List<FakeNode> nodes, String prefix, NodeRole role, String host, String rack) {
    FakeNode node = new FakeNode(this, prefix + nodes.size(), role, host);
    nodes.add(node);
    nodesById.put(node.id, node);
    node.startInRack(rack);
    return node;
  }
}
