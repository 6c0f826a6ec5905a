package io.kelvin.storage;

import io.kelvin.transport.FilePayload;
import io.kelvin.transport.Payload;
import io.kelvin.transport.PayloadPool;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Ranges with their open files, which stay open until this and all its payloads are closed. */
final class FileRanges implements OpenRanges {
  /** Asking about the pages of a gap this short costs less than another system call. */
  private static final int MAX_CHECKED_GAP_BYTES = 32 << 10;

  private final List<BlobStore.Range> ranges;
  private final PayloadPool pool;

  /** For each range; null if it cannot be served. */
  private final @Nullable BlobFile[] files;

  private final List<BlobFile> retainedFiles = new ArrayList<>();
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  FileRanges(List<BlobStore.Range> ranges, PayloadPool pool) {
    this.ranges = ranges;
    this.pool = pool;
    files = new BlobFile[ranges.size()];
  }

  /**
   * Takes over the reference to {@code entry}'s file, for the consecutive ranges of one blob from
   * {@code startIndex}. Returns the index of the next blob's first range.
   */
  int addFile(int startIndex, OpenFileCache.@Nullable Entry entry) {
    BlobKey key = ranges.get(startIndex).key();
    int index = startIndex;
    for (; index < files.length && ranges.get(index).key().equals(key); index++) {
      BlobStore.Range range = ranges.get(index);
      if (entry != null && range.offset() <= entry.info().length() - range.length()) {
        files[index] = entry.file();
      }
    }
    if (entry != null) {
      retainedFiles.add(entry.file());
    }
    return index;
  }

  List<BlobStore.Range> getRanges() {
    return ranges;
  }

  @Nullable BlobFile getFile(int index) {
    return files[index];
  }

  void markMissing(int index) {
    files[index] = null;
  }

  @Override
  public boolean isCached() {
    for (int index = 0; index < files.length; ) {
      BlobFile file = files[index];
      long start = ranges.get(index).offset();
      long end = start + ranges.get(index).length();
      for (index++; index < files.length && file != null && file.equals(files[index]); index++) {
        BlobStore.Range next = ranges.get(index);
        if (next.offset() < end || next.offset() - end > MAX_CHECKED_GAP_BYTES) {
          break;
        }
        end = next.offset() + next.length();
      }
      if (file != null && !file.isCached(BlobFile.HEADER_LENGTH + start, end - start)) {
        return false;
      }
    }
    return true;
  }

  @Override
  public Payload read(int startIndex, int endIndex, IntConsumer onMissing) {
    List<FilePayload.Range> fileRanges = new ArrayList<>(endIndex - startIndex);
    for (int index = startIndex; index < endIndex; index++) {
      BlobFile file = files[index];
      if (file == null) {
        onMissing.accept(index);
      } else {
        file.getRange(ranges.get(index).offset(), ranges.get(index).length()).appendTo(fileRanges);
      }
    }
    referenceCount.incrementAndGet();
    return new FilePayload(fileRanges, pool, this::close);
  }

  @Override
  public void close() {
    if (referenceCount.decrementAndGet() == 0) {
      retainedFiles.forEach(BlobFile::releaseWithoutBlocking);
    }
  }
}
