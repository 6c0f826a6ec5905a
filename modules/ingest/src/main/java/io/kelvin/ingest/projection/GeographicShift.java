package io.kelvin.ingest.projection;

import io.kelvin.core.crs.Datum;
import java.util.Optional;
import java.util.function.Consumer;
import org.locationtech.proj4j.ProjCoordinate;

/** Converts longitudes and latitudes on another datum to WGS 84. */
public final class GeographicShift implements MapProjection {
  /** {@link #isSignificant} samples this many intervals of the rows, and of the columns. */
  private static final int SAMPLE_INTERVAL_COUNT = 32;

  private final Datum datum;
  private final DatumShift shift;

  private GeographicShift(Datum datum) {
    this.datum = datum;
    shift = new DatumShift(datum, DatumShift.createSystem(datum, datum.shift()));
  }

  /** Returns nothing if {@code datum} has a shift of 0 everywhere, or no published one. */
  public static Optional<GeographicShift> create(Datum datum) {
    return datum.hasNonzeroShift()
            || datum.regions().stream()
                .anyMatch(region -> datum.withShift(region.shift()).hasNonzeroShift())
        ? Optional.of(new GeographicShift(datum))
        : Optional.empty();
  }

  /**
   * Returns whether a sample of the positions moves by more than WGS 84's own accuracy. Otherwise,
   * as on NAD83, a grid keeps its axes and its tile's bytes.
   */
  public boolean isSignificant(
      int rowCount, int columnCount, PixelFunction lon, PixelFunction lat) {
    Consumer<ProjCoordinate> transform = shift.createTransform();
    for (int rowStep = 0; rowStep <= SAMPLE_INTERVAL_COUNT && rowCount > 0; rowStep++) {
      for (int columnStep = 0;
          columnStep <= SAMPLE_INTERVAL_COUNT && columnCount > 0;
          columnStep++) {
        int row = (int) ((rowCount - 1L) * rowStep / SAMPLE_INTERVAL_COUNT);
        int column = (int) ((columnCount - 1L) * columnStep / SAMPLE_INTERVAL_COUNT);
        ProjCoordinate stored = new ProjCoordinate(lon.apply(row, column), lat.apply(row, column));
        ProjCoordinate shifted = new ProjCoordinate(stored.x, stored.y);
        shiftPosition(shifted, transform);
        if (shift.computeDistanceMeters(stored, shifted) > DatumShift.TOLERANCE_METERS) {
          return true;
        }
      }
    }
    return false;
  }

  /** An invalid position stays unchanged, and thus invalid. */
  @Override
  public void invert(double[] xs, double[] ys, int start, int end) {
    Consumer<ProjCoordinate> transform = shift.createTransform();
    ProjCoordinate position = new ProjCoordinate();
    for (int index = start; index < end; index++) {
      position.setValue(xs[index], ys[index]);
      shiftPosition(position, transform);
      xs[index] = position.x;
      ys[index] = position.y;
    }
  }

  private static void shiftPosition(ProjCoordinate position, Consumer<ProjCoordinate> transform) {
    if (position.x >= -180 && position.x <= 360 && Math.abs(position.y) <= 90) {
      position.x = Math.IEEEremainder(position.x, 360);
      transform.accept(position);
    }
  }

  @Override
  public String toString() {
    return "degrees on the datum " + datum.formatParameters() + ", shifted to WGS 84";
  }
}
