package io.kelvin.client;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.result.SlicePackIndex;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Waits for one query, and downloads each slice of its result as soon as it is finished. */
public final class ResultDownloader {
  private static final long PROGRESS_INTERVAL_MILLIS = 100;
  private static final long STATUS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The key of the metadata pack among the slice indices. */
  private static final long METADATA_INDEX = -1;

  /** Receives progress on the thread that called {@link #download}. */
  @FunctionalInterface
  public interface ProgressListener {
    void onProgress(Map<String, Object> status, long downloadedBytes, long listedBytes);
  }

  /**
   * A complete result.
   *
   * @param status the final status of the query
   * @param resumedByteCount the part of {@code byteCount} that an earlier process had downloaded
   * @param successNanos the {@link System#nanoTime} at which the query was seen to have succeeded
   */
  public record Download(
      Path zarrDirectory,
      Map<String, Object> status,
      long byteCount,
      long resumedByteCount,
      long successNanos) {}

  /** The downloads under one plan. A new plan has other slices, and starts a new directory. */
  private static final class PlanDownload {
    final String planHash;
    final PackExtractor extractor;
    final @Nullable SliceJournal journal;
    final Map<Long, Future<?>> transfers = new HashMap<>();
    final Set<Long> sliceIndices = new HashSet<>();
    final AtomicLong downloadedBytes = new AtomicLong();
    final AtomicLong resumedBytes = new AtomicLong();

    /** Whether a transfer has broken off in its body since the last retry. */
    final AtomicBoolean hasInterruption = new AtomicBoolean();

    long listedBytes;

    PlanDownload(String planHash, Path directory, boolean isResumable) {
      this.planHash = planHash;
      this.extractor = new PackExtractor(directory);
      this.journal = isResumable ? new SliceJournal(directory) : null;
    }
  }

  private final RemoteQuery query;
  private final Path stagingDirectory;
  private final ProgressListener listener;
  private long successNanos;
  private final int connectionCount;
  private final SuspectHosts suspectHosts = new SuspectHosts();
  private ExecutorService workers;
  private boolean isResumable;
  private boolean hasQueryFailed;
  private int planCount;

  /** The result will be a subdirectory of {@code stagingDirectory}, which must exist. */
  public ResultDownloader(
      RemoteQuery query, Path stagingDirectory, int connectionCount, ProgressListener listener) {
    this.query = query;
    this.stagingDirectory = stagingDirectory;
    this.listener = listener;
    this.connectionCount = connectionCount;
    this.workers = createWorkers(connectionCount);
  }

  /** Returns once every file is written, or throws the error of the query. Call it once. */
  public Download download() {
    try {
      return pollUntilComplete();
    } finally {
      workers.shutdownNow();
    }
  }

  /**
   * Like {@link #download}, but keeps the intact slices that an earlier call for the same query has
   * left in the staging directory, and deletes everything else there.
   */
  public Download resumeDownload() {
    isResumable = true;
    return download();
  }

  /** Returns whether {@code failure} is an outage's and not the query's, so that it can pass. */
  public boolean isResumableAfter(Exception failure) {
    return !hasQueryFailed && failure instanceof KelvinException error && Retry.isTransient(error);
  }

  private Download pollUntilComplete() {
    PlanDownload plan = null;
    String cursor = null;
    Retry retry = query.getCoordinators().createRetry();
    long bytesAtLastFailure = -1;
    while (true) {
      Map<String, Object> status = pollSlices(cursor);
      cursor = status.get("cursor") instanceof String nextCursor ? nextCursor : null;
      boolean hasSucceeded = Json.getString(status, "state").equals("succeeded");
      if (hasSucceeded && successNanos == 0) {
        successNanos = System.nanoTime();
      }
      String planHash = Json.getString(status, "plan_hash", "");
      if (planHash.isEmpty() && !hasSucceeded) {
        listener.onProgress(status, 0, 0);
        continue;
      }
      plan = selectPlan(plan, planHash);
      startTransfers(plan, status, retry.getAttemptTimeoutMillis());
      KelvinException failure = collectFailure(plan, status, hasSucceeded);
      if (failure == null && hasSucceeded) {
        long sliceCount = Json.getLong(status, "slice_count");
        if (plan.sliceIndices.size() == sliceCount) {
          return new Download(
              plan.extractor.getRoot(),
              status,
              plan.listedBytes,
              plan.resumedBytes.get(),
              successNanos);
        }
        failure =
            new KelvinException(
                ErrorCode.INTERNAL,
                "expected "
                    + sliceCount
                    + " slices, but "
                    + plan.sliceIndices.size()
                    + " are listed");
      }
      if (failure != null) {
        // The deadline counts from the last progress, so that a long download survives many faults.
        if (plan.downloadedBytes.get() != bytesAtLastFailure || isRecomputing(status)) {
          bytesAtLastFailure = plan.downloadedBytes.get();
          retry = query.getCoordinators().createRetry();
        }
        if (plan.hasInterruption.getAndSet(false)) {
          retry.recordInterruption();
        }
        if (!hasSucceeded) {
          // The coordinator decides how long an active query waits for its compute nodes.
          retry.deferDeadline();
        }
        try {
          retry.awaitNextAttempt(failure);
        } catch (KelvinException timeout) {
          // The status precedes the failed attempt, which may have started a recomputation.
          if (timeout.getCode() == ErrorCode.CANCELLED || !isRecomputing(pollSlices(null))) {
            throw timeout;
          }
          retry = query.getCoordinators().createRetry();
        }
        cursor = null; // lists every slice again, with fresh URLs
      }
    }
  }

  /** Throws if the query has failed or was cancelled. */
  private Map<String, Object> pollSlices(@Nullable String cursor) {
    Map<String, Object> status = query.pollSlices(cursor);
    String state = Json.getString(status, "state");
    hasQueryFailed = state.equals("failed");
    return switch (state) {
      case "failed" -> throw HttpReply.toException(Json.getObject(status, "error"));
      case "cancelled" ->
          throw new KelvinException(
              ErrorCode.CANCELLED, "query " + query.getId() + " was cancelled");
      default -> status;
    };
  }

  private static boolean isRecomputing(Map<String, Object> status) {
    return Boolean.TRUE.equals(status.get("is_recomputing"));
  }

  private PlanDownload selectPlan(@Nullable PlanDownload plan, String planHash) {
    if (plan != null && plan.planHash.equals(planHash)) {
      return plan;
    }
    if (plan != null) {
      plan.transfers.values().forEach(transfer -> transfer.cancel(true));
    }
    if (!isResumable) {
      return new PlanDownload(planHash, stagingDirectory.resolve("plan-" + planCount++), false);
    }
    if (plan != null) {
      restartWorkers(); // a transfer of the earlier plan must not add files during the cleanup
    }
    String identity = SliceJournal.FORMAT_VERSION + " " + query.getId() + " " + planHash;
    String name = "plan-" + UUID.nameUUIDFromBytes(identity.getBytes(StandardCharsets.UTF_8));
    return new PlanDownload(planHash, stagingDirectory.resolve(name), true);
  }

  private void restartWorkers() {
    workers.close();
    workers = createWorkers(connectionCount);
  }

  private static ExecutorService createWorkers(int threadCount) {
    return Executors.newFixedThreadPool(threadCount, Thread.ofPlatform().daemon().factory());
  }

  private void startTransfers(PlanDownload plan, Map<String, Object> status, int timeoutMillis) {
    if (!plan.transfers.containsKey(METADATA_INDEX)) {
      plan.transfers.put(METADATA_INDEX, workers.submit(() -> downloadMetadata(plan)));
    }
    for (Object element : Json.getList(status, "slices")) {
      Map<String, Object> slice = Json.asObject(element, "slices");
      long index = Json.getLong(slice, "slice");
      long length = Json.getLong(slice, "length");
      if (plan.sliceIndices.add(index)) {
        plan.listedBytes += length;
      }
      if (!plan.transfers.containsKey(index)) {
        List<String> urls = new ArrayList<>();
        for (Object url : Json.getList(slice, "urls")) {
          urls.add(Json.asString(url, "urls"));
        }
        plan.transfers.put(
            index, workers.submit(() -> downloadSlice(plan, index, urls, length, timeoutMillis)));
      }
    }
  }

  /** Forgets the transfers that failed, so that they start again, and returns one failure. */
  private @Nullable KelvinException collectFailure(
      PlanDownload plan, Map<String, Object> status, boolean shouldWait) {
    listener.onProgress(status, plan.downloadedBytes.get(), plan.listedBytes);
    KelvinException failure = null;
    Map<String, Object> latestStatus = status;
    long statusNanos = System.nanoTime();
    for (var transfers = plan.transfers.values().iterator(); transfers.hasNext(); ) {
      Future<?> transfer = transfers.next();
      try {
        while ((shouldWait || transfer.isDone()) && !awaitTransfer(transfer)) {
          // A transfer can wait minutes for a recomputation, whose reason is only in the status.
          if (System.nanoTime() - statusNanos > STATUS_INTERVAL_NANOS) {
            latestStatus = query.tryGetStatus().orElse(latestStatus);
            statusNanos = System.nanoTime();
          }
          listener.onProgress(latestStatus, plan.downloadedBytes.get(), plan.listedBytes);
        }
      } catch (ExecutionException transferFailure) {
        if (transferFailure.getCause() instanceof UncheckedIOException writeFailure) {
          throw writeFailure;
        }
        transfers.remove();
        failure = KelvinException.from(transferFailure);
        if (failure.getCode() == ErrorCode.DATA_UNAVAILABLE) {
          throw failure;
        }
      }
    }
    return failure;
  }

  private static boolean awaitTransfer(Future<?> transfer) throws ExecutionException {
    try {
      transfer.get(PROGRESS_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
      return true;
    } catch (TimeoutException stillRunning) {
      return false;
    } catch (InterruptedException interruption) {
      throw Retry.toException(interruption);
    }
  }

  private void downloadMetadata(PlanDownload plan) {
    try {
      plan.extractor.extractPack(new ByteArrayInputStream(query.fetchMetadata(plan.planHash)));
    } catch (IOException failure) {
      throw new KelvinException(ErrorCode.CORRUPT_DATA, "result metadata: " + failure, failure);
    }
  }

  private void downloadSlice(
      PlanDownload plan, long index, List<String> urls, long length, int timeoutMillis) {
    if (plan.journal != null && plan.journal.verifySlice(index)) {
      plan.resumedBytes.addAndGet(length);
      plan.downloadedBytes.addAndGet(length);
      return;
    }
    var failure = new KelvinException(ErrorCode.UNAVAILABLE, "no compute node is live");
    for (String url : suspectHosts.filterUrls(urls)) {
      boolean hasReply = false;
      try (InputStream pack =
          query.getCoordinators().createCall("GET", url, timeoutMillis).send(null)) {
        hasReply = true;
        List<SlicePackIndex.Entry> entries = plan.extractor.extractPack(pack);
        if (plan.journal != null) {
          plan.journal.appendSlice(index, entries);
        }
        plan.downloadedBytes.addAndGet(length);
        return;
      } catch (IOException networkFailure) {
        plan.hasInterruption.compareAndSet(false, hasReply);
        failure = Retry.toException(url, networkFailure);
      } catch (KelvinException errorReply) {
        failure = errorReply;
        if (failure.getCode() == ErrorCode.DATA_UNAVAILABLE) {
          break; // the slice is lost, and could not be recomputed
        }
      }
      suspectHosts.addFailure(url);
    }
    throw new KelvinException(
        failure.getCode(), "cannot download slice " + index + ": " + failure.getMessage(), failure);
  }
}
