package io.kelvin.testing.simulation;

import io.kelvin.cluster.DataDirectory;
import io.kelvin.cluster.HeartbeatSender;
import io.kelvin.cluster.NodeLineage;
import io.kelvin.compute.BandwidthProbe;
import io.kelvin.compute.ResultDownloader;
import io.kelvin.compute.StorageProbe;
import io.kelvin.compute.TileUploader;
import io.kelvin.driver.DriverContext;
import io.kelvin.driver.DriverService;
import io.kelvin.executor.ExecutorContext;
import io.kelvin.executor.QueryExecutor;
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

  DriverService drivers;
  QueryExecutor executor;
  TileUploader uploader;
  ResultDownloader downloader;

  /** Whether the executor's threads make no progress, while the planner and the disk do. */
  boolean areWorkersStalled;

  private final Path spillDirectory;
  private StorageProbe storageProbe;
  private BandwidthProbe bandwidthProbe;

  SimulatedComputeNode(SimulatedCluster cluster, String id, Path spillDirectory) {
    super(cluster, id, NodeRole.NODE_ROLE_COMPUTE);
    this.spillDirectory = spillDirectory;
    Configuration configuration = cluster.configuration;
    int budgetFactor = configuration.hasUnequalBudgets() ? cluster.random.nextInt(1, 3) : 1;
    info =
        info.toBuilder()
            .setCoreCount(cluster.random.nextInt(configuration.maxCoreCount()) + 1)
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

  /** Removing the spill directory, if it is empty, makes new spill files fail too. */
  @Override
  Runnable fillDisk() {
    Runnable freeDisk = super.fillDisk();
    spillDirectory.toFile().delete();
    return () -> {
      freeDisk.run();
      spillDirectory.toFile().mkdir();
    };
  }

  /** Checks P5: the accumulators and the received payloads are within their shares. */
  void checkMemory() {
    MemoryBudget budget = new MemoryBudget(info.getMemoryBudgetBytes());
    checkLimit("accumulators", executor.getReservedBytes(), budget.getAccumulatorBytes());
    checkLimit("payloads", transport.getPayloads().getOpenBytes(), budget.getBufferBytes());
  }

  @Override
  void startRole() {
    DataDirectory.createTemporaryDirectory(spillDirectory, DataDirectory.SPILL_FILE_NAME);
    RandomGenerator random = cluster.random.split();
    int jobMillis = cluster.configuration.maxJobMillis();
    Transport shrinking = new ShrinkingTransport(transport, random, cluster.configuration);
    Executor planningThreads = createThreads(info.getCoreCount(), jobMillis);
    Executor workers = createThreads(info.getCoreCount(), jobMillis, () -> areWorkersStalled);
    Executor expressWorkers =
        createThreads(info.getCoreCount(), jobMillis, () -> areWorkersStalled);
    executor =
        new QueryExecutor(
            new ExecutorContext(
                info,
                process,
                shrinking,
                job -> workers.execute(() -> runJob(job)),
                job -> expressWorkers.execute(() -> runJob(job)),
                random,
                spillDirectory,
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
    uploader = new TileUploader(blobs.getContext(), RELAY_BYTES);
    downloader = new ResultDownloader(blobs, id, RELAY_BYTES);
    storageProbe = new StorageProbe(transport, process);
    bandwidthProbe = new BandwidthProbe(transport, process);
    new HeartbeatSender(
            leader,
            new NodeLineage(),
            process,
            this::createHeartbeat,
            response -> {
              response.getEndedQueryIdsList().forEach(executor::endQuery);
              storageProbe.probeIfDue(response.getStorageProbeAddressesList());
              bandwidthProbe.probeIfDue(response.getStorageProbeAddressesList());
            })
        .start();
  }

  private HeartbeatRequest createHeartbeat() {
    checkMemory();
    return blobs
        .createHeartbeat(info)
        .addAllReservations(executor.getReservations())
        .setPlanUsage(drivers.getPlanUsage())
        .setSpeed(executor.getSpeed())
        .setIsStorageUnreachable(storageProbe.isStorageUnreachable())
        .setIsStorageLinkSlow(bandwidthProbe.isLinkSlow())
        .build();
  }

  private void runJob(Runnable job) {
    job.run();
    checkMemory();
    if (!cluster.paths.contains(RecoveryPath.STATE_SPILLED) && !listSpillFiles().isEmpty()) {
      cluster.paths.add(RecoveryPath.STATE_SPILLED);
    }
  }

  private void checkLimit(String use, long bytes, long limitBytes) {
    if (bytes < 0 || bytes > limitBytes) {
      cluster.reportFailure(
          "P5: %s take %d bytes on %s, and the limit is %d".formatted(use, bytes, id, limitBytes));
    }
  }
}
