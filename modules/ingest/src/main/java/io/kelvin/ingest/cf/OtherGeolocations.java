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
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The coordinate pairs that locate other readings than the chosen pair, and the variables that
 * belong to them. Dimensions alone do not decide this: two beams can have equal lengths.
 */
final class OtherGeolocations {
  /** The qualifiers of a pair that describes the chosen readings, instead of locating others. */
  private static final Pattern ANNOTATION_QUALIFIER =
      Pattern.compile(
          "err.*|unc.*|std.*|sigma|precision|corr.*|parallax|pc|raw|orig.*|min|max|mean|centroid|offset|(sub)?(sun|solar)|moon|lunar");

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

  /** Returns the pair that {@code variable} belongs to, if that is not the chosen one. */
  Optional<Geolocation> findOwner(SourceVariable variable) {
    return others.stream()
        .filter(other -> belongsTo(variable, other))
        .max(Comparator.comparingInt(other -> variable.countSharedGroups(other.lat())));
  }

  /** A pair such as the satellite's own position is only a variable of the chosen readings. */
  private boolean locatesOtherReadings(Geolocation other, VariableCatalog catalog) {
    if (other.lat().equals(chosen.lat()) || (other.isScalar() && !chosen.isScalar())) {
      return false;
    }
    return ownsGroup(other)
        || (hasExtraDimensions(other) && !isTrack(other, catalog))
        || (hasSameShape(other)
            && ((followsListing && catalog.isListedAsCoordinate(other.lat()))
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
    } else if (listsChosen) {
      return false;
    } else if (hasExtraDimensions(other)) {
      return groupAdvantage >= 0 && variable.dimensions().containsAll(other.lat().dimensions());
    }
    return hasSameShape(other)
        && (listsOther ? followsListing : groupAdvantage >= 0 && isNamedAfter(variable, other));
  }

  /** Returns whether {@code other} locates the variables in and below its group. */
  private boolean ownsGroup(Geolocation other) {
    String group = other.lat().getGroupPath();
    String chosenGroup = chosen.lat().getGroupPath();
    boolean isNested = group.startsWith(chosenGroup) || chosenGroup.startsWith(group);
    return !group.equals(chosenGroup)
        && (other.hasPlainNames()
            || other.hasSameNames(chosen)
            || (!isNested
                && (!chosen.hasPlainNames() || isNamedAfterGroup(other) || areSeparateSwaths(other))
                && hasSameShape(other))
            || (group.startsWith(chosenGroup)
                && isNamedAfterGroup(other)
                && hasSameShape(other)
                && areSeparateSwaths(other)));
  }

  /** Returns whether the groups of {@code other} and of the chosen pair both have measurements. */
  private boolean areSeparateSwaths(Geolocation other) {
    return !isAnnotation(other)
        && Stream.of(chosen, other)
            .allMatch(
                pair ->
                    hasMeasurement(
                        pair,
                        variable -> variable.getGroupPath().equals(pair.lat().getGroupPath())));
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
                    && !catalog.isBounds(variable)
                    && !TimeNames.isLikelyTime(variable)
                    && (pair.equals(chosen) || !listsCoordinate(variable, chosen.lat()))
                    && pairs.stream()
                        .noneMatch(
                            any -> any.lat().equals(variable) || any.lon().equals(variable)));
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
    return (isImage || imageDimensions.size() > 1)
        && series.timeRank() == 1
        && other.lat().dimensions().equals(other.lon().dimensions())
        && !space.bind(other.lat()).hasAnyAxis()
        && catalog.getAll().stream()
            .anyMatch(
                variable ->
                    series.bind(variable).hasAllAxes()
                        && (isImage || variable.dimensions().containsAll(imageDimensions)));
  }

  private boolean hasSameShape(Geolocation other) {
    return !other.isScalar()
        && !hasExtraDimensions(other)
        && other.lat().getElementCount() == chosen.lat().getElementCount();
  }

  /** For example, sigma0_aft is named after lat_aft if lat_fore is chosen. */
  private boolean isNamedAfter(SourceVariable variable, Geolocation other) {
    List<String> words = splitWords(variable.getName());
    return hasDistinctQualifiers(other)
        && words.containsAll(getQualifiers(other, chosen))
        && Collections.disjoint(words, getQualifiers(chosen, other));
  }

  /** Beside a pair without a qualifier, latitude_pm needs a measurement such as sm_pm. */
  private boolean hasDistinctQualifiers(Geolocation other) {
    List<String> qualifiers = getQualifiers(other, chosen);
    return !qualifiers.isEmpty()
        && (!getQualifiers(chosen, other).isEmpty()
            || (!isAnnotation(other)
                && hasMeasurement(
                    other, variable -> splitWords(variable.getName()).containsAll(qualifiers))));
  }

  /** Returns the words in both names of {@code pair} that the latitude of {@code other} lacks. */
  private static List<String> getQualifiers(Geolocation pair, Geolocation other) {
    List<String> words = new ArrayList<>(splitWords(pair.lat().getName()));
    words.retainAll(splitWords(pair.lon().getName()));
    words.removeAll(splitWords(other.lat().getName()));
    return words;
  }
}
