package io.kelvin.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class QueryIdentityTest {
  private static final String QUERY =
      """
      {'dataset': 'd', 'bbox': [0, 0, 10, 10], 'time': ['2026-01-01', '2026-02-01'],
       'grid': {'width': 10, 'height': 10, 'time_step': 'P1D'}, 'where': 'q > 1',
       'mask': {'type': 'Polygon', 'coordinates': [[[0, 0], [9, 0], [9, 9], [0, 0]]]},
       'aggregates': {
         'low': {'op': 'min', 'value': 'a'},
         'high': {'op': 'max', 'value': 'a'},
         'total': {'op': 'sum', 'value': 'a', 'weight': 'w', 'where': 'f == 0'},
         'bins': {'op': 'histogram', 'value': 'b', 'range': [0, 8], 'bins': 4},
         'top': {'op': 'best', 'score': 's', 'values': ['a', 'b']}}}
      """;

  private static final String PROJECTED_QUERY =
      """
      {'dataset': 'd', 'aggregates': {'n': {'op': 'count'}},
       'grid': {'crs': 'EPSG:6931', 'extent': [0, 0, 1000, 1000], 'resolution': 100}}
      """;

  @Test
  void timeRangeSnapshotNamesAndSpellingAreIgnored() {
    Map<String, String> replacements =
        Map.of(
            "'2026-02-01'", "'2026-03-01'",
            "'dataset'", "'snapshot_version': 3, 'cache': true, 'strategy': 'auto', 'dataset'",
            "'low'", "'least'",
            "'top'", "'winner'",
            "q > 1", "(q>1.0)",
            "[0, 0, 10, 10]", "[0.0, -0.0, 1e1, 10.0]",
            "[0, 8]", "[0.0, 8.0]",
            "[9, 9]", "[9.0, 9.0]",
            "'width': 10, 'height': 10", "'resolution': 1",
            "'op': 'min', 'value': 'a'", "'value': 'a', 'op': 'min'");
    replacements.forEach(
        (text, replacement) ->
            assertEquals(computeKey(QUERY), computeKey(replace(QUERY, text, replacement)), text));
    assertEquals(
        computeKey(PROJECTED_QUERY), computeKey(replace(PROJECTED_QUERY, "'EPSG:6931'", "6931")));
  }

  @Test
  void everyOtherChangeGivesAnotherKey() {
    List<String> variants =
        List.of(
            QUERY,
            replace(QUERY, "'d'", "'e'"),
            replace(QUERY, "[0, 0, 10, 10]", "[0, 0, 10.000000000000002, 10]"),
            replace(QUERY, "[0, 0, 10, 10]", "[1, 0, 11, 10]"),
            replace(QUERY, "'width': 10", "'width': 11"),
            replace(QUERY, "'P1D'", "'P2D'"),
            replace(QUERY, ", 'time_step': 'P1D'", ""),
            replace(QUERY, "q > 1", "q >= 1"),
            replace(QUERY, "q > 1", "q > 1.0000000000000002"),
            replace(QUERY, "q > 1", "q + 0 > 1"),
            replace(QUERY, "q > 1", "r > 1"),
            replace(QUERY, "[9, 9]", "[8, 9]"),
            replace(QUERY, "'min'", "'max'"),
            replace(replace(QUERY, "'max'", "'min'"), "'low': {'op': 'min'", "'low': {'op': 'max'"),
            replace(QUERY, "'w'", "'v'"),
            replace(QUERY, "f == 0", "f == 1"),
            replace(QUERY, "[0, 8]", "[0, 9]"),
            replace(QUERY, "'bins': 4", "'bins': 5"),
            replace(QUERY, "['a', 'b']", "['b', 'a']"),
            PROJECTED_QUERY,
            replace(PROJECTED_QUERY, "6931", "6932"),
            replace(PROJECTED_QUERY, "[0, 0, 1000, 1000]", "[0, 100, 1000, 1100]"),
            replace(PROJECTED_QUERY, "'resolution': 100", "'resolution': 50"),
            replace(PROJECTED_QUERY, "'dataset'", "'bbox': [0, 80, 10, 90], 'dataset'"));
    Map<String, String> variantsByKey = new HashMap<>();
    variants.forEach(
        variant -> assertNull(variantsByKey.put(computeKey(variant), variant), variant));
  }

  @Test
  void languageVersionEdgeToleranceAndEncodingEachChangeTheKey() {
    Query query = parseQuery(QUERY, LanguageVersion.V2);
    String key = computeKey(query, LanguageVersion.V2, "");
    assertNotEquals(key, computeKey(query, LanguageVersion.V1, ""));
    assertNotEquals(key, computeKey(query, LanguageVersion.V2, "float32"));
    Query intolerantQuery = parseQuery(QUERY, LanguageVersion.V1);
    assertNotEquals(
        key, computeKey(query.withGrid(intolerantQuery.grid()), LanguageVersion.V2, ""));
    assertNotEquals(
        key, computeKey(intolerantQuery.withGrid(query.grid()), LanguageVersion.V2, ""));
  }

  @Test
  void timeJsonRestoresTheSteps() {
    Query query = parseQuery(QUERY, LanguageVersion.CURRENT);
    Query laterQuery =
        parseQuery(replace(QUERY, "2026-02-01", "2026-03-01"), LanguageVersion.CURRENT);
    assertEquals(query.grid(), laterQuery.grid().withTime(QueryIdentity.getTimeJson(query)));
    Query timelessQuery = parseQuery(PROJECTED_QUERY, LanguageVersion.CURRENT);
    assertEquals(
        timelessQuery.grid(),
        timelessQuery.grid().withTime(QueryIdentity.getTimeJson(timelessQuery)));
  }

  private static String replace(String query, String text, String replacement) {
    String variant = query.replace(text, replacement);
    assertNotEquals(query, variant, text);
    return variant;
  }

  private static Query parseQuery(String text, LanguageVersion version) {
    return QueryParser.parse(text.replace('\'', '"'), version);
  }

  private static String computeKey(String text) {
    return computeKey(parseQuery(text, LanguageVersion.CURRENT), LanguageVersion.CURRENT, "");
  }

  private static String computeKey(Query query, LanguageVersion version, String encoding) {
    return HexFormat.of().formatHex(QueryIdentity.computeStateKey(query, version, encoding));
  }
}
