package io.kelvin.scan;

import io.kelvin.core.Expression;
import io.kelvin.core.Operator;
import io.kelvin.format.TileIndex;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The expressions of a query, with constants folded and common subexpressions shared. */
final class ExpressionGraph {
  private static final Expression MILLIS_PER_SECOND = new Expression.Constant(1000);

  private final List<Node> nodes = new ArrayList<>();
  private final Map<Expression, Node> nodesByExpression = new HashMap<>();

  /** Starts with the coordinates, at the same indices as in a tile. */
  private final List<String> columnNames =
      new ArrayList<>(List.of(Expression.LATITUDE, Expression.LONGITUDE, Expression.TIME));

  List<String> getColumnNames() {
    return columnNames;
  }

  Node add(Expression expression) {
    Node node = nodesByExpression.get(expression);
    if (node == null) {
      node = createNode(expression);
      nodes.add(node);
      nodesByExpression.put(expression, node);
    }
    return node;
  }

  /** Returns the range of every node, by id, given the range and type of every column. */
  ValueRange[] computeRanges(ValueRange[] columnRanges, boolean[] float32Columns) {
    ValueRange[] ranges = new ValueRange[nodes.size()];
    for (Node node : nodes) {
      if (node instanceof Node.Operation operation) {
        List<Node> operands = operation.operands();
        ranges[node.id()] =
            ValueRange.apply(
                operation.operator(),
                ranges[operands.getFirst().id()],
                ranges[operands.get(operands.size() / 2).id()],
                ranges[operands.getLast().id()]);
      } else if (node instanceof Node.Column column) {
        ranges[node.id()] = columnRanges[column.column()];
      } else if (node instanceof Node.Threshold threshold) {
        ranges[node.id()] = ValueRange.of(threshold.getValue(float32Columns));
      } else {
        ranges[node.id()] = ValueRange.of(((Node.Constant) node).value());
      }
    }
    return ranges;
  }

  private Node createNode(Expression expression) {
    if (expression instanceof Expression.Constant constant) {
      return new Node.Constant(nodes.size(), constant.value());
    }
    if (expression instanceof Expression.Threshold threshold) {
      return new Node.Threshold(nodes.size(), threshold, addColumn(threshold.variableName()));
    }
    if (expression instanceof Expression.Variable variable) {
      return createVariable(variable.name());
    }
    Expression.Operation operation = (Expression.Operation) expression;
    List<Node> operands = new ArrayList<>();
    double[] constants = new double[3];
    int constantCount = 0;
    for (Expression operand : operation.operands()) {
      operands.add(add(operand));
      if (operands.getLast() instanceof Node.Constant constant) {
        constants[constantCount++] = constant.value();
      }
    }
    Operator operator = operation.operator();
    if (constantCount == operands.size()) {
      return new Node.Constant(
          nodes.size(), operator.apply(constants[0], constants[1], constants[2]));
    }
    // StrictMath.pow computes these two powers in the same way.
    Node base = operands.getFirst();
    double exponent = operands.getLast() instanceof Node.Constant constant ? constant.value() : 0;
    if (operator == Operator.POWER && exponent == 2) {
      return new Node.Operation(nodes.size(), Operator.MULTIPLY, List.of(base, base));
    }
    if (operator == Operator.POWER && exponent == 0.5) {
      return new Node.Operation(nodes.size(), Operator.SQRT, List.of(base));
    }
    return new Node.Operation(nodes.size(), operator, operands);
  }

  int addColumn(String name) {
    if (!columnNames.contains(name)) {
      columnNames.add(name);
    }
    return columnNames.indexOf(name);
  }

  private Node createVariable(String name) {
    Node.Column column = new Node.Column(nodes.size(), addColumn(name));
    if (column.column() != TileIndex.TIME_COLUMN) {
      return column;
    }
    nodes.add(column);
    List<Node> operands = List.of(column, add(MILLIS_PER_SECOND));
    return new Node.Operation(nodes.size(), Operator.DIVIDE, operands);
  }
}
