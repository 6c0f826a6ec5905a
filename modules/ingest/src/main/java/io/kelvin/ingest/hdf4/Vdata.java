package io.kelvin.ingest.hdf4;

import io.kelvin.ingest.hdf4.Hdf4File.ElementKey;
import io.kelvin.ingest.source.ArrayStorage;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.NumericArray;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * A table of records. Attributes, chunk indexes and a swath's one-dimensional fields are vdatas.
 */
final class Vdata {
  static final int HEADER_TAG = 1962;
  private static final int STORAGE_TAG = 1963;

  /** A column with {@code valueCount} values in each record, from its byte {@code offset}. */
  record Field(String name, int typeCode, int offset, int valueCount) {
    NumberType getType() {
      return NumberType.fromCode(typeCode);
    }
  }

  final String name;
  final String className;
  final int recordCount;
  final List<Field> fields = new ArrayList<>();
  private final Hdf4File file;
  private final ElementKey storageKey;
  private final boolean isInterlaced;
  private final int recordBytes;

  Vdata(Hdf4File file, int reference) {
    this.file = file;
    storageKey = new ElementKey(STORAGE_TAG, reference);
    ByteBuffer header = file.readHeader(new ElementKey(HEADER_TAG, reference));
    isInterlaced = header.getChar() == 0;
    recordCount = header.getInt();
    recordBytes = header.getChar();
    int fieldCount = header.getChar();
    // The fields' types, sizes, offsets and value counts are four arrays.
    int start = header.position();
    header.position(start + 8 * fieldCount);
    for (int index = 0; index < fieldCount; index++) {
      int position = start + 2 * index;
      fields.add(
          new Field(
              Hdf4File.readName(header),
              header.getChar(position),
              header.getChar(position + 4 * fieldCount),
              header.getChar(position + 6 * fieldCount)));
    }
    name = Hdf4File.readName(header);
    className = Hdf4File.readName(header);
  }

  /** Returns the values of {@code field}, record by record. */
  NumericArray readField(Field field) {
    NumberType type = field.getType();
    int fieldBytes = field.valueCount * type.getByteCount();
    if (recordCount < 0 || field.offset + fieldBytes > recordBytes) {
      throw Failures.createCorrupt("the field " + field.name + " exceeds the records of " + name);
    } else if (recordCount == 0 || fieldBytes == 0) {
      return NumericArray.allocate(type.packedType(), 0);
    }
    file.input.checkRange(0, (long) recordCount * recordBytes);
    file.loadElement(storageKey, (long) recordCount * recordBytes);
    var values = NumericArray.allocate(type.packedType(), (long) recordCount * field.valueCount);
    for (int index = 0; index < recordCount; index++) {
      int offset =
          isInterlaced
              ? index * recordBytes + field.offset
              : recordCount * field.offset + index * fieldBytes;
      values.put(
          index * field.valueCount, file.buffer.getBytes(), offset, type.order(), field.valueCount);
    }
    return values;
  }

  /** Returns the values of all records as an attribute's: a String or a {@link NumericArray}. */
  Object readAttributeValue() {
    NumericArray values = readField(fields.get(0));
    return fields.get(0).getType().isText() || values.getLength() == 0
        ? Attributes.decodeText(
            ByteBuffer.wrap(values.values() instanceof byte[] bytes ? bytes : new byte[0]))
        : values;
  }

  ArrayStorage createStorage(Field field) {
    return new ArrayStorage() {
      @Override
      public boolean hasDefaultFillValue() {
        return false;
      }

      @Override
      public long getBufferBytes() {
        return 2L * recordCount * recordBytes;
      }

      @Override
      public BitSet read(NumericArray target, long[] shape) {
        System.arraycopy(readField(field).values(), 0, target.values(), 0, target.getLength());
        return new BitSet();
      }
    };
  }
}
