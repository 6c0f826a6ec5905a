package io.kelvin.ingest.cf;

import io.kelvin.format.Shape;
import io.kelvin.ingest.source.Dimension;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.SourceVariable;
import io.kelvin.ingest.source.TilePlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.BiPredicate;

/**
 * The dimensions that the readings span: those that only time has, then those of latitude and
 * longitude. Dimensions of length 1 play no part.
 *
 * @param timeRank the number of leading dimensions that only time has
 * @param isGrid whether latitude and longitude each have one dimension of their own
 */
record ReadingSpace(
    Geolocation geolocation, List<Dimension> dimensions, int timeRank, boolean isGrid) {

  /** NASA's ocean colour files name the same axis differently for navigation and for data. */
  private static final List<String> EQUIVALENT_NAMES =
      List.of("pixel_control_points", "pixels_per_line");

  /** Latitude, longitude, time, and two further axis variables such as x and y. */
  private static final int MAX_GRID_VECTOR_COUNT = 5;

  static ReadingSpace create(Geolocation geolocation, VariableCatalog catalog) {
    List<Dimension> latDimensions = getVaryingDimensions(geolocation.lat());
    List<Dimension> lonDimensions = getVaryingDimensions(geolocation.lon());
    List<Dimension> dimensions = new ArrayList<>(latDimensions);
    ReadingSpace latSpace = new ReadingSpace(geolocation, latDimensions, 0, false);
    List<Dimension> lonOnly = latSpace.bind(geolocation.lon()).getExtraDimensions();
    boolean isGrid =
        latDimensions.size() == 1
            && lonDimensions.size() == 1
            && (!lonOnly.isEmpty() || isAnonymousSquareGrid(latDimensions.getFirst(), catalog));
    dimensions.addAll(isGrid ? lonDimensions : lonOnly);
    return new ReadingSpace(geolocation, dimensions, 0, isGrid);
  }

  /** Throws if the latitude of a swath lacks a dimension of its longitude. */
  void checkCoordinates() {
    List<Dimension> latDimensions = getVaryingDimensions(geolocation.lat());
    if (latDimensions.size() > 1 && latDimensions.size() < dimensions.size() - timeRank) {
      throw Failures.createInvalid(
          "latitude %s%s and longitude %s%s have different dimensions"
              .formatted(
                  geolocation.lat(),
                  latDimensions,
                  geolocation.lon(),
                  getVaryingDimensions(geolocation.lon())));
    }
  }

  /** Distinguishes an n by n grid from n profiles with n levels, which have values per profile. */
  private static boolean isAnonymousSquareGrid(Dimension dimension, VariableCatalog catalog) {
    if (!dimension.isAnonymous()) {
      return false;
    }
    List<SourceVariable> vectors =
        catalog.findAll(variable -> getVaryingDimensions(variable).equals(List.of(dimension)));
    int gridRank = vectors.stream().anyMatch(TimeVariables::isTime) ? 3 : 2;
    return vectors.size() <= MAX_GRID_VECTOR_COUNT
        && catalog.getAll().stream()
            .anyMatch(
                variable -> Collections.frequency(variable.dimensions(), dimension) >= gridRank);
  }

  private static List<Dimension> getVaryingDimensions(SourceVariable variable) {
    return variable.dimensions().stream().filter(dimension -> dimension.length() != 1).toList();
  }

  /** Returns this space with the dimensions of {@code time} that it lacks in front. */
  ReadingSpace extendByTime(SourceVariable time) {
    List<Dimension> extended = new ArrayList<>(bind(time).getExtraDimensions());
    int addedCount = extended.size();
    extended.addAll(dimensions);
    return new ReadingSpace(geolocation, extended, timeRank + addedCount, isGrid);
  }

  long[] getLengths() {
    return dimensions.stream().mapToLong(Dimension::length).toArray();
  }

  boolean isEmpty() {
    return dimensions.stream().anyMatch(dimension -> dimension.length() == 0);
  }

  /** The last two dimensions are the rows and columns; all others together are the layers. */
  Shape createShape() {
    long[] lengths = getLengths();
    int readingCount = TilePlan.checkReadingCount(lengths);
    int rank = lengths.length;
    if (rank < 2 || readingCount == 0) {
      return Shape.ofPoints(readingCount);
    }
    int rowCount = (int) lengths[rank - 2];
    int columnCount = (int) lengths[rank - 1];
    return new Shape(readingCount / rowCount / columnCount, rowCount, columnCount);
  }

  /** Matches the dimensions of {@code variable} by name, and those without a name by length. */
  Binding bind(SourceVariable variable) {
    int[] axes = new int[variable.dimensions().size()];
    Arrays.fill(axes, Binding.UNBOUND);
    boolean isLon = variable.equals(geolocation.lon());
    boolean isCoordinate = isLon || variable.equals(geolocation.lat());
    int firstAxis = isGrid && isLon ? dimensions.size() - 1 : isCoordinate ? timeRank : 0;
    matchDimensions(
        variable, axes, firstAxis, (own, other) -> !own.isAnonymous() && own.equals(other));
    matchDimensions(
        variable,
        axes,
        firstAxis,
        (own, other) -> own.isAnonymous() && areInterchangeable(own, other));
    matchDimensions(variable, axes, firstAxis, ReadingSpace::areInterchangeable);
    return new Binding(this, variable, axes);
  }

  private static boolean areInterchangeable(Dimension first, Dimension second) {
    return first.length() == second.length()
        && (first.isAnonymous()
            || second.isAnonymous()
            || first.length() == 0
            || (EQUIVALENT_NAMES.contains(first.name())
                && EQUIVALENT_NAMES.contains(second.name())));
  }

  private void matchDimensions(
      SourceVariable variable,
      int[] axes,
      int firstAxis,
      BiPredicate<Dimension, Dimension> isMatch) {
    for (int axis = firstAxis; axis < dimensions.size(); axis++) {
      for (int index = 0; index < axes.length && !Binding.contains(axes, axis); index++) {
        if (axes[index] == Binding.UNBOUND
            && isMatch.test(variable.dimensions().get(index), dimensions.get(axis))) {
          axes[index] = axis;
        }
      }
    }
  }
}
