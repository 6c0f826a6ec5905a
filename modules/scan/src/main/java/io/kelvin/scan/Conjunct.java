package io.kelvin.scan;

import io.kelvin.core.Expression;
import io.kelvin.core.Operator;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One of the conditions that must all be true for {@code where} to be. A chunk whose ranges prove
 * one needs neither it nor its columns.
 */
record Conjunct(Node node, Program program, @Nullable KeyCondition keyCondition) {
  /** Bounds the work of planning a chunk. */
  private static final int MAX_KEY_CONDITION_COUNT = 8;

  /**
   * Returns each operand of {@code and} that is a {@link KeyCondition}, followed by the others as
   * one conjunct, in which they share their subexpressions.
   */
  static List<Conjunct> splitCondition(ExpressionGraph graph, Expression condition) {
    List<Node> nodes = new ArrayList<>();
    Expression rest = extractKeyConditions(graph, condition, nodes);
    if (rest != null) {
      nodes.add(graph.add(rest));
    }
    return nodes.stream()
        .map(
            node ->
                new Conjunct(
                    node, ProgramCompiler.compileCondition(graph, node), KeyCondition.match(node)))
        .toList();
  }

  /** Moves conjuncts to {@code nodes}, and returns what remains, which is no deeper than before. */
  private static @Nullable Expression extractKeyConditions(
      ExpressionGraph graph, Expression condition, List<Node> nodes) {
    if (condition instanceof Expression.Operation operation
        && operation.operator() == Operator.AND) {
      Expression first = extractKeyConditions(graph, operation.operands().getFirst(), nodes);
      Expression last = extractKeyConditions(graph, operation.operands().getLast(), nodes);
      if (first == null || last == null) {
        return first == null ? last : first;
      }
      return new Expression.Operation(Operator.AND, List.of(first, last));
    }
    Node node = graph.add(condition);
    if (nodes.size() == MAX_KEY_CONDITION_COUNT || KeyCondition.match(node) == null) {
      return condition;
    }
    nodes.add(node);
    return null;
  }
}
