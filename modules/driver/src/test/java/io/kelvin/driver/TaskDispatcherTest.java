package io.kelvin.driver;

import static io.kelvin.driver.StubCluster.createSpec;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.protocol.RegionTree;
import io.kelvin.protocol.proto.FinishQueryRequest;
import io.kelvin.protocol.proto.PlanShape;
import io.kelvin.protocol.proto.RunTask;
import io.kelvin.protocol.proto.StartDriverRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

class TaskDispatcherTest {
  private static final int TASK_COUNT = 6;
  private static final long DELAY_MILLIS = 10_000;
  private static final int MAX_BUFFERED_BLOCK_COUNT = 4;
  private static final int SLICE_COUNT = 18;

  private final StubCluster cluster = new StubCluster(3, TASK_COUNT);

  @Test
  void stragglerGetsDuplicateAttempts() {
    cluster.taskDelayMillisByNode.put("node-1", DELAY_MILLIS);
    startQuery(0);
    cluster.loop.runFor(3_000);

    assertTrue(cluster.taskCommands.size() > TASK_COUNT);
  }

  @Test
  void queueOfADiskCausesNoDuplicateAttempt() {
    cluster.taskDelayMillisByNode.put("node-1", DELAY_MILLIS);
    cluster.diskWaitEndMillis = Long.MAX_VALUE;
    startQuery(0);

    assertEquals("", awaitEnd().getErrorMessage());
    assertEquals(TASK_COUNT, cluster.taskCommands.size());
  }

  @Test
  void nodeThatStragglesAfterItsReadsGetsDuplicateAttempts() {
    cluster.taskDelayMillisByNode.put("node-1", DELAY_MILLIS);
    cluster.diskWaitEndMillis = cluster.loop.getMillis() + 5_000;
    startQuery(0);
    cluster.loop.runFor(5_000);
    assertEquals(TASK_COUNT, cluster.taskCommands.size());

    cluster.loop.runFor(3_000);
    assertTrue(cluster.taskCommands.size() > TASK_COUNT);
  }

  @Test
  void duplicatesOfAWholeUnitEachSendOnlyWhatFitsInAContribution() {
    cluster.taskDelayMillisByNode.put("node-1", 60_000L);
    startQuery(1 << 22);
    cluster.loop.runFor(10_000);

    List<RunTask> commands = cluster.taskCommands;
    assertEquals(SLICE_COUNT, commands.getFirst().getBindingsCount());
    List<RunTask> duplicates = commands.subList(TASK_COUNT, commands.size());
    assertFalse(duplicates.isEmpty());
    duplicates.forEach(
        command -> assertTrue(command.getBindingsCount() <= MAX_BUFFERED_BLOCK_COUNT));
    long duplicatedCount = duplicates.stream().mapToInt(RunTask::getTask).distinct().count();
    assertEquals(
        duplicatedCount * SLICE_COUNT,
        duplicates.stream().mapToLong(RunTask::getBindingsCount).sum());
  }

  @Test
  void unitWhoseScanLacksMemoryRunsForAFewSlicesAtATime() {
    cluster.lacksScanMemory = true;
    cluster.diskWaitEndMillis = Long.MAX_VALUE;
    startQuery(1 << 22);

    assertEquals("", awaitEnd().getErrorMessage());
    List<RunTask> limited =
        cluster.taskCommands.stream().filter(command -> !command.getExceedsBuffers()).toList();
    limited.forEach(command -> assertTrue(command.getBindingsCount() <= MAX_BUFFERED_BLOCK_COUNT));
    assertEquals(
        TASK_COUNT * SLICE_COUNT, limited.stream().mapToInt(RunTask::getBindingsCount).sum());
  }

  /** Each tile is a task that touches every slice, and each slice is one block. */
  private void startQuery(long unitReadingCount) {
    PlanShape.Builder shape =
        PlanShape.newBuilder()
            .setBlockWidthLog2(6)
            .setBlockHeightLog2(6)
            .setStepsPerBlock(1)
            .setTaskReadingCount(70_000)
            .setTaskRowCount(unitReadingCount > 0 ? 1_000 : 0)
            .setTaskBlockCount(MAX_BUFFERED_BLOCK_COUNT)
            .setSliceReadingCount(Long.MAX_VALUE)
            .setSliceBlockCount(1)
            .setUnitReadingCount(unitReadingCount)
            .setRegions(new RegionTree.Builder().encode(1));
    cluster.startDriver(
        StartDriverRequest.newBuilder()
            .setSpec(createSpec(1, "ada", 1, ", \"strategy\": \"replicated\""))
            .setShape(shape));
  }

  private FinishQueryRequest awaitEnd() {
    cluster.loop.runUntil(() -> cluster.endsByQuery.containsKey(1L), 100_000);
    return cluster.endsByQuery.get(1L);
  }
}
