package io.kelvin.storage;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.proto.StatBlobResponse;
import io.kelvin.transport.ByteBudget;
import io.kelvin.transport.Payload;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches blobs from other nodes for repair, a few at a time so that queries keep the disk. */
final class BlobCopier {
  private static final Logger LOG = LoggerFactory.getLogger(BlobCopier.class);
  private static final int MAX_CONCURRENT_COPIES = 4;
  private static final int MAX_PENDING_COPIES = 1024;
  private static final int PIECE_LENGTH = 1 << 20;

  /** Four disk reads at any offset. With short pieces a hard disk seeks for half of the time. */
  private static final int LONG_PIECE_LENGTH = 4 * Extent.MAX_READ_LENGTH - BlobFile.PAGE_LENGTH;

  /** A piece is long only if the previous one came at a rate that leaves it far from a timeout. */
  private static final long MIN_LONG_PIECE_BYTES_PER_MILLI = 2_500;

  private static final long STAT_TIMEOUT_MILLIS = 3000;
  private static final long READ_TIMEOUT_MILLIS = 10_000;

  private final BlobContext context;
  private final BlobVerifier verifier;
  private final ByteBudget budget = new ByteBudget((long) MAX_CONCURRENT_COPIES * PIECE_LENGTH);
  private final Map<BlobKey, CompletableFuture<?>> copies = new HashMap<>();

  BlobCopier(BlobContext context, BlobVerifier verifier) {
    this.context = context;
    this.verifier = verifier;
  }

  /**
   * Returns a future that completes when the node has an intact, durable copy.
   *
   * @param tileLength the catalog's length, if the blob is a tile
   */
  CompletableFuture<?> copy(BlobKey key, OptionalLong tileLength, List<String> sourceAddresses) {
    return enqueueTransfer(
        key,
        condition ->
            switch (condition) {
              case INTACT -> replaceIfDifferent(key, tileLength, sourceAddresses);
              case MISSING, CORRUPT -> fetchFromAny(key, tileLength, sourceAddresses, "");
              case UNREADABLE ->
                  fetchFromAny(key, tileLength, sourceAddresses, "")
                      .thenCompose(_ -> checkReplacement(key));
            });
  }

  /**
   * Runs {@code transfer} after the blob's earlier ones, with the condition of its file by then.
   */
  synchronized <T> CompletableFuture<T> enqueueTransfer(
      BlobKey key, Function<BlobStore.Condition, CompletableFuture<T>> transfer) {
    if (copies.size() >= MAX_PENDING_COPIES) {
      throw new KelvinException(ErrorCode.UNAVAILABLE, "too many copies are pending");
    }
    // A repeated request runs after the first and checks again, because a deletion with a lower
    // fence than its own can have removed what the first one wrote.
    CompletableFuture<?> previous = copies.get(key);
    CompletableFuture<?> start =
        previous == null ? CompletableFuture.completedFuture(null) : previous.handle((_, _) -> key);
    CompletableFuture<T> copy =
        start
            .thenCompose(_ -> budget.acquire(PIECE_LENGTH))
            .thenCompose(_ -> verifier.verifyAgain(key))
            .thenCompose(transfer)
            .whenComplete((_, _) -> budget.release(PIECE_LENGTH));
    copies.put(key, copy);
    return copy.whenComplete((_, _) -> forget(key, copy));
  }

  /** An intact file can be that of another tile, which an earlier catalog gave the same id. */
  private CompletableFuture<Void> replaceIfDifferent(
      BlobKey key, OptionalLong tileLength, List<String> addresses) {
    if (tileLength.isEmpty() || addresses.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return context
        .transport()
        .call(addresses.getFirst(), BlobMethods.STAT_BLOB, key.toMessage(), STAT_TIMEOUT_MILLIS)
        .handleAsync(
            (source, failure) -> {
              BlobStore.Info stored = context.store().getInfo(key);
              return stored != null
                  && stored.length() == tileLength.getAsLong()
                  && (failure != null || stored.checksum() == source.getChecksum());
            },
            context.tileExecutor())
        .thenCompose(
            isSame ->
                isSame
                    ? CompletableFuture.completedFuture(null)
                    : fetchFromAny(key, tileLength, addresses, "")
                        .thenRun(() -> LOG.warn("replaced a file of other content with {}", key)));
  }

  /** Supersedes every verdict on the unreadable file that a new copy has replaced. */
  CompletableFuture<Void> checkReplacement(BlobKey key) {
    return verifier
        .verifyAgain(key)
        .thenAccept(
            condition -> {
              if (condition != BlobStore.Condition.INTACT) {
                throw new KelvinException(
                    ErrorCode.UNAVAILABLE, "the new copy of " + key + " is " + condition);
              }
            });
  }

  private synchronized void forget(BlobKey key, CompletableFuture<?> copy) {
    copies.remove(key, copy);
  }

  private CompletableFuture<Void> fetchFromAny(
      BlobKey key, OptionalLong tileLength, List<String> addresses, String reasons) {
    if (addresses.isEmpty()) {
      throw new KelvinException(
          ErrorCode.DATA_UNAVAILABLE, "no source has an intact copy of " + key + reasons);
    }
    RemoteBlob source = new RemoteBlob(context.transport(), addresses.getFirst(), key);
    return context
        .transport()
        .call(source.address(), BlobMethods.STAT_BLOB, key.toMessage(), STAT_TIMEOUT_MILLIS)
        .thenComposeAsync(
            info -> {
              if (info.getLength() != tileLength.orElse(info.getLength())) {
                throw new KelvinException(
                    ErrorCode.NOT_FOUND,
                    "%s has a file of %d bytes instead of %d"
                        .formatted(source.address(), info.getLength(), tileLength.getAsLong()));
              }
              return new Fetch(source, info).run();
            },
            context.getExecutor(key.kind()))
        .exceptionallyCompose(
            failure -> {
              KelvinException error = KelvinException.from(failure);
              if (error.getCode() == ErrorCode.DISK_FULL) {
                throw error;
              }
              source.reportIfCorrupt(error);
              return fetchFromAny(
                  key,
                  tileLength,
                  addresses.subList(1, addresses.size()),
                  reasons + "; " + error.getMessage());
            });
  }

  /** One attempt to fetch a blob from one source. */
  private final class Fetch {
    private final RemoteBlob source;
    private final StatBlobResponse info;
    private final Executor executor;
    private final IncomingBlob incoming;
    private final CompletableFuture<Void> completion = new CompletableFuture<>();

    Fetch(RemoteBlob source, StatBlobResponse info) {
      this.source = source;
      this.info = info;
      executor = context.getExecutor(source.key().kind());
      incoming = new IncomingBlob(context.store(), source.key(), info.getLength());
    }

    CompletableFuture<Void> run() {
      fetchPiece(0, PIECE_LENGTH);
      return completion.whenCompleteAsync((_, _) -> incoming.close(), executor);
    }

    private void fetchPiece(long offset, int maxLength) {
      int length = (int) Math.min(maxLength, info.getLength() - offset);
      IoClass ioClass = source.key().isTile() ? IoClass.REPAIR : IoClass.QUERY;
      long startMillis = context.loop().getMillis();
      context
          .diskQueue()
          .admitWrite(ioClass, length)
          .thenCompose(_ -> source.read(offset, length, READ_TIMEOUT_MILLIS))
          .thenAcceptAsync(piece -> writePiece(offset, piece, startMillis), executor)
          .exceptionally(
              failure -> {
                completion.completeExceptionally(failure);
                return null;
              });
    }

    private void writePiece(long offset, Payload piece, long startMillis) {
      int length = piece.getLength();
      long elapsedMillis = context.loop().getMillis() - startMillis;
      try (piece) {
        incoming.add(offset, piece.getBuffer(), info.getChecksum());
      }
      if (incoming.isComplete()) {
        incoming.publish(true);
        completion.complete(null);
      } else {
        boolean isFast = length >= elapsedMillis * MIN_LONG_PIECE_BYTES_PER_MILLI;
        fetchPiece(offset + length, isFast ? LONG_PIECE_LENGTH : PIECE_LENGTH);
      }
    }
  }
}
