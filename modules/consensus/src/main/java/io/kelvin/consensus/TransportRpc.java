package io.kelvin.consensus;

import com.google.protobuf.BytesValue;
import com.google.protobuf.UnsafeByteOperations;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.HostPort;
import io.kelvin.transport.Method;
import io.kelvin.transport.Transport;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.AbstractMessage;
import org.apache.ratis.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Carries Ratis's calls over the node's {@link Transport}, so that they share its port, its
 * authentication and its TLS. Every vote and acknowledgement passes the {@link RestartGate} and the
 * {@link SafetyGuard} here.
 */
final class TransportRpc implements RaftServerRpc, ServerFactory {
  private static final long SNAPSHOT_CHUNK_TIMEOUT_MILLIS = 30_000;

  /** Long enough for an election, and for the replication of a few entries. */
  private static final long HANDOVER_MILLIS = 5_000;

  private interface BlockingHandler {
    AbstractMessage handle(ByteBuffer request) throws IOException;
  }

  private final RaftOptions options;
  private final Transport transport;
  private final RestartGate gate;
  private final ReachabilityCheck reachability;
  private final LogDirectorySync directorySync;
  private final DamageDetector damageDetector;
  private final ReplicationMonitor replicationMonitor;
  private final DigestHistory digests;
  private final long timeoutMillis;
  private final Map<String, String> learnedAddresses = new ConcurrentHashMap<>();
  private final Map<RaftPeerId, LogAppender> appenders = new ConcurrentHashMap<>();
  private final ExecutorService handlerThreads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("raft-rpc-", 0).daemon().factory());
  private volatile @Nullable SafetyGuard guard;
  private volatile long suspensionEndNanos = System.nanoTime();
  private volatile long leaderContactNanos = System.nanoTime();

  TransportRpc(
      RaftOptions options,
      Transport transport,
      RestartGate gate,
      LogDirectorySync directorySync,
      DamageDetector damageDetector,
      ReplicationMonitor replicationMonitor,
      DigestHistory digests) {
    this.digests = digests;
    this.options = options;
    this.transport = transport;
    this.gate = gate;
    this.directorySync = directorySync;
    this.damageDetector = damageDetector;
    this.replicationMonitor = replicationMonitor;
    reachability = new ReachabilityCheck(transport);
    timeoutMillis = 6L * options.electionTimeoutMillis();
    registerHandler(RaftMethods.REQUEST_VOTE, this::handleRequestVote);
    registerHandler(RaftMethods.APPEND_ENTRIES, this::handleAppendEntries);
    registerHandler(RaftMethods.INSTALL_SNAPSHOT, this::handleInstallSnapshot);
  }

  /** Returns the configured address of a member, or else the one in the log. */
  String getAddress(String id) {
    return options.members().stream()
        .filter(member -> member.id().equals(id))
        .map(RaftMember::address)
        .findFirst()
        .orElseGet(() -> learnedAddresses.getOrDefault(id, ""));
  }

  /**
   * Drops this member's own calls for {@code durationMillis}, so that the others elect one of
   * themselves. It still votes and follows. Raft is safe under any loss of messages.
   */
  void suspendCalls(long durationMillis) {
    suspensionEndNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(durationMillis);
  }

  /** A member whose state has diverged stays suspended until it has another's. */
  boolean areCallsSuspended() {
    return digests.hasDiverged() || System.nanoTime() - suspensionEndNanos < 0;
  }

  /**
   * Returns whether a member that has diverged may make Raft's calls nevertheless. If its log is
   * the longest, no other can be elected, or reach the state that it needs. Without a leader it
   * therefore stands and replicates in every second period, and leaves the others to its peers. It
   * serves nothing meanwhile, since {@link #areCallsSuspended} remains true.
   */
  private boolean isHandingOverLog() {
    long leaderlessMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - leaderContactNanos);
    return digests.hasDiverged() && leaderlessMillis / HANDOVER_MILLIS % 2 == 1;
  }

  private void registerHandler(Method<BytesValue, BytesValue> method, BlockingHandler handler) {
    transport.register(
        method,
        request -> {
          request.payload().close();
          if (handlerThreads.isShutdown()) {
            throw new KelvinException(ErrorCode.UNAVAILABLE, "the coordinator is stopping");
          }
          return CompletableFuture.supplyAsync(
              () -> {
                try {
                  AbstractMessage reply = handler.handle(getBytes(request.message()));
                  // The reply can depend on a term or vote, which Ratis stores by a rename.
                  directorySync.syncIfChanged();
                  return Envelope.of(wrapMessage(reply));
                } catch (IOException e) {
                  throw new KelvinException(ErrorCode.UNAVAILABLE, e.toString(), e);
                }
              },
              handlerThreads);
        });
  }

  private AbstractMessage handleRequestVote(ByteBuffer bytes) throws IOException {
    RequestVoteRequestProto request = RequestVoteRequestProto.parseFrom(bytes);
    checkReceiver(request.getServerRequest());
    checkReachable(request.getServerRequest());
    checkGate(gate.allowsVote(request));
    // Given the voter's last entry, Ratis would ignore a vote from an empty log. The gate's rule
    // subsumes that one, and lets a single intact disk recover the group.
    return getGuard().handleRequestVote(request).toBuilder().clearLastEntry().build();
  }

  private AbstractMessage handleAppendEntries(ByteBuffer bytes) throws IOException {
    AppendEntriesRequestProto request = AppendEntriesRequestProto.parseFrom(bytes);
    checkReceiver(request.getServerRequest());
    checkReachable(request.getServerRequest());
    // Ratis rejects a lower term. Only that reply makes the leader start the election after which
    // this member can follow.
    checkGate(
        gate.allowsLeader(request.getLeaderTerm())
            || getGuard().getTerm() > request.getLeaderTerm());
    AppendEntriesReplyProto reply = getGuard().handleAppendEntries(request);
    if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS) {
      leaderContactNanos = System.nanoTime();
      replicationMonitor.recordLeaderCommit(request.getLeaderCommit());
    }
    return reply;
  }

  private AbstractMessage handleInstallSnapshot(ByteBuffer bytes) throws IOException {
    InstallSnapshotRequestProto request = InstallSnapshotRequestProto.parseFrom(bytes);
    checkReceiver(request.getServerRequest());
    long term = getGuard().getTerm();
    if (term > request.getLeaderTerm()) {
      return InstallSnapshotReplyProto.newBuilder()
          .setTerm(term)
          .setResult(InstallSnapshotResult.NOT_LEADER)
          .build();
    }
    checkGate(gate.allowsLeader(request.getLeaderTerm()));
    return getGuard().handleInstallSnapshot(request);
  }

  /** Keeps this process from being counted as another member, or as two. */
  private void checkReceiver(RaftRpcRequestProto header) throws IOException {
    String id = header.getReplyId().toStringUtf8();
    if (!id.equals(options.selfId())) {
      throw new CallException("coordinator " + options.selfId() + " got a request for " + id);
    }
  }

  /** Neither follows nor elects a member that cannot be called. */
  private void checkReachable(RaftRpcRequestProto header) throws IOException {
    String id = header.getRequestorId().toStringUtf8();
    if (!reachability.isReachable(getAddress(id))) {
      throw new CallException("coordinator " + options.selfId() + " cannot connect to " + id);
    }
  }

  private SafetyGuard getGuard() throws IOException {
    SafetyGuard current = guard;
    if (current == null) {
      throw new CallException("the log of coordinator " + options.selfId() + " is not open");
    }
    return current;
  }

  private void checkGate(boolean isAllowed) throws IOException {
    if (!isAllowed) {
      throw new CallException("coordinator " + options.selfId() + " is recovering after a restart");
    }
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    return getGuard()
        .sendRequestVote(
            request,
            () -> {
              checkGate(gate.allowsVote(request));
              directorySync.syncIfChanged();
              return RequestVoteReplyProto.parseFrom(
                  callPeer(
                      request.getServerRequest(),
                      RaftMethods.REQUEST_VOTE,
                      request,
                      timeoutMillis));
            });
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    AppendEntriesRequestProto current = getGuard().refreshCommitIndex(request);
    RaftRpcRequestProto header = request.getServerRequest();
    AppendEntriesReplyProto reply =
        AppendEntriesReplyProto.parseFrom(
            callPeer(header, RaftMethods.APPEND_ENTRIES, current, timeoutMillis));
    LogAppender appender = appenders.get(RaftPeerId.valueOf(header.getReplyId()));
    if (reply.getResult() == AppendEntriesReplyProto.AppendResult.INCONSISTENCY
        && appender != null
        && reply.getNextIndex() <= appender.getFollower().getMatchIndex()) {
      // The follower has lost entries that it acknowledged. Ratis would never resend them, and this
      // is its only call that lowers the match index.
      appender.getFollower().setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
    }
    return reply;
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    getGuard().checkLeadership(request.getLeaderTerm());
    damageDetector.checkSnapshotChunk(request);
    return InstallSnapshotReplyProto.parseFrom(
        callPeer(
            request.getServerRequest(),
            RaftMethods.INSTALL_SNAPSHOT,
            request,
            SNAPSHOT_CHUNK_TIMEOUT_MILLIS));
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    throw new CallException("leadership transfer is not supported");
  }

  private ByteBuffer callPeer(
      RaftRpcRequestProto header,
      Method<BytesValue, BytesValue> method,
      AbstractMessage request,
      long callTimeoutMillis)
      throws IOException {
    if (areCallsSuspended() && !isHandingOverLog()) {
      throw new CallException("coordinator " + options.selfId() + " has resigned");
    }
    String address = getAddress(header.getReplyId().toStringUtf8());
    try {
      return getBytes(
          transport.call(address, method, wrapMessage(request), callTimeoutMillis).get());
    } catch (ExecutionException e) {
      throw new CallException(KelvinException.from(e).getMessage());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw IOUtils.toInterruptedIOException(method.name() + " was interrupted", e);
    }
  }

  private static BytesValue wrapMessage(AbstractMessage message) {
    return BytesValue.of(UnsafeByteOperations.unsafeWrap(message.toByteArray()));
  }

  private static ByteBuffer getBytes(BytesValue value) {
    return ByteBuffer.wrap(value.getValue().toByteArray());
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    guard = new SafetyGuard(server, timeoutMillis);
    return this;
  }

  @Override
  public LogAppender newLogAppender(
      RaftServer.Division division, LeaderState leaderState, FollowerInfo follower) {
    addRaftPeers(List.of(follower.getPeer()));
    LogAppender appender = LogAppender.newLogAppenderDefault(division, leaderState, follower);
    LogAppender previous = appenders.put(follower.getId(), appender);
    if (previous != null && previous.getLeaderState().equals(leaderState)) {
      // Ratis replaces an appender that has failed, and reports the cause only to its logger.
      long nextIndex = previous.getFollower().getNextIndex();
      try {
        handlerThreads.execute(() -> damageDetector.checkLogEntries(division, nextIndex));
      } catch (RejectedExecutionException _) {
        // The member is stopping, which an exception from here would block forever.
      }
    }
    return appender;
  }

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {
    peers.forEach(peer -> learnedAddresses.put(peer.getId().toString(), peer.getAddress()));
  }

  @Override
  public RpcType getRpcType() {
    return new TransportRpcType();
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    HostPort address = HostPort.parse(getAddress(options.selfId()));
    return InetSocketAddress.createUnresolved(address.host(), address.port());
  }

  @Override
  public void start() {}

  @Override
  public void handleException(RaftPeerId peerId, Exception failure, boolean reconnect) {
    LogAppender appender = appenders.get(peerId);
    // Ratis wraps a failure to read a snapshot, and passes that of a call unchanged.
    if (appender != null && failure instanceof IllegalStateException) {
      damageDetector.checkSnapshotFile(appender.getServer());
    }
  }

  @Override
  public void close() {
    guard = null;
    handlerThreads.shutdown();
  }
}
