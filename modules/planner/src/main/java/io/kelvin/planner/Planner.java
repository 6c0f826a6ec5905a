package io.kelvin.planner;

import io.kelvin.core.Strategy;
import io.kelvin.planner.CostModel.Candidate;
import io.kelvin.protocol.MemoryBudget;
import io.kelvin.protocol.proto.PlanShape;
import io.kelvin.protocol.proto.QueryObservation;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Plans one query: cuts it into slices and tasks, and chooses how to distribute them. */
public final class Planner {
  private final QueryModel model;
  private final ClusterProfile cluster;
  private final MemoryBudget planBudget;
  private final Decomposition decomposition;
  private final Candidate chosen;
  private final CostModel costModel;
  private final List<Candidate> autoCandidates;
  private final long driverBytes;

  /**
   * Plans with {@code earlierShape} if an earlier driver has fixed one. Throws REFUSED if no driver
   * could hold the plan.
   */
  public Planner(
      QueryModel model,
      SectionTable sections,
      ClusterProfile cluster,
      @Nullable PlanShape earlierShape,
      PlanningControl control) {
    this.model = model;
    this.cluster = cluster;
    // A new plan must fit every node. One with a fixed shape must survive a smaller node's joining.
    planBudget = earlierShape == null ? cluster.budget : cluster.largestBudget;
    PlanShape shape =
        earlierShape != null
            ? earlierShape
            : ShapeChooser.chooseShape(
                model, sections.extrapolateCount(sections.getReadingCount()), cluster);
    long fixedBytes = PlanSize.estimateFixedBytes(model.spec());
    decomposition = Decomposition.create(model, sections, shape, limitControl(control, fixedBytes));
    costModel = new CostModel(model, decomposition, cluster, control);
    if (model.query().strategy() == Strategy.AUTO) {
      PlanSearch search = new PlanSearch(costModel, cluster);
      chosen = search.findBestCandidate();
      autoCandidates = search.getCandidates();
    } else {
      chosen = evaluateForced(model.query().strategy());
      autoCandidates = List.of();
    }
    driverBytes =
        fixedBytes + PlanSize.estimateDriverBytes(model, decomposition, chosen.plan(), cluster);
    checkDriverBudget(planBudget);
  }

  /** Throws REFUSED unless a node of {@code budget} has room for the plan and one slice. */
  public void checkDriverBudget(MemoryBudget budget) {
    long floorBytes = chosen.plan().getFloorBytes(decomposition.getLargestSliceBytes());
    PlanSize.checkBytes(driverBytes + Math.max(0, floorBytes - budget.getUnlentBytes()), budget);
  }

  /**
   * Returns the most heap that a driver takes for this plan, if later windows are like the first.
   */
  public long getDriverBytes() {
    return driverBytes;
  }

  /** Returns the tasks of one window. It reserves the bytes of the whole driver meanwhile. */
  public List<Task> cutWindow(SectionTable window, PlanningControl control) {
    long otherBytes = driverBytes - PlanSize.estimateCuttingBytes(decomposition);
    return decomposition.cutTasks(model, window, limitControl(control, otherBytes));
  }

  private PlanningControl limitControl(PlanningControl control, long otherBytes) {
    return control.mapBytes(bytes -> PlanSize.checkBytes(otherBytes + bytes, planBudget));
  }

  public QueryModel getModel() {
    return model;
  }

  public Decomposition getDecomposition() {
    return decomposition;
  }

  public Plan getPlan() {
    return chosen.plan();
  }

  /** Returns the chosen plan and the candidates of the search as a JSON object. */
  public Map<String, Object> explain() {
    return explain(List.of());
  }

  /**
   * Like {@link #explain()}, but with the model's rates and each forced strategy, which can take
   * long.
   */
  public Map<String, Object> explainWithForcedStrategies() {
    Map<String, Object> description =
        explain(List.of(Strategy.REPLICATED, Strategy.HYBRID, Strategy.PARTITIONED));
    Map<String, Object> rates = new LinkedHashMap<>();
    for (CostTerm term : CostTerm.values()) {
      rates.put(term.getWireName(), cluster.rates[term.getIndex()]);
    }
    description.put("rates", rates);
    return description;
  }

  private Map<String, Object> explain(List<Strategy> forcedStrategies) {
    Explanation explanation = new Explanation(model, decomposition, cluster);
    forcedStrategies.forEach(strategy -> explanation.addForced(evaluateForced(strategy).plan()));
    autoCandidates.forEach(candidate -> explanation.addAuto(candidate.plan()));
    return explanation.describe(chosen.plan());
  }

  private Candidate evaluateForced(Strategy strategy) {
    return costModel.evaluateForced(
        strategy,
        Feasibility.getGroupCount(strategy, model.query().groupCount(), cluster.computeNodeCount));
  }

  /**
   * Returns what {@link Calibrator} learns from an undisturbed run of this plan. It is empty if the
   * nodes had yet to run any query, or if the time model does not cover the plan.
   *
   * @param meanQueriesPerNode the cluster's load during the run, this query included
   */
  public QueryObservation createObservation(double seconds, double meanQueriesPerNode) {
    if (!cluster.isMeasured || !model.query().disabledOptimizations().isEmpty()) {
      return QueryObservation.getDefaultInstance();
    }
    Workload workload = chosen.workload();
    // The queries of a burst are planned on an idle cluster, and the last one also ends on one.
    double ownLoad = (double) chosen.plan().nodeCount() / cluster.computeNodeCount;
    double[] amounts = workload.amounts().clone();
    amounts[CostTerm.LOAD.getIndex()] = Math.max(cluster.load, meanQueriesPerNode - ownLoad);
    return QueryObservation.newBuilder()
        .addAllAmounts(Arrays.stream(amounts).boxed().toList())
        .addAllInitialRates(Arrays.stream(cluster.initialRates).boxed().toList())
        .setScanCoreCount(workload.scanCoreCount())
        .setFinishCoreCount(workload.finishCoreCount())
        .setSeconds(seconds)
        .build();
  }
}
