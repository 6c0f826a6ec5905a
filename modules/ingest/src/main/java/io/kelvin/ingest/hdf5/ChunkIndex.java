package io.kelvin.ingest.hdf5;

import io.kelvin.ingest.source.BlockBuffer;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.NumericArray;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/** Locates the written chunks of a dataset, in any of HDF5's six kinds of index. */
final class ChunkIndex {
  /**
   * A written chunk.
   *
   * @param origin the indices of its first element
   * @param skippedFilters a bit for each filter that was not applied to it
   */
  record Chunk(long[] origin, long address, long byteCount, int skippedFilters) {}

  private static final int BTREE_VERSION_1 = 0;
  private static final int SINGLE_CHUNK = 1;
  private static final int IMPLICIT = 2;
  private static final int FIXED_ARRAY = 3;
  private static final int EXTENSIBLE_ARRAY = 4;
  private static final int BTREE_VERSION_2 = 5;

  final long[] chunkShape;
  final long chunkBytes;

  private final Hdf5File file;
  private final Dataspace space;
  private final int kind;
  private final int flags;
  private final long address;
  private final long singleChunkBytes;
  private final int singleChunkSkippedFilters;

  /** Parses a layout message of the given {@code version}, from after its class. */
  static ChunkIndex parse(
      Hdf5File file, Cursor message, int version, Dataspace space, int elementBytes) {
    return new ChunkIndex(file, message, version, space, elementBytes);
  }

  private ChunkIndex(
      Hdf5File file, Cursor message, int version, Dataspace space, int elementBytes) {
    this.file = file;
    this.space = space;
    flags = version >= 4 ? message.readByte() : 0;
    message.skip(version >= 3 ? 1 : 0);
    long treeAddress = version < 4 ? message.readAddress() : 0;
    int lengthBytes = version < 4 ? 4 : message.readByte();
    chunkShape = new long[space.shape().length];
    for (int axis = 0; axis < chunkShape.length; axis++) {
      chunkShape[axis] = message.readUnsigned(lengthBytes);
    }
    long elementCount = NumericArray.countElements(chunkShape);
    if (elementCount <= 0 || chunkShape.length == 0) {
      throw Failures.createCorrupt("a chunk has " + elementCount + " elements");
    }
    if (elementCount > BlockBuffer.MAX_BYTES / elementBytes) {
      throw Failures.createTooLarge(
          "a chunk of " + elementCount + " elements exceeds " + BlockBuffer.MAX_BYTES + " bytes");
    }
    chunkBytes = elementCount * elementBytes;
    kind = version < 4 ? BTREE_VERSION_1 : message.skip(lengthBytes).readByte();
    boolean isSingleFiltered = kind == SINGLE_CHUNK && (flags & 2) != 0;
    singleChunkBytes = isSingleFiltered ? message.readLength() : chunkBytes;
    singleChunkSkippedFilters = isSingleFiltered ? (int) message.readInt() : 0;
    int parameterBytes =
        switch (kind) {
          case BTREE_VERSION_1, SINGLE_CHUNK, IMPLICIT -> 0;
          case FIXED_ARRAY -> 1;
          case EXTENSIBLE_ARRAY -> 5;
          case BTREE_VERSION_2 -> 6;
          default ->
              throw Failures.createInvalid("HDF5 chunk index type " + kind + " is not supported");
        };
    address = version < 4 ? treeAddress : message.skip(parameterBytes).readAddress();
  }

  /** Returns whether chunks that extend past the dataset's edge are stored without filters. */
  boolean hasUnfilteredEdgeChunks() {
    return (flags & 1) != 0;
  }

  void forEachChunk(Consumer<Chunk> action) {
    if (address == Hdf5File.UNDEFINED_ADDRESS) {
      return;
    }
    int rank = chunkShape.length;
    ObjLongConsumer<Cursor> arrayElementAction =
        (element, position) -> {
          Chunk chunk = parseLocation(element, computeOrigin(position));
          if (chunk.address != Hdf5File.UNDEFINED_ADDRESS) {
            action.accept(chunk);
          }
        };
    switch (kind) {
      case SINGLE_CHUNK ->
          action.accept(
              new Chunk(new long[rank], address, singleChunkBytes, singleChunkSkippedFilters));
      case IMPLICIT -> {
        long chunkCount = 1;
        for (int axis = 0; axis < rank; axis++) {
          chunkCount = Math.multiplyExact(chunkCount, countChunks(axis));
        }
        file.input.checkRange(
            file.baseOffset + address, Math.multiplyExact(chunkCount, chunkBytes));
        for (long position = 0; position < chunkCount; position++) {
          action.accept(
              new Chunk(computeOrigin(position), address + position * chunkBytes, chunkBytes, 0));
        }
      }
      case FIXED_ARRAY -> ChunkArrays.visitFixed(file, address, arrayElementAction);
      case EXTENSIBLE_ARRAY -> ChunkArrays.visitExtensible(file, address, arrayElementAction);
      case BTREE_VERSION_2 ->
          BTrees.forEachRecord(file, address, record -> action.accept(parseRecord(record)));
      default ->
          BTrees.forEachEntry(
              file,
              address,
              16 + 8 * rank,
              (key, chunkAddress) -> action.accept(parseKey(key, chunkAddress)));
    }
  }

  private Chunk parseKey(Cursor key, long chunkAddress) {
    long byteCount = key.readInt();
    int skippedFilters = (int) key.readInt();
    long[] origin = new long[chunkShape.length];
    for (int axis = 0; axis < origin.length; axis++) {
      origin[axis] = key.readUnsigned(8);
    }
    return new Chunk(origin, chunkAddress, byteCount, skippedFilters);
  }

  private Chunk parseRecord(Cursor record) {
    long[] origin = new long[chunkShape.length];
    Cursor location = record.readSlice(record.getRemaining() - 8L * origin.length);
    for (int axis = 0; axis < origin.length; axis++) {
      origin[axis] = record.readUnsigned(8) * chunkShape[axis];
    }
    return parseLocation(location, origin);
  }

  /** Parses an address, followed in a filtered dataset by a size and a filter mask. */
  private Chunk parseLocation(Cursor location, long[] origin) {
    long chunkAddress = location.readAddress();
    if (location.getRemaining() == 0) {
      return new Chunk(origin, chunkAddress, chunkBytes, 0);
    }
    return new Chunk(
        origin,
        chunkAddress,
        location.readUnsigned(location.getRemaining() - 4),
        (int) location.readInt());
  }

  /** Array indexes are row-major over the maximum shape, with the unlimited dimension first. */
  private long[] computeOrigin(long position) {
    long[] origin = new long[chunkShape.length];
    int unlimitedAxis = -1;
    long remaining = position;
    for (int axis = origin.length - 1; axis >= 0; axis--) {
      if (space.maxShape()[axis] < 0) {
        unlimitedAxis = axis;
      } else {
        origin[axis] = remaining % countChunks(axis) * chunkShape[axis];
        remaining /= countChunks(axis);
      }
    }
    if (unlimitedAxis >= 0) {
      origin[unlimitedAxis] = remaining * chunkShape[unlimitedAxis];
    }
    return origin;
  }

  private long countChunks(int axis) {
    return Math.ceilDiv(space.maxShape()[axis], chunkShape[axis]);
  }
}
