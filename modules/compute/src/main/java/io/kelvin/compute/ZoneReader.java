package io.kelvin.compute;

import io.kelvin.compute.StoredTileReader.ColumnChunk;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.core.ZoneGeometry;
import io.kelvin.core.ZoneMapping;
import io.kelvin.executor.session.ZoneSource;
import io.kelvin.format.ColumnDecoder;
import io.kelvin.format.TileIndex;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.CompareTilesRequest;
import io.kelvin.storage.BlobContext;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads uploaded geometry from the storage nodes. It waits for absent replicas, as tasks do. */
final class ZoneReader implements ZoneSource {
  private static final long LEADER_TIMEOUT_MILLIS = 10_000;
  private static final long PREFETCH_BYTES = 1 << 20;
  private static final long RETRY_DELAY_MILLIS = 500;

  /** Allows for a compaction of the tile, and for a replica that is not yet known to be dead. */
  private static final long MIN_TIMEOUT_MILLIS = 30_000;

  private final BlobContext context;
  private final long timeoutMillis;

  ZoneReader(BlobContext context, long outageTimeoutMillis) {
    this.context = context;
    timeoutMillis = Math.max(MIN_TIMEOUT_MILLIS, outageTimeoutMillis);
  }

  @Override
  public CompletableFuture<ZoneGeometry> readGeometry(ZoneMapping zones, BooleanSupplier isNeeded) {
    Read read = new Read(zones, isNeeded);
    context.loop().execute(read::startAttempt);
    return read.completion;
  }

  private final class Read {
    final CompletableFuture<ZoneGeometry> completion = new CompletableFuture<>();

    private final ZoneMapping zones;
    private final BooleanSupplier isNeeded;
    private final Set<String> failedAddresses = ConcurrentHashMap.newKeySet();
    private final long deadlineMillis = context.loop().getMillis() + timeoutMillis;
    private final ColumnDecoder decoder = new ColumnDecoder();
    private final double[] page = new double[ColumnDecoder.OUTPUT_LENGTH];
    private final int[] indices = new int[TileIndex.MAX_CHUNK_READINGS];
    private double[] data = {};

    Read(ZoneMapping zones, BooleanSupplier isNeeded) {
      this.zones = zones;
      this.isNeeded = isNeeded;
    }

    void startAttempt() {
      CompareTilesRequest.Tile request =
          CompareTilesRequest.Tile.newBuilder().setTileId(zones.summary().hash()).build();
      context
          .leader()
          .call(LeaderMethods.LOCATE_ZONES, request, LEADER_TIMEOUT_MILLIS)
          .thenCompose(
              tile -> {
                StoredTileReader reader =
                    new StoredTileReader(context, tile, failedAddresses, PREFETCH_BYTES);
                return reader
                    .readIndex()
                    .thenAcceptAsync(index -> readChunks(reader, index), context.tileExecutor());
              })
          .whenComplete(this::retryIfFailed);
    }

    private void readChunks(StoredTileReader reader, TileIndex index) {
      long length =
          IntStream.range(0, index.getChunkCount()).mapToLong(index::getReadingCount).sum();
      if (length != zones.summary().length()
          || index.getColumnIndex(ZoneMapping.INDEX_VARIABLE) < 0
          || index.getColumnIndex(ZoneMapping.ELEMENT_VARIABLE) < 0) {
        throw zones.createMismatchError();
      }
      data = data.length == 0 ? new double[(int) length] : data;
      readChunk(reader, index, 0);
    }

    /**
     * Starts each read from the last one's completion; a chain of futures could exceed the stack.
     */
    private void readChunk(StoredTileReader reader, TileIndex index, int chunk) {
      if (!isNeeded.getAsBoolean()) {
        throw new KelvinException(ErrorCode.FENCED, "the query has ended");
      }
      if (chunk == index.getChunkCount()) {
        ZoneGeometry geometry = new ZoneGeometry(data);
        zones.checkUploadedGeometry(geometry);
        completion.complete(geometry);
        return;
      }
      decodeColumn(
              reader,
              index,
              chunk,
              ZoneMapping.INDEX_VARIABLE,
              (value, reading) -> indices[reading] = Math.clamp((long) value, 0, data.length - 1))
          .thenCompose(
              _ ->
                  decodeColumn(
                      reader,
                      index,
                      chunk,
                      ZoneMapping.ELEMENT_VARIABLE,
                      (value, reading) -> data[indices[reading]] = value))
          .thenRunAsync(() -> readChunk(reader, index, chunk + 1), context.tileExecutor())
          .whenComplete(this::retryIfFailed);
    }

    private CompletableFuture<Void> decodeColumn(
        StoredTileReader reader, TileIndex index, int chunk, String name, ValueVisitor visitor) {
      int column = index.getColumnIndex(name);
      // Each chunk's indices are read before its elements.
      Stream<ColumnChunk> laterReads =
          IntStream.range(chunk, index.getChunkCount())
              .boxed()
              .flatMap(
                  later ->
                      Stream.of(ZoneMapping.INDEX_VARIABLE, ZoneMapping.ELEMENT_VARIABLE)
                          .map(variable -> new ColumnChunk(later, index.getColumnIndex(variable))))
              .skip(name.equals(ZoneMapping.INDEX_VARIABLE) ? 1 : 2);
      return reader
          .readColumn(index, new ColumnChunk(chunk, column), laterReads)
          .thenAccept(
              bytes -> {
                decoder.open(index, chunk, column, _ -> bytes);
                for (int start = 0, length; (length = decoder.read(page)) > 0; start += length) {
                  for (int offset = 0; offset < length; offset++) {
                    visitor.visitValue(page[offset], start + offset);
                  }
                }
              });
    }

    private void retryIfFailed(@Nullable Object unused, @Nullable Throwable failure) {
      if (failure != null) {
        context.loop().execute(() -> handleFailure(KelvinException.from(failure)));
      }
    }

    private void handleFailure(KelvinException error) {
      if (!isNeeded.getAsBoolean()
          || error.getCode() == ErrorCode.INVALID_QUERY
          || error.getCode() == ErrorCode.INTERNAL) {
        completion.completeExceptionally(error);
      } else if (context.loop().getMillis() < deadlineMillis) {
        context.loop().schedule(RETRY_DELAY_MILLIS, this::startAttempt);
      } else {
        completion.completeExceptionally(
            new KelvinException(
                ErrorCode.DATA_UNAVAILABLE,
                "the geometry of grid.zones, tile %s of dataset %s, has no readable replica"
                    .formatted(zones.summary().hash(), ZoneMapping.UPLOAD_DATASET),
                error));
      }
    }
  }

  @FunctionalInterface
  private interface ValueVisitor {
    void visitValue(double value, int reading);
  }
}
