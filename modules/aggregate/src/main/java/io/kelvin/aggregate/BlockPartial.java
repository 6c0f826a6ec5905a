package io.kelvin.aggregate;

import io.kelvin.core.Batch;
import java.nio.ByteBuffer;

/**
 * The state of all of a query's aggregates over the cells of one block.
 *
 * <p>The result depends only on the multiset of readings, not on their order or route. A partial is
 * not thread-safe, but the read-only methods may run concurrently once updates have ended. After an
 * update throws, the partial must be discarded.
 */
public interface BlockPartial extends AutoCloseable {
  /** Adds the readings of {@code batch}, which is not modified. */
  void add(Batch batch);

  /** Adds the readings of {@code other}, which has the same layout and is not modified. */
  void merge(BlockPartial other);

  /**
   * Returns the memory that the partial uses without a reservation, at most its dense size. It
   * changes only in an update, and never decreases.
   */
  long getAllocatedBytes();

  /**
   * Returns the first cell in {@code [startCell, endCell)} in which some aggregate has no score
   * above {@code score}, or else {@code endCell}. Only {@code best} and an extreme of float64
   * values have scores. Read-only.
   */
  int findCellNotAbove(int startCell, int endCell, double score);

  /** Returns the number of pieces that together encode this partial, at least 1. Read-only. */
  int getPieceCount();

  /** Encodes one piece, of at most about max(dense size, 1 MiB), in a heap buffer. Read-only. */
  ByteBuffer exportPiece(int pieceIndex);

  /** Like {@link #exportPiece}, but a dense partial includes its empty cells. Read-only. */
  ByteBuffer exportDensePiece(int pieceIndex);

  /** Merges the remaining bytes of {@code piece}, whose position does not change. */
  void importPiece(ByteBuffer piece);

  /**
   * Adds the remaining bytes of {@code rows}: the output of one or more calls of {@link
   * RowBuffer#writeTo}. The position of {@code rows} does not change.
   */
  void importRows(ByteBuffer rows);

  /** Returns one dense little-endian heap buffer per result array. Read-only. */
  ByteBuffer[] finish();

  /** Releases every reservation and deletes every spill file. Only {@code close} may follow. */
  @Override
  void close();
}
