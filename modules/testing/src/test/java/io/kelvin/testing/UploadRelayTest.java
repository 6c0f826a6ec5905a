package io.kelvin.testing;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.cluster.HeartbeatSender;
import io.kelvin.cluster.LeaderClient;
import io.kelvin.cluster.NodeLineage;
import io.kelvin.compute.TileUploader;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.fakes.FakeLoop;
import io.kelvin.fakes.FakeNetwork;
import io.kelvin.fakes.KnownBugs;
import io.kelvin.format.TileEncoder;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.protocol.proto.HeartbeatRequest;
import io.kelvin.protocol.proto.HeartbeatResponse;
import io.kelvin.protocol.proto.PlaceTileResponse;
import io.kelvin.protocol.proto.TileAcknowledgement;
import io.kelvin.protocol.proto.TileUpload;
import io.kelvin.storage.BlobContext;
import io.kelvin.storage.BlobService;
import io.kelvin.synthetic.SyntheticDataset;
import io.kelvin.transport.Payload;
import io.kelvin.transport.Transport;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A compute node's uploads to two storage nodes, with a scripted leader, in virtual time. */
class UploadRelayTest {
  private static final List<String> STORAGE_IDS = List.of("storage-a", "storage-b");
  private static final byte[] TILE =
      TileEncoder.encode(SyntheticDataset.ofSwaths(1, 1024, 1).generateTile(0)).bytes();

  private final FakeLoop loop = new FakeLoop();
  private final FakeNetwork network = new FakeNetwork(loop);
  private final List<Long> renewedBlobIds = new ArrayList<>();
  private TileUploader uploader;
  private long placementCount;
  private long linkIdleMillis;
  private boolean isStorageUnreachable;
  private boolean hasSpareNode;

  @BeforeEach
  void startNodes() {
    Transport leader = network.connect("leader:1", loop);
    leader.register(LeaderMethods.PLACE_TILE, loop, _ -> placeTile());
    leader.register(
        LeaderMethods.COMMIT_UPLOAD,
        loop,
        _ ->
            CompletableFuture.completedFuture(
                TileAcknowledgement.newBuilder().setVersion(1).build()));
    leader.register(
        LeaderMethods.RENEW_UPLOAD,
        loop,
        renewal -> {
          renewedBlobIds.add(renewal.getBlobId());
          return CompletableFuture.completedFuture(Empty.getDefaultInstance());
        });
    leader.register(
        LeaderMethods.HEARTBEAT,
        loop,
        _ ->
            CompletableFuture.completedFuture(
                HeartbeatResponse.newBuilder().setIsLive(true).setIntervalMillis(500).build()));
    STORAGE_IDS.forEach(nodeId -> new BlobService(createContext(nodeId)));
    uploader = new TileUploader(createContext("compute"), 64 << 20, () -> isStorageUnreachable);
  }

  @Test
  void uploadsOverASlowLinkAreWrittenOnceAndRenewed() {
    int uploadCount = uploadOverSlowLink(2_000);
    assertEquals(uploadCount, placementCount);
    assertEquals(uploadCount, renewedBlobIds.stream().distinct().count());
  }

  /** The leader has spare nodes, but each placement has one whose link is saturated. */
  @Test
  void uploadsAreWrittenOnceIfEverySpareNodeIsSlowToo() {
    hasSpareNode = true;
    int uploadCount = uploadOverSlowLink(800);
    KnownBugs.expectFailure(
        "K1226",
        placementCount > uploadCount,
        "%d uploads took %d placements".formatted(uploadCount, placementCount));
  }

  /** The relay's health check reports this state, and clients then send their uploads again. */
  @Test
  void relayStaysLiveWhileAnOverloadedLeaderAnswersLate() {
    HeartbeatSender heartbeats =
        new HeartbeatSender(
            createContext("relay").leader(),
            new NodeLineage(),
            loop,
            HeartbeatRequest::getDefaultInstance,
            _ -> {});
    heartbeats.start();
    loop.runUntil(heartbeats::isLive, 1_000);
    network.responseDelayMillis = _ -> 3_000;
    loop.runFor(10_000);
    KnownBugs.expectFailure(
        "K38", !heartbeats.isLive(), "replies after 3 s made the relay unhealthy");
  }

  @Test
  void nodeThatIsCutOffFromStorageGivesUpAfterOneAttempt() {
    isStorageUnreachable = true;
    network.requestDelayMillis = call -> call.to().startsWith("storage") ? 3_600_000 : 1;
    CompletableFuture<TileAcknowledgement> upload = startUpload();
    loop.runUntil(upload::isDone, 600_000);
    assertEquals(ErrorCode.UNAVAILABLE, KelvinException.from(upload.exceptionNow()).getCode());
    assertEquals(1, placementCount);
  }

  @Test
  void nodeThatReachesOneOfTwoStorageNodesGivesUpAfterOneAttempt() {
    network.requestDelayMillis = call -> call.to().startsWith("storage-a") ? 3_600_000 : 1;
    CompletableFuture<TileAcknowledgement> upload = startUpload();
    loop.runUntil(upload::isDone, 600_000);
    assertEquals(ErrorCode.UNAVAILABLE, KelvinException.from(upload.exceptionNow()).getCode());
    KnownBugs.expectFailure(
        "K1231", placementCount > 1, placementCount + " attempts held the upload");
  }

  @Test
  void outdatedVerdictOfTheProbeFailsNoUpload() {
    isStorageUnreachable = true;
    CompletableFuture<TileAcknowledgement> upload = startUpload();
    loop.runUntil(upload::isDone, 600_000);
    assertTrue(upload.resultNow().getVersion() > 0);
  }

  /** Returns the number of uploads, all of which must succeed. */
  private int uploadOverSlowLink(long pieceMillis) {
    network.requestDelayMillis =
        call -> {
          if (!call.method().equals(BlobMethods.PUT_BLOB) || !call.to().startsWith("storage-a")) {
            return 1;
          }
          linkIdleMillis = Math.max(linkIdleMillis, loop.getMillis()) + pieceMillis;
          return linkIdleMillis - loop.getMillis();
        };
    List<CompletableFuture<TileAcknowledgement>> uploads = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      uploads.add(startUpload());
    }
    loop.runUntil(() -> uploads.stream().allMatch(CompletableFuture::isDone), 600_000);
    uploads.forEach(upload -> assertEquals(1, upload.resultNow().getVersion()));
    return uploads.size();
  }

  private CompletableFuture<PlaceTileResponse> placeTile() {
    PlaceTileResponse.Builder placement =
        PlaceTileResponse.newBuilder()
            .setBlobId(++placementCount)
            .setHasLease(true)
            .setHasNoSpareNode(!hasSpareNode);
    STORAGE_IDS.forEach(id -> placement.addTargetsBuilder().setNodeId(id).setAddress(id + ":1"));
    return CompletableFuture.completedFuture(placement.build());
  }

  private CompletableFuture<TileAcknowledgement> startUpload() {
    Iterator<Payload> pieces =
        List.of(Payload.wrap(ByteBuffer.wrap(TILE)), Payload.EMPTY).iterator();
    return uploader.upload(
        TileUpload.getDefaultInstance(),
        TILE.length,
        () -> CompletableFuture.completedFuture(pieces.next()));
  }

  private BlobContext createContext(String nodeId) {
    Transport transport = network.connect(nodeId + ":1", loop);
    return new BlobContext(
        new MemoryBlobStore(Long.MAX_VALUE),
        transport,
        new LeaderClient(transport, loop, List.of("leader:1")),
        loop,
        BlobCopy.newBuilder().setNodeId(nodeId).build(),
        loop,
        loop);
  }
}
