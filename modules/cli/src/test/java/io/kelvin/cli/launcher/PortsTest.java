package io.kelvin.cli.launcher;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class PortsTest {
  @Test
  void launchersThatStartAtOnePortGetDistinctPorts() {
    List<ClusterLayout.Node> nodes =
        List.of(new ClusterLayout.Node("coordinator-1", Role.COORDINATOR, 20_000));
    List<Integer> first = Ports.allocatePorts(nodes, 7);
    List<Integer> second = Ports.allocatePorts(nodes, 7);
    assertTrue(Collections.disjoint(first, second), first + " overlaps " + second);
    assertTrue(first.stream().allMatch(Ports::isFree), "a reservation hinders its node");
  }
}
