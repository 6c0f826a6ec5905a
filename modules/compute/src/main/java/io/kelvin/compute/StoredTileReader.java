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
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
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
  private static final long BYTES_PER_INDEX_BYTE = 3;

  /** The records and locations of a compacted tile's column chunks are objects. */
  private static final long BYTES_PER_MEMBER_INDEX_BYTE = 20;

  record ColumnChunk(int chunk, int column) {}

  private record Range(
      int resultIndex,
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
  private final BooleanSupplier isCancelled;
  private @Nullable MemberIndex member;
  private @Nullable TileOutline outline;
  private boolean hasPrefetchFailed;

  /**
   * {@code failedAddresses} are tried last, so that a paused node does not time out each read. No
   * request is sent once {@code isCancelled} returns true.
   */
  StoredTileReader(
      BlobContext context,
      CompareTilesRequest.Tile tile,
      Set<String> failedAddresses,
      BooleanSupplier isCancelled) {
    this.context = context;
    this.tile = tile;
    this.failedAddresses = failedAddresses;
    this.isCancelled = isCancelled;
  }

  Executor getExecutor() {
    return context.tileExecutor();
  }

  TileOutline getOutline() {
    return Objects.requireNonNull(outline, "readOutline has not completed");
  }

  void setMeasuredPixel(double degrees) {
    outline = getOutline().withMeasuredPixel(degrees);
  }

  void dropOutline() {
    outline = null;
    member = null;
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
    return tile.getSegmentsCount() == 0
        ? BYTES_PER_INDEX_BYTE * tile.getIndexLength()
        : BYTES_PER_MEMBER_INDEX_BYTE * tile.getIndexLength()
            + segmentIndexLength
            + TileIndex.estimateHeapBytes(segmentIndexLength);
  }

  /** Must be called before {@link #getOutline} and {@link #readColumns}. */
  CompletableFuture<Void> readOutline() {
    return readIndex().thenAccept(index -> outline = TileOutline.of(index));
  }

  private CompletableFuture<TileIndex> readIndex() {
    if (tile.getSegmentsCount() == 0) {
      return readFileIndex(tile);
    }
    MemberIndex memberIndex = new MemberIndex(tile.getMemberVersion());
    member = memberIndex;
    return AsyncLoop.runInOrder(
            tile.getSegmentsList(),
            segment -> readFileIndex(segment).thenAccept(memberIndex::addSegment))
        .thenApply(_ -> memberIndex.createIndex());
  }

  /**
   * Returns the bytes of as many of {@code reads} as fit in {@code maxBytes}, and of at least one.
   */
  CompletableFuture<List<ByteBuffer>> readColumns(Iterator<ColumnChunk> reads, long maxBytes) {
    List<Range> ranges = new ArrayList<>();
    for (long totalLength = 0; reads.hasNext(); ) {
      Range range = locateColumn(reads.next(), ranges.size());
      totalLength += range.length() + BYTES_PER_RANGE;
      if (totalLength > maxBytes && !ranges.isEmpty()) {
        break;
      }
      ranges.add(range);
    }
    ByteBuffer[] columns = new ByteBuffer[ranges.size()];
    return prefetchColumns(ranges, columns)
        .thenCompose(
            _ ->
                AsyncLoop.runInOrder(
                    ranges.stream().filter(range -> columns[range.resultIndex()] == null).toList(),
                    range -> readIntoColumns(List.of(range), columns)))
        .thenApply(_ -> List.of(columns));
  }

  /** Never fails: a range that this does not fetch is read by itself, from any replica. */
  private CompletableFuture<?> prefetchColumns(List<Range> ranges, ByteBuffer[] columns) {
    if (hasPrefetchFailed || ranges.size() == 1) {
      return CompletableFuture.completedFuture(null);
    }
    Map<Long, List<Range>> rangesByBlobId = new LinkedHashMap<>();
    for (Range range : ranges.stream().sorted(Comparator.comparingInt(Range::offset)).toList()) {
      rangesByBlobId.computeIfAbsent(range.file().getBlobId(), _ -> new ArrayList<>()).add(range);
    }
    return AsyncLoop.runInOrder(
            List.copyOf(rangesByBlobId.values()),
            fileRanges -> readIntoColumns(fileRanges, columns))
        .handle((_, failure) -> hasPrefetchFailed = failure != null);
  }

  /** {@code ranges} are of one file, in the order of their offsets. Adjacent ones are merged. */
  private CompletableFuture<?> readIntoColumns(List<Range> ranges, ByteBuffer[] columns) {
    ReadBlobsRequest.Builder request = ReadBlobsRequest.newBuilder();
    long endOffset = -1;
    for (Range range : ranges) {
      if (range.offset() == endOffset) {
        int last = request.getLengthsCount() - 1;
        request.setLengths(last, request.getLengths(last) + range.length());
      } else {
        request.addOffsets(range.offset()).addLengths(range.length());
      }
      endOffset = (long) range.offset() + range.length();
    }
    return readRanges(
        ranges.getFirst().file(),
        request.build(),
        bytes -> {
          int position = bytes.position();
          for (Range range : ranges) {
            columns[range.resultIndex()] =
                range.copyVerifiedBytes(bytes.slice(position, range.length()));
            position += range.length();
          }
          return ranges;
        });
  }

  private Range locateColumn(ColumnChunk columnChunk, int resultIndex) {
    int chunk = columnChunk.chunk();
    int column = columnChunk.column();
    if (member == null) {
      TileIndex index = getOutline().index();
      return new Range(
          resultIndex,
          tile,
          index.getOffset(chunk, column),
          index.getLength(chunk, column),
          bytes -> index.verify(chunk, column, bytes));
    }
    MemberIndex.Location location = member.getLocation(chunk, column);
    return new Range(
        resultIndex,
        tile.getSegments(location.segment()),
        location.offset(),
        location.length(),
        location::verify);
  }

  private CompletableFuture<TileIndex> readFileIndex(CompareTilesRequest.Tile file) {
    return readRanges(
        file,
        ReadBlobsRequest.newBuilder()
            .addOffsets(BlobHeader.OFFSET)
            .addLengths(BlobHeader.LENGTH + file.getIndexLength())
            .build(),
        bytes ->
            TileIndex.parseValidated(
                BlobHeader.getVerifiedContent(getKey(file).toMessage(), bytes)));
  }

  private static BlobKey getKey(CompareTilesRequest.Tile file) {
    return BlobKey.of(BlobMessages.createTileId(file.getBlobId()));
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
    if (isCancelled.getAsBoolean()) {
      return CompletableFuture.failedFuture(new CancellationException());
    }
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
