package io.kelvin.ingest.cf;

import static io.kelvin.ingest.cf.VariableCatalog.listsCoordinate;

import io.kelvin.ingest.source.SourceVariable;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the variables that belong to another pair than the chosen one. Dimensions alone do not
 * decide this: two beams can have equal lengths.
 */
final class VariableOwners {
  private final ReadingSpace space;
  private final Geolocation chosen;
  private final List<Geolocation> others;
  private final List<Geolocation> tracks;

  /** A track's variables are ordinary ones of an image, or of the pixels selected from one. */
  private final boolean isImage;

  private final List<SourceVariable> measurements;

  /** False if no variable lists the chosen pair, which thus replaces one that they list. */
  private final boolean followsListing;

  VariableOwners(CfFile file, ReadingSpace space) {
    this.space = space;
    chosen = space.geolocation();
    isImage = chosen.getRank() > 1 || PixelSelection.find(file.getCatalog()).isPresent();
    followsListing = file.getCatalog().isListedAsCoordinate(chosen.lat());
    PositionVariables positions = new PositionVariables(file);
    others =
        positions.findAll().stream()
            .filter(other -> positions.isDeclared(other) || hasSeparateWord(other))
            .filter(other -> !other.lat().equals(chosen.lat()))
            .filter(other -> !other.isScalar() || chosen.hasSinglePosition())
            .toList();
    measurements = others.isEmpty() ? List.of() : file.findMeasurements();
    tracks =
        others.stream()
            .filter(other -> other.getRank() == 1 && !chosen.sharesDimension(other.lat()))
            .filter(other -> measurements.stream().anyMatch(variable -> spansBoth(variable, other)))
            .toList();
  }

  /** A name such as FoV75CornerLatitude is too weak to take variables from the chosen pair. */
  private static boolean hasSeparateWord(Geolocation pair) {
    return Stream.of(pair.lat().getName().split("[^\\p{L}]+")).anyMatch(Words.LATITUDE::contains);
  }

  /** Returns the pairs on a dimension that measurements have beside those of the chosen pair. */
  List<Geolocation> getTracks() {
    return tracks;
  }

  private boolean spansBoth(SourceVariable variable, Geolocation other) {
    return !space.bind(other.lat()).hasAnyAxis()
        && variable.dimensions().containsAll(other.getDimensions())
        && (chosen.isScalar() || variable.dimensions().containsAll(chosen.getDimensions()));
  }

  /** Returns the pair that {@code variable} belongs to, if that is not the chosen one. */
  Optional<Geolocation> findOwner(SourceVariable variable) {
    return others.stream()
        .filter(other -> belongsTo(variable, other))
        .max(Comparator.comparingInt(other -> variable.countSharedGroups(other.lat())));
  }

  /** Also returns a track whose positions would become components at a single position. */
  Optional<Geolocation> findOwner(Binding binding) {
    return findOwner(binding.variable())
        .or(
            () ->
                tracks.stream()
                    .filter(
                        track -> chosen.isScalar() && !listsOnlyChosen(binding.variable(), track))
                    .filter(
                        track -> binding.getExtraDimensions().containsAll(track.getDimensions()))
                    .findFirst());
  }

  private boolean listsOnlyChosen(SourceVariable variable, Geolocation other) {
    return listsCoordinate(variable, chosen.lat()) && !listsCoordinate(variable, other.lat());
  }

  private boolean belongsTo(SourceVariable variable, Geolocation other) {
    if (listsOnlyChosen(variable, other)) {
      return false;
    }
    boolean hasOtherDimensions =
        !space.bind(other.lat()).getExtraDimensions().isEmpty()
            || (other.hasSinglePosition()
                && !other.isScalar()
                && !chosen.sharesDimension(other.lat()));
    boolean hasSameShape =
        !hasOtherDimensions
            && other.lat().getElementCount() == chosen.lat().getElementCount()
            && (!other.isScalar()
                || (other.getRank() > 0 && other.getDimensions().equals(chosen.getDimensions())));
    boolean listsOnlyOther =
        listsCoordinate(variable, other.lat())
            && !listsCoordinate(variable, chosen.lat())
            && !chosen.isAxisOf(variable);
    if (other.isNearer(variable, chosen)
        && (other.hasPlainNames()
            || other.hasSameNames(chosen)
            || (hasSameShape
                && !other.isExempt()
                && measurements.stream().anyMatch(one -> other.isNearer(one, chosen))))) {
      return true;
    } else if (tracks.contains(other)) {
      return !isImage
          && !TimeVariables.isTime(variable)
          && other.sharesDimension(variable)
          && (listsOnlyOther || !variable.dimensions().containsAll(chosen.getDimensions()));
    } else if (hasOtherDimensions) {
      // A pair along the axes of a variable, and along its time, is a measurement unless it is
      // listed.
      boolean isOnChosenAxes =
          chosen.isAxisOf(variable)
              && chosen.isAxisOf(other.lat())
              && !listsCoordinate(variable, other.lat());
      return !chosen.isNearer(variable, other)
          && !isOnChosenAxes
          && variable.dimensions().containsAll(other.lat().dimensions());
    } else if (!hasSameShape || chosen.isNearer(variable, other)) {
      return false;
    }
    return listsOnlyOther
        ? followsListing || (!other.hasPlainNames() && !chosen.isExempt())
        : !listsCoordinate(variable, chosen.lat())
            && !(other.isExempt() && chosen.hasPlainNames())
            && isNamedAfter(variable, other)
            && (!chosen.hasPlainNames()
                || measurements.stream().anyMatch(one -> isNamedAfter(one, other)));
  }

  /** For example, sigma0_aft is named after lat_aft, if lat_fore or lat is chosen. */
  private boolean isNamedAfter(SourceVariable variable, Geolocation other) {
    Set<String> words = splitName(variable);
    Set<String> qualifiers = findQualifiers(other, chosen);

    return !qualifiers.isEmpty()
        && words.containsAll(qualifiers)
        && Collections.disjoint(words, findQualifiers(chosen, other));
  }

  /** Returns the words in both names of {@code pair} that the latitude of {@code other} lacks. */
  private static Set<String> findQualifiers(Geolocation pair, Geolocation other) {
    Set<String> words = splitName(pair.lat());
    words.retainAll(splitName(pair.lon()));
    words.removeAll(splitName(other.lat()));
    return words;
  }

  /** Returns the words of the name. The number that ends one, as in lat2, is a word too. */
  private static Set<String> splitName(SourceVariable variable) {
    return VariableCatalog.splitWords(variable.getName()).stream()
        .flatMap(
            word ->
                Words.NUMBERED_QUANTITY.contains(word)
                    ? Stream.of(word)
                    : Stream.of(word.split("(?<=\\D)(?=\\d+$)")))
        .collect(Collectors.toCollection(HashSet::new));
  }
}
