package io.kelvin.core;

import static io.kelvin.core.TestQueries.assertFails;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExpressionTest {
  private static final Map<String, Double> VARIABLES =
      Map.of("two", 2.0, "missing", Double.NaN, "sst-1 km", 7.0);

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          1 + 2 * 3 - 4 / 8; 6.5
          10 - 3 - 2; 5
          two\u00a0*\u202f3; 6
          -two ** 2; -4
          two ** -1; 0.5
          two ** 3 ** 2; 512
          -two ** -two * 8; -2
          6 & 4 == 4; 1
          1 | 6 & 3 ^ 8; 11
          16 >> 1 + 1; 4
          1 < two < 3; 1
          3 > two > 1; 1
          (3 > two) > 1; 0
          1 < two > 1 != 1; 0
          not 1 == 2; 1
          not 0 and 0; 0
          1 or 0 and 0; 1
          3 and 4; 1
          5 if two > 3 else 6 if two else 7; 6
          5 if two else missing; 5
          5 if missing else 6; NaN
          -7 % 3; 2
          7 % -3; -2
          -7 // 2; -4
          0x_ff + 0o17 + 0b11 + 1_000 + .5 + 1. + 1e1 + True + 00; 1285.5
          1if two else 0; 1
          9007199254740993; 9007199254740992
          `sst-1 km` * 2; 14
          min(3, two, 4,) + max(1); 3
          round(2.5) + ceil(-0.5) + floor(-0.5); 1
          missing and 0; 0
          missing and 1; NaN
          missing or 1; 1
          missing or 0; NaN
          not missing; NaN
          missing != 1; NaN
          2 < 1 < missing; 0
          missing ** 0; NaN
          max(missing, 1); NaN
          missing & 0; NaN
          isnan(1 / 0) + isnan(sqrt(-1)) + isnan(log(0)) + isnan(1 % 0) + isnan(two); 4
          1 / (1e308 * 10); NaN
          -0.0; 0
          0 * -two; 0
          -5.9 & 7; 3
          1e19 | 0; -9223372036854775808
          -1e19 | 0; -9223372036854775808
          -8 >> 64; -1
          8 >> 64; 0
          8 >> -1; 0
          8 >> -0.5; 8
          -8 >> 1e30; -1
          1 << 63; -9223372036854775808
          1 << 64; 0
          ~5; -6
          ~(two < 4); 0
          ~(two > 4); 1
          ~~(two < 4); 1
          ~isnan(missing); 0
          ~(not two); 1
          ~(two and 3); 0
          ~((two > 1) & (two < 3) | (two > 5) ^ ~(two > 1)); 0
          ~((two > 1) & 3); -2
          ~((two > 1) & 1); -2
          ~((two > 1) & True); 0
          ~(False | (two > 3)); 1
          ~(True & (two > 1) & (two < 3) ^ True); 1
          ~True; 0
          ~~(False); 0
          ~(True << 1); -3
          two & True == 0; 1
          ~+(two > 1); -2
          ~(missing < 4); NaN
          0 < (two & 3) < 3; 1
          (two > 1) & (two > 3) == 0; 1
          two & 1 == 0 and 2 == two | 2; 1
          1e16 // 3; 3333333333333333
          -1e16 // 3; -3333333333333335
          1 // 0.1; 9
          1 // 0; NaN
          """)
  void evaluatesAsSpecified(String text, double expected) {
    assertEquals(expected, Expression.parse(text).evaluate(VARIABLES::get));
  }

  @ParameterizedTest
  @CsvSource({"-180,-180", "179.5,179.5", "180,-180", "300,-60", "360,0"})
  void longitudeIsWrapped(double stored, double expected) {
    assertEquals(expected, Expression.parse("lon").evaluate(_ -> stored));
  }

  /** Every variable is float32, and has the value 0.95f, which is less than 0.95. */
  @ParameterizedTest
  @CsvSource({
    "x == 0.95,1", "x >= 0.95,1", "0.95 > x,0", "(x) != 95 / 100,0", "0.95 <= x <= 0.95,1",
        "x < 1e39,1",
    "x + 0 == 0.95,0", "+x == 0.95,0", "max(x) == 0.95,0", "x == 0.95 + 0 * x,0", "lat == 0.95,0",
        "lon == 0.95,0"
  })
  void constantIsRoundedForABareFloat32Variable(String text, double expected) {
    assertEquals(expected, Expression.parse(text).evaluate(_ -> 0.95f, Set.of("x", "lat", "lon")));
  }

  @ParameterizedTest
  @CsvSource({
    "x == 200.1,0",
    "~(x < 4),-1",
    "x >= 4 & x == 0,1",
    "floor(lon),200",
    "1e16 // 3,3333333333333334"
  })
  void version0KeepsItsMeaning(String text, double expected) {
    Expression expression = ExpressionParser.parse(text, "where", LanguageVersion.V0);
    assertEquals(expected, expression.evaluate(_ -> 200.1f, Set.of("x")));
  }

  @Test
  void version2KeepsBooleanLiteralsAsNumbers() {
    Expression expression = ExpressionParser.parse("~((x > 1) & True)", "x", LanguageVersion.V2);
    assertEquals(-2, expression.evaluate(_ -> 2));
  }

  @Test
  void transcendentalFunctionsHaveStrictMathBits() {
    assertEquals(
        StrictMath.exp(StrictMath.sin(2)) + StrictMath.pow(2, 0.3) * StrictMath.atan2(2, -1),
        Expression.parse("exp(sin(two)) + two ** 0.3 * atan2(two, -1)").evaluate(VARIABLES::get));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          ''; got the end of the text
          a +; column 4
          a = 1; (write "==")
          a && b; (write "and")
          a == not b; got "not"
          (a; expected ")"
          a b; expected an operator, got "b"
          a.real; got "."
          open(a); unknown function "open"
          sqrt(a, b); sqrt takes 1 argument(s), got 2
          min(); 1 or more
          012; invalid number "012"
          1__0; invalid number
          0x; invalid number
          2j; invalid number "2j"
          1e999; float64 range
          `a; unterminated
          a if b; expected "else"
          ~((a > 3) * True); ~ of arithmetic on conditions
          ~((a > 3) if b else False); ~ of arithmetic on conditions
          a >= 4 & b == 0; write "(a >= 4) & (b == 0)"
          a < 1 | b > 2 ^ c > 3; write "(a < 1) | (b > 2) ^ (c > 3)"
          c and a >= 4 & b & 2 == 0 or d; write "(a >= 4) & (b & 2 == 0)"
          b & 2 == 0 & 1 < a < 4; write "(b & 2 == 0) & (1 < a < 4)"
          (a >= 4) & b == 0; write "(a >= 4) & (b == 0)"
          a >= 4 & (b == 0); write "(a >= 4) & (b == 0)"
          ~isnan(a) & b > 2; write "~isnan(a) & (b > 2)"
          """)
  void rejectsInvalidSyntax(String text, String expectedText) {
    assertFails(ErrorCode.INVALID_QUERY, expectedText, () -> Expression.parse(text));
  }

  @Test
  void enforcesSizeLimits() {
    assertTooLarge("levels deep", "(".repeat(4000) + "a" + ")".repeat(4000));
    assertTooLarge("levels deep", "-".repeat(8000) + "a");
    assertTooLarge("levels deep", "a+".repeat(4000) + "a");
    assertTooLarge("levels deep", "a if a else ".repeat(600) + "a");
    assertTooLarge("operators and operands", "1<(".repeat(20) + "a" + ")<2".repeat(20));
    assertTooLarge("the limit is 8192", " ".repeat(9000) + "a");
  }

  @Test
  void deepestExpressionFitsASmallStack() throws Exception {
    String text = "abs(".repeat(47) + "two" + ")".repeat(47) + "+1".repeat(80);
    FutureTask<Double> task =
        new FutureTask<>(
            () -> {
              assertEquals(Expression.parse(text), Expression.parse(text));
              return ExpressionCost.estimate(Expression.parse(text));
            });
    new Thread(null, task, "small-stack", 256 << 10).start();
    assertEquals(127, task.get());
  }

  @Test
  void costCountsACommonSubexpressionOnce() {
    assertEquals(2, ExpressionCost.estimate(Expression.parse("(a + b) * (a + b)")));
  }

  private static void assertTooLarge(String expectedText, String text) {
    assertFails(ErrorCode.INVALID_QUERY, expectedText, () -> Expression.parse(text));
  }

  @Test
  void acceptsExactlyTheDocumentedNesting() {
    String deepest = "(".repeat(48) + "7" + ")".repeat(48);
    assertEquals(7, Expression.parse(deepest).evaluate(_ -> 0));
    assertThrows(KelvinException.class, () -> Expression.parse("(" + deepest + ")"));
  }
}
