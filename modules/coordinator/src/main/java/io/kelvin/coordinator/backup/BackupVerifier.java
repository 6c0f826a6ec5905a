package io.kelvin.coordinator.backup;

import io.kelvin.core.KelvinException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads the latest backup back. A holder with a damaged file is replaced, and so is its copy. */
record BackupVerifier(BackupHolders holders, SnapshotBackups snapshots) {
  /** Returns whether enough holders have an intact snapshot and the commands up to the count. */
  CompletableFuture<Boolean> verifyBackup(long commandCount) {
    SnapshotBackups.Backup latest = snapshots.getLatest();
    if (latest == null) {
      return CompletableFuture.completedFuture(false);
    }
    long snapshotCount = latest.name().commandCount();
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    List<BackupHolder> verifiedHolders = new ArrayList<>();
    CompletableFuture.allOf(
            holders.getHolders().stream()
                .filter(latest.holders()::contains)
                .filter(
                    holder ->
                        commandCount <= snapshotCount
                            || (holder.getStartCount() <= snapshotCount
                                && commandCount <= holder.getSavedCount()))
                .map(
                    holder ->
                        verifyHolder(holder, latest)
                            .thenRun(
                                () -> {
                                  verifiedHolders.add(holder);
                                  if (holders.isDurable(verifiedHolders)) {
                                    result.complete(true);
                                  }
                                }))
                .toArray(CompletableFuture<?>[]::new))
        .whenComplete((_, _) -> result.complete(false));
    return result;
  }

  private CompletableFuture<Void> verifyHolder(BackupHolder holder, SnapshotBackups.Backup backup) {
    return holder
        .getWrittenFiles()
        .verifyFiles(backup.name())
        .whenComplete(
            (_, failure) -> {
              // The files of a superseded snapshot can have been pruned.
              if (failure != null && backup.equals(snapshots.getLatest())) {
                holders.recordCommandFailure(holder, KelvinException.from(failure).getMessage());
              }
            });
  }
}
