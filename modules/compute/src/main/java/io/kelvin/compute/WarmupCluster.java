package io.kelvin.compute;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.kelvin.cluster.ClusterConfig;
import io.kelvin.cluster.DataUrls;
import io.kelvin.cluster.NodeConfig;
import io.kelvin.cluster.NodeRuntime;
import io.kelvin.cluster.Setting;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.BlobMessages;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.DriverMethods;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.DeleteBlobsRequest;
import io.kelvin.protocol.proto.FinishQueryRequest;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.NodeRole;
import io.kelvin.protocol.proto.SliceResult;
import io.kelvin.protocol.proto.StartDriverRequest;
import io.kelvin.storage.BlobService;
import io.kelvin.transport.IoThreads;
import io.kelvin.transport.NettyTransport;
import io.kelvin.transport.Secret;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Storage and compute nodes within this process, with their own threads, loopback ports and random
 * secret. They share nothing with the real node but its compiled code. One thread may use it.
 */
final class WarmupCluster implements AutoCloseable {
  private static final String HOST = "127.0.0.1";
  private static final int STORAGE_NODE_COUNT = 2;
  private static final int COMPUTE_NODE_COUNT = 3;
  private static final long MEMORY_BUDGET_BYTES = 64 << 20;

  /** Less than the queries read and keep, so that the caches also evict. */
  private static final long CACHE_BYTES = 512 << 10;

  private static final int TIMEOUT_MILLIS = 10_000;
  private static final String SUCCESS_STATUS = "HTTP/1.1 200";

  private final Secret secret = new Secret(UUID.randomUUID().toString());
  private final IoThreads ioThreads = new IoThreads(1, 0);
  private final List<NodeRuntime> runtimes = new ArrayList<>();
  private final List<NodeInfo> computeNodes = new ArrayList<>();
  private final WarmupDataset dataset;
  private final NettyTransport transport;
  private final WarmupLeader leader;
  private int queryCount;

  WarmupCluster(WarmupDataset dataset) {
    this.dataset = dataset;
    try {
      transport = new NettyTransport(ioThreads, NettyTransport.Options.forLoopback(secret));
    } catch (RuntimeException failure) {
      ioThreads.close();
      throw failure;
    }
    leader = new WarmupLeader(transport);
  }

  /** The nodes write a few megabytes in {@code directory}, which must be empty. */
  void startNodes(Path directory) {
    List<NodeInfo> storageNodes = new ArrayList<>();
    while (storageNodes.size() < STORAGE_NODE_COUNT) {
      NodeRuntime runtime = createRuntime(NodeRole.NODE_ROLE_STORAGE, directory);
      BlobService blobs = BlobService.start(runtime);
      for (int blobId = 1; blobId <= dataset.getFileCount(); blobId++) {
        blobs.storePack(BlobMessages.createTileId(blobId), dataset.getBytes(blobId)).join();
      }
      storageNodes.add(runtime.getInfo());
    }
    while (computeNodes.size() < COMPUTE_NODE_COUNT) {
      NodeRuntime runtime = createRuntime(NodeRole.NODE_ROLE_COMPUTE, directory);
      ComputeNode.startServices(runtime, () -> false);
      computeNodes.add(runtime.getInfo());
    }
    leader.serveDataset(dataset, storageNodes, computeNodes);
  }

  /** Returns the request with which the driver finishes the query. */
  CompletableFuture<FinishQueryRequest> submitQuery(String queryJson) {
    long queryId = ++queryCount;
    NodeInfo driver = computeNodes.get(queryCount % computeNodes.size());
    StartDriverRequest request =
        StartDriverRequest.newBuilder()
            .setSpec(dataset.createSpec(queryId, queryJson))
            .setEpoch(1)
            .setIncarnation(driver.getIncarnation())
            .build();
    return transport
        .call(driver.getAddress(), DriverMethods.START_DRIVER, request, TIMEOUT_MILLIS)
        .thenCompose(_ -> leader.getFinish(queryId))
        .orTimeout(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Downloads and deletes the slice packs, and returns their bytes; throws the query's error. */
  long consumeResult(FinishQueryRequest finish) throws IOException {
    if (!finish.getErrorCode().isEmpty()) {
      throw new KelvinException(
          ErrorCode.INTERNAL, finish.getErrorCode() + ": " + finish.getErrorMessage());
    }
    long resultId = finish.getShape().getPlanHash();
    long byteCount = 0;
    for (NodeInfo node : computeNodes) {
      for (SliceResult slice : finish.getSlicesList()) {
        if (slice.getLength() > 0 && slice.getCopies(0).getNodeId().equals(node.getNodeId())) {
          downloadPack(node, resultId, slice);
          byteCount += slice.getLength();
        }
      }
      DeleteBlobsRequest deletion =
          DeleteBlobsRequest.newBuilder()
              .setIncarnation(node.getIncarnation())
              .setKind(BlobKind.BLOB_KIND_RESULT)
              .addIds(resultId)
              .build();
      transport.call(node.getAddress(), BlobMethods.DELETE_BLOBS, deletion, TIMEOUT_MILLIS).join();
    }
    return byteCount;
  }

  @Override
  public void close() {
    runtimes.reversed().forEach(NodeRuntime::close);
    transport.close();
    ioThreads.close();
  }

  private void downloadPack(NodeInfo node, long resultId, SliceResult slice) throws IOException {
    URI url =
        URI.create(
            new DataUrls(secret)
                .createDownloadUrl(
                    node.getHttpUrl(),
                    resultId,
                    slice.getSlice(),
                    slice.getLength(),
                    List.of(node.getAddress()),
                    0,
                    0));
    String request =
        "GET %s?%s HTTP/1.1\r\nHost: %s\r\nConnection: close\r\n\r\n"
            .formatted(url.getRawPath(), url.getRawQuery(), HOST);
    try (Socket socket = new Socket(Proxy.NO_PROXY)) {
      socket.connect(
          new InetSocketAddress(InetAddress.ofLiteral(HOST), url.getPort()), TIMEOUT_MILLIS);
      socket.setSoTimeout(TIMEOUT_MILLIS);
      socket.getOutputStream().write(request.getBytes(US_ASCII));
      InputStream response = socket.getInputStream();
      String status = new String(response.readNBytes(SUCCESS_STATUS.length()), US_ASCII);
      if (!status.equals(SUCCESS_STATUS)) {
        throw new IOException("the download of slice " + slice.getSlice() + " got " + status);
      }
      response.transferTo(OutputStream.nullOutputStream());
    }
  }

  private NodeRuntime createRuntime(NodeRole role, Path directory) {
    String nodeId = "warmup-" + runtimes.size();
    ClusterConfig cluster =
        new ClusterConfig(
            List.of(new ClusterConfig.Coordinator("warmup", transport.getAddress(), 0, "")),
            secret,
            /* adminTokenFile= */ null,
            /* tls= */ null,
            false,
            false,
            false,
            false,
            Map.of(Setting.MIN_FREE_DISK_BYTES, 0L));
    runtimes.add(
        new NodeRuntime(
            new NodeConfig(
                cluster,
                nodeId,
                role,
                directory.resolve(nodeId),
                HOST,
                /* rack= */ "",
                HOST,
                /* port= */ 0,
                /* httpPort= */ 0,
                MEMORY_BUDGET_BYTES,
                CACHE_BYTES,
                CACHE_BYTES,
                /* coreCount= */ 1,
                /* loopCoreNumber= */ 0,
                Duration.ZERO,
                /* isMissingMembersAllowed= */ false)));
    return runtimes.getLast();
  }
}
