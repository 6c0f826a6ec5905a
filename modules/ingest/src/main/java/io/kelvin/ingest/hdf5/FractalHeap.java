package io.kelvin.ingest.hdf5;

import io.kelvin.ingest.source.Failures;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/**
 * The heap that holds an object's links or attributes once they are too many for its header.
 *
 * <p>Its address space is a table of blocks whose size doubles with each row after the second. Rows
 * of blocks above the largest direct size are tables again.
 */
final class FractalHeap {
  private final Hdf5File file;
  private final boolean hasBlockChecksums;
  private final long hugeIndexAddress;
  private final int tableWidth;
  private final long firstBlockBytes;
  private final long maxDirectBlockBytes;
  private final int offsetBytes;
  private final int objectLengthBytes;
  private final long rootAddress;
  private final int rootRowCount;
  private final Map<Long, Cursor> blocksByAddress = new HashMap<>();
  private final Map<Long, Cursor> hugeRecordsById = new HashMap<>();

  FractalHeap(Hdf5File file, long address) {
    this.file = file;
    if (file.read(address + 7, 2).readShort() != 0) {
      throw Failures.createInvalid("compressed HDF5 link heaps are not supported");
    }
    Cursor header =
        file.readVerified(address, 26 + 12 * file.lengthBytes + 3 * file.addressBytes, "FRHP");
    hasBlockChecksums = (header.skip(5).readByte() & 2) != 0;
    long maxObjectBytes = header.readInt();
    hugeIndexAddress = header.skip(file.lengthBytes).readAddress();
    tableWidth = header.skip(9 * file.lengthBytes + file.addressBytes).readShort();
    firstBlockBytes = header.readLength();
    maxDirectBlockBytes = header.readLength();
    offsetBytes = Math.ceilDiv(header.readShort(), 8);
    rootAddress = header.skip(2).readAddress();
    rootRowCount = header.readShort();
    objectLengthBytes =
        Math.min(
            Math.ceilDiv(Cursor.getFloorLog2(maxDirectBlockBytes), 8),
            Cursor.countEncodedBytes(maxObjectBytes));
  }

  /** Returns the object that the heap ID {@code id} identifies. */
  Cursor getObject(Cursor id) {
    int flags = id.readByte();
    return switch (flags >> 4) {
      case 0 -> {
        long offset = id.readUnsigned(offsetBytes);
        Cursor start =
            rootRowCount == 0
                ? getDirectBlock(rootAddress, firstBlockBytes).seek(Math.toIntExact(offset))
                : findInTable(rootAddress, rootRowCount, offset);
        yield start.readSlice(id.readUnsigned(objectLengthBytes));
      }
      case 1 -> getHugeObject(id);
      case 2 -> id.readSlice((flags & 0xF) + 1);
      default -> throw Failures.createCorrupt("a heap ID has the flags " + flags);
    };
  }

  private Cursor findInTable(long address, int rowCount, long offset) {
    int prefixBytes = 5 + file.addressBytes + offsetBytes;
    long length =
        prefixBytes + (long) rowCount * tableWidth * file.addressBytes + Cursor.CHECKSUM_BYTES;
    Cursor table =
        blocksByAddress.computeIfAbsent(address, _ -> file.readVerified(address, length, "FHIB"));
    long remaining = offset;
    for (int row = 0; row < rowCount; row++) {
      long blockBytes = firstBlockBytes << Math.max(0, row - 1);
      long column = remaining / blockBytes;
      if (column < tableWidth) {
        int entryOffset = prefixBytes + (row * tableWidth + (int) column) * file.addressBytes;
        long childAddress = table.seek(entryOffset).readAddress();
        long childOffset = remaining % blockBytes;
        if (blockBytes <= maxDirectBlockBytes) {
          return getDirectBlock(childAddress, blockBytes).seek(Math.toIntExact(childOffset));
        }
        int childRowCount = Cursor.getFloorLog2(blockBytes / firstBlockBytes / tableWidth) + 1;
        return findInTable(childAddress, Math.min(childRowCount, rowCount - 1), childOffset);
      }
      remaining -= blockBytes * tableWidth;
    }
    throw Failures.createCorrupt("heap offset " + offset + " is outside the heap");
  }

  private Cursor getDirectBlock(long address, long length) {
    return blocksByAddress.computeIfAbsent(address, _ -> readDirectBlock(address, length));
  }

  /** The checksum covers the whole block, with its own field as zero. */
  private Cursor readDirectBlock(long address, long length) {
    Cursor block = file.read(address, length, "FHDB");
    if (hasBlockChecksums) {
      int checksumOffset = 5 + file.addressBytes + offsetBytes;
      ByteBuffer content = ByteBuffer.allocate((int) length).put(block.seek(0).readBytes(length));
      block.seek(checksumOffset).verifyChecksum(content.putInt(checksumOffset, 0).flip());
    }
    return block;
  }

  private Cursor getHugeObject(Cursor id) {
    int locationBytes = file.addressBytes + file.lengthBytes;
    if (id.getRemaining() >= locationBytes) {
      return file.read(id.readAddress(), id.readLength());
    }
    if (hugeRecordsById.isEmpty()) {
      BTrees.forEachRecord(
          file,
          hugeIndexAddress,
          record -> hugeRecordsById.put(record.skip(locationBytes).readLength(), record));
    }
    long key = id.readUnsigned(Math.min(8, id.getRemaining()));
    Cursor record = hugeRecordsById.get(key);
    if (record == null) {
      throw Failures.createCorrupt("a heap has no huge object " + key);
    }
    return file.read(record.seek(0).readAddress(), record.readLength());
  }
}
