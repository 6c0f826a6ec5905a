package io.kelvin.planner;

import io.kelvin.core.Strategy;
import io.kelvin.planner.CostModel.Candidate;
import io.kelvin.protocol.proto.PlanShape;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The slices and tasks of one shape, and the best way to distribute them. */
final class ShapePlan {
  /** All tasks, and the slices with the readings that no kept state has. */
  final Decomposition decomposition;

  final Candidate chosen;

  /** Null if the query forces a strategy. */
  final @Nullable PlanSearch search;

  final BitSet reusedSlices;
  final double reusedReadingCount;
  final boolean keepsState;

  private final QueryModel model;
  private final ClusterProfile cluster;
  private final CostModel costModel;

  /** The heap of the cost model's own tasks, which lack the pairs of a kept state. */
  private final long remainingTaskBytes;

  ShapePlan(
      QueryModel model,
      SectionTable sections,
      ClusterProfile cluster,
      PlanShape shape,
      @Nullable BaseState base,
      PlanningControl control) {
    this.model = model;
    this.cluster = cluster;
    Decomposition whole = Decomposition.create(model, sections, shape, control);
    Decomposition remaining = whole;
    if (base == null) {
      reusedSlices = new BitSet();
    } else {
      PlanningControl baseControl = control.addBytes(PlanSize.estimateRetainedBytes(whole));
      reusedSlices = base.findReusableSlices(model, whole, baseControl);
      remaining = RemainingWork.subtractKeptPairs(whole, reusedSlices, baseControl);
    }
    remainingTaskBytes = reusedSlices.isEmpty() ? 0 : PlanSize.estimateTaskBytes(remaining.tasks());
    reusedReadingCount = whole.getReadingCount() - remaining.getReadingCount();
    keepsState = StatePolicy.shouldKeepState(model, whole, cluster);
    decomposition =
        new Decomposition(
            sections, whole.shape(), whole.blockBytes(), remaining.slices(), whole.tasks());
    costModel = new CostModel(model, remaining, cluster, control);
    if (model.query().strategy() == Strategy.AUTO) {
      search = new PlanSearch(costModel, cluster);
      chosen = search.findBestCandidate();
    } else {
      search = null;
      chosen = evaluateForced(model.query().strategy());
    }
  }

  Candidate evaluateForced(Strategy strategy) {
    return costModel.evaluateForced(
        strategy,
        Feasibility.getGroupCount(strategy, model.query().groupCount(), cluster.computeNodeCount));
  }

  double getSeconds() {
    return chosen.plan().prediction().seconds();
  }

  /** Returns the heap of this object. */
  long estimateRetainedBytes() {
    return PlanSize.estimateRetainedBytes(decomposition) + remainingTaskBytes;
  }

  /** Returns the peak while a driver runs it, without the bytes that every shape takes. */
  long estimateDriverBytes() {
    return estimateDriverBytes(chosen.plan().nodeCount());
  }

  long estimateDriverBytes(int nodeCount) {
    return PlanSize.estimateDriverBytes(
            model, decomposition, chosen.plan().withNodeCount(nodeCount), cluster)
        + remainingTaskBytes;
  }
}
