package io.kelvin.ingest.projection;

import io.kelvin.core.crs.CoordinateSystem;
import io.kelvin.core.crs.CrsFailures;
import io.kelvin.core.crs.Parameter;
import io.kelvin.core.crs.ProjectionMethod;
import java.util.Optional;
import java.util.stream.IntStream;

/** The inverse of a map projection. Thread-safe. */
public interface MapProjection {
  /** One projected coordinate of a pixel's centre. */
  interface PixelFunction {
    double apply(int row, int column);
  }

  /**
   * Replaces the positions from {@code start} to before {@code end} with longitudes and latitudes
   * in degrees, or with NaN for those that are not on the Earth.
   */
  void invert(double[] xs, double[] ys, int start, int end);

  /** Fills the row-major arrays {@code lons} and {@code lats}, using all cores. */
  default void locatePixels(
      int columnCount, PixelFunction x, PixelFunction y, double[] lons, double[] lats) {
    IntStream.range(0, columnCount == 0 ? 0 : lons.length / columnCount)
        .parallel()
        .forEach(
            row -> {
              int start = row * columnCount;
              for (int column = 0; column < columnCount; column++) {
                lons[start + column] = x.apply(row, column);
                lats[start + column] = y.apply(row, column);
              }
              invert(lons, lats, start, start + columnCount);
            });
  }

  /** Creates the projection, or nothing if the coordinates are degrees from Greenwich. */
  static Optional<MapProjection> createIfProjected(CoordinateSystem system) {
    if (system.method() != ProjectionMethod.GEOGRAPHIC) {
      return Optional.of(create(system, system.toString()));
    }
    if (system.datum().primeMeridian() != 0) {
      throw CrsFailures.createUnsupported("a longitude that is not in degrees from Greenwich");
    }
    return Optional.empty();
  }

  /** Creates the inverse projection of coordinates in this system's unit. */
  static MapProjection create(CoordinateSystem system, String name) {
    if (!system.method().isGeostationary()) {
      return new Proj4Projection(name, system);
    }
    double height = system.getValue(Parameter.SATELLITE_HEIGHT);
    MapProjection centered =
        new GeostationaryProjection(
            system.datum().major(),
            system.datum().minor(),
            height,
            system.getCentralLongitude(),
            system.method() == ProjectionMethod.GEOSTATIONARY_SWEEP_X);
    double radiansPerUnit = system.metersPerUnit() / height;
    double falseEasting = system.getValue(Parameter.FALSE_EASTING) / height;
    double falseNorthing = system.getValue(Parameter.FALSE_NORTHING) / height;
    return new MapProjection() {
      @Override
      public void invert(double[] xs, double[] ys, int start, int end) {
        for (int index = start; index < end; index++) {
          xs[index] = xs[index] * radiansPerUnit - falseEasting;
          ys[index] = ys[index] * radiansPerUnit - falseNorthing;
        }
        centered.invert(xs, ys, start, end);
      }

      @Override
      public String toString() {
        return name;
      }
    };
  }
}
