package io.kelvin.coordinator.compaction;

import io.kelvin.coordinator.replication.SegmentPlacement;
import io.kelvin.coordinator.term.LeaderTerm;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Bounds the data that is stored twice: a batch's, from its start until its inputs are released.
 * Bytes are those of one replica.
 */
final class SpaceBudget {
  /**
   * The limit is this share of the stored bytes. It keeps their peak below 1.1 times even if the
   * segments are 2% larger than their inputs.
   */
  private static final double STORED_SHARE = 0.075;

  /** Or this share of the free bytes, up to compaction_spare_bytes. */
  private static final int SPARE_DIVISOR = 10;

  /** Ingest and repair keep the rest of the free space. */
  private static final int FREE_BYTES_DIVISOR = 2;

  /** With less space than this share of the stored bytes, batches would make poor segments. */
  private static final int MIN_BATCH_DIVISOR = 50;

  private record Swap(
      String dataset, long layoutVersion, long inputBytes, List<Long> delayedInputIds) {}

  private final LeaderTerm term;
  private final SegmentPlacement placement;
  private final List<Swap> unreleasedSwaps = new ArrayList<>();
  private long runningBytes;

  SpaceBudget(LeaderTerm term, SegmentPlacement placement) {
    this.term = term;
    this.placement = placement;
    // The size of an earlier leader's swaps is unknown.
    for (String dataset : term.getCatalog().findDatasetsWithRetiredFiles()) {
      recordSwap(
          dataset,
          term.getCatalog().getFileLayout(dataset).getVersion(),
          getLimitBytes(),
          List.of());
    }
  }

  long getMaxBatchBytes() {
    long spaceBytes = Math.max(getFreeBytes(), placement.getStoredBytes() / MIN_BATCH_DIVISOR);
    return Math.clamp(spaceBytes, 1, getLimitBytes());
  }

  /** Returns whether the free space is too small for an ordinary batch. */
  boolean isShortOfSpace() {
    return getFreeBytes() < getMaxBatchBytes();
  }

  /**
   * Returns those of {@code files} whose rewrite has to free space before anything else is
   * compacted: the emptiest segments that fit, and at least one. Returns none if there is enough
   * space.
   */
  List<InputFile> selectUrgentRewrites(List<InputFile> files) {
    List<InputFile> stale =
        files.stream()
            .filter(InputFile::hasPurgedMembers)
            .sorted(
                Comparator.comparingDouble(file -> (double) file.retainedBytes() / file.length()))
            .toList();
    long freeBytes = getFreeBytes();
    if (!isShortOfSpace() && stale.stream().allMatch(file -> file.length() <= freeBytes)) {
      return List.of();
    }
    List<InputFile> selected = new ArrayList<>();
    long selectedBytes = 0;
    for (InputFile file : stale) {
      selectedBytes += file.length();
      if (!selected.isEmpty() && selectedBytes > freeBytes) {
        break;
      }
      selected.add(file);
    }
    return selected;
  }

  /** Returns whether only more free space, or a smaller batch, lets a batch start. */
  boolean exceedsFreeSpace(List<InputFile> batch) {
    return getHeldBytes() == 0
        && InputFile.sumLengths(batch) > getFreeBytes()
        && !(InputFile.canUseReserve(batch)
            && batch.getFirst().retainedBytes() < placement.getRewriteBytes());
  }

  /** Returns why a batch cannot start now. */
  Optional<String> findObstacle(List<InputFile> batch) {
    long batchBytes = InputFile.sumLengths(batch);
    if (exceedsFreeSpace(batch)) {
      return Optional.of("too few live storage nodes have free space");
    }
    long heldBytes = getHeldBytes();
    if (heldBytes == 0
        || (heldBytes + batchBytes <= getLimitBytes()
            && runningBytes + batchBytes <= getFreeBytes())) {
      return Optional.empty();
    }
    return Optional.of(
        runningBytes > 0
            ? "another compaction is running"
            : "the previous batch's inputs are kept for running queries, the catalog's backup, a maintenance, the delay after enable-collection, or the repair or verification of its segments");
  }

  void addRunningBytes(long byteCount) {
    runningBytes += byteCount;
  }

  /** After a restore, released inputs keep their space while their deletion is delayed. */
  void recordSwap(String dataset, long layoutVersion, long inputBytes, List<Long> inputIds) {
    List<Long> delayedInputIds =
        inputIds.stream().filter(term.getCatalog()::isDeletionDelayed).toList();
    unreleasedSwaps.add(new Swap(dataset, layoutVersion, inputBytes, delayedInputIds));
  }

  private long getHeldBytes() {
    return runningBytes + getUnreleasedBytes();
  }

  private long getUnreleasedBytes() {
    unreleasedSwaps.removeIf(
        swap ->
            !term.getCatalog().hasFilesRetiredBy(swap.dataset(), swap.layoutVersion())
                && swap.delayedInputIds().stream().noneMatch(term.getCatalog()::isDeletionDelayed));
    return unreleasedSwaps.stream().mapToLong(Swap::inputBytes).sum();
  }

  private long getLimitBytes() {
    long storedShare =
        (long) (STORED_SHARE * (double) (placement.getStoredBytes() - getUnreleasedBytes()));
    long spareShare =
        Math.min(
            term.getOptions().compaction().spareBytes(), placement.getFreeBytes() / SPARE_DIVISOR);
    return Math.max(1, Math.max(storedShare, spareShare));
  }

  private long getFreeBytes() {
    return placement.getFreeBytes() / FREE_BYTES_DIVISOR;
  }
}
