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
      try {
        // Ratis passes this point only when its log writer starts.
        CodeInjectionForTesting.put(
            RaftSafetyTest.LOG_WORKER_INJECTION_POINT,
            (id, _, _) -> String.valueOf(id).equals("x") && diskResumption.join());
        List<String> followerIds = List.of("y", "z");
        followerIds.forEach(group::blockCandidacy);
        List.of("x", "y", "z").forEach(group::startMember);
        followerIds.forEach(id -> group.waitForStatus(id, status -> status.getLastIndex() >= 0));
        followerIds.forEach(group::allowCandidacy);
        group.commit("value");
        assertNotEquals("x", group.waitForLeader().id);
      } finally {
        diskResumption.complete(true);
        CodeInjectionForTesting.remove(RaftSafetyTest.LOG_WORKER_INJECTION_POINT);
      }
      assertEquals(List.of("value"), group.waitForAgreement());
    }
  }
}
