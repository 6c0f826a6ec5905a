package io.kelvin.coordinator.compaction;

import io.kelvin.coordinator.term.CatalogCapacity;
import io.kelvin.coordinator.term.CompactionOptions;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.Backoff;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.FileLayout;
import io.kelvin.protocol.proto.TileRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compacts one dataset in passes. A pass scans the catalog and runs the batches that are due; the
 * next one starts after all of them have ended, so no file is in two batches.
 */
final class DatasetCompactor {
  private static final Logger LOG = LoggerFactory.getLogger(DatasetCompactor.class);
  private static final int MAX_RUNNING_BATCH_COUNT = 8;

  /** A request fails after this many passes in a row have failed. */
  private static final int MAX_FAILURE_COUNT = 7;

  /** Bounds the work on a failure that no file causes. One file takes up to 14 bisections. */
  private static final int MAX_BISECTION_COUNT = 32;

  private static final Backoff BACKOFF = new Backoff(500, 600_000);
  private static final long FULL_DISK_DELAY_MILLIS = 2_000;
  private static final int SCANS_PER_QUIET_TIME = 4;
  private static final int FIRST_SCAN_DELAY_DIVISOR = 15;

  /** A request to compact the tiles up to {@code maxVersion}. */
  private record Request(long maxVersion, CompletableFuture<Void> completion) {}

  private final CompactionContext context;
  private final LeaderTerm term;
  private final String dataset;
  private final Deque<List<InputFile>> pendingBatches = new ArrayDeque<>();
  private final List<BatchRun> runningBatches = new ArrayList<>();
  private final Set<Long> unreadableBlobIds = new HashSet<>();
  private final Map<Long, FileScan.OversizedFile> oversizedFiles = new HashMap<>();

  /** The files whose batch has failed although it had no other file. */
  private final Set<Long> failingBlobIds = new HashSet<>();

  /** The failed batches that have been halved since this pass began or a batch succeeded. */
  private int bisectionCount;

  private @Nullable Request request;
  private @Nullable String waitingReason;
  private boolean isScanning;
  private boolean hasPassFailed;
  private int failureCount;
  private long nextScanMillis;
  private long nextUrgentScanMillis = Long.MIN_VALUE;
  private int rebuildCount;
  private long nextRebuildMillis = Long.MIN_VALUE;

  /** Halves after a batch that was too large for a compute node's disk, and recovers slowly. */
  private double maxBatchBytes = Double.POSITIVE_INFINITY;

  DatasetCompactor(CompactionContext context, String dataset) {
    this.context = context;
    term = context.term();
    this.dataset = dataset;
    // The running time continues across elections, which therefore cannot postpone every scan.
    long intervalMillis = Math.max(1, context.getOptions().quietMillis() / SCANS_PER_QUIET_TIME);
    long remainingMillis = intervalMillis - term.getRunningTimeMillis() % intervalMillis;
    // After an election or a restart, repair and the resumed queries go first.
    nextScanMillis =
        term.getMillis() + Math.max(remainingMillis, intervalMillis / FIRST_SCAN_DELAY_DIVISOR);
  }

  /** Completes once no file up to {@code maxVersion} needs compaction. Requests are merged. */
  CompletableFuture<Void> requestCompaction(long maxVersion) {
    if (request == null) {
      request = new Request(maxVersion, new CompletableFuture<>());
      failureCount = 0;
      nextScanMillis = Long.MIN_VALUE;
      waitingReason = null;
    } else if (maxVersion > request.maxVersion()) {
      request = new Request(maxVersion, request.completion());
    }
    return request.completion();
  }

  boolean isIdle() {
    return request == null
        && !isPassRunning()
        && !term.getCatalog().hasFilesRetiredBy(dataset, Long.MAX_VALUE);
  }

  /**
   * Builds lost segments again from the unreleased inputs of their swaps. This precedes the pending
   * batches and ignores the space budget, since both can be waiting for the release of those
   * inputs.
   */
  void rebuildLostSegments() {
    if (isScanning || !runningBatches.isEmpty() || term.getMillis() < nextRebuildMillis) {
      return;
    }
    Optional<SwapHealth.Rebuild> rebuild =
        new SwapHealth(term, context.replicaSets(), dataset).findRebuild();
    if (rebuild.isPresent()) {
      List<InputFile> sources =
          rebuild.get().sourceBlobIds().stream()
              .map(blobId -> InputFile.findFile(term.getCatalog(), blobId))
              .toList();
      LOG.warn(
          "a new segment of dataset {} has no live replica; compacting its {} inputs again",
          dataset,
          sources.size());
      pendingBatches.clear();
      hasPassFailed = false;
      nextRebuildMillis =
          term.getMillis() + BACKOFF.getDelayMillis(++rebuildCount, term.getRandom());
      startBatch(new BatchRun(context, dataset, sources, rebuild.get().replacedBlobIds()));
    }
  }

  /**
   * Fails the pass if it waits for the space that a lost segment of {@code damagedDataset} holds.
   */
  void failWaitingPass(String damagedDataset) {
    if (runningBatches.isEmpty() && !pendingBatches.isEmpty() && waitingReason != null) {
      pendingBatches.clear();
      failPass(
          new KelvinException(
              ErrorCode.DATA_UNAVAILABLE,
              "a new segment of dataset %s and one of its inputs have no readable replica, and its other inputs hold the space of compaction; start their nodes, or ingest or delete its tiles"
                  .formatted(damagedDataset)));
    }
  }

  /** Starts what can start now. */
  void advance() {
    while (!pendingBatches.isEmpty() && runningBatches.size() < MAX_RUNNING_BATCH_COUNT) {
      waitingReason = context.space().findObstacle(pendingBatches.getFirst()).orElse(null);
      if (waitingReason == null) {
        if (!context.memory().canStartBatch(pendingBatches.getFirst())) {
          return;
        }
        startBatch(new BatchRun(context, dataset, pendingBatches.removeFirst(), Set.of()));
      } else if (context.space().exceedsFreeSpace(pendingBatches.getFirst())) {
        pendingBatches.clear();
        nextScanMillis = term.getMillis() + FULL_DISK_DELAY_MILLIS;
      } else {
        return;
      }
    }
    if (!isPassRunning()
        && (term.getMillis() >= nextScanMillis || isRewriteUrgent())
        && (request != null || context.getOptions().isBackground())) {
      startPass();
    }
  }

  CompactionStatus getStatus(boolean isFinished, @Nullable KelvinException error) {
    FileLayout layout = term.getCatalog().getFileLayout(dataset);
    long rewrittenBytes =
        Stream.concat(pendingBatches.stream(), runningBatches.stream().map(BatchRun::getFiles))
            .flatMap(List::stream)
            .filter(InputFile::isSegment)
            .mapToLong(InputFile::length)
            .sum();
    long finishedBytes = runningBatches.stream().mapToLong(BatchRun::getFinishedBytes).sum();
    String reason =
        runningBatches.isEmpty() ? waitingReason : context.slots().findObstacle().orElse(null);
    return new CompactionStatus(
        isFinished,
        Math.max(0, layout.getUncompactedBytes() + rewrittenBytes - finishedBytes),
        layout.getUncompactedTileCount(),
        layout.getSegmentCount(),
        isFinished ? null : reason,
        error);
  }

  /** Uploads are refused, or soon will be, while segments hold the space of purged tiles. */
  private boolean isRewriteUrgent() {
    return failureCount == 0
        && term.getMillis() >= nextUrgentScanMillis
        && term.getCatalog().getFileLayout(dataset).getStaleSegmentCount() > 0
        && context.space().isShortOfSpace();
  }

  private boolean isPassRunning() {
    return isScanning || !pendingBatches.isEmpty() || !runningBatches.isEmpty();
  }

  private void delayNextScan() {
    nextScanMillis = term.getMillis() + context.getOptions().quietMillis() / SCANS_PER_QUIET_TIME;
  }

  private void startPass() {
    isScanning = true;
    nextUrgentScanMillis = term.getMillis() + FULL_DISK_DELAY_MILLIS;
    hasPassFailed = false;
    bisectionCount = 0;
    failingBlobIds.removeIf(blobId -> term.getCatalog().findTile(blobId).isEmpty());
    Request served = request;
    long maxVersion = served == null ? Long.MAX_VALUE : served.maxVersion();
    long maxMemoryBytes = context.slots().getMaxMemoryBytes();
    oversizedFiles.values().removeIf(file -> file.maxMemoryBytes() < maxMemoryBytes);
    FileScan scan = new FileScan(context, dataset, maxVersion, unreadableBlobIds, oversizedFiles);
    context
        .rollbackCheck()
        .awaitClearance(ErrorCode.UNAVAILABLE)
        .thenCompose(_ -> scan.listFiles())
        .thenAccept(files -> queueBatches(chooseSeparateBatches(served, files)))
        .whenComplete(
            (_, failure) -> {
              isScanning = false;
              if (failure != null) {
                failPass(KelvinException.from(failure));
              } else if (pendingBatches.isEmpty()) {
                finishPasses(served, scan);
              } else {
                advance();
              }
            });
  }

  private void queueBatches(List<List<InputFile>> batches) {
    // A reduced limit applies to few batches, since small segments stay small.
    boolean isReduced = maxBatchBytes < context.space().getMaxBatchBytes();
    batches.stream()
        .limit(isReduced ? MAX_RUNNING_BATCH_COUNT : Long.MAX_VALUE)
        .forEach(pendingBatches::add);
  }

  /** Files that have failed come last, and share no batch with the others. */
  private List<List<InputFile>> chooseSeparateBatches(
      @Nullable Request served, List<InputFile> files) {
    if (files.isEmpty()) {
      return List.of();
    }
    context.memory().updateLimit(CatalogCapacity.measure(term).usedBytes());
    List<InputFile> failingFiles = new ArrayList<>();
    List<InputFile> otherFiles = new ArrayList<>();
    files.forEach(
        file -> (failingBlobIds.contains(file.blobId()) ? failingFiles : otherFiles).add(file));
    List<List<InputFile>> batches = new ArrayList<>(chooseBatches(served, otherFiles));
    if (!failingFiles.isEmpty()) {
      batches.addAll(chooseBatches(served, failingFiles));
    }
    return batches;
  }

  private List<List<InputFile>> chooseBatches(@Nullable Request served, List<InputFile> files) {
    BatchChooser chooser = createChooser(served);
    List<InputFile> urgentFiles = context.space().selectUrgentRewrites(files);
    return urgentFiles.isEmpty()
        ? chooser.chooseBatches(files)
        : new BatchChooser(
                chooser.periodMillis(),
                chooser.maxBatchBytes(),
                chooser.memory(),
                Long.MAX_VALUE,
                Long.MAX_VALUE)
            .chooseBatches(urgentFiles);
  }

  private BatchChooser createChooser(@Nullable Request served) {
    CompactionOptions options = context.getOptions();
    VersionClock versions = context.versions();
    return new BatchChooser(
        options.periodMillis(),
        Math.clamp((long) maxBatchBytes, 1, context.space().getMaxBatchBytes()),
        context.memory(),
        served == null ? versions.getVersionOfAge(options.quietMillis()) : served.maxVersion(),
        served == null ? versions.getVersionOfAge(options.maxDelayMillis()) : served.maxVersion());
  }

  /** Follows a scan that has found no batch. */
  private void finishPasses(@Nullable Request served, FileScan scan) {
    unreadableBlobIds.clear();
    Optional<String> skippedFiles = scan.describeSkippedFiles();
    if (skippedFiles.isPresent()) {
      failPass(new KelvinException(ErrorCode.DATA_UNAVAILABLE, skippedFiles.get()));
      return;
    }
    failureCount = 0;
    waitingReason = null;
    Request current = request;
    if (current == null || current.equals(served)) {
      delayNextScan();
      request = null;
      if (current != null) {
        scan.describeOversizedFiles()
            .ifPresentOrElse(
                message ->
                    current
                        .completion()
                        .completeExceptionally(new KelvinException(ErrorCode.TOO_LARGE, message)),
                () -> current.completion().complete(null));
      }
    }
  }

  /** Continues an earlier leader's batch, and after it the pass that this was a part of. */
  void resumeBatch(BatchRun batch) {
    LOG.info("resuming the compaction of {} files of dataset {}", batch.getFiles().size(), dataset);
    nextScanMillis = Long.MIN_VALUE;
    watchBatch(batch, batch.resume());
  }

  private void startBatch(BatchRun batch) {
    watchBatch(batch, batch.run());
  }

  private void watchBatch(BatchRun batch, CompletableFuture<Void> completion) {
    runningBatches.add(batch);
    context.memory().reserveHeap(batch.getFiles());
    long startMillis = term.getMillis();
    completion.whenCompleteAsync(
        (_, failure) -> {
          runningBatches.remove(batch);
          context.memory().releaseHeap(batch.getFiles());
          if (term.hasEnded()) {
            return;
          }
          if (failure == null) {
            LOG.info(
                "compacted {} files of dataset {} with {} bytes in {} ms",
                batch.getFiles().size(),
                dataset,
                batch.getInputBytes(),
                term.getMillis() - startMillis);
            failureCount = 0;
            rebuildCount = 0;
            bisectionCount = 0;
            maxBatchBytes *= 1.125;
          } else {
            handleBatchFailure(batch, KelvinException.from(failure));
          }
          advance();
        },
        term.getLoop());
  }

  private void handleBatchFailure(BatchRun batch, KelvinException error) {
    // The next scan leaves these out, and fails once nothing else is left.
    if (unreadableBlobIds.addAll(batch.getUnreadableBlobIds())) {
      LOG.warn("compaction of dataset {} skips files: {}", dataset, error.getMessage());
      return;
    }
    ErrorCode code = error.getCode();
    List<InputFile> files = batch.getFiles();
    boolean isDivisible = !batch.isRebuild() && !files.isEmpty();
    if (code == ErrorCode.TOO_LARGE && isDivisible) {
      if (files.size() > 1) {
        bisectBatch(files);
      } else {
        LOG.warn("compaction of dataset {} skips a file: {}", dataset, error.getMessage());
        oversizedFiles.put(
            files.getFirst().blobId(),
            new FileScan.OversizedFile(context.slots().getMaxMemoryBytes(), error.getMessage()));
      }
      return;
    }
    if (code == ErrorCode.DISK_FULL) {
      maxBatchBytes =
          Math.max(
              batch.getInputBytes() / 2.0, (double) context.getOptions().shape().getSegmentBytes());
    }
    // An error of this batch's files must not keep the other batches from ever running.
    if (code != ErrorCode.INTERNAL && code != ErrorCode.CORRUPT_DATA) {
      pendingBatches.clear();
    } else if (isDivisible && files.size() == 1) {
      failFile(files.getFirst(), error);
      return;
    } else if (isDivisible && bisectionCount++ < MAX_BISECTION_COUNT) {
      LOG.warn(
          "halving a failed batch of {} files of dataset {}: {}",
          files.size(),
          dataset,
          error.getMessage());
      bisectBatch(files);
      return;
    }
    failPass(error);
  }

  /** Isolates a file that fails its batch, and leaves the others in a few large batches. */
  private void bisectBatch(List<InputFile> files) {
    pendingBatches.addFirst(files.subList(files.size() / 2, files.size()));
    pendingBatches.addFirst(files.subList(0, files.size() / 2));
  }

  private void failFile(InputFile file, KelvinException error) {
    failingBlobIds.add(file.blobId());
    String tileId =
        term.getCatalog()
            .findTile(file.blobId())
            .map(TileRecord::getTileId)
            .orElse("a purged file");
    failPass(
        new KelvinException(
            error.getCode(),
            "%s cannot be compacted: %s".formatted(Json.describe(tileId), error.getMessage()),
            error));
  }

  private void failPass(KelvinException error) {
    if (hasPassFailed || term.hasEnded()) {
      return;
    }
    LOG.warn(
        "compaction of dataset {} failed: {}",
        dataset,
        error.getMessage(),
        error.getCode() == ErrorCode.INTERNAL ? error : null);
    hasPassFailed = true;
    waitingReason = "a retry follows this failure: " + error.getMessage();
    nextScanMillis = term.getMillis() + BACKOFF.getDelayMillis(++failureCount, term.getRandom());
    Request failed = request;
    if (failed != null && failureCount >= MAX_FAILURE_COUNT) {
      request = null;
      failed.completion().completeExceptionally(error);
    }
  }
}
