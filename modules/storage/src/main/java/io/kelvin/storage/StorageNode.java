package io.kelvin.storage;

import io.kelvin.cluster.BackupService;
import io.kelvin.cluster.CatalogWitness;
import io.kelvin.cluster.HeartbeatSender;
import io.kelvin.cluster.NodeConfig;
import io.kelvin.cluster.NodeRuntime;
import io.kelvin.cluster.Setting;
import io.kelvin.protocol.proto.BlobKind;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/** Wires the parts of a storage node. */
public final class StorageNode {
  private static final int SAMPLE_TILE_COUNT = 4096;

  private StorageNode() {}

  /** Starts the node, which runs until the returned runtime is closed. */
  public static NodeRuntime start(NodeConfig config) {
    NodeRuntime runtime = new NodeRuntime(config);
    BlobService blobs = BlobService.start(runtime);
    blobs.startScrub(
        config.cluster().get(Setting.SCRUB_BYTES_PER_SECOND),
        1000 * config.cluster().get(Setting.SCRUB_PERIOD_SECONDS));
    CatalogWitness witness =
        new CatalogWitness(
            config.dataDirectory(),
            runtime.getTransport(),
            runtime.getLoop(),
            runtime.createThreadPool("position-disk", 1));
    BackupService.start(runtime);
    HeartbeatSender heartbeats =
        new HeartbeatSender(
            runtime.getLeader(),
            runtime
                .getDataDirectory()
                .openStorageLineage(() -> sampleTiles(blobs.getContext().store())),
            runtime.getLoop(),
            () ->
                blobs
                    .createHeartbeat(runtime.getInfo())
                    .setCatalogPosition(witness.getPosition())
                    .build(),
            response -> {
              witness.applyResponse(response);
              blobs.getContext().store().setRewriteReserveBytes(response.getRewriteReserveBytes());
            });
    runtime.startHeartbeats(heartbeats);
    Executor probeThreads = runtime.createThreadPool("disk-probe", DiskMonitor.THREAD_COUNT);
    new DiskMonitor(blobs, probeThreads, heartbeats).start();
    return runtime;
  }

  private static List<Long> sampleTiles(BlobStore store) {
    List<Long> blobIds = new ArrayList<>();
    int position = 0;
    do {
      BlobStore.Page page = store.list(BlobKind.BLOB_KIND_TILE, position);
      page.keys().stream()
          .limit(SAMPLE_TILE_COUNT - blobIds.size())
          .forEach(key -> blobIds.add(key.id()));
      position = page.nextPosition();
    } while (position != 0 && blobIds.size() < SAMPLE_TILE_COUNT);
    return blobIds;
  }
}
