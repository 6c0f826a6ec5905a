package io.kelvin.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.StringValue;
import io.kelvin.consensus.TestGroup.Member;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.transport.Secret;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RatisLogTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"a", "a b c", "a b c d e"})
  void appliesCommandsInOrderAndKeepsThemAcrossRestart(String ids) {
    try (TestGroup group = new TestGroup(directory, ids.split(" ", -1))) {
      group.setElectionTimeoutMillis(1000);
      group.setWarmUpEntryCount(100);
      group.startAll();
      List<String> expected = IntStream.range(0, 2000).mapToObj(Integer::toString).toList();
      Map<Integer, Integer> results = new ConcurrentHashMap<>();
      group.callLeader(leader -> submitRemaining(leader, expected, results)).join();
      results.forEach((index, result) -> assertEquals(index, result));
      assertEquals(ErrorCode.CONFLICT, getSubmissionError(group, "reject"));
      group.callLeader(leader -> leader.log.awaitReadBarrier()).join();
      assertEquals(expected, group.waitForAgreement());

      group.stopAll();
      assertEquals(expected, group.startAll().getValues());
    }
  }

  /**
   * Submits the values that the leader's state lacks, each in its own turn of the loop, and records
   * their results by index. After an election, that state holds all that will ever commit.
   */
  private static CompletableFuture<Void> submitRemaining(
      Member leader, List<String> values, Map<Integer, Integer> results) {
    long term = leader.leaderTerm;
    return CompletableFuture.allOf(
        IntStream.range(leader.state.getValues().size(), values.size())
            .mapToObj(
                index ->
                    CompletableFuture.completedFuture(StringValue.of(values.get(index)))
                        .thenComposeAsync(
                            command ->
                                leader.leaderTerm == term
                                    ? leader.log.submit(command)
                                    : CompletableFuture.failedFuture(
                                        CommandPipeline.createNotLeaderError()),
                            leader.loop)
                        .thenAccept(result -> results.put(index, result)))
            .toArray(CompletableFuture[]::new));
  }

  private static ErrorCode getSubmissionError(TestGroup group, String value) {
    return TestGroup.getErrorCode(
        group.callLeader(leader -> leader.log.submit(StringValue.of(value))));
  }

  @Test
  void followerRefusesCommandsAndReadsAndNamesTheLeader() {
    try (TestGroup group = new TestGroup(directory, "a", "b", "c")) {
      group.setElectionTimeoutMillis(1000);
      group.blockCandidacy("c");
      group.startAll();
      Member follower = group.getMember("c");
      assertEquals(ErrorCode.NOT_LEADER, TestGroup.getErrorCode(follower.submit("x")));
      assertEquals(
          ErrorCode.NOT_LEADER,
          TestGroup.getErrorCode(follower.evaluate(follower.log::awaitReadBarrier)));
      TestGroup.waitUntil(
          "c names the leader",
          () ->
              follower
                  .evaluate(follower.log::getLeader)
                  .filter(leader -> leader.id().equals(group.waitForLeader().id))
                  .isPresent());
    }
  }

  @Test
  void followerIsReadyOnlyWhileItReplicates() {
    try (TestGroup group = new TestGroup(directory, "a", "b", "c")) {
      group.startAll();
      Member member = group.getMember("c");
      group.setIsolated("c", true);
      group.commit("value");
      TestGroup.waitUntil("c is not ready", () -> !member.isReady());
      group.setIsolated("c", false);
      TestGroup.waitUntil("c is ready", member::isReady);
      assertTrue(member.getValues().contains("value"));
    }
  }

  @Test
  void commitsTheLargestCommandAndRefusesALargerOne() {
    try (TestGroup group = new TestGroup(directory, "a", "b", "c")) {
      group.setElectionTimeoutMillis(1000);
      group.startAll();
      String largest = "x".repeat(RatisSettings.MAX_COMMAND_BYTES - 5);
      assertEquals(ErrorCode.TOO_LARGE, getSubmissionError(group, largest + "x"));
      group.commit(largest);
      assertEquals(List.of(largest), group.waitForAgreement());
    }
  }

  @Test
  void isolatedLeaderAnswersNothingAndIsReplaced() {
    try (TestGroup group = new TestGroup(directory, "a", "b", "c")) {
      group.setElectionTimeoutMillis(1000);
      group.startAll();
      group.commit("before");
      // A confirmation at the same commit index must not serve a later barrier.
      Member oldLeader =
          group.callLeader(leader -> leader.log.awaitReadBarrier().thenApply(_ -> leader)).join();
      group.setIsolated(oldLeader.id, true);
      CompletableFuture<Void> barrier = oldLeader.evaluate(oldLeader.log::awaitReadBarrier);
      CompletableFuture<Integer> lost = oldLeader.submit("lost");
      group.commit("after");
      assertEquals(ErrorCode.NOT_LEADER, TestGroup.getErrorCode(barrier));
      assertEquals(ErrorCode.NOT_LEADER, TestGroup.getErrorCode(lost));

      group.setIsolated(oldLeader.id, false);
      assertEquals(List.of("before", "after"), group.waitForAgreement());
    }
  }

  @Test
  void compactsTheLogAndSendsASnapshotToAnEmptyMember() throws IOException {
    try (TestGroup group = new TestGroup(directory, "a", "b", "c")) {
      group.setSnapshotThresholdBytes(16 << 10);
      group.startAll();
      List<String> expected = new ArrayList<>();
      for (int index = 0; index < 100; index++) {
        expected.add(index + "x".repeat(1000));
        group.commit(expected.getLast());
      }
      for (String id : List.of("a", "b", "c")) {
        TestGroup.waitUntil("the log is compacted", () -> !hasFirstSegment(group.getDirectory(id)));
      }
      String followerId = group.getOtherIds(group.waitForLeader().id).getFirst();
      group.stopMember(followerId);
      group.wipeDisk(followerId);
      group.startAll();
      assertEquals(expected, group.waitForAgreement());
      Member follower = group.getMember(followerId);
      assertTrue(follower.evaluate(follower.state::getRestoreCount) > 0);

      group.stopAll();
      group.startAll();
      assertEquals(expected, group.waitForAgreement());
    }
  }

  /** {@link ListState} fails to read a snapshot while it has values. */
  @Test
  void runningMemberDiscardsItsStateBeforeItReadsASnapshot() {
    try (TestGroup group = new TestGroup(directory, "a", "b", "c")) {
      group.setSnapshotThresholdBytes(16 << 10);
      List<String> ids = group.getOtherIds(group.startAll().id);
      group.commit("first");
      group.waitForAgreement();
      Member follower = group.getMember(ids.getFirst());
      group.setIsolated(follower.id, true);
      for (int index = 0; index < 100; index++) {
        group.commit(index + "x".repeat(1000));
      }
      for (String id : group.getOtherIds(follower.id)) {
        TestGroup.waitUntil("the log is compacted", () -> !hasFirstSegment(group.getDirectory(id)));
      }
      group.setIsolated(follower.id, false);
      assertEquals(101, group.waitForAgreement().size());
      assertTrue(follower.evaluate(follower.state::getRestoreCount) > 0);
    }
  }

  private static boolean hasFirstSegment(Path directory) {
    Path logDirectory = directory.resolve(RatisSettings.GROUP_ID.getUuid() + "/current");
    return Arrays.stream(logDirectory.toFile().list())
        .anyMatch(name -> name.startsWith("log_0-") || name.equals("log_inprogress_0"));
  }

  @ParameterizedTest
  @ValueSource(ints = {4 << 10, 32 << 20})
  void replacesADeadMemberWithANewHost(int snapshotThresholdBytes) throws IOException {
    try (TestGroup group = new TestGroup(directory, "a", "b", "c")) {
      group.setSnapshotThresholdBytes(snapshotThresholdBytes);
      group.startAll();
      List<String> expected = new ArrayList<>();
      for (int index = 0; index < 20; index++) {
        expected.add(index + "x".repeat(1000));
        group.commit(expected.getLast());
      }
      group.stopMember("c");
      group.setConfiguredIds("a", "b", "d");
      Member added = group.startMember("d");
      assertFalse(added.isReady());
      List<RaftMember> members = group.getConfiguredMembers();
      TestGroup.waitUntil(
          "the members change",
          () -> {
            Member leader = group.waitForLeader();
            return leader
                .evaluate(() -> leader.log.setMembers(members))
                .handle((_, failure) -> failure == null)
                .join();
          });
      TestGroup.waitUntil("the new member is ready", added::isReady);
      assertEquals(members, added.evaluate(added.log::getMembers));

      group.stopMember("a");
      expected.add("without a");
      group.commit(expected.getLast());
      // The log, and not a configuration file that still lists c, decides whom to wait for.
      group.setConfiguredIds("a", "b", "c");
      TestGroup.waitUntil("a is ready", group.startMember("a")::isReady);
      group.stopAll();
      group.wipeDisk("d");
      group.setConfiguredIds("a", "b", "d");
      group.startAll();
      assertEquals(expected, group.waitForAgreement());
    }
  }

  @Test
  void refusesMembersWithoutAWorkingMajority() {
    try (TestGroup group = new TestGroup(directory, "a", "b", "c")) {
      group.startAll();
      group.stopMember("c");
      group.setConfiguredIds("a", "c");
      assertMembersRefused(group, group.getConfiguredMembers(), "no working majority");
    }
  }

  @Test
  void refusesAMajorityOfNewMembers() {
    try (TestGroup group = new TestGroup(directory, "a", "b", "c")) {
      group.startAll();
      group.setConfiguredIds("a", "d", "e");
      assertMembersRefused(group, group.getConfiguredMembers(), "Add one coordinator at a time");
    }
  }

  @Test
  void refusesANewAddressForAMember() {
    try (TestGroup group = new TestGroup(directory, "a", "b", "c")) {
      group.startAll();
      group.stopMember("c");
      group.rebindMember("c", TestGroup.SECRET);
      assertMembersRefused(group, group.getConfiguredMembers(), "Give a new host a new id");
    }
  }

  @Test
  void refusesANewMemberThatHasAnotherId() {
    try (TestGroup group = new TestGroup(directory, "a", "b", "c")) {
      group.startAll();
      group.setConfiguredIds("a", "b", "d");
      Member added = group.startMember("d");
      group.waitForStatus(added.id, _ -> true);
      List<RaftMember> members = new ArrayList<>(group.getConfiguredMembers());
      members.add(new RaftMember("mistyped", members.removeLast().address()));
      assertMembersRefused(group, members, "has the id d, not mistyped");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void memberWhoseTermIsAboveTheLeadersCatchesUp(boolean needsSnapshot) throws IOException {
    try (TestGroup group = new TestGroup(directory, "a", "b", "c")) {
      if (needsSnapshot) {
        group.setSnapshotThresholdBytes(16 << 10);
      }
      String id = group.getOtherIds(group.startAll().id).getFirst();
      group.stopMember(id);
      for (int index = 0; index < 100; index++) {
        group.commit("x".repeat(1_000));
      }
      Path metadata =
          group.getDirectory(id).resolve(RatisSettings.GROUP_ID.getUuid() + "/current/raft-meta");
      Files.writeString(
          metadata, Files.readString(metadata).replaceFirst("term=\\d+", "term=1000"));
      group.startAll();
      assertEquals(1, group.waitForAgreement().size());
    }
  }

  @Test
  void refusesAnAddressThatAFollowersConfigurationOverrides() {
    try (TestGroup group = new TestGroup(directory, "a", "b", "c")) {
      // The probe of each member has four election timeouts.
      group.setElectionTimeoutMillis(1000);
      group.startAll();
      group.stopMember("c");
      group.setConfiguredIds("a", "b", "c", "d");
      TestGroup.waitUntil("c is ready", group.startMember("c")::isReady);
      group.rebindMember("d", TestGroup.SECRET);
      group.startMember("d");
      assertMembersRefused(group, group.getConfiguredMembers(), "for c, coordinator d has");
    }
  }

  @Test
  void refusesANewMemberWhileARemainingMemberDoesNotRespond() {
    try (TestGroup group = new TestGroup(directory, "a", "b", "c")) {
      group.setElectionTimeoutMillis(1000);
      group.startAll();
      group.stopMember("c");
      group.setConfiguredIds("a", "b", "c", "d");
      TestGroup.waitUntil("c is ready", group.startMember("c")::isReady);
      group.rebindMember("d", TestGroup.SECRET);
      group.waitForStatus(group.startMember("d").id, _ -> true);
      group.setIsolated("c", true);
      assertMembersRefused(group, group.getConfiguredMembers(), "coordinator c does not respond");
    }
  }

  @Test
  void leaderThatIsRemovedUnderLoadStops() {
    try (TestGroup group = new TestGroup(directory, "a", "b", "c")) {
      group.startAll();
      Member leader = group.waitForLeader();
      String removedId = leader.id;
      List<RaftMember> others =
          group.getConfiguredMembers().stream()
              .filter(member -> !member.id().equals(removedId))
              .toList();
      TestGroup.waitUntil(
          "the removal is committed",
          () -> {
            Member current = group.waitForLeader();
            var change = current.evaluate(() -> current.log.setMembers(others));
            while (!change.isDone()) {
              var _ = current.submit("load").handle((_, _) -> null).join();
            }
            return !change.isCompletedExceptionally();
          });
      // Under a new leader, the removed member can remain a follower that receives nothing.
      TestGroup.waitUntil(
          "the removed member stops leading",
          () -> {
            leader.loop.execute(() -> leader.log.submit(StringValue.of("load")));
            return leader.leaderTerm == 0;
          });
      leader.evaluate(() -> true);
    }
  }

  private static void assertMembersRefused(
      TestGroup group, List<RaftMember> members, String expectedMessage) {
    var change = group.callLeader(leader -> leader.log.setMembers(members));
    assertEquals(ErrorCode.REFUSED, TestGroup.getErrorCode(change));
    assertTrue(change.exceptionNow().getMessage().contains(expectedMessage));
    group.commit("after");
    assertEquals(3, group.waitForLeader().log.getMembers().size());
  }

  @Test
  void restartsOnNewAddresses() {
    try (TestGroup group = new TestGroup(directory, "a", "b", "c")) {
      group.startAll();
      group.commit("before");
      group.stopAll();
      List.of("a", "b", "c").forEach(id -> group.rebindMember(id, TestGroup.SECRET));
      group.startAll();
      group.commit("after");
      assertEquals(List.of("before", "after"), group.waitForAgreement());
    }
  }

  @Test
  void memberWithAnotherSecretReceivesNothing() {
    try (TestGroup group = new TestGroup(directory, "a", "b", "c")) {
      group.rebindMember("c", new Secret("the secret of another cluster"));
      List.of("a", "b", "c").forEach(group::startMember);
      List.of("a", "b", "c").forEach(group::stopWhenWaiting);
      group.startMember("a", true);
      group.startMember("b", true);
      Member outsider = group.startMember("c", true);
      group.commit("private");
      TestGroup.sleepMillis(1000);
      assertEquals(List.of(), outsider.getValues());
      assertFalse(outsider.isReady());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"b", "a b c"})
  void startsFromARestoredSnapshot(String restoredIds) throws IOException {
    try (TestGroup group = new TestGroup(directory, "a", "b", "c")) {
      ListState backup = new ListState();
      backup.apply(StringValue.of("restored"));
      for (String id : restoredIds.split(" ", -1)) {
        SnapshotStore.initializeDirectory(group.getDirectory(id), backup.captureSnapshot());
      }
      group.startAll();
      group.commit("new");
      assertEquals(List.of("restored", "new"), group.waitForAgreement());
      group.stopAll();
      assertThrows(
          KelvinException.class,
          () ->
              SnapshotStore.initializeDirectory(group.getDirectory("a"), backup.captureSnapshot()));
      group.startAll();
      assertEquals(List.of("restored", "new"), group.waitForAgreement());
    }
  }
}
