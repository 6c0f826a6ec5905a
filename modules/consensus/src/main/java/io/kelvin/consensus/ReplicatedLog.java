package io.kelvin.consensus;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * One member's view of a log whose commands drive a {@link ReplicatedState}. Every method is called
 * on the event loop that owns the state; futures complete and listeners run on that loop too.
 *
 * @param <C> the type of commands
 * @param <R> the type of their results
 */
public interface ReplicatedLog<C, R> {
  /** Receives changes of this member's leadership. The two calls alternate. */
  interface Listener {
    /** This member leads in {@code term}, and has applied every command of earlier terms. */
    void onLeadershipAcquired(long term);

    void onLeadershipLost();
  }

  /** Starts applying commands. Called once, before any other method. */
  void start(Listener listener);

  /**
   * Appends {@code command}, batched with others. Commands apply in the order of submission, and
   * only in the term in which they were submitted. The future completes directly after the command
   * is applied, with its result or its rejection. It fails with NOT_LEADER if this member does not
   * lead or stops leading, in which case the command may or may not commit.
   */
  CompletableFuture<R> submit(C command);

  /**
   * Completes once a quorum has confirmed this member's leadership, and the state holds every
   * command whose result any member returned before the call. Fails with NOT_LEADER otherwise.
   */
  CompletableFuture<Void> awaitReadBarrier();

  /**
   * Logs the state's digest from now until the term ends. A member whose digest differs then takes
   * this one's state, so the leader calls this only once it has reason to trust its own.
   */
  default void publishDigests() {}

  /** Ends this member's leadership, and keeps it from standing for a few seconds. */
  void resignLeadership(String reason);

  /** Returns the member that this one believes to lead, which can be itself. */
  Optional<RaftMember> getLeader();

  /**
   * Returns whether this member has caught up since it started, votes, and leads or keeps up with a
   * leader.
   */
  boolean isReady();

  /** Returns the voting members, as far as this member knows. */
  List<RaftMember> getMembers();

  /**
   * Changes the voting members, but not their addresses. The new ones, and a majority of all, must
   * be running. Only the leader accepts this.
   */
  CompletableFuture<Void> setMembers(List<RaftMember> members);
}
