package io.kelvin.ingest.cf;

import static io.kelvin.ingest.cf.VariableCatalog.listsCoordinate;

import io.kelvin.ingest.source.Dimension;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.SourceVariable;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Checks the final variables and dimensions of a tile against each other pair of the file: no
 * measurement may be skipped, located or repeated only because the chosen pair was preferred.
 */
final class PlacementCheck {
  /** The third coordinate of a site, which files rarely declare as a coordinate. */
  private static final Pattern ALTITUDE_NAME = Pattern.compile("(?i)(.*_)?(alt(itude)?|elevation)");

  private static final Pattern GRID_MAPPING_NAME = Pattern.compile("(?i)crs|spatial_ref");

  private static final Pattern FLAG_WORD = Pattern.compile("qc|flags?|quality");

  /** The latitude of a model's cell faces or corners, such as lat_u. */
  private static final Pattern STAGGERED_NAME = Pattern.compile("(?i).*_([cquv]|psi)");

  /**
   * The words of a pair that restates another: at a higher rate, as corners or in another frame.
   */
  private static final Pattern RESTATEMENT_WORD =
      Pattern.compile(
          "\\d*hz|20|40|hr|corners?|vertex|vertices|edges?|bound.*"
              + "|(geo)?mag(netic)?|mlat|aacgm|apex|qd|invariant|geocentric");

  private static final Pattern PLATFORM_STATE_WORD =
      Pattern.compile("roll|pitch|yaw|heading|attitude|quaternions?|spacecraft");

  private static final Pattern FOOTPRINT_WORD =
      Pattern.compile("pixels?|footprints?|i?fov|obs|observation");

  private final VariableCatalog catalog;
  private final ReadingSpace space;
  private final Geolocation chosen;
  private final OtherGeolocations otherGeolocations;
  private final Set<SourceVariable> measurements;
  private final List<SourceVariable> stored;

  /** The stored measurements that have each dimension of the chosen pair. */
  private final List<SourceVariable> located;

  PlacementCheck(
      VariableCatalog catalog,
      ReadingSpace space,
      OtherGeolocations otherGeolocations,
      List<Binding> bindings) {
    this.catalog = catalog;
    this.space = space;
    this.otherGeolocations = otherGeolocations;
    chosen = space.geolocation();
    measurements = findMeasurements();
    stored = bindings.stream().map(Binding::variable).filter(measurements::contains).toList();
    located = stored.stream().filter(variable -> hasDimensionsOf(variable, chosen)).toList();
  }

  /** Throws with the flags that resolve the first ambiguity. */
  void checkMeasurements(boolean hasCoordinateFlag, boolean hasVariablesFlag) {
    boolean isPairStated =
        hasCoordinateFlag
            || !catalog.getAll().contains(chosen.lat())
            || GeolocationFinder.isProductDefault(catalog, chosen);
    for (Geolocation other : otherGeolocations.findDisjointPairs()) {
      if (!hasVariablesFlag) {
        checkSkipped(other, isPairStated);
      }
      if (!isPairStated) {
        checkPositions(other);
      }
      checkRepetition(other, hasCoordinateFlag && !hasVariablesFlag);
    }
  }

  /** Throws if the tile lacks measurements of {@code other} that may be the file's main ones. */
  private void checkSkipped(Geolocation other, boolean isPairStated) {
    List<SourceVariable> skipped =
        measurements.stream()
            .filter(variable -> hasDimensionsOf(variable, other))
            .filter(
                variable ->
                    otherGeolocations.isOwnedBy(variable, other)
                        || fitsOnlyOtherListedPair(variable, other))
            .filter(Predicate.not(findAuxiliaryVariables(other)::contains))
            .toList();
    List<SourceVariable> shared =
        skipped.stream().filter(variable -> fitsBothPairs(variable, other)).toList();
    // CfTilePlan refuses an ambiguous series itself, and also asks for its time.
    if (!shared.isEmpty()
        && !(isPairStated && otherGeolocations.findAmbiguousSeries().containsAll(shared))
        && (!isPairStated
            || (other.getRank() == 1
                && (located.isEmpty()
                    || (chosen.sharesDimension(shared.getFirst()) && isSecondary(other)))))) {
      throw PositionAmbiguity.createOwnerFailure(shared, chosen, other);
    }
    if (!isPairStated && !skipped.isEmpty() && !isMainPair(other, skipped)) {
      throw Failures.createInvalid(
          "the coordinates are ambiguous; give %s to ingest %s, or %s to skip them"
              .formatted(other, Failures.formatList(skipped), chosen));
    }
  }

  /**
   * Returns the measurements that list the chosen pair, or none if {@code other} is listed or
   * plain.
   */
  private List<SourceVariable> findExclusiveListers(Geolocation other) {
    return other.hasPlainNames() || catalog.isListedAsCoordinate(other.lat())
        ? List.of()
        : located.stream()
            .filter(variable -> listsCoordinate(variable, chosen.lat()) && !isFlag(variable))
            .toList();
  }

  /**
   * Returns the flags, masks, ancillary variables and static fields that do not indicate {@code
   * other}.
   */
  private Set<SourceVariable> findAuxiliaryVariables(Geolocation other) {
    List<SourceVariable> listers = findExclusiveListers(other);
    // An image beside a track or a site is a main measurement, even if it is a cloud mask.
    if (listers.isEmpty() || (!isImage() && other.getRank() > 1)) {
      return Set.of();
    }
    Set<String> referencedNames = new HashSet<>();
    listers.forEach(
        variable -> referencedNames.addAll(VariableRoles.listReferencedNames(variable)));
    boolean isImageSeries =
        isImage()
            && listers.stream()
                .anyMatch(
                    variable -> variable.dimensions().size() > 2 && hasTimeDimension(variable));
    return measurements.stream()
        .filter(
            variable ->
                isFlag(variable)
                    || referencedNames.contains(variable.getName())
                    || (isImageSeries
                        && variable.dimensions().size() > 1
                        && !hasTimeDimension(variable)))
        .collect(Collectors.toSet());
  }

  private boolean hasTimeDimension(SourceVariable variable) {
    return variable.dimensions().stream().anyMatch(this::isTimeDimension);
  }

  static boolean isFlag(SourceVariable variable) {
    return VariableRoles.isFlagOrStaticField(variable) || hasWord(variable.getName(), FLAG_WORD);
  }

  private static boolean hasWord(String text, Pattern word) {
    return VariableCatalog.splitWords(text).stream().anyMatch(word.asMatchPredicate());
  }

  /** For example, bt(y, x) that lists both nav_lat(y, x) and a chosen lat(t). */
  private boolean fitsOnlyOtherListedPair(SourceVariable variable, Geolocation other) {
    return !isImage()
        && !other.hasSinglePosition()
        && listsCoordinate(variable, other.lat())
        && listsCoordinate(variable, chosen.lat())
        && !hasDimensionsOf(variable, chosen);
  }

  /** For example, bt(t, site) beside lat(site) and storm_lat(t), if it lists neither. */
  private boolean fitsBothPairs(SourceVariable variable, Geolocation other) {
    return !chosen.sharesDimension(other.lat())
        && !other.getDimensions().equals(chosen.getDimensions())
        && other.getDimensions().stream().noneMatch(Dimension::isAnonymous)
        && hasDimensionsOf(variable, chosen)
        && !listsOnly(variable, other, chosen)
        && variable.countSharedGroups(other.lat()) == variable.countSharedGroups(chosen.lat());
  }

  /** Returns whether more than a listing ranks the chosen pair above {@code other}. */
  private boolean isMainPair(Geolocation other, List<SourceVariable> skipped) {
    if (STAGGERED_NAME.matcher(other.lat().getName()).matches()
        && !findExclusiveListers(other).isEmpty()) {
      return true;
    } else if (located.isEmpty() || (!isImage() && findOwnDimensions(other, chosen).size() > 1)) {
      return false;
    } else if (chosen.hasPlainNames()) {
      return !mayLocateFootprints(other)
          || skipped.stream().allMatch(PlacementCheck::isPlatformState)
          || !(isSatelliteTrackBeside(other)
              || located.stream().allMatch(PlacementCheck::isPlatformState)
              || hasFinerMeasurements(other, skipped));
    }
    return isSecondary(other)
        || (isImage() && (other.getRank() < 2 || countElements(located) > countElements(skipped)));
  }

  /** Returns whether {@code other} may locate what an instrument on the chosen track observes. */
  private boolean mayLocateFootprints(Geolocation other) {
    String description =
        other.lat().getName() + " " + other.lat().attributes().getText("long_name");
    return !isImage()
        && !locatesNoReadings(other)
        && !other.hasSatelliteDescription()
        && !hasWord(description, RESTATEMENT_WORD);
  }

  /** Plain names do not outrank {@code other} if the file describes them as the satellite's. */
  private boolean isSatelliteTrackBeside(Geolocation other) {
    return chosen.hasSatelliteDescription()
        && mayLocateFootprints(other)
        && (other.lat().getElementCount() >= chosen.lat().getElementCount()
            || catalog.isListedAsCoordinate(other.lat()));
  }

  /**
   * Returns whether {@code other} is finer than the chosen track, and the tile has no counterpart
   * of its {@code skipped} measurements, as swh is of swh_20hz.
   */
  private boolean hasFinerMeasurements(Geolocation other, List<SourceVariable> skipped) {
    // A separate list with any other name can be a storm's track or a second sensor's log.
    return other.lat().getElementCount() > chosen.lat().getElementCount()
        && (other.getRank() > 1 || hasWord(other.lat().getName(), FOOTPRINT_WORD))
        && located.stream()
            .filter(variable -> !isFlag(variable) && !isPlatformState(variable))
            .noneMatch(
                variable -> hasDimensionsOf(variable, other) || hasCounterpart(variable, skipped));
  }

  /**
   * Returns whether {@code variable} is named as an attitude, an altitude or a value of the
   * spacecraft.
   */
  private static boolean isPlatformState(SourceVariable variable) {
    return hasWord(variable.getName(), PLATFORM_STATE_WORD)
        || variable.getName().matches("(?i)((sat|satellite|platform)_)?alt(itude)?");
  }

  /**
   * Returns whether the name of one of {@code candidates} has each word of that of {@code
   * variable}.
   */
  private static boolean hasCounterpart(SourceVariable variable, List<SourceVariable> candidates) {
    List<String> words = VariableCatalog.splitWords(variable.getName());
    return candidates.stream()
        .anyMatch(candidate -> VariableCatalog.splitWords(candidate.getName()).containsAll(words));
  }

  /** Throws if {@code other} has different positions and fits a stored measurement as well. */
  private void checkPositions(Geolocation other) {
    List<SourceVariable> ambiguous =
        stored.stream()
            .filter(Predicate.not(findAuxiliaryVariables(other)::contains))
            .filter(variable -> isAmbiguous(variable, other))
            .toList();
    if (!ambiguous.isEmpty() && !PositionValues.haveEqualPositions(chosen, other)) {
      throw PositionAmbiguity.createFailure(ambiguous, List.of(other), chosen);
    }
  }

  private boolean isAmbiguous(SourceVariable variable, Geolocation other) {
    if (!hasDimensionsOf(variable, other)
        || !PositionAmbiguity.isInScope(variable, other, chosen)) {
      return false;
    } else if (!located.contains(variable)) {
      return isRecordAt(variable, other);
    } else if (space.bind(variable).getExtraDimensions().stream()
        .anyMatch(other.getDimensions()::contains)) {
      return hasPositionPerComponent(variable, other);
    } else if (chosen.isAxisOf(variable)
        || listsOnly(variable, chosen, other)
        || (isSecondary(other) && !indicatesPair(variable, other))
        || (OtherGeolocations.areVariants(chosen, other) && !listsOnly(variable, other, chosen))
        || OtherGeolocations.sharesQualifier(variable, chosen, other)) {
      return false;
    }
    // A dimension that only the chosen pair has decides, unless it spans the steps of a series.
    return findOwnDimensions(chosen, other).isEmpty()
        || (other.hasSinglePosition() && isPossibleTrack());
  }

  /**
   * Returns whether a description, or a listing or dimension of {@code variable}, outweighs plain
   * names.
   */
  private boolean indicatesPair(SourceVariable variable, Geolocation other) {
    if (isImage() || locatesNoReadings(other)) {
      return false;
    } else if (isSatelliteTrackBeside(other)) {
      return true;
    } else if (chosen.hasSinglePosition()) {
      // A pixel keeps the variables of a track, as the image that it was selected from does.
      return located.stream().allMatch(measurement -> listsOnly(measurement, other, chosen));
    }
    return listsOnly(variable, other, chosen)
        || (isPossibleTrack()
            && findOwnDimensions(other, chosen).stream()
                .anyMatch(
                    dimension ->
                        variable.dimensions().contains(dimension)
                            && !GeolocationFinder.isScalarDimension(dimension)
                            && !isTimeDimension(dimension)));
  }

  /** Returns whether {@code other} locates what would be components at one chosen position. */
  private boolean hasPositionPerComponent(SourceVariable variable, Geolocation other) {
    if (!isImage() && findOwnDimensions(other, chosen).size() > 1) {
      return true;
    }
    return findOwnDimensions(chosen, other).isEmpty()
        ? listsCoordinate(variable, other.lat()) && !other.isPlatformPosition()
        : !isImage()
            && (!isSecondary(other) || indicatesPair(variable, other))
            && !listsOnly(variable, chosen, other);
  }

  /** Returns whether {@code variable}, which lacks a chosen dimension, is more than metadata. */
  private boolean isRecordAt(SourceVariable variable, Geolocation other) {
    if (OtherGeolocations.hasMetadataName(other)
        || (isImage() && space.bind(variable).hasAnyAxis())) {
      return false;
    } else if (located.isEmpty()) {
      return listsCoordinate(variable, other.lat()) || !(isImage() || isSecondary(other));
    }
    return other.hasSinglePosition()
        && isPossibleTrack()
        && !isSecondary(other)
        && !listsOnly(variable, chosen, other)
        && !ALTITUDE_NAME.matcher(variable.getName()).matches()
        && (listsCoordinate(variable, other.lat())
            || !(chosen.hasPlainNames()
                || PositionAmbiguity.hasAuxiliaryName(other)
                || OtherGeolocations.sharesQualifier(variable, chosen, other)));
  }

  /**
   * Throws if a record at a single position would be repeated at each time step of {@code other}.
   *
   * @param isSeriesInferred whether neither the file nor --variables put a series at that position
   */
  private void checkRepetition(Geolocation other, boolean isSeriesInferred) {
    if (!chosen.hasSinglePosition() || !space.bind(other.lat()).hasAnyAxis()) {
      return;
    }
    List<SourceVariable> series =
        stored.stream().filter(variable -> space.bind(variable).hasAnyAxis()).toList();
    List<SourceVariable> repeated =
        stored.stream().filter(variable -> !series.contains(variable)).toList();
    List<String> singleTimes =
        catalog.getTimes().stream()
            .filter(time -> time.getElementCount() == 1)
            .map(SourceVariable::path)
            .sorted()
            .toList();
    boolean hasSeparateTimes =
        !singleTimes.isEmpty()
            || catalog.getTimes().stream()
                .anyMatch(time -> OtherGeolocations.sharesQualifier(time, other, chosen));
    boolean describesTrack =
        series.stream()
            .allMatch(
                variable ->
                    isPlatformState(variable)
                        || OtherGeolocations.sharesQualifier(variable, other, chosen));
    boolean mayBeSamples =
        isSeriesInferred
            && (hasSeparateTimes || describesTrack)
            && catalog.getAll().contains(chosen.lat())
            && series.stream()
                .noneMatch(
                    variable ->
                        listsOnly(variable, chosen, other)
                            || findOwnDimensions(chosen, other).stream()
                                .anyMatch(variable.dimensions()::contains));
    if (repeated.isEmpty() || !(series.isEmpty() || mayBeSamples)) {
      return;
    }
    throw Failures.createInvalid(
        "the time is ambiguous: %s would be repeated at each time of %s; for one reading, give --variables with these and --time %s%s"
            .formatted(
                Failures.formatList(repeated),
                other.lat(),
                singleTimes.size() == 1 ? singleTimes.getFirst() : "with their single time",
                series.isEmpty()
                    ? ""
                    : "; for a series at %s, give --variables with %s"
                        .formatted(chosen.lat(), Failures.formatList(series))));
  }

  /** Returns whether the names rank {@code other} below the chosen pair. */
  private boolean isSecondary(Geolocation other) {
    return !other.hasPlainNames()
        && (chosen.hasPlainNames()
            || locatesNoReadings(other)
            || (isImage() && OtherGeolocations.hasDerivedName(other)));
  }

  private static boolean locatesNoReadings(Geolocation pair) {
    return pair.isPlatformPosition() || OtherGeolocations.hasMetadataName(pair);
  }

  private boolean isImage() {
    return chosen.getRank() > 1;
  }

  /** Returns whether the chosen pair has at most one dimension, which may span time steps. */
  private boolean isPossibleTrack() {
    return !isImage()
        && (chosen.hasSinglePosition()
            || chosen.isPlatformPosition()
            || chosen.getDimensions().stream().anyMatch(this::isTimeDimension));
  }

  private boolean isTimeDimension(Dimension dimension) {
    return dimension.name().matches("(?i)t|.*time.*")
        || catalog.getTimes().stream().anyMatch(time -> time.dimensions().contains(dimension));
  }

  private Set<SourceVariable> findMeasurements() {
    Set<SourceVariable> found = new LinkedHashSet<>(catalog.findAll(this::isMeasurement));
    Set<String> visitedListings = new HashSet<>();
    for (SourceVariable variable : catalog.getAll()) {
      if (visitedListings.add(variable.attributes().getText("coordinates"))) {
        found.removeIf(coordinate -> listsCoordinate(variable, coordinate));
      }
    }
    return found;
  }

  private boolean isMeasurement(SourceVariable variable) {
    return otherGeolocations.isMeasurement(variable)
        && !catalog.isTime(variable)
        && !ProjectedGrid.isCoordinateVariable(variable)
        && !(variable.dimensions().isEmpty()
            && (GRID_MAPPING_NAME.matcher(variable.getName()).matches()
                || new GridMapping(variable.path(), variable.attributes()).hasDefinition()));
  }

  /** A dimension of length 1 counts only for a single position that the variable does not list. */
  private boolean hasDimensionsOf(SourceVariable variable, Geolocation pair) {
    if (pair.hasSinglePosition()) {
      return listsCoordinate(variable, pair.lat())
          || pair.sharesDimension(variable)
          || pair.getDimensions().stream().allMatch(GeolocationFinder::isScalarDimension);
    }
    return (pair.equals(chosen) ? space : ReadingSpace.create(pair, catalog))
        .bind(variable)
        .hasAllHorizontalAxes();
  }

  private static boolean listsOnly(SourceVariable variable, Geolocation pair, Geolocation other) {
    return listsCoordinate(variable, pair.lat()) && !listsCoordinate(variable, other.lat());
  }

  /** Returns the dimensions of {@code pair} that {@code other} lacks. */
  private static Set<Dimension> findOwnDimensions(Geolocation pair, Geolocation other) {
    Set<Dimension> dimensions = pair.getDimensions();
    dimensions.removeAll(other.getDimensions());
    return dimensions;
  }

  private static double countElements(List<SourceVariable> variables) {
    return variables.stream().mapToDouble(SourceVariable::getElementCount).sum();
  }
}
