package io.kelvin.scan;

import static io.kelvin.format.TileIndex.LAT_COLUMN;
import static io.kelvin.format.TileIndex.LON_COLUMN;

import io.kelvin.core.BlockLayout;
import io.kelvin.core.BucketFilter;
import io.kelvin.core.CoarseCoordinates;
import io.kelvin.core.GeographicMapping;
import io.kelvin.format.BucketRange;
import io.kelvin.format.TileIndex;
import org.jspecify.annotations.Nullable;

/** Chooses the coarsest coordinates and the cheapest kernel that give a geographic grid's cells. */
final class GeographicCoordinatePlanner implements CoordinatePlanner {
  private final BlockLayout layout;
  private final GeographicMapping mapping;

  /** By LAT_COLUMN and LON_COLUMN, whether quanta of each size suffice for the mapping to cells. */
  private final boolean[] canUseQuanta;

  private final boolean[] canUseSparseQuanta;

  GeographicCoordinatePlanner(BlockLayout layout, GeographicMapping mapping) {
    this.layout = layout;
    this.mapping = mapping;
    canUseQuanta = findAlignedAxes(CoarseCoordinates.QUANTA_PER_DEGREE);
    canUseSparseQuanta = findAlignedAxes(CoarseCoordinates.SPARSE_QUANTA_PER_DEGREE);
  }

  @Override
  public Plan planChunk(
      TileIndex index,
      int chunk,
      int step,
      boolean needsMask,
      boolean[] isNeeded,
      int[] sourceColumns,
      ValueRange[] ranges) {
    BucketFilter[] bucketFilters = {BucketFilter.ALL, BucketFilter.ALL};
    for (int column = LAT_COLUMN; column <= LON_COLUMN; column++) {
      if (isNeeded[column] || needsMask) {
        continue;
      }
      if (canUseCoarse(column, index.getQuantaPerDegree())) {
        sourceColumns[column] = index.findCoarsestColumn(chunk, column);
        ranges[column] = ValueRange.ofColumn(index, chunk, sourceColumns[column]);
      }
      BucketRange buckets = index.findBuckets(chunk, sourceColumns[column]);
      if (buckets != null) {
        bucketFilters[column] =
            column == LAT_COLUMN
                ? EdgeBuckets.selectLatitudes(mapping, buckets)
                : EdgeBuckets.selectLongitudes(mapping, buckets);
      }
    }
    ValueRange latitudes = ranges[LAT_COLUMN];
    ValueRange longitudes = ranges[LON_COLUMN];
    double shift = findInteriorShift(latitudes, longitudes);
    boolean isInterior = !Double.isNaN(shift);
    boolean needsFloat64 = needsMask || !isInterior;
    boolean spansRows = mapping.findRow(latitudes.min()) != mapping.findRow(latitudes.max());
    boolean spansColumns =
        mapping.findColumn(longitudes.min()) != mapping.findColumn(longitudes.max());
    boolean decodesLatitudes = (needsFloat64 || spansRows) && !latitudes.isConstant();
    boolean decodesLongitudes = (needsFloat64 || spansColumns) && !longitudes.isConstant();
    ChunkPlan.QuantumAxes quantumAxes =
        decodesLatitudes && decodesLongitudes
            ? createQuantumAxes(index, sourceColumns, bucketFilters, longitudes, shift)
            : null;
    boolean isExpressionInput = isNeeded[LAT_COLUMN] || isNeeded[LON_COLUMN];
    ChunkPlan.Float32Axes axes =
        (quantumAxes != null
                    && bucketFilters[LAT_COLUMN].isAll()
                    && bucketFilters[LON_COLUMN].isAll())
                || needsFloat64
                || isExpressionInput
                || !spansRows
                || !spansColumns
            ? null
            : createFloat32Axes(index, sourceColumns, latitudes, longitudes, shift);
    isNeeded[LAT_COLUMN] |= decodesLatitudes;
    isNeeded[LON_COLUMN] |= decodesLongitudes;
    int blockKey = isInterior && step >= 0 ? findBlockKey(step, latitudes, longitudes) : -1;
    return new Plan(bucketFilters, shift, quantumAxes, axes, blockKey);
  }

  boolean canUseCoarse(int coordinateColumn, int quantaPerDegree) {
    return (quantaPerDegree == CoarseCoordinates.QUANTA_PER_DEGREE
            ? canUseQuanta
            : canUseSparseQuanta)
        [coordinateColumn];
  }

  private boolean[] findAlignedAxes(int quantaPerDegree) {
    return new boolean[] {
      CoarseCoordinates.canMapRows(mapping, quantaPerDegree),
      CoarseCoordinates.canMapColumns(mapping, quantaPerDegree)
    };
  }

  /** Returns {@link ChunkPlan#blockKey} for an interior chunk, whose mapping is monotonic. */
  private int findBlockKey(int step, ValueRange latitudes, ValueRange longitudes) {
    int minKey =
        CellMapper.getBlockKey(
            layout, step, mapping.findRow(latitudes.min()), mapping.findColumn(longitudes.min()));
    int maxKey =
        CellMapper.getBlockKey(
            layout, step, mapping.findRow(latitudes.max()), mapping.findColumn(longitudes.max()));
    return minKey == maxKey ? minKey : -1;
  }

  private ChunkPlan.@Nullable QuantumAxes createQuantumAxes(
      TileIndex index,
      int[] sourceColumns,
      BucketFilter[] bucketFilters,
      ValueRange longitudes,
      double shift) {
    boolean isInterior = !Double.isNaN(shift);
    QuantumAxis rows =
        QuantumAxis.create(
            mapping.south(),
            mapping.north() - mapping.south(),
            mapping.height(),
            index.getQuantaPerDegree());
    QuantumAxis columns =
        QuantumAxis.create(
            mapping.west() - (isInterior ? shift : 0),
            mapping.span(),
            mapping.width(),
            index.getQuantaPerDegree());
    if (!canMapQuanta(sourceColumns[LAT_COLUMN], bucketFilters[LAT_COLUMN], rows)
        || !canMapQuanta(sourceColumns[LON_COLUMN], bucketFilters[LON_COLUMN], columns)) {
      return null;
    }
    columns = isInterior ? columns : columns.alignWithLongitudes(longitudes);
    return columns == null ? null : new ChunkPlan.QuantumAxes(rows, columns);
  }

  private static boolean canMapQuanta(int sourceColumn, BucketFilter filter, QuantumAxis axis) {
    return TileIndex.isCoarse(sourceColumn)
        || (!filter.isAll() && axis.cellQuanta() >= QuantumAxis.MIN_UNALIGNED_CELL_QUANTA);
  }

  private ChunkPlan.@Nullable Float32Axes createFloat32Axes(
      TileIndex index,
      int[] sourceColumns,
      ValueRange latitudes,
      ValueRange longitudes,
      double shift) {
    if (!index.isFloat32(sourceColumns[LAT_COLUMN])
        || !index.isFloat32(sourceColumns[LON_COLUMN])) {
      return null;
    }
    double minRow = mapping.getRowPosition(latitudes.min());
    double minColumn = mapping.getColumnPosition(longitudes.min() - mapping.west() + shift);
    Float32Axis rows = Float32Axis.create(latitudes, minRow, mapping.getRowScale());
    Float32Axis columns = Float32Axis.create(longitudes, minColumn, mapping.getColumnScale());
    return rows == null || columns == null ? null : new ChunkPlan.Float32Axes(rows, columns);
  }

  /** Returns {@link ChunkPlan#longitudeShift}. The mapping is monotonic, so the ends decide. */
  private double findInteriorShift(ValueRange latitudes, ValueRange longitudes) {
    double minOffset = longitudes.min() - mapping.west();
    double maxOffset = longitudes.max() - mapping.west();
    double shift = maxOffset < 0 ? 360 : minOffset >= 360 ? -360 : 0;
    boolean isInterior =
        !latitudes.mayBeMissing()
            && mapping.findRow(latitudes.min()) >= 0
            && mapping.findRow(latitudes.max()) >= 0
            && minOffset + shift >= 0
            && maxOffset + shift < mapping.span();
    return isInterior ? shift : Double.NaN;
  }
}
