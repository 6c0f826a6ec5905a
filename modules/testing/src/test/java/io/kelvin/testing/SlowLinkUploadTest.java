package io.kelvin.testing;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.cluster.LeaderClient;
import io.kelvin.compute.TileUploader;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.fakes.FakeLoop;
import io.kelvin.fakes.FakeNetwork;
import io.kelvin.format.TileEncoder;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.CommitUploadRequest;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.PlaceTileRequest;
import io.kelvin.protocol.proto.PlaceTileResponse;
import io.kelvin.protocol.proto.TileAcknowledgement;
import io.kelvin.protocol.proto.TileUpload;
import io.kelvin.storage.BlobContext;
import io.kelvin.storage.BlobService;
import io.kelvin.synthetic.SyntheticDataset;
import io.kelvin.transport.Payload;
import io.kelvin.transport.PayloadSource;
import io.kelvin.transport.Transport;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Concurrent uploads through one compute node while a storage node is slow, in virtual time. */
class SlowLinkUploadTest {
  private static final String SLOW_NODE = "slow:1";
  private static final int UPLOAD_COUNT = 12;
  private static final byte[] TILE =
      TileEncoder.encode(SyntheticDataset.ofSwaths(1, 1024, 1).generateTile(0)).bytes();

  private final FakeLoop loop = new FakeLoop();
  private final FakeNetwork network = new FakeNetwork(loop);
  private final List<NodeInfo> candidates = new ArrayList<>();
  private final Set<String> replicaNodeIds = new HashSet<>();
  private long placementCount;
  private long linkIdleMillis = Long.MIN_VALUE;

  @Test
  void uploadsMoveFromASlowLinkToAnotherNode() {
    limitLink(1_600);
    runUploads(SLOW_NODE, "fast:1", "fast:2");
    assertEquals(Set.of("fast:1", "fast:2"), replicaNodeIds);
    long expectedIdleMillis = linkIdleMillis;
    loop.runFor(60_000);
    assertEquals(expectedIdleMillis, linkIdleMillis, "pieces of aborted writes were sent");
  }

  @Test
  void uploadsWaitForASlowLinkIfThereIsNoOtherNode() {
    limitLink(1_600);
    runUploads(SLOW_NODE, "fast:1");
    assertEquals(UPLOAD_COUNT, placementCount);
  }

  @Test
  void uploadsSendOverEightPiecesPerRoundTrip() {
    network.requestDelayMillis = call -> isSlowPiece(call) ? 1_000 : 1;
    long elapsedMillis = runUploads(SLOW_NODE, "fast:1");
    long piecesPerSecond = 1_000L * UPLOAD_COUNT * (TILE.length >> 20) / elapsedMillis;
    KnownBugs.expectFailure("K469", piecesPerSecond <= 8, piecesPerSecond + " pieces per second");
  }

  private static boolean isSlowPiece(FakeNetwork.Call call) {
    return call.to().equals(SLOW_NODE) && call.method().equals(BlobMethods.PUT_BLOB);
  }

  private void limitLink(long pieceMillis) {
    network.requestDelayMillis =
        call -> {
          if (!isSlowPiece(call)) {
            return 1;
          }
          linkIdleMillis = Math.max(linkIdleMillis, loop.getMillis()) + pieceMillis;
          return linkIdleMillis - loop.getMillis();
        };
  }

  /** Returns the milliseconds until every upload is acknowledged. */
  private long runUploads(String... storageAddresses) {
    Transport leader = network.connect("leader:1", loop);
    leader.register(LeaderMethods.PLACE_TILE, loop, this::placeTile);
    leader.register(LeaderMethods.COMMIT_UPLOAD, loop, this::commitUpload);
    for (String address : storageAddresses) {
      BlobContext context = createContext(address);
      BlobService _ = new BlobService(context);
      candidates.add(NodeInfo.newBuilder().setNodeId(address).setAddress(address).build());
    }
    TileUploader uploader = new TileUploader(createContext("compute:1"), 1L << 30);
    List<CompletableFuture<TileAcknowledgement>> uploads = new ArrayList<>();
    for (int index = 0; index < UPLOAD_COUNT; index++) {
      uploads.add(uploader.upload(TileUpload.getDefaultInstance(), TILE.length, createBody()));
    }
    long elapsedMillis =
        loop.runUntil(() -> uploads.stream().allMatch(CompletableFuture::isDone), 900_000);
    uploads.forEach(CompletableFuture::join);
    return elapsedMillis;
  }

  private static PayloadSource createBody() {
    ByteBuffer bytes = ByteBuffer.wrap(TILE);
    return () -> {
      Payload remainder = Payload.wrap(bytes.slice());
      bytes.position(bytes.limit());
      return CompletableFuture.completedFuture(remainder);
    };
  }

  private BlobContext createContext(String address) {
    Transport transport = network.connect(address, loop);
    return new BlobContext(
        new MemoryBlobStore(Long.MAX_VALUE),
        transport,
        new LeaderClient(transport, loop, List.of("leader:1")),
        loop,
        BlobCopy.newBuilder().setNodeId(address).build(),
        loop,
        loop);
  }

  private CompletableFuture<PlaceTileResponse> placeTile(PlaceTileRequest request) {
    List<NodeInfo> targets =
        candidates.stream()
            .filter(node -> !request.getExcludedNodeIdsList().contains(node.getNodeId()))
            .limit(2)
            .toList();
    if (targets.size() < 2) {
      throw new KelvinException(ErrorCode.UNAVAILABLE, "fewer than 2 candidates remain");
    }
    return CompletableFuture.completedFuture(
        PlaceTileResponse.newBuilder().setBlobId(++placementCount).addAllTargets(targets).build());
  }

  private CompletableFuture<TileAcknowledgement> commitUpload(CommitUploadRequest request) {
    request.getCopiesList().forEach(copy -> replicaNodeIds.add(copy.getNodeId()));
    return CompletableFuture.completedFuture(TileAcknowledgement.getDefaultInstance());
  }
}
