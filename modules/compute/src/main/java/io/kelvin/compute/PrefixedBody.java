package io.kelvin.compute;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.format.TileIndex;
import io.kelvin.transport.Payload;
import io.kelvin.transport.PayloadSource;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;

/** An upload's body whose start is read ahead, to learn how much memory its index will take. */
final class PrefixedBody implements PayloadSource {
  private final PayloadSource body;
  private final ArrayDeque<Payload> pieces = new ArrayDeque<>();
  private final ByteBuffer prefix = ByteBuffer.allocate(TileIndex.PREFIX_LENGTH);

  PrefixedBody(PayloadSource body) {
    this.body = body;
  }

  /** Returns the declared length of the index, or fails with INVALID_INPUT. Call it first. */
  CompletableFuture<Integer> readIndexLength() {
    return body.read()
        .thenCompose(
            piece -> {
              synchronized (this) {
                pieces.add(piece);
              }
              int length = Math.min(piece.getLength(), prefix.remaining());
              ByteBuffer bytes = piece.getBuffer();
              prefix.put(bytes.slice(bytes.position(), length));
              return length > 0 && prefix.hasRemaining()
                  ? readIndexLength()
                  : CompletableFuture.completedFuture(parseIndexLength());
            });
  }

  @Override
  public synchronized CompletableFuture<Payload> read() {
    return pieces.isEmpty() ? body.read() : CompletableFuture.completedFuture(pieces.remove());
  }

  @Override
  public synchronized void close() {
    pieces.forEach(Payload::close);
    pieces.clear();
    body.close();
  }

  private int parseIndexLength() {
    try {
      return TileIndex.getIndexLength(prefix.flip());
    } catch (KelvinException failure) {
      throw new KelvinException(ErrorCode.INVALID_INPUT, String.valueOf(failure.getMessage()));
    }
  }
}
