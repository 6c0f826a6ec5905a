package io.kelvin.planner;

import io.kelvin.core.Json;
import io.kelvin.core.Query;
import io.kelvin.core.Strategy;
import io.kelvin.protocol.proto.PlanShape;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Chooses the fastest way to run a query. */
public final class Planner {
  private static final List<Strategy> STRATEGIES =
      List.of(Strategy.REPLICATED, Strategy.HYBRID, Strategy.PARTITIONED);

  private final QueryModel model;
  private final ClusterProfile cluster;
  private final Decomposition decomposition;
  private final List<Plan> candidates = new ArrayList<>();
  private final Plan plan;

  /** Plans with {@code earlierShape} if an earlier driver has fixed one. */
  public Planner(
      QueryModel model,
      SectionTable sections,
      ClusterProfile cluster,
      @Nullable PlanShape earlierShape) {
    this.model = model;
    this.cluster = cluster;
    decomposition =
        Decomposition.create(
            model,
            sections,
            earlierShape != null
                ? earlierShape
                : ShapeChooser.chooseShape(model, sections.getReadingCount(), cluster));
    CostModel costModel = new CostModel(model, decomposition, cluster);
    Query query = model.query();
    int nodeCount = chooseNodeCount();
    for (Strategy strategy : STRATEGIES) {
      int groupCount = Feasibility.getGroupCount(strategy, query.groupCount(), nodeCount);
      candidates.add(costModel.evaluate(strategy, nodeCount, groupCount));
    }
    plan =
        candidates.stream()
            .filter(
                candidate ->
                    query.strategy() == Strategy.AUTO || candidate.strategy() == query.strategy())
            .min(Comparator.comparingDouble(candidate -> candidate.prediction().seconds()))
            .orElseThrow();
  }

  public QueryModel getModel() {
    return model;
  }

  public Decomposition getDecomposition() {
    return decomposition;
  }

  public Plan getPlan() {
    return plan;
  }

  /** Returns the chosen plan and its alternatives as a JSON object. */
  public Map<String, Object> explain() {
    Map<String, Object> explanation = describePlan(plan);
    explanation.putAll(
        Json.createObject(
            "tile_count", decomposition.sections().getTileCount(),
            "reading_count", decomposition.sections().getReadingCount(),
            "accumulator_bytes", (long) model.getDenseBytes(),
            "result_bytes", (long) model.getResultBytes(),
            "task_count", decomposition.tasks().size(),
            "slice_count", decomposition.slices().size(),
            "candidates", candidates.stream().map(this::describeCandidate).toList()));
    return explanation;
  }

  private int chooseNodeCount() {
    if (model.query().strategy() != Strategy.AUTO) {
      return cluster.computeNodeCount();
    }
    double busyNodeCount = decomposition.tasks().size() / (2 * cluster.coresPerNode());
    double fullNodeCount =
        4.0
            * (double) decomposition.getDenseBytes()
            / (double) cluster.budget().getAccumulatorBytes();
    return Math.clamp(
        (long) Math.ceil(Math.max(busyNodeCount, fullNodeCount)), 1, cluster.computeNodeCount());
  }

  private Map<String, Object> describeCandidate(Plan candidate) {
    Map<String, Object> description = describePlan(candidate);
    int groupCount =
        Feasibility.getGroupCount(
            candidate.strategy(), model.query().groupCount(), cluster.computeNodeCount());
    Feasibility.findObstacle(model, candidate.strategy(), groupCount, cluster.budget())
        .ifPresent(reason -> description.put("infeasible_if_forced", reason));
    return description;
  }

  private static Map<String, Object> describePlan(Plan plan) {
    Plan.Prediction prediction = plan.prediction();
    return Json.createObject(
        "strategy", plan.strategy().getWireName(),
        "node_count", plan.nodeCount(),
        "group_count", plan.groupCount(),
        "pass_count", prediction.passCount(),
        "predicted_seconds", prediction.seconds(),
        "predicted_memory_bytes_per_node", plan.getReservationBytes(),
        "predicted_bytes_read", (long) prediction.bytesRead(),
        "predicted_bytes_shuffled", (long) prediction.bytesShuffled(),
        "predicted_bytes_merged", (long) prediction.bytesMerged());
  }
}
