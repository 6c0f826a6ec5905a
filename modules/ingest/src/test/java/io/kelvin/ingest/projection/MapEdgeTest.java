package io.kelvin.ingest.projection;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.core.crs.CoordinateSystem;
import io.kelvin.core.crs.Datum;
import io.kelvin.core.crs.EpsgTable;
import io.kelvin.core.crs.ProjString;
import io.kelvin.format.TileEncoder;
import io.kelvin.ingest.Readings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Positions on the far side of a map's origin, and at or beyond its edge. The values are PROJ's.
 */
class MapEdgeTest {
  @ParameterizedTest
  @CsvSource({
    "+proj=tmerc +lat_0=49 +lon_0=-2 +R=6371229, 50000, -100000, -1.3267253, 48.0987444",
    "+proj=tmerc +lat_0=-30 +lon_0=20 +y_0=1e6 +R=6371229 +units=km, 50, 1100, 20.5145967, -29.0997287",
    "+proj=tmerc +lat_0=3 +R=6371229, 50000, -500000, 0.4497934, -1.4964003",
    "+proj=aeqd +lat_0=40 +lon_0=10 +datum=WGS84, 14000000, 14000000, -171.9137200, -38.7466768",
    "+proj=aeqd +lat_0=40 +lon_0=10 +datum=WGS84, 15000000, 15000000, NaN, NaN"
  })
  void locatesOrDropsPosition(
      String definition, double x, double y, double expectedLon, double expectedLat) {
    double[] xs = {x};
    double[] ys = {y};
    MapProjection.create(ProjString.parseSystem(definition, Datum.WGS84), definition)
        .invert(xs, ys, 0, 1);
    assertArrayEquals(new double[] {expectedLon, expectedLat}, new double[] {xs[0], ys[0]}, 1e-6);
  }

  @Test
  void keepsRowThatIsCentredOnPole() {
    assertEquals(
        0,
        TileEncoder.encode(Readings.readFixture("pole_to_pole.tif", "--time", "2026-01-01"))
            .invalidCoordinateCount());
  }

  @Test
  void knowsCodeThatProj4jLacks() {
    double[] xs = {1e6};
    double[] ys = {-3e6};
    MapProjection.create(EpsgTable.getSystem(9473), "EPSG:9473").invert(xs, ys, 0, 1);
    assertArrayEquals(new double[] {142.2377569, -27.2949752}, new double[] {xs[0], ys[0]}, 1e-5);
  }

  @ParameterizedTest
  @CsvSource({
    "23030, 440000, 4470000, -3.7080880, 40.3765503",
    "23030, 600000, 6400000, -1.3224752, 57.7290055",
    "26706, 400000, 6800000, -148.8702242, 61.3225240",
    "26717, 400000, 2500000, -81.9727938, 22.6057006",
    "+proj=utm +zone=6 +datum=NAD27, 400000, 6800000, -148.8702242, 61.3225240",
    "'+proj=utm +zone=6 +ellps=clrk66 +towgs84=-8,160,176', 400000, 6800000, -148.8706527, 61.3226228"
  })
  void usesRegionalDatumShiftUnlessFileStatesOne(
      String definition, double x, double y, double expectedLon, double expectedLat) {
    double[] xs = {x};
    double[] ys = {y};
    CoordinateSystem system =
        definition.startsWith("+")
            ? ProjString.parseSystem(definition, Datum.WGS84)
            : EpsgTable.getSystem(Integer.parseInt(definition));
    MapProjection.create(system, definition).invert(xs, ys, 0, 1);
    assertArrayEquals(new double[] {expectedLon, expectedLat}, new double[] {xs[0], ys[0]}, 2e-6);
  }
}
