package io.kelvin.core;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A valid query, as {@link QueryParser} returns it.
 *
 * @param groupCount the number of groups of {@link Strategy#HYBRID}; 0 for the default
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
        && !grid.hasFootprints()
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

  /** Returns the sorted names of the variables that the query reads, without lat, lon and time. */
  public Set<String> getVariableNames() {
    Set<String> names = new TreeSet<>();
    if (where != null) {
      where.collectVariableNames(names);
    }
    for (Expression input : getInputs()) {
      input.collectVariableNames(names);
    }
    names.removeAll(Expression.COORDINATE_NAMES);
    if (grid.hasFootprints()) {
      names.addAll(FootprintColumns.NAMES);
    }
    return names;
  }

  /** Returns the number of distinct operations in all expressions. */
  public int countOperations() {
    Set<Expression.Operation> operations = new HashSet<>();
    if (where != null) {
      ExpressionCost.collectOperations(where, operations);
    }
    for (Expression input : getInputs()) {
      ExpressionCost.collectOperations(input, operations);
    }
    return operations.size();
  }

  /** Returns false only if the grid and the mask select no reading within the bounds. */
  public boolean intersects(Bounds bounds) {
    return grid.intersects(bounds) && (mask == null || mask.intersects(grid.addMargin(bounds)));
  }
}
