package io.kelvin.format;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks a tile whose bytes arrive in order, holding only its index and a few column chunks. Every
 * defect is reported as CORRUPT_DATA.
 *
 * <p>It decodes every value, because pruning and exact sums rely on the index's statistics.
 */
public final class TileValidator {
  /** Random access to the bytes that have arrived. */
  public interface RangeReader {
    /** Returns a buffer that stays valid after later calls. */
    ByteBuffer readRange(int offset, int length);
  }

  /**
   * A valid tile's index, {@link ReadingHasher#getHash} and {@link ReadingHasher#listSketchKeys}.
   */
  public record Result(TileIndex index, long positionHash, List<Integer> sketchKeys) {}

  private record Contents(TileIndex index, ChunkChecker checker) {}

  private ByteWriter pending = new ByteWriter();
  private @Nullable Contents contents;
  private int nextEntry;
  private int expectedLength = TileIndex.PREFIX_LENGTH;
  private long receivedLength;

  /** Checks a whole tile. */
  public static TileIndex validate(ByteBuffer tile) {
    TileValidator validator = new TileValidator();
    validator.update(tile);
    return validator
        .finish((offset, length) -> tile.slice(tile.position() + offset, length))
        .index();
  }

  /** Checks the next bytes, without changing the buffer's position or keeping the buffer. */
  public void update(ByteBuffer bytes) {
    for (int position = bytes.position(); position < bytes.limit(); ) {
      if (expectedLength == 0) {
        throw Corruption.createError(
            "it continues past its length of " + receivedLength + " bytes");
      }
      int length = Math.min(expectedLength - pending.getLength(), bytes.limit() - position);
      pending.writeBytes(bytes.slice(position, length));
      position += length;
      receivedLength += length;
      if (pending.getLength() == expectedLength) {
        checkPending();
      }
    }
  }

  /**
   * Checks that the tile is complete, and checks its coordinates. It reads those again, since the
   * columns of one chunk arrive far apart, and fails with UNAVAILABLE if they have changed.
   */
  public Result finish(RangeReader tile) {
    if (contents == null || expectedLength != 0) {
      throw Corruption.createError("it is truncated after " + receivedLength + " bytes");
    }
    TileIndex index = contents.index();
    ReadingHasher hasher = new ReadingHasher(index, (_, _, _) -> {});
    ByteBuffer[] columns = new ByteBuffer[TileIndex.FIRST_VARIABLE_COLUMN];
    for (int chunk = 0; chunk < index.getChunkCount(); chunk++) {
      for (int column = 0; column < columns.length; column++) {
        columns[column] =
            tile.readRange(index.getOffset(chunk, column), index.getLength(chunk, column));
        checkRereadBytes(index, chunk, column, columns[column]);
      }
      contents.checker().checkCoordinates(chunk, column -> columns[column], hasher::addColumn);
    }
    return new Result(index, hasher.getHash(), hasher.listSketchKeys());
  }

  private void checkPending() {
    if (contents != null) {
      checkEntry(contents, nextEntry++, pending.getBytes());
    } else if (expectedLength == TileIndex.PREFIX_LENGTH) {
      expectedLength = TileIndex.getIndexLength(pending.getBytes());
      ByteBuffer prefix = pending.getBytes();
      pending = new ByteWriter(expectedLength);
      pending.writeBytes(prefix);
      return;
    } else {
      TileIndex index = TileIndex.wrapBytes(pending.getBytes().order(ByteOrder.LITTLE_ENDIAN));
      Corruption.checkRange(
          "the format version", index.getVersion(), 1, TileFormat.LATEST.getVersion());
      TileIndexChecker.checkIndex(index);
      contents = new Contents(index, new ChunkChecker(index));
      pending = new ByteWriter();
    }
    pending.clear();
    TileIndex index = contents.index();
    int start = index.getEntryStart(nextEntry);
    expectedLength =
        start == index.getTileLength() ? 0 : index.getEntryStart(nextEntry + 1) - start;
  }

  private static void checkEntry(Contents contents, int entry, ByteBuffer bytes) {
    int chunk = contents.index().getEntryChunk(entry);
    int column = contents.index().getEntryColumn(entry);
    contents.index().verify(chunk, column, bytes);
    if (column >= TileIndex.FIRST_VARIABLE_COLUMN) {
      contents.checker().checkColumn(chunk, column, bytes, (_, _, _, _) -> {});
    }
  }

  /** The bytes were intact when they arrived, so a mismatch is the fault of their storage. */
  private static void checkRereadBytes(TileIndex index, int chunk, int column, ByteBuffer bytes) {
    int entry = index.getEntryIndex(chunk, column);
    if (!index.matchesChecksums(entry, entry + 1, bytes)) {
      throw new KelvinException(
          ErrorCode.UNAVAILABLE,
          "reading the spooled tile failed: %s has changed since it arrived"
              .formatted(index.describe(chunk, column)));
    }
  }
}
