package io.kelvin.compute;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.result.SlicePackIndex;
import io.kelvin.storage.RemoteBlob;
import io.kelvin.transport.ByteBudget;
import io.kelvin.transport.Payload;
import io.kelvin.transport.PayloadSource;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Reads verified parts of a slice pack from any of its copies, one read at a time. A read that
 * fails, stalls or has a wrong checksum moves on to the next copy.
 */
final class PackReader {
  /** The parsed index, and the number of bytes that it occupies. */
  record Index(SlicePackIndex contents, int length) {}

  private static final int RUN_LENGTH = 1 << 20;

  /** Each copy is tried with a short timeout, in case it is paused, then with a long one. */
  private static final long[] TIMEOUTS_MILLIS = {1500, 10_000};

  private final List<RemoteBlob> copies;
  private final ByteBudget budget;
  private final Consumer<String> onTimeout;
  private int copyIndex;

  PackReader(List<RemoteBlob> copies, ByteBudget budget, Consumer<String> onTimeout) {
    this.onTimeout = onTimeout;
    this.copies = copies;
    this.budget = budget;
  }

  /** Returns the index, whose own length is verified with it. */
  CompletableFuture<Index> readIndex() {
    return readFromAny(
        0,
        new TreeMap<>(),
        (copy, timeoutMillis) ->
            copy.read(0, SlicePackIndex.HEADER_BYTES, timeoutMillis)
                .thenCompose(header -> copy.read(0, parseIndexLength(header), timeoutMillis))
                .thenApply(PackReader::parseIndex));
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

  CompletableFuture<Payload> readIndexBytes(Index index) {
    return readRange(0, index.length(), SlicePackIndex::parse);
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
    Attempt<Payload> attempt =
        (copy, timeoutMillis) ->
            copy.read(offset, length, timeoutMillis).thenApply(bytes -> verify(bytes, verifier));
    return budget
        .acquire(length)
        .thenCompose(_ -> readFromAny(0, new TreeMap<>(), attempt))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                budget.release(length);
              }
            })
        .thenApply(bytes -> new BudgetedPayload(bytes, budget));
  }

  private <T> CompletableFuture<T> readFromAny(
      int attemptCount, Map<String, KelvinException> failures, Attempt<T> attempt) {
    if (attemptCount == copies.size() * TIMEOUTS_MILLIS.length) {
      return CompletableFuture.failedFuture(createUnreadableError(failures.values()));
    }
    RemoteBlob copy = copies.get(copyIndex);
    return attempt
        .run(copy, TIMEOUTS_MILLIS[attemptCount / copies.size()])
        .exceptionallyCompose(
            failure -> {
              KelvinException error = KelvinException.from(failure);
              copy.reportIfCorrupt(error);
              if (error.getCode() == ErrorCode.TIMEOUT) {
                onTimeout.accept(copy.address());
              }
              failures.put(copy.address(), error);
              copyIndex = (copyIndex + 1) % copies.size();
              return readFromAny(attemptCount + 1, failures, attempt);
            });
  }

  /** A copy that cannot be reached may be back soon, so the client is then told to retry. */
  private static KelvinException createUnreadableError(Collection<KelvinException> failures) {
    boolean isTransient =
        failures.stream()
            .map(KelvinException::getCode)
            .anyMatch(code -> code == ErrorCode.UNAVAILABLE || code == ErrorCode.TIMEOUT);
    return new KelvinException(
        isTransient ? ErrorCode.UNAVAILABLE : ErrorCode.DATA_UNAVAILABLE,
        "no copy of the slice is readable: "
            + String.join("; ", failures.stream().map(Throwable::getMessage).toList()));
  }

  private static int parseIndexLength(Payload header) {
    try (header) {
      return SlicePackIndex.getIndexLength(header.getBuffer());
    }
  }

  private static Index parseIndex(Payload bytes) {
    try (bytes) {
      return new Index(SlicePackIndex.parse(bytes.getBuffer()), bytes.getLength());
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

  private interface Attempt<T> {
    CompletableFuture<T> run(RemoteBlob copy, long timeoutMillis);
  }

  /** Bytes that count against the budget until they have been sent. */
  private record BudgetedPayload(Payload bytes, ByteBudget budget) implements Payload {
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
