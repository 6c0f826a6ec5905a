package io.kelvin.client;

import io.kelvin.result.ChunkGrid;
import io.kelvin.result.ChunkGrouping;
import io.kelvin.result.ChunkMerger;
import io.kelvin.result.GroupMetadata;
import io.kelvin.result.SlicePackIndex;
import io.kelvin.result.SlicePackReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Writes each chunk as a file. A mostly empty result gets larger chunks, and hence fewer files. */
final class ChunkFileWriter extends ZarrWriter {
  /** Fewer files of zeros take less time than the start of the LZ4 codec. */
  private static final int MIN_MERGED_ZERO_CHUNK_COUNT = 1000;

  /** Merging one chunk takes about as long as creating and syncing this many files of zeros. */
  private static final int ZERO_CHUNKS_PER_MERGED_CHUNK = 16;

  private final FileTrees.PathAction sync;

  ChunkFileWriter(Path root, FileTrees.PathAction sync) {
    super(new OutputFiles(root, sync));
    this.sync = sync;
  }

  @Override
  List<StoredChunk> writePack(InputStream pack) throws IOException {
    SlicePackReader reader = new SlicePackReader(pack);
    List<StoredChunk> chunks = new ArrayList<>();
    for (SlicePackIndex.Entry entry : reader.getEntries()) {
      var digest = new FileDigest(entry.length(), entry.checksum());
      files.writeFile(entry.key(), readValues(reader, 1, entry.length()), digest);
      chunks.add(new StoredChunk(entry.key(), entry.key(), false, 0, digest));
    }
    return chunks;
  }

  @Override
  void adoptChunk(StoredChunk chunk) {
    files.createParents(chunk.key());
    files.registerFile(chunk.key(), chunk.digest());
  }

  @Override
  OutputFiles completeArrays(GroupMetadata group) throws IOException {
    long storedCount = 0;
    long zeroCount = 0;
    for (ChunkGrid grid : group.getChunkGrids()) {
      int count = files.listChunkKeys(grid).size();
      storedCount += count;
      zeroCount += grid.isZeroFilled() ? grid.getChunkCount() - count : 0;
    }
    if (zeroCount < MIN_MERGED_ZERO_CHUNK_COUNT + ZERO_CHUNKS_PER_MERGED_CHUNK * storedCount) {
      for (ChunkGrid grid : group.getChunkGrids()) {
        writeZeroChunks(grid, files);
      }
      return files;
    }
    var output = new OutputFiles(files.getRoot().resolveSibling("merged"), sync);
    getMetadataObjects().forEach(output::writeFile);
    for (ChunkMerger merger : ChunkMerger.createMergers(group.getChunkGrids())) {
      writeMergedChunks(merger, output);
      writeZeroChunks(merger.getGrouping().getOuterGrid(), output);
      group.declareMergedChunks(merger.getGrouping());
    }
    return output;
  }

  private void writeMergedChunks(ChunkMerger merger, OutputFiles output) throws IOException {
    ChunkGrouping grouping = merger.getGrouping();
    Map<Integer, Map<Integer, String>> keysByOuterIndex = new TreeMap<>();
    for (String key : files.listChunkKeys(grouping.getInnerGrid())) {
      ChunkGrouping.Location location = grouping.locateChunk(grouping.getInnerGrid().parseKey(key));
      keysByOuterIndex
          .computeIfAbsent(location.outerIndex(), _ -> new HashMap<>())
          .put(location.slot(), key);
    }
    for (Map.Entry<Integer, Map<Integer, String>> outerChunk : keysByOuterIndex.entrySet()) {
      Map<Integer, byte[]> chunksBySlot = new HashMap<>();
      for (Map.Entry<Integer, String> slot : outerChunk.getValue().entrySet()) {
        chunksBySlot.put(slot.getKey(), files.readFile(slot.getValue()));
      }
      String key = grouping.getOuterGrid().formatKey(outerChunk.getKey());
      output.writeFile(key, merger.mergeChunks(chunksBySlot));
    }
  }

  private static void writeZeroChunks(ChunkGrid grid, OutputFiles output) {
    if (!grid.isZeroFilled()) {
      return;
    }
    byte[] chunk = grid.encodeZeroChunk();
    FileDigest digest = FileDigest.of(chunk);
    for (int index = 0; index < grid.getChunkCount(); index++) {
      String key = grid.formatKey(index);
      if (!output.hasFile(key)) {
        output.writeFile(key, chunk, digest);
      }
    }
  }
}
