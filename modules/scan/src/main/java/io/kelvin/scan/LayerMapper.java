package io.kelvin.scan;

import static io.kelvin.format.TileIndex.TIME_COLUMN;
import static io.kelvin.scan.Species.INTS;
import static io.kelvin.scan.Species.INT_LANES;

import java.util.Arrays;
import java.util.List;
import jdk.incubator.vector.IntVector;

/** Maps the readings of a page to their layers. */
final class LayerMapper {
  /** On an axis of up to this many groups, vectors of keys are compared with each group. */
  private static final int MAX_COMPARED_GROUP_COUNT = 32;

  /** On a longer axis, the keys from 0 to below this, such as days of the year, are looked up. */
  private static final int TABLE_LENGTH = 1024;

  /** The layer of each selected reading. That of another is within the grid, but undefined. */
  final int[] layers = new int[Page.LENGTH];

  private final int[] groupIndices = new int[Page.LENGTH];
  private final LayerPlanner planner;
  private final PageColumn[] columns;
  private final List<KeyMapper> keyMappers;

  LayerMapper(LayerPlanner planner, PageColumn[] columns) {
    this.planner = planner;
    this.columns = columns;
    keyMappers = planner.keys.stream().map(KeyMapper::new).toList();
  }

  /** Fills {@link #layers}, and deselects the readings that have none. */
  void mapPage(ChunkPlan chunkPlan, long[] selection, int count) {
    int[] indices = chunkPlan.layerIndices();
    if (indices[0] == LayerPlanner.VARIES) {
      mapTimes(columns[TIME_COLUMN].getValues(), selection, count);
    } else {
      Arrays.fill(layers, 0, count, indices[0]);
    }
    for (int position = 0; position < keyMappers.size(); position++) {
      KeyMapper mapper = keyMappers.get(position);
      if (indices[1 + position] == LayerPlanner.VARIES) {
        mapper.appendIndices(chunkPlan.float32Columns(), selection, count);
      } else {
        mapper.appendConstant(indices[1 + position], count);
      }
    }
  }

  private void mapTimes(double[] timesMillis, long[] selection, int count) {
    int step = -1;
    for (int index = 0; index < count; index++) {
      double time = timesMillis[index];
      if (index == 0 || time != timesMillis[index - 1]) {
        step = Double.isNaN(time) ? -1 : planner.grid.findStep((long) time);
      }
      layers[index] = Math.max(step, 0);
      if (step < 0) {
        Page.deselect(selection, index);
      }
    }
  }

  /** Appends the index on one axis to {@link #layers}, as their lowest digit. */
  private final class KeyMapper {
    private final LayerPlanner.Key key;
    private final int length;
    private final double[][] registers;
    private final long[][] selections;
    private final int[] table = new int[TABLE_LENGTH];
    private double[] keyRanges = {};
    private boolean isTableForFloat32;

    KeyMapper(LayerPlanner.Key key) {
      this.key = key;
      length = key.axis().getLength();
      registers = key.program().createPageRegisters(columns.length);
      selections = new long[key.program().selectionCount()][Page.WORD_COUNT];
      fillTable();
    }

    private void fillTable() {
      if (length <= MAX_COMPARED_GROUP_COUNT) {
        keyRanges = key.axis().listKeyRanges(isTableForFloat32);
      } else {
        Arrays.setAll(table, value -> key.axis().findIndex(value, isTableForFloat32));
      }
    }

    void appendConstant(int groupIndex, int count) {
      for (int index = 0; index < count; index++) {
        layers[index] = layers[index] * length + groupIndex;
      }
    }

    void appendIndices(boolean[] float32Columns, long[] selection, int count) {
      Program program = key.program();
      for (int column : program.columns()) {
        registers[column] = columns[column].getValues();
      }
      program.execute(registers, selections, float32Columns, count);
      boolean isFloat32 = key.isFloat32(float32Columns);
      if (isFloat32 != isTableForFloat32) {
        isTableForFloat32 = isFloat32;
        fillTable();
      }
      double[] values = registers[program.outputs()[0]];
      if (length <= MAX_COMPARED_GROUP_COUNT) {
        AxisKernels.mapRanges(values, keyRanges, groupIndices, count);
      } else {
        lookUpIndices(values, count);
      }
      AxisKernels.deselectNegative(groupIndices, groupIndices, selection, count);
      for (int index = 0; index < count; index += INT_LANES) {
        IntVector.fromArray(INTS, layers, index)
            .mul(length)
            .add(IntVector.fromArray(INTS, groupIndices, index).max(0))
            .intoArray(layers, index);
      }
    }

    private void lookUpIndices(double[] values, int count) {
      for (int index = 0; index < count; index++) {
        int integer = (int) values[index] & (TABLE_LENGTH - 1);
        groupIndices[index] =
            integer == values[index]
                ? table[integer]
                : key.axis().findIndex(values[index], isTableForFloat32);
      }
    }
  }
}
