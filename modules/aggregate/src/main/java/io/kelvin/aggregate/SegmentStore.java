package io.kelvin.aggregate;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.io.EOFException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * An unordered, append-only collection of byte segments: in reserved pages while the budget lasts,
 * and then in a temporary file. A piece is a concatenation of whole segments.
 *
 * <p>The file is open only during a call, because a node may hold thousands of stores. It has no
 * meaning without this object, which keeps the checksum of each of its extents.
 */
@SuppressWarnings(
    "ByteBufferBackingArray") // This class allocates the buffers whose arrays it uses.
final class SegmentStore implements VariableState {
  static final int MAX_PIECE_BYTES = 256 << 10;
  private static final int MIN_PAGE_BYTES = 4 << 10;

  /** A range of the file that forms one piece. */
  private static final class Extent {
    final long offset;
    final CRC32C checksum = new CRC32C();
    int length;

    Extent(long offset) {
      this.offset = offset;
    }
  }

  private final PartialContext context;
  private final List<ByteBuffer> pages = new ArrayList<>();
  private final List<Extent> extents = new ArrayList<>();
  private long reservedBytes;
  private long fileBytes;
  private @Nullable Path file;

  SegmentStore(PartialContext context) {
    this.context = context;
  }

  /** Appends the remaining bytes of {@code segments}, at most {@link #MAX_PIECE_BYTES}. */
  @Override
  public void importPiece(ByteBuffer segments) {
    int length = segments.remaining();
    if (hasFreeBytes(length) || tryAddPage(length)) {
      pages.getLast().put(segments);
      return;
    }
    List<ByteBuffer> buffers = new ArrayList<>(pages);
    buffers.add(Buffers.allocate(length).put(segments));
    spillBuffers(buffers);
    // The last page stays, as a write buffer.
    if (!pages.isEmpty()) {
      pages.subList(0, pages.size() - 1).clear();
      releaseBytes(reservedBytes - pages.getLast().clear().capacity());
    }
  }

  private boolean hasFreeBytes(int length) {
    return !pages.isEmpty() && pages.getLast().remaining() >= length;
  }

  private boolean tryAddPage(int minBytes) {
    int pageBytes = Math.max(minBytes, Math.clamp(reservedBytes, MIN_PAGE_BYTES, MAX_PIECE_BYTES));
    if (!context.tryReserveBulk(pageBytes)) {
      return false;
    }
    reservedBytes += pageBytes;
    pages.add(Buffers.allocate(pageBytes));
    return true;
  }

  private void releaseBytes(long bytes) {
    if (bytes > 0) {
      reservedBytes -= bytes;
      context.release(bytes);
    }
  }

  /** Appends the bytes before each buffer's position to the file. */
  private void spillBuffers(List<ByteBuffer> buffers) {
    try {
      if (file == null) {
        file = Files.createTempFile(context.getSpillDirectory(), "percentile-", ".spill");
      }
      try (FileOutputStream output = new FileOutputStream(file.toFile(), true)) {
        for (ByteBuffer buffer : buffers) {
          int length = buffer.position();
          output.write(buffer.array(), 0, length);
          if (extents.isEmpty() || extents.getLast().length + length > MAX_PIECE_BYTES) {
            extents.add(new Extent(fileBytes));
          }
          extents.getLast().checksum.update(buffer.array(), 0, length);
          extents.getLast().length += length;
          fileBytes += length;
        }
      }
    } catch (IOException failure) {
      throw SpillableBuffer.createSpillError("values of a percentile", context, failure);
    }
  }

  @Override
  public int getPieceCount() {
    return pages.size() + extents.size();
  }

  @Override
  public ByteBuffer exportPiece(int pieceIndex, int headerBytes) {
    ByteBuffer segments = readPiece(pieceIndex);
    ByteBuffer piece = Buffers.allocate((long) headerBytes + segments.remaining());
    return piece.position(headerBytes).put(segments).flip();
  }

  /** Returns the segments of one piece, which the caller must not modify. */
  ByteBuffer readPiece(int pieceIndex) {
    if (pieceIndex < pages.size()) {
      return pages.get(pieceIndex).duplicate().flip().order(ByteOrder.LITTLE_ENDIAN);
    }
    Extent extent = extents.get(pieceIndex - pages.size());
    ByteBuffer segments = Buffers.allocate(extent.length);
    try (RandomAccessFile input = new RandomAccessFile(String.valueOf(file), "r")) {
      input.seek(extent.offset);
      input.readFully(segments.array());
    } catch (IOException failure) {
      String reason = failure instanceof EOFException ? "it is truncated" : failure.toString();
      throw new KelvinException(
          ErrorCode.CORRUPT_DATA, "cannot read spill file " + file + ": " + reason, failure);
    }
    CRC32C checksum = new CRC32C();
    checksum.update(segments.array());
    if (checksum.getValue() != extent.checksum.getValue()) {
      throw new KelvinException(
          ErrorCode.CORRUPT_DATA,
          "spill file " + file + " has a wrong checksum at offset " + extent.offset);
    }
    return segments;
  }

  @Override
  public void close() {
    pages.clear();
    extents.clear();
    releaseBytes(reservedBytes);
    if (file != null) {
      try {
        Files.deleteIfExists(file);
      } catch (IOException failure) {
        // The result is unaffected, and the owner of the directory can still remove the file.
        System.getLogger(SegmentStore.class.getName())
            .log(System.Logger.Level.WARNING, "cannot delete spill file " + file, failure);
      }
      file = null;
    }
  }
}
