package io.kelvin.core;

import static io.kelvin.core.TestQueries.assertFails;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonTest {
  @Test
  void parseMembersSkipsOnlyTheOtherTopLevelMembers() {
    String text =
        """
        {"a": {"b": ["}]\\",", {}]}, "b": {"a": 1}, "c": 2 , "d": [3], "e": "\\\\"}""";
    assertEquals(
        Map.of("b", Map.of("a", 1L), "d", List.of(3L)), Json.parseMembers(text, Set.of("b", "d")));
  }

  @Test
  void roundTripsEveryTypeInOrder() {
    String text = "{\"z\":[1,-2.5,1.0E300,18446744073709551616],\"a\":{\"é\\n\":null},\"b\":true}";
    assertEquals(text, Json.write(Json.parse(text)));
  }

  @Test
  void roundTripsEveryCharacter() {
    StringBuilder characters = new StringBuilder();
    IntStream.rangeClosed(0, Character.MAX_VALUE).forEach(code -> characters.append((char) code));
    assertEquals(characters.toString(), Json.parse(Json.write(characters)));
    assertEquals("\"\\u001f\\t/\"", Json.write("\u001f\t/"));
    assertEquals("é/\b", Json.parse(" \"\\u00e9\\/\\b\"\r\n"));
  }

  @Test
  void parsesIntegersByRange() {
    assertEquals(
        List.of(0L, Long.MIN_VALUE, Long.MAX_VALUE, BigInteger.ONE.shiftLeft(63), 100.0, -0.0),
        Json.parse("[-0,-9223372036854775808,9223372036854775807,9223372036854775808,1E+2,-0.0]"));
    assertFails(ErrorCode.INVALID_INPUT, "over 1000", () -> Json.parse("1".repeat(1001)));
  }

  @Test
  void locatesErrors() {
    assertFails(ErrorCode.INVALID_INPUT, "line 3 column 2", () -> Json.parse("[\n1,\n x]"));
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
          {"a": [1,        | End of input
          {"a": NaN}       | without double quotes at line 1 column 7
          ''               | empty
          [1,]             | stray comma
          [,1]             | stray comma
          {"a": 1,}        | stray comma
          {a: 1}           | without double quotes
          {"a" 1}          | Expected ':'
          [1 2]            | Unterminated array
          [01]             | malformed number
          [1.]             | malformed number
          [.5]             | malformed number
          [+1]             | malformed number
          [-]              | malformed number
          [1e]             | malformed number
          [tru]            | without double quotes
          "a               | Unterminated string
          "\\x"            | Invalid escape
          "\\u12g4"        | Malformed Unicode escape
          "a\tb"           | Unescaped control character
          """)
  void rejectsMalformedText(String text, String expectedText) {
    assertFails(ErrorCode.INVALID_INPUT, expectedText, () -> Json.parse(text));
  }

  @Test
  void rejectsDeepNestingAndInvalidUtf8() {
    assertFails(ErrorCode.INVALID_INPUT, "Nesting limit 64", () -> Json.parse("[".repeat(100_000)));
    byte[] latin1 = {'"', (byte) 0xE9, '"'};
    assertFails(ErrorCode.INVALID_INPUT, "UTF-8 at byte 1", () -> Json.parse(latin1));
  }
}
