package io.kelvin.aggregate;

import io.kelvin.core.Aggregate;
import io.kelvin.core.DatasetStats;
import io.kelvin.core.Expression;
import io.kelvin.core.Grid;
import io.kelvin.core.Json;
import io.kelvin.core.Operator;
import io.kelvin.core.VariableStats;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The CF attributes of result arrays. */
final class ArrayAttributes {
  private static final String DIMENSIONLESS = "1";

  /** The units that make xarray convert an array's numbers to durations. */
  private static final Set<String> DURATION_UNITS =
      Set.of("days", "hours", "minutes", "seconds", "milliseconds", "microseconds", "nanoseconds");

  private final String dimensionNames;
  private final Aggregate aggregate;
  private final boolean hasFootprints;
  private final boolean samplesCentres;

  /** Whether the query gives the aggregate a weight. */
  private final boolean hasWeight;

  ArrayAttributes(Aggregate aggregate, Grid grid) {
    this.aggregate = aggregate;
    dimensionNames = String.join(": ", grid.mapping().getDimensionNames());
    hasFootprints = grid.hasFootprints();
    samplesCentres = grid.samplesCentres();
    Expression weight = aggregate instanceof Aggregate.Weighted weighted ? weighted.weight() : null;
    hasWeight =
        weight instanceof Expression.Overlap overlap
            ? !overlap.factor().equals(Expression.Constant.ONE)
            : weight != null;
  }

  /** Describes array {@code arrayIndex} of the aggregate. */
  Map<String, Object> describeArray(int arrayIndex, DatasetStats stats) {
    List<Expression> inputs =
        aggregate instanceof Aggregate.Best best ? best.values() : aggregate.getInputs();
    String subject = "readings";
    String units = "";
    if (!inputs.isEmpty()) {
      subject = "an expression";
      Expression input = inputs.get(arrayIndex).removeFilter();
      if (input instanceof Expression.Operation(var operator, var operands, var _)
          && operator == Operator.WRAP_LONGITUDE) {
        input = operands.getFirst();
      }
      if (input instanceof Expression.Variable(String name)) {
        subject = name;
        units = getVariableUnits(name, stats);
      } else if (aggregate instanceof Aggregate.Count && input instanceof Expression.Constant) {
        subject = "readings";
      }
    }
    // A sum or a spread of instants has no epoch.
    String differenceUnits = units.split(" after ", 2)[0];
    Map<String, Object> attributes =
        switch (aggregate) {
          case Aggregate.Count _ -> create("count of " + subject, DIMENSIONLESS, null);
          // The units of a weight are unknown.
          case Aggregate.Sum _ ->
              create("sum of " + subject, hasWeight ? "" : differenceUnits, "sum");
          case Aggregate.Mean _ -> create("mean of " + subject, units, "mean");
          case Aggregate.Coverage _ ->
              create("area of footprints over that of the cell", DIMENSIONLESS, null);
          case Aggregate.Min _ -> create("minimum of " + subject, units, "minimum");
          case Aggregate.Max _ -> create("maximum of " + subject, units, "maximum");
          case Aggregate.Best _ -> create(subject + " of the best reading", units, null);
          case Aggregate.Histogram _ -> {
            Map<String, Object> histogram = create("histogram of " + subject, DIMENSIONLESS, null);
            histogram.putAll(
                Json.createObject("bin_units", units.isEmpty() ? null : makeSingular(units)));
            yield histogram;
          }
          case Aggregate.Variance _ ->
              create("variance of " + subject, squareUnits(differenceUnits), "variance");
          case Aggregate.Std _ ->
              create("standard deviation of " + subject, differenceUnits, "standard_deviation");
          case Aggregate.Percentile(var _, var _, double percent, var _) ->
              percent == 50
                  ? create("median of " + subject, units, "median")
                  : create("percentile " + percent + " of " + subject, units, null);
        };
    return Collections.unmodifiableMap(attributes);
  }

  private Map<String, Object> create(String longName, String units, @Nullable String cellMethod) {
    return Json.createObject(
        "long_name",
        longName,
        "units",
        units.isEmpty() ? null : makeSingular(units),
        // CF's "area: mean" would claim that each reading is weighted by the area that it covers.
        "cell_methods",
        cellMethod == null
            ? null
            : "time: %s: %s (%s)".formatted(dimensionNames, cellMethod, describeWeighting()));
  }

  private String describeWeighting() {
    String weighting = hasWeight ? "weighted" : "unweighted";
    if (samplesCentres) {
      return weighting + ", of the footprints that cover the centre of the cell";
    }
    if (hasFootprints && aggregate instanceof Aggregate.Weighted) {
      weighting = hasWeight ? "weighted by overlap and an expression" : "weighted by overlap";
    }
    return weighting + ", of the " + (hasFootprints ? "footprints" : "readings") + " in the cell";
  }

  /**
   * Returns the units with "after" for "since". UDUNITS reads both alike, but xarray would convert
   * the exact numbers of the latter to dates.
   */
  private static String getVariableUnits(String name, DatasetStats stats) {
    VariableStats variable = stats.variables().get(name);
    return switch (name) {
      case Expression.TIME -> "seconds after 1970-01-01 00:00:00";
      // The units degrees_north and degrees_east would make CF readers see a coordinate.
      case Expression.LATITUDE, Expression.LONGITUDE -> "degree";
      default -> variable == null ? "" : variable.units().replace("since", "after");
    };
  }

  private static String makeSingular(String units) {
    return DURATION_UNITS.contains(units) ? units.substring(0, units.length() - 1) : units;
  }

  private static String squareUnits(String units) {
    return units.isEmpty() || units.equals(DIMENSIONLESS) ? units : "(" + units + ")^2";
  }
}
