package io.kelvin.scan;

import static io.kelvin.format.TileIndex.LAT_COLUMN;
import static io.kelvin.format.TileIndex.LON_COLUMN;
import static io.kelvin.format.TileIndex.TIME_COLUMN;

import io.kelvin.core.Bounds;
import io.kelvin.core.Grid;
import io.kelvin.format.TileIndex;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A plan bound to one tile: decides which chunks and columns are read. Thread-safe. */
public final class TileScan {
  final TileIndex index;

  private final ScanPlan plan;
  private final Grid grid;

  /** The index in the tile of each of the query's columns, or -1. */
  private final int[] tileColumns;

  /** See {@link ChunkPlan#float32Columns}. */
  private final boolean[] float32Columns;

  /** By chunk, filled on first use: a task can have a few chunks of a tile of 90,000. */
  private final Map<Integer, ChunkPlan> chunkPlans = new ConcurrentHashMap<>();

  TileScan(ScanPlan plan, TileIndex index) {
    this.plan = plan;
    this.index = index;
    grid = plan.layout.grid();
    List<String> names = plan.graph.getColumnNames();
    tileColumns = new int[names.size()];
    float32Columns = new boolean[names.size()];
    for (int column = 0; column < tileColumns.length; column++) {
      tileColumns[column] =
          column <= TIME_COLUMN ? column : index.getColumnIndex(names.get(column));
      float32Columns[column] =
          tileColumns[column] > TIME_COLUMN && index.decodesToFloat32(tileColumns[column]);
    }
  }

  /** Returns false only if no reading of the chunk can affect the result. */
  public boolean isChunkNeeded(int chunk) {
    return !getChunkPlan(chunk).isSkipped();
  }

  /**
   * Returns the tile's columns that the chunk's scan reads; the caller must not change the array.
   * It omits what the index already determines, and can be empty even for a needed chunk.
   */
  public int[] getColumns(int chunk) {
    return getChunkPlan(chunk).tileColumns();
  }

  ChunkPlan getChunkPlan(int chunk) {
    return chunkPlans.computeIfAbsent(chunk, this::createChunkPlan);
  }

  private ChunkPlan createChunkPlan(int chunk) {
    if (index.getMissingCount(chunk, LAT_COLUMN) == index.getReadingCount(chunk)) {
      return ChunkPlan.SKIPPED;
    }
    Bounds bounds = index.getBounds(chunk);
    if (!grid.intersects(bounds)) {
      return ChunkPlan.SKIPPED;
    }
    ValueRange[] columnRanges = new ValueRange[tileColumns.length];
    for (int column = 0; column < columnRanges.length; column++) {
      columnRanges[column] = getColumnRange(chunk, tileColumns[column]);
    }
    ValueRange[] ranges = plan.graph.computeRanges(columnRanges, float32Columns);
    ValueRange where = ranges[plan.whereNode.id()];
    boolean lacksAllInputs = plan.primaryInputs.length > 0;
    boolean mayLackAllInputs = lacksAllInputs;
    for (int input : plan.primaryInputs) {
      ValueRange range = ranges[plan.inputNodes.get(input).id()];
      lacksAllInputs &= range.isAlwaysMissing();
      mayLackAllInputs &= range.mayBeMissing();
    }
    if (!where.mayBeTrue() || lacksAllInputs) {
      return ChunkPlan.SKIPPED;
    }
    MaskIndex mask = plan.findMaskIndex();
    MaskIndex.Coverage coverage =
        mask == null ? MaskIndex.Coverage.INSIDE : mask.classifyBounds(bounds);
    if (coverage == MaskIndex.Coverage.OUTSIDE) {
      return ChunkPlan.SKIPPED;
    }
    int firstStep = grid.findStep(bounds.minTimeMillis());
    return chooseColumns(
        chunk,
        columnRanges,
        firstStep == grid.findStep(bounds.maxTimeMillis()) ? firstStep : -1,
        coverage == MaskIndex.Coverage.PARTIAL,
        !where.isAlwaysTrue(),
        mayLackAllInputs);
  }

  private ValueRange getColumnRange(int chunk, int tileColumn) {
    return tileColumn < 0
        ? ValueRange.MISSING
        : new ValueRange(
            index.getMin(chunk, tileColumn),
            index.getMax(chunk, tileColumn),
            index.getMissingCount(chunk, tileColumn) > 0);
  }

  /** Replaces a coordinate's element of {@code ranges} if its coarse column is chosen. */
  private ChunkPlan chooseColumns(
      int chunk,
      ValueRange[] ranges,
      int step,
      boolean needsMask,
      boolean needsWhere,
      boolean dropsMissing) {
    boolean[] isNeeded = new boolean[tileColumns.length];
    for (int column : plan.inputProgram.columns()) {
      isNeeded[column] = true;
    }
    if (needsWhere) {
      for (int column : plan.whereProgram.columns()) {
        isNeeded[column] = true;
      }
    }
    int[] sourceColumns = tileColumns.clone();
    for (int column = LAT_COLUMN; column <= LON_COLUMN; column++) {
      if (plan.canUseCoarse[column] && !isNeeded[column] && !needsMask) {
        sourceColumns[column] = index.findCoarsestColumn(chunk, column);
        ranges[column] = getColumnRange(chunk, sourceColumns[column]);
      }
    }
    ValueRange latitudes = ranges[LAT_COLUMN];
    ValueRange longitudes = ranges[LON_COLUMN];
    double shift = findInteriorShift(latitudes, longitudes);
    boolean isInterior = !Double.isNaN(shift);
    boolean needsFloat64 = needsMask || !isInterior;
    boolean spansRows = grid.findRow(latitudes.min()) != grid.findRow(latitudes.max());
    boolean spansColumns = grid.findColumn(longitudes.min()) != grid.findColumn(longitudes.max());
    boolean decodesLatitudes = (needsFloat64 || spansRows) && !latitudes.isConstant();
    boolean decodesLongitudes = (needsFloat64 || spansColumns) && !longitudes.isConstant();
    ChunkPlan.QuantumAxes quantumAxes =
        decodesLatitudes && decodesLongitudes ? createQuantumAxes(sourceColumns, longitudes) : null;
    boolean isExpressionInput = isNeeded[LAT_COLUMN] || isNeeded[LON_COLUMN];
    ChunkPlan.Float32Axes axes =
        quantumAxes != null || needsFloat64 || isExpressionInput || !spansRows || !spansColumns
            ? null
            : createFloat32Axes(sourceColumns, latitudes, longitudes, shift);
    isNeeded[LAT_COLUMN] |= decodesLatitudes;
    isNeeded[LON_COLUMN] |= decodesLongitudes;
    isNeeded[TIME_COLUMN] |= step < 0;
    int[] decodedColumns = new int[ranges.length];
    int[] decodedTileColumns = new int[ranges.length];
    int[] constantColumns = new int[ranges.length];
    double[] constants = new double[ranges.length];
    int decodedCount = 0;
    int constantCount = 0;
    for (int column = 0; column < ranges.length; column++) {
      if (isNeeded[column] && !ranges[column].isConstant()) {
        decodedTileColumns[decodedCount] = sourceColumns[column];
        decodedColumns[decodedCount++] = column;
      } else if (isNeeded[column] || column <= LON_COLUMN) {
        // A coordinate that stays within one row or column maps as its least value does.
        constants[constantCount] = ranges[column].getConstant();
        constantColumns[constantCount++] = column;
      }
    }
    return new ChunkPlan(
        Arrays.copyOf(decodedColumns, decodedCount),
        Arrays.copyOf(decodedTileColumns, decodedCount),
        Arrays.copyOf(constantColumns, constantCount),
        constants,
        float32Columns,
        shift,
        quantumAxes,
        axes,
        step,
        isInterior && step >= 0 ? findBlockKey(step, latitudes, longitudes) : -1,
        needsWhere ? findTableOrigin(ranges) : Double.NaN,
        needsMask,
        needsWhere,
        dropsMissing);
  }

  /** Returns {@link ChunkPlan#blockKey} for an interior chunk, whose mapping is monotonic. */
  private int findBlockKey(int step, ValueRange latitudes, ValueRange longitudes) {
    int minKey =
        CellMapper.getBlockKey(
            plan.layout, step, grid.findRow(latitudes.min()), grid.findColumn(longitudes.min()));
    int maxKey =
        CellMapper.getBlockKey(
            plan.layout, step, grid.findRow(latitudes.max()), grid.findColumn(longitudes.max()));
    return minKey == maxKey ? minKey : -1;
  }

  /** Returns {@link ChunkPlan#whereTableOrigin}; 0 where possible, so that tables are reused. */
  private double findTableOrigin(ValueRange[] ranges) {
    if (plan.whereProgram.columns().length != 1) {
      return Double.NaN;
    }
    ValueRange range = ranges[plan.whereProgram.columns()[0]];
    double origin = range.min() >= 0 && range.max() < PageFilter.MAX_TABLE_LENGTH ? 0 : range.min();
    return range.max() - origin < PageFilter.MAX_TABLE_LENGTH ? origin : Double.NaN;
  }

  private ChunkPlan.@Nullable QuantumAxes createQuantumAxes(
      int[] sourceColumns, ValueRange longitudes) {
    if (sourceColumns[LAT_COLUMN] != TileIndex.COARSE_LAT_COLUMN
        || sourceColumns[LON_COLUMN] != TileIndex.COARSE_LON_COLUMN) {
      return null;
    }
    QuantumAxis rows = QuantumAxis.create(grid.south(), grid.north() - grid.south(), grid.height());
    QuantumAxis columns =
        QuantumAxis.create(grid.west(), grid.span(), grid.width()).alignWithLongitudes(longitudes);
    return columns == null ? null : new ChunkPlan.QuantumAxes(rows, columns);
  }

  private ChunkPlan.@Nullable Float32Axes createFloat32Axes(
      int[] sourceColumns, ValueRange latitudes, ValueRange longitudes, double shift) {
    if (!index.isFloat32(sourceColumns[LAT_COLUMN])
        || !index.isFloat32(sourceColumns[LON_COLUMN])) {
      return null;
    }
    double minRow = grid.getRowPosition(latitudes.min());
    double minColumn = grid.getColumnPosition(longitudes.min() - grid.west() + shift);
    Float32Axis rows = Float32Axis.create(latitudes, minRow, grid.getRowScale());
    Float32Axis columns = Float32Axis.create(longitudes, minColumn, grid.getColumnScale());
    return rows == null || columns == null ? null : new ChunkPlan.Float32Axes(rows, columns);
  }

  /** Returns {@link ChunkPlan#longitudeShift}. The mapping is monotonic, so the ends decide. */
  private double findInteriorShift(ValueRange latitudes, ValueRange longitudes) {
    double minOffset = longitudes.min() - grid.west();
    double maxOffset = longitudes.max() - grid.west();
    double shift = maxOffset < 0 ? 360 : minOffset >= 360 ? -360 : 0;
    boolean isInterior =
        !latitudes.mayBeMissing()
            && grid.findRow(latitudes.min()) >= 0
            && grid.findRow(latitudes.max()) >= 0
            && minOffset + shift >= 0
            && maxOffset + shift < grid.span();
    return isInterior ? shift : Double.NaN;
  }
}
