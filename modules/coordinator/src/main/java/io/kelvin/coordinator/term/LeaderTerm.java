package io.kelvin.coordinator.term;

import com.google.protobuf.MessageLite;
import io.kelvin.catalog.Catalog;
import io.kelvin.consensus.ReplicatedLog;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.PeerProber;
import io.kelvin.protocol.proto.BackupProgress;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommandResult;
import io.kelvin.protocol.proto.Fence;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.Method;
import io.kelvin.transport.Payload;
import io.kelvin.transport.Transport;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's access to the log, the network and timers during one term. Once the term has ended
 * all of them fail or stop, so that no decision of an earlier term takes effect in a later one.
 * Futures complete on the event loop.
 */
public final class LeaderTerm {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderTerm.class);
  private static final long PING_INTERVAL_MILLIS = 1_000;
  private static final long PING_TIMEOUT_MILLIS = 2_000;

  /** Everything that is injected into a coordinator. */
  public record Environment(
      EventLoop loop,
      Transport transport,
      Catalog catalog,
      ReplicatedLog<Command, CommandResult> log,
      RandomGenerator random,
      LeaderOptions options) {}

  private final Environment environment;
  private final LayoutPins layoutPins;
  private final ReadQueue reads;
  private final long number;
  private final long runningTimeOffsetMillis;
  private long fenceSequence;
  private long nextBlobId;
  private long relayFailureCount;
  private int pendingRelayCount;
  private boolean hasEnded;
  private @Nullable String haltReason;
  private @Nullable BackupProgress backupProgress;

  public LeaderTerm(Environment environment, long number, long runningTimeOffsetMillis) {
    this.environment = environment;
    layoutPins = new LayoutPins(environment.catalog());
    reads = new ReadQueue(environment.loop(), this::checkNotEnded);
    this.number = number;
    nextBlobId = environment.catalog().getNextBlobId();
    this.runningTimeOffsetMillis = runningTimeOffsetMillis;
  }

  public static KelvinException createNotLeaderError() {
    return new KelvinException(ErrorCode.NOT_LEADER, "this coordinator is not the leader");
  }

  public long getNumber() {
    return number;
  }

  public EventLoop getLoop() {
    return environment.loop();
  }

  public long getMillis() {
    return environment.loop().getMillis();
  }

  /** Returns for how long coordinators have run. Unlike a wall clock, this cannot run ahead. */
  public long getRunningTimeMillis() {
    return getMillis() + runningTimeOffsetMillis;
  }

  public LayoutPins getLayoutPins() {
    return layoutPins;
  }

  public Catalog getCatalog() {
    return environment.catalog();
  }

  public RandomGenerator getRandom() {
    return environment.random();
  }

  public LeaderOptions getOptions() {
    return environment.options();
  }

  public boolean hasEnded() {
    return hasEnded;
  }

  public void end() {
    hasEnded = true;
  }

  /** Stops the commands, calls and timers of this term, whose catalog must not be acted on. */
  public void halt(String reason) {
    haltReason = reason;
  }

  /** Fails with {@code code} and the reason once the term has been halted. */
  public void checkNotHalted(ErrorCode code) {
    if (haltReason != null) {
      throw new KelvinException(code, haltReason);
    }
  }

  /** Raises later fences to a reservation of this term; a later term's must not raise them. */
  public void recordReservation(long endBlobId) {
    nextBlobId = endBlobId;
  }

  /** Makes every later command carry {@code progress} to the other members. */
  public void setBackupProgress(BackupProgress progress) {
    backupProgress = progress;
  }

  /** See {@link ReplicatedLog#publishDigests}. */
  public void publishDigests() {
    if (!hasEnded && haltReason == null) {
      environment.log().publishDigests();
    }
  }

  /** Returns a fence above all earlier ones; the request that carries it must be sent at once. */
  public Fence createFence() {
    return Fence.newBuilder()
        .setGenerationId(getCatalog().getGenerationId())
        .setNextBlobId(nextBlobId)
        .setLeaderEpoch(number)
        .setSequence(++fenceSequence)
        .build();
  }

  public CompletableFuture<CommandResult> submit(Command.Builder command) {
    if (haltReason != null) {
      return CompletableFuture.failedFuture(new KelvinException(ErrorCode.UNAVAILABLE, haltReason));
    }
    if (backupProgress != null) {
      command.setBackupProgress(backupProgress);
    }
    return hasEnded
        ? CompletableFuture.failedFuture(createNotLeaderError())
        : environment
            .log()
            .submit(
                command
                    .setTimeMillis(getLoop().getEpochMillis())
                    .setRunningTimeMillis(getRunningTimeMillis())
                    .build());
  }

  public CompletableFuture<Void> awaitReadBarrier() {
    return hasEnded
        ? CompletableFuture.failedFuture(createNotLeaderError())
        : environment.log().awaitReadBarrier().thenRun(this::checkNotEnded);
  }

  /**
   * Fails with {@code error} once this member is confirmed as the leader, and with NOT_LEADER
   * otherwise. A deposed leader must not reject requests on the basis of its old state.
   */
  public <T> CompletableFuture<T> rejectIfLeader(KelvinException error) {
    return awaitReadBarrier().thenCompose(_ -> CompletableFuture.failedFuture(error));
  }

  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      String address, Method<Q, R> method, Q request, long timeoutMillis) {
    if (hasEnded) {
      return CompletableFuture.failedFuture(createNotLeaderError());
    }
    if (haltReason != null) {
      return CompletableFuture.failedFuture(new KelvinException(ErrorCode.UNAVAILABLE, haltReason));
    }
    return environment
        .transport()
        .call(address, method, request, timeoutMillis)
        .whenCompleteAsync((response, failure) -> checkNotEnded(), getLoop());
  }

  /** Like {@link #call}, for result data that a compute node sends over the bulk connection. */
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callRelay(
      String address, Method<Q, R> method, Q request, long timeoutMillis) {
    pendingRelayCount++;
    return call(address, method, request, timeoutMillis)
        .whenComplete(
            (_, failure) -> {
              pendingRelayCount--;
              if (failure != null
                  && KelvinException.from(failure).getCode() == ErrorCode.UNAVAILABLE) {
                relayFailureCount++;
              }
            });
  }

  /**
   * Returns the outcome of {@code call}, or fails with UNAVAILABLE once {@code address} misses a
   * ping before that. Unlike a shorter timeout, this does not end a call to a node that is busy.
   */
  public <R> CompletableFuture<R> watchCall(String address, CompletableFuture<R> call) {
    return watchCall(address, call, PING_TIMEOUT_MILLIS);
  }

  /** Like {@link #watchCall(String, CompletableFuture)}, with another timeout of each ping. */
  public <R> CompletableFuture<R> watchCall(
      String address, CompletableFuture<R> call, long pingTimeoutMillis) {
    CompletableFuture<R> watched = call.copy();
    new PeerProber(environment.transport(), getLoop())
        .watchCall(address, watched, PING_INTERVAL_MILLIS, pingTimeoutMillis);
    return watched.exceptionallyCompose(
        _ ->
            call.isDone()
                ? call
                : CompletableFuture.failedFuture(
                    new KelvinException(ErrorCode.UNAVAILABLE, address + " answers no ping")));
  }

  /** Returns whether a call of {@link #callRelay} awaits its response. */
  public boolean hasPendingRelay() {
    return pendingRelayCount > 0;
  }

  /** Returns how often {@link #callRelay} has failed with UNAVAILABLE. */
  public long getRelayFailureCount() {
    return relayFailureCount;
  }

  /**
   * Returns the response's payload on the event loop, even after the term, for the caller to close.
   */
  public <Q extends MessageLite> CompletableFuture<Payload> readPayload(
      String address, Method<Q, ?> method, Q request, long timeoutMillis) {
    return environment
        .transport()
        .exchange(address, method, Envelope.of(request), timeoutMillis)
        .thenApply(Envelope::payload)
        .whenCompleteAsync((_, _) -> {}, getLoop());
  }

  /** Runs the first step of {@code read} at once, and each further one in an event of its own. */
  public <T> CompletableFuture<T> runRead(Catalog.StepwiseRead<T> read) {
    return reads.runRead(read);
  }

  /**
   * As {@link #runRead}, but defers the first step, for reads that one barrier releases together.
   */
  public <T> CompletableFuture<T> enqueueRead(Catalog.StepwiseRead<T> read) {
    return reads.enqueueRead(read);
  }

  /** Completes after the work that is already queued on the event loop. */
  public CompletableFuture<Void> yieldLoop() {
    return CompletableFuture.runAsync(this::checkNotEnded, getLoop());
  }

  /** Runs {@code action} every {@code intervalMillis} until the term ends or is halted. */
  public void schedulePeriodic(long intervalMillis, Runnable action) {
    getLoop()
        .schedule(
            intervalMillis,
            () -> {
              if (!hasEnded && haltReason == null) {
                schedulePeriodic(intervalMillis, action);
                action.run();
              }
            });
  }

  /** Logs a failure of background work that a later pass repeats. */
  public void logFailure(CompletableFuture<?> work, String description) {
    work.whenComplete(
        (_, failure) -> {
          if (failure != null && !hasEnded) {
            KelvinException error = KelvinException.from(failure);
            LOG.warn(
                "{} failed: {}",
                description,
                error.getMessage(),
                error.getCode() == ErrorCode.INTERNAL ? error : null);
          }
        });
  }

  /** Fails with NOT_LEADER once the term has ended. */
  public void checkNotEnded() {
    if (hasEnded) {
      throw createNotLeaderError();
    }
  }
}
