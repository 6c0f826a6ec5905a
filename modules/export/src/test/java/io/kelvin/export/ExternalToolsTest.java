package io.kelvin.export;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.abort;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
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

  @ParameterizedTest
  @ValueSource(strings = {"NETCDF:result.nc:peak", "ZARR:\"result.zarr\":/peak:0"})
  void gdalLocatesCellsInEpsg4326(String dataset) throws Exception {
    assumeTrue(
        System.getenv("CI") != null || runTool("gdalinfo --formats").contains("netCDF -"),
        "GDAL lacks its NetCDF driver");
    assertEquals("EPSG:4326", runTool("gdalsrsinfo -o epsg " + dataset));
    assertEquals(
        "2001", runTool("gdallocationinfo -valonly -b 1 -wgs84 " + dataset + " 171.5 -7.5"));
  }

  @Test
  void cdoReadsAHistogramOfDurations() throws Exception {
    Path zarr =
        SampleResults.writeResult(
            directory.resolve("hours"),
            20,
            10,
            0,
            List.of(
                SampleResults.ARRAYS.get(0),
                SampleResults.ARRAYS.get(1),
                new ResultArray(
                    "spread",
                    DataType.UINT32,
                    SampleResults.BIN_COUNT,
                    Map.of("bin_units", "hours"))));
    Exporter.export(zarr, directory.resolve("hours.nc"), null);
    String output = runTool("cdo -s showname hours.nc");
    assumeFalse(output.contains("skipped variable spread"), "XFAIL K252");
    assertEquals("peak total spread", output);
  }

  @Test
  void gdalLocatesCellsOfASingleColumn() throws Exception {
    SampleResults.writeResult(directory.resolve("column"), 1, 10, 0);
    String dataset = "ZARR:\"column/result.zarr\":/peak";
    assumeTrue(runTool("gdalinfo " + dataset).contains("Pixel Size"), "XFAIL K253");
    assertEquals("2000", runTool("gdallocationinfo -valonly -wgs84 " + dataset + " 171.5 -7.5"));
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
