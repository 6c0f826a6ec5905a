package io.kelvin.catalog;

import io.kelvin.protocol.proto.EnableCollection;
import io.kelvin.protocol.proto.Lineage;
import io.kelvin.protocol.proto.ReserveBlobRange;
import io.kelvin.protocol.proto.StoredCatalog;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.LongStream;

/**
 * The reservation of tile blob ids, the watermark below which none can commit, and the generations
 * that the reservations start. No clock takes part: each range starts at a random distance, so that
 * it shares no id with another cluster, a generation that a restore has replaced, or a copy of a
 * disk.
 */
final class BlobIds {
  /** The ids of a ReserveBlobIds entry are at least its time shifted by this much. */
  private static final int TIME_SHIFT = 20;

  /** The number of ids that a ReserveBlobIds entry reserves. */
  static final long TIMED_RANGE_LENGTH = 1L << 32;

  /** Keeps copies of one catalog apart, and leaves room for about 10 million reservations. */
  private static final int RANGE_OFFSET_BITS = 40;

  /**
   * A new cluster starts below 2^59, and so below the ids that earlier releases took from clocks.
   */
  private static final int CLUSTER_OFFSET_BITS = 59;

  /** Leaves room for about 800 restores, each of a backup that was taken after the last. */
  private static final int RESTORE_OFFSET_BITS = 54;

  private final List<Long> generationIds = new ArrayList<>();

  /** The ids that no other catalog can have committed. */
  private final IdRanges ownIds = new IdRanges();

  private boolean isGenerationEnded;
  private long nextId;
  private long watermark;
  private final NavigableSet<Long> releasedIds = new TreeSet<>();
  private boolean isCollectionDisabled;
  private int lastConfirmedNodeNumber;

  /** A confirmation covers no id that another copy of the catalog reserves after it. */
  private long confirmedEndId;

  /**
   * The segments that were adopted after a confirmation, with tiles that the backup lacks. They
   * need another one on whichever node they are, and also once the catalog has forgotten them.
   */
  private final NavigableSet<Long> unconfirmedSegmentIds = new TreeSet<>();

  private final List<Catalog.Allocation> allocations = new ArrayList<>();

  long reserveRange(ReserveBlobRange command, long runningTimeMillis) {
    long start = LongStream.of(1, command.getMinBlobId(), nextId, watermark).max().orElse(1);
    int offsetBits =
        generationIds.isEmpty()
            ? CLUSTER_OFFSET_BITS
            : isGenerationEnded ? RESTORE_OFFSET_BITS : RANGE_OFFSET_BITS;
    start = Math.addExact(start, command.getBlobIdEntropy() >>> (Long.SIZE - offsetBits));
    if (getGenerationId() == 0) {
      generationIds.add(start);
      isGenerationEnded = false;
    }
    nextId = Math.addExact(start, Catalog.BLOB_ID_RANGE_LENGTH);
    ownIds.addRange(start, nextId);
    allocations.add(new Catalog.Allocation(runningTimeMillis, start));
    return start;
  }

  /** Applies a ReserveBlobIds entry of an earlier release. */
  long reserveRangeByTime(long minId, long timeMillis) {
    long start =
        LongStream.of(1, minId, nextId, watermark, timeMillis << TIME_SHIFT).max().orElse(1);
    if (generationIds.isEmpty()) {
      generationIds.add(start);
      nextId = start;
    }
    // The gap below start is included, because a snapshot of format version 1 does not record it.
    ownIds.addRange(nextId, start + TIMED_RANGE_LENGTH);
    nextId = start + TIMED_RANGE_LENGTH;
    return start;
  }

  /** Prepares a backup for its restore. Ids from its watermark on may have committed after it. */
  void endGeneration() {
    ownIds.truncateAt(isUnrecordedRestore() ? 0 : watermark);
    isGenerationEnded = true;
    isCollectionDisabled = true;
    lastConfirmedNodeNumber = 0;
    unconfirmedSegmentIds.clear();
  }

  boolean isGenerationEnded() {
    return isGenerationEnded;
  }

  long getGenerationId() {
    return isGenerationEnded || generationIds.isEmpty() ? 0 : generationIds.getLast();
  }

  Lineage getLineage() {
    int earlierCount = generationIds.size() - (getGenerationId() == 0 ? 0 : 1);
    return Lineage.newBuilder()
        .setClusterId(generationIds.isEmpty() ? 0 : generationIds.getFirst())
        .setGenerationId(getGenerationId())
        .addAllEarlierGenerationIds(generationIds.subList(0, earlierCount))
        .build();
  }

  List<Catalog.Allocation> getAllocations() {
    return List.copyOf(allocations);
  }

  long getNextId() {
    return nextId;
  }

  long getWatermark() {
    return watermark;
  }

  void advanceWatermark(long blobId) {
    watermark = Math.max(watermark, blobId);
    allocations.removeIf(allocation -> allocation.blobId() <= watermark);
    releasedIds.headSet(watermark).clear();
  }

  /** Fences the id at once, so that its file can be deleted before the watermark passes it. */
  void markReleased(long blobId) {
    if (blobId >= watermark) {
      releasedIds.add(blobId);
    }
  }

  /** Is defined only for the ids that are not below the watermark. */
  boolean isReleased(long blobId) {
    return releasedIds.contains(blobId);
  }

  boolean isCollectionEnabled() {
    return !isCollectionDisabled;
  }

  void markUnconfirmed(long segmentId) {
    unconfirmedSegmentIds.add(segmentId);
  }

  boolean isUnconfirmed(long segmentId) {
    return unconfirmedSegmentIds.contains(segmentId);
  }

  void enableCollection(EnableCollection command) {
    if (command.getWithdrawsConfirmation()) {
      lastConfirmedNodeNumber = 0;
      return;
    }
    isCollectionDisabled = false;
    command.getConfirmedSegmentIdsList().forEach(unconfirmedSegmentIds::remove);
    int confirmedNodeNumber = command.getLastConfirmedNodeNumber();
    if (confirmedNodeNumber > 0) {
      lastConfirmedNodeNumber = confirmedNodeNumber;
      confirmedEndId = nextId;
    }
  }

  boolean isNodeConfirmed(int nodeNumber) {
    return nodeNumber <= lastConfirmedNodeNumber;
  }

  /** Returns whether another catalog may have acknowledged this blob on the given node. */
  boolean needsConfirmation(long blobId, int nodeNumber) {
    return isUnconfirmed(blobId)
        || ((nodeNumber > lastConfirmedNodeNumber || blobId >= confirmedEndId)
            && isForeign(blobId));
  }

  boolean isForeign(long blobId) {
    return isUnrecordedRestore() || !ownIds.contains(blobId);
  }

  /**
   * A later backup can name the file, whether this catalog has never known it, or has purged or
   * released it. Every id from before a restore is below the id of the generation that it starts.
   */
  boolean isDeletionDelayed(long blobId) {
    return (isForeign(blobId) || blobId < getGenerationId()) && !hasConfirmationDelayElapsed();
  }

  /** A restore by an earlier release did not record where the backup's ids end. */
  private boolean isUnrecordedRestore() {
    return isCollectionDisabled && generationIds.size() == 1;
  }

  /** Returns whether the node can delete a blob with this id if no retained tile has it. */
  boolean isInCollectionRange(long blobId, int nodeNumber) {
    return !isCollectionDisabled
        && !isDeletionDelayed(blobId)
        && !isUnconfirmed(blobId)
        && (isReleased(blobId) || (blobId < watermark && !needsConfirmation(blobId, nodeNumber)));
  }

  /**
   * The leader reserves a range when it confirms a deletion, and the watermark reaches the start of
   * that range one upload timeout later.
   */
  private boolean hasConfirmationDelayElapsed() {
    return watermark >= confirmedEndId - Catalog.BLOB_ID_RANGE_LENGTH;
  }

  void save(StoredCatalog.Builder stored) {
    stored.addAllReleasedBlobIds(releasedIds).addAllUnconfirmedSegmentIds(unconfirmedSegmentIds);
    stored
        .addAllGenerationIds(generationIds)
        .setIsGenerationEnded(isGenerationEnded)
        .addAllOwnBlobIdBounds(ownIds.getBounds())
        .setNextBlobId(nextId)
        .setCollectionWatermark(watermark)
        .setIsCollectionDisabled(isCollectionDisabled)
        .setConfirmedEndBlobId(confirmedEndId)
        .setLastConfirmedNodeNumber(lastConfirmedNodeNumber);
    for (Catalog.Allocation allocation : allocations) {
      stored
          .addAllocatedBlobIds(allocation.blobId())
          .addAllocationTimeMillis(allocation.runningTimeMillis());
    }
  }

  void load(StoredCatalog stored) {
    releasedIds.addAll(stored.getReleasedBlobIdsList());
    unconfirmedSegmentIds.addAll(stored.getUnconfirmedSegmentIdsList());
    generationIds.addAll(stored.getGenerationIdsList());
    isGenerationEnded = stored.getIsGenerationEnded();
    ownIds.addBounds(stored.getOwnBlobIdBoundsList());
    nextId = stored.getNextBlobId();
    watermark = stored.getCollectionWatermark();
    isCollectionDisabled = stored.getIsCollectionDisabled();
    confirmedEndId = stored.getConfirmedEndBlobId();
    lastConfirmedNodeNumber = stored.getLastConfirmedNodeNumber();
    for (int index = 0; index < stored.getAllocatedBlobIdsCount(); index++) {
      allocations.add(
          new Catalog.Allocation(
              stored.getAllocationTimeMillis(index), stored.getAllocatedBlobIds(index)));
    }
    if (stored.getFirstBlobId() != 0) {
      generationIds.add(stored.getFirstBlobId());
      ownIds.addRange(stored.getFirstBlobId(), nextId);
    }
  }
}
