package io.kelvin.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.protobuf.StringValue;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.transport.ChecksummedLine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogIdentityTest {
  private static final List<String> IDS = List.of("a", "b", "c");

  private TestGroup group;

  @BeforeEach
  void createGroup(@TempDir Path directory) {
    group = new TestGroup(directory, "a", "b", "c");
  }

  @AfterEach
  void closeGroup() {
    group.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void emptyGroupNeverOverwritesTheRealLog(boolean isOfEarlierRelease) throws IOException {
    if (isOfEarlierRelease) {
      group.startAll();
    } else {
      startGeneration(1);
    }
    group.commit("real");
    group.waitForAgreement();
    saveAndWipeDisks();
    // An endpoint keeps the request types of the first run.
    IDS.forEach(id -> group.rebindMember(id, TestGroup.SECRET));
    startGeneration(2);
    for (int election = 0; election < 2; election++) {
      group.stopMember(group.waitForLeader().id);
      group.commit("empty");
      group.startAll();
    }

    for (String id : IDS) {
      group.stopMember(id);
      group.rollBackDisk(id);
      if (id.equals("c")) {
        group.forgetTerms();
      }
      TestGroup.Member member = group.startMember(id);
      if (id.equals("a")) {
        group.commit("empty");
        assertNeverReady(member);
      }
    }
    group.startAll();
    assertEquals(List.of("real"), group.waitForAgreement());
  }

  @Test
  void diskFromBeforeARestoreIsFencedUntilItIsEmptied() throws IOException {
    startGeneration(1);
    for (int election = 0; election < 2; election++) {
      group.stopMember(group.waitForLeader().id);
      group.commit("replaced");
      group.startAll();
    }
    commitBeyondRestoredPosition();
    saveAndWipeDisks();
    for (String id : IDS) {
      restoreBackup(id, "backup");
    }
    startGeneration(2);
    group.stopMember("a");
    group.rollBackDisk("a");
    TestGroup.Member old = group.startMember("a");
    group.commit("later");
    assertNeverReady(old);
    assertFalse(old.identity.isMatching(group.getMember("b").identity.getId()));
    group.stopAll();
    IDS.forEach(group::startMember);
    group.assertUnavailable();

    group.stopMember("a");
    group.wipeDisk("a");
    group.startAll();
    assertEquals(List.of("backup", "later"), group.waitForAgreement());
    assertEquals(2, group.getMember("a").identity.getId().getGenerationId());
  }

  @Test
  void interruptedRestoreDoesNotStartAsANewLog() {
    Path raftDirectory = group.getDirectory("a");
    ReplicatedState.Snapshot snapshot =
        _ -> {
          throw new IOException("interrupted");
        };
    assertThrows(IOException.class, () -> LogIdentity.restoreLog(raftDirectory, "0", snapshot));

    for (int startCount = 0; startCount < 2; startCount++) {
      KelvinException error =
          assertThrows(KelvinException.class, () -> new LogIdentity(raftDirectory));
      assertEquals(ErrorCode.CORRUPT_DATA, error.getCode());
    }
  }

  @Test
  void membersThatWereRestoredFromDifferentBackupsDoNotStart() throws IOException {
    group.enableIdentities();
    for (String id : IDS) {
      restoreBackup(id, id.equals("c") ? "previous" : "latest");
      group.startMember(id);
    }
    group.assertUnavailable();
    assertFalse(group.getMember("c").identity.isMatching(group.getMember("a").identity.getId()));
    group.stopMember("c");
    group.wipeDisk("c");
    restoreBackup("c", "latest");
    group.startAll();
    assertEquals(List.of("latest"), group.waitForAgreement());
  }

  @Test
  void memberThatWasRestoredBesideARunningGroupIsFenced() throws IOException {
    startGeneration(1);
    commitBeyondRestoredPosition();
    group.stopMember("a");
    group.wipeDisk("a");
    restoreBackup("a", "backup");
    TestGroup.Member restored = group.startMember("a");
    group.commit("real");
    assertNeverReady(restored);
    assertEquals(Optional.empty(), restored.evaluate(restored.log::getLeader));
  }

  @Test
  void memberThatWasRestoredFromTheBackupOfItsGroupCatchesUp() throws IOException {
    for (String id : IDS) {
      restoreBackup(id, "backup");
    }
    startGeneration(1);
    commitBeyondRestoredPosition();
    group.stopMember("a");
    group.wipeDisk("a");
    restoreBackup("a", "backup");
    group.startAll();
    assertEquals(List.of("backup", "real"), group.waitForAgreement());
  }

  @Test
  void diskOfAnEarlierRestoreOfTheSameBackupIsNotElected() throws IOException {
    for (String id : IDS) {
      restoreBackup(id, "backup");
    }
    startGeneration(1);
    group.commit("replaced");
    group.waitForAgreement();
    group.stopAll();
    for (String id : List.of("b", "c")) {
      group.wipeDisk(id);
      restoreBackup(id, "backup");
    }
    IDS.forEach(group::startMember);
    assertNeverReady(group.getMember("b"));
    group.assertUnavailable();

    group.stopMember("a");
    group.wipeDisk("a");
    group.forgetTerms();
    group.startAll();
    assertEquals(List.of("backup"), group.waitForAgreement());
  }

  @Test
  void leaderExchangesNothingWithAMemberThatFormedItsOwnGroup() {
    group.enableIdentities();
    group.setConfiguredIds("b");
    group.startAll().identity.recordGeneration(2);
    group.commit("stray");
    group.forgetTerms();
    group.setConfiguredIds("a");
    TestGroup.Member leader = group.startMember("a");
    TestGroup.waitUntil("a leads", () -> leader.leaderTerm != 0);
    leader.identity.recordGeneration(1);
    for (int index = 0; index < 10; index++) {
      leader.submit("real").join();
    }
    group.stopMember("a");
    TestGroup.Member restarted = group.startMember("a");
    TestGroup.waitUntil("a leads in a later term", () -> restarted.leaderTerm != 0);

    group.setConfiguredIds("a", "b");
    restarted.evaluate(() -> restarted.log.setMembers(group.getConfiguredMembers()));
    for (int round = 0; round < 100; round++) {
      assertEquals(1, restarted.evaluate(restarted.log::getMembers).size());
      TestGroup.sleepMillis(20);
    }
    assertEquals(List.of("stray"), group.getMember("b").getValues().stream().distinct().toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void fileOfEarlierVersionIsUpgradedBeforeTheLogIsOpened(int version, @TempDir Path raftDirectory)
      throws IOException {
    Path logDirectory = raftDirectory.resolve(RatisSettings.GROUP_ID.getUuid() + "/current");
    Files.createFile(Files.createDirectories(logDirectory).resolve("log_inprogress_0"));
    Path file = raftDirectory.resolve("log-identity");
    ChecksummedLine.writeLine(file, "kelvin-log " + version + " new 00000000000000ab");
    for (int startCount = 0; startCount < 2; startCount++) {
      assertEquals(0xab, new LogIdentity(raftDirectory).getId().getGenerationId());
      assertEquals(
          "kelvin-log 4 new 00000000000000ab", ChecksummedLine.readLine(file).orElseThrow());
    }
  }

  @Test
  void corruptIdentityIsRefused() throws IOException {
    restoreBackup("a", "backup");
    Path file = group.getDirectory("a").resolve("log-identity");
    Files.writeString(file, Files.readString(file).replace("backup-", "backup+"));
    KelvinException error =
        assertThrows(KelvinException.class, () -> new LogIdentity(group.getDirectory("a")));
    assertEquals(ErrorCode.CORRUPT_DATA, error.getCode());
  }

  private void startGeneration(long generationId) {
    group.enableIdentities();
    group.startAll();
    IDS.forEach(id -> group.getMember(id).identity.recordGeneration(generationId));
  }

  private void commitBeyondRestoredPosition() {
    for (int index = 0; index < 120; index++) {
      group.commit("real");
    }
  }

  private void saveAndWipeDisks() throws IOException {
    group.stopAll();
    group.forgetTerms();
    for (String id : IDS) {
      group.saveDisk(id);
      group.wipeDisk(id);
    }
  }

  private void restoreBackup(String id, String value) throws IOException {
    ListState backup = new ListState();
    backup.apply(StringValue.of(value));
    LogIdentity.restoreLog(group.getDirectory(id), value, backup.captureSnapshot());
  }

  /** Watches for ten election timeouts, in which a matching member would catch up. */
  private static void assertNeverReady(TestGroup.Member member) {
    for (int round = 0; round < 100; round++) {
      assertFalse(member.isReady());
      TestGroup.sleepMillis(20);
    }
  }
}
