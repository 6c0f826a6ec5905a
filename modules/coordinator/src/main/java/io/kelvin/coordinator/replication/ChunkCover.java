package io.kelvin.coordinator.replication;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;

/** Searches for files that together have each chunk of a tile exactly once. */
final class ChunkCover {
  /** Files of one layout never overlap, so only abandoned and rewritten ones cause backtracking. */
  private static final int MAX_STEP_COUNT = 100_000;

  private final SequencedMap<Long, BitSet> chunksByFile;
  private final BitSet missingChunks = new BitSet();
  private final Deque<Long> chosenIds = new ArrayDeque<>();
  private int stepCount;

  private ChunkCover(int chunkCount, SequencedMap<Long, BitSet> chunksByFile) {
    this.chunksByFile = chunksByFile;
    missingChunks.set(0, chunkCount);
  }

  /**
   * Returns the blob ids of such files, and prefers those that are earlier in {@code chunksByFile}.
   */
  static Optional<List<Long>> findFiles(int chunkCount, SequencedMap<Long, BitSet> chunksByFile) {
    ChunkCover search = new ChunkCover(chunkCount, chunksByFile);
    return search.tryComplete() ? Optional.of(List.copyOf(search.chosenIds)) : Optional.empty();
  }

  private boolean tryComplete() {
    int chunk = missingChunks.nextSetBit(0);
    if (chunk < 0) {
      return true;
    }
    for (Map.Entry<Long, BitSet> file : chunksByFile.entrySet()) {
      BitSet chunks = file.getValue();
      if (chunks.get(chunk)
          && ++stepCount <= MAX_STEP_COUNT
          && chunks.stream().allMatch(missingChunks::get)) {
        missingChunks.andNot(chunks);
        chosenIds.addLast(file.getKey());
        if (tryComplete()) {
          return true;
        }
        chosenIds.removeLast();
        missingChunks.or(chunks);
      }
    }
    return false;
  }
}
