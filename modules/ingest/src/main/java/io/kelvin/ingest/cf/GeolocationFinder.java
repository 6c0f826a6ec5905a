package io.kelvin.ingest.cf;

import static io.kelvin.ingest.cf.VariableCatalog.getLowerCaseName;
import static io.kelvin.ingest.cf.VariableCatalog.listsCoordinate;
import static io.kelvin.ingest.cf.VariableCatalog.prefer;
import static io.kelvin.ingest.cf.VariableCatalog.preferHighest;

import io.kelvin.format.Packing;
import io.kelvin.ingest.IngestOptions;
import io.kelvin.ingest.source.Dimension;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.Overrides;
import io.kelvin.ingest.source.SourceVariable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** Finds the latitude and longitude pairs of a file, and chooses one or reports the ambiguity. */
final class GeolocationFinder {
  private record Axis(String standardName, Pattern name, Pattern units) {
    static Axis create(String standardName, String shortNames, String direction) {
      return new Axis(
          standardName,
          Pattern.compile("(.*[_ .-])?(" + standardName + "|" + shortNames + ")s?([_ .-].*|\\d*)"),
          Pattern.compile("deg(rees?)?[_ ]?" + direction));
    }

    boolean matches(SourceVariable variable) {
      String unitsText = variable.getUnits().toLowerCase(Locale.ROOT);
      String declaredName = variable.attributes().getText("standard_name");
      String lowerCaseName = getLowerCaseName(variable);
      if (declaredName.equals(standardName) || units.matcher(unitsText).matches()) {
        return true;
      }
      boolean isPlain = standardName.startsWith(lowerCaseName);
      return name.matcher(lowerCaseName).matches()
          && !declaredName.startsWith("grid_")
          && (isPlain || unitsText.isEmpty() || unitsText.startsWith("deg"));
    }
  }

  private static final Axis LATITUDE = Axis.create("latitude", "lat", "n(orth)?");
  private static final Axis LONGITUDE = Axis.create("longitude", "lon|long", "e(ast)?");

  /** The names of dimensions that writers give to scalars. */
  private static final Pattern SCALAR_DIMENSION =
      Pattern.compile("(?i)|one|.*(scalar|single|phony|fake).*|n?(dim)?_?\\d+");

  private final VariableCatalog catalog;
  private final List<SourceVariable> lats;
  private final List<SourceVariable> lons;

  GeolocationFinder(VariableCatalog catalog) {
    this.catalog = catalog;
    lats = catalog.findAll(variable -> LATITUDE.matches(variable) && !catalog.isBounds(variable));
    lons = catalog.findAll(variable -> LONGITUDE.matches(variable) && !catalog.isBounds(variable));
  }

  static boolean isLatitude(SourceVariable variable) {
    return LATITUDE.matches(variable);
  }

  static boolean isLongitude(SourceVariable variable) {
    return LONGITUDE.matches(variable);
  }

  static boolean isScalarDimension(Dimension dimension) {
    return SCALAR_DIMENSION.matcher(dimension.name()).matches();
  }

  List<Geolocation> findAll() {
    return findPairs(lats, lons);
  }

  /** Chooses the pair for {@code requested}, the variables of {@code --variables}. */
  Geolocation choose(IngestOptions options, List<SourceVariable> requested, Overrides overrides) {
    List<SourceVariable> latChoices =
        options.lat() == null ? lats : List.of(catalog.resolve("--lat", options.lat()));
    List<SourceVariable> lonChoices =
        options.lon() == null ? lons : List.of(catalog.resolve("--lon", options.lon()));
    List<Geolocation> pairs = findPairs(latChoices, lonChoices);
    boolean hasFlag = options.lat() != null || options.lon() != null;
    Optional<PixelSelection> selection = PixelSelection.find(catalog);
    if (selection.isPresent() && selection.get().isNamedBy(options, catalog)) {
      return selection.get().computePositions(catalog, overrides);
    } else if (selection.isPresent() && !hasFlag) {
      PixelSelection pixels = selection.get();
      List<Geolocation> stated =
          pairs.stream()
              .filter(
                  pair ->
                      pixels.isLocatedBy(pair, catalog)
                          && !pixels.isRadarSite(pair, catalog, overrides))
              .toList();
      if (!stated.isEmpty()) {
        List<Geolocation> consistent = pixels.selectConsistentPairs(stated, catalog, overrides);
        pairs =
            prefer(
                pairs,
                pair ->
                    !pair.isPlatformPosition() && (!pair.isScalar() || consistent.contains(pair)));
      } else if (requested.isEmpty() || pixels.hasAnyVariable(requested)) {
        return pixels.computePositions(catalog, overrides);
      }
    } else if (!hasFlag
        && (pairs.stream().allMatch(Geolocation::isScalar)
            || ProjectedGrid.hasUnlocatedVariable(catalog, pairs, requested))) {
      Optional<Geolocation> computed = ProjectedGrid.find(catalog, overrides);
      if (computed.isPresent()) {
        return computed.get();
      }
    }
    catalog.findGridMappings().forEach(GridMapping::checkPrimeMeridian);
    if (pairs.isEmpty()) {
      throw Failures.createInvalid(
          "found no latitude and longitude; give --lat PATH and --lon PATH from the variables "
              + Failures.formatList(catalog.getAll()));
    }
    List<Geolocation> alternatives = pairs;
    List<SourceVariable> measurements =
        (requested.isEmpty() ? catalog.getAll() : requested)
            .stream().filter(this::isMeasurement).toList();
    if (pairs.stream().allMatch(Geolocation::hasSinglePosition)) {
      pairs = prefer(pairs, pair -> hasOwnMeasurement(pair, measurements));
    }
    pairs = prefer(pairs, pair -> !pair.isScalar());
    pairs = prefer(pairs, pair -> pair.lat().getGroupPath().equals(pair.lon().getGroupPath()));
    List<Geolocation> allPairs = findAll();
    for (SourceVariable variable : requested) {
      pairs = prefer(pairs, pair -> variable.dimensions().containsAll(pair.lat().dimensions()));
      pairs = prefer(pairs, pair -> isStatedBy(variable, pair));
      pairs =
          prefer(
              pairs,
              pair ->
                  new OtherGeolocations(catalog, pair, allPairs, false)
                      .findOwner(variable)
                      .isEmpty());
      pairs =
          prefer(
              pairs,
              pair ->
                  pair.lat().getGroupPath().equals(variable.getGroupPath())
                      && !pair.isPlatformPosition()
                      && pair.lat().dimensions().equals(variable.dimensions()));
      pairs = prefer(pairs, pair -> pair.hasPlainNames());
      pairs = preferHighest(pairs, pair -> variable.countSharedGroups(pair.lat()));
    }
    List<Geolocation> candidates = pairs;
    pairs =
        prefer(
            pairs,
            pair ->
                catalog.isListedAsCoordinate(pair.lat())
                    || candidates.stream().noneMatch(other -> isListedInstead(other, pair)));
    pairs =
        prefer(pairs, pair -> pair.lat().path().equals("/lat") && pair.lon().path().equals("/lon"));
    pairs = prefer(pairs, Geolocation::hasPlainNames);
    pairs = prefer(pairs, pair -> catalog.isListedAsCoordinate(pair.lat()));
    pairs = prefer(pairs, pair -> isProductDefault(catalog, pair));
    if (pairs.size() > 1) {
      throw Failures.createInvalid(
          "the coordinates are ambiguous; give one of: " + Failures.formatList(pairs));
    }
    Geolocation chosen =
        hasFlag || alternatives.size() == 1
            ? pairs.getFirst()
            : new PositionAmbiguity(catalog, pairs.getFirst(), alternatives, measurements)
                .resolvePair();
    if (chosen.lat().equals(chosen.lon())) {
      throw Failures.createInvalid("--lat and --lon are both " + chosen.lat());
    }
    for (SourceVariable coordinate : List.of(chosen.lat(), chosen.lon())) {
      if (coordinate
          .getUnits()
          .toLowerCase(Locale.ROOT)
          .matches("rad(ians?)?|k?m|(kilo)?met(er|re)s?")) {
        throw Failures.createInvalid(
            "coordinate %s has units '%s'; expected degrees"
                .formatted(coordinate, coordinate.getUnits()));
      }
      // Writers use such units both for reversed values and for ordinary, negative ones.
      if (coordinate.getUnits().matches("(?i)deg(rees?|s)?+[_ ]?(w(est)?|s(outh)?)")
          && overrides.findScale(coordinate.path(), true) == null) {
        Packing packing = ColumnReader.create(coordinate, overrides, true).packings().getFirst();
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
    if (!hasFlag && isRotated(chosen)) {
      throw Failures.createInvalid(
          "%s and %s are the axes of a rotated-pole grid, which is not supported; give --lat and --lon with true latitudes and longitudes"
              .formatted(chosen.lat(), chosen.lon()));
    }
    if (!hasFlag && chosen.isPlatformPosition() && hasProjectedVariable(requested)) {
      throw Failures.createInvalid(
          "%s and %s are the platform's position, and the file lacks the grid mapping or the axes x and y that locate its pixels; add them, or give %s to store the readings at that position"
              .formatted(chosen.lat(), chosen.lon(), chosen));
    }
    return chosen;
  }

  /**
   * Returns whether {@code variable} lists {@code pair}, or has it as coordinate variables and
   * lists no other latitude on those dimensions.
   */
  private boolean isStatedBy(SourceVariable variable, Geolocation pair) {
    List<SourceVariable> listed =
        lats.stream().filter(lat -> listsCoordinate(variable, lat)).toList();
    return listsCoordinate(variable, pair.lat())
        || (pair.isAxisOf(variable)
            && !listed.isEmpty()
            && listed.stream().noneMatch(pair::sharesDimension));
  }

  private boolean isMeasurement(SourceVariable variable) {
    return !lats.contains(variable)
        && !lons.contains(variable)
        && !catalog.isTime(variable)
        && !catalog.isBounds(variable)
        && !ProjectedGrid.isCoordinateVariable(variable);
  }

  /**
   * Returns whether {@code pair} is plain and has a dimension that no other pair has, and one of
   * {@code measurements} has that dimension and lists no other pair instead.
   */
  private boolean hasOwnMeasurement(Geolocation pair, List<SourceVariable> measurements) {
    Set<Dimension> dimensions = pair.getDimensions();
    lats.stream()
        .filter(lat -> !lat.equals(pair.lat()))
        .forEach(lat -> lat.dimensions().forEach(dimensions::remove));
    return pair.hasPlainNames()
        && dimensions.stream().anyMatch(dimension -> !isScalarDimension(dimension))
        && measurements.stream()
            .anyMatch(
                variable ->
                    variable.dimensions().containsAll(dimensions)
                        && (listsCoordinate(variable, pair.lat())
                            || pair.isAxisOf(variable)
                            || lats.stream().noneMatch(lat -> listsCoordinate(variable, lat))));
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

  /** Returns whether one of {@code requested}, or any variable if it is empty, is on a map. */
  private boolean hasProjectedVariable(List<SourceVariable> requested) {
    return (requested.isEmpty()
            || requested.stream()
                .anyMatch(variable -> variable.attributes().contains("grid_mapping")))
        && (catalog.findGridMappings().stream().anyMatch(GridMapping::isProjected)
            || catalog.getAll().stream()
                .anyMatch(variable -> ProjectedGrid.hasStandardName(variable, "x")));
  }

  /**
   * Returns whether at least half of the variables that {@code pair} could locate list {@code
   * other}.
   */
  private boolean isListedInstead(Geolocation other, Geolocation pair) {
    ReadingSpace space = ReadingSpace.create(pair, catalog);
    List<SourceVariable> measurements =
        catalog.findAll(
            variable ->
                !lats.contains(variable)
                    && !lons.contains(variable)
                    && !TimeNames.isLikelyTime(variable)
                    && !catalog.isBounds(variable)
                    && space.bind(variable).hasAllAxes());
    long listingCount =
        measurements.stream().filter(variable -> listsCoordinate(variable, other.lat())).count();
    return listingCount > 0
        && 2 * listingCount >= measurements.size()
        && space.bind(other.lat()).hasAllAxes()
        && space.bind(other.lat()).getExtraDimensions().isEmpty()
        && (other.lat().getGroupPath().equals(pair.lat().getGroupPath())
            || !other.hasSameNames(pair));
  }

  /**
   * GLM's events are what its groups and flashes are built from; MLS's a priori is no retrieval.
   */
  static boolean isProductDefault(VariableCatalog catalog, Geolocation pair) {
    String path = pair.lat().path();
    if (path.startsWith("/HDFEOS/SWATHS/")) {
      return !path.contains("-APriori/");
    }
    return path.equals("/event_lat") && catalog.findSibling(pair.lat(), "flash_lat").isPresent();
  }

  private List<Geolocation> findPairs(List<SourceVariable> lats, List<SourceVariable> lons) {
    List<Geolocation> pairs = new ArrayList<>();
    for (SourceVariable lat : lats) {
      List<SourceVariable> partners = preferHighest(lons, lat::countSharedGroups);
      partners = prefer(partners, lon -> lon.getGroupPath().equals(lat.getGroupPath()));
      partners = prefer(partners, lon -> haveMatchingNames(lat, lon));
      partners = prefer(partners, lon -> lon.dimensions().equals(lat.dimensions()));
      partners.forEach(lon -> pairs.add(new Geolocation(lat, lon, isScalar(lat, lon))));
    }
    // A longitude that has a latitude of matching name is not also the partner of another.
    List<Geolocation> named =
        pairs.stream().filter(pair -> haveMatchingNames(pair.lat(), pair.lon())).toList();
    pairs.removeIf(
        pair ->
            !named.contains(pair)
                && named.stream().anyMatch(other -> other.lon().equals(pair.lon())));
    return pairs;
  }

  /**
   * One element among several pairs is a list of readings if it has a dimension of its own, which
   * other variables share. A time step that also spans the other coordinates is not such a
   * dimension.
   */
  private boolean isScalar(SourceVariable lat, SourceVariable lon) {
    if (lat.getElementCount() != 1 || lon.getElementCount() != 1) {
      return false;
    }
    List<Dimension> otherDimensions =
        lats.stream()
            .filter(other -> !other.dimensions().equals(lat.dimensions()))
            .flatMap(other -> other.dimensions().stream())
            .toList();
    if (!otherDimensions.isEmpty()
        && isSingleRecord(new Geolocation(lat, lon, true), otherDimensions)) {
      return false;
    }
    return otherDimensions.isEmpty()
        || lat.dimensions().stream()
            .noneMatch(
                dimension -> {
                  List<SourceVariable> users =
                      catalog.findAll(
                          variable ->
                              variable.dimensions().contains(dimension)
                                  && !lats.contains(variable)
                                  && !lons.contains(variable));
                  return !isScalarDimension(dimension)
                      && !users.isEmpty()
                      && users.stream()
                          .allMatch(
                              variable ->
                                  Collections.disjoint(variable.dimensions(), otherDimensions));
                });
  }

  /**
   * Returns whether {@code pair}, of one element, has measurements of its own beside finer
   * coordinates, as one 1 Hz record of an altimeter has beside its 20 Hz samples.
   */
  private boolean isSingleRecord(Geolocation pair, List<Dimension> otherDimensions) {
    if (pair.isPlatformPosition() || pair.isScenePosition()) {
      return false;
    }
    List<SourceVariable> measurements =
        catalog.findAll(
            variable ->
                !lats.contains(variable)
                    && !lons.contains(variable)
                    && !TimeNames.isLikelyTime(variable)
                    && !catalog.isBounds(variable));
    List<SourceVariable> listing =
        measurements.stream().filter(variable -> listsCoordinate(variable, pair.lat())).toList();
    List<Dimension> dimensions = pair.lat().dimensions();
    boolean isListedAlone =
        !listing.isEmpty()
            && listing.stream()
                .flatMap(variable -> variable.dimensions().stream())
                .noneMatch(
                    dimension -> dimension.length() != 1 && otherDimensions.contains(dimension));
    boolean hasRecordDimension =
        !dimensions.isEmpty()
            && otherDimensions.containsAll(dimensions)
            && dimensions.stream().noneMatch(GeolocationFinder::isScalarDimension);
    return (isListedAlone || hasRecordDimension)
        && (hasRecordDimension ? measurements : listing)
            .stream().anyMatch(variable -> variable.dimensions().equals(dimensions));
  }

  private static boolean haveMatchingNames(SourceVariable lat, SourceVariable lon) {
    String latPattern = getLowerCaseName(lat).replace("latitude", "*").replace("lat", "*");
    return latPattern.equals(
        getLowerCaseName(lon).replace("longitude", "*").replace("long", "*").replace("lon", "*"));
  }
}
