package io.kelvin.planner;

import io.kelvin.planner.CostModel.Candidate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * The search of strategy auto: first over the spill-over from regions, then for tasks at the homes
 * of their slices over node counts, and then over group counts and reservations.
 *
 * <p>It minimizes the query's own time plus the delay that it causes others, through the CPU time
 * and the memory that it takes.
 */
final class PlanSearch {
  /** A query can reserve this fraction of a node's memory without delaying others. */
  private static final double FAIR_MEMORY_SHARE = 1.0 / 12;

  /** The part of a reservation that is for slices. The rest is for state that grows. */
  private static final double DENSE_MEMORY_SHARE = 0.9;

  /** The most that a query reserves if that lets it run in one pass, and if it does not. */
  private static final double MAX_SINGLE_PASS_MEMORY_SHARE = 0.75;

  private static final double MAX_MULTI_PASS_MEMORY_SHARE = 0.5;

  /** The load that is assumed for an idle cluster, where other queries may yet arrive. */
  private static final double MIN_LOAD = 0.15;

  /** The search over node counts ends at a score this much worse than the best. */
  private static final double MAX_SCORE_RATIO = 1.2;

  /**
   * A plan with several groups must be predicted to be this much better. Its tasks wait for other
   * nodes' workers and links, which the model does not see.
   */
  private static final double SHUFFLE_SCORE_FACTOR = 1.06;

  /**
   * On an idle cluster, a plan that ignores the regions must be this much better, since it fills no
   * cache for later queries.
   */
  private static final double NON_REGIONAL_SCORE_FACTOR = 1.5;

  private static final int GROUP_COUNT_RATIO = 4;

  private final CostModel costModel;
  private final ClusterProfile cluster;
  private final double capacityBytes;
  private final List<Candidate> candidates = new ArrayList<>();

  PlanSearch(CostModel costModel, ClusterProfile cluster) {
    this.costModel = costModel;
    this.cluster = cluster;
    capacityBytes = (double) cluster.budget.getAccumulatorBytes();
  }

  Candidate findBestCandidate() {
    if (costModel.hasRegions()) {
      searchRegionalPlans();
    }
    searchSlicePlans();
    return getBestCandidate();
  }

  private void searchRegionalPlans() {
    for (int nodeCount = cluster.computeNodeCount; nodeCount > 0; nodeCount /= 2) {
      Candidate candidate = costModel.evaluateRegional(nodeCount);
      candidates.add(candidate);
      // Once the regions alone spread the query wider, a lower count changes little.
      if (candidate.plan().nodeCount() > nodeCount
          || getScore(candidate) > MAX_SCORE_RATIO * getScore(getBestCandidate())) {
        return;
      }
    }
  }

  private void searchSlicePlans() {
    for (int nodeCount = cluster.computeNodeCount; ; nodeCount = Math.ceilDiv(nodeCount, 2)) {
      double score = evaluate(nodeCount, 1, getMaxNodeBytes(nodeCount));
      if (nodeCount == 1) {
        break;
      }
      score = Math.min(score, evaluate(nodeCount, nodeCount, getMaxNodeBytes(nodeCount)));
      if (score > MAX_SCORE_RATIO * getScore(getBestCandidate())) {
        break;
      }
    }
    if (getBestCandidate().plan().placement() != null) {
      return;
    }
    int nodeCount = getBestCandidate().plan().nodeCount();
    for (int groupCount = 2; groupCount < nodeCount; groupCount *= GROUP_COUNT_RATIO) {
      evaluate(nodeCount, groupCount, getMaxNodeBytes(nodeCount));
    }
    // A node whose reservation is full sends readings instead of holding another replica.
    Plan best = getBestCandidate().plan();
    long fairBytes =
        Math.max(
            (long) (DENSE_MEMORY_SHARE * FAIR_MEMORY_SHARE * capacityBytes),
            costModel.getSinglePassBytes(nodeCount) * 5 / 4);
    if (best.denseBytes() > fairBytes) {
      evaluate(nodeCount, best.groupCount(), fairBytes);
    }
  }

  List<Candidate> getCandidates() {
    return candidates;
  }

  private Candidate getBestCandidate() {
    return Collections.min(candidates, Comparator.comparingDouble(this::getScore));
  }

  private double evaluate(int nodeCount, int groupCount, long maxNodeBytes) {
    candidates.add(costModel.evaluateAuto(nodeCount, groupCount, maxNodeBytes));
    return getScore(candidates.getLast());
  }

  private long getMaxNodeBytes(int nodeCount) {
    long maxBytes = (long) (MAX_SINGLE_PASS_MEMORY_SHARE * capacityBytes);
    return costModel.getSinglePassBytes(nodeCount) <= maxBytes
        ? maxBytes
        : (long) (MAX_MULTI_PASS_MEMORY_SHARE * capacityBytes);
  }

  private double getScore(Candidate candidate) {
    return getScore(candidate.plan());
  }

  /** Returns how long {@code plan} delays another query, through its CPU time and its memory. */
  double getDelaySeconds(Plan plan) {
    double excessMemoryShare =
        Math.max(0, (double) plan.getReservationBytes() / capacityBytes - FAIR_MEMORY_SHARE);
    return plan.prediction().coreSeconds() / cluster.getCoreCount()
        + excessMemoryShare * plan.prediction().seconds();
  }

  /** Returns the value that the search minimizes. {@link Explanation} names its terms. */
  double getScore(Plan plan) {
    return (plan.prediction().seconds() + Math.max(MIN_LOAD, cluster.load) * getDelaySeconds(plan))
        * (plan.placement() == null && costModel.hasRegions()
            ? NON_REGIONAL_SCORE_FACTOR + cluster.load
            : 1)
        * (plan.groupCount() > 1 ? SHUFFLE_SCORE_FACTOR : 1);
  }
}
