package io.kelvin.coordinator.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.transport.http.HttpResponse;
import org.junit.jupiter.api.Test;

class ResponseBudgetTest {
  private static final int MIB = 1 << 20;

  private final ResponseBudget budget = new ResponseBudget(5 * MIB);

  @Test
  void unreadResponsesKeepOutOnlyLargeOnesUntilTheyAreClosed() {
    HttpResponse first = chargeBytes(2 * MIB);
    KelvinException error = assertThrows(KelvinException.class, () -> chargeBytes(2 * MIB));
    assertEquals(ErrorCode.UNAVAILABLE, error.getCode());
    chargeBytes(MIB).body().close();
    first.body().close();
    assertEquals(8 * MIB, chargeBytes(8 * MIB).getBodyBytes().length);
    assertEquals(1_000, chargeBytes(1_000).getBodyBytes().length);
  }

  private HttpResponse chargeBytes(int length) {
    return budget.chargeResponse(
        HttpResponse.bytes(200, HttpResponse.BINARY_TYPE, new byte[length]));
  }
}
