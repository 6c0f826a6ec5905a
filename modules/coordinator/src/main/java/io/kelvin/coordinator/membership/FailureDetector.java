package io.kelvin.coordinator.membership;

import io.kelvin.transport.EventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * Decides when a silent node is dead.
 *
 * <p>Silence is measured on a clock that stops while the leader's own event loop is stalled, and
 * the timeout grows with the median lateness of all nodes, with the recent peaks of several, and
 * with the node's own {@link LatenessAllowance}. See journal/liveness.md.
 */
public final class FailureDetector {
  /** The interval at which {@link #removeSilentNodes} is to be called. */
  public static final long TICK_MILLIS = 100;

  private static final long MAX_TICK_CREDIT_MILLIS = 2 * TICK_MILLIS;
  private static final long MIN_INTERVAL_MILLIS = 400;

  /** A heartbeat can cost the leader's machine 1 ms of CPU; see journal/liveness.md. */
  private static final long MAX_HEARTBEATS_PER_SECOND = 600;

  private static final long TIMEOUT_MARGIN_MILLIS = 1_500;
  private static final long LATENESS_FACTOR = 8;
  private static final long MAX_EXTENSION_MILLIS = 12_000;

  private static final long STARVATION_FACTOR = 3;
  private static final long MAX_STARVATION_EXTENSION_MILLIS = 60_000;

  /** The extension loses this fraction per tick, so that it outlasts a short overload. */
  private static final double EXTENSION_DECAY = 0.02;

  /** A busy node among hundreds on one machine is late by itself, without moving the median. */
  private static final long EXTENSION_MILLIS_PER_HOST_NODE = 25;

  private static final int MAX_UNSTARVED_HOST_NODES = 32;

  /** With fewer nodes, the median says little about the machine. */
  private static final int MIN_SAMPLE_COUNT = 3;

  /**
   * The latest of many busy nodes is later than the latest of few, before any has been observed.
   */
  private static final long LATENESS_MILLIS_PER_NODE = 10;

  private static final int MAX_SMALL_CLUSTER_SIZE = 32;
  private static final long MAX_ASSUMED_LATENESS_MILLIS = 2_000;
  private static final long MAX_OBSERVED_LATENESS_MILLIS = 4_000;

  /** A node's peak lateness loses this fraction per tick, which halves it in 23 s. */
  private static final double PEAK_DECAY = 0.003;

  private static final class Arrivals {
    long lastMillis;
    double peakLatenessMillis;
    long lastLateMillis;
    long allowanceMillis;

    /** The time between the last two heartbeats, or -1 before the first. */
    long lastGapMillis = -1;

    long previousGapMillis;
  }

  private final EventLoop loop;
  private final Map<String, Arrivals> arrivalsByNode = new TreeMap<>();
  private final Map<String, Long> lastMillisByDeadNode = new TreeMap<>();
  private long lastTickMillis;
  private long observedMillisAtTick;
  private long extensionMillis;
  private long maxLatenessMillis;

  /**
   * Follows only the heartbeats that have arrived late, which failed nodes do not send. It has no
   * decay, so it ends two heartbeats after a partition.
   */
  private long starvationExtensionMillis;

  public FailureDetector(EventLoop loop) {
    this.loop = loop;
    lastTickMillis = loop.getMillis();
  }

  /** Returns the time for which the leader has been able to receive messages. */
  public long getObservedMillis() {
    return observedMillisAtTick
        + Math.min(MAX_TICK_CREDIT_MILLIS, loop.getMillis() - lastTickMillis);
  }

  /** Returns what to add to any liveness timeout of the leader. */
  public long getExtensionMillis() {
    return Math.max(maxLatenessMillis, Math.max(extensionMillis, starvationExtensionMillis));
  }

  /** Returns how late a busy node's messages can be. Nodes that stay silent do not raise it. */
  public long getMaxLatenessMillis() {
    return maxLatenessMillis;
  }

  /** Returns the delay that nodes are to keep between heartbeats. */
  public long getIntervalMillis() {
    return Math.max(
        MIN_INTERVAL_MILLIS, arrivalsByNode.size() * 1_000L / MAX_HEARTBEATS_PER_SECOND);
  }

  /** Returns the silence after which a node with {@code allowanceMillis} is dead. */
  long getTimeoutMillis(long allowanceMillis) {
    return 2 * getIntervalMillis()
        + TIMEOUT_MARGIN_MILLIS
        + Math.max(getExtensionMillis(), allowanceMillis);
  }

  /** Starts the timeout of a node that has not sent this leader a heartbeat yet. */
  void expectNode(String nodeId) {
    Arrivals arrivals = new Arrivals();
    // The node first has to find the new leader.
    arrivals.lastMillis = getObservedMillis() + TIMEOUT_MARGIN_MILLIS;
    arrivalsByNode.put(nodeId, arrivals);
  }

  void recordHeartbeat(String nodeId, long allowanceMillis) {
    Arrivals arrivals = arrivalsByNode.computeIfAbsent(nodeId, _ -> new Arrivals());
    long nowMillis = getObservedMillis();
    // The gap of a false death shows a starvation, which would otherwise cause the next one too.
    Long lastMillis = lastMillisByDeadNode.remove(nodeId);
    arrivals.previousGapMillis =
        lastMillis != null && nowMillis - lastMillis <= MAX_STARVATION_EXTENSION_MILLIS
            ? nowMillis - lastMillis
            : arrivals.lastGapMillis;
    arrivals.lastGapMillis = arrivals.lastGapMillis < 0 ? 0 : nowMillis - arrivals.lastMillis;
    arrivals.lastMillis = nowMillis;
    arrivals.allowanceMillis = allowanceMillis;
    long latenessMillis = arrivals.lastGapMillis - getIntervalMillis();
    if (latenessMillis >= LatenessAllowance.MIN_LATENESS_MILLIS) {
      arrivals.peakLatenessMillis = Math.max(arrivals.peakLatenessMillis, (double) latenessMillis);
      arrivals.lastLateMillis = nowMillis;
    } else if (nowMillis - arrivals.lastLateMillis > LatenessAllowance.EXPIRY_MILLIS) {
      arrivals.peakLatenessMillis = 0;
    }
  }

  void forgetNode(String nodeId) {
    arrivalsByNode.remove(nodeId);
    lastMillisByDeadNode.remove(nodeId);
  }

  /** Keeps the silence of a dead node from counting as lateness, since its process did end. */
  void recordRestart(String nodeId) {
    lastMillisByDeadNode.remove(nodeId);
  }

  /** Advances the clock, and returns the nodes whose timeout has passed, once each. */
  List<String> removeSilentNodes(long maxHostNodeCount) {
    observedMillisAtTick = getObservedMillis();
    lastTickMillis = loop.getMillis();
    long latenessMillis =
        getMedianLatenessMillis(_ -> true, arrivals -> observedMillisAtTick - arrivals.lastMillis);
    starvationExtensionMillis =
        Math.min(
            MAX_STARVATION_EXTENSION_MILLIS,
            STARVATION_FACTOR
                * Math.max(
                    getStarvedLatenessMillis(),
                    getMedianLatenessMillis(
                        this::hasRecentHeartbeat, arrivals -> arrivals.previousGapMillis)));
    extensionMillis =
        Math.max(
            (long) (extensionMillis * (1 - EXTENSION_DECAY)),
            Math.min(MAX_EXTENSION_MILLIS, LATENESS_FACTOR * latenessMillis)
                + EXTENSION_MILLIS_PER_HOST_NODE
                    * Math.max(0, maxHostNodeCount - MAX_UNSTARVED_HOST_NODES));
    updateMaxLateness();
    List<String> silentNodeIds = new ArrayList<>();
    arrivalsByNode.forEach(
        (nodeId, arrivals) -> {
          if (observedMillisAtTick - arrivals.lastMillis
              > getTimeoutMillis(arrivals.allowanceMillis)) {
            silentNodeIds.add(nodeId);
            lastMillisByDeadNode.put(nodeId, arrivals.lastMillis);
          }
        });
    silentNodeIds.forEach(arrivalsByNode::remove);
    return silentNodeIds;
  }

  /** Uses twice the third highest peak, so that one or two faulty nodes do not count. */
  private void updateMaxLateness() {
    arrivalsByNode.values().forEach(arrivals -> arrivals.peakLatenessMillis *= 1 - PEAK_DECAY);
    double[] peaks =
        arrivalsByNode.values().stream()
            .mapToDouble(arrivals -> arrivals.peakLatenessMillis)
            .sorted()
            .toArray();
    double peakMillis =
        peaks.length < MIN_SAMPLE_COUNT ? 0 : peaks[peaks.length - MIN_SAMPLE_COUNT];
    long assumedMillis =
        Math.clamp(
            LATENESS_MILLIS_PER_NODE * (peaks.length - MAX_SMALL_CLUSTER_SIZE),
            0,
            MAX_ASSUMED_LATENESS_MILLIS);
    maxLatenessMillis =
        Math.clamp((long) (2 * peakMillis), assumedMillis, MAX_OBSERVED_LATENESS_MILLIS);
  }

  /**
   * While most nodes are late or silent, and two have sent a late heartbeat recently, returns the
   * highest lateness of those heartbeats. Their median lags when the starvation starts, since the
   * longest pauses end last.
   */
  private long getStarvedLatenessMillis() {
    long punctualMillis = getIntervalMillis() + TIMEOUT_MARGIN_MILLIS;
    int lateCount = 0;
    int lateSenderCount = 0;
    long longestGapMillis = 0;
    for (Arrivals arrivals : arrivalsByNode.values()) {
      long gapMillis = Math.max(arrivals.lastGapMillis, arrivals.previousGapMillis);
      if (Math.max(gapMillis, observedMillisAtTick - arrivals.lastMillis) > punctualMillis) {
        lateCount++;
      }
      if (gapMillis > punctualMillis && hasRecentHeartbeat(arrivals)) {
        lateSenderCount++;
        longestGapMillis = Math.max(longestGapMillis, gapMillis);
      }
    }
    return lateSenderCount >= 2
            && lateCount >= MIN_SAMPLE_COUNT
            && 2 * lateCount > arrivalsByNode.size()
        ? longestGapMillis - getIntervalMillis()
        : 0;
  }

  /** Returns false if the node's silence exceeds its last two gaps and the ordinary extension. */
  private boolean hasRecentHeartbeat(Arrivals arrivals) {
    long gapMillis = Math.max(arrivals.lastGapMillis, arrivals.previousGapMillis);
    return observedMillisAtTick - arrivals.lastMillis
        <= Math.max(gapMillis, MAX_EXTENSION_MILLIS) + TIMEOUT_MARGIN_MILLIS;
  }

  /**
   * Counts for each node that passes {@code filter} the longer of its last gap and {@code
   * getOtherGapMillis}.
   */
  private long getMedianLatenessMillis(
      Predicate<Arrivals> filter, ToLongFunction<Arrivals> getOtherGapMillis) {
    long[] gaps = new long[arrivalsByNode.size()];
    int count = 0;
    for (Arrivals arrivals : arrivalsByNode.values()) {
      if (arrivals.lastGapMillis >= 0 && filter.test(arrivals)) {
        gaps[count++] = Math.max(arrivals.lastGapMillis, getOtherGapMillis.applyAsLong(arrivals));
      }
    }
    if (count < MIN_SAMPLE_COUNT) {
      return 0;
    }
    Arrays.sort(gaps, 0, count);
    return Math.max(0, gaps[(count - 1) / 2] - getIntervalMillis());
  }
}
