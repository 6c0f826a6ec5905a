package io.kelvin.export;

import io.kelvin.core.Grid;
import io.kelvin.core.Json;
import io.kelvin.export.Window.Range;
import io.kelvin.result.Dimension;
import io.kelvin.result.GridMapping;
import io.kelvin.result.ResultSchema;
import io.kelvin.result.ZarrReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Writes a result as classic NetCDF, in which every element has a known offset. The variant is
 * CDF-2, which every NetCDF reader opens, unless a variable is too large for it; then it is CDF-5.
 */
final class NetcdfWriter {
  static final long MAX_CDF2_VARIABLE_BYTES = (1L << 32) - 4;

  private static final int MILLIS_PER_SECOND = 1000;
  private static final Pattern TIME_UNITS =
      Pattern.compile("(?i)\\s*(sec|minute|hour|day|month|calendar_month|year)");
  private static final Pattern HORIZONTAL_UNITS =
      Pattern.compile("(?i)\\s*degrees?[_ ]*[nsew](?<!degrees)");

  private final Grid grid;
  private final FileOutput output;

  /** The distance between a variable's time steps: each record has one step of every variable. */
  private final long recordBytes;

  private NetcdfWriter(Grid grid, FileOutput output, long recordBytes) {
    this.grid = grid;
    this.output = output;
    this.recordBytes = recordBytes;
  }

  static void writeResult(ResultView result, FileOutput output, long maxCdf2VariableBytes)
      throws IOException {
    ZarrReader reader = result.reader();
    Grid grid = result.grid();
    List<NetcdfVariable> coordinates = describeFixedCoordinates(result);
    List<NetcdfVariable> timeAndBounds =
        grid.hasTimeStep() ? describeTimeAndBounds(reader, grid) : List.of();
    List<NetcdfVariable> arrays =
        result.arrays().stream()
            .map(array -> NetcdfVariable.describeGridArray(array, grid))
            .toList();
    List<NetcdfVariable> variables =
        new ArrayList<>(
            Stream.of(coordinates, timeAndBounds, arrays).flatMap(List::stream).toList());
    Map<String, Object> attributes = Json.createObject("history", Exporter.PRODUCER);
    attributes.putAll(reader.getAttributes());
    if (grid.hasTimeStep()) {
      attributes.merge(
          ResultSchema.COORDINATES_ATTRIBUTE,
          timeAndBounds.getLast().name(),
          (names, name) -> names + " " + name);
    }
    boolean isCdf5 = arrays.stream().anyMatch(array -> array.getByteCount() > maxCdf2VariableBytes);
    output.appendBytes(ByteBuffer.wrap(NetcdfHeader.encodeHeader(attributes, variables, isCdf5)));
    for (NetcdfVariable coordinate : coordinates) {
      output.appendBytes(
          coordinate.dimensions().isEmpty()
              ? coordinate.encodeElements(0)
              : coordinate.encodeElements(reader.getArray(coordinate.name()).readAll()));
    }
    long recordBytes =
        variables.stream()
            .filter(NetcdfVariable::isRecordVariable)
            .mapToLong(NetcdfVariable::getSlabBytes)
            .sum();
    NetcdfWriter writer = new NetcdfWriter(grid, output, recordBytes);
    long offset = output.getLength();
    if (grid.hasTimeStep()) {
      writer.writeTimes(timeAndBounds.getFirst(), offset);
      offset += timeAndBounds.stream().mapToLong(NetcdfVariable::getSlabBytes).sum();
    }
    for (int index = 0; index < arrays.size(); index++) {
      GridArray array = result.arrays().get(index);
      NetcdfVariable variable = arrays.get(index);
      // Looking for the fill value beforehand would decode every array twice.
      if (!writer.writeArray(array, variable, offset)) {
        variable = variable.withFillValue(Double.NaN);
        writer.writeArray(array, variable, offset);
        variables.set(variables.size() - arrays.size() + index, variable);
        output.writeBytes(
            0, ByteBuffer.wrap(NetcdfHeader.encodeHeader(attributes, variables, isCdf5)));
      }
      offset += variable.getSlabBytes();
    }
  }

  /** Describes the grid mapping and every coordinate of the exported arrays but time. */
  private static List<NetcdfVariable> describeFixedCoordinates(ResultView result) {
    Set<String> names = new LinkedHashSet<>();
    for (GridArray array : result.arrays()) {
      array.getZarrArray().getDimensions().forEach(dimension -> names.add(dimension.name()));
      if (array.getZarrArray().getAttributes().get(GridMapping.ATTRIBUTE_NAME)
          instanceof String name) {
        names.add(name);
      }
    }
    names.remove(NetcdfVariable.RECORD_DIMENSION);
    return names.stream()
        .map(result.reader()::getArray)
        .map(NetcdfVariable::describeArray)
        .map(coordinate -> adaptCoordinate(coordinate, result))
        .toList();
  }

  /** Returns {@code coordinate} with the attributes that GDAL and CDO need. */
  private static NetcdfVariable adaptCoordinate(NetcdfVariable coordinate, ResultView result) {
    Grid grid = result.grid();
    Map<String, Object> attributes = new LinkedHashMap<>(coordinate.attributes());
    // GDAL would apply the transform to a histogram's last two dimensions: longitude and bin.
    if (coordinate.dimensions().isEmpty()
        && GridMapping.needsTransform(grid)
        && result.arrays().stream().noneMatch(GridArray::hasBins)) {
      attributes.put("GeoTransform", GridMapping.formatGeoTransform(grid));
    }
    // CDO assigns axes by the prefix of the units. For UDUNITS, a factor of 1 changes nothing.
    if (!attributes.containsKey("axis")
        && attributes.get("units") instanceof String units
        && (HORIZONTAL_UNITS.matcher(units).lookingAt()
            || (!grid.hasTimeStep() && TIME_UNITS.matcher(units).lookingAt()))) {
      attributes.put("units", "1 " + units.strip());
    }
    // GDAL takes an axis X in another unit for a longitude, and wraps it.
    if ("projection_x_coordinate".equals(attributes.get("standard_name"))
        && !"m".equals(attributes.get("units"))) {
      attributes.remove("axis");
    }
    return new NetcdfVariable(
        coordinate.name(), coordinate.dimensions(), coordinate.type(), attributes);
  }

  /** The unit is seconds, because CDO does not know the milliseconds of the Zarr result. */
  private static List<NetcdfVariable> describeTimeAndBounds(ZarrReader reader, Grid grid) {
    NetcdfVariable time =
        NetcdfVariable.describeArray(reader.getArray(NetcdfVariable.RECORD_DIMENSION));
    String boundsName = ResultSchema.chooseUnusedName("time_bnds", reader.getArrayNames());
    Dimension ends =
        new Dimension(ResultSchema.chooseUnusedName("bnds", reader.getArrayNames()), 2, 2);
    Map<String, Object> attributes = new LinkedHashMap<>(time.attributes());
    int epochMillis = getEpochMillis(grid);
    String fraction = epochMillis == 0 ? "" : String.format(Locale.ROOT, ".%03d", epochMillis);
    attributes.put("units", "seconds since 1970-01-01 00:00:00" + fraction);
    attributes.put("bounds", boundsName);
    return List.of(
        new NetcdfVariable(time.name(), time.dimensions(), ElementType.FLOAT64, attributes),
        new NetcdfVariable(
            boundsName,
            List.of(time.dimensions().getFirst(), ends),
            ElementType.FLOAT64,
            Map.of()));
  }

  /** Returns an epoch from which every step starts after whole, and therefore exact, seconds. */
  private static int getEpochMillis(Grid grid) {
    return Math.floorMod(grid.getStepStartMillis(0), MILLIS_PER_SECOND);
  }

  /** Writes the time of each record, and the two bounds that follow it. */
  private void writeTimes(NetcdfVariable time, long offset) throws IOException {
    for (int step = 0; step < grid.getStepCount(); step++) {
      double start = getStartSeconds(step);
      output.writeBytes(
          offset + step * recordBytes,
          time.encodeElements(start, start, getStartSeconds(step + 1)));
    }
  }

  private double getStartSeconds(int step) {
    return (double) (grid.getStepStartMillis(step) - getEpochMillis(grid)) / MILLIS_PER_SECOND;
  }

  /** Returns false if a cell that is not empty has the variable's fill value. */
  private boolean writeArray(GridArray array, NetcdfVariable variable, long offset)
      throws IOException {
    AtomicBoolean hasFillValue = new AtomicBoolean();
    array.convertWindows(
        array.listWindows(new Range(0, array.getStepCount())),
        (_, elements) -> {
          if (variable.containsFillValue(elements)) {
            hasFillValue.set(true);
          }
          return variable.encodeElements(elements);
        },
        (window, bytes) -> writeWindow(window, bytes, offset));
    return !hasFillValue.get();
  }

  /** Writes the window's rows: one at a time, or a step at a time if they are whole. */
  private void writeWindow(Window window, ByteBuffer bytes, long variableOffset)
      throws IOException {
    int rowCount = window.rows().length();
    int rowBytes = bytes.remaining() / (window.steps().length() * rowCount);
    int cellBytes = rowBytes / window.columns().length();
    int runRowCount = window.columns().length() == grid.width() ? rowCount : 1;
    for (int step = 0; step < window.steps().length(); step++) {
      long stepOffset = variableOffset + (window.steps().start() + step) * recordBytes;
      for (int row = 0; row < rowCount; row += runRowCount) {
        long fileRow = (long) window.rows().start() + row;
        output.writeBytes(
            stepOffset + (fileRow * grid.width() + window.columns().start()) * cellBytes,
            bytes.slice((step * rowCount + row) * rowBytes, runRowCount * rowBytes));
      }
    }
  }
}
