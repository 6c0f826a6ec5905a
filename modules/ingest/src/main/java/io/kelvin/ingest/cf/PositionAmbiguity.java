package io.kelvin.ingest.cf;

import static io.kelvin.ingest.cf.VariableCatalog.listsCoordinate;
import static io.kelvin.ingest.cf.VariableCatalog.prefer;

import io.kelvin.core.KelvinException;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.SourceVariable;
import java.util.List;
import java.util.Optional;

/**
 * Checks the pair that the preferences of {@link GeolocationFinder} give. It is refused if another
 * pair fits one of the measurements too, and the file does not state which applies.
 */
final class PositionAmbiguity {
  private final VariableCatalog catalog;
  private final Geolocation preferred;
  private final List<Geolocation> pairs;
  private final List<SourceVariable> measurements;
  private final ReadingSpace space;
  private final OtherGeolocations otherGeolocations;

  PositionAmbiguity(
      VariableCatalog catalog,
      Geolocation preferred,
      List<Geolocation> pairs,
      List<SourceVariable> measurements) {
    this.catalog = catalog;
    this.preferred = preferred;
    this.pairs = pairs;
    this.measurements = measurements;
    space = ReadingSpace.create(preferred, catalog);
    otherGeolocations = new OtherGeolocations(catalog, preferred, pairs, false);
  }

  /**
   * Returns the preferred pair, or the single position that the measurements state in place of a
   * platform's track. Throws if the position of a measurement is ambiguous.
   */
  Geolocation resolvePair() {
    pairs.stream().filter(Geolocation::hasPlainNames).forEach(this::checkOwnersAreStated);
    List<Geolocation> alternatives =
        prefer(
            pairs.stream().filter(pair -> !findAmbiguousMeasurements(pair).isEmpty()).toList(),
            pair -> !hasAuxiliaryName(pair));
    if (alternatives.isEmpty()) {
      return preferred;
    }
    Geolocation first = alternatives.getFirst();
    List<SourceVariable> ambiguous = findAmbiguousMeasurements(first);
    List<Geolocation> stated =
        prefer(alternatives, Geolocation::hasPlainNames).stream()
            .filter(pair -> measurements.stream().anyMatch(variable -> statesPair(variable, pair)))
            .toList();
    if (stated.size() == 1
        && !hasAuxiliaryName(stated.getFirst())
        && preferred.isPlatformPosition()
        && measurements.stream()
            .noneMatch(variable -> listsCoordinate(variable, preferred.lat()))) {
      return stated.getFirst();
    }
    throw createFailure(ambiguous, alternatives, preferred);
  }

  static KelvinException createFailure(
      List<SourceVariable> ambiguous, List<Geolocation> alternatives, Geolocation preferred) {
    return Failures.createInvalid(
        "the coordinates are ambiguous: the file does not state which pair locates %s; give one of: %s, %s"
            .formatted(
                Failures.formatList(ambiguous), Failures.formatList(alternatives), preferred));
  }

  /** Throws if only a name or a group assigns a measurement to another pair than {@code plain}. */
  private void checkOwnersAreStated(Geolocation plain) {
    OtherGeolocations others = new OtherGeolocations(catalog, plain, pairs, false);
    for (SourceVariable variable : measurements) {
      Optional<Geolocation> owner = others.findUnstatedOwner(variable);
      if (owner.isPresent() && (plain.equals(preferred) || owner.get().equals(preferred))) {
        List<SourceVariable> ambiguous =
            measurements.stream()
                .filter(other -> others.findUnstatedOwner(other).equals(owner))
                .toList();
        throw createOwnerFailure(ambiguous, plain, owner.get());
      }
    }
  }

  static KelvinException createOwnerFailure(
      List<SourceVariable> ambiguous, Geolocation first, Geolocation second) {
    return Failures.createInvalid(
        "the coordinates are ambiguous: the file does not state which pair locates %s; give %s or %s, and --variables with the variables at that pair"
            .formatted(Failures.formatList(ambiguous), first, second));
  }

  /**
   * Returns the measurements that get the preferred pair although {@code other} may locate them.
   */
  private List<SourceVariable> findAmbiguousMeasurements(Geolocation other) {
    boolean hasSameDimensions =
        !preferred.getDimensions().isEmpty()
            && other.getDimensions().equals(preferred.getDimensions());
    if (other.lat().equals(preferred.lat())
        || !(other.hasSinglePosition() || hasSameDimensions)
        || other.lat().equals(other.lon())
        || other.isPlatformPosition()) {
      return List.of();
    }
    // Beside variables along the preferred pair, a scalar that states no position is metadata.
    return prefer(
            measurements, variable -> isAlongPreferred(variable) || statesPair(variable, other))
        .stream()
        .filter(variable -> !hasAuxiliaryName(other) || listsPairBesideTrack(variable, other))
        .filter(variable -> otherGeolocations.findOwner(variable).isEmpty())
        .filter(
            variable ->
                hasSameDimensions
                    ? fitsPlainPair(variable, other)
                    : fitsSinglePosition(variable, other))
        .toList();
  }

  /** A name such as center_lat may denote either metadata or the position of a selected pixel. */
  static boolean hasAuxiliaryName(Geolocation pair) {
    return pair.isScenePosition() || OtherGeolocations.hasAnnotationName(pair);
  }

  /**
   * Returns whether {@code variable} lists {@code other}, and the preferred pair may be a track.
   */
  private boolean listsPairBesideTrack(SourceVariable variable, Geolocation other) {
    return !preferred.hasPlainNames()
        && isAlongPreferred(variable)
        && listsCoordinate(variable, other.lat())
        && (preferred.isPlatformPosition() || !listsCoordinate(variable, preferred.lat()));
  }

  /** A pair that other variables list does not displace the plain one, unless it corrects it. */
  private boolean fitsPlainPair(SourceVariable variable, Geolocation other) {
    return other.hasPlainNames()
        && !preferred.hasPlainNames()
        && !OtherGeolocations.areVariants(preferred, other)
        && isInScope(variable, other, preferred)
        && variable.dimensions().containsAll(other.getDimensions())
        && !preferred.isAxisOf(variable)
        && !listsCoordinate(variable, preferred.lat());
  }

  private boolean fitsSinglePosition(SourceVariable variable, Geolocation other) {
    boolean isOnImage =
        preferred.getDimensions().size() > 1
            && variable.dimensions().containsAll(preferred.getDimensions());
    boolean listsPreferred = listsCoordinate(variable, preferred.lat());
    if (isOnImage || preferred.isAxisOf(variable)) {
      return false;
    } else if (space.dimensions().size() > 1) {
      return !preferred.hasPlainNames()
          && !listsPreferred
          && isAlongPreferred(variable)
          && !space.bind(variable).hasAllAxes()
          && (listsCoordinate(variable, other.lat()) || other.isAxisOf(variable));
    } else if (statesPair(variable, other) != listsPreferred) {
      return !listsPreferred && !isMetadataOfPlainPair(variable);
    }
    // The variable states both pairs or neither. Plain names then denote the readings' position.
    return other.isScalar()
        && (other.hasPlainNames() || !preferred.hasPlainNames())
        && isInScope(variable, other, preferred);
  }

  /** Returns whether {@code variable} only accompanies the readings of a preferred plain pair. */
  private boolean isMetadataOfPlainPair(SourceVariable variable) {
    if (!preferred.hasPlainNames() || isAlongPreferred(variable)) {
      return false;
    }
    return !preferred.hasSinglePosition()
        || (variable.getElementCount() == 1
            && measurements.stream().anyMatch(measurement -> statesPair(measurement, preferred)));
  }

  /**
   * Returns whether {@code variable} lists {@code pair}, or has a dimension of it if it is plain.
   * The dimension of another pair may be a time step, as in storm_lat(time=1).
   */
  private static boolean statesPair(SourceVariable variable, Geolocation pair) {
    return listsCoordinate(variable, pair.lat())
        || (pair.hasPlainNames() && pair.sharesDimension(variable));
  }

  private boolean isAlongPreferred(SourceVariable variable) {
    return preferred.sharesDimension(variable) || space.bind(variable).hasAnyAxis();
  }

  /** Returns false if the group hierarchy assigns {@code variable} to the preferred pair. */
  static boolean isInScope(SourceVariable variable, Geolocation other, Geolocation preferred) {
    String group = other.lat().getGroupPath();
    return group.equals(preferred.lat().getGroupPath())
        || (!preferred.hasPlainNames()
            && variable.getGroupPath().startsWith(group)
            && variable.countSharedGroups(other.lat())
                >= variable.countSharedGroups(preferred.lat()));
  }
}
