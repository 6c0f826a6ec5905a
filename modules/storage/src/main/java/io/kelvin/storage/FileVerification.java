package io.kelvin.storage;

import io.kelvin.protocol.BlobHeader;
import io.kelvin.storage.BlobStore.Condition;
import io.kelvin.transport.PageCache;
import io.kelvin.transport.Payload;
import io.kelvin.transport.PayloadPool;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Compares a file with the checksum in its header, a few long reads at a time. */
final class FileVerification implements BlobStore.Verification {
  private static final int PIECE_LENGTH = 4 * Extent.MAX_READ_LENGTH;
  private static final int BUFFER_LENGTH = 256 << 10;

  private final Path path;
  private final BlobKey key;
  private final PayloadPool pool;
  private final RunningReads runningReads;
  private final boolean bypassesCache;
  private final CRC32C checksum = new CRC32C();
  private @Nullable BlobFile file;
  private BlobStore.@Nullable Info info;
  private long offset;
  private boolean hasDamagedHeader;

  /**
   * Opens nothing yet. With {@code bypassesCache}, even cached pages are read from the disk, and
   * pieces are verified on disk threads only.
   */
  FileVerification(
      Path path, BlobKey key, PayloadPool pool, RunningReads runningReads, boolean bypassesCache) {
    this.path = path;
    this.key = key;
    this.pool = pool;
    this.runningReads = runningReads;
    this.bypassesCache = bypassesCache;
  }

  @Override
  public @Nullable Condition verifyNextPiece(DiskMeter meter) {
    Condition condition = readNextPiece(meter);
    if (bypassesCache && file != null && condition != null && condition != Condition.INTACT) {
      // The verification that decides on a quarantine must not find intact pages in the cache.
      file.evictPages();
    }
    return condition;
  }

  private @Nullable Condition readNextPiece(DiskMeter meter) {
    try (RunningReads.Read running = runningReads.startRead()) {
      if (file == null) {
        FileChannel channel = FileChannel.open(path);
        file = new BlobFile(path, channel);
        PageCache.disableReadAhead(channel);
        info = file.readHeader(key, 0, meter);
      }
      if (info == null) {
        return Condition.CORRUPT;
      }
      long fileLength = BlobFile.HEADER_LENGTH + info.length();
      Extent piece = new Extent(offset, Math.min(fileLength, offset + PIECE_LENGTH));
      readPiece(file, piece, meter, running);
      offset = piece.end();
      if (hasDamagedHeader) {
        return Condition.CORRUPT;
      }
      if (offset < fileLength) {
        return null;
      }
      return (int) checksum.getValue() == info.checksum() ? Condition.INTACT : Condition.CORRUPT;
    } catch (NoSuchFileException _) {
      return Condition.MISSING;
    } catch (EOFException _) {
      return Condition.CORRUPT;
    } catch (IOException _) {
      return Condition.UNREADABLE;
    }
  }

  @Override
  public void close() {
    if (file != null) {
      file.release();
    }
  }

  private void readPiece(BlobFile source, Extent piece, DiskMeter meter, RunningReads.Read running)
      throws IOException {
    boolean isCached = !bypassesCache && source.isCached(piece.start(), piece.getLength());
    List<Extent> reads = Extent.planReads(List.of(piece));
    if (!isCached && !bypassesCache) {
      reads.forEach(source::startLoading);
    }
    try (DirectReader directReader = new DirectReader()) {
      for (Extent read : reads) {
        ByteBuffer bytes = bypassesCache ? directReader.tryRead(path, read) : null;
        if (bytes != null) {
          hasDamagedHeader |= read.start() == 0 && BlobHeader.parse(key.toMessage(), bytes) == null;
          checksum.update(bytes.position(read.start() == 0 ? BlobFile.HEADER_LENGTH : 0));
        } else {
          if (bypassesCache && source.isCached(read.start(), read.getLength())) {
            source.evictPages();
          }
          readThroughCache(source, read, isCached, running);
        }
        running.recordProgress();
        if (!isCached) {
          meter.recordRead(read.getLength(), read.start() == piece.start());
        }
      }
    }
  }

  private void readThroughCache(
      BlobFile source, Extent read, boolean isCached, RunningReads.Read running)
      throws IOException {
    if (!isCached) {
      source.startLoading(read);
    }
    try (Payload buffer = pool.allocate(BUFFER_LENGTH)) {
      for (long start = Math.max(BlobFile.HEADER_LENGTH, read.start());
          start < read.end();
          start += BUFFER_LENGTH) {
        ByteBuffer bytes = buffer.getBuffer();
        source.readExtent(new Extent(start, Math.min(read.end(), start + BUFFER_LENGTH)), bytes);
        checksum.update(bytes.flip());
        running.recordProgress();
      }
    }
  }
}
