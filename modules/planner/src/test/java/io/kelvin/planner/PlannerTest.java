package io.kelvin.planner;

import static io.kelvin.planner.Fixtures.MIB;
import static io.kelvin.planner.Fixtures.SPEED;
import static io.kelvin.planner.Fixtures.createBox;
import static io.kelvin.planner.Fixtures.createCluster;
import static io.kelvin.planner.Fixtures.createComputeNode;
import static io.kelvin.planner.Fixtures.createGlobalSpec;
import static io.kelvin.planner.Fixtures.createSections;
import static io.kelvin.planner.Fixtures.createSpec;
import static io.kelvin.planner.Fixtures.drawUniformBoxes;
import static io.kelvin.planner.Fixtures.planQuery;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.FootprintColumns;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.core.Strategy;
import io.kelvin.fakes.KnownBugs;
import io.kelvin.protocol.MemoryBudget;
import io.kelvin.protocol.proto.ClusterState;
import io.kelvin.protocol.proto.NodeSpeed;
import io.kelvin.protocol.proto.QuerySpec;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlannerTest {

  private static final long BUDGET_BYTES = 256 * MIB;
  private static final long CAPACITY_BYTES = new MemoryBudget(BUDGET_BYTES).getAccumulatorBytes();
  private static final SectionTable SECTIONS = createSections(70_000, drawUniformBoxes());
  private static final ClusterProfile CLUSTER = createCluster(200, BUDGET_BYTES);

  @Test
  void recomputationReservesOnlyForItsSlices() {
    Planner planner =
        Fixtures.planQuery(
            Fixtures.createGlobalSpec(0.05, ""),
            Fixtures.createSections(4000, Fixtures.drawUniformBoxes()),
            Fixtures.createCluster(4, 256 * Fixtures.MIB));
    long sliceBytes = planner.getDecomposition().getLargestSliceBytes();
    Plan limited =
        planner.getPlan().limitToShare(sliceBytes, planner.getDecomposition().getDenseBytes());

    assertEquals(sliceBytes, limited.denseBytes());
    assertTrue(limited.minBytes() <= limited.getReservationBytes());
    assertTrue(limited.getReservationBytes() < planner.getPlan().getReservationBytes() / 4);
  }

  @Test
  void plansFootprintsInATinyBoxOfAHugeTile() {
    QuerySpec.Builder spec =
        Fixtures.createSpec(
            "\"bbox\": [0, 0, 0.1, 0.1], \"grid\": {\"resolution\": 0.0001}, \"footprints\": true")
            .toBuilder();
    spec.addVariablesBuilder().setName(FootprintColumns.MAX_RADIUS_NAME).setMax(0.04);
    spec.addVariablesBuilder().setName(FootprintColumns.MEAN_RADIUS_NAME).setMax(0.04);
    SectionTable sections =
        Fixtures.createSections(1, 200, 2, _ -> Fixtures.createBox(-45, -45, 90));
    Planner planner =
        Fixtures.planQuery(spec.build(), sections, Fixtures.createCluster(3, 64 * Fixtures.MIB));
    assertTrue(planner.getDecomposition().tasks().size() < 200);
  }

  @Test
  void usesFewNodesForASmallQueryAndManyForALargeOne() {
    QuerySpec spec = createGlobalSpec(1, "");
    assertEquals(
        1, planQuery(spec, createSections(2, drawUniformBoxes()), CLUSTER).getPlan().nodeCount());
    Planner planner = planQuery(spec, SECTIONS, CLUSTER);
    int nodeCount = planner.getPlan().nodeCount();
    assertTrue(nodeCount >= 25, "nodeCount=" + nodeCount);
    for (Object entry :
        Json.getList(Json.parseObject(Json.write(planner.explain())), "candidates")) {
      Map<String, Object> candidate = Json.asObject(entry, "candidate");
      if (candidate.get("node_count") instanceof Number count && count.intValue() > nodeCount) {
        assertTrue(
            candidate.get("predicted_seconds") instanceof Number seconds
                && seconds.doubleValue() > planner.getPlan().prediction().seconds(),
            candidate::toString);
      }
    }
    QuerySpec costlySpec = createGlobalSpec(1, ", \"where\": \"sin(sst) < 2\"");
    assertTrue(planQuery(costlySpec, SECTIONS, CLUSTER).getPlan().nodeCount() >= 50);
  }

  @Test
  void plansAQueryWithoutTiles() {
    Planner planner =
        planQuery(createGlobalSpec(1, ""), createSections(0, drawUniformBoxes()), CLUSTER);
    assertEquals(List.of(), planner.getDecomposition().tasks());
    assertEquals(1, planner.getPlan().nodeCount());
  }

  @Test
  void reservesMemoryForAMasksIndexOnEachNode() {
    String ring =
        IntStream.rangeClosed(0, 40_000)
            .mapToObj(index -> "[" + index % 40_000 / 1000.0 + "," + index % 2 + "]")
            .collect(Collectors.joining(","));
    QuerySpec spec =
        createGlobalSpec(
            10, ", \"mask\": {\"type\": \"Polygon\", \"coordinates\": [[" + ring + "]]}");
    Plan plan = planQuery(spec, SECTIONS, CLUSTER).getPlan();
    assertTrue(plan.minBytes() > 4 * MIB, "minBytes is " + plan.minBytes());
  }

  @Test
  void leavesMemoryForADozenLargeAccumulators() {
    Planner planner = planQuery(createGlobalSpec(0.05, ""), SECTIONS, CLUSTER);
    assertTrue(planner.getModel().getDenseBytes() > 190e6);
    assertEquals(1, planner.getPlan().prediction().passCount());
    assertTrue(12 * planner.getPlan().getReservationBytes() <= CAPACITY_BYTES);
  }

  @Test
  void runsAGridOfOverTwoBillionCellsInPasses() {
    QuerySpec spec = createGlobalSpec(0.004, "");
    checkFeasibility(spec, 8, BUDGET_BYTES);
    Planner planner = planQuery(spec, SECTIONS, createCluster(8, BUDGET_BYTES));
    assertTrue(planner.getModel().query().grid().getCellCount() > 1L << 31);
    Plan plan = planner.getPlan();
    assertTrue(plan.getReservationBytes() <= CAPACITY_BYTES);
    assertTrue(
        plan.denseBytes() * plan.nodeCount() * plan.prediction().passCount()
            >= planner.getDecomposition().getDenseBytes());
  }

  @Test
  void predictsFiniteAmountsForPointsAndBoxesOnTheGridsEdges() {
    for (int seed = 0; seed < 300; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      double[] edges = {-180, -90, -45, 0, 10.3, 70};
      double[] sizes = {0, 0, 0.01, 20};
      SectionTable sections =
          createSections(
              random.nextInt(1, 20),
              _ ->
                  createBox(
                      edges[random.nextInt(edges.length)],
                      edges[random.nextInt(1, edges.length)],
                      sizes[random.nextInt(sizes.length)]));
      QuerySpec spec = createGlobalSpec(random.nextBoolean() ? 0.1 : 0.05, "");
      Plan.Prediction prediction =
          planQuery(spec, sections, createCluster(random.nextInt(1, 4), 32 * MIB))
              .getPlan()
              .prediction();
      assertTrue(
          DoubleStream.of(prediction.seconds(), prediction.coreSeconds(), prediction.bytesRead())
              .allMatch(amount -> amount >= 0 && amount < 1e9),
          "seed " + seed + ": " + prediction);
    }
  }

  @Test
  void replicatesTheCellThatHasMostReadings() {
    var uniform = drawUniformBoxes();
    SectionTable sections =
        createSections(20_000, tile -> tile % 10 == 0 ? uniform.apply(tile) : createBox(3, 3, 0));
    Plan plan =
        planQuery(createGlobalSpec(0.1, ""), sections, createCluster(16, BUDGET_BYTES)).getPlan();
    assertTrue(plan.prediction().maxHolderCount() > 0.75 * plan.nodeCount());
    assertTrue(plan.nodeCount() >= 8);
  }

  @Test
  void reservesNoDenseReplicasWhenNoTaskIsLocal() {
    SectionTable sections = createSections(4_000, _ -> createBox(0, 0, 40));
    QuerySpec spec = createSpec("\"bbox\": [0, 0, 40, 40], \"grid\": {\"resolution\": 0.005}");
    Plan plan = planQuery(spec, sections, createCluster(16, 2048 * MIB)).getPlan();
    // Replicas along regions are sparse and unreserved. Without regions they would be dense.
    assertTrue((double) plan.getReservationBytes() < QueryModel.create(spec).getDenseBytes() / 4);
    assertNotEquals(
        Strategy.REPLICATED,
        planQuery(spec, createScatteredSectionsWithoutRegions(4_000), createCluster(16, 2048 * MIB))
            .getPlan()
            .strategy());
  }

  @Test
  void predictsMoreTimeForSlowNodesSlowLinksLoadAndConcentratedData() {
    QuerySpec spec = createGlobalSpec(0.5, ", \"strategy\": \"replicated\"");
    ClusterState idle = ClusterState.getDefaultInstance();
    double seconds = predictSeconds(spec, SECTIONS, SPEED, idle);
    NodeSpeed slowCpu = SPEED.toBuilder().setNanosPerCostUnit(1).build();
    NodeSpeed slowLink = SPEED.toBuilder().setStorageBytesPerSecond(1e8).build();
    ClusterState busy = ClusterState.newBuilder().setQueriesPerNode(5).build();
    SectionTable concentrated = createSections(70_000, 1, 2, drawUniformBoxes());
    assertTrue(predictSeconds(spec, SECTIONS, slowCpu, idle) > 2 * seconds);
    assertTrue(predictSeconds(spec, SECTIONS, slowLink, idle) > 2 * seconds);
    assertTrue(predictSeconds(spec, SECTIONS, SPEED, busy) > 2 * seconds);
    assertTrue(predictSeconds(spec, concentrated, SPEED, idle) > 2 * seconds);
  }

  @Test
  void predictsTheTimeOfHardDisksBeforeTheyAreMeasured() {
    QuerySpec spec = createGlobalSpec(1, "");
    ClusterState state = ClusterState.newBuilder().setQueriesPerNode(12).build();
    NodeSpeed measuredSpeed = SPEED.toBuilder().setSecondsPerDiskRead(0.008).build();
    Plan first = planQuery(spec, SECTIONS, createCluster(16, BUDGET_BYTES, SPEED, state)).getPlan();
    Plan later =
        planQuery(spec, SECTIONS, createCluster(16, BUDGET_BYTES, measuredSpeed, state)).getPlan();
    double ratio = later.prediction().seconds() / first.prediction().seconds();
    KnownBugs.expectFailure(
        "K1246",
        ratio > 2,
        "the prediction grows %.1f times once disks are measured".formatted(ratio));
  }

  @Test
  void boundsTheEffectOfSpeedsThatWereMeasuredOnColdCode() {
    QuerySpec spec = createGlobalSpec(0.1, ", \"strategy\": \"replicated\"");
    ClusterState idle = ClusterState.getDefaultInstance();
    NodeSpeed cold =
        SPEED.toBuilder().setNanosPerEncodedByte(1000).setPeerBytesPerSecond(1e5).build();
    assertTrue(
        predictSeconds(spec, SECTIONS, cold, idle)
            < 2 * predictSeconds(spec, SECTIONS, SPEED, idle));
  }

  @Test
  void spreadsALargeAccumulatorWithFewReadingsOverEveryNode() {
    SectionTable sections = createSections(500, _ -> createBox(0, 0, 40));
    QuerySpec spec = createSpec("\"bbox\": [0, 0, 40, 40], \"grid\": {\"resolution\": 0.016}");
    Planner planner = planQuery(spec, sections, createCluster(16, BUDGET_BYTES));
    // Regions spread the scan, so slices need spread only the merge. Without them they spread both.
    assertTrue(planner.getDecomposition().slices().size() >= 16);
    Planner bySlices =
        planQuery(
            spec, createScatteredSectionsWithoutRegions(500), createCluster(16, BUDGET_BYTES));
    assertTrue(bySlices.getDecomposition().slices().size() >= 4 * 16);
  }

  private static SectionTable createScatteredSectionsWithoutRegions(int count) {
    return new SectionTable(
        List.of(
            Fixtures.createPage(count, 1, Fixtures.STORAGE_NODE_COUNT, _ -> createBox(0, 0, 40))
                .build()));
  }

  @Test
  void givesAForcedStrategyEveryNodeAndItsGroupsShare() {
    Planner planner =
        planQuery(createGlobalSpec(0.05, ", \"strategy\": \"hybrid\""), SECTIONS, CLUSTER);
    Plan plan = planner.getPlan();
    assertEquals(List.of(200, 14), List.of(plan.nodeCount(), plan.groupCount()));
    assertTrue((double) plan.minBytes() >= planner.getModel().getDenseBytes() / 14);
  }

  @Test
  void explainsEachCandidateOrWhyItIsInfeasible() {
    Planner planner = planQuery(createGlobalSpec(0.02, ""), SECTIONS, CLUSTER);
    List<Object> candidates =
        Json.getList(
            Json.parseObject(Json.write(planner.explainWithForcedStrategies())), "candidates");
    Map<String, Object> replicated = Json.asObject(candidates.getFirst(), "candidate");
    assertTrue(
        Json.getString(replicated, "infeasible_reason").startsWith("strategy replicated needs"));
    assertTrue(candidates.size() > 4);
    for (Object candidate : candidates.subList(1, candidates.size())) {
      Map<String, Object> fields = Json.asObject(candidate, "candidate");
      assertTrue(Json.getDouble(fields, "predicted_seconds") > 0);
      assertTrue(Json.getLong(fields, "predicted_memory_bytes_per_node") <= CAPACITY_BYTES);
    }
  }

  @Test
  void namesADrawbackWheneverACandidateIsFaster() {
    int rejectionCount = 0;
    for (int tileCount : List.of(2, 50, 2_000)) {
      for (double resolution : List.of(1.0, 0.25, 0.05)) {
        Map<String, Object> plan =
            planQuery(
                    createGlobalSpec(resolution, ""),
                    createSections(tileCount, drawUniformBoxes()),
                    createCluster(4, 64 * MIB))
                .explainWithForcedStrategies();
        double seconds = Json.getDouble(plan, "predicted_seconds");
        if (Json.getList(plan, "candidates").stream()
            .map(candidate -> Json.asObject(candidate, "candidate"))
            .anyMatch(
                candidate -> Json.getDouble(candidate, "predicted_seconds", seconds) < seconds)) {
          String reason = Json.getString(plan, "choice_reason");
          assertTrue(reason.matches(".* would save [1-9]\\d*% of the time, but it \\w.*"), reason);
          rejectionCount++;
        }
      }
    }
    assertTrue(rejectionCount > 0);
  }

  @Test
  void reasonTellsTheRejectedCandidateFromTheChosenPlan() {
    int placementCount = 0;
    for (int tileCount : List.of(2, 8, 50, 300, 2_000)) {
      for (double resolution : List.of(1.0, 0.25, 0.05)) {
        for (int nodeCount : List.of(2, 3, 4)) {
          Map<String, Object> plan =
              planQuery(
                      createGlobalSpec(resolution, ""),
                      createSections(tileCount, drawUniformBoxes()),
                      createCluster(nodeCount, 2048 * MIB))
                  .explainWithForcedStrategies();
          String reason = Json.getString(plan, "choice_reason");
          String chosen = "%s on %s nodes?".formatted(plan.get("strategy"), plan.get("node_count"));
          assertFalse(reason.matches("The fastest candidate, " + chosen + ", would .*"), reason);
          placementCount += reason.contains(" placed by slices") ? 1 : 0;
        }
      }
    }
    assertTrue(placementCount > 0);
  }

  @Test
  void explainsThatTheStrategyWasForced() {
    QuerySpec spec = createGlobalSpec(1, ", \"strategy\": \"partitioned\"");
    assertEquals(
        "The query forces strategy partitioned.",
        planQuery(spec, SECTIONS, CLUSTER).explain().get("choice_reason"));
  }

  @Test
  void refusesAForcedStrategyWithTheNeededAndAvailableBytes() {
    QuerySpec spec = createGlobalSpec(0.02, ", \"strategy\": \"replicated\"");
    String message = getRefusal(spec, BUDGET_BYTES);
    assertTrue(
        message.contains("needs " + (long) QueryModel.create(spec).getDenseBytes() + " bytes"),
        message);
    assertTrue(message.contains(192 * MIB + " bytes"), message);
    assertTrue(message.contains("strategy auto"), message);
  }

  @Test
  void runsAForcedStrategyWhoseShareSlightlyExceedsTheAccumulatorMemory() {
    QuerySpec spec = createGlobalSpec(0.0625, ", \"strategy\": \"replicated\"");
    assertTrue(QueryModel.create(spec).getDenseBytes() > (double) CAPACITY_BYTES);
    checkFeasibility(spec, 8, BUDGET_BYTES);
    Plan plan = planQuery(spec, SECTIONS, createCluster(8, BUDGET_BYTES)).getPlan();
    assertTrue(plan.getReservationBytes() <= CAPACITY_BYTES);
    assertEquals(1, plan.prediction().passCount());
  }

  @Test
  void refusesAResultBeyondTheLimit() {
    QuerySpec spec = createGlobalSpec(0.001, "");
    String message = getRefusal(spec, BUDGET_BYTES);
    assertTrue(
        message.contains("needs " + (long) QueryModel.create(spec).getResultBytes() + " bytes"),
        message);
    assertTrue(message.contains((256L << 30) + " bytes"), message);
  }

  @Test
  void refusesAGridOfTooManyBlocks() {
    String message = getRefusal(createGlobalSpec(0.0015, ""), 8 * MIB);
    assertTrue(message.contains("at most " + ShapeChooser.MAX_BLOCK_COUNT), message);
  }

  @Test
  void rejectsDisabledOptimizationsThatAreUnknownOrUnderAuto() {
    for (String keys :
        List.of(
            ", \"disabled_optimizations\": [\"combining\"]",
            ", \"strategy\": \"hybrid\", \"disabled_optimizations\": [\"speed\"]")) {
      KelvinException failure =
          assertThrows(KelvinException.class, () -> QueryModel.create(createGlobalSpec(1, keys)));
      assertEquals(ErrorCode.INVALID_QUERY, failure.getCode());
    }
  }

  private static double predictSeconds(
      QuerySpec spec, SectionTable sections, NodeSpeed speed, ClusterState state) {
    ClusterProfile cluster = createCluster(64, BUDGET_BYTES, speed, state);
    return planQuery(spec, sections, cluster).getPlan().prediction().seconds();
  }

  private static void checkFeasibility(QuerySpec spec, int nodeCount, long budgetBytes) {
    Feasibility.check(
        QueryModel.create(spec),
        Collections.nCopies(nodeCount, createComputeNode(budgetBytes)),
        0,
        256L << 30);
  }

  private static String getRefusal(QuerySpec spec, long budgetBytes) {
    KelvinException failure =
        assertThrows(KelvinException.class, () -> checkFeasibility(spec, 200, budgetBytes));
    assertEquals(ErrorCode.REFUSED, failure.getCode());
    return String.valueOf(failure.getMessage());
  }
}
