package io.kelvin.testing.simulation;

import io.kelvin.cluster.CatalogWitness;
import io.kelvin.cluster.HeartbeatSender;
import io.kelvin.cluster.LeaderClient;
import io.kelvin.cluster.NodeLineage;
import io.kelvin.cluster.Setting;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.Leader;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.NodeRole;
import io.kelvin.storage.BlobContext;
import io.kelvin.storage.BlobKey;
import io.kelvin.storage.BlobService;
import io.kelvin.storage.BlobStore;
import io.kelvin.storage.DiskMonitor;
import io.kelvin.testing.MemoryBlobStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/** A storage node, or the part of a compute node that it shares with one: disk and heartbeats. */
sealed class SimulatedDataNode extends SimulatedNode permits SimulatedComputeNode {
  static final long DISK_BYTES = 1L << 30;
  private static final long SCRUB_BYTES_PER_SECOND = 1 << 20;

  MemoryBlobStore disk = new MemoryBlobStore(DISK_BYTES);
  NodeInfo info;
  Leader leader;
  BlobService blobs;

  /** Whether threads make no progress, while the event loop goes on. */
  boolean isStalled;

  int slowdown = 1;

  final List<Long> incarnations = new ArrayList<>();

  SimulatedDataNode(SimulatedCluster cluster, String id, NodeRole role) {
    super(cluster, id);
    info =
        NodeInfo.newBuilder()
            .setNodeId(id)
            .setRole(role)
            .setAddress(id)
            .setHost(id)
            .setCoreCount(1)
            .setFeatureRange(FeatureLevels.SUPPORTED)
            .build();
  }

  final boolean hasBlob(BlobKey key) {
    return disk.verify(key) == BlobStore.Condition.INTACT;
  }

  final List<BlobKey> listBlobs(BlobKind kind) {
    return disk.getKeys(kind);
  }

  @Override
  final void startServices() {
    info = info.toBuilder().setIncarnation(cluster.random.nextLong() | 1).build();
    incarnations.add(info.getIncarnation());
    leader =
        new LeaderClient(
            transport, process, cluster.coordinators.stream().map(node -> node.id).toList());
    BlobCopy self =
        BlobCopy.newBuilder().setNodeId(id).setIncarnation(info.getIncarnation()).build();
    int diskMillis = cluster.configuration.maxLatencyMillis();
    disk.setSmallCache(!cluster.configuration.isDirected());
    blobs =
        new BlobService(
            new BlobContext(
                disk,
                transport,
                leader,
                process,
                self,
                createThreads(4, diskMillis),
                createThreads(2, diskMillis)));
    startRole();
  }

  /** Fills the disk, and returns the action that frees it. */
  Runnable fillDisk() {
    MemoryBlobStore filled = disk;
    filled.setFull(true);
    return () -> filled.setFull(false);
  }

  void startRole() {
    blobs.startScrub(SCRUB_BYTES_PER_SECOND, 1000 * Setting.SCRUB_PERIOD_SECONDS.getDefaultValue());
    CatalogWitness witness = new CatalogWitness(null, transport, process, process);
    HeartbeatSender heartbeats =
        new HeartbeatSender(
            leader,
            new NodeLineage(),
            process,
            () -> blobs.createHeartbeat(info).setCatalogPosition(witness.getPosition()).build(),
            witness::applyResponse);
    heartbeats.start();
    int diskMillis = cluster.configuration.maxLatencyMillis();
    new DiskMonitor(blobs, createThreads(DiskMonitor.THREAD_COUNT, diskMillis), heartbeats).start();
  }

  final Executor createThreads(int threadCount, int maxJobMillis) {
    return createThreads(threadCount, maxJobMillis, () -> false);
  }

  final SimulatedThreads createThreads(
      int threadCount, int maxJobMillis, BooleanSupplier isPoolStalled) {
    return new SimulatedThreads(
        process,
        threadCount,
        () -> (long) slowdown * cluster.random.nextInt(maxJobMillis + 1),
        () -> isStalled || isPoolStalled.getAsBoolean());
  }
}
