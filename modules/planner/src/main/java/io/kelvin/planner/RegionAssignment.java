package io.kelvin.planner;

import io.kelvin.protocol.RegionTree;
import io.kelvin.protocol.proto.Member;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The node that scans, and therefore caches, each region of a dataset. Every driver derives the
 * same one.
 *
 * <p>Each region, from the heaviest down, ranks the nodes by rendezvous hashing, and takes the
 * first on which it fits. A node that joins or leaves, or a region that is split, then moves few
 * regions. Immutable.
 */
final class RegionAssignment {
  /** A node takes at most this multiple of the mean weight, unless a region fits nowhere. */
  private static final double MAX_WEIGHT_RATIO = 1.28;

  private final RegionTree regions;
  private final long datasetHash;
  private final int[] nodeNumbers;

  /** {@code nodes} include the dead ones, so that a failure moves no other node's regions. */
  RegionAssignment(
      RegionTree regions, String dataset, List<Member> nodes, PlanningControl control) {
    this.regions = regions;
    datasetHash = RegionTree.computeHash(dataset.hashCode());
    nodeNumbers = new int[regions.getRegionCount()];
    int[] candidates = nodes.stream().mapToInt(Member::getNodeNumber).toArray();
    double meanWeight =
        (double) IntStream.range(0, nodeNumbers.length).map(regions::getWeight).sum()
            / candidates.length;
    int[] nodeWeights = new int[candidates.length];
    for (int region :
        IntStream.range(0, nodeNumbers.length)
            .boxed()
            .sorted(Comparator.comparingInt(index -> -regions.getWeight(index)))
            .toList()) {
      control.checkCancelled();
      int node = -1;
      for (int limit = (int) Math.ceil(MAX_WEIGHT_RATIO * meanWeight); node < 0; limit++) {
        int maxNodeWeight = limit - regions.getWeight(region);
        node = findPreferredNode(region, candidates, index -> nodeWeights[index] <= maxNodeWeight);
      }
      nodeWeights[node] += regions.getWeight(region);
      nodeNumbers[region] = candidates[node];
    }
  }

  int findRegion(Task task) {
    return regions.findRegion(task.key());
  }

  int getNodeNumber(int region) {
    return nodeNumbers[region];
  }

  /**
   * Returns the index in {@code candidates}, which are node numbers, that the region ranks highest
   * of those that are eligible, or -1.
   */
  int findPreferredNode(int region, int[] candidates, IntPredicate isEligible) {
    long regionHash = RegionTree.computeHash(datasetHash + regions.getFirstKey(region));
    int bestIndex = -1;
    long bestRank = Long.MIN_VALUE;
    for (int index = 0; index < candidates.length; index++) {
      long rank = RegionTree.computeHash(regionHash + candidates[index]);
      if (rank >= bestRank && isEligible.test(index)) {
        bestIndex = index;
        bestRank = rank;
      }
    }
    return bestIndex;
  }
}
