package io.kelvin.transport.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.transport.HostPort;
import io.kelvin.transport.IoThreads;
import io.kelvin.transport.Payload;
import io.kelvin.transport.UnauthenticatedConnections;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The limits on what HTTP connections hold. */
class ConnectionLimitsTest {
  private static final String HOST = "127.0.0.1";
  private static final int CAPACITY_BYTES = 4 << 20;

  /** Less than the server's idle timeout, which also closes a connection. */
  private static final int READ_TIMEOUT_MILLIS = 50_000;

  private static final String HEALTH_REQUEST = "GET /health HTTP/1.1\r\n\r\n";
  private static final String LAST_REQUEST = "GET /health HTTP/1.1\r\nConnection: close\r\n\r\n";
  private static final String POLL_REQUEST = "GET /poll HTTP/1.1\r\nConnection: close\r\n\r\n";

  private final IoThreads threads = new IoThreads(1, 1 << 20);
  private final CompletableFuture<Void> pollArrival = new CompletableFuture<>();
  private final CompletableFuture<HttpResponse> pollResponse = new CompletableFuture<>();
  private final CompletableFuture<HttpRequest> waitingUpload = new CompletableFuture<>();
  private final List<Socket> sockets = new ArrayList<>();
  private final HttpRouter router =
      new HttpRouter()
          .add("GET", "/health", _ -> completedFuture(HttpResponse.json(200, List.of())))
          .add("GET", "/anonymous-poll", _ -> new CompletableFuture<>())
          .add(
              "PUT",
              "/upload",
              request -> {
                request.markAuthenticated();
                waitingUpload.complete(request);
                return new CompletableFuture<>();
              })
          .add(
              "GET",
              "/poll",
              request -> {
                request.markAuthenticated();
                pollArrival.complete(null);
                return pollResponse;
              });
  private final int port =
      URI.create(
              new HttpServer(threads, new HostPort(HOST, 0), null, router, CAPACITY_BYTES)
                  .getUrl(HOST))
          .getPort();

  @AfterEach
  void closeConnections() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    threads.close();
  }

  @Test
  void closesAConnectionWithTooManyPipelinedRequests() throws IOException {
    assertEquals("", readUntilClosed(send(POLL_REQUEST + HEALTH_REQUEST.repeat(70))));
  }

  @Test
  void chargesIncompleteHeadersButNotDiscardedBodies() throws IOException {
    String drainedRequest =
        "GET /health HTTP/1.1\r\nContent-Length: 4000000\r\n\r\n" + " ".repeat(4_000_000);
    assertEquals(2, countResponses(readUntilClosed(send(drainedRequest + LAST_REQUEST))));
    // The decoder keeps these headers without passing a request on.
    Socket first = send("GET /health HTTP/1.1\r\n" + "a:\r\n".repeat(4_000));
    for (int index = 0; index < 20; index++) {
      send("GET /health HTTP/1.1\r\n" + "a:\r\n".repeat(4_000));
    }
    assertEquals("", readUntilClosed(first));
  }

  @Test
  void keepsServingValidClientsBesideUnauthenticatedOnes() throws IOException {
    Socket poll = send(POLL_REQUEST);
    pollArrival.join();
    String request = "GET /anonymous-poll HTTP/1.1\r\n" + "a:\r\n".repeat(4_000) + "\r\n";
    Socket first = send(request);
    for (int index = 0; index < 20; index++) {
      send(request);
    }
    assertEquals("", readUntilClosed(first));
    pollResponse.complete(HttpResponse.json(200, List.of()));
    assertTrue(readUntilClosed(poll).startsWith("HTTP/1.1 200"));
    assertEquals(1, countResponses(readUntilClosed(send(LAST_REQUEST))));
  }

  @Test
  void answeredRequestsAreNotCharged() throws IOException {
    String request = "GET /health HTTP/1.1\r\nPadding: " + "x".repeat(10_000) + "\r\n\r\n";
    Socket socket = send("");
    for (int index = 0; index < 50; index++) {
      socket.getOutputStream().write(request.getBytes(UTF_8));
      for (int next; (next = socket.getInputStream().read()) != ']'; ) {
        assertTrue(next >= 0, "closed at request " + index);
      }
    }
  }

  @Test
  void waitingUploadOnAReusedConnectionHoldsASmallBuffer() throws IOException {
    send(
        "GET /health HTTP/1.1\r\nContent-Length: 4000000\r\n\r\n"
            + " ".repeat(4_000_000)
            + "PUT /upload HTTP/1.1\r\nContent-Length: 30000\r\n\r\n"
            + " ".repeat(30_000));
    try (Payload piece = waitingUpload.join().getBody().read().join()) {
      assertTrue(piece.getLength() <= 8192, "length " + piece.getLength());
    }
  }

  @Test
  void closedConnectionReleasesItsInputBeforeTheNextIsRead() {
    EmbeddedChannel channel = new EmbeddedChannel();
    InputMeter meter =
        new InputMeter(channel, new UnauthenticatedConnections(CAPACITY_BYTES, false));
    channel.pipeline().addLast(new HttpConnection(router, threads.getPayloadPool(), meter));
    ByteBuf body = Unpooled.buffer().writeZero(100);
    channel.writeInbound(
        new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.PUT, "/upload"),
        new DefaultHttpContent(body));
    assertEquals(1, body.refCnt());
    CompletableFuture<Integer> referenceCount = new CompletableFuture<>();
    channel.closeFuture().addListener(_ -> referenceCount.complete(body.refCnt()));
    channel.close();
    assertEquals(0, referenceCount.resultNow());
  }

  private Socket send(String text) throws IOException {
    Socket socket = new Socket(InetAddress.ofLiteral(HOST), port);
    sockets.add(socket);
    socket.setSoTimeout(READ_TIMEOUT_MILLIS);
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }

  private static String readUntilClosed(Socket socket) throws IOException {
    try {
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    } catch (SocketException _) {
      return ""; // A close with unread input resets the connection.
    }
  }

  private static int countResponses(String reply) {
    return reply.split("HTTP/1.1 200", -1).length - 1;
  }
}
