package io.kelvin.core;

import java.util.HashSet;
import java.util.Set;

/** Estimates the time that an expression takes per reading, in units of one vector addition. */
public final class ExpressionCost {
  private ExpressionCost() {}

  /** Counts a repeated subexpression once, because the scan evaluates it once. */
  public static double estimate(Expression expression) {
    return estimate(expression, new HashSet<>());
  }

  private static double estimate(Expression expression, Set<Expression> visited) {
    if (!(expression instanceof Expression.Operation operation) || !visited.add(operation)) {
      return 0;
    }
    double cost = operation.operator().getCost();
    for (Expression operand : operation.operands()) {
      cost += estimate(operand, visited);
    }
    return cost;
  }
}
