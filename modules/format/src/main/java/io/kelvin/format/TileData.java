package io.kelvin.format;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The readings of one tile, as input to {@link TileEncoder}. The names and units of the three
 * coordinate columns are ignored.
 *
 * @param lat decodes to degrees north
 * @param lon decodes to degrees east
 * @param time decodes to Unix milliseconds; see {@link PackedColumn#ofTime}
 */
public record TileData(
    Shape shape,
    PackedColumn lat,
    PackedColumn lon,
    PackedColumn time,
    List<PackedColumn> variables) {

  public static final int MAX_VARIABLE_COUNT = 4096;

  /** The largest length of a variable's name or units, in UTF-16 code units. */
  public static final int MAX_TEXT_LENGTH = 256;

  public TileData {
    variables = List.copyOf(variables);
    if (variables.size() > MAX_VARIABLE_COUNT) {
      throw new KelvinException(
          ErrorCode.TOO_LARGE,
          "tile has %d variables; the limit is %d".formatted(variables.size(), MAX_VARIABLE_COUNT));
    }
    Set<String> names = new HashSet<>(TileIndex.COORDINATE_NAMES);
    for (PackedColumn variable : variables) {
      if (variable.name().isEmpty() || !names.add(variable.name())) {
        throw new KelvinException(
            ErrorCode.INVALID_INPUT,
            "variable name \"%s\" is empty, repeated or reserved".formatted(variable.name()));
      }
      if (Math.max(variable.name().length(), variable.units().length()) > MAX_TEXT_LENGTH) {
        throw new KelvinException(
            ErrorCode.INVALID_INPUT,
            "the name or units of variable %s exceed %d characters"
                .formatted(variable.name(), MAX_TEXT_LENGTH));
      }
      checkExtent(variable, shape);
    }
    if (time.type() != PackedType.INT64 || !ValueConverter.forColumn(time).isIdentity()) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT, "time must be unscaled INT64 milliseconds, not " + time.type());
    }
    checkExtent(lat, shape);
    checkExtent(lon, shape);
    checkExtent(time, shape);
  }

  /** Returns lat, lon, time and the variables, in the order of a tile's column indices. */
  List<PackedColumn> getColumns() {
    List<PackedColumn> columns = new ArrayList<>(List.of(lat, lon, time));
    columns.addAll(variables);
    return columns;
  }

  private static void checkExtent(PackedColumn column, Shape shape) {
    if (shape.getReadingCount() == 0) {
      return;
    }
    Strides strides = column.strides();
    long first = strides.offset();
    long last = strides.offset();
    for (long extent :
        new long[] {
          (shape.layerCount() - 1L) * strides.layer(),
          (shape.rowCount() - 1L) * strides.row(),
          (shape.columnCount() - 1L) * strides.column()
        }) {
      first += Math.min(extent, 0);
      last += Math.max(extent, 0);
    }
    int length = Array.getLength(column.values());
    if (first < 0 || last >= length) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          "column %s has %d values, but %s with %s needs indices %d to %d"
              .formatted(column.name(), length, shape, strides, first, last));
    }
  }
}
