package io.kelvin.coordinator.replication;

import io.kelvin.catalog.Catalog;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.format.SegmentDescription;
import io.kelvin.protocol.proto.TileRecord;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** Finds the files in which the present layout has the retained tiles of other files. */
final class RetainedReadings {
  /** The tiles and files that one step of the event loop looks up. */
  private static final int MAX_STEP_COUNT = 1_024;

  private final LeaderTerm term;
  private final Catalog catalog;

  RetainedReadings(LeaderTerm term) {
    this.term = term;
    catalog = term.getCatalog();
  }

  /** Returns the blob ids of the files that replace the catalog's {@code retiredIds}. */
  CompletableFuture<Set<Long>> findSuccessors(String dataset, List<Long> retiredIds) {
    Set<Long> versions = new TreeSet<>();
    for (long blobId : retiredIds) {
      catalog
          .findSegment(blobId)
          .ifPresentOrElse(
              segment -> versions.addAll(segment.getContent().getMemberVersionsList()),
              () -> catalog.findTile(blobId).ifPresent(tile -> versions.add(tile.getVersion())));
    }
    return addFiles(dataset, versions.iterator(), new TreeSet<>());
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
    return addFiles(dataset, versions, new TreeSet<>());
  }

  private CompletableFuture<Set<Long>> addFiles(
      String dataset, Iterator<Long> versions, Set<Long> blobIds) {
    for (int count = 0; count < MAX_STEP_COUNT && versions.hasNext(); count++) {
      List<TileRecord> files =
          catalog
              .findTileByVersion(dataset, versions.next())
              .map(catalog::listFilesOf)
              .orElse(List.of());
      files.forEach(file -> blobIds.add(file.getBlobId()));
      count += files.size();
    }
    return versions.hasNext()
        ? term.yieldLoop().thenCompose(_ -> addFiles(dataset, versions, blobIds))
        : CompletableFuture.completedFuture(blobIds);
  }
}
