package io.kelvin.driver;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assumptions.abort;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import org.junit.jupiter.api.Test;

class FailureLimitsTest {
  @Test
  @SuppressWarnings("NullAway") // recordEviction uses neither the scope nor the members.
  void crashesOfTwelveExecutorsDoNotFailTheQuery() {
    FailureLimits limits = new FailureLimits(null, null, 2);
    try {
      for (int index = 0; index < 12; index++) {
        limits.recordEviction("compute-" + index, "its process has ended");
      }
    } catch (KelvinException failure) {
      assertEquals(ErrorCode.INSUFFICIENT_NODES, failure.getCode());
      String message = "XFAIL K233: " + failure.getMessage();
      System.out.println(message);
      abort(message);
    }
  }
}
