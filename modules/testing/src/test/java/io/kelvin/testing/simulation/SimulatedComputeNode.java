package io.kelvin.testing.simulation;

import io.kelvin.cluster.DataDirectory;
import io.kelvin.cluster.HeartbeatSender;
import io.kelvin.cluster.NodeLineage;
import io.kelvin.compute.BandwidthProbe;
import io.kelvin.compute.ComputeNode;
import io.kelvin.compute.ResultDownloader;
import io.kelvin.compute.StorageProbe;
import io.kelvin.compute.TileUploader;
import io.kelvin.compute.compaction.CompactionService;
import io.kelvin.driver.DriverContext;
import io.kelvin.driver.DriverService;
import io.kelvin.executor.QueryExecutor;
import io.kelvin.executor.cache.CacheDisk;
import io.kelvin.executor.session.ExecutorContext;
import io.kelvin.protocol.MemoryBudget;
import io.kelvin.protocol.proto.HeartbeatRequest;
import io.kelvin.protocol.proto.NodeRole;
import io.kelvin.transport.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/** The production driver service, executor, uploader and downloader of one compute node. */
final class SimulatedComputeNode extends SimulatedDataNode {
  private static final long RELAY_BYTES = 1 << 20;
  private static final List<Long> CACHE_BYTES = List.of(0L, 16L << 10, 128L << 10, Long.MAX_VALUE);
  private static final List<Long> STATE_BYTES = List.of(0L, 64L << 10, 1L << 30, 1L << 30);

  DriverService drivers;
  QueryExecutor executor;
  TileUploader uploader;
  ResultDownloader downloader;
  ScaledMemoryLender compactionLender;

  /** Whether the executor's threads make no progress, while the planner and the disk do. */
  boolean areWorkersStalled;

  /** Whether new sessions spill each block after each update. */
  boolean spillsAllBlocks;

  boolean isCacheStalled;

  /** Keeps its contents over restarts, which the cache must not trust. */
  final MemoryCacheFile cacheFile = new MemoryCacheFile();

  final MemoryCacheFile stateFile = new MemoryCacheFile();

  /** Takes effect at the next start. */
  long cacheBytes;

  private final Path spillDirectory;
  private StorageProbe storageProbe;
  private BandwidthProbe bandwidthProbe;

  SimulatedComputeNode(SimulatedCluster cluster, String id, Path spillDirectory) {
    super(cluster, id, NodeRole.NODE_ROLE_COMPUTE);
    this.spillDirectory = spillDirectory;
    Configuration configuration = cluster.configuration;
    cacheBytes = configuration.isDirected() ? 0 : Configuration.choose(cluster.random, CACHE_BYTES);
    int budgetFactor = configuration.hasUnequalBudgets() ? cluster.random.nextInt(1, 3) : 1;
    info =
        info.toBuilder()
            .setCoreCount(cluster.random.nextInt(configuration.maxCoreCount()) + 1)
            .setMaxStateBytes(
                configuration.isDirected() ? 0 : Configuration.choose(cluster.random, STATE_BYTES))
            .setMemoryBudgetBytes(configuration.memoryBudgetBytes() * budgetFactor)
            .build();
  }

  List<String> listSpillFiles() {
    String[] names = spillDirectory.toFile().list();
    return names == null ? List.of() : List.of(names);
  }

  void truncateSpillFiles() {
    for (String name : listSpillFiles()) {
      try {
        Files.write(spillDirectory.resolve(name), new byte[0]);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  void deleteSpillFiles() {
    listSpillFiles().forEach(name -> spillDirectory.resolve(name).toFile().delete());
  }

  /** Removing the spill directory, if it is empty, makes new spill files fail too. */
  @Override
  Runnable fillDisk() {
    Runnable freeDisk = super.fillDisk();
    spillDirectory.toFile().delete();
    cacheFile.isFull = true;
    stateFile.isFull = true;
    return () -> {
      freeDisk.run();
      cacheFile.isFull = false;
      stateFile.isFull = false;
      spillDirectory.toFile().mkdir();
    };
  }

  /** Checks P5: the accumulators and the received payloads are within their shares. */
  void checkMemory() {
    MemoryBudget budget = new MemoryBudget(info.getMemoryBudgetBytes());
    checkLimit("accumulators", executor.getReservedBytes(), budget.getAccumulatorBytes());
    checkLimit("cached ranges", cacheFile.getLength(), cacheBytes);
    checkLimit("kept states", stateFile.getLength(), info.getMaxStateBytes());
    checkLimit("payloads", transport.getPayloads().getOpenBytes(), budget.getBufferBytes());
  }

  @Override
  void startRole() {
    DataDirectory.createTemporaryDirectory(spillDirectory, DataDirectory.SPILL_FILE_NAME);
    RandomGenerator random = cluster.random.split();
    int jobMillis = cluster.configuration.maxJobMillis();
    Transport shrinking =
        new ShrinkingTransport(
            transport,
            random,
            cluster.configuration,
            () -> spillsAllBlocks,
            () -> cluster.hasWholeUnits);
    Executor planningThreads = createThreads(info.getCoreCount(), jobMillis);
    SimulatedThreads workers =
        createThreads(info.getCoreCount(), jobMillis, () -> areWorkersStalled);
    SimulatedThreads promotedWorkers =
        createThreads(info.getCoreCount(), jobMillis, () -> areWorkersStalled);
    executor =
        new QueryExecutor(
            new ExecutorContext(
                info,
                promotedWorkers.createTimedLoop(workers.createTimedLoop(process)),
                shrinking,
                job -> workers.execute(() -> runJob(job)),
                job -> promotedWorkers.execute(() -> runJob(job)),
                random,
                spillDirectory,
                createDisk(cacheFile, cacheBytes),
                createDisk(stateFile, info.getMaxStateBytes()),
                blobs::storePack));
    drivers =
        new DriverService(
            new DriverContext(
                info,
                process,
                shrinking,
                leader,
                planningThreads,
                executor.getMemoryLender(),
                random));
    compactionLender = new ScaledMemoryLender(executor.getMemoryLender());
    CompactionService.start(
        blobs.getContext(),
        new MemoryBudget(ScaledMemoryLender.SCALE * info.getMemoryBudgetBytes()),
        compactionLender,
        planningThreads);
    uploader = new TileUploader(blobs.getContext(), RELAY_BYTES, () -> false);
    downloader = new ResultDownloader(blobs, id, RELAY_BYTES);
    storageProbe = new StorageProbe(transport, process);
    bandwidthProbe = new BandwidthProbe(transport, process);
    new HeartbeatSender(
            leader,
            ComputeNode.followLineage(new NodeLineage(), process, executor, drivers),
            process,
            this::createHeartbeat,
            response -> {
              executor.acceptHeartbeatResponse(response);
              storageProbe.probeIfDue(response.getStorageProbeAddressesList());
              bandwidthProbe.probeIfDue(response.getStorageProbeAddressesList());
            })
        .start();
  }

  private CacheDisk createDisk(MemoryCacheFile file, long maxBytes) {
    return new CacheDisk(
        file,
        createThreads(2, cluster.configuration.maxLatencyMillis(), () -> isCacheStalled),
        maxBytes);
  }

  private HeartbeatRequest createHeartbeat() {
    checkMemory();
    return blobs
        .createHeartbeat(info)
        .addAllReservations(executor.getReservations())
        .setPlanUsage(compactionLender.addBorrowedBytes(drivers.getPlanUsage()))
        // A job's virtual time does not depend on its size, so it is no input for the cost model.
        .setSpeed(
            executor.getSpeed().toBuilder().clearNanosPerCostUnit().clearNanosPerEncodedByte())
        .setIsStorageUnreachable(storageProbe.isStorageUnreachable())
        .setIsStorageLinkSlow(bandwidthProbe.isLinkSlow())
        .build();
  }

  private void runJob(Runnable job) {
    job.run();
    checkMemory();
    for (String name : listSpillFiles()) {
      cluster.paths.add(
          name.startsWith("blocks-") ? RecoveryPath.BLOCKS_SPILLED : RecoveryPath.STATE_SPILLED);
    }
  }

  private void checkLimit(String use, long bytes, long limitBytes) {
    if (bytes < 0 || bytes > limitBytes) {
      cluster.reportFailure(
          "P5: %s take %d bytes on %s, and the limit is %d".formatted(use, bytes, id, limitBytes));
    }
  }
}
