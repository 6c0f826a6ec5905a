package io.kelvin.storage;

import com.google.protobuf.MessageLite;
import io.kelvin.cluster.LeaderClient;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.transport.HostPort;
import io.kelvin.transport.IoThreads;
import io.kelvin.transport.Method;
import io.kelvin.transport.NettyTransport;
import io.kelvin.transport.Secret;
import io.kelvin.transport.ThreadEventLoop;
import io.kelvin.transport.TlsFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** A blob service on loopback that is its own leader, and records the tiles reported as lost. */
final class TestNode implements AutoCloseable {
  static final long INCARNATION = 77;
  static final long TIMEOUT_MILLIS = 20_000;

  final Path directory;
  final ThreadEventLoop loop = new ThreadEventLoop("test");
  final NettyTransport transport;
  final FileBlobStore store;
  final BlobService service;
  final BlockingQueue<Long> lostTileIds = new LinkedBlockingQueue<>();
  private final IoThreads threads = new IoThreads(1, 64 << 20);
  private final ExecutorService diskThreads = Executors.newFixedThreadPool(4);
  private final ExecutorService readThreads = Executors.newFixedThreadPool(DiskQueue.THREAD_COUNT);

  TestNode(Path directory) {
    this(directory, Long.MAX_VALUE, null);
  }

  TestNode(Path directory, long maxStoredBytes, TlsFiles tls) {
    this.directory = directory;
    Secret secret = new Secret("the secret of the test cluster");
    HostPort address = new HostPort("127.0.0.1", 0);
    transport =
        new NettyTransport(
            threads,
            new NettyTransport.Options(
                address, address.host(), secret, tls, false, 8 << 20, 8 << 20));
    transport.register(
        LeaderMethods.REPORT_LOST_TILES,
        loop,
        request -> {
          lostTileIds.addAll(request.getBlobIdsList());
          return CompletableFuture.completedFuture(Empty.getDefaultInstance());
        });
    store =
        new FileBlobStore(
            directory, new FileBlobStore.Limits(0, maxStoredBytes, 512), threads.getPayloadPool());
    store.measureStoredBytes();
    service =
        new BlobService(
            new BlobContext(
                store,
                transport,
                new LeaderClient(transport, loop, List.of(getAddress())),
                loop,
                BlobCopy.newBuilder().setNodeId("node").setIncarnation(INCARNATION).build(),
                diskThreads,
                diskThreads,
                new DiskQueue(store, loop, readThreads)));
  }

  static byte[] createBytes(int length, long seed) {
    byte[] bytes = new byte[length];
    new SplittableRandom(seed).nextBytes(bytes);
    return bytes;
  }

  static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  String getAddress() {
    return transport.getAddress();
  }

  <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      TestNode target, Method<Q, R> method, Q request) {
    return transport.call(target.getAddress(), method, request, TIMEOUT_MILLIS);
  }

  List<Path> listFiles(String subdirectory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory.resolve(subdirectory))) {
      return paths.filter(Files::isRegularFile).toList();
    }
  }

  @Override
  public void close() {
    transport.close();
    readThreads.close();
    diskThreads.close();
    loop.close();
    store.close();
    threads.close();
  }
}
