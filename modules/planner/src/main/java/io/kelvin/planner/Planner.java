package io.kelvin.planner;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.core.Strategy;
import io.kelvin.protocol.MemoryBudget;
import io.kelvin.protocol.proto.Member;
import io.kelvin.protocol.proto.PlanShape;
import io.kelvin.protocol.proto.QueryObservation;
import io.kelvin.protocol.proto.TaskKind;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Plans one query: cuts it into slices and tasks, and chooses how to distribute them. */
public final class Planner {
  // Fetching this many bytes takes about as long as computing this many units of cost.
  private static final double TYPICAL_BYTES_PER_READING = 4;
  private static final double TYPICAL_COST_PER_READING = 200;

  /** The disks' time for a small query is mostly seeks, so only very costly readings count more. */
  private static final double MAX_IGNORED_READING_WEIGHT = 3;

  /** Finishing takes only CPU time, of which an overloaded cluster has more than of disk time. */
  private static final double FINISHING_WEIGHT = 1.0 / 8;

  /**
   * On an idle cluster, tasks of sections must be this much faster than those of tile units, since
   * they share no reads and no cache with them. Each other query on a node adds 1.
   */
  private static final double MIN_SECTION_SPEEDUP = 1.25;

  private final QueryModel model;
  private final ClusterProfile cluster;
  private final MemoryBudget planBudget;
  private final ShapePlan best;
  private final long driverBytes;

  /** Null unless the shape has a base, and some of its state is left. */
  private final @Nullable BaseState base;

  /**
   * Plans with {@code earlierShape} if an earlier driver has fixed one, and starts from {@code
   * offeredBase} if that is usable. An {@code earlierShape} with a plan hash must not be offered
   * another base than its own. Throws REFUSED if no driver could hold the plan.
   */
  public Planner(
      QueryModel model,
      SectionTable sections,
      ClusterProfile cluster,
      @Nullable PlanShape earlierShape,
      @Nullable BaseState offeredBase,
      PlanningControl control) {
    this.model = model;
    this.cluster = cluster;
    // A new plan must fit every node. One with a fixed shape must survive a smaller node's joining.
    planBudget = earlierShape == null ? cluster.budget : cluster.largestBudget;
    PlanShape shape =
        earlierShape != null ? earlierShape : ShapeChooser.chooseShape(model, sections, cluster);
    base = offeredBase != null && offeredBase.isUsable(model, cluster.budget) ? offeredBase : null;
    shape = base == null ? shape : base.adaptShape(shape);
    long fixedBytes =
        PlanSize.estimateFixedBytes(model.spec())
            + PlanSize.estimateRegionBytes(shape)
            + (base == null ? 0 : base.estimateBytes(0));
    PlanningControl planControl = limitControl(control, fixedBytes);
    ShapePlan first = new ShapePlan(model, sections, cluster, shape, base, planControl);
    best = earlierShape == null ? splitUnitsIfFaster(first, planControl) : first;
    driverBytes = fixedBytes + best.estimateDriverBytes();
    checkDriverBudget(planBudget);
  }

  /**
   * Whole tile units take fewer disk reads, but widen the area of which each node holds replicas.
   * Returns the plan that gives each section to its own region, if that is clearly faster.
   */
  private ShapePlan splitUnitsIfFaster(ShapePlan units, PlanningControl control) {
    PlanShape shape = units.decomposition.shape();
    SectionTable sections = units.decomposition.sections();
    double maxSeconds = units.getSeconds() / (MIN_SECTION_SPEEDUP + cluster.load);
    if (shape.getUnitReadingCount() == 0
        || sections.getSectionCount() == sections.getTileCount()
        || !cluster.readsFromMemory()
        || units.chosen.workload().predictSecondsWithoutReplicas(cluster.rates) > maxSeconds) {
      return units;
    }
    try {
      ShapePlan split =
          new ShapePlan(
              model,
              sections,
              cluster,
              shape.toBuilder().clearUnitReadingCount().build(),
              base,
              control.addBytes(units.estimateRetainedBytes()));
      control.reserveBytes(split.estimateDriverBytes());
      return split.getSeconds() < maxSeconds ? split : units;
    } catch (KelvinException failure) {
      if (failure.getCode() != ErrorCode.REFUSED) {
        throw failure;
      }
      return units;
    }
  }

  /** Throws REFUSED unless a node of {@code budget} has room for the plan and one slice. */
  public void checkDriverBudget(MemoryBudget budget) {
    long floorBytes = best.chosen.plan().getFloorBytes(best.decomposition.getLargestSliceBytes());
    PlanSize.checkBytes(driverBytes + Math.max(0, floorBytes - budget.getUnlentBytes()), budget);
  }

  /**
   * Returns the most heap that a driver takes for this plan, if later windows are like the first.
   */
  public long getDriverBytes() {
    return driverBytes;
  }

  /** Returns what {@link #getDriverBytes} becomes if the query grows to {@code nodeCount} nodes. */
  public long estimateDriverBytes(int nodeCount) {
    return driverBytes - best.estimateDriverBytes() + best.estimateDriverBytes(nodeCount);
  }

  /** Returns whether the plan has all the compute nodes that were available. */
  public boolean usesEveryNode() {
    return getPlan().nodeCount() >= cluster.computeNodeCount;
  }

  /** Returns the tasks of one window. It reserves the bytes of the whole driver meanwhile. */
  public List<Task> cutWindow(SectionTable window, PlanningControl control) {
    long otherBytes = driverBytes - PlanSize.estimateCuttingBytes(best.decomposition);
    return best.decomposition.cutTasks(model, window, limitControl(control, otherBytes));
  }

  private PlanningControl limitControl(PlanningControl control, long otherBytes) {
    return control.mapBytes(bytes -> PlanSize.checkBytes(otherBytes + bytes, planBudget));
  }

  public QueryModel getModel() {
    return model;
  }

  public Decomposition getDecomposition() {
    return best.decomposition;
  }

  /**
   * Returns the base if its state stands in for the slice's tasks of kind KEPT, and otherwise null.
   */
  public @Nullable BaseState findBase(int slice) {
    return best.reusedSlices.get(slice) ? base : null;
  }

  /** Returns whether the owners are to keep the slices' merged state for later queries. */
  public boolean keepsState() {
    return best.keepsState;
  }

  /** Returns whether a kept state has most of the readings. */
  public boolean isMostlyReused() {
    return best.reusedReadingCount > best.decomposition.getReadingCount();
  }

  public Plan getPlan() {
    return best.chosen.plan();
  }

  /** Returns the query's size, which unlike its predicted time does not depend on the load. */
  public double getReadingsPerCore() {
    double readingWeight = getReadingWeight();
    double work =
        best.decomposition.slices().stream()
            .mapToDouble(slice -> slice.readingCount() * readingWeight + slice.getFinishingWork())
            .sum();
    return work / cluster.getCoreCount();
  }

  /**
   * Like {@link #getReadingsPerCore}, but by the readings that the tasks scan. For a small box,
   * those are many times the readings in its slices.
   */
  public double getScannedReadingsPerCore() {
    Decomposition decomposition = best.decomposition;
    double readingCount =
        decomposition.tasks().stream()
            .filter(task -> task.kind() != TaskKind.TASK_KIND_KEPT)
            .mapToDouble(Task::readingCount)
            .sum();
    double readingWeight = Math.max(1, getReadingWeight() / MAX_IGNORED_READING_WEIGHT);
    double finishingWork =
        decomposition.slices().stream().mapToDouble(Slice::getFinishingWork).sum();
    return (readingCount * decomposition.sections().getScale() * readingWeight
            + FINISHING_WEIGHT * finishingWork)
        / cluster.getCoreCount();
  }

  private double getReadingWeight() {
    return Math.max(
        model.storedBytesPerReading() / TYPICAL_BYTES_PER_READING,
        model.costPerReading() / TYPICAL_COST_PER_READING);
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
    Explanation explanation = new Explanation(model, best.decomposition, cluster, best.search);
    forcedStrategies.forEach(
        strategy -> explanation.addForced(best.evaluateForced(strategy).plan()));
    if (best.search != null) {
      best.search.getCandidates().forEach(candidate -> explanation.addAuto(candidate.plan()));
    }
    Map<String, Object> description = explanation.describe(best.chosen.plan());
    description.put("reused_reading_count", Math.max(0, (long) best.reusedReadingCount));
    return description;
  }

  /**
   * Returns what {@link Calibrator} learns from an undisturbed run of this plan. It is empty if the
   * nodes had yet to run any query or to read from storage, or if the time model does not cover the
   * plan.
   *
   * @param meanQueriesPerNode the cluster's load during the run, this query included
   * @param members as of the run's end. A disk that was nearly idle at its start can seem fast
   */
  public QueryObservation createObservation(
      double seconds, double meanQueriesPerNode, List<Member> members) {
    if (!cluster.isMeasured
        || cluster.secondsPerDiskRead == 0
        || base != null
        || !model.query().disabledOptimizations().isEmpty()) {
      return QueryObservation.getDefaultInstance();
    }
    Workload workload = best.chosen.workload();
    // The queries of a burst are planned on an idle cluster, and the last one also ends on one.
    double ownLoad = (double) best.chosen.plan().nodeCount() / cluster.computeNodeCount;
    double[] amounts = workload.amounts().clone();
    amounts[CostTerm.LOAD.getIndex()] = Math.max(cluster.load, meanQueriesPerNode - ownLoad);
    double diskFactor =
        Math.max(1, ClusterProfile.findSecondsPerDiskRead(members) / cluster.secondsPerDiskRead);
    amounts[CostTerm.BUSIEST_DISK_SECOND.getIndex()] *= diskFactor;
    amounts[CostTerm.QUEUED_DISK_READ.getIndex()] *= diskFactor;
    return QueryObservation.newBuilder()
        .addAllAmounts(Arrays.stream(amounts).boxed().toList())
        .addAllInitialRates(Arrays.stream(cluster.initialRates).boxed().toList())
        .setScanCoreCount(workload.scanCoreCount())
        .setFinishCoreCount(workload.finishCoreCount())
        .setSeconds(seconds)
        .build();
  }
}
