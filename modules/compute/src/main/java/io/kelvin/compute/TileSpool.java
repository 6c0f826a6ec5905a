package io.kelvin.compute;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.format.TileIndex;
import io.kelvin.format.TileValidator;
import io.kelvin.protocol.BlobWriter;
import io.kelvin.storage.BlobStore;
import io.kelvin.transport.Payload;
import io.kelvin.transport.PayloadSource;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;

/**
 * Receives and validates a tile into a local draft, which replicas read while it grows. The last
 * byte becomes readable only once the whole tile is valid, so an invalid tile is never stored.
 */
final class TileSpool implements BlobWriter.Source, AutoCloseable {
  private record Waiter(long end, CompletableFuture<Void> arrival) {}

  private final BlobStore.Draft draft;
  private final long length;
  private final PayloadSource body;
  private final Executor executor;
  private final TileValidator validator = new TileValidator();
  private final CRC32C checksum = new CRC32C();
  private final CompletableFuture<TileIndex> index = new CompletableFuture<>();
  private final List<Waiter> waiters = new ArrayList<>();
  private final AtomicLong progressCount = new AtomicLong();
  private long receivedLength;
  private volatile long positionHash;
  private volatile List<Integer> sketchKeys = List.of();

  /** Creates a spool for {@code length} bytes, which it validates and writes on the executor. */
  TileSpool(BlobStore store, long length, PayloadSource body, Executor executor) {
    draft = store.createDraft(length);
    this.length = length;
    this.body = body;
    this.executor = executor;
  }

  /** Starts reading the body; the future completes when all of it has proved valid. */
  CompletableFuture<TileIndex> receive() {
    index.whenComplete((_, _) -> wakeWaiters());
    readBody();
    return index;
  }

  /** Requires that the tile has been received. */
  long getPositionHash() {
    return positionHash;
  }

  /** Requires that the tile has been received. */
  List<Integer> getSketchKeys() {
    return sketchKeys;
  }

  /** Returns a number that grows whenever the body, or the write of a replica, advances. */
  long getProgressCount() {
    return progressCount.get();
  }

  @Override
  public void recordProgress() {
    progressCount.incrementAndGet();
  }

  @Override
  public long getLength() {
    return length;
  }

  @Override
  public CompletableFuture<Payload> read(long offset, int count) {
    CompletableFuture<?> arrival = offset + count == length ? index : awaitBytes(offset + count);
    return arrival.thenApply(_ -> draft.read(offset, count));
  }

  @Override
  public int getChecksum() {
    return (int) checksum.getValue();
  }

  @Override
  public void close() {
    draft.close();
  }

  private void readBody() {
    body.read()
        .thenAcceptAsync(this::append, executor)
        .exceptionally(
            failure -> {
              KelvinException error = KelvinException.from(failure);
              // What is corrupt on a disk is invalid in a request.
              index.completeExceptionally(
                  error.getCode() == ErrorCode.CORRUPT_DATA
                      ? new KelvinException(ErrorCode.INVALID_INPUT, error.getMessage())
                      : error);
              return null;
            });
  }

  private void append(Payload piece) {
    try (piece) {
      ByteBuffer bytes = piece.getBuffer();
      long end = receivedLength + bytes.remaining();
      if (end > length || (end < length && !bytes.hasRemaining())) {
        throw new KelvinException(
            ErrorCode.INVALID_INPUT, "the body does not have its declared " + length + " bytes");
      }
      if (!bytes.hasRemaining()) {
        TileValidator.Result result = validator.finish(this::copyRange);
        positionHash = result.positionHash();
        sketchKeys = result.sketchKeys();
        index.complete(result.index());
        return;
      }
      validator.update(bytes);
      draft.write(receivedLength, bytes);
      checksum.update(bytes);
      synchronized (this) {
        receivedLength = end;
      }
    }
    recordProgress();
    wakeWaiters();
    readBody();
  }

  /** A chunk's times arrive long after its positions, so they are read again from the draft. */
  private ByteBuffer copyRange(int offset, int count) {
    try (Payload bytes = draft.read(offset, count)) {
      return ByteBuffer.allocate(count).put(bytes.getBuffer()).flip();
    } catch (KelvinException failure) {
      // The fault is this node's, and another one can take the tile.
      throw new KelvinException(
          ErrorCode.UNAVAILABLE,
          "reading the spooled tile failed: " + failure.getMessage(),
          failure);
    }
  }

  private CompletableFuture<Void> awaitBytes(long end) {
    Waiter waiter = new Waiter(end, new CompletableFuture<>());
    synchronized (this) {
      waiters.add(waiter);
    }
    wakeWaiters();
    return waiter.arrival();
  }

  private void wakeWaiters() {
    List<Waiter> ready;
    synchronized (this) {
      ready =
          waiters.stream().filter(next -> next.end() <= receivedLength || index.isDone()).toList();
      waiters.removeAll(ready);
    }
    for (Waiter waiter : ready) {
      if (index.isCompletedExceptionally()) {
        waiter.arrival().completeExceptionally(index.exceptionNow());
      } else {
        waiter.arrival().complete(null);
      }
    }
  }
}
