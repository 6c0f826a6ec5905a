package io.kelvin.core;

import static io.kelvin.core.QueryFields.createError;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses the {@code group_by} of a query. */
final class GroupingParser {
  static final String KEY = "group_by";

  private GroupingParser() {}

  /** Returns {@code grid} with the query's group axes. */
  static Grid addGrouping(Map<String, Object> query, Grid grid, ExpressionPool expressions) {
    if (query.get(KEY) == null) {
      return grid;
    }
    List<Object> entries = Json.getList(query, KEY);
    QueryFields.checkCount("group axes", entries.size(), QueryLimits.MAX_GROUP_AXIS_COUNT);
    List<GroupAxis> axes = new ArrayList<>();
    double groupCount = 1;
    for (Object entry : entries) {
      axes.add(parseAxis(entry, KEY + "[" + axes.size() + "]", expressions));
      groupCount *= axes.getLast().getLength();
    }
    QueryFields.checkResultLimit(
        "the number of time steps times groups",
        groupCount * grid.getStepCount(),
        QueryLimits.MAX_LAYER_COUNT);
    QueryFields.checkResultLimit(
        "the cell count over all time steps and groups",
        groupCount * (double) grid.getCellCount(),
        QueryLimits.MAX_CELL_COUNT);
    return grid.withGrouping(new Grouping(axes));
  }

  private static GroupAxis parseAxis(Object entry, String field, ExpressionPool expressions) {
    Map<String, Object> object = Json.asObject(entry, field);
    QueryFields.checkKeys(object, field, List.of("name", "value", "values", "edges"));
    String name = Json.asString(object.get("name"), field + ".name");
    QueryFields.checkArrayName(field, name);
    if (name.startsWith("-")) {
      throw createError("%s.name must not start with \"-\", got %s", field, Json.describe(name));
    }
    Expression key =
        expressions.parseExpression(
            Json.asString(object.get("value"), field + ".value"), field + ".value");
    boolean hasEdges = object.get("edges") != null;
    if (hasEdges == (object.get("values") != null)) {
      throw createError("%s must have either values or edges; got %s", field, Json.describe(entry));
    }
    String listKey = hasEdges ? "edges" : "values";
    return new GroupAxis(
        name, key, readConstants(object.get(listKey), field + "." + listKey, hasEdges), hasEdges);
  }

  private static double[] readConstants(@Nullable Object value, String field, boolean areEdges) {
    List<Object> numbers = Json.asList(value, field);
    int length = numbers.size() - (areEdges ? 1 : 0);
    if (length < 1) {
      throw createError(
          "%s must have at least %s, got %s",
          field, areEdges ? "2 numbers" : "1 number", Json.describe(value));
    }
    QueryFields.checkResultLimit(
        "the number of groups of " + field, length, QueryLimits.MAX_GROUP_AXIS_LENGTH);
    double[] constants = new double[numbers.size()];
    Set<Double> distinctConstants = new HashSet<>();
    for (int index = 0; index < constants.length; index++) {
      constants[index] = Json.asDouble(numbers.get(index), field + "[" + index + "]") + 0.0;
      if (areEdges && index > 0 && constants[index] <= constants[index - 1]) {
        throw createError(
            "%s must ascend, but %s follows %s", field, numbers.get(index), numbers.get(index - 1));
      }
      if (!distinctConstants.add(constants[index])) {
        throw createError("%s has %s twice", field, numbers.get(index));
      }
    }
    return constants;
  }
}
