package io.kelvin.core;

import static io.kelvin.core.TestQueries.assertFails;
import static io.kelvin.core.TestQueries.createText;
import static io.kelvin.core.TestQueries.parseQuery;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class BitOperationsTest {
  private static final DatasetStats STATS =
      new DatasetStats(
          8,
          Map.of(
              "wide", new VariableStats("wide", "", 0, 0x1p60, 0, false, 64),
              "signed", new VariableStats("signed", "", -0x1p53, 7, 0, false, 64),
              "narrow", new VariableStats("narrow", "", 0, 0x1p53 - 1, 0, false, 64)));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "wide & 1",
        "signed & 1",
        "wide >> 60",
        "~wide",
        "(wide // 4) & 1",
        "(wide if narrow else 0) & 1",
        "narrow & 0xFFFFFFFFFFFFFFE",
        "narrow & 9007199254740993",
        "narrow & ~(1 << 60)",
        "narrow & ((1 << 60) - 1)",
        "narrow & (2 ** 62 | 1)",
        "narrow | 1 << 60",
        "narrow << 8 ^ 1"
      })
  void inexactBitOperationIsInvalid(String text) {
    assertFails(ErrorCode.INVALID_QUERY, "2^53", () -> checkExpression(text));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "narrow & 1",
        "~narrow ^ 5",
        "narrow & (1 << 60)",
        "narrow & 0x8000000000000000",
        "narrow & (1 << 60 | 1 << 61)",
        "(narrow & 255) << 40 | 1",
        "wide / 2 > 9007199254740993",
        "(wide > 3) & (narrow > 2)",
        "(1 if wide else 2) & narrow",
        "(narrow * 1e6) >> 3"
      })
  void exactBitOperationIsValid(String text) {
    assertDoesNotThrow(() -> checkExpression(text));
  }

  @Test
  void roundedLiteralHasItsNearestValue() {
    for (long integer : new long[] {(1L << 53) + 1, (1L << 53) + 3, (1L << 54) - 1, -1L >>> 1}) {
      assertEquals((double) integer, Expression.parse(Long.toString(integer)).evaluate(_ -> 0));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "~((a > 3) * (a < 8))",
        "~((a > 3) + isnan(a))",
        "~max(a > 3, a < 1)",
        "~((a > 3) * (a < 8) | (a == 0))",
        "~(a > 3 if a else a < 8)"
      })
  void invertedArithmeticOnConditionsIsInvalidUnlessAcceptedEarlier(String text) {
    String query = createText("'where': '" + text + "'");
    assertFails(ErrorCode.INVALID_QUERY, "~ of arithmetic", () -> QueryParser.parse(query));
    assertDoesNotThrow(() -> QueryParser.parse(query, LanguageVersion.V1));
  }

  @Test
  void invertedArithmeticWithANumberIsBitwise() {
    assertEquals(-5, Expression.parse("~((a > 3) * 4)").evaluate(_ -> 5));
  }

  private static void checkExpression(String text) {
    BitOperations.checkExactness(parseQuery("'where': '" + text + "'"), STATS);
  }
}
