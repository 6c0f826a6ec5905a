package io.kelvin.scan;

import io.kelvin.core.Batch;
import java.util.Arrays;

/** Collects one block's readings of a page, evaluates their inputs, and emits them as a batch. */
final class BatchBuilder {
  private final ScanPlan plan;
  private final Program program;
  private final PageColumns page;
  private final int[] pageCells;
  private final double[][] registers;
  private final long[][] selections;
  private final long[] presentInOne = new long[Page.WORD_COUNT];
  private final long[] presentInAny = new long[Page.WORD_COUNT];
  private final long[] kept = new long[Page.WORD_COUNT];
  private final int[] distinctOutputs;
  private final Batch batch;

  /** Shares the inputs of {@link #batch}, for a page whose readings all go to one block. */
  private final Batch wholePage;

  BatchBuilder(ScanPlan plan, PageColumns page, int[] pageCells) {
    this.plan = plan;
    this.page = page;
    this.pageCells = pageCells;
    program = plan.inputProgram;
    registers = new double[program.registerCount()][];
    for (int column : program.columns()) {
      registers[column] = new double[Page.LENGTH];
    }
    for (int register = plan.graph.getColumnNames().size();
        register < registers.length;
        register++) {
      registers[register] = new double[Page.LENGTH];
    }
    selections = new long[program.selectionCount()][Page.WORD_COUNT];
    distinctOutputs = Arrays.stream(program.outputs()).distinct().toArray();
    double[][] inputs = new double[program.outputs().length][];
    Arrays.setAll(inputs, input -> registers[program.outputs()[input]]);
    batch = new Batch(new int[Page.LENGTH], inputs);
    wholePage = new Batch(pageCells, inputs);
  }

  /** Returns the selected readings of a page of {@code count}, until the next call. */
  Batch collectSelected(long[] selection, int selectedCount, int count, boolean dropsMissing) {
    for (int column : program.columns()) {
      page.copySelected(column, selection, selectedCount, registers[column]);
    }
    if (selectedCount == count) {
      return evaluateInputs(wholePage, count, dropsMissing);
    }
    CompressKernels.compress(pageCells, selection, batch.cells, count);
    return evaluateInputs(batch, selectedCount, dropsMissing);
  }

  /** Returns the readings {@code order[start..end)} of the page, until the next call. */
  Batch collectListed(int[] order, int start, int end, boolean dropsMissing) {
    for (int position = start; position < end; position++) {
      batch.cells[position - start] = pageCells[order[position]];
    }
    for (int column : program.columns()) {
      double[] source = page.getValues(column);
      double[] target = registers[column];
      for (int position = start; position < end; position++) {
        target[position - start] = source[order[position]];
      }
    }
    return evaluateInputs(batch, end - start, dropsMissing);
  }

  private Batch evaluateInputs(Batch target, int count, boolean dropsMissing) {
    target.count = count;
    program.execute(registers, selections, count);
    return dropsMissing ? dropMissing(target) : target;
  }

  /** Removes the readings that lack every primary input, which can leave none. */
  private Batch dropMissing(Batch source) {
    int count = source.count;
    Arrays.fill(presentInAny, 0);
    for (int input : plan.primaryInputs) {
      SelectionKernels.selectPresent(source.inputs[input], presentInOne, count);
      Page.unite(presentInAny, presentInOne, presentInAny);
    }
    Page.selectAll(kept, count);
    if (Page.containsAll(presentInAny, kept)) {
      return source;
    }
    Page.intersect(kept, presentInAny, kept);
    CompressKernels.compress(source.cells, kept, batch.cells, count);
    for (int register : distinctOutputs) {
      CompressKernels.compress(registers[register], kept, registers[register], count);
    }
    batch.count = Page.countSelected(kept);
    return batch;
  }
}
