package io.kelvin.core;

import static io.kelvin.core.QueryFields.createError;

import io.kelvin.core.Expression.Overlap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the {@code aggregates} of a query, and checks the names of their arrays. */
final class AggregateParser {
  /** The characters that Zarr v3 recommends; they are also safe in paths and URLs. */
  private static final Pattern NODE_NAME =
      Pattern.compile("(?!__|\\.|zarr\\.json$)[A-Za-z0-9_.-]+");

  private final String name;
  private final String field;
  private final Map<String, Object> object;
  private final LanguageVersion version;
  private final ExpressionPool expressions;
  private final boolean hasOverlaps;

  private AggregateParser(
      String name,
      Object value,
      LanguageVersion version,
      ExpressionPool expressions,
      boolean hasOverlaps) {
    this.expressions = expressions;
    this.hasOverlaps = hasOverlaps;
    this.version = version;
    this.name = name;
    this.field = "aggregates." + name;
    this.object = Json.asObject(value, field);
  }

  static List<Aggregate> parseAll(
      Map<String, Object> objects, Grid grid, LanguageVersion version, ExpressionPool expressions) {
    boolean hasOverlaps = grid.hasFootprints() && !grid.samplesCentres();
    if (objects.isEmpty() || objects.size() > QueryLimits.MAX_AGGREGATE_COUNT) {
      throw createError(
          "aggregates must have 1 to %d entries, got %d",
          QueryLimits.MAX_AGGREGATE_COUNT, objects.size());
    }
    Map<String, String> nameSources = new HashMap<>();
    List<String> dimensionNames = grid.mapping().getDimensionNames();
    for (String coordinate :
        List.of(dimensionNames.getFirst(), dimensionNames.getLast(), Expression.TIME)) {
      nameSources.put(coordinate, "a coordinate of the result");
    }
    List<Aggregate> aggregates = new ArrayList<>();
    int arrayCount = 0;
    for (Map.Entry<String, Object> entry : objects.entrySet()) {
      checkName(entry.getKey());
      AggregateParser parser =
          new AggregateParser(entry.getKey(), entry.getValue(), version, expressions, hasOverlaps);
      Aggregate aggregate = parser.parse();
      for (String arrayName : aggregate.getArrayNames()) {
        checkName(arrayName);
        reserveName(nameSources, arrayName, "an array of " + parser.field);
        arrayCount++;
      }
      if (aggregate instanceof Aggregate.Histogram) {
        reserveName(nameSources, aggregate.name() + "_bin", "the bin dimension of " + parser.field);
      }
      aggregates.add(aggregate);
    }
    QueryFields.checkCount("result arrays", arrayCount, QueryLimits.MAX_COLUMN_COUNT);
    return List.copyOf(aggregates);
  }

  private static void checkName(String name) {
    if (name.length() > QueryLimits.MAX_NAME_LENGTH || !NODE_NAME.matcher(name).matches()) {
      throw createError(
          "aggregates: the array name %s must be 1 to %d of the characters A-Z a-z 0-9 _ - . and"
              + " must not start with \".\" or \"__\" or be \"zarr.json\"",
          Json.describe(name), QueryLimits.MAX_NAME_LENGTH);
    }
  }

  private static void reserveName(Map<String, String> sources, String name, String source) {
    String otherSource = sources.put(name, source);
    if (otherSource != null) {
      throw createError("the name \"%s\" is both %s and %s", name, otherSource, source);
    }
  }

  private Aggregate parse() {
    String op = Json.asString(object.get("op"), field + ".op");
    return switch (op) {
      case "count" -> {
        checkKeys("value");
        yield new Aggregate.Count(name, readCountedValue());
      }
      case "sum" ->
          new Aggregate.Sum(name, readValue("weight"), readWeight(Overlap.Fraction.OF_FOOTPRINT));
      case "mean" ->
          new Aggregate.Mean(name, readValue("weight"), readWeight(Overlap.Fraction.OF_CELL));
      case "coverage" -> parseCoverage();
      case "min" -> new Aggregate.Min(name, readValue());
      case "max" -> new Aggregate.Max(name, readValue());
      case "histogram" -> parseHistogram();
      case "best" -> parseBest();
      case "variance" -> new Aggregate.Variance(name, readValue("ddof"), readDdof());
      case "std" -> new Aggregate.Std(name, readValue("ddof"), readDdof());
      case "percentile" ->
          new Aggregate.Percentile(name, readValue("q", "method"), readPercent(), readMethod());
      case "median" -> new Aggregate.Percentile(name, readValue("method"), 50, readMethod());
      default -> throw createUnknownOperationError(op);
    };
  }

  private KelvinException createUnknownOperationError(String op) {
    return createError(
        "%s.op must be count, sum, mean, min, max, histogram, best, variance, std, percentile,"
            + " median or coverage, got %s",
        field, Json.describe(op));
  }

  private Aggregate parseCoverage() {
    if (!hasOverlaps) {
      throw createError("%s.op is coverage, which requires \"footprints\": true", field);
    }
    checkKeys("value");
    Expression value = readOptionalExpression("value");
    Expression isPresent =
        value == null
            ? Expression.Constant.ONE
            : new Expression.Operation(
                Operator.NOT, List.of(new Expression.Operation(Operator.ISNAN, List.of(value))));
    return new Aggregate.Coverage(name, applyWhere(isPresent));
  }

  private @Nullable Expression readWeight(Overlap.Fraction fraction) {
    Expression weight = readOptionalExpression("weight");
    return hasOverlaps
        ? new Overlap(fraction, weight == null ? Expression.Constant.ONE : weight)
        : weight;
  }

  private Aggregate parseHistogram() {
    Expression value = readValue("range", "bins");
    List<Object> range =
        QueryFields.readTuple(object.get("range"), field + ".range", "low", "high");
    double low = Json.asDouble(range.get(0), field + ".range[0]");
    double high = Json.asDouble(range.get(1), field + ".range[1]");
    int binCount =
        QueryFields.readSize(object.get("bins"), field + ".bins", QueryLimits.MAX_BIN_COUNT);
    double scale = binCount / (high - low);
    if (!(scale > 0 && Double.isFinite(scale))) {
      throw createError(
          "%s.range must have low < high and a bin width within the float64 range, got %s",
          field, Json.describe(range));
    }
    double tolerance =
        version.isAtLeast(LanguageVersion.V2) ? Aggregate.Histogram.EDGE_TOLERANCE_BINS : 0;
    return new Aggregate.Histogram(name, value, low, high, binCount, tolerance);
  }

  private Aggregate parseBest() {
    checkKeys("score", "values");
    Expression score = applyWhere(readExpression("score"));
    List<Object> texts = Json.asList(object.get("values"), field + ".values");
    if (texts.isEmpty()) {
      throw createError("%s.values must have at least one expression, got []", field);
    }
    QueryFields.checkCount(
        "entries in " + field + ".values", texts.size(), QueryLimits.MAX_COLUMN_COUNT);
    List<Expression> values = new ArrayList<>();
    List<String> arrayNames = new ArrayList<>();
    for (int index = 0; index < texts.size(); index++) {
      String valueField = field + ".values[" + index + "]";
      String text = Json.asString(texts.get(index), valueField);
      values.add(expressions.parseExpression(text, valueField));
      arrayNames.add(name + "_" + (ExpressionLexer.isIdentifier(text) ? text : index));
    }
    return new Aggregate.Best(name, score, List.copyOf(values), List.copyOf(arrayNames));
  }

  private int readDdof() {
    Object ddof = object.get("ddof");
    return ddof == null
        ? 0
        : (int) QueryFields.readInteger(ddof, field + ".ddof", 0, Integer.MAX_VALUE);
  }

  private double readPercent() {
    double percent = Json.asDouble(object.get("q"), field + ".q");
    if (percent < 0 || percent > 100) {
      throw createError("%s.q must be in [0, 100], got %s", field, Json.describe(object.get("q")));
    }
    return percent;
  }

  private Aggregate.PercentileMethod readMethod() {
    Object method = object.get("method");
    String defaultMethod = version == LanguageVersion.V0 ? "inverted_cdf" : "linear";
    return switch (method == null ? defaultMethod : Json.asString(method, field + ".method")) {
      case "linear" -> Aggregate.PercentileMethod.LINEAR;
      case "inverted_cdf" -> Aggregate.PercentileMethod.INVERTED_CDF;
      default ->
          throw createError(
              "%s.method must be linear or inverted_cdf, got %s", field, Json.describe(method));
    };
  }

  /** Reads {@code value}, and checks that the aggregate has no keys but {@code otherKeys}. */
  private Expression readValue(String... otherKeys) {
    List<String> keys = new ArrayList<>(List.of(otherKeys));
    keys.addFirst("value");
    checkKeys(keys.toArray(new String[0]));
    return applyWhere(readExpression("value"));
  }

  /** Returns null if every selected reading counts. */
  private @Nullable Expression readCountedValue() {
    if (object.get("value") != null) {
      return readValue();
    }
    return object.get("where") == null ? null : applyWhere(Expression.Constant.ONE);
  }

  private Expression applyWhere(Expression input) {
    Expression where = readOptionalExpression("where");
    return where == null ? input : input.filterBy(where);
  }

  private @Nullable Expression readOptionalExpression(String key) {
    return object.get(key) == null ? null : readExpression(key);
  }

  private void checkKeys(String... parameterKeys) {
    List<String> keys = new ArrayList<>(List.of(parameterKeys));
    keys.addFirst("op");
    keys.add("where");
    QueryFields.checkKeys(object, field, keys);
  }

  private Expression readExpression(String key) {
    String keyField = field + "." + key;
    return expressions.parseExpression(Json.asString(object.get(key), keyField), keyField);
  }
}
