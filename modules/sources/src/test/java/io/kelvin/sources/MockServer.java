package io.kelvin.sources;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** An HTTP server on loopback that answers each path with a function of the request. */
final class MockServer implements AutoCloseable {
  static final class Reply {
    private final int status;
    private final Map<String, String> headers;
    private final byte[] body;

    Reply(int status, Map<String, String> headers, byte[] body) {
      this.status = status;
      this.headers = headers;
      this.body = body;
    }

    /** Single quotes in {@code text} stand for double ones. */
    static Reply ofText(String text) {
      return new Reply(200, Map.of(), text.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    }

    static Reply ofStatus(int status, Map<String, String> headers) {
      return new Reply(status, headers, new byte[1]);
    }
  }

  private final HttpServer server;
  private final Map<String, Function<HttpExchange, Reply>> routes = new ConcurrentHashMap<>();

  MockServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::sendReply);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  void setRoute(String path, Function<HttpExchange, Reply> route) {
    routes.put(path, route);
  }

  void setText(String path, String text) {
    setRoute(path, _ -> Reply.ofText(text));
  }

  private void sendReply(HttpExchange exchange) throws IOException {
    try (exchange) {
      Reply reply =
          routes
              .getOrDefault(exchange.getRequestURI().getPath(), _ -> Reply.ofStatus(404, Map.of()))
              .apply(exchange);
      reply.headers.forEach(exchange.getResponseHeaders()::set);
      if (exchange.getRequestMethod().equals("HEAD")) {
        exchange.getResponseHeaders().set("Content-Length", String.valueOf(reply.body.length));
        exchange.sendResponseHeaders(reply.status, -1);
      } else {
        exchange.sendResponseHeaders(reply.status, reply.body.length);
        exchange.getResponseBody().write(reply.body);
      }
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
