package io.kelvin.executor.task;

import io.kelvin.aggregate.BlockPartial;
import io.kelvin.aggregate.PartialContext;
import io.kelvin.aggregate.RowBuffer;
import io.kelvin.core.Batch;
import io.kelvin.core.Optimization;
import io.kelvin.executor.partial.Fragments;
import io.kelvin.executor.partial.QueryLayout;
import io.kelvin.protocol.proto.SliceContribution;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A task's readings for one block of a remote holder. They are kept as rows until those outgrow the
 * block's accumulator, and are combined from then on. Fewer rows are combined before they are sent,
 * if that makes them smaller.
 */
final class OutgoingBlock implements AutoCloseable {
  private final int block;
  private final QueryLayout layout;
  private final PartialContext context;
  private @Nullable RowBuffer rows;
  private @Nullable BlockPartial combined;

  OutgoingBlock(int block, QueryLayout layout, PartialContext context) {
    this.block = block;
    this.layout = layout;
    this.context = context;
  }

  /** Returns whether combining bounds the size of a block's contribution. */
  static boolean isCombinable(QueryLayout layout) {
    return layout.accumulator().getVariableBytesPerReading() == 0
        && layout.query().isEnabled(Optimization.COMBINING);
  }

  /**
   * Returns whether neither a task's readings nor its blocks bound the size of its contributions.
   */
  static boolean hasUnboundedRows(QueryLayout layout) {
    return layout.query().grid().hasFootprints() && !isCombinable(layout);
  }

  void add(Batch batch) {
    if (combined != null) {
      combined.add(batch);
      return;
    }
    if (rows == null) {
      rows = layout.accumulator().newRowBuffer();
    }
    rows.append(batch);
    if (rows.getByteCount() > layout.getBlockBytes() && isCombinable(layout)) {
      combineRows(encodeRows(rows));
      rows = null;
    }
  }

  void writeTo(Fragments fragments, SliceContribution.Builder slice) {
    ByteBuffer rowBytes = rows == null ? null : encodeRows(rows);
    if (rowBytes != null && isCombinable(layout)) {
      combineRows(rowBytes);
    }
    List<ByteBuffer> pieces = new ArrayList<>();
    long pieceBytes = 0;
    while (combined != null && pieces.size() < combined.getPieceCount()) {
      pieces.add(combined.exportPiece(pieces.size()));
      pieceBytes += pieces.getLast().remaining();
    }
    if (rowBytes != null && (combined == null || rowBytes.remaining() <= pieceBytes)) {
      slice.addFragments(fragments.addFragment(block, rowBytes, true));
    } else {
      pieces.forEach(piece -> slice.addFragments(fragments.addFragment(block, piece, false)));
    }
  }

  private void combineRows(ByteBuffer rowBytes) {
    combined = layout.accumulator().newSparsePartial(layout.blocks().getCellsPerBlock(), context);
    combined.importRows(rowBytes);
  }

  @Override
  public void close() {
    if (combined != null) {
      combined.close();
    }
    combined = null;
    rows = null;
  }

  private static ByteBuffer encodeRows(RowBuffer rows) {
    ByteBuffer bytes = ByteBuffer.allocate(rows.getByteCount());
    rows.writeTo(bytes);
    return bytes.flip();
  }
}
