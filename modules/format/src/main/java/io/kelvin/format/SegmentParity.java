package io.kelvin.format;

import io.kelvin.core.ChecksumTrailer;
import io.kelvin.core.Checksums;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * The layout of the parity that ends a segment, which needs neither the index nor the Vector API.
 *
 * <p>All earlier bytes, the body, are cut into pages of 4 KiB. Page {@code p} belongs to stripe
 * {@code p % stripeCount}, so that damage to adjacent pages affects different stripes. A stripe has
 * at most 64 pages, of which any one can be rebuilt. Each stripe has a block:
 *
 * <pre>
 * u8[4096]  the XOR of its pages; the body's last page is padded with zeros
 * u32[64]   the CRC32C of each of its pages without padding, then zeros
 * a {@link ChecksumTrailer}
 * </pre>
 */
public record SegmentParity(int bodyLength) {
  public static final int PAGE_LENGTH = 4096;

  private static final int MAX_STRIPE_PAGE_COUNT = 64;

  public static final int BLOCK_LENGTH =
      PAGE_LENGTH + MAX_STRIPE_PAGE_COUNT * Integer.BYTES + ChecksumTrailer.LENGTH;

  /** A page of the disk overlaps two pages of the body. */
  private static final int MIN_STRIPE_COUNT = 2;

  public SegmentParity {
    Corruption.checkRange("a segment's length", bodyLength, 1, TileIndex.MAX_TILE_BYTES);
  }

  /** Returns the layout of a segment of {@code fileLength} bytes, or null if none has that. */
  public static @Nullable SegmentParity findLayout(long fileLength) {
    for (long bodyLength = fileLength - MIN_STRIPE_COUNT * BLOCK_LENGTH;
        bodyLength > 0 && fileLength <= TileIndex.MAX_TILE_BYTES;
        bodyLength -= BLOCK_LENGTH) {
      SegmentParity layout = new SegmentParity((int) bodyLength);
      if (layout.getFileLength() <= fileLength) {
        return layout.getFileLength() == fileLength ? layout : null;
      }
    }
    return null;
  }

  public int getPageCount() {
    return Math.ceilDiv(bodyLength, PAGE_LENGTH);
  }

  public int getPageLength(int page) {
    return Math.min(PAGE_LENGTH, bodyLength - page * PAGE_LENGTH);
  }

  public int getStripeCount() {
    return Math.max(MIN_STRIPE_COUNT, Math.ceilDiv(getPageCount(), MAX_STRIPE_PAGE_COUNT));
  }

  public int getBlockOffset(int stripe) {
    return bodyLength + stripe * BLOCK_LENGTH;
  }

  public int getFileLength() {
    return getBlockOffset(getStripeCount());
  }

  /** Returns whether {@code bytes} have the CRC32C that the block of their stripe records. */
  public boolean matchesPage(byte[] block, int page, ByteBuffer bytes) {
    return Checksums.computeCrc32c(bytes.duplicate())
        == wrapBlock(block).getInt(getChecksumOffset(page));
  }

  /** Adds a page to the block of its stripe, or removes it again; the CRC32C is overwritten. */
  public void addPage(byte[] block, int page, ByteBuffer bytes) {
    ByteBuffer sum = wrapBlock(block);
    ByteBuffer addend = bytes.slice().order(ByteOrder.LITTLE_ENDIAN);
    int offset = 0;
    for (; offset <= addend.limit() - Long.BYTES; offset += Long.BYTES) {
      sum.putLong(offset, sum.getLong(offset) ^ addend.getLong(offset));
    }
    for (; offset < addend.limit(); offset++) {
      block[offset] ^= addend.get(offset);
    }
    sum.putInt(getChecksumOffset(page), Checksums.computeCrc32c(addend));
  }

  private int getChecksumOffset(int page) {
    return PAGE_LENGTH + page / getStripeCount() * Integer.BYTES;
  }

  private static ByteBuffer wrapBlock(byte[] block) {
    return ByteBuffer.wrap(block).order(ByteOrder.LITTLE_ENDIAN);
  }
}
