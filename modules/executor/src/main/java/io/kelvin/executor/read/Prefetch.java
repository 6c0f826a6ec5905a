package io.kelvin.executor.read;

import io.kelvin.executor.cache.Extent;
import io.kelvin.transport.Payload;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;

/**
 * The ranges of a job from their prefetch until the job has buffers. Confined to the event loop.
 */
final class Prefetch implements AutoCloseable {
  final List<TileRange.Columns> ranges;
  final PrefetchBuffer.Area area;
  private final ChunkSource source;
  private final List<Extent> retainedExtents;

  /** Keeps the disk cache from evicting the extents of {@code ranges} until it is closed. */
  Prefetch(ChunkSource source, long deadlineMillis, List<TileRange.Columns> ranges) {
    this.source = source;
    this.ranges = ranges;
    area = source.prefetchBuffer.openArea(deadlineMillis);
    retainedExtents = ranges.stream().map(range -> range.extent).filter(Objects::nonNull).toList();
    retainedExtents.forEach(source.diskCache::retainExtent);
  }

  /**
   * Gives the prefetched ranges their contents, which are valid until the payload is closed. A
   * range whose bytes were dropped is unread again, and one whose extent was removed has none.
   */
  Payload restoreContents(boolean usesDiskCache) {
    Payload payload =
        source.transport.allocate(ranges.stream().mapToInt(range -> range.prefetchLength).sum());
    ByteBuffer buffer = payload.getBuffer();
    int offset = 0;
    for (TileRange range : ranges) {
      if (range.prefetchPosition >= 0) {
        ByteBuffer contents = buffer.slice(offset, range.prefetchLength);
        offset += range.prefetchLength;
        if (area.tryReadBytes(range.prefetchPosition, contents)) {
          range.setContents(contents);
        }
        range.markPrefetched(-1, 0);
      } else if (range.extent != null) {
        range.extent =
            usesDiskCache
                ? source.diskCache.findExtent(range.tile.blobId, range.offset, range.length)
                : null;
      }
      range.overdueReplica = null;
    }
    return payload;
  }

  @Override
  public void close() {
    area.close();
    retainedExtents.forEach(source.diskCache::releaseExtent);
  }
}
