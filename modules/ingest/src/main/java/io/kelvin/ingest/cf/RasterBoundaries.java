package io.kelvin.ingest.cf;

import io.kelvin.core.FootprintColumns;
import io.kelvin.format.PackedColumn;
import io.kelvin.format.Shape;
import io.kelvin.format.Strides;
import io.kelvin.ingest.projection.PixelCorners;
import io.kelvin.ingest.source.CellBoundaries;
import io.kelvin.ingest.source.SourceVariable;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** The pixel edges of readings that lie on a file's projected grid. */
final class RasterBoundaries {
  /** A centre may differ from that of an evenly spaced axis by this fraction of a pixel. */
  private static final double SPACING_TOLERANCE = 1.0 / 128;

  /** Stated positions may differ from the projection's by this much, as with four decimals. */
  private static final double POSITION_TOLERANCE_DEGREES = 1e-4;

  private RasterBoundaries() {}

  static Optional<CellBoundaries> find(
      ProjectedGrid grid, ReadingSpace space, Function<SourceVariable, ColumnReader> readers) {
    Geolocation centres = grid.createGeolocation();
    Binding binding = space.bind(centres.lat());
    if (space.isEmpty() || binding.needsCopy() || binding.getComponentCount() != 1) {
      return Optional.empty();
    }
    Function<SourceVariable, PackedColumn> views =
        variable -> space.bind(variable).createView(readers.apply(variable).read(), 0, "");
    Geolocation stated = space.geolocation();
    return grid.findRaster()
        .map(
            raster ->
                new PixelCorners(
                    raster,
                    toCornerStrides(binding.computeViewStrides(0), raster.columnCount()),
                    () ->
                        stated.lat().path().equals(centres.lat().path())
                            || (areEqual(
                                    space, views.apply(stated.lat()), views.apply(centres.lat()))
                                && areEqual(
                                    space,
                                    views.apply(stated.lon()),
                                    views.apply(centres.lon())))));
  }

  static boolean isEvenlySpaced(double[] centres) {
    if (centres.length < 2) {
      return false;
    }
    double step = computeStep(centres);
    return IntStream.range(0, centres.length)
        .allMatch(
            index ->
                Math.abs(centres[0] + index * step - centres[index])
                    < SPACING_TOLERANCE * Math.abs(step));
  }

  /** Returns one more edge than there are evenly spaced {@code centres}. */
  static double[] computeEdges(double[] centres) {
    double step = computeStep(centres);
    return IntStream.rangeClosed(0, centres.length)
        .mapToDouble(index -> centres[0] + (index - 0.5) * step)
        .toArray();
  }

  private static double computeStep(double[] centres) {
    return (centres[centres.length - 1] - centres[0]) / (centres.length - 1);
  }

  private static Strides toCornerStrides(Strides pixels, int columnCount) {
    IntUnaryOperator convert = stride -> stride == columnCount ? stride + 1 : stride;
    return new Strides(
        0,
        convert.applyAsInt(pixels.layer()),
        convert.applyAsInt(pixels.row()),
        convert.applyAsInt(pixels.column()));
  }

  /** Ignores the readings that lack either position. */
  private static boolean areEqual(ReadingSpace space, PackedColumn stated, PackedColumn computed) {
    Shape shape = space.createShape();
    double[] statedDegrees = stated.decodeValues();
    double[] computedDegrees = computed.decodeValues();
    boolean variesByLayer = stated.strides().layer() != 0 || computed.strides().layer() != 0;
    for (int layer = 0; layer < (variesByLayer ? shape.layerCount() : 1); layer++) {
      for (int row = 0; row < shape.rowCount(); row++) {
        for (int column = 0; column < shape.columnCount(); column++) {
          double difference =
              statedDegrees[stated.strides().getElementIndex(layer, row, column)]
                  - computedDegrees[computed.strides().getElementIndex(layer, row, column)];
          if (Math.abs(FootprintColumns.wrapOffset(difference)) > POSITION_TOLERANCE_DEGREES) {
            return false;
          }
        }
      }
    }
    return true;
  }
}
