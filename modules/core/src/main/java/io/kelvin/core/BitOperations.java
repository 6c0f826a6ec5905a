package io.kelvin.core;

import static io.kelvin.core.QueryFields.createError;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Rejects bit operations on integers whose low bits float64 has lost (journal/query-semantics.md).
 */
public final class BitOperations {
  /** An integer of this magnitude may be the rounded form of another. */
  private static final double MIN_ROUNDED_MAGNITUDE = 0x1p53;

  /**
   * What is known of a subexpression.
   *
   * @param maxMagnitude a bound on its values; 0 after arithmetic on variables, which is defined to
   *     round
   * @param roundedSource describes a rounded integer that its values depend on
   */
  private record Bits(double maxMagnitude, boolean isConstant, @Nullable String roundedSource) {}

  private final DatasetStats stats;
  private final Map<Expression, Bits> results = new HashMap<>();

  private BitOperations(DatasetStats stats) {
    this.stats = stats;
  }

  /** Throws {@link ErrorCode#INVALID_QUERY} if a bit operation of the query can be inexact. */
  public static void checkExactness(Query query, DatasetStats stats) {
    BitOperations analysis = new BitOperations(stats);
    if (query.where() != null) {
      analysis.analyzeExpression(query.where());
    }
    query.getInputs().forEach(analysis::analyzeExpression);
  }

  private Bits analyzeExpression(Expression expression) {
    Bits bits = results.get(expression);
    if (bits == null) {
      bits =
          switch (expression) {
            case Expression.Constant(double value) -> new Bits(Math.abs(value), true, null);
            case Expression.Threshold _ -> new Bits(0, false, null);
            case Expression.Overlap overlap -> {
              analyzeExpression(overlap.factor());
              yield new Bits(0, false, null);
            }
            case Expression.Variable(String name) -> analyzeVariable(name);
            case Expression.Operation operation -> analyzeOperation(operation);
          };
      results.put(expression, bits);
    }
    return bits;
  }

  private Bits analyzeVariable(String name) {
    VariableStats variable = stats.variables().get(name);
    if (variable == null || variable.min() > variable.max()) {
      return new Bits(0, false, null);
    }
    double magnitude = Math.max(-variable.min(), variable.max());
    return new Bits(
        magnitude,
        false,
        magnitude < MIN_ROUNDED_MAGNITUDE
            ? null
            : "variable %s, whose values reach %s".formatted(Json.describe(name), magnitude));
  }

  private Bits analyzeOperation(Expression.Operation operation) {
    List<Bits> operands = operation.operands().stream().map(this::analyzeExpression).toList();
    boolean isConstant = operands.stream().allMatch(Bits::isConstant);
    String roundedSource = null;
    boolean hasCondition = operation.operator() == Operator.CONDITIONAL;
    for (Bits operand : operands.subList(hasCondition ? 1 : 0, operands.size())) {
      roundedSource = roundedSource == null ? operand.roundedSource() : roundedSource;
    }
    if (operation.operator().isBitOperation() && roundedSource != null) {
      throw createRoundingError("an operand that depends on " + roundedSource);
    }
    if (new Conditions().isCondition(operation)) {
      return new Bits(1, isConstant, null);
    }
    if (isConstant) {
      double value = evaluateConstant(operation);
      boolean isRounded = Math.abs(value) >= MIN_ROUNDED_MAGNITUDE && !isExact(operation, value);
      return new Bits(
          Math.abs(value), true, isRounded ? "a constant near " + value : roundedSource);
    }
    double first = operands.getFirst().maxMagnitude();
    double last = operands.getLast().maxMagnitude();
    Expression lastOperand = operation.operands().getLast();
    double constant = operands.getLast().isConstant() ? evaluateConstant(lastOperand) : Double.NaN;
    // The first three give a value that float64 holds whenever it holds their operands.
    double magnitude =
        switch (operation.operator()) {
          case BIT_AND -> constant >= 0 ? Math.min(first, last) : Math.max(first, last);
          case SHIFT_LEFT -> Math.scalb(first, Math.clamp((long) constant, 0, Long.SIZE));
          case SHIFT_RIGHT -> Math.scalb(first, -Math.clamp((long) constant, 0, Long.SIZE));
          case BIT_NOT, BIT_OR, BIT_XOR -> {
            if (Math.max(first, last) >= MIN_ROUNDED_MAGNITUDE) {
              throw createRoundingError("a result that can reach " + Math.max(first, last));
            }
            yield Math.max(first, last);
          }
          default -> 0;
        };
    return new Bits(magnitude, false, roundedSource);
  }

  private static double evaluateConstant(Expression expression) {
    return expression.evaluate(_ -> Double.NaN);
  }

  /** Returns false if Python's integers give a constant operation another result than value. */
  private static boolean isExact(Expression.Operation operation, double value) {
    double first = evaluateConstant(operation.operands().getFirst());
    double last = evaluateConstant(operation.operands().getLast());
    BigDecimal expected =
        switch (operation.operator()) {
          case ADD -> new BigDecimal(first).add(new BigDecimal(last));
          case SUBTRACT -> new BigDecimal(first).subtract(new BigDecimal(last));
          case MULTIPLY -> new BigDecimal(first).multiply(new BigDecimal(last));
          case BIT_NOT -> new BigDecimal(~Operator.truncate(first));
          case BIT_OR -> new BigDecimal(Operator.truncate(first) | Operator.truncate(last));
          case BIT_XOR -> new BigDecimal(Operator.truncate(first) ^ Operator.truncate(last));
          default -> new BigDecimal(value);
        };
    return expected.compareTo(new BigDecimal(value)) == 0;
  }

  private static KelvinException createRoundingError(String subject) {
    return createError(
        "a bit operation has %s. Expressions evaluate in float64, which loses the low bits of an"
            + " integer above 2^53; keep constants and results below that, and store 64-bit flags"
            + " as two 32-bit variables",
        subject);
  }
}
