package io.kelvin.storage;

import io.kelvin.format.MemberChunks;
import io.kelvin.format.TileChecksums;
import io.kelvin.protocol.BlobHeader;
import io.kelvin.storage.BlobStore.Condition;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Reads from the disk what a query of one member of a segment needs: the header, the index and its
 * column chunks. Any doubt gives CORRUPT, which only a verification of the whole file can confirm.
 */
final class MemberVerification implements BlobStore.Verification {
  private final BlobStore store;
  private final BlobKey key;
  private final int indexLength;
  private final long memberVersion;
  private BlobStore.@Nullable Info info;
  private @Nullable TileChecksums blocks;
  private int[] entries = {};
  private int verifiedCount;

  MemberVerification(BlobStore store, BlobKey key, int indexLength, long memberVersion) {
    this.store = store;
    this.key = key;
    this.indexLength = indexLength;
    this.memberVersion = memberVersion;
  }

  /** Returns the header's values, once they have been read. */
  BlobStore.@Nullable Info getInfo() {
    return info;
  }

  @Override
  public @Nullable Condition verifyNextPiece(DiskMeter meter) {
    if (!(blocks == null ? tryReadIndex(meter) : tryVerifyRun(blocks, meter))) {
      return Condition.CORRUPT;
    }
    return verifiedCount < entries.length ? null : Condition.INTACT;
  }

  private boolean tryReadIndex(DiskMeter meter) {
    ByteBuffer bytes =
        store.readUncached(
            new BlobStore.Range(key, BlobHeader.OFFSET, BlobHeader.LENGTH + indexLength), meter);
    BlobHeader header = bytes == null ? null : BlobHeader.parse(key.toMessage(), bytes);
    if (bytes == null || header == null || header.contentLength() != store.getStoredLength(key)) {
      return false;
    }
    byte[] index = new byte[indexLength];
    bytes.get(BlobHeader.LENGTH, index);
    if (computeChecksum(ByteBuffer.wrap(index)) != ChecksumArithmetic.RESIDUE) {
      return false;
    }
    info = new BlobStore.Info(header.contentLength(), header.contentChecksum());
    blocks = new TileChecksums(ByteBuffer.wrap(index));
    entries = MemberChunks.listEntries(index, memberVersion);
    return entries.length > 0;
  }

  /** Verifies the next column chunks that one read of the disk covers. */
  private boolean tryVerifyRun(TileChecksums table, DiskMeter meter) {
    int start = getStartOffset(table, entries[verifiedCount]);
    int endCount = verifiedCount + 1;
    while (endCount < entries.length
        && table.getEndOffset(entries[endCount]) - start <= Extent.MAX_GAP_LENGTH) {
      endCount++;
    }
    int length = table.getEndOffset(entries[endCount - 1]) - start;
    ByteBuffer bytes = store.readUncached(new BlobStore.Range(key, start, length), meter);
    for (; bytes != null && verifiedCount < endCount; verifiedCount++) {
      int entry = entries[verifiedCount];
      int offset = getStartOffset(table, entry);
      ByteBuffer block = bytes.slice(offset - start, table.getEndOffset(entry) - offset);
      if (block.hasRemaining() && computeChecksum(block) != table.getChecksum(entry)) {
        return false;
      }
    }
    return bytes != null;
  }

  private int getStartOffset(TileChecksums table, int entry) {
    return entry == 0 ? indexLength : table.getEndOffset(entry - 1);
  }

  private static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
