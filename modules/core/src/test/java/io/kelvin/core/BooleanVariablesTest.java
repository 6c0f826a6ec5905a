package io.kelvin.core;

import static io.kelvin.core.TestQueries.assertFails;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class BooleanVariablesTest {
  private static final DatasetStats STATS =
      new DatasetStats(
          8,
          Map.of(
              "cloud", new VariableStats("cloud", "", 0, 1, 0, true, 8),
              "land", new VariableStats("land", "", 0, 0, Double.MAX_EXPONENT, true, 8),
              "flags", new VariableStats("flags", "", 0, 7, 0, true, 8),
              "fraction", new VariableStats("fraction", "", 0, 1, -3, true, 8)));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "~cloud",
        "~(cloud | (flags > 2))",
        "~(cloud & True)",
        "~(cloud * land)",
        "~cloud & ~land",
        "~cloud | (flags > 2)",
        "~cloud and flags",
        "~cloud == 1",
        "flags if ~cloud else 0",
        "flags * ~cloud"
      })
  void ambiguousInversionIsInvalid(String text) {
    assertFails(ErrorCode.INVALID_QUERY, "write \"not\"", () -> checkQuery(text, "flags"));
    assertFails(ErrorCode.INVALID_QUERY, "write \"not\"", () -> checkQuery("flags", text));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "not cloud",
        "~cloud & (flags > 2)",
        "~cloud & ~land & (flags > 2)",
        "~cloud & 4",
        "~~cloud",
        "~(cloud == 1)",
        "~flags",
        "~fraction",
        "flags & ~1",
        "-1 - cloud"
      })
  void otherInversionIsValid(String text) {
    assertDoesNotThrow(() -> checkQuery(text, text));
  }

  private static void checkQuery(String where, String value) {
    BooleanVariables.checkInversions(
        QueryParser.parse(
            """
            {"dataset": "d", "bbox": [0, 0, 1, 1], "grid": {"resolution": 1}, "where": "%s",
             "aggregates": {"total": {"op": "sum", "value": "%s"}}}
            """
                .formatted(where, value)),
        STATS);
  }
}
