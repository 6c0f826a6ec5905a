package io.kelvin.cli.launcher;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.cli.console.ByteSize;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MachineTest {
  private static final long GIB = 1024 * ByteSize.MIB;

  @Test
  void thousandSmallNodesFitIn128Gibibytes() {
    ClusterLayout layout = createLayout(166, 831, 16 * ByteSize.MIB);
    new Machine(32, 125 * GIB, 32_768).checkCapacity(layout);
    assertRefused(new Machine(32, 64 * GIB, 32_768), layout, "831 compute");
    assertRefused(new Machine(32, 125 * GIB, 10_000), layout, "pid_max");
  }

  @Test
  void computeNodesDivideCores() {
    Machine machine = new Machine(16, 125 * GIB, 32_768);
    assertEquals(2, machine.getSizing(createLayout(4, 8, GIB), Role.COMPUTE).coreCount());
    assertEquals(1, machine.getSizing(createLayout(4, 200, GIB), Role.COMPUTE).coreCount());
  }

  @Test
  void heapOfAComputeNodeGrowsWithItsCores() {
    assertTrue(new JvmSizing(Role.COMPUTE, 8 * ByteSize.MIB, 1).getOptions().contains("-Xmx34m"));
    assertTrue(new JvmSizing(Role.COMPUTE, 8 * ByteSize.MIB, 11).getOptions().contains("-Xmx74m"));
  }

  @Test
  void shortensTheWarmupOnlyOfNodesWithUnderHalfACoreThatHaveOne() {
    assertEquals(List.of("node.warmup_seconds=8"), getComputeSettings(33, GIB));
    assertEquals(List.of(), getComputeSettings(32, GIB));
    assertEquals(List.of(), getComputeSettings(200, 16 * ByteSize.MIB));
  }

  @Test
  void pinsTheLoopsOnlyOfNodesWithFewCores() {
    assertEquals(List.of("node.loop_core=1"), getComputeSettings(8, GIB));
    assertEquals(List.of(), getComputeSettings(4, GIB));
  }

  private static List<String> getComputeSettings(int computeCount, long budgetBytes) {
    ClusterLayout layout = createLayout(4, computeCount, budgetBytes);
    return new Machine(16, 125 * GIB, 32_768)
        .getNodeSettings(layout, layout.getNodes(Role.COMPUTE).getFirst());
  }

  private static void assertRefused(Machine machine, ClusterLayout layout, String expectedText) {
    KelvinException failure =
        assertThrows(KelvinException.class, () -> machine.checkCapacity(layout));
    assertEquals(ErrorCode.REFUSED, failure.getCode());
    assertTrue(failure.getMessage().contains(expectedText), failure.getMessage());
  }

  private static ClusterLayout createLayout(int storageCount, int computeCount, long budgetBytes) {
    List<ClusterLayout.Node> nodes = new ArrayList<>();
    Map.of(Role.COORDINATOR, 3, Role.STORAGE, storageCount, Role.COMPUTE, computeCount)
        .forEach(
            (role, count) ->
                nodes.addAll(Collections.nCopies(count, new ClusterLayout.Node("n", role, 0))));
    return new ClusterLayout(nodes, budgetBytes, JvmSizing.DEFAULT_COORDINATOR_BYTES, Map.of());
  }
}
