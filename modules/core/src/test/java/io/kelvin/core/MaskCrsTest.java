package io.kelvin.core;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MaskCrsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "urn:ogc:def:crs:OGC:1.3:CRS84",
        "urn:ogc:def:crs:EPSG::4269",
        "epsg:4326",
        "http://www.opengis.net/def/crs/EPSG/0/4258"
      })
  void acceptsWgs84AndItsEquivalents(String name) {
    assertNotNull(QueryParser.parse(createQuery(name).getBytes(UTF_8)).mask());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "urn:ogc:def:crs:EPSG::4807",
        "EPSG:4267",
        "EPSG:24326",
        "urn:ogc:def:crs:OGC:1.3:CRS27"
      })
  void rejectsAnotherSystemUnlessTheQueryWasAlreadyAccepted(String name) {
    String query = createQuery(name);
    KelvinException failure =
        assertThrows(KelvinException.class, () -> QueryParser.parse(query.getBytes(UTF_8)));
    assertEquals(ErrorCode.INVALID_QUERY, failure.getCode());
    assertTrue(String.valueOf(failure.getMessage()).contains(name));
    assertNotNull(QueryParser.parse(query, LanguageVersion.CURRENT).mask());
  }

  private static String createQuery(String crsName) {
    return """
        {"dataset": "d", "bbox": [0, 0, 10, 60], "grid": {"resolution": 1},
         "aggregates": {"n": {"op": "count"}},
         "mask": {"type": "FeatureCollection", "crs": {"type": "name", "properties": {"name": "%s"}},
           "features": [{"type": "Feature", "geometry":
             {"type": "Polygon", "coordinates": [[[0, 50], [2, 50], [2, 54]]]}}]}}
        """
        .formatted(crsName);
  }
}
