package io.kelvin.ingest.cf;

import static io.kelvin.ingest.cf.VariableCatalog.listsCoordinate;
import static io.kelvin.ingest.cf.VariableCatalog.splitWords;

import io.kelvin.ingest.source.Dimension;
import io.kelvin.ingest.source.SourceVariable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The coordinate pairs that locate other readings than the chosen pair, and the variables that
 * belong to them. Dimensions alone do not decide this: two beams can have equal lengths.
 */
final class OtherGeolocations {
  private static final String NON_POSITION_WORDS =
      "err.*|unc(?!orr).*|std.*|sigma|precision|min|max|offset|(sub)?(sun|solar)|moon|lunar";

  /** The qualifiers of a pair that describes the chosen readings, instead of locating others. */
  private static final Pattern ANNOTATION_QUALIFIER =
      Pattern.compile(NON_POSITION_WORDS + "|(un)?corr.*|parallax|pc|raw|orig.*|mean|centroid");

  private static final Pattern CORRECTION_QUALIFIER = Pattern.compile("corr.*|parallax|pc");

  private static final Pattern UNCORRECTED_QUALIFIER = Pattern.compile("raw|orig.*|uncorr.*");

  /** The qualifiers of an uncertainty, an extent, a whole scene or a celestial body. */
  private static final Pattern METADATA_QUALIFIER =
      Pattern.compile(NON_POSITION_WORDS + "|view|scene|origin|extent");

  /** The qualifiers of a point on the chosen readings' line of sight, such as cloud_latitude. */
  private static final Pattern LINE_OF_SIGHT_QUALIFIER =
      Pattern.compile("cloud|surface|terrain|glint");

  /** Quantities whose last digit is part of their name, and therefore no qualifier. */
  private static final Pattern NUMBERED_QUANTITY =
      Pattern.compile("x?(no2|so2|co2|o2|o3|ch4|nh3|hno3)|sigma0");

  /** A word such as lat2 or lonpm. Group 1 is its qualifier. */
  private static final Pattern SUFFIXED_COORDINATE =
      Pattern.compile("(?>latitude|lat|longitude|long|lon)(\\d.*|\\p{L}.+)");

  private final VariableCatalog catalog;
  private final List<Geolocation> pairs;
  private final Geolocation chosen;
  private final ReadingSpace space;

  /**
   * False if flags chose a pair that no variable lists, and so override what the variables list.
   */
  private final boolean followsListing;

  private final List<Geolocation> others;

  OtherGeolocations(
      VariableCatalog catalog,
      Geolocation chosen,
      List<Geolocation> pairs,
      boolean hasCoordinateFlag) {
    this.catalog = catalog;
    this.pairs = pairs;
    this.chosen = chosen;
    followsListing = !hasCoordinateFlag || catalog.isListedAsCoordinate(chosen.lat());
    space = ReadingSpace.create(chosen, catalog);

    others = pairs.stream().filter(pair -> locatesOtherReadings(pair, catalog)).toList();
  }

  List<Geolocation> getAll() {
    return others;
  }

  /** Returns all pairs of two variables that the chosen pair does not use. */
  List<Geolocation> findDisjointPairs() {
    return pairs.stream()
        .filter(
            pair ->
                !pair.lat().equals(pair.lon())
                    && !pair.lat().equals(chosen.lat())
                    && !pair.lon().equals(chosen.lon()))
        .toList();
  }

  boolean isOwnedBy(SourceVariable variable, Geolocation other) {
    return others.contains(other) && belongsTo(variable, other);
  }

  /** Returns the pair that {@code variable} belongs to, if that is not the chosen one. */
  Optional<Geolocation> findOwner(SourceVariable variable) {
    return others.stream()
        .filter(other -> belongsTo(variable, other))
        .max(Comparator.comparingInt(other -> variable.countSharedGroups(other.lat())));
  }

  /**
   * Returns the measurements that may be the chosen scalar's series, or a record's finer samples.
   */
  List<SourceVariable> findAmbiguousSeries() {
    return catalog.findAll(
        variable ->
            isMeasurement(variable)
                && findOwner(variable)
                    .filter(
                        owner ->
                            spansBothPairs(variable, owner)
                                && hasTimePerPosition(owner)
                                && !ownsGroup(owner)
                                && isRecordOfSamples(owner))
                    .isPresent());
  }

  /** Returns the measurements that fit the chosen pair, but belong to another of its shape. */
  List<SourceVariable> findSameShapeMeasurements() {
    return catalog.findAll(
        variable ->
            isMeasurement(variable)
                && space.bind(variable).hasAllAxes()
                && findOwner(variable)
                    .filter(owner -> hasSameShape(owner) && !owner.hasSameNames(chosen))
                    .isPresent());
  }

  /**
   * Returns the owner of {@code variable} if only a similar name or a nearer group indicates it,
   * while the chosen pair has the same shape and is in the variable's group or above it.
   */
  Optional<Geolocation> findUnstatedOwner(SourceVariable variable) {
    if (!variable.getGroupPath().startsWith(chosen.lat().getGroupPath())
        || !space.bind(variable).hasAllAxes()) {
      return Optional.empty();
    }
    return findOwner(variable)
        .filter(
            owner ->
                hasSameShape(owner)
                    && !listsCoordinate(variable, owner.lat())
                    && !owner.hasPlainNames()
                    && !isNamedAfterGroup(owner));
  }

  /** Returns whether the name of {@code pair} has a word such as error, corrected or max. */
  static boolean hasAnnotationName(Geolocation pair) {
    return splitCoordinateName(pair.lat()).stream()
        .anyMatch(ANNOTATION_QUALIFIER.asMatchPredicate());
  }

  /** Returns whether {@code pair} is named as one that locates no readings, such as lat_min. */
  static boolean hasMetadataName(Geolocation pair) {
    return splitCoordinateName(pair.lat()).stream().anyMatch(METADATA_QUALIFIER.asMatchPredicate());
  }

  /** Returns whether {@code pair} is named as one that is computed from the readings' positions. */
  static boolean hasDerivedName(Geolocation pair) {
    return hasAnnotationName(pair)
        || splitCoordinateName(pair.lat()).stream()
            .anyMatch(LINE_OF_SIGHT_QUALIFIER.asMatchPredicate());
  }

  /**
   * Returns whether one pair is named as a correction of the other. So storm_lat_corrected is a
   * variant of storm_lat, but not of lat.
   */
  static boolean areVariants(Geolocation first, Geolocation second) {
    List<String> qualifiers = getQualifiers(first, second);
    qualifiers.addAll(getQualifiers(second, first));
    return qualifiers.stream().anyMatch(CORRECTION_QUALIFIER.asMatchPredicate())
        && qualifiers.stream()
            .allMatch(
                CORRECTION_QUALIFIER
                    .asMatchPredicate()
                    .or(LINE_OF_SIGHT_QUALIFIER.asMatchPredicate())
                    .or(UNCORRECTED_QUALIFIER.asMatchPredicate()));
  }

  /** For example, flash_energy shares a word with flash_lat that center_lat lacks. */
  static boolean sharesQualifier(SourceVariable variable, Geolocation pair, Geolocation other) {
    return !Collections.disjoint(getQualifiers(pair, other), splitWords(variable.getName()));
  }

  /**
   * Returns whether the variables that list {@code other} belong to it. Flags replace a listed pair
   * with an unlisted one, unless that has measurements of its own and the listed one is unrelated.
   */
  private boolean followsListingOf(Geolocation other) {
    return followsListing
        || (!other.hasPlainNames()
            && !areVariants(chosen, other)
            && hasMeasurement(
                chosen,
                variable ->
                    !listsCoordinate(variable, other.lat())
                        && !ProjectedGrid.isCoordinateVariable(variable)
                        && !catalog.isListedAsCoordinate(variable)));
  }

  /** A pair such as the satellite's own position is only a variable of the chosen readings. */
  private boolean locatesOtherReadings(Geolocation other, VariableCatalog catalog) {
    if (other.lat().equals(chosen.lat()) || (other.isScalar() && !chosen.isScalar())) {
      return false;
    }
    return ownsGroup(other)
        || isListedSingleReading(other)
        || (hasExtraDimensions(other) && !isTrack(other, catalog))
        || (hasSameShape(other)
            && ((catalog.isListedAsCoordinate(other.lat()) && followsListingOf(other))
                || hasDistinctQualifiers(other)));
  }

  private boolean belongsTo(SourceVariable variable, Geolocation other) {
    boolean listsChosen = listsCoordinate(variable, chosen.lat());
    boolean listsOther = listsCoordinate(variable, other.lat());
    if (listsChosen && !listsOther) {
      return false;
    }
    int groupAdvantage =
        variable.countSharedGroups(other.lat()) - variable.countSharedGroups(chosen.lat());
    boolean isBesideOther =
        variable.getGroupPath().equals(other.lat().getGroupPath())
            && !variable.getGroupPath().equals(chosen.lat().getGroupPath());
    if (ownsGroup(other) && (groupAdvantage > 0 || isBesideOther)) {
      return true;
    } else if ((catalog.isTime(variable) || spansBothPairs(variable, other))
        && sharesTimeAxis(other)) {
      return false;
    } else if (other.hasSinglePosition()
        && other.getRank() == 1
        && chosen.getRank() > 1
        && spansBothPairs(variable, other)) {
      // An image of one step keeps its positions, even if no variable gives the time of that step.
      return false;
    } else if (other.getDimensions().isEmpty()
        && (chosen.isAxisOf(variable) || (catalog.isTime(variable) && !hasOwnTime(other)))) {
      // xarray lists a scalar position on every variable, and omits coordinate variables.
      return false;
    } else if (listsChosen) {
      // xarray lists the position of a single record on each of its finer samples too.
      return space.dimensions().isEmpty()
          && !space.bind(other.lat()).getExtraDimensions().isEmpty()
          && variable.dimensions().containsAll(other.lat().dimensions());
    } else if (other.lat().dimensions().isEmpty() && hasExtraDimensions(other)) {
      return listsOther;
    } else if (hasExtraDimensions(other)) {
      return groupAdvantage >= 0 && variable.dimensions().containsAll(other.lat().dimensions());
    }
    if (listsOther && isListedSingleReading(other)) {
      return !catalog.isTime(variable);
    }
    return hasSameShape(other)
        && (listsOther
            ? followsListingOf(other)
            : groupAdvantage >= 0 && isNamedAfter(variable, other));
  }

  /**
   * Returns whether the chosen positions have a series along the time axis of {@code other}, as
   * bt(time, site) is beside sat_lat(time). That axis then gives the time of both pairs.
   */
  private boolean sharesTimeAxis(Geolocation other) {
    return (chosen.isScalar() || !chosen.getDimensions().isEmpty())
        && !chosen.sharesDimension(other.lat())
        && hasTimePerPosition(other)
        && !isRecordOfSamples(other)
        && !ownsGroup(other)
        && (other.lat().getElementCount() == 1 || !hasOwnTime(other))
        && catalog.getAll().stream()
            .anyMatch(variable -> isMeasurement(variable) && spansBothPairs(variable, other));
  }

  /** Returns whether {@code other} has one named dimension, which a time of any name has too. */
  private boolean hasTimePerPosition(Geolocation other) {
    List<Dimension> dimensions = other.lat().dimensions();
    return dimensions.size() == 1
        && dimensions.equals(other.lon().dimensions())
        && catalog.getTimes().stream()
            .anyMatch(time -> other.sharesDimension(time) && time.dimensions().equals(dimensions));
  }

  /**
   * Returns whether the chosen scalar has a measurement and a variable named time, and no
   * measurement along {@code other} lists only that scalar, as with one record beside its finer
   * samples.
   */
  private boolean isRecordOfSamples(Geolocation other) {
    return chosen.isScalar()
        && !other.isPlatformPosition()
        && hasMeasurement(chosen, variable -> !other.sharesDimension(variable))
        && catalog
            .findSibling(chosen.lat(), "time")
            .filter(time -> time.dimensions().equals(chosen.lat().dimensions()))
            .isPresent()
        && catalog.getAll().stream()
            .noneMatch(
                variable ->
                    isMeasurement(variable)
                        && other.sharesDimension(variable)
                        && listsCoordinate(variable, chosen.lat())
                        && !listsCoordinate(variable, other.lat()));
  }

  /** Returns whether the chosen pair has a time that lacks the dimension of {@code other}. */
  private boolean hasOwnTime(Geolocation other) {
    return catalog.getTimes().stream()
        .anyMatch(time -> chosen.sharesDimension(time) && !other.sharesDimension(time));
  }

  /** Is false for a variable that lists {@code other} in place of the chosen pair. */
  private boolean spansBothPairs(SourceVariable variable, Geolocation other) {
    return variable.dimensions().containsAll(other.lat().dimensions())
        && (listsCoordinate(variable, chosen.lat())
            || chosen.isAxisOf(variable)
            || listsProjectionCoordinates(variable)
            || !listsCoordinate(variable, other.lat()))
        && variable.dimensions().containsAll(chosen.lat().dimensions())
        && variable.dimensions().containsAll(chosen.lon().dimensions());
  }

  /** A variable cannot list a computed pair, so it lists the x and y that define it. */
  private boolean listsProjectionCoordinates(SourceVariable variable) {
    return !catalog.getAll().contains(chosen.lat())
        && PixelSelection.find(catalog)
            .filter(
                pixels ->
                    listsCoordinate(variable, pixels.x()) || listsCoordinate(variable, pixels.y()))
            .isPresent();
  }

  boolean isMeasurement(SourceVariable variable) {
    return !catalog.isBounds(variable)
        && !TimeNames.isLikelyTime(variable)
        && pairs.stream()
            .noneMatch(pair -> pair.lat().equals(variable) || pair.lon().equals(variable));
  }

  /** Returns whether {@code other} locates the variables in and below its group. */
  private boolean ownsGroup(Geolocation other) {
    String group = other.lat().getGroupPath();
    String chosenGroup = chosen.lat().getGroupPath();
    boolean isNested = group.startsWith(chosenGroup) || chosenGroup.startsWith(group);
    return !group.equals(chosenGroup)
        && (other.hasPlainNames()
            || other.hasSameNames(chosen)
            || (hasSameShape(other)
                && ((!isNested && (!chosen.hasPlainNames() || isNamedAfterGroup(other)))
                    || areSeparateSwaths(other))));
  }

  /** Returns whether {@code other} and the chosen pair each are the nearer one to a measurement. */
  private boolean areSeparateSwaths(Geolocation other) {
    return !isAnnotation(other)
        && (isNamedAfterGroup(other)
            || getQualifiers(other, chosen).stream()
                .noneMatch(LINE_OF_SIGHT_QUALIFIER.asMatchPredicate()))
        && hasMeasurement(chosen, variable -> isNearer(variable, chosen, other))
        && hasMeasurement(other, variable -> isNearer(variable, other, chosen));
  }

  /** A pair in a parent group is nearer than one in a sibling group, as in CF's search. */
  private static boolean isNearer(SourceVariable variable, Geolocation pair, Geolocation other) {
    int groupAdvantage =
        variable.countSharedGroups(pair.lat()) - variable.countSharedGroups(other.lat());
    return groupAdvantage > 0
        || (groupAdvantage == 0 && variable.getGroupPath().startsWith(pair.lat().getGroupPath()));
  }

  private boolean isAnnotation(Geolocation other) {
    return other.isPlatformPosition()
        || getQualifiers(other, chosen).stream().anyMatch(ANNOTATION_QUALIFIER.asMatchPredicate());
  }

  /** Returns whether a variable with the dimensions of {@code pair} meets {@code condition}. */
  private boolean hasMeasurement(Geolocation pair, Predicate<SourceVariable> condition) {
    return catalog.getAll().stream()
        .anyMatch(
            variable ->
                variable.dimensions().containsAll(pair.lat().dimensions())
                    && variable.dimensions().containsAll(pair.lon().dimensions())
                    && condition.test(variable)
                    && isMeasurement(variable)
                    && (pair.equals(chosen) || !listsCoordinate(variable, chosen.lat())));
  }

  /** For example, /PM/latitude_pm. */
  private boolean isNamedAfterGroup(Geolocation other) {
    return !other.isPlatformPosition()
        && !Collections.disjoint(
            getQualifiers(other, chosen), splitWords(other.lat().getGroupPath()));
  }

  private boolean hasExtraDimensions(Geolocation other) {
    boolean isOtherList =
        !other.isScalar()
            && other.lat().getElementCount() == 1
            && !chosen.sharesDimension(other.lat());
    return isOtherList || !space.bind(other.lat()).getExtraDimensions().isEmpty();
  }

  /**
   * Returns whether {@code other} has one position for each image of a series, as a satellite has.
   */
  private boolean isTrack(Geolocation other, VariableCatalog catalog) {
    ReadingSpace series = space.extendByTime(other.lat());
    boolean isImage = space.dimensions().size() > 1;
    // An image of one row or pixel has dimensions of length 1, which are no part of the space.
    List<Dimension> imageDimensions = chosen.lat().dimensions();
    return (isImage || imageDimensions.size() > 1 || isPixelSelection(other))
        && (series.timeRank() == 1 || (other.lat().getElementCount() == 1 && sharesTimeAxis(other)))
        && other.lat().dimensions().equals(other.lon().dimensions())
        && !space.bind(other.lat()).hasAnyAxis()
        && catalog.getAll().stream()
            .anyMatch(
                variable ->
                    series.bind(variable).hasAllAxes()
                        && (isImage || variable.dimensions().containsAll(imageDimensions)));
  }

  /** Returns whether the readings are selected pixels, which {@code other} does not locate. */
  private boolean isPixelSelection(Geolocation other) {
    return PixelSelection.find(catalog)
        .filter(pixels -> !pixels.isLocatedBy(other, catalog))
        .isPresent();
  }

  /** For example, storm_lat(t=1) beside lat(t=1), which keeps its variables as in longer files. */
  private boolean isListedSingleReading(Geolocation other) {
    return other.isScalar()
        && other.getDimensions().equals(chosen.getDimensions())
        && !other.getDimensions().stream().allMatch(GeolocationFinder::isScalarDimension)
        && catalog.isListedAsCoordinate(other.lat())
        && followsListingOf(other);
  }

  private boolean hasSameShape(Geolocation other) {
    return !other.isScalar()
        && !hasExtraDimensions(other)
        && other.lat().getElementCount() == chosen.lat().getElementCount();
  }

  /** For example, sigma0_aft is named after lat_aft if lat_fore is chosen. */
  private boolean isNamedAfter(SourceVariable variable, Geolocation other) {
    return hasDistinctQualifiers(other)
        && hasAllQualifiers(variable, other)
        && getQualifiers(chosen, other).stream()
            .noneMatch(qualifier -> hasQualifier(variable, qualifier, chosen));
  }

  private boolean hasAllQualifiers(SourceVariable variable, Geolocation other) {
    return getQualifiers(other, chosen).stream()
        .allMatch(qualifier -> hasQualifier(variable, qualifier, other));
  }

  /**
   * A qualifier that {@code pair} appends without a separator may end any word, as in sm2_error. A
   * separate number may end the name.
   */
  private static boolean hasQualifier(SourceVariable variable, String qualifier, Geolocation pair) {
    List<String> words = splitWords(variable.getName());
    Predicate<String> hasSuffix =
        word ->
            word.endsWith(qualifier)
                && !NUMBERED_QUANTITY.matcher(word).matches()
                && Character.isLetter(word.charAt(word.length() - qualifier.length() - 1));
    if (words.contains(qualifier)) {
      return true;
    } else if (!splitWords(pair.lat().getName()).contains(qualifier)) {
      return words.stream().anyMatch(hasSuffix);
    }
    return qualifier.matches("\\d+") && !words.isEmpty() && hasSuffix.test(words.getLast());
  }

  /** Beside a pair without a qualifier, latitude_pm needs a measurement such as sm_pm. */
  private boolean hasDistinctQualifiers(Geolocation other) {
    List<String> qualifiers = getQualifiers(other, chosen);
    return !qualifiers.isEmpty()
        && (!getQualifiers(chosen, other).isEmpty()
            || (!isAnnotation(other)
                && hasMeasurement(other, variable -> hasAllQualifiers(variable, other))));
  }

  /** Returns the words in both names of {@code pair} that the latitude of {@code other} lacks. */
  private static List<String> getQualifiers(Geolocation pair, Geolocation other) {
    List<String> words = splitCoordinateName(pair.lat());
    words.retainAll(splitCoordinateName(pair.lon()));
    words.removeAll(splitCoordinateName(other.lat()));
    return words;
  }

  /** Returns the words of the name, with 2 in place of lat2. */
  private static List<String> splitCoordinateName(SourceVariable coordinate) {
    List<String> words = new ArrayList<>();
    for (String word : splitWords(coordinate.getName())) {
      Matcher matcher = SUFFIXED_COORDINATE.matcher(word);
      words.add(matcher.matches() ? matcher.group(1) : word);
    }
    return words;
  }
}
