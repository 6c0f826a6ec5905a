package io.kelvin.storage;

import static io.kelvin.protocol.proto.BlobKind.BLOB_KIND_RESULT;
import static io.kelvin.protocol.proto.BlobKind.BLOB_KIND_TILE;
import static io.kelvin.storage.TestNode.INCARNATION;
import static io.kelvin.storage.TestNode.TIMEOUT_MILLIS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.kelvin.core.BucketDirectory;
import io.kelvin.core.BucketFilter;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.BlobWriter;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.CopyBlobRequest;
import io.kelvin.protocol.proto.DeleteBlobsRequest;
import io.kelvin.protocol.proto.Fence;
import io.kelvin.protocol.proto.ListBlobsRequest;
import io.kelvin.protocol.proto.ListBlobsResponse;
import io.kelvin.protocol.proto.PutBlobRequest;
import io.kelvin.protocol.proto.ReadBlobsRequest;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.Payload;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BlobServiceTest {
  private static final BlobKey TILE = new BlobKey(BLOB_KIND_TILE, 5, 0);
  private static final byte[] BYTES = TestNode.createBytes(2_500_000, 1);
  private static final int CHECKSUM = TestNode.computeChecksum(BYTES);
  private static final int PIECE_LENGTH = 250_000;
  private static final long MAX_STORED_BYTES = 12_000_000;

  @TempDir Path directory;
  private TestNode first;
  private TestNode second;
  private TestNode third;

  @BeforeEach
  void startNodes() {
    first = new TestNode(directory.resolve("first"), MAX_STORED_BYTES, null);
    second = new TestNode(directory.resolve("second"));
    third = new TestNode(directory.resolve("third"));
  }

  @AfterEach
  void stopNodes() {
    List.of(first, second, third).forEach(TestNode::close);
  }

  @Test
  void assemblesShuffledAndDuplicatedPieces() {
    List<Integer> offsets = new ArrayList<>();
    for (int offset = 0; offset < BYTES.length; offset += PIECE_LENGTH) {
      offsets.add(offset);
    }
    Collections.shuffle(offsets, new Random(3));
    for (int offset : offsets.subList(1, offsets.size())) {
      assertFalse(putPiece(offset, CHECKSUM).join());
      assertFalse(putPiece(offset, CHECKSUM).join());
      assertNull(first.store.getInfo(TILE));
    }
    assertEquals(ErrorCode.INVALID_INPUT, getCode(putPiece(BYTES.length - 1, CHECKSUM, 2)));
    assertTrue(putPiece(offsets.getFirst(), CHECKSUM).join());
    assertFalse(putPiece(0, CHECKSUM).join());
    assertTrue(putPiece(BYTES.length - PIECE_LENGTH, CHECKSUM).join());
    assertContents(first, TILE);
  }

  @Test
  void refusesAWrongChecksumOtherContentsAndAFullDisk() {
    assertEquals(ErrorCode.CORRUPT_DATA, getCode(putPiece(0, CHECKSUM + 1, BYTES.length)));
    assertNull(first.store.getInfo(TILE));
    write(first, TILE, BYTES).join();
    assertEquals(ErrorCode.CONFLICT, getCode(write(first, TILE, new byte[10])));
    BlobKey other = new BlobKey(BLOB_KIND_TILE, 6, 0);
    assertEquals(ErrorCode.DISK_FULL, getCode(write(first, other, new byte[10_000_000])));
    assertContents(first, TILE);
  }

  @Test
  void tileThatFitsOnlyWithoutThePacksIsRefusedAsUnavailable() {
    write(first, new BlobKey(BLOB_KIND_RESULT, 7, 0), new byte[8_000_000]).join();
    assertEquals(ErrorCode.UNAVAILABLE, getCode(write(first, TILE, new byte[6_000_000])));
    BlobKey other = new BlobKey(BLOB_KIND_TILE, 6, 0);
    assertEquals(ErrorCode.DISK_FULL, getCode(write(first, other, new byte[13_000_000])));
  }

  @Test
  void storedBlobOfTheSameLengthAcknowledgesOnlyItsOwnContents() {
    byte[] bytes = TestNode.createBytes(6_000_000, 2);
    write(first, TILE, bytes).join();
    assertEquals(
        ErrorCode.CONFLICT, getCode(write(first, TILE, TestNode.createBytes(bytes.length, 3))));
    assertEquals(INCARNATION, write(first, TILE, bytes).join().getIncarnation());
  }

  @Test
  void copyReplacesAnIntactFileOfOtherContents() {
    write(first, TILE, TestNode.createBytes(BYTES.length, 2)).join();
    write(second, TILE, BYTES).join();
    copy(first, 1, second).join();
    assertContents(first, TILE);
  }

  @Test
  void copySkipsASourceWhoseFileHasAnotherLength() {
    write(first, TILE, TestNode.createBytes(BYTES.length + 1, 2)).join();
    write(second, TILE, BYTES).join();
    copy(third, 1, first, second).join();
    assertContents(third, TILE);
  }

  @Test
  void servesSelectedBucketsBeforeWholeRanges() {
    ByteBuffer header = BucketDirectory.createHeader(BucketFilter.ALL, 3, new int[] {9, 500, 7}, 3);
    int columnLength = header.remaining() + 520;
    ByteBuffer tile = ByteBuffer.allocate(1000).put(header).put(BYTES, 0, 520).clear();
    write(first, TILE, tile.array()).join();
    BucketFilter evenBuckets = new BucketFilter(List.of(new BucketFilter.Term(1 << 31, 0, 0)));
    ByteBuffer encoded = ByteBuffer.allocate(evenBuckets.getEncodedLength());
    evenBuckets.writeTo(encoded);
    ByteString filter = ByteString.copyFrom(encoded.array());
    // The third range is of an absent tile, and the fourth is not a column chunk.
    ReadBlobsRequest request =
        ReadBlobsRequest.newBuilder()
            .setKind(BLOB_KIND_TILE)
            .addAllIds(List.of(5L, 5L, 9L, 5L, 9L))
            .addAllOffsets(List.of(100L, 0L, 0L, 900L, 0L))
            .addAllLengths(List.of(10, columnLength, columnLength, 100, 10))
            .addAllBucketFilters(
                List.of(ByteString.EMPTY, filter, filter, filter, ByteString.EMPTY))
            .build();
    var response =
        second
            .transport
            .exchange(
                first.getAddress(), BlobMethods.READ_BLOBS, Envelope.of(request), TIMEOUT_MILLIS)
            .join();
    ByteBuffer buckets =
        new BucketDirectory().selectBuckets(tile.slice(0, columnLength), evenBuckets);
    assertEquals(List.of(2, 3, 4), response.message().getMissingRangeIndicesList());
    assertEquals(List.of(39), response.message().getSelectedLengthsList());
    assertEquals(
        ByteBuffer.allocate(49).put(buckets).put(tile.slice(100, 10)).flip(),
        response.payload().getBuffer());

    for (int maxBytes : new int[] {38, 39}) {
      ReadBlobsRequest limited = request.toBuilder().setMaxSelectedBytes(maxBytes).build();
      response =
          second
              .transport
              .exchange(
                  first.getAddress(), BlobMethods.READ_BLOBS, Envelope.of(limited), TIMEOUT_MILLIS)
              .join();
      assertEquals(maxBytes == 38, response.message().getExceedsLimit());
      assertEquals(maxBytes == 38 ? 0 : 49, response.payload().getLength());
    }
  }

  @Test
  void servesTheRangesThatItHasAndReportsLostTiles() throws InterruptedException {
    write(first, TILE, BYTES).join();
    ReadBlobsRequest.Builder request =
        ReadBlobsRequest.newBuilder()
            .setKind(BLOB_KIND_TILE)
            .addAllIds(List.of(5L, 9L, 5L, 5L))
            .addAllOffsets(List.of(100L, 0L, BYTES.length - 1L, 110L))
            .addAllLengths(List.of(10, 10, 2, 90_000));
    var response =
        second
            .transport
            .exchange(
                first.getAddress(),
                BlobMethods.READ_BLOBS,
                Envelope.of(request.build()),
                TIMEOUT_MILLIS)
            .join();
    assertEquals(List.of(1, 2), response.message().getMissingRangeIndicesList());
    assertEquals(ByteBuffer.wrap(BYTES, 100, 90_010), response.payload().getBuffer());
    assertEquals(9, first.lostTileIds.take());
    assertContents(first, TILE);
    assertEquals(
        ErrorCode.TOO_LARGE,
        getCode(second.call(first, BlobMethods.READ_BLOBS, request.setLengths(0, -1).build())));
    assertEquals(
        ErrorCode.INVALID_INPUT,
        getCode(second.call(first, BlobMethods.READ_BLOBS, request.addIds(1).build())));
  }

  @Test
  void repairsFromTheFirstIntactSource() throws Exception {
    write(first, TILE, BYTES).join();
    write(second, TILE, BYTES).join();
    flipBit(first);
    assertEquals(INCARNATION, copy(third, 1, first, second).join().getIncarnation());
    assertContents(third, TILE);
    assertEquals(TILE.id(), first.lostTileIds.take());
    assertEquals(1, first.listFiles("corrupt").size());
    assertEquals(ErrorCode.DATA_UNAVAILABLE, getCode(copy(first, 1, first)));
    flipBit(third);
    copy(third, 2, second).join();
    assertContents(third, TILE);
  }

  @Test
  void fencesDelayedDeletions() {
    write(second, TILE, BYTES).join();
    copy(first, 7, second).join();
    DeleteBlobsRequest.Builder request =
        DeleteBlobsRequest.newBuilder().setKind(BLOB_KIND_TILE).addIds(TILE.id());
    request.setIncarnation(INCARNATION).setFence(createFence(6));
    assertEquals(
        ErrorCode.FENCED, getCode(second.call(first, BlobMethods.DELETE_BLOBS, request.build())));
    request.setIncarnation(INCARNATION + 1).setFence(createFence(8));
    assertEquals(
        ErrorCode.FENCED, getCode(second.call(first, BlobMethods.DELETE_BLOBS, request.build())));
    assertContents(first, TILE);
    second
        .call(first, BlobMethods.DELETE_BLOBS, request.setIncarnation(INCARNATION).build())
        .join();
    assertEquals(ErrorCode.NOT_FOUND, getCode(read(first, TILE)));
    assertEquals(0, first.store.getStoredBytes());
  }

  @Test
  void generationSupersedesTheHigherFencesOfItsPredecessor() {
    write(second, TILE, BYTES).join();
    copy(first, 7, second).join();
    Fence restored = createFence(1).toBuilder().setGenerationId(5).build();
    ListBlobsRequest.Builder listing =
        ListBlobsRequest.newBuilder().setIncarnation(INCARNATION).setKind(BLOB_KIND_TILE);
    second.call(first, BlobMethods.LIST_BLOBS, listing.setFence(restored).build()).join();
    DeleteBlobsRequest.Builder request =
        DeleteBlobsRequest.newBuilder().setKind(BLOB_KIND_TILE).addIds(TILE.id());
    request.setIncarnation(INCARNATION).setFence(createFence(8));
    assertEquals(
        ErrorCode.FENCED, getCode(second.call(first, BlobMethods.DELETE_BLOBS, request.build())));
    second.call(first, BlobMethods.DELETE_BLOBS, request.setFence(restored).build()).join();
    assertEquals(ErrorCode.NOT_FOUND, getCode(read(first, TILE)));
  }

  @Test
  void listsAndDeletesEveryPartOfAResult() {
    for (int part : List.of(0, 12)) {
      write(first, new BlobKey(BLOB_KIND_RESULT, -1, part), BYTES).join();
    }
    write(first, TILE, BYTES).join();
    ListBlobsRequest request =
        ListBlobsRequest.newBuilder().setIncarnation(INCARNATION).setKind(BLOB_KIND_RESULT).build();
    ListBlobsResponse page = second.call(first, BlobMethods.LIST_BLOBS, request).join();
    assertEquals(List.of(-1L, -1L), page.getIdsList());
    assertEquals(Set.of(0, 12), Set.copyOf(page.getPartsList()));
    assertTrue(page.getNextCursor().isEmpty());
    first.store.delete(BLOB_KIND_RESULT, -1);
    assertEquals(0, second.call(first, BlobMethods.LIST_BLOBS, request).join().getIdsCount());
    assertNotNull(first.store.getInfo(TILE));
  }

  @Test
  void scrubFindsAFlippedBit() throws Exception {
    write(first, TILE, BYTES).join();
    flipBit(first);
    BlobContext context = accelerate(first);
    new Scrubber(context, new BlobVerifier(context), 1 << 20, 1L << 40, () -> 0).start();
    assertEquals(TILE.id(), first.lostTileIds.take());
    assertNull(first.store.getInfo(TILE));
  }

  @Test
  void scrubAdvancesUnderConstantReads() throws Exception {
    write(first, TILE, BYTES).join();
    BlobContext context = accelerate(first);
    AtomicLong servedBytes = new AtomicLong();
    CompletableFuture<Void> firstStep = new CompletableFuture<>();
    LongSupplier serveBytes =
        () -> {
          firstStep.complete(null);
          return servedBytes.addAndGet(Math.max(BYTES.length, 1 << 17) + 1);
        };
    new Scrubber(context, new BlobVerifier(context), 1 << 20, 1L << 40, serveBytes).start();
    firstStep.join();
    flipBit(first);
    assertEquals(TILE.id(), first.lostTileIds.take());
    assertTrue(servedBytes.get() >= (long) Scrubber.SERVED_BYTES_PER_SCRUBBED_BYTE * BYTES.length);
  }

  @Test
  void removesAnAbandonedUpload() throws Exception {
    BlobContext context = accelerate(first);
    new BlobReceiver(context, new BlobVerifier(context))
        .receive(createPut(0, CHECKSUM), Payload.wrap(ByteBuffer.wrap(BYTES, 0, 10)))
        .join();
    while (first.directory.resolve("drafts").toFile().list().length > 0) {
      Thread.sleep(10);
    }
    assertEquals(MAX_STORED_BYTES, first.store.getFreeBytes());
  }

  /** Returns the node's context with timers that fire 1,000 times sooner. */
  private static BlobContext accelerate(TestNode node) {
    BlobContext context = node.service.getContext();
    EventLoop loop =
        new EventLoop() {
          @Override
          public long getNanos() {
            return node.loop.getNanos();
          }

          @Override
          public long getEpochMillis() {
            return node.loop.getEpochMillis();
          }

          @Override
          public Timer schedule(long delayMillis, Runnable action) {
            return node.loop.schedule(delayMillis / 1000, action);
          }

          @Override
          public void execute(Runnable action) {
            node.loop.execute(action);
          }
        };
    return new BlobContext(
        node.store, node.transport, context.leader(), loop, context.self(), loop, loop);
  }

  private CompletableFuture<Boolean> putPiece(int offset, int checksum) {
    return putPiece(offset, checksum, PIECE_LENGTH);
  }

  private CompletableFuture<Boolean> putPiece(int offset, int checksum, int length) {
    Payload piece =
        Payload.wrap(ByteBuffer.wrap(BYTES, Math.min(offset, BYTES.length - length), length));
    return second
        .transport
        .exchange(
            first.getAddress(),
            BlobMethods.PUT_BLOB,
            new Envelope<>(createPut(offset, checksum), piece),
            TIMEOUT_MILLIS)
        .thenApply(response -> response.message().getIsComplete());
  }

  private static PutBlobRequest createPut(int offset, int checksum) {
    return PutBlobRequest.newBuilder()
        .setBlob(TILE.toMessage())
        .setOffset(offset)
        .setTotalLength(BYTES.length)
        .setChecksum(checksum)
        .build();
  }

  private CompletableFuture<BlobCopy> write(TestNode target, BlobKey key, byte[] bytes) {
    return BlobWriter.write(
        second.transport,
        target.getAddress(),
        key.toMessage(),
        ByteBuffer.wrap(bytes),
        TIMEOUT_MILLIS);
  }

  private CompletableFuture<BlobCopy> copy(TestNode target, long sequence, TestNode... sources) {
    CopyBlobRequest.Builder request =
        CopyBlobRequest.newBuilder()
            .setBlob(TILE.toMessage())
            .setTileLength(BYTES.length)
            .setFence(createFence(sequence));
    List.of(sources).forEach(source -> request.addSourceAddresses(source.getAddress()));
    return second.call(target, BlobMethods.COPY_BLOB, request.build());
  }

  private CompletableFuture<Payload> read(TestNode source, BlobKey key) {
    return new RemoteBlob(second.transport, source.getAddress(), key)
        .read(0, BYTES.length, TIMEOUT_MILLIS);
  }

  private void assertContents(TestNode node, BlobKey key) {
    try (Payload payload = read(node, key).join()) {
      assertEquals(ByteBuffer.wrap(BYTES), payload.getBuffer());
    }
  }

  private static void flipBit(TestNode node) throws IOException {
    Path file = node.listFiles("tiles").getFirst();
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
  }

  private static Fence createFence(long sequence) {
    return Fence.newBuilder().setLeaderEpoch(1).setSequence(sequence).build();
  }

  private static ErrorCode getCode(CompletableFuture<?> future) {
    return KelvinException.from(assertThrows(CompletionException.class, future::join)).getCode();
  }
}
