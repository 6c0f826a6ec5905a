package io.kelvin.aggregate;

/**
 * One kind of mergeable state, such as an exact sum, over the cells of a block.
 *
 * <p>The state has a fixed-size part, which is an array of elements, and a {@link VariableState}.
 * In the mask of a group of {@link #GROUP_SIZE} elements, bit {@code i} stands for element {@code
 * start + i}. Elements are exported and merged as columns of 64-bit words.
 */
interface Accumulator {
  int GROUP_SIZE = Long.SIZE;

  /**
   * A scatter loop makes this many passes over a batch, each over every n-th reading. Neighbouring
   * readings often share a cell, and each update of a cell waits for the one before.
   *
   * <p>A method with a scatter loop is named {@code scatter...}, which compiler-directives.json
   * keeps from being inlined: inside a caller, its counter can be spilled, and it then runs at a
   * third of the speed (journal/accumulator-kernels.md).
   */
  int SCATTER_STRIDE = 4;

  /** Adds the current batch of {@code workspace}. */
  void add(Workspace workspace);

  /**
   * Appends empty cells, up to {@code newCellCount}, which is a multiple of {@link #GROUP_SIZE}.
   */
  void extendCells(int newCellCount);

  /** Returns the number of elements, a multiple of {@link #GROUP_SIZE}. */
  int getElementCount();

  /** Returns the most bytes that the words of an element take in a {@link ColumnCodec}. */
  int getElementBytes();

  default int getElementsPerCell() {
    return 1;
  }

  default int getWordCount() {
    return 1;
  }

  /** Returns the mask of the non-empty elements of the group that begins at {@code start}. */
  long getOccupancy(int start);

  /** Writes word w of {@code elements[i]} to {@code columns[w][i]}. */
  void gatherElements(int[] elements, int length, long[][] columns);

  /** Merges row i of {@code columns} into {@code elements[i]}. */
  void mergeElements(int[] elements, int length, long[][] columns);

  /**
   * Merges element i of {@code source} into {@code targets[i]}, and returns true, if this
   * accumulator is empty and the source has a faster encoding than a merge would leave.
   */
  default boolean tryCopyElements(Accumulator source, int[] targets) {
    return false;
  }

  VariableState getVariableState();

  /** Returns the arrays of the elements to {@link ArrayPool}. No other call may follow. */
  void releaseElements();
}
