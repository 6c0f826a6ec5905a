package io.kelvin.ingest.netcdf3;

import io.kelvin.core.ExportTrailer;
import io.kelvin.format.PackedType;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Container;
import io.kelvin.ingest.source.Container.Unreadable;
import io.kelvin.ingest.source.ContiguousStorage;
import io.kelvin.ingest.source.Dimension;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.InputFile;
import io.kelvin.ingest.source.NumericArray;
import io.kelvin.ingest.source.SourceVariable;
import io.kelvin.ingest.source.TextArray;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Parses the header of a classic NetCDF file, and checks that all its data is present. */
public final class ClassicReader {
  private static final int DIMENSION_TAG = 10;
  private static final int VARIABLE_TAG = 11;
  private static final int ATTRIBUTE_TAG = 12;
  private static final int SCAN_BYTES = 64 << 10;
  private static final int PADDING_BLOCK_BYTES = 1024;

  /**
   * A variable as the header has it.
   *
   * @param type null for characters
   * @param recordLength the number of elements in one record, or in all of a fixed-size variable
   */
  private record Entry(
      String name,
      @Nullable PackedType type,
      List<Dimension> dimensions,
      Attributes attributes,
      long offset,
      boolean hasRecords,
      long recordLength) {

    long getRecordBytes() {
      return Math.multiplyExact(recordLength, type == null ? 1 : type.getByteCount());
    }
  }

  private final InputFile file;
  private final int version;
  private long position = 4;

  private ClassicReader(InputFile file) {
    this.file = file;
    version = file.readMetadata(3, 1).get();
    if (version != 1 && version != 2 && version != 5) {
      throw Failures.createInvalid("classic NetCDF version " + version + " is not supported");
    }
  }

  public static Container parse(InputFile file, boolean assumesComplete) {
    return new ClassicReader(file).parseHeader(assumesComplete);
  }

  private Container parseHeader(boolean assumesComplete) {
    long recordCount = version == 5 ? readBytes(8).getLong() : readBytes(4).getInt();
    if (recordCount < 0) {
      throw Failures.createInvalid("the record count is unset: the file was not closed");
    }
    List<Dimension> dimensions = new ArrayList<>();
    for (int count = readListLength(DIMENSION_TAG); count > 0; count--) {
      dimensions.add(new Dimension(readName(), readCount()));
    }
    Attributes globalAttributes = readAttributes();
    List<Entry> entries = new ArrayList<>();
    for (int count = readListLength(VARIABLE_TAG); count > 0; count--) {
      entries.add(readEntry(dimensions, recordCount));
    }

    long recordStride = computeRecordStride(entries);
    if (!assumesComplete) {
      checkNoUncountedRecord(entries, recordCount, recordStride);
    }
    List<SourceVariable> variables = new ArrayList<>();
    List<Unreadable> unreadable = new ArrayList<>();
    for (Entry entry : entries) {
      long lastRecord = entry.hasRecords ? recordCount - 1 : 0;
      if (lastRecord >= 0) {
        long lastOffset = Math.addExact(entry.offset, Math.multiplyExact(lastRecord, recordStride));
        file.checkRange(lastOffset, entry.getRecordBytes());
      }
      String path = "/" + entry.name;
      ContiguousStorage storage =
          new ContiguousStorage(
              file, entry.offset, ByteOrder.BIG_ENDIAN, entry.recordLength, recordStride);
      if (entry.type == null) {
        TextArray text = TextArray.create(entry.dimensions, 1, storage, Attributes::decodeText);
        unreadable.add(new Unreadable(path, "its values are text", entry.attributes, text));
      } else {
        variables.add(
            new SourceVariable(path, entry.type, entry.dimensions, entry.attributes, storage));
      }
    }
    return new Container(
        "NetCDF-3 (CDF-" + version + ")", variables, unreadable, List.of(() -> globalAttributes));
  }

  /**
   * A writer updates the header's record count only when it synchronizes or closes the file, so
   * data after the last counted record shows that it did neither. Zeros are ignored, since a file
   * that was built in memory is padded with them.
   */
  private void checkNoUncountedRecord(List<Entry> entries, long recordCount, long recordStride) {
    OptionalLong recordsOffset =
        entries.stream().filter(Entry::hasRecords).mapToLong(Entry::offset).min();
    if (recordsOffset.isEmpty()) {
      return;
    }
    long end =
        Math.addExact(
            recordsOffset.getAsLong(), pad(Math.multiplyExact(recordCount, recordStride)));
    if (isExportTrailer(end) || isBlockPadding(end, recordStride)) {
      return;
    }
    for (long offset = end; offset < file.getSize(); offset += SCAN_BYTES) {
      int length = (int) Math.min(SCAN_BYTES, file.getSize() - offset);
      if (!file.readMetadata(offset, length).equals(ByteBuffer.allocate(length))) {
        throw Failures.createUnfinished(
            "its header counts %d records, but %d further bytes follow them"
                .formatted(recordCount, file.getSize() - end));
      }
    }
  }

  /**
   * Files from ARM's archive are padded to whole blocks with a copy of the previous block's end.
   * Uncounted records that are all equal can look the same, but they also repeat the last record.
   */
  private boolean isBlockPadding(long offset, long recordStride) {
    long length = file.getSize() - offset;
    if (length <= 0
        || length >= PADDING_BLOCK_BYTES
        || file.getSize() % PADDING_BLOCK_BYTES != 0
        || offset < Math.max(PADDING_BLOCK_BYTES, recordStride)) {
      return false;
    }
    ByteBuffer padding = file.readMetadata(offset, length);
    return padding.equals(file.readMetadata(offset - PADDING_BLOCK_BYTES, length))
        && !padding.equals(file.readMetadata(offset - recordStride, length));
  }

  private boolean isExportTrailer(long offset) {
    long length = file.getSize() - offset;
    return length > 0
        && length <= SCAN_BYTES
        && ExportTrailer.isTrailer(
            StandardCharsets.ISO_8859_1.decode(file.readMetadata(offset, length)));
  }

  /** Each variable's part of a record is padded to 4 bytes, unless it is the only one. */
  private static long computeRecordStride(List<Entry> entries) {
    List<Entry> recordEntries = entries.stream().filter(Entry::hasRecords).toList();
    if (recordEntries.size() == 1) {
      return recordEntries.getFirst().getRecordBytes();
    }
    return recordEntries.stream().mapToLong(entry -> pad(entry.getRecordBytes())).sum();
  }

  private Entry readEntry(List<Dimension> fileDimensions, long recordCount) {
    String name = readName();
    long rank = readCount();
    if (rank > Container.MAX_RANK) {
      throw Failures.createCorrupt("variable " + name + " has " + rank + " dimensions");
    }
    List<Dimension> dimensions = new ArrayList<>();
    boolean hasRecords = false;
    long recordLength = 1;
    for (int axis = 0; axis < rank; axis++) {
      Dimension dimension = fileDimensions.get(Math.toIntExact(readCount()));
      if (axis == 0 && dimension.length() == 0) {
        hasRecords = true;
        dimensions.add(new Dimension(dimension.name(), recordCount));
      } else {
        recordLength = Math.multiplyExact(recordLength, dimension.length());
        dimensions.add(dimension);
      }
    }
    Attributes attributes = readAttributes();
    PackedType type = readType();
    readCount(); // The stored size saturates at 4 GiB, so it is computed from the shape instead.
    long offset =
        version == 1 ? Integer.toUnsignedLong(readBytes(4).getInt()) : readBytes(8).getLong();
    return new Entry(name, type, dimensions, attributes, offset, hasRecords, recordLength);
  }

  private Attributes readAttributes() {
    Map<String, Object> values = new HashMap<>();
    for (int count = readListLength(ATTRIBUTE_TAG); count > 0; count--) {
      String name = readName();
      PackedType type = readType();
      long length = readCount();
      if (type == null) {
        values.put(name, Attributes.decodeText(readBytes(length)));
      } else if (length > 0) {
        ByteBuffer bytes = readBytes(Math.multiplyExact(length, type.getByteCount()));
        values.put(name, NumericArray.decode(type, bytes, length));
      }
    }
    return new Attributes(values);
  }

  private @Nullable PackedType readType() {
    int code = readBytes(4).getInt();
    return switch (code) {
      case 1 -> PackedType.INT8;
      case 2 -> null;
      case 3 -> PackedType.INT16;
      case 4 -> PackedType.INT32;
      case 5 -> PackedType.FLOAT32;
      case 6 -> PackedType.FLOAT64;
      case 7 -> PackedType.UINT8;
      case 8 -> PackedType.UINT16;
      case 9 -> PackedType.UINT32;
      case 10 -> PackedType.INT64;
      case 11 -> PackedType.UINT64;
      default -> throw Failures.createCorrupt("unknown NetCDF type " + code);
    };
  }

  private int readListLength(int expectedTag) {
    int tag = readBytes(4).getInt();
    long length = readCount();
    if ((tag != expectedTag && length != 0) || length > Container.MAX_OBJECT_COUNT) {
      throw Failures.createCorrupt(
          "the header has a list with tag " + tag + " and length " + length);
    }
    return (int) length;
  }

  private String readName() {
    return Attributes.decodeText(readBytes(readCount()));
  }

  private long readCount() {
    long count =
        version == 5 ? readBytes(8).getLong() : Integer.toUnsignedLong(readBytes(4).getInt());
    if (count < 0) {
      throw Failures.createCorrupt("the header has the negative length " + count);
    }
    return count;
  }

  private ByteBuffer readBytes(long length) {
    ByteBuffer bytes = file.readMetadata(position, length).order(ByteOrder.BIG_ENDIAN);
    position += pad(length);
    return bytes;
  }

  private static long pad(long length) {
    return (length + 3) & -4;
  }
}
