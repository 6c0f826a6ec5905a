package io.kelvin.ingest.cf;

import io.kelvin.ingest.source.SourceVariable;

/**
 * A latitude variable and the longitude variable that goes with it.
 *
 * @param isScalar whether the pair is one position for the whole file, unlike a list of readings
 *     that happens to have one element
 */
record Geolocation(SourceVariable lat, SourceVariable lon, boolean isScalar) {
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

  /**
   * Returns whether the pair has one position for each step of a time axis, which beside a
   * platform's track can have any name.
   */
  boolean isOnTimeAxis(VariableCatalog catalog) {
    return lat.dimensions().size() == 1
        && !lat.dimensions().getFirst().isAnonymous()
        && lat.dimensions().equals(lon.dimensions())
        && catalog.getAll().stream()
            .anyMatch(
                time ->
                    time.dimensions().equals(lat.dimensions())
                        && (time.getName().equalsIgnoreCase("time")
                            || ((ProjectedGrid.isCoordinateVariable(time) || isPlatformPosition())
                                && TimeUnits.isAbsolute(time))));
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
