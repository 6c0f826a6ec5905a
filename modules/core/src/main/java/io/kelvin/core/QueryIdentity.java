package io.kelvin.core;

import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Identifies what a query accumulates, whatever its time range and snapshot. It follows the parsed
 * query, so spelling does not matter, and every component that is not named here does.
 */
public final class QueryIdentity {
  /** The components of {@link Query} without an effect on the accumulators, and its grid. */
  private static final Set<String> OMITTED_QUERY_COMPONENTS =
      Set.of(
          "grid",
          "strategy",
          "groupCount",
          "disabledOptimizations",
          "snapshotVersion",
          "cache",
          "json",
          "fingerprint");

  private static final Set<String> OMITTED_AGGREGATE_COMPONENTS = Set.of("name", "arrayNames");

  private QueryIdentity() {}

  /** Returns whether {@code query} may start from a kept state, and keep its own. */
  public static boolean permitsReuse(Query query) {
    // The margin of footprints depends on the snapshot, so a base may have reached other cells.
    return query.cache() && query.strategy() == Strategy.AUTO && !query.grid().hasFootprints();
  }

  /** Returns the value of the query's time key, for {@link Grid#withTime}. */
  public static String getTimeJson(Query query) {
    return Json.write(Json.parseMembers(query.json(), Set.of("time")).get("time"));
  }

  /**
   * Returns a SHA-256 hash that is equal for two queries only if each can continue the other's
   * state. {@code encoding} describes how their accumulators are stored.
   */
  public static byte[] computeStateKey(Query query, LanguageVersion version, String encoding) {
    return new ValueHasher(QueryIdentity::isIncluded)
        .hashValue(List.of(query, describeGrid(query.grid()), version, encoding));
  }

  private static boolean isIncluded(RecordComponent component) {
    Class<?> type = component.getDeclaringRecord();
    if (type == Query.class) {
      return !OMITTED_QUERY_COMPONENTS.contains(component.getName());
    }
    return !(Aggregate.class.isAssignableFrom(type)
        && OMITTED_AGGREGATE_COMPONENTS.contains(component.getName()));
  }

  private static List<@Nullable Object> describeGrid(Grid grid) {
    Object cells =
        grid.mapping() instanceof ProjectedMapping projected
            ? List.of(
                projected.crs().definition(), projected.getExtent(), grid.width(), grid.height())
            : grid.mapping();
    return Arrays.asList(cells, grid.getTimeStep(), grid.hasFootprints());
  }
}
