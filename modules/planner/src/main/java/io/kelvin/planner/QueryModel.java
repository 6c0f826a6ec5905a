package io.kelvin.planner;

import io.kelvin.aggregate.AccumulatorLayout;
import io.kelvin.core.BitOperations;
import io.kelvin.core.CoarseCoordinates;
import io.kelvin.core.DatasetStats;
import io.kelvin.core.Expression;
import io.kelvin.core.ExpressionCost;
import io.kelvin.core.LanguageVersion;
import io.kelvin.core.Optimization;
import io.kelvin.core.Query;
import io.kelvin.core.VariableStats;
import io.kelvin.protocol.QuerySpecs;
import io.kelvin.protocol.StatsMessages;
import io.kelvin.protocol.proto.QuerySpec;
import java.util.Set;
import java.util.TreeSet;

/**
 * A query, with what one reading and one cell cost it.
 *
 * @param storedBytesPerReading the mean encoded size of the columns that the query reads
 * @param decodingCost decoding and mapping one reading, in units of {@link ExpressionCost}
 * @param expressionCost evaluating its expressions, in the same units
 */
public record QueryModel(
    QuerySpec spec,
    Query query,
    AccumulatorLayout accumulator,
    double storedBytesPerReading,
    double decodingCost,
    double expressionCost) {

  private static final double MAPPING_COST = 12;
  private static final double DECODING_COST_PER_COLUMN = 4;

  public static QueryModel create(QuerySpec spec) {
    return create(spec, QuerySpecs.parseQuery(spec));
  }

  /** Like {@link #create(QuerySpec)}, where {@code query} is the parsed text of {@code spec}. */
  public static QueryModel create(QuerySpec spec, Query query) {
    DatasetStats stats = StatsMessages.getDatasetStats(spec);
    if (spec.getLanguageVersion() >= LanguageVersion.V2.getNumber()) {
      BitOperations.checkExactness(query, stats);
    }
    AccumulatorLayout accumulator = AccumulatorLayout.create(query, stats);

    Set<String> columns = new TreeSet<>(query.getVariableNames());
    columns.add(CoarseCoordinates.canMapRows(query.grid()) ? CoarseCoordinates.LAT_NAME : "lat");
    columns.add(CoarseCoordinates.canMapColumns(query.grid()) ? CoarseCoordinates.LON_NAME : "lon");
    double storedBytes = 0;
    for (String column : columns) {
      VariableStats variable = stats.variables().get(column);
      storedBytes += variable == null ? 0 : (double) variable.storedBytes();
    }

    double cost = 0;
    for (Expression input : query.getInputs()) {
      cost += ExpressionCost.estimate(input);
    }
    Expression where = query.where();
    cost += where == null ? 0 : ExpressionCost.estimate(where);
    return new QueryModel(
        spec,
        query,
        accumulator,
        storedBytes / (double) Math.max(1, stats.readingCount()),
        MAPPING_COST + DECODING_COST_PER_COLUMN * columns.size(),
        cost);
  }

  /** Returns the cost of decoding, mapping, evaluating and adding one reading. */
  public double costPerReading() {
    return decodingCost + expressionCost + accumulator.getCostPerReading();
  }

  /** Returns whether a task combines its readings for a remote block when they outgrow it. */
  boolean isCombinable() {
    return accumulator.getVariableBytesPerReading() == 0 && query.isEnabled(Optimization.COMBINING);
  }

  /** Returns the size of the whole accumulator, without the padding of edge blocks. */
  public double getDenseBytes() {
    return (double) query.grid().getCellCount() * (double) accumulator.getBytesPerCell();
  }

  /** Returns the size of the whole result before compression. */
  public double getResultBytes() {
    return (double) query.grid().getCellCount() * (double) accumulator.getResultBytesPerCell();
  }

  /** Returns the larger of a cell's state and its result, which bounds a block's buffers. */
  public long getBufferBytesPerCell() {
    return Math.max(
        1, Math.max(accumulator.getBytesPerCell(), accumulator.getResultBytesPerCell()));
  }
}
