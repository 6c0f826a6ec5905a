package io.kelvin.storage;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.Payload;
import io.kelvin.transport.SendQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/** Runs the reads of one disk on threads of their own, as a {@link DiskScheduler} orders them. */
public final class DiskQueue {
  public static final int THREAD_COUNT = DiskScheduler.MAX_RUNNING_BATCHES;

  /** Also the delay of a refusal by a full queue, whose caller repeats the request at once. */
  private static final long CHECK_INTERVAL_MILLIS = 100;

  /** Far below the timeouts of uploads and of block repair, whatever holds the disk's threads. */
  static final long MAX_SHARE_WAIT_MILLIS = 1_000;

  private static final long MIN_BACKLOG_MILLIS = 50;

  private sealed interface Work {
    CompletableFuture<?> result();
  }

  private record Load(
      Supplier<List<BlobStore.Range>> ranges,
      boolean isMovable,
      CompletableFuture<OpenRanges> result)
      implements Work {}

  private record Job<R>(Function<DiskMeter, R> body, int writeBytes, CompletableFuture<R> result)
      implements Work {
    /** Returns what delivers the result. */
    Runnable runBody(DiskMeter meter) {
      R value = body.apply(meter);
      return () -> result.complete(value);
    }
  }

  private final BlobStore store;
  private final EventLoop loop;
  private final Executor executor;

  // Guarded by this.
  private final DiskScheduler<Work> scheduler;
  private boolean isCheckScheduled;

  /** Creates a queue whose {@code executor} has {@link #THREAD_COUNT} threads. */
  public DiskQueue(BlobStore store, EventLoop loop, Executor executor) {
    this.store = store;
    this.loop = loop;
    this.executor = executor;
    scheduler = new DiskScheduler<>(loop::getNanos);
  }

  /**
   * Loads the ranges, which {@code ranges} lists on a disk thread. They count as read-ahead until
   * they are closed. The future fails with REFUSED if the queue is full or the wait too long, and
   * with UNAVAILABLE if the disk is hung. If {@code isMovable}, it can fail with {@link
   * ReadMovedException}. Cancelling it removes the request.
   */
  CompletableFuture<OpenRanges> loadRanges(
      DiskScheduler.Demand demand, boolean isMovable, Supplier<List<BlobStore.Range>> ranges) {
    Load load = new Load(ranges, isMovable, new CompletableFuture<>());
    submitWork(demand, load);
    return load.result();
  }

  synchronized boolean hasRecentQueryRead() {
    return scheduler.hasRecentQueryRead();
  }

  synchronized boolean isBusyHardDisk() {
    return scheduler.isBusyHardDisk();
  }

  /** See {@link DiskScheduler#hasPassed}. */
  synchronized boolean hasPassed(long deadlineMillis) {
    return scheduler.hasPassed(deadlineMillis);
  }

  /** Fails the loads that {@link DiskScheduler#removeMovableRequests} chooses. */
  void moveLoads(BlobKey file, long deadlineMillis) {
    List<DiskScheduler<Work>.Request> moved;
    synchronized (this) {
      moved =
          scheduler.removeMovableRequests(
              file, deadlineMillis, work -> work instanceof Load load && load.isMovable());
    }
    moved.forEach(
        request -> request.attachment.result().completeExceptionally(new ReadMovedException()));
  }

  /** Runs {@code body}, which reads a few megabytes at most, on a disk thread. */
  <R> CompletableFuture<R> runJob(IoClass ioClass, Function<DiskMeter, R> body) {
    return submitJob(ioClass, new Job<>(body, 0, new CompletableFuture<>()));
  }

  /** Completes when a write of {@code byteCount} bytes is within the share of {@code ioClass}. */
  CompletableFuture<?> admitWrite(IoClass ioClass, int byteCount) {
    return submitJob(ioClass, new Job<>(_ -> true, byteCount, new CompletableFuture<>()));
  }

  /**
   * Completes when an access that another thread makes is within the share of {@code ioClass}, or
   * after {@link #MAX_SHARE_WAIT_MILLIS}, and at once if no query needs the disk. It never fails.
   */
  CompletableFuture<?> awaitShare(IoClass ioClass, int byteCount) {
    if (getStatus().queryBytes() == 0) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<?> admission = admitWrite(ioClass, byteCount);
    EventLoop.Timer timer = loop.schedule(MAX_SHARE_WAIT_MILLIS, () -> admission.cancel(false));
    return admission.handle(
        (_, _) -> {
          timer.cancel();
          return null;
        });
  }

  synchronized DiskScheduler.Status getStatus() {
    return scheduler.getStatus();
  }

  /** See {@link DiskScheduler#getQueryCostBytes}. */
  synchronized long getQueryCostBytes() {
    return scheduler.getQueryCostBytes();
  }

  private <R> CompletableFuture<R> submitJob(IoClass ioClass, Job<R> job) {
    submitWork(DiskScheduler.Demand.forJob(ioClass, loop.getMillis()), job);
    return job.result();
  }

  private void submitWork(DiskScheduler.Demand demand, Work work) {
    DiskScheduler<Work>.Request request;
    List<DiskScheduler<Work>.Request> excess;
    synchronized (this) {
      request = scheduler.addRequest(demand, work);
      excess = scheduler.removeExcessRequests();
    }
    work.result()
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                synchronized (this) {
                  scheduler.cancelRequest(request);
                }
              }
            });
    if (!excess.isEmpty()) {
      loop.schedule(
          CHECK_INTERVAL_MILLIS,
          () -> failRequests(excess, ErrorCode.REFUSED, "the disk queue is full"));
    }
    startBatches();
  }

  private void startBatches() {
    List<DiskScheduler<Work>.Batch> batches = new ArrayList<>();
    synchronized (this) {
      for (var batch = scheduler.startBatch(); batch != null; batch = scheduler.startBatch()) {
        batches.add(batch);
      }
      if (!isCheckScheduled && scheduler.hasWaitingRequest()) {
        isCheckScheduled = true;
        loop.schedule(CHECK_INTERVAL_MILLIS, this::checkWaitingRequests);
      }
    }
    batches.forEach(batch -> executor.execute(() -> runBatch(batch)));
  }

  /** Also notices that a client has become blocked, which frees its part of the read-ahead. */
  private void checkWaitingRequests() {
    List<DiskScheduler<Work>.Request> hung;
    List<DiskScheduler<Work>.Request> expired;
    synchronized (this) {
      isCheckScheduled = false;
      hung = scheduler.removeHungRequests();
      expired = scheduler.removeExpiredRequests();
    }
    failRequests(
        hung,
        ErrorCode.UNAVAILABLE,
        "a disk read has not ended within " + DiskScheduler.HUNG_MILLIS + " ms");
    failRequests(
        expired,
        ErrorCode.REFUSED,
        "the request waited " + SendQueue.MAX_WAIT_MILLIS + " ms in the disk queue");
    startBatches();
  }

  private void runBatch(DiskScheduler<Work>.Batch batch) {
    DiskMeter meter =
        new DiskMeter() {
          @Override
          public void recordRead(int byteCount, boolean isSeek) {
            synchronized (DiskQueue.this) {
              scheduler.recordRead(batch, byteCount, isSeek);
            }
          }

          @Override
          public boolean hasBacklog() {
            return getStatus().backlogMillis() >= MIN_BACKLOG_MILLIS;
          }
        };
    Runnable delivery;
    try {
      delivery =
          batch.requests.getFirst().attachment instanceof Job<?> job
              ? runJobBody(batch, job, meter)
              : loadBatch(batch, meter);
    } catch (RuntimeException | Error failure) {
      delivery =
          () -> {
            batch.requests.forEach(this::releaseRequest);
            batch.requests.forEach(
                request -> request.attachment.result().completeExceptionally(failure));
          };
    }
    synchronized (this) {
      scheduler.finishBatch(batch);
    }
    startBatches();
    delivery.run();
  }

  private Runnable runJobBody(DiskScheduler<Work>.Batch batch, Job<?> job, DiskMeter meter) {
    synchronized (this) {
      scheduler.recordTransfer(batch, job.writeBytes(), false);
    }
    return job.runBody(meter);
  }

  /** Returns what delivers the results. */
  private Runnable loadBatch(DiskScheduler<Work>.Batch batch, DiskMeter meter) {
    List<Load> loads = batch.requests.stream().map(request -> (Load) request.attachment).toList();
    List<OpenRanges> results =
        store.load(loads.stream().map(load -> load.ranges().get()).toList(), meter);
    return () -> {
      for (int index = 0; index < loads.size(); index++) {
        OpenRanges loaded = new LoadedRanges(results.get(index), batch.requests.get(index));
        if (!loads.get(index).result().complete(loaded)) {
          loaded.close();
        }
      }
    };
  }

  private void releaseRequest(DiskScheduler<Work>.Request request) {
    synchronized (this) {
      scheduler.releaseRequest(request);
    }
    startBatches();
  }

  private static void failRequests(
      List<DiskScheduler<Work>.Request> requests, ErrorCode code, String message) {
    for (DiskScheduler<Work>.Request request : requests) {
      request.attachment.result().completeExceptionally(new KelvinException(code, message));
    }
  }

  /** Ranges that hold a part of the read-ahead until they are closed. */
  private final class LoadedRanges implements OpenRanges {
    private final OpenRanges ranges;
    private final DiskScheduler<Work>.Request request;

    LoadedRanges(OpenRanges ranges, DiskScheduler<Work>.Request request) {
      this.ranges = ranges;
      this.request = request;
    }

    @Override
    public Payload read(int startIndex, int endIndex, IntConsumer onMissing) {
      return ranges.read(startIndex, endIndex, onMissing);
    }

    @Override
    public boolean isCached() {
      return ranges.isCached();
    }

    @Override
    public void close() {
      ranges.close();
      releaseRequest(request);
    }
  }
}
