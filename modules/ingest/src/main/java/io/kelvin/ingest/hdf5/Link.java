package io.kelvin.ingest.hdf5;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** A member of a group. */
sealed interface Link {
  String name();

  record Hard(String name, long address) implements Link {}

  record Soft(String name, String targetPath) implements Link {}

  record External(String name) implements Link {}

  /** Returns the links of the group with the given {@code header}, sorted by name. */
  static List<Link> readAll(Hdf5File file, ObjectHeader header) {
    List<Link> links = new ArrayList<>();
    header.getMessages(ObjectHeader.LINK).forEach(message -> links.add(parseMessage(message)));
    Cursor info = header.findMessage(ObjectHeader.LINK_INFO);
    if (info != null) {
      long heapAddress = info.skip((info.skip(1).readByte() & 1) * 8).readAddress();
      if (heapAddress != Hdf5File.UNDEFINED_ADDRESS) {
        FractalHeap heap = new FractalHeap(file, heapAddress);
        BTrees.forEachRecord(
            file,
            info.readAddress(),
            record -> links.add(parseMessage(heap.getObject(record.skip(4)))));
      }
    }
    Cursor symbolTable = header.findMessage(ObjectHeader.SYMBOL_TABLE);
    if (symbolTable != null) {
      long treeAddress = symbolTable.readAddress();
      Cursor names = readLocalHeap(file, symbolTable.readAddress());
      BTrees.forEachEntry(
          file,
          treeAddress,
          file.lengthBytes,
          (_, address) -> readSymbolNode(file, address, names, links));
    }
    links.sort(Comparator.comparing(Link::name));
    return links;
  }

  private static Link parseMessage(Cursor message) {
    int flags = message.skip(1).readByte();
    int linkType = (flags & 8) != 0 ? message.readByte() : 0;
    message.skip(((flags & 4) != 0 ? 8 : 0) + ((flags & 0x10) != 0 ? 1 : 0));
    String name = message.readText(message.readUnsigned(1 << (flags & 3)));
    return switch (linkType) {
      case 0 -> new Hard(name, message.readAddress());
      case 1 -> new Soft(name, message.readText(message.readShort()));
      default -> new External(name);
    };
  }

  private static Cursor readLocalHeap(Hdf5File file, long address) {
    Cursor header =
        file.read(address, 8 + 2 * file.lengthBytes + file.addressBytes, "HEAP").skip(4);
    long length = header.readLength();
    return file.read(header.skip(file.lengthBytes).readAddress(), length);
  }

  private static void readSymbolNode(Hdf5File file, long address, Cursor names, List<Link> links) {
    int entryCount = file.read(address, 8, "SNOD").skip(2).readShort();
    int entryBytes = file.lengthBytes + file.addressBytes + 24;
    Cursor entries = file.read(address + 8, (long) entryCount * entryBytes);
    for (int index = 0; index < entryCount; index++) {
      Cursor entry = entries.readSlice(entryBytes);
      String name = getHeapText(names, entry.readLength());
      long headerAddress = entry.readAddress();
      boolean isSoft = entry.readInt() == 2;
      links.add(
          isSoft
              ? new Soft(name, getHeapText(names, entry.skip(4).readInt()))
              : new Hard(name, headerAddress));
    }
  }

  private static String getHeapText(Cursor heap, long offset) {
    return heap.seek(Math.toIntExact(offset)).readText(heap.getRemaining());
  }
}
