package io.kelvin.client;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.BlockLayout;
import io.kelvin.core.Checksums;
import io.kelvin.core.DataType;
import io.kelvin.core.KelvinException;
import io.kelvin.core.Query;
import io.kelvin.core.QueryParser;
import io.kelvin.core.ResultArray;
import io.kelvin.result.ChunkEncoder;
import io.kelvin.result.ChunkGrid;
import io.kelvin.result.ChunkGrouping;
import io.kelvin.result.ResultSchema;
import io.kelvin.result.SlicePackReader;
import io.kelvin.result.SlicePackWriter;
import io.kelvin.result.ZarrArray;
import io.kelvin.result.ZarrReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes a result of 950 blocks with padded edges, of which every n-th has values. */
class ZarrWriterTest {
  private static final Query QUERY =
      QueryParser.parse(
          """
          {"dataset": "swath", "bbox": [0, 0, 39, 15], "grid": {"resolution": 0.1, "time_step": "P1D"},
           "time": ["2026-01-01", "2026-01-04"],
           "aggregates": {"peak": {"op": "max", "value": "sst"}, "total": {"op": "sum", "value": "sst"},
             "spread": {"op": "histogram", "value": "sst", "range": [270, 300], "bins": 3},
             "n": {"op": "count"}, "mean": {"op": "mean", "value": "sst"}}}
          """);
  private static final BlockLayout LAYOUT = new BlockLayout(QUERY.grid(), 4, 3, 2);
  private static final List<ResultArray> ARRAYS =
      List.of(
          new ResultArray("peak", DataType.FLOAT32, 0, Map.of()),
          new ResultArray("total", DataType.FLOAT64, 0, Map.of(), 0),
          new ResultArray("spread", DataType.UINT32, 3, Map.of()),
          new ResultArray("n", DataType.UINT64, 0, Map.of()),
          new ResultArray("mean", DataType.FLOAT64, 0, Map.of()));
  private static final ResultSchema SCHEMA = new ResultSchema(QUERY, LAYOUT, ARRAYS, 1);

  @TempDir private Path directory;
  private final Set<Path> syncedPaths = ConcurrentHashMap.newKeySet();

  @ParameterizedTest
  @CsvSource({"2, false", "97, true", "1000000, true"})
  void chunksKeepEveryValueAndUseNoFillValueOfZero(int blockStride, boolean isMerged)
      throws IOException {
    var writer = new ChunkFileWriter(directory.resolve("packs"), syncedPaths::add);
    writePacks(writer, createPacks(blockStride));
    ZarrReader sparse = ZarrReader.open(writer.files.getRoot());
    List<double[]> expected =
        ARRAYS.stream().map(array -> sparse.getArray(array.name()).readAll()).toList();

    Path output = finishOutput(writer);

    for (int index = 0; index < ARRAYS.size(); index++) {
      ZarrArray array = ZarrReader.open(output).getArray(ARRAYS.get(index).name());
      assertTrue(array.getFillValue() != 0);
      assertArrayEquals(expected.get(index), array.readAll(), array.getName());
    }
    assertEquals(isMerged, FileTrees.listTree(output).size() < 40);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 97, 1_000_000})
  void shardsHaveEveryChunkAlthoughPacksAreRepeated(int blockStride) throws IOException {
    ZarrWriter writer = createShardWriter();
    List<byte[]> packs = createPacks(blockStride);
    writePacks(writer, packs);
    writePacks(writer, packs);
    checkShards(writer, packs);
  }

  @Test
  void damagedPackAddsNothingToAShard() throws IOException {
    ZarrWriter writer = createShardWriter();
    List<byte[]> packs = createPacks(97);
    byte[] damaged = packs.getFirst().clone();
    damaged[damaged.length - 1] ^= 1;
    assertThrows(KelvinException.class, () -> writePacks(writer, List.of(damaged)));
    writePacks(writer, packs);
    checkShards(writer, packs);
  }

  /** The earlier process has even appended the indices, and then a shard has lost its end. */
  @Test
  void shardsResumeFromTheIntactSlices() throws IOException {
    ZarrWriter earlier = createShardWriter();
    Path root = earlier.files.getRoot();
    var journal = new SliceJournal(root);
    List<byte[]> packs = createPacks(97);
    earlier.writeMetadata(SCHEMA.getMetadata());
    for (int slice = 0; slice < packs.size(); slice++) {
      journal.appendSlice(slice, earlier.writePack(new ByteArrayInputStream(packs.get(slice))));
    }
    Path shard = root.resolve("mean/c.0.0.0");
    byte[] chunks = Files.readAllBytes(shard);
    finishOutput(earlier);
    Files.write(shard, Arrays.copyOf(chunks, chunks.length / 2));

    ZarrWriter writer = createShardWriter();
    journal = new SliceJournal(root);
    writer.writeMetadata(SCHEMA.getMetadata());
    List<byte[]> missingPacks = new ArrayList<>();
    for (int slice = 0; slice < packs.size(); slice++) {
      byte[] pack = packs.get(slice);
      journal
          .findIntactSlice(slice)
          .ifPresentOrElse(
              intact -> intact.forEach(writer::adoptChunk), () -> missingPacks.add(pack));
    }
    assertFalse(missingPacks.isEmpty() || missingPacks.size() == packs.size());
    writePacks(writer, missingPacks.reversed());
    checkShards(writer, packs);
  }

  @ParameterizedTest
  @ValueSource(strings = {"n/c.0.19.0", "n/c.0.0", "n/c.0.0.-1", "n/x", "lat/c.0", "zarr.json"})
  void shardsRefuseAKeyOfNoChunk(String key) {
    SlicePackWriter pack = new SlicePackWriter();
    pack.add(key, new byte[1]);
    assertThrows(
        KelvinException.class, () -> writePacks(createShardWriter(), List.of(pack.toByteArray())));
  }

  @Test
  void failedSyncFailsTheOutput() throws IOException {
    var writer =
        new ChunkFileWriter(
            directory.resolve("packs"),
            path -> {
              if (path.endsWith("mean/c.0.0.1")) {
                throw new IOException("disk error");
              }
            });
    writePacks(writer, createPacks(1));
    assertThrows(IOException.class, writer::finishOutput);
  }

  @Test
  void concatenatedDigestEqualsThatOfTheConcatenatedBytes() {
    byte[] bytes = new byte[300_007];
    new Random(1).nextBytes(bytes);
    for (int split : new int[] {0, 1, 4096, 123_457, bytes.length}) {
      FileDigest first = FileDigest.of(Arrays.copyOf(bytes, split));
      FileDigest second = FileDigest.of(Arrays.copyOfRange(bytes, split, bytes.length));
      assertEquals(FileDigest.of(bytes), first.concatenate(second));
    }
  }

  private ZarrWriter createShardWriter() {
    return new ShardWriter(directory.resolve("packs"), syncedPaths::add);
  }

  /** Returns the output, after checking that it is durable and has a valid checksum. */
  private Path finishOutput(ZarrWriter writer) throws IOException {
    Path output = writer.finishOutput();
    assertTrue(syncedPaths.containsAll(FileTrees.listTree(output)));
    assertTrue(StagedOutput.isZarrResult(output));
    return output;
  }

  private void checkShards(ZarrWriter writer, List<byte[]> packs) throws IOException {
    Map<String, byte[]> chunks = new HashMap<>();
    for (byte[] pack : packs) {
      chunks.putAll(SlicePackReader.readObjects(new ByteArrayInputStream(pack)));
    }
    Path output = finishOutput(writer);
    for (ChunkGrid grid : writer.parseMetadata().getChunkGrids()) {
      ChunkGrouping grouping = ChunkGrouping.forShards(grid);
      assertEquals(1, grouping.getOuterGrid().getChunkCount());
      Path file = output.resolve(grouping.getOuterGrid().formatKey(0));
      ByteBuffer shard = Files.exists(file) ? ByteBuffer.wrap(Files.readAllBytes(file)) : null;
      byte[] emptyChunk = grid.isZeroFilled() ? grid.encodeZeroChunk() : new byte[0];
      for (int index = 0; index < grid.getChunkCount(); index++) {
        int slot = grouping.locateChunk(index).slot();
        assertArrayEquals(
            chunks.getOrDefault(grid.formatKey(index), emptyChunk),
            shard == null ? new byte[0] : readSlot(shard, grouping.getSlotCount(), slot));
      }
    }
  }

  private static byte[] readSlot(ByteBuffer shard, int slotCount, int slot) {
    int indexOffset = shard.capacity() - 16 * slotCount - 4;
    assertEquals(
        Checksums.computeCrc32c(shard.slice(indexOffset, 16 * slotCount)),
        shard.order(ByteOrder.LITTLE_ENDIAN).getInt(shard.capacity() - 4));
    long offset = shard.getLong(indexOffset + 16 * slot);
    byte[] chunk = new byte[offset == -1 ? 0 : (int) shard.getLong(indexOffset + 16 * slot + 8)];
    shard.get((int) Math.max(0, offset), chunk);
    return chunk;
  }

  private static void writePacks(ZarrWriter writer, List<byte[]> packs) throws IOException {
    writer.writeMetadata(SCHEMA.getMetadata());
    for (byte[] pack : packs) {
      writer.writePack(new ByteArrayInputStream(pack));
    }
  }

  /** Returns a pack for each range of 100 blocks. */
  private static List<byte[]> createPacks(int blockStride) {
    List<byte[]> packs = new ArrayList<>();
    Random random = new Random(blockStride);
    for (int start = 0; start < LAYOUT.getBlockCount(); start += 100) {
      SlicePackWriter pack = new SlicePackWriter();
      for (int block = start; block < Math.min(start + 100, LAYOUT.getBlockCount()); block++) {
        for (int index = 0; (block + 1) % blockStride == 0 && index < ARRAYS.size(); index++) {
          pack.add(SCHEMA.getChunkKey(index, block), createChunk(ARRAYS.get(index), random));
        }
      }
      packs.add(pack.toByteArray());
    }
    return packs;
  }

  private static byte[] createChunk(ResultArray array, Random random) {
    ByteBuffer dense =
        ByteBuffer.allocate(LAYOUT.getCellsPerBlock() * array.getBytesPerCell())
            .order(ByteOrder.LITTLE_ENDIAN);
    while (dense.hasRemaining()) {
      dense.putInt(random.nextInt(1 << 20));
    }
    return ChunkEncoder.encode(array, dense.flip());
  }
}
