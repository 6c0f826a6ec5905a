package io.kelvin.coordinator.leader;

import io.kelvin.consensus.RaftMember;
import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.proto.NodeAddresses;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Resigns the leadership if a node is dead only for this coordinator, and a follower reaches it and
 * all live nodes. No election follows while each coordinator misses some node, so leaders cannot
 * resign in turn. {@link ConnectivityMonitor} reacts sooner, to the loss of half of a role.
 */
final class DeadNodeMonitor {
  /** A cut must last for two checks, so that a short one costs no election. */
  private static final long INTERVAL_MILLIS = 15_000;

  private static final int SAMPLE_SIZE = 16;

  private final LeaderTerm.Environment environment;
  private final LeaderTerm term;
  private final Membership membership;

  /** The addresses that a follower reached in the previous check, and this coordinator did not. */
  private Set<String> suspectedAddresses = Set.of();

  private DeadNodeMonitor(LeaderTerm.Environment environment, LeaderServices leader) {
    this.environment = environment;
    term = leader.term();
    membership = leader.membership();
  }

  /** Monitors {@code leader} until its term ends. */
  static void startMonitor(LeaderTerm.Environment environment, LeaderServices leader) {
    leader
        .term()
        .schedulePeriodic(INTERVAL_MILLIS, new DeadNodeMonitor(environment, leader)::checkNodes);
  }

  private void checkNodes() {
    Set<String> previousAddresses = suspectedAddresses;
    Set<String> foundAddresses = new HashSet<>();
    suspectedAddresses = foundAddresses;
    RaftMember leader = environment.log().getLeader().orElse(null);
    NodeAddresses sample = drawDeadNodes(previousAddresses);
    if (leader == null || sample.getAddressesCount() == 0) {
      return;
    }
    for (RaftMember follower : environment.log().getMembers()) {
      if (!follower.equals(leader)) {
        findCutAddresses(sample, leader, follower)
            .thenAccept(
                addresses -> {
                  foundAddresses.addAll(addresses);
                  addresses.stream()
                      .filter(previousAddresses::contains)
                      .findFirst()
                      .ifPresent(address -> resignIfFollowerReachesAll(leader, follower, address));
                });
      }
    }
  }

  private NodeAddresses drawDeadNodes(Set<String> previousAddresses) {
    List<String> addresses = new ArrayList<>();
    membership
        .getNodes(node -> node.getState() == Node.State.DEAD)
        .forEach(node -> addresses.add(node.getAddress()));
    if (addresses.size() > SAMPLE_SIZE) {
      Collections.shuffle(addresses, term.getRandom());
      addresses.sort(
          (first, second) ->
              Boolean.compare(
                  previousAddresses.contains(second), previousAddresses.contains(first)));
    }
    return NodeAddresses.newBuilder()
        .addAllAddresses(addresses.stream().limit(SAMPLE_SIZE).toList())
        .build();
  }

  /**
   * Returns those of {@code nodes} that the follower reaches, and the leader afterwards does not.
   */
  private CompletableFuture<List<String>> findCutAddresses(
      NodeAddresses nodes, RaftMember leader, RaftMember follower) {
    return ConnectivityMonitor.requestPings(term, follower, nodes)
        .thenCompose(
            reached ->
                ConnectivityMonitor.pingNodes(
                        environment,
                        ConnectivityMonitor.addCallbackAddress(reached, leader),
                        true,
                        _ -> false)
                    .thenApply(
                        own ->
                            reached.getAddressesList().stream()
                                .filter(address -> !own.getAddressesList().contains(address))
                                .toList()));
  }

  /** Both ping the dead node once more, which rules out that the cut has ended meanwhile. */
  private void resignIfFollowerReachesAll(
      RaftMember leader, RaftMember follower, String deadAddress) {
    Set<String> addresses = new HashSet<>(Set.of(deadAddress));
    membership
        .getNodes(node -> node.getState() != Node.State.DEAD)
        .forEach(node -> addresses.add(node.getAddress()));
    ConnectivityMonitor.requestPings(
            term, follower, NodeAddresses.newBuilder().addAllAddresses(addresses).build())
        .thenCompose(
            reached ->
                reached.getAddressesCount() == addresses.size()
                    ? findCutAddresses(
                        NodeAddresses.newBuilder().addAddresses(deadAddress).build(),
                        leader,
                        follower)
                    : CompletableFuture.completedFuture(List.<String>of()))
        .thenAccept(
            cutAddresses -> {
              if (!cutAddresses.isEmpty() && !term.hasEnded()) {
                environment
                    .log()
                    .resignLeadership(
                        "it is cut off from the node at %s, and %s reaches that and all live nodes"
                            .formatted(deadAddress, follower.id()));
              }
            });
  }
}
