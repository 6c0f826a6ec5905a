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
import io.kelvin.format.PackedColumn;
import io.kelvin.format.PackedType;
import io.kelvin.format.Packing;
import io.kelvin.format.Shape;
import io.kelvin.format.Strides;
import io.kelvin.format.TileData;
import io.kelvin.format.TileEncoder;
import io.kelvin.format.TileIndex;
import io.kelvin.protocol.BlobHeader;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.proto.SalvageBlobRequest;
import io.kelvin.protocol.proto.SalvageBlobResponse;
import io.kelvin.transport.Payload;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Assembles a tile from two damaged files on real disks. Offsets are those of the file. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SalvageTest {
  private static final BlobKey KEY = new BlobKey(BLOB_KIND_TILE, 1, 0);
  private static final byte[] TILE = encodeTile(1);
  private static final TileIndex INDEX = TileIndex.parse(ByteBuffer.wrap(TILE));
  private static final byte[] FILE = createFile(KEY, TILE);
  private static final byte[] OTHER_FILE = createOtherFile();
  private static final int COLUMN = TileIndex.FIRST_VARIABLE_COLUMN;

  /** The extent of one column chunk, and the first page that starts in it. */
  private static final int BLOCK_START = BlobHeader.LENGTH + INDEX.getOffset(5, COLUMN);

  private static final int BLOCK_LENGTH = INDEX.getLength(5, COLUMN);
  private static final int PAGE_START = Math.ceilDiv(BLOCK_START, 4096) * 4096;

  record Damage(String name, UnaryOperator<byte[]> first, UnaryOperator<byte[]> second) {
    @Override
    public String toString() {
      return name;
    }
  }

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

  static Stream<Damage> listRecoverableDamage() {
    int last = FILE.length - 1;
    return Stream.of(
        new Damage("bits in two blocks", flipBits(BLOCK_START), flipBits(last)),
        new Damage("bits in one block", flipBits(BLOCK_START), flipBits(BLOCK_START + 1)),
        new Damage("bits in one byte", flipBits(BLOCK_START), xorByte(BLOCK_START, 2)),
        new Damage("bits in the index", flipBits(100, 300), flipBits(200, 400)),
        new Damage("index length and checksum", flipBits(36 + 9), flipBits(35 + getIndexLength())),
        new Damage("header and last byte", zeroRange(0, 36), flipBits(last)),
        new Damage("both headers", zeroRange(0, 36), overwriteRange(0, 36)),
        new Damage("the id in both headers", flipBits(8), flipBits(8)),
        new Damage("adjacent sectors of the index", zeroRange(0, 512), overwriteRange(512, 512)),
        new Damage(
            "adjacent pages of one block",
            overwriteRange(PAGE_START, 8192),
            zeroRange(PAGE_START + 8192, 8192)),
        new Damage(
            "unaligned ranges of one block",
            overwriteRange(BLOCK_START + 7, 25_000),
            overwriteRange(BLOCK_START + 25_100, 25_000)),
        new Damage(
            "truncation in a block that the other has damaged",
            truncateFile(BLOCK_START + 100),
            overwriteRange(BLOCK_START, 100)),
        new Damage("truncation in the index", truncateFile(300), overwriteRange(0, 300)),
        new Damage("an empty file and a longer one", truncateFile(0), truncateFile(last + 100)),
        new Damage("another tile of the same lengths", _ -> OTHER_FILE, flipBits(3)));
  }

  @ParameterizedTest
  @MethodSource("listRecoverableDamage")
  void salvageRestoresTheOriginalFile(Damage damage) throws IOException {
    for (TestNode target : List.of(first, second)) {
      addDamagedFile(first, damage.first());
      addDamagedFile(second, damage.second());
      assertRestored(target);
    }
  }

  @Test
  void randomDamageOfDifferentSectorsIsRepaired() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 100; round++) {
      int firstSector = random.nextBoolean() ? 0 : random.nextInt(FILE.length / 512 - 8);
      int[] sectors = random.ints(firstSector, firstSector + 8).distinct().limit(4).toArray();
      for (int index = 0; index < 2; index++) {
        addDamagedFile(
            index == 0 ? first : second,
            zeroRange(512 * sectors[index], 512)
                    .andThen(overwriteRange(512 * sectors[index + 2], 512))
                ::apply);
      }
      assertRestored(first);
    }
  }

  @Test
  void lostBlockLeavesPartialFilesAndTheDamagedOnes() throws IOException {
    addDamagedFile(first, flipBits(BLOCK_START, 100));
    addDamagedFile(second, flipBits(BLOCK_START, FILE.length - 1));
    for (TestNode target : List.of(first, second)) {
      assertEquals(BLOCK_LENGTH, salvageTile(target).getLostBytes());
      assertArrayEquals(flipBits(BLOCK_START).apply(FILE.clone()), readServedFile(target));
      assertNull(target.store.getInfo(KEY));
      assertEquals(2, target.listFiles("corrupt").size());
    }
  }

  @Test
  void partialFileIsRewrittenOnlyIfItIsDamaged() throws IOException {
    addDamagedFile(first, flipBits(BLOCK_START));
    salvageTile(first);
    Path path = first.directory.resolve("corrupt/0000000000000001-partial");
    byte[] expected = Files.readAllBytes(path);
    Object inode = Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    salvageTile(first);
    assertEquals(inode, Files.readAttributes(path, BasicFileAttributes.class).fileKey());
    for (UnaryOperator<byte[]> damage :
        List.of(flipBits(1), flipBits(100), flipBits(FILE.length - 1), truncateFile(1 << 24))) {
      Files.write(path, damage.apply(expected.clone()));
      salvageTile(first);
      assertArrayEquals(expected, readServedFile(first));
    }
  }

  @Test
  void intactCopyReplacesAPartialFileThatReadsHaveOpened() throws IOException {
    addDamagedFile(first, flipBits(BLOCK_START));
    salvageTile(first);
    readServedFile(first);
    addDamagedFile(second, flipBits(100));
    assertRestored(first);
  }

  @Test
  void indexOfAnotherTileIsNeverAdopted() throws IOException {
    for (UnaryOperator<byte[]> damage :
        List.of(zeroRange(36, getIndexLength()), zeroRange(0, 36 + getIndexLength()))) {
      addDamagedFile(first, damage);
      addDamagedFile(second, _ -> OTHER_FILE);
      assertEquals(TILE.length, salvageTile(first).getLostBytes());
      assertNull(first.store.getInfo(KEY));
    }
  }

  @Test
  void unreachableSourceIsReported() throws IOException {
    addDamagedFile(first, flipBits(BLOCK_START));
    assertFalse(salvageTile(first).getHasUnreachableSource());
    second.transport.close();
    assertTrue(salvageTile(first).getHasUnreachableSource());
  }

  @Test
  void partialFileRespectsTheQuota() throws IOException {
    try (TestNode full = new TestNode(directory.resolve("full"), TILE.length + 100, null)) {
      addDamagedFile(full, flipBits(BLOCK_START));
      try (BlobStore.Draft _ = full.store.createDraft(200)) {
        CompletionException failure =
            assertThrows(CompletionException.class, () -> salvageTile(full));
        assertEquals(ErrorCode.DISK_FULL, KelvinException.from(failure).getCode());
      }
      assertEquals(1, full.listFiles("corrupt").size());
    }
  }

  private void assertRestored(TestNode target) throws IOException {
    assertEquals(0, salvageTile(target).getLostBytes());
    assertArrayEquals(FILE, Files.readAllBytes(target.listFiles("tiles").getFirst()));
    assertArrayEquals(FILE, readServedFile(target));
    assertEquals(List.of(), target.listFiles("corrupt"));
  }

  private SalvageBlobResponse salvageTile(TestNode target) {
    SalvageBlobRequest request =
        SalvageBlobRequest.newBuilder()
            .setBlob(KEY.toMessage())
            .addAllSourceAddresses(
                Stream.of(target, first, second).distinct().map(TestNode::getAddress).toList())
            .setLength(TILE.length)
            .setIndexLength(getIndexLength())
            .build();
    return target.call(target, BlobMethods.SALVAGE_BLOB, request).join();
  }

  private static byte[] readServedFile(TestNode node) {
    BlobStore.Range range = new BlobStore.Range(KEY, BlobHeader.OFFSET, FILE.length);
    try (Payload payload = node.store.read(List.of(range), _ -> {})) {
      byte[] bytes = new byte[payload.getLength()];
      payload.getBuffer().get(bytes);
      return bytes;
    }
  }

  private static void addDamagedFile(TestNode node, UnaryOperator<byte[]> damage)
      throws IOException {
    try (BlobStore.Draft draft = node.store.createDraft(TILE.length)) {
      draft.publish(KEY, 0, true);
    }
    Files.write(node.listFiles("tiles").getFirst(), damage.apply(FILE.clone()));
    assertFalse(node.service.verify(KEY).join());
  }

  private static int getIndexLength() {
    return INDEX.getIndexLength();
  }

  private static UnaryOperator<byte[]> flipBits(int... offsets) {
    return file -> {
      Arrays.stream(offsets).forEach(offset -> file[offset] ^= 1);
      return file;
    };
  }

  private static UnaryOperator<byte[]> xorByte(int offset, int mask) {
    return file -> {
      file[offset] ^= (byte) mask;
      return file;
    };
  }

  private static UnaryOperator<byte[]> zeroRange(int offset, int length) {
    return file -> ByteBuffer.wrap(file).put(offset, new byte[length]).array();
  }

  private static UnaryOperator<byte[]> overwriteRange(int offset, int length) {
    return file -> ByteBuffer.wrap(file).put(offset, TestNode.createBytes(length, offset)).array();
  }

  private static UnaryOperator<byte[]> truncateFile(int length) {
    return file -> Arrays.copyOf(file, length);
  }

  /** The length of an index depends on the values, so only some seeds give the tile's length. */
  private static byte[] createOtherFile() {
    byte[] tile =
        LongStream.range(2, 100)
            .mapToObj(SalvageTest::encodeTile)
            .filter(other -> other.length == TILE.length)
            .findFirst()
            .orElseThrow();
    return createFile(new BlobKey(BLOB_KIND_TILE, 2, 0), tile);
  }

  static byte[] createFile(BlobKey key, byte[] tile) {
    return ByteBuffer.allocate(BlobHeader.LENGTH + tile.length)
        .put(new BlobHeader(key.toMessage(), tile.length, TestNode.computeChecksum(tile)).encode())
        .put(tile)
        .array();
  }

  /** The tile has 16 chunks, and 1 MiB of incompressible values. */
  static byte[] encodeTile(long seed) {
    int side = 512;
    Shape shape = Shape.ofRows(side, side);
    float[] lat = new float[side * side];
    float[] lon = new float[side * side];
    for (int reading = 0; reading < lat.length; reading++) {
      lat[reading] = Math.floorDiv(reading, side) / 16f;
      lon[reading] = reading % side / 16f;
    }
    int[] values = new SplittableRandom(seed).ints(lat.length).toArray();
    Strides dense = shape.getDenseStrides();
    return TileEncoder.encode(
            new TileData(
                shape,
                new PackedColumn("lat", "", PackedType.FLOAT32, lat, dense, Packing.IDENTITY),
                new PackedColumn("lon", "", PackedType.FLOAT32, lon, dense, Packing.IDENTITY),
                PackedColumn.ofTime(new long[] {0}, Strides.PER_TILE),
                List.of(
                    new PackedColumn("v", "", PackedType.INT32, values, dense, Packing.IDENTITY))))
        .bytes();
  }
}
