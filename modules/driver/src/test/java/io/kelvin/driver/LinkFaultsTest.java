package io.kelvin.driver;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.planner.Slice;
import io.kelvin.protocol.proto.AttemptReport;
import java.util.List;
import org.junit.jupiter.api.Test;

class LinkFaultsTest {
  @Test
  void ignoresTheFailuresOfASupersededMerge() {
    SliceState slice = new SliceState(0, new Slice(0, 1, 1, 1));
    Attempt superseded = new Attempt.OfSlice(slice, 1, 0);
    Attempt current = new Attempt.OfSlice(slice, 2, 0);
    slice.finishAttempt = current;
    AttemptReport report = AttemptReport.newBuilder().addFailedAddresses("holder:1").build();

    assertEquals(List.of("holder:1"), LinkFaults.findUnreachableAddresses(current, report));
    assertEquals(List.of(), LinkFaults.findUnreachableAddresses(superseded, report));
  }
}
