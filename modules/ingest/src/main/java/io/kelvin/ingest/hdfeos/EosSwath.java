package io.kelvin.ingest.hdfeos;

import io.kelvin.format.PackedType;
import io.kelvin.ingest.cf.CoordinateDecoder;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.ComputedStorage;
import io.kelvin.ingest.source.Dimension;
import io.kelvin.ingest.source.NumericArray;
import io.kelvin.ingest.source.SourceVariable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Applies a swath's dimension maps. The fields of each mapped resolution go into a subgroup, with
 * positions and times that are interpolated to that resolution.
 */
final class EosSwath {
  private static final Set<String> TIME_NAMES = Set.of("Time", "Scan_Start_Time");
  private static final Set<String> DESCRIPTIVE_ATTRIBUTES = Set.of("units", "long_name");

  private final OdlNode swath;
  private final Attributes fileAttributes;
  private final ModisProduct product;

  EosSwath(OdlNode swath, Attributes fileAttributes, ModisProduct product) {
    this.swath = swath;
    this.fileAttributes = fileAttributes;
    this.product = product;
  }

  List<SourceVariable> addMappedPositions(List<SourceVariable> fields, String groupPath) {
    SourceVariable lat = findField(fields, "Latitude").orElse(null);
    SourceVariable lon = findField(fields, "Longitude").orElse(null);
    if (lat == null || lon == null || !lat.dimensions().equals(lon.dimensions())) {
      return fields;
    }
    List<SourceVariable> variables = new ArrayList<>();
    Map<List<DimensionMap>, String> subgroupPaths = new LinkedHashMap<>();
    for (SourceVariable field : fields) {
      List<DimensionMap> maps = findMaps(lat, field);
      if (!maps.isEmpty() && !subgroupPaths.containsKey(maps)) {
        String path = groupPath + EosFile.escapeName(maps.getFirst().data().name());
        boolean isTaken = subgroupPaths.containsValue(path + "/");
        subgroupPaths.put(maps, path + (isTaken ? "_" + (subgroupPaths.size() + 1) : "") + "/");
      }
      variables.add(field.withPath(subgroupPaths.getOrDefault(maps, groupPath) + field.getName()));
    }
    subgroupPaths.forEach(
        (maps, path) -> {
          variables.add(
              createVariable(lat, maps, path, out -> computeLatitudes(lat, lon, maps, out)));
          variables.add(
              createVariable(lon, maps, path, out -> computeLongitudes(lat, lon, maps, out)));
          for (SourceVariable time : fields) {
            if (TIME_NAMES.contains(time.getName())
                && lat.dimensions().containsAll(time.dimensions())) {
              variables.add(createVariable(time, maps, path, out -> computeTimes(time, maps, out)));
            }
          }
        });
    return variables;
  }

  private static Optional<SourceVariable> findField(List<SourceVariable> fields, String name) {
    return fields.stream().filter(field -> field.getName().equals(name)).findFirst();
  }

  /** Returns the maps that locate {@code field}; none if it needs none, or one is lacking. */
  private List<DimensionMap> findMaps(SourceVariable lat, SourceVariable field) {
    List<DimensionMap> maps = new ArrayList<>();
    for (Dimension axis : lat.dimensions()) {
      if (!field.dimensions().contains(axis)) {
        boolean isAlongTrack = axis.equals(lat.dimensions().getFirst());
        Optional<DimensionMap> map =
            field.dimensions().stream()
                .flatMap(data -> findMap(axis, data, isAlongTrack).stream())
                .findFirst();
        if (map.isEmpty()) {
          return List.of();
        }
        maps.add(map.get());
      }
    }
    return maps;
  }

  private Optional<DimensionMap> findMap(Dimension axis, Dimension data, boolean isAlongTrack) {
    return swath.listObjects("DimensionMap").stream()
        .filter(node -> node.getText("GeoDimension").equals(axis.name()))
        .filter(node -> node.getText("DataDimension").equals(data.name()))
        .findFirst()
        .map(
            node -> {
              int offset = node.getInteger("Offset");
              int increment = node.getInteger("Increment");
              // A negative map counts in the geolocation dimension, which is then the finer one.
              return increment < 0
                  ? new DimensionMap(
                      axis, data, Math.abs((double) offset) / increment, -1.0 / increment, 0)
                  : new DimensionMap(
                      axis,
                      data,
                      offset + getFractionalOffset(data),
                      increment,
                      isAlongTrack ? product.getScanLength(increment) : 0);
            });
  }

  /** HDF-EOS's offsets are integers, so MODIS states the remainder in an attribute. */
  private double getFractionalOffset(Dimension data) {
    NumericArray fraction =
        fileAttributes.getNumbers(
            "HDFEOS_FractionalOffset_" + data.name() + "_" + swath.getText("SwathName"));
    return fraction == null ? 0 : fraction.getNumber(0).doubleValue();
  }

  private static SourceVariable createVariable(
      SourceVariable coarse, List<DimensionMap> maps, String groupPath, Consumer<double[]> filler) {
    List<Dimension> dimensions = new ArrayList<>(coarse.dimensions());
    maps.forEach(
        map -> dimensions.replaceAll(own -> own.equals(map.geolocation()) ? map.data() : own));
    Map<String, Object> attributes = new HashMap<>(coarse.attributes().values());
    attributes.keySet().retainAll(DESCRIPTIVE_ATTRIBUTES);
    long count =
        NumericArray.countElements(dimensions.stream().mapToLong(Dimension::length).toArray());
    double bufferBytes = Double.BYTES * (3.0 * count + 3.0 * coarse.getElementCount());
    return new SourceVariable(
        groupPath + coarse.getName(),
        PackedType.FLOAT64,
        dimensions,
        new Attributes(attributes),
        new ComputedStorage((long) bufferBytes, filler));
  }

  private static void computeTimes(SourceVariable time, List<DimensionMap> maps, double[] output) {
    double[] times = interpolateValues(CoordinateDecoder.readValues(time), time, maps);
    System.arraycopy(times, 0, output, 0, output.length);
  }

  /** Unit vectors are interpolated, since degrees jump at the antimeridian and bend near a pole. */
  private static void computeLatitudes(
      SourceVariable lat, SourceVariable lon, List<DimensionMap> maps, double[] output) {
    double[][] vectors = readUnitVectors(lat, lon);
    for (int axis = 0; axis < 2; axis++) {
      double[] values = interpolateValues(vectors[axis], lat, maps);
      Arrays.parallelSetAll(output, index -> output[index] + values[index] * values[index]);
    }
    double[] zs = interpolateValues(vectors[2], lat, maps);
    Arrays.parallelSetAll(
        output, index -> Math.toDegrees(StrictMath.atan2(zs[index], Math.sqrt(output[index]))));
  }

  private static void computeLongitudes(
      SourceVariable lat, SourceVariable lon, List<DimensionMap> maps, double[] output) {
    double[][] vectors = readUnitVectors(lat, lon);
    double[] xs = interpolateValues(vectors[0], lat, maps);
    double[] ys = interpolateValues(vectors[1], lat, maps);
    Arrays.parallelSetAll(output, index -> Math.toDegrees(StrictMath.atan2(ys[index], xs[index])));
  }

  /** Returns x, y and z. They are NaN for a position out of range, such as an undeclared fill. */
  private static double[][] readUnitVectors(SourceVariable lat, SourceVariable lon) {
    double[] lats = CoordinateDecoder.readValues(lat);
    double[] lons = CoordinateDecoder.readValues(lon);
    double[][] vectors = new double[3][lats.length];
    for (int index = 0; index < lats.length; index++) {
      boolean isValid = Math.abs(lats[index]) <= 90 && lons[index] >= -180 && lons[index] <= 360;
      double latitude = isValid ? Math.toRadians(lats[index]) : Double.NaN;
      double longitude = Math.toRadians(lons[index]);
      double radius = StrictMath.cos(latitude);
      vectors[0][index] = radius * StrictMath.cos(longitude);
      vectors[1][index] = radius * StrictMath.sin(longitude);
      vectors[2][index] = StrictMath.sin(latitude);
    }
    return vectors;
  }

  private static double[] interpolateValues(
      double[] samples, SourceVariable coarse, List<DimensionMap> maps) {
    double[] values = samples;
    int stride = 1;
    for (Dimension axis : coarse.dimensions().reversed()) {
      DimensionMap map =
          maps.stream().filter(own -> own.geolocation().equals(axis)).findFirst().orElse(null);
      values = map == null ? values : map.interpolateAxis(values, stride);
      stride *= (int) (map == null ? axis : map.data()).length();
    }
    return values;
  }
}
