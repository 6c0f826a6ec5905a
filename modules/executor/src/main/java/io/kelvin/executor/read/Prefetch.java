package io.kelvin.executor.read;

import io.kelvin.executor.cache.Extent;
import io.kelvin.transport.Payload;
import java.nio.ByteBuffer;
import java.util.ArrayList;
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
   * Gives the prefetched ranges their contents, which are valid until the payloads are closed. A
   * range whose bytes were dropped is unread again, and one whose extent was removed has none.
   */
  List<Payload> restoreContents(boolean usesDiskCache) {
    List<Payload> payloads = new ArrayList<>();
    ByteBuffer buffer = Payload.EMPTY.getBuffer();
    int offset = 0;
    for (int index = 0; index < ranges.size(); index++) {
      TileRange range = ranges.get(index);
      if (range.prefetchPosition >= 0) {
        if (offset + range.prefetchLength > buffer.limit()) {
          payloads.add(source.transport.allocate(computePayloadLength(index)));
          buffer = payloads.getLast().getBuffer();
          offset = 0;
        }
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
    return payloads;
  }

  /**
   * Returns the length of the ranges from {@code startIndex} that share a payload. Like a response,
   * it exceeds a read only for a single range. A payload for a whole job often finds no gap in the
   * arena, and then takes further memory.
   */
  private int computePayloadLength(int startIndex) {
    int length = ranges.get(startIndex).prefetchLength;
    for (TileRange range : ranges.subList(startIndex + 1, ranges.size())) {
      if (length + range.prefetchLength > ReadUnits.MAX_READ_LENGTH) {
        break;
      }
      length += range.prefetchLength;
    }
    return length;
  }

  @Override
  public void close() {
    area.close();
    retainedExtents.forEach(source.diskCache::releaseExtent);
  }
}
