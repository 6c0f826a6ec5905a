package io.kelvin.client;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.client.FakeServer.Reply;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.result.SlicePackWriter;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ResultDownloaderTest {
  private static final String SLICES = "/v1/queries/q/slices";
  private static final String METADATA = "/v1/queries/q/metadata";

  @AutoClose private final FakeServer server = new FakeServer();
  @TempDir private Path directory;

  @Test
  void downloadsSlicesOfEveryPageOnce() throws IOException {
    server.addReplies(
        SLICES,
        Reply.ofJson("state", "queued", "slices", List.of()),
        createPage("running", "a", 0, createSlice(0, "/zero")),
        createPage("succeeded", "a", 2, createSlice(0, "/zero"), createSlice(1, "/one")));
    server.addReplies(METADATA, createPack("zarr.json", "a"));
    server.addReplies("/zero", createPack("x/c/0/0", "zero"));
    server.addReplies("/one", createPack("x/c/0/1", "one"));
    assertEquals(Map.of("zarr.json", "a", "x/c/0/0", "zero", "x/c/0/1", "one"), downloadFiles());
    assertEquals(
        1, server.requests.stream().filter(r -> r.uri().getPath().equals("/zero")).count());
  }

  @Test
  void discardsSlicesOfEarlierPlan() throws IOException {
    server.addReplies(
        SLICES,
        createPage("running", "a", 0, createSlice(0, "/old")),
        createPage("succeeded", "b", 1, createSlice(0, "/new")));
    server.addReplies(METADATA, createPack("zarr.json", "b"));
    server.addReplies("/old", createPack("x/c/9/9", "old"));
    server.addReplies("/new", createPack("x/c/0/0", "new"));
    assertEquals(Map.of("zarr.json", "b", "x/c/0/0", "new"), downloadFiles());
  }

  @Test
  void recoversFromCorruptTruncatedAndExpiredDownloads() throws IOException {
    Reply pack = createPack("x/c/0/0", "value");
    byte[] corrupt = pack.body().clone();
    corrupt[corrupt.length - 1] ^= 1;
    server.addReplies(
        SLICES,
        createPage("succeeded", "a", 1, createSlice(0, "/corrupt", "/truncated", "/expired")),
        createPage("succeeded", "a", 1, createSlice(0, "/fresh")));
    server.addReplies(METADATA, createPack("zarr.json", "a"));
    server.addReplies("/corrupt", Reply.ofBytes(corrupt, ""));
    server.addReplies(
        "/truncated",
        new Reply(200, Arrays.copyOf(corrupt, corrupt.length - 2), corrupt.length, ""));
    server.addReplies("/expired", Reply.ofError(ErrorCode.UNAUTHENTICATED));
    server.addReplies("/fresh", pack);
    assertEquals(Map.of("zarr.json", "a", "x/c/0/0", "value"), downloadFiles());
  }

  @Test
  void waitsForARecomputationThatItsLastAttemptStarted() throws IOException {
    Reply lostPage = createPage("succeeded", "a", 1, createSlice(0));
    server.addReplies(
        SLICES,
        lostPage,
        lostPage,
        Reply.ofJson("state", "succeeded", "is_recomputing", true),
        createPage("succeeded", "a", 1, createSlice(0, "/zero")));
    server.addReplies(METADATA, createPack("zarr.json", "a"));
    server.addReplies("/zero", createPack("x/c/0/0", "zero"));
    AtomicBoolean hasStalled = new AtomicBoolean();
    Map<String, String> files =
        downloadFiles(
            (_, _, _) -> {
              long pollCount =
                  server.requests.stream().filter(r -> r.uri().getPath().equals(SLICES)).count();
              if (pollCount == 2 && !hasStalled.getAndSet(true)) {
                // The second attempt outlasts the retry timeout of 500 ms.
                assertDoesNotThrow(() -> Thread.sleep(510));
              }
            });
    assertEquals(Map.of("zarr.json", "a", "x/c/0/0", "zero"), files);
  }

  @Test
  @Timeout(30)
  void reportsTheReasonWhileATransferIsPending() throws IOException {
    try (ServerSocket paused = FakeServer.createPausedSocket()) {
      var slice = Map.of("slice", 0, "length", 1, "urls", List.of(FakeServer.getUrl(paused)));
      server.addReplies(SLICES, createPage("succeeded", "a", 1, slice));
      server.addReplies(METADATA, createPack("zarr.json", "a"));
      server.addReplies(
          "/v1/queries/q",
          Reply.ofError(ErrorCode.UNAVAILABLE),
          Reply.ofJson("state", "succeeded", "reason", "compute-0 is draining"));
      ResultDownloader.ProgressListener listener =
          (status, _, _) -> {
            if (status.get("reason") instanceof String reason) {
              throw new CancellationException(reason);
            }
          };
      RemoteQuery query = FakeServer.createClientWithLongTimeout(server.getUrl()).getQuery("q");
      var downloader = new ResultDownloader(query, directory, 2, listener);
      assertEquals(
          "compute-0 is draining",
          assertThrows(CancellationException.class, downloader::download).getMessage());
    }
  }

  @Test
  void resumesOnlyTheIntactSlicesAndDeletesUnlistedFiles() throws IOException {
    serveTwoSlices("a");
    Path root = resumeDownload().zarrDirectory();
    Files.writeString(root.resolve("x/c.1"), "eno");
    Files.writeString(root.resolve("x/c.2"), "a truncated chunk of zeros");
    Files.writeString(root.resolve("zarr.json"), "converted");
    Files.writeString(directory.resolve("result.nc"), "an unfinished export");
    assertEquals(1, resumeDownload().resumedByteCount());
    assertEquals(Map.of("zarr.json", "a", "x/c.0", "zero", "x/c.1", "one"), readFiles(root));
    assertEquals(1, countRequests("/zero"));
    assertEquals(2, countRequests("/one"));
    assertTrue(Files.notExists(directory.resolve("result.nc")));
  }

  @Test
  void resumesFromJournalOfEveryLength() throws IOException {
    serveTwoSlices("a");
    Path root = resumeDownload().zarrDirectory();
    Path journalFile = Path.of(root + ".journal");
    byte[] journal = Files.readAllBytes(journalFile);
    for (int length = 0; length <= journal.length; length++) {
      Files.write(journalFile, Arrays.copyOf(journal, length));
      assertEquals(2L * length / journal.length, resumeDownload().resumedByteCount());
      assertEquals(Map.of("zarr.json", "a", "x/c.0", "zero", "x/c.1", "one"), readFiles(root));
      assertEquals(2, resumeDownload().resumedByteCount());
    }
  }

  @Test
  void doesNotResumeFromAnotherPlan() throws IOException {
    server.addReplies(
        SLICES,
        createPage("succeeded", "a", 1, createSlice(0, "/old")),
        createPage("running", "a", 0, createSlice(0, "/old")),
        createPage("succeeded", "b", 1, createSlice(0, "/new")));
    server.addReplies(METADATA, createPack("zarr.json", "a"), createPack("zarr.json", "b"));
    server.addReplies("/old", createPack("x/c.9", "old"));
    server.addReplies("/new", createPack("x/c.0", "new"));
    Path firstRoot = resumeDownload().zarrDirectory();
    assertEquals(
        Map.of("zarr.json", "b", "x/c.0", "new"), readFiles(resumeDownload().zarrDirectory()));
    assertTrue(Files.notExists(firstRoot));
  }

  private void serveTwoSlices(String planHash) {
    server.addReplies(
        SLICES,
        createPage("succeeded", planHash, 2, createSlice(0, "/zero"), createSlice(1, "/one")));
    server.addReplies(METADATA, createPack("zarr.json", planHash));
    server.addReplies("/zero", createPack("x/c.0", "zero"));
    server.addReplies("/one", createPack("x/c.1", "one"));
  }

  private ResultDownloader.Download resumeDownload() {
    RemoteQuery query = FakeServer.createClientWithLongTimeout(server.getUrl()).getQuery("q");
    return new ResultDownloader(query, directory, 2, (_, _, _) -> {}).resumeDownload();
  }

  private long countRequests(String path) {
    return server.requests.stream().filter(request -> request.uri().getPath().equals(path)).count();
  }

  @Test
  void neverReturnsResultThatLacksSlice() {
    server.addReplies(SLICES, createPage("succeeded", "a", 2, createSlice(0, "/zero")));
    server.addReplies(METADATA, createPack("zarr.json", "a"));
    server.addReplies("/zero", createPack("x/c/0/0", "zero"));
    KelvinException failure = assertThrows(KelvinException.class, this::downloadFiles);
    assertTrue(failure.getMessage().contains("expected 2 slices"), failure.getMessage());
  }

  @Test
  void throwsErrorOfFailedQuery() {
    server.addReplies(
        SLICES,
        Reply.ofJson(
            "state", "failed", "error", Map.of("code", "data_unavailable", "message", "t1")));
    KelvinException failure = assertThrows(KelvinException.class, this::downloadFiles);
    assertEquals(ErrorCode.DATA_UNAVAILABLE, failure.getCode());
    assertEquals("t1", failure.getMessage());
  }

  @Test
  void runningQueryOutlastsTheRetryTimeoutOfItsTransfers() throws IOException {
    Reply[] pages = new Reply[41];
    Arrays.fill(pages, createPage("running", "a", 0, createSlice(0)));
    pages[40] = createPage("succeeded", "a", 1, createSlice(0, "/zero"));
    server.addReplies(SLICES, pages);
    server.addReplies(METADATA, createPack("zarr.json", "a"));
    server.addReplies("/zero", createPack("x/c/0/0", "zero"));
    // The 40 polls take at least four times the retry timeout of 500 ms.
    server.replyDelayMillis = 50;
    assertEquals(Map.of("zarr.json", "a", "x/c/0/0", "zero"), downloadFiles());
  }

  @Test
  void transferThatBreaksOffStartsTheRetryTimeoutAgain() throws IOException {
    Reply pack = createPack("x/c/0/0", "zero");
    int length = pack.body().length;
    Reply broken = new Reply(200, Arrays.copyOf(pack.body(), length - 2), length, "");
    server.addReplies(SLICES, createPage("succeeded", "a", 1, createSlice(0, "/zero")));
    server.addReplies(METADATA, createPack("zarr.json", "a"));
    server.addReplies("/zero", broken, broken, broken, pack);
    // A poll and a transfer together outlast the retry timeout of 500 ms.
    server.replyDelayMillis = 300;
    var downloader = new ResultDownloader(createQuery(500), directory, 2, (_, _, _) -> {});
    assertEquals(
        Map.of("zarr.json", "a", "x/c/0/0", "zero"),
        readFiles(downloader.download().zarrDirectory()));
  }

  @Test
  void onlyTheQuerysOwnFailureIsFinal() {
    server.addReplies(
        SLICES,
        Reply.ofJson("state", "failed", "error", Map.of("code", "unavailable", "message", "t1")),
        Reply.ofJson("state", "running", "slices", List.of()),
        Reply.ofError(ErrorCode.UNAVAILABLE));
    RemoteQuery query = createQuery(0);
    for (boolean isResumable : List.of(false, true)) {
      var downloader = new ResultDownloader(query, directory, 2, (_, _, _) -> {});
      KelvinException failure = assertThrows(KelvinException.class, downloader::download);
      assertEquals(isResumable, downloader.isResumableAfter(failure));
    }
  }

  private RemoteQuery createQuery(long retryTimeoutMillis) {
    var options =
        new ConnectionOptions(List.of(server.getUrl()), "t", null, false, retryTimeoutMillis);
    return new KelvinClient(
            new Coordinators(options, FakeServer.LONG_ATTEMPT_TIMEOUT_MILLIS, () -> false))
        .getQuery("q");
  }

  private Map<String, String> downloadFiles() throws IOException {
    return downloadFiles((_, _, _) -> {});
  }

  private Map<String, String> downloadFiles(ResultDownloader.ProgressListener listener)
      throws IOException {
    var client =
        new KelvinClient(new ConnectionOptions(List.of(server.getUrl()), "t", null, false, 500));
    Path root =
        new ResultDownloader(client.getQuery("q"), directory, 2, listener)
            .download()
            .zarrDirectory();
    return readFiles(root);
  }

  private static Map<String, String> readFiles(Path root) throws IOException {
    Map<String, String> contents = new HashMap<>();
    try (var paths = Files.walk(root)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        contents.put(root.relativize(file).toString(), Files.readString(file));
      }
    }
    return contents;
  }

  private static Reply createPage(String state, String planHash, int sliceCount, Object... slices) {
    return Reply.ofJson(
        "state",
        state,
        "plan_hash",
        planHash,
        "cursor",
        "c",
        "slice_count",
        sliceCount,
        "slices",
        List.of(slices));
  }

  private Object createSlice(int index, String... paths) {
    return Map.of(
        "slice",
        index,
        "length",
        1,
        "urls",
        Arrays.stream(paths).map(server.getUrl()::concat).toList());
  }

  /** The value doubles as the plan hash of a metadata reply. */
  private static Reply createPack(String key, String value) {
    SlicePackWriter pack = new SlicePackWriter();
    pack.add(key, value.getBytes(StandardCharsets.UTF_8));
    return Reply.ofBytes(pack.toByteArray(), value);
  }
}
