package io.kelvin.format;

/**
 * What a tile's index records about a whole column.
 *
 * <pre>
 * u8   the {@link PackedType}
 * u8   flags: 1 = float32 arithmetic, 2 = float32 represents every value,
 *      4 = unchanged float32 values whose declared decoded type is float64
 * i16  lowest bit exponent
 * f64  scale
 * f64  offset
 * u16  length, and UTF-8 name
 * u16  length, and UTF-8 units
 * </pre>
 */
record ColumnDescriptor(
    String name,
    String units,
    ValueConverter converter,
    int lowestBitExponent,
    boolean hasFloat32Values,
    boolean isWidened) {

  private static final PackedType[] TYPES = PackedType.values();
  private static final int FLOAT32_ARITHMETIC = 1;
  private static final int FLOAT32_VALUES = 2;
  private static final int WIDENED = 4;
  private static final int MIN_BIT_EXPONENT = -1074;

  /** Returns the descriptor of a column that has no values yet. */
  static ColumnDescriptor createEmpty(String name, String units, ValueConverter converter) {
    return new ColumnDescriptor(name, units, converter, Double.MAX_EXPONENT, true, false);
  }

  /** Returns the descriptor of a variable that has no values yet. */
  static ColumnDescriptor createEmpty(PackedColumn variable) {
    ValueConverter converter = ValueConverter.forColumn(variable);
    boolean isWidened =
        variable.packing().declaresFloat64()
            && variable.type() == PackedType.FLOAT32
            && converter.isIdentity();
    return new ColumnDescriptor(
        variable.name(), variable.units(), converter, Double.MAX_EXPONENT, true, isWidened);
  }

  /** Returns a descriptor that also holds for the values of one more chunk. */
  ColumnDescriptor include(ValueStatistics statistics) {
    return new ColumnDescriptor(
        name,
        units,
        converter,
        Math.min(lowestBitExponent, statistics.lowestBitExponent()),
        hasFloat32Values && statistics.isFloat32(),
        isWidened);
  }

  void writeTo(ByteWriter output) {
    output
        .writeByte(converter.type().ordinal())
        .writeByte(
            (converter.isFloat32Arithmetic() ? FLOAT32_ARITHMETIC : 0)
                | (hasFloat32Values ? FLOAT32_VALUES : 0)
                | (isWidened ? WIDENED : 0))
        .writeShort(lowestBitExponent)
        .writeDouble(converter.scale())
        .writeDouble(converter.offset());
    output.writeString(name);
    output.writeString(units);
  }

  static ColumnDescriptor readFrom(ByteReader input) {
    PackedType type =
        TYPES[
            Corruption.checkRange("a packed type", input.readUnsignedByte(), 0, TYPES.length - 1)];
    int flags = Corruption.checkRange("a column's flags", input.readUnsignedByte(), 0, 7);
    int lowestBitExponent =
        Corruption.checkRange(
            "a lowest bit exponent",
            (short) input.readUnsignedShort(),
            MIN_BIT_EXPONENT,
            Double.MAX_EXPONENT);
    ValueConverter converter =
        new ValueConverter(
            type, input.readDouble(), input.readDouble(), (flags & FLOAT32_ARITHMETIC) != 0);
    if (!Double.isFinite(converter.scale())
        || !Double.isFinite(converter.offset())
        || (converter.isFloat32Arithmetic() && type.getPlaneCount() != 1)) {
      throw Corruption.createError("a column has the invalid packing " + converter);
    }
    String name = input.readString();
    String units = input.readString();
    Corruption.checkRange("the length of a name", name.length(), 1, TileData.MAX_TEXT_LENGTH);
    Corruption.checkRange("the length of units", units.length(), 0, TileData.MAX_TEXT_LENGTH);
    return new ColumnDescriptor(
        name,
        units,
        converter,
        lowestBitExponent,
        (flags & FLOAT32_VALUES) != 0,
        (flags & WIDENED) != 0);
  }
}
