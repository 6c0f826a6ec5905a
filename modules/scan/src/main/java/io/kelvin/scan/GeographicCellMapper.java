package io.kelvin.scan;

import static io.kelvin.scan.Species.FLOATS;
import static io.kelvin.scan.Species.INDEX_MASK;
import static io.kelvin.scan.Species.INTS;
import static io.kelvin.scan.Species.INT_LANES;

import io.kelvin.core.BlockLayout;
import io.kelvin.core.GeographicMapping;
import io.kelvin.format.ChunkShape;
import java.util.Arrays;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import org.jspecify.annotations.Nullable;

/** Maps to the cells of a {@link GeographicMapping}. */
final class GeographicCellMapper extends CellMapper {
  /** Correcting more readings one by one takes longer than mapping the whole page in float64. */
  private static final int MAX_CORRECTION_COUNT = 32;

  /** Adding this to a number of small magnitude leaves the nearest integer in the low bits. */
  private static final float INTEGER_BIAS = 0x1.8p23f;

  private static final int INTEGER_BIAS_BITS = Float.floatToRawIntBits(INTEGER_BIAS);

  private final long[] uncertain = new long[Page.WORD_COUNT];
  private final GeographicMapping grid;
  private final double columnScale;
  private final double rowScale;
  private final double tolerance;
  private final QuantumCorrector rowCorrector;
  private final QuantumCorrector columnCorrector;

  /** Created for the first image. */
  private @Nullable ImageMapper imageMapper;

  private ChunkShape shape = new ChunkShape(0, 0);
  private boolean hasImageAxes;

  GeographicCellMapper(BlockLayout layout, GeographicMapping grid) {
    super(layout);
    this.grid = grid;
    columnScale = grid.getColumnScale();
    rowScale = grid.getRowScale();
    tolerance = grid.edgeToleranceDegrees();
    rowCorrector = new QuantumCorrector(grid, /* isLatitude= */ true);
    columnCorrector = new QuantumCorrector(grid, /* isLatitude= */ false);
  }

  @Override
  void beginChunk(ChunkShape newShape) {
    shape = newShape;
    hasImageAxes = false;
  }

  @Override
  void mapPage(
      ChunkPlan chunkPlan,
      PageColumn latitudes,
      PageColumn longitudes,
      int step,
      long[] selection,
      int start,
      int count) {
    ChunkPlan.QuantumAxes quantumAxes = chunkPlan.quantumAxes();
    ChunkPlan.Float32Axes axes = chunkPlan.float32Axes();
    boolean needsKeys = chunkPlan.blockKey() < 0;
    if (quantumAxes != null && latitudes.hasQuanta() && longitudes.hasQuanta()) {
      int[] latitudeKeys = rowCorrector.getQuanta(latitudes, quantumAxes.rows(), rows, count);
      int[] longitudeKeys =
          columnCorrector.getQuanta(longitudes, quantumAxes.columns(), rows, count);
      if (!chunkPlan.isInterior()) {
        Page.intersect(selection, latitudes.getPresent(), selection);
        longitudeKeys = selectQuanta(latitudeKeys, longitudeKeys, quantumAxes, selection, count);
      }
      mapQuanta(latitudeKeys, longitudeKeys, quantumAxes, step, needsKeys, count);
    } else if (hasImageAxes || ImageMapper.canMap(latitudes, longitudes)) {
      ImageMapper image = prepareImage(latitudes, longitudes, step);
      image.mapCells(start, count, cells);
      if (needsKeys) {
        image.mapKeys(start, count, blockKeys);
      }
      if (!chunkPlan.isInterior()) {
        AxisKernels.deselectNegative(cells, cells, selection, count);
      }
    } else if (axes != null) {
      mapFloat32(
          latitudes.getFloats(false),
          longitudes.getFloats(false),
          axes,
          chunkPlan.longitudeShift(),
          step,
          count);
    } else if (!chunkPlan.isInterior()) {
      mapBoundary(latitudes.getValues(), longitudes.getValues(), step, selection, count);
    } else if (latitudes.isConstant() && longitudes.isConstant()) {
      mapConstant(latitudes.getValues()[0], longitudes.getValues()[0], step, count);
    } else {
      mapInterior(
          latitudes.getValues(), longitudes.getValues(), chunkPlan.longitudeShift(), step, count);
    }
  }

  private ImageMapper prepareImage(PageColumn latitudes, PageColumn longitudes, int step) {
    if (imageMapper == null) {
      imageMapper = new ImageMapper(layout, grid);
    }
    if (!hasImageAxes) {
      imageMapper.mapAxes(latitudes, longitudes, shape, step);
      hasImageAxes = true;
    }
    return imageMapper;
  }

  /** Maps readings that are all in the grid, at {@code (longitude - west) + longitudeShift}. */
  void mapInterior(
      double[] latitudes, double[] longitudes, double longitudeShift, int step, int count) {
    AxisKernels.mapInterior(
        longitudes, grid.west(), longitudeShift, tolerance, columnScale, columns, count);
    AxisKernels.mapInterior(latitudes, grid.south(), 0, tolerance, rowScale, rows, count);
    combineIndices(step, count);
  }

  /** Maps readings that are all in the cell of the given coordinates. */
  void mapConstant(double latitude, double longitude, int step, int count) {
    setCell(0, step, grid.findRow(latitude), grid.findColumn(longitude));
    Arrays.fill(cells, 0, count, cells[0]);
    Arrays.fill(blockKeys, 0, count, blockKeys[0]);
  }

  /**
   * Removes the readings outside the grid from the selection, given their quanta. Returns the
   * longitudes' keys within one turn from the grid's origin.
   */
  int[] selectQuanta(
      int[] latitudes, int[] longitudes, ChunkPlan.QuantumAxes axes, long[] selection, int count) {
    int south = axes.rows().getOrigin();
    int west = axes.columns().getOrigin();
    int turn = axes.columns().getQuantaPerTurn();
    int rowExtent = axes.rows().getExtent();
    int columnExtent = axes.columns().getExtent();
    for (int word = 0; word < Page.getWordCount(count); word++) {
      int index = (word * Long.SIZE) & INDEX_MASK;
      long bits = 0;
      for (int bit = 0; bit < Long.SIZE; bit += INT_LANES) {
        IntVector x = IntVector.fromArray(INTS, longitudes, index + bit).sub(west);
        x = x.blend(x.sub(turn), x.compare(VectorOperators.GE, turn));
        x.add(west).intoArray(columns, index + bit);
        IntVector y = IntVector.fromArray(INTS, latitudes, index + bit).sub(south);
        long lanes =
            x.compare(VectorOperators.ULT, columnExtent)
                .and(y.compare(VectorOperators.ULT, rowExtent))
                .toLong();
        bits |= lanes << bit;
      }
      selection[word] &= bits;
    }
    return columns;
  }

  /**
   * Maps quanta. The results for readings outside the grid are undefined.
   *
   * @param needsKeys whether to write {@link #blockKeys}
   */
  void mapQuanta(
      int[] latitudes,
      int[] longitudes,
      ChunkPlan.QuantumAxes axes,
      int step,
      boolean needsKeys,
      int count) {
    float rowBias = axes.rows().getBias();
    float rowScale = axes.rows().getScale();
    float columnBias = axes.columns().getBias();
    float columnScale = axes.columns().getScale();
    int widthLog2 = layout.widthLog2();
    int heightLog2 = layout.heightLog2();
    int columnMask = (1 << widthLog2) - 1;
    int rowMask = ((1 << heightLog2) - 1) << widthLog2;
    int blockColumnCount = layout.getBlockColumnCount();
    int firstCell = layout.getCellInBlock(step, 0, 0);
    // The bits of INTEGER_BIAS lie above those of a cell, and add a constant to every key.
    int firstKey =
        getFirstKey(layout, step)
            - (INTEGER_BIAS_BITS >>> heightLog2) * blockColumnCount
            - (INTEGER_BIAS_BITS >>> widthLog2);
    for (int index = 0; index < count; index += INT_LANES) {
      IntVector column =
          ((FloatVector)
                  IntVector.fromArray(INTS, longitudes, index).convert(VectorOperators.I2F, 0))
              .add(columnBias)
              .mul(columnScale)
              .add(INTEGER_BIAS)
              .reinterpretAsInts();
      IntVector row =
          ((FloatVector)
                  IntVector.fromArray(INTS, latitudes, index).convert(VectorOperators.I2F, 0))
              .add(rowBias)
              .mul(rowScale)
              .add(INTEGER_BIAS)
              .reinterpretAsInts();
      row.lanewise(VectorOperators.LSHL, widthLog2)
          .and(rowMask)
          .or(column.and(columnMask).or(firstCell))
          .intoArray(cells, index);
      if (needsKeys) {
        row.lanewise(VectorOperators.LSHR, heightLog2)
            .mul(blockColumnCount)
            .add(column.lanewise(VectorOperators.LSHR, widthLog2))
            .add(firstKey)
            .intoArray(blockKeys, index);
      }
    }
  }

  /** As {@link #mapInterior}, in float32 wherever that is certain to give the same cell. */
  void mapFloat32(
      float[] latitudes,
      float[] longitudes,
      ChunkPlan.Float32Axes axes,
      double longitudeShift,
      int step,
      int count) {
    approximateCells(latitudes, longitudes, axes.rows(), axes.columns(), step, count);
    if (Page.countSelected(uncertain) > MAX_CORRECTION_COUNT) {
      AxisKernels.mapInterior(
          longitudes, grid.west(), longitudeShift, tolerance, columnScale, columns, count);
      AxisKernels.mapInterior(latitudes, grid.south(), 0, tolerance, rowScale, rows, count);
      combineIndices(step, count);
      return;
    }
    for (int index = Page.findSelected(uncertain, 0);
        index >= 0 && index < count;
        index = Page.findSelected(uncertain, index + 1)) {
      setCell(index, step, grid.findRow(latitudes[index]), grid.findColumn(longitudes[index]));
    }
  }

  private void setCell(int index, int step, int row, int column) {
    cells[index] = layout.getCellInBlock(step, row, column);
    blockKeys[index] = getBlockKey(layout, step, row, column);
  }

  /** Maps any readings, and removes those outside the grid from {@code selection}. */
  void mapBoundary(double[] latitudes, double[] longitudes, int step, long[] selection, int count) {
    AxisKernels.mapAnyLongitudes(longitudes, grid, columns, count);
    AxisKernels.mapAnyLatitudes(latitudes, grid, rows, count);
    AxisKernels.deselectNegative(columns, rows, selection, count);
    combineIndices(step, count);
  }

  /**
   * Maps in float32, and selects the {@link #uncertain} readings. It repeats the end of {@link
   * #combineIndices}, because a separate pass is measurably slower (journal/cell-mapping.md).
   */
  private void approximateCells(
      float[] latitudes,
      float[] longitudes,
      Float32Axis rowAxis,
      Float32Axis columnAxis,
      int step,
      int count) {
    int widthLog2 = layout.widthLog2();
    int heightLog2 = layout.heightLog2();
    int columnMask = (1 << widthLog2) - 1;
    int rowMask = (1 << heightLog2) - 1;
    int blockColumnCount = layout.getBlockColumnCount();
    int firstCell = layout.getCellInBlock(step, 0, 0);
    int firstKey = getFirstKey(layout, step);
    Arrays.fill(uncertain, 0);
    long bits = 0;
    for (int index = 0; index < Page.getWordCount(count) * Long.SIZE; index += INT_LANES) {
      IntVector x =
          FloatVector.fromArray(FLOATS, longitudes, index)
              .sub(columnAxis.origin())
              .mul(columnAxis.scale())
              .add(columnAxis.bias())
              .reinterpretAsInts();
      IntVector y =
          FloatVector.fromArray(FLOATS, latitudes, index)
              .sub(rowAxis.origin())
              .mul(rowAxis.scale())
              .add(rowAxis.bias())
              .reinterpretAsInts();
      IntVector column =
          x.lanewise(VectorOperators.LSHR, columnAxis.fractionBitCount())
              .add(columnAxis.indexOffset());
      IntVector row =
          y.lanewise(VectorOperators.LSHR, rowAxis.fractionBitCount()).add(rowAxis.indexOffset());
      row.and(rowMask)
          .lanewise(VectorOperators.LSHL, widthLog2)
          .or(column.and(columnMask))
          .or(firstCell)
          .intoArray(cells, index);
      row.lanewise(VectorOperators.LSHR, heightLog2)
          .mul(blockColumnCount)
          .add(column.lanewise(VectorOperators.LSHR, widthLog2))
          .add(firstKey)
          .intoArray(blockKeys, index);
      IntVector certainty =
          x.and(columnAxis.getCertaintyMask()).min(y.and(rowAxis.getCertaintyMask()));
      long lanes = certainty.compare(VectorOperators.EQ, 0).toLong();
      bits = (bits >>> INT_LANES) | (lanes << (Long.SIZE - INT_LANES));
      uncertain[index >>> 6] = bits;
    }
  }
}
