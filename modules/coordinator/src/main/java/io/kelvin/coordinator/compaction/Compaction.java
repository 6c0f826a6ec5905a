package io.kelvin.coordinator.compaction;

import io.kelvin.catalog.Catalog;
import io.kelvin.coordinator.admission.Admission;
import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.RollbackCheck;
import io.kelvin.coordinator.replication.Replication;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.FileLayout;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The compactions of one term. A new leader first resumes the batches that the catalog records. */
public final class Compaction {
  private static final long TICK_MILLIS = 100;
  private static final long REBUILD_INTERVAL_MILLIS = 1_000;

  /** A finished request waits this long for the release of its inputs, which queries can delay. */
  private static final long MAX_RELEASE_WAIT_MILLIS = 3_000;

  private final LeaderTerm term;
  private final CompactionContext context;
  private final Map<String, DatasetCompactor> compactorsByDataset = new TreeMap<>();

  /** No pass starts before all of these run, since it could choose their files again. */
  private final Deque<BatchRecord> earlierBatches = new ArrayDeque<>();

  private boolean isResuming;

  public Compaction(
      LeaderTerm term,
      Membership membership,
      Admission admission,
      Replication replication,
      RollbackCheck rollbackCheck) {
    this.term = term;
    context =
        new CompactionContext(
            term,
            rollbackCheck,
            replication.getReplicaSets(),
            replication.getSegmentPlacement(),
            new TaskSlots(term, membership, admission),
            new SpaceBudget(term, replication.getSegmentPlacement()),
            new BatchMemory(
                term.getOptions().getMemory(),
                term.getOptions().compaction().shape().getSegmentBytes()),
            new VersionClock(term));
    earlierBatches.addAll(BatchRecord.listRecords(term));
    earlierBatches.forEach(batch -> context.placement().holdCompactionId(batch.getCompactionId()));
    replication.setUndoListener(
        (dataset, swapVersion) ->
            term.logFailure(
                getCompactor(dataset).requestCompaction(swapVersion),
                "compacting the inputs of a lost segment of dataset " + dataset));
    term.schedulePeriodic(TICK_MILLIS, this::advanceCompactors);
    term.schedulePeriodic(REBUILD_INTERVAL_MILLIS, this::rebuildLostSegments);
  }

  /**
   * Starts or joins the compaction of the dataset's tiles up to {@code maxVersion}, and returns its
   * status once it has ended, or after {@code waitMillis}.
   */
  public CompletableFuture<CompactionStatus> awaitCompaction(
      String dataset, long maxVersion, long waitMillis) {
    Optional<String> obstacle = findObstacle();
    if (obstacle.isPresent()) {
      return term.rejectIfLeader(new KelvinException(ErrorCode.REFUSED, obstacle.get()));
    }
    DatasetCompactor compactor = getCompactor(dataset);
    CompletableFuture<CompactionStatus> status = new CompletableFuture<>();
    compactor
        .requestCompaction(maxVersion)
        .whenComplete(
            (_, failure) -> {
              KelvinException error = failure == null ? null : KelvinException.from(failure);
              status.complete(compactor.getStatus(true, error));
            });
    term.getLoop().schedule(waitMillis, () -> status.complete(compactor.getStatus(false, null)));
    advanceCompactors();
    long deadlineMillis = term.getMillis() + MAX_RELEASE_WAIT_MILLIS;
    return status.thenCompose(
        result ->
            result.isFinished()
                ? awaitRelease(dataset, deadlineMillis).thenApply(_ -> result)
                : term.awaitReadBarrier().thenApply(_ -> result));
  }

  /** Returns the sums of all datasets' counts, without a version. */
  public FileLayout sumFileLayouts() {
    FileLayout.Builder sum = FileLayout.newBuilder();
    for (String dataset : term.getCatalog().getDatasetNames()) {
      FileLayout layout = term.getCatalog().getFileLayout(dataset);
      sum.setUncompactedTileCount(sum.getUncompactedTileCount() + layout.getUncompactedTileCount())
          .setUncompactedBytes(sum.getUncompactedBytes() + layout.getUncompactedBytes())
          .setSegmentCount(sum.getSegmentCount() + layout.getSegmentCount())
          .setStaleSegmentCount(sum.getStaleSegmentCount() + layout.getStaleSegmentCount())
          .setRetiredFileCount(sum.getRetiredFileCount() + layout.getRetiredFileCount());
    }
    return sum.build();
  }

  private CompletableFuture<Void> awaitRelease(String dataset, long deadlineMillis) {
    if (term.getMillis() >= deadlineMillis
        || !term.getCatalog().hasFilesRetiredBy(dataset, Long.MAX_VALUE)) {
      return term.awaitReadBarrier();
    }
    CompletableFuture<Void> delay = new CompletableFuture<>();
    term.getLoop().schedule(TICK_MILLIS, () -> delay.complete(null));
    return delay.thenCompose(_ -> awaitRelease(dataset, deadlineMillis));
  }

  private Optional<String> findObstacle() {
    Catalog catalog = term.getCatalog();
    if (catalog.getFeatureLevel() < FeatureLevels.SEGMENTS) {
      return Optional.of(
          "compaction needs feature level %d, and the cluster has %d; see max_feature_level"
              .formatted(FeatureLevels.SEGMENTS, catalog.getFeatureLevel()));
    }
    return catalog.isCollectionEnabled()
        ? Optional.empty()
        : Optional.of("compaction deletes files, so after a restore it needs enable-collection");
  }

  private DatasetCompactor getCompactor(String dataset) {
    return compactorsByDataset.computeIfAbsent(
        dataset, _ -> new DatasetCompactor(context, dataset));
  }

  private void rebuildLostSegments() {
    List<String> datasets = term.getCatalog().findDatasetsWithRetiredFiles();
    if (!datasets.isEmpty()
        && findObstacle().isEmpty()
        && context.replicaSets().hasUnreadableTiles()) {
      term.logFailure(
          context
              .rollbackCheck()
              .awaitClearance(ErrorCode.UNAVAILABLE)
              .thenRun(() -> datasets.forEach(this::handleLostSegments)),
          "rebuilding lost segments");
    }
  }

  private void handleLostSegments(String dataset) {
    // From that level on, the tiles move back to the inputs, which a request then compacts.
    if (term.getCatalog().getFeatureLevel() < FeatureLevels.TILE_MOVES) {
      getCompactor(dataset).rebuildLostSegments();
    }
    if (new SwapHealth(term, context.replicaSets(), dataset).hasUnrecoverableSegment()) {
      List.copyOf(compactorsByDataset.values())
          .forEach(compactor -> compactor.failWaitingPass(dataset));
    }
  }

  private void startResuming() {
    if (!isResuming) {
      isResuming = true;
      term.logFailure(
          context
              .rollbackCheck()
              .awaitClearance(ErrorCode.UNAVAILABLE)
              .thenRun(this::resumeNextBatch),
          "resuming compactions");
    }
  }

  /** Resumes one batch in each step of the event loop, even after one that fails. */
  private void resumeNextBatch() {
    BatchRecord batchRecord = earlierBatches.removeFirst();
    if (!earlierBatches.isEmpty()) {
      term.logFailure(term.yieldLoop().thenRun(this::resumeNextBatch), "resuming a compaction");
    }
    BatchRun batch;
    try {
      batch = BatchRun.restoreBatch(context, batchRecord);
    } catch (RuntimeException e) {
      // The collection watermark then passes the record, which removes it.
      context.placement().releaseCompactionId(batchRecord.getCompactionId());
      throw e;
    }
    getCompactor(batch.getDataset()).resumeBatch(batch);
  }

  private void advanceCompactors() {
    context.versions().sampleVersion();
    if (findObstacle().isPresent()) {
      return;
    }
    if (!earlierBatches.isEmpty()) {
      startResuming();
      return;
    }
    if (context.getOptions().isBackground()) {
      term.getCatalog().getDatasetNames().forEach(this::getCompactor);
    } else {
      compactorsByDataset.values().removeIf(DatasetCompactor::isIdle);
    }
    context.slots().assignSlots();
    List.copyOf(compactorsByDataset.values()).forEach(DatasetCompactor::advance);
  }
}
