package io.kelvin.consensus;

import java.io.IOException;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.IOUtils;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.function.CheckedSupplier;

/**
 * Enforces the rules of Raft that Ratis 3.3.1 can break; journal/raft-safety.md lists them.
 *
 * <p>Peers' requests reach Ratis one at a time, each until its reply. Ratis checks a request under
 * its monitor but appends outside it, so a concurrent request would see a log without entries that
 * are about to be acknowledged, or with entries that are not yet durable. Thread-safe.
 */
final class SafetyGuard {
  private final RaftServer server;
  private final long lockTimeoutMillis;
  private final Lock lock = new ReentrantLock(true);

  /** The highest term in which a peer has voted for this member. Guarded by the lock. */
  private long grantedTerm = -1;

  /** The highest term whose election this member has abandoned for a new pre-vote. */
  private final AtomicLong abandonedTerm = new AtomicLong(-1);

  /** The term of each peer's pre-vote for this member, until that peer is asked for another. */
  private final Map<RaftPeerId, Long> preVoteTerms = new ConcurrentHashMap<>();

  /** The highest term in which this member has requested votes, and which it has thus stored. */
  private final AtomicLong requestedTerm = new AtomicLong();

  SafetyGuard(RaftServer server, long lockTimeoutMillis) {
    this.server = server;
    this.lockTimeoutMillis = lockTimeoutMillis;
  }

  long getTerm() throws IOException {
    return getDivision().getInfo().getCurrentTerm();
  }

  RequestVoteReplyProto handleRequestVote(RequestVoteRequestProto request) throws IOException {
    return handleRequest(() -> server.requestVote(request));
  }

  AppendEntriesReplyProto handleAppendEntries(AppendEntriesRequestProto request)
      throws IOException {
    return handleRequest(() -> server.appendEntries(limitCommitIndex(request)));
  }

  InstallSnapshotReplyProto handleInstallSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    return handleRequest(
        () -> {
          followSender(request);
          checkStateMachineIdle();
          truncateConflict(TermIndex.valueOf(request.getSnapshotChunk().getTermIndex()));
          prepareInstallation(request);
          return server.installSnapshot(request);
        });
  }

  /** Returns the reply that {@code sender} obtains to this member's {@code request}. */
  RequestVoteReplyProto sendRequestVote(
      RequestVoteRequestProto request, CheckedSupplier<RequestVoteReplyProto, IOException> sender)
      throws IOException {
    RaftPeerId peerId = RaftPeerId.valueOf(request.getServerRequest().getReplyId());
    long term = request.getCandidateTerm();
    if (request.getPreVote()) {
      abandonedTerm.accumulateAndGet(term, Math::max);
      preVoteTerms.remove(peerId);
    } else {
      requestedTerm.accumulateAndGet(term, Math::max);
    }
    RequestVoteReplyProto reply = sender.get();
    if (!reply.getServerReply().getSuccess()) {
      return reply;
    }
    return callWithLock(
        () -> {
          if (request.getPreVote()) {
            preVoteTerms.merge(peerId, term, Math::max);
          } else {
            grantedTerm = Math.max(grantedTerm, term);
          }
          return reply;
        });
  }

  /**
   * Fails unless this member leads in {@code term}. Ratis builds a leader's requests without a
   * lock, so one that is completed after the term can carry a later term or commit index.
   */
  void checkLeadership(long term) throws IOException {
    DivisionInfo info = getDivision().getInfo();
    if (!info.isLeader() || info.getCurrentTerm() != term) {
      throw createError("does not lead in term " + term);
    }
  }

  /**
   * Returns {@code request} with the current commit index, or fails as {@link #checkLeadership}.
   * Ratis repeats a request unchanged, which would hide from a follower how far it lags.
   */
  AppendEntriesRequestProto refreshCommitIndex(AppendEntriesRequestProto request)
      throws IOException {
    long commitIndex = getDivision().getRaftLog().getLastCommittedIndex();
    checkLeadership(request.getLeaderTerm());
    return request.toBuilder().setLeaderCommit(commitIndex).build();
  }

  private <T> T handleRequest(CheckedSupplier<T, IOException> handler) throws IOException {
    return callWithLock(
        () -> {
          DivisionInfo info = getDivision().getInfo();
          if (info.isCandidate()
              && info.getCurrentTerm() == grantedTerm
              && abandonedTerm.get() < grantedTerm) {
            // Ratis makes a winner the leader of the term that it is in by then, even a later one.
            throw createError("is counting the votes of term " + grantedTerm);
          }
          if (info.isCandidate() && isStartingElection()) {
            // Ratis raises and stores a candidate's term outside the monitor that requests hold.
            throw createError("has won a pre-vote and is storing its next term");
          }
          return handler.get();
        });
  }

  /** Returns whether a majority has granted pre-votes, and no vote has been requested since. */
  private boolean isStartingElection() throws IOException {
    Collection<RaftPeer> peers = getDivision().getRaftConf().getCurrentPeers();
    long minTerm = requestedTerm.get();
    long grantCount =
        peers.stream()
            .filter(peer -> preVoteTerms.getOrDefault(peer.getId(), -1L) >= minTerm)
            .count();
    return 2 * (grantCount + 1) > peers.size();
  }

  /** The timeout bounds the number of threads that wait behind a stalled disk. */
  private <T> T callWithLock(CheckedSupplier<T, IOException> action) throws IOException {
    try {
      if (!lock.tryLock(lockTimeoutMillis, TimeUnit.MILLISECONDS)) {
        throw createError("has not finished an earlier request in " + lockTimeoutMillis + " ms");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw IOUtils.toInterruptedIOException("the wait for an earlier request was interrupted", e);
    }
    try {
      return action.get();
    } finally {
      lock.unlock();
    }
  }

  /** Without a previous entry, Ratis would commit one entry beyond those that it has compared. */
  private static AppendEntriesRequestProto limitCommitIndex(AppendEntriesRequestProto request) {
    if (request.hasPreviousLog()) {
      return request;
    }
    long lastIndex =
        request.getEntriesCount() == 0
            ? RaftLog.INVALID_LOG_INDEX
            : request.getEntriesList().getLast().getIndex();
    return request.toBuilder()
        .setLeaderCommit(Math.min(request.getLeaderCommit(), lastIndex))
        .build();
  }

  /**
   * Makes this member a follower of the sender, or fails. Ratis would adopt the configuration in a
   * snapshot request even as it rejects the sender.
   *
   * <p>A log that holds the snapshot's last entry is committed up to it, so that the snapshot is
   * not installed. Ratis's log writer fails after an installation below its last entry.
   */
  private void followSender(InstallSnapshotRequestProto request) throws IOException {
    TermIndexProto position = request.getSnapshotChunk().getTermIndex();
    AppendEntriesRequestProto heartbeat =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(request.getServerRequest())
            .setLeaderTerm(request.getLeaderTerm())
            .setPreviousLog(position)
            .setLeaderCommit(position.getIndex())
            .setInitializing(true)
            .build();
    if (server.appendEntries(heartbeat).getResult() == AppendResult.NOT_LEADER) {
      throw createError("rejects the snapshot of the leader of term " + request.getLeaderTerm());
    }
  }

  private void checkStateMachineIdle() throws IOException {
    RaftServer.Division division = getDivision();
    if (division.getStateMachine().getLifeCycleState() != LifeCycle.State.RUNNING) {
      // Ratis would never load a snapshot that it installs while it loads the previous one.
      throw createError("is loading a snapshot");
    }
    if (division.getInfo().getLastAppliedIndex() < division.getRaftLog().getLastCommittedIndex()) {
      // An entry and the snapshot would write their configurations to one file, without a lock.
      throw createError("is applying committed entries");
    }
  }

  /**
   * Truncates the log at {@code committed} if it has another entry there. Ratis keeps a segment
   * that ends after an installed snapshot, and as a leader would replicate its stale entries.
   */
  private void truncateConflict(TermIndex committed) throws IOException {
    RaftLog log = getDivision().getRaftLog();
    TermIndex stored = log.getTermIndex(committed.getIndex());
    if (stored != null && !stored.equals(committed)) {
      IOUtils.getFromFuture(log.truncate(committed.getIndex()), () -> "truncating at " + stored);
    }
  }

  private void prepareInstallation(InstallSnapshotRequestProto request) throws IOException {
    RaftServer.Division division = getDivision();
    if (request.getSnapshotChunk().getRequestIndex() == 0) {
      // Ratis keeps the chunks of every transfer that has failed.
      FileUtils.deleteFully(division.getRaftStorage().getStorageDir().getTmpDir());
    }
    if (request.getSnapshotChunk().getDone()) {
      // Ratis can store the configuration after the snapshot, which does not contain it.
      LogEntryProto entry = request.getLastRaftConfigurationLogEntryProto();
      division
          .getStateMachine()
          .event()
          .notifyConfigurationChanged(
              entry.getTerm(), entry.getIndex(), entry.getConfigurationEntry());
    }
  }

  private RaftServer.Division getDivision() throws IOException {
    return server.getDivision(RatisSettings.GROUP_ID);
  }

  private CallException createError(String predicate) {
    return new CallException("coordinator " + server.getId() + " " + predicate);
  }
}
