package io.kelvin.ingest.projection;

import static io.kelvin.ingest.Readings.assertRefused;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.core.crs.CoordinateSystem;
import io.kelvin.core.crs.Datum;
import io.kelvin.core.crs.ProjString;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WktTest {
  private static final String TEXT =
      """
      PROJCS["a ""quoted"" [name]", GEOGCS["b", DATUM["c", SPHEROID["d", 6378137, 298.257223563]],
        PRIMEM["Greenwich", 0], UNIT["degree", 0.0174532925199433]],
        PROJECTION["Transverse_Mercator"], PARAMETER["latitude_of_origin", 0],
        PARAMETER["central_meridian", 15], PARAMETER["scale_factor", 0.9996],
        PARAMETER["false_easting", 500000], PARAMETER["false_northing", 0], UNIT["metre", 1]]""";

  private static String appendElement(String element) {
    return TEXT.substring(0, TEXT.length() - 1) + "," + element + "]";
  }

  @Test
  void ignoresCaseBracketStyleAndLineEndings() {
    CoordinateSystem expected = ProjString.parseSystem("+proj=utm +zone=33", Datum.WGS84);
    String variant =
        TEXT.toLowerCase(Locale.ROOT).replace('[', '(').replace(']', ')').replace("\n", "\r\n");
    assertEquals(expected.parameters(), Wkt.parseSystem(TEXT).parameters());
    assertEquals(Wkt.parseSystem(TEXT), Wkt.parseSystem(variant));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "latitude_of_origin",
        "central_meridian",
        "scale_factor",
        "false_easting",
        "false_northing"
      })
  void refusesMissingParameter(String name) {
    String text = TEXT.replaceFirst("PARAMETER\\[\"" + name + "[^]]*],", "");
    assertRefused(() -> Wkt.parseSystem(text), name + " is missing");
  }

  @Test
  void refusesUnknownParameterAndAxisDirection() {
    assertRefused(() -> Wkt.parseSystem(appendElement("PARAMETER[\"rotation\", 5]")), "rotation");
    assertRefused(() -> Wkt.parseSystem(appendElement("AXIS[\"x\", WEST]")), "west");
  }

  @Test
  void refusesTruncatedOrDeeplyNestedText() {
    for (int length = 0; length < TEXT.length(); length++) {
      String prefix = TEXT.substring(0, length);
      assertRefused(() -> Wkt.parseSystem(prefix), "malformed");
    }
    assertRefused(() -> Wkt.parseSystem("A[".repeat(100_000) + "]".repeat(100_000)), "malformed");
    assertRefused(() -> Wkt.parseSystem("A[" + "\"a\"".repeat(100_000)), "malformed");
  }
}
