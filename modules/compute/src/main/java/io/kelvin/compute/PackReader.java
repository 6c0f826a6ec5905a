package io.kelvin.compute;

import io.kelvin.protocol.BlobHeader;
import io.kelvin.protocol.proto.BlobId;
import io.kelvin.result.SlicePackIndex;
import io.kelvin.transport.ByteBudget;
import io.kelvin.transport.Payload;
import io.kelvin.transport.PayloadSource;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Reads verified parts of a slice pack from any of its copies, one read at a time. */
final class PackReader {
  /** The parsed index, and its bytes. */
  record Index(SlicePackIndex contents, ByteBuffer bytes) {
    long getPackLength() {
      return bytes.remaining()
          + contents.getEntries().stream().mapToLong(SlicePackIndex.Entry::length).sum();
    }
  }

  private static final int RUN_LENGTH = 1 << 20;

  private final PackCopies copies;
  private final ByteBudget budget;

  PackReader(PackCopies copies, ByteBudget budget) {
    this.copies = copies;
    this.budget = budget;
  }

  CompletableFuture<Index> readIndex() {
    return copies.readFromAny(copy -> readIndex(copy, copies.getBlob()));
  }

  /** Returns the index of one copy, verified to be intact and to belong to {@code blob}. */
  static CompletableFuture<Index> readIndex(PackCopies.Source copy, BlobId blob) {
    return copy.read(0, SlicePackIndex.HEADER_BYTES)
        .thenCompose(
            start -> copy.read(BlobHeader.OFFSET, BlobHeader.LENGTH + parseIndexLength(start)))
        .thenApply(bytes -> parseIndex(blob, bytes));
  }

  /** Returns the concatenated values of consecutive entries. */
  CompletableFuture<Payload> readValues(List<SlicePackIndex.Entry> entries) {
    long offset = entries.getFirst().offset();
    int length = (int) (entries.getLast().offset() + entries.getLast().length() - offset);
    return readRange(
        offset,
        length,
        bytes -> {
          for (SlicePackIndex.Entry entry : entries) {
            entry.verify(bytes.slice((int) (entry.offset() - offset), entry.length()));
          }
        });
  }

  /** Returns the values of all entries, in runs of about {@link #RUN_LENGTH} bytes. */
  PayloadSource streamValues(Index index) {
    List<SlicePackIndex.Entry> entries = index.contents().getEntries();
    return new PayloadSource() {
      private int end;

      @Override
      public CompletableFuture<Payload> read() {
        int start = end;
        for (long length = 0; end < entries.size() && length < RUN_LENGTH; end++) {
          length += entries.get(end).length();
        }
        return start == end
            ? CompletableFuture.completedFuture(Payload.EMPTY)
            : readValues(entries.subList(start, end));
      }
    };
  }

  private CompletableFuture<Payload> readRange(
      long offset, int length, Consumer<ByteBuffer> verifier) {
    // The budget is taken per attempt, so that a read that waits for a recomputation holds none.
    return copies.readFromAny(
        copy ->
            budget
                .acquire(length)
                .thenCompose(_ -> copy.read(offset, length))
                .thenApply(bytes -> verify(bytes, verifier))
                .whenComplete(
                    (_, failure) -> {
                      if (failure != null) {
                        budget.release(length);
                      }
                    })
                .thenApply(bytes -> new BudgetedPayload(bytes, budget)));
  }

  private static int parseIndexLength(Payload header) {
    try (header) {
      return SlicePackIndex.getIndexLength(header.getBuffer());
    }
  }

  private static Index parseIndex(BlobId blob, Payload bytes) {
    try (bytes) {
      ByteBuffer content = BlobHeader.getVerifiedContent(blob, bytes.getBuffer());
      ByteBuffer copy = ByteBuffer.allocate(content.remaining()).put(content).flip();
      return new Index(SlicePackIndex.parse(copy), copy);
    }
  }

  private static Payload verify(Payload bytes, Consumer<ByteBuffer> verifier) {
    try {
      verifier.accept(bytes.getBuffer());
      return bytes;
    } catch (RuntimeException failure) {
      bytes.close();
      throw failure;
    }
  }

  /** Bytes that count against the budget until they are closed or spooled. */
  record BudgetedPayload(Payload bytes, ByteBudget budget) implements Payload {
    /** Returns the bytes without their charge. This payload must not be used afterwards. */
    Payload releaseBudget() {
      budget.release(bytes.getLength());
      return bytes;
    }

    @Override
    public int getLength() {
      return bytes.getLength();
    }

    @Override
    public ByteBuffer getBuffer() {
      return bytes.getBuffer();
    }

    @Override
    public void close() {
      bytes.close();
      budget.release(bytes.getLength());
    }
  }
}
