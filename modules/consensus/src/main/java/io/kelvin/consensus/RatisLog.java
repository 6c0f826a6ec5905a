package io.kelvin.consensus;

import com.google.protobuf.Int64Value;
import com.google.protobuf.MessageLite;
import com.google.protobuf.StringValue;
import io.kelvin.consensus.proto.MemberAddress;
import io.kelvin.consensus.proto.MemberStatus;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.HostPort;
import io.kelvin.transport.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link ReplicatedLog} on Apache Ratis, with an fsynced log, whose calls travel over the node's
 * transport. If the log cannot be opened or written, an exception escapes on the event loop.
 */
public final class RatisLog<C extends MessageLite, R>
    implements ReplicatedLog<C, R>, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RatisLog.class);
  private static final long LEADERSHIP_POLL_MILLIS = 50;
  private static final long DIGEST_INTERVAL_MILLIS = 500;
  private static final long TERM_CHECK_INTERVAL_MILLIS = 500;
  private static final long FLUSH_TIMEOUT_MILLIS = 2_000;

  /** Long enough for the next leader to resign too, so that the third member is elected. */
  private static final long RESIGNATION_MILLIS = 6_000;

  private final RaftOptions options;
  private final EventLoop loop;
  private final RestartGate gate;
  private final MissingMembersPermit permit;
  private final RestartRecovery recovery;
  private final ReplicationMonitor replicationMonitor;
  private final TransportRpc rpc;
  private final CommandPipeline<C, R> pipeline;
  private final ReadBarriers barriers;
  private final MembershipCheck membershipCheck;
  private final LoopStateMachine<C, R> stateMachine;
  private final DigestHistory digests = new DigestHistory();
  private final StateSender stateSender;
  private final FlushMonitor flushMonitor = new FlushMonitor();
  private final Thread starter =
      Thread.ofPlatform().name("raft-start").daemon().unstarted(this::startServer);

  private volatile @Nullable RatisServer server;
  private volatile boolean isClosed;

  // Confined to the event loop.
  private @Nullable Listener listener;
  private boolean hasLed;

  /** Registers Raft's methods with {@code transport}; {@link #start} opens the log. */
  public RatisLog(
      RaftOptions options, ReplicatedState<C, R> state, EventLoop loop, Transport transport) {
    validateMembers(options.members());
    if (options.members().stream().noneMatch(member -> member.id().equals(options.selfId()))) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          "coordinator " + options.selfId() + " is not among the members " + options.members());
    }
    this.options = options;
    this.loop = loop;
    gate = new RestartGate(options);
    permit = new MissingMembersPermit(options);
    recovery = new RestartRecovery(options, gate, permit, transport, loop, this::getStatus);
    pipeline = new CommandPipeline<>(state, digests, loop, batch -> getServer().appendBatch(batch));
    stateSender = new StateSender(state, digests, loop, transport);
    StateFetcher fetcher = new StateFetcher(options.selfId(), state, transport, this::getMembers);
    stateMachine =
        new LoopStateMachine<>(
            state, pipeline, digests, fetcher, loop, options, new StateCallbacks());
    replicationMonitor =
        new ReplicationMonitor(
            options.electionTimeoutMillis(),
            loop::getMillis,
            () -> stateMachine.getLastAppliedTermIndex().getIndex());
    DamageDetector damageDetector =
        new DamageDetector(
            stateMachine.getStateMachineStorage(), damage -> stopMember("read", damage));
    rpc =
        new TransportRpc(
            options,
            transport,
            gate,
            stateMachine.data(),
            damageDetector,
            replicationMonitor,
            digests);
    membershipCheck = new MembershipCheck(options, transport);
    barriers =
        new ReadBarriers(
            options,
            loop,
            transport,
            rpc::getAddress,
            () -> getServer().getQuorumSets(),
            () -> getServer().getLeaderTerm());
    transport.register(RaftMethods.CONFIRM_TERM, this::confirmTerm);
    transport.register(
        RaftMethods.GET_STATUS,
        loop,
        _ ->
            CompletableFuture.completedFuture(
                getStatus()
                    .orElseThrow(
                        () -> new KelvinException(ErrorCode.UNAVAILABLE, "the log is not open"))));
  }

  /** Runs on a network thread, so that a busy event loop does not delay the leader's reads. */
  private CompletableFuture<Envelope<StringValue>> confirmTerm(Envelope<Int64Value> request) {
    request.payload().close();
    long term = request.message().getValue();
    if (!gate.allowsLeader(term) || getServer().getInfo().getCurrentTerm() > term) {
      throw CommandPipeline.createNotLeaderError();
    }
    return CompletableFuture.completedFuture(Envelope.of(StringValue.of(options.selfId())));
  }

  private final class StateCallbacks implements LoopStateMachine.Callbacks {
    @Override
    public void onLeadershipChanged() {
      loop.execute(RatisLog.this::refreshLeadership);
    }

    @Override
    public void requestSnapshot() {
      findServer().ifPresent(RatisServer::requestSnapshot);
    }
  }

  @Override
  public void start(Listener newListener) {
    listener = newListener;
    starter.start();
  }

  /** Opens the log, which can take seconds with a large snapshot. */
  private void startServer() {
    try {
      permit.consumeFile();
      stateMachine.recoverMetadata();
      server = new RatisServer(options, getInitialMembers(), stateMachine, rpc);
      loop.execute(recovery::pollPeers);
      loop.execute(this::pollServer);
      loop.execute(this::appendPendingDigest);
      loop.execute(this::checkTermStored);
    } catch (IOException | RuntimeException e) {
      stopMember("open", e);
    }
  }

  /** Throws on the event loop, because this member cannot {@code operation} its files. */
  private void stopMember(String operation, Exception failure) {
    String causes =
        Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
            .filter(cause -> !(cause instanceof CompletionException))
            .map(cause -> cause.getClass() == IOException.class ? cause.getMessage() : cause)
            .map(String::valueOf)
            .collect(Collectors.joining(": "));
    loop.execute(
        () -> {
          if (!isClosed) {
            throw new KelvinException(
                ErrorCode.CORRUPT_DATA,
                ("cannot %s the Raft log in %s: %s. If a file is damaged or missing and the other"
                        + " coordinators are intact, remove that directory and restart; this one"
                        + " will catch up. If they are not, keep it: it may be the last copy of"
                        + " the catalog.")
                    .formatted(operation, options.directory(), causes),
                failure);
          }
        });
  }

  /** Returns no members for a new coordinator that an existing group has yet to add. */
  private List<RaftMember> getInitialMembers() {
    if (stateMachine.getStateMachineStorage().hasConfiguration()) {
      return options.members();
    }
    Collection<MemberStatus> statuses = recovery.fetchStatuses().join().values();
    if (statuses.isEmpty()) {
      return options.members();
    }
    MemberStatus mostRecent = RestartGate.findMostRecent(statuses);
    boolean isJoining =
        mostRecent.getLastIndex() >= 0
            && mostRecent.getMembersList().stream()
                .noneMatch(member -> member.getId().equals(options.selfId()));
    return isJoining ? List.of() : options.members();
  }

  private void pollServer() {
    refreshLeadership();
    if (isClosed) {
      return;
    }
    if (!getServer().getInfo().isAlive()) {
      throw new IllegalStateException(
          "coordinator %s was removed from the group, or its Raft server failed; see the log above"
              .formatted(options.selfId()));
    }
    long stalledMillis = flushMonitor.updateStalledMillis(getServer(), LEADERSHIP_POLL_MILLIS);
    if (stalledMillis >= FLUSH_TIMEOUT_MILLIS) {
      resignLeadership("its fsync is " + stalledMillis + " ms behind those of the followers");
    }
    loop.schedule(LEADERSHIP_POLL_MILLIS, this::pollServer);
  }

  /** Lets the members compare the last commands of an idle group before one of them leads. */
  private void appendPendingDigest() {
    if (!isClosed) {
      pipeline.appendPendingDigest();
      loop.schedule(DIGEST_INTERVAL_MILLIS, this::appendPendingDigest);
    }
  }

  private void checkTermStored() {
    Thread.startVirtualThread(
        () -> {
          try {
            getServer().checkTermStored();
            loop.execute(
                () -> {
                  if (!isClosed) {
                    loop.schedule(TERM_CHECK_INTERVAL_MILLIS, this::checkTermStored);
                  }
                });
          } catch (IOException e) {
            stateMachine.notifyLogFailed(e, null);
          }
        });
  }

  private void refreshLeadership() {
    long term =
        rpc.areCallsSuspended() ? 0 : findServer().map(RatisServer::getLeaderTerm).orElse(0L);
    if (term == pipeline.getTerm() || listener == null) {
      return;
    }
    if (pipeline.getTerm() != 0) {
      Runnable failCommands = pipeline.endTerm();
      Runnable failBarriers = barriers.endTerm();
      listener.onLeadershipLost();
      failCommands.run();
      failBarriers.run();
    }
    if (term != 0) {
      pipeline.beginTerm(term);
      listener.onLeadershipAcquired(term);
      pipeline.appendEmptyBatches(hasLed ? 0 : options.warmUpEntryCount());
      hasLed = true;
    }
  }

  @Override
  public CompletableFuture<R> submit(C command) {
    return pipeline.submit(command);
  }

  @Override
  public CompletableFuture<Void> awaitReadBarrier() {
    if (pipeline.getTerm() == 0) {
      return CompletableFuture.failedFuture(CommandPipeline.createNotLeaderError());
    }
    return barriers.addBarrier(pipeline.getTerm());
  }

  @Override
  public void publishDigests() {
    pipeline.publishDigests();
  }

  @Override
  public void resignLeadership(String reason) {
    if (getServer().getInfo().isLeader() && !rpc.areCallsSuspended()) {
      LOGGER.warn("this coordinator resigns the leadership, because {}", reason);
      rpc.suspendCalls(RESIGNATION_MILLIS);
      loop.execute(this::refreshLeadership);
    }
  }

  @Override
  public Optional<RaftMember> getLeader() {
    return findServer().map(running -> running.getInfo().getLeaderId()).map(this::toMember);
  }

  @Override
  public boolean isReady() {
    return getStatus().isPresent()
        && !digests.hasDiverged()
        && gate.isStateCurrent(stateMachine.getLastAppliedTermIndex())
        && (getServer().getLeaderTerm() != 0 || replicationMonitor.isCurrent())
        && getMembers().stream().anyMatch(member -> member.id().equals(options.selfId()));
  }

  @Override
  public List<RaftMember> getMembers() {
    return findServer()
        .map(running -> toMembers(running.getConfiguration().getCurrentPeers()))
        .orElse(options.members());
  }

  @Override
  public CompletableFuture<Void> setMembers(List<RaftMember> members) {
    try {
      validateMembers(members);
      if (pipeline.getTerm() == 0) {
        throw CommandPipeline.createNotLeaderError();
      }
    } catch (KelvinException e) {
      return CompletableFuture.failedFuture(e);
    }
    return membershipCheck
        .checkChange(getMembers(), members)
        .thenComposeAsync(_ -> getServer().setMembers(members), loop)
        .whenCompleteAsync((_, _) -> {}, loop);
  }

  private static void validateMembers(List<RaftMember> members) {
    members.forEach(member -> HostPort.parse(member.address()));
    if (members.isEmpty()
        || members.stream().anyMatch(member -> member.id().isEmpty())
        || members.stream().map(RaftMember::id).distinct().count() < members.size()
        || members.stream().map(RaftMember::address).distinct().count() < members.size()) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          "members must be one or more distinct ids with distinct addresses, got " + members);
    }
  }

  /** Returns this member's status, and tells the gate of its progress. */
  private Optional<MemberStatus> getStatus() {
    return findServer()
        .filter(running -> running.getInfo().isAlive())
        .map(
            running -> {
              long leaderTerm = running.getLeaderTerm();
              TermIndex lastEntry = running.getLastEntry();
              long term = running.getInfo().getCurrentTerm();
              RaftConfiguration configuration = running.getConfiguration();
              return MemberStatus.newBuilder()
                  .setId(options.selfId())
                  .setTerm(term)
                  .setLastTerm(lastEntry.getTerm())
                  .setLastIndex(lastEntry.getIndex())
                  .setIsLeader(leaderTerm != 0 && leaderTerm == term)
                  .setIsCaughtUp(gate.updateProgress(term, lastEntry))
                  .addAllMembers(toAddresses(toMembers(configuration.getCurrentPeers())))
                  .addAllPreviousMembers(toAddresses(toMembers(configuration.getPreviousPeers())))
                  .addAllConfiguredMembers(toAddresses(options.members()))
                  .build();
            });
  }

  private static List<MemberAddress> toAddresses(List<RaftMember> members) {
    return members.stream()
        .map(
            member ->
                MemberAddress.newBuilder().setId(member.id()).setAddress(member.address()).build())
        .toList();
  }

  private List<RaftMember> toMembers(Collection<RaftPeer> peers) {
    return peers.stream()
        .map(peer -> toMember(peer.getId()))
        .sorted(Comparator.comparing(RaftMember::id))
        .toList();
  }

  private RaftMember toMember(RaftPeerId id) {
    return new RaftMember(id.toString(), rpc.getAddress(id.toString()));
  }

  private Optional<RatisServer> findServer() {
    return isClosed ? Optional.empty() : Optional.ofNullable(server);
  }

  private RatisServer getServer() {
    return Objects.requireNonNull(server);
  }

  /** Stops this member. Any thread can call this. */
  @Override
  public void close() {
    isClosed = true;
    try {
      stateMachine.stop();
      starter.join();
      if (server != null) {
        getServer().close();
      }
      rpc.close();
      stateSender.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
