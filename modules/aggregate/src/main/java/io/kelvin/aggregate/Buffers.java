package io.kelvin.aggregate;

import io.kelvin.core.Batch;
import io.kelvin.core.DataType;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Creates little-endian buffers. */
final class Buffers {
  /** A source of this size stays in the first-level cache while it is copied. */
  private static final int MAX_PATTERN_BYTES = 8192;

  private Buffers() {}

  static ByteBuffer allocate(long byteCount) {
    return ByteBuffer.allocate(Math.toIntExact(byteCount)).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Like {@link #allocate}, for a result array. Its content is undefined. */
  static ByteBuffer allocateResult(long byteCount) {
    return ByteBuffer.wrap(ArrayPool.allocateBytes(Math.toIntExact(byteCount)))
        .order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Writes the results of {@code length} cells from {@code start} on to a padded array. */
  interface ResultKernel<T> {
    void computeResults(int start, int length, T results);
  }

  static ByteBuffer createFloatResult(int cellCount, ResultKernel<float[]> kernel) {
    ByteBuffer result = allocateResult((long) cellCount * Float.BYTES);
    float[] values = Workspace.getForCurrentThread().floats;
    for (int start = 0; start < cellCount; start += Batch.CAPACITY) {
      int length = Math.min(Batch.CAPACITY, cellCount - start);
      kernel.computeResults(start, length, values);
      result.asFloatBuffer().put(start, values, 0, length);
    }
    return result;
  }

  static ByteBuffer createDoubleResult(int cellCount, ResultKernel<double[]> kernel) {
    ByteBuffer result = allocateResult((long) cellCount * Double.BYTES);
    double[] values = Workspace.getForCurrentThread().doubles;
    for (int start = 0; start < cellCount; start += Batch.CAPACITY) {
      int length = Math.min(Batch.CAPACITY, cellCount - start);
      kernel.computeResults(start, length, values);
      result.asDoubleBuffer().put(start, values, 0, length);
    }
    return result;
  }

  /** Returns a result array of {@code length} times {@code fillValue}, which is 0 for integers. */
  static ByteBuffer allocateFilledResult(long length, DataType dataType, double fillValue) {
    ByteBuffer result = allocateResult(length * dataType.getByteCount());
    if (dataType.getByteCount() == Double.BYTES) {
      result.putDouble(0, fillValue);
    } else {
      result.putFloat(0, (float) fillValue);
    }
    for (int end = dataType.getByteCount(), copiedBytes; end < result.limit(); end += copiedBytes) {
      copiedBytes = Math.min(Math.min(end, MAX_PATTERN_BYTES), result.limit() - end);
      result.put(end, result, 0, copiedBytes);
    }
    return result;
  }

  /** Returns a view of the remaining bytes of {@code buffer}, with its own position. */
  static ByteBuffer viewRemaining(ByteBuffer buffer) {
    return buffer.slice().order(ByteOrder.LITTLE_ENDIAN);
  }

  static void skipBytes(ByteBuffer buffer, int byteCount) {
    buffer.position(buffer.position() + byteCount);
  }
}
