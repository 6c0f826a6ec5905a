package io.kelvin.ingest.cf;

import io.kelvin.core.FootprintColumns;
import io.kelvin.format.PackedColumn;
import io.kelvin.ingest.source.CellBoundaries;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.SourceVariable;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/**
 * The boundary variables of a file's latitude and longitude.
 *
 * @param readers gives the reader of a boundary variable, given that variable and its coordinate
 */
record CfBoundaries(
    Binding lat, Binding lon, BiFunction<SourceVariable, SourceVariable, ColumnReader> readers)
    implements CellBoundaries {
  /** Returns none if the file lacks either variable, as a subset of a product may. */
  static Optional<CellBoundaries> find(
      VariableCatalog catalog,
      ReadingSpace space,
      BiFunction<SourceVariable, SourceVariable, ColumnReader> readers) {
    Optional<Binding> lat = catalog.findBounds(space.geolocation().lat()).map(space::bind);
    Optional<Binding> lon = catalog.findBounds(space.geolocation().lon()).map(space::bind);
    return lat.isEmpty() || lon.isEmpty() || space.isEmpty()
        ? Optional.empty()
        : Optional.of(new CfBoundaries(lat.get(), lon.get(), readers));
  }

  CfBoundaries {
    long vertexCount = lat.getComponentCount();
    if (lon.getComponentCount() != vertexCount
        || (vertexCount != 2 && vertexCount != FootprintColumns.CORNER_COUNT)
        || !hasAxesOf(lat, lat.space().geolocation().lat())
        || !hasAxesOf(lon, lon.space().geolocation().lon())) {
      throw Failures.createInvalid(
          "--footprints needs 4 corners or 2 edges for each of the readings %s, but the bounds are %s%s and %s%s"
              .formatted(
                  lat.space().dimensions(),
                  lat.variable(),
                  lat.variable().dimensions(),
                  lon.variable(),
                  lon.variable().dimensions()));
    }
  }

  private static boolean hasAxesOf(Binding bounds, SourceVariable coordinate) {
    return IntStream.of(bounds.space().bind(coordinate).axes())
        .allMatch(axis -> axis == Binding.UNBOUND || Binding.contains(bounds.axes(), axis));
  }

  @Override
  public String getDescription() {
    return lat.variable() + " and " + lon.variable();
  }

  @Override
  public long estimateHeapBytes() {
    // Each variable is held packed and decoded.
    return 2L
        * Double.BYTES
        * (lat.variable().getElementCount() + lon.variable().getElementCount());
  }

  @Override
  public List<PackedColumn> readLatitudes() {
    PackedColumn whole = readers.apply(lat.variable(), lat.space().geolocation().lat()).read();
    return listComponents(lat, PositionLimits.clampLatitudes(whole, lat.space()));
  }

  @Override
  public List<PackedColumn> readLongitudes() {
    PackedColumn whole = readers.apply(lon.variable(), lon.space().geolocation().lon()).read();
    return listComponents(lon, PositionLimits.wrapLongitudes(whole, lon.space()));
  }

  private static List<PackedColumn> listComponents(Binding binding, PackedColumn whole) {
    return IntStream.range(0, (int) binding.getComponentCount())
        .mapToObj(component -> binding.createView(whole, component, whole.name()))
        .toList();
  }
}
