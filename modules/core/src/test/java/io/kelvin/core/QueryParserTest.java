package io.kelvin.core;

import static io.kelvin.core.TestQueries.assertFails;
import static io.kelvin.core.TestQueries.createText;
import static io.kelvin.core.TestQueries.parseQuery;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueryParserTest {
  private static final String FULL_QUERY =
      """
      {
        "dataset": "swath", "bbox": [170, -10, -170, 10],
        "time": ["2026-01-01T00:00:00Z", "2026-01-15"],
        "grid": {"resolution": 0.01, "time_step": "P7D"},
        "where": "quality >= 3 and flags & 4 == 0 and lat < 5",
        "mask": {"type": "Polygon", "coordinates": [[[170, 0], [190, 0], [180, 9], [170, 0]]]},
        "aggregates": {
          "spread": {"op": "std", "value": "sst", "ddof": 1},
          "middle": {"op": "median", "value": "(sst)"},
          "bins": {"op": "histogram", "value": "sst", "range": [270, 310], "bins": 16},
          "top": {"op": "best", "score": "-red", "values": ["time", "red * 2"]}
        },
        "strategy": "hybrid", "group_count": 2, "snapshot_version": 9, "cache": false
      }
      """;

  @Test
  void readsEveryMember() {
    Query query = QueryParser.parse(FULL_QUERY);
    Expression sst = new Expression.Variable("sst");
    assertEquals(20, query.grid().mapping().getExtent().spanX());
    assertEquals(2 * 2000 * 2000, query.grid().getCellCount());
    assertEquals(
        List.of(
            new Aggregate.Std("spread", sst, 1),
            new Aggregate.Percentile("middle", sst, 50, Aggregate.PercentileMethod.LINEAR),
            new Aggregate.Histogram("bins", sst, 270, 310, 16, 0x1p-30)),
        query.aggregates().subList(0, 3));
    assertEquals(List.of("top_time", "top_1"), query.aggregates().get(3).getArrayNames());
    assertEquals(
        List.of("sst", "-red", "time", "red * 2").stream().map(Expression::parse).toList(),
        query.getInputs());
    assertEquals(Set.of("flags", "quality", "red", "sst"), query.getVariableNames());
    assertEquals(Strategy.HYBRID, query.strategy());
    assertEquals(2, query.groupCount());
    assertEquals(OptionalLong.of(9), query.snapshotVersion());
    assertFalse(query.cache());
  }

  @Test
  void readsFilesWithByteOrderMarkAndCarriageReturns() {
    String saved = "\uFEFF" + FULL_QUERY.replace("\n", "\r\n");
    Query expected = QueryParser.parse(FULL_QUERY);
    for (byte[] bytes : List.of(saved.getBytes(UTF_8), saved.getBytes(UTF_16LE))) {
      Query query = QueryParser.parse(bytes);
      assertEquals(expected.aggregates(), query.aggregates());
      assertEquals(expected.grid(), query.grid());
      assertEquals(saved.substring(1), query.json());
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'wher': '1' | unknown key "wher"
          'footprints': 'center' | footprints must be true, false or "centre"
          'footprints': true, 'aggregates': {'a': {'op': 'median', 'value': 'x'}} | cannot be weighted by overlap
          'footprints': true, 'aggregates': {'a': {'op': 'std', 'value': 'x'}} | cannot be weighted by overlap
          'footprints': 'centre', 'aggregates': {'a': {'op': 'coverage'}} | requires "footprints": true
          'aggregates': {'a': {'op': 'coverage'}} | requires "footprints": true
          'dataset': 5 | dataset must be a string, got 5
          'bbox': [0, -3, 10, -7] | south (-3) must be less than north (-7)
          'bbox': [0, 0, 10] | [west, south, east, north], got [0,0,10]
          'bbox': [0, 0, 10, 100] | north must be in [-90, 90], got 100
          'bbox': [5, 0, 5, 10] | must be in (0, 360], got 0
          'bbox': [-180, 0, 360, 10] | got 540
          'bbox': [0, 0, 10.4, 9.7] | it divides is [0, 0, 10, 10]
          'bbox': [170, 79.4, -170.2, 90] | it divides is [170, 79, -170, 90]
          'grid': {'resolution': 0.7} | it divides is [-180, -90, 179.8, 89.9]
          'grid': {'resolution': 0} | grid.resolution must be in (0, 180]
          'grid': {'resolution': 1, 'width': 5} | either resolution, or width and height
          'grid': {'width': 5} | grid.height is missing
          'grid': {'width': 0, 'height': 1} | grid.width must be at least 1, got 0
          'grid': {'width': 2.5, 'height': 1} | got 2.5
          'grid': {'resolution': 1, 'time_step': 'P1D'} | requires time
          'time': ['2026', '2027'], 'grid': {'resolution': 1, 'time_step': 'P1DT1H'} | got "P1DT1H"
          'time': ['2026', '2027'], 'grid': {'resolution': 1, 'time_step': 'P0D'} | got "P0D"
          'time': ['2026-02-30', '2027'] | time[0] is not a valid time: "2026-02-30"
          'time': ['2026', '01/02/2027'] | time[1] must be an ISO 8601
          'time': ['2026-01-01', '2026-01-01'] | start < end
          'strategy': 'fast' | got "fast"
          'group_count': 2 | requires the strategy hybrid
          'snapshot_version': -1 | at least 0, got -1
          'cache': 'no' | cache must be true or false
          'where': 'a >' | where: expected a number
          'aggregates': {} | 1 to 64 entries
          'aggregates': {'a': {'op': 'avg'}} | got "avg"
          'aggregates': {'a': {'op': 'sum'}} | aggregates.a.value is missing
          'aggregates': {'a': {'op': 'count', 'bins': 1}} | unknown key "bins"
          'aggregates': {'lat': {'op': 'count'}} | "lat" is both a coordinate
          'aggregates': {'../a': {'op': 'count'}} | array name "../a"
          'aggregates': {'zarr.json': {'op': 'count'}} | array name "zarr.json"
          'aggregates': {'a': {'op': 'percentile', 'value': 'x', 'q': 101}} | [0, 100], got 101
          'aggregates': {'a': {'op': 'median', 'value': 'x', 'method': 'lower'}} | linear or inverted_cdf
          'aggregates': {'a': {'op': 'best', 'score': 'x', 'values': []}} | at least one
          'aggregates': {'a': {'op': 'best', 'score': 'x', 'values': ['y', 'y']}} | "a_y" is both
          'aggregates': {'a': {'op': 'histogram', 'value': 'x', 'range': [1, 1], 'bins': 2}} | got [1,1]
          'aggregates': {'a_bin': {'op': 'count'}, 'a': {'op': 'histogram', 'value': 'x', 'range': [0, 1], 'bins': 2}} | "a_bin" is both
          'mask': {'type': 'Point', 'coordinates': [0, 0]} | got "Point"
          'mask': {'type': 'FeatureCollection', 'features': []} | no polygon
          'mask': {'type': 'Polygon', 'coordinates': [[[0, 0], [1, 95], [2, 0]]]} | coordinates[0][1] must be
          'mask': {'type': 'Polygon', 'coordinates': [[[170, 0], [-170, 0], [175, 5]]]} | ambiguous
          """)
  void rejectsInvalidMembers(String members, String expectedText) {
    assertFails(ErrorCode.INVALID_QUERY, expectedText, () -> parseQuery(members));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'grid': {'resolution': 1e-9} | width at grid.resolution
          'grid': {'width': 1e30, 'height': 1} | grid.width
          'grid': {'width': 1000000, 'height': 1000000} | is 1000000000000; the limit
          'time': ['2000', '2030'], 'grid': {'resolution': 1, 'time_step': 'PT1S'} | is 946771200; the limit
          'aggregates': {'a': {'op': 'histogram', 'value': 'x', 'range': [0, 1], 'bins': 70000}} | bins is 70000
          """)
  void refusesResultsPastALimit(String members, String expectedText) {
    assertFails(ErrorCode.REFUSED, expectedText, () -> parseQuery(members));
  }

  @Test
  void rejectsOversizedText() {
    String text = createText("") + " ".repeat(QueryLimits.MAX_QUERY_BYTES);
    assertFails(ErrorCode.TOO_LARGE, "the limit is 1048576", () -> QueryParser.parse(text));
    String ring = "[0,0],".repeat(QueryLimits.MAX_VERTEX_COUNT) + "[0,0]";
    assertFails(
        ErrorCode.INVALID_QUERY,
        "more than 50000 vertices",
        () -> parseQuery("'mask': {'type': 'Polygon', 'coordinates': [[" + ring + "]]}"));
  }

  @ParameterizedTest
  @CsvSource({
    "2026, 2026-01-01T00:00:00Z",
    "2026-03, 2026-03-01T00:00:00Z",
    "2026/3/4, 2026-03-04T00:00:00Z",
    "20260304T050607Z, 2026-03-04T05:06:07Z",
    "2026-03-04 05:06, 2026-03-04T05:06:00Z",
    "2026-03-04T05, 2026-03-04T05:00:00Z",
    "2026-03-04 05:06:07 UTC, 2026-03-04T05:06:07Z",
    "2026-03-04T05:06:07.25-05:30, 2026-03-04T10:36:07.250Z",
    "2026-03-04T00:00:00+0100, 2026-03-03T23:00:00Z",
    "2026-03-04T05:06:07.0009Z, 2026-03-04T05:06:07.001Z",
    "1969-12-31T23:59:59.9975Z, 1969-12-31T23:59:59.998Z"
  })
  void readsTimesAsUsersTypeThem(String text, Instant expected) {
    Grid grid = parseQuery("'time': ['" + text + "', '2030']").grid();
    assertEquals(expected, Instant.ofEpochMilli(grid.startMillis()));
  }

  @Test
  void monthlyStepsClampTheDayAndTheLastStepEndsWithTheRange() {
    Grid grid =
        parseQuery(
                "'time': ['2024-01-31', '2024-04-15'], 'grid': {'resolution': 1, 'time_step': 'P1M'}")
            .grid();
    assertEquals(
        List.of("2024-01-31", "2024-02-29", "2024-03-31", "2024-04-15"),
        IntStream.rangeClosed(0, grid.getStepCount())
            .mapToObj(
                step ->
                    Instant.ofEpochMilli(grid.getStepStartMillis(step)).toString().substring(0, 10))
            .toList());
  }

  @Test
  void suggestedBoxIsValid() {
    Random random = new Random(1);
    for (int trial = 0; trial < 2000; trial++) {
      String grid = ", 'grid': {'resolution': " + (1 + random.nextInt(9000)) / 100.0 + "}";
      double west = random.nextDouble(-180, 360);
      double east = random.nextDouble(Math.max(-180, west - 359), Math.min(360, west + 359));
      String bbox =
          String.format(Locale.ROOT, "[%s, %s, %s, 90]", west, random.nextDouble(-90, 89), east);
      String message =
          assertThrows(KelvinException.class, () -> parseQuery("'bbox': " + bbox + grid))
              .getMessage();
      String suggestion = message.substring(message.lastIndexOf('['));
      assertTrue(parseQuery("'bbox': " + suggestion + grid).grid().width() > 0, message);
    }
  }

  @Test
  void mutatedQueriesParseOrFailCleanly() {
    String[] fragments =
        ("null true 0 -1 1e999 1e-320 99999999999999999999 [] {} [[ \" \"\" \\u0000 \\ud800 ( ) ** ` , : ."
                + " e _ 0x % %s not if min( T Z P9999999999Y é \uFEFF 9 - +")
            .split(" ", -1);
    Random random = new Random(2);
    int acceptedCount = 0;
    for (int trial = 0; trial < 40_000; trial++) {
      StringBuilder text = new StringBuilder(FULL_QUERY);
      for (int edit = random.nextInt(3); edit >= 0; edit--) {
        int start = random.nextInt(text.length());
        String fragment = random.nextInt(4) == 0 ? "" : fragments[random.nextInt(fragments.length)];
        text.replace(start, start + random.nextInt(5), fragment);
      }
      try {
        QueryParser.parse(text.toString());
        acceptedCount++;
      } catch (KelvinException failure) {
        assertTrue(
            Set.of(ErrorCode.INVALID_QUERY, ErrorCode.REFUSED).contains(failure.getCode()),
            text::toString);
        assertFalse(
            failure.getMessage().matches("(?s).*(StreamRead|Feature\\.|REDACTED).*"),
            failure::getMessage);
      }
    }
    assertNotEquals(0, acceptedCount);
  }
}
