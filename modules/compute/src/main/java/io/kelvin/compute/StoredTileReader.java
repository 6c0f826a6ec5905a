package io.kelvin.compute;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.format.MemberIndex;
import io.kelvin.format.TileIndex;
import io.kelvin.protocol.BlobHeader;
import io.kelvin.protocol.BlobMessages;
import io.kelvin.protocol.proto.CompareTilesRequest;
import io.kelvin.protocol.proto.ReadBlobsRequest;
import io.kelvin.storage.BlobContext;
import io.kelvin.storage.BlobKey;
import io.kelvin.storage.RemoteBlob;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads verified parts of a stored tile, one request at a time, each from the first replica that
 * has it intact. A compacted tile is read from its segments, and has the chunks of its former file.
 * Futures complete on the tile executor.
 */
final class StoredTileReader {
  /** The heap that a prefetched range takes besides its bytes. */
  private static final int BYTES_PER_RANGE = 256;

  private static final long READ_TIMEOUT_MILLIS = 10_000;
  private static final long BYTES_PER_INDEX_BYTE = 2;

  /** The records and locations of a compacted tile's column chunks are objects. */
  private static final long BYTES_PER_MEMBER_INDEX_BYTE = 20;

  record ColumnChunk(int chunk, int column) {}

  private record Range(
      ColumnChunk columnChunk,
      CompareTilesRequest.Tile file,
      int offset,
      int length,
      Consumer<ByteBuffer> verifier) {
    ByteBuffer copyVerifiedBytes(ByteBuffer bytes) {
      verifier.accept(bytes);
      return ByteBuffer.allocate(bytes.remaining()).put(bytes).flip();
    }
  }

  private final BlobContext context;
  private final CompareTilesRequest.Tile tile;
  private final Set<String> failedAddresses;
  private final long prefetchBytes;
  private final @Nullable MemberIndex member;
  private final Map<ColumnChunk, ByteBuffer> prefetchedBytes = new HashMap<>();
  private boolean hasPrefetchFailed;

  /** {@code failedAddresses} are tried last, so that a paused node does not time out each read. */
  StoredTileReader(
      BlobContext context,
      CompareTilesRequest.Tile tile,
      Set<String> failedAddresses,
      long prefetchBytes) {
    this.prefetchBytes = prefetchBytes;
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

  /**
   * Returns the bytes of {@code columnChunk}. Unless an earlier call has fetched them, it also
   * fetches the first of {@code laterReads}, which the caller must then read in that order.
   */
  CompletableFuture<ByteBuffer> readColumn(
      TileIndex index, ColumnChunk columnChunk, Stream<ColumnChunk> laterReads) {
    CompletableFuture<?> prefetch =
        prefetchedBytes.isEmpty() && !hasPrefetchFailed
            ? prefetchColumns(index, Stream.concat(Stream.of(columnChunk), laterReads))
            : CompletableFuture.completedFuture(null);
    return prefetch.thenCompose(
        _ -> {
          ByteBuffer bytes = prefetchedBytes.remove(columnChunk);
          if (bytes != null) {
            return CompletableFuture.completedFuture(bytes);
          }
          Range range = locateColumn(index, columnChunk);
          return readRange(range.file(), range.offset(), range.length(), range::copyVerifiedBytes);
        });
  }

  /** Never fails: a range that this does not fetch is read by itself, from any replica. */
  private CompletableFuture<?> prefetchColumns(TileIndex index, Stream<ColumnChunk> reads) {
    Map<Long, List<Range>> rangesByBlobId = new LinkedHashMap<>();
    long totalLength = 0;
    for (ColumnChunk columnChunk : reads.limit(prefetchBytes / BYTES_PER_RANGE).toList()) {
      Range range = locateColumn(index, columnChunk);
      totalLength += range.length() + BYTES_PER_RANGE;
      if (totalLength > prefetchBytes) {
        break;
      }
      rangesByBlobId.computeIfAbsent(range.file().getBlobId(), _ -> new ArrayList<>()).add(range);
    }
    CompletableFuture<?> completion = CompletableFuture.completedFuture(null);
    for (List<Range> ranges : rangesByBlobId.values()) {
      completion = completion.thenCompose(_ -> prefetchRanges(ranges));
    }
    return completion
        .whenComplete((_, failure) -> hasPrefetchFailed = failure != null)
        .exceptionally(_ -> null);
  }

  private CompletableFuture<?> prefetchRanges(List<Range> ranges) {
    ranges.sort(Comparator.comparingInt(Range::offset));
    ReadBlobsRequest.Builder request = ReadBlobsRequest.newBuilder();
    ranges.forEach(range -> request.addOffsets(range.offset()).addLengths(range.length()));
    return readRanges(
        ranges.getFirst().file(),
        request.build(),
        bytes -> {
          int position = bytes.position();
          for (Range range : ranges) {
            ByteBuffer copy = range.copyVerifiedBytes(bytes.slice(position, range.length()));
            prefetchedBytes.put(range.columnChunk(), copy);
            position += range.length();
          }
          return ranges;
        });
  }

  private Range locateColumn(TileIndex index, ColumnChunk columnChunk) {
    int chunk = columnChunk.chunk();
    int column = columnChunk.column();
    if (member == null) {
      return new Range(
          columnChunk,
          tile,
          index.getOffset(chunk, column),
          index.getLength(chunk, column),
          bytes -> index.verify(chunk, column, bytes));
    }
    MemberIndex.Location location = member.getLocation(chunk, column);
    return new Range(
        columnChunk,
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

  private static BlobKey getKey(CompareTilesRequest.Tile file) {
    return BlobKey.of(BlobMessages.createTileId(file.getBlobId()));
  }

  private <T> CompletableFuture<T> readRange(
      CompareTilesRequest.Tile file, long offset, int length, Function<ByteBuffer, T> parser) {
    return readRanges(
        file, ReadBlobsRequest.newBuilder().addOffsets(offset).addLengths(length).build(), parser);
  }

  private <T> CompletableFuture<T> readRanges(
      CompareTilesRequest.Tile file, ReadBlobsRequest ranges, Function<ByteBuffer, T> parser) {
    List<String> addresses = new ArrayList<>(file.getReplicaAddressesList());
    addresses.sort(Comparator.comparing(failedAddresses::contains));
    return readReplica(getKey(file), addresses, ranges, parser);
  }

  private <T> CompletableFuture<T> readReplica(
      BlobKey key,
      List<String> addresses,
      ReadBlobsRequest ranges,
      Function<ByteBuffer, T> parser) {
    if (addresses.isEmpty()) {
      return CompletableFuture.failedFuture(
          new KelvinException(
              ErrorCode.UNAVAILABLE,
              "the tile \"%s\" may be a duplicate, and has no readable replica to compare; retry, delete it, or use --keep-both"
                  .formatted(tile.getTileId())));
    }
    RemoteBlob blob = new RemoteBlob(context.transport(), addresses.getFirst(), key);
    return blob.read(ranges, READ_TIMEOUT_MILLIS)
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
              return readReplica(key, addresses.subList(1, addresses.size()), ranges, parser);
            });
  }
}
