package io.kelvin.core;

import static io.kelvin.core.TestQueries.assertFails;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonTest {
  @Test
  void roundTripsEveryTypeInOrder() {
    String text = "{\"z\":[1,-2.5,1.0E300,18446744073709551616],\"a\":{\"é\\n\":null},\"b\":true}";
    assertEquals(text, Json.write(Json.parse(text)));
  }

  @Test
  void writesNonFiniteNumbersAsStringsAndOmitsNullMembers() {
    assertEquals("{\"a\":\"NaN\"}", Json.write(Json.createObject("a", Double.NaN, "b", null)));
  }

  @Test
  void accessorsCheckTypes() {
    Map<String, Object> object = Json.parseObject("{\"whole\": 3.0, \"fraction\": 3.5}");
    assertEquals(3, Json.getLong(object, "whole"));
    assertEquals(7, Json.getLong(object, "absent", 7));
    assertFails(ErrorCode.INVALID_INPUT, "got 3.5", () -> Json.getLong(object, "fraction"));
    assertFails(
        ErrorCode.INVALID_INPUT, "absent is missing", () -> Json.getString(object, "absent"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"a": 1, "a": 2} | duplicate key "a"
          {"a": 1} x       | line 1
          {"a": 1} {}      | content after the first value
          {"a": [1,        | end-of-input
          {"a": NaN}       | NaN
          ''               | empty
          """)
  void rejectsMalformedText(String text, String expectedText) {
    assertFails(ErrorCode.INVALID_INPUT, expectedText, () -> Json.parse(text));
  }

  @Test
  void rejectsDeepNestingAndInvalidUtf8() {
    assertFails(ErrorCode.INVALID_INPUT, "nesting", () -> Json.parse("[".repeat(100_000)));
    byte[] latin1 = {'"', (byte) 0xE9, '"'};
    assertFails(ErrorCode.INVALID_INPUT, "UTF-8 at byte 1", () -> Json.parse(latin1));
  }
}
