package io.kelvin.core;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;

/** Tells conditions, which NumPy has as boolean arrays, from numbers in bitwise operations. */
final class Conditions {
  private static final Set<String> BITWISE_SYMBOLS = Set.of("&", "|", "^");
  private static final Set<String> COMPARISON_SYMBOLS = Set.of("<", "<=", ">", ">=", "==", "!=");

  /** The constants that were written {@code True} or {@code False}, which equal 1 and 0. */
  private final Set<Expression> booleanLiterals =
      Collections.newSetFromMap(new IdentityHashMap<>());

  void addBooleanLiteral(Expression constant) {
    booleanLiterals.add(constant);
  }

  boolean isCondition(Expression expression) {
    if (!(expression instanceof Expression.Operation(var operator, var operands, var _))) {
      return booleanLiterals.contains(expression);
    }
    return switch (operator) {
      case LESS, LESS_EQUAL, GREATER, GREATER_EQUAL, EQUAL, NOT_EQUAL, NOT, AND, OR, ISNAN -> true;
      case BIT_NOT -> isCondition(operands.getFirst());
      case BIT_AND, BIT_OR, BIT_XOR ->
          isCondition(operands.getFirst()) && isCondition(operands.getLast());
      default -> false;
    };
  }

  /**
   * Returns whether {@code expression} is a condition or is computed from conditions alone, as
   * {@code (a > 3) * (a < 8)} is. NumPy keeps many such values boolean.
   */
  boolean hasOnlyConditions(Expression expression) {
    return isCondition(expression)
        || (expression instanceof Expression.Operation(var operator, var operands, var _)
            && operands.stream()
                .skip(operator == Operator.CONDITIONAL ? 1 : 0)
                .allMatch(this::hasOnlyConditions));
  }

  /** Returns whether {@code expression} joins a condition and a number with {@code & | ^}. */
  boolean mixesConditionAndNumber(Expression expression) {
    return !isCondition(expression) && hasConditionTerm(expression);
  }

  private boolean hasConditionTerm(Expression expression) {
    return expression instanceof Expression.Operation(var operator, var operands, var _)
        && switch (operator) {
          case BIT_AND, BIT_OR, BIT_XOR ->
              hasConditionTerm(operands.getFirst()) || hasConditionTerm(operands.getLast());
          default -> isCondition(expression);
        };
  }

  /** Turns a chain such as {@code a > 4 & b & 2 == 0} into {@code (a > 4) & (b & 2 == 0)}. */
  String parenthesizeComparisons(String chain) {
    StringBuilder result = new StringBuilder();
    ExpressionLexer lexer = new ExpressionLexer(chain, "chain");
    int termStart = 0;
    int nesting = 0;
    boolean hasComparison = false;
    for (; lexer.getKind() != ExpressionLexer.Kind.END; lexer.advance()) {
      String symbol = lexer.getSymbol();
      nesting += symbol.equals("(") ? 1 : symbol.equals(")") ? -1 : 0;
      hasComparison |= nesting == 0 && COMPARISON_SYMBOLS.contains(symbol);
      if (nesting == 0 && BITWISE_SYMBOLS.contains(symbol)) {
        String term = chain.substring(termStart, lexer.getOffset());
        // Version 0 accepts any chain, so this does not recurse.
        if (isCondition(ExpressionParser.parse(term, "term", LanguageVersion.V0))) {
          result.append(formatTerm(term, hasComparison)).append(' ').append(symbol).append(' ');
          termStart = lexer.getOffset() + symbol.length();
          hasComparison = false;
        }
      }
    }
    return result.append(formatTerm(chain.substring(termStart), hasComparison)).toString();
  }

  private static String formatTerm(String term, boolean needsParentheses) {
    return needsParentheses ? "(" + term.strip() + ")" : term.strip();
  }
}
