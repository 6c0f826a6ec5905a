package io.kelvin.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Map;
import org.junit.jupiter.api.function.Executable;

/** Builds queries from a valid default and some members in JSON with single quotes. */
final class TestQueries {
  private static final String DEFAULT_MEMBERS =
      "'dataset': 'swath', 'bbox': [-180, -90, 180, 90], 'grid': {'resolution': 1},"
          + " 'aggregates': {'total': {'op': 'count'}}";

  private TestQueries() {}

  static String createText(String members) {
    Map<String, Object> query = parseMembers(DEFAULT_MEMBERS);
    query.putAll(parseMembers(members));
    return Json.write(query);
  }

  static Query parseQuery(String members) {
    return QueryParser.parse(createText(members));
  }

  static void assertFails(ErrorCode code, String expectedText, Executable action) {
    KelvinException failure = assertThrows(KelvinException.class, action);
    assertEquals(code, failure.getCode(), failure.getMessage());
    assertTrue(failure.getMessage().contains(expectedText), failure.getMessage());
  }

  private static Map<String, Object> parseMembers(String members) {
    return Json.parseObject("{" + members.replace('\'', '"') + "}");
  }
}
