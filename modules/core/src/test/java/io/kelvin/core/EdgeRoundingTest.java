package io.kelvin.core;

import static io.kelvin.core.TestQueries.assertFails;
import static io.kelvin.core.TestQueries.createText;
import static io.kelvin.core.TestQueries.parseQuery;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

/** Values that rounding moves across a cell edge, a bin edge or a pole. */
final class EdgeRoundingTest {
  @Test
  void decimalCoordinatesLieInTheCellThatStartsAtThem() {
    for (int cellsPerDegree : new int[] {3, 10, 20, 100}) {
      GeographicMapping grid =
          getMapping(parseQuery("'grid': {'resolution': " + 1.0 / cellsPerDegree + "}"));
      for (int index = 0; index < grid.height(); index++) {
        double degrees = (double) (index - 90 * cellsPerDegree) / cellsPerDegree;
        assertEquals(index, grid.findRow(degrees));
        assertEquals(index + 90 * cellsPerDegree, grid.findColumn(degrees));
      }
    }
  }

  @Test
  void earlierQueriesHaveNoTolerance() {
    String text =
        createText(
            "'bbox': [5, 5, 6, 6], 'grid': {'resolution': 0.1}, 'aggregates': {'bins':"
                + " {'op': 'histogram', 'value': 'a', 'range': [0, 1], 'bins': 4}}");
    assertEquals(1, getMapping(QueryParser.parse(text)).findColumn(5.1));
    Query earlier = QueryParser.parse(text, LanguageVersion.V1);
    assertEquals(0, getMapping(earlier).findColumn(5.1));
    assertEquals(0, getMapping(earlier).findRow(5.1));
    assertEquals(0, ((Aggregate.Histogram) earlier.aggregates().getFirst()).edgeToleranceBins());
  }

  @Test
  void maskVerticesSnapToThePolesAndTheAntimeridian() {
    String mask =
        "'mask': {'type': 'Polygon', 'coordinates': [[[-179.99999999999997, %s],"
            + " [180.00000000000006, 89.99999999999997], [0, 3]]]}";
    Query query = parseQuery(mask.formatted("-90.00000000000003"));
    assertArrayEquals(
        new double[] {-180, -90, 180, 90, 0, 3, -180, -90},
        requireNonNull(query.mask()).polygons().getFirst().rings().getFirst());
    assertFails(ErrorCode.INVALID_QUERY, "[-90, 90]", () -> parseQuery(mask.formatted("-90.0001")));
  }

  private static GeographicMapping getMapping(Query query) {
    return (GeographicMapping) query.grid().mapping();
  }
}
