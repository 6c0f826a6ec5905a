package io.kelvin.coordinator.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class UploadLimiterTest {
  private final UploadLimiter limiter = new UploadLimiter();

  @Test
  void activeRelaysShareTheLimitAndEachGetsAtLeastOneUpload() {
    assertEquals(1024, limiter.recordRelay("relay-0", 0));
    assertEquals(1024, limiter.recordRelay("relay-0", 0));
    for (int index = 1; index < 2000; index++) {
      assertEquals(Math.max(1, 1024 / (index + 1)), limiter.recordRelay("relay-" + index, 0));
    }
    assertEquals(1, limiter.recordRelay("relay-0", UploadLimiter.ACTIVE_MILLIS - 1));
    assertEquals(512, limiter.recordRelay("relay-1", UploadLimiter.ACTIVE_MILLIS));
  }
}
