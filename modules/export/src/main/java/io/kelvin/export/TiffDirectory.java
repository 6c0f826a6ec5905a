package io.kelvin.export;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/** The header and the one image file directory of a little-endian TIFF or BigTIFF. */
final class TiffDirectory {
  /** The bytes to reserve at the start of the file, for either variant. */
  static final int HEADER_BYTES = 16;

  private static final short ASCII = 2;
  private static final short SHORT = 3;
  private static final short LONG = 4;
  private static final short DOUBLE = 12;
  private static final short LONG8 = 16;

  private record Field(short type, long count, ByteBuffer bytes) {}

  /** The first {@link #HEADER_BYTES} of the file, and its end. */
  @SuppressWarnings("ArrayRecordComponent")
  record Encoding(byte[] header, byte[] trailer) {}

  private final Map<Integer, Field> fields = new TreeMap<>();
  private final boolean isBigTiff;
  private final int offsetBytes;

  TiffDirectory(boolean isBigTiff) {
    this.isBigTiff = isBigTiff;
    offsetBytes = isBigTiff ? Long.BYTES : Integer.BYTES;
  }

  private static ByteBuffer allocateBuffer(int length) {
    return ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
  }

  void addText(int tag, String text) {
    byte[] bytes = (text + '\0').getBytes(StandardCharsets.UTF_8);
    fields.put(tag, new Field(ASCII, bytes.length, ByteBuffer.wrap(bytes)));
  }

  void addShorts(int tag, int... values) {
    ByteBuffer bytes = allocateBuffer(values.length * Short.BYTES);
    Arrays.stream(values).forEach(value -> bytes.putShort((short) value));
    fields.put(tag, new Field(SHORT, values.length, bytes.rewind()));
  }

  void addInt(int tag, int value) {
    fields.put(tag, new Field(LONG, 1, allocateBuffer(Integer.BYTES).putInt(0, value)));
  }

  void addDoubles(int tag, double... values) {
    ByteBuffer bytes = allocateBuffer(values.length * Double.BYTES);
    bytes.asDoubleBuffer().put(values);
    fields.put(tag, new Field(DOUBLE, values.length, bytes.rewind()));
  }

  /** Adds values with the width of the file's offsets. */
  void addOffsets(int tag, long[] values) {
    ByteBuffer bytes = allocateBuffer(values.length * offsetBytes);
    Arrays.stream(values).forEach(value -> putOffset(bytes, value));
    fields.put(tag, new Field(isBigTiff ? LONG8 : LONG, values.length, bytes.rewind()));
  }

  /** Like {@link #addOffsets}, for more than one value that the file has at {@code tableOffset}. */
  void addOffsetTable(int tag, long count, long tableOffset) {
    ByteBuffer bytes = allocateBuffer(offsetBytes);
    putOffset(bytes, tableOffset);
    fields.put(tag, new Field(isBigTiff ? LONG8 : LONG, count, bytes.rewind()));
  }

  /** Encodes the fields and the directory as the end of a file, from {@code trailerOffset} on. */
  Encoding encodeAt(long trailerOffset) {
    ByteArrayOutputStream trailer = new ByteArrayOutputStream();
    int countBytes = isBigTiff ? Long.BYTES : Short.BYTES;
    ByteBuffer directory =
        allocateBuffer(countBytes + fields.size() * (4 + 2 * offsetBytes) + offsetBytes);
    directory.putShort((short) fields.size()).position(countBytes);
    for (Map.Entry<Integer, Field> entry : fields.entrySet()) {
      Field field = entry.getValue();
      directory.putShort(entry.getKey().shortValue()).putShort(field.type());
      putOffset(directory, field.count());
      if (field.bytes().remaining() <= offsetBytes) {
        directory.put(allocateBuffer(offsetBytes).put(field.bytes()).rewind());
      } else {
        putOffset(directory, appendAligned(field.bytes(), trailer, trailerOffset));
      }
    }
    ByteBuffer header = allocateBuffer(HEADER_BYTES).put((byte) 'I').put((byte) 'I');
    header.putShort((short) (isBigTiff ? 43 : 42));
    if (isBigTiff) {
      header.putInt(offsetBytes);
    }
    putOffset(header, appendAligned(directory, trailer, trailerOffset));
    return new Encoding(copyBytes(header), trailer.toByteArray());
  }

  private static long appendAligned(
      ByteBuffer bytes, ByteArrayOutputStream trailer, long trailerOffset) {
    trailer.writeBytes(new byte[(int) ((trailerOffset + trailer.size()) % 2)]);
    long offset = trailerOffset + trailer.size();
    trailer.writeBytes(copyBytes(bytes));
    return offset;
  }

  private static byte[] copyBytes(ByteBuffer buffer) {
    byte[] bytes = new byte[buffer.limit()];
    buffer.get(0, bytes);
    return bytes;
  }

  private void putOffset(ByteBuffer buffer, long value) {
    if (isBigTiff) {
      buffer.putLong(value);
    } else {
      buffer.putInt((int) value);
    }
  }
}
