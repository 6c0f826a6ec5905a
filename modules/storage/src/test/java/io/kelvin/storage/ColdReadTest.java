package io.kelvin.storage;

import static io.kelvin.protocol.proto.BlobKind.BLOB_KIND_TILE;
import static io.kelvin.storage.TestNode.TIMEOUT_MILLIS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.proto.AdmitBlobRequest;
import io.kelvin.protocol.proto.CopyBlobRequest;
import io.kelvin.protocol.proto.DiskPosition;
import io.kelvin.protocol.proto.MoveReadsRequest;
import io.kelvin.protocol.proto.ReadBlobFileRequest;
import io.kelvin.protocol.proto.ReadBlobsRequest;
import io.kelvin.protocol.proto.ReadBlobsResponse;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.FilePayload;
import io.kelvin.transport.Payload;
import io.kelvin.transport.SendQueue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads of real files that are not in the page cache, or whose opening hangs. */
@EnabledOnOs(OS.LINUX)
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ColdReadTest {
  private static final int MIB = 1 << 20;
  private static final byte[] BYTES = TestNode.createBytes(12 * MIB + 77, 1);

  @TempDir Path directory;
  private TestNode node;
  private TestNode reader;
  private final List<Path> fifos = new ArrayList<>();

  @BeforeEach
  void startNodes() {
    node = new TestNode(directory.resolve("node"));
    reader = new TestNode(directory.resolve("reader"));
  }

  @AfterEach
  void stopNodes() throws IOException {
    reader.close();
    for (Path fifo : fifos) {
      try (FileChannel _ =
          FileChannel.open(fifo, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
        Files.delete(fifo);
      }
    }
    node.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void batchReturnsEveryRangeOfEveryRequest(boolean bypassesCache) throws Exception {
    List<BlobKey> keys = List.of(addTile(1), addTile(2), createKey(3));
    if (bypassesCache) {
      activateBypass();
    }
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 5; round++) {
      evictTiles();
      try (Payload cached = node.store.read(createRanges(keys, random), _ -> {})) {
        assertEquals(cached.getLength(), cached.getBuffer().remaining());
      }
      List<List<BlobStore.Range>> requests =
          IntStream.range(0, 3).mapToObj(_ -> createRanges(keys, random)).toList();
      List<OpenRanges> results = node.store.load(requests, DiskMeter.NONE);
      for (int index = 0; index < requests.size(); index++) {
        try (OpenRanges result = results.get(index)) {
          assertContents(requests.get(index), result);
          assertTrue(result.isCached());
        }
      }
    }
  }

  @Test
  void movableRequestLeavesABusyDisk() throws Exception {
    BlobKey key = addTile(40);
    BlobKey otherKey = addTile(41);
    evictTiles();
    DiskPosition position = DiskPosition.newBuilder().setRemainingMillis(60_000).build();
    reader.call(node, BlobMethods.AWAIT_DISK_POSITION, position).join();
    hangDiskThreads();
    IntStream.range(0, 20).forEach(_ -> readTile(otherKey, 10));
    ReadBlobsRequest.Builder request =
        ReadBlobsRequest.newBuilder()
            .setKind(BLOB_KIND_TILE)
            .setRemainingMillis(30_000)
            .addIds(key.id())
            .addOffsets(0)
            .addLengths(10);
    var pinned = reader.call(node, BlobMethods.READ_BLOBS, request.build());
    var movable = reader.call(node, BlobMethods.READ_BLOBS, request.setIsMovable(true).build());
    waitUntil(response -> response.getDiskWaitingBytes() == 10L * (DiskQueue.THREAD_COUNT + 22));
    var turn = reader.call(node, BlobMethods.AWAIT_DISK_POSITION, position);
    MoveReadsRequest move =
        MoveReadsRequest.newBuilder().setBlobId(key.id()).setPosition(position).build();
    reader.call(node, BlobMethods.MOVE_READS, move).join();
    assertTrue(movable.join().getIsMoved());
    assertFalse(pinned.isDone());
    assertFalse(turn.isDone());
  }

  @Test
  void nearbyRangesOfSeveralRequestsTakeOneRead() throws Exception {
    BlobKey key = addTile(1);
    node.store.read(List.of(new BlobStore.Range(key, 0, 1)), _ -> {}).close();
    evictTiles();
    List<List<BlobStore.Range>> requests =
        IntStream.of(7, 2, 9, 4, 1)
            .mapToObj(index -> List.of(new BlobStore.Range(key, 100_000L * index, 10_000)))
            .toList();
    assertNull(node.store.openCached(requests.getFirst()));
    List<Integer> readLengths = new ArrayList<>();
    node.store.load(requests, (length, _) -> readLengths.add(length)).forEach(OpenRanges::close);
    assertEquals(1, readLengths.size());
    assertEquals(810_000, readLengths.getFirst(), 4096);
    node.store.openCached(requests.getFirst()).close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readErrorLeavesOutOnlyItsRange(boolean bypassesCache) throws Exception {
    BlobKey key = addTile(1);
    Path file = node.listFiles("tiles").getFirst();
    if (bypassesCache) {
      activateBypass();
    }
    evictTiles();
    DiskMeter truncateAfterHeader = (_, _) -> truncateFile(file, MIB);
    List<BlobStore.Range> ranges =
        List.of(new BlobStore.Range(key, MIB, 5_000), new BlobStore.Range(key, 9, 900_000));
    List<Integer> missingIndices = new ArrayList<>();
    try (OpenRanges result = node.store.load(List.of(ranges), truncateAfterHeader).getFirst();
        Payload payload = result.read(0, 2, missingIndices::add)) {
      assertEquals(List.of(0), missingIndices);
      assertEquals(ByteBuffer.wrap(BYTES, 9, 900_000), payload.getBuffer());
    }
  }

  @Test
  void bypassNeedsNoPageCacheAndFallsBackOnItWhenItsBuffersAreHeld() throws Exception {
    BlobKey key = addTile(1);
    activateBypass();
    List<BlobStore.Range> ranges = List.of(new BlobStore.Range(key, MIB, 10 * MIB));
    List<Payload> payloads = new ArrayList<>();
    while (payloads.isEmpty() || !(payloads.getLast() instanceof FilePayload)) {
      assertNull(node.store.openCached(ranges));
      try (OpenRanges result = node.store.load(List.of(ranges), DiskMeter.NONE).getFirst()) {
        payloads.add(result.read(0, 1, _ -> {}));
      }
      assertEquals(ByteBuffer.wrap(BYTES, MIB, 10 * MIB), payloads.getLast().getBuffer());
    }
    assertEquals(5, payloads.size());
    payloads.forEach(Payload::close);
    try (OpenRanges result = node.store.load(List.of(ranges), DiskMeter.NONE).getFirst()) {
      assertTrue(result instanceof BufferedRanges);
    }
  }

  @Test
  void shortReadBesideDirectOnesLoadsTheBytesAfterIt() throws Exception {
    BlobKey key = addTile(1);
    activateBypass();
    node.store
        .load(List.of(List.of(new BlobStore.Range(key, MIB, 10_000))), DiskMeter.NONE)
        .forEach(OpenRanges::close);
    List<BlobStore.Range> nextRanges = List.of(new BlobStore.Range(key, MIB + 10_000, 400_000));
    OpenRanges cached;
    while ((cached = node.store.openCached(nextRanges)) == null) {
      Thread.sleep(5);
    }
    assertContents(nextRanges, cached);
    cached.close();
    assertNull(node.store.openCached(List.of(new BlobStore.Range(key, 2 * MIB, 1))));
  }

  @Test
  void responseTellsAReadOfTheDeviceFromOneOfThePageCache() throws Exception {
    BlobKey key = addTile(1);
    Envelope<ReadBlobsResponse> cached = readTile(key, 1).join();
    cached.payload().close();
    assertEquals(1, cached.message().getDiskReadMicros());
    // A socket can still refer to the page that was sent, which prevents its eviction.
    BlobKey coldKey = addTile(2);
    evictTiles();
    Envelope<ReadBlobsResponse> cold = readTile(coldKey, 1).join();
    cold.payload().close();
    assertTrue(cold.message().getDiskReadMicros() >= ReadHandler.MIN_DEVICE_READ_MICROS);
  }

  @Test
  void responseFromThePageCacheReportsNoReadTimeAfterAScrub() {
    BlobKey key = addTile(1);
    BlobVerifier verifier = new BlobVerifier(node.service.getContext());
    assertEquals(BlobStore.Condition.INTACT, verifier.verifyInQueue(key, IoClass.SCRUB).join());
    Envelope<ReadBlobsResponse> cached = readTile(key, 1).join();
    cached.payload().close();
    assertEquals(1, cached.message().getDiskReadMicros());
  }

  @Test
  void verificationReadsCachedPagesFromTheDisk() {
    BlobKey key = addTile(1);
    assertEquals(BlobStore.Condition.INTACT, node.store.verify(key));
    long[] readBytes = {0};
    try (BlobStore.Verification verification = node.store.startVerification(key)) {
      BlobStore.Condition condition = null;
      while (condition == null) {
        condition = verification.verifyNextPiece((byteCount, _) -> readBytes[0] += byteCount);
      }
      assertEquals(BlobStore.Condition.INTACT, condition);
    }
    assertTrue(readBytes[0] >= BYTES.length, readBytes[0] + " bytes were read from the disk");
  }

  @Test
  void scrubReadsPastThePageCacheAndFindsDamage() throws Exception {
    BlobKey key = addTile(1);
    BlobVerifier verifier = new BlobVerifier(node.service.getContext());
    node.store.read(List.of(new BlobStore.Range(key, 0, 1)), _ -> {}).close();
    evictTiles();
    assertEquals(BlobStore.Condition.INTACT, verifier.verifyInQueue(key, IoClass.SCRUB).join());
    assertNull(node.store.openCached(List.of(new BlobStore.Range(key, 6 * MIB, 1))));
    Path file = node.listFiles("tiles").getFirst();
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.allocate(8), channel.size() - 8);
      channel.force(true);
    }
    evictTiles();
    assertEquals(BlobStore.Condition.CORRUPT, verifier.verifyInQueue(key, IoClass.SCRUB).join());
    assertEquals(key.id(), node.lostTileIds.take());
  }

  @Test
  void rangesOverTheReadAheadStreamThroughTheQueue() throws Exception {
    List<BlobKey> keys = IntStream.range(1, 7).mapToObj(this::addTile).toList();
    evictTiles();
    for (var read : keys.stream().map(key -> readTile(key, BYTES.length)).toList()) {
      try (Payload payload = read.join().payload()) {
        assertEquals(ByteBuffer.wrap(BYTES), payload.getBuffer());
      }
    }
    assertEquals(keys.size(), getStatus().startedCount());
  }

  @Test
  void copyOfAColdTileIsReadAndWrittenThroughTheQueues() throws Exception {
    BlobKey key = addTile(1);
    evictTiles();
    CopyBlobRequest request =
        CopyBlobRequest.newBuilder()
            .setBlob(key.toMessage())
            .addSourceAddresses(node.getAddress())
            .build();
    node.call(reader, BlobMethods.COPY_BLOB, request).join();
    assertEquals(BlobStore.Condition.INTACT, reader.store.verify(key));
    assertTrue(getStatus().startedCount() >= 4);
    assertTrue(reader.service.getContext().diskQueue().getStatus().startedCount() >= 4);
  }

  @Test
  void stalledClientsDoNotHoldTheReadAheadAgainstAnother() throws Exception {
    List<BlobKey> keys = IntStream.rangeClosed(0, 12).mapToObj(this::addTile).toList();
    evictTiles();
    List<TestNode> clients = new ArrayList<>();
    CompletableFuture<Void> resumption = new CompletableFuture<>();
    try {
      for (int index = 0; index < 4; index++) {
        TestNode client = new TestNode(directory.resolve("stalled-" + index));
        clients.add(client);
        for (BlobKey key : keys.subList(3 * index + 1, 3 * index + 4)) {
          // The first response blocks the client's only network thread.
          var _ = readTile(client, key, BYTES.length, TIMEOUT_MILLIS).thenRun(resumption::join);
        }
      }
      // Each client then has two responses sent, and the third is loaded or waits for the disk.
      while (getStatus().startedCount() < keys.size() - 2) {
        Thread.sleep(5);
      }
      readTile(reader, keys.getFirst(), MIB, SendQueue.MAX_WAIT_MILLIS / 2)
          .join()
          .payload()
          .close();
    } finally {
      resumption.complete(null);
      clients.forEach(TestNode::close);
    }
  }

  @Test
  void cachedRangesAndProbesAreServedWhileEveryDiskThreadHangs() throws Exception {
    BlobKey cachedKey = addTile(100);
    readTile(cachedKey, MIB).join().payload().close();
    var hungReads = hangDiskThreads();
    try (Payload payload = readTile(cachedKey, MIB).join().payload()) {
      assertEquals(ByteBuffer.wrap(BYTES, 0, MIB), payload.getBuffer());
    }
    waitUntil(response -> response.getDiskStallMillis() > 500);
    assertFalse(hungReads.stream().anyMatch(CompletableFuture::isDone));
    CompletableFuture<Void> probe = CompletableFuture.runAsync(node.store::probeWritesAndListings);
    assertThrows(TimeoutException.class, () -> probe.get(500, TimeUnit.MILLISECONDS));
  }

  @Test
  void fileThatIsDeletedWhileItOpensIsNotKeptOpen() throws Exception {
    BlobKey key = addTile(1);
    evictTiles();
    List<BlobStore.Range> ranges = List.of(new BlobStore.Range(key, 0, 1));
    node.store
        .load(List.of(ranges), (_, _) -> node.store.delete(BLOB_KIND_TILE, key.id()))
        .forEach(OpenRanges::close);
    assertNull(node.store.openCached(ranges));
  }

  @Test
  void cancelledAndTimedOutAndDisconnectedRequestsLeaveTheQueue() throws Exception {
    hangDiskThreads();
    long hungBytes = probeNode().getDiskWaitingBytes();
    var cancelled = readTile(createKey(100), 1_000);
    waitUntil(response -> response.getDiskWaitingBytes() == hungBytes + 1_000);
    cancelled.cancel(false);
    waitUntil(response -> response.getDiskWaitingBytes() == hungBytes);

    assertThrows(
        CompletionException.class, () -> readTile(reader, createKey(100), 1_000, 300).join());
    waitUntil(response -> response.getDiskWaitingBytes() == hungBytes);

    var _ = readTile(createKey(100), 1_000);
    waitUntil(response -> response.getDiskWaitingBytes() == hungBytes + 1_000);
    reader.transport.resetConnections(List.of());
    waitUntil(response -> response.getDiskWaitingBytes() == hungBytes);
  }

  @Test
  void uploadsAndBlockRepairWaitInTheQueueButNotForAHungDisk() throws Exception {
    BlobKey key = addTile(100);
    hangDiskThreads();
    AdmitBlobRequest upload =
        AdmitBlobRequest.newBuilder()
            .setBlob(createKey(101).toMessage())
            .setTotalLength(MIB)
            .build();
    ReadBlobFileRequest repair =
        ReadBlobFileRequest.newBuilder().setBlob(key.toMessage()).setLength(100).build();
    long startedCount = getStatus().startedCount();
    long startNanos = System.nanoTime();
    var admission = reader.call(node, BlobMethods.ADMIT_BLOB, upload);
    var block = reader.call(node, BlobMethods.READ_BLOB_FILE, repair);
    CompletableFuture.anyOf(admission, block).join();
    assertTrue((System.nanoTime() - startNanos) / 1_000_000 >= DiskQueue.MAX_SHARE_WAIT_MILLIS - 1);
    assertTrue(admission.join().getIsAdmitted());
    assertEquals(ByteBuffer.wrap(BYTES, 0, 100), block.join().getContent().asReadOnlyByteBuffer());
    assertEquals(startedCount, getStatus().startedCount());
  }

  /** Opening a FIFO for reading blocks until it has a writer. */
  private List<CompletableFuture<Envelope<ReadBlobsResponse>>> hangDiskThreads() throws Exception {
    List<CompletableFuture<Envelope<ReadBlobsResponse>>> reads = new ArrayList<>();
    for (int id = 1; id <= DiskQueue.THREAD_COUNT; id++) {
      List<Path> otherFiles = node.listFiles("tiles");
      BlobKey key = addTile(id);
      Path file =
          node.listFiles("tiles").stream()
              .filter(path -> !otherFiles.contains(path))
              .findAny()
              .orElseThrow();
      Files.delete(file);
      assertEquals(0, new ProcessBuilder("mkfifo", file.toString()).start().waitFor());
      fifos.add(file);
      reads.add(readTile(key, 10));
    }
    waitUntil(response -> response.getDiskWaitingBytes() == 10L * DiskQueue.THREAD_COUNT);
    return reads;
  }

  /** Evicts the first reads of a tile before the next ones, as a small page cache does. */
  private void activateBypass() throws Exception {
    List<BlobKey> keys = IntStream.range(50, 56).mapToObj(this::addTile).toList();
    for (long offset : new long[] {0, 6 * MIB}) {
      evictTiles();
      for (BlobKey key : keys.subList(0, offset == 0 ? 3 : 1)) {
        List<BlobStore.Range> ranges = List.of(new BlobStore.Range(key, offset, 5 * MIB));
        node.store.load(List.of(ranges), DiskMeter.NONE).forEach(OpenRanges::close);
      }
    }
  }

  private void evictTiles() throws Exception {
    assumeTrue(!Files.getFileStore(directory).type().equals("tmpfs"), "tmpfs evicts nothing");
    for (Path file : node.listFiles("tiles")) {
      ProcessBuilder dd =
          new ProcessBuilder("dd", "if=" + file, "iflag=nocache", "count=0", "status=none");
      assertEquals(0, dd.start().waitFor());
    }
  }

  private static List<BlobStore.Range> createRanges(List<BlobKey> keys, SplittableRandom random) {
    List<BlobStore.Range> ranges = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      int length = random.nextInt(1 << random.nextInt(22));
      long offset = index == 0 ? BYTES.length - length : random.nextInt(BYTES.length);
      ranges.add(new BlobStore.Range(keys.get(random.nextInt(keys.size())), offset, length));
    }
    return ranges;
  }

  private static void assertContents(List<BlobStore.Range> ranges, OpenRanges result) {
    List<Integer> missingIndices = new ArrayList<>();
    try (Payload payload = result.read(0, ranges.size(), missingIndices::add)) {
      ByteBuffer bytes = payload.getBuffer();
      int offset = 0;
      for (int index = 0; index < ranges.size(); index++) {
        BlobStore.Range range = ranges.get(index);
        boolean isStored = range.key().id() < 3 && range.offset() + range.length() <= BYTES.length;
        assertEquals(!isStored, missingIndices.contains(index));
        if (isStored) {
          assertEquals(
              ByteBuffer.wrap(BYTES, (int) range.offset(), range.length()),
              bytes.slice(offset, range.length()));
          offset += range.length();
        }
      }
      assertEquals(offset, payload.getLength());
    }
  }

  /** Fails well before a waiting request would expire by itself. */
  private void waitUntil(Predicate<ReadBlobsResponse> condition) throws InterruptedException {
    for (long start = System.nanoTime(); !condition.test(probeNode()); Thread.sleep(5)) {
      assertTrue(System.nanoTime() - start < 4e9, "the node reports " + probeNode());
    }
  }

  private ReadBlobsResponse probeNode() {
    ReadBlobsRequest probe = ReadBlobsRequest.newBuilder().setKind(BLOB_KIND_TILE).build();
    return node.call(node, BlobMethods.READ_BLOBS, probe).join();
  }

  private DiskScheduler.Status getStatus() {
    return node.service.getContext().diskQueue().getStatus();
  }

  private CompletableFuture<Envelope<ReadBlobsResponse>> readTile(BlobKey key, int length) {
    return readTile(reader, key, length, TIMEOUT_MILLIS);
  }

  private CompletableFuture<Envelope<ReadBlobsResponse>> readTile(
      TestNode client, BlobKey key, int length, long timeoutMillis) {
    ReadBlobsRequest request =
        ReadBlobsRequest.newBuilder()
            .setKind(BLOB_KIND_TILE)
            .setRemainingMillis(0)
            .addIds(key.id())
            .addOffsets(0)
            .addLengths(length)
            .build();
    return client.transport.exchange(
        node.getAddress(), BlobMethods.READ_BLOBS, Envelope.of(request), timeoutMillis);
  }

  private BlobKey addTile(long id) {
    BlobKey key = createKey(id);
    try (BlobStore.Draft draft = node.store.createDraft(BYTES.length)) {
      draft.write(0, ByteBuffer.wrap(BYTES));
      draft.publish(key, TestNode.computeChecksum(BYTES), true);
    }
    return key;
  }

  private static void truncateFile(Path file, long length) {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.truncate(length);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static BlobKey createKey(long id) {
    return new BlobKey(BLOB_KIND_TILE, id, 0);
  }
}
