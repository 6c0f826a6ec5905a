package io.kelvin.catalog;

import io.kelvin.consensus.RaftMember;
import io.kelvin.consensus.RaftOptions;
import io.kelvin.consensus.RatisLog;
import io.kelvin.consensus.ReplicatedLog;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommandResult;
import io.kelvin.transport.IoThreads;
import io.kelvin.transport.NettyTransport;
import io.kelvin.transport.Secret;
import io.kelvin.transport.ThreadEventLoop;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A catalog on a real Raft log, for tests and benchmarks. */
final class CatalogMember implements ReplicatedLog.Listener, AutoCloseable {
  private static final Secret SECRET = new Secret("the secret of the test cluster");

  final CatalogState state = new CatalogState();
  private final IoThreads threads = new IoThreads(1, 16 << 20);
  private final NettyTransport transport =
      new NettyTransport(threads, NettyTransport.Options.forLoopback(SECRET));
  private final ThreadEventLoop loop = new ThreadEventLoop("catalog");
  private final CompletableFuture<Void> leadership = new CompletableFuture<>();
  private final RaftMember self;
  private RatisLog<Command, CommandResult> log;

  CatalogMember(String id) {
    self = new RaftMember(id, transport.getAddress());
  }

  RaftMember getSelf() {
    return self;
  }

  /** Opens the log; the returned future completes when this member leads. */
  CompletableFuture<Void> start(Path directory, List<RaftMember> members) {
    RaftOptions options = new RaftOptions(self.id(), members, directory, false, 32 << 20);
    log = new RatisLog<>(options, state, loop, transport);
    loop.execute(() -> log.start(this));
    return leadership;
  }

  <T> T evaluate(Function<ReplicatedLog<Command, CommandResult>, T> function) {
    return CompletableFuture.supplyAsync(() -> function.apply(log), loop).join();
  }

  @Override
  public void onLeadershipAcquired(long term) {
    leadership.complete(null);
  }

  @Override
  public void onLeadershipLost() {}

  @Override
  public void close() {
    log.close();
    loop.close();
    transport.close();
    threads.close();
  }
}
