package io.kelvin.storage;

import io.kelvin.transport.Payload;
import io.kelvin.transport.PayloadPool;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Reads the ranges of a batch of requests in few, long, sorted reads. They go to the page cache,
 * from which {@code sendfile} sends them; or, while the {@link CacheBypass} is active and memory is
 * free, to a buffer per request. Thread-safe.
 */
final class RangeLoader {
  /** Clients that do not take their responses can hold all of it. The page cache then serves. */
  private static final long MAX_BUFFER_BYTES = 44 << 20;

  /** The reads that one batch has pending, which the kernel and the device may reorder. */
  private static final int MAX_PENDING_READS = 8;

  private static final int SCRATCH_LENGTH = 256 << 10;

  /** Several tasks read a file of this length, and one task's short run precedes another's. */
  private static final long MIN_READ_AHEAD_FILE_LENGTH = 8 << 20;

  /** A range of a request, in file offsets. Without a destination it stays in the page cache. */
  private record Target(
      FileRanges request, int index, Extent extent, @Nullable ByteBuffer destination) {}

  private record Read(BlobFile file, Extent extent, List<Target> targets) {
    boolean isDirect() {
      return extent.getLength() >= DirectReader.MIN_LENGTH
          && targets.stream().allMatch(target -> target.destination() != null);
    }

    /**
     * Returns what to load into the page cache. While large reads bypass that, it has room for the
     * bytes after a short read, which cost no further disk request; see journal/full-reads.md.
     */
    Extent findLoadedExtent() {
      if (extent.getLength() >= DirectReader.MIN_LENGTH
          || targets.getFirst().destination() == null
          || file.getFileLength() < MIN_READ_AHEAD_FILE_LENGTH) {
        return extent;
      }
      long start = file.findUncachedOffset(extent);
      if (file.isCached(extent.end() - 1, 1)) {
        return new Extent(start, extent.end());
      }
      return new Extent(start, Math.min(file.getFileLength(), start + DirectReader.MIN_LENGTH));
    }
  }

  private final PayloadPool pool;
  private final CacheBypass bypass;
  private final AtomicLong bufferBytes = new AtomicLong();

  RangeLoader(PayloadPool pool, CacheBypass bypass) {
    this.pool = pool;
    this.bypass = bypass;
  }

  /** Takes over {@code requests}, and returns each one's ranges. An I/O error makes one missing. */
  List<OpenRanges> loadRequests(List<FileRanges> requests, DiskMeter meter, boolean hasBacklog) {
    boolean bypassesCache = bypass.isActive(hasBacklog);
    List<OpenRanges> results = new ArrayList<>();
    try {
      Map<BlobFile, List<Target>> targetsByFile = new LinkedHashMap<>();
      for (FileRanges request : requests) {
        BufferedRanges buffered = bypassesCache ? tryAllocateBuffer(request) : null;
        results.add(buffered == null ? request : buffered);
        addTargets(request, buffered, targetsByFile);
      }
      List<Read> reads = new ArrayList<>();
      targetsByFile.forEach((file, targets) -> planReads(file, targets, reads));
      executeReads(reads, meter);
    } catch (RuntimeException | Error failure) {
      results.stream().filter(BufferedRanges.class::isInstance).forEach(OpenRanges::close);
      requests.forEach(FileRanges::close);
      throw failure;
    }
    for (int index = 0; index < results.size(); index++) {
      if (results.get(index) instanceof BufferedRanges buffered) {
        buffered.removeMissingRanges(requests.get(index));
        requests.get(index).close();
      }
    }
    return results;
  }

  private @Nullable BufferedRanges tryAllocateBuffer(FileRanges request) {
    List<BlobStore.Range> ranges = request.getRanges();
    if (ranges.isEmpty() || !ranges.getFirst().key().isTile()) {
      return null;
    }
    int length = ranges.stream().mapToInt(BlobStore.Range::length).sum();
    Payload buffer =
        bufferBytes.addAndGet(length) <= MAX_BUFFER_BYTES ? pool.tryAllocate(length) : null;
    if (buffer == null) {
      bufferBytes.addAndGet(-length);
      return null;
    }
    return new BufferedRanges(ranges, buffer, () -> bufferBytes.addAndGet(-length));
  }

  /** Adds the ranges that need the disk, and copies the cached ones that have a destination. */
  private static void addTargets(
      FileRanges request,
      @Nullable BufferedRanges buffered,
      Map<BlobFile, List<Target>> targetsByFile) {
    for (int index = 0; index < request.getRanges().size(); index++) {
      BlobFile file = request.getFile(index);
      if (file == null) {
        continue;
      }
      BlobStore.Range range = request.getRanges().get(index);
      long start = BlobFile.HEADER_LENGTH + range.offset();
      ByteBuffer destination = buffered == null ? null : buffered.getDestination(index);
      Target target =
          new Target(request, index, new Extent(start, start + range.length()), destination);
      if (!file.isCached(start, range.length())) {
        targetsByFile.computeIfAbsent(file, _ -> new ArrayList<>()).add(target);
      } else if (destination != null) {
        readTarget(file, target, target.extent(), destination);
      }
    }
  }

  private static void planReads(BlobFile file, List<Target> targets, List<Read> reads) {
    targets.sort(Comparator.comparingLong(target -> target.extent().start()));
    int firstIndex = reads.size();
    for (Extent extent : Extent.planReads(targets.stream().map(Target::extent).toList())) {
      reads.add(new Read(file, extent, new ArrayList<>()));
    }
    for (Target target : targets) {
      while (reads.get(firstIndex).extent().end() <= target.extent().start()) {
        firstIndex++;
      }
      for (int index = firstIndex;
          index < reads.size() && reads.get(index).extent().start() < target.extent().end();
          index++) {
        reads.get(index).targets().add(target);
      }
    }
  }

  private void executeReads(List<Read> reads, DiskMeter meter) {
    if (reads.isEmpty()) {
      return;
    }
    try (DirectReader directReader = new DirectReader();
        Payload scratch = pool.allocate(SCRATCH_LENGTH)) {
      List<Extent> loadedExtents = new ArrayList<>();
      for (int index = 0; index < reads.size(); index++) {
        while (loadedExtents.size() < Math.min(reads.size(), index + MAX_PENDING_READS)) {
          Read next = reads.get(loadedExtents.size());
          loadedExtents.add(next.findLoadedExtent());
          if (!next.isDirect()) {
            next.file().startLoading(loadedExtents.getLast());
          }
        }
        Read read = reads.get(index);
        executeRead(read, directReader, scratch.getBuffer());
        Read previous = index == 0 ? null : reads.get(index - 1);
        int byteCount = loadedExtents.get(index).getLength();
        meter.recordRead(
            byteCount,
            previous == null
                || !previous.file().equals(read.file())
                || previous.extent().end() != read.extent().start());
        if (read.isDirect()) {
          bypass.recordDirectRead(byteCount);
        } else {
          Target sample = read.targets().getFirst();
          bypass.recordCachedRead(sample.request().getRanges().get(sample.index()), byteCount);
        }
      }
    }
  }

  private static void executeRead(Read read, DirectReader directReader, ByteBuffer scratch) {
    Extent extent = read.extent();
    ByteBuffer bytes = null;
    if (read.isDirect()) {
      bytes = directReader.tryRead(read.file().getPath(), extent);
      if (bytes == null) {
        read.file().startLoading(extent);
      }
    }
    for (Target target : read.targets()) {
      Extent part =
          new Extent(
              Math.max(extent.start(), target.extent().start()),
              Math.min(extent.end(), target.extent().end()));
      ByteBuffer destination = target.destination();
      if (destination == null) {
        awaitTarget(read.file(), target, part, scratch);
        continue;
      }
      destination =
          destination.slice((int) (part.start() - target.extent().start()), part.getLength());
      if (bytes == null) {
        readTarget(read.file(), target, part, destination);
      } else {
        destination.put(0, bytes, (int) (part.start() - extent.start()), part.getLength());
      }
    }
  }

  /** Waits for the last byte, and reads the others only if that has not brought them too. */
  private static void awaitTarget(BlobFile file, Target target, Extent part, ByteBuffer scratch) {
    readTarget(file, target, new Extent(part.end() - 1, part.end()), scratch.clear());
    for (long offset = part.start();
        offset < part.end() && !file.isCached(offset, part.end() - offset);
        offset += SCRATCH_LENGTH) {
      Extent piece = new Extent(offset, Math.min(part.end(), offset + SCRATCH_LENGTH));
      readTarget(file, target, piece, scratch.clear());
    }
  }

  /** Does not read a range again after an error, which can take a disk many seconds. */
  private static void readTarget(
      BlobFile file, Target target, Extent part, ByteBuffer destination) {
    try {
      if (target.request().getFile(target.index()) != null) {
        file.readExtent(part, destination);
      }
    } catch (IOException _) {
      target.request().markMissing(target.index());
    }
  }
}
