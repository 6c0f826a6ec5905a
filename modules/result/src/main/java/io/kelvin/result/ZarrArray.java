package io.kelvin.result;

import io.kelvin.core.DataType;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One array of a stored result. Thread-safe. */
public final class ZarrArray {
  private final String name;
  private final ZarrStore store;
  private final ArrayMetadata metadata;
  private final DataType dataType;
  private final int[] chunkShape;
  private final boolean isCompressed;

  ZarrArray(String name, ZarrStore store, ArrayMetadata metadata) {
    this.name = name;
    this.store = store;
    this.metadata = metadata;
    dataType =
        metadata.dataType().equals(Coordinate.INT64)
            ? DataType.UINT64
            : DataType.fromWireName(metadata.dataType());
    chunkShape = metadata.dimensions().stream().mapToInt(Dimension::chunkLength).toArray();
    List<?> codecs = metadata.codecs();
    isCompressed =
        codecs.size() == 2 && "blosc".equals(Json.asObject(codecs.get(1), "codecs").get("name"));
    if (codecs.size() != (isCompressed ? 2 : 1)
        || !codecs.get(0).equals(ArrayMetadata.BYTES_CODEC)) {
      throw new IllegalArgumentException(name + " has the codecs " + Json.describe(codecs));
    }
  }

  public String getName() {
    return name;
  }

  public List<Dimension> getDimensions() {
    return metadata.dimensions();
  }

  public int[] getShape() {
    return getDimensions().stream().mapToInt(Dimension::length).toArray();
  }

  /** Returns the element type. The int64 {@code time} coordinate, in Unix ms, gives UINT64. */
  public DataType getDataType() {
    return dataType;
  }

  /** Returns the value of an empty cell: 0 or NaN. */
  public double getFillValue() {
    return metadata.fillValue();
  }

  public Map<String, Object> getAttributes() {
    return metadata.attributes();
  }

  /** Returns every element, in row-major order. */
  public double[] readAll() {
    return readRegion(new int[chunkShape.length], getShape());
  }

  /** Returns a box of elements in row-major order; each call decodes the chunks that it touches. */
  public double[] readRegion(int[] start, int[] shape) {
    int rank = chunkShape.length;
    int[] firstChunk = new int[rank];
    int[] endChunk = new int[rank];
    for (int axis = 0; axis < rank; axis++) {
      int length = getDimensions().get(axis).length();
      if (start[axis] < 0 || shape[axis] < 1 || shape[axis] > length - start[axis]) {
        throw new IndexOutOfBoundsException(
            "start " + Arrays.toString(start) + ", shape " + Arrays.toString(shape));
      }
      firstChunk[axis] = start[axis] / chunkShape[axis];
      endChunk[axis] = Math.ceilDiv(start[axis] + shape[axis], chunkShape[axis]);
    }
    double[] region = new double[Arrays.stream(shape).reduce(1, Math::multiplyExact)];
    if (getFillValue() != 0) {
      Arrays.fill(region, getFillValue());
    }
    int[] chunk = firstChunk.clone();
    do {
      ByteBuffer elements = readChunk(chunk);
      if (elements != null) {
        copyIntersection(elements, chunk, region, start, shape);
      }
    } while (advancePosition(chunk, firstChunk, endChunk, rank));
    return region;
  }

  private void copyIntersection(
      ByteBuffer elements, int[] chunk, double[] region, int[] start, int[] shape) {
    int rank = chunkShape.length;
    int[] low = new int[rank];
    int[] high = new int[rank];
    for (int axis = 0; axis < rank; axis++) {
      low[axis] = Math.max(start[axis], chunk[axis] * chunkShape[axis]);
      high[axis] = Math.min(start[axis] + shape[axis], (chunk[axis] + 1) * chunkShape[axis]);
    }
    // The last axes are one run for as long as both the chunk and the region have all of them.
    int runAxis = rank - 1;
    int runLength = high[runAxis] - low[runAxis];
    while (runAxis > 0
        && high[runAxis] - low[runAxis] == chunkShape[runAxis]
        && chunkShape[runAxis] == shape[runAxis]) {
      runAxis--;
      runLength *= high[runAxis] - low[runAxis];
    }
    int[] position = low.clone();
    do {
      int source = 0;
      int target = 0;
      for (int axis = 0; axis < rank; axis++) {
        source = source * chunkShape[axis] + position[axis] % chunkShape[axis];
        target = target * shape[axis] + position[axis] - start[axis];
      }
      dataType.getElements(elements, source, region, target, runLength);
    } while (advancePosition(position, low, high, runAxis));
  }

  /** Steps the first {@code axisCount} axes in row-major order; returns false past the end. */
  private static boolean advancePosition(int[] position, int[] low, int[] high, int axisCount) {
    for (int axis = axisCount - 1; axis >= 0; axis--) {
      if (++position[axis] < high[axis]) {
        return true;
      }
      position[axis] = low[axis];
    }
    return false;
  }

  /** Returns the chunk's elements, or null if it is absent. */
  private @Nullable ByteBuffer readChunk(int[] chunk) {
    StringBuilder key = new StringBuilder(name).append("/c");
    for (int index : chunk) {
      key.append('.').append(index);
    }
    try {
      byte[] bytes = store.readObject(key.toString(), this::decodeChunk);
      return bytes == null ? null : ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    } catch (IOException | IllegalArgumentException | ArithmeticException failure) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          "cannot read chunk " + store + "/" + key + ": " + failure.getMessage(),
          failure);
    }
  }

  private byte[] decodeChunk(byte[] bytes) {
    int byteCount = Arrays.stream(chunkShape).reduce(dataType.getByteCount(), Math::multiplyExact);
    if (!isCompressed && bytes.length != byteCount) {
      throw new IllegalArgumentException("it has " + bytes.length + " bytes, not " + byteCount);
    }
    return isCompressed ? BloscFrame.decodeFrame(bytes, byteCount) : bytes;
  }
}
