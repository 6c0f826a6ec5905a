package io.kelvin.ingest.hdf5;

import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Failures;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Sequential reads of the little-endian, unsigned fields of one HDF5 structure. */
final class Cursor {
  static final int CHECKSUM_BYTES = 4;

  private final Hdf5File file;
  private final ByteBuffer bytes;

  Cursor(Hdf5File file, ByteBuffer bytes) {
    this.file = file;
    this.bytes = bytes.order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Returns the fewest bytes that hold {@code value}. */
  static int countEncodedBytes(long value) {
    return getFloorLog2(value | 1) / 8 + 1;
  }

  static int getFloorLog2(long value) {
    return 63 - Long.numberOfLeadingZeros(value);
  }

  int readByte() {
    return bytes.get() & 0xFF;
  }

  int readShort() {
    return bytes.getShort() & 0xFFFF;
  }

  long readInt() {
    return bytes.getInt() & 0xFFFF_FFFFL;
  }

  long readUnsigned(int byteCount) {
    if (byteCount == 8) {
      return bytes.getLong();
    }
    long value = 0;
    for (int index = 0; index < byteCount; index++) {
      value |= (long) readByte() << (8 * index);
    }
    return value;
  }

  long readAddress() {
    long address = readUnsigned(file.addressBytes);
    return address == -1L >>> (64 - 8 * file.addressBytes) ? Hdf5File.UNDEFINED_ADDRESS : address;
  }

  long readLength() {
    return readUnsigned(file.lengthBytes);
  }

  String readText(long byteCount) {
    return Attributes.decodeText(readBytes(byteCount));
  }

  ByteBuffer readBytes(long byteCount) {
    ByteBuffer slice = bytes.slice(bytes.position(), Math.toIntExact(byteCount));
    skip(slice.remaining());
    return slice;
  }

  /** Returns a cursor over the next {@code byteCount} bytes, and skips them. */
  Cursor readSlice(long byteCount) {
    return new Cursor(file, readBytes(byteCount));
  }

  Cursor skip(int byteCount) {
    return seek(bytes.position() + byteCount);
  }

  Cursor seek(int position) {
    bytes.position(position);
    return this;
  }

  Cursor copy() {
    return new Cursor(file, bytes.duplicate());
  }

  int getPosition() {
    return bytes.position();
  }

  int getRemaining() {
    return bytes.remaining();
  }

  /** Reads a checksum and compares it with that of all preceding bytes. */
  void verifyChecksum() {
    verifyChecksum(bytes.slice(0, bytes.position()));
  }

  /** Reads a checksum and compares it with that of {@code content}. */
  void verifyChecksum(ByteBuffer content) {
    if (Checksums.computeLookup3(content) != bytes.getInt()) {
      throw Failures.createCorrupt("the checksum of HDF5 metadata does not match");
    }
  }
}
