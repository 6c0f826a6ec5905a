package io.kelvin.storage;

import static io.kelvin.protocol.proto.BlobKind.BLOB_KIND_TILE;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.format.SegmentDescription;
import io.kelvin.format.SegmentInput;
import io.kelvin.format.SegmentParity;
import io.kelvin.format.SegmentWriter;
import io.kelvin.format.TileIndex;
import io.kelvin.protocol.BlobHeader;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.proto.ConfirmMemberRequest;
import io.kelvin.protocol.proto.SalvageBlobRequest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Rebuilds the last copy of a segment from its parity. Offsets are those of the file. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SegmentSalvageTest {
  private static final int PAGE_LENGTH = SegmentParity.PAGE_LENGTH;
  private static final BlobKey KEY = new BlobKey(BLOB_KIND_TILE, 1, 0);
  private static final byte[] SEGMENT = writeSegment(1);
  private static final byte[] FILE = SalvageTest.createFile(KEY, SEGMENT);
  private static final TileIndex INDEX = TileIndex.parse(ByteBuffer.wrap(SEGMENT));
  private static final SegmentParity PARITY =
      Objects.requireNonNull(SegmentParity.findLayout(SEGMENT.length));
  private static final int ROW_LENGTH = PARITY.getStripeCount() * PAGE_LENGTH;

  @TempDir Path directory;
  private TestNode first;
  private TestNode second;

  @BeforeEach
  void startNodes() {
    first = new TestNode(directory.resolve("first"));
    second = new TestNode(directory.resolve("second"));
  }

  @AfterEach
  void stopNodes() {
    first.close();
    second.close();
  }

  @Test
  void confirmationOfAMemberFindsDamageInExactlyItsBlocks() throws IOException {
    try (IncomingBlob blob = new IncomingBlob(first.store, KEY, SEGMENT.length)) {
      blob.add(0, ByteBuffer.wrap(SEGMENT), TestNode.computeChecksum(SEGMENT));
      blob.publish(true);
    }
    Path path = first.listFiles("tiles").getFirst();
    ConfirmMemberRequest request =
        ConfirmMemberRequest.newBuilder()
            .setBlob(KEY.toMessage())
            .setIndexLength(INDEX.getIndexLength())
            .setMemberVersion(2)
            .build();
    Map<Integer, Boolean> isNeededByOffset =
        new TreeMap<>(
            Map.of(
                30,
                true,
                BlobHeader.LENGTH + INDEX.getIndexLength() / 2,
                true,
                FILE.length - 1,
                false));
    for (int chunk = 0; chunk < INDEX.getChunkCount(); chunk += 5) {
      for (int column = 0; column < INDEX.getColumnCount(); column++) {
        if (INDEX.getLength(chunk, column) > 0) {
          isNeededByOffset.put(
              BlobHeader.LENGTH + INDEX.getOffset(chunk, column),
              INDEX.getMemberVersion(chunk) == 2);
        }
      }
    }
    assertTrue(isNeededByOffset.values().stream().filter(isNeeded -> isNeeded).count() > 2);
    for (Map.Entry<Integer, Boolean> damage : isNeededByOffset.entrySet()) {
      Files.write(path, overwriteRange(FILE, damage.getKey(), 1));
      ErrorCode code =
          second
              .call(first, BlobMethods.CONFIRM_MEMBER, request)
              .handle(
                  (_, failure) -> failure == null ? null : KelvinException.from(failure).getCode())
              .join();
      assertEquals(damage.getValue() ? ErrorCode.NOT_FOUND : null, code, damage.toString());
    }
  }

  @Test
  void anyPageOfTheDiskIsRebuilt() throws IOException {
    int pageCount = Math.ceilDiv(FILE.length, PAGE_LENGTH);
    int firstParityPage = PARITY.bodyLength() / PAGE_LENGTH;
    for (int page = 0;
        page < pageCount;
        page += page < 2 || page >= firstParityPage - 40 ? 1 : 31) {
      addDamagedFile(first, overwriteRange(FILE, page * PAGE_LENGTH, PAGE_LENGTH));
      assertRestored();
    }
  }

  @Test
  void rangeOfFewerPagesThanStripesIsRebuilt() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    int length = ROW_LENGTH - PAGE_LENGTH;
    for (int round = 0; round < 10; round++) {
      int offset = round == 0 ? 0 : random.nextInt(PARITY.bodyLength() - length);
      addDamagedFile(first, overwriteRange(FILE, offset, length));
      assertRestored();
    }
  }

  @Test
  void truncatedParityIsComputedAgain() throws IOException {
    addDamagedFile(first, Arrays.copyOf(FILE, BlobHeader.LENGTH + PARITY.bodyLength()));
    assertRestored();
  }

  @Test
  void pageThatBothFilesLackIsRebuiltFromThePagesOfEither() throws IOException {
    byte[] damaged = overwriteRange(FILE, 500_000, 100);
    byte[] withoutParity = Arrays.copyOf(damaged, BlobHeader.LENGTH + PARITY.bodyLength());
    addDamagedFile(first, overwriteRange(withoutParity, 500_000 + ROW_LENGTH, 100));
    addDamagedFile(second, overwriteRange(damaged, 500_000 + 3 * ROW_LENGTH, 100));
    assertRestored();
  }

  @Test
  void twoPagesOfOneStripeAreLostAndNoParityIsComputedFromThem() throws IOException {
    byte[] damaged =
        overwriteRange(
            overwriteRange(overwriteRange(FILE, 500_000, 1), 500_000 + 9 * ROW_LENGTH, 1),
            FILE.length - 100,
            1);
    addDamagedFile(first, damaged);
    for (int round = 0; round < 2; round++) {
      long lostBytes = salvageSegment();
      assertTrue(
          lostBytes > SegmentParity.BLOCK_LENGTH && lostBytes < 200_000, "lost " + lostBytes);
      assertNull(first.store.getInfo(KEY));
      assertArrayEquals(
          damaged, Files.readAllBytes(first.directory.resolve("corrupt/0000000000000001-partial")));
    }
  }

  @Test
  void parityOfAnotherSegmentIsNeverUsed() throws IOException {
    byte[] damaged = overwriteRange(FILE, 500_000, 1);
    addDamagedFile(first, Arrays.copyOf(damaged, BlobHeader.LENGTH + PARITY.bodyLength()));
    addDamagedFile(
        second, SalvageTest.createFile(new BlobKey(BLOB_KIND_TILE, 2, 0), writeSegment(7)));
    assertTrue(salvageSegment() > 0);
    assertNull(first.store.getInfo(KEY));
  }

  @Test
  void segmentThatTheCatalogLacksIsRebuiltWithoutItsLengths() throws IOException {
    int indexLengthOffset = BlobHeader.LENGTH + 8;
    for (byte[] damaged :
        List.of(
            overwriteRange(FILE, BlobHeader.LENGTH + 60, 1),
            overwriteRange(FILE, indexLengthOffset, 1),
            overwriteRange(FILE, 0, 512),
            Arrays.copyOf(FILE, BlobHeader.LENGTH + PARITY.bodyLength()))) {
      addDamagedFile(first, damaged);
      assertEquals(0, salvageSegment(0, 0));
      assertArrayEquals(FILE, Files.readAllBytes(first.listFiles("tiles").getFirst()));
    }
  }

  @Test
  void unknownSegmentWhoseIndexIsLostStaysAsItIs() throws IOException {
    byte[] damaged = overwriteRange(FILE, 0, 2 * ROW_LENGTH);
    addDamagedFile(first, damaged);
    CompletionException failure =
        assertThrows(CompletionException.class, () -> salvageSegment(0, 0));
    assertEquals(ErrorCode.DATA_UNAVAILABLE, KelvinException.from(failure).getCode());
    assertArrayEquals(damaged, Files.readAllBytes(first.listFiles("corrupt").getFirst()));
  }

  private void assertRestored() throws IOException {
    assertEquals(0, salvageSegment());
    assertArrayEquals(FILE, Files.readAllBytes(first.listFiles("tiles").getFirst()));
  }

  /** Returns the number of lost bytes. */
  private long salvageSegment() {
    return salvageSegment(SEGMENT.length, INDEX.getIndexLength());
  }

  private long salvageSegment(int length, int indexLength) {
    SalvageBlobRequest request =
        SalvageBlobRequest.newBuilder()
            .setBlob(KEY.toMessage())
            .addSourceAddresses(first.getAddress())
            .addSourceAddresses(second.getAddress())
            .setLength(length)
            .setIndexLength(indexLength)
            .build();
    return first.call(first, BlobMethods.SALVAGE_BLOB, request).join().getLostBytes();
  }

  private static void addDamagedFile(TestNode node, byte[] file) throws IOException {
    try (BlobStore.Draft draft = node.store.createDraft(SEGMENT.length)) {
      draft.publish(KEY, 0, true);
    }
    Files.write(node.listFiles("tiles").getFirst(), file);
    assertFalse(node.service.verify(KEY).join());
  }

  private static byte[] overwriteRange(byte[] file, int offset, int length) {
    byte[] damaged = file.clone();
    for (int index = offset; index < Math.min(offset + length, file.length); index++) {
      damaged[index] ^= (byte) (1 + index % 251);
    }
    return damaged;
  }

  /** The segment has 3 MiB, and so 13 stripes. */
  private static byte[] writeSegment(int firstVersion) {
    List<SegmentInput> inputs = new ArrayList<>();
    for (int version = firstVersion; version < firstVersion + 3; version++) {
      ByteBuffer tile = ByteBuffer.wrap(SalvageTest.encodeTile(version));
      TileIndex index = TileIndex.parse(tile);
      BitSet chunks = new BitSet();
      chunks.set(0, index.getChunkCount());
      var member = SegmentDescription.Member.ofTile("tile-" + version, version, "ff", index);
      inputs.add(new SegmentInput(index, List.of(member), chunks, tile::slice));
    }
    SegmentWriter writer =
        new SegmentWriter(new SegmentDescription.Origin("sst", 1, 0, 1, List.of()), inputs);
    ByteBuffer segment = ByteBuffer.allocate(writer.getLength());
    writer.writeTo((_, bytes) -> segment.put(bytes));
    return segment.array();
  }
}
