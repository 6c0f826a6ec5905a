package io.kelvin.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MaintenanceFilesTest {
  @TempDir Path directory;

  @Test
  void scrubProgressSurvivesAndHasNoTimeInTheFuture() {
    MaintenanceFiles files = new MaintenanceFiles(directory);
    ScrubProgress progress = ScrubProgress.createInitial(0x1234, 10).withVerifiedShards(3, 9, 500);
    files.saveScrubProgress(progress);
    assertEquals(progress, files.loadScrubProgress(1_000));
    assertEquals(progress.withVerifiedShards(3, 9, 400), files.loadScrubProgress(400));
  }

  @Test
  void scrubResumesFromTheCursorOfAnEarlierRelease() throws IOException {
    Files.writeString(directory.resolve("kelvin-scrub"), "kelvin-scrub 1 0000000000001234\n");
    assertEquals(
        ScrubProgress.createInitial(0x1234, 7),
        new MaintenanceFiles(directory).loadScrubProgress(7));
  }

  @Test
  void damagedProgressStartsANewPass() throws IOException {
    Files.write(directory.resolve("kelvin-scrub"), TestNode.createBytes(4_000, 1));
    assertEquals(
        ScrubProgress.createInitial(0, 7), new MaintenanceFiles(directory).loadScrubProgress(7));
  }
}
