package io.kelvin.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.cli.launcher.ClusterStatus;
import io.kelvin.core.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the commands against a cluster of real processes, which each test leaves running. */
class LocalClusterTest {
  private static final String COUNT_QUERY =
      "query --dataset d --size 4x2 --aggregate count --output";

  @TempDir private static Path root;
  private static Path cluster;

  @BeforeAll
  static void startCluster() {
    cluster = root.resolve("a cluster");
    Invocation start = runCommand("cluster start --compute 1 --compute-memory 64MiB");
    start.getResult();
    assertTrue(start.errorOutput().contains("all its copies on one disk"), start::toString);
    assertEquals(3, runCommand("generate d --tiles 4 --size 8 --tile-range 0:3").lines().size());
    runCommand("generate d --tiles 4 --size 8 --tile-range 3:").getResult();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    try {
      long pausedPid = Json.getLong(getNode("storage-1"), "pid");
      sendSignal("-STOP", pausedPid);
    } finally {
      runCommand("cluster stop").getResult();
    }
    assertEquals(
        List.of(),
        ProcessHandle.current().children().filter(p -> p.info().arguments().isPresent()).toList());
    assertEquals("stopped", getNode("coordinator-1").get("state"));
    Invocation listing = runCommand("dataset list");
    listing.assertFailure(1, "is the cluster running?");
    assertFalse(listing.lines().toString().contains("retried for"));
  }

  @Test
  void commandsOnCopiedDirectoryDoNotReachTheOriginal(@TempDir Path copy) throws IOException {
    for (String name : List.of("cluster.json", "nodes.conf", "token", "secret")) {
      Files.copy(cluster.resolve(name), copy.resolve(name));
    }
    Files.createFile(Files.createDirectories(copy.resolve("data/coordinator-1")).resolve("lock"));
    for (String command :
        List.of("user add intruder", "cluster start-node storage-1", "cluster start")) {
      Invocation.runCommand(command + " --cluster", copy)
          .assertFailure(1, "only one can run at a time");
    }
    assertFalse(runCommand("user list").lines().toString().contains("intruder"));
    assertEquals("live", getNode("storage-1").get("state"));
  }

  @Test
  void secretsArePrivate() throws IOException {
    for (String name : List.of("token", "secret")) {
      assertEquals(
          PosixFilePermissions.fromString("rw-------"),
          Files.getPosixFilePermissions(cluster.resolve(name)));
    }
  }

  @Test
  void failedQueryKeepsPreviousOutput(@TempDir Path directory) {
    Path output = directory.resolve("out.zarr");
    runCommand(COUNT_QUERY, output).getResult();
    Map<String, Object> report = runCommand(COUNT_QUERY, output, "--no-cache").getResult();
    assertEquals(256L, Json.getObject(report, "stats").get("reading_count"));
    runCommand(COUNT_QUERY, output, "--where", "stt > 0").assertFailure(2, "stt");
    assertTrue(Files.exists(output.resolve("count/zarr.json")));
    assertEquals(List.of("out.zarr"), List.of(directory.toFile().list()));
  }

  @Test
  void emptySelectionSucceedsWithWarning(@TempDir Path directory) {
    Path output = directory.resolve("out.zarr");
    Invocation empty = runCommand(COUNT_QUERY, output, "--time", "1999-01-01,1999-01-02");
    assertEquals(0, empty.exitStatus(), empty::toString);
    assertTrue(empty.errorOutput().contains("selected no readings"), empty::toString);
    Invocation nonEmpty = runCommand(COUNT_QUERY, output);
    assertEquals(0, nonEmpty.exitStatus(), nonEmpty::toString);
    assertFalse(nonEmpty.errorOutput().contains("selected no readings"), nonEmpty::toString);
  }

  @Test
  void repeatedQueryWhoseReadingsAllFailTheFilterHasNoWarning(@TempDir Path directory) {
    for (int run = 0; run < 2; run++) {
      Invocation query =
          runCommand(COUNT_QUERY, directory.resolve("out.zarr"), "--where", "lat != lat + 0 * lon");
      assertEquals(
          run == 0 ? 256L : 0L, Json.getObject(query.getResult(), "stats").get("reading_count"));
      assertFalse(query.errorOutput().contains("selected no readings"), query::toString);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"out.nc", "out.tif", "out.png"})
  void exportReplacesOnlyPreviousResult(String name, @TempDir Path directory) throws IOException {
    Path output = Files.writeString(directory.resolve(name), "a user's file");
    runCommand(COUNT_QUERY, output).assertFailure(2, "is not a Kelvin result");
    Files.delete(output);
    runCommand(COUNT_QUERY, output).getResult();
    runCommand(COUNT_QUERY, output).getResult();
    assertEquals(List.of(name), List.of(directory.toFile().list()));
  }

  @Test
  void startingAgainChangesNothingAndOtherOptionsAreRefused() {
    Object pid = getNode("compute-1").get("pid");
    runCommand("cluster start").getResult();
    assertEquals(pid, getNode("compute-1").get("pid"));
    runCommand("cluster start --compute-memory 32MiB").assertFailure(2, "stop it first");
    runCommand("cluster start --storage 1").assertFailure(2, "remove-node");
  }

  @Test
  void killedNodeRestartsOnWipedDirectory(@TempDir Path directory) throws Exception {
    Map<String, Object> node = getNode("storage-2");
    ProcessHandle process = ProcessHandle.of(Json.getLong(node, "pid")).orElseThrow();
    process.destroyForcibly();
    process.onExit().get();
    assertEquals("stopped", getNode("storage-2").get("state"));
    Files.move(Path.of(Json.getString(node, "data_directory")), directory.resolve("old"));
    runCommand("cluster start-node storage-2").getResult();
    assertEquals("live", getNode("storage-2").get("state"));
    assertEquals(node.get("address"), getNode("storage-2").get("address"));
    runCommand(COUNT_QUERY, directory.resolve("out.zarr")).getResult();
  }

  @Test
  void startReportsDiskFaultOfRunningNode(@TempDir Path directory) throws Exception {
    Path drafts = Path.of(Json.getString(getNode("storage-2"), "data_directory"), "drafts");
    Path movedDrafts = Files.move(drafts, directory.resolve("drafts"));
    try {
      awaitState("storage-2", "disk_fault");
      ProcessHandle process =
          ProcessHandle.of(Json.getLong(getNode("compute-1"), "pid")).orElseThrow();
      process.destroyForcibly();
      process.onExit().get();
      var nodes = ClusterStatus.indexNodes(runCommand("cluster start").getResult());
      assertEquals("live", nodes.get("compute-1").get("state"));
      assertEquals("disk_fault", nodes.get("storage-2").get("state"));
      assertEquals(
          "disk_fault", runCommand("cluster start-node storage-2").getResult().get("state"));
    } finally {
      Files.move(movedDrafts, drafts);
      awaitState("storage-2", "live");
    }
  }

  private static void awaitState(String nodeId, String expectedState) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
    while (!expectedState.equals(getNode(nodeId).get("state"))) {
      assertTrue(System.nanoTime() - deadlineNanos < 0, nodeId + " is not " + expectedState);
      Thread.sleep(200);
    }
  }

  @Test
  void commandsWorkWhileFirstCoordinatorIsPaused() throws Exception {
    long pid = Json.getLong(getNode("coordinator-1"), "pid");
    sendSignal("-STOP", pid);
    try {
      assertEquals(4L, runCommand("dataset describe d").getResult().get("tile_count"));
      assertEquals("paused", getNode("coordinator-1").get("state"));
    } finally {
      sendSignal("-CONT", pid);
    }
  }

  @Test
  void nodeIsAddedDrainedAndRemoved() {
    String id = Json.getString(runCommand("cluster add-node storage").getResult(), "id");
    long pid = Json.getLong(getNode(id), "pid");
    assertEquals(true, runCommand("cluster drain", id).getResult().get("is_drained"));
    runCommand("cluster remove-node", id).getResult();
    assertTrue(ProcessHandle.of(pid).flatMap(process -> process.info().arguments()).isEmpty());
    runCommand("cluster start-node", id).assertFailure(2, "has no node");
  }

  @Test
  void userIsAddedAndRevoked() {
    assertTrue(runCommand("user add ada --role ingest").getResult().containsKey("token"));
    assertEquals(
        List.of(Map.of("name", "ada", "role", "ingest")),
        runCommand("user list").getResult().get("users"));
    runCommand("user revoke ada").getResult();
    assertEquals(List.of(), runCommand("user list").getResult().get("users"));
  }

  @Test
  void backupNeverReplacesFile(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("catalog.backup");
    assertEquals(runCommand("cluster backup", file).getResult().get("bytes"), Files.size(file));
    runCommand("cluster backup", file).assertFailure(2, "must be new");
  }

  @Test
  void ingestNamesEachBadFileAndGoesOn(@TempDir Path directory) throws IOException {
    Path good = directory.resolve("good.tif");
    runCommand(COUNT_QUERY, good).getResult();
    Path subdirectory = Files.createDirectory(directory.resolve("other"));
    Files.writeString(subdirectory.resolve("good.tif"), "the same name");
    Files.writeString(directory.resolve("bad.nc"), "not NetCDF");
    Invocation ingest =
        runCommand(
            "ingest files --time 2026-01-01T00:00:00Z",
            directory,
            good,
            directory.resolve("absent.nc"));
    assertEquals(2, ingest.exitStatus());
    assertEquals(
        List.of(
            "absent.nc invalid_input", "bad.nc invalid_input", "good.tif 8", "good.tif conflict"),
        ingest.lines().stream().map(LocalClusterTest::describeOutcome).sorted().toList());
  }

  private static String describeOutcome(Map<String, Object> line) {
    return line.get("tile_id")
        + " "
        + (line.get("error") instanceof Map<?, ?> error
            ? error.get("code")
            : line.get("reading_count"));
  }

  private static Invocation runCommand(String words, Object... values) {
    return Invocation.runCommand(
        words, Stream.concat(Stream.of(values), Stream.of("--cluster", cluster)).toArray());
  }

  private static Map<String, Object> getNode(String id) {
    return Json.getList(runCommand("cluster status").getResult(), "nodes").stream()
        .map(node -> Json.asObject(node, "nodes"))
        .filter(node -> id.equals(node.get("id")))
        .findFirst()
        .orElseThrow();
  }

  private static void sendSignal(String signal, long pid) throws Exception {
    assertEquals(0, new ProcessBuilder("sh", "-c", "kill " + signal + " " + pid).start().waitFor());
  }
}
