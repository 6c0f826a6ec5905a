package io.kelvin.coordinator.leader;

import io.kelvin.catalog.Catalog;
import io.kelvin.coordinator.compaction.SwapHealth;
import io.kelvin.coordinator.membership.Permission;
import io.kelvin.coordinator.replication.Replication;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.ReleaseFiles;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Releases and deletes the files that compactions have retired, once nothing reads them, their
 * segments have all replicas, and a restore of the catalog's backups would have the swap.
 */
final class FileReleaser {
  private static final long INTERVAL_MILLIS = 500;
  private static final int PARALLEL_SEGMENT_COUNT = 16;

  private final LeaderServices leader;
  private final LeaderTerm term;
  private final Set<String> releasingDatasets = new HashSet<>();

  private FileReleaser(LeaderServices leader) {
    this.leader = leader;
    term = leader.term();
  }

  static void start(LeaderServices leader) {
    leader.term().schedulePeriodic(INTERVAL_MILLIS, new FileReleaser(leader)::checkDatasets);
  }

  private void checkDatasets() {
    Catalog catalog = term.getCatalog();
    // After a restore, a retired file can be the only one that is left.
    if (!catalog.isCollectionEnabled()) {
      return;
    }
    for (String dataset : catalog.findDatasetsWithRetiredFiles()) {
      long layoutVersion = term.getLayoutPins().getOldestVersion(dataset);
      if (catalog.hasFilesRetiredBy(dataset, layoutVersion) && releasingDatasets.add(dataset)) {
        ReleaseFiles command =
            ReleaseFiles.newBuilder().setDataset(dataset).setLayoutVersion(layoutVersion).build();
        term.logFailure(
            releaseOnceDurable(command).whenComplete((_, _) -> releasingDatasets.remove(dataset)),
            "releasing the retired files of dataset " + dataset);
      }
    }
  }

  /** Unlike an acknowledgement, this does not go on without the backup after a timeout. */
  private CompletableFuture<Void> releaseOnceDurable(ReleaseFiles command) {
    long commandCount = term.getCatalog().getCommandCount();
    return leader
        .rollbackCheck()
        .awaitClearance(ErrorCode.UNAVAILABLE)
        .thenCompose(_ -> leader.recordVersion(List.of()))
        .thenCompose(
            _ ->
                leader.backups().isRestorable(commandCount)
                    ? releaseFiles(command)
                    : CompletableFuture.completedFuture(null));
  }

  /** Releases one swap at a time, each directly after the storage nodes have shown its segments. */
  private CompletableFuture<Void> releaseFiles(ReleaseFiles unpinned) {
    SwapHealth health =
        new SwapHealth(term, leader.replication().getReplicaSets(), unpinned.getDataset());
    long version = health.getFirstVersion();
    if (version > unpinned.getLayoutVersion() || version > health.getMaxReleasableVersion()) {
      return CompletableFuture.completedFuture(null);
    }
    ReleaseFiles command = unpinned.toBuilder().setLayoutVersion(version).build();
    return areSegmentsStored(health.listSuccessorsOfFirstSwap())
        .thenCompose(
            areStored ->
                areStored
                    ? term.submit(Command.newBuilder().setReleaseFiles(command))
                        .thenAccept(leader.replication()::deletePurgedFiles)
                        .thenCompose(_ -> releaseFiles(unpinned))
                    : CompletableFuture.completedFuture(null));
  }

  /** The catalog counts the replicas of a node that has failed until its timeout. */
  private CompletableFuture<Boolean> areSegmentsStored(List<Long> blobIds) {
    Replication replication = leader.replication();
    int pageLength = Math.min(blobIds.size(), PARALLEL_SEGMENT_COUNT);
    return blobIds.subList(0, pageLength).stream()
        .flatMap(blobId -> term.getCatalog().findTile(blobId).stream())
        .map(
            file ->
                replication
                    .getSegmentPlacement()
                    .areCopiesStored(
                        file, replication.getReplicaSets().getReplicas(file, Permission.READ)))
        .reduce(
            CompletableFuture.completedFuture(true),
            (all, next) -> all.thenCombine(next, Boolean::logicalAnd))
        .thenCompose(
            areStored ->
                areStored && pageLength < blobIds.size()
                    ? areSegmentsStored(blobIds.subList(pageLength, blobIds.size()))
                    : CompletableFuture.completedFuture(areStored));
  }
}
