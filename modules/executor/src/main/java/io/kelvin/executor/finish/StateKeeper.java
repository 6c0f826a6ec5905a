package io.kelvin.executor.finish;

import io.kelvin.aggregate.BlockPartial;
import io.kelvin.executor.session.QuerySession;
import io.kelvin.executor.state.StateSegment;
import io.kelvin.executor.state.StateStore;
import io.kelvin.protocol.proto.FinishSlice;
import io.kelvin.protocol.proto.WorkStats;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes the merged blocks of a slice to the node's {@link StateStore}. They are exported and
 * written in rounds, which bounds the buffers.
 */
final class StateKeeper {
  private static final int MIN_SEGMENT_BYTES = 64 << 10;

  private final QuerySession session;
  private final StateStore.Writer writer;
  private final long maxRoundBytes;
  private final WorkStats.Builder stats;
  private final Queue<Map.Entry<Integer, BlockPartial>> remainingBlocks = new ArrayDeque<>();
  private List<StateSegment> segments = List.of();
  private int nextPiece;
  private long keptBytes;

  private StateKeeper(
      QuerySession session, StateStore.Writer writer, long maxRoundBytes, WorkStats.Builder stats) {
    this.session = session;
    this.writer = writer;
    this.maxRoundBytes = maxRoundBytes;
    this.stats = stats;
  }

  /** Returns null if the slice's state is not to be kept. */
  static @Nullable StateKeeper open(
      QuerySession session, FinishSlice command, WorkStats.Builder stats) {
    int[] starts = session.layout.sliceStarts();
    int slice = command.getSlice();
    StateStore.Writer writer =
        command.getKeepsState()
            ? session
                .resources
                .stateStore()
                .openWriter(
                    session.layout.planHash(), starts[slice], starts[slice + 1] - starts[slice])
            : null;
    return writer == null ? null : new StateKeeper(session, writer, getRoundBytes(command), stats);
  }

  /** Returns the size at which a round ends, or 0 if the slice's state is not to be kept. */
  static long getRoundBytes(FinishSlice command) {
    return command.getKeepsState() ? Math.max(MIN_SEGMENT_BYTES, command.getBufferBytes() / 4) : 0;
  }

  /**
   * Exports the first round of the ascending {@code blocks}, on the worker that has merged them.
   */
  void exportBlocks(Map<Integer, BlockPartial> blocks) {
    remainingBlocks.addAll(blocks.entrySet());
    segments = exportRound();
  }

  /**
   * Writes the state once {@code encoding} has called {@link #exportBlocks}, and then completes as
   * it did, whether or not the state could be written. The blocks must stay open until then.
   */
  <T> CompletableFuture<T> writeAfter(CompletableFuture<T> encoding) {
    return encoding
        .thenCompose(_ -> writeRounds())
        .handle(
            (_, failure) -> {
              writer.close(failure == null);
              return stats.setBytesKept(failure == null ? keptBytes : 0);
            })
        .thenCompose(_ -> encoding);
  }

  private CompletableFuture<Void> writeRounds() {
    CompletableFuture<?> write = writer.writeSegments(segments);
    segments = List.of();
    return write.thenCompose(
        _ ->
            remainingBlocks.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : session
                    .resources
                    .workers()
                    .submitUrgent(session.priority, () -> segments = exportRound())
                    .thenCompose(_ -> writeRounds()));
  }

  private List<StateSegment> exportRound() {
    session.checkOpen();
    long startNanos = session.resources.getNanos();
    List<StateSegment> round = new ArrayList<>();
    for (long roundBytes = 0; roundBytes <= maxRoundBytes && !remainingBlocks.isEmpty(); ) {
      Map.Entry<Integer, BlockPartial> block = remainingBlocks.element();
      ByteBuffer piece = block.getValue().exportPiece(nextPiece++);
      if (round.isEmpty() || round.getLast().getLength() >= MIN_SEGMENT_BYTES) {
        round.add(new StateSegment());
      }
      round.getLast().addPiece(block.getKey(), piece);
      roundBytes += piece.capacity();
      if (nextPiece == block.getValue().getPieceCount()) {
        remainingBlocks.remove();
        nextPiece = 0;
      }
    }
    keptBytes += round.stream().mapToLong(StateSegment::getLength).sum();
    stats.setKeepNanos(stats.getKeepNanos() + session.resources.getNanos() - startNanos);
    return round;
  }
}
