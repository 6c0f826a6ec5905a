package io.kelvin.coordinator.leader;

import io.kelvin.catalog.Catalog;
import io.kelvin.catalog.UnreleasedSwap;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Proposes the files that compactions have retired for deletion, one swap at a time, once nothing
 * reads them.
 */
final class FileReleaser {
  private static final long INTERVAL_MILLIS = 500;
  private static final long MAX_RETRY_DELAY_MILLIS = 60_000;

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
        long startMillis = term.getMillis();
        term.logFailure(
            leader
                .rollbackCheck()
                .awaitClearance(ErrorCode.UNAVAILABLE)
                // No client waits for this, and the guard verifies the backup.
                .thenCompose(_ -> leader.recordVersion(List.of()).exceptionally(_ -> null))
                .thenCompose(_ -> releaseSwaps(dataset, layoutVersion))
                .whenComplete((_, _) -> finishAttempt(dataset, layoutVersion, startMillis)),
            "releasing the retired files of dataset " + dataset);
      }
    }
  }

  private CompletableFuture<Void> releaseSwaps(String dataset, long layoutVersion) {
    List<UnreleasedSwap> swaps = term.getCatalog().listUnreleasedSwaps(dataset);
    if (swaps.isEmpty() || swaps.getFirst().version() > layoutVersion) {
      return CompletableFuture.completedFuture(null);
    }
    return leader
        .replication()
        .getDeletionGuard()
        .releaseFiles(dataset, swaps.getFirst())
        .thenCompose(
            isReleased ->
                isReleased
                    ? releaseSwaps(dataset, layoutVersion)
                    : CompletableFuture.completedFuture(null));
  }

  /** The next attempt reads the segments again, so a failed one is followed by as long a pause. */
  private void finishAttempt(String dataset, long layoutVersion, long startMillis) {
    long delayMillis =
        term.getCatalog().hasFilesRetiredBy(dataset, layoutVersion)
            ? Math.min(MAX_RETRY_DELAY_MILLIS, term.getMillis() - startMillis)
            : 0;
    term.getLoop().schedule(delayMillis, () -> releasingDatasets.remove(dataset));
  }
}
