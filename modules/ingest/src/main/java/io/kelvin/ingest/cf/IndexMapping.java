package io.kelvin.ingest.cf;

import io.kelvin.ingest.source.ArrayStorage;
import io.kelvin.ingest.source.Dimension;
import io.kelvin.ingest.source.NumericArray;
import io.kelvin.ingest.source.SourceVariable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the {@code sources} dimensions of variables, such as stations, with a {@code target}
 * dimension, such as observations, by gathering their values.
 *
 * @param indexReader returns, for each index of {@code target}, a row-major index into {@code
 *     sources} or {@link #NO_INDEX}
 */
record IndexMapping(List<Dimension> sources, Dimension target, Supplier<long[]> indexReader) {
  /** Marks an unused element of the target dimension; its values are missing. */
  static final long NO_INDEX = -1;

  /** Repeats each element of {@code source}, whose length divides that of {@code target}. */
  static IndexMapping ofRepetition(Dimension source, Dimension target) {
    long repeatCount = target.length() / source.length();
    return new IndexMapping(
        List.of(source),
        target,
        () -> LongStream.range(0, target.length()).map(index -> index / repeatCount).toArray());
  }

  boolean appliesTo(SourceVariable variable) {
    return !Collections.disjoint(variable.dimensions(), sources)
        && !variable.dimensions().contains(target);
  }

  /** Returns a view of {@code variable} that has its other dimensions, and then the target. */
  SourceVariable apply(SourceVariable variable) {
    List<Dimension> kept =
        variable.dimensions().stream().filter(dimension -> !sources.contains(dimension)).toList();
    List<Dimension> dimensions = new ArrayList<>(kept);
    dimensions.add(target);
    return new SourceVariable(
        variable.path(),
        variable.type(),
        dimensions,
        variable.attributes(),
        new GatheredStorage(this, variable, kept));
  }

  private record GatheredStorage(IndexMapping mapping, SourceVariable source, List<Dimension> kept)
      implements ArrayStorage {
    @Override
    public boolean isDecoded() {
      return source.storage().isDecoded();
    }

    @Override
    public void checkSupported() {
      source.storage().checkSupported();
    }

    @Override
    public long getBufferBytes() {
      return (long)
          (source.storage().getBufferBytes()
              + (double) source.getElementCount() * source.type().getByteCount()
              + 3.0 * mapping.target.length() * Long.BYTES);
    }

    @Override
    public @Nullable Number getContainerFillValue() {
      return source.storage().getContainerFillValue();
    }

    @Override
    public boolean isPlainHdf5() {
      return source.storage().isPlainHdf5();
    }

    @Override
    public BitSet read(NumericArray output, long[] shape) {
      NumericArray input = NumericArray.allocate(output.type(), source.getElementCount());
      BitSet unwrittenInput = source.storage().read(input, source.getShape());
      long[] indices = mapping.indexReader.get();
      long[] keptStrides = computeStrides(kept);
      long[] sourceStrides = computeStrides(mapping.sources);
      BitSet unwritten = new BitSet();
      for (int outputIndex = 0; outputIndex < output.getLength(); outputIndex++) {
        long index = indices[outputIndex % indices.length];
        if (index == NO_INDEX) {
          unwritten.set(outputIndex);
          continue;
        }
        int inputIndex =
            computeOffset(outputIndex / indices.length, kept, keptStrides)
                + computeOffset(index, mapping.sources, sourceStrides);
        System.arraycopy(input.values(), inputIndex, output.values(), outputIndex, 1);
        unwritten.set(outputIndex, unwrittenInput.get(inputIndex));
      }
      return unwritten;
    }

    /**
     * Returns the source variable's stride along each of {@code dimensions}, or 0 if it lacks it.
     */
    private long[] computeStrides(List<Dimension> dimensions) {
      long[] strides = new long[dimensions.size()];
      long stride = 1;
      for (Dimension dimension : source.dimensions().reversed()) {
        for (int axis = strides.length - 1; axis >= 0; axis--) {
          if (strides[axis] == 0 && dimensions.get(axis).equals(dimension)) {
            strides[axis] = stride;
            break;
          }
        }
        stride *= dimension.length();
      }
      return strides;
    }

    private static int computeOffset(long flatIndex, List<Dimension> dimensions, long[] strides) {
      long offset = 0;
      long remaining = flatIndex;
      for (int axis = strides.length - 1; axis >= 0; axis--) {
        offset += remaining % dimensions.get(axis).length() * strides[axis];
        remaining /= dimensions.get(axis).length();
      }
      return (int) offset;
    }
  }
}
