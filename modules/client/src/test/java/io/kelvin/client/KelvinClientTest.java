package io.kelvin.client;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.client.FakeServer.Reply;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.core.UploadBacklog;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class KelvinClientTest {
  @AutoClose private final FakeServer server = new FakeServer();

  private static KelvinClient createClient(long retryTimeoutMillis, String... endpoints) {
    var options = new ConnectionOptions(List.of(endpoints), "t", null, false, retryTimeoutMillis);
    return new KelvinClient(
        new Coordinators(options, FakeServer.LONG_ATTEMPT_TIMEOUT_MILLIS, () -> false));
  }

  @Test
  void retriesWithOneIdempotencyKeyPerRequest() {
    server.addReplies("/", Reply.ofError(ErrorCode.NOT_LEADER), Reply.ofJson("query_id", "q"));
    KelvinClient client = FakeServer.createClientWithLongTimeout(server.getUrl());
    assertEquals("q", client.submitQuery("{}").getId());
    client.submitQuery("{}");
    List<String> keys =
        server.requests.stream()
            .map(request -> request.headers().getFirst("Idempotency-Key"))
            .toList();
    assertEquals(keys.get(0), keys.get(1));
    assertNotEquals(keys.get(1), keys.get(2));
    assertEquals("Bearer token", server.requests.getFirst().headers().getFirst("Authorization"));
  }

  @Test
  void submissionWithoutAReplyIsCancelledThroughItsIdempotencyKey() {
    server.addReplies("/", Reply.ofError(ErrorCode.UNAVAILABLE), Reply.ofJson("query_id", "q"));
    QuerySubmission submission = createClient(0, server.getUrl()).prepareSubmission("{}");
    assertThrows(KelvinException.class, submission::submitQuery);
    submission.tryCancel();
    assertEquals(
        server.requests.get(0).headers().getFirst("Idempotency-Key"),
        server.requests.get(1).headers().getFirst("Idempotency-Key"));
    assertEquals("DELETE", server.requests.getLast().method());
    assertEquals("/v1/queries/q", server.requests.getLast().uri().toString());
  }

  @Test
  void releaseOutlastsTheTimeoutOfACancellation() {
    server.addReplies("/", Reply.ofJson("query_id", "q"), Reply.ofError(ErrorCode.UNAVAILABLE));
    RemoteQuery query = createClient(120_000, server.getUrl()).submitQuery("{}");
    CompletableFuture<Boolean> isReleased = CompletableFuture.supplyAsync(query::tryRelease);
    assertThrows(
        TimeoutException.class,
        () -> isReleased.get(RemoteQuery.CANCEL_TIMEOUT_MILLIS + 2000, TimeUnit.MILLISECONDS));
    server.addReplies("/v1/queries/q", Reply.ofJson("query_id", "q"));
    assertTrue(isReleased.join());
  }

  @Test
  void failsOverFromPausedEndpoint() throws IOException {
    server.addReplies("/", Reply.ofJson("version", 7));
    try (ServerSocket paused = FakeServer.createPausedSocket()) {
      KelvinClient client = FakeServer.createClient(FakeServer.getUrl(paused), server.getUrl());
      assertEquals(7L, client.listDatasets().get("version"));
    }
  }

  @Test
  void triesEveryEndpointAfterTheRetryTimeout() throws IOException {
    server.addReplies("/", Reply.ofJson("version", 7));
    try (Socket refusing = FakeServer.createRefusingSocket()) {
      KelvinClient client = createClient(0, FakeServer.getUrl(refusing), server.getUrl());
      assertEquals(7L, client.listDatasets().get("version"));
    }
  }

  @Test
  void retriesRefusedConnectionsForTheWholeRetryTimeout() throws IOException {
    try (Socket refusing = FakeServer.createRefusingSocket()) {
      KelvinClient client = createClient(3000, FakeServer.getUrl(refusing));
      long startNanos = System.nanoTime();
      KelvinException failure = assertThrows(KelvinException.class, client::listDatasets);
      assertTrue(System.nanoTime() - startNanos >= TimeUnit.SECONDS.toNanos(3));
      assertEquals(ErrorCode.UNAVAILABLE, failure.getCode());
      assertTrue(String.valueOf(failure.getMessage()).contains("is the cluster running?"));
    }
  }

  @Test
  void waitingUploadsShareTheFailureOfOneSessionRequest() throws InterruptedException {
    server.addReplies("/", Reply.ofError(ErrorCode.UNAVAILABLE));
    TileUploader uploader = createClient(0, server.getUrl()).createUploader("d");
    List<ErrorCode> codes = new CopyOnWriteArrayList<>();
    Runnable upload =
        () ->
            codes.add(
                assertThrows(
                        KelvinException.class,
                        () -> uploader.uploadTile("a", new byte[1], "ff", false))
                    .getCode());
    List<Thread> threads = Stream.generate(() -> new Thread(upload)).limit(4).toList();
    synchronized (uploader) {
      for (Thread thread : threads) {
        thread.start();
        while (thread.isAlive() && thread.getState() != Thread.State.BLOCKED) {
          Thread.onSpinWait();
        }
      }
    }
    for (Thread thread : threads) {
      thread.join();
    }
    assertEquals(Collections.nCopies(4, ErrorCode.UNAVAILABLE), codes);
    assertEquals(1, server.requests.size());
    upload.run();
    assertEquals(2, server.requests.size());
  }

  @Test
  void prefersLeaderUntilItFails() {
    try (var leader = new FakeServer()) {
      server.addReplies("/", Reply.ofJson("version", 1));
      leader.addReplies("/", Reply.ofJson("version", 2), Reply.ofError(ErrorCode.UNAVAILABLE));
      server.leaderUrl = leader.getUrl();
      KelvinClient client =
          FakeServer.createClientWithLongTimeout(server.getUrl(), leader.getUrl());
      for (long expectedVersion : new long[] {1, 2, 1, 1}) {
        assertEquals(expectedVersion, client.listDatasets().get("version"));
      }
      assertEquals(2, leader.requests.size());
    }
  }

  @Test
  void ignoresLeaderThatIsNoEndpoint() {
    try (var other = new FakeServer()) {
      server.addReplies("/", Reply.ofJson("version", 1));
      server.leaderUrl = other.getUrl();
      KelvinClient client = FakeServer.createClientWithLongTimeout(server.getUrl());
      client.listDatasets();
      client.listDatasets();
      assertEquals(2, server.requests.size());
    }
  }

  @Test
  void retriesTruncatedReply() {
    byte[] prefix = "{\"vers".getBytes(StandardCharsets.UTF_8);
    server.addReplies("/", new Reply(200, prefix, 100, ""), Reply.ofJson("version", 7));
    assertEquals(
        7L, FakeServer.createClientWithLongTimeout(server.getUrl()).listDatasets().get("version"));
  }

  @Test
  void retriesReplyWhoseJsonIsIncomplete() {
    byte[] prefix = "{\"vers".getBytes(StandardCharsets.UTF_8);
    server.addReplies("/", Reply.ofBytes(prefix, ""), Reply.ofJson("version", 7));
    KelvinClient client = FakeServer.createClientWithLongTimeout(server.getUrl());
    assertEquals(7L, client.listDatasets().get("version"));
  }

  @Test
  void doesNotRetryDefiniteErrors() {
    List<ErrorCode> codes =
        List.of(ErrorCode.REFUSED, ErrorCode.UNAUTHENTICATED, ErrorCode.DATA_UNAVAILABLE);
    server.addReplies("/", codes.stream().map(Reply::ofError).toArray(Reply[]::new));
    KelvinClient client = FakeServer.createClientWithLongTimeout(server.getUrl());
    for (ErrorCode code : codes) {
      assertEquals(
          code, assertThrows(KelvinException.class, () -> client.submitQuery("{}")).getCode());
    }
    assertEquals(codes.size(), server.requests.size());
  }

  @Test
  void givesUpAfterRetryTimeout() {
    server.addReplies("/", Reply.ofError(ErrorCode.UNAVAILABLE));
    KelvinClient client = createClient(50, server.getUrl());
    assertEquals(
        ErrorCode.UNAVAILABLE, assertThrows(KelvinException.class, client::listDatasets).getCode());
  }

  @Test
  void encodesNamesInPaths() {
    server.addReplies("/", Reply.ofJson("version", 7));
    FakeServer.createClientWithLongTimeout(server.getUrl()).deleteTile("a/b", "c d+e?#é");
    assertEquals(
        "/v1/datasets/a%2Fb/tiles/c%20d%2Be%3F%23%C3%A9?base_version=7",
        server.requests.getLast().uri().toString());
  }

  @Test
  void uploadRetryKeepsRequestIdAndBaseVersion() {
    server.addReplies(
        "/v1/", Reply.ofJson("base_version", 5, "urls", List.of(server.getUrl() + "/up?ticket=t")));
    server.addReplies("/up", Reply.ofError(ErrorCode.UNAVAILABLE), Reply.ofJson("version", 6));
    byte[] tile = {1, 2, 3};
    Map<String, Object> acknowledgement =
        FakeServer.createClientWithLongTimeout(server.getUrl())
            .createUploader("d")
            .uploadTile("a&b", tile, "ff", false);
    assertEquals(6L, acknowledgement.get("version"));
    var uploads =
        server.requests.stream().filter(request -> request.method().equals("PUT")).toList();
    assertEquals(2, uploads.size());
    assertEquals(uploads.get(0).uri(), uploads.get(1).uri());
    assertTrue(
        uploads.get(0).uri().toString().contains("tile_id=a%26b&replace=false&base_version=5"));
    assertArrayEquals(tile, uploads.get(1).body());
  }

  @Test
  void uploadUsesAFallbackUrlOnlyAfterTheOthersFail() throws IOException {
    try (FakeServer fallback = new FakeServer()) {
      server.addReplies(
          "/v1/",
          Reply.ofJson(
              "base_version",
              5,
              "urls",
              List.of(server.getUrl() + "/up?ticket=t"),
              "fallback_urls",
              List.of(fallback.getUrl() + "/up?ticket=t")));
      Reply[] replies = new Reply[11];
      Arrays.fill(replies, Reply.ofJson("version", 6));
      replies[10] = Reply.ofError(ErrorCode.UNAVAILABLE);
      server.addReplies("/up", replies);
      fallback.addReplies("/up", Reply.ofJson("version", 7));
      TileUploader uploader =
          FakeServer.createClientWithLongTimeout(server.getUrl()).createUploader("d");
      for (int uploadCount = 0; uploadCount < 10; uploadCount++) {
        assertEquals(6L, uploader.uploadTile("a", new byte[1], "ff", false).get("version"));
      }
      assertEquals(7L, uploader.uploadTile("a", new byte[1], "ff", false).get("version"));
    }
  }

  @Test
  void uploadIsRetriedAfterItsUrlIsRefused() {
    server.addReplies(
        "/v1/", Reply.ofJson("base_version", 5, "urls", List.of(server.getUrl() + "/up?ticket=t")));
    server.addReplies("/up", Reply.ofError(ErrorCode.UNAUTHENTICATED), Reply.ofJson("version", 6));
    TileUploader uploader =
        FakeServer.createClientWithLongTimeout(server.getUrl()).createUploader("d");
    assertEquals(6L, uploader.uploadTile("a", new byte[1], "ff", false).get("version"));
  }

  @Test
  void uploadInAnAdvancingQueueOutlastsTheRetryTimeout() {
    Reply queued = Reply.ofError(ErrorCode.UNAVAILABLE, UploadBacklog.CONFIRMATION_MESSAGE);
    TileUploader uploader = createUploaderWithQueue(queued);
    assertEquals(6L, uploader.uploadTile("a", new byte[1], "ff", false).get("version"));
  }

  @Test
  void uploadInAQueueWithoutProgressFailsAfterTheRetryTimeout() {
    Reply queued = Reply.ofError(ErrorCode.UNAVAILABLE, "too many uploads are waiting");
    TileUploader uploader = createUploaderWithQueue(queued);
    assertThrows(KelvinException.class, () -> uploader.uploadTile("a", new byte[1], "ff", false));
  }

  @Test
  void overdueUploadsShareOneRequestForProgress() throws InterruptedException {
    server.addReplies(
        "/v1/", Reply.ofJson("base_version", 6, "urls", List.of(server.getUrl() + "/up?ticket=t")));
    TileUploader uploader = createClient(200, server.getUrl()).createUploader("d");
    for (int upload = 0; upload < 96; upload++) {
      assertEquals(6, uploader.fetchProgress(5, 1000));
    }
    assertEquals(1, server.requests.size());
    assertEquals(6, uploader.fetchProgress(6, 1000));
    assertEquals(2, server.requests.size());
  }

  private TileUploader createUploaderWithQueue(Reply queued) {
    server.addReplies(
        "/v1/", Reply.ofJson("base_version", 5, "urls", List.of(server.getUrl() + "/up?ticket=t")));
    server.addReplies("/up", queued, queued, queued, Reply.ofJson("version", 6));
    server.replyDelayMillis = 150;
    return createClient(200, server.getUrl()).createUploader("d");
  }

  @Test
  void uploadIsRetriedAfterAnAttemptThatOutlastsTheRetryTimeout() {
    server.addReplies(
        "/v1/", Reply.ofJson("base_version", 5, "urls", List.of(server.getUrl() + "/up?ticket=t")));
    server.addReplies("/up", Reply.ofError(ErrorCode.UNAVAILABLE), Reply.ofJson("version", 6));
    server.replyDelayMillis = 600;
    var options = new ConnectionOptions(List.of(server.getUrl()), "t", null, false, 500);
    TileUploader uploader =
        new KelvinClient(
                new Coordinators(options, FakeServer.LONG_ATTEMPT_TIMEOUT_MILLIS, () -> false))
            .createUploader("d");
    assertEquals(6L, uploader.uploadTile("a", new byte[1], "ff", false).get("version"));
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void slowAdminRequestBypassesASilentCoordinator() throws IOException {
    try (ServerSocket paused = FakeServer.createPausedSocket()) {
      server.addReplies("/", Reply.ofJson("is_collection_enabled", true));
      List<String> endpoints = List.of(FakeServer.getUrl(paused), server.getUrl());
      var client = new KelvinClient(new ConnectionOptions(endpoints, "t"));
      assertEquals(true, client.getAdmin().enableCollection(0).get("is_collection_enabled"));
    }
  }

  @Test
  void uploadThatFillsSocketBuffersTimesOut() throws IOException {
    try (ServerSocket paused = FakeServer.createPausedSocket()) {
      server.addReplies(
          "/v1/",
          Reply.ofJson("base_version", 5, "urls", List.of(FakeServer.getUrl(paused) + "/?a")));
      var client =
          new KelvinClient(new ConnectionOptions(List.of(server.getUrl()), "t", null, false, 0));
      KelvinException failure =
          assertThrows(
              KelvinException.class,
              () -> client.createUploader("d").uploadTile("a", new byte[12 << 20], "ff", false));
      assertEquals(ErrorCode.TIMEOUT, failure.getCode());
    }
  }

  @Test
  void refusesPlaintextBeyondLoopback() {
    // Constructing the options makes no connection.
    List<String> remote = List.of("http://kelvin.invalid:80");
    assertThrows(KelvinException.class, () -> new ConnectionOptions(remote, "t"));
    assertEquals(remote, new ConnectionOptions(remote, "t", null, true, 0).endpoints());
    var options =
        new ConnectionOptions(List.of("http://[::1]:1/", " http://localhost:2"), "secret\r\n");
    assertEquals(List.of("http://[::1]:1", "http://localhost:2"), options.endpoints());
    assertEquals("secret", options.token());
    assertFalse(options.toString().contains("secret"));
  }
}
