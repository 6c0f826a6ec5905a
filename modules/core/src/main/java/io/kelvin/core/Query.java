package io.kelvin.core;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A valid query, as {@link QueryParser} returns it.
 *
 * @param groupCount the number of groups of {@link Strategy#HYBRID}; 0 for the default
 * @param snapshotName the name of a pinned snapshot, or null
 * @param cache whether the query may use caches and kept states
 * @param json the text of the query, without a byte order mark
 * @param fingerprint equal for texts that are the same JSON value
 */
public record Query(
    String dataset,
    Grid grid,
    @Nullable Expression where,
    List<Aggregate> aggregates,
    Strategy strategy,
    int groupCount,
    Set<Optimization> disabledOptimizations,
    OptionalLong snapshotVersion,
    @Nullable String snapshotName,
    boolean cache,
    @Nullable Mask mask,
    String json,
    long fingerprint) {

  public boolean isEnabled(Optimization optimization) {
    return !disabledOptimizations.contains(optimization);
  }

  /**
   * Returns whether the result depends only on each cell's latest readings, so that the scan can
   * start with the newest tiles and skip what they supersede.
   */
  public boolean keepsOnlyLatestReadings() {
    Expression time = new Expression.Variable(Expression.TIME);
    return isEnabled(Optimization.EARLY_STOP)
        && !grid.canRepeatReadings()
        && grid.grouping().isEmpty()
        && aggregates.stream()
            .allMatch(
                aggregate ->
                    (aggregate instanceof Aggregate.Best || aggregate instanceof Aggregate.Max)
                        && time.equals(aggregate.getInputs().getFirst()));
  }

  public Query withGrid(Grid newGrid) {
    return new Query(
        dataset,
        newGrid,
        where,
        aggregates,
        strategy,
        groupCount,
        disabledOptimizations,
        snapshotVersion,
        snapshotName,
        cache,
        mask,
        json,
        fingerprint);
  }

  /**
   * Returns the query of the selected readings that also meet {@code condition}, with the same
   * text.
   */
  public Query addCondition(Expression condition) {
    Expression narrowed =
        where == null
            ? condition
            : new Expression.Operation(Operator.AND, List.of(where, condition));
    return new Query(
        dataset,
        grid,
        narrowed,
        aggregates,
        strategy,
        groupCount,
        disabledOptimizations,
        snapshotVersion,
        snapshotName,
        cache,
        mask,
        json,
        fingerprint);
  }

  /** Returns the distinct inputs of all aggregates, in the order of {@link Batch#inputs}. */
  public List<Expression> getInputs() {
    Set<Expression> inputs = new LinkedHashSet<>();
    for (Aggregate aggregate : aggregates) {
      inputs.addAll(aggregate.getInputs());
    }
    return List.copyOf(inputs);
  }

  /** Returns {@code where}, the keys of the group axes, and the inputs. */
  public List<Expression> listExpressions() {
    List<Expression> expressions = new ArrayList<>();
    if (where != null) {
      expressions.add(where);
    }
    for (GroupAxis axis : grid.grouping().getAxes()) {
      expressions.add(axis.getKey());
    }
    expressions.addAll(getInputs());
    return expressions;
  }

  /** Returns the sorted names of the variables that the query reads, without lat, lon and time. */
  public Set<String> getVariableNames() {
    Set<String> names = new TreeSet<>();
    for (Expression expression : listExpressions()) {
      expression.collectVariableNames(names);
    }
    names.removeAll(Expression.COORDINATE_NAMES);
    if (grid.hasDistances()) {
      names.remove(ZoneMapping.DISTANCE);
    }
    if (grid.hasFootprints()) {
      names.addAll(FootprintColumns.NAMES);
    }
    return names;
  }

  /** Returns the number of distinct operations in all expressions. */
  public int countOperations() {
    return collectOperations().size();
  }

  /** Names a part of the query that release 0.6.0 cannot run, if there is one. */
  public Optional<String> findExtension() {
    if (grid.mapping() instanceof ZoneMapping) {
      return Optional.of("grid.zones");
    }
    for (Aggregate aggregate : aggregates) {
      if (aggregate instanceof Aggregate.Mode || aggregate instanceof Aggregate.Regression) {
        return Optional.of("the op of aggregates." + aggregate.name());
      }
    }
    if (!Json.parseMembers(json, Set.of(GroupingParser.KEY)).isEmpty()) {
      return Optional.of(GroupingParser.KEY);
    }
    return collectOperations().stream()
        .map(Expression.Operation::operator)
        .filter(CalendarFunctions::isCalendarFunction)
        .map(operator -> "the function " + operator.getFunctionName())
        .findAny();
  }

  private Set<Expression.Operation> collectOperations() {
    Set<Expression.Operation> operations = new HashSet<>();
    for (Expression expression : listExpressions()) {
      ExpressionCost.collectOperations(expression, operations);
    }
    return operations;
  }

  /** Returns false only if the grid and the mask select no reading within the bounds. */
  public boolean intersects(Bounds bounds) {
    return grid.intersects(bounds) && (mask == null || mask.intersects(grid.addMargin(bounds)));
  }
}
