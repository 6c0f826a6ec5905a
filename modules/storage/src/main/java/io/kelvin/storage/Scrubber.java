package io.kelvin.storage;

import io.kelvin.core.KelvinException;
import io.kelvin.storage.BlobStore.Condition;
import io.kelvin.transport.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies every tile in turn, without end. The next tile starts at the earlier of two times: after
 * a pause that keeps to a set rate and yields to queries, or at the deadline that completes a pass
 * within the period, whatever the load. Its reads take at most the scrub's share of a busy disk's
 * time. See journal/scrub-period.md.
 */
final class Scrubber {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
  private static final long PASS_DELAY_MILLIS = 30_000;

  /** A small file costs a seek, whatever its length. */
  private static final long MIN_CHARGED_BYTES = 128 * 1024;

  /** Queries that outpace the scrub leave it one part in this many, until its deadline. */
  static final int SERVED_BYTES_PER_SCRUBBED_BYTE = 100;

  /** The share of the period that a pass takes. The rest is slack for restarts and growth. */
  private static final double PASS_SHARE = 0.75;

  /** While the oldest data has used this share of the period, the scrub is twice as fast. */
  private static final double CATCH_UP_SHARE = 0.875;

  /** How many tiles are read at once when each waits for long in the disk's queue. */
  private static final int MAX_RUNNING_COUNT = 4;

  /** The most lateness that is made up for by starting the next tiles sooner. */
  private static final long MAX_LAG_MILLIS = 60_000;

  private final BlobContext context;
  private final EventLoop loop;
  private final BlobVerifier verifier;
  private final long bytesPerSecond;
  private final long periodMillis;
  private final LongSupplier servedBytes;
  private volatile long oldestVerifiedSeconds;

  // Confined to the event loop.
  private CompletableFuture<?> lastCommit = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> freeSlot = CompletableFuture.completedFuture(null);
  private int runningCount;
  private double deadlineMillis = Double.POSITIVE_INFINITY;

  /**
   * With a {@code bytesPerSecond} of 0 it verifies nothing, and only reports the growing age.
   *
   * @param servedBytes the disk time that queries have taken, as bytes of a sequential read
   */
  Scrubber(
      BlobContext context,
      BlobVerifier verifier,
      long bytesPerSecond,
      long periodMillis,
      LongSupplier servedBytes) {
    this.context = context;
    this.verifier = verifier;
    this.bytesPerSecond = bytesPerSecond;
    this.periodMillis = periodMillis;
    this.servedBytes = servedBytes;
    loop = context.loop();
  }

  /** Blocking. */
  void start() {
    ScrubProgress progress = context.store().loadScrubProgress(loop.getEpochMillis() / 1000);
    saveProgress(progress);
    if (bytesPerSecond > 0) {
      ScrubPass pass = new ScrubPass(context.store(), loop, progress);
      loop.schedule(PASS_DELAY_MILLIS, () -> runNextStep(pass));
    }
  }

  /** Returns an upper bound on the time since any tile was last written or verified. */
  long getUnverifiedAgeMillis() {
    return Math.max(0, loop.getEpochMillis() - 1000 * oldestVerifiedSeconds);
  }

  private void runNextStep(ScrubPass pass) {
    CompletableFuture.supplyAsync(pass::takeStep, context.tileExecutor())
        .whenCompleteAsync(
            (step, failure) -> {
              if (failure == null) {
                runStep(step).thenCompose(_ -> freeSlot).thenRun(() -> runNextStep(pass));
              } else {
                retryLater(failure, () -> runNextStep(pass));
              }
            },
            loop);
  }

  /** Returns a future that completes when the next step is due. */
  private CompletableFuture<?> runStep(ScrubPass.Step step) {
    CompletableFuture<Boolean> due = new CompletableFuture<>();
    CompletableFuture<Condition> verification = new CompletableFuture<>();
    lastCommit =
        CompletableFuture.allOf(lastCommit, verification)
            .thenRunAsync(() -> saveProgress(step.progress()), context.tileExecutor());
    BlobKey key = step.key();
    if (key == null) {
      verification.complete(Condition.MISSING);
      loop.schedule(Math.min(PASS_DELAY_MILLIS, periodMillis / 16), () -> due.complete(true));
      return due;
    }
    if (++runningCount == MAX_RUNNING_COUNT) {
      freeSlot = new CompletableFuture<>();
    }
    lastCommit.whenCompleteAsync(
        (_, _) -> {
          runningCount--;
          freeSlot.complete(null);
        },
        loop);
    EventLoop.Timer timer = loop.schedule(advanceDeadline(step.length()), () -> due.complete(true));
    verifyTile(key, verification);
    verification.thenAccept(
        condition -> {
          // Unreadable tiles come in runs, whose repair must not wait for the rate limit.
          long length = condition == Condition.UNREADABLE ? 0 : step.length();
          schedulePause(Math.max(MIN_CHARGED_BYTES, length), servedBytes.getAsLong(), due);
        });
    return due.thenRun(timer::cancel);
  }

  /** Gives a tile its share of the pass, and returns the time until the next one must start. */
  private long advanceDeadline(long length) {
    double nowMillis = (double) loop.getMillis();
    boolean isBehind = getUnverifiedAgeMillis() > CATCH_UP_SHARE * periodMillis;
    double passMillis = PASS_SHARE * periodMillis / (isBehind ? 2 : 1);
    double share = length / (double) Math.max(length + 1, context.store().getStoredBytes());
    deadlineMillis =
        Math.clamp(deadlineMillis, nowMillis - MAX_LAG_MILLIS, nowMillis) + share * passMillis;
    return Math.max(0, (long) (deadlineMillis - nowMillis));
  }

  private void verifyTile(BlobKey key, CompletableFuture<Condition> verification) {
    verifier
        .verifyInQueue(key, IoClass.SCRUB)
        .whenCompleteAsync(
            (condition, failure) -> {
              if (failure == null) {
                verification.complete(condition);
              } else {
                retryLater(failure, () -> verifyTile(key, verification));
              }
            },
            loop);
  }

  /** Pauses at the set rate, and repeats that while reads would lose a large share of the disk. */
  private void schedulePause(long chargedBytes, long servedBytesAtStep, CompletableFuture<?> due) {
    long servedBytesAtPause = servedBytes.getAsLong();
    Runnable endPause =
        () -> {
          long byteCount = servedBytes.getAsLong();
          if (!due.isDone()
              && byteCount - servedBytesAtPause > chargedBytes
              && byteCount - servedBytesAtStep < SERVED_BYTES_PER_SCRUBBED_BYTE * chargedBytes) {
            schedulePause(chargedBytes, servedBytesAtStep, due);
          } else {
            due.complete(null);
          }
        };
    loop.schedule(chargedBytes * 1000 / bytesPerSecond, endPause);
  }

  private void saveProgress(ScrubProgress progress) {
    context.store().saveScrubProgress(progress);
    oldestVerifiedSeconds = progress.getOldestSeconds();
  }

  private void retryLater(Throwable failure, Runnable retry) {
    LOG.warn("the scrub failed: {}", KelvinException.from(failure).getMessage());
    loop.schedule(PASS_DELAY_MILLIS, retry);
  }
}
