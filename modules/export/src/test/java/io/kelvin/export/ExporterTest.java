package io.kelvin.export;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.result.ChunkEncoder;
import java.awt.image.BufferedImage;
import java.awt.image.Raster;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URISyntaxException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.imageio.ImageIO;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ExporterTest {
  private static final int TRAILER_LENGTH = (Exporter.PRODUCER + " crc32c 00000000").length();

  @TempDir Path directory;

  /** The widest case needs several windows across, and the one of 12 steps several per tile. */
  @ParameterizedTest
  @CsvSource({"1, 1, 0", "70, 40, 0", "260, 270, 12", "11000, 3, 3"})
  void xarrayAndRasterioReadWhatZarrHolds(int width, int height, int stepCount)
      throws IOException, InterruptedException, URISyntaxException {
    Path zarr = SampleResults.writeResult(directory, width, height, stepCount);
    Exporter.export(zarr, directory.resolve("classic.nc"), null);
    Exporter.export(zarr, directory.resolve("classic.tif"), null);
    try (FileChannel netcdf = createFile("large.nc");
        FileChannel tiff = createFile("large.tif")) {
      NetcdfWriter.writeResult(ResultView.open(zarr, null), new FileOutput(netcdf), 0);
      GeoTiffWriter.writeResult(ResultView.open(zarr, null), new FileOutput(tiff), 0);
    }
    Path script = Path.of(ExporterTest.class.getResource("check_exports.py").toURI());
    Process process;
    try {
      process =
          new ProcessBuilder("python3", script.toString(), directory.toString())
              .redirectErrorStream(true)
              .start();
    } catch (IOException absent) {
      assumeTrue(System.getenv("CI") != null, "python3 is not installed");
      throw absent;
    }
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assumeTrue(System.getenv("CI") != null || !output.contains("ModuleNotFoundError"), output);
    assertEquals(0, process.waitFor(), output);
  }

  @Test
  void netcdfEndsWithTheSelectedArrayInRowMajorOrder() throws IOException {
    Path output = directory.resolve("total.nc");
    Exporter.export(SampleResults.writeResult(directory, 70, 40, 0), output, "total");
    byte[] bytes = Files.readAllBytes(output);
    int trailerOffset = bytes.length - TRAILER_LENGTH;
    double[] actual = new double[40 * 70];
    ByteBuffer.wrap(bytes)
        .position(trailerOffset - actual.length * Double.BYTES)
        .asDoubleBuffer()
        .get(actual);
    assertArrayEquals(
        IntStream.range(0, actual.length)
            .mapToDouble(i -> SampleResults.getElement(1, 0, i / 70, i % 70, 0))
            .toArray(),
        actual);
  }

  @Test
  void netcdfFillValueIsNoValueOfItsArray() throws IOException {
    Path zarr = SampleResults.writeResult(directory, 33, 1, 0);
    ByteBuffer chunk = ByteBuffer.allocate(32 * 32 * Float.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    chunk.putFloat(31 * Float.BYTES, 9.96921e36f);
    Files.write(
        zarr.resolve("peak/c.0.0"), ChunkEncoder.encode(SampleResults.ARRAYS.getFirst(), chunk));
    Path output = directory.resolve("peak.nc");
    Exporter.export(zarr, output, "peak");
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(output));
    int trailerOffset = bytes.limit() - TRAILER_LENGTH;
    assertEquals(9.96921e36f, bytes.getFloat(trailerOffset - 2 * Float.BYTES));
    assertEquals(Float.NaN, bytes.getFloat(trailerOffset - Float.BYTES));
  }

  @Test
  void geoTiffIsNorthUp() throws IOException {
    Path output = directory.resolve("peak.TIFF");
    Exporter.export(SampleResults.writeResult(directory, 300, 270, 0), output, "peak");
    Raster raster = ImageIO.read(output.toFile()).getRaster();
    for (int i = 0; i < 300 * 270; i++) {
      assertEquals(
          SampleResults.getElement(0, 0, 269 - i / 300, i % 300, 0),
          raster.getSampleDouble(i % 300, i / 300, 0));
    }
  }

  @Test
  void pngIsNorthUpAndShowsMissingCells() throws IOException {
    Path output = directory.resolve("map.png");
    Exporter.export(SampleResults.writeResult(directory, 96, 64, 0), output, null);
    BufferedImage image = ImageIO.read(output.toFile());
    int left = 112;
    int top = 76;
    assertEquals(ColorScale.interpolateColor(1), image.getRGB(left + 1439, top) & 0xFFFFFF);
    assertEquals(ColorScale.interpolateColor(0), image.getRGB(left, top + 719) & 0xFFFFFF);
    assertEquals(ColorScale.MISSING_COLOR, image.getRGB(left + 720, top + 600) & 0xFFFFFF);
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 0, peak", "3000, 2, 0, total", "40, 40, 20, spread"})
  void pngHasABoundedSizeForAnyGrid(int width, int height, int stepCount, String array)
      throws IOException {
    Path output = directory.resolve("map.png");
    Exporter.export(SampleResults.writeResult(directory, width, height, stepCount), output, array);
    BufferedImage image = ImageIO.read(output.toFile());
    assertTrue(image.getWidth() <= 2000 && image.getHeight() <= 1500);
  }

  @Test
  void nameThatNetcdfForbidsIsRefusedBeforeTheQuery() {
    List<String> names = List.of("n", "-n");
    assertInvalid("\"-n\"", () -> Exporter.checkRequest(Path.of("a.nc"), null, names));
    Exporter.checkRequest(Path.of("a.nc"), "n", names);
    Exporter.checkRequest(Path.of("a.tif"), null, names);
  }

  @ParameterizedTest
  @ValueSource(strings = {"out.nc", "out.tif", "out.png"})
  void anEditedFileIsNoExport(String name) throws IOException {
    Path output = directory.resolve(name);
    Exporter.export(SampleResults.writeResult(directory, 70, 40, 0), output, null);
    byte[] original = Files.readAllBytes(output);
    byte[] edited = original.clone();
    edited[edited.length / 2] ^= 1;
    assertFalse(Exporter.isExport(Files.write(output, edited)));
    assertFalse(
        Exporter.isExport(Files.write(output, Arrays.copyOf(original, original.length + 4))));
    assertTrue(Exporter.isExport(Files.write(output, original)));
    assertTrue(Exporter.isExport(Files.write(directory.resolve(name + ".2026"), original)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"out.nc", "out.tif", "out.png"})
  void aFailedExportLeavesThePreviousOutputAndNoOtherFile(String name) throws IOException {
    Path zarr = SampleResults.writeResult(directory, 70, 40, 0);
    Path output = Files.writeString(directory.resolve(name), "notes on a " + Exporter.PRODUCER);
    assertFalse(Exporter.isExport(output));
    Exporter.export(zarr, output, null);
    assertTrue(Exporter.isExport(output));
    byte[] previous = Files.readAllBytes(output);
    Files.write(zarr.resolve("peak/c.1.2"), new byte[5]);
    assertInvalid("cannot read chunk", () -> Exporter.export(zarr, output, null));
    assertArrayEquals(previous, Files.readAllBytes(output));
    try (Stream<Path> files = Files.list(directory)) {
      assertEquals(List.of(output, zarr), files.sorted().toList());
    }
  }

  @Test
  void invalidRequestsAreNamed() throws IOException {
    Path zarr = SampleResults.writeResult(directory, 2, 2, 0);
    Path output = directory.resolve("out.nc");
    assertInvalid(
        "must be .nc, .tif or .png", () -> Exporter.export(zarr, directory.resolve("a.jpg"), null));
    assertInvalid("its arrays are peak, total, spread", () -> Exporter.export(zarr, output, "lat"));
    assertInvalid("not a Kelvin result", () -> Exporter.export(directory, output, null));
    assertInvalid(
        "not a writable directory", () -> Exporter.export(zarr, directory.resolve("a/b.nc"), null));
    Files.createDirectory(output);
    assertInvalid("is a directory", () -> Exporter.export(zarr, output, null));
  }

  @Test
  void colorScaleClipsOutliersOnly() {
    double[] values = IntStream.rangeClosed(0, 1000).asDoubleStream().toArray();
    assertEquals(new ColorScale(0, 1000, false, false), ColorScale.fitValues(List.of(values)));
    values[1000] = 1e9;
    assertEquals(new ColorScale(0, 995, false, true), ColorScale.fitValues(List.of(values)));
  }

  @Test
  void ticksAreRoundAtAnyMagnitude() {
    assertEquals(
        List.of("170°E", "180°", "170°W"),
        Ticks.chooseValues(170, 190, 3, true).stream().map(Ticks::formatLongitude).toList());
    assertEquals(
        List.of("0.1", "0.2", "0.3"),
        Ticks.chooseValues(0.1, 0.3, 3, false).stream().map(Ticks::formatNumber).toList());
    assertEquals(
        List.of("-1E+308", "0", "1E+308"),
        Ticks.chooseValues(-1.7e308, 1.7e308, 4, false).stream().map(Ticks::formatNumber).toList());
    assertEquals(List.of(BigDecimal.valueOf(5)), Ticks.chooseValues(5, 5, 7, false));
  }

  private FileChannel createFile(String name) throws IOException {
    return FileChannel.open(
        directory.resolve(name), StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
  }

  private static void assertInvalid(String expectedText, Executable action) {
    KelvinException error = assertThrows(KelvinException.class, action);
    assertEquals(ErrorCode.INVALID_INPUT, error.getCode());
    assertTrue(error.getMessage().contains(expectedText), error.getMessage());
  }
}
