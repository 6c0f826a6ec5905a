package io.kelvin.compute;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.format.TileIndex;
import io.kelvin.protocol.BlobHeader;
import io.kelvin.protocol.BlobMessages;
import io.kelvin.protocol.proto.CompareTilesRequest;
import io.kelvin.storage.BlobContext;
import io.kelvin.storage.BlobKey;
import io.kelvin.storage.RemoteBlob;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Reads verified parts of a stored tile, one at a time, each from the first replica that has it
 * intact. Futures complete on the tile executor.
 *
 * @param failedAddresses are tried last, so that a paused node does not time out for each read
 */
record StoredTileReader(
    BlobContext context, CompareTilesRequest.Tile tile, Set<String> failedAddresses) {
  private static final long READ_TIMEOUT_MILLIS = 10_000;

  CompletableFuture<TileIndex> readIndex() {
    return readRange(
        BlobHeader.OFFSET,
        BlobHeader.LENGTH + tile.getIndexLength(),
        bytes -> TileIndex.parse(BlobHeader.getVerifiedContent(getKey().toMessage(), bytes)));
  }

  CompletableFuture<ByteBuffer> readColumn(TileIndex index, int chunk, int column) {
    return readRange(
        index.getOffset(chunk, column),
        index.getLength(chunk, column),
        bytes -> {
          index.verify(chunk, column, bytes);
          return ByteBuffer.allocate(bytes.remaining()).put(bytes).flip();
        });
  }

  private BlobKey getKey() {
    return BlobKey.of(BlobMessages.createTileId(tile.getBlobId()));
  }

  private <T> CompletableFuture<T> readRange(
      long offset, int length, Function<ByteBuffer, T> parser) {
    List<String> addresses = new ArrayList<>(tile.getReplicaAddressesList());
    addresses.sort(Comparator.comparing(failedAddresses::contains));
    return readReplica(addresses, offset, length, parser);
  }

  private <T> CompletableFuture<T> readReplica(
      List<String> addresses, long offset, int length, Function<ByteBuffer, T> parser) {
    if (addresses.isEmpty()) {
      return CompletableFuture.failedFuture(
          new KelvinException(
              ErrorCode.UNAVAILABLE,
              "the tile \"%s\" may be a duplicate, and has no readable replica to compare; retry, delete it, or use --keep-both"
                  .formatted(tile.getTileId())));
    }
    RemoteBlob blob = new RemoteBlob(context.transport(), addresses.getFirst(), getKey());
    return blob.read(offset, length, READ_TIMEOUT_MILLIS)
        .thenApplyAsync(
            bytes -> {
              try (bytes) {
                return parser.apply(bytes.getBuffer());
              }
            },
            context.tileExecutor())
        .exceptionallyCompose(
            failure -> {
              blob.reportIfCorrupt(KelvinException.from(failure));
              failedAddresses.add(addresses.getFirst());
              return readReplica(addresses.subList(1, addresses.size()), offset, length, parser);
            });
  }
}
