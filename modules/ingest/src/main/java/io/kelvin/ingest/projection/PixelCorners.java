package io.kelvin.ingest.projection;

import io.kelvin.format.PackedColumn;
import io.kelvin.format.PackedType;
import io.kelvin.format.Packing;
import io.kelvin.format.Strides;
import io.kelvin.ingest.projection.MapProjection.PixelFunction;
import io.kelvin.ingest.source.CellBoundaries;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** The corners of a raster's pixels, by the inverse projection of their edges. */
public final class PixelCorners implements CellBoundaries {
  /**
   * A raster on a map.
   *
   * @param x takes the row and column of a corner, which run up to the counts inclusive
   */
  public record Raster(
      MapProjection projection, int rowCount, int columnCount, PixelFunction x, PixelFunction y) {}

  private final Raster raster;
  private final Strides strides;
  private final BooleanSupplier isApplicable;
  private double[] latitudes = {};
  private double[] longitudes = {};
  private boolean isComputed;

  /**
   * Computes nothing until the corners are read.
   *
   * @param strides those of a pixel's first corner, in rows of {@code columnCount + 1} corners
   * @param isApplicable whether the readings' positions are those of the raster
   */
  public PixelCorners(Raster raster, Strides strides, BooleanSupplier isApplicable) {
    this.raster = raster;
    this.strides = strides;
    this.isApplicable = isApplicable;
  }

  @Override
  public String getDescription() {
    return "pixel edges";
  }

  @Override
  public long estimateHeapBytes() {
    // Each coordinate is held packed and decoded.
    return 4L * Double.BYTES * (raster.rowCount + 1L) * (raster.columnCount + 1L);
  }

  /** A pixel on the limb of the Earth or the edge of the map has corners without a position. */
  @Override
  public boolean allowsEstimates() {
    return true;
  }

  @Override
  public List<PackedColumn> readLatitudes() {
    computeCorners();
    return createViews(latitudes);
  }

  @Override
  public List<PackedColumn> readLongitudes() {
    computeCorners();
    return createViews(longitudes);
  }

  private void computeCorners() {
    if (!isComputed && isApplicable.getAsBoolean()) {
      latitudes = new double[Math.multiplyExact(raster.rowCount + 1, raster.columnCount + 1)];
      longitudes = new double[latitudes.length];
      raster.projection.locatePixels(
          raster.columnCount + 1, raster.x, raster.y, longitudes, latitudes);
    }
    isComputed = true;
  }

  private List<PackedColumn> createViews(double[] degrees) {
    if (degrees.length == 0) {
      return List.of();
    }
    return IntStream.of(0, 1, raster.columnCount + 2, raster.columnCount + 1)
        .mapToObj(offset -> new Strides(offset, strides.layer(), strides.row(), strides.column()))
        .map(view -> new PackedColumn("", "", PackedType.FLOAT64, degrees, view, Packing.IDENTITY))
        .toList();
  }
}
