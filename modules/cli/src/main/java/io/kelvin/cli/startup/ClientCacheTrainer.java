package io.kelvin.cli.startup;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.kelvin.cli.Main;
import io.kelvin.cli.launcher.ClusterDirectory;
import io.kelvin.cli.launcher.Installation;
import io.kelvin.client.FileTrees;
import io.kelvin.client.ZarrChecksum;
import io.kelvin.core.Json;
import io.kelvin.result.SlicePackWriter;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Records the AOT cache of the command line from one {@code kelvin query}.
 *
 * <p>The query runs in a child JVM against canned replies, so that the cache holds the classes of a
 * real run and no others, and needs no cluster.
 */
public final class ClientCacheTrainer {
  private static final long TIMEOUT_SECONDS = 120;
  private static final String STATUS =
      """
      {"query_id": "1", "snapshot_version": 1, "state": "succeeded", "progress": 1.0,
       "reason": null, "is_released": false, "strategy": "replicated", "cursor": "1:1",
       "stats": {"bytes_read": 123456789012345, "seconds": 0.12345678901234567, "phases": {"read": 1.5e-3}},
       "plan_hash": "1", "slice_count": 1, "slices": [{"slice": 0, "length": 1, "urls": ["PACK_URL"]}]}
      """;

  private ClientCacheTrainer() {}

  /** The arguments are the cache file, and then the options of the JVM that will use it. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path cache = Path.of(arguments[0]);
    Path directory = Files.createTempDirectory(cache.resolveSibling(""), "training-");
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext("/", ClientCacheTrainer::sendReply);
    server.start();
    try {
      new ClusterDirectory(directory).createStandIn(server.getAddress().getPort());
      Files.writeString(directory.resolve("query.json"), "{}");
      // A previous result, so that the run covers its replacement too.
      Files.write(
          Files.createDirectory(directory.resolve("out.zarr")).resolve("zarr.json"), createGroup());
      ZarrChecksum.writeChecksum(directory.resolve("out.zarr"));
      List<String> command = new ArrayList<>(List.of(Installation.getJavaCommand()));
      command.addAll(List.of(arguments).subList(1, arguments.length));
      command.add("-XX:AOTCacheOutput=client.aot");
      command.add(Main.class.getName());
      command.addAll(List.of("query --cluster . query.json --output out.zarr --json".split(" ")));
      var builder = new ProcessBuilder(command).directory(directory.toFile()).inheritIO();
      builder.environment().keySet().removeIf(name -> name.startsWith("KELVIN_"));
      Process process = builder.start();
      if (process.waitFor(TIMEOUT_SECONDS, TimeUnit.SECONDS) && process.exitValue() == 0) {
        Files.move(directory.resolve("client.aot"), cache, StandardCopyOption.ATOMIC_MOVE);
      }
      process.destroyForcibly();
    } finally {
      server.stop(0);
      FileTrees.deleteTree(directory);
    }
  }

  private static void sendReply(HttpExchange exchange) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().getPath();
      byte[] body;
      if (path.endsWith("/metadata") || path.equals("/pack")) {
        SlicePackWriter pack = new SlicePackWriter();
        pack.add(path.equals("/pack") ? "array/c/0/0" : "zarr.json", createGroup());
        body = pack.toByteArray();
      } else {
        String packUrl = "http://127.0.0.1:" + exchange.getLocalAddress().getPort() + "/pack?a=%2F";
        body = STATUS.replace("PACK_URL", packUrl).getBytes(StandardCharsets.UTF_8);
      }
      exchange.getResponseHeaders().set("Kelvin-Plan-Hash", "1");
      exchange.getResponseHeaders().set("Keep-Alive", "timeout=5");
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private static byte[] createGroup() {
    return Json.writeBytes(Map.of("consolidated_metadata", Map.of("metadata", Map.of())));
  }
}
