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
import io.kelvin.protocol.WriteFlowControl;
import io.kelvin.protocol.proto.AdmitBlobRequest;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.storage.BlobContext;
import io.kelvin.storage.BlobKey;
import io.kelvin.storage.BlobService;
import io.kelvin.storage.BlobStore;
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

  private final FakeLoop loop = new FakeLoop();
  private final FakeNetwork network = new FakeNetwork(loop);
  private final Transport sender = network.connect("compute:1", loop);
  private final MemoryBlobStore store = new MemoryBlobStore(Long.MAX_VALUE);
  private ByteBuffer tile = ByteBuffer.allocate(4 << 20);
  private WriteFlowControl flowControl;
  private long linkIdleMillis;
  private long operationMillis = 250;
  private long diskIdleMillis = Long.MIN_VALUE;

  @BeforeEach
  void startStorageNode() {
    Transport transport = network.connect(ADDRESS, loop);
    BlobService _ =
        new BlobService(
            new BlobContext(
                store,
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
              .setTotalLength(tile.remaining())
              .build();
      CompletableFuture<?> _ = sender.call(ADDRESS, BlobMethods.ADMIT_BLOB, request, 1_000);
    }
    CompletableFuture<BlobCopy> write = startWrites(9, 1).getFirst();
    assertTrue(loop.runUntil(write::isDone, 7_000) > 4_000);
    assertEquals("storage", write.resultNow().getNodeId());
  }

  @Test
  void writersWaitForASaturatedLink() {
    limitLink(500);
    assertEquals(0, countWriteTimeouts(1, 8));
    assertEquals(0, countWriteTimeouts(9, 24));
  }

  @Test
  void writersOfLargeTilesWaitForASaturatedLink() {
    limitLink(500);
    flowControl = new WriteFlowControl(sender, loop);
    tile = ByteBuffer.allocate(12 << 20);
    assertEquals(0, countWriteTimeouts(1, 2));
    assertEquals(0, countWriteTimeouts(3, 16));
  }

  /** The admitted tiles alone take the link for 40 s, twice the timeout of a piece. */
  @Test
  void writersWithFlowControlWaitForAVerySlowLink() {
    limitLink(1_250);
    flowControl = new WriteFlowControl(sender, loop);
    assertEquals(0, countWriteTimeouts(1, 20));
  }

  @Test
  void shortTileOvertakesLongOnesOnASaturatedLink() {
    limitLink(1_000);
    flowControl = new WriteFlowControl(sender, loop);
    tile = ByteBuffer.allocate(32 << 20);
    List<CompletableFuture<BlobCopy>> longWrites = startWrites(1, 3);
    loop.runFor(10_000);
    tile = ByteBuffer.allocate(4 << 20);
    assertEquals(0, countWriteTimeouts(4, 1));
    assertFalse(longWrites.stream().anyMatch(CompletableFuture::isDone));
  }

  @Test
  void writersWithFlowControlFailIfTheDiskHangs() {
    flowControl = new WriteFlowControl(sender, loop);
    operationMillis = 3_600_000;
    assertEquals(40, countWriteTimeouts(1, 40));
  }

  @Test
  void admissionsOfSlowSendersExpire() {
    limitLink(4_000);
    startWrites(1, 8);
    CompletableFuture<BlobCopy> write = startWrites(9, 1).getFirst();
    loop.runFor(100);
    network.requestDelayMillis = _ -> 1;
    loop.runUntil(write::isDone, 7_000);
    assertEquals("storage", write.resultNow().getNodeId());
  }

  /** Makes the disk fast, and has each piece of 1 MiB take the link for {@code pieceMillis}. */
  private void limitLink(long pieceMillis) {
    operationMillis = 1;
    network.requestDelayMillis =
        call -> {
          if (!call.method().equals(BlobMethods.PUT_BLOB)) {
            return 1;
          }
          linkIdleMillis = Math.max(linkIdleMillis, loop.getMillis()) + pieceMillis;
          return linkIdleMillis - loop.getMillis();
        };
  }

  /** Runs concurrent writes, each of which must either time out or store a durable, intact tile. */
  private int countWriteTimeouts(int firstBlobId, int count) {
    List<CompletableFuture<BlobCopy>> writes = startWrites(firstBlobId, count);
    loop.runUntil(() -> writes.stream().allMatch(CompletableFuture::isDone), 120_000);
    int timeoutCount = 0;
    MemoryBlobStore durableBlobs = store.copyDurableBlobs();
    for (int index = 0; index < count; index++) {
      CompletableFuture<BlobCopy> write = writes.get(index);
      if (write.isCompletedExceptionally()) {
        assertEquals(ErrorCode.TIMEOUT, KelvinException.from(write.exceptionNow()).getCode());
        timeoutCount++;
      } else {
        BlobKey key = new BlobKey(BlobKind.BLOB_KIND_TILE, firstBlobId + index, 0);
        assertEquals(BlobStore.Condition.INTACT, durableBlobs.verify(key));
      }
    }
    return timeoutCount;
  }

  private List<CompletableFuture<BlobCopy>> startWrites(int firstBlobId, int count) {
    return IntStream.range(firstBlobId, firstBlobId + count)
        .mapToObj(BlobMessages::createTileId)
        .map(
            blob ->
                BlobWriter.write(
                    sender,
                    ADDRESS,
                    blob,
                    new BlobWriter.BufferSource(tile),
                    TIMEOUT_MILLIS,
                    flowControl))
        .toList();
  }

  private void scheduleDiskOperation(Runnable operation) {
    diskIdleMillis = Math.max(diskIdleMillis, loop.getMillis()) + operationMillis;
    loop.schedule(diskIdleMillis - loop.getMillis(), operation);
  }
}
