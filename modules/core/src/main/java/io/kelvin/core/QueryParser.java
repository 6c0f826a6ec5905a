package io.kelvin.core;

import static io.kelvin.core.QueryFields.createError;

import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Parses and validates the JSON form of a query.
 *
 * <p>It throws {@link ErrorCode#INVALID_QUERY} for a malformed query, {@link ErrorCode#TOO_LARGE}
 * for one past {@link QueryLimits#MAX_QUERY_BYTES}, and {@link ErrorCode#REFUSED} for one whose
 * result is past a limit. An optional key whose value is null is absent.
 */
public final class QueryParser {
  private static final List<String> KEYS =
      List.of(
          "dataset",
          "bbox",
          "time",
          "grid",
          "where",
          "mask",
          FootprintRules.KEY,
          "aggregates",
          "strategy",
          "group_count",
          "disabled_optimizations",
          "snapshot_version",
          "cache");

  private QueryParser() {}

  /** Parses a query file or request body: UTF-8, or UTF-16 with a byte order mark. */
  public static Query parse(byte[] bytes) {
    checkSize(bytes.length);
    try {
      return parse(Json.decodeText(bytes), LanguageVersion.CURRENT, false);
    } catch (KelvinException failure) {
      throw convertError(failure);
    }
  }

  public static Query parse(String text) {
    return parse(text, LanguageVersion.CURRENT, false);
  }

  /** Parses a query that this release or an earlier one has accepted. */
  public static Query parse(String text, LanguageVersion languageVersion) {
    return parse(text, languageVersion, true);
  }

  private static Query parse(String text, LanguageVersion languageVersion, boolean isAccepted) {
    checkSize(text.getBytes(StandardCharsets.UTF_8).length);
    try {
      return readQuery(Json.stripByteOrderMark(text), languageVersion, isAccepted);
    } catch (KelvinException failure) {
      throw convertError(failure);
    }
  }

  /**
   * Returns the grid of a valid query of any {@link LanguageVersion}, for its extent and shape. Its
   * edge tolerance may not be the query's.
   */
  public static Grid parseGrid(String json) {
    Map<String, Object> members =
        Json.parseMembers(json, Set.of("bbox", "time", "grid", FootprintRules.KEY));
    return FootprintRules.applyMode(
        members, GridParser.parse(members, LanguageVersion.CURRENT), LanguageVersion.CURRENT);
  }

  private static Query readQuery(String json, LanguageVersion languageVersion, boolean isAccepted) {
    Map<String, Object> object = Json.asObject(Json.parse(json), "the query");
    QueryFields.checkKeys(object, "the query", KEYS);
    String dataset = Json.getString(object, "dataset");
    if (dataset.isEmpty()) {
      throw createError("dataset must be the name of a dataset, got \"\"");
    }
    Strategy strategy = Strategy.fromWireName(Json.getString(object, "strategy", "auto"));
    Object mask = object.get("mask");
    Object version = object.get("snapshot_version");
    ExpressionPool expressions = new ExpressionPool(languageVersion);
    Grid grid =
        FootprintRules.applyMode(
            object, GridParser.parse(object, languageVersion), languageVersion);
    if (!isAccepted) {
      TimeParser.checkZoneIndependence(
          object.get("time"), Json.getObject(object, "grid").get("time_step"));
    }
    Query query =
        new Query(
            dataset,
            grid,
            readWhere(object, grid, expressions),
            AggregateParser.parseAll(
                Json.getObject(object, "aggregates"), grid, languageVersion, expressions),
            strategy,
            readGroupCount(object, strategy),
            readDisabledOptimizations(object, strategy),
            version == null
                ? OptionalLong.empty()
                : OptionalLong.of(
                    QueryFields.readInteger(version, "snapshot_version", 0, Long.MAX_VALUE)),
            Json.getBoolean(object, "cache", true),
            mask == null ? null : MaskParser.parse(mask, !isAccepted, languageVersion),
            json,
            JsonFingerprint.hashValue(object));
    checkExpressionTotals(query);
    FootprintRules.checkMask(query);
    if (!isAccepted) {
      FootprintRules.checkAggregates(query);
    }
    return query;
  }

  /** The {@code bbox} of a projected grid selects readings, as a further condition. */
  private static @Nullable Expression readWhere(
      Map<String, Object> object, Grid grid, ExpressionPool expressions) {
    Object text = object.get("where");
    Expression where =
        text == null ? null : expressions.parseExpression(Json.asString(text, "where"), "where");
    if (grid.mapping() instanceof GeographicMapping || object.get("bbox") == null) {
      return where;
    }
    Expression box =
        expressions.parseExpression(
            GridParser.parseBox(object, LanguageVersion.CURRENT).formatCondition(), "bbox");
    return where == null ? box : new Expression.Operation(Operator.AND, List.of(box, where));
  }

  private static void checkExpressionTotals(Query query) {
    List<Expression> inputs = query.getInputs();
    QueryFields.checkCount(
        "distinct input expressions", inputs.size(), QueryLimits.MAX_COLUMN_COUNT);
    QueryFields.checkCount(
        "variables", query.getVariableNames().size(), QueryLimits.MAX_COLUMN_COUNT);
  }

  private static int readGroupCount(Map<String, Object> object, Strategy strategy) {
    Object value = object.get("group_count");
    if (value == null) {
      return 0;
    }
    if (strategy != Strategy.HYBRID) {
      throw createError(
          "group_count %s requires the strategy hybrid, got %s",
          Json.describe(value), strategy.getWireName());
    }
    return (int) QueryFields.readInteger(value, "group_count", 1, Integer.MAX_VALUE);
  }

  private static Set<Optimization> readDisabledOptimizations(
      Map<String, Object> object, Strategy strategy) {
    String key = "disabled_optimizations";
    Set<Optimization> disabled = EnumSet.noneOf(Optimization.class);
    if (object.get(key) != null) {
      Json.getList(object, key)
          .forEach(name -> disabled.add(Optimization.fromWireName(Json.asString(name, key))));
    }
    if (!disabled.isEmpty() && strategy == Strategy.AUTO) {
      throw createError("%s requires a forced strategy, got auto", key);
    }
    return Collections.unmodifiableSet(disabled);
  }

  private static void checkSize(int byteCount) {
    if (byteCount > QueryLimits.MAX_QUERY_BYTES) {
      throw new KelvinException(
          ErrorCode.TOO_LARGE,
          "the query has " + byteCount + " bytes; the limit is " + QueryLimits.MAX_QUERY_BYTES);
    }
  }

  private static KelvinException convertError(KelvinException failure) {
    return failure.getCode() == ErrorCode.INVALID_INPUT
        ? new KelvinException(ErrorCode.INVALID_QUERY, failure.getMessage())
        : failure;
  }
}
