package io.kelvin.core;

import java.util.HashSet;
import java.util.Set;

/** Estimates the time that an expression takes per reading, in units of one vector addition. */
public final class ExpressionCost {
  private ExpressionCost() {}

  /** Counts a repeated subexpression once, because the scan evaluates it once. */
  public static double estimate(Expression expression) {
    Set<Expression.Operation> operations = new HashSet<>();
    collectOperations(expression, operations);
    double cost = 0;
    for (Expression.Operation operation : operations) {
      cost += operation.operator().getCost();
    }
    return cost;
  }

  static void collectOperations(Expression expression, Set<Expression.Operation> operations) {
    if (expression instanceof Expression.Operation operation && operations.add(operation)) {
      for (Expression operand : operation.operands()) {
        collectOperations(operand, operations);
      }
    } else if (expression instanceof Expression.Overlap overlap) {
      collectOperations(overlap.factor(), operations);
    }
  }
}
