package io.kelvin.ingest.source;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Where and how a container keeps the values of a variable. */
public interface ArrayStorage {
  /** Throws if the values are stored in a way that cannot be read. */
  default void checkSupported() {}

  /** Returns whether the values are computed from unpacked ones, so that no packing applies. */
  default boolean isDecoded() {
    return false;
  }

  /** Returns the bytes of buffers that {@link #read} needs besides its target. */
  long getBufferBytes();

  /** Returns the value that the container itself defines for unwritten elements, if any. */
  default @Nullable Number getContainerFillValue() {
    return null;
  }

  /** Returns whether the values are an HDF5 dataset that no NetCDF library can have created. */
  default boolean isPlainHdf5() {
    return false;
  }

  /**
   * Reads the values, in row-major order, into a {@code target} of the given {@code shape}.
   *
   * @return the indices of the elements that were never written; these stay unchanged
   */
  BitSet read(NumericArray target, long[] shape);
}
