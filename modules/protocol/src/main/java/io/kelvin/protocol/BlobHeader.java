package io.kelvin.protocol;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.BlobId;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that precede a stored blob and name it. The layout is little-endian:
 *
 * <pre>
 *  0  4 bytes  magic "KVBL"
 *  4  u16      version, 1
 *  6  u16      kind: 1 tile, 2 result
 *  8  u64      id
 * 16  u32      part
 * 20  u64      content length
 * 28  u32      CRC32C of the content
 * 32  u32      CRC32C of bytes 0 to 31
 * 36  ...      content
 * </pre>
 *
 * <p>A reader requests the header and the blob's index as one range. The header then proves whose
 * index that is, and the index's checksums prove the same of all other bytes.
 */
public record BlobHeader(BlobId blob, long contentLength, int contentChecksum) {
  public static final int LENGTH = 36;

  /** The header's offset in a read request, where the content starts at 0. */
  public static final int OFFSET = -LENGTH;

  private static final int MAGIC = 'K' | 'V' << 8 | 'B' << 16 | 'L' << 24;
  private static final short VERSION = 1;
  private static final int ID_OFFSET = 8;
  private static final int LENGTH_OFFSET = 20;
  private static final int CHECKSUM_OFFSET = 28;
  private static final int HEADER_CHECKSUM_OFFSET = 32;

  /**
   * Returns the header that {@code bytes} start with, or null unless it is an intact one of {@code
   * blob}.
   */
  public static @Nullable BlobHeader parse(BlobId blob, ByteBuffer bytes) {
    ByteBuffer actual = bytes.slice(bytes.position(), LENGTH).order(ByteOrder.LITTLE_ENDIAN);
    BlobHeader header =
        new BlobHeader(blob, actual.getLong(LENGTH_OFFSET), actual.getInt(CHECKSUM_OFFSET));
    return header.encode().equals(actual) ? header : null;
  }

  /** Returns the bytes after the header, or throws CORRUPT_DATA unless it names {@code blob}. */
  public static ByteBuffer getVerifiedContent(BlobId blob, ByteBuffer bytes) {
    if (parse(blob, bytes) == null) {
      throw new KelvinException(
          ErrorCode.CORRUPT_DATA,
          "the file of blob %x, part %d, has a corrupt header or that of another blob"
              .formatted(blob.getId(), blob.getPart()));
    }
    return bytes.slice(bytes.position() + LENGTH, bytes.remaining() - LENGTH);
  }

  /**
   * Returns whether {@code bytes}, which can be a damaged header, attribute this header's content
   * to another blob: they have its content checksum, but neither its id nor its header checksum.
   */
  public boolean isContentOfOtherBlob(ByteBuffer bytes) {
    ByteBuffer actual = bytes.slice(bytes.position(), LENGTH).order(ByteOrder.LITTLE_ENDIAN);
    return actual.getInt(CHECKSUM_OFFSET) == contentChecksum
        && actual.getLong(ID_OFFSET) != blob.getId()
        && actual.getInt(HEADER_CHECKSUM_OFFSET) != encode().getInt(HEADER_CHECKSUM_OFFSET);
  }

  public ByteBuffer encode() {
    ByteBuffer header = ByteBuffer.allocate(LENGTH).order(ByteOrder.LITTLE_ENDIAN);
    header.putInt(MAGIC).putShort(VERSION).putShort((short) blob.getKindValue());
    header
        .putLong(blob.getId())
        .putInt(blob.getPart())
        .putLong(contentLength)
        .putInt(contentChecksum);
    CRC32C checksum = new CRC32C();
    checksum.update(header.array(), 0, header.position());
    return header.putInt((int) checksum.getValue()).flip();
  }
}
