package io.kelvin.storage;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.format.SegmentParity;
import io.kelvin.protocol.proto.BlobKind;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * How a kind of blob divides into blocks, the byte ranges that have a CRC32C of their own. A blob
 * is an index, which lists the other blocks, followed by those without gaps.
 */
interface BlobFormat {
  /** The blocks after the index, in file order. */
  interface BlockMap {
    int getBlockCount();

    long getEndOffset(int block);

    int getChecksum(int block);

    /** Returns the layout of the parity, whose stripes are the last blocks, or null. */
    @Nullable SegmentParity getParity();

    /** Overwrites the end of a rebuilt parity block, so that it has its checksum. */
    void writeTrailer(int block, ByteBuffer bytes);
  }

  static BlobFormat forKind(BlobKind kind) {
    if (kind != BlobKind.BLOB_KIND_TILE) {
      throw new KelvinException(ErrorCode.INVALID_INPUT, "a " + kind + " has no block map");
    }
    return new TileBlobFormat();
  }

  /** Returns the CRC32C of any intact index. */
  int getIndexChecksum();

  /** Returns a view of {@code index}, or throws CORRUPT_DATA. */
  BlockMap parseIndex(ByteBuffer index);
}
