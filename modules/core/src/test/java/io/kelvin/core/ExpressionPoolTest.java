package io.kelvin.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExpressionPoolTest {
  @Test
  void repeatedSubexpressionsOfAQueryAreOneObject() {
    String sum = "red";
    for (int depth = 0; depth < 8; depth++) {
      sum = "(" + sum + "+" + sum + ")";
    }
    String tree = sum;
    Query query = parseQuery(tree, index -> tree + "+" + index);

    Set<Expression> objects = Collections.newSetFromMap(new IdentityHashMap<>());
    collectObjects(query.where(), objects);
    query.getInputs().forEach(input -> collectObjects(input, objects));
    assertEquals(1 + 8 + 2 * 64, objects.size());
    assertEquals(8 + 64, query.countOperations());
    assertEquals(Expression.parse(tree + "+63"), query.getInputs().getLast());
  }

  @Test
  void operationLimitCoversAllExpressions() {
    IntFunction<String> values = index -> "-".repeat(15) + "(red+" + index + ")";
    assertEquals(1024, parseQuery("red+0", values).countOperations());

    KelvinException error = assertThrows(KelvinException.class, () -> parseQuery("-red", values));
    assertEquals(ErrorCode.INVALID_QUERY, error.getCode());
    assertEquals(
        "the query has 1025 or more distinct operations; the limit is 1024", error.getMessage());
  }

  private static Query parseQuery(String where, IntFunction<String> values) {
    String aggregates =
        IntStream.range(0, 64)
            .mapToObj(
                index ->
                    "\"a%d\": {\"op\": \"max\", \"value\": \"%s\"}"
                        .formatted(index, values.apply(index)))
            .collect(Collectors.joining(", "));
    return QueryParser.parse(
        """
        {"dataset": "d", "bbox": [0, 0, 1, 1], "grid": {"resolution": 1},
         "where": "%s", "aggregates": {%s}}
        """
            .formatted(where, aggregates));
  }

  private static void collectObjects(Expression expression, Set<Expression> objects) {
    if (objects.add(expression) && expression instanceof Expression.Operation operation) {
      operation.operands().forEach(operand -> collectObjects(operand, objects));
    }
  }
}
