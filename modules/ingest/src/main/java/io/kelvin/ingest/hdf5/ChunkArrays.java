package io.kelvin.ingest.hdf5;

import java.util.function.IntPredicate;
import java.util.function.ObjLongConsumer;

/** Traversal of the fixed and extensible arrays that index chunks since HDF5 1.10. */
final class ChunkArrays {
  private final Hdf5File file;
  private final int elementBytes;
  private final long pageLength;
  private final ObjLongConsumer<Cursor> action;

  /** The signature, version, client ID and header address that begin every block. */
  private final int prefixBytes;

  private ChunkArrays(
      Hdf5File file, int elementBytes, int pageBits, ObjLongConsumer<Cursor> action) {
    this.file = file;
    this.elementBytes = elementBytes;
    this.pageLength = 1L << pageBits;
    this.action = action;
    prefixBytes = 6 + file.addressBytes;
  }

  /** Passes each stored element of a fixed array, with its position, to {@code action}. */
  static void visitFixed(Hdf5File file, long address, ObjLongConsumer<Cursor> action) {
    Cursor header =
        file.readVerified(address, 12 + file.lengthBytes + file.addressBytes, "FAHD").skip(2);
    ChunkArrays array = new ChunkArrays(file, header.readByte(), header.readByte(), action);
    long length = header.readLength();
    long blockAddress = header.readAddress();
    if (blockAddress == Hdf5File.UNDEFINED_ADDRESS) {
      return;
    }
    if (length <= array.pageLength) {
      array.visitElements(
          array.readBlock(blockAddress, length * array.elementBytes, "FADB"), 0, length);
    } else {
      long bitmapBytes = Math.ceilDiv(Math.ceilDiv(length, array.pageLength), 8);
      Cursor bitmap = array.readBlock(blockAddress, bitmapBytes, "FADB");
      long pagesAddress = blockAddress + array.prefixBytes + bitmapBytes + Cursor.CHECKSUM_BYTES;
      array.visitPages(pagesAddress, 0, length, page -> isBitSet(bitmap, page));
    }
  }

  /** Passes each stored element of an extensible array, with its position, to {@code action}. */
  static void visitExtensible(Hdf5File file, long address, ObjLongConsumer<Cursor> action) {
    Cursor header =
        file.readVerified(address, 16 + 6 * file.lengthBytes + file.addressBytes, "EAHD").skip(2);
    int elementBytes = header.readByte();
    int positionBits = header.readByte();
    int inlineLength = header.readByte();
    int minBlockLength = header.readByte();
    int minBlockCount = header.readByte();
    ChunkArrays array = new ChunkArrays(file, elementBytes, header.readByte(), action);
    long indexAddress = header.skip(6 * file.lengthBytes).readAddress();
    if (indexAddress == Hdf5File.UNDEFINED_ADDRESS) {
      return;
    }
    // Each level doubles the block length or the block count. The index block points to the data
    // blocks of the first levels, and to one secondary block for each further level.
    int levelCount = 1 + positionBits - Cursor.getFloorLog2(minBlockLength);
    int inlineLevelCount = 2 * Cursor.getFloorLog2(minBlockCount);
    long addressCount = 2L * (minBlockCount - 1) + levelCount - inlineLevelCount;
    Cursor index =
        array.readBlock(
            indexAddress,
            (long) inlineLength * elementBytes + addressCount * file.addressBytes,
            "EAIB");
    array.visitElements(index, 0, inlineLength);
    int offsetBytes = Math.ceilDiv(positionBits, 8);
    long position = inlineLength;
    for (int level = 0; level < levelCount; level++) {
      long blockCount = 1L << (level / 2);
      long blockLength = (long) minBlockLength << ((level + 1) / 2);
      if (level < inlineLevelCount) {
        array.visitDataBlocks(
            index, index.readSlice(0), position, blockCount, blockLength, offsetBytes);
      } else {
        array.visitSecondaryBlock(
            index.readAddress(), position, blockCount, blockLength, offsetBytes);
      }
      position += blockCount * blockLength;
    }
  }

  private void visitSecondaryBlock(
      long address, long position, long blockCount, long blockLength, int offsetBytes) {
    if (address != Hdf5File.UNDEFINED_ADDRESS) {
      long bitmapBytes =
          blockLength > pageLength ? blockCount * Math.ceilDiv(blockLength / pageLength, 8) : 0;
      Cursor block =
          readBlock(address, offsetBytes + bitmapBytes + blockCount * file.addressBytes, "EASB");
      Cursor bitmap = block.skip(offsetBytes).readSlice(bitmapBytes);
      visitDataBlocks(block, bitmap, position, blockCount, blockLength, offsetBytes);
    }
  }

  private void visitDataBlocks(
      Cursor addresses,
      Cursor pageBitmap,
      long position,
      long blockCount,
      long blockLength,
      int offsetBytes) {
    for (long block = 0; block < blockCount; block++) {
      long address = addresses.readAddress();
      long start = position + block * blockLength;
      if (address == Hdf5File.UNDEFINED_ADDRESS) {
        continue;
      }
      if (blockLength <= pageLength) {
        Cursor elements = readBlock(address, offsetBytes + blockLength * elementBytes, "EADB");
        visitElements(elements.skip(offsetBytes), start, blockLength);
      } else {
        long firstPage = block * (blockLength / pageLength);
        long pagesAddress = address + prefixBytes + offsetBytes + Cursor.CHECKSUM_BYTES;
        visitPages(
            pagesAddress, start, blockLength, page -> isBitSet(pageBitmap, firstPage + page));
      }
    }
  }

  private void visitPages(long address, long position, long length, IntPredicate isPageWritten) {
    long pageBytes = pageLength * elementBytes + Cursor.CHECKSUM_BYTES;
    for (int page = 0; page * pageLength < length; page++) {
      if (isPageWritten.test(page)) {
        long count = Math.min(pageLength, length - page * pageLength);
        Cursor elements =
            file.readVerified(
                address + page * pageBytes, count * elementBytes + Cursor.CHECKSUM_BYTES, "");
        visitElements(elements, position + page * pageLength, count);
      }
    }
  }

  private void visitElements(Cursor elements, long position, long count) {
    for (long index = 0; index < count; index++) {
      action.accept(elements.readSlice(elementBytes), position + index);
    }
  }

  /** Returns the content between a block's prefix and its checksum. */
  private Cursor readBlock(long address, long contentBytes, String signature) {
    Cursor block =
        file.readVerified(address, prefixBytes + contentBytes + Cursor.CHECKSUM_BYTES, signature);
    return block.seek(prefixBytes).readSlice(contentBytes);
  }

  private static boolean isBitSet(Cursor bitmap, long bit) {
    return (bitmap.seek((int) (bit / 8)).readByte() & (0x80 >> (bit % 8))) != 0;
  }
}
