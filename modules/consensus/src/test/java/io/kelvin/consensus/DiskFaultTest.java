package io.kelvin.consensus;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.consensus.TestGroup.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Members whose files are torn, damaged or missing. */
class DiskFaultTest {
  private static final List<String> IDS = List.of("a", "b", "c");

  private final List<String> committed = new ArrayList<>();
  private TestGroup group;

  @BeforeEach
  void createGroup(@TempDir Path directory) {
    group = new TestGroup(directory, "a", "b", "c");
    group.setSnapshotThresholdBytes(128 << 10);
  }

  @AfterEach
  void closeGroup() {
    group.close();
  }

  /** Commits a value that has a log segment to itself. */
  private void commitValue() {
    committed.add(committed.size() + "x".repeat(17_000));
    group.commit(committed.getLast());
  }

  private void commitUntilCompacted(List<String> ids) {
    TestGroup.waitUntil(
        "the logs are compacted",
        () -> {
          commitValue();
          group.waitForAgreement();
          return ids.stream().noneMatch(group::hasFirstSegment);
        });
  }

  /** Leaves c stopped, with a log that ends before the others' logs start. */
  private void compactWithoutC() {
    group.startAll();
    commitValue();
    group.waitForAgreement();
    group.stopMember("c");
    while (committed.size() < 20) {
      commitValue();
    }
    commitUntilCompacted(List.of("a", "b"));
  }

  private Path getPath(String id, String relativePath) {
    return RatisSettings.getGroupDirectory(group.getDirectory(id)).resolve(relativePath);
  }

  private List<Path> findFiles(String id, String subdirectory, String pattern) {
    Path directory = getPath(id, subdirectory);
    return Stream.of(directory.toFile().list())
        .filter(name -> name.matches(pattern))
        .map(directory::resolve)
        .toList();
  }

  private List<Path> findSnapshots(String id) {
    return findFiles(id, "sm", "snapshot\\.\\d+_\\d+");
  }

  private static void flipBit(Path file, long offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[(int) offset] ^= 1;
    Files.write(file, bytes);
  }

  private void assertStartFails(String id, String expectedMessage) {
    Member member = group.startMember(id);
    TestGroup.waitUntil(id + " fails", () -> member.failure != null);
    assertTrue(member.failure.getMessage().contains(expectedMessage), member.failure.getMessage());
  }

  @Test
  void groupRestartsAfterATornWriteOnEveryDisk() throws IOException {
    group.startAll();
    commitValue();
    group.waitForAgreement();
    group.stopAll();
    for (String id : IDS) {
      Path segment = findFiles(id, "current", "log_inprogress_.*").getFirst();
      int length = (int) Files.size(segment);
      byte[] bytes = Arrays.copyOf(Files.readAllBytes(segment), length + 4096);
      // The first bytes of an entry of length 1024.
      System.arraycopy(new byte[] {(byte) 0x80, 8, 8, 1, 16}, 0, bytes, length, 5);
      Files.write(segment, bytes);
    }
    group.startAll();
    commitValue();
    assertEquals(committed, group.waitForAgreement());
  }

  @Test
  void memberWithoutItsSnapshotStops() throws IOException {
    group.startAll();
    commitUntilCompacted(IDS);
    // The log must extend past any snapshot.
    group.commit("last");
    group.waitForAgreement();
    group.stopMember("c");
    FileUtils.deleteFully(getPath("c", "sm"));
    assertStartFails("c", "no snapshot or log segment holds the entries 0 to");
  }

  @Test
  void memberWithoutItsLogDirectoryStopsAndKeepsItsSnapshot() throws IOException {
    group.startAll();
    commitUntilCompacted(IDS);
    group.stopMember("c");
    FileUtils.deleteFully(getPath("c", "current"));
    assertStartFails("c", "raft-meta is missing");
    assertFalse(findSnapshots("c").isEmpty());
  }

  @Test
  void memberKilledAfterPublishingAReceivedSnapshotCatchesUp() throws IOException {
    compactWithoutC();
    group.stopAll();
    for (Path snapshot : findSnapshots("a")) {
      Files.copy(snapshot, getPath("c", "sm").resolve(snapshot.getFileName()));
    }
    group.startAll();
    commitValue();
    assertEquals(committed, group.waitForAgreement());
  }

  @Test
  void memberKilledBetweenTheRenamesOfAnInstallationRestarts() throws IOException {
    group.startAll();
    commitUntilCompacted(IDS);
    group.stopMember("c");
    Files.move(getPath("c", "sm"), getPath("c", "sm.tmp20270108-120000_000"));
    group.startAll();
    assertEquals(committed, group.waitForAgreement());
    assertEquals(List.of(), findFiles("c", "", "sm\\.tmp.*"));
  }

  @Test
  void flippedBitInTheConfigurationDoesNotChangeTheMembers() throws IOException {
    group.startAll();
    commitUntilCompacted(IDS);
    group.stopAll();
    Path file = getPath("c", "current/raft-meta.conf");
    flipBit(file, Files.readString(file, ISO_8859_1).indexOf("\n\1a") + 2);
    Member member = group.startMember("c");
    group.waitForStatus("c", _ -> true);
    assertEquals(group.getConfiguredMembers(), member.log.getMembers());

    group.stopAll();
    flipBit(getPath("c", "configuration"), 10);
    assertStartFails("c", "configuration fails its checksum");
  }

  @Test
  void directoriesWithoutAConfigurationCopyOpen() throws IOException {
    group.startAll();
    commitUntilCompacted(IDS);
    group.stopAll();
    for (String id : IDS) {
      Files.delete(getPath(id, "configuration"));
    }
    group.startAll();
    assertEquals(committed, group.waitForAgreement());
  }

  @Test
  void onlyMemberWithALoweredTermLeadsInANewTerm() throws IOException {
    group.setConfiguredIds("a");
    for (int startCount = 0; startCount < 3; startCount++) {
      group.startAll();
      commitValue();
      group.stopAll();
    }
    Path file = getPath("a", "current/raft-meta");
    Files.writeString(file, Files.readString(file).replaceFirst("term=\\d+", "term=1"));
    assertTrue(group.startAll().leaderTerm > 3);
    assertEquals(committed, group.waitForAgreement());
  }

  /** Ratis renames the empty temporary file of a write that has failed on a full disk. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void membersWithAnEmptyTermFileLeadInANewTerm(int memberCount) throws IOException {
    List<String> ids = IDS.subList(0, memberCount);
    group.setConfiguredIds(ids.toArray(String[]::new));
    for (int startCount = 0; startCount < 3; startCount++) {
      group.startAll();
      commitValue();
      group.stopAll();
    }
    for (String id : ids) {
      Files.write(getPath(id, "current/raft-meta"), new byte[0]);
    }
    assertTrue(group.startAll().leaderTerm > 3);
    assertEquals(committed, group.waitForAgreement());
  }

  /** K1305. Ratis writes this file at each start until the member has a configuration entry. */
  @Test
  void memberWithAnEmptyBootstrapFileJoins() throws IOException {
    group.startAll();
    commitValue();
    group.waitForAgreement();
    group.stopMember("c");
    Files.delete(getPath("c", "current/raft-meta.conf"));
    Files.delete(getPath("c", "configuration"));
    Files.write(getPath("c", "current/raft-meta.bootstrap"), new byte[0]);
    group.startMember("c");
    commitValue();
    assertEquals(committed, group.waitForAgreement());
  }

  /** Damages a and b, since either can lead, while they run. */
  @ParameterizedTest
  @ValueSource(strings = {"flipped snapshot", "deleted snapshot", "flipped log"})
  void leaderWithDamagedFilesStopsAndSendsNoneOfThem(String damage) throws IOException {
    group.startAll();
    if (damage.endsWith("snapshot")) {
      commitUntilCompacted(IDS);
      group.stopAll();
    } else {
      while (committed.size() < 7) {
        commitValue();
      }
      group.stopAll();
    }
    // No further snapshot replaces the damaged files.
    group.setSnapshotThresholdBytes(32 << 20);
    group.startAll();
    group.waitForAgreement();
    group.stopMember("c");
    group.wipeDisk("c");
    List<Member> damaged = List.of(group.getMember("a"), group.getMember("b"));
    for (Member member : damaged) {
      List<Path> files = new ArrayList<>(findSnapshots(member.id));
      if (files.isEmpty()) {
        files.addAll(findFiles(member.id, "current", "log_\\d+-\\d+"));
      }
      for (Path file : files) {
        if (damage.startsWith("deleted")) {
          Files.delete(file);
        } else {
          flipBit(file, Files.size(file) / 2);
        }
      }
    }
    Member follower = group.startMember("c");
    TestGroup.waitUntil(
        "the leader stops", () -> damaged.stream().anyMatch(member -> member.failure != null));
    for (Member member : damaged) {
      assertTrue(
          member.failure == null || member.failure.getMessage().startsWith("cannot read the Raft"));
    }
    assertEquals(0, follower.evaluate(follower.state::getRestoreCount));
    assertNull(follower.failure);
  }

  @Test
  void receivedSnapshotAndNewSegmentsAreSynced(@TempDir Path outputDirectory) throws IOException {
    compactWithoutC();
    Path recordingFile = outputDirectory.resolve("fsyncs.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
      recording.start();
      group.startAll();
      for (int count = 0; count < 5; count++) {
        commitValue();
      }
      group.waitForAgreement();
      recording.dump(recordingFile);
    }
    List<Path> synced =
        RecordingFile.readAllEvents(recordingFile).stream()
            .filter(event -> event.getEventType().getName().equals("jdk.FileForce"))
            .map(event -> Path.of(String.valueOf(event.getString("path"))))
            .toList();
    assertTrue(
        synced.stream()
            .anyMatch(
                path ->
                    path.startsWith(getPath("c", "tmp"))
                        && path.getFileName().toString().matches("snapshot\\.\\d+_\\d+")));
    assertTrue(synced.stream().filter(getPath("a", "current")::equals).count() >= 5);
  }
}
