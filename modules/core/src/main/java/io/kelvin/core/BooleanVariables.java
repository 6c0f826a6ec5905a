package io.kelvin.core;

import static io.kelvin.core.QueryFields.createError;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Rejects a {@code ~} of a variable that has only the values 0 and 1, unless a mask makes its two
 * meanings agree. NumPy negates a boolean and inverts an integer's bits, and a tile has only
 * integers.
 */
public final class BooleanVariables {
  /**
   * What is known of a subexpression that can be boolean in NumPy.
   *
   * @param variableName one of its variables of 0 and 1, outside any condition
   * @param isInverted whether it is -1 or -2 here, where a boolean would be 1 or 0
   */
  private record Truth(@Nullable String variableName, boolean isInverted) {}

  private static final Truth CONDITION = new Truth(null, false);

  private final DatasetStats stats;
  private final Conditions conditions = new Conditions();

  /** The value is null for a number. */
  private final Map<Expression, @Nullable Truth> results = new HashMap<>();

  private BooleanVariables(DatasetStats stats) {
    this.stats = stats;
  }

  /** Throws {@link ErrorCode#INVALID_QUERY} if the result depends on the meaning of such a ~. */
  public static void checkInversions(Query query, DatasetStats stats) {
    BooleanVariables analysis = new BooleanVariables(stats);
    if (query.where() != null) {
      checkNotInverted(analysis.analyzeExpression(query.where()));
    }
    query.getInputs().forEach(input -> checkNotInverted(analysis.analyzeExpression(input)));
  }

  private static void checkNotInverted(@Nullable Truth truth) {
    if (truth != null && truth.isInverted) {
      throw createError(
          "variable %s has only the values 0 and 1, whose inverted bits are both true; write \"not\""
              + " for the ~, or -1 - x to invert the bits of x",
          Json.describe(truth.variableName));
    }
  }

  private @Nullable Truth analyzeExpression(Expression expression) {
    if (!results.containsKey(expression)) {
      Truth truth =
          switch (expression) {
            case Expression.Constant(double value) -> value == 0 || value == 1 ? CONDITION : null;
            case Expression.Threshold _ -> null;
            case Expression.Overlap overlap -> analyzeExpression(overlap.factor());
            case Expression.Variable(String name) ->
                isBoolean(name) ? new Truth(name, false) : null;
            case Expression.Operation operation -> analyzeOperation(operation);
          };
      results.put(expression, truth);
    }
    return results.get(expression);
  }

  private boolean isBoolean(String name) {
    VariableStats variable = stats.variables().get(name);
    return variable != null
        && variable.min() >= 0
        && variable.max() <= 1
        && variable.min() <= variable.max()
        && variable.lowestBitExponent() >= 0;
  }

  private @Nullable Truth analyzeOperation(Expression.Operation operation) {
    List<Expression> operands = operation.operands();
    boolean isConditional = operation.operator() == Operator.CONDITIONAL;
    if (isConditional) {
      checkNotInverted(analyzeExpression(operands.getFirst()));
    }
    Truth first = analyzeExpression(operands.get(isConditional ? 1 : 0));
    Truth last = analyzeExpression(operands.getLast());
    if (operation.operator() == Operator.BIT_NOT) {
      return first == null || first.variableName == null
          ? null
          : new Truth(first.variableName, !first.isInverted);
    }
    if (operation.operator() != Operator.BIT_AND) {
      checkNotInverted(first);
      checkNotInverted(last);
    }
    if (conditions.isCondition(operation)) {
      return CONDITION;
    }
    return first == null || last == null
        ? null
        : new Truth(
            first.variableName == null ? last.variableName : first.variableName,
            first.isInverted && last.isInverted);
  }
}
