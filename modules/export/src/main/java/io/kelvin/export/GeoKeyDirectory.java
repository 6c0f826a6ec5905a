package io.kelvin.export;

import io.kelvin.core.CellMapping;
import io.kelvin.core.ProjectedMapping;
import io.kelvin.core.crs.GridCrs;
import io.kelvin.result.CrsDescription;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The GeoTIFF keys that state a grid's coordinate system. */
final class GeoKeyDirectory {
  private static final int KEY_DIRECTORY_TAG = 34735;
  private static final int DOUBLE_PARAMETERS_TAG = 34736;

  private static final int MODEL_TYPE = 1024;
  private static final int RASTER_TYPE = 1025;
  private static final int GEOGRAPHIC_SYSTEM = 2048;
  private static final int DATUM = 2050;
  private static final int ANGULAR_UNITS = 2054;
  private static final int ELLIPSOID = 2056;
  private static final int SEMI_MAJOR_AXIS = 2057;
  private static final int SEMI_MINOR_AXIS = 2058;
  private static final int PROJECTED_SYSTEM = 3072;
  private static final int PROJECTION = 3074;
  private static final int METHOD = 3075;
  private static final int LINEAR_UNITS = 3076;
  private static final int LINEAR_UNIT_SIZE = 3077;

  private static final int PROJECTED_MODEL = 1;
  private static final int GEOGRAPHIC_MODEL = 2;
  private static final int PIXEL_IS_AREA = 1;
  private static final int WGS84_CODE = 4326;
  private static final int METER_CODE = 9001;
  private static final int DEGREE_CODE = 9102;
  private static final int USER_DEFINED = 32767;

  /** An Integer is stored in the directory, and a Double in the tag of double parameters. */
  private final Map<Integer, Number> valuesByKey = new TreeMap<>();

  GeoKeyDirectory(CellMapping mapping) {
    valuesByKey.put(RASTER_TYPE, PIXEL_IS_AREA);
    if (mapping instanceof ProjectedMapping projected) {
      valuesByKey.put(MODEL_TYPE, PROJECTED_MODEL);
      valuesByKey.put(PROJECTED_SYSTEM, projected.crs().epsgCode().orElse(USER_DEFINED));
      if (projected.crs().epsgCode().isEmpty()) {
        addDefinition(projected.crs());
      }
    } else {
      valuesByKey.put(MODEL_TYPE, GEOGRAPHIC_MODEL);
      valuesByKey.put(GEOGRAPHIC_SYSTEM, WGS84_CODE);
    }
  }

  private void addDefinition(GridCrs crs) {
    CrsDescription description = new CrsDescription(crs);
    valuesByKey.put(ANGULAR_UNITS, DEGREE_CODE);
    if (description.isWgs84()) {
      valuesByKey.put(GEOGRAPHIC_SYSTEM, WGS84_CODE);
    } else {
      List.of(GEOGRAPHIC_SYSTEM, DATUM, ELLIPSOID)
          .forEach(key -> valuesByKey.put(key, USER_DEFINED));
      valuesByKey.put(SEMI_MAJOR_AXIS, crs.system().datum().major());
      valuesByKey.put(SEMI_MINOR_AXIS, crs.system().datum().minor());
    }
    valuesByKey.put(PROJECTION, USER_DEFINED);
    valuesByKey.put(METHOD, description.getGeoTiffMethodCode());
    if (crs.system().metersPerUnit() == 1) {
      valuesByKey.put(LINEAR_UNITS, METER_CODE);
    } else {
      valuesByKey.put(LINEAR_UNITS, USER_DEFINED);
      valuesByKey.put(LINEAR_UNIT_SIZE, crs.system().metersPerUnit());
    }
    for (CrsDescription.Key key : description.getKeys()) {
      valuesByKey.put(key.getGeoTiffCode(), description.getValue(key));
    }
  }

  void addTags(TiffDirectory directory) {
    // The header has version 1.1.0; an entry has a key, a tag or 0, a count, and an index or value.
    List<Integer> entries = new ArrayList<>(List.of(1, 1, 0, valuesByKey.size()));
    List<Double> doubles = new ArrayList<>();
    valuesByKey.forEach(
        (key, value) -> {
          if (value instanceof Double number) {
            entries.addAll(List.of(key, DOUBLE_PARAMETERS_TAG, 1, doubles.size()));
            doubles.add(number);
          } else {
            entries.addAll(List.of(key, 0, 1, value.intValue()));
          }
        });
    directory.addShorts(KEY_DIRECTORY_TAG, entries.stream().mapToInt(Integer::intValue).toArray());
    if (!doubles.isEmpty()) {
      directory.addDoubles(
          DOUBLE_PARAMETERS_TAG, doubles.stream().mapToDouble(Double::doubleValue).toArray());
    }
  }
}
