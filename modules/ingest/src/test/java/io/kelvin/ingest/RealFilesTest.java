package io.kelvin.ingest;

import static io.kelvin.ingest.Readings.decode;
import static io.kelvin.ingest.Readings.parseOptions;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kelvin.core.Json;
import io.kelvin.format.ColumnDecoder;
import io.kelvin.format.TileData;
import io.kelvin.format.TileEncoder;
import io.kelvin.format.TileFormat;
import io.kelvin.format.TileIndex;
import io.kelvin.format.TileValidator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/** Compares published satellite files, kept beside the repository, with their manifest. */
class RealFilesTest {
  private static final Path DIRECTORY = Path.of("../../../shared/real-files");

  @TestFactory
  Stream<DynamicTest> matchesManifest() throws IOException {
    assumeTrue(Files.isDirectory(DIRECTORY), DIRECTORY + " is absent");
    Map<?, ?> manifest =
        (Map<?, ?>) Json.parse(Files.readAllBytes(DIRECTORY.resolve("manifest.json")));
    return ((List<?>) manifest.get("files"))
        .stream()
            .map(entry -> (Map<?, ?>) entry)
            .map(
                entry ->
                    DynamicTest.dynamicTest((String) entry.get("file"), () -> checkFile(entry)));
  }

  @Test
  void keepsAmsr2FlagsAboveTheirValidRange() {
    Path path = DIRECTORY.resolve("SS_AMSR2-L2B_v08_r38622-v02.0-fv01.0.nc");
    assumeTrue(Files.exists(path), path + " is absent");
    TileData tile = TileReader.read(path, IngestOptions.DEFAULTS);
    double[] flags = decode(tile, "l2p_flags");
    double[] lats = decode(tile, "lat");
    double[] times = decode(tile, "time");
    assertEquals(
        105_536,
        IntStream.range(0, flags.length)
            .filter(index -> !Double.isNaN(flags[index] + lats[index] + times[index]))
            .filter(index -> ((long) flags[index] & 2) == 0)
            .count());
  }

  private static void checkFile(Map<?, ?> entry) {
    Path path = DIRECTORY.resolve((String) entry.get("file"));
    boolean hasNoTime = ((Map<?, ?>) entry.get("time")).get("rule").equals("not available");
    IngestOptions options =
        hasNoTime ? parseOptions("--time", "2026-01-01") : IngestOptions.DEFAULTS;
    FileDescription description = TileReader.inspect(path, options);
    TileData tile = TileReader.read(path, options);
    assertEquals(
        description.variables().stream().map(FileDescription.Variable::name).toList(),
        Readings.getVariableNames(tile));
    assertEquals(description.readingCount(), TileEncoder.encode(tile).readingCount());
    assertArrayEquals(
        hashReadings(tile, TileFormat.VERSION_1), hashReadings(tile, TileFormat.VERSION_2));

    double[] lats = decode(tile, "lat");
    double[] lons = decode(tile, "lon");
    double[] times = decode(tile, "time");
    int[] located =
        IntStream.range(0, lats.length)
            .filter(
                index ->
                    Math.abs(lats[index]) <= 90
                        && lons[index] >= -180
                        && lons[index] <= 360
                        && !Double.isNaN(times[index]))
            .toArray();
    List<?> measurements = (List<?>) entry.get("measurements");
    for (Object item : measurements) {
      Map<?, ?> measurement = (Map<?, ?>) item;
      String source = ((String) measurement.get("path")).replace("band ", "band_");
      List<double[]> components =
          description.variables().stream()
              .filter(variable -> variable.path().equals(source))
              .map(variable -> decode(tile, variable.name()))
              .toList();
      assertFalse(components.isEmpty(), source);
      checkStatistics(measurement, components, located);
      if (measurement.equals(measurements.getFirst())
          && entry.get("extent_of_valid_readings") instanceof Map<?, ?> extent) {
        int[] valid =
            Arrays.stream(located)
                .filter(index -> !Double.isNaN(components.getFirst()[index]))
                .toArray();
        checkExtent(extent.get("lat"), lats, valid, 2e-5);
        checkExtent(extent.get("lon_as_stored"), lons, valid, 2e-5);
        if (extent.get("time_utc") instanceof List<?> range) {
          checkExtent(
              range.stream().map(text -> Instant.parse((String) text).toEpochMilli()).toList(),
              times,
              valid,
              0);
        }
      }
    }
  }

  /** Returns a hash of the bits of all values of each stored reading, sorted. */
  private static long[] hashReadings(TileData data, TileFormat format) {
    ByteBuffer tile = ByteBuffer.wrap(TileEncoder.encode(data, format).bytes());
    TileIndex index = TileValidator.validate(tile);
    ColumnDecoder decoder = new ColumnDecoder();
    double[] page = new double[ColumnDecoder.OUTPUT_LENGTH];
    LongStream.Builder readings = LongStream.builder();
    for (int chunk : IntStream.range(0, index.getChunkCount()).toArray()) {
      long[] hashes = new long[index.getReadingCount(chunk)];
      boolean[] hasValue = new boolean[hashes.length];
      for (int column = 0; column < index.getColumnCount(); column++) {
        if (TileIndex.isCoarse(column)) {
          continue;
        }
        decoder.open(
            index,
            chunk,
            column,
            needed -> tile.slice(index.getOffset(chunk, needed), index.getLength(chunk, needed)));
        for (int start = 0, length; (length = decoder.read(page)) > 0; start += length) {
          for (int i = 0; i < length; i++) {
            long bits = hashes[start + i] ^ Double.doubleToLongBits(page[i]);
            hashes[start + i] = Long.rotateLeft(bits * 0x9e3779b97f4a7c15L, 31);
            hasValue[start + i] |= !Double.isNaN(page[i]);
          }
        }
      }
      IntStream.range(0, hashes.length)
          .filter(i -> hasValue[i])
          .forEach(i -> readings.add(hashes[i]));
    }
    return readings.build().sorted().toArray();
  }

  private static void checkStatistics(
      Map<?, ?> expected, List<double[]> components, int[] indices) {
    DoubleSummaryStatistics actual =
        components.stream()
            .flatMapToDouble(values -> Arrays.stream(indices).mapToDouble(index -> values[index]))
            .filter(value -> !Double.isNaN(value))
            .summaryStatistics();
    String path = (String) expected.get("path");
    assertEquals(getNumber(expected.get("valid_readings")), (double) actual.getCount(), path);
    assertEquals(
        getNumber(expected.get("sum")), actual.getSum(), 1e-6 * Math.abs(actual.getSum()), path);
    if (actual.getCount() > 0) {
      // The manifest unpacks in float64, so a value near 0 differs relative to the whole range.
      double tolerance = 1e-6 * Math.max(Math.abs(actual.getMin()), Math.abs(actual.getMax()));
      assertEquals(getNumber(expected.get("min")), actual.getMin(), tolerance, path);
      assertEquals(getNumber(expected.get("max")), actual.getMax(), tolerance, path);
    }
  }

  private static void checkExtent(
      Object expected, double[] values, int[] indices, double tolerance) {
    DoubleSummaryStatistics actual =
        Arrays.stream(indices).mapToDouble(index -> values[index]).summaryStatistics();
    assertEquals(getNumber(((List<?>) expected).getFirst()), actual.getMin(), tolerance);
    assertEquals(getNumber(((List<?>) expected).getLast()), actual.getMax(), tolerance);
  }

  private static double getNumber(Object value) {
    return ((Number) value).doubleValue();
  }
}
