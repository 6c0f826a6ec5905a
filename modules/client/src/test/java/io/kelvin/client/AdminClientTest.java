package io.kelvin.client;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.client.FakeServer.Reply;
import io.kelvin.core.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdminClientTest {
  @Test
  void backsUpAHaltedCatalog(@TempDir Path directory) throws IOException {
    byte[] backup = {1, 2, 3};
    try (FakeServer server = new FakeServer()) {
      server.addReplies("/", Reply.ofError(ErrorCode.CORRUPT_DATA));
      server.addReplies("/v1/cluster/backup", Reply.ofBytes(backup, ""));
      FakeServer.createClientWithLongTimeout(server.getUrl())
          .getAdmin()
          .downloadBackup(directory.resolve("backup"));
    }
    assertArrayEquals(backup, Files.readAllBytes(directory.resolve("backup")));
  }

  @Test
  void interruptedBackupStartsTheRetryTimeoutAgain(@TempDir Path directory) throws IOException {
    byte[] backup = {1, 2, 3};
    Reply truncated = new Reply(200, new byte[] {1}, backup.length, "");
    try (FakeServer server = new FakeServer()) {
      server.addReplies("/", Reply.ofJson());
      server.addReplies("/v1/cluster/backup", truncated, truncated, Reply.ofBytes(backup, ""));
      server.replyDelayMillis = 1_100;
      var options = new ConnectionOptions(List.of(server.getUrl()), "token", null, false, 1_000);
      new AdminClient(
              new Coordinators(options, FakeServer.LONG_ATTEMPT_TIMEOUT_MILLIS, () -> false))
          .downloadBackup(directory.resolve("backup"));
    }
    assertArrayEquals(backup, Files.readAllBytes(directory.resolve("backup")));
  }

  @Test
  void changeOfTheCoordinatorsOutlastsTheRetryTimeoutWhileTheyRespond() {
    String path = "/v1/cluster/coordinators";
    Reply timeout = Reply.ofError(ErrorCode.TIMEOUT);
    try (FakeServer server = new FakeServer()) {
      server.addReplies("/", Reply.ofJson());
      server.addReplies(path, timeout, timeout, timeout, timeout, Reply.ofJson("done", true));
      var options = new ConnectionOptions(List.of(server.getUrl()), "token", null, false, 1);
      AdminClient admin =
          new AdminClient(
              new Coordinators(options, FakeServer.LONG_ATTEMPT_TIMEOUT_MILLIS, () -> false));
      assertEquals(Map.of("done", true), admin.setCoordinators(Map.of("c0", "c0:1")));
      assertEquals(
          1,
          server.requests.stream()
              .filter(request -> request.uri().getPath().equals(path))
              .map(request -> request.headers().getFirst("Idempotency-Key"))
              .distinct()
              .count());
    }
  }

  @Test
  void syncsTheDirectoryOfABackup(@TempDir Path directory) throws IOException {
    byte[] backup = {1, 2, 3};
    Path recordingFile = directory.resolve("fsyncs.jfr");
    try (FakeServer server = new FakeServer();
        Recording recording = new Recording()) {
      server.addReplies("/", Reply.ofBytes(backup, ""));
      recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
      recording.start();
      FakeServer.createClientWithLongTimeout(server.getUrl())
          .getAdmin()
          .downloadBackup(directory.resolve("backup"));
      recording.dump(recordingFile);
    }
    assertArrayEquals(backup, Files.readAllBytes(directory.resolve("backup")));
    assertTrue(
        RecordingFile.readAllEvents(recordingFile).stream()
            .filter(event -> event.getEventType().getName().equals("jdk.FileForce"))
            .anyMatch(event -> directory.toString().equals(event.getString("path"))));
  }
}
