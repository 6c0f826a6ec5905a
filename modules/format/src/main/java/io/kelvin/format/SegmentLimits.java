package io.kelvin.format;

import java.util.HashSet;
import java.util.Set;

/** Sums what some chunks need of the limits of one segment, without building it. */
public final class SegmentLimits {
  /** Leaves space for the longest index, the longest description and the parity. */
  public static final int MAX_CHUNK_BYTES = 900 << 20;

  /** Bounds on the encoded records: two bounds, two bit summaries, a length and a count. */
  private static final int ENTRY_INDEX_BYTES = 30;

  private static final int CHUNK_INDEX_BYTES = 48;
  private static final int DESCRIPTOR_INDEX_BYTES = 24;
  private static final int COLUMN_INDEX_BYTES = 80 + 3 * TileData.MAX_TEXT_LENGTH;
  private static final int FIXED_INDEX_BYTES = 8192;

  /** The buffers of the writer and its transcoder, or of the verifier and its decoders. */
  private static final long FIXED_HEAP_BYTES = 4 << 20;

  private static final long CHUNK_HEAP_BYTES = 768;

  /** An offset in the parsed index, and an offset and a length in the scratch file. */
  private static final long ENTRY_HEAP_BYTES = 3 * Integer.BYTES;

  /** A tile id and a content hash: as objects, and encoded twice. */
  private static final long MEMBER_HEAP_BYTES = 1024;

  private static final long DESCRIPTOR_HEAP_BYTES = 512;

  private record MemberKey(TileIndex index, long version) {}

  private final SegmentSchemas schemas = new SegmentSchemas();
  private final Set<MemberKey> members = new HashSet<>();
  private long chunkCount;
  private long readingCount;
  private long chunkBytes;
  private long descriptorBytes;

  /**
   * Returns about what each chunk adds to {@link #estimateHeapBytes}, beyond its length's share.
   */
  public static long estimateChunkHeapBytes(int columnCount) {
    return CHUNK_HEAP_BYTES
        + 4L * CHUNK_INDEX_BYTES
        + (ENTRY_HEAP_BYTES + 4L * ENTRY_INDEX_BYTES) * columnCount;
  }

  /** Adds a chunk of a tile or a segment. This object keeps {@code index}. */
  public void addChunk(TileIndex index, int chunk) {
    TileIndex view = index.findView(chunk);
    if (schemas.getSchemaCount() == schemas.addView(view)) {
      for (int column = 0; column < view.getColumnCount(); column++) {
        descriptorBytes +=
            DESCRIPTOR_INDEX_BYTES + 3L * view.getDescriptor(column).units().length();
      }
    }
    members.add(new MemberKey(index, index.isSegment() ? index.getMemberVersion(chunk) : 0));
    chunkCount++;
    readingCount += index.getReadingCount(chunk);
    for (int column = 0; column < index.getColumnCount(); column++) {
      chunkBytes += index.getLength(chunk, column);
    }
  }

  /** Returns whether {@link SegmentWriter} accepts the chunks. */
  public boolean isWithinLimits() {
    return getWeight() <= TileIndex.MAX_ENTRY_COUNT
        && schemas.getColumnCount() <= TileIndex.FIRST_VARIABLE_COLUMN + TileData.MAX_VARIABLE_COUNT
        && members.size() <= SegmentTable.MAX_MEMBER_COUNT
        && readingCount <= Shape.MAX_READING_COUNT
        && estimateChunkBytes() <= MAX_CHUNK_BYTES
        && estimateIndexBytes() <= TileIndex.MAX_INDEX_BYTES;
  }

  /** Returns a bound on the heap of the writer or the verifier, beyond that of the inputs. */
  public long estimateHeapBytes() {
    return FIXED_HEAP_BYTES
        + CHUNK_HEAP_BYTES * chunkCount
        + MEMBER_HEAP_BYTES * members.size()
        + DESCRIPTOR_HEAP_BYTES * schemas.getSchemaCount() * schemas.getColumnCount()
        + ENTRY_HEAP_BYTES * getWeight()
        + 4 * estimateIndexBytes()
        + (estimateChunkBytes() + estimateIndexBytes()) / 56;
  }

  /** Returns a bound on the length of the writer's {@link SegmentWriter.Scratch}. */
  public long getScratchLength() {
    return chunkBytes;
  }

  private long getWeight() {
    return SegmentTable.getWeight(chunkCount, schemas.getColumnCount(), schemas.getSchemaCount());
  }

  /** A column chunk of version 1 gains a trailer, and an absent one is 6 bytes. */
  private long estimateChunkBytes() {
    return chunkBytes + 6 * chunkCount * schemas.getColumnCount();
  }

  private long estimateIndexBytes() {
    long recordBytes =
        FIXED_INDEX_BYTES
            + CHUNK_INDEX_BYTES * chunkCount
            + descriptorBytes
            + schemas.getColumnCount()
                * (COLUMN_INDEX_BYTES + schemas.getSchemaCount() + ENTRY_INDEX_BYTES * chunkCount);
    return Math.max(recordBytes, TileHeader.MIN_INDEX_BYTES_PER_ENTRY * getWeight());
  }
}
