package io.kelvin.consensus;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.kelvin.consensus.proto.CommandBatch;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Batches a leader's commands into log entries, and applies entries. Runs on the event loop. */
final class CommandPipeline<C extends MessageLite, R> {
  static final int FORMAT_VERSION = 1;
  static final int MAX_IN_FLIGHT_BATCH_COUNT = 4;

  private static final int MAX_BATCH_BYTES = 256 << 10;
  private static final long MAX_QUEUED_BYTES = 64 << 20;

  private record Submission<R>(ByteString command, CompletableFuture<R> result) {}

  private final ReplicatedState<C, R> state;
  private final DigestHistory digests;
  private final EventLoop loop;

  /** Appends an entry; the future completes on any thread, after the entry has been applied. */
  private final Function<CommandBatch, CompletableFuture<Void>> appender;

  private final Deque<Submission<R>> queue = new ArrayDeque<>();
  private final Map<Long, List<Submission<R>>> batchesInFlight = new TreeMap<>();
  private long queuedBytes;
  private long lastSequence;
  private boolean isFlushScheduled;
  private boolean publishesDigests;
  private long publishedDigest;

  /** The term in which this member leads, or 0. */
  private long term;

  CommandPipeline(
      ReplicatedState<C, R> state,
      DigestHistory digests,
      EventLoop loop,
      Function<CommandBatch, CompletableFuture<Void>> appender) {
    this.state = state;
    this.digests = digests;
    this.loop = loop;
    this.appender = appender;
  }

  static KelvinException createNotLeaderError() {
    return new KelvinException(ErrorCode.NOT_LEADER, "this coordinator is not the leader");
  }

  long getTerm() {
    return term;
  }

  void beginTerm(long newTerm) {
    term = newTerm;
    publishesDigests = false;
    publishedDigest = 0;
  }

  void publishDigests() {
    publishesDigests = true;
  }

  /** Appends an empty entry if no other has the present digest, and none is about to. */
  void appendPendingDigest() {
    if (publishesDigests
        && term != 0
        && batchesInFlight.isEmpty()
        && state.getDigest() != publishedDigest) {
      appendBatch(createBatch(), List.of());
    }
  }

  /** Commits empty entries, one after another, until there are {@code count} or the term ends. */
  void appendEmptyBatches(int count) {
    if (count > 0 && term != 0) {
      appender.apply(createBatch().build()).thenRunAsync(() -> appendEmptyBatches(count - 1), loop);
    }
  }

  private CommandBatch.Builder createBatch() {
    CommandBatch.Builder batch =
        CommandBatch.newBuilder()
            .setFormatVersion(FORMAT_VERSION)
            .setTerm(term)
            .setSequence(++lastSequence);
    if (publishesDigests) {
      digests.findLatest().ifPresent(batch::setDigest);
      publishedDigest = batch.getDigest().getValue();
    }
    return batch;
  }

  /** Ends the term, and returns the action that fails its outstanding commands. */
  Runnable endTerm() {
    term = 0;
    List<Submission<R>> outstanding = new ArrayList<>();
    batchesInFlight.values().forEach(outstanding::addAll);
    outstanding.addAll(queue);
    batchesInFlight.clear();
    queue.clear();
    queuedBytes = 0;
    return () -> failSubmissions(outstanding, createNotLeaderError());
  }

  CompletableFuture<R> submit(C command) {
    if (term == 0) {
      return CompletableFuture.failedFuture(createNotLeaderError());
    }
    int length = command.getSerializedSize();
    if (length > RatisSettings.MAX_COMMAND_BYTES) {
      return CompletableFuture.failedFuture(
          new KelvinException(
              ErrorCode.TOO_LARGE,
              "a catalog command has %d bytes; the limit is %d"
                  .formatted(length, RatisSettings.MAX_COMMAND_BYTES)));
    }
    if (queuedBytes + length > MAX_QUEUED_BYTES) {
      return CompletableFuture.failedFuture(
          new KelvinException(ErrorCode.UNAVAILABLE, "the catalog's commit queue is full"));
    }
    Submission<R> submission = new Submission<>(command.toByteString(), new CompletableFuture<>());
    queue.add(submission);
    queuedBytes += length;
    scheduleFlush();
    return submission.result();
  }

  /** Defers the flush past the loop's waiting actions, whose commands then share the entry. */
  private void scheduleFlush() {
    if (!isFlushScheduled && !queue.isEmpty()) {
      isFlushScheduled = true;
      loop.execute(this::flushQueue);
    }
  }

  private void flushQueue() {
    isFlushScheduled = false;
    while (!queue.isEmpty() && batchesInFlight.size() < MAX_IN_FLIGHT_BATCH_COUNT) {
      CommandBatch.Builder batch = createBatch();
      List<Submission<R>> submissions = new ArrayList<>();
      int batchBytes = 0;
      do {
        Submission<R> submission = queue.remove();
        submissions.add(submission);
        batch.addCommands(submission.command());
        batchBytes += submission.command().size();
      } while (!queue.isEmpty() && batchBytes + queue.element().command().size() < MAX_BATCH_BYTES);
      queuedBytes -= batchBytes;
      appendBatch(batch, submissions);
    }
  }

  private void appendBatch(CommandBatch.Builder batch, List<Submission<R>> submissions) {
    long sequence = batch.getSequence();
    batchesInFlight.put(sequence, submissions);
    appender
        .apply(batch.build())
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                loop.execute(() -> failSubmissions(removeBatch(sequence), failure));
              }
            });
  }

  /**
   * Applies the commands of a committed entry, and completes their futures if it is this term's.
   */
  void applyBatch(CommandBatch batch, List<C> commands) {
    List<Submission<R>> submissions =
        batch.getTerm() == term ? removeBatch(batch.getSequence()) : List.of();
    for (int index = 0; index < commands.size(); index++) {
      CompletableFuture<R> result =
          submissions.isEmpty() ? new CompletableFuture<>() : submissions.get(index).result();
      try {
        result.complete(state.apply(commands.get(index)));
      } catch (KelvinException rejection) {
        result.completeExceptionally(rejection);
      }
    }
  }

  private List<Submission<R>> removeBatch(long sequence) {
    scheduleFlush();
    return Objects.requireNonNullElse(batchesInFlight.remove(sequence), List.of());
  }

  private void failSubmissions(List<Submission<R>> submissions, Throwable failure) {
    KelvinException error = KelvinException.from(failure);
    submissions.forEach(submission -> submission.result().completeExceptionally(error));
  }
}
