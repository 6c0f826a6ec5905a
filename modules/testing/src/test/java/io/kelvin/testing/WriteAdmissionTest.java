package io.kelvin.testing;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.cluster.LeaderClient;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.fakes.FakeLoop;
import io.kelvin.fakes.FakeNetwork;
import io.kelvin.protocol.BlobMessages;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.BlobWriter;
import io.kelvin.protocol.proto.AdmitBlobRequest;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.storage.BlobContext;
import io.kelvin.storage.BlobService;
import io.kelvin.transport.Transport;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Many writers and one storage node with a slow disk, in virtual time. */
class WriteAdmissionTest {
  private static final String ADDRESS = "storage:1";
  private static final long TIMEOUT_MILLIS = 20_000;
  private static final ByteBuffer TILE = ByteBuffer.allocate(4 << 20);

  private final FakeLoop loop = new FakeLoop();
  private final FakeNetwork network = new FakeNetwork(loop);
  private final Transport sender = network.connect("compute:1", loop);
  private long operationMillis = 250;
  private long diskIdleMillis = Long.MIN_VALUE;

  @BeforeEach
  void startStorageNode() {
    Transport transport = network.connect(ADDRESS, loop);
    BlobService _ =
        new BlobService(
            new BlobContext(
                new MemoryBlobStore(Long.MAX_VALUE),
                transport,
                new LeaderClient(transport, loop, List.of("leader:1")),
                loop,
                BlobCopy.newBuilder().setNodeId("storage").build(),
                this::scheduleDiskOperation,
                loop));
  }

  @Test
  void writersWaitForLongerThanTheTimeoutOfAPiece() {
    List<CompletableFuture<BlobCopy>> writes = startWrites(1, 40);
    loop.runUntil(() -> writes.stream().allMatch(CompletableFuture::isDone), 120_000);
    assertFalse(writes.stream().anyMatch(CompletableFuture::isCompletedExceptionally));
  }

  @Test
  void waitingWritersFailIfTheDiskHangs() {
    operationMillis = 3_600_000;
    List<CompletableFuture<BlobCopy>> writes = startWrites(1, 40);
    loop.runFor(TIMEOUT_MILLIS + 1_000);
    for (CompletableFuture<BlobCopy> write : writes) {
      assertEquals(ErrorCode.TIMEOUT, KelvinException.from(write.exceptionNow()).getCode());
    }
  }

  @Test
  void admissionsOfDeadSendersExpire() {
    for (int blobId = 1; blobId <= 8; blobId++) {
      AdmitBlobRequest request =
          AdmitBlobRequest.newBuilder()
              .setBlob(BlobMessages.createTileId(blobId))
              .setTotalLength(TILE.remaining())
              .build();
      CompletableFuture<?> _ = sender.call(ADDRESS, BlobMethods.ADMIT_BLOB, request, 1_000);
    }
    CompletableFuture<BlobCopy> write = startWrites(9, 1).getFirst();
    assertTrue(loop.runUntil(write::isDone, 7_000) > 4_000);
    assertEquals("storage", write.resultNow().getNodeId());
  }

  private List<CompletableFuture<BlobCopy>> startWrites(int firstBlobId, int count) {
    return IntStream.range(firstBlobId, firstBlobId + count)
        .mapToObj(BlobMessages::createTileId)
        .map(blob -> BlobWriter.write(sender, ADDRESS, blob, TILE, TIMEOUT_MILLIS))
        .toList();
  }

  private void scheduleDiskOperation(Runnable operation) {
    diskIdleMillis = Math.max(diskIdleMillis, loop.getMillis()) + operationMillis;
    loop.schedule(diskIdleMillis - loop.getMillis(), operation);
  }
}
