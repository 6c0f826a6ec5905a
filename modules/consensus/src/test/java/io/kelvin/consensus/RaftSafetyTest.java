package io.kelvin.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.StringValue;
import io.kelvin.consensus.TestGroup.Member;
import io.kelvin.consensus.proto.CommandBatch;
import io.kelvin.consensus.proto.MemberStatus;
import io.kelvin.transport.Method;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.Message;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Message orders in which Ratis by itself breaks a rule of Raft; see journal/raft-safety.md. */
@Isolated("Ratis's injection points are global")
class RaftSafetyTest {
  static final String LOG_WORKER_INJECTION_POINT = "SegmentedRaftLogWorker.runWorker";

  private TestGroup group;

  @BeforeEach
  void createGroup(@TempDir Path directory) {
    group = new TestGroup(directory, "a", "b", "c");
  }

  @AfterEach
  void closeGroup() {
    group.close();
  }

  /** Returns b, with an empty log. A test sends it the messages of a and c, which stay idle. */
  private Member startScriptedMember(int electionTimeoutMillis) {
    group.setElectionTimeoutMillis(600_000);
    group.startMember("a");
    group.startMember("c");
    group.setVotesDropped(true);
    group.setElectionTimeoutMillis(electionTimeoutMillis);
    Member member = group.startMember("b");
    group.waitForStatus("b", MemberStatus::getIsCaughtUp);
    return member;
  }

  private static RaftRpcRequestProto.Builder createHeader(String senderId) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(RaftPeerId.valueOf(senderId).toByteString())
        .setReplyId(RaftPeerId.valueOf("b").toByteString())
        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RatisSettings.GROUP_ID));
  }

  /** Returns a request with entries of term 1 from index 0, none of which is committed. */
  private static AppendEntriesRequestProto.Builder createAppend(
      String leaderId, long term, String... values) {
    AppendEntriesRequestProto.Builder request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(createHeader(leaderId))
            .setLeaderTerm(term)
            .setLeaderCommit(-1);
    for (String value : values) {
      CommandBatch batch =
          CommandBatch.newBuilder()
              .setFormatVersion(CommandPipeline.FORMAT_VERSION)
              .setTerm(1)
              .addCommands(StringValue.of(value).toByteString())
              .build();
      LogEntryProto.Builder entry =
          LogEntryProto.newBuilder().setTerm(1).setIndex(request.getEntriesCount());
      entry
          .getStateMachineLogEntryBuilder()
          .setClientId(ClientId.randomId().toByteString())
          .setLogData(ProtoUtils.toByteString(batch.toByteArray()));
      request.addEntries(entry);
    }
    return request;
  }

  private CompletableFuture<byte[]> sendRequest(
      Method<BytesValue, BytesValue> method, Message.Builder request) {
    return group
        .callMember("b", method, BytesValue.of(ByteString.copyFrom(request.build().toByteArray())))
        .thenApply(reply -> reply.getValue().toByteArray());
  }

  private static AppendEntriesReplyProto assertAppended(CompletableFuture<byte[]> future)
      throws IOException {
    AppendEntriesReplyProto reply = AppendEntriesReplyProto.parseFrom(future.join());
    assertEquals(AppendResult.SUCCESS, reply.getResult());
    return reply;
  }

  @Test
  void memberDoesNotVoteForALogThatLacksAnEntryThatItAcknowledges() throws IOException {
    startScriptedMember(1000);
    // A candidate that accepts an append waits for its election thread before it appends.
    group.waitForCandidacy("b");
    var append = sendRequest(RaftMethods.APPEND_ENTRIES, createAppend("a", 1, "acknowledged"));
    group.waitForStatus("b", status -> status.getTerm() == 1);
    var vote =
        sendRequest(
            RaftMethods.REQUEST_VOTE,
            RequestVoteRequestProto.newBuilder()
                .setServerRequest(createHeader("c"))
                .setCandidateTerm(2)
                .setCandidateLastEntry(TermIndex.INITIAL_VALUE.toProto()));
    assertAppended(append);
    assertFalse(RequestVoteReplyProto.parseFrom(vote.join()).getServerReply().getSuccess());
  }

  @Test
  void candidateHandlesNoRequestWhileItStoresItsTerm() throws Exception {
    startScriptedMember(1000);
    // The write of the term blocks until the pipe has a reader.
    Path pipe = RatisSettings.getLogDirectory(group.getDirectory("b")).resolve("raft-meta.tmp");
    assertEquals(0, new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor());
    try {
      group.setVotesDropped(false);
      group.waitForStatus("b", status -> status.getTerm() == 1);
      var vote =
          sendRequest(
              RaftMethods.REQUEST_VOTE,
              RequestVoteRequestProto.newBuilder()
                  .setServerRequest(createHeader("c"))
                  .setCandidateTerm(2)
                  .setCandidateLastEntry(TermIndex.INITIAL_VALUE.toProto()));
      group.waitForStatus("b", status -> vote.isDone() || status.getTerm() == 2);
      group.waitForStatus(
          "b",
          status -> {
            assertEquals(1, status.getTerm(), "a second thread writes raft-meta");
            return true;
          });
      assertTrue(vote.isCompletedExceptionally());
    } finally {
      try (var _ = new RandomAccessFile(pipe.toFile(), "rw")) {
        group.stopMember("b");
      }
    }
  }

  @Test
  void repeatedAppendIsNotAcknowledgedBeforeItIsWritten() throws IOException {
    CompletableFuture<Boolean> diskResumption = new CompletableFuture<>();
    CodeInjectionForTesting.put(
        LOG_WORKER_INJECTION_POINT,
        (id, _, _) -> String.valueOf(id).equals("b") && diskResumption.join());
    try {
      startScriptedMember(600_000);
      var first = sendRequest(RaftMethods.APPEND_ENTRIES, createAppend("a", 1, "value"));
      group.waitForStatus("b", status -> status.getLastIndex() == 0);
      var repeated = sendRequest(RaftMethods.APPEND_ENTRIES, createAppend("a", 1, "value"));
      TestGroup.sleepMillis(500);
      assertFalse(first.isDone());
      assertFalse(repeated.isDone());
      diskResumption.complete(true);
      assertAppended(first);
      assertAppended(repeated);
    } finally {
      diskResumption.complete(true);
      CodeInjectionForTesting.remove(LOG_WORKER_INJECTION_POINT);
    }
  }

  @Test
  void appendFromIndexZeroCommitsNoEntryBeyondItsOwn() throws IOException {
    startScriptedMember(600_000);
    assertAppended(sendRequest(RaftMethods.APPEND_ENTRIES, createAppend("a", 1, "kept", "stale")));
    var append = createAppend("c", 2, "kept").setLeaderCommit(5);
    assertEquals(
        0, assertAppended(sendRequest(RaftMethods.APPEND_ENTRIES, append)).getFollowerCommit());
  }

  @Test
  void heartbeatOfALeaderWithAnEmptyLogCommitsNoStaleEntry() throws IOException {
    startScriptedMember(600_000);
    assertAppended(sendRequest(RaftMethods.APPEND_ENTRIES, createAppend("a", 1, "stale")));
    var heartbeat = createAppend("c", 2).setLeaderCommit(0);
    assertEquals(
        -1, assertAppended(sendRequest(RaftMethods.APPEND_ENTRIES, heartbeat)).getFollowerCommit());
  }

  @Test
  void snapshotWhoseLastEntryIsInTheLogCommitsThatEntry() throws IOException {
    Member member = startScriptedMember(600_000);
    assertAppended(sendRequest(RaftMethods.APPEND_ENTRIES, createAppend("a", 1, "first", "next")));
    InstallSnapshotRequestProto.Builder request =
        InstallSnapshotRequestProto.newBuilder()
            .setServerRequest(createHeader("a"))
            .setLeaderTerm(1);
    request.getSnapshotChunkBuilder().setTermIndex(TermIndex.valueOf(1, 0).toProto());
    var reply = sendRequest(RaftMethods.INSTALL_SNAPSHOT, request);
    TestGroup.waitUntil(
        "b applies the entry", () -> reply.isDone() && !member.getValues().isEmpty());
    assertEquals(List.of("first"), member.getValues());
  }

  @Test
  void snapshotOfADeposedLeaderDoesNotChangeTheMembers() throws IOException {
    Member member = startScriptedMember(600_000);
    assertAppended(sendRequest(RaftMethods.APPEND_ENTRIES, createAppend("c", 2, "value")));
    assertSnapshotChangesNoMembers(member);
  }

  @Test
  void snapshotIsRefusedWhileEntriesAreApplied() throws IOException {
    Member member = startScriptedMember(600_000);
    CompletableFuture<Boolean> loopResumption = new CompletableFuture<>();
    member.loop.execute(loopResumption::join);
    try {
      assertAppended(
          sendRequest(
              RaftMethods.APPEND_ENTRIES, createAppend("a", 1, "value").setLeaderCommit(0)));
      assertSnapshotChangesNoMembers(member);
    } finally {
      loopResumption.complete(true);
    }
  }

  /** Sends a snapshot from a, in term 1, whose configuration has no other member. */
  private void assertSnapshotChangesNoMembers(Member member) {
    InstallSnapshotRequestProto.Builder request =
        InstallSnapshotRequestProto.newBuilder()
            .setServerRequest(createHeader("a"))
            .setLeaderTerm(1);
    request.getSnapshotChunkBuilder().setTermIndex(TermIndex.valueOf(1, 0).toProto());
    request
        .getLastRaftConfigurationLogEntryProtoBuilder()
        .getConfigurationEntryBuilder()
        .addPeers(RaftPeer.newBuilder().setId("a").build().getRaftPeerProto());
    var reply = sendRequest(RaftMethods.INSTALL_SNAPSHOT, request);
    TestGroup.waitUntil("b replies", reply::isDone);
    assertEquals(group.getConfiguredMembers(), member.log.getMembers());
  }

  @Test
  void uncommittedEntriesBelowAnInstalledSnapshotAreNeverReplicated() throws IOException {
    group.setSnapshotThresholdBytes(16 << 10);
    group.startAll();
    group.commit("first");
    group.waitForAgreement();
    Member deposed = group.waitForLeader();
    group.setIsolated(deposed.id, true);
    for (int count = 0; count < 4; count++) {
      deposed.submit("uncommitted");
    }
    // The others take a snapshot at an index at which the deposed leader has an uncommitted entry.
    String large = "x".repeat(20_000);
    group.commit(large);
    for (String id : group.getOtherIds(deposed.id)) {
      TestGroup.waitUntil(id + " compacts its log", () -> !group.hasFirstSegment(id));
    }
    group.setIsolated(deposed.id, false);
    group.commit("last");
    group.waitForAgreement();
    assertTrue(deposed.evaluate(deposed.state::getRestoreCount) > 0);

    TestGroup.waitUntil("it leads again", () -> group.forceElection().id.equals(deposed.id));
    String emptyId = group.getOtherIds(deposed.id).getFirst();
    group.stopMember(emptyId);
    group.wipeDisk(emptyId);
    group.startAll();
    assertFalse(group.getMember(emptyId).getValues().contains("uncommitted"));
    assertEquals(List.of("first", large, "last"), group.waitForAgreement());
  }
}
