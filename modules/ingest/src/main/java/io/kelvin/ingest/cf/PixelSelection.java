package io.kelvin.ingest.cf;

import static io.kelvin.ingest.cf.VariableCatalog.prefer;

import io.kelvin.core.KelvinException;
import io.kelvin.ingest.IngestOptions;
import io.kelvin.ingest.source.Dimension;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.NumericArray;
import io.kelvin.ingest.source.Overrides;
import io.kelvin.ingest.source.SourceVariable;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The projection coordinates of pixels that were selected from a grid: {@code x} or {@code y} is a
 * scalar, or both have the same dimensions.
 */
record PixelSelection(SourceVariable x, SourceVariable y) {
  /** Marks a point of the whole image, such as GOES's {@code x_image}, which is its centre. */
  private static final Pattern IMAGE_POINT_WORD = Pattern.compile("image|origin|corner|min|max");

  /** Covers the rounding of a float32 longitude. */
  private static final double ORIGIN_TOLERANCE_DEGREES = 1e-4;

  /** Degrees of arc. Covers a datum shift, and a position that was rounded to two decimals. */
  private static final double POSITION_TOLERANCE_DEGREES = 0.01;

  static Optional<PixelSelection> find(VariableCatalog catalog) {
    List<SourceVariable> xs = findCoordinates(catalog, "x");
    List<SourceVariable> ys = findCoordinates(catalog, "y");
    if (xs.size() != 1 || ys.size() != 1) {
      return Optional.empty();
    }
    SourceVariable x = xs.getFirst();
    SourceVariable y = ys.getFirst();
    boolean isSelection =
        x.dimensions().isEmpty() || y.dimensions().isEmpty() || isPointwise(catalog, x, y);
    return isSelection && catalog.findGridMappings().stream().anyMatch(GridMapping::isProjected)
        ? Optional.of(new PixelSelection(x, y))
        : Optional.empty();
  }

  /** Returns whether equal indices of {@code x} and {@code y} pair up, unlike in a square grid. */
  static boolean isPointwise(VariableCatalog catalog, SourceVariable x, SourceVariable y) {
    return x.dimensions().equals(y.dimensions())
        && x.dimensions().stream().noneMatch(Dimension::isAnonymous)
        && x.dimensions().stream()
            .noneMatch(
                dimension ->
                    catalog.getAll().stream()
                        .anyMatch(
                            variable ->
                                Collections.frequency(variable.dimensions(), dimension) > 1));
  }

  /** Returns whether {@code pair} holds the positions of the pixels, instead of the satellite's. */
  boolean isLocatedBy(Geolocation pair, VariableCatalog catalog) {
    ReadingSpace space = ReadingSpace.create(pair, catalog);
    return !pair.isPlatformPosition()
        && !pair.lat().equals(pair.lon())
        && space.bind(x).getExtraDimensions().isEmpty()
        && space.bind(y).getExtraDimensions().isEmpty()
        && (pair.hasPlainNames()
            || catalog.isListedAsCoordinate(pair.lat())
            || pair.lat().equals(y)
            || pair.sharesDimension(x)
            || pair.sharesDimension(y));
  }

  Geolocation computePositions(VariableCatalog catalog, Overrides overrides) {
    return ProjectedGrid.create(catalog, List.of(x), List.of(y), overrides);
  }

  /** Returns whether {@code --lat} or {@code --lon} is given, and they name y and x. */
  boolean isNamedBy(IngestOptions options, VariableCatalog catalog) {
    return (options.lat() != null || options.lon() != null)
        && !PositionVariables.isLongitude(x)
        && !x.getUnits().matches("(?i)deg.*")
        && (options.lat() == null || catalog.resolve("--lat", options.lat()).equals(y))
        && (options.lon() == null || catalog.resolve("--lon", options.lon()).equals(x));
  }

  /**
   * Returns the {@code stated} pairs that the projection does not contradict, or throws if there is
   * none. A coordinates attribute is no evidence, since xarray lists a site on every variable too.
   */
  List<Geolocation> selectConsistentPairs(
      List<Geolocation> stated, VariableCatalog catalog, Overrides overrides) {
    if (x.getElementCount() != 1 || y.getElementCount() != 1) {
      return stated;
    }
    double lat;
    double lon;
    try {
      Geolocation computed = computePositions(catalog, overrides);
      lat = readScalar(computed.lat(), overrides);
      lon = readScalar(computed.lon(), overrides);
    } catch (KelvinException _) {
      // An unsupported or incomplete grid mapping gives no second position.
      return stated;
    }
    List<Geolocation> consistent =
        stated.stream()
            .filter(
                pair ->
                    pair.sharesDimension(x)
                        || pair.sharesDimension(y)
                        || isAtPosition(pair, lat, lon, overrides))
            .toList();
    if (consistent.isEmpty()) {
      throw Failures.createInvalid(
          "the coordinates are ambiguous; give %s for the position that the grid mapping defines (latitude %s, longitude %s), or a stored pair, which differs from it: %s"
              .formatted(
                  new Geolocation(y, x, true),
                  (float) lat,
                  (float) lon,
                  Failures.formatList(stated)));
    }
    return consistent;
  }

  /** Returns whether each value of {@code pair} is missing, or within the tolerance. */
  private static boolean isAtPosition(
      Geolocation pair, double lat, double lon, Overrides overrides) {
    double lonTolerance = POSITION_TOLERANCE_DEGREES / Math.cos(Math.toRadians(lat));
    return equalsAngle(pair.lat(), lat, POSITION_TOLERANCE_DEGREES, overrides)
        && equalsAngle(pair.lon(), lon, lonTolerance, overrides);
  }

  private static boolean equalsAngle(
      SourceVariable coordinate, double expected, double tolerance, Overrides overrides) {
    return Arrays.stream(ColumnReader.create(coordinate, overrides, true).read().decodeValues())
        .filter(value -> !Double.isNaN(value))
        .allMatch(value -> Math.abs(Math.IEEEremainder(value - expected, 360)) <= tolerance);
  }

  /**
   * Returns whether {@code pair} is a radar's site: by its name, or because it equals the origin of
   * the projection while x or y is not 0.
   */
  boolean isRadarSite(Geolocation pair, VariableCatalog catalog, Overrides overrides) {
    if (!pair.isScalar() || pair.sharesDimension(x) || pair.sharesDimension(y)) {
      return false;
    } else if (VariableCatalog.splitWords(pair.lat().getName()).contains("radar")) {
      return true;
    }
    return catalog.findGridMappings().stream()
            .anyMatch(
                mapping ->
                    equalsOrigin(pair.lat(), mapping, "latitude_of_projection_origin", overrides)
                        && equalsOrigin(
                            pair.lon(), mapping, "longitude_of_projection_origin", overrides))
        && (readScalar(x, overrides) != 0 || readScalar(y, overrides) != 0);
  }

  private static boolean equalsOrigin(
      SourceVariable coordinate, GridMapping mapping, String attribute, Overrides overrides) {
    NumericArray origin = mapping.attributes().getNumbers(attribute);
    return origin != null
        && origin.getLength() == 1
        && Math.abs(
                Math.IEEEremainder(
                    readScalar(coordinate, overrides) - origin.getNumber(0).doubleValue(), 360))
            < ORIGIN_TOLERANCE_DEGREES;
  }

  private static double readScalar(SourceVariable variable, Overrides overrides) {
    return ColumnReader.create(variable, overrides, true).read().decodeValues()[0];
  }

  /** Returns whether one of {@code variables} has the dimensions of the pixels. */
  boolean hasAnyVariable(List<SourceVariable> variables) {
    return variables.stream()
        .anyMatch(
            variable ->
                variable.dimensions().containsAll(x.dimensions())
                    && variable.dimensions().containsAll(y.dimensions()));
  }

  /** Finds the candidates for the coordinate {@code name}, which is x or y. */
  private static List<SourceVariable> findCoordinates(VariableCatalog catalog, String name) {
    List<SourceVariable> candidates =
        catalog.findAll(
            variable ->
                (ProjectedGrid.hasStandardName(variable, name)
                        || ProjectedGrid.hasAxisName(variable, name))
                    && !catalog.isBounds(variable)
                    && VariableCatalog.splitWords(variable.getName()).stream()
                        .noneMatch(IMAGE_POINT_WORD.asMatchPredicate()));
    candidates = prefer(candidates, ProjectedGrid::isCoordinateVariable);
    candidates = prefer(candidates, variable -> variable.getName().equalsIgnoreCase(name));
    return prefer(candidates, variable -> ProjectedGrid.hasStandardName(variable, name));
  }
}
