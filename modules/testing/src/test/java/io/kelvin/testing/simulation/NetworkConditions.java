package io.kelvin.testing.simulation;

import io.kelvin.fakes.FakeNetwork;
import io.kelvin.protocol.BlobMethods;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The latencies, losses and partitions of the simulated network. */
final class NetworkConditions {
  /**
   * A cut of the traffic from one node to another; null is any node.
   *
   * @param cutsResponses false for a firewall that lets responses through
   */
  record Cut(String from, String to, boolean cutsResponses) {
    boolean matches(String sender, String receiver) {
      return (from == null || from.equals(sender)) && (to == null || to.equals(receiver));
    }
  }

  final List<Cut> cuts = new ArrayList<>();

  /** Cuts that fail a call at once, where the others leave it unanswered. */
  final List<Cut> rejections = new ArrayList<>();

  /** The methods whose calls fail at once, between any nodes. */
  final Set<Integer> rejectedMethodIds = new HashSet<>();

  /** Storage nodes that answer everything but reads. */
  final List<String> stalledReaders = new ArrayList<>();

  /** What each response takes beyond the latency, as on a slow or saturated link. */
  ToLongFunction<FakeNetwork.Call> transferMillis = _ -> 0;

  double lossProbability;
  double duplicateProbability;
  double delayProbability;
  long maxDelayMillis = 1;

  private final RandomGenerator random;
  private final int maxLatencyMillis;

  NetworkConditions(FakeNetwork network, RandomGenerator random, int maxLatencyMillis) {
    this.random = random;
    this.maxLatencyMillis = maxLatencyMillis;
    network.requestDelayMillis =
        call ->
            call.method().id() == BlobMethods.READ_BLOBS.id() && stalledReaders.contains(call.to())
                ? -1
                : drawDelayMillis(call.from(), call.to(), false);
    network.responseDelayMillis =
        call -> {
          long delayMillis = drawDelayMillis(call.to(), call.from(), true);
          return delayMillis < 0 || call.from().equals(call.to())
              ? delayMillis
              : delayMillis + transferMillis.applyAsLong(call);
        };
    network.isRejected =
        call ->
            rejectedMethodIds.contains(call.method().id())
                || (!rejections.isEmpty()
                    && !call.from().equals(call.to())
                    && rejections.stream().anyMatch(cut -> cut.matches(call.from(), call.to())));
    network.isDuplicated =
        call -> !call.from().equals(call.to()) && random.nextDouble() < duplicateProbability;
  }

  /** Returns whether the node is cut off from all others, in at least one direction. */
  boolean isIsolated(String nodeId) {
    return Stream.concat(cuts.stream(), rejections.stream())
        .anyMatch(
            cut ->
                cut.from() == null
                    ? nodeId.equals(cut.to())
                    : cut.to() == null && nodeId.equals(cut.from()));
  }

  private long drawDelayMillis(String from, String to, boolean isResponse) {
    if (from.equals(to)) {
      return random.nextInt(2);
    }
    for (Cut cut : cuts) {
      if (cut.matches(from, to) && (cut.cutsResponses() || !isResponse)) {
        return -1;
      }
    }
    double draw = random.nextDouble();
    if (draw < lossProbability) {
      return -1;
    }
    return draw < lossProbability + delayProbability
        ? random.nextLong(maxDelayMillis)
        : random.nextInt(maxLatencyMillis) + 1;
  }
}
