package io.kelvin.result;

import io.kelvin.core.DataType;
import io.kelvin.core.Json;
import java.util.List;

/** The chunks of one result array, whose indices follow the row-major order. Immutable. */
public final class ChunkGrid {
  private final String name;
  private final ArrayMetadata metadata;
  private final int[] shape;
  private final int chunkCount;

  ChunkGrid(String name, ArrayMetadata metadata) {
    this.name = name;
    this.metadata = metadata;
    List<Dimension> dimensions = metadata.dimensions();
    shape = new int[dimensions.size()];
    for (int axis = 0; axis < shape.length; axis++) {
      shape[axis] = Math.ceilDiv(dimensions.get(axis).length(), dimensions.get(axis).chunkLength());
    }
    chunkCount = multiplyAll(shape);
  }

  /** Returns the name of the array that has the object {@code key}; the group's is empty. */
  public static String getArrayName(String key) {
    return key.substring(0, Math.max(0, key.lastIndexOf('/')));
  }

  public String getName() {
    return name;
  }

  public int getChunkCount() {
    return chunkCount;
  }

  /** Returns whether an empty cell is 0, and not NaN. */
  public boolean isZeroFilled() {
    return metadata.fillValue() == 0;
  }

  /** Returns the encoded chunk whose elements are all 0. */
  public byte[] encodeZeroChunk() {
    return ZeroChunk.forArray(metadata).encodeChunk();
  }

  public String getKeyPrefix() {
    return name + ResultSchema.CHUNK_PREFIX;
  }

  /** Returns a chunk's key, such as {@code sst_max/c.3.7}. */
  public String formatKey(int chunkIndex) {
    StringBuilder key = new StringBuilder(name).append("/c");
    for (int position : toPosition(chunkIndex, shape)) {
      key.append('.').append(position);
    }
    return key.toString();
  }

  /** Returns the index of the chunk {@code key}, or fails with CORRUPT_DATA. */
  public int parseKey(String key) {
    String prefix = getKeyPrefix();
    String[] fields = key.substring(Math.min(prefix.length(), key.length())).split("\\.", -1);
    int chunkIndex = key.startsWith(prefix) && fields.length == shape.length ? 0 : -1;
    for (int axis = 0; axis < shape.length && chunkIndex >= 0; axis++) {
      int position = BlockDimensions.parseIndex(fields[axis], shape[axis]);
      chunkIndex = position < 0 ? -1 : chunkIndex * shape[axis] + position;
    }
    if (chunkIndex < 0) {
      throw SlicePackIndex.createError(Json.describe(key) + " is no chunk of the array " + name);
    }
    return chunkIndex;
  }

  ArrayMetadata getMetadata() {
    return metadata;
  }

  /** Returns the number of chunks on each axis. */
  int[] getShape() {
    return shape.clone();
  }

  /** Returns the number of elements of a chunk on each axis. */
  int[] getChunkShape() {
    return metadata.dimensions().stream().mapToInt(Dimension::chunkLength).toArray();
  }

  DataType getDataType() {
    return DataType.fromWireName(metadata.dataType());
  }

  /** Returns the decoded length of a chunk. */
  int getChunkBytes() {
    return Math.multiplyExact(multiplyAll(getChunkShape()), getDataType().getByteCount());
  }

  /** Converts a row-major {@code index} in an array of {@code shape}. */
  static int[] toPosition(int index, int[] shape) {
    int[] position = new int[shape.length];
    for (int axis = shape.length - 1; axis >= 0; axis--) {
      position[axis] = index % shape[axis];
      index /= shape[axis];
    }
    return position;
  }

  static int multiplyAll(int[] factors) {
    int product = 1;
    for (int factor : factors) {
      product = Math.multiplyExact(product, factor);
    }
    return product;
  }
}
