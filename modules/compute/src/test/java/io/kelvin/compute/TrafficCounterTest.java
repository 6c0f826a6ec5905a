package io.kelvin.compute;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;

class TrafficCounterTest {
  private static final String HEADER = " face |bytes    packets";

  private final TrafficCounter counter = new TrafficCounter(1);

  @Test
  void bytesThatCrossSeveralInterfacesCountOnce() {
    assertEquals(0, counter.addSample(List.of(HEADER, "    lo: 1 9000", "  tun0: 1 500")));
    assertEquals(110, counter.addSample(List.of(HEADER, "    lo: 2 9110", "  tun0: 2 600")));
    assertEquals(160, counter.addSample(List.of(HEADER, "    lo: 3 9110", "  tun0: 3 650")));
  }

  @Test
  void interfaceThatAppearsOrIsResetAddsNothing() {
    assertEquals(0, counter.addSample(List.of("eth0: 1 9000")));
    assertEquals(0, counter.addSample(List.of("eth0: 1 10", "eth1: 1 7000")));
    assertEquals(5, counter.addSample(List.of("eth1:2 7005")));
  }
}
