package io.kelvin.scan;

import io.kelvin.format.ValueConverter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Applies a {@link Conjunct} to a page.
 *
 * <p>Unless it has a {@link KeyFilter}, a condition on one column of a few integers, such as a
 * quality level or flags, is evaluated once for each of them, and then looked up.
 */
final class PageFilter {
  /** A lookup table is the bits of an int. */
  static final int MAX_TABLE_LENGTH = Integer.SIZE;

  private final Program where;
  private final PageColumn[] columns;
  private final double[][] registers;
  private final long[][] selections;
  private final @Nullable KeyFilter keyFilter;
  private boolean[] float32Columns = {};
  private boolean comparesKeys;
  private boolean usesTable;

  /** Bit i is set if the value {@code tableOrigin + i} meets the condition. */
  private int table;

  private double tableOrigin = Double.NaN;
  private boolean isTableForFloat32;
  private boolean selectsMissing;

  PageFilter(Conjunct conjunct, PageColumn[] columns) {
    where = conjunct.program();
    this.columns = columns;
    keyFilter = conjunct.keyCondition() == null ? null : new KeyFilter(conjunct.keyCondition());
    registers = new double[where.registerCount()][];
    Arrays.setAll(registers, register -> new double[register < columns.length ? 0 : Page.LENGTH]);
    selections = new long[where.selectionCount()][Page.WORD_COUNT];
  }

  /** Starts on a chunk that needs the condition; see {@link ChunkPlan.Condition#tableOrigin}. */
  void beginChunk(boolean[] newFloat32Columns, double origin) {
    float32Columns = newFloat32Columns;
    comparesKeys = keyFilter != null && keyFilter.beginChunk(columns, float32Columns);
    ValueConverter converter =
        comparesKeys || Double.isNaN(origin) ? null : columns[where.columns()[0]].getKeyConverter();
    usesTable = converter != null && converter.hasIdentityKeys();
    if (usesTable
        && (origin != tableOrigin || float32Columns[where.columns()[0]] != isTableForFloat32)) {
      createTable(origin);
    }
  }

  /** Removes the readings that do not meet the condition from {@code selection}. */
  void applyCondition(long[] selection, int count) {
    if (comparesKeys && keyFilter != null) {
      keyFilter.applyCondition(columns, selection, count);
    } else if (usesTable && (!selectsMissing || columns[where.columns()[0]].isComplete())) {
      PageColumn column = columns[where.columns()[0]];
      SelectionKernels.deselectByTable(
          column.getKeys(), (int) tableOrigin, table, selection, count);
      Page.intersect(selection, column.getPresent(), selection);
    } else {
      for (int column : where.columns()) {
        registers[column] = columns[column].getValues();
      }
      Page.intersect(selection, evaluateCondition(count), selection);
    }
  }

  private void createTable(double origin) {
    double[] values = new double[2 * Long.SIZE];
    Arrays.setAll(values, index -> index < MAX_TABLE_LENGTH ? origin + index : Double.NaN);
    registers[where.columns()[0]] = values;
    long bits = evaluateCondition(MAX_TABLE_LENGTH + 1)[0];
    tableOrigin = origin;
    isTableForFloat32 = float32Columns[where.columns()[0]];
    table = (int) bits;
    selectsMissing = (bits & (1L << MAX_TABLE_LENGTH)) != 0;
  }

  private long[] evaluateCondition(int count) {
    where.execute(registers, selections, float32Columns, count);
    return selections[where.outputs()[0]];
  }
}
