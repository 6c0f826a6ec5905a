package io.kelvin.storage;

import io.kelvin.cluster.HeartbeatSender;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Probes a storage node's disk. While reads fail or hang, it suspends the heartbeats, so that the
 * leader counts the node as dead. While only writes, listings or reads of tiles do, the heartbeats
 * report a disk fault: the node serves its tiles, which can be last copies, but the leader copies
 * them elsewhere. A write probe that outlasts its interval only makes the leader prefer other nodes
 * for new replicas; after two intervals in which no blob is stored either, uploads leave the node.
 */
public final class DiskMonitor {
  /** One thread per probe, so that a hung one does not delay the other. */
  public static final int THREAD_COUNT = 2;

  private static final Logger LOG = LoggerFactory.getLogger(DiskMonitor.class);
  private static final long INTERVAL_MILLIS = 2_000;
  private static final long MAX_WRITE_STALL_MILLIS = 2 * INTERVAL_MILLIS;
  private static final int MAX_FAILURE_COUNT = 3;
  private static final long PROBE_TIMEOUT_MILLIS = 60_000;

  private final BlobService blobs;
  private final BlobContext context;
  private final Executor executor;
  private final List<Probe> probes;
  private final Probe writeProbe;
  private long receivedBlobCount;
  private long writeStallMillis;

  /** Creates a monitor whose {@code executor} has {@link #THREAD_COUNT} threads of its own. */
  public DiskMonitor(BlobService blobs, Executor executor, HeartbeatSender heartbeats) {
    this.blobs = blobs;
    this.executor = executor;
    context = blobs.getContext();
    writeProbe =
        new Probe(
            "probe of writes, listings and tile reads",
            "this node's tiles do not count as replicas",
            context.store()::probeWritesAndListings,
            blobs::setDiskFault);
    Probe readProbe =
        new Probe(
            "read probe",
            "heartbeats are suspended",
            context.store()::probeReads,
            heartbeats::setSuspended);
    probes = List.of(readProbe, writeProbe);
  }

  private DiskMonitor(BlobService blobs, Executor executor) {
    this.blobs = blobs;
    this.executor = executor;
    context = blobs.getContext();
    writeProbe =
        new Probe(
            "write probe",
            "uploads through this node fail",
            context.store()::probeBufferedWrites,
            _ -> {});
    probes = List.of(writeProbe);
  }

  /**
   * Creates a monitor that only detects slow and hung writes, on one thread of its own. A compute
   * node needs no fsync, and an operation that fails there is repeated on another node.
   */
  public static DiskMonitor createForComputeNode(BlobService blobs, Executor executor) {
    return new DiskMonitor(blobs, executor);
  }

  public void start() {
    context.loop().schedule(INTERVAL_MILLIS, this::checkProbes);
  }

  private void checkProbes() {
    context.loop().schedule(INTERVAL_MILLIS, this::checkProbes);
    probes.forEach(Probe::checkOutcome);
    blobs.setDiskSlow(writeProbe.attemptAgeMillis > 0);
    long blobCount = blobs.getReceivedBlobCount();
    boolean isStalled = writeProbe.attemptAgeMillis > 0 && blobCount == receivedBlobCount;
    receivedBlobCount = blobCount;
    writeStallMillis = isStalled ? writeStallMillis + INTERVAL_MILLIS : 0;
    blobs.setWritesHung(writeStallMillis >= MAX_WRITE_STALL_MILLIS);
  }

  /** An operation that is repeated at each interval, unless it is still running. */
  private final class Probe {
    private final String name;
    private final String failureEffect;
    private final Runnable operation;
    private final Consumer<Boolean> failureListener;
    private CompletableFuture<Void> attempt = CompletableFuture.completedFuture(null);

    /** Advances by intervals, so that a pause of the process does not count as a hung disk. */
    private long attemptAgeMillis;

    private int failureCount;
    private boolean hasFailed;

    Probe(
        String name, String failureEffect, Runnable operation, Consumer<Boolean> failureListener) {
      this.name = name;
      this.failureEffect = failureEffect;
      this.operation = operation;
      this.failureListener = failureListener;
    }

    void checkOutcome() {
      if (!attempt.isDone()) {
        attemptAgeMillis += INTERVAL_MILLIS;
        if (attemptAgeMillis >= PROBE_TIMEOUT_MILLIS) {
          recordFailure("it has not ended within " + PROBE_TIMEOUT_MILLIS + " ms");
        }
        return;
      }
      KelvinException error =
          attempt.isCompletedExceptionally() ? KelvinException.from(attempt.exceptionNow()) : null;
      if (error == null || error.getCode() == ErrorCode.DISK_FULL) {
        recordSuccess();
      } else if (++failureCount >= MAX_FAILURE_COUNT) {
        recordFailure(String.valueOf(error.getMessage()));
      }
      attemptAgeMillis = 0;
      attempt = CompletableFuture.runAsync(operation, executor);
    }

    private void recordFailure(String reason) {
      if (!hasFailed) {
        LOG.error("the disk's {} fails, so {}: {}", name, failureEffect, reason);
        hasFailed = true;
        failureListener.accept(true);
      }
    }

    private void recordSuccess() {
      failureCount = 0;
      if (hasFailed) {
        LOG.info("the disk's {} succeeds again", name);
        hasFailed = false;
        failureListener.accept(false);
      }
    }
  }
}
