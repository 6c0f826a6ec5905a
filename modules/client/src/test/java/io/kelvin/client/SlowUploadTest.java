package io.kelvin.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.kelvin.client.FakeServer.Reply;
import io.kelvin.core.ErrorCode;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Uploads over a saturated link: the compute node reads slowly, and passes no health check. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SlowUploadTest {
  private static final int BLOCK_BYTES = 1 << 20;
  private static final int BLOCK_COUNT = 24;

  /** The transfer takes 10.8 s; the timeouts of the upload and a health check add up to 8.7 s. */
  private static final long MILLIS_PER_BLOCK = 450;

  private static final int REQUEST_TIMEOUT_MILLIS = 500;

  @Test
  void uploadOutlastsItsTimeoutWhileBytesAreSent() throws IOException {
    assertEquals(1, countAttempts(BLOCK_COUNT));
  }

  @Test
  void uploadIsRetriedOnceNoByteIsSent() throws IOException {
    assertEquals(2, countAttempts(2));
  }

  @Test
  void attemptThatAdvancedStartsTheRetryTimeoutAgain() throws IOException {
    assertThirdAttemptSucceeds(
        exchange -> {
          receiveTile(exchange, 4, MILLIS_PER_BLOCK);
          throw new IOException("the node exits during the upload");
        });
  }

  @Test
  void errorReplyAfterASlowBodyStartsTheRetryTimeoutAgain() throws IOException {
    assertThirdAttemptSucceeds(
        exchange -> {
          receiveTile(exchange, 5, MILLIS_PER_BLOCK);
          exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
          sendJson(exchange, Reply.ofError(ErrorCode.UNAVAILABLE));
        });
  }

  /** K1231. From the second upload on every relay is suspect, so that state cannot order them. */
  @Test
  void uploadTriesEveryRelayBeforeItRepeatsOne() throws IOException {
    int relayCount = 4;
    List<Integer> ports = new CopyOnWriteArrayList<>();
    List<HttpServer> nodes = new ArrayList<>();
    List<String> urls = new ArrayList<>();
    try (FakeServer coordinator = new FakeServer()) {
      for (int index = 0; index < relayCount; index++) {
        HttpServer node =
            HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext(
            "/up",
            exchange -> {
              exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
              ports.add(exchange.getLocalAddress().getPort());
              sendJson(
                  exchange,
                  ports.size() % relayCount == 0
                      ? Reply.ofJson("version", 6)
                      : Reply.ofError(ErrorCode.UNAVAILABLE));
            });
        node.start();
        nodes.add(node);
        urls.add("http://127.0.0.1:" + node.getAddress().getPort() + "/up?ticket=t");
      }
      coordinator.addReplies("/v1/", Reply.ofJson("base_version", 5, "urls", urls));
      var options = new ConnectionOptions(List.of(coordinator.getUrl()), "t");
      TileUploader uploader =
          new KelvinClient(
                  new Coordinators(options, FakeServer.LONG_ATTEMPT_TIMEOUT_MILLIS, () -> false))
              .createUploader("d");
      for (int round = 0; round < 5; round++) {
        ports.clear();
        uploader.uploadTile("a", new byte[1], "ff", false);
        assertEquals(relayCount, ports.stream().distinct().count(), ports::toString);
      }
    } finally {
      nodes.forEach(node -> node.stop(0));
    }
  }

  private static void assertThirdAttemptSucceeds(HttpHandler failingAttempt) throws IOException {
    AtomicInteger attemptCount = new AtomicInteger();
    HttpServer node =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/up",
        exchange -> {
          if (attemptCount.incrementAndGet() > 2) {
            receiveTile(exchange, BLOCK_COUNT, 0);
          } else {
            failingAttempt.handle(exchange);
          }
        });
    node.start();
    try (FakeServer coordinator = new FakeServer()) {
      String url = "http://127.0.0.1:" + node.getAddress().getPort() + "/up?ticket=t";
      coordinator.addReplies("/v1/", Reply.ofJson("base_version", 5, "urls", List.of(url)));
      var options = new ConnectionOptions(List.of(coordinator.getUrl()), "t", null, false, 500);
      new KelvinClient(
              new Coordinators(options, FakeServer.LONG_ATTEMPT_TIMEOUT_MILLIS, () -> false))
          .createUploader("d")
          .uploadTile("a", new byte[BLOCK_COUNT * BLOCK_BYTES], "ff", false);
      assertEquals(3, attemptCount.get());
    } finally {
      node.stop(0);
    }
  }

  @Test
  void uploadInTheDuplicateCheckReportsItsReason() throws IOException {
    List<String> reasons = new CopyOnWriteArrayList<>();
    List<HttpExchange> uploads = new CopyOnWriteArrayList<>();
    HttpServer node =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          if (exchange.getRequestMethod().equals("PUT")) {
            uploads.add(exchange);
            return;
          }
          sendJson(exchange, Reply.ofJson("wait_reason", "compared"));
          if (!reasons.isEmpty()) {
            sendJson(uploads.getLast(), Reply.ofJson("version", 6));
          }
        });
    node.start();
    try (FakeServer coordinator = new FakeServer()) {
      String url = "http://127.0.0.1:" + node.getAddress().getPort() + "/up?ticket=t";
      coordinator.addReplies("/v1/", Reply.ofJson("base_version", 5, "urls", List.of(url)));
      var options = new ConnectionOptions(List.of(coordinator.getUrl()), "t");
      TileUploader uploader =
          new KelvinClient(new Coordinators(options, REQUEST_TIMEOUT_MILLIS, () -> false))
              .createUploader("d");
      uploader.setWaitListener((tileId, reason) -> reasons.add(tileId + ": " + reason));
      uploader.uploadTile("a", new byte[1], "ff", false);
      assertEquals("a: compared", reasons.getFirst());
    } finally {
      node.stop(0);
    }
  }

  /** Without progress, an attempt ends after 16 health checks, and so is never acknowledged. */
  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void uploadIsAwaitedWhileItsReplicasAdvance() throws IOException {
    AtomicInteger statusCount = new AtomicInteger();
    List<HttpExchange> uploads = new CopyOnWriteArrayList<>();
    HttpServer node =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext("/health", exchange -> sendJson(exchange, Reply.ofJson()));
    node.createContext(
        "/up",
        exchange -> {
          if (exchange.getRequestMethod().equals("PUT")) {
            uploads.add(exchange);
            statusCount.set(0);
            return;
          }
          sendJson(exchange, Reply.ofJson("progress_count", statusCount.incrementAndGet()));
          if (statusCount.get() == 17) {
            sendJson(uploads.getLast(), Reply.ofJson("version", 6));
          }
        });
    node.start();
    try (FakeServer coordinator = new FakeServer()) {
      String url = "http://127.0.0.1:" + node.getAddress().getPort() + "/up?ticket=t";
      coordinator.addReplies("/v1/", Reply.ofJson("base_version", 5, "urls", List.of(url)));
      var options = new ConnectionOptions(List.of(coordinator.getUrl()), "t");
      new KelvinClient(new Coordinators(options, REQUEST_TIMEOUT_MILLIS, () -> false))
          .createUploader("d")
          .uploadTile("a", new byte[1], "ff", false);
      assertTrue(statusCount.get() >= 17);
    } finally {
      node.stop(0);
    }
  }

  private static void sendJson(HttpExchange exchange, Reply reply) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(reply.status(), reply.body().length);
      exchange.getResponseBody().write(reply.body());
    }
  }

  /**
   * Uploads a tile to a node that reads only {@code readBlockCount} blocks of the first attempt.
   */
  private static int countAttempts(int readBlockCount) throws IOException {
    AtomicInteger attemptCount = new AtomicInteger();
    HttpServer node =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/up",
        exchange -> {
          if (attemptCount.incrementAndGet() == 1) {
            receiveTile(exchange, readBlockCount, MILLIS_PER_BLOCK);
          } else {
            receiveTile(exchange, BLOCK_COUNT, 0);
          }
        });
    node.start();
    try (FakeServer coordinator = new FakeServer()) {
      String url = "http://127.0.0.1:" + node.getAddress().getPort() + "/up?ticket=t";
      coordinator.addReplies("/v1/", Reply.ofJson("base_version", 5, "urls", List.of(url)));
      var options = new ConnectionOptions(List.of(coordinator.getUrl()), "t");
      new KelvinClient(new Coordinators(options, REQUEST_TIMEOUT_MILLIS, () -> false))
          .createUploader("d")
          .uploadTile("a", new byte[BLOCK_COUNT * BLOCK_BYTES], "ff", false);
      return attemptCount.get();
    } finally {
      node.stop(0);
    }
  }

  /** Leaves the connection open without a reply unless {@code readBlockCount} covers the tile. */
  private static void receiveTile(HttpExchange exchange, int readBlockCount, long millisPerBlock)
      throws IOException {
    for (int index = 0; index < readBlockCount; index++) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(millisPerBlock));
      exchange.getRequestBody().readNBytes(BLOCK_BYTES);
    }
    if (readBlockCount == BLOCK_COUNT) {
      sendJson(exchange, Reply.ofJson("version", 6));
    }
  }
}
