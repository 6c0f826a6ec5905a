package io.kelvin.storage;

import io.kelvin.format.SegmentParity;
import io.kelvin.format.TileChecksums;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The blocks of a tile are its index and its column chunks. A segment adds further ones. */
final class TileBlobFormat implements BlobFormat {
  @Override
  public int getIndexChecksum() {
    return ChecksumArithmetic.RESIDUE;
  }

  @Override
  public BlockMap parseIndex(ByteBuffer index) {
    TileChecksums entries = new TileChecksums(index);
    return new BlockMap() {
      @Override
      public int getBlockCount() {
        return entries.getEntryCount();
      }

      @Override
      public long getEndOffset(int block) {
        return entries.getEndOffset(block);
      }

      @Override
      public int getChecksum(int block) {
        return entries.getChecksum(block);
      }

      @Override
      public @Nullable SegmentParity getParity() {
        return entries.getParity();
      }

      @Override
      public void writeTrailer(int block, ByteBuffer bytes) {
        entries.writeTrailer(block, bytes);
      }
    };
  }
}
