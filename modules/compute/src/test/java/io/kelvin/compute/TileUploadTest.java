package io.kelvin.compute;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.cluster.DataUrls;
import io.kelvin.cluster.NodeRuntime;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.format.TileEncoder;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.CommitUploadRequest;
import io.kelvin.protocol.proto.CompareTilesRequest;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.PlaceTileRequest;
import io.kelvin.protocol.proto.PlaceTileResponse;
import io.kelvin.protocol.proto.RenewUploadRequest;
import io.kelvin.protocol.proto.TileAcknowledgement;
import io.kelvin.storage.BlobKey;
import io.kelvin.storage.RemoteBlob;
import io.kelvin.synthetic.SyntheticDataset;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.NettyTransport;
import io.kelvin.transport.Payload;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TileUploadTest {
  private static final long TOKEN_ID = -7;
  private static final int TILE_SIZE = 1024;
  private static final byte[] TILE =
      TileEncoder.encode(SyntheticDataset.ofSwaths(1, TILE_SIZE, 1).generateTile(0)).bytes();
  private static final String PARAMETERS =
      "&tile_id=a%20b.nc&base_version=4&request_id=r&content_hash=ab";

  private final List<NodeInfo> candidates = new CopyOnWriteArrayList<>();
  private final List<CommitUploadRequest> commits = new CopyOnWriteArrayList<>();
  private volatile ErrorCode placementError;
  private volatile int replicaCount = 2;
  private volatile int fencedCommitCount;
  private final Queue<List<CompareTilesRequest>> requiredComparisons =
      new ConcurrentLinkedQueue<>();
  private long lastBlobId;
  private volatile long maxUncommittedCount;
  private final Set<String> unfinishedTileIds = new HashSet<>();
  private volatile long maxUnfinishedCount;
  private volatile int awaitedUnfinishedCount;
  private final BlockingQueue<RenewUploadRequest> renewals = new LinkedBlockingQueue<>();
  private RelayCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new RelayCluster(directory);
    EventLoop loop = cluster.compute.createEventLoop("leader");
    cluster.leader.register(LeaderMethods.PLACE_TILE, loop, this::placeTile);
    cluster.leader.register(LeaderMethods.COMMIT_UPLOAD, loop, this::commitUpload);
    cluster.leader.register(
        LeaderMethods.RENEW_UPLOAD,
        loop,
        request -> {
          renewals.add(request);
          return CompletableFuture.completedFuture(Empty.getDefaultInstance());
        });
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void storesTwoCopiesAndStartsAgainAfterAFencedCommit() throws Exception {
    List<NodeRuntime> nodes = List.of(addNode(Long.MAX_VALUE), addNode(Long.MAX_VALUE));
    fencedCommitCount = 1;
    Map<String, Object> reply = upload(TILE, 200);
    assertEquals("a b.nc", reply.get("tile_id"));
    assertEquals(2, commits.size());
    assertEquals((long) TILE_SIZE * TILE_SIZE, commits.getLast().getReadingCount());
    assertEquals("swath", commits.getLast().getUpload().getDataset());
    assertCommittedOn(nodes);
  }

  @Test
  void replacesTargetsThatAreFullOrStalled() throws Exception {
    addNode(1000);
    NettyTransport stalled = cluster.createTransport();
    stalled.register(BlobMethods.ADMIT_BLOB, _ -> new CompletableFuture<>());
    stalled.register(BlobMethods.PUT_BLOB, _ -> new CompletableFuture<>());
    candidates.add(
        NodeInfo.newBuilder().setNodeId("stalled").setAddress(stalled.getAddress()).build());
    List<NodeRuntime> nodes = List.of(addNode(Long.MAX_VALUE), addNode(Long.MAX_VALUE));
    upload(TILE, 200);
    assertCommittedOn(nodes);
  }

  @Test
  void replacesTheFailedTargetOfTheOnlyOtherRack() throws Exception {
    replicaCount = 3;
    List<NodeRuntime> nodes = new ArrayList<>();
    nodes.add(addNodeToRack("a", Long.MAX_VALUE));
    nodes.add(addNodeToRack("a", Long.MAX_VALUE));
    addNodeToRack("b", 1000);
    nodes.add(addNodeToRack("b", Long.MAX_VALUE));
    upload(TILE, 200);
    assertEquals(1, commits.size());
    assertCommittedOn(nodes);
  }

  @Test
  void commitsInOneRackIfEveryWriteToTheOtherFails() throws Exception {
    replicaCount = 3;
    List<NodeRuntime> nodes =
        List.of(addNodeToRack("a", Long.MAX_VALUE), addNodeToRack("a", Long.MAX_VALUE));
    for (int index = 0; index < 6; index++) {
      addNodeToRack("b", 1000);
    }
    upload(TILE, 200);
    assertCommittedOn(nodes);
  }

  @Test
  void runsNoMoreUploadsThanTheLeaderAllows() throws Exception {
    addNode(Long.MAX_VALUE);
    addNode(Long.MAX_VALUE);
    cluster.maxRunningUploadCount = 1;
    try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Map<String, Object>> reply :
          clients.invokeAll(
              Collections.<Callable<Map<String, Object>>>nCopies(6, () -> upload(TILE, 200)))) {
        assertEquals("a b.nc", reply.get().get("tile_id"));
      }
    }
    assertEquals(6, commits.size());
    assertEquals(1, maxUncommittedCount);
  }

  @Test
  void neverCommitsOneCopy() throws Exception {
    addNode(1000);
    addNode(Long.MAX_VALUE);
    assertTrue(upload(TILE, 507).toString().contains("is full"));
    assertEquals(List.of(), commits);
  }

  @Test
  void storesNothingOfAnInvalidTile() throws Exception {
    NodeRuntime node = addNode(Long.MAX_VALUE);
    addNode(Long.MAX_VALUE);
    byte[] damaged = TILE.clone();
    damaged[damaged.length - 1] ^= 1;
    for (byte[] body :
        List.of(damaged, Arrays.copyOf(TILE, TILE.length - 1), new byte[100_000], new byte[0])) {
      assertTrue(upload(body, 400).toString().contains("invalid_input"));
    }
    assertEquals(List.of(), commits);
    assertEquals(List.of(), RelayCluster.listFiles(node, "tiles"));
    assertEquals(List.of(), RelayCluster.listFiles(cluster.compute, "drafts"));
  }

  @Test
  void reportsAConflictAndAMissingTicket() throws Exception {
    placementError = ErrorCode.CONFLICT;
    upload(TILE, 409);
    String url = cluster.compute.getInfo().getHttpUrl() + "/v1/datasets/swath/tiles?" + PARAMETERS;
    assertEquals(401, cluster.send("PUT", url, TILE).statusCode());
  }

  @Test
  void comparesUntilTheLeaderDecidesAndTriesAFailedReplicaLast() throws Exception {
    String address = addNode(Long.MAX_VALUE).getInfo().getAddress();
    addNode(Long.MAX_VALUE);
    AtomicInteger failedReadCount = new AtomicInteger();
    NettyTransport failing = cluster.createTransport();
    failing.register(
        BlobMethods.READ_BLOBS,
        _ -> {
          failedReadCount.incrementAndGet();
          throw new KelvinException(ErrorCode.TIMEOUT, "the read timed out");
        });
    List<String> addresses = List.of(failing.getAddress(), address);
    CompareTilesRequest intact = createComparison(List.of(address));
    CompareTilesRequest degraded = createComparison(addresses);
    requiredComparisons.addAll(List.of(List.of(intact), List.of(degraded, degraded)));
    upload(TILE, 200);
    assertEquals(
        List.of(1f, 1f, 1f),
        commits.getLast().getComparisonsList().stream()
            .map(comparison -> comparison.getFirst().getPartnerShare())
            .toList());
    assertEquals(1, failedReadCount.get());
  }

  @Test
  void ticketExpiresByTheLeadersClock() throws Exception {
    addNode(Long.MAX_VALUE);
    addNode(Long.MAX_VALUE);
    long nowMillis = cluster.leaderEpochMillis;
    cluster.leaderEpochMillis = nowMillis - 2 * DataUrls.LIFETIME_MILLIS;
    String url = createUrl();
    upload(TILE, 200);
    assertEquals(TOKEN_ID, commits.getLast().getUpload().getTokenId());
    cluster.leaderEpochMillis = nowMillis;
    int status;
    do {
      status = cluster.send("PUT", url, TILE).statusCode();
    } while (status == 200); // The node keeps the leader's answer for a second.
    assertEquals(401, status);
  }

  @Test
  void refusesAnIndexThatCanNeverFit() throws Exception {
    assertTrue(upload(createHeader(5 << 20), 503).toString().contains("node.memory"));
    assertTrue(
        upload(Arrays.copyOf(createHeader(1 << 20), 100), 400).toString().contains("truncated"));
  }

  @Test
  void largeIndexHoldsTheBudgetUntilItsSilentClientIsDropped() throws Exception {
    addNode(Long.MAX_VALUE);
    addNode(Long.MAX_VALUE);
    byte[] body = createHeader(2 << 20);
    try (Socket silent = RelayCluster.startRequest("PUT", createUrl(), body.length)) {
      silent.getOutputStream().write(body, 0, 100);
      while (RelayCluster.listFiles(cluster.compute, "drafts").isEmpty()) {
        Thread.sleep(10);
      }
      upload(TILE, 200);
      assertEquals(503, RelayCluster.readStatus(silent));
    }
  }

  @Test
  void comparisonsLeaveRoomForOtherUploads() throws Exception {
    addNode(Long.MAX_VALUE);
    String address = addNode(Long.MAX_VALUE).getInfo().getAddress();
    CompareTilesRequest comparison = createComparison(List.of(address));
    int slotCount = 4; // The node's 2 MiB for uploads, at 512 KiB each.
    requiredComparisons.addAll(Collections.nCopies(slotCount, List.of(comparison, comparison)));
    awaitedUnfinishedCount = slotCount + 1;
    try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<HttpResponse<byte[]>>> replies = new ArrayList<>();
      for (int index = 0; index <= slotCount; index++) {
        String url = createUrl().replace("a%20b.nc", "tile-" + index);
        replies.add(clients.submit(() -> cluster.send("PUT", url, TILE)));
      }
      for (Future<HttpResponse<byte[]>> reply : replies) {
        assertEquals(200, reply.get().statusCode());
      }
    }
    assertEquals(slotCount + 1, maxUnfinishedCount);
  }

  @Test
  void undecidedUploadStatesItsReasonAndEndsWithItsConnection() throws Exception {
    addNode(Long.MAX_VALUE);
    addNode(Long.MAX_VALUE);
    awaitedUnfinishedCount = Integer.MAX_VALUE;
    String url = createUrl();
    try (Socket client = RelayCluster.startRequest("PUT", url, TILE.length)) {
      client.getOutputStream().write(TILE);
      assertFalse(renewals.take().getIsAbandoned());
      Map<String, Object> status = Json.parseObject(cluster.send("GET", url, new byte[0]).body());
      assertTrue(Json.getString(status, "wait_reason").contains("earlier"), status.toString());
      String otherUrl = url.replace("request_id=r", "request_id=other");
      assertEquals(404, cluster.send("GET", otherUrl, new byte[0]).statusCode());
    }
    RenewUploadRequest renewal;
    do {
      renewal = renewals.take();
    } while (!renewal.getIsAbandoned());
    assertEquals(commits.getLast().getBlobId(), renewal.getBlobId());
    assertEquals(404, cluster.send("GET", url, new byte[0]).statusCode());
  }

  /** Returns a tile's header that declares an index of {@code indexLength} bytes, and zeros. */
  private static byte[] createHeader(int indexLength) {
    ByteBuffer bytes = ByteBuffer.allocate(indexLength).order(ByteOrder.LITTLE_ENDIAN);
    return bytes.put(TILE, 0, 8).putInt(indexLength).array();
  }

  /** Stores a tile, and returns the request that compares it with itself. */
  private CompareTilesRequest createComparison(List<String> replicaAddresses) throws Exception {
    upload(TILE, 200);
    CompareTilesRequest.Tile tile =
        CompareTilesRequest.Tile.newBuilder()
            .setBlobId(commits.getLast().getBlobId())
            .setIndexLength(commits.getLast().getIndexLength())
            .addAllReplicaAddresses(replicaAddresses)
            .build();
    return CompareTilesRequest.newBuilder().setFirst(tile).setSecond(tile).build();
  }

  private String createUrl() {
    return cluster.urls.createUploadUrl(
            cluster.compute.getInfo().getHttpUrl(), "swath", TOKEN_ID, cluster.leaderEpochMillis)
        + PARAMETERS;
  }

  private NodeRuntime addNode(long maxStoredBytes) {
    NodeRuntime node = cluster.startStorageNode(maxStoredBytes);
    candidates.add(node.getInfo());
    return node;
  }

  private Map<String, Object> upload(byte[] body, int expectedStatus) throws Exception {
    HttpResponse<byte[]> response = cluster.send("PUT", createUrl(), body);
    Map<String, Object> reply = Json.parseObject(response.body());
    assertEquals(expectedStatus, response.statusCode(), reply.toString());
    return reply;
  }

  private void assertCommittedOn(List<NodeRuntime> nodes) {
    CommitUploadRequest commit = commits.getLast();
    assertEquals(
        nodes.stream().map(node -> node.getInfo().getIncarnation()).toList(),
        commit.getCopiesList().stream().map(BlobCopy::getIncarnation).toList());
    BlobKey key = new BlobKey(BlobKind.BLOB_KIND_TILE, commit.getBlobId(), 0);
    for (NodeRuntime node : nodes) {
      RemoteBlob copy = new RemoteBlob(cluster.leader, node.getInfo().getAddress(), key);
      try (Payload bytes = copy.read(0, TILE.length, 60_000).join()) {
        assertEquals(ByteBuffer.wrap(TILE), bytes.getBuffer());
      }
    }
  }

  /** Adds a storage node on a host of its own. */
  private NodeRuntime addNodeToRack(String rack, long maxStoredBytes) {
    NodeRuntime node = addNode(maxStoredBytes);
    NodeInfo info = candidates.removeLast();
    candidates.add(info.toBuilder().setHost(info.getNodeId()).setRack(rack).build());
    return node;
  }

  private CompletableFuture<PlaceTileResponse> placeTile(PlaceTileRequest request) {
    maxUncommittedCount = Math.max(maxUncommittedCount, lastBlobId + 1 - commits.size());
    unfinishedTileIds.add(request.getUpload().getTileId());
    maxUnfinishedCount = Math.max(maxUnfinishedCount, unfinishedTileIds.size());
    List<NodeInfo> targets =
        candidates.stream()
            .filter(node -> !request.getExcludedNodeIdsList().contains(node.getNodeId()))
            .limit(replicaCount)
            .toList();
    if (targets.size() < 2) {
      throw new KelvinException(
          placementError == null ? ErrorCode.UNAVAILABLE : placementError, "cannot place the tile");
    }
    return CompletableFuture.completedFuture(
        PlaceTileResponse.newBuilder().setBlobId(++lastBlobId).addAllTargets(targets).build());
  }

  private CompletableFuture<TileAcknowledgement> commitUpload(CommitUploadRequest request) {
    commits.add(request);
    if (commits.size() <= fencedCommitCount) {
      throw new KelvinException(ErrorCode.FENCED, "a copy names an old incarnation");
    }
    if (!requiredComparisons.isEmpty()) {
      return CompletableFuture.completedFuture(
          TileAcknowledgement.newBuilder()
              .addAllRequiredComparisons(requiredComparisons.remove())
              .build());
    }
    if (maxUnfinishedCount < awaitedUnfinishedCount) {
      return new CompletableFuture<TileAcknowledgement>()
          .completeOnTimeout(
              TileAcknowledgement.newBuilder()
                  .setAwaitedTileId("earlier")
                  .setHasLease(true)
                  .build(),
              20,
              TimeUnit.MILLISECONDS);
    }
    unfinishedTileIds.remove(request.getUpload().getTileId());
    return CompletableFuture.completedFuture(
        TileAcknowledgement.newBuilder().setTileId(request.getUpload().getTileId()).build());
  }
}
