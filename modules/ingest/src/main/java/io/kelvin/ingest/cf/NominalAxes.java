package io.kelvin.ingest.cf;

import io.kelvin.ingest.source.SourceVariable;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Evidence that the axes of a grid are no positions, although they have units of degrees. Those of
 * a tripolar ocean grid are none in the Arctic.
 */
final class NominalAxes {
  private NominalAxes() {}

  /** Returns whether {@code pair} puts a reading outside its cell of the axes of {@code grid}. */
  static boolean leavesCells(Geolocation pair, ReadingSpace grid, CfFile file) {
    return leavesCells(pair.lat(), grid.geolocation().lat(), grid, file)
        || leavesCells(pair.lon(), grid.geolocation().lon(), grid, file);
  }

  private static boolean leavesCells(
      SourceVariable coordinate, SourceVariable axis, ReadingSpace grid, CfFile file) {
    double[] centers = file.decode(axis);
    double maxStep =
        IntStream.range(1, centers.length)
            .mapToDouble(index -> getDistance(centers[index], centers[index - 1]))
            .filter(Double::isFinite)
            .max()
            .orElse(0);
    // A position on the edge of its cell may have been rounded outwards.
    double maxDistance = 0.51 * maxStep;
    double[] values = file.decode(coordinate);
    Binding binding = grid.bind(coordinate);
    int gridAxis = axis.equals(grid.geolocation().lat()) ? 0 : 1;
    long stride = binding.computeStrides()[gridAxis];
    // An empty cell can have the position 0.
    return stride > 0
        && IntStream.range(0, values.length)
            .anyMatch(
                index ->
                    values[index] != 0
                        && Math.abs(values[index]) <= PositionLimits.MAX_LONGITUDE
                        && getDistance(
                                centers[(int) (index / stride % centers.length)], values[index])
                            > maxDistance);
  }

  private static double getDistance(double firstDegrees, double secondDegrees) {
    return Math.abs(Math.IEEEremainder(firstDegrees - secondDegrees, 360));
  }

  /** Describes a measurement on {@code axes} that lists another pair, which the file lacks. */
  static Optional<String> findAbsentPair(
      Geolocation axes, List<SourceVariable> measurements, VariableCatalog catalog) {
    for (SourceVariable variable : measurements) {
      if (!VariableCatalog.isAxisOf(axes.lat(), variable)
          || axes.lat().dimensions().equals(axes.lon().dimensions())
          || VariableCatalog.listsCoordinate(variable, axes.lat())) {
        continue;
      }
      List<String> absentNames =
          Stream.of(variable.attributes().getText("coordinates").split("[\\s,]+"))
              .map(VariableCatalog::getLastSegment)
              .filter(name -> catalog.findAll(other -> other.getName().equals(name)).isEmpty())
              .toList();
      for (String lat : absentNames) {
        for (String lon : absentNames) {
          // Renaming latitude to lat leaves the old name in the attribute.
          boolean isRenamed = Words.LATITUDE.contains(lat) && axes.hasPlainNames();
          if (!lat.equals(lon) && Geolocation.areMatchingNames(lat, lon) && !isRenamed) {
            return Optional.of(
                "the coordinates are ambiguous: %s lists %s and %s, which the file lacks, so the axes %s and %s may be nominal; add those variables from the model's grid file, unless the axes are true positions"
                    .formatted(variable, lat, lon, axes.lat(), axes.lon()));
          }
        }
      }
    }
    return Optional.empty();
  }
}
