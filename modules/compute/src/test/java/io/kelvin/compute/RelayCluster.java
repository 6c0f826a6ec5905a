package io.kelvin.compute;

import io.kelvin.cluster.DataUrls;
import io.kelvin.cluster.NodeConfig;
import io.kelvin.cluster.NodeRuntime;
import io.kelvin.storage.StorageNode;
import io.kelvin.transport.IoThreads;
import io.kelvin.transport.NettyTransport;
import io.kelvin.transport.Secret;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Real compute and storage nodes on loopback, with a bare transport in place of the leader. */
final class RelayCluster implements AutoCloseable {
  private static final String SECRET = "the secret of the test cluster";

  final DataUrls urls = new DataUrls(new Secret(SECRET));
  final NettyTransport leader;
  final NodeRuntime compute;
  private final Path directory;
  private final IoThreads threads = new IoThreads(1, 1 << 20);
  private final List<NodeRuntime> nodes = new ArrayList<>();
  private final HttpClient client =
      HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();

  RelayCluster(Path directory) throws IOException {
    this.directory = directory;
    Files.writeString(directory.resolve("secret"), SECRET);
    leader = createTransport();
    compute = ComputeNode.start(createConfig("compute", Long.MAX_VALUE));
    nodes.add(compute);
  }

  NettyTransport createTransport() {
    return new NettyTransport(threads, NettyTransport.Options.forLoopback(new Secret(SECRET)));
  }

  NodeRuntime startStorageNode(long maxStoredBytes) {
    nodes.add(StorageNode.start(createConfig("storage", maxStoredBytes)));
    return nodes.getLast();
  }

  HttpResponse<byte[]> send(String method, String url, byte[] body) throws Exception {
    return client.send(
        HttpRequest.newBuilder(URI.create(url))
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body))
            .build(),
        HttpResponse.BodyHandlers.ofByteArray());
  }

  static List<Path> listFiles(NodeRuntime node, String subdirectory) throws IOException {
    try (Stream<Path> paths = Files.walk(node.getConfig().dataDirectory().resolve(subdirectory))) {
      return paths.filter(Files::isRegularFile).toList();
    }
  }

  @Override
  public void close() {
    client.shutdownNow();
    nodes.forEach(NodeRuntime::close);
    threads.close();
  }

  private NodeConfig createConfig(String role, long maxStoredBytes) {
    String nodeId = role + "-" + nodes.size();
    return NodeConfig.parse(
        Map.of(
            "secret_file",
            "secret",
            "coordinator.leader.address",
            leader.getAddress(),
            "coordinator.leader.http_port",
            "1",
            "max_stored_bytes",
            Long.toString(maxStoredBytes),
            "min_free_disk_bytes",
            "0",
            "node.id",
            nodeId,
            "node.role",
            role,
            "node.data_directory",
            nodeId,
            "node.memory",
            "16MiB",
            "node.core_count",
            "2"),
        directory);
  }
}
