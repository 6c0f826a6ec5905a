package io.kelvin.ingest.cf;

import static io.kelvin.ingest.cf.VariableCatalog.prefer;
import static io.kelvin.ingest.cf.VariableCatalog.preferHighest;

import io.kelvin.core.KelvinException;
import io.kelvin.format.Packing;
import io.kelvin.ingest.IngestOptions;
import io.kelvin.ingest.layout.Layout;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.SourceVariable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** The latitudes and longitudes of a file, and the pairs that they form. */
final class PositionVariables {
  private record Axis(String standardName, Words words, Pattern units) {
    boolean isDeclared(SourceVariable variable) {
      return variable.attributes().getText("standard_name").equals(standardName)
          || units.matcher(variable.getUnits()).matches()
          || (words.contains(variable.getName()) && !isRotatedAxis(variable));
    }

    boolean isPossible(SourceVariable variable) {
      return isDeclared(variable)
          || (words.occursInName(variable)
              && !isRotatedAxis(variable)
              && !Words.QUALITY.occursInName(variable)
              && !VariableRoles.isFlagOrStaticField(variable)
              && variable.getUnits().matches("(?i)|deg.*"));
    }

    private static boolean isRotatedAxis(SourceVariable variable) {
      return variable.attributes().getText("standard_name").startsWith("grid_");
    }
  }

  private static final Axis LATITUDE =
      new Axis("latitude", Words.LATITUDE, Pattern.compile("(?i)deg(rees?)?[_ ]?n(orth)?"));
  private static final Axis LONGITUDE =
      new Axis("longitude", Words.LONGITUDE, Pattern.compile("(?i)deg(rees?)?[_ ]?e(ast)?"));

  /** The names of dimensions that writers give to scalars. */
  private static final Pattern SCALAR_DIMENSION =
      Pattern.compile("(?i)|one|.*(scalar|single|phony|fake).*|n?(dim)?_?\\d+");

  private final CfFile file;
  private final VariableCatalog catalog;
  private final List<SourceVariable> lats;
  private final List<SourceVariable> lons;

  PositionVariables(CfFile file) {
    this.file = file;
    catalog = file.getCatalog();
    lats = catalog.findAll(variable -> isLatitude(variable) && !catalog.isBounds(variable));
    lons = catalog.findAll(variable -> isLongitude(variable) && !catalog.isBounds(variable));
  }

  /** Returns whether {@code variable} is declared as a latitude, or has a word of one. */
  static boolean isLatitude(SourceVariable variable) {
    return LATITUDE.isPossible(variable);
  }

  static boolean isLongitude(SourceVariable variable) {
    return LONGITUDE.isPossible(variable);
  }

  /** Returns whether attributes or exact names state that {@code pair} holds positions. */
  boolean isDeclared(Geolocation pair) {
    return (LATITUDE.isDeclared(pair.lat()) && LONGITUDE.isDeclared(pair.lon()))
        || catalog.isListedAsCoordinate(pair.lat())
        || pair.lat().attributes().getText("long_name").equalsIgnoreCase("latitude");
  }

  List<Geolocation> findAll() {
    return findPairs(lats, lons).stream().filter(pair -> !pair.lat().equals(pair.lon())).toList();
  }

  /** Returns the pair that {@code options} name. Given one coordinate, the other is beside it. */
  Geolocation resolvePair(IngestOptions options) {
    Optional<PixelSelection> pixels = PixelSelection.find(catalog);
    if (Layout.GRID_MAPPING.equals(options.lat()) || Layout.GRID_MAPPING.equals(options.lon())) {
      return pixels
          .map(selection -> selection.computePositions(catalog, file.getOverrides()))
          .or(() -> ProjectedGrid.find(catalog, file.getOverrides()))
          .orElseThrow(
              () -> Failures.createInvalid("the file lacks a grid mapping, or its axes x and y"));
    } else if (pixels.isPresent() && pixels.get().isNamedBy(options, catalog)) {
      return pixels.get().computePositions(catalog, file.getOverrides());
    }
    List<Geolocation> pairs =
        findPairs(
            options.lat() == null ? lats : List.of(catalog.resolve("--lat", options.lat())),
            options.lon() == null ? lons : List.of(catalog.resolve("--lon", options.lon())));
    pairs = prefer(pairs, Geolocation::hasMatchingNames);
    if (pairs.isEmpty()) {
      throw createMissingFailure();
    } else if (pairs.size() > 1) {
      throw Failures.createInvalid(
          "the coordinates are ambiguous; give one of: " + Failures.formatList(pairs));
    }
    checkDegrees(pairs.getFirst());
    return pairs.getFirst();
  }

  KelvinException createMissingFailure() {
    return Failures.createInvalid(
        "found no latitude and longitude; give --lat PATH and --lon PATH from the variables "
            + Failures.formatList(catalog.getAll()));
  }

  /**
   * Throws unless {@code pair} is in degrees or radians north of the equator and east of Greenwich.
   */
  private void checkDegrees(Geolocation pair) {
    catalog.findGridMappings().forEach(GridMapping::checkPrimeMeridian);
    if (pair.lat().equals(pair.lon())) {
      throw Failures.createInvalid("--lat and --lon are both " + pair.lat());
    }
    for (SourceVariable coordinate : List.of(pair.lat(), pair.lon())) {
      AngleUnits.getDegreesPerUnit(coordinate, file.getOverrides());
      // Writers use such units both for reversed values and for ordinary, negative ones.
      if (coordinate.getUnits().matches("(?i)deg(rees?|s)?+[_ ]?(w(est)?|s(outh)?)")
          && file.getOverrides().findScale(coordinate.path(), true) == null) {
        Packing packing =
            ColumnReader.create(coordinate, file.getOverrides(), true).packings().getFirst();
        throw Failures.createInvalid(
            "coordinate %s has units '%s'; give --scale %1$s=%s:%s if its values grow in that direction, or --scale %1$s=%s:%s if they grow to the east or north"
                .formatted(
                    coordinate,
                    coordinate.getUnits(),
                    -packing.scale(),
                    0 - packing.offset(),
                    packing.scale(),
                    packing.offset()));
      }
    }
  }

  /** Throws if a grid mapping shows that the declared {@code pair} locates no readings. */
  void checkGridMapping(Geolocation pair) {
    if (isRotated(pair)) {
      throw Failures.createInvalid(
          "%s and %s are the axes of a rotated-pole grid, which is not supported; give --lat and --lon with true latitudes and longitudes"
              .formatted(pair.lat(), pair.lon()));
    }
    if (pair.isPlatformPosition() && hasProjectedVariable()) {
      throw Failures.createInvalid(
          "%s and %s are the platform's position, and the file lacks the grid mapping or the axes x and y that locate its pixels; add them, or give %s to store the readings at that position"
              .formatted(pair.lat(), pair.lon(), pair));
    }
  }

  /** A regridded file may keep its rotated mapping beside axes that are declared as true ones. */
  private boolean isRotated(Geolocation pair) {
    String declaredName = pair.lat().attributes().getText("standard_name");
    return declaredName.equals("grid_latitude")
        || (!declaredName.equals("latitude")
            && pair.lat().dimensions().size() <= 1
            && catalog.hasRotatedPole()
            && (hasDistinctAxes(pair) || !hasRotatedAxisBeside(pair)));
  }

  private static boolean hasDistinctAxes(Geolocation pair) {
    return !pair.lat().dimensions().isEmpty()
        && !pair.lon().dimensions().isEmpty()
        && !pair.lat().dimensions().equals(pair.lon().dimensions());
  }

  /** Pixels that were selected from a rotated grid keep its axes beside their true positions. */
  private boolean hasRotatedAxisBeside(Geolocation pair) {
    return catalog.getAll().stream()
        .anyMatch(
            variable ->
                !variable.equals(pair.lat())
                    && (variable.getName().matches("(?i)rlat|y")
                        || variable.attributes().getText("standard_name").equals("grid_latitude")));
  }

  /** Returns whether a requested variable, or any if none is requested, is on a map. */
  private boolean hasProjectedVariable() {
    return (file.getRequested().isEmpty()
            || file.getRequested().stream()
                .anyMatch(variable -> variable.attributes().contains("grid_mapping")))
        && (catalog.findGridMappings().stream().anyMatch(GridMapping::isProjected)
            || catalog.getAll().stream()
                .anyMatch(variable -> ProjectedGrid.hasStandardName(variable, "x")));
  }

  /** Pairs each latitude with the longitudes that share its group, name and dimensions. */
  private List<Geolocation> findPairs(List<SourceVariable> lats, List<SourceVariable> lons) {
    List<Geolocation> pairs = new ArrayList<>();
    for (SourceVariable lat : lats) {
      List<SourceVariable> partners = preferHighest(lons, lat::countSharedGroups);
      partners = prefer(partners, lon -> lon.getGroupPath().equals(lat.getGroupPath()));
      partners = prefer(partners, lon -> new Geolocation(lat, lon, false).hasMatchingNames());
      partners = prefer(partners, lon -> lon.dimensions().equals(lat.dimensions()));
      partners.forEach(lon -> pairs.add(new Geolocation(lat, lon, isScalar(lat, lon))));
    }
    // A longitude that has a latitude of matching name is not also the partner of another.
    return pairs.stream()
        .filter(
            pair ->
                pairs.stream()
                    .noneMatch(other -> other.lon().equals(pair.lon()) && isCloser(other, pair)))
        .toList();
  }

  private static boolean isCloser(Geolocation first, Geolocation second) {
    return first.hasMatchingNames()
        && (!second.hasMatchingNames()
            || (first.lat().getGroupPath().equals(first.lon().getGroupPath())
                && !second.lat().getGroupPath().equals(second.lon().getGroupPath())));
  }

  /** Beside other pairs, one element on a named dimension is a list that has one reading. */
  private boolean isScalar(SourceVariable lat, SourceVariable lon) {
    return lat.getElementCount() == 1
        && lon.getElementCount() == 1
        && (lat.dimensions().stream()
                .allMatch(dimension -> SCALAR_DIMENSION.matcher(dimension.name()).matches())
            || lats.stream().allMatch(other -> lat.dimensions().containsAll(other.dimensions())));
  }
}
