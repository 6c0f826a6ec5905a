package io.kelvin.driver;

import io.kelvin.planner.ClusterProfile;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.ClusterState;
import io.kelvin.protocol.proto.GetMembersRequest;
import io.kelvin.protocol.proto.GetMembersResponse;
import io.kelvin.protocol.proto.Member;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.NodeRole;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A node's copy of the leader's member list. Confined to the event loop. */
final class Members {
  private static final long TIMEOUT_MILLIS = 5_000;

  /** Loads and speeds change without a new version. */
  private static final long MAX_AGE_MILLIS = 3_000;

  private final DriverContext context;
  private final Map<Integer, Member> byNumber = new HashMap<>();
  private final Map<String, Member> byId = new HashMap<>();
  private final Map<String, Integer> nodeCountsByHost = new HashMap<>();
  private List<Member> members = List.of();
  private List<Member> availableStorage = List.of();
  private ClusterState state = ClusterState.getDefaultInstance();
  private long version;
  private long fullResponseMillis;
  private @Nullable CompletableFuture<Void> refresh;

  Members(DriverContext context) {
    this.context = context;
  }

  /** Fetches the list, unless a fetch is under way. */
  CompletableFuture<Void> refresh() {
    if (refresh == null || refresh.isDone()) {
      boolean isOld = context.loop().getMillis() - fullResponseMillis > MAX_AGE_MILLIS;
      GetMembersRequest request =
          GetMembersRequest.newBuilder().setKnownVersion(isOld ? 0 : version).build();
      refresh =
          context
              .leader()
              .call(LeaderMethods.GET_MEMBERS, request, TIMEOUT_MILLIS)
              .whenCompleteAsync((response, failure) -> {}, context.loop())
              .thenAccept(this::acceptResponse);
    }
    return refresh;
  }

  long getVersion() {
    return version;
  }

  ClusterState getState() {
    return state;
  }

  /** Returns how much later than usual the messages of a node that is only busy can be. */
  int getMaxLatenessMillis() {
    return state.getMaxLatenessMillis();
  }

  /** Returns how much later than usual the messages of a busy storage node can be. */
  int getStorageLatenessMillis() {
    return Math.max(state.getMaxLatenessMillis(), state.getStorageLatenessMillis());
  }

  List<Member> getAll() {
    return members;
  }

  List<Member> getAvailable(NodeRole role) {
    return role == NodeRole.NODE_ROLE_STORAGE ? availableStorage : filterAvailable(role);
  }

  /** Returns the members with the slow ones as not live, so that they keep their regions. */
  List<Member> listForPlanning() {
    return getAvailable(NodeRole.NODE_ROLE_COMPUTE).stream().allMatch(Member::getIsSlow)
        ? members
        : members.stream()
            .map(
                member -> member.getIsSlow() ? member.toBuilder().setIsLive(false).build() : member)
            .toList();
  }

  List<NodeInfo> listSlowNodes() {
    return members.stream().filter(Member::getIsSlow).map(Member::getInfo).toList();
  }

  boolean isSlow(String nodeId) {
    Member member = byId.get(nodeId);
    return member != null && member.getIsSlow();
  }

  @Nullable Member findByNumber(int nodeNumber) {
    return byNumber.get(nodeNumber);
  }

  @Nullable Member findById(String nodeId) {
    return byId.get(nodeId);
  }

  int countNodesOnHost(String host) {
    return nodeCountsByHost.getOrDefault(host, 0);
  }

  private List<Member> filterAvailable(NodeRole role) {
    return members.stream().filter(member -> ClusterProfile.isAvailable(member, role)).toList();
  }

  private void acceptResponse(GetMembersResponse response) {
    state = response.getState();
    if (response.getMembersCount() == 0) {
      return;
    }
    version = response.getVersion();
    fullResponseMillis = context.loop().getMillis();
    members = response.getMembersList();
    availableStorage = filterAvailable(NodeRole.NODE_ROLE_STORAGE);
    byNumber.clear();
    byId.clear();
    nodeCountsByHost.clear();
    for (Member member : members) {
      byNumber.put(member.getNodeNumber(), member);
      nodeCountsByHost.merge(member.getInfo().getHost(), 1, Integer::sum);
      byId.put(member.getInfo().getNodeId(), member);
    }
  }
}
