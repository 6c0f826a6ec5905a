package io.kelvin.planner;

import io.kelvin.aggregate.AccumulatorLayout;
import io.kelvin.core.BitOperations;
import io.kelvin.core.BooleanVariables;
import io.kelvin.core.CellMapping;
import io.kelvin.core.CoarseCoordinates;
import io.kelvin.core.DatasetStats;
import io.kelvin.core.Expression;
import io.kelvin.core.ExpressionCost;
import io.kelvin.core.FootprintColumns;
import io.kelvin.core.GeographicMapping;
import io.kelvin.core.LanguageVersion;
import io.kelvin.core.Optimization;
import io.kelvin.core.ProjectedMapping;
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
 * @param cellsPerReading the estimated number of cells that a selected reading updates
 */
public record QueryModel(
    QuerySpec spec,
    Query query,
    AccumulatorLayout accumulator,
    double storedBytesPerReading,
    double decodingCost,
    double expressionCost,
    double cellsPerReading) {

  private static final double MAPPING_COST = 12;
  private static final double DECODING_COST_PER_COLUMN = 4;

  // Locating a footprint's outline, and measuring one overlap; see journal/footprints.md.
  private static final double FOOTPRINT_COST = 6000;
  private static final double OVERLAP_COST = 250;

  /** The typical width of the bucket of exact coordinates that is read at each cell edge. */
  private static final double BUCKET_DEGREES = 0.01;

  public static QueryModel create(QuerySpec spec) {
    return create(spec, QuerySpecs.parseQuery(spec));
  }

  /** Like {@link #create(QuerySpec)}, where {@code query} is the parsed text of {@code spec}. */
  public static QueryModel create(QuerySpec spec, Query query) {
    DatasetStats stats = StatsMessages.getDatasetStats(spec);
    if (spec.getLanguageVersion() >= LanguageVersion.V2.getNumber()) {
      BitOperations.checkExactness(query, stats);
    }
    if (spec.getLanguageVersion() >= LanguageVersion.V3.getNumber()) {
      BooleanVariables.checkInversions(query, stats);
    }
    AccumulatorLayout accumulator = AccumulatorLayout.create(query, stats);

    Set<String> columns = new TreeSet<>(query.getVariableNames());
    CellMapping mapping = query.grid().mapping();
    int positionCount = query.grid().hasFootprints() ? FootprintColumns.CORNER_COUNT : 1;
    double mappingCost =
        MAPPING_COST
            + (mapping instanceof ProjectedMapping projected
                ? positionCount * projected.getProjectionCost()
                : 0);
    double storedBytes =
        columns.stream().mapToDouble(column -> getStoredBytes(stats, column)).sum()
            + estimatePositionBytes(stats, mapping);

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
        mappingCost + DECODING_COST_PER_COLUMN * (columns.size() + 2),
        cost,
        estimateCellsPerReading(spec, query.grid().mapping()));
  }

  /** Takes a footprint for a square. Near a pole, a geographic grid has more columns across it. */
  private static double estimateCellsPerReading(QuerySpec spec, CellMapping mapping) {
    double side =
        Math.sqrt(2)
            * QuerySpecs.getRadiusDegrees(spec, FootprintColumns.MEAN_RADIUS_NAME)
            / mapping.getDegreesPerUnit();
    return (1 + mapping.width() * Math.min(1, side / mapping.getExtent().spanX()))
        * (1 + mapping.height() * Math.min(1, side / mapping.getExtent().getSpanY()));
  }

  /** Returns the cost of adding one selected reading to all of its cells. */
  double getAccumulationCost() {
    return query.grid().hasFootprints()
        ? FOOTPRINT_COST + cellsPerReading * (OVERLAP_COST + accumulator.getCostPerReading())
        : accumulator.getCostPerReading();
  }

  /** Returns the number of a tile's columns that the query reads, with the two coordinates. */
  int getColumnCount() {
    return query.getVariableNames().size() + 2;
  }

  /** Returns the size of one selected reading in a contribution that is not combined. */
  double getRowBytesPerReading() {
    return cellsPerReading * accumulator.getRowBytes();
  }

  double getVariableBytesPerReading() {
    return cellsPerReading * accumulator.getVariableBytesPerReading();
  }

  /** Returns the cost of decoding, mapping, evaluating and adding one reading. */
  public double costPerReading() {
    return decodingCost + expressionCost + getAccumulationCost();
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

  private static double estimatePositionBytes(DatasetStats stats, CellMapping mapping) {
    if (!(mapping instanceof GeographicMapping grid)) {
      return getStoredBytes(stats, "lat") + getStoredBytes(stats, "lon");
    }
    int quantaPerDegree = CoarseCoordinates.QUANTA_PER_DEGREE;
    return estimateCoordinateBytes(
            stats,
            "lat",
            CoarseCoordinates.LAT_NAME,
            CoarseCoordinates.canMapRows(grid, quantaPerDegree) ? 0 : grid.getRowScale())
        + estimateCoordinateBytes(
            stats,
            "lon",
            CoarseCoordinates.LON_NAME,
            CoarseCoordinates.canMapColumns(grid, quantaPerDegree) ? 0 : grid.getColumnScale());
  }

  private static double estimateCoordinateBytes(
      DatasetStats stats, String exactName, String coarseName, double unalignedEdgesPerDegree) {
    double exactShare = Math.min(1, BUCKET_DEGREES * unalignedEdgesPerDegree);
    return exactShare * getStoredBytes(stats, exactName)
        + (1 - exactShare) * getStoredBytes(stats, coarseName);
  }

  private static double getStoredBytes(DatasetStats stats, String column) {
    VariableStats variable = stats.variables().get(column);
    return variable == null ? 0 : (double) variable.storedBytes();
  }
}
