package io.kelvin.scan;

import java.util.List;

/**
 * Straight-line code that evaluates expressions over a page.
 *
 * @param outputs the registers of the values, or the one selection of a condition
 * @param columns the decoded columns that it reads; they are the first registers
 * @param operandColumns those of {@code columns} that an instruction reads
 * @param cost the time per reading, in units of one vector addition
 */
record Program(
    List<Instruction> instructions,
    int[] outputs,
    int[] columns,
    int[] operandColumns,
    int registerCount,
    int selectionCount,
    int cost) {

  /** One kernel call, bound to its registers and selections. */
  @FunctionalInterface
  interface Instruction {
    void execute(
        double[][] registers, long[][] selections, boolean[] float32Columns, int readingCount);
  }

  boolean isOutput(int register) {
    for (int output : outputs) {
      if (output == register) {
        return true;
      }
    }
    return false;
  }

  void execute(
      double[][] registers, long[][] selections, boolean[] float32Columns, int readingCount) {
    for (int index = 0; index < instructions.size(); index++) {
      instructions.get(index).execute(registers, selections, float32Columns, readingCount);
    }
  }
}
