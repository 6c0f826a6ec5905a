package io.kelvin.compute.compaction;

import io.kelvin.format.TileIndex;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * The maximal byte ranges of a file that hold all columns of some of its chunks, in file order. A
 * spool has them concatenated.
 */
final class EntryRanges {
  private final TileIndex index;

  /** The first entry and the end entry of each range, alternating. */
  private final int[] boundaries;

  private final int[] fileOffsets;

  /** The offset of each range in the concatenation, and then the total length. */
  private final int[] spoolOffsets;

  EntryRanges(TileIndex index, BitSet chunks) {
    this.index = index;
    int entryCount = index.getChunkCount() * index.getColumnCount();
    IntStream.Builder changes = IntStream.builder();
    boolean isInRange = false;
    for (int entry = 0; entry <= entryCount; entry++) {
      if (isInRange != (entry < entryCount && chunks.get(index.getEntryChunk(entry)))) {
        changes.add(entry);
        isInRange = !isInRange;
      }
    }
    boundaries = changes.build().toArray();
    fileOffsets = new int[boundaries.length / 2];
    spoolOffsets = new int[fileOffsets.length + 1];
    for (int range = 0; range < fileOffsets.length; range++) {
      fileOffsets[range] = index.getEntryStart(getFirstEntry(range));
      spoolOffsets[range + 1] =
          spoolOffsets[range] + index.getEntryStart(getEndEntry(range)) - fileOffsets[range];
    }
  }

  int getRangeCount() {
    return fileOffsets.length;
  }

  int getFirstEntry(int range) {
    return boundaries[2 * range];
  }

  int getEndEntry(int range) {
    return boundaries[2 * range + 1];
  }

  int getTotalLength() {
    return spoolOffsets[fileOffsets.length];
  }

  /** Returns the heap of this object and of its index. */
  long estimateHeapBytes() {
    return index.estimateHeapBytes() + 4L * Integer.BYTES * fileOffsets.length;
  }

  /** Returns where the concatenation has some bytes of the file, which must be in one range. */
  int getSpoolOffset(long fileOffset, int length) {
    int found = Arrays.binarySearch(fileOffsets, Math.toIntExact(fileOffset));
    int range = found >= 0 ? found : -found - 2;
    int offset = range < 0 ? 0 : spoolOffsets[range] + (int) fileOffset - fileOffsets[range];
    if (range < 0 || offset + length > spoolOffsets[range + 1]) {
      throw new IllegalArgumentException(
          "the %d bytes at offset %d are not in the selected chunks".formatted(length, fileOffset));
    }
    return offset;
  }
}
