package io.kelvin.coordinator;

import io.kelvin.catalog.CatalogState;
import io.kelvin.consensus.RaftMember;
import io.kelvin.consensus.ReplicatedLog;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommandResult;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Logs that share one catalog, and whose leader the test chooses. */
final class FakeRaftGroup {
  static final long COMMIT_MILLIS = 5;

  final CatalogState catalog = new CatalogState();
  private final FakeLoop loop;
  private final List<RaftMember> members;
  private final Map<RaftMember, ReplicatedLog.Listener> listeners = new HashMap<>();
  private RaftMember leader;
  private long term;

  FakeRaftGroup(FakeLoop loop, List<RaftMember> members) {
    this.loop = loop;
    this.members = members;
  }

  void deposeLeader() {
    RaftMember deposed = leader;
    leader = null;
    term++;
    if (deposed != null) {
      listeners.get(deposed).onLeadershipLost();
    }
  }

  void electLeader(int index) {
    deposeLeader();
    leader = members.get(index);
    listeners.get(leader).onLeadershipAcquired(term);
  }

  ReplicatedLog<Command, CommandResult> createLog(RaftMember self) {
    return new ReplicatedLog<>() {
      @Override
      public void start(Listener listener) {
        listeners.put(self, listener);
      }

      @Override
      public CompletableFuture<CommandResult> submit(Command command) {
        return runAsLeader(self, COMMIT_MILLIS, () -> catalog.apply(command));
      }

      @Override
      public CompletableFuture<Void> awaitReadBarrier() {
        return runAsLeader(self, 1, () -> null);
      }

      @Override
      public Optional<RaftMember> getLeader() {
        return Optional.ofNullable(leader);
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
        throw new UnsupportedOperationException("the members are fixed");
      }
    };
  }

  private <T> CompletableFuture<T> runAsLeader(
      RaftMember self, long delayMillis, Supplier<T> work) {
    long startTerm = term;
    return CompletableFuture.supplyAsync(
        () -> {
          if (term != startTerm || !self.equals(leader)) {
            throw LeaderTerm.createNotLeaderError();
          }
          return work.get();
        },
        action -> loop.schedule(delayMillis, action));
  }
}
