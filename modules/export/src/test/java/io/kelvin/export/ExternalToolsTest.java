package io.kelvin.export;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.abort;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kelvin.core.DataType;
import io.kelvin.core.ResultArray;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Reads a result of three daily steps with the CDO, NCO and GDAL in kelvin.tool_directory, or on
 * PATH.
 */
class ExternalToolsTest {
  @TempDir Path directory;

  @BeforeEach
  void writeResult() throws IOException {
    Exporter.export(
        SampleResults.writeResult(directory, 20, 10, 3), directory.resolve("result.nc"), null);
  }

  @Test
  void cdoReadsDatesAndBounds() throws Exception {
    assertEquals("2026-01-01 2026-01-02 2026-01-03", runTool("cdo -s showdate result.nc"));
    assertEquals("3", runTool("cdo -s ntime -ydaymean result.nc"));
    assertTrue(runTool("cdo -s sinfo result.nc").contains("Bounds = true"));
    assertEquals(
        "100000",
        runTool("cdo -s outputf,%.0f -fldmin -seldate,2026-01-02 -selname,peak result.nc"));
  }

  @Test
  void ncoAveragesAndConcatenatesRecords() throws Exception {
    runTool("ncra result.nc mean.nc");
    assertEquals("102001", runTool("ncks -HC -s %.0f -v peak -d lat,2 -d lon,1 mean.nc"));
    runTool("ncrcat -d time,1,2 result.nc end.nc");
    assertEquals(
        "1767312000,1767398400,1767398400,1767484800,",
        runTool("ncks -HC -s %.0f, -v time_bnds end.nc"));
  }

  @Test
  void ncoSkipsEmptyCells() throws Exception {
    Path zarr = SampleResults.writeResult(directory.resolve("sparse"), 40, 2, 0);
    Exporter.export(zarr, directory.resolve("sparse.nc"), "peak");
    runTool("ncwa -a lat,lon sparse.nc mean.nc");
    assertEquals("515.5", runTool("ncks -HC -s %.1f -v peak mean.nc"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"NETCDF:result.nc:peak", "ZARR:\"result.zarr\":/peak:0"})
  void gdalLocatesCellsInEpsg4326(String dataset) throws Exception {
    assumeNetcdfDriver();
    assertEquals("EPSG:4326", runTool("gdalsrsinfo -o epsg " + dataset));
    assertEquals(
        "2001", runTool("gdallocationinfo -valonly -b 1 -wgs84 " + dataset + " 171.5 -7.5"));
  }

  @ParameterizedTest
  @CsvSource({
    "hours, 0",
    "Days, 0",
    "seconds after 1970-01-01 00:00:00, 0",
    "seconds after 1970-01-01 00:00:00, 1",
    "degrees_north, 0",
    "degree_E, 1"
  })
  void cdoReadsBinsAsLevels(String binUnits, int stepCount) throws Exception {
    Path zarr =
        SampleResults.writeResult(
            directory.resolve("bins"),
            20,
            10,
            stepCount,
            List.of(
                SampleResults.ARRAYS.get(0),
                SampleResults.ARRAYS.get(1),
                new ResultArray(
                    "spread",
                    DataType.UINT32,
                    SampleResults.BIN_COUNT,
                    Map.of("bin_units", binUnits))));
    Exporter.export(zarr, directory.resolve("bins.nc"), null);
    assertEquals("peak total spread", runTool("cdo -s showname bins.nc"));
    assertEquals("275 285 295", runTool("cdo -s showlevel -selname,spread bins.nc"));
    assertEquals(stepCount == 0 ? "" : "2026-01-01", runTool("cdo -s showdate bins.nc"));
    runTool("ncks bins.nc copy.nc");
    assertEquals("275 285 295", runTool("cdo -s showlevel -selname,spread copy.nc"));
  }

  @ParameterizedTest
  @CsvSource({"1, 10, 0, 2000", "1, 10, 3, 2000", "20, 1, 0, 1", "1, 1, 3, 0"})
  void gdalLocatesCellsOfASingleRowOrColumn(int width, int height, int stepCount, String expected)
      throws Exception {
    assumeNetcdfDriver();
    Path zarr = SampleResults.writeResult(directory.resolve("narrow"), width, height, stepCount);
    Exporter.export(zarr, directory.resolve("narrow.nc"), null);
    assertFalse(runTool("gdalinfo NETCDF:narrow.nc:spread").contains("Pixel Size"));
    Exporter.export(zarr, directory.resolve("narrow.nc"), "peak");
    // GDAL warns of every such file, before it reads the GeoTransform.
    assertEquals(
        expected,
        runTool(
            "gdallocationinfo --config CPL_LOG gdal.log -valonly -b 1 -wgs84 NETCDF:narrow.nc:peak"
                + " 171.5 -7.5"));
  }

  /**
   * The positions are PROJ's for x = 137.5 km and y = 2,062.5 km, or 2,012.5 km in a single row.
   */
  @ParameterizedTest
  @CsvSource({
    "EPSG:3413, 10, 131.1859 71.0850, 2001",
    "EPSG:6932, 10, 3.8141 -71.4055, 2001",
    "EPSG:32633, 10, 11.5651 18.6222, 2001",
    "EPSG:6933, 10, 1.4251 16.3838, 2001",
    "EPSG:3035, 10, -35.4461 30.1007, 2001",
    "EPSG:6931, 1, 176.0915 71.8584, 1"
  })
  void gdalAndCdoReadProjectedGrid(String crs, int height, String position, String expected)
      throws Exception {
    assumeNetcdfDriver();
    Path zarr = SampleResults.writeProjectedResult(directory.resolve("map"), crs, 20, height);
    for (String name : List.of("map.nc", "map.tif")) {
      Exporter.export(zarr, directory.resolve(name), "peak");
      assertEquals(
          expected,
          runTool(
              "gdallocationinfo --config CPL_LOG gdal.log -valonly -wgs84 "
                  + name
                  + " "
                  + position));
    }
    assertTrue(runTool("cdo -s griddes map.nc").contains("gridtype = projection"));
  }

  @Test
  void gdalKeepsAnExtentInKilometres() throws Exception {
    assumeNetcdfDriver();
    String crs = "+proj=utm +zone=33 +units=km";
    Path zarr =
        SampleResults.writeProjectedResult(
            directory.resolve("map"), crs, List.of(400, 5500, 500, 5600), 10, 10);
    Exporter.export(zarr, directory.resolve("map.nc"), "peak");
    String description = runTool("gdalinfo --config CPL_LOG gdal.log map.nc");
    assertTrue(description.contains("Origin = (400.0"), description);
    assertTrue(runTool("cdo -s griddes map.nc").contains("gridtype = projection"));
  }

  private void assumeNetcdfDriver() throws Exception {
    assumeTrue(
        System.getenv("CI") != null || runTool("gdalinfo --formats").contains("netCDF -"),
        "GDAL lacks its NetCDF driver");
  }

  /** Returns the output and any warnings, with single spaces for white space. */
  private String runTool(String command) throws IOException, InterruptedException {
    String[] arguments = command.split(" ", -1);
    arguments[0] =
        Path.of(System.getProperty("kelvin.tool_directory", ""), arguments[0]).toString();
    Process process;
    try {
      process =
          new ProcessBuilder(arguments)
              .directory(directory.toFile())
              .redirectErrorStream(true)
              .start();
    } catch (IOException notInstalled) {
      if (System.getenv("CI") != null) {
        throw notInstalled;
      }
      return abort(notInstalled.toString());
    }
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertEquals(0, process.waitFor(), output);
    return output.strip().replaceAll("\\s+", " ");
  }
}
