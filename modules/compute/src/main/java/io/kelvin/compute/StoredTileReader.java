package io.kelvin.compute;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.format.MemberIndex;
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
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads verified parts of a stored tile, one at a time, each from the first replica that has it
 * intact. A compacted tile is read from its segments, and has the chunks of its former file.
 * Futures complete on the tile executor.
 */
final class StoredTileReader {
  private static final long READ_TIMEOUT_MILLIS = 10_000;
  private static final long BYTES_PER_INDEX_BYTE = 2;

  /** The records and locations of a compacted tile's column chunks are objects. */
  private static final long BYTES_PER_MEMBER_INDEX_BYTE = 20;

  private final BlobContext context;
  private final CompareTilesRequest.Tile tile;
  private final Set<String> failedAddresses;
  private final @Nullable MemberIndex member;

  /** {@code failedAddresses} are tried last, so that a paused node does not time out each read. */
  StoredTileReader(
      BlobContext context, CompareTilesRequest.Tile tile, Set<String> failedAddresses) {
    this.context = context;
    this.tile = tile;
    this.failedAddresses = failedAddresses;
    member = tile.getSegmentsCount() == 0 ? null : new MemberIndex(tile.getMemberVersion());
  }

  BlobContext getContext() {
    return context;
  }

  CompareTilesRequest.Tile getTile() {
    return tile;
  }

  /**
   * Returns the heap of the tile's index, and of the one segment's index that is read at a time.
   */
  long estimateHeapBytes() {
    int segmentIndexLength =
        tile.getSegmentsList().stream()
            .mapToInt(CompareTilesRequest.Tile::getIndexLength)
            .max()
            .orElse(0);
    return member == null
        ? BYTES_PER_INDEX_BYTE * tile.getIndexLength()
        : BYTES_PER_MEMBER_INDEX_BYTE * tile.getIndexLength()
            + segmentIndexLength
            + TileIndex.estimateHeapBytes(segmentIndexLength);
  }

  /** Must be called once, before {@link #readColumn}. */
  CompletableFuture<TileIndex> readIndex() {
    if (member == null) {
      return readFileIndex(tile);
    }
    CompletableFuture<?> completion = CompletableFuture.completedFuture(null);
    for (CompareTilesRequest.Tile segment : tile.getSegmentsList()) {
      completion =
          completion.thenCompose(_ -> readFileIndex(segment).thenAccept(member::addSegment));
    }
    return completion.thenApply(_ -> member.createIndex());
  }

  CompletableFuture<ByteBuffer> readColumn(TileIndex index, int chunk, int column) {
    if (member == null) {
      return readVerifiedCopy(
          tile,
          index.getOffset(chunk, column),
          index.getLength(chunk, column),
          bytes -> index.verify(chunk, column, bytes));
    }
    MemberIndex.Location location = member.getLocation(chunk, column);
    return readVerifiedCopy(
        tile.getSegments(location.segment()),
        location.offset(),
        location.length(),
        location::verify);
  }

  private CompletableFuture<TileIndex> readFileIndex(CompareTilesRequest.Tile file) {
    return readRange(
        file,
        BlobHeader.OFFSET,
        BlobHeader.LENGTH + file.getIndexLength(),
        bytes -> TileIndex.parse(BlobHeader.getVerifiedContent(getKey(file).toMessage(), bytes)));
  }

  private CompletableFuture<ByteBuffer> readVerifiedCopy(
      CompareTilesRequest.Tile file, int offset, int length, Consumer<ByteBuffer> verifier) {
    return readRange(
        file,
        offset,
        length,
        bytes -> {
          verifier.accept(bytes);
          return ByteBuffer.allocate(bytes.remaining()).put(bytes).flip();
        });
  }

  private static BlobKey getKey(CompareTilesRequest.Tile file) {
    return BlobKey.of(BlobMessages.createTileId(file.getBlobId()));
  }

  private <T> CompletableFuture<T> readRange(
      CompareTilesRequest.Tile file, long offset, int length, Function<ByteBuffer, T> parser) {
    List<String> addresses = new ArrayList<>(file.getReplicaAddressesList());
    addresses.sort(Comparator.comparing(failedAddresses::contains));
    return readReplica(getKey(file), addresses, offset, length, parser);
  }

  private <T> CompletableFuture<T> readReplica(
      BlobKey key,
      List<String> addresses,
      long offset,
      int length,
      Function<ByteBuffer, T> parser) {
    if (addresses.isEmpty()) {
      return CompletableFuture.failedFuture(
          new KelvinException(
              ErrorCode.UNAVAILABLE,
              "the tile \"%s\" may be a duplicate, and has no readable replica to compare; retry, delete it, or use --keep-both"
                  .formatted(tile.getTileId())));
    }
    RemoteBlob blob = new RemoteBlob(context.transport(), addresses.getFirst(), key);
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
              return readReplica(
                  key, addresses.subList(1, addresses.size()), offset, length, parser);
            });
  }
}
