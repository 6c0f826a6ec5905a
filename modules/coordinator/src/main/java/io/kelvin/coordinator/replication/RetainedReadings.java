package io.kelvin.coordinator.replication;

import io.kelvin.catalog.Catalog;
import io.kelvin.catalog.UnreleasedSwap;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.format.SegmentDescription;
import io.kelvin.protocol.proto.SegmentRecord;
import io.kelvin.protocol.proto.TileRecord;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Finds the files in which the present layout has the retained tiles of other files. */
final class RetainedReadings {
  /** The tiles and files that one step of the event loop looks up. */
  private static final int MAX_STEP_COUNT = 1_024;

  /** The value of SegmentRecord.member_end_versions for a live member. */
  private static final long LIVE_END_VERSION = Long.MAX_VALUE;

  private final LeaderTerm term;
  private final Catalog catalog;

  RetainedReadings(LeaderTerm term) {
    this.term = term;
    catalog = term.getCatalog();
  }

  /**
   * Returns the blob ids of the files that replace the inputs of the dataset's first unreleased
   * {@code swap}. Unless tiles have moved, an earlier segment shared a layout with the inputs, and
   * so has none of their chunks. The ended tiles of {@code lostInputIds} need no successor.
   */
  CompletableFuture<Set<Long>> findSuccessors(
      String dataset, UnreleasedSwap swap, Set<Long> lostInputIds) {
    Set<Long> versions = new TreeSet<>();
    Set<Long> movedVersions = new TreeSet<>();
    for (long blobId : swap.inputBlobIds()) {
      SegmentRecord segment = catalog.findSegment(blobId).orElse(null);
      boolean isLost = lostInputIds.contains(blobId);
      if (segment == null) {
        catalog
            .findTile(blobId)
            .filter(tile -> !isLost || tile.getEndVersion() == 0)
            .ifPresent(tile -> versions.add(tile.getVersion()));
        continue;
      }
      for (int index = 0; index < segment.getMemberEndVersionsCount(); index++) {
        long endVersion = segment.getMemberEndVersions(index);
        if (!isLost || endVersion == LIVE_END_VERSION) {
          (endVersion == 0 ? movedVersions : versions)
              .add(segment.getContent().getMemberVersions(index));
        }
      }
    }
    Map<Long, Boolean> isEarlierByBlobId = new HashMap<>();
    Predicate<Long> isLater =
        blobId ->
            !isEarlierByBlobId.computeIfAbsent(
                blobId, _ -> isEarlierSegment(blobId, swap.version()));
    return addFiles(dataset, versions.iterator(), isLater, new TreeSet<>())
        .thenCompose(
            blobIds -> {
              if (!hasAllInputs(dataset, swap.version())) {
                movedVersions.addAll(versions);
              }
              return addFiles(dataset, movedVersions.iterator(), _ -> true, blobIds);
            });
  }

  private boolean isEarlierSegment(long blobId, long layoutVersion) {
    return catalog
        .findSegment(blobId)
        .filter(segment -> segment.getVersion() < layoutVersion)
        .isPresent();
  }

  /** Is false after any move in the dataset since the swap. */
  private boolean hasAllInputs(String dataset, long layoutVersion) {
    return catalog.listUnreleasedSwaps(dataset).stream()
        .anyMatch(swap -> swap.version() == layoutVersion && swap.hasAllInputs());
  }

  /** The same for a segment that the catalog does not know. Its versions can have been reused. */
  CompletableFuture<Set<Long>> findSuccessors(SegmentDescription segment) {
    String dataset = segment.origin().dataset();
    Iterator<Long> versions =
        segment.members().stream()
            .filter(
                member ->
                    catalog
                        .findTileByVersion(dataset, member.version())
                        .filter(tile -> tile.getTileId().equals(member.tileId()))
                        .isPresent())
            .map(SegmentDescription.Member::version)
            .iterator();
    return addFiles(dataset, versions, _ -> true, new TreeSet<>());
  }

  private CompletableFuture<Set<Long>> addFiles(
      String dataset, Iterator<Long> versions, Predicate<Long> isSuccessor, Set<Long> blobIds) {
    for (int count = 0; count < MAX_STEP_COUNT && versions.hasNext(); count++) {
      List<TileRecord> files =
          catalog
              .findTileByVersion(dataset, versions.next())
              .map(catalog::listFilesOf)
              .orElse(List.of());
      files.stream().map(TileRecord::getBlobId).filter(isSuccessor).forEach(blobIds::add);
      count += files.size();
    }
    return versions.hasNext()
        ? term.yieldLoop().thenCompose(_ -> addFiles(dataset, versions, isSuccessor, blobIds))
        : CompletableFuture.completedFuture(blobIds);
  }
}
