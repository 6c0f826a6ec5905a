package io.kelvin.ingest.cf;

import static io.kelvin.ingest.Readings.assertRefused;
import static io.kelvin.ingest.Readings.decode;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.format.TileData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rotated rasters as GDAL writes them to NetCDF. */
class GridRotationTest {
  private static final String ROTATED = "400000 1000 200 5000000 200 -1000 ";

  private static MemoryFile createUtmGrid(String transform, double x, double y) {
    MemoryFile file = MemoryFile.createWithStartTime();
    file.add("/x", "x=2", x, x + 1000).set("units", "m");
    file.add("/y", "y=2", y, y + 1000).set("units", "m");
    file.add("/crs", "").set("epsg_code", "EPSG:32633").set("GeoTransform", transform);
    return file.add("/value", "y=2 x=2").set("grid_mapping", "crs");
  }

  /** Returns the columns 10 and 11, and the rows 20 and 19. */
  private static MemoryFile createSubset(String transform) {
    return createUtmGrid(transform, 410_500, 4_979_500);
  }

  private static void assertRotated(MemoryFile file) {
    TileData expected = createUtmGrid("", 410_500 + 20.5 * 200, 4_979_500 + 10.5 * 200).read();
    assertEquals(decode(expected, "lon")[0], decode(file.read(), "lon")[0], 1e-9);
    assertEquals(decode(expected, "lat")[0], decode(file.read(), "lat")[0], 1e-9);
  }

  @Test
  void rotatesSubsetOfProjectedGrid() {
    assertRotated(createSubset(ROTATED));
  }

  @Test
  void replacesOnlyPositionsThatOmitRotation() {
    TileData unrotated = createSubset("").read();
    assertRotated(
        createSubset(ROTATED)
            .add("/lat", "y=2 x=2", decode(unrotated, "lat"))
            .add("/lon", "y=2 x=2", decode(unrotated, "lon")));
    MemoryFile listed =
        createSubset(ROTATED)
            .set("coordinates", "lon lat")
            .add("/lat", "y=2 x=2", decode(unrotated, "lat"))
            .add("/lon", "y=2 x=2", decode(unrotated, "lon"));
    assertRefused(listed::read, "omit the rotation", "--lat /lat --lon /lon");
    assertArrayEquals(
        decode(unrotated, "lat"), decode(listed.read("--lat", "lat", "--lon", "lon"), "lat"));
    TileData stated = createSubset(ROTATED).add("/lat", "y=2 x=2").add("/lon", "y=2 x=2").read();
    assertArrayEquals(new double[] {0, 1, 2, 3}, decode(stated, "lat"));
  }

  @Test
  void rotatesGeographicGrid() {
    MemoryFile file = MemoryFile.createWithStartTime();
    file.add("/lon", "lon=2", 5.5, 6.5).set("standard_name", "longitude");
    file.add("/lat", "lat=2", 44.5, 43.5).set("standard_name", "latitude");
    file.add("/crs", "")
        .set("grid_mapping_name", "latitude_longitude")
        .set("GeoTransform", "5 1 0.2 45 0.4 -1");
    TileData tile = file.add("/value", "lat=2 lon=2").set("grid_mapping", "crs").read();
    assertArrayEquals(new double[] {5.6, 6.6, 5.8, 6.8}, decode(tile, "lon"), 1e-9);
    assertArrayEquals(new double[] {44.7, 45.1, 43.7, 44.1}, decode(tile, "lat"), 1e-9);
    assertArrayEquals(new double[] {0, 1, 2, 3}, decode(tile, "value"));
  }

  @Test
  void refusesRotationOfOtherAxes() {
    assertRefused(createUtmGrid(ROTATED, 410_000, 4_979_500)::read, "GeoTransform", "rotation");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0 30 0 0 0 -30",
        "400000 1000 1e-9 5000000 1e-9 -1000",
        "1000 0 400000 0 -1000 5000000"
      })
  void ignoresTransformWithoutRotation(String transform) {
    assertArrayEquals(
        decode(createSubset("").read(), "lon"), decode(createSubset(transform).read(), "lon"));
  }
}
