package io.kelvin.format;

import static io.kelvin.format.Simd.INTS;
import static io.kelvin.format.Simd.INT_LANES;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.MAX;
import static jdk.incubator.vector.VectorOperators.MIN;
import static jdk.incubator.vector.VectorOperators.XOR;

import java.lang.reflect.Array;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import jdk.incubator.vector.IntVector;

/** Copies one chunk of a source column into a {@link ColumnChunk}, and decodes it. */
final class ColumnLoader {
  private final int[] elementIndices;

  private final double[] packedValues;
  private final int[] extremeKeys = new int[Simd.PADDING];
  private final double[] extremeValues = new double[Simd.PADDING];
  private final Map<Class<?>, Object> scratchArrays = new HashMap<>();

  ColumnLoader(int maxReadingCount) {
    int capacity = ColumnChunk.getCapacity(maxReadingCount);
    elementIndices = new int[capacity];

    packedValues = new double[capacity];
  }

  /** Fills {@code target} and returns the number of values that the valid range removed. */
  int loadColumn(PackedColumn column, MissingValueFilter filter, Chunk chunk, ColumnChunk target) {
    int count = chunk.getShape().readingCount();
    splitKeys(column.type(), gatherElements(column, chunk), count, target);
    ValueConverter converter = ValueConverter.forColumn(column);
    converter.convertKeys(target.keys, target.highKeys, count, target.values);
    if (column.type().getPlaneCount() == 1 && acceptsAllKeys(converter, filter, target, count)) {
      target.validity.fill(count);
      return 0;
    }
    double[] packed = target.values;
    if (!converter.isIdentity()) {
      packed = packedValues;
      converter.convertToPacked(target.keys, target.highKeys, count, packed);
    }
    int removedCount = filter.markMissing(target, packed, count);
    target.validity.assign(target.values, count);
    return removedCount;
  }

  /** Tests the least and greatest key only, which is enough because unpacking is monotonic. */
  private boolean acceptsAllKeys(
      ValueConverter converter, MissingValueFilter filter, ColumnChunk chunk, int count) {
    // Inverting the magnitude of negative floats makes their bits sort as their values do.
    int flip = converter.type().isFloatingPoint() ? Integer.MAX_VALUE : 0;
    int[] keys = chunk.keys;
    Arrays.fill(keys, count, count + INT_LANES, keys[0]);
    IntVector min = IntVector.broadcast(INTS, Integer.MAX_VALUE);
    IntVector max = IntVector.broadcast(INTS, Integer.MIN_VALUE);
    for (int i = 0; i < count; i += INT_LANES) {
      IntVector key = IntVector.fromArray(INTS, keys, i);
      IntVector ordered = key.lanewise(XOR, key.lanewise(ASHR, 31).and(flip));
      min = min.min(ordered);
      max = max.max(ordered);
    }
    int least = min.reduceLanes(MIN);
    int greatest = max.reduceLanes(MAX);
    extremeKeys[0] = least ^ ((least >> 31) & flip);
    extremeKeys[1] = greatest ^ ((greatest >> 31) & flip);
    converter.convertToPacked(extremeKeys, extremeKeys, 2, packedValues);
    converter.convertKeys(extremeKeys, extremeKeys, 2, extremeValues);
    return filter.acceptsPackedRange(packedValues[0], packedValues[1])
        && filter.acceptsValue(extremeValues[0])
        && filter.acceptsValue(extremeValues[1]);
  }

  /** Returns an array of the source's class that starts with the chunk's elements. */
  private Object gatherElements(PackedColumn column, Chunk chunk) {
    Object source = column.values();
    Object target =
        scratchArrays.computeIfAbsent(
            source.getClass(),
            type -> Array.newInstance(type.getComponentType(), elementIndices.length));
    ChunkShape shape = chunk.getShape();
    if (chunk instanceof Chunk.Rectangle rectangle && column.strides().column() == 1) {
      for (int row = 0; row < shape.getRowCount(); row++) {
        int rowStart = rectangle.getRowStart(column.strides(), row);
        System.arraycopy(source, rowStart, target, row * shape.rowLength(), shape.rowLength());
      }
    } else {
      chunk.findElements(column.strides(), elementIndices);
      copyElements(source, elementIndices, shape.readingCount(), target);
    }
    return target;
  }

  private static void copyElements(Object source, int[] indices, int count, Object target) {
    switch (source) {
      case byte[] elements -> {
        for (int i = 0; i < count; i++) {
          ((byte[]) target)[i] = elements[indices[i]];
        }
      }
      case short[] elements -> {
        for (int i = 0; i < count; i++) {
          ((short[]) target)[i] = elements[indices[i]];
        }
      }
      case int[] elements -> {
        for (int i = 0; i < count; i++) {
          ((int[]) target)[i] = elements[indices[i]];
        }
      }
      case long[] elements -> {
        for (int i = 0; i < count; i++) {
          ((long[]) target)[i] = elements[indices[i]];
        }
      }
      case float[] elements -> {
        for (int i = 0; i < count; i++) {
          ((float[]) target)[i] = elements[indices[i]];
        }
      }
      default -> {
        for (int i = 0; i < count; i++) {
          ((double[]) target)[i] = ((double[]) source)[indices[i]];
        }
      }
    }
  }

  private static void splitKeys(PackedType type, Object elements, int count, ColumnChunk target) {
    switch (type) {
      case INT8 -> widenBytes((byte[]) elements, -1, count, target.keys);
      case UINT8 -> widenBytes((byte[]) elements, 0xFF, count, target.keys);
      case INT16 -> widenShorts((short[]) elements, -1, count, target.keys);
      case UINT16 -> widenShorts((short[]) elements, 0xFFFF, count, target.keys);
      case INT32, UINT32 -> {
        System.arraycopy((int[]) elements, 0, target.keys, 0, count);
        Arrays.fill(target.highKeys, 0, count, 0);
      }
      case INT64, UINT64 -> splitLongs((long[]) elements, count, target.keys, target.highKeys);
      case FLOAT32 -> copyFloatBits((float[]) elements, count, target.keys);
      case FLOAT64 -> splitDoubleBits((double[]) elements, count, target.keys, target.highKeys);
    }
  }

  private static void widenBytes(byte[] elements, int mask, int count, int[] keys) {
    for (int i = 0; i < count; i++) {
      keys[i] = elements[i] & mask;
    }
  }

  private static void widenShorts(short[] elements, int mask, int count, int[] keys) {
    for (int i = 0; i < count; i++) {
      keys[i] = elements[i] & mask;
    }
  }

  private static void copyFloatBits(float[] elements, int count, int[] keys) {
    for (int i = 0; i < count; i++) {
      keys[i] = Float.floatToRawIntBits(elements[i]);
    }
  }

  private static void splitLongs(long[] elements, int count, int[] lowKeys, int[] highKeys) {
    for (int i = 0; i < count; i++) {
      lowKeys[i] = (int) elements[i];
      highKeys[i] = (int) (elements[i] >> 32);
    }
  }

  private static void splitDoubleBits(double[] elements, int count, int[] lowKeys, int[] highKeys) {
    for (int i = 0; i < count; i++) {
      long bits = Double.doubleToRawLongBits(elements[i]);
      lowKeys[i] = (int) bits;
      highKeys[i] = (int) (bits >> 32);
    }
  }
}
