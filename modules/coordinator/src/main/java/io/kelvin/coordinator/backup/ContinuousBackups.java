package io.kelvin.coordinator.backup;

import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.membership.RollbackCheck;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.BackupProgress;
import io.kelvin.protocol.proto.CatalogPosition;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a snapshot of the catalog, and every command after it, on storage nodes. A command is
 * written at once if an acknowledgement waits for it, and otherwise at the next tick.
 */
public final class ContinuousBackups implements CatalogBackups {
  private static final Logger LOG = LoggerFactory.getLogger(ContinuousBackups.class);
  private static final long TICK_MILLIS = 1_000;
  private static final long WAIT_TIMEOUT_MILLIS = 5_000;
  private static final long NO_BACKUP = -1;

  private record Waiter(
      long commandCount,
      long deadlineMillis,
      CatalogPosition position,
      CompletableFuture<CatalogPosition> result) {}

  private final LeaderTerm term;
  private final RollbackCheck rollbackCheck;
  private final CommandBuffer buffer;
  private final BackupHolders holders;
  private final SnapshotBackups snapshots;
  private final Deque<Waiter> waiters = new ArrayDeque<>();

  /** The command count that a restore would reach, or {@link #NO_BACKUP}. */
  private long restorableCount;

  private long requestedCount;
  private CatalogPosition acknowledgedPosition;

  /** A catalog that has gone back in time must not replace the backups that can recover it. */
  private boolean isCleared;

  private boolean isLagging;

  private ContinuousBackups(
      LeaderTerm term, Membership membership, RollbackCheck rollbackCheck, BackupOptions options) {
    this.term = term;
    this.rollbackCheck = rollbackCheck;
    buffer = options.buffer();
    holders = new BackupHolders(term, membership, buffer);
    snapshots =
        new SnapshotBackups(
            term, options, holders, new BackupPruner(term, membership), this::advanceBackup);
    long inheritedCount = buffer.getProgress().getCommandCount();
    restorableCount = inheritedCount == 0 ? NO_BACKUP : inheritedCount;
    acknowledgedPosition = term.getCatalog().getPosition();
  }

  public static CatalogBackups start(
      LeaderTerm term, Membership membership, RollbackCheck rollbackCheck, BackupOptions options) {
    ContinuousBackups backups = new ContinuousBackups(term, membership, rollbackCheck, options);
    membership.addListener(
        node -> {
          if (node.isStorage()) {
            term.getLoop().execute(backups::updateHolders);
          }
        });
    term.schedulePeriodic(
        TICK_MILLIS,
        () -> {
          backups.updateHolders();
          backups.awaitBackup();
        });
    term.schedulePeriodic(WrittenFiles.MAX_VALIDITY_MILLIS, () -> backups.verifyBackup(0));
    return backups;
  }

  @Override
  public CompletableFuture<CatalogPosition> awaitBackup() {
    if (term.hasEnded()) {
      return CompletableFuture.failedFuture(LeaderTerm.createNotLeaderError());
    }
    requestedCount = term.getCatalog().getCommandCount();
    Waiter waiter =
        new Waiter(
            requestedCount,
            term.getMillis() + WAIT_TIMEOUT_MILLIS,
            term.getCatalog().getPosition(),
            new CompletableFuture<>());
    waiters.add(waiter);
    var timer = term.getLoop().schedule(WAIT_TIMEOUT_MILLIS + 1, this::releaseWaiters);
    advanceBackup();
    return waiter.result().whenComplete((_, _) -> timer.cancel());
  }

  @Override
  public void checkRecorded(long commandCount, Set<Node> witnesses) {
    Set<Node> nodes = new HashSet<>(witnesses);
    holders.getHolders().stream()
        .filter(
            holder -> holder.getSavedCount() >= Math.max(commandCount, holder.getStartCount() + 1))
        .forEach(holder -> nodes.add(holder.getNode()));
    SnapshotBackups.Backup latest = snapshots.getLatest();
    if (latest != null && latest.name().commandCount() >= commandCount) {
      nodes.addAll(BackupHolders.getNodes(latest.holders()));
    }
    int requiredCount = CatalogBackups.getRequiredNodeCount(term.getCatalog());
    if (nodes.size() < requiredCount) {
      throw new KelvinException(
          ErrorCode.UNAVAILABLE,
          ("the change is in effect but not acknowledged: %d storage nodes have recorded it, and a restore"
                  + " of the catalog needs %d. Repeat the request once they are back")
              .formatted(nodes.size(), requiredCount));
    }
  }

  @Override
  public CompletableFuture<Boolean> verifyBackup(long commandCount) {
    CompletableFuture<?> write =
        commandCount <= restorableCount ? CompletableFuture.completedFuture(null) : awaitBackup();
    return write.thenCompose(
        _ -> new BackupVerifier(holders, snapshots).verifyBackup(commandCount));
  }

  @Override
  public CatalogPosition getAcknowledgedPosition() {
    if (acknowledgedPosition.getGenerationId() != term.getCatalog().getGenerationId()) {
      acknowledgedPosition = term.getCatalog().getPosition();
    }
    return acknowledgedPosition;
  }

  @Override
  public boolean dependsOn(Node node) {
    SnapshotBackups.Backup latest = snapshots.getLatest();
    return holders.acceptsSnapshots()
        && (latest == null || BackupHolders.getNodes(latest.holders()).contains(node))
        && node.isStorage()
        && node.isLive();
  }

  @Override
  public Status getStatus() {
    long nowMillis = term.getRunningTimeMillis();
    long lagMillis =
        buffer.getEntriesAfter(restorableCount).stream()
            .findFirst()
            .map(entry -> nowMillis - entry.runningTimeMillis())
            .orElse(0L);
    SnapshotBackups.Backup latest = snapshots.getLatest();
    return new Status(
        restorableCount == NO_BACKUP
            ? Double.POSITIVE_INFINITY
            : (nowMillis - getSnapshotTimeMillis()) / 1000.0,
        lagMillis / 1000.0,
        latest == null
            ? List.of()
            : latest.holders().stream()
                .filter(holder -> holder.getNode().isLive() && !holder.hasRestarted())
                .map(holder -> holder.getNode().getId())
                .sorted()
                .toList());
  }

  @Override
  public void stop() {
    while (!waiters.isEmpty()) {
      waiters.remove().result().completeExceptionally(LeaderTerm.createNotLeaderError());
    }
  }

  private long getSnapshotTimeMillis() {
    SnapshotBackups.Backup latest = snapshots.getLatest();
    return latest == null
        ? buffer.getProgress().getSnapshotRunningTimeMillis()
        : latest.runningTimeMillis();
  }

  private void updateHolders() {
    if (term.hasEnded() || term.getCatalog().getGenerationId() == 0) {
      return;
    }
    if (isCleared) {
      holders.updateHolders();
      if (!holders.getHolders().isEmpty()) {
        // A live storage node has compared its position, so the catalog lacks none of its versions.
        term.publishDigests();
      }
      advanceBackup();
    } else {
      rollbackCheck
          .awaitClearance(ErrorCode.UNAVAILABLE)
          .thenRun(
              () -> {
                isCleared = true;
                updateHolders();
              });
    }
  }

  private void advanceBackup() {
    if (term.hasEnded()) {
      return;
    }
    updateRestorableCount();
    snapshots.startSnapshotIfDue(restorableCount);
    for (BackupHolder holder : holders.getHolders()) {
      if (!holder.isWritingCommands() && holder.getSavedCount() < requestedCount) {
        holder
            .writeCommands()
            .whenComplete(
                (_, failure) -> {
                  if (failure == null) {
                    advanceBackup();
                  } else {
                    holders.recordCommandFailure(
                        holder, KelvinException.from(failure).getMessage());
                    updateHolders();
                  }
                });
      }
    }
    releaseWaiters();
  }

  private void updateRestorableCount() {
    SnapshotBackups.Backup latest = snapshots.getLatest();
    if (latest != null) {
      restorableCount = Math.max(restorableCount, latest.name().commandCount());
    }
    List<BackupHolder> contiguous =
        holders.getHolders().stream()
            .filter(holder -> holder.getStartCount() <= restorableCount)
            .sorted(Comparator.comparingLong(BackupHolder::getSavedCount).reversed())
            .toList();
    for (int count = 1; count <= contiguous.size(); count++) {
      if (holders.isDurable(contiguous.subList(0, count))) {
        restorableCount = Math.max(restorableCount, contiguous.get(count - 1).getSavedCount());
        // The members keep the commands that the slowest holder lacks.
        term.setBackupProgress(
            BackupProgress.newBuilder()
                .setCommandCount(Math.min(restorableCount, contiguous.getLast().getSavedCount()))
                .setSnapshotRunningTimeMillis(getSnapshotTimeMillis())
                .build());
        return;
      }
    }
  }

  /** Commands alone help only a holder whose first one follows the restorable state. */
  private boolean canAdvance() {
    return holders.acceptsSnapshots()
        || holders.getHolders().stream()
            .anyMatch(holder -> holder.getStartCount() <= restorableCount);
  }

  private void releaseWaiters() {
    while (!waiters.isEmpty()) {
      Waiter waiter = waiters.element();
      boolean isSaved = waiter.commandCount() <= restorableCount;
      if (!isSaved && canAdvance() && term.getMillis() < waiter.deadlineMillis()) {
        return;
      }
      if (!isSaved && !isLagging && !waiter.position().equals(getAcknowledgedPosition())) {
        LOG.warn(
            "version {} is committed, but the storage nodes have not taken its backup",
            waiter.position().getVersion());
        isLagging = true;
      }
      isLagging &= !isSaved;
      acknowledgedPosition = waiter.position();
      waiters.remove().result().complete(waiter.position());
    }
  }
}
