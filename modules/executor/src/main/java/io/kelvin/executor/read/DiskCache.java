package io.kelvin.executor.read;

import io.kelvin.executor.cache.CacheDisk;
import io.kelvin.executor.cache.DiskCaller;
import io.kelvin.executor.cache.Extent;
import io.kelvin.executor.cache.ExtentTable;
import io.kelvin.executor.cache.FileBatch;
import io.kelvin.executor.cache.FileSpan;
import io.kelvin.protocol.MemoryBudget;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.Payload;
import io.kelvin.transport.Transport;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps ranges of tiles on the local disk. It starts empty, verifies what it reads, and treats
 * every failure or timeout as a miss. Confined to the event loop, on which its futures complete.
 */
final class DiskCache {
  private static final long READ_TIMEOUT_MILLIS = 1_000;

  private static final double EXPIRING_PIN_SHARE_PER_RESIZE = 1.0 / 16;

  /** A range, and where the file has it. */
  private record Location(TileRange range, Extent extent, List<FileSpan> spans) {
    Location(TileRange range, Extent extent) {
      this(range, extent, extent.locateRange(range.offset, range.length));
    }
  }

  /** The bytes of a read, and per range the action that stores it or removes its extent. */
  private record Response(Payload payload, List<Runnable> outcomes) {}

  private final EventLoop loop;
  private final Transport transport;
  private final CacheDisk disk;
  private final DiskCaller diskCaller;
  private final ExtentTable table;
  private final long maxFileBytes;
  private final long maxWriteBufferBytes;
  private long writeBufferBytes;
  private int overdueReadCount;

  DiskCache(
      EventLoop loop, Transport transport, CacheDisk disk, long maxFileBytes, MemoryBudget budget) {
    this.loop = loop;
    this.transport = transport;
    this.disk = disk;
    diskCaller =
        new DiskCaller(loop, disk, "the disk cache failed, so storage nodes serve its reads");
    this.maxFileBytes = maxFileBytes;
    table = new ExtentTable(maxFileBytes == 0 ? 0 : budget.getTileCacheMemoryBytes() * 3 / 4);
    maxWriteBufferBytes = budget.getTaskPoolBytes() / 4;
    loop.execute(this::startResizing);
  }

  long getMemoryBytes() {
    return table.getMemoryBytes();
  }

  void clear() {
    table.clear();
  }

  boolean isFull() {
    return table.isFull();
  }

  /** Returns the extent that contains the range. There is none while the disk is stalled. */
  @Nullable Extent findExtent(long blobId, int offset, int length) {
    return overdueReadCount > 0 ? null : table.findExtent(blobId, offset, length);
  }

  /** Keeps the extent from being evicted until {@link #releaseExtent}. */
  void retainExtent(Extent extent) {
    table.acquireExtent(extent, 0);
  }

  void releaseExtent(Extent extent) {
    table.releaseExtent(extent, false);
  }

  /**
   * Counts an access of each range, and reads those that have an extent. The future never fails: a
   * range that is corrupt, unreadable or overdue stays unread. The payload holds the others' bytes.
   */
  CompletableFuture<Payload> readRanges(List<? extends TileRange> ranges) {
    List<Location> hits = new ArrayList<>();
    for (TileRange range : ranges) {
      range.frequency =
          table.recordAccess(
              range.tile.blobId,
              range.getFirstPart(),
              range.getLastPart(),
              range.length,
              range.accessCount);
      if (range.extent != null) {
        table.acquireExtent(range.extent, (long) range.accessCount * range.length);
        hits.add(new Location(range, range.extent));
      }
    }
    if (hits.isEmpty()) {
      return CompletableFuture.completedFuture(Payload.EMPTY);
    }
    CompletableFuture<Payload> result = new CompletableFuture<>();
    EventLoop.Timer timer =
        loop.schedule(
            READ_TIMEOUT_MILLIS,
            () -> {
              overdueReadCount++;
              diskCaller.logFailure(
                  "a read exceeded its timeout of " + READ_TIMEOUT_MILLIS + " ms");
              result.complete(Payload.EMPTY);
            });
    diskCaller
        .callDisk(() -> readLocations(hits))
        .whenComplete(
            (response, failure) -> {
              timer.cancel();
              hits.forEach(hit -> table.releaseExtent(hit.extent(), hit.range().isAwaited));
              Payload payload = failure == null ? response.payload() : Payload.EMPTY;
              if (result.isDone()) {
                overdueReadCount--;
                payload.close();
                return;
              }
              if (failure == null) {
                response.outcomes().forEach(Runnable::run);
              } else {
                hits.forEach(hit -> table.removeExtent(hit.extent()));
              }
              result.complete(payload);
            });
    return result;
  }

  /**
   * Writes those of the ranges, all of which have been read, that the table admits. Their bytes
   * must stay valid until the future completes. A disk that lags behind skips ranges.
   */
  CompletableFuture<?> writeRanges(List<TileRange> ranges) {
    if (writeBufferBytes > maxWriteBufferBytes || overdueReadCount > 0) {
      return CompletableFuture.completedFuture(null);
    }
    List<Location> locations = new ArrayList<>();
    List<ByteBuffer> sources = new ArrayList<>();
    FileBatch batch = new FileBatch();
    // A later job then reads one column of many tiles with one call.
    for (TileRange range :
        ranges.stream().sorted(Comparator.comparingInt(TileRange::getColumnPosition)).toList()) {
      Extent extent =
          range.getFilter().isAll()
              ? table.admitRange(
                  range.tile.blobId, range.offset, range.length, range.frequency, range.isAwaited)
              : null;
      if (extent != null) {
        locations.add(new Location(range, extent));
        sources.add(range.getContents());
        batch.addSpans(locations.getLast().spans());
      }
    }
    if (locations.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    long bufferBytes = ranges.stream().mapToLong(range -> range.getContents().limit()).sum();
    writeBufferBytes += bufferBytes;
    return diskCaller
        .callDisk(
            () -> {
              batch.write(disk.file(), sources);
              return true;
            })
        .whenComplete(
            (_, failure) -> {
              writeBufferBytes -= bufferBytes;
              for (Location location : locations) {
                if (failure == null) {
                  table.releaseExtent(location.extent(), location.range().isAwaited);
                } else {
                  table.removeExtent(location.extent());
                }
              }
            });
  }

  /** Runs on a disk thread. */
  private Response readLocations(List<Location> locations) throws IOException {
    locations.sort(Comparator.comparingLong(location -> location.spans().getFirst().position()));
    FileBatch batch = new FileBatch();
    int length = 0;
    for (Location location : locations) {
      batch.addSpans(location.spans());
      length = Math.addExact(length, location.range().length);
    }
    Payload payload = transport.allocate(length);
    try {
      ByteBuffer buffer = payload.getBuffer();
      batch.read(disk.file(), buffer);
      List<Runnable> outcomes = new ArrayList<>();
      int offset = 0;
      for (Location location : locations) {
        Runnable store =
            location.range().verifyBytes(buffer.slice(offset, location.range().length));
        outcomes.add(store != null ? store : () -> removeCorruptExtent(location.extent()));
        offset += location.range().length;
      }
      return new Response(payload, outcomes);
    } catch (IOException | RuntimeException failure) {
      payload.close();
      throw failure;
    }
  }

  private void removeCorruptExtent(Extent extent) {
    table.removeExtent(extent);
    diskCaller.logFailure("a range does not match its checksum");
  }

  /** Keeps the file within half of the available space, so that results and spill files fit. */
  private void startResizing() {
    diskCaller.resizeFilePeriodically(
        () -> Math.min(maxFileBytes, disk.computeCapacityBytes(2)),
        capacityBytes -> {
          boolean isResized = table.setCapacityBytes(capacityBytes);
          if (isResized) {
            table.expirePins(EXPIRING_PIN_SHARE_PER_RESIZE);
          }
          return isResized;
        });
  }
}
