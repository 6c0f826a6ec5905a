package io.kelvin.consensus;

import com.google.protobuf.Int64Value;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.Transport;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Confirms leadership for reads, on the event loop. One round of calls serves all barriers that
 * were waiting when it began. The leader's state already holds every acknowledged command, since
 * commands are acknowledged as they are applied.
 *
 * <p>Ratis's own linearizable read skips the round if an earlier one confirmed the same commit
 * index, which lets an isolated leader answer; see journal/raft-reads.md.
 */
final class ReadBarriers {
  private final RaftOptions options;
  private final EventLoop loop;
  private final Transport transport;
  private final UnaryOperator<String> addressResolver;

  /** Supplies the member ids of the configuration, or of both during a change. */
  private final Supplier<List<List<String>>> configurations;

  /** Supplies the term in which this member leads at this instant, or 0. */
  private final LongSupplier leaderTerm;

  private List<CompletableFuture<Void>> waiting = new ArrayList<>();
  private @Nullable Round round;

  private final class Round {
    final long term;
    final List<CompletableFuture<Void>> barriers = waiting;
    final List<List<String>> quorumSets = configurations.get();
    final Set<String> confirmedIds = new HashSet<>(Set.of(options.selfId()));
    final Set<String> pendingIds = new TreeSet<>();

    Round(long term) {
      this.term = term;
      quorumSets.forEach(pendingIds::addAll);
      pendingIds.remove(options.selfId());
    }

    boolean isConfirmed() {
      return quorumSets.stream()
          .allMatch(ids -> RestartGate.isMajority(ids, confirmedIds::contains));
    }
  }

  ReadBarriers(
      RaftOptions options,
      EventLoop loop,
      Transport transport,
      UnaryOperator<String> addressResolver,
      Supplier<List<List<String>>> configurations,
      LongSupplier leaderTerm) {
    this.options = options;
    this.loop = loop;
    this.transport = transport;
    this.addressResolver = addressResolver;
    this.configurations = configurations;
    this.leaderTerm = leaderTerm;
  }

  /** Returns a barrier for the leader of {@code term}. */
  CompletableFuture<Void> addBarrier(long term) {
    CompletableFuture<Void> barrier = new CompletableFuture<>();
    waiting.add(barrier);
    startRound(term);
    return barrier;
  }

  /** Ends the term, and returns the action that fails its outstanding barriers. */
  Runnable endTerm() {
    List<CompletableFuture<Void>> outstanding = waiting;
    if (round != null) {
      outstanding.addAll(0, round.barriers);
    }
    waiting = new ArrayList<>();
    round = null;
    return () -> completeBarriers(outstanding, false);
  }

  private void startRound(long term) {
    if (round != null || waiting.isEmpty()) {
      return;
    }
    Round started = new Round(term);
    round = started;
    waiting = new ArrayList<>();
    if (started.pendingIds.isEmpty()) {
      loop.execute(() -> finishIfDecided(started));
    }
    for (String id : started.pendingIds) {
      transport
          .call(
              addressResolver.apply(id),
              RaftMethods.CONFIRM_TERM,
              Int64Value.of(term),
              4L * options.electionTimeoutMillis())
          .whenCompleteAsync(
              (reply, failure) -> {
                started.pendingIds.remove(id);
                // The id guards against an address that now belongs to another member.
                if (failure == null && reply.getValue().equals(id)) {
                  started.confirmedIds.add(id);
                }
                finishIfDecided(started);
              },
              loop);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void finishIfDecided(Round candidate) {
    if (candidate == round && (candidate.isConfirmed() || candidate.pendingIds.isEmpty())) {
      boolean isLeading = candidate.isConfirmed() && leaderTerm.getAsLong() == candidate.term;
      round = null;
      startRound(candidate.term);
      completeBarriers(candidate.barriers, isLeading);
    }
  }

  private static void completeBarriers(List<CompletableFuture<Void>> barriers, boolean isLeading) {
    for (CompletableFuture<Void> barrier : barriers) {
      if (isLeading) {
        barrier.complete(null);
      } else {
        barrier.completeExceptionally(CommandPipeline.createNotLeaderError());
      }
    }
  }
}
