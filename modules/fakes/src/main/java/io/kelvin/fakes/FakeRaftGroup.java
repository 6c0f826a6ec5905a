package io.kelvin.fakes;

import io.kelvin.consensus.RaftMember;
import io.kelvin.consensus.ReplicatedLog;
import io.kelvin.consensus.ReplicatedState;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.transport.EventLoop;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Logs whose leader the test chooses. Each member has its own state, and a deposed leader can go on
 * acting on it until it learns of the next term.
 */
public final class FakeRaftGroup<C, R> {
  private record Entry<C, R>(C command, Object submitter, CompletableFuture<R> result) {}

  /** The time from a command's submission to its commit. */
  public LongSupplier commitDelayMillis = () -> 5;

  /** The time from a commit until a member applies the command. */
  public LongSupplier applyDelayMillis = () -> 0;

  /** Runs when the leader resigns. */
  public Runnable resignationHandler = () -> deposeLeader(0);

  /** Returns the result of a change of the members, which has no effect. */
  public Supplier<CompletableFuture<Void>> memberChangeHandler =
      () -> {
        throw new UnsupportedOperationException("the members are fixed");
      };

  private final FakeLoop clock;
  private final List<RaftMember> members;
  private final ReplicatedState<C, R> committedState;
  private final List<Entry<C, R>> entries = new ArrayList<>();
  private final Map<RaftMember, Log> logs = new LinkedHashMap<>();
  private final List<BiConsumer<C, R>> commitListeners = new ArrayList<>();
  private final List<Consumer<C>> submitListeners = new ArrayList<>();
  private @Nullable Log leader;
  private long term;

  /** Creates a group that applies each command to {@code committedState} as it commits. */
  public FakeRaftGroup(
      FakeLoop clock, List<RaftMember> members, ReplicatedState<C, R> committedState) {
    this.clock = clock;
    this.members = members;
    this.committedState = committedState;
  }

  /** Calls {@code listener} with each command that is not rejected, at the instant it commits. */
  public void addCommitListener(BiConsumer<C, R> listener) {
    commitListeners.add(listener);
  }

  /** Calls {@code listener} with each command as a member submits it, before it commits. */
  public void addSubmitListener(Consumer<C> listener) {
    submitListeners.add(listener);
  }

  /** Starts or restarts a member, whose empty {@code state} is restored from a snapshot. */
  public ReplicatedLog<C, R> createLog(
      RaftMember self, ReplicatedState<C, R> state, EventLoop loop) {
    if (!entries.isEmpty()) {
      restoreSnapshot(state);
    }
    Log log = new Log(self, state, loop);
    logs.put(self, log);
    return log;
  }

  /** Ends the term, and tells its leader at once. */
  public void deposeLeader() {
    Log deposed = leader;
    deposeLeader(0);
    if (deposed != null) {
      deposed.stepDown(term);
    }
  }

  /** Ends the term. Its leader commits nothing more, and learns that after {@code delayMillis}. */
  public void deposeLeader(long delayMillis) {
    Log deposed = leader;
    leader = null;
    long nextTerm = ++term;
    if (deposed != null) {
      deposed.loop.schedule(delayMillis, () -> deposed.stepDown(nextTerm));
    }
  }

  public void electLeader(int index) {
    deposeLeader();
    Log elected = logs.get(members.get(index));
    if (elected == null) {
      throw new IllegalArgumentException("member " + index + " has no log");
    }
    elected.stepDown(term);
    elected.applyEntries();
    leader = elected;
    elected.leadingTerm = term;
    elected.listener.ifPresent(listener -> listener.onLeadershipAcquired(term));
  }

  private void restoreSnapshot(ReplicatedState<C, R> state) {
    try {
      ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
      committedState.captureSnapshot().writeTo(snapshot);
      state.readSnapshot(new ByteArrayInputStream(snapshot.toByteArray())).run();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void commitEntry(Entry<C, R> entry) {
    entries.add(entry);
    logs.values()
        .forEach(log -> log.loop.schedule(applyDelayMillis.getAsLong(), log::applyEntries));
    R result;
    try {
      result = committedState.apply(entry.command());
    } catch (KelvinException _) {
      // The submitter gets the rejection from its own state.
      return;
    }
    commitListeners.forEach(listener -> listener.accept(entry.command(), result));
  }

  private static KelvinException createNotLeaderError() {
    return new KelvinException(ErrorCode.NOT_LEADER, "this member is not the leader");
  }

  private final class Log implements ReplicatedLog<C, R> {
    final RaftMember self;
    final ReplicatedState<C, R> state;
    final EventLoop loop;
    final Map<Long, CompletableFuture<?>> pendingFutures = new LinkedHashMap<>();
    Optional<Listener> listener = Optional.empty();
    int appliedCount = entries.size();
    long futureCount;
    long lastCommitMillis;

    /** The term in which this member believes that it leads, or 0. */
    long leadingTerm;

    Log(RaftMember self, ReplicatedState<C, R> state, EventLoop loop) {
      this.self = self;
      this.state = state;
      this.loop = loop;
    }

    @Override
    public void start(Listener added) {
      listener = Optional.of(added);
    }

    @Override
    public CompletableFuture<R> submit(C command) {
      submitListeners.forEach(submitListener -> submitListener.accept(command));
      CompletableFuture<R> result = new CompletableFuture<>();
      lastCommitMillis =
          Math.max(lastCommitMillis, clock.getMillis() + commitDelayMillis.getAsLong());
      runIfConfirmed(
          result,
          lastCommitMillis - clock.getMillis(),
          () -> commitEntry(new Entry<>(command, this, result)));
      return result;
    }

    @Override
    public CompletableFuture<Void> awaitReadBarrier() {
      CompletableFuture<Void> barrier = new CompletableFuture<>();
      Runnable completion =
          () -> {
            applyEntries();
            barrier.complete(null);
          };
      runIfConfirmed(barrier, 1, () -> loop.execute(completion));
      return barrier;
    }

    @Override
    public Optional<RaftMember> getLeader() {
      return Optional.ofNullable(leader).map(log -> log.self);
    }

    @Override
    public void resignLeadership(String reason) {
      if (equals(leader)) {
        resignationHandler.run();
      }
    }

    @Override
    public boolean isReady() {
      return leader != null;
    }

    @Override
    public List<RaftMember> getMembers() {
      return members;
    }

    @Override
    public CompletableFuture<Void> setMembers(List<RaftMember> newMembers) {
      return memberChangeHandler.get();
    }

    /** Runs {@code action} if the term lasts; otherwise {@code future} fails at its end. */
    void runIfConfirmed(CompletableFuture<?> future, long delayMillis, Runnable action) {
      long startTerm = leadingTerm;
      if (startTerm == 0) {
        future.completeExceptionally(createNotLeaderError());
        return;
      }
      long futureId = futureCount++;
      pendingFutures.put(futureId, future);
      future.whenComplete((_, _) -> pendingFutures.remove(futureId));
      clock.schedule(
          delayMillis,
          () -> {
            if (term == startTerm) {
              action.run();
            }
          });
    }

    void applyEntries() {
      while (appliedCount < entries.size()) {
        Entry<C, R> entry = entries.get(appliedCount++);
        CompletableFuture<R> result =
            equals(entry.submitter()) ? entry.result() : new CompletableFuture<>();
        try {
          result.complete(state.apply(entry.command()));
        } catch (KelvinException rejection) {
          result.completeExceptionally(rejection);
        }
      }
    }

    void stepDown(long laterTerm) {
      if (leadingTerm == 0 || leadingTerm >= laterTerm) {
        return;
      }
      leadingTerm = 0;
      listener.ifPresent(Listener::onLeadershipLost);
      List<CompletableFuture<?>> failed = List.copyOf(pendingFutures.values());
      failed.forEach(future -> future.completeExceptionally(createNotLeaderError()));
    }
  }
}
