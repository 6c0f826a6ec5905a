package io.kelvin.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResignationTest {
  @TempDir Path directory;

  @Test
  void leaderWhoseDiskHangsIsReplaced() {
    CompletableFuture<Boolean> diskResumption = new CompletableFuture<>();
    try (TestGroup group = new TestGroup(directory, "x", "y", "z")) {
      String leaderId = group.startAll().id;
      try {
        CodeInjectionForTesting.put(
            RaftSafetyTest.LOG_WORKER_INJECTION_POINT,
            (id, _, _) -> String.valueOf(id).equals(leaderId) && diskResumption.join());
        // The writer can take one more entry before it reaches the injection point.
        group.commit("first");
        group.commit("second");
        assertNotEquals(leaderId, group.waitForLeader().id);
      } finally {
        diskResumption.complete(true);
        CodeInjectionForTesting.remove(RaftSafetyTest.LOG_WORKER_INJECTION_POINT);
      }
      assertEquals(List.of("first", "second"), group.waitForAgreement());
    }
  }
}
