package io.kelvin.ingest.cf;

import io.kelvin.ingest.source.Dimension;
import io.kelvin.ingest.source.SourceVariable;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A latitude variable and the longitude variable that goes with it.
 *
 * @param isScalar whether the pair is one position for the whole file, unlike a list of readings
 *     that happens to have one element
 */
record Geolocation(SourceVariable lat, SourceVariable lon, boolean isScalar) {
  private static final Pattern SCENE_POSITION_WORD =
      Pattern.compile("view|fov|scene|cent(er|re)|origin|extent");

  /** Matches the concatenated words of "Sub-satellite latitude", but not those with "pixel". */
  private static final Pattern SATELLITE_DESCRIPTION =
      Pattern.compile(
          "(?=.*(?:satellite|spacecraft))"
              + "(?:satellite|spacecraft|sub|nadir|point|position|ground|track|geodetic|latitude|of|the){1,12}");

  /** Returns whether the names have no qualifier, unlike {@code satellite_latitude}. */
  boolean hasPlainNames() {
    String name = VariableCatalog.getLowerCaseName(lat);
    return name.equals("lat") || name.equals("latitude");
  }

  /** Returns whether the names denote the position of the instrument instead of its readings. */
  boolean isPlatformPosition() {
    return VariableCatalog.splitWords(lat.getName()).stream()
        .anyMatch(
            word ->
                word.matches(
                    "(sub)?(sat|satellite)|sc|spacecraft|platform|sensor|nadir|ssp|subpoint"));
  }

  /** Returns whether the {@code long_name} of the latitude denotes the satellite's own position. */
  boolean hasSatelliteDescription() {
    return SATELLITE_DESCRIPTION
        .matcher(String.join("", VariableCatalog.splitWords(lat.attributes().getText("long_name"))))
        .matches();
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

  /** Returns whether the names denote a whole scene, as GLM's {@code lat_field_of_view} does. */
  boolean isScenePosition() {
    return VariableCatalog.splitWords(lat.getName()).stream()
        .anyMatch(SCENE_POSITION_WORD.asMatchPredicate());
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
    return Stream.of(lat, lon)
        .anyMatch(
            axis ->
                ProjectedGrid.isCoordinateVariable(axis)
                    && variable.dimensions().containsAll(axis.dimensions()));
  }

  /** Returns the flags that select this pair. */
  @Override
  public String toString() {
    return "--lat " + quote(lat.path()) + " --lon " + quote(lon.path());
  }

  private static String quote(String path) {
    return path.contains(" ") ? "'" + path + "'" : path;
  }
}
