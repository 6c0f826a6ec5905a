package io.kelvin.storage;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.transport.Payload;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies blobs, quarantines corrupt ones and reports lost tiles. A blob has one verification at a
 * time. It never deletes a tile, which can be the last copy whatever a read of it returns.
 */
final class BlobVerifier {
  private static final Logger LOG = LoggerFactory.getLogger(BlobVerifier.class);
  private static final int MAX_PENDING_COUNT = 4096;
  private static final int READ_PIECE_LENGTH = 256 << 10;

  private final BlobContext context;
  private final LostTileReporter reporter;
  private final UnreadableTiles unreadableTiles;
  private final Map<BlobKey, CompletableFuture<BlobStore.Condition>> pending = new HashMap<>();

  BlobVerifier(BlobContext context) {
    this.context = context;
    reporter = new LostTileReporter(context);
    unreadableTiles = new UnreadableTiles(context.loop(), this::verify);
  }

  UnreadableTiles getUnreadableTiles() {
    return unreadableTiles;
  }

  /**
   * Verifies the blobs of the ranges that cannot be read. Blocking. A failed {@code sendfile} does
   * not say whether a file or the connection failed, and the ranges cost less than their blobs.
   */
  void checkRanges(List<BlobStore.Range> ranges) {
    Set<BlobKey> failedKeys = new HashSet<>();
    for (BlobStore.Range range : ranges) {
      if (!failedKeys.contains(range.key()) && !isReadable(range)) {
        failedKeys.add(range.key());
        verifyExpected(range.key());
      }
    }
  }

  /** Verifies a blob that should exist; the future is true if it is intact. */
  CompletableFuture<Boolean> verifyExpected(BlobKey key) {
    return verify(key).thenApply(condition -> reportIfLost(key, condition));
  }

  /** Like {@link #verifyExpected}, but starts after this call, and within repair's disk share. */
  CompletableFuture<Boolean> verifyExpectedAgain(BlobKey key) {
    return (key.isTile() ? verifyInQueue(key, IoClass.REPAIR) : verifyAgain(key))
        .thenApply(condition -> reportIfLost(key, condition));
  }

  /**
   * Like {@link #verifyAgain}, but reads a tile within the share that {@code ioClass} has of the
   * disk. Only a tile that is or was damaged is then verified at full speed.
   */
  CompletableFuture<BlobStore.Condition> verifyInQueue(BlobKey key, IoClass ioClass) {
    return runInQueue(key, context.store().startVerification(key), ioClass)
        .thenCompose(
            isIntact ->
                isIntact
                    ? CompletableFuture.completedFuture(BlobStore.Condition.INTACT)
                    : verifyAgain(key));
  }

  /** Returns whether {@code verification} finds no damage. It changes and reports nothing. */
  CompletableFuture<Boolean> runInQueue(
      BlobKey key, BlobStore.Verification verification, IoClass ioClass) {
    CompletableFuture<Boolean> isHealthy = new CompletableFuture<>();
    verifyNextPiece(key, verification, ioClass, isHealthy);
    return isHealthy.whenComplete((_, _) -> verification.close());
  }

  /** Returns the outcome of a verification that starts after this call. */
  synchronized CompletableFuture<BlobStore.Condition> verifyAgain(BlobKey key) {
    CompletableFuture<BlobStore.Condition> running = pending.get(key);
    return running == null ? verify(key) : running.thenCompose(_ -> verify(key));
  }

  /** Returns the outcome of the running verification, or of a new one. */
  synchronized CompletableFuture<BlobStore.Condition> verify(BlobKey key) {
    CompletableFuture<BlobStore.Condition> existing = pending.get(key);
    if (existing != null) {
      return existing;
    }
    if (pending.size() >= MAX_PENDING_COUNT) {
      return CompletableFuture.failedFuture(
          new KelvinException(ErrorCode.UNAVAILABLE, "too many verifications are pending"));
    }
    CompletableFuture<BlobStore.Condition> result =
        CompletableFuture.supplyAsync(() -> check(key), context.getExecutor(key.kind()));
    if (!result.isDone()) {
      pending.put(key, result);
    }
    return result;
  }

  private void verifyNextPiece(
      BlobKey key,
      BlobStore.Verification verification,
      IoClass ioClass,
      CompletableFuture<Boolean> isHealthy) {
    context
        .diskQueue()
        .runJob(ioClass, meter -> Optional.ofNullable(verification.verifyNextPiece(meter)))
        .thenAccept(
            condition -> {
              if (condition.isEmpty()) {
                verifyNextPiece(key, verification, ioClass, isHealthy);
              } else {
                isHealthy.complete(
                    condition.get() == BlobStore.Condition.INTACT
                        && !unreadableTiles.contains(key.id()));
              }
            })
        .exceptionally(
            failure -> {
              isHealthy.completeExceptionally(failure);
              return null;
            });
  }

  private boolean isReadable(BlobStore.Range range) {
    for (int offset = 0; offset < range.length(); offset += READ_PIECE_LENGTH) {
      int length = Math.min(READ_PIECE_LENGTH, range.length() - offset);
      BlobStore.Range piece = new BlobStore.Range(range.key(), range.offset() + offset, length);
      try (Payload payload = context.store().read(List.of(piece), _ -> {})) {
        if (payload.getBuffer().remaining() != length) {
          return false;
        }
      } catch (KelvinException _) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether the blob is intact. A corrupt tile was reported by its verification. */
  private boolean reportIfLost(BlobKey key, BlobStore.Condition condition) {
    if (key.isTile()
        && (condition == BlobStore.Condition.MISSING
            || (condition == BlobStore.Condition.UNREADABLE
                && !unreadableTiles.contains(key.id())))) {
      reporter.report(key.id());
    }
    return condition == BlobStore.Condition.INTACT;
  }

  private BlobStore.Condition checkPack(BlobKey key) {
    BlobStore.Condition condition = context.store().verify(key);
    if (condition == BlobStore.Condition.CORRUPT || condition == BlobStore.Condition.UNREADABLE) {
      LOG.warn("{} is corrupt or unreadable; deleting it", key);
      return context.store().quarantineIfDamaged(key);
    }
    return condition;
  }

  private BlobStore.Condition checkTile(BlobKey key) {
    BlobStore.Condition condition = context.store().verify(key);
    if (condition == BlobStore.Condition.CORRUPT) {
      try {
        condition = context.store().quarantineIfDamaged(key);
      } catch (KelvinException failure) {
        excludeTile(key, "is corrupt (" + failure.getMessage() + ")");
        return BlobStore.Condition.UNREADABLE;
      }
    }
    if (condition == BlobStore.Condition.UNREADABLE) {
      excludeTile(key, "has an I/O error");
      return condition;
    }
    if (unreadableTiles.remove(key.id()) && condition == BlobStore.Condition.INTACT) {
      LOG.info("{} is readable again", key);
      reporter.reportRecovery();
    }
    if (condition == BlobStore.Condition.CORRUPT) {
      LOG.warn("{} is corrupt; moving it to quarantine", key);
      reporter.report(key.id());
    }
    return condition;
  }

  /** Reports a tile whose file stays in the store, and leaves it out of listings. */
  private void excludeTile(BlobKey key, String problem) {
    if (unreadableTiles.add(key.id())) {
      LOG.warn("{} {}; it is no replica until a verification succeeds", key, problem);
      reporter.report(key.id());
    }
  }

  private BlobStore.Condition check(BlobKey key) {
    try {
      return key.isTile() ? checkTile(key) : checkPack(key);
    } finally {
      synchronized (this) {
        pending.remove(key);
      }
    }
  }
}
