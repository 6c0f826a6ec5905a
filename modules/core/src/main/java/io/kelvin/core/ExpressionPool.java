package io.kelvin.core;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Parses the expressions of one query, and interns their subexpressions. Their heap is therefore
 * bounded by {@link QueryLimits#MAX_OPERATION_COUNT}, however often the text repeats them.
 */
final class ExpressionPool {
  private final LanguageVersion version;
  private final Map<Expression, Expression> instances = new HashMap<>();
  private int operationCount;

  ExpressionPool(LanguageVersion version) {
    this.version = version;
  }

  /** Parses {@code text}; errors name {@code field}. */
  Expression parseExpression(String text, String field) {
    Expression expression = internExpression(ExpressionParser.parse(text, field, version));
    QueryFields.checkCount(
        "or more distinct operations", operationCount, QueryLimits.MAX_OPERATION_COUNT);
    return expression;
  }

  private Expression internExpression(Expression expression) {
    Expression instance = instances.get(expression);
    if (instance != null) {
      return instance;
    }
    instance = expression;
    if (expression instanceof Expression.Operation(var operator, var operands, var _)) {
      Expression[] sharedOperands = new Expression[operands.size()];
      for (int index = 0; index < sharedOperands.length; index++) {
        sharedOperands[index] = internExpression(operands.get(index));
      }
      instance = new Expression.Operation(operator, List.of(sharedOperands));
      operationCount++;
    }
    instances.put(instance, instance);
    return instance;
  }
}
