package io.kelvin.ingest.geotiff;

import io.kelvin.format.PackedType;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.InputFile;
import io.kelvin.ingest.source.NumericArray;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The tags of one image in a TIFF or BigTIFF file. Values are read on demand. */
final class TiffDirectory {
  private static final int MAX_IMAGE_COUNT = 10_000;
  private static final int MAX_TAG_COUNT = 4096;
  private static final int SUBFILE_TYPE = 254;

  private record Entry(PackedType type, long length, long offset) {}

  final InputFile file;
  final ByteOrder order;

  private final Map<Integer, Entry> entriesByTag = new HashMap<>();
  private final long nextOffset;
  private final long entriesEndOffset;

  private TiffDirectory(InputFile file, ByteOrder order, long offset, int offsetBytes) {
    this.file = file;
    this.order = order;
    int countBytes = offsetBytes == 8 ? 8 : 2;
    int entryBytes = 4 + 2 * offsetBytes;
    long tagCount = readUnsigned(file.readMetadata(offset, countBytes).order(order), countBytes);
    if (tagCount < 0 || tagCount > MAX_TAG_COUNT) {
      throw Failures.createCorrupt("a TIFF directory has " + tagCount + " tags");
    }
    ByteBuffer entries =
        file.readMetadata(offset + countBytes, tagCount * entryBytes + offsetBytes).order(order);
    for (int index = 0; index < tagCount; index++) {
      int tag = (int) readUnsigned(entries, 2);
      PackedType type = getFieldType(entries.getShort());
      long length = readUnsigned(entries, offsetBytes);
      long inlineOffset = offset + countBytes + entries.position();
      long valueOffset = readUnsigned(entries, offsetBytes);
      if (type != null && length > 0) {
        boolean isInline = length <= offsetBytes / type.getByteCount();
        entriesByTag.put(tag, new Entry(type, length, isInline ? inlineOffset : valueOffset));
      }
    }
    nextOffset = readUnsigned(entries, offsetBytes);
    entriesEndOffset = offset + countBytes + entries.position();
  }

  static List<TiffDirectory> readAll(InputFile file) {
    ByteOrder order =
        file.readMetadata(0, 1).get() == 'I' ? ByteOrder.LITTLE_ENDIAN : ByteOrder.BIG_ENDIAN;
    int offsetBytes = file.readMetadata(2, 2).order(order).getShort() == 43 ? 8 : 4;
    List<TiffDirectory> directories = new ArrayList<>();
    Set<Long> visitedOffsets = new HashSet<>();
    long offset =
        readUnsigned(file.readMetadata(offsetBytes, offsetBytes).order(order), offsetBytes);
    for (; offset != 0; offset = directories.getLast().nextOffset) {
      if (!visitedOffsets.add(offset) || directories.size() == MAX_IMAGE_COUNT) {
        throw Failures.createCorrupt(
            "the TIFF directories form a cycle, or exceed " + MAX_IMAGE_COUNT);
      }
      directories.add(new TiffDirectory(file, order, offset, offsetBytes));
    }
    return directories;
  }

  /** Returns the offset after the last byte of this directory and its values. */
  long getEndOffset() {
    return entriesByTag.values().stream()
        .mapToLong(entry -> entry.offset + entry.length * entry.type.getByteCount())
        .reduce(entriesEndOffset, Math::max);
  }

  boolean isOverview() {
    return (getInt(SUBFILE_TYPE, 0) & 1) != 0;
  }

  boolean isMask() {
    return (getInt(SUBFILE_TYPE, 0) & 4) != 0;
  }

  boolean contains(int tag) {
    return entriesByTag.containsKey(tag);
  }

  /** Returns the values of {@code tag}; none if it is absent. */
  NumericArray getNumbers(int tag) {
    Entry entry = entriesByTag.get(tag);
    return entry == null
        ? NumericArray.allocate(PackedType.UINT8, 0)
        : NumericArray.decode(entry.type, readValue(entry), entry.length);
  }

  double[] getDoubles(int tag) {
    NumericArray numbers = getNumbers(tag);
    return IntStream.range(0, numbers.getLength())
        .mapToDouble(index -> numbers.getNumber(index).doubleValue())
        .toArray();
  }

  /** Returns the value of {@code tag}, which must be the same for all samples, saturated. */
  int getInt(int tag, int defaultValue) {
    double[] values = getDoubles(tag);
    for (double value : values) {
      if (value != values[0]) {
        throw Failures.createInvalid("bands that differ in TIFF tag " + tag + " are not supported");
      }
    }
    return values.length == 0 ? defaultValue : (int) values[0];
  }

  ByteBuffer getBytes(int tag) {
    Entry entry = entriesByTag.get(tag);
    return entry == null ? ByteBuffer.allocate(0) : readValue(entry);
  }

  String getText(int tag) {
    return Attributes.decodeText(getBytes(tag)).strip();
  }

  private ByteBuffer readValue(Entry entry) {
    return file.readMetadata(
            entry.offset, Math.multiplyExact(entry.length, entry.type.getByteCount()))
        .order(order);
  }

  private static long readUnsigned(ByteBuffer bytes, int byteCount) {
    return switch (byteCount) {
      case 2 -> Short.toUnsignedLong(bytes.getShort());
      case 4 -> Integer.toUnsignedLong(bytes.getInt());
      default -> bytes.getLong();
    };
  }

  /** Returns null for rationals and unknown types, which no tag of interest has. */
  private static @Nullable PackedType getFieldType(int code) {
    return switch (code) {
      case 1, 2, 7 -> PackedType.UINT8;
      case 3 -> PackedType.UINT16;
      case 4 -> PackedType.UINT32;
      case 8 -> PackedType.INT16;
      case 9 -> PackedType.INT32;
      case 11 -> PackedType.FLOAT32;
      case 12 -> PackedType.FLOAT64;
      case 16, 17 -> PackedType.INT64;
      default -> null;
    };
  }
}
