package io.kelvin.cli.query;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.kelvin.cli.console.Terminal;
import io.kelvin.client.ConnectionOptions;
import io.kelvin.client.KelvinClient;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueryRunnerTest {
  private static final String QUERY =
      """
      {"dataset": "d", "bbox": [0, 0, 1, 1], "grid": {"resolution": 1},
       "aggregates": {"count": {"op": "count"}}}\
      """;

  private final AtomicBoolean isReleased = new AtomicBoolean();

  @ParameterizedTest
  @CsvSource({"UNAVAILABLE, false", "INTERNAL, true"})
  void resultIsKeptIfItsDownloadFailsInAnOutage(
      ErrorCode code, boolean expectsRelease, @TempDir Path directory) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    String url = "http://127.0.0.1:" + server.getAddress().getPort();
    server.createContext("/", exchange -> serveRequest(exchange, url, code));
    server.start();
    try {
      var client =
          new KelvinClient(new ConnectionOptions(List.of(url), "token", null, false, 2_000));
      var output = new PrintStream(OutputStream.nullOutputStream());
      var runner = new QueryRunner(client, new Terminal(output, output, false, false));
      var format = new OutputFormat(directory.resolve("result.zarr"), null);
      assertThrows(KelvinException.class, () -> runner.runQuery(QUERY, format));
      assertEquals(expectsRelease, isReleased.get());
    } finally {
      server.stop(0);
    }
  }

  /** The query has succeeded, and every request for its result fails with {@code code}. */
  private void serveRequest(HttpExchange exchange, String url, ErrorCode code) throws IOException {
    int status = 200;
    Map<String, Object> reply = Map.of("query_id", "q");
    if (exchange.getRequestMethod().equals("DELETE")) {
      isReleased.set(true);
    } else if (exchange.getRequestURI().getPath().endsWith("/slices")) {
      var slice = Map.of("slice", 0, "length", 1, "urls", List.of(url + "/pack"));
      reply =
          Map.of(
              "state", "succeeded", "plan_hash", "a", "slice_count", 1, "slices", List.of(slice));
    } else if (exchange.getRequestMethod().equals("GET")) {
      status = code.getHttpStatus();
      reply = Map.of("error", Map.of("code", code.getWireName(), "message", "scripted"));
    }
    try (exchange) {
      byte[] body = Json.writeBytes(reply);
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
