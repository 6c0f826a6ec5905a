package io.kelvin.compute;

import io.kelvin.cluster.DataUrls;
import io.kelvin.cluster.NodeConfig;
import io.kelvin.cluster.NodeRuntime;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.format.TileIndex;
import io.kelvin.protocol.BlobMessages;
import io.kelvin.protocol.BlobWriter;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.CheckTicketResponse;
import io.kelvin.protocol.proto.CompareTilesRequest.Tile;
import io.kelvin.storage.StorageNode;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.IoThreads;
import io.kelvin.transport.NettyTransport;
import io.kelvin.transport.Secret;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Real compute and storage nodes on loopback, with a bare transport in place of the leader. */
final class RelayCluster implements AutoCloseable {
  private static final String SECRET = "the secret of the test cluster";

  final DataUrls urls = new DataUrls(new Secret(SECRET));
  final NettyTransport leader;
  final NodeRuntime compute;
  volatile long leaderEpochMillis = System.currentTimeMillis();
  volatile boolean isTokenRevoked;
  volatile int maxRunningUploadCount;
  private long lastBlobId;
  private final Path directory;
  private final IoThreads threads = new IoThreads(1, 1 << 20);
  private final List<NodeRuntime> nodes = new ArrayList<>();
  private final HttpClient client =
      HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();

  RelayCluster(Path directory) throws IOException {
    this.directory = directory;
    Files.writeString(directory.resolve("secret"), SECRET);
    leader = createTransport();
    leader.register(LeaderMethods.CHECK_TICKET, _ -> checkTicket());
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

  /** Stores a tile or a segment on {@code storageNode}, under a new blob id. */
  Tile storeFile(NodeRuntime storageNode, byte[] file) {
    String address = storageNode.getInfo().getAddress();
    BlobWriter.write(
            leader, address, BlobMessages.createTileId(++lastBlobId), ByteBuffer.wrap(file), 60_000)
        .join();
    return Tile.newBuilder()
        .setBlobId(lastBlobId)
        .setIndexLength(TileIndex.getIndexLength(ByteBuffer.wrap(file)))
        .addReplicaAddresses(address)
        .build();
  }

  HttpResponse<byte[]> send(String method, String url, byte[] body) throws Exception {
    return client.send(
        HttpRequest.newBuilder(URI.create(url))
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body))
            .build(),
        HttpResponse.BodyHandlers.ofByteArray());
  }

  /** Sends the head of a request on a connection whose receive buffer is small. */
  static Socket startRequest(String method, String url, int contentLength) throws IOException {
    URI uri = URI.create(url);
    Socket socket = new Socket();
    socket.setReceiveBufferSize(4096);
    socket.connect(new InetSocketAddress(uri.getHost(), uri.getPort()));
    String head =
        "%s %s?%s HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n"
            .formatted(method, uri.getRawPath(), uri.getRawQuery(), contentLength);
    socket.getOutputStream().write(head.getBytes(StandardCharsets.US_ASCII));
    return socket;
  }

  static int readStatus(Socket socket) throws IOException {
    byte[] start = socket.getInputStream().readNBytes("HTTP/1.1 200".length());
    return Integer.parseInt(new String(start, StandardCharsets.US_ASCII).split(" ", -1)[1]);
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

  private CompletableFuture<Envelope<CheckTicketResponse>> checkTicket() {
    if (isTokenRevoked) {
      throw new KelvinException(ErrorCode.UNAUTHENTICATED, "the token has been revoked");
    }
    return CompletableFuture.completedFuture(
        Envelope.of(
            CheckTicketResponse.newBuilder()
                .setEpochMillis(leaderEpochMillis)
                .setMaxRunningUploadCount(maxRunningUploadCount)
                .build()));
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
