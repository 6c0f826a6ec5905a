package io.kelvin.ingest.hdf5;

import io.kelvin.ingest.source.Failures;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/** Traversal of both versions of HDF5's B-trees. */
final class BTrees {
  private static final int MAX_DEPTH = 32;

  /** The signature, version, type and checksum of a version 2 node. */
  private static final int NODE_OVERHEAD_BYTES = 10;

  private final Hdf5File file;
  private final Set<Long> visitedAddresses = new HashSet<>();

  /** What a version 2 node's size implies for the fields of its children's pointers. */
  private record NodeFormat(int recordBytes, int countBytes, int[] pointerBytesByDepth) {}

  private BTrees(Hdf5File file) {
    this.file = file;
  }

  /** Passes the key and child address of each leaf entry of a version 1 tree to {@code action}. */
  static void forEachEntry(
      Hdf5File file, long address, int keyBytes, ObjLongConsumer<Cursor> action) {
    new BTrees(file).visitVersion1(address, keyBytes, MAX_DEPTH, action);
  }

  /** Passes each record of a version 2 tree to {@code action}, in no particular order. */
  static void forEachRecord(Hdf5File file, long address, Consumer<Cursor> action) {
    Cursor header =
        file.readVerified(address, 22 + file.addressBytes + file.lengthBytes, "BTHD").skip(2);
    long nodeBytes = header.readInt();
    int recordBytes = header.readShort();
    int depth = header.readShort();
    long rootAddress = header.skip(2).readAddress();
    int rootRecordCount = header.readShort();
    if (rootAddress == Hdf5File.UNDEFINED_ADDRESS) {
      return;
    }
    if (depth > MAX_DEPTH) {
      throw Failures.createCorrupt("a B-tree has depth " + depth);
    }
    long subtreeCapacity = (nodeBytes - NODE_OVERHEAD_BYTES) / recordBytes;
    int countBytes = Cursor.countEncodedBytes(subtreeCapacity);
    int[] pointerBytes = new int[depth + 1];
    for (int level = 1; level <= depth; level++) {
      int totalBytes = level > 1 ? Cursor.countEncodedBytes(subtreeCapacity) : 0;
      pointerBytes[level] = file.addressBytes + countBytes + totalBytes;
      long capacity =
          (nodeBytes - NODE_OVERHEAD_BYTES - pointerBytes[level])
              / (recordBytes + pointerBytes[level]);
      subtreeCapacity = (capacity + 1) * subtreeCapacity + capacity;
    }
    NodeFormat format = new NodeFormat(recordBytes, countBytes, pointerBytes);
    new BTrees(file).visitVersion2(rootAddress, rootRecordCount, depth, format, action);
  }

  private void visitVersion1(
      long address, int keyBytes, int parentLevel, ObjLongConsumer<Cursor> action) {
    markVisited(address);
    Cursor header = file.read(address, 8, "TREE").skip(1);
    int level = header.readByte();
    int entryCount = header.readShort();
    if (level >= parentLevel) {
      throw Failures.createCorrupt("the B-tree node at address " + address + " has level " + level);
    }
    Cursor entries =
        file.read(
            address + 8 + 2L * file.addressBytes,
            (long) entryCount * (keyBytes + file.addressBytes));
    for (int index = 0; index < entryCount; index++) {
      Cursor key = entries.readSlice(keyBytes);
      long childAddress = entries.readAddress();
      if (level == 0) {
        action.accept(key, childAddress);
      } else {
        visitVersion1(childAddress, keyBytes, level, action);
      }
    }
  }

  private void visitVersion2(
      long address, long recordCount, int depth, NodeFormat format, Consumer<Cursor> action) {
    markVisited(address);
    int pointerBytes = format.pointerBytesByDepth[depth];
    long length =
        NODE_OVERHEAD_BYTES + recordCount * format.recordBytes + (recordCount + 1) * pointerBytes;
    Cursor node = file.readVerified(address, length, depth == 0 ? "BTLF" : "BTIN").skip(2);
    for (long index = 0; index < recordCount; index++) {
      action.accept(node.readSlice(format.recordBytes));
    }
    for (long index = 0; depth > 0 && index <= recordCount; index++) {
      Cursor pointer = node.readSlice(pointerBytes);
      visitVersion2(
          pointer.readAddress(),
          pointer.readUnsigned(format.countBytes),
          depth - 1,
          format,
          action);
    }
  }

  private void markVisited(long address) {
    if (!visitedAddresses.add(address)) {
      throw Failures.createCorrupt("a B-tree reaches the node at address " + address + " twice");
    }
  }
}
