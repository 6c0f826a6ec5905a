package io.kelvin.executor.partial;

import io.kelvin.core.Checksums;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A temporary file of exported pieces, which is created by the first of them. One thread may append
 * at a time.
 */
final class SpillFile {
  /** The location of one piece. */
  record Extent(long offset, int length, int checksum) {}

  private final Path directory;
  private @Nullable Path path;
  private long length;

  SpillFile(Path directory) {
    this.directory = directory;
  }

  /** Appends a heap buffer, or throws DISK_FULL. */
  Extent append(ByteBuffer piece) {
    try {
      path = path != null ? path : Files.createTempFile(directory, "blocks-", ".spill");
      try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
        file.seek(length);
        file.write(piece.array(), piece.arrayOffset() + piece.position(), piece.remaining());
      }
    } catch (IOException failure) {
      throw createError(ErrorCode.DISK_FULL, failure);
    }
    length += piece.remaining();
    return new Extent(
        length - piece.remaining(), piece.remaining(), Checksums.computeCrc32c(piece));
  }

  /** Returns the piece, or throws CORRUPT_DATA if the disk has lost or corrupted it. */
  ByteBuffer read(Extent extent) {
    byte[] bytes = new byte[extent.length()];
    try (RandomAccessFile file = new RandomAccessFile(Objects.requireNonNull(path).toFile(), "r")) {
      file.seek(extent.offset());
      file.readFully(bytes);
      if (Checksums.computeCrc32c(ByteBuffer.wrap(bytes)) != extent.checksum()) {
        throw new IOException(path + " has a wrong checksum at offset " + extent.offset());
      }
    } catch (IOException failure) {
      throw createError(ErrorCode.CORRUPT_DATA, failure);
    }
    return ByteBuffer.wrap(bytes);
  }

  /** A file that cannot be deleted is removed at the node's next start. */
  void delete() {
    if (path != null) {
      boolean _ = path.toFile().delete();
    }
  }

  /** The driver answers DISK_FULL and CORRUPT_DATA by moving the node's partials to other nodes. */
  private KelvinException createError(ErrorCode code, IOException failure) {
    return new KelvinException(
        code, "cannot keep spilled blocks in " + directory + ": " + failure, failure);
  }
}
