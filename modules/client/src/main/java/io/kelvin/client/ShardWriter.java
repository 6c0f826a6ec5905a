package io.kelvin.client;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.result.ChunkGrid;
import io.kelvin.result.ChunkGrouping;
import io.kelvin.result.GroupMetadata;
import io.kelvin.result.SlicePackIndex;
import io.kelvin.result.SlicePackReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Appends each chunk to its Zarr shard as it arrives. The metadata must precede every pack. */
final class ShardWriter extends ZarrWriter {
  private record Slot(ShardFile shard, int index) {}

  private final Map<String, ChunkGrouping> groupingsByArray = new ConcurrentHashMap<>();
  private final Map<String, ShardFile> shardsByKey = new ConcurrentHashMap<>();

  ShardWriter(Path root, FileTrees.PathAction sync) {
    super(new OutputFiles(root, sync));
  }

  @Override
  void writeMetadata(Map<String, byte[]> objects) {
    super.writeMetadata(objects);
    for (ChunkGrid grid : parseMetadata().getChunkGrids()) {
      groupingsByArray.put(grid.getName(), ChunkGrouping.forShards(grid));
    }
  }

  @Override
  List<StoredChunk> writePack(InputStream pack) throws IOException {
    SlicePackReader reader = new SlicePackReader(pack);
    List<SlicePackIndex.Entry> entries = reader.getEntries();
    List<Slot> slots = entries.stream().map(entry -> findSlot(entry.key())).toList();
    List<StoredChunk> storedChunks = new ArrayList<>();
    for (int index = 0; index < entries.size(); ) {
      // Consecutive chunks of one shard take one write.
      ShardFile shard = slots.get(index).shard();
      List<ShardFile.Chunk> batch = new ArrayList<>();
      int byteCount = 0;
      do {
        SlicePackIndex.Entry entry = entries.get(index);
        var digest = new FileDigest(entry.length(), entry.checksum());
        batch.add(new ShardFile.Chunk(entry.key(), slots.get(index++).index(), digest));
        byteCount += entry.length();
      } while (index < entries.size()
          && slots.get(index).shard() == shard
          && entries.get(index).length() <= BATCH_BYTES - byteCount);
      storedChunks.addAll(shard.appendChunks(batch, readValues(reader, batch.size(), byteCount)));
    }
    return storedChunks;
  }

  @Override
  void adoptChunk(StoredChunk chunk) {
    Slot slot = findSlot(chunk.key());
    slot.shard().adoptChunk(slot.index(), chunk);
  }

  @Override
  OutputFiles completeArrays(GroupMetadata group) {
    for (ChunkGrouping grouping : groupingsByArray.values()) {
      ChunkGrid grid = grouping.getOuterGrid();
      byte[] zeroChunk = grid.isZeroFilled() ? grouping.getInnerGrid().encodeZeroChunk() : null;
      for (int index = 0; index < grid.getChunkCount(); index++) {
        if (zeroChunk != null) {
          openShard(grouping, index).fillAbsentSlots(zeroChunk);
        }
        ShardFile shard = shardsByKey.remove(grid.formatKey(index));
        if (shard != null) {
          shard.appendIndex();
        }
      }
      group.declareShards(grouping);
    }
    return files;
  }

  private Slot findSlot(String chunkKey) {
    ChunkGrouping grouping = groupingsByArray.get(ChunkGrid.getArrayName(chunkKey));
    if (grouping == null) {
      throw new KelvinException(
          ErrorCode.CORRUPT_DATA, "the result's metadata has no array for the chunk " + chunkKey);
    }
    ChunkGrouping.Location location =
        grouping.locateChunk(grouping.getInnerGrid().parseKey(chunkKey));
    return new Slot(openShard(grouping, location.outerIndex()), location.slot());
  }

  private ShardFile openShard(ChunkGrouping grouping, int shardIndex) {
    return shardsByKey.computeIfAbsent(
        grouping.getOuterGrid().formatKey(shardIndex),
        key -> new ShardFile(files, key, grouping.getSlotCount()));
  }
}
