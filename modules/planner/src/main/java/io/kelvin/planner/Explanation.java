package io.kelvin.planner;

import io.kelvin.core.Json;
import io.kelvin.protocol.proto.PlanShape;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Describes a plan and its alternatives as JSON, for {@code kelvin explain}. */
final class Explanation {
  private final QueryModel model;
  private final Decomposition decomposition;
  private final ClusterProfile cluster;
  private final List<Map<String, Object>> candidates = new ArrayList<>();
  private final List<Plan> feasiblePlans = new ArrayList<>();
  private final @Nullable PlanSearch search;

  Explanation(
      QueryModel model,
      Decomposition decomposition,
      ClusterProfile cluster,
      @Nullable PlanSearch search) {
    this.model = model;
    this.decomposition = decomposition;
    this.cluster = cluster;
    this.search = search;
  }

  /** Adds what forcing the plan's strategy would cost, or why that would be refused. */
  void addForced(Plan plan) {
    Map<String, Object> description = describeDistribution(plan);
    description.put("is_forced", true);
    Feasibility.findObstacle(model, plan.strategy(), plan.groupCount(), cluster.budget)
        .ifPresentOrElse(
            reason -> description.put("infeasible_reason", reason),
            () -> {
              description.putAll(describePrediction(plan));
              feasiblePlans.add(plan);
            });
    candidates.add(description);
  }

  void addAuto(Plan plan) {
    Map<String, Object> description = describeDistribution(plan);
    description.put("is_forced", false);
    feasiblePlans.add(plan);
    description.putAll(describePrediction(plan));
    candidates.add(description);
  }

  Map<String, Object> describe(Plan chosen) {
    PlanShape shape = decomposition.shape();
    SectionTable sections = decomposition.sections();
    Map<String, Object> description = describeDistribution(chosen);
    description.putAll(describePrediction(chosen));
    description.put("choice_reason", describeChoice(chosen));
    description.putAll(
        Json.createObject(
            "tile_count",
            sections.extrapolateCount(sections.getTileCount()),
            "reading_count",
            sections.extrapolateCount(sections.getReadingCount()),
            "accumulator_bytes",
            (long) model.getDenseBytes(),
            "result_bytes",
            (long) model.getResultBytes(),
            "block_shape",
            List.of(
                shape.getStepsPerBlock(),
                1 << shape.getBlockHeightLog2(),
                1 << shape.getBlockWidthLog2()),
            "task_count",
            sections.extrapolateCount(decomposition.tasks().size()),
            "task_input",
            shape.getUnitReadingCount() > 0 ? "tile_units" : "sections",
            "slice_count",
            decomposition.slices().size(),
            "queries_per_node",
            cluster.load,
            "candidates",
            candidates));
    return description;
  }

  /** Returns why {@code chosen} won, by comparison with the fastest feasible candidate. */
  private String describeChoice(Plan chosen) {
    if (search == null) {
      return "The query forces strategy %s.".formatted(chosen.strategy().getWireName());
    }
    Plan fastest =
        feasiblePlans.stream()
            .min(Comparator.comparingDouble(plan -> plan.prediction().seconds()))
            .orElse(chosen);
    double savedSeconds = chosen.prediction().seconds() - fastest.prediction().seconds();
    if (savedSeconds <= 0) {
      return "No candidate is predicted to be faster than this plan.";
    }
    return String.format(
        Locale.ROOT,
        "The fastest candidate, %s on %d %s%s, would save %.0f%% of the time, but it %s.",
        fastest.strategy().getWireName(),
        fastest.nodeCount(),
        fastest.nodeCount() == 1 ? "node" : "nodes",
        describeDifference(fastest, chosen),
        Math.ceil(100 * savedSeconds / chosen.prediction().seconds()),
        String.join(", and ", listDrawbacks(search, fastest, chosen)));
  }

  /** Returns what tells {@code other} from {@code chosen} if its strategy and node count do not. */
  private static String describeDifference(Plan other, Plan chosen) {
    if (other.strategy() != chosen.strategy() || other.nodeCount() != chosen.nodeCount()) {
      return "";
    }
    if ((other.placement() == null) != (chosen.placement() == null)) {
      return " placed by " + getPlacementName(other);
    }
    return other.groupCount() == chosen.groupCount()
        ? " with other parameters"
        : " in " + other.groupCount() + " groups";
  }

  private static String getPlacementName(Plan plan) {
    return plan.placement() == null ? "slices" : "regions";
  }

  /** Returns the terms of the score in which {@code rejected} is worse than {@code chosen}. */
  private static List<String> listDrawbacks(PlanSearch search, Plan rejected, Plan chosen) {
    List<String> drawbacks = new ArrayList<>();
    if (rejected.placement() == null && chosen.placement() != null) {
      drawbacks.add(
          "does not follow the dataset's regions, so it fills no cache for later queries");
    }
    if (search.getDelaySeconds(rejected) > search.getDelaySeconds(chosen)) {
      drawbacks.add("takes more CPU time or memory from other queries");
    }
    if (rejected.groupCount() > 1 && chosen.groupCount() == 1) {
      drawbacks.add("shuffles readings, so its tasks wait for other nodes");
    }
    if (search.getScore(rejected) < search.getScore(chosen)) {
      drawbacks.add("is a forced plan, which strategy auto does not try");
    }
    return drawbacks;
  }

  private static Map<String, Object> describeDistribution(Plan plan) {
    return Json.createObject(
        "strategy",
        plan.strategy().getWireName(),
        "node_count",
        plan.nodeCount(),
        "group_count",
        plan.groupCount(),
        "placement",
        getPlacementName(plan));
  }

  private Map<String, Object> describePrediction(Plan plan) {
    Plan.Prediction prediction = plan.prediction();
    return Json.createObject(
        "pass_count",
        prediction.passCount(),
        "max_holders_per_slice",
        prediction.maxHolderCount(),
        "predicted_seconds",
        Math.rint(prediction.seconds() * 1e4) / 1e4,
        "score",
        search == null ? null : Math.rint(search.getScore(plan) * 1e4) / 1e4,
        "predicted_memory_bytes_per_node",
        plan.getReservationBytes(),
        "predicted_bytes_read",
        (long) prediction.bytesRead(),
        "predicted_bytes_cached",
        (long) prediction.bytesCached(),
        "predicted_bytes_shared",
        (long) prediction.bytesShared(),
        "predicted_bytes_shuffled",
        (long) prediction.bytesShuffled(),
        "predicted_bytes_merged",
        (long) prediction.bytesMerged());
  }
}
