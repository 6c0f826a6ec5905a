package io.kelvin.ingest.cf;

import io.kelvin.core.ShellWords;
import io.kelvin.ingest.source.Dimension;
import io.kelvin.ingest.source.SourceVariable;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * A latitude variable and the longitude variable that goes with it.
 *
 * @param isScalar whether the pair is one position for the whole file, unlike a list of readings
 *     that happens to have one element
 */
record Geolocation(SourceVariable lat, SourceVariable lon, boolean isScalar) {
  /** Returns whether the names have no qualifier, unlike {@code satellite_latitude}. */
  boolean hasPlainNames() {
    return Words.LATITUDE.contains(lat.getName());
  }

  /** Returns whether the names differ only in their words for latitude and longitude. */
  boolean hasMatchingNames() {
    return areMatchingNames(lat.getName(), lon.getName());
  }

  static boolean areMatchingNames(String latName, String lonName) {
    return latName
        .toLowerCase(Locale.ROOT)
        .replaceAll("lat(itude)?", "*")
        .equals(lonName.toLowerCase(Locale.ROOT).replaceAll("lon(g(itude)?)?", "*"));
  }

  /** Returns whether the names denote the position of the instrument instead of its readings. */
  boolean isPlatformPosition() {
    return Words.PLATFORM.occursInName(lat);
  }

  boolean isExempt() {
    return isPlatformPosition() || Words.POSITION_ANNOTATION.occursInName(lat);
  }

  /** Returns whether {@code other} differs at most in its group, as the beams of a lidar do. */
  boolean hasSameNames(Geolocation other) {
    return lat.getName().equalsIgnoreCase(other.lat.getName());
  }

  /** Returns whether {@code variable} has a named dimension of the pair, even one of length 1. */
  boolean sharesDimension(SourceVariable variable) {
    return variable.dimensions().stream()
        .anyMatch(
            dimension ->
                !dimension.isAnonymous()
                    && (lat.dimensions().contains(dimension)
                        || lon.dimensions().contains(dimension)));
  }

  boolean hasSinglePosition() {
    return lat.getElementCount() == 1 && lon.getElementCount() == 1;
  }

  /** Returns a new set of the dimensions of both variables, including those of length 1. */
  Set<Dimension> getDimensions() {
    Set<Dimension> dimensions = new HashSet<>(lat.dimensions());
    dimensions.addAll(lon.dimensions());
    return dimensions;
  }

  /** Returns the number of dimensions, including those of length 1. */
  int getRank() {
    // Dimensions without names are equal if their lengths are.
    return Math.max(lat.dimensions().size(), getDimensions().size());
  }

  /** Returns whether lat or lon is the coordinate variable of a dimension of {@code variable}. */
  boolean isAxisOf(SourceVariable variable) {
    return VariableCatalog.isAxisOf(lat, variable) || VariableCatalog.isAxisOf(lon, variable);
  }

  /** Returns whether this pair is nearer to {@code variable} in the group hierarchy. */
  boolean isNearer(SourceVariable variable, Geolocation other) {
    return VariableCatalog.isNearer(variable, lat, other.lat);
  }

  /** Returns the flags that select this pair. */
  @Override
  public String toString() {
    return ShellWords.join(List.of("--lat", lat.path(), "--lon", lon.path()));
  }
}
