package io.kelvin.coordinator.membership;

import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.Backoff;
import io.kelvin.protocol.DriverMethods;
import io.kelvin.protocol.NodeCapacities;
import io.kelvin.protocol.proto.MeasureCapacityRequest;
import io.kelvin.protocol.proto.NodeCapacity;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which compute nodes are slow. A node whose heartbeats report a symptom measures its
 * capacity. If that is insufficient, it does so again together with two peers, and is slow if both
 * have several times as much. Further measurements, not queries, find out that it has recovered.
 * See journal/slow-nodes-at-scale.md.
 */
public final class SlowNodeMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(SlowNodeMonitor.class);
  private static final int PEER_COUNT = 2;
  private static final double SLOW_RATIO = 4;
  private static final double STILL_SLOW_RATIO = 2;
  private static final long CALL_TIMEOUT_MILLIS = 10_000;
  private static final int MAX_PENDING_CHECK_COUNT = 16;

  /** Bounds the cost on a large cluster. */
  private static final int MAX_CHECKS_PER_TICK = 3;

  /** Longer symptoms are no more urgent, or a few nodes could take every check. */
  private static final int MAX_RANKED_SYMPTOM_COUNT = 3;

  private static final long CHECK_INTERVAL_MILLIS = 2_000;
  private static final long RECOVERY_CHECK_INTERVAL_MILLIS = 1_000;
  private static final Backoff SLOW_NODE_BACKOFF = new Backoff(3_000, 10_000);

  /** The time for which a node must pass every check, by the number of its recent verdicts. */
  private static final Backoff RECOVERY_BACKOFF = new Backoff(1_000, 128_000);

  private static final long VERDICT_EXPIRY_MILLIS = 300_000;

  /** A check takes capacity from three nodes, which a cluster of slow nodes cannot spare. */
  private static final Backoff NODE_BACKOFF = new Backoff(250, 120_000);

  private static final Backoff CLUSTER_BACKOFF = new Backoff(100, 30_000);

  private enum Outcome {
    SUFFICIENT,
    SLOW,
    /** The capacity is insufficient, and that of a peer is not much greater. */
    LIKE_PEERS,
    FAILED
  }

  /** The checks of one process. */
  private static final class History {
    long nextCheckMillis = Long.MIN_VALUE;
    boolean isPending;
    long lastSlowMillis;
    long firstPassMillis = Long.MAX_VALUE;
    int slowCheckCount;
    int verdictCount;
    int inconclusiveCount;
  }

  private final LeaderTerm term;
  private final Membership membership;
  private final Map<Node, History> histories = new HashMap<>();
  private int pendingCheckCount;
  private int inconclusiveCount;
  private long nextSuspectMillis = Long.MIN_VALUE;

  private SlowNodeMonitor(LeaderTerm term, Membership membership) {
    this.term = term;
    this.membership = membership;
  }

  /** Monitors the compute nodes until {@code term} ends. */
  public static void startMonitor(LeaderTerm term, Membership membership) {
    SlowNodeMonitor monitor = new SlowNodeMonitor(term, membership);
    term.schedulePeriodic(FailureDetector.TICK_MILLIS, monitor::startChecks);
  }

  private void startChecks() {
    histories.keySet().removeIf(node -> membership.findNode(node.getId()) != node);
    Comparator<Node> order =
        Comparator.comparing((Node node) -> !node.isSlow())
            .thenComparingInt(
                node -> -Math.min(MAX_RANKED_SYMPTOM_COUNT, node.getHeartbeat().getSymptomCount()))
            .thenComparingLong(node -> getHistory(node).nextCheckMillis);
    int maxPendingCount = inconclusiveCount > MAX_CHECKS_PER_TICK ? 1 : MAX_PENDING_CHECK_COUNT;
    membership.getNodes(this::isCheckDue).stream()
        .sorted(order)
        .limit(Math.clamp(maxPendingCount - pendingCheckCount, 0, MAX_CHECKS_PER_TICK))
        .forEach(this::checkNode);
  }

  private boolean isCheckDue(Node node) {
    boolean isSuspect =
        node.getHeartbeat().getSymptomCount() > 0 && term.getMillis() >= nextSuspectMillis;
    return node.isLive()
        && (node.isSlow() || isSuspect)
        && !getHistory(node).isPending
        && term.getMillis() >= getHistory(node).nextCheckMillis;
  }

  private void checkNode(Node node) {
    History history = getHistory(node);
    List<Node> peers = choosePeers(node);
    if (peers.size() < PEER_COUNT) {
      recordOutcome(node, history, Outcome.LIKE_PEERS);
      return;
    }
    long incarnation = node.getIncarnation();
    history.isPending = true;
    pendingCheckCount++;
    measureCapacity(node, peers)
        .thenCompose(
            capacity ->
                NodeCapacities.isSufficient(capacity)
                    ? CompletableFuture.completedFuture(Outcome.SUFFICIENT)
                    : compareWithPeers(node, choosePeers(node)))
        .exceptionally(_ -> Outcome.FAILED)
        .thenAccept(
            outcome -> {
              pendingCheckCount--;
              history.isPending = false;
              boolean isCurrent = node.getIncarnation() == incarnation && !term.hasEnded();
              recordOutcome(node, history, isCurrent ? outcome : Outcome.FAILED);
            });
  }

  /**
   * Returns the unsuspected nodes with the next ids, which are likely to be in the same site. Each
   * inconclusive check moves on to later ones, because a whole rack can be slow.
   */
  private List<Node> choosePeers(Node node) {
    List<Node> usable =
        membership.getNodes(
            other ->
                other != node
                    && !other.isStorage()
                    && other.isLive()
                    && !other.isSlow()
                    && !membership.isLate(other));
    List<Node> unsuspected =
        usable.stream()
            .filter(other -> other.getHeartbeat().getSymptomCount() == 0)
            .filter(other -> !getHistory(other).isPending)
            .toList();
    List<Node> candidates = unsuspected.size() >= PEER_COUNT ? unsuspected : usable;
    int inconclusiveCheckCount = getHistory(node).inconclusiveCount;
    int firstIndex =
        (int) candidates.stream().filter(other -> other.getId().compareTo(node.getId()) < 0).count()
            + PEER_COUNT * inconclusiveCheckCount * inconclusiveCheckCount;
    return IntStream.range(0, Math.min(PEER_COUNT, candidates.size()))
        .mapToObj(index -> candidates.get(Math.floorMod(firstIndex + index, candidates.size())))
        .toList();
  }

  /** The three measurements are simultaneous, so a cause that they share affects them all. */
  private CompletableFuture<Outcome> compareWithPeers(Node node, List<Node> peers) {
    if (peers.size() < PEER_COUNT) {
      return CompletableFuture.completedFuture(Outcome.FAILED);
    }
    CompletableFuture<NodeCapacity> own = measureCapacity(node, peers);
    CompletableFuture<List<NodeCapacity>> others =
        measureCapacity(peers.getFirst(), List.of(peers.getLast()))
            .thenCombine(measureCapacity(peers.getLast(), List.of(peers.getFirst())), List::of);
    return own.thenCombine(
        others,
        (capacity, peerCapacities) -> {
          if (NodeCapacities.isSufficient(capacity)) {
            return Outcome.SUFFICIENT;
          }
          double ratio = node.isSlow() ? STILL_SLOW_RATIO : SLOW_RATIO;
          if (!peerCapacities.stream()
              .allMatch(peer -> NodeCapacities.isSlower(capacity, peer, ratio))) {
            return Outcome.LIKE_PEERS;
          }
          if (!node.isSlow()) {
            LOG.warn(
                "node {} is slow: it gets {}, and its peers get {}",
                node.getId(),
                describeCapacity(capacity),
                peerCapacities.stream().map(SlowNodeMonitor::describeCapacity).toList());
          }
          return Outcome.SLOW;
        });
  }

  private CompletableFuture<NodeCapacity> measureCapacity(Node node, List<Node> peers) {
    MeasureCapacityRequest request =
        MeasureCapacityRequest.newBuilder()
            .addAllPeerAddresses(peers.stream().map(Node::getAddress).toList())
            .build();
    return term.call(
        node.getAddress(), DriverMethods.MEASURE_CAPACITY, request, CALL_TIMEOUT_MILLIS);
  }

  private void recordOutcome(Node node, History history, Outcome outcome) {
    boolean isConclusive = outcome == Outcome.SUFFICIENT || outcome == Outcome.SLOW;
    history.inconclusiveCount = isConclusive ? 0 : history.inconclusiveCount + 1;
    if (isConclusive) {
      inconclusiveCount = 0;
    } else if (outcome == Outcome.LIKE_PEERS) {
      nextSuspectMillis = term.getMillis() + CLUSTER_BACKOFF.getDelayMillis(++inconclusiveCount);
    }
    if (outcome == Outcome.SLOW) {
      recordSlowCheck(node, history);
    } else if (outcome != Outcome.FAILED && node.isSlow()) {
      recordPassedCheck(node, history);
    }
    long delayMillis =
        switch (outcome) {
          case SUFFICIENT -> node.isSlow() ? RECOVERY_CHECK_INTERVAL_MILLIS : CHECK_INTERVAL_MILLIS;
          case SLOW -> SLOW_NODE_BACKOFF.getDelayMillis(history.slowCheckCount);
          case LIKE_PEERS, FAILED -> NODE_BACKOFF.getDelayMillis(history.inconclusiveCount);
        };
    history.nextCheckMillis = term.getMillis() + delayMillis;
  }

  private void recordSlowCheck(Node node, History history) {
    if (!node.isSlow()) {
      boolean isRelapse = term.getMillis() - history.lastSlowMillis < VERDICT_EXPIRY_MILLIS;
      history.verdictCount = isRelapse ? history.verdictCount + 1 : 1;
      history.slowCheckCount = 0;
      membership.setSlow(node, true);
    }
    history.slowCheckCount++;
    history.lastSlowMillis = term.getMillis();
    history.firstPassMillis = Long.MAX_VALUE;
  }

  private void recordPassedCheck(Node node, History history) {
    history.firstPassMillis = Math.min(history.firstPassMillis, term.getMillis());
    if (term.getMillis() - history.firstPassMillis
        >= RECOVERY_BACKOFF.getDelayMillis(history.verdictCount)) {
      LOG.info("node {} is no longer slow", node.getId());
      membership.setSlow(node, false);
    }
  }

  private History getHistory(Node node) {
    return histories.computeIfAbsent(node, _ -> new History());
  }

  private static String describeCapacity(NodeCapacity capacity) {
    return "%d%% of a core and %d Mbit/s"
        .formatted(
            Math.round(100 * capacity.getCoreShare()),
            Math.round(capacity.getLinkBytesPerSecond() * 8 / 1e6));
  }
}
