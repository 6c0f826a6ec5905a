package io.kelvin.scan;

import static io.kelvin.format.TileIndex.LAT_COLUMN;
import static io.kelvin.format.TileIndex.LON_COLUMN;
import static io.kelvin.format.TileIndex.TIME_COLUMN;

import io.kelvin.core.Bounds;
import io.kelvin.core.BucketFilter;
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

  private final @Nullable CoordinatePrecision coordinatePrecision;

  /** By chunk, filled on first use: a task can have a few chunks of a tile of 90,000. */
  private final Map<Integer, ChunkPlan> chunkPlans = new ConcurrentHashMap<>();

  TileScan(ScanPlan plan, TileIndex index) {
    this.plan = plan;
    this.index = index;
    grid = plan.layout.grid();
    coordinatePrecision =
        grid.usesCoordinatePrecision() ? CoordinatePrecision.forTile(index) : null;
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

  /** Returns the buckets that the scan needs of one of {@link #getColumns}; ALL if it has none. */
  public BucketFilter getBucketFilter(int chunk, int tileColumn) {
    return getChunkPlan(chunk).getBucketFilter(tileColumn);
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
      columnRanges[column] = ValueRange.ofColumn(index, chunk, tileColumns[column]);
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
        mask == null ? MaskIndex.Coverage.INSIDE : mask.classifyBounds(grid.addMargin(bounds));
    if (coverage == MaskIndex.Coverage.OUTSIDE) {
      return ChunkPlan.SKIPPED;
    }
    int firstStep = grid.findStep(bounds.minTimeMillis());
    return chooseColumns(
        chunk,
        columnRanges,
        firstStep == grid.findStep(bounds.maxTimeMillis()) ? firstStep : -1,
        coverage == MaskIndex.Coverage.PARTIAL,
        findConditions(ranges, columnRanges),
        mayLackAllInputs);
  }

  /** Replaces a coordinate's element of {@code ranges} if its coarse column is chosen. */
  private ChunkPlan chooseColumns(
      int chunk,
      ValueRange[] ranges,
      int step,
      boolean needsMask,
      ChunkPlan.Condition[] conditions,
      boolean dropsMissing) {
    boolean[] isNeeded = new boolean[tileColumns.length];
    for (int column : plan.inputProgram.columns()) {
      isNeeded[column] = true;
    }
    for (int column : plan.footprintColumns) {
      isNeeded[column] = true;
    }
    for (ChunkPlan.Condition condition : conditions) {
      for (int column : plan.conjuncts.get(condition.conjunct()).program().columns()) {
        isNeeded[column] = true;
      }
    }
    int[] sourceColumns = tileColumns.clone();
    CoordinatePlanner.Plan coordinates =
        plan.coordinatePlanner.planChunk(
            index, chunk, step, needsMask, isNeeded, sourceColumns, ranges);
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
        appendKeyColumns(chunk, decodedTileColumns, decodedCount),
        coordinates.bucketFilters(),
        Arrays.copyOf(constantColumns, constantCount),
        constants,
        float32Columns,
        coordinatePrecision,
        coordinates.longitudeShift(),
        coordinates.quantumAxes(),
        coordinates.float32Axes(),
        step,
        coordinates.blockKey(),
        conditions,
        needsMask,
        dropsMissing);
  }

  /** Returns the first {@code count} columns, followed by the others that have their keys. */
  private int[] appendKeyColumns(int chunk, int[] columns, int count) {
    int[] allColumns = Arrays.copyOf(columns, count + 2);
    int length = count;
    for (int position = 0; position < count; position++) {
      int keyColumn = index.findKeyColumn(chunk, columns[position]);
      int listed = 0;
      while (listed < length && allColumns[listed] != keyColumn) {
        listed++;
      }
      if (listed == length) {
        allColumns[length++] = keyColumn;
      }
    }
    return Arrays.copyOf(allColumns, length);
  }

  private ChunkPlan.Condition[] findConditions(ValueRange[] nodeRanges, ValueRange[] columnRanges) {
    ChunkPlan.Condition[] conditions = new ChunkPlan.Condition[plan.conjuncts.size()];
    int count = 0;
    for (int position = 0; position < conditions.length; position++) {
      Conjunct conjunct = plan.conjuncts.get(position);
      if (!nodeRanges[conjunct.node().id()].isAlwaysTrue()) {
        conditions[count++] =
            new ChunkPlan.Condition(position, findTableOrigin(conjunct.program(), columnRanges));
      }
    }
    return count == conditions.length ? conditions : Arrays.copyOf(conditions, count);
  }

  /**
   * Returns {@link ChunkPlan.Condition#tableOrigin}; 0 where possible, so that tables are reused.
   */
  private static double findTableOrigin(Program program, ValueRange[] ranges) {
    if (program.columns().length != 1) {
      return Double.NaN;
    }
    ValueRange range = ranges[program.columns()[0]];
    double origin = range.min() >= 0 && range.max() < PageFilter.MAX_TABLE_LENGTH ? 0 : range.min();
    return range.max() - origin < PageFilter.MAX_TABLE_LENGTH ? origin : Double.NaN;
  }
}
