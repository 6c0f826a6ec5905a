package io.kelvin.aggregate;

import io.kelvin.core.Batch;
import java.nio.ByteBuffer;

/** Mapped readings of one block, encoded for a holder on another node. Not thread-safe. */
public interface RowBuffer {
  /** Appends the readings of {@code batch}, which is not modified. */
  void append(Batch batch);

  /** Returns the number of bytes that {@link #writeTo} writes. */
  int getByteCount();

  /** Writes the rows at the position of {@code target}, and advances it. */
  void writeTo(ByteBuffer target);

  /** Removes all rows, so that the buffer can be reused. */
  void clear();
}
