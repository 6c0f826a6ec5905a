package io.kelvin.coordinator.leader;

import io.kelvin.catalog.Catalog;
import io.kelvin.coordinator.compaction.SwapHealth;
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

  /** The replicas are counted in the same step of the event loop as the submission. */
  private CompletableFuture<Void> releaseFiles(ReleaseFiles unpinned) {
    String dataset = unpinned.getDataset();
    long layoutVersion =
        Math.min(
            unpinned.getLayoutVersion(),
            new SwapHealth(term, leader.replication().getReplicaSets(), dataset)
                .getMaxReleasableVersion());
    if (!term.getCatalog().hasFilesRetiredBy(dataset, layoutVersion)) {
      return CompletableFuture.completedFuture(null);
    }
    ReleaseFiles command = unpinned.toBuilder().setLayoutVersion(layoutVersion).build();
    return term.submit(Command.newBuilder().setReleaseFiles(command))
        .thenCompose(
            result -> {
              leader.replication().deletePurgedFiles(result);
              return result.getHasMore()
                  ? releaseFiles(command)
                  : CompletableFuture.completedFuture(null);
            });
  }
}
