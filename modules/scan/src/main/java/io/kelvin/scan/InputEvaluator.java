package io.kelvin.scan;

import io.kelvin.core.Batch;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Evaluates a query's inputs over the readings of a {@link BlockBuffer}. */
final class InputEvaluator {
  private static final int WORD_COUNT = Batch.CAPACITY / Long.SIZE;

  private final ScanPlan plan;
  private final Program program;
  private final PageColumn[] columns;
  private final double[][] registers;

  /** By column, the array for its values if they are widened from float32. */
  private final double[][] widenedValues;

  private final long[][] selections;
  private final long[] presentInOne = new long[WORD_COUNT];
  private final long[] presentInAny = new long[WORD_COUNT];
  private final long[] kept = new long[WORD_COUNT];

  /** One input for each distinct register. */
  private final int[] distinctInputs;

  InputEvaluator(ScanPlan plan, PageColumn[] columns) {
    this.plan = plan;
    this.columns = columns;
    program = plan.inputProgram;
    registers = new double[program.registerCount()][];
    Arrays.setAll(
        registers, register -> new double[register < columns.length ? 0 : BlockBuffer.LENGTH]);
    widenedValues = new double[columns.length][];
    for (int column : program.columns()) {
      widenedValues[column] = new double[program.isOutput(column) ? BlockBuffer.LENGTH : 0];
    }
    selections = new long[program.selectionCount()][WORD_COUNT];
    int[] outputs = program.outputs();
    distinctInputs =
        IntStream.range(0, outputs.length)
            .filter(input -> Arrays.stream(outputs, 0, input).noneMatch(o -> o == outputs[input]))
            .toArray();
  }

  /** Returns the buffer's batch, which is valid until the next call or the next append. */
  Batch evaluateInputs(BlockBuffer buffer, ChunkPlan chunkPlan) {
    Batch batch = buffer.batch;
    batch.count = buffer.count;
    for (int column : program.columns()) {
      registers[column] =
          buffer.holdsFloats(column) ? widenedValues[column] : buffer.getValues(column);
    }
    for (int column : program.operandColumns()) {
      if (buffer.holdsFloats(column)) {
        Batch.widenFloats(buffer.getFloats(column), registers[column], batch.count);
      }
    }
    program.execute(registers, selections, chunkPlan.float32Columns(), batch.count);
    for (int input = 0; input < batch.inputs.length; input++) {
      int register = program.outputs()[input];
      boolean isColumn = register < columns.length;
      batch.inputs[input] = registers[register];
      batch.setInput(
          input,
          isColumn && buffer.holdsFloats(register) ? buffer.getFloats(register) : null,
          !isColumn || buffer.mayBeMissing[register]);
    }
    // The scanner has already dropped the readings that lack bare columns.
    if (chunkPlan.dropsMissing() && plan.primaryColumns.length == 0) {
      dropMissing(batch);
    }
    if (plan.primaryInputs.length == 1) {
      int input = plan.primaryInputs[0];
      batch.setInput(input, batch.getFloats(input), false);
    }
    return batch;
  }

  /** Removes the readings that lack every primary input, which can leave none. */
  private void dropMissing(Batch batch) {
    int count = batch.count;
    Arrays.fill(presentInAny, 0);
    for (int input : plan.primaryInputs) {
      SelectionKernels.selectPresent(batch.getValues(input), presentInOne, count);
      Page.unite(presentInAny, presentInOne, presentInAny);
    }
    Page.selectAll(kept, count);
    if (Page.containsAll(presentInAny, kept)) {
      return;
    }
    Page.intersect(kept, presentInAny, kept);
    CompressKernels.compress(batch.cells, kept, batch.cells, 0, count);
    for (int input : distinctInputs) {
      double[] values = batch.getValues(input);
      CompressKernels.compress(values, kept, values, 0, count);
    }
    for (int input = 0; input < batch.inputs.length; input++) {
      batch.setInput(input, null, batch.mayBeMissing(input));
    }
    batch.count = Page.countSelected(kept);
  }
}
