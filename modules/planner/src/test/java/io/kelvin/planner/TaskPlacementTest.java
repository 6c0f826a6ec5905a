package io.kelvin.planner;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.Bounds;
import io.kelvin.protocol.RegionTree;
import io.kelvin.protocol.proto.Member;
import io.kelvin.protocol.proto.TaskKind;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TaskPlacementTest {
  private static final int CLUSTER_SIZE = 50;
  private static final int TASK_COUNT = 20_000;

  /** Every second task is a tile of one site, and the others are uniform. */
  private static Bounds getBounds(int tile) {
    SplittableRandom random = new SplittableRandom(tile);
    return tile % 2 == 0
        ? Fixtures.createBox(14, 37, 1)
        : Fixtures.createBox(random.nextDouble(-180, 179), random.nextDouble(-90, 89), 1);
  }

  private final List<Task> tasks =
      IntStream.range(0, TASK_COUNT)
          .mapToObj(
              tile ->
                  new Task(
                      List.of(),
                      1000,
                      0,
                      new int[1],
                      new float[1],
                      new int[1],
                      RegionTree.computeKey(getBounds(tile), tile),
                      TaskKind.TASK_KIND_NEW_TILES,
                      false,
                      0))
          .toList();
  private final List<Member> nodes = createNodes(CLUSTER_SIZE);
  private final RegionAssignment assignment = assignRegions(TASK_COUNT, nodes);
  private final int[] regionNodes = new TaskPlacement(assignment, 1, 0).placeTasks(tasks, nodes);

  @Test
  void regionsSpreadAHotSiteLikeAnyOtherData() {
    assertTrue(countBusiestNode(regionNodes) < 1.4 * TASK_COUNT / CLUSTER_SIZE);
  }

  @Test
  void newNodeMovesFewTasks() {
    List<Member> moreNodes = createNodes(CLUSTER_SIZE + 1);
    assertTrue(
        countMovedTasks(
                new TaskPlacement(assignRegions(TASK_COUNT, moreNodes), 1, 0)
                    .placeTasks(tasks, moreNodes))
            < TASK_COUNT / 8);
  }

  @Test
  void newTilesMoveFewTasks() {
    assertTrue(
        countMovedTasks(
                new TaskPlacement(assignRegions(TASK_COUNT * 101 / 100, nodes), 1, 0)
                    .placeTasks(tasks, nodes))
            < TASK_COUNT / 8);
  }

  @Test
  void deadNodeMovesOnlyItsOwnTasks() {
    int[] placement =
        new TaskPlacement(assignment, 1, 0).placeTasks(tasks, nodes.subList(0, CLUSTER_SIZE - 1));
    assertEquals(
        Arrays.stream(regionNodes).filter(node -> node == CLUSTER_SIZE - 1).count(),
        countMovedTasks(placement));
  }

  @Test
  void workOfOneRegionSpillsOverToTheSameNodesFirst() {
    List<Task> oneRegion = Collections.nCopies(400, tasks.getFirst());
    int[] narrow = new TaskPlacement(assignment, 1.0 / 4, 0).placeTasks(oneRegion, nodes);
    int[] wide = new TaskPlacement(assignment, 1.0 / 20, 0).placeTasks(oneRegion, nodes);
    assertEquals(List.of(100L, 20L), List.of(countBusiestNode(narrow), countBusiestNode(wide)));
    assertArrayEquals(
        Arrays.stream(narrow).distinct().toArray(),
        Arrays.stream(wide).distinct().limit(4).toArray());
    assertEquals(regionNodes[0], wide[0]);
  }

  private long countMovedTasks(int[] placement) {
    return IntStream.range(0, TASK_COUNT)
        .filter(task -> placement[task] != regionNodes[task])
        .count();
  }

  private static long countBusiestNode(int[] placement) {
    return Collections.max(
        Arrays.stream(placement)
            .boxed()
            .collect(Collectors.groupingBy(node -> node, Collectors.counting()))
            .values());
  }

  private static List<Member> createNodes(int count) {
    return Fixtures.createCluster(count, 256 * Fixtures.MIB).computeNodes;
  }

  private static RegionAssignment assignRegions(int tileCount, List<Member> nodes) {
    RegionTree.Builder builder = new RegionTree.Builder();
    IntStream.range(0, tileCount)
        .forEach(tile -> builder.addUnit(RegionTree.computeKey(getBounds(tile), tile), 1));
    return new RegionAssignment(
        new RegionTree(builder.encode(2 * nodes.size())),
        "scenes",
        nodes,
        PlanningControl.UNLIMITED);
  }
}
