package io.kelvin.aggregate;

import java.nio.file.Path;

/**
 * The memory budget and disk space for state that grows beyond a partial's dense size.
 *
 * <p>Partials of different blocks may call one context concurrently.
 */
public interface PartialContext {
  /** Reserves {@code bytes} of the memory budget, or returns false without waiting. */
  boolean tryReserve(long bytes);

  /**
   * Like {@link #tryReserve}, for state that would take any amount, and that is cheap to spill. It
   * should leave some memory for the other state.
   */
  default boolean tryReserveBulk(long bytes) {
    return tryReserve(bytes);
  }

  void release(long bytes);

  /**
   * Called at short intervals during every long operation. It can throw to end the operation, after
   * which the partial can only be closed.
   */
  default void recordStep() {}

  /** Returns an existing directory for temporary files, which a partial deletes when closed. */
  Path getSpillDirectory();
}
