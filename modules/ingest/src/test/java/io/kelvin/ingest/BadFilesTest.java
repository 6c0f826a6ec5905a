package io.kelvin.ingest;

import static io.kelvin.ingest.Readings.FIXTURES;
import static io.kelvin.ingest.Readings.assertRefused;
import static io.kelvin.ingest.Readings.parseOptions;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BadFilesTest {
  private static final IngestOptions OPTIONS = parseOptions("--time", "2026-01-01");

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "classic_1.nc",
        "classic_5.nc",
        "filters.nc",
        "encoding_plain.tif",
        "encoding_zstd_bigtiff.tif"
      })
  void refusesTruncatedFileBeforeReadingValues(String fileName) throws IOException {
    byte[] bytes = Files.readAllBytes(FIXTURES.resolve(fileName));
    Path path = directory.resolve(fileName);
    for (int length = bytes.length - 1; length >= 8; length -= 1 + bytes.length / 100) {
      Files.write(path, Arrays.copyOf(bytes, length));
      assertRefused(() -> TileReader.inspect(path, OPTIONS), path + ": ", "truncated");
    }
  }

  /**
   * A changed byte that no checksum covers may go unnoticed, but must not cause another failure.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "classic_2.nc",
        "polar_stereographic.nc",
        "filters.nc",
        "encoding_lzw_predictor.tif",
        "encoding_zstd_bigtiff.tif",
        "crs_albers.tif"
      })
  void namesFileWithCorruptBytes(String fileName) throws IOException {
    byte[] original = Files.readAllBytes(FIXTURES.resolve(fileName));
    Path path = directory.resolve(fileName);
    Random random = new Random(1);
    int refusedCount = 0;
    for (int trial = 0; trial < 300; trial++) {
      byte[] bytes = original.clone();
      bytes[random.nextInt(trial % 2 == 0 ? bytes.length : Math.min(bytes.length, 400))] ^=
          (byte) (1 + random.nextInt(255));
      Files.write(path, bytes);
      try (TileSource source = TileReader.open(path, OPTIONS)) {
        if (source.getDescription().estimatedHeapBytes() < 16 << 20) {
          source.read();
        }
      } catch (KelvinException e) {
        assertTrue(e.getMessage().startsWith(path + ": "), e.getMessage());
        refusedCount++;
      }
    }
    assertTrue(refusedCount > 0);
  }

  @ParameterizedTest
  @CsvSource({
    "'', empty",
    "GRIB0000, GRIB is not supported",
    "BZh91AY, decompress it first",
    "<!DOCTYPE html>, HTML",
    "version https:, Git LFS",
    "lat;lon, unsupported format"
  })
  void namesUnsupportedFormat(String content, String expectedText) throws IOException {
    Path path =
        Files.writeString(directory.resolve("granule.nc"), content, StandardCharsets.US_ASCII);
    assertEquals(
        ErrorCode.INVALID_INPUT,
        assertRefused(() -> TileReader.read(path, OPTIONS), "granule.nc", expectedText).getCode());
  }

  @Test
  void refusesMissingFileAndDirectory() {
    assertRefused(
        () -> TileReader.read(directory.resolve("absent.nc"), OPTIONS), "absent.nc: no such file");
    assertRefused(() -> TileReader.read(directory, OPTIONS), "not a regular file");
  }

  @Test
  void describesButDoesNotReadFileLargerThanHeap() {
    Path path = FIXTURES.resolve("oversized.nc");
    assertTrue(TileReader.inspect(path, OPTIONS).estimatedHeapBytes() > 30_000L * 30_000 * 200 * 8);
    assertEquals(
        ErrorCode.TOO_LARGE,
        assertRefused(() -> TileReader.read(path, OPTIONS), "MiB of heap", "--variables")
            .getCode());
  }

  @ParameterizedTest
  @CsvSource({
    "a.nc, true",
    "B4.TIF, true",
    "a.SUB.nc4, true",
    "a.he5, true",
    "._a.nc, false",
    "a.tif.aux.xml, false",
    "README.md, false"
  })
  void recognizesNamesInDirectories(String fileName, boolean expected) {
    assertEquals(expected, TileReader.isSupportedName(fileName));
  }

  @Test
  void refusesMalformedOverrides() {
    assertRefused(() -> parseOptions("--fill", "sst=abc"), "--fill", "abc");
    assertRefused(() -> parseOptions("--valid-range", "5"), "MIN:MAX");
    assertRefused(() -> parseOptions("--valid-range", "5:1"), "5.0", "1.0");
  }
}
