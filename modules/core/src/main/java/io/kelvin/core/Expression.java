package io.kelvin.core;

import java.util.List;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * A parsed expression, with value equality.
 *
 * <p>The records spell out {@code equals} and {@code hashCode}: the generated ones are linked at
 * first use, which delays every command, and take several stack frames per tree level.
 */
public sealed interface Expression {
  String LATITUDE = "lat";
  String LONGITUDE = "lon";

  /** The name of the reading's time in Unix seconds. */
  String TIME = "time";

  Set<String> COORDINATE_NAMES = Set.of(LATITUDE, LONGITUDE, TIME);

  /** Parses the text, or throws {@link ErrorCode#INVALID_QUERY}. */
  static Expression parse(String text) {
    return ExpressionParser.parse(text, "expression", LanguageVersion.CURRENT);
  }

  /**
   * Evaluates the expression for one reading; NaN is missing. This defines the scan's results.
   *
   * @param float32Names the variables that decode to float32 in the reading's tile
   */
  double evaluate(ToDoubleFunction<String> variables, Set<String> float32Names);

  /** Evaluates the expression for a reading of which no variable decodes to float32. */
  default double evaluate(ToDoubleFunction<String> variables) {
    return evaluate(variables, Set.of());
  }

  /** Adds the name of every variable that the expression reads, coordinates included. */
  void collectVariableNames(Set<String> names);

  /** Returns an expression that is this one where {@code condition} is true, and else missing. */
  default Expression filterBy(Expression condition) {
    return new Operation(Operator.CONDITIONAL, List.of(condition, this, new Constant(Double.NaN)));
  }

  /** Undoes {@link #filterBy}; returns any other expression unchanged. */
  default Expression removeFilter() {
    return this instanceof Operation(var _, var operands, var _)
            && operands.getLast() instanceof Constant(double value)
            && Double.isNaN(value)
        ? operands.get(1)
        : this;
  }

  /** A finite number, or NaN in the result of {@link #filterBy}. */
  record Constant(double value) implements Expression {
    public static final Constant ONE = new Constant(1);

    @Override
    public double evaluate(ToDoubleFunction<String> variables, Set<String> float32Names) {
      return value;
    }

    @Override
    public void collectVariableNames(Set<String> names) {}

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Constant constant && Double.compare(value, constant.value) == 0;
    }

    @Override
    public int hashCode() {
      return Double.hashCode(value);
    }
  }

  /**
   * A constant within the float32 range that is compared with the variable {@code variableName}.
   */
  record Threshold(double value, String variableName) implements Expression {
    /** Returns the value in a tile, given whether the variable decodes to float32 there. */
    public double getValue(boolean isFloat32) {
      return isFloat32 ? (float) value + 0.0 : value;
    }

    @Override
    public double evaluate(ToDoubleFunction<String> variables, Set<String> float32Names) {
      return getValue(float32Names.contains(variableName));
    }

    @Override
    public void collectVariableNames(Set<String> names) {}

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Threshold threshold
          && Double.compare(value, threshold.value) == 0
          && variableName.equals(threshold.variableName);
    }

    @Override
    public int hashCode() {
      return 31 * variableName.hashCode() + Double.hashCode(value);
    }
  }

  /** A variable of the dataset, or one of {@code lat}, {@code lon} (as stored) and {@code time}. */
  record Variable(String name) implements Expression {
    @Override
    public double evaluate(ToDoubleFunction<String> variables, Set<String> float32Names) {
      return variables.applyAsDouble(name);
    }

    @Override
    public void collectVariableNames(Set<String> names) {
      names.add(name);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Variable variable && name.equals(variable.name);
    }

    @Override
    public int hashCode() {
      return name.hashCode();
    }
  }

  /**
   * The product of {@code factor} and the area that a reading's footprint shares with a cell, as a
   * float32 fraction. It is a whole input of an aggregate, and never an operand.
   */
  record Overlap(Fraction fraction, Expression factor) implements Expression {
    public enum Fraction {
      OF_CELL,
      OF_FOOTPRINT
    }

    /** Returns the value for a footprint that coincides with the cell. */
    @Override
    public double evaluate(ToDoubleFunction<String> variables, Set<String> float32Names) {
      return factor.evaluate(variables, float32Names);
    }

    @Override
    public void collectVariableNames(Set<String> names) {
      factor.collectVariableNames(names);
    }
  }

  /**
   * An operator applied to {@link Operator#getOperandCount()} operands.
   *
   * @param hash computed by the constructor of two parameters, so that neither {@code hashCode} nor
   *     a comparison of different operations traverses the tree
   */
  record Operation(Operator operator, List<Expression> operands, int hash) implements Expression {
    public Operation(Operator operator, List<Expression> operands) {
      this(operator, operands, 31 * operands.hashCode() + operator.ordinal());
    }

    @Override
    public double evaluate(ToDoubleFunction<String> variables, Set<String> float32Names) {
      double[] values = new double[3];
      for (int index = 0; index < operands.size(); index++) {
        values[index] = operands.get(index).evaluate(variables, float32Names);
      }
      return operator.apply(values[0], values[1], values[2]);
    }

    @Override
    public void collectVariableNames(Set<String> names) {
      for (Expression operand : operands) {
        operand.collectVariableNames(names);
      }
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Operation operation
          && hash == operation.hash
          && operator == operation.operator
          && operands.equals(operation.operands);
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }
}
