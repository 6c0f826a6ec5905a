package io.kelvin.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.Empty;
import io.kelvin.consensus.TestGroup.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Members whose states differ although their logs are equal. */
class DivergenceTest {
  @TempDir Path directory;

  @Test
  void followersThatDifferTakeTheStateOfTheLeaderAndKeepItAcrossARestart() {
    try (TestGroup group = new TestGroup(directory, "a", "b", "c")) {
      group.setSnapshotThresholdBytes(1 << 20);
      Member leader = group.startAll();
      List<String> followerIds = group.getOtherIds(leader.id);
      followerIds.forEach(group::blockCandidacy);
      followerIds.forEach(id -> corruptState(group.getMember(id)));
      // These are several parts of a transfer, and put the difference in the followers' snapshots.
      List<String> values =
          IntStream.range(0, 40).mapToObj(index -> index + "x".repeat(50_000)).toList();
      values.forEach(group::commit);
      for (String id : followerIds) {
        TestGroup.waitUntil(id + " has a snapshot", () -> getSnapshotIndex(group, id) > 0);
        assertTrue(group.getMember(id).getValues().contains("corrupt"));
      }
      Map<String, Long> oldIndices =
          followerIds.stream()
              .collect(Collectors.toMap(id -> id, id -> getSnapshotIndex(group, id)));

      for (String id : followerIds) {
        publishDigestsUntil(group, () -> !group.getMember(id).getValues().contains("corrupt"));
      }
      assertEquals(values, group.waitForAgreement());
      for (String id : followerIds) {
        TestGroup.waitUntil(
            id + " has a new snapshot",
            () -> {
              group.commit(values.getFirst());
              return getSnapshotIndex(group, id) > oldIndices.get(id);
            });
      }

      group.stopAll();
      followerIds.forEach(group::allowCandidacy);
      group.startAll();
      assertEquals(values, group.waitForAgreement());
    }
  }

  @Test
  void memberThatDiffersIsNotReadyAndDoesNotLeadUntilItHasAnotherState() {
    try (TestGroup group = new TestGroup(directory, "a", "b", "c")) {
      group.blockCandidacy("b");
      group.blockCandidacy("c");
      group.startAll();
      group.setStateTransfersDropped(true);
      Member diverged = group.getMember("b");
      corruptState(diverged);
      group.commit("first");
      publishDigestsUntil(group, () -> diverged.getValues().isEmpty());
      assertFalse(diverged.isReady());

      // Its log and its vote still count.
      group.setIsolated("c", true);
      group.commit("second");
      group.setIsolated("c", false);
      // The last entry has the digest after the commands.
      TestGroup.sleepMillis(1_000);
      long lastIndex =
          group
              .callMember("a", RaftMethods.GET_STATUS, Empty.getDefaultInstance())
              .join()
              .getLastIndex();
      group.waitForStatus("c", status -> status.getLastIndex() >= lastIndex);
      group.allowCandidacy("b");
      group.setIsolated("a", true);
      TestGroup.sleepMillis(2_000);
      assertEquals(Optional.empty(), group.findLeader());
      group.allowCandidacy("c");
      assertEquals("c", group.waitForLeader().id);

      group.setStateTransfersDropped(false);
      group.setIsolated("a", false);
      assertEquals(List.of("first", "second"), group.waitForAgreement());
      TestGroup.waitUntil("b is ready", diverged::isReady);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaderIsElectedIfOnlyTheMemberThatDiffersHasTheLatestEntries(boolean areTransfersDropped) {
    try (TestGroup group = new TestGroup(directory, "a", "b", "c")) {
      group.blockCandidacy("b");
      group.blockCandidacy("c");
      group.startAll();
      group.setStateTransfersDropped(true);
      group.setIsolated("c", true);
      Member diverged = group.getMember("b");
      corruptState(diverged);
      group.commit("first");
      publishDigestsUntil(group, () -> diverged.getValues().isEmpty());

      group.stopMember("a");
      group.setIsolated("c", false);
      group.setStateTransfersDropped(areTransfersDropped);
      group.allowCandidacy("b");
      group.allowCandidacy("c");

      assertEquals(List.of("first"), group.waitForLeader().getValues());
      group.setStateTransfersDropped(false);
      group.commit("second");
      assertEquals(List.of("first", "second"), group.waitForAgreement());
    }
  }

  @Test
  void memberThatCannotStoreItsTermStops() throws IOException {
    try (TestGroup group = new TestGroup(directory, "a", "b", "c")) {
      Member leader = group.startAll();
      group.commit("first");
      List<String> followerIds = group.getOtherIds(leader.id);
      group.blockCandidacy(followerIds.getLast());
      // Ratis writes this file, and then renames it.
      Path temporary =
          RatisSettings.getLogDirectory(group.getDirectory(followerIds.getFirst()))
              .resolve("raft-meta.tmp");
      Files.createDirectories(temporary.resolve("child"));

      group.setIsolated(leader.id, true);

      Member candidate = group.getMember(followerIds.getFirst());
      TestGroup.waitUntil("the candidate fails", () -> candidate.failure != null);
      assertTrue(candidate.failure.getCause().getMessage().contains("raft-meta"));
    }
  }

  private static void corruptState(Member member) {
    CompletableFuture.runAsync(member.state::corruptValues, member.loop).join();
  }

  /** A leader that is elected again must publish them again. */
  private static void publishDigestsUntil(TestGroup group, BooleanSupplier condition) {
    TestGroup.waitUntil(
        "the members have compared digests",
        () -> {
          Member leader = group.waitForLeader();
          CompletableFuture.runAsync(leader.log::publishDigests, leader.loop).join();
          return condition.getAsBoolean();
        });
  }

  private static long getSnapshotIndex(TestGroup group, String id) {
    return Stream.of(
            RatisSettings.getGroupDirectory(group.getDirectory(id)).resolve("sm").toFile().list())
        .filter(name -> name.matches("snapshot\\.\\d+_\\d+"))
        .mapToLong(name -> Long.parseLong(name.substring(name.indexOf('_') + 1)))
        .max()
        .orElse(0);
  }
}
