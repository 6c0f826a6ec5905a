package io.kelvin.compute;

import io.kelvin.cluster.DataDirectory;
import io.kelvin.cluster.DataUrls;
import io.kelvin.cluster.HeartbeatSender;
import io.kelvin.cluster.NodeConfig;
import io.kelvin.cluster.NodeLineage;
import io.kelvin.cluster.NodeRuntime;
import io.kelvin.cluster.Setting;
import io.kelvin.compute.compaction.CompactionService;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.driver.DriverContext;
import io.kelvin.driver.DriverService;
import io.kelvin.executor.QueryExecutor;
import io.kelvin.executor.cache.CacheDisk;
import io.kelvin.executor.cache.LocalCacheFile;
import io.kelvin.executor.session.ExecutorContext;
import io.kelvin.executor.session.SlowdownMeter;
import io.kelvin.protocol.DriverMethods;
import io.kelvin.protocol.MemoryBudget;
import io.kelvin.storage.BlobService;
import io.kelvin.storage.DiskMonitor;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.Transport;
import io.kelvin.transport.http.HttpResponse;
import io.kelvin.transport.http.HttpRouter;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/** Wires the parts of a compute node. */
public final class ComputeNode {
  /** Uploads and relayed downloads each get this share of the budget's size, in addition to it. */
  private static final int RELAY_MEMORY_DIVISOR = 8;

  private static final long MAX_RELAY_BYTES = 16 << 20;

  /** Free space that the cache leaves for the writes before its next resize. */
  private static final long MIN_UNCACHED_DISK_BYTES = 1L << 30;

  private ComputeNode() {}

  /** Starts the node and warms it up. It runs until the returned runtime is closed. */
  public static NodeRuntime start(NodeConfig config) {
    NodeRuntime runtime = new NodeRuntime(config);
    AtomicBoolean isWarmingUp = new AtomicBoolean(config.warmupTimeout().isPositive());
    startServices(runtime, isWarmingUp::get);
    if (isWarmingUp.get()) {
      NodeWarmup.warmUpNode(config);
    }
    isWarmingUp.set(false);
    return runtime;
  }

  /** The leader gives the node no work while {@code isWarmingUp} returns true. */
  static void startServices(NodeRuntime runtime, BooleanSupplier isWarmingUp) {
    NodeConfig config = runtime.getConfig();
    BlobService blobs = BlobService.start(runtime);
    StorageProbe storageProbe = new StorageProbe(runtime.getTransport(), runtime.getLoop());
    HttpRouter router = createDataRouter(runtime, blobs, storageProbe);
    runtime.startHttpServer(router);
    EventLoop loop = runtime.createEventLoop("query");
    SplittableRandom random = new SplittableRandom(runtime.getInfo().getIncarnation());
    QueryExecutor executor = startExecutor(runtime, loop, blobs, random);
    DriverService drivers =
        new DriverService(
            new DriverContext(
                runtime.getInfo(),
                loop,
                runtime.getTransport(),
                runtime.getLeader(),
                runtime.createCachedThreadPool("planner"),
                executor.getMemoryLender(),
                random));
    CompactionService compaction =
        CompactionService.start(
            blobs.getContext(),
            new MemoryBudget(config.memoryBudgetBytes()),
            executor.getMemoryLender(),
            runtime.createThreadPool("compaction", config.coreCount()));
    BandwidthProbe bandwidthProbe = new BandwidthProbe(runtime.getTransport(), loop);
    LocalHost host =
        new LocalHost(runtime.createThreadPool("cpu-probe", 1), config.hasLoopbackHost());
    registerCapacityProbe(runtime.getTransport(), loop, host, executor.getSlowdownMeter());
    SlownessSymptoms symptoms = new SlownessSymptoms(executor.getSlowdownMeter());
    HeartbeatSender heartbeats =
        new HeartbeatSender(
            runtime.getLeader(),
            followLineage(
                new NodeLineage(config.dataDirectory(), List::of), loop, executor, drivers),
            loop,
            () ->
                blobs
                    .createHeartbeat(runtime.getInfo())
                    .addAllReservations(executor.getReservations())
                    .setPlanUsage(compaction.addBorrowedBytes(drivers.getPlanUsage()))
                    .setSpeed(executor.getSpeed())
                    .setIsWarmingUp(isWarmingUp.getAsBoolean())
                    .setIsStorageUnreachable(storageProbe.isStorageUnreachable())
                    .setIsStorageLinkSlow(bandwidthProbe.isLinkSlow())
                    .setSymptomCount(
                        symptoms.recordHeartbeat(
                            loop.getMillis(),
                            host.readUsage(),
                            runtime.getTransport().isReceivingSlowly()
                                || bandwidthProbe.wasEchoDelayed()))
                    .build(),
            response -> {
              executor.acceptHeartbeatResponse(response);
              symptoms.recordResponse(response.getIntervalMillis());
              storageProbe.probeIfDue(response.getStorageProbeAddressesList());
              bandwidthProbe.probeIfDue(response.getStorageProbeAddressesList());
            });
    router.add(
        "GET", "/health", _ -> CompletableFuture.completedFuture(checkHealth(heartbeats, blobs)));
    DiskMonitor.createForComputeNode(blobs, runtime.createThreadPool("disk-probe", 1)).start();
    runtime.startHeartbeats(heartbeats);
  }

  private static void registerCapacityProbe(
      Transport transport, EventLoop loop, LocalHost host, SlowdownMeter meter) {
    CapacityProbe probe = new CapacityProbe(transport, loop, host);
    transport.register(
        DriverMethods.MEASURE_CAPACITY,
        loop,
        request ->
            probe
                .measureCapacity(request)
                .thenApply(
                    capacity -> {
                      meter.recordCoreShare(capacity.getCoreShare(), loop.getMillis());
                      return capacity;
                    }));
  }

  /**
   * Keeps {@code executor} and {@code drivers} in the generation of {@code lineage}; returns it.
   */
  public static NodeLineage followLineage(
      NodeLineage lineage, EventLoop loop, QueryExecutor executor, DriverService drivers) {
    Runnable joinGeneration =
        () -> {
          drivers.joinGeneration(lineage.getGenerationId());
          executor.joinGeneration(lineage.getGenerationId());
        };
    loop.execute(joinGeneration);
    return lineage.setChangeListener(
        () -> {
          joinGeneration.run();
          executor.clearCaches();
        });
  }

  private static QueryExecutor startExecutor(
      NodeRuntime runtime, EventLoop loop, BlobService blobs, SplittableRandom random) {
    NodeConfig config = runtime.getConfig();
    return new QueryExecutor(
        new ExecutorContext(
            runtime.getInfo(),
            loop,
            runtime.getTransport(),
            runtime.createThreadPool("worker", config.coreCount()),
            runtime.createThreadPool("worker-promoted", config.coreCount()),
            random,
            DataDirectory.createTemporaryDirectory(
                config.dataDirectory().resolve("spill"), DataDirectory.SPILL_FILE_NAME),
            createCacheDisk(runtime, "cache", config.coreCount() + 1, config.cacheBytes()),
            createCacheDisk(runtime, "states", config.coreCount(), config.stateBytes()),
            blobs::storePack));
  }

  private static CacheDisk createCacheDisk(
      NodeRuntime runtime, String fileName, int threadCount, long maxBytes) {
    NodeConfig config = runtime.getConfig();
    long reservedBytes =
        Math.max(config.cluster().get(Setting.MIN_FREE_DISK_BYTES), MIN_UNCACHED_DISK_BYTES);
    return new CacheDisk(
        runtime.own(new LocalCacheFile(config.dataDirectory().resolve(fileName), reservedBytes)),
        runtime.createThreadPool(fileName + "-disk", threadCount),
        maxBytes);
  }

  private static HttpRouter createDataRouter(
      NodeRuntime runtime, BlobService blobs, StorageProbe storageProbe) {
    NodeConfig config = runtime.getConfig();
    long relayBytes = Math.min(MAX_RELAY_BYTES, config.memoryBudgetBytes() / RELAY_MEMORY_DIVISOR);
    ResultDownloader downloader =
        new ResultDownloader(blobs, runtime.getInfo().getAddress(), relayBytes);
    ResultPreviewer previewer =
        new ResultPreviewer(downloader, runtime.createThreadPool("preview", 1));
    runtime
        .getTransport()
        .register(DriverMethods.PREVIEW_RESULT, runtime.getLoop(), previewer::previewResult);
    runtime
        .getTransport()
        .register(
            DriverMethods.READ_CHUNK, runtime.getLoop(), new ChunkService(downloader)::readChunk);
    TileUploader uploader =
        new TileUploader(blobs.getContext(), relayBytes, storageProbe::isStorageUnreachable);
    runtime
        .getTransport()
        .register(
            DriverMethods.COMPARE_TILES, runtime.getLoop(), uploader.getComparer()::compareTiles);
    return new DataRoutes(
            new DataUrls(config.cluster().secret()),
            new TicketChecker(blobs.getContext()),
            uploader,
            downloader)
        .createRouter();
  }

  /** A client moves an overdue upload to another node once this check fails. */
  private static HttpResponse checkHealth(HeartbeatSender heartbeats, BlobService blobs) {
    if (blobs.areWritesHung()) {
      throw new KelvinException(ErrorCode.UNAVAILABLE, "the node's disk completes no write");
    }
    if (!heartbeats.isLive()) {
      throw new KelvinException(ErrorCode.UNAVAILABLE, "no leader counts this node as live");
    }
    return HttpResponse.json(200, Map.of("status", "ok"));
  }
}
