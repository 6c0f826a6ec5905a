package io.kelvin.ingest.cf;

import io.kelvin.ingest.IngestOptions;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Container;
import io.kelvin.ingest.source.Overrides;
import io.kelvin.ingest.source.SourceVariable;
import java.util.List;
import java.util.Map;

/** Decodes and projects coordinates for a reader that derives positions from other structures. */
public final class CoordinateDecoder {
  static final Overrides NO_OVERRIDES = new Overrides(IngestOptions.DEFAULTS, (_, name) -> name);

  private CoordinateDecoder() {}

  /** Returns the unpacked values of {@code coordinate}, with NaN for the missing ones. */
  public static double[] readValues(SourceVariable coordinate) {
    return ProjectedGrid.readValues(coordinate, NO_OVERRIDES);
  }

  /** Returns the latitudes and then the longitudes of a grid; they are computed when read. */
  public static List<SourceVariable> projectAxes(
      SourceVariable x, SourceVariable y, String projString) {
    var mapping =
        new Container.Unreadable("/grid", "", new Attributes(Map.of("proj4", projString)), null);
    var catalog = new VariableCatalog(new Container("", List.of(), List.of(mapping), List.of()));
    Geolocation pair = ProjectedGrid.create(catalog, List.of(x), List.of(y), NO_OVERRIDES);
    return List.of(pair.lat(), pair.lon());
  }
}
