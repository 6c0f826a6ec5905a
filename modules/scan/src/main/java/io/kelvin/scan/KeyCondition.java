package io.kelvin.scan;

import io.kelvin.core.Operator;
import org.jspecify.annotations.Nullable;

/**
 * A comparison of a column, or of a bit field of it, with a number. It selects a range of the
 * column's keys, so it needs no conversion to float64.
 *
 * @param fieldMask the bits of the field in a key; -1 for the whole column
 * @param fieldShift the distance by which those bits are shifted right
 * @param bound a constant or a threshold
 */
record KeyCondition(int column, int fieldMask, int fieldShift, Operator operator, Node bound) {
  /** Returns null if {@code node} has another form. */
  static @Nullable KeyCondition match(Node node) {
    if (!(node instanceof Node.Operation comparison)) {
      return null;
    }
    Node first = comparison.operands().getFirst();
    Node last = comparison.operands().getLast();
    return switch (comparison.operator()) {
      case LESS, LESS_EQUAL, GREATER, GREATER_EQUAL, EQUAL, NOT_EQUAL ->
          isBound(last)
              ? matchOperand(first, comparison.operator(), last)
              : isBound(first)
                  ? matchOperand(last, ProgramCompiler.swapOperands(comparison.operator()), first)
                  : null;
      default -> null;
    };
  }

  boolean isBitField() {
    return fieldMask != -1;
  }

  /** See {@link ChunkPlan#float32Columns}. */
  double getBound(boolean[] float32Columns) {
    return bound instanceof Node.Threshold threshold
        ? threshold.getValue(float32Columns)
        : ((Node.Constant) bound).value();
  }

  /** Returns whether it holds for an operand that is below (-1), at (0) or above (1) the bound. */
  boolean holdsFor(int sign) {
    return operator.apply(sign, 0, 0) == 1;
  }

  private static boolean isBound(Node node) {
    return node instanceof Node.Threshold
        || (node instanceof Node.Constant constant && !Double.isNaN(constant.value()));
  }

  private static @Nullable KeyCondition matchOperand(Node operand, Operator operator, Node bound) {
    if (operand instanceof Node.Column column) {
      return new KeyCondition(column.column(), -1, 0, operator, bound);
    }
    int mask = findIntegerOperand(operand, Operator.BIT_AND);
    if (mask < 0) {
      return null;
    }
    Node source = ((Node.Operation) operand).operands().getFirst();
    int shift = findIntegerOperand(source, Operator.SHIFT_RIGHT);
    if (shift >= 0) {
      source = ((Node.Operation) source).operands().getFirst();
    }
    shift = Math.max(shift, 0);
    return source instanceof Node.Column column && shift < Integer.numberOfLeadingZeros(mask)
        ? new KeyCondition(column.column(), mask << shift, shift, operator, bound)
        : null;
  }

  /** Returns n if {@code node} is {@code x operator n} for an int n; otherwise -1. */
  private static int findIntegerOperand(Node node, Operator operator) {
    return node instanceof Node.Operation operation
            && operation.operator() == operator
            && operation.operands().getLast() instanceof Node.Constant constant
            && constant.value() == (int) constant.value()
        ? (int) constant.value()
        : -1;
  }
}
