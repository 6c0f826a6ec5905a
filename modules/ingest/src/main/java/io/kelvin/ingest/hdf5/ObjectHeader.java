package io.kelvin.ingest.hdf5;

import io.kelvin.ingest.source.Failures;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The messages that describe a group, a dataset or a named datatype. */
final class ObjectHeader {
  static final int DATASPACE = 0x01;
  static final int LINK_INFO = 0x02;
  static final int DATATYPE = 0x03;
  static final int OLD_FILL_VALUE = 0x04;
  static final int FILL_VALUE = 0x05;
  static final int LINK = 0x06;
  static final int EXTERNAL_FILES = 0x07;
  static final int LAYOUT = 0x08;
  static final int FILTERS = 0x0B;
  static final int ATTRIBUTE = 0x0C;
  static final int SYMBOL_TABLE = 0x11;
  static final int ATTRIBUTE_INFO = 0x15;

  /** The message flag that marks a body as a reference to a message stored elsewhere. */
  static final int SHARED_FLAG = 2;

  private static final int CONTINUATION = 0x10;

  private record Message(int type, boolean isShared, Cursor body) {}

  private final Hdf5File file;
  private final List<Message> messages = new ArrayList<>();

  ObjectHeader(Hdf5File file, long address) {
    this.file = file;
    boolean isVersion1 = file.read(address, 1).readByte() == 1;
    int flags = isVersion1 ? 0 : file.read(address, 6, "OHDR").skip(1).readByte();
    if (isVersion1) {
      readMessages(file.read(address + 16, file.read(address + 8, 4).readInt()), true, flags);
    } else {
      int sizeOffset = 6 + ((flags & 0x20) != 0 ? 16 : 0) + ((flags & 0x10) != 0 ? 4 : 0);
      int sizeBytes = 1 << (flags & 3);
      long size = file.read(address + sizeOffset, sizeBytes).readUnsigned(sizeBytes);
      int start = sizeOffset + sizeBytes;
      Cursor block = file.readVerified(address, start + size + Cursor.CHECKSUM_BYTES, "OHDR");
      readMessages(block.seek(start).readSlice(size), false, flags);
    }
    Set<Long> visitedAddresses = new HashSet<>();
    for (int index = 0; index < messages.size(); index++) {
      if (messages.get(index).type == CONTINUATION) {
        Cursor body = messages.get(index).body;
        long blockAddress = body.readAddress();
        long length = body.readLength();
        if (!visitedAddresses.add(blockAddress)) {
          throw Failures.createCorrupt("the object header at address " + address + " has a cycle");
        }
        Cursor block =
            isVersion1
                ? file.read(blockAddress, length)
                : file.readVerified(blockAddress, length, "OCHK").readSlice(length - 8);
        readMessages(block, isVersion1, flags);
      }
    }
  }

  private void readMessages(Cursor block, boolean isVersion1, int headerFlags) {
    int paddingBytes = isVersion1 ? 3 : (headerFlags & 4) != 0 ? 2 : 0;
    int typeBytes = isVersion1 ? 2 : 1;
    while (block.getRemaining() >= typeBytes + 3 + paddingBytes) {
      int type = (int) block.readUnsigned(typeBytes);
      int size = block.readShort();
      boolean isShared = (block.readByte() & SHARED_FLAG) != 0;
      Cursor body = block.skip(paddingBytes).readSlice(size);
      if (type != 0) {
        messages.add(new Message(type, isShared, body));
      }
    }
  }

  /** Follows the {@code reference} to a shared message of the given {@code type}. */
  static Cursor resolveShared(Hdf5File file, Cursor reference, int type) {
    int version = reference.readByte();
    if (reference.readByte() == 1 && version == 3) {
      throw Failures.createInvalid("the HDF5 shared message table is not supported");
    }
    long address = reference.skip(version == 1 ? 6 + file.lengthBytes : 0).readAddress();
    for (Message message : new ObjectHeader(file, address).messages) {
      if (message.type == type && !message.isShared) {
        return message.body;
      }
    }
    throw Failures.createCorrupt("no shared message of type " + type + " at address " + address);
  }

  List<Cursor> getMessages(int type) {
    List<Cursor> bodies = new ArrayList<>();
    for (Message message : messages) {
      if (message.type == type) {
        Cursor body = message.body.copy();
        bodies.add(message.isShared ? resolveShared(file, body, type) : body);
      }
    }
    return bodies;
  }

  @Nullable Cursor findMessage(int type) {
    List<Cursor> bodies = getMessages(type);
    return bodies.isEmpty() ? null : bodies.getFirst();
  }

  Cursor getMessage(int type) {
    Cursor body = findMessage(type);
    if (body == null) {
      throw Failures.createCorrupt("a dataset has no header message of type " + type);
    }
    return body;
  }
}
