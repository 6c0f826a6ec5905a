package io.kelvin.result;

import io.kelvin.core.Aggregate;
import io.kelvin.core.CellMapping;
import io.kelvin.core.Grid;
import io.kelvin.core.Json;
import io.kelvin.core.ProjectedMapping;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A one-dimensional CF coordinate of 64-bit elements, stored as one uncompressed chunk.
 *
 * @param elementBits gives the bit pattern of each element
 */
record Coordinate(
    String name,
    int length,
    String dataType,
    IntToLongFunction elementBits,
    Map<String, Object> attributes) {
  static final String TIME = "time";
  static final String INT64 = "int64";
  private static final String FLOAT64 = "float64";

  static String getBinName(String arrayName) {
    return arrayName + "_bin";
  }

  static Coordinate createTime(Grid grid) {
    Map<String, Object> attributes = describeAxis("time", "milliseconds since 1970-01-01", "T");
    attributes.put("long_name", "start of the time step");
    attributes.put("calendar", "proleptic_gregorian");
    return new Coordinate(TIME, grid.getStepCount(), INT64, grid::getStepStartMillis, attributes);
  }

  static Coordinate createRows(CellMapping mapping) {
    CellMapping.Extent extent = mapping.getExtent();
    Map<String, Object> attributes =
        mapping instanceof ProjectedMapping projected
            ? describeAxis("projection_y_coordinate", projected.crs().formatUnits(), "Y")
            : describeAxis("latitude", "degrees_north", "Y");
    String name = mapping.getDimensionNames().getFirst();
    return createCenters(name, extent.minY(), extent.getSpanY(), mapping.height(), attributes);
  }

  static Coordinate createColumns(CellMapping mapping) {
    CellMapping.Extent extent = mapping.getExtent();
    Map<String, Object> attributes =
        mapping instanceof ProjectedMapping projected
            ? describeAxis("projection_x_coordinate", projected.crs().formatUnits(), "X")
            : describeAxis("longitude", "degrees_east", "X");
    String name = mapping.getDimensionNames().getLast();
    return createCenters(name, extent.minX(), extent.spanX(), mapping.width(), attributes);
  }

  static Coordinate createBins(Aggregate.Histogram histogram, @Nullable Object units) {
    Map<String, Object> attributes = Json.createObject("long_name", "bin centre", "units", units);
    attributes.put("histogram_range", List.of(histogram.low(), histogram.high()));
    double span = histogram.high() - histogram.low();
    return createCenters(
        getBinName(histogram.name()), histogram.low(), span, histogram.binCount(), attributes);
  }

  private static Map<String, Object> describeAxis(String standardName, String units, String axis) {
    return Json.createObject("standard_name", standardName, "units", units, "axis", axis);
  }

  private static Coordinate createCenters(
      String name, double start, double span, int length, Map<String, Object> attributes) {
    IntToLongFunction centerBits =
        index -> Double.doubleToLongBits(start + (index + 0.5) * (span / length));
    return new Coordinate(name, length, FLOAT64, centerBits, attributes);
  }

  ArrayMetadata describeArray() {
    return new ArrayMetadata(
        List.of(new Dimension(name, length, length)),
        dataType,
        dataType.equals(FLOAT64) ? Double.NaN : 0,
        List.of(ArrayMetadata.BYTES_CODEC),
        attributes);
  }

  byte[] encodeChunk() {
    ByteBuffer chunk = ByteBuffer.allocate(length * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    for (int index = 0; index < length; index++) {
      chunk.putLong(elementBits.applyAsLong(index));
    }
    return chunk.array();
  }
}
