package io.kelvin.consensus;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.transport.EventLoop;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A log of one member that always leads and stores nothing, for tests and simulations. */
public final class LocalLog<C, R> implements ReplicatedLog<C, R> {
  private final RaftMember self;
  private final ReplicatedState<C, R> state;
  private final EventLoop loop;

  public LocalLog(RaftMember self, ReplicatedState<C, R> state, EventLoop loop) {
    this.self = self;
    this.state = state;
    this.loop = loop;
  }

  @Override
  public void start(Listener listener) {
    loop.execute(() -> listener.onLeadershipAcquired(1));
  }

  @Override
  public CompletableFuture<R> submit(C command) {
    return CompletableFuture.supplyAsync(() -> state.apply(command), loop);
  }

  @Override
  public CompletableFuture<Void> awaitReadBarrier() {
    return CompletableFuture.runAsync(() -> {}, loop);
  }

  @Override
  public Optional<RaftMember> getLeader() {
    return Optional.of(self);
  }

  /** Does nothing, since there is no other member. */
  @Override
  public void resignLeadership(String reason) {}

  @Override
  public boolean isReady() {
    return true;
  }

  @Override
  public List<RaftMember> getMembers() {
    return List.of(self);
  }

  @Override
  public CompletableFuture<Void> setMembers(List<RaftMember> members) {
    return CompletableFuture.failedFuture(
        new KelvinException(ErrorCode.REFUSED, "a local log has exactly one member"));
  }
}
