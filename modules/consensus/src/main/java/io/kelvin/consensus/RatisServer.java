package io.kelvin.consensus;

import io.kelvin.consensus.proto.CommandBatch;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.exceptions.NotLeaderException;
import org.apache.ratis.protocol.exceptions.ReconfigurationInProgressException;
import org.apache.ratis.protocol.exceptions.ReconfigurationTimeoutException;
import org.apache.ratis.protocol.exceptions.SetConfigurationException;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.StateMachine;
import org.jspecify.annotations.Nullable;

/** A running Ratis server of one group, with the calls that {@link RatisLog} makes to it. */
final class RatisServer implements AutoCloseable {
  private static final long SNAPSHOT_REQUEST_TIMEOUT_MILLIS = 60_000;

  private final RaftServer server;
  private final RaftServer.Division division;
  private final TermMonitor termMonitor;
  private final ClientId clientId = ClientId.randomId();
  private final AtomicLong lastCallId = new AtomicLong();

  /** One thread keeps batches in the order of submission. */
  private final ExecutorService appendExecutor =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("raft-append").daemon().factory());

  private interface Call {
    CompletableFuture<RaftClientReply> start() throws IOException;
  }

  /** Starts a server whose log, if it has no configuration yet, has {@code initialMembers}. */
  RatisServer(
      RaftOptions options,
      List<RaftMember> initialMembers,
      StateMachine stateMachine,
      TransportRpc rpc)
      throws IOException {
    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(options.selfId()))
            .setGroup(RaftGroup.valueOf(RatisSettings.GROUP_ID, toPeers(initialMembers)))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setProperties(RatisSettings.createProperties(options))
            .setParameters(TransportRpcType.createParameters(rpc))
            .setStateMachine(stateMachine)
            .build();
    try {
      server.start();
      division = server.getDivision(RatisSettings.GROUP_ID);
      termMonitor = new TermMonitor(division.getRaftStorage().getStorageDir().getRoot().toPath());
    } catch (IOException | RuntimeException e) {
      server.close();
      throw e;
    }
  }

  DivisionInfo getInfo() {
    return division.getInfo();
  }

  RaftConfiguration getConfiguration() {
    return division.getRaftConf();
  }

  /** Returns the member ids of the configuration, or of both during a change. */
  List<List<String>> getQuorumSets() {
    RaftConfiguration configuration = getConfiguration();
    return Stream.of(configuration.getCurrentPeers(), configuration.getPreviousPeers())
        .filter(peers -> !peers.isEmpty())
        .map(peers -> peers.stream().map(peer -> peer.getId().toString()).toList())
        .toList();
  }

  /** Returns the term in which this member leads and has applied all earlier terms, or 0. */
  long getLeaderTerm() {
    long term = getInfo().getCurrentTerm();
    boolean isLeading = getInfo().isAlive() && getInfo().isLeaderReady();
    return isLeading && getInfo().getCurrentTerm() == term ? term : 0;
  }

  /** Returns the position of the last entry in the log or its snapshot. */
  TermIndex getLastEntry() {
    TermIndex last = division.getRaftLog().getLastEntryTermIndex();
    if (last != null) {
      return last;
    }
    SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
    return snapshot == null ? TermIndex.INITIAL_VALUE : snapshot.getTermIndex();
  }

  /** Fails if a write of the member's term has failed. One thread may call it at a time. */
  void checkTermStored() throws IOException {
    termMonitor.checkTerms(
        getInfo().getCurrentTerm(),
        division.getRaftStorage().getMetadataFile().getMetadata().getTerm());
  }

  /** Returns the index of the last entry that this member has fsynced. */
  long getFlushIndex() {
    return division.getRaftLog().getFlushIndex();
  }

  /**
   * Returns whether this member leads, and a majority without it has fsynced past {@code index}.
   */
  boolean haveFollowersFlushedPast(long index) {
    long[] matchIndices = getInfo().getFollowerMatchIndices();
    return matchIndices != null
        && 2 * Arrays.stream(matchIndices).filter(matchIndex -> matchIndex > index).count()
            > getConfiguration().getCurrentPeers().size();
  }

  CompletableFuture<Void> appendBatch(CommandBatch batch) {
    Message message =
        Message.valueOf(
            org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations.unsafeWrap(
                batch.toByteArray()));
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(server.getId())
            .setGroupId(RatisSettings.GROUP_ID)
            .setCallId(lastCallId.incrementAndGet())
            .setType(RaftClientRequest.writeRequestType())
            .setMessage(message)
            .build();
    // The server's own entry point would block the caller until Ratis's client thread has run, and
    // a leader that was removed waits for that thread while it holds the lock that it needs.
    var protocol = (RaftClientAsynchronousProtocol) division;
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(
            _ -> checkReply(() -> protocol.submitClientRequestAsync(request), ErrorCode.NOT_LEADER),
            appendExecutor);
  }

  CompletableFuture<Void> setMembers(List<RaftMember> members) {
    SetConfigurationRequest request =
        new SetConfigurationRequest(
            clientId,
            server.getId(),
            RatisSettings.GROUP_ID,
            lastCallId.incrementAndGet(),
            toPeers(members));
    return checkReply(() -> server.setConfigurationAsync(request), ErrorCode.REFUSED);
  }

  /** Makes Ratis ask the state machine for its latest snapshot, and compact the log up to it. */
  void requestSnapshot() {
    server.snapshotManagementAsync(
        SnapshotManagementRequest.newCreate(
            clientId,
            server.getId(),
            RatisSettings.GROUP_ID,
            lastCallId.incrementAndGet(),
            SNAPSHOT_REQUEST_TIMEOUT_MILLIS,
            1));
  }

  private static CompletableFuture<Void> checkReply(Call call, ErrorCode failureCode) {
    CompletableFuture<RaftClientReply> future;
    try {
      future = call.start();
    } catch (IOException | RuntimeException e) {
      future = CompletableFuture.failedFuture(e);
    }
    return future.handle(
        (reply, failure) -> {
          if (failure == null && reply.isSuccess()) {
            return null;
          }
          Throwable cause = failure == null ? reply.getException() : failure;
          ErrorCode code = cause instanceof NotLeaderException ? ErrorCode.NOT_LEADER : failureCode;
          throw new KelvinException(code, describeFailure(cause), cause);
        });
  }

  private static String describeFailure(@Nullable Throwable failure) {
    return switch (failure) {
      case CompletionException wrapper -> describeFailure(wrapper.getCause());
      case SetConfigurationException _ ->
          "half or more of the named coordinators are new. Add one coordinator at a time, and remove"
              + " the old ones afterwards; the members are unchanged";
      case ReconfigurationTimeoutException _ ->
          "a new coordinator did not respond or catch up in time; see its log. The members are"
              + " unchanged";
      case ReconfigurationInProgressException _ ->
          "another change of the coordinators is in progress; retry when it has ended";
      case null, default -> "the Raft request failed: " + failure;
    };
  }

  private static List<RaftPeer> toPeers(List<RaftMember> members) {
    return members.stream()
        .map(
            member -> RaftPeer.newBuilder().setId(member.id()).setAddress(member.address()).build())
        .toList();
  }

  @Override
  public void close() throws IOException {
    server.close();
    appendExecutor.shutdown();
  }
}
