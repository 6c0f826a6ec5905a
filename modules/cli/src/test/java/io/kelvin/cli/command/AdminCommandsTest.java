package io.kelvin.cli.command;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.kelvin.cli.console.Arguments;
import io.kelvin.client.ConnectionOptions;
import io.kelvin.client.KelvinClient;
import io.kelvin.cluster.CoordinatorDiscovery;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdminCommandsTest {
  private static final int REQUESTS_UNTIL_LIVE = 4;

  private final AtomicInteger requestCount = new AtomicInteger();
  private volatile int firstMemberRequestNumber = 1;

  @Test
  void repeatedSetCoordinatorsWaitsForAStartingMemberButNotForADeadOne() throws IOException {
    setCoordinators("old=127.0.0.1:1", "new=127.0.0.1:2");
    assertEquals(REQUESTS_UNTIL_LIVE, requestCount.get());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void additionOfACoordinatorWaitsForDiscovery(boolean isRepeated) throws IOException {
    firstMemberRequestNumber = isRepeated ? 1 : 2;
    long startNanos = System.nanoTime();
    setCoordinators("new=127.0.0.1:2");
    assertTrue((System.nanoTime() - startNanos) / 1e6 >= CoordinatorDiscovery.MAX_DELAY_MILLIS);
  }

  private void setCoordinators(String... operands) throws IOException {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    HttpServer server = HttpServer.create(address, 0, "/", this::sendStatus);
    server.start();
    try {
      String endpoint = "http://127.0.0.1:" + server.getAddress().getPort();
      AdminCommands.setCoordinators(
          new KelvinClient(new ConnectionOptions(List.of(endpoint), "token")),
          Arguments.parse(List.of(), List.of(operands)));
    } finally {
      server.stop(0);
    }
  }

  @Test
  void backupDoesNotReplaceADanglingSymbolicLink(@TempDir Path directory) throws IOException {
    Path link = Files.createSymbolicLink(directory.resolve("link"), Path.of("absent"));
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    HttpServer server = HttpServer.create(address, 0, "/", this::sendStatus);
    server.start();
    try {
      String endpoint = "http://127.0.0.1:" + server.getAddress().getPort();
      var client = new KelvinClient(new ConnectionOptions(List.of(endpoint), "token"));
      Arguments arguments = Arguments.parse(List.of(), List.of(link.toString()));
      assertThrows(KelvinException.class, () -> AdminCommands.writeBackup(client, arguments));
    } finally {
      server.stop(0);
    }
    assertTrue(Files.isSymbolicLink(link));
  }

  private void sendStatus(HttpExchange exchange) throws IOException {
    String state = requestCount.incrementAndGet() < REQUESTS_UNTIL_LIVE ? "starting" : "live";
    List<?> nodes =
        List.of(Map.of("id", "old", "state", "dead"), Map.of("id", "new", "state", state));
    byte[] body =
        Json.writeBytes(
            Map.of(
                "nodes", nodes.subList(0, requestCount.get() < firstMemberRequestNumber ? 1 : 2)));
    try (exchange) {
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
