package io.kelvin.executor;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.format.TileIndex;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Gets the indexes of a task's tiles, from the cache or from storage. */
final class IndexLoader {
  private final QuerySession session;
  private final ReplicaReader.Reads reads;
  private final Map<TileRange.Source, TileIndex> indexes = new LinkedHashMap<>();

  IndexLoader(QuerySession session, ReplicaReader.Reads reads) {
    this.session = session;
    this.reads = reads;
  }

  /** Returns the index of each of {@code sources}, which may repeat. */
  CompletableFuture<TileIndex[]> loadIndexes(List<TileRange.Source> sources) {
    IndexCache cache = session.resources.indexCache();
    List<TileRange> ranges = new ArrayList<>();
    for (TileRange.Source source : new LinkedHashSet<>(sources)) {
      TileIndex index = cache.findIndex(source.blobId, session.minCacheSequence);
      if (index == null) {
        ranges.add(new TileRange(source, 0, source.indexLength));
      } else {
        indexes.put(source, index);
      }
    }
    return readIndexes(ranges)
        .whenComplete((value, failure) -> reads.close())
        .thenApply(done -> sources.stream().map(indexes::get).toArray(TileIndex[]::new));
  }

  private CompletableFuture<Void> readIndexes(List<TileRange> ranges) {
    if (ranges.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return reads
        .fillRanges(ranges)
        .thenCompose(
            filled -> readIndexes(ranges.stream().filter(range -> !parseIndex(range)).toList()));
  }

  /** Returns false, and rejects the range, if its bytes are corrupt. */
  private boolean parseIndex(TileRange range) {
    try {
      TileIndex index = TileIndex.parse(range.getSlice(0, range.length));
      indexes.put(range.source, index);
      session.resources.indexCache().putIndex(range.source.blobId, index);
      return true;
    } catch (KelvinException failure) {
      if (failure.getCode() != ErrorCode.CORRUPT_DATA) {
        throw failure;
      }
      reads.rejectRange(range);
      return false;
    }
  }
}
