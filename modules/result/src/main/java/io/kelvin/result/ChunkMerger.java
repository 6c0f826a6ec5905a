package io.kelvin.result;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import net.jpountz.lz4.LZ4Factory;

/**
 * Merges the chunks of a mostly empty array into larger ones. The Blosc blocks that no inner chunk
 * touches share one stream, so the time does not grow with the empty cells. Thread-safe.
 *
 * <p>The frames are not shuffled, since the command line does not load the vector module.
 */
public final class ChunkMerger {
  /** A reader decodes a whole chunk for any one cell. */
  private static final int MAX_CHUNK_BYTES = 64 << 20;

  private static final int MAX_BLOCK_BYTES = 128 << 10;

  private final ChunkGrouping grouping;
  private final int outerBytes;
  private final byte[] emptyBlock;
  private final byte[] emptyStream;

  private ChunkMerger(ChunkGrouping grouping) {
    this.grouping = grouping;
    ChunkGrid grid = grouping.getOuterGrid();
    outerBytes = grid.getChunkBytes();
    emptyBlock = new byte[Math.min(outerBytes, MAX_BLOCK_BYTES)];
    if (!grid.isZeroFilled()) {
      int elementBytes = grid.getDataType().getByteCount();
      ByteBuffer first = ByteBuffer.wrap(emptyBlock).order(ByteOrder.LITTLE_ENDIAN);
      if (elementBytes == Float.BYTES) {
        first.putFloat(Float.NaN);
      } else {
        first.putDouble(Double.NaN);
      }
      for (int length = elementBytes; length < emptyBlock.length; length *= 2) {
        System.arraycopy(
            emptyBlock, 0, emptyBlock, length, Math.min(length, emptyBlock.length - length));
      }
    }
    emptyStream = compressBlock(emptyBlock, emptyBlock.length);
  }

  /**
   * Returns a merger for each of a result's arrays. They keep equal chunk shapes, as Dask needs.
   */
  public static List<ChunkMerger> createMergers(List<ChunkGrid> grids) {
    int maxBytes = grids.stream().mapToInt(ChunkGrid::getChunkBytes).max().orElse(1);
    return grids.stream()
        .map(grid -> new ChunkMerger(new ChunkGrouping(grid, MAX_CHUNK_BYTES / maxBytes)))
        .toList();
  }

  public ChunkGrouping getGrouping() {
    return grouping;
  }

  /** Returns the encoded outer chunk that has the encoded inner chunks at the given slots. */
  public byte[] mergeChunks(Map<Integer, byte[]> chunksBySlot) {
    byte[][] blocks = new byte[Math.ceilDiv(outerBytes, emptyBlock.length)][];
    int innerBytes = grouping.getInnerGrid().getChunkBytes();
    chunksBySlot.forEach(
        (slot, chunk) -> copyRows(BloscFrame.decodeFrame(chunk, innerBytes), slot, blocks));
    return encodeFrame(blocks);
  }

  private void copyRows(byte[] elements, int slot, byte[][] blocks) {
    int[] innerShape = grouping.getInnerGrid().getChunkShape();
    int[] outerShape = grouping.getOuterGrid().getChunkShape();
    int[] slotPosition = grouping.getSlotPosition(slot);
    int elementBytes = grouping.getInnerGrid().getDataType().getByteCount();
    // A row is contiguous in both chunks: it has every axis from the last one that has grown.
    int rowBytes = elementBytes;
    for (int axis = innerShape.length - 1; axis >= 0; axis--) {
      rowBytes *= innerShape[axis];
      if (innerShape[axis] != outerShape[axis]) {
        break;
      }
    }
    for (int source = 0; source < elements.length; source += rowBytes) {
      int[] position = ChunkGrid.toPosition(source / elementBytes, innerShape);
      int target = 0;
      for (int axis = 0; axis < position.length; axis++) {
        target = target * outerShape[axis] + slotPosition[axis] * innerShape[axis] + position[axis];
      }
      copyBytes(ByteBuffer.wrap(elements, source, rowBytes), target * elementBytes, blocks);
    }
  }

  private void copyBytes(ByteBuffer source, int targetOffset, byte[][] blocks) {
    int offset = targetOffset % emptyBlock.length;
    for (int index = targetOffset / emptyBlock.length; source.hasRemaining(); index++) {
      if (blocks[index] == null) {
        blocks[index] = emptyBlock.clone();
      }
      source.get(blocks[index], offset, Math.min(source.remaining(), emptyBlock.length - offset));
      offset = 0;
    }
  }

  private byte[] encodeFrame(byte[][] blocks) {
    int emptyOffset = BloscFrame.HEADER_BYTES + blocks.length * Integer.BYTES;
    int[] offsets = new int[blocks.length];
    List<byte[]> streams = new ArrayList<>(List.of(emptyStream));
    int frameLength = emptyOffset + Integer.BYTES + emptyStream.length;
    for (int index = 0; index < blocks.length; index++) {
      int length = Math.min(emptyBlock.length, outerBytes - index * emptyBlock.length);
      if (blocks[index] == null && length == emptyBlock.length) {
        offsets[index] = emptyOffset;
      } else {
        offsets[index] = frameLength;
        streams.add(compressBlock(blocks[index] == null ? emptyBlock : blocks[index], length));
        frameLength += Integer.BYTES + streams.getLast().length;
      }
    }
    ByteBuffer frame = ByteBuffer.allocate(frameLength).order(ByteOrder.LITTLE_ENDIAN);
    BloscFrame.putHeader(
        frame,
        BloscFrame.LZ4_FLAGS,
        1,
        /* length= */ outerBytes,
        /* blockBytes= */ emptyBlock.length,
        frameLength);
    for (int offset : offsets) {
      frame.putInt(offset);
    }
    for (byte[] stream : streams) {
      frame.putInt(stream.length).put(stream);
    }
    return frame.array();
  }

  /** Blosc takes a stream of the block's own length for uncompressed. */
  private static byte[] compressBlock(byte[] block, int length) {
    byte[] stream = LZ4Factory.safeInstance().fastCompressor().compress(block, 0, length);
    return stream.length < length ? stream : Arrays.copyOf(block, length);
  }
}
