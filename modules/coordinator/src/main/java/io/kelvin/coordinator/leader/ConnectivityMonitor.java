package io.kelvin.coordinator.leader;

import io.kelvin.consensus.RaftMember;
import io.kelvin.coordinator.membership.FailureDetector;
import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.PeerProber;
import io.kelvin.protocol.proto.NodeAddresses;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.Method;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Resigns the leadership if this coordinator is cut off from half of the storage nodes or compute
 * nodes, and a follower is not. Nodes that are down or slow are so for both, and cause no election.
 * A coordinator reaches a node only if each can call the other.
 */
final class ConnectivityMonitor {
  private static final int SAMPLE_SIZE_PER_ROLE = 16;
  private static final long PING_TIMEOUT_MILLIS = 1_000;
  private static final long RETRY_DELAY_MILLIS = 1_000;
  private static final long PING_INTERVAL_MILLIS = 1_000;

  /** After this many consecutive failed pings, a node is unreachable despite its heartbeats. */
  private static final int MAX_FAILED_PING_COUNT = 3;

  /** Exceeds the transport's connect timeout, so that only a busy connection times out. */
  private static final long BULK_PROBE_TIMEOUT_MILLIS = 10_000;

  /** After this many consecutive failed bulk connections, a node is unreachable despite pings. */
  private static final int MAX_FAILED_CONNECT_COUNT = 2;

  /** After this many consecutive failed echoes, a node is unreachable despite pings. */
  private static final int MAX_FAILED_ECHO_COUNT = 2;

  /** A padded echo that takes longer has waited in a queue of the link. */
  private static final long IDLE_ECHO_MILLIS = 100;

  /** Returns those of the nodes that the receiver reaches. */
  private static final Method<NodeAddresses, NodeAddresses> PING_NODES =
      new Method<>(223, "ping_nodes", NodeAddresses.parser(), NodeAddresses.parser());

  private final LeaderTerm.Environment environment;
  private final LeaderTerm term;
  private final Membership membership;
  private final TransferProgress transfers;
  private final Map<Node, Integer> failedPingCounts = new HashMap<>();
  private final Map<Node, Integer> failedConnectCounts = new HashMap<>();
  private final Set<Node> pendingBulkProbeNodes = new HashSet<>();
  private final Map<Node, Integer> failedEchoCounts = new HashMap<>();
  private final Set<Node> pendingEchoNodes = new HashSet<>();
  private long lastRelayFailureCount;
  private boolean hadPendingRelay;
  private long nextCheckMillis;

  private ConnectivityMonitor(LeaderTerm.Environment environment, LeaderServices leader) {
    this.environment = environment;
    term = leader.term();
    membership = leader.membership();
    transfers = new TransferProgress(environment.transport(), term, membership);
    // The nodes first have to find the new leader.
    nextCheckMillis = term.getMillis() + 2 * membership.getDetector().getIntervalMillis();
  }

  /** Serves the comparisons of other leaders. */
  static void registerMethod(LeaderTerm.Environment environment) {
    // Not on the event loop, whose delays say nothing about the network.
    environment
        .transport()
        .register(
            BlobMethods.PING,
            request -> {
              request.payload().close();
              return CompletableFuture.completedFuture(Envelope.of(request.message()));
            });
    environment
        .transport()
        .register(
            PING_NODES,
            environment.loop(),
            request -> {
              if (!environment.log().isReady()) {
                throw new KelvinException(ErrorCode.UNAVAILABLE, "the coordinator is catching up");
              }
              return pingNodes(environment, request, false, _ -> true);
            });
  }

  /** Monitors {@code leader} until its term ends. */
  static void startMonitor(LeaderTerm.Environment environment, LeaderServices leader) {
    ConnectivityMonitor monitor = new ConnectivityMonitor(environment, leader);
    leader.term().schedulePeriodic(FailureDetector.TICK_MILLIS, monitor::checkConnectivity);
    leader.term().schedulePeriodic(PING_INTERVAL_MILLIS, monitor::pingSamples);
  }

  private List<List<Node>> listNodesByRole() {
    return List.of(
        membership.getNodes(Node::isStorage), membership.getNodes(node -> !node.isStorage()));
  }

  /** Heartbeats show only that the nodes can call this coordinator. */
  private void pingSamples() {
    List<Node> nodes =
        listNodesByRole().stream()
            .flatMap(role -> drawSample(role).stream())
            .filter(node -> !isSilent(node))
            .toList();
    failedPingCounts.keySet().retainAll(nodes);
    PeerProber prober = new PeerProber(environment.transport(), environment.loop());
    for (Node node : nodes) {
      prober
          .probePeer(node.getAddress(), PING_TIMEOUT_MILLIS)
          .whenComplete(
              (_, failure) -> {
                if (failure == null) {
                  failedPingCounts.remove(node);
                } else {
                  failedPingCounts.merge(node, 1, Integer::sum);
                }
              });
    }
    probeBulkConnections(prober, nodes.stream().filter(node -> !node.isStorage()).toList());
    probeLargePackets(prober, drawSample(membership.getNodes(node -> !node.isStorage())));
  }

  /**
   * Pings pass an MTU black hole, but a large message stalls its connection until that is replaced.
   * These probes start when a heartbeat is late, a ping fails or relayed reads stall, and are
   * repeated for each node whose echo fails. Counts outlast a node's death, which such a stall can
   * cause.
   *
   * <p>An echo also times out on a saturated link, whichever connection saturates it. See {@link
   * #countEchoFailure}.
   */
  private void probeLargePackets(PeerProber prober, List<Node> sample) {
    failedEchoCounts.keySet().retainAll(sample);
    List<Node> nodes = sample.stream().filter(Node::isLive).toList();
    List<Node> senders = transfers.listSenders(term.getMillis() - PING_INTERVAL_MILLIS);
    boolean hasStalledRelay = hadPendingRelay && term.hasPendingRelay() && senders.isEmpty();
    hadPendingRelay = term.hasPendingRelay();
    boolean hasStalledConnection =
        hasStalledRelay
            || nodes.stream()
                .anyMatch(node -> membership.isLate(node) || failedPingCounts.containsKey(node));
    for (Node node : nodes) {
      if (hasStalledConnection) {
        failedEchoCounts.putIfAbsent(node, 0);
      }
      if (senders.contains(node)) {
        failedEchoCounts.replace(node, 0);
      } else if (failedEchoCounts.containsKey(node) && pendingEchoNodes.add(node)) {
        sendEcho(prober, node);
      }
    }
  }

  /** A failure counts only if a simultaneous ping succeeds, which rules out a short partition. */
  private void sendEcho(PeerProber prober, Node node) {
    // Includes the time since the previous echo has failed.
    long sinceMillis = term.getMillis() - 2 * PING_INTERVAL_MILLIS;
    CompletableFuture<Boolean> hasAnsweredPing =
        prober.probePeer(node.getAddress(), PING_TIMEOUT_MILLIS).exceptionally(_ -> false);
    prober
        .probePathMtu(node.getAddress(), BULK_PROBE_TIMEOUT_MILLIS)
        .thenRun(() -> failedEchoCounts.remove(node))
        .exceptionallyCompose(
            _ -> countEchoFailure(prober, node, sinceMillis, hasAnsweredPing.getNow(false)))
        .thenRun(() -> pendingEchoNodes.remove(node));
  }

  /**
   * If chunks have arrived since {@code sinceMillis}, the link may be saturated, which resets the
   * count. It is not if they are from other nodes, whose connections still pass an echo promptly.
   */
  private CompletableFuture<Void> countEchoFailure(
      PeerProber prober, Node node, long sinceMillis, boolean hasAnsweredPing) {
    List<Node> senders = transfers.listSenders(sinceMillis);
    CompletableFuture<Boolean> isLinkIdle =
        CompletableFuture.completedFuture(!senders.contains(node));
    for (Node sender : senders.contains(node) ? List.<Node>of() : drawSample(senders)) {
      isLinkIdle =
          isLinkIdle.thenCombine(
              prober.probePathMtu(sender.getAddress(), IDLE_ECHO_MILLIS).exceptionally(_ -> false),
              Boolean::logicalAnd);
    }
    return isLinkIdle.thenAccept(
        isIdle -> {
          if (isIdle) {
            failedEchoCounts.merge(node, hasAnsweredPing ? 1 : 0, Integer::sum);
          } else {
            failedEchoCounts.replace(node, 0);
          }
        });
  }

  /**
   * Pings use an open connection, and so pass a firewall that blocks new ones. These probes start
   * when a relayed read fails, and are repeated for each node whose connection fails.
   */
  private void probeBulkConnections(PeerProber prober, List<Node> nodes) {
    boolean hasRelayFailed = term.getRelayFailureCount() != lastRelayFailureCount;
    lastRelayFailureCount = term.getRelayFailureCount();
    failedConnectCounts.keySet().retainAll(nodes);
    for (Node node : nodes) {
      if ((hasRelayFailed || failedConnectCounts.containsKey(node))
          && pendingBulkProbeNodes.add(node)) {
        prober
            .probeBulkConnection(node.getAddress(), BULK_PROBE_TIMEOUT_MILLIS)
            .whenComplete(
                (_, failure) -> {
                  pendingBulkProbeNodes.remove(node);
                  if (failure != null
                      && KelvinException.from(failure).getCode() == ErrorCode.UNAVAILABLE) {
                    failedConnectCounts.merge(node, 1, Integer::sum);
                  } else {
                    failedConnectCounts.remove(node);
                  }
                });
      }
    }
  }

  private void checkConnectivity() {
    if (term.getMillis() < nextCheckMillis) {
      return;
    }
    List<List<Node>> roles = listNodesByRole();
    RaftMember leader = environment.log().getLeader().orElse(null);
    if (leader == null || roles.stream().noneMatch(this::isHalfCutOff)) {
      return;
    }
    nextCheckMillis = term.getMillis() + RETRY_DELAY_MILLIS;
    List<List<Node>> samples = roles.stream().map(ConnectivityMonitor::drawSample).toList();
    NodeAddresses.Builder addresses = NodeAddresses.newBuilder();
    samples.forEach(nodes -> nodes.forEach(node -> addresses.addAddresses(node.getAddress())));
    samples.stream()
        .flatMap(List::stream)
        .filter(this::isBulkConnectionBlocked)
        .forEach(node -> addresses.addBulkAddresses(node.getAddress()));
    List<RaftMember> followers = new ArrayList<>(environment.log().getMembers());
    followers.remove(leader);
    for (RaftMember follower : followers) {
      compareWithFollower(samples, addresses.build(), leader, follower);
    }
  }

  /**
   * The follower pings before and after the leader, so that a node that starts, stops or pauses
   * meanwhile causes no resignation.
   */
  private void compareWithFollower(
      List<List<Node>> samples, NodeAddresses nodes, RaftMember leader, RaftMember follower) {
    List<String> paddedAddresses =
        samples.stream()
            .flatMap(List::stream)
            .filter(this::isBehindMtuBlackHole)
            .map(Node::getAddress)
            .toList();
    requestPings(term, follower, nodes)
        .thenCompose(
            other ->
                pingNodes(
                        environment,
                        addCallbackAddress(other, leader),
                        true,
                        paddedAddresses::contains)
                    .thenCompose(
                        own ->
                            own.equals(other)
                                ? CompletableFuture.completedFuture(null)
                                : requestPings(term, follower, other)
                                    .thenAccept(
                                        confirmed ->
                                            compareReach(samples, own, follower, confirmed))));
  }

  static CompletableFuture<NodeAddresses> requestPings(
      LeaderTerm term, RaftMember follower, NodeAddresses nodes) {
    return term.call(
        follower.address(),
        PING_NODES,
        addCallbackAddress(nodes, follower),
        2 * PING_TIMEOUT_MILLIS);
  }

  static NodeAddresses addCallbackAddress(NodeAddresses nodes, RaftMember coordinator) {
    return nodes.toBuilder().setCallbackAddress(coordinator.address()).build();
  }

  private boolean isSilent(Node node) {
    return node.getState() == Node.State.DEAD
        || node.getState() == Node.State.PRESUMED_LIVE
        || membership.isOverdue(node);
  }

  private boolean isUnreachable(Node node) {
    return failedPingCounts.getOrDefault(node, 0) >= MAX_FAILED_PING_COUNT
        || isBulkConnectionBlocked(node);
  }

  private boolean isBulkConnectionBlocked(Node node) {
    return failedConnectCounts.getOrDefault(node, 0) >= MAX_FAILED_CONNECT_COUNT
        || isBehindMtuBlackHole(node);
  }

  private boolean isBehindMtuBlackHole(Node node) {
    return node.isLive() && failedEchoCounts.getOrDefault(node, 0) >= MAX_FAILED_ECHO_COUNT;
  }

  private boolean isCutOff(Node node) {
    return isSilent(node) || isUnreachable(node);
  }

  /** Only the sample is pinged, so it stands for the role once a node in it is unreachable. */
  private boolean isHalfCutOff(List<Node> role) {
    List<Node> nodes = role.stream().anyMatch(this::isUnreachable) ? drawSample(role) : role;
    return !nodes.isEmpty() && 2 * nodes.stream().filter(this::isCutOff).count() >= nodes.size();
  }

  /** Incarnations are random, so the sample is, and is the same for every leader. */
  private static List<Node> drawSample(List<Node> nodes) {
    return nodes.stream()
        .sorted(Comparator.comparingLong(Node::getIncarnation))
        .limit(SAMPLE_SIZE_PER_ROLE)
        .toList();
  }

  /**
   * Resigns if the follower reaches twice as many nodes of one role, and not half as many of any.
   */
  private void compareReach(
      List<List<Node>> samples, NodeAddresses own, RaftMember follower, NodeAddresses other) {
    String reason = null;
    for (List<Node> nodes : samples) {
      long ownCount = nodes.stream().filter(node -> !isCutOff(node) || isListed(own, node)).count();
      long otherCount = nodes.stream().filter(node -> isListed(other, node)).count();
      if (ownCount > 0 && ownCount >= 2 * otherCount) {
        return;
      }
      if (otherCount > 0 && otherCount >= 2 * ownCount) {
        reason =
            "it reaches %d of %d sampled %s nodes, and %s reaches %d"
                .formatted(
                    ownCount,
                    nodes.size(),
                    nodes.getFirst().isStorage() ? "storage" : "compute",
                    follower.id(),
                    otherCount);
      }
    }
    if (reason != null && !term.hasEnded()) {
      environment.log().resignLeadership(reason);
    }
  }

  private static CompletableFuture<Boolean> probeBulkAddress(
      PeerProber prober, String address, boolean isPadded) {
    return isPadded
        ? prober.probePathMtu(address, PING_TIMEOUT_MILLIS)
        : prober.probeBulkConnection(address, PING_TIMEOUT_MILLIS);
  }

  private static boolean isListed(NodeAddresses addresses, Node node) {
    return addresses.getAddressesList().contains(node.getAddress());
  }

  /**
   * Returns the nodes that answer and can call the callback address, on the event loop.
   *
   * @param includesUnknown whether to add those whose ping timed out while this process was paused
   * @param isEchoPadded selects the bulk addresses that must pass packets of full size
   */
  static CompletableFuture<NodeAddresses> pingNodes(
      LeaderTerm.Environment environment,
      NodeAddresses nodes,
      boolean includesUnknown,
      Predicate<String> isEchoPadded) {
    PeerProber prober = new PeerProber(environment.transport(), environment.loop());
    Set<String> reached = new TreeSet<>();
    return CompletableFuture.allOf(
            nodes.getAddressesList().stream()
                .map(
                    address ->
                        prober
                            .probeBothDirections(
                                address, nodes.getCallbackAddress(), PING_TIMEOUT_MILLIS)
                            .thenCombine(
                                nodes.getBulkAddressesList().contains(address)
                                    ? probeBulkAddress(prober, address, isEchoPadded.test(address))
                                    : CompletableFuture.completedFuture(true),
                                Boolean::logicalAnd)
                            .thenAccept(
                                hasAnswered -> {
                                  if (hasAnswered || includesUnknown) {
                                    reached.add(address);
                                  }
                                }))
                .toArray(CompletableFuture<?>[]::new))
        .handle(
            (_, _) ->
                NodeAddresses.newBuilder()
                    .addAllAddresses(reached)
                    .addAllBulkAddresses(nodes.getBulkAddressesList())
                    .build());
  }
}
