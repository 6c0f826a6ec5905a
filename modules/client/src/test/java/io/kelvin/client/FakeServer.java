package io.kelvin.client;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpServer;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/** A loopback HTTP server with scripted replies, which records its requests. */
final class FakeServer implements AutoCloseable {
  static final int LONG_ATTEMPT_TIMEOUT_MILLIS = 60_000;

  record Request(String method, URI uri, Headers headers, byte[] body) {}

  /** A reply that declares {@code declaredLength} bytes, whatever the length of its body. */
  record Reply(int status, byte[] body, int declaredLength, String planHash) {
    static Reply ofJson(Object... keysAndValues) {
      return ofBytes(Json.writeBytes(Json.createObject(keysAndValues)), "");
    }

    static Reply ofBytes(byte[] body, String planHash) {
      return new Reply(200, body, body.length, planHash);
    }

    static Reply ofError(ErrorCode code) {
      return ofError(code, "scripted");
    }

    static Reply ofError(ErrorCode code, String message) {
      byte[] body =
          Json.writeBytes(Map.of("error", Map.of("code", code.getWireName(), "message", message)));
      return new Reply(code.getHttpStatus(), body, body.length, "");
    }
  }

  final List<Request> requests = new CopyOnWriteArrayList<>();
  volatile String leaderUrl = "";
  volatile long replyDelayMillis;
  private final HttpServer server;

  FakeServer() {
    try {
      server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    server.start();
  }

  /** Returns a socket that accepts connections and never replies, as a paused process does. */
  static ServerSocket createPausedSocket() throws IOException {
    return new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  }

  /** Returns a socket that reserves a port and refuses connections to it. */
  static Socket createRefusingSocket() throws IOException {
    var socket = new Socket();
    socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    return socket;
  }

  static String getUrl(Socket socket) {
    return "http://127.0.0.1:" + socket.getLocalPort();
  }

  static String getUrl(ServerSocket socket) {
    return "http://127.0.0.1:" + socket.getLocalPort();
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  /** Serves the replies in order, and repeats the last. */
  void addReplies(String pathPrefix, Reply... replies) {
    var index = new AtomicInteger();
    server.createContext(
        pathPrefix,
        exchange -> {
          try (exchange) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(replyDelayMillis));
            requests.add(
                new Request(
                    exchange.getRequestMethod(),
                    exchange.getRequestURI(),
                    exchange.getRequestHeaders(),
                    exchange.getRequestBody().readAllBytes()));
            Reply reply = replies[Math.min(index.getAndIncrement(), replies.length - 1)];
            exchange.getResponseHeaders().set("Kelvin-Plan-Hash", reply.planHash());
            exchange.getResponseHeaders().set("Kelvin-Leader", leaderUrl);
            exchange.sendResponseHeaders(reply.status(), reply.declaredLength());
            exchange.getResponseBody().write(reply.body());
            exchange.getResponseBody().flush();
          }
        });
  }

  static KelvinClient createClient(String... endpoints) {
    return new KelvinClient(new ConnectionOptions(List.of(endpoints), "token"));
  }

  /** Returns a client that repeats no request because the machine is slow. */
  static KelvinClient createClientWithLongTimeout(String... endpoints) {
    var options = new ConnectionOptions(List.of(endpoints), "token");
    return new KelvinClient(new Coordinators(options, LONG_ATTEMPT_TIMEOUT_MILLIS, () -> false));
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
