package io.kelvin.format;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a tile's index records about a whole column.
 *
 * <pre>
 * u8   the {@link PackedType}
 * u8   flags: 1 = float32 arithmetic, 2 = float32 represents every value, 4 = not scaled,
 *      8 = unchanged float32 values whose declared decoded type is float64
 * i16  lowest bit exponent
 * unless flag 4 is set: f64 scale, f64 offset
 * for a variable, and in version 1 for every column: name and units, each a u16 length and UTF-8
 * </pre>
 *
 * <p>In version 1, scale and offset are always present, and flag 4 has the meaning of flag 8.
 */
record ColumnDescriptor(
    String name,
    String units,
    ValueConverter converter,
    boolean isWidened,
    int lowestBitExponent,
    boolean hasFloat32Values) {

  private static final PackedType[] TYPES = PackedType.values();
  private static final int FLOAT32_ARITHMETIC = 1;
  private static final int FLOAT32_VALUES = 2;
  private static final int UNSCALED = 4;
  private static final int WIDENED = 8;
  private static final int VERSION_1_WIDENED = 4;
  private static final int MIN_BIT_EXPONENT = -1074;

  /** Returns the descriptor of a column that has no values yet. */
  static ColumnDescriptor createEmpty(String name, String units, ValueConverter converter) {
    return new ColumnDescriptor(name, units, converter, false, Double.MAX_EXPONENT, true);
  }

  /** Returns the descriptor of a variable that has no values yet. */
  static ColumnDescriptor createEmpty(PackedColumn variable) {
    ValueConverter converter = ValueConverter.forColumn(variable);
    boolean isWidened =
        variable.packing().declaresFloat64()
            && variable.type() == PackedType.FLOAT32
            && converter.isIdentity();
    return new ColumnDescriptor(
        variable.name(), variable.units(), converter, isWidened, Double.MAX_EXPONENT, true);
  }

  /** Returns this descriptor as it was before any values. */
  ColumnDescriptor withoutValues() {
    return new ColumnDescriptor(name, units, converter, isWidened, Double.MAX_EXPONENT, true);
  }

  /** Returns a descriptor that also holds for the values of one more chunk. */
  ColumnDescriptor include(ValueStatistics statistics) {
    return include(statistics.lowestBitExponent(), statistics.isFloat32());
  }

  /** Returns a descriptor that also holds for the values that {@code other} describes. */
  ColumnDescriptor include(ColumnDescriptor other) {
    return include(other.lowestBitExponent, other.hasFloat32Values);
  }

  private ColumnDescriptor include(int otherExponent, boolean areFloat32) {
    return new ColumnDescriptor(
        name,
        units,
        converter,
        isWidened,
        Math.min(lowestBitExponent, otherExponent),
        hasFloat32Values && areFloat32);
  }

  void writeTo(ByteWriter output, int column, int version) {
    boolean isScaled = version == 1 || !converter.isIdentity();
    output
        .writeByte(converter.type().ordinal())
        .writeByte(
            (converter.isFloat32Arithmetic() ? FLOAT32_ARITHMETIC : 0)
                | (hasFloat32Values ? FLOAT32_VALUES : 0)
                | (isScaled ? 0 : UNSCALED)
                | (isWidened ? getWidenedFlag(version) : 0))
        .writeShort(lowestBitExponent);
    if (isScaled) {
      output.writeDouble(converter.scale()).writeDouble(converter.offset());
    }
    if (hasText(column, version)) {
      if (version != SegmentTable.FORMAT_VERSION) {
        output.writeString(name);
      }
      output.writeString(units);
    }
  }

  private static int getWidenedFlag(int version) {
    return version == 1 ? VERSION_1_WIDENED : WIDENED;
  }

  private static boolean hasText(int column, int version) {
    return version == 1 || column >= TileIndex.FIRST_VARIABLE_COLUMN;
  }

  /** Reads a segment's descriptor. Equal units become one string, through {@code sharedUnits}. */
  static ColumnDescriptor readUnnamed(
      ByteReader input, int column, String name, Map<String, String> sharedUnits) {
    ColumnDescriptor descriptor = readFrom(input, column, SegmentTable.FORMAT_VERSION, name);
    return new ColumnDescriptor(
        name,
        sharedUnits.computeIfAbsent(descriptor.units, units -> units),
        descriptor.converter,
        descriptor.isWidened,
        descriptor.lowestBitExponent,
        descriptor.hasFloat32Values);
  }

  /** Passes over what {@link #readUnnamed} reads, without the Vector API. */
  static void skipUnnamed(ByteReader input, int column) {
    input.readUnsignedByte();
    boolean isScaled = (input.readUnsignedByte() & UNSCALED) == 0;
    input.readSlice(Short.BYTES + (isScaled ? 2 * Double.BYTES : 0));
    if (hasText(column, SegmentTable.FORMAT_VERSION)) {
      input.readString();
    }
  }

  static ColumnDescriptor readFrom(ByteReader input, int column, int version) {
    return readFrom(input, column, version, null);
  }

  private static ColumnDescriptor readFrom(
      ByteReader input, int column, int version, @Nullable String knownName) {
    PackedType type =
        TYPES[
            Corruption.checkRange("a packed type", input.readUnsignedByte(), 0, TYPES.length - 1)];
    int flags =
        Corruption.checkRange(
            "a column's flags", input.readUnsignedByte(), 0, version == 1 ? 7 : 15);
    int lowestBitExponent =
        Corruption.checkRange(
            "a lowest bit exponent",
            (short) input.readUnsignedShort(),
            MIN_BIT_EXPONENT,
            Double.MAX_EXPONENT);
    boolean isScaled = version == 1 || (flags & UNSCALED) == 0;
    ValueConverter converter =
        new ValueConverter(
            type,
            isScaled ? input.readDouble() : 1,
            isScaled ? input.readDouble() : 0,
            (flags & FLOAT32_ARITHMETIC) != 0);
    if (!Double.isFinite(converter.scale())
        || !Double.isFinite(converter.offset())
        || (converter.isFloat32Arithmetic() && type.getPlaneCount() != 1)) {
      throw Corruption.createError("a column has the invalid packing " + converter);
    }
    boolean hasText = hasText(column, version);
    String name =
        knownName != null
            ? knownName
            : hasText ? input.readString() : TileIndex.COORDINATE_NAMES.get(column);
    String units = hasText ? input.readString() : TileIndex.COORDINATE_UNITS.get(column);
    Corruption.checkRange("the length of a name", name.length(), 1, TileData.MAX_TEXT_LENGTH);
    Corruption.checkRange("the length of units", units.length(), 0, TileData.MAX_TEXT_LENGTH);
    return new ColumnDescriptor(
        name,
        units,
        converter,
        (flags & getWidenedFlag(version)) != 0,
        lowestBitExponent,
        (flags & FLOAT32_VALUES) != 0);
  }
}
