package io.kelvin.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.junit.jupiter.api.Test;

/** Races that need a thread paused where Ratis has no injection point, on a mock server. */
class SafetyGuardTest {
  private static final RequestVoteReplyProto GRANTED_VOTE =
      RequestVoteReplyProto.newBuilder()
          .setServerReply(RaftRpcReplyProto.newBuilder().setSuccess(true))
          .build();

  private final SafetyGuard guard = new SafetyGuard(createMock(RaftServer.class), 1000);
  private RaftPeerRole role = RaftPeerRole.CANDIDATE;

  /** Returns a server, its division or its information, in term 5. */
  private <T> T createMock(Class<T> type) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, _) ->
                switch (method.getName()) {
                  case "getId" -> RaftPeerId.valueOf("a");
                  case "getCurrentTerm" -> 5L;
                  case "isCandidate" -> role == RaftPeerRole.CANDIDATE;
                  case "isLeader" -> role == RaftPeerRole.LEADER;
                  case "getCurrentPeers" ->
                      Stream.of("a", "b", "c")
                          .map(id -> RaftPeer.newBuilder().setId(id).build())
                          .toList();
                  case "requestVote" -> GRANTED_VOTE;
                  default -> createMock(method.getReturnType());
                }));
  }

  private static RequestVoteRequestProto createRequest(long term, boolean isPreVote) {
    return RequestVoteRequestProto.newBuilder()
        .setServerRequest(
            RaftRpcRequestProto.newBuilder().setReplyId(RaftPeerId.valueOf("b").toByteString()))
        .setCandidateTerm(term)
        .setPreVote(isPreVote)
        .build();
  }

  @Test
  void candidateWithAVoteKeepsItsTermUntilItLeads() throws IOException {
    guard.sendRequestVote(createRequest(5, false), () -> GRANTED_VOTE);
    // A delayed pre-vote of the previous round does not end this election.
    guard.sendRequestVote(createRequest(4, true), () -> GRANTED_VOTE);
    assertThrows(CallException.class, () -> guard.handleRequestVote(createRequest(6, false)));
    role = RaftPeerRole.LEADER;
    assertEquals(GRANTED_VOTE, guard.handleRequestVote(createRequest(6, false)));
  }

  @Test
  void candidateThatAbandonsItsElectionAcceptsRequests() throws IOException {
    guard.sendRequestVote(createRequest(5, false), () -> GRANTED_VOTE);
    guard.sendRequestVote(createRequest(5, true), RequestVoteReplyProto::getDefaultInstance);
    assertEquals(GRANTED_VOTE, guard.handleRequestVote(createRequest(6, false)));
  }

  @Test
  void winnerOfAPreVoteAcceptsRequestsOnceItRequestsVotes() throws IOException {
    guard.sendRequestVote(createRequest(5, true), () -> GRANTED_VOTE);
    assertThrows(CallException.class, () -> guard.handleRequestVote(createRequest(6, false)));
    guard.sendRequestVote(createRequest(6, false), RequestVoteReplyProto::getDefaultInstance);
    // A delayed pre-vote does not count again.
    guard.sendRequestVote(createRequest(5, true), () -> GRANTED_VOTE);
    assertEquals(GRANTED_VOTE, guard.handleRequestVote(createRequest(7, false)));
  }

  @Test
  void preVoteOfAnEarlierRoundBlocksNoRequest() throws IOException {
    guard.sendRequestVote(createRequest(5, true), () -> GRANTED_VOTE);
    guard.sendRequestVote(createRequest(5, true), RequestVoteReplyProto::getDefaultInstance);
    assertEquals(GRANTED_VOTE, guard.handleRequestVote(createRequest(6, false)));
  }

  @Test
  void onlyTheLeaderOfATermSendsRequestsOfIt() throws IOException {
    role = RaftPeerRole.LEADER;
    guard.checkLeadership(5);
    assertThrows(CallException.class, () -> guard.checkLeadership(4));
    role = RaftPeerRole.FOLLOWER;
    assertThrows(CallException.class, () -> guard.checkLeadership(5));
  }
}
