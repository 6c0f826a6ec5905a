package io.kelvin.cli.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.KelvinException;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NameTimePatternTest {
  @ParameterizedTest
  @CsvSource({
    "%Y%m%d, 20050101120000-NCEI.nc, 2005-01-01T00:00:00Z",
    ".A%Y%j.%H%M., MOD04.A2024366.2355.061.hdf, 2024-12-31T23:55:00Z",
    "%d-%m-%Y*T%H, rain_03-02-2026_xT07.tif, 2026-02-03T07:00:00Z",
    "%Y%m%d*%H, 20260203_1210.tif, 2026-02-03T12:00:00Z",
    "*%Y%j*, a_2026034_2026034.tif, 2026-02-03T00:00:00Z",
    "(%Y), v99999999_(2026).tif, 2026-01-01T00:00:00Z",
    "_%Y%m%d, a_99999999_20260203.tif, 2026-02-03T00:00:00Z"
  })
  void findsTheTime(String pattern, String name, Instant expected) {
    assertEquals(expected, new NameTimePattern(pattern).findTime(name));
  }

  @ParameterizedTest
  @CsvSource({
    "%Y%m%d, LC08_20170813_20170814.TIF, add the text",
    "_%Y%m%d_, ndvi_20260301_20260105_v1.tif, add the text",
    "%Y%m%d*T%H, 20260301_T07_T09.tif, add the text",
    "%Y%m%d, a_20260230.tif, no valid time",
    "%Y%m%d, orbit120260203.tif, no valid time",
    "%Y%d, a.tif, needs %Y",
    "%y%m%d, a.tif, has %y"
  })
  void refusesAnAmbiguousOrAbsentTime(String pattern, String name, String expected) {
    String message =
        assertThrows(KelvinException.class, () -> new NameTimePattern(pattern).findTime(name))
            .getMessage();
    assertTrue(message.contains(expected), message);
  }
}
