package io.kelvin.transport.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.transport.FilePayload;
import io.kelvin.transport.HostPort;
import io.kelvin.transport.IoThreads;
import io.kelvin.transport.Payload;
import io.kelvin.transport.PayloadSource;
import io.kelvin.transport.TestCertificate;
import io.kelvin.transport.TlsFiles;
import io.netty.handler.ssl.JdkSslContext;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HttpServerTest {
  private static final String HOST = "127.0.0.1";
  private static final int MAX_BODY_BYTES = 4 << 20;

  private final IoThreads threads = new IoThreads(1, 1 << 20);
  private final HttpRouter router =
      new HttpRouter()
          .add("GET", "/items/{id}/{key...}", HttpServerTest::describe)
          .add("POST", "/echo", HttpServerTest::echo);
  private final URI url = start(null);
  @TempDir Path directory;

  @AfterEach
  void stopThreads() {
    threads.close();
  }

  @Test
  void routesPipelinedRequestsInOrder() throws IOException {
    String reply =
        send(
            "GET /items/a%2Fb+/c/d?count=7 HTTP/1.1\r\n\r\n"
                + "POST /echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nhi\r\n0\r\n\r\n"
                + "HEAD /items/head/ HTTP/1.1\r\n\r\n"
                + "PUT /echo HTTP/1.1\r\nContent-Length: 6\r\n\r\nunread"
                + "GET /items/x?count=-1 HTTP/1.1\r\n\r\n"
                + "GET /items/%zz HTTP/1.1\r\n\r\n"
                + "GET /absent HTTP/1.1\r\nConnection: close\r\n\r\n");
    assertEquals(List.of("200", "200", "200", "405", "400", "400", "404"), getStatuses(reply));
    assertTrue(reply.contains("[\"a/b+\",\"c/d\",7]"), reply);
    assertTrue(reply.contains("\r\n\r\nhiHTTP"), reply);
    assertTrue(reply.contains("parameter count must be a non-negative integer"), reply);
    assertFalse(reply.contains("head"), reply);
  }

  @Test
  void refusesMalformedAndOversizedRequests() throws IOException {
    String post = "POST /echo HTTP/1.1\r\nConnection: close\r\n";
    assertEquals(List.of("400"), getStatuses(send("nonsense\r\n\r\n")));
    assertEquals(List.of("400"), getStatuses(send(post + "Content-Length: -5\r\n\r\n")));
    assertEquals(
        List.of("400"), getStatuses(send(post + "Transfer-Encoding: chunked\r\n\r\nzz\r\n")));
    int length = MAX_BODY_BYTES + 1;
    String body = "x".repeat(length);
    assertEquals(
        List.of("413"), getStatuses(send(post + "Content-Length: " + length + "\r\n\r\n" + body)));
    String chunks = Integer.toHexString(length) + "\r\n" + body + "\r\n0\r\n\r\n";
    assertEquals(
        List.of("413"), getStatuses(send(post + "Transfer-Encoding: chunked\r\n\r\n" + chunks)));
  }

  @Test
  void emptyBodyOfAClosedConnectionCannotBeRead() throws IOException {
    CompletableFuture<HttpRequest> received = new CompletableFuture<>();
    router.add(
        "DELETE",
        "/user",
        request -> {
          received.complete(request);
          return new CompletableFuture<>();
        });
    try (Socket socket = new Socket(InetAddress.ofLiteral(HOST), url.getPort())) {
      socket.getOutputStream().write("DELETE /user HTTP/1.1\r\n\r\n".getBytes(UTF_8));
      socket.shutdownOutput();
      assertEquals(-1, socket.getInputStream().read());
    }
    assertThrows(CompletionException.class, received.join().readBody(0)::join);
    assertFalse(received.join().isClientConnected());
  }

  @Test
  void keepsLineBreaksOutOfHeaders() throws IOException {
    router.add("GET", "/moved", _ -> completedFuture(HttpResponse.redirect("/a\r\nInjected: 1")));
    String reply = send("GET /moved HTTP/1.1\r\nConnection: close\r\n\r\n");
    assertEquals(List.of("500"), getStatuses(reply));
    assertFalse(reply.contains("Injected"), reply);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void transfersLargeBodiesAndFiles(boolean isEncrypted) throws Exception {
    TlsFiles tls = isEncrypted ? TestCertificate.create(directory) : null;
    URI base = start(tls);
    HttpClient.Builder builder = HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY);
    if (isEncrypted) {
      builder.sslContext(((JdkSslContext) tls.createClientContext()).context());
    }
    byte[] bytes = new byte[MAX_BODY_BYTES];
    new SplittableRandom(1).nextBytes(bytes);
    try (HttpClient client = builder.build();
        FileChannel file = FileChannel.open(Files.write(directory.resolve("file"), bytes))) {
      List<FilePayload.Range> ranges = List.of(new FilePayload.Range(file, 0, bytes.length));
      router.add(
          "GET",
          "/file",
          _ ->
              completedFuture(
                  HttpResponse.payload(
                      "text/plain", new FilePayload(ranges, threads.getPayloadPool(), () -> {}))));
      var post =
          java.net.http.HttpRequest.newBuilder(base.resolve("/echo"))
              .expectContinue(true)
              .POST(BodyPublishers.ofByteArray(bytes));
      var get = java.net.http.HttpRequest.newBuilder(base.resolve("/file"));
      for (var request : List.of(post, get)) {
        assertArrayEquals(bytes, client.send(request.build(), BodyHandlers.ofByteArray()).body());
      }
    }
  }

  @Test
  void closesTheConnectionWhenAStreamFails() throws IOException {
    CompletableFuture<Void> closure = new CompletableFuture<>();
    AtomicInteger readCount = new AtomicInteger();
    PayloadSource remainder =
        new PayloadSource() {
          @Override
          public CompletableFuture<Payload> read() {
            return readCount.incrementAndGet() < 3
                ? completedFuture(wrap("b"))
                : CompletableFuture.failedFuture(new KelvinException(ErrorCode.TIMEOUT, "late"));
          }

          @Override
          public void close() {
            closure.complete(null);
          }
        };
    router.add(
        "GET",
        "/stream",
        _ -> completedFuture(HttpResponse.stream("text/plain", 10, wrap("a"), remainder)));
    assertTrue(send("GET /stream HTTP/1.1\r\n\r\n").endsWith("\r\n\r\nabb"));
    closure.join();
  }

  @Test
  void readsABodyOnlyAsFastAsTheHandler() throws Exception {
    CompletableFuture<HttpRequest> arrival = new CompletableFuture<>();
    router.add(
        "PUT",
        "/slow",
        request -> {
          request.markAuthenticated();
          arrival.complete(request);
          return new CompletableFuture<>();
        });
    long declaredLength = 1L << 30;
    try (SocketChannel socket =
        SocketChannel.open(new InetSocketAddress(InetAddress.ofLiteral(HOST), url.getPort()))) {
      socket.write(
          wrap("PUT /slow HTTP/1.1\r\nContent-Length: " + declaredLength + "\r\n\r\n").getBuffer());
      arrival.join();
      socket.configureBlocking(false);
      long sentLength = 0;
      for (int round = 0; round < 200; round++) {
        sentLength += socket.write(ByteBuffer.allocate(1 << 20));
        Thread.sleep(1);
      }
      // Only the kernel's socket buffers have filled.
      assertTrue(sentLength < 64 << 20, "sent " + sentLength);
    }
    CompletableFuture<byte[]> body = arrival.join().readBody(Integer.MAX_VALUE);
    assertEquals(
        ErrorCode.UNAVAILABLE,
        KelvinException.from(assertThrows(CompletionException.class, body::join)).getCode());
  }

  private URI start(TlsFiles tls) {
    return URI.create(new HttpServer(threads, new HostPort(HOST, 0), tls, router).getUrl(HOST));
  }

  /** Returns everything that the server sends until it closes the connection. */
  private String send(String requests) throws IOException {
    try (Socket socket = new Socket(InetAddress.ofLiteral(HOST), url.getPort())) {
      socket.getOutputStream().write(requests.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static List<String> getStatuses(String reply) {
    return List.of(reply.split("HTTP/1.1 ")).stream()
        .skip(1)
        .map(response -> response.substring(0, 3))
        .toList();
  }

  private static Payload wrap(String text) {
    return Payload.wrap(ByteBuffer.wrap(text.getBytes(UTF_8)));
  }

  private static CompletableFuture<HttpResponse> describe(HttpRequest request) {
    List<Object> values =
        List.of(
            request.getPathParameter("id"),
            request.getPathParameter("key"),
            request.getLongParameter("count", 0));
    return completedFuture(HttpResponse.json(200, values));
  }

  private static CompletableFuture<HttpResponse> echo(HttpRequest request) {
    request.markAuthenticated();
    return request
        .readBody(MAX_BODY_BYTES)
        .thenApply(body -> HttpResponse.bytes(200, "text/plain", body));
  }
}
