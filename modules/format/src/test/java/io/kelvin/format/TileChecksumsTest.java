package io.kelvin.format;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.Checksums;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TileChecksumsTest {
  @Test
  void sampleHasRefinementsAndZOrderCodes() {
    TileIndex index = TileIndex.parse(ByteBuffer.wrap(encodePoints(TileFormat.VERSION_2)));
    assertEquals(2, index.getChunkCount());
    assertNotNull(index.getRefinement(0, TileIndex.LAT_COLUMN));
    assertTrue(index.hasZOrderCodes(0));
  }

  @ParameterizedTest
  @EnumSource
  void blocksCoverRandomTilesWithoutGaps(TileFormat format) {
    for (int seed = 0; seed < 40; seed++) {
      byte[] tile = TileEncoder.encode(RandomTiles.createTile(seed, 200), format).bytes();
      TileChecksums checksums = parseChecksums(tile);
      int entryCount = checksums.getEntryCount();
      assertEquals(
          tile.length,
          entryCount == 0 ? getIndexLength(tile) : checksums.getEndOffset(entryCount - 1));
      assertEquals(List.of(), listDamagedEntries(checksums, tile));
    }
  }

  @ParameterizedTest
  @EnumSource
  void flippedBitDamagesExactlyItsBlock(TileFormat format) {
    byte[] tile = encodePoints(format);
    TileChecksums checksums = parseChecksums(tile);
    for (int offset = getIndexLength(tile), entry = 0; offset < tile.length; offset++) {
      entry += offset == checksums.getEndOffset(entry) ? 1 : 0;
      byte[] damaged = tile.clone();
      damaged[offset] ^= (byte) (1 << (offset % 8));
      assertEquals(List.of(entry), listDamagedEntries(checksums, damaged));
    }
  }

  @ParameterizedTest
  @EnumSource
  void validatorRejectsEveryFlipAndTruncation(TileFormat format) {
    byte[] tile = encodePoints(format);
    for (int offset = 0; offset < tile.length; offset++) {
      byte[] damaged = tile.clone();
      damaged[offset] ^= (byte) (1 << (offset % 8));
      assertCorrupt(() -> TileValidator.validate(ByteBuffer.wrap(damaged)));
      ByteBuffer truncated = ByteBuffer.wrap(tile, 0, offset);
      assertCorrupt(() -> TileValidator.validate(truncated));
    }
  }

  /** Repair parses an index before it knows whether that belongs to the tile. */
  @ParameterizedTest
  @EnumSource
  void malformedIndexIsParsedOrReportedAsCorrupt(TileFormat format) {
    byte[] tile = encodePoints(format);
    int indexLength = getIndexLength(tile);
    for (int bit = 0; bit < indexLength * Byte.SIZE; bit++) {
      int offset = bit / Byte.SIZE;
      assertCorrupt(() -> new TileChecksums(ByteBuffer.wrap(tile, 0, offset)));
      byte[] damaged = tile.clone();
      damaged[offset] ^= (byte) (1 << (bit % Byte.SIZE));
      try {
        TileChecksums checksums = new TileChecksums(ByteBuffer.wrap(damaged, 0, indexLength));
        IntStream.range(0, checksums.getEntryCount()).forEach(checksums::getEndOffset);
      } catch (KelvinException failure) {
        assertEquals(ErrorCode.CORRUPT_DATA, failure.getCode());
      }
    }
  }

  @Test
  void indexOfConstantColumnsIsPaddedToBoundItsHeap() {
    Shape shape = Shape.ofRows(1024, 1024);
    List<PackedColumn> constants =
        IntStream.range(0, 50)
            .mapToObj(
                i ->
                    new PackedColumn(
                        "v" + i,
                        "",
                        PackedType.INT8,
                        new byte[1],
                        Strides.PER_TILE,
                        Packing.IDENTITY))
            .toList();
    PackedColumn time = PackedColumn.ofTime(new long[1], Strides.PER_TILE);
    byte[] tile =
        TileEncoder.encode(
                new TileData(shape, constants.getFirst(), constants.getFirst(), time, constants))
            .bytes();
    TileIndex index = TileValidator.validate(ByteBuffer.wrap(tile));
    TileChecksums checksums = parseChecksums(tile);
    assertEquals(List.of(), listDamagedEntries(checksums, tile));
    assertTrue(
        TileIndex.estimateHeapBytes(index.getIndexLength())
            >= index.getIndexLength() + (long) Integer.BYTES * checksums.getEntryCount());
  }

  @ParameterizedTest
  @EnumSource
  void needsNoVectorApi(TileFormat format, @TempDir Path directory)
      throws IOException, InterruptedException {
    Path file = Files.write(directory.resolve("tile"), encodePoints(format));
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                EntryCounter.class.getName(),
                file.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertEquals(0, process.waitFor(), output);
    assertTrue(output.contains("10 entries"), output);
    assertFalse(output.contains("incubator"), output);
  }

  static final class EntryCounter {
    private EntryCounter() {}

    public static void main(String[] arguments) throws IOException {
      ByteBuffer tile = ByteBuffer.wrap(Files.readAllBytes(Path.of(arguments[0])));
      TileChecksums checksums = new TileChecksums(tile.limit(TileIndex.getIndexLength(tile)));
      System.out.println(
          checksums.getEntryCount() + " entries, the first with " + checksums.getChecksum(0));
    }
  }

  private static byte[] encodePoints(TileFormat format) {
    Random random = new Random(1);
    int count = 1100;
    return TileEncoder.encode(
            ReadingHasherTest.createTile(
                Shape.ofPoints(count),
                random.doubles(count, 10, 12).toArray(),
                random.doubles(count, 20, 22).toArray(),
                random.longs(count, 0, 100).toArray()),
            format)
        .bytes();
  }

  private static int getIndexLength(byte[] tile) {
    return TileIndex.getIndexLength(ByteBuffer.wrap(tile));
  }

  private static TileChecksums parseChecksums(byte[] tile) {
    return new TileChecksums(ByteBuffer.wrap(tile, 0, getIndexLength(tile)));
  }

  private static List<Integer> listDamagedEntries(TileChecksums checksums, byte[] tile) {
    return IntStream.range(0, checksums.getEntryCount())
        .filter(
            entry -> {
              int start = entry == 0 ? getIndexLength(tile) : checksums.getEndOffset(entry - 1);
              ByteBuffer bytes =
                  ByteBuffer.wrap(tile, start, checksums.getEndOffset(entry) - start);
              return Checksums.computeCrc32c(bytes) != checksums.getChecksum(entry);
            })
        .boxed()
        .toList();
  }

  private static void assertCorrupt(Executable action) {
    assertEquals(ErrorCode.CORRUPT_DATA, assertThrows(KelvinException.class, action).getCode());
  }
}
