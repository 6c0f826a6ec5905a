package io.kelvin.coordinator.backup;

import io.kelvin.catalog.Catalog;
import io.kelvin.catalog.CatalogSnapshot;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.BackupFileName;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Streams a snapshot of the catalog to the holders whenever one is due. */
final class SnapshotBackups {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotBackups.class);

  // As for the Raft log, these bound the commands that a restore replays.
  private static final long MIN_COMMAND_BYTES = 32 << 20;
  private static final int SNAPSHOT_LENGTH_DIVISOR = 16;

  /** A durable snapshot. Its {@code holders} grow until all its writes have ended. */
  record Backup(
      BackupFileName name, long runningTimeMillis, long length, List<BackupHolder> holders) {}

  private final LeaderTerm term;
  private final BackupOptions options;
  private final BackupHolders holders;
  private final BackupPruner pruner;
  private final Runnable listener;
  private @Nullable Backup latest;
  private boolean isRunning;
  private long nextStartMillis;

  /** {@code listener} runs when a snapshot has become durable. */
  SnapshotBackups(
      LeaderTerm term,
      BackupOptions options,
      BackupHolders holders,
      BackupPruner pruner,
      Runnable listener) {
    this.term = term;
    this.options = options;
    this.holders = holders;
    this.pruner = pruner;
    this.listener = listener;
    nextStartMillis = term.getMillis();
  }

  /** Returns the latest durable snapshot of this term. */
  @Nullable Backup getLatest() {
    return latest;
  }

  /** {@code restorableCount} is the command count that a restore would reach. */
  void startSnapshotIfDue(long restorableCount) {
    List<BackupHolder> targets = holders.getSnapshotTargets();
    if (isRunning
        || term.getMillis() < nextStartMillis
        || holders.isIncomplete()
        || targets.stream().noneMatch(holder -> needsSnapshot(holder, restorableCount))) {
      return;
    }
    isRunning = true;
    long startMillis = term.getMillis();
    Catalog catalog = term.getCatalog();
    BackupFileName name =
        new BackupFileName(
            true,
            catalog.getGenerationId(),
            catalog.getCommandCount(),
            catalog.getVersion(),
            options.buffer().getLatestBranchId());
    CatalogSnapshot snapshot = options.buffer().captureSnapshot();
    long runningTimeMillis = term.getRunningTimeMillis();
    List<BackupHolder> savedHolders = new ArrayList<>();
    CompletableFuture<?>[] writes =
        targets.stream()
            .map(
                holder ->
                    holder
                        .writeSnapshot(name, snapshot.openStream(), options.worker())
                        .thenAccept(
                            length ->
                                recordCopy(
                                    holder,
                                    new Backup(name, runningTimeMillis, length, savedHolders)))
                        .exceptionally(
                            failure -> {
                              holders.recordSnapshotFailure(
                                  holder, KelvinException.from(failure).getMessage());
                              return null;
                            }))
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture.allOf(writes).thenRun(() -> finishSnapshot(name, startMillis));
  }

  private boolean needsSnapshot(BackupHolder holder, long restorableCount) {
    return latest == null
        || !latest.holders().contains(holder)
        || !holders.getHolders().containsAll(latest.holders())
        || holder.getStartCount() > restorableCount
        || term.getRunningTimeMillis() - latest.runningTimeMillis() >= options.intervalMillis()
        || holder.getSavedBytes()
            >= Math.max(MIN_COMMAND_BYTES, latest.length() / SNAPSHOT_LENGTH_DIVISOR);
  }

  private void recordCopy(BackupHolder holder, Backup backup) {
    holders.recordSnapshot(holder);
    backup.holders().add(holder);
    if (holders.isDurable(backup.holders())) {
      latest = backup;
      listener.run();
    }
  }

  private void finishSnapshot(BackupFileName name, long startMillis) {
    isRunning = false;
    // Snapshots take at most half of the time, however often the holders change.
    nextStartMillis = term.getMillis() + (term.getMillis() - startMillis);
    if (latest != null && latest.name().equals(name) && !term.hasEnded()) {
      LOG.info(
          "the catalog's version {} is backed up on {}: {} bytes in {} ms",
          name.version(),
          latest.holders().stream().map(holder -> holder.getNode().getId()).toList(),
          latest.length(),
          term.getMillis() - startMillis);
      pruner.deleteOldFiles(name, BackupHolders.getNodes(latest.holders()));
    }
  }
}
