package io.kelvin.scan;

import io.kelvin.core.Operator;
import io.kelvin.scan.ProgramBuilder.ThresholdSource;
import io.kelvin.scan.ProgramBuilder.ValueKernel;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Lowers expressions to calls of a small, fixed set of kernels, so that a new query runs code that
 * is already compiled (journal/expression-evaluation.md).
 *
 * <p>A condition becomes two selections, the readings where it is true and those where it is false;
 * it is missing elsewhere. Only those that are needed are computed.
 */
final class ProgramCompiler {
  /** The product of a node and a constant, which an addition can absorb. */
  private record Term(Node node, double factor) {}

  private final ProgramBuilder builder;
  private final Map<Integer, Integer> valuesByNode = new HashMap<>();
  private final Map<Integer, Integer> selectionsByOutcome = new HashMap<>();

  private ProgramCompiler(ExpressionGraph graph) {
    builder = new ProgramBuilder(graph.getColumnNames().size());
  }

  static Program compileValues(ExpressionGraph graph, List<Node> nodes) {
    ProgramCompiler compiler = new ProgramCompiler(graph);
    return compiler.builder.build(nodes.stream().mapToInt(compiler::getValue).toArray());
  }

  static Program compileCondition(ExpressionGraph graph, Node node) {
    ProgramCompiler compiler = new ProgramCompiler(graph);
    return compiler.builder.build(new int[0], compiler.getSelection(node, true));
  }

  private int getValue(Node node) {
    if (node instanceof Node.Column column) {
      return column.column();
    }
    if (node instanceof Node.Constant constant) {
      return emitConstant(constant.value());
    }
    Integer value = valuesByNode.get(node.id());
    if (value == null) {
      value = emitOperation((Node.Operation) node);
      valuesByNode.put(node.id(), value);
    }
    return value;
  }

  private int emitOperation(Node.Operation node) {
    Operator operator = node.operator();
    List<Node> operands = node.operands();
    Term term = toTerm(node);
    if (term.node().id() != node.id()) {
      return emitAffine(term, 0);
    }
    if (operator == Operator.BIT_AND && operands.getLast() instanceof Node.Constant mask) {
      return emitBitField(operands.getFirst(), mask.value());
    }
    if (operator == Operator.DIVIDE && operands.getLast() instanceof Node.Constant divisor) {
      return builder.addValue(
          operator.getCost(),
          (x, _, _, output, count) ->
              ArithmeticKernels.divideByConstant(x, divisor.value(), output, count),
          getValue(operands.getFirst()));
    }
    return switch (operator) {
      case ADD -> emitSum(toTerm(operands.get(0)), toTerm(operands.get(1)), 1);
      case SUBTRACT -> emitSum(toTerm(operands.get(0)), toTerm(operands.get(1)), -1);
      case LESS, LESS_EQUAL, GREATER, GREATER_EQUAL, EQUAL, NOT_EQUAL, NOT, AND, OR, ISNAN ->
          emitChoice(node, emitConstant(1), emitConstant(0));
      case CONDITIONAL ->
          emitChoice(operands.get(0), getValue(operands.get(1)), getValue(operands.get(2)));
      default -> {
        int[] values = new int[operands.size()];
        for (int index = 0; index < values.length; index++) {
          values[index] = getValue(operands.get(index));
        }
        yield builder.addValue(operator.getCost(), getKernel(operator), values);
      }
    };
  }

  /** Emits {@code node & mask}, which absorbs a right shift by a constant. */
  private int emitBitField(Node node, double mask) {
    if (node instanceof Node.Operation shift
        && shift.operator() == Operator.SHIFT_RIGHT
        && shift.operands().getLast() instanceof Node.Constant distance
        && distance.value() >= 0
        && distance.value() < Long.SIZE) {
      return emitBitField(shift.operands().getFirst(), (int) distance.value(), mask);
    }
    return emitBitField(node, 0, mask);
  }

  private int emitBitField(Node node, int distance, double mask) {
    return builder.addValue(
        Operator.BIT_AND.getCost(),
        (x, _, _, output, count) -> BitwiseKernels.extractBits(x, distance, mask, output, count),
        getValue(node));
  }

  private static ValueKernel getKernel(Operator operator) {
    return switch (operator) {
      case MULTIPLY -> (x, y, _, output, count) -> ArithmeticKernels.multiply(x, y, output, count);
      case DIVIDE -> (x, y, _, output, count) -> ArithmeticKernels.divide(x, y, output, count);
      case MIN -> (x, y, _, output, count) -> ArithmeticKernels.min(x, y, output, count);
      case MAX -> (x, y, _, output, count) -> ArithmeticKernels.max(x, y, output, count);
      case WRAP_LONGITUDE ->
          (x, _, _, output, count) -> ArithmeticKernels.wrapLongitudes(x, output, count);
      case ABS -> (x, _, _, output, count) -> ArithmeticKernels.abs(x, output, count);
      case SQRT -> (x, _, _, output, count) -> ArithmeticKernels.sqrt(x, output, count);
      case FLOOR -> (x, _, _, output, count) -> ArithmeticKernels.floor(x, output, count);
      case BIT_AND ->
          (x, y, _, output, count) -> BitwiseKernels.combineBits(x, y, -1, 0, output, count);
      case BIT_OR ->
          (x, y, _, output, count) -> BitwiseKernels.combineBits(x, y, -1, -1, output, count);
      case BIT_XOR ->
          (x, y, _, output, count) -> BitwiseKernels.combineBits(x, y, 0, -1, output, count);
      case SHIFT_RIGHT ->
          (x, y, _, output, count) -> BitwiseKernels.shiftRight(x, y, output, count);
      default ->
          (x, y, _, output, count) -> ScalarKernel.applyOperator(operator, x, y, output, count);
    };
  }

  private static Term toTerm(Node node) {
    if (node instanceof Node.Operation operation) {
      Operator operator = operation.operator();
      Node first = operation.operands().getFirst();
      Node last = operation.operands().getLast();
      if (operator == Operator.NEGATE) {
        return new Term(first, -1);
      }
      if (operator == Operator.MULTIPLY && first instanceof Node.Constant factor) {
        return new Term(last, factor.value());
      }
      if (operator == Operator.MULTIPLY && last instanceof Node.Constant factor) {
        return new Term(first, factor.value());
      }
      if (operator == Operator.DIVIDE
          && last instanceof Node.Constant divisor
          && hasExactReciprocal(divisor.value())) {
        return new Term(first, 1 / divisor.value());
      }
    }
    return new Term(node, 1);
  }

  private static boolean hasExactReciprocal(double value) {
    int exponent = Math.getExponent(value);
    return Math.abs(exponent) < Double.MAX_EXPONENT && Math.abs(value) == Math.scalb(1.0, exponent);
  }

  private int emitSum(Term first, Term second, int secondSign) {
    double firstFactor = first.factor();
    double secondFactor = second.factor() * secondSign;
    if (first.node() instanceof Node.Constant constant) {
      return emitAffine(new Term(second.node(), secondFactor), constant.value());
    }
    if (second.node() instanceof Node.Constant constant) {
      return emitAffine(first, constant.value() * secondSign);
    }
    return builder.addValue(
        1,
        (x, y, _, output, count) ->
            ArithmeticKernels.addScaled(x, firstFactor, y, secondFactor, output, count),
        getValue(first.node()),
        getValue(second.node()));
  }

  private int emitAffine(Term term, double addend) {
    double factor = term.factor();
    return builder.addValue(
        1,
        (x, _, _, output, count) -> ArithmeticKernels.scaleAndAdd(x, factor, addend, output, count),
        getValue(term.node()));
  }

  private int emitConstant(double value) {
    return builder.addValue(1, (_, _, _, output, count) -> Arrays.fill(output, 0, count, value));
  }

  private int emitChoice(Node condition, int trueValue, int falseValue) {
    int whereTrue = getSelection(condition, true);
    int whereFalse = getSelection(condition, false);
    return builder.addValue(
        1,
        (x, y, selections, output, count) ->
            SelectionKernels.choose(
                selections[whereTrue], x, selections[whereFalse], y, output, count),
        trueValue,
        falseValue);
  }

  /**
   * Returns the selection of the readings where the truth value of {@code node} is {@code outcome}.
   */
  private int getSelection(Node node, boolean outcome) {
    int key = 2 * node.id() + (outcome ? 1 : 0);
    Integer selection = selectionsByOutcome.get(key);
    if (selection == null) {
      selection = emitSelection(node, outcome);
      selectionsByOutcome.put(key, selection);
    }
    return selection;
  }

  private int emitSelection(Node node, boolean outcome) {
    if (!(node instanceof Node.Operation operation)) {
      return emitComparison(Operator.NOT_EQUAL, outcome, getValue(node), _ -> 0);
    }
    Operator operator = operation.operator();
    Node first = operation.operands().getFirst();
    Node last = operation.operands().getLast();
    return switch (operator) {
      case NOT -> getSelection(first, !outcome);
      case AND, OR ->
          emitCombination(
              (operator == Operator.AND) == outcome,
              getSelection(first, outcome),
              getSelection(last, outcome));
      case ISNAN -> {
        int present =
            builder.addSelection(
                (x, _, output, count) -> SelectionKernels.selectPresent(x, output, count),
                getValue(first));
        yield outcome
            ? builder.addSelection(
                (_, selections, output, _) -> Page.invert(selections[present], output))
            : present;
      }
      case LESS, LESS_EQUAL, GREATER, GREATER_EQUAL, EQUAL, NOT_EQUAL ->
          emitComparison(operator, outcome, first, last);
      default -> emitComparison(Operator.NOT_EQUAL, outcome, getValue(node), _ -> 0);
    };
  }

  private int emitComparison(Operator operator, boolean outcome, Node first, Node second) {
    if (second instanceof Node.Constant constant) {
      return emitComparison(operator, outcome, getValue(first), _ -> constant.value());
    }
    if (second instanceof Node.Threshold threshold) {
      return emitComparison(operator, outcome, getValue(first), threshold::getValue);
    }
    if (first instanceof Node.Constant || first instanceof Node.Threshold) {
      return emitComparison(
          swapOperands(operator), outcome, /* first= */ second, /* second= */ first);
    }
    // With gradual underflow, a difference has the sign of the exact one.
    int difference =
        builder.addValue(
            1,
            (x, y, _, output, count) -> ArithmeticKernels.subtractUnchecked(x, y, output, count),
            getValue(first),
            getValue(second));
    return emitComparison(operator, outcome, difference, _ -> 0);
  }

  /** Selects the ranges below, at and above {@code threshold} that give {@code outcome}. */
  private int emitComparison(
      Operator operator, boolean outcome, int value, ThresholdSource threshold) {
    boolean selectsBelow = (operator.apply(-1, 0, 0) == 1) == outcome;
    boolean selectsEqual = (operator.apply(0, 0, 0) == 1) == outcome;
    boolean selectsAbove = (operator.apply(1, 0, 0) == 1) == outcome;
    if (!selectsBelow && !selectsAbove) {
      return builder.addComparison(SelectionKernels::selectEqual, value, threshold);
    }
    int above = selectsAbove ? emitBeyond(value, 1, threshold, selectsEqual) : -1;
    int below = selectsBelow ? emitBeyond(value, -1, threshold, selectsEqual) : -1;
    return selectsAbove && selectsBelow
        ? emitCombination(false, above, below)
        : Math.max(above, below);
  }

  static Operator swapOperands(Operator comparison) {
    return switch (comparison) {
      case LESS -> Operator.GREATER;
      case LESS_EQUAL -> Operator.GREATER_EQUAL;
      case GREATER -> Operator.LESS;
      case GREATER_EQUAL -> Operator.LESS_EQUAL;
      default -> comparison;
    };
  }

  private int emitBeyond(int value, double sign, ThresholdSource threshold, boolean isInclusive) {
    return builder.addComparison(
        (x, bound, output, count) -> {
          double min = isInclusive ? sign * bound : Math.nextUp(sign * bound);
          SelectionKernels.selectAtLeast(x, sign, min, output, count);
        },
        value,
        threshold);
  }

  private int emitCombination(boolean isIntersection, int first, int second) {
    return builder.addSelection(
        isIntersection
            ? (_, selections, output, _) ->
                Page.intersect(selections[first], selections[second], output)
            : (_, selections, output, _) ->
                Page.unite(selections[first], selections[second], output));
  }
}
