package io.kelvin.testing.simulation;

import io.kelvin.coordinator.membership.Node;
import io.kelvin.fakes.FakeProcess;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.storage.BlobKey;
import io.kelvin.testing.MemoryBlobStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Injects faults. Each returns the action that ends it, or null if it does not apply now. */
final class Faults {
  enum Kind {
    CRASH,
    POWER_LOSS,
    EMPTY_DISK,
    OLD_DISK,
    PAUSE,
    STALL,
    SLOWDOWN,
    ISOLATION,
    PAIRWISE_PARTITION,
    STORAGE_PARTITION,
    UNRELIABLE_NETWORK,
    FLIPPED_BIT,
    FULL_DISK,
    ELECTION,
    LOST_PACKS,
    UNREACHABLE_PAIR,
    DRAIN,
    OVERWRITTEN_FILE,
    TRUNCATED_FILES,
    FAILED_DISK,
    READ_ONLY_DISK,
    READ_ERRORS,
    DAMAGED_CACHE
  }

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final NetworkConditions conditions;
  private final Map<String, MemoryBlobStore> backups = new HashMap<>();
  private final Set<String> resultLossNodeIds = new TreeSet<>();
  private final Set<Long> undoneIncarnations = new HashSet<>();

  private CompletableFuture<Void> lastDrain = CompletableFuture.completedFuture(null);
  private boolean hasFullDisk;

  Faults(SimulatedCluster cluster) {
    this.cluster = cluster;
    random = cluster.random;
    conditions = cluster.conditions;
  }

  boolean hasLostResults(String nodeId) {
    return resultLossNodeIds.contains(nodeId);
  }

  /** Copies the disks, for {@link Kind#OLD_DISK} to bring back. */
  void backUpDisks() {
    cluster.dataNodes.forEach(node -> backups.put(node.id, node.disk.copyDurableBlobs()));
  }

  /** Injects a fault in {@code node}, or between it and {@code peer}. */
  Runnable inject(Kind kind, SimulatedNode node, SimulatedNode peer) {
    SimulatedDataNode data = node instanceof SimulatedDataNode cast && node.isAlive() ? cast : null;
    return switch (kind) {
      case CRASH -> crashNode(node);
      case POWER_LOSS -> data == null ? null : cutPower(data);
      case EMPTY_DISK, OLD_DISK ->
          data == null || !canLoseDisk(data) ? null : replaceDisk(data, kind == Kind.OLD_DISK);
      case PAUSE -> pauseNode(node);
      case STALL -> data == null || data.isStalled ? null : stallNode(data);
      case SLOWDOWN -> data == null ? null : slowNode(data);
      case ISOLATION -> partition(node.id, null);
      case PAIRWISE_PARTITION -> node.equals(peer) ? null : partition(node.id, peer.id);
      case STORAGE_PARTITION -> node instanceof SimulatedComputeNode ? cutFromStorage(node) : null;
      case UNRELIABLE_NETWORK -> degradeNetwork();
      case FLIPPED_BIT -> data == null ? null : flipBits(data);
      case FULL_DISK -> data == null || hasFullDisk ? null : fillDisk(data);
      case ELECTION -> forceElection();
      case LOST_PACKS -> destroyPacks();
      case UNREACHABLE_PAIR ->
          blockIncomingCalls(
              cluster.choose(cluster.computeNodes), cluster.choose(cluster.storageNodes));
      case DRAIN -> data == null ? null : drainNode(data);
      case OVERWRITTEN_FILE -> data == null ? null : overwriteFiles(data);
      case TRUNCATED_FILES -> data == null ? null : truncateFiles(data);
      case FAILED_DISK ->
          data == null || data instanceof SimulatedComputeNode ? null : failDisk(data);
      case READ_ONLY_DISK ->
          data == null || data instanceof SimulatedComputeNode ? null : makeDiskReadOnly(data);
      case READ_ERRORS -> data == null ? null : addReadErrors(data);
      case DAMAGED_CACHE -> damageCache(cluster.choose(cluster.computeNodes));
    };
  }

  /** Makes copies of results unreadable, as far as the other nodes can still run a query. */
  Runnable disturbDownload() {
    boolean hasSpareCompute = cluster.computeNodes.size() > 1;
    boolean hasSpareStorage =
        cluster.storageNodes.size() > 2
            && cluster.getRetainedTiles().stream().allMatch(this::isFullyReplicated);
    SimulatedDataNode node = cluster.choose(cluster.dataNodes);
    Runnable undo =
        switch (random.nextInt(4)) {
          case 0 -> destroyPacks();
          case 1 ->
              hasSpareCompute && hasSpareStorage ? inject(Kind.UNREACHABLE_PAIR, node, node) : null;
          default ->
              (node instanceof SimulatedComputeNode ? hasSpareCompute : hasSpareStorage)
                  ? crashNode(node)
                  : null;
        };
    return undo == null ? () -> {} : undo;
  }

  Runnable crashNode(SimulatedNode node) {
    if (!node.isAlive()) {
      return null;
    }
    node.kill();
    return node::start;
  }

  Runnable replaceDisk(SimulatedDataNode node, boolean isOld) {
    recordResultLoss(node);
    node.disk =
        isOld
            ? backups.get(node.id).copyDurableBlobs()
            : new MemoryBlobStore(SimulatedDataNode.DISK_BYTES);
    undoneIncarnations.addAll(node.incarnations);
    node.kill();
    if (random.nextBoolean()) {
      return node::start;
    }
    node.start();
    return () -> {};
  }

  Runnable stallNode(SimulatedDataNode node) {
    node.isStalled = true;
    if (!(node instanceof SimulatedComputeNode)) {
      conditions.stalledReaders.add(node.id);
    }
    return () -> {
      node.isStalled = false;
      conditions.stalledReaders.remove(node.id);
    };
  }

  Runnable fillDisk(SimulatedDataNode node) {
    Runnable freeDisk = node.fillDisk();
    hasFullDisk = true;
    return () -> {
      freeDisk.run();
      hasFullDisk = false;
    };
  }

  /** Cuts a node off from a peer or, if that is null, from all: both ways, or one way. */
  Runnable partition(String nodeId, String peerId) {
    boolean cutsResponses = random.nextBoolean();
    NetworkConditions.Cut outbound = new NetworkConditions.Cut(nodeId, peerId, cutsResponses);
    NetworkConditions.Cut inbound = new NetworkConditions.Cut(peerId, nodeId, cutsResponses);
    return addCuts(
        cluster.choose(List.of(List.of(outbound, inbound), List.of(outbound), List.of(inbound))));
  }

  private Runnable cutFromStorage(SimulatedNode node) {
    return addCuts(
        cluster.storageNodes.stream()
            .map(storage -> new NetworkConditions.Cut(node.id, storage.id, true))
            .toList());
  }

  private Runnable addCuts(List<NetworkConditions.Cut> cuts) {
    boolean areCallsRejected = random.nextInt(3) == 0;
    cluster.trace.add(() -> cuts + (areCallsRejected ? " rejects calls" : " drops messages"));
    List<NetworkConditions.Cut> activeCuts =
        areCallsRejected ? conditions.rejections : conditions.cuts;
    activeCuts.addAll(cuts);
    return () -> cuts.forEach(activeCuts::remove);
  }

  /** The node falls silent without resetting its connections, and loses unsynced blobs. */
  private Runnable cutPower(SimulatedDataNode node) {
    Runnable reconnect = addCuts(List.of(new NetworkConditions.Cut(node.id, null, true)));
    recordResultLoss(node);
    node.kill();
    node.disk = node.disk.copyDurableBlobs();
    return () -> {
      reconnect.run();
      node.start();
    };
  }

  private static Runnable pauseNode(SimulatedNode node) {
    FakeProcess process = node.process;
    if (!process.isRunning()) {
      return null;
    }
    process.pause();
    return process::resume;
  }

  private Runnable damageCache(SimulatedComputeNode node) {
    List<MemoryCacheFile> files = List.of(node.cacheFile, node.stateFile);
    switch (random.nextInt(3)) {
      case 0 -> files.forEach(file -> file.flipBits(random));
      case 1 -> files.forEach(file -> file.isFailing = true);
      default -> node.isCacheStalled = true;
    }
    return () -> {
      files.forEach(file -> file.isFailing = false);
      node.isCacheStalled = false;
    };
  }

  private Runnable slowNode(SimulatedDataNode node) {
    node.slowdown = random.nextInt(5, 30);
    return () -> node.slowdown = 1;
  }

  /** One that is permanent loses nothing, since TCP repeats what a working link drops. */
  private Runnable degradeNetwork() {
    boolean isPermanent = cluster.configuration.scenario() == Scenario.PERMANENT_FAULT;
    conditions.lossProbability = isPermanent ? 0 : cluster.choose(List.of(0.0, 0.02, 0.2));
    conditions.duplicateProbability = cluster.choose(List.of(0.0, 0.05, 0.5));
    conditions.delayProbability = cluster.choose(List.of(0.02, 0.2));
    conditions.maxDelayMillis = isPermanent ? 500 : cluster.choose(List.of(200, 2_000, 6_000));
    return () -> {
      conditions.lossProbability = 0;
      conditions.duplicateProbability = 0;
      conditions.delayProbability = 0;
    };
  }

  private Runnable flipBits(SimulatedDataNode node) {
    List<BlobKey> keys = chooseBlobsToCorrupt(node);
    keys.forEach(key -> node.disk.flipBit(key, random.nextInt()));
    return keys.isEmpty() ? null : () -> {};
  }

  /**
   * Overwrites tiles and slice packs with other blobs of their kind, which have valid checksums.
   */
  private Runnable overwriteFiles(SimulatedDataNode node) {
    boolean isAnyOverwritten = false;
    for (BlobKey target : chooseBlobsToCorrupt(node)) {
      List<BlobKey> sources =
          node.listBlobs(target.kind()).stream().filter(key -> !key.equals(target)).toList();
      if (!sources.isEmpty()) {
        node.disk.overwriteBlob(target, cluster.choose(sources));
        isAnyOverwritten = true;
      }
    }
    return isAnyOverwritten ? () -> {} : null;
  }

  /** Returns one of the node's slice packs, and some of its tiles that have all their replicas. */
  private List<BlobKey> chooseBlobsToCorrupt(SimulatedDataNode node) {
    List<BlobKey> keys = new ArrayList<>();
    List<BlobKey> results = node.listBlobs(BlobKind.BLOB_KIND_RESULT);
    if (!results.isEmpty()) {
      recordResultLoss(node);
      keys.add(cluster.choose(results));
    }
    for (TileRecord tile : cluster.getRetainedTiles()) {
      if (cluster.getReplicas(tile).contains(node)
          && isFullyReplicated(tile)
          && random.nextInt(3) == 0) {
        keys.add(SimulatedCluster.getKey(tile));
      }
    }
    return keys;
  }

  /** The node is down while its files are damaged. */
  private Runnable truncateFiles(SimulatedDataNode node) {
    chooseBlobsToCorrupt(node).forEach(node.disk::truncateBlob);
    return crashNode(node);
  }

  /** The file system has found corruption, and has been mounted again. */
  private Runnable makeDiskReadOnly(SimulatedDataNode node) {
    MemoryBlobStore disk = node.disk;
    flipBits(node);
    disk.setReadOnly(true);
    return () -> disk.setReadOnly(false);
  }

  private Runnable failDisk(SimulatedDataNode node) {
    MemoryBlobStore disk = node.disk;
    recordResultLoss(node);
    disk.setFailed(true);
    return () -> disk.setFailed(false);
  }

  /** The bytes stay intact, so this may hit a tile's last copy. */
  private Runnable addReadErrors(SimulatedDataNode node) {
    MemoryBlobStore disk = node.disk;
    List<BlobKey> keys =
        node.listBlobs(BlobKind.BLOB_KIND_TILE).stream().filter(_ -> random.nextBoolean()).toList();
    keys.forEach(disk::addReadError);
    return keys.isEmpty() ? null : () -> keys.forEach(disk::removeReadError);
  }

  /** Deletes every copy of every slice pack. */
  void deletePacks() {
    for (SimulatedDataNode node : cluster.dataNodes) {
      recordResultLoss(node);
      node.listBlobs(BlobKind.BLOB_KIND_RESULT)
          .forEach(key -> node.disk.delete(key.kind(), key.id()));
    }
  }

  /** Removes or corrupts every copy of a random part of the slice packs. */
  private Runnable destroyPacks() {
    int modulus = random.nextInt(1, 4);
    cluster.trace.add(
        () -> "FAULT every pack whose slice is a multiple of " + modulus + " is lost");
    for (SimulatedDataNode node : cluster.dataNodes) {
      recordResultLoss(node);
      for (BlobKey key : node.listBlobs(BlobKind.BLOB_KIND_RESULT)) {
        if (key.part() % modulus != 0) {
          continue;
        }
        if (random.nextBoolean()) {
          node.disk.quarantine(key);
        } else {
          node.disk.flipBit(key, random.nextInt());
        }
      }
    }
    return () -> {};
  }

  /** The nodes go on sending heartbeats. */
  private Runnable blockIncomingCalls(SimulatedNode first, SimulatedNode second) {
    return addCuts(
        List.of(
            new NetworkConditions.Cut(null, first.id, false),
            new NetworkConditions.Cut(null, second.id, false)));
  }

  /** Drains one node at a time, if the leader permits it. */
  private Runnable drainNode(SimulatedDataNode node) {
    if (!lastDrain.isDone()) {
      return null;
    }
    CompletableFuture<Void> end = new CompletableFuture<>();
    lastDrain =
        setDraining(node, true)
            .exceptionally(_ -> null)
            .thenCompose(_ -> end)
            .thenCompose(_ -> setDraining(node, false));
    return () -> end.complete(null);
  }

  private CompletableFuture<Void> setDraining(SimulatedDataNode data, boolean isDraining) {
    return cluster.callLeader(
        leader -> {
          Node node = leader.membership().getNode(data.id);
          if (isDraining) {
            leader.replication().checkDrainable(node);
          }
          return leader.membership().setDraining(node, isDraining);
        });
  }

  private Runnable forceElection() {
    if (cluster.getLeader() == null) {
      return null;
    }
    cluster.deposeLeader();
    return () -> {};
  }

  /** The tolerance is one lost disk at a time: the last loss must be known and repaired. */
  private boolean canLoseDisk(SimulatedDataNode node) {
    return node instanceof SimulatedComputeNode
        || (cluster.storageNodes.stream().noneMatch(this::isLossUnknown)
            && cluster.getRetainedTiles().stream().allMatch(this::isFullyReplicated));
  }

  /** Returns whether the catalog would still accept copies that the node has lost. */
  boolean isLossUnknown(SimulatedDataNode node) {
    return undoneIncarnations.contains(
        cluster.catalog.findNode(node.id).orElseThrow().getInfo().getIncarnation());
  }

  private boolean isFullyReplicated(TileRecord tile) {
    List<SimulatedDataNode> replicas = cluster.getReplicas(tile);
    return replicas.size() >= 2
        && replicas.stream().allMatch(node -> node.hasBlob(SimulatedCluster.getKey(tile)));
  }

  private void recordResultLoss(SimulatedDataNode node) {

    resultLossNodeIds.add(node.id);
  }
}
