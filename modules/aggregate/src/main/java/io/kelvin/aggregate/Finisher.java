package io.kelvin.aggregate;

import java.nio.ByteBuffer;

/** Computes one or more result arrays of a block from its accumulators, without changing them. */
@FunctionalInterface
interface Finisher {
  /** Stores its arrays at their indices in {@code results}; see {@link BlockPartial#finish}. */
  void finishArrays(Accumulator[] accumulators, ByteBuffer[] results);
}
