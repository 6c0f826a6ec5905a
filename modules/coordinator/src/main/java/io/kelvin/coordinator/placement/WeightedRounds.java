package io.kelvin.coordinator.placement;

import io.kelvin.coordinator.membership.Node;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Draws nodes in proportion to their capacities, in random order within rounds (stride scheduling).
 * The largest node is due in each round, and one of half its capacity in every second. So any run
 * of consecutive blobs is spread evenly, and no period of the input maps to one node. See
 * journal/placement.md.
 */
final class WeightedRounds {
  /**
   * Failure domains and repair can force draws of nodes that are not due. Those nodes then skip at
   * most this many further rounds, so that they still get blobs of every period.
   */
  private static final int MAX_LEAD_ROUND_COUNT = 4;

  /** Bounds the rounds that a nearly full file system skips after it has been given space. */
  private static final double MAX_STRIDE = 1_000;

  private final RandomGenerator random;

  /** By node number: the rounds until the node is due. */
  private double[] leads = {};

  WeightedRounds(RandomGenerator random) {
    this.random = random;
  }

  /**
   * Returns one of {@code eligible}, which must not be empty.
   *
   * @param participants the nodes that the current round waits for, a superset of {@code eligible}
   */
  Node drawNode(List<Node> eligible, List<Node> participants) {
    int maxNumber = 0;
    long maxCapacityBytes = 0;
    for (Node node : participants) {
      maxNumber = Math.max(maxNumber, node.getNumber());
      maxCapacityBytes = Math.max(maxCapacityBytes, node.getCapacityBytes());
    }
    if (maxNumber >= leads.length) {
      leads = Arrays.copyOf(leads, maxNumber + 1);
    }
    int endedRoundCount = getFirstRound(participants);
    if (endedRoundCount > 0) {
      Arrays.setAll(leads, number -> Math.max(0, leads[number] - endedRoundCount));
    }
    int round = getFirstRound(eligible);
    List<Node> due = eligible.stream().filter(node -> getRound(node) == round).toList();
    if (round > MAX_LEAD_ROUND_COUNT) {
      eligible.forEach(node -> leads[node.getNumber()] -= round - MAX_LEAD_ROUND_COUNT);
    }
    Node drawn = due.get(random.nextInt(due.size()));
    leads[drawn.getNumber()] +=
        Math.min(MAX_STRIDE, (double) maxCapacityBytes / drawn.getCapacityBytes());
    return drawn;
  }

  private int getFirstRound(List<Node> nodes) {
    return nodes.stream().mapToInt(this::getRound).min().orElseThrow();
  }

  private int getRound(Node node) {
    return (int) leads[node.getNumber()];
  }
}
