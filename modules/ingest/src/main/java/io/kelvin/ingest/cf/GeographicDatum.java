package io.kelvin.ingest.cf;

import io.kelvin.core.KelvinException;
import io.kelvin.core.crs.Datum;
import io.kelvin.format.PackedColumn;
import io.kelvin.format.PackedType;
import io.kelvin.format.Packing;
import io.kelvin.format.Shape;
import io.kelvin.format.Strides;
import io.kelvin.format.TileData;
import io.kelvin.ingest.projection.GeographicShift;
import io.kelvin.ingest.projection.MapProjection.PixelFunction;
import io.kelvin.ingest.source.Container;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.Overrides;
import io.kelvin.ingest.source.SourceVariable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The datum that the grid mapping gives a file's latitudes and longitudes, if it is not WGS 84. */
record GeographicDatum(GeographicShift shift) {
  /** An entry "MAPPING: COORDINATE..." of the extended form of the attribute grid_mapping. */
  private static final Pattern MAPPING_ENTRY =
      Pattern.compile("([^\\s:]++):((?:\\s*+[^\\s:]++(?!:))*+)");

  /** Returns the datum of {@code pair} as {@code variables} declare it. */
  static Optional<GeographicDatum> find(
      Container container, Geolocation pair, List<SourceVariable> variables, Overrides overrides) {
    VariableCatalog catalog = new VariableCatalog(container);
    boolean isComputed = !container.variables().contains(pair.lat());
    List<GridMapping> mappings =
        findMappings(container, catalog, pair.lat(), variables).stream()
            .filter(mapping -> !(isComputed && mapping.isProjected()))
            .toList();
    List<Datum> datums = mappings.stream().map(GridMapping::readDatum).toList();
    Optional<GeographicShift> shift =
        datums.stream().flatMap(datum -> GeographicShift.create(datum).stream()).findFirst();
    if (shift.isEmpty()) {
      return Optional.empty();
    }
    if (datums.stream().map(Datum::shift).distinct().count() > 1) {
      throw Failures.createInvalid(
          "the grid mappings %s give %s different datums; select the variables of one with --variables"
              .formatted(
                  Failures.formatList(mappings.stream().map(GridMapping::path).toList()),
                  pair.lat()));
    }
    return shift
        .filter(
            found ->
                !mappings.getFirst().isProjected()
                    || !isShiftedAlready(found, pair, catalog, overrides))
        .map(GeographicDatum::new);
  }

  private static List<GridMapping> findMappings(
      Container container,
      VariableCatalog catalog,
      SourceVariable lat,
      List<SourceVariable> variables) {
    Set<String> names = new TreeSet<>();
    variables.forEach(variable -> names.addAll(listMappingNames(variable, lat)));
    List<GridMapping> mappings =
        Stream.concat(
                container.variables().stream()
                    .map(variable -> new GridMapping(variable.path(), variable.attributes())),
                container.unreadable().stream()
                    .map(object -> new GridMapping(object.path(), object.attributes())))
            .filter(mapping -> names.contains(VariableCatalog.getLastSegment(mapping.path())))
            .toList();
    return mappings.isEmpty() ? catalog.findGridMappings() : mappings;
  }

  /** In the extended form, a mapping that lists {@code lat} replaces the others. */
  private static List<String> listMappingNames(SourceVariable variable, SourceVariable lat) {
    String text = variable.attributes().getText("grid_mapping");
    List<String> names = new ArrayList<>();
    for (var entry : MAPPING_ENTRY.matcher(text).results().toList()) {
      String name = VariableCatalog.getLastSegment(entry.group(1));
      if (Stream.of(entry.group(2).split("\\s+"))
          .anyMatch(path -> VariableCatalog.getLastSegment(path).equals(lat.getName()))) {
        return List.of(name);
      }
      names.add(name);
    }
    return names.isEmpty() ? List.of(VariableCatalog.getLastSegment(text)) : names;
  }

  /**
   * Beside a projection, CF and GDAL state positions on its datum, and other writers on WGS 84. The
   * projection axes determine the first position in WGS 84, and thus which of the two is stored.
   */
  private static boolean isShiftedAlready(
      GeographicShift shift, Geolocation pair, VariableCatalog catalog, Overrides overrides) {
    double[] lons;
    double[] lats;
    double[] expectedLons;
    double[] expectedLats;
    try {
      Optional<Geolocation> computed = ProjectedGrid.find(catalog, overrides);
      if (computed.isEmpty()) {
        return false;
      }
      expectedLons = ProjectedGrid.readValues(computed.get().lon(), overrides);
      expectedLats = ProjectedGrid.readValues(computed.get().lat(), overrides);
      lons = ProjectedGrid.readValues(pair.lon(), overrides);
      lats = ProjectedGrid.readValues(pair.lat(), overrides);
    } catch (KelvinException _) {
      return false; // Stated positions do not need a supported projection.
    }
    if (lons.length != expectedLons.length || lats.length != expectedLats.length) {
      return false;
    }
    for (int index = 0; index < lons.length; index++) {
      double storedError =
          computeDegrees(lons[index], lats[index], expectedLons[index], expectedLats[index]);
      if (Double.isFinite(storedError)) {
        shift.invert(lons, lats, index, index + 1);
        return storedError
            < computeDegrees(lons[index], lats[index], expectedLons[index], expectedLats[index]);
      }
    }
    return false;
  }

  private static double computeDegrees(double lon, double lat, double otherLon, double otherLat) {
    return Math.hypot(Math.IEEEremainder(lon - otherLon, 360), lat - otherLat);
  }

  /** Returns the bytes of the arrays that {@link #shiftPositions} allocates in {@code space}. */
  long estimateHeapBytes(ReadingSpace space) {
    return 2L
        * Double.BYTES
        * CoordinateTable.countElements(
            space.dimensions().subList(space.timeRank(), space.dimensions().size()));
  }

  /** Returns {@code tile} with its positions in WGS 84. */
  TileData shiftPositions(TileData tile) {
    Shape shape = tile.shape();
    if (shape.getReadingCount() == 0) {
      return tile;
    }
    Strides lat = tile.lat().strides();
    Strides lon = tile.lon().strides();
    int layerCount = lat.layer() == 0 && lon.layer() == 0 ? 1 : shape.layerCount();
    int rowCount = lat.row() == 0 && lon.row() == 0 ? 1 : shape.rowCount();
    int columnCount = lat.column() == 0 && lon.column() == 0 ? 1 : shape.columnCount();
    PixelFunction storedLon = createLookup(tile.lon(), rowCount);
    PixelFunction storedLat = createLookup(tile.lat(), rowCount);
    if (!shift.isSignificant(layerCount * rowCount, columnCount, storedLon, storedLat)) {
      return tile;
    }
    double[] lons = new double[layerCount * rowCount * columnCount];
    double[] lats = new double[lons.length];
    shift.locatePixels(columnCount, storedLon, storedLat, lons, lats);
    Strides strides =
        new Strides(
            0,
            layerCount > 1 ? rowCount * columnCount : 0,
            rowCount > 1 ? columnCount : 0,
            columnCount > 1 ? 1 : 0);
    return new TileData(
        shape,
        new PackedColumn("lat", "", PackedType.FLOAT64, lats, strides, Packing.IDENTITY),
        new PackedColumn("lon", "", PackedType.FLOAT64, lons, strides, Packing.IDENTITY),
        tile.time(),
        tile.variables());
  }

  /** The function's rows are those of all layers, each of which has {@code rowCount}. */
  private static PixelFunction createLookup(PackedColumn coordinate, int rowCount) {
    double[] values = coordinate.decodeValues();
    return (row, column) ->
        values[coordinate.strides().getElementIndex(row / rowCount, row % rowCount, column)];
  }
}
