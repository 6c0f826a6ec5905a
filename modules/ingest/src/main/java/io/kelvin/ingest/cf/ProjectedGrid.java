package io.kelvin.ingest.cf;

import io.kelvin.core.KelvinException;
import io.kelvin.core.crs.CoordinateSystem;
import io.kelvin.core.crs.ProjectionMethod;
import io.kelvin.format.PackedType;
import io.kelvin.format.Packing;
import io.kelvin.ingest.IngestOptions;
import io.kelvin.ingest.projection.MapProjection;
import io.kelvin.ingest.projection.PixelCorners;
import io.kelvin.ingest.source.ArrayStorage;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Dimension;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.NumericArray;
import io.kelvin.ingest.source.Overrides;
import io.kelvin.ingest.source.SourceVariable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Computes latitude and longitude for a file that has only x, y and a grid mapping. */
final class ProjectedGrid {
  /** About 1 m, like the next. A rotation that moves no pixel further is ignored. */
  private static final double NEGLIGIBLE_DEGREES = 1e-5;

  private static final double NEGLIGIBLE_METERS = 1;

  /** Exceeds the rounding error of a longitude in float32. */
  private static final double FLOAT32_TOLERANCE_DEGREES = 2e-5;

  private static final Overrides NO_OVERRIDES =
      new Overrides(IngestOptions.DEFAULTS, (_, name) -> name);

  private static final MapProjection GEOGRAPHIC =
      (xs, _, start, end) -> {
        for (int index = start; index < end; index++) {
          xs[index] = Math.IEEEremainder(xs[index], 360);
        }
      };

  private final ColumnReader xReader;
  private final ColumnReader yReader;
  private final double xFactor;
  private final double yFactor;
  private final MapProjection projection;
  private final boolean isMeteosatAzimuth;
  private final @Nullable GridRotation rotation;

  /** The coordinate that was computed along with the other, until it is read. */
  private double @Nullable [] pendingValues;

  private boolean isLatPending;

  private ProjectedGrid(
      GridMapping.Georeference reference,
      MapProjection projection,
      SourceVariable x,
      SourceVariable y,
      boolean isMeteosatAzimuth,
      @Nullable GridRotation rotation,
      Overrides overrides) {
    // With --scale, the user states the conversion to CF's direction.
    this.isMeteosatAzimuth = isMeteosatAzimuth && overrides.findScale(x.path(), true) == null;
    xReader = ColumnReader.create(x, overrides, true);
    yReader = ColumnReader.create(y, overrides, true);
    xFactor = reference.xFactor();
    yFactor = reference.yFactor();
    this.projection = projection;
    this.rotation = rotation;
  }

  /** Returns computed coordinates, if the file's variables name a grid mapping. */
  static Optional<Geolocation> find(VariableCatalog catalog, Overrides overrides) {
    List<SourceVariable> xs = findAxes(catalog, "x");
    List<SourceVariable> ys = findAxes(catalog, "y");
    if (catalog.findGridMappings().isEmpty() || xs.isEmpty() || ys.isEmpty()) {
      return Optional.empty();
    }
    if (xs.size() == 1
        && ys.size() == 1
        && xs.getFirst().dimensions().equals(ys.getFirst().dimensions())
        && catalog.findGridMappings().stream().anyMatch(GridMapping::isProjected)) {
      throw Failures.createInvalid(
          "projection coordinates %s and %s have no distinct dimensions, so they define no grid; add latitude and longitude variables"
              .formatted(xs.getFirst(), ys.getFirst()));
    }
    return Optional.of(create(catalog, xs, ys, overrides));
  }

  /** Returns coordinates computed from the candidates {@code xs} and {@code ys}, one of each. */
  static Geolocation create(
      VariableCatalog catalog,
      List<SourceVariable> xs,
      List<SourceVariable> ys,
      Overrides overrides) {
    SourceVariable x = xs.getFirst();
    SourceVariable y = ys.getFirst();
    return createGrid(catalog, xs, ys, overrides)
        .map(ProjectedGrid::createGeolocation)
        .orElseGet(
            () -> new Geolocation(y, x, x.getElementCount() == 1 && y.getElementCount() == 1));
  }

  /** Returns nothing if the axes are themselves the longitudes and latitudes. */
  private static Optional<ProjectedGrid> createGrid(
      VariableCatalog catalog,
      List<SourceVariable> xs,
      List<SourceVariable> ys,
      Overrides overrides) {
    List<GridMapping> mappings = catalog.findGridMappings();
    if (mappings.size() > 1 || xs.size() > 1 || ys.size() > 1) {
      throw Failures.createInvalid(
          "the projected grid is ambiguous: the file has the mappings %s and the axes %s and %s; write one grid per file"
              .formatted(mappings.stream().map(GridMapping::path).toList(), xs, ys));
    }
    SourceVariable x = xs.getFirst();
    SourceVariable y = ys.getFirst();
    GridMapping.Georeference reference = mappings.getFirst().createGeoreference(x, y);
    Optional<MapProjection> projection = MapProjection.createIfProjected(reference.system());
    GridRotation rotation =
        findRotation(mappings.getFirst(), reference, x, y, overrides).orElse(null);
    if (rotation != null) {
      rotation.checkAxes(readValues(x, overrides), readValues(y, overrides));
    }
    if (projection.isEmpty()) {
      List.of(x, y).forEach(ProjectedGrid::checkDegrees);
      if (rotation == null) {
        return Optional.empty();
      }
    }
    return Optional.of(
        new ProjectedGrid(
            reference,
            projection.orElse(GEOGRAPHIC),
            x,
            y,
            isMeteosatAzimuth(mappings.getFirst(), reference.system(), x),
            rotation,
            overrides));
  }

  /** Returns the file's only grid, if it has one with a supported projection. */
  static Optional<ProjectedGrid> findGrid(VariableCatalog catalog, Overrides overrides) {
    List<SourceVariable> xs = findAxes(catalog, "x");
    List<SourceVariable> ys = findAxes(catalog, "y");
    if (catalog.findGridMappings().isEmpty() || xs.isEmpty() || ys.isEmpty()) {
      return Optional.empty();
    }
    try {
      return createGrid(catalog, xs, ys, overrides);
    } catch (KelvinException _) {
      return Optional.empty(); // Stated positions do not need a supported projection.
    }
  }

  Geolocation createGeolocation() {
    SourceVariable x = xReader.variable();
    SourceVariable y = yReader.variable();
    String suffix = " from " + x.getName() + " and " + y.getName();
    String group = x.getGroupPath();
    return new Geolocation(
        createVariable(group + "latitude" + suffix, true),
        createVariable(group + "longitude" + suffix, false),
        x.getElementCount() == 1 && y.getElementCount() == 1);
  }

  /** Returns the pixels' edges, if both axes are evenly spaced. */
  Optional<PixelCorners.Raster> findRaster() {
    double[] xs = xReader.read().decodeValues();
    double[] ys = yReader.read().decodeValues();
    if (isPointwise()
        || !RasterBoundaries.isEvenlySpaced(xs)
        || !RasterBoundaries.isEvenlySpaced(ys)) {
      return Optional.empty();
    }
    double[] xEdges = RasterBoundaries.computeEdges(xs);
    double[] yEdges = RasterBoundaries.computeEdges(ys);
    return Optional.of(
        new PixelCorners.Raster(
            projection,
            ys.length,
            xs.length,
            (row, column) -> toMapX(xEdges[column], yEdges[row]),
            (row, column) -> toMapY(xEdges[column], yEdges[row])));
  }

  private double toMapX(double x, double y) {
    return (rotation == null ? x : rotation.rotateX(x, y))
        * (isMeteosatAzimuth ? -xFactor : xFactor);
  }

  private double toMapY(double x, double y) {
    return (rotation == null ? y : rotation.rotateY(x, y)) * yFactor;
  }

  /**
   * Returns whether a variable lies on projection axes that none of {@code pairs} spans. A pair
   * that omits the rotation of the grid does not count.
   *
   * @param requested the variables to consider, or empty for all
   */
  static boolean hasUnlocatedVariable(
      VariableCatalog catalog, List<Geolocation> pairs, List<SourceVariable> requested) {
    for (SourceVariable x : findAxes(catalog, "x")) {
      for (SourceVariable y : findAxes(catalog, "y")) {
        List<Dimension> axes = List.of(x.dimensions().getFirst(), y.dimensions().getFirst());
        boolean isLocated =
            pairs.stream()
                .anyMatch(
                    pair -> {
                      ReadingSpace space = ReadingSpace.create(pair, catalog);
                      // Axes of length 1 bind to any pair.
                      boolean isPixel = x.getElementCount() == 1 && y.getElementCount() == 1;
                      return space.bind(x).getExtraDimensions().isEmpty()
                          && space.bind(y).getExtraDimensions().isEmpty()
                          && (!isPixel || pair.sharesDimension(x) || axes.getFirst().isAnonymous())
                          && !needsRotation(pair, catalog, x, y);
                    });
        if (!isLocated
            && !x.dimensions().equals(y.dimensions())
            && (requested.isEmpty() ? catalog.getAll() : requested)
                .stream().anyMatch(variable -> variable.dimensions().containsAll(axes))) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns whether rotated positions replace {@code pair}; throws if a variable lists it. */
  private static boolean needsRotation(
      Geolocation pair, VariableCatalog catalog, SourceVariable x, SourceVariable y) {
    boolean omitsRotation = omitsRotation(pair, catalog, x, y);
    if (omitsRotation && catalog.isListedAsCoordinate(pair.lat())) {
      throw Failures.createInvalid(
          "%s and %s omit the rotation in the grid mapping's attribute GeoTransform; convert the raster without WRITE_LONLAT=YES, or give %s if they are the true positions"
              .formatted(pair.lat(), pair.lon(), pair));
    }
    return omitsRotation;
  }

  /** Returns whether the grid is rotated, and {@code pair} has the positions of the axes alone. */
  private static boolean omitsRotation(
      Geolocation pair, VariableCatalog catalog, SourceVariable x, SourceVariable y) {
    Optional<GridMapping> mapping = findRotatedMapping(catalog);
    if (mapping.isEmpty()
        || x.getElementCount() == 0
        || y.getElementCount() == 0
        || pair.isScalar()) {
      return false;
    }
    if (pair.lon().equals(x) && pair.lat().equals(y)) {
      return !GridRotation.find(mapping.get())
          .orElseThrow()
          .isNegligible(readEnds(x), readEnds(y), NEGLIGIBLE_DEGREES);
    }
    GridMapping.Georeference reference;
    MapProjection projection;
    try {
      reference = mapping.get().createGeoreference(x, y);
      projection = MapProjection.createIfProjected(reference.system()).orElse(GEOGRAPHIC);
    } catch (KelvinException _) {
      return false; // Stated positions do not need a supported projection.
    }
    double[] lons = Arrays.stream(readEnds(x)).map(value -> value * reference.xFactor()).toArray();
    double[] lats = Arrays.stream(readEnds(y)).map(value -> value * reference.yFactor()).toArray();
    projection.invert(lons, lats, 0, 2);
    return findRotation(mapping.get(), reference, x, y, NO_OVERRIDES).isPresent()
        && hasEnds(pair.lon(), lons)
        && hasEnds(pair.lat(), lats);
  }

  /** Returns the rotation of {@code mapping} unless it is negligible on the axes. */
  private static Optional<GridRotation> findRotation(
      GridMapping mapping,
      GridMapping.Georeference reference,
      SourceVariable x,
      SourceVariable y,
      Overrides overrides) {
    double tolerance =
        reference.system().method() == ProjectionMethod.GEOGRAPHIC
            ? NEGLIGIBLE_DEGREES
            : NEGLIGIBLE_METERS / (reference.xFactor() * reference.system().metersPerUnit());
    return GridRotation.find(mapping)
        .filter(
            rotation ->
                !rotation.isNegligible(
                    readValues(x, overrides), readValues(y, overrides), tolerance));
  }

  private static Optional<GridMapping> findRotatedMapping(VariableCatalog catalog) {
    return catalog.findGridMappings().stream()
        .filter(mapping -> GridRotation.find(mapping).isPresent())
        .findFirst();
  }

  private static boolean hasEnds(SourceVariable coordinate, double[] expectedDegrees) {
    double[] degrees = readEnds(coordinate);
    return IntStream.range(0, 2)
        .allMatch(
            index ->
                Math.abs(Math.IEEEremainder(degrees[index] - expectedDegrees[index], 360))
                    <= FLOAT32_TOLERANCE_DEGREES);
  }

  /** Returns the first and the last value. */
  private static double[] readEnds(SourceVariable variable) {
    double[] values = readValues(variable, NO_OVERRIDES);
    return new double[] {values[0], values[values.length - 1]};
  }

  static double[] readValues(SourceVariable variable, Overrides overrides) {
    return ColumnReader.create(variable, overrides, true).read().decodeValues();
  }

  /** Meteosat Third Generation's scan angle x is positive to the west, contrary to CF. */
  private static boolean isMeteosatAzimuth(
      GridMapping mapping, CoordinateSystem system, SourceVariable x) {
    return system.method().isGeostationary()
        && (mapping.path().endsWith("/mtg_geos_projection")
            || x.attributes()
                .getText("long_name")
                .equalsIgnoreCase("azimuth angle encoded as column"));
  }

  /**
   * Throws unless Meteosat's azimuth has its original, negative scale or descending order. An
   * ascending one may have been sorted, or converted to CF's direction.
   */
  private void checkOriginalAzimuth(double[] xs) {
    Packing packing = xReader.packings().getFirst();
    if (packing.scale() < 0 || xs.length == 0 || (!isPointwise() && xs[xs.length - 1] < xs[0])) {
      return;
    }
    throw Failures.createInvalid(
        "Meteosat Third Generation's %s is positive to the west, but here it does not descend, so it was sorted or converted; give --scale %<s=%s:%s if it is still positive to the west, or --scale %1$s=%s:%s if it is positive to the east"
            .formatted(
                xReader.variable(),
                -packing.scale(),
                0 - packing.offset(),
                packing.scale(),
                packing.offset()));
  }

  private static void checkDegrees(SourceVariable axis) {
    if (!axis.getUnits().matches("(?i)(deg.*)?")) {
      throw Failures.createInvalid(
          "coordinate %s of a geographic grid mapping has units '%s'; expected degrees"
              .formatted(axis, axis.getUnits()));
    }
  }

  /** Finds the candidates for the axis {@code name}, which is x or y. */
  private static List<SourceVariable> findAxes(VariableCatalog catalog, String name) {
    List<SourceVariable> axes =
        catalog.findAll(
            variable ->
                variable.dimensions().size() == 1
                    && !catalog.isBounds(variable)
                    && (hasStandardName(variable, name)
                        || (hasAxisName(variable, name) && isCoordinateVariable(variable))));
    if (axes.isEmpty()
        && findRotatedMapping(catalog).filter(mapping -> !mapping.isProjected()).isPresent()) {
      String standardName = name.equals("x") ? "longitude" : "latitude";
      return catalog.findAll(
          variable ->
              isCoordinateVariable(variable)
                  && variable.attributes().getText("standard_name").equals(standardName));
    }
    return VariableCatalog.prefer(
        VariableCatalog.prefer(axes, variable -> hasStandardName(variable, name)),
        ProjectedGrid::isCoordinateVariable);
  }

  static boolean hasStandardName(SourceVariable variable, String axisName) {
    return variable
        .attributes()
        .getText("standard_name")
        .matches("projection_" + axisName + "_\\w+");
  }

  static boolean hasAxisName(SourceVariable variable, String axisName) {
    return variable.getName().equalsIgnoreCase(axisName)
        || variable.attributes().getText("axis").equalsIgnoreCase(axisName);
  }

  static boolean isCoordinateVariable(SourceVariable variable) {
    return variable.dimensions().size() == 1
        && variable.dimensions().getFirst().name().equals(variable.getName());
  }

  private boolean isPointwise() {
    return xReader.variable().dimensions().equals(yReader.variable().dimensions());
  }

  private SourceVariable createVariable(String path, boolean isLat) {
    List<Dimension> dimensions = new ArrayList<>(yReader.variable().dimensions());
    if (!isPointwise()) {
      dimensions.addAll(xReader.variable().dimensions());
    }
    ArrayStorage storage =
        new ArrayStorage() {
          @Override
          public long getBufferBytes() {
            return NumericArray.countElements(
                Double.BYTES,
                NumericArray.countElements(
                    dimensions.stream().mapToLong(Dimension::length).toArray()));
          }

          @Override
          public BitSet read(NumericArray target, long[] shape) {
            compute((double[]) target.values(), isLat);
            return new BitSet();
          }
        };
    return new SourceVariable(
        path, PackedType.FLOAT64, dimensions, new Attributes(Map.of()), storage);
  }

  private void compute(double[] target, boolean isLat) {
    if (pendingValues != null && isLatPending == isLat) {
      System.arraycopy(pendingValues, 0, target, 0, target.length);
      pendingValues = null;
      return;
    }
    double[] xs = xReader.read().decodeValues();
    double[] ys = yReader.read().decodeValues();
    if (isMeteosatAzimuth) {
      checkOriginalAzimuth(xs);
    }
    boolean isPointwise = isPointwise();
    double[] other = new double[target.length];
    projection.locatePixels(
        xs.length,
        (row, column) -> toMapX(xs[column], ys[isPointwise ? column : row]),
        (row, column) -> toMapY(xs[column], ys[isPointwise ? column : row]),
        isLat ? other : target,
        isLat ? target : other);
    pendingValues = other;
    isLatPending = !isLat;
  }
}
