package io.kelvin.aggregate;

import static io.kelvin.aggregate.Species.DOUBLE_LANES;
import static io.kelvin.aggregate.Species.HALF_INTS;
import static io.kelvin.aggregate.Species.LONGS;

import io.kelvin.core.Batch;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import org.jspecify.annotations.Nullable;

/**
 * The lexicographically greatest tuple of keys in each cell, among the readings whose first field
 * is not missing. This is {@code best}, and with one field the minimum or maximum of a float64.
 *
 * <p>A tuple is packed into signed 64-bit words that compare in the same order: a float64 key takes
 * a word, and two consecutive float32 keys share one. Each word has its own array, and a comparison
 * of first words rejects most readings, whose other words are never encoded.
 */
final class TupleMaximum implements Accumulator {
  /** Above the first word of any tuple whose first field is missing, and below all others. */
  private static final long EMPTY_FIRST_WORD = Long.MIN_VALUE + (1L << Integer.SIZE);

  /** Searching one run for its maximum costs about as much as comparing this many readings. */
  private static final int READINGS_PER_SEARCH = 64;

  /** The number of scratch columns. The first has the word that is being offered. */
  private static final int COLUMN_COUNT = 4;

  private final List<KeyField> fields;
  private int cellCount;
  private final int[] fieldPositions;

  /** Indexed by word, then by cell. */
  private final long[][] words;

  TupleMaximum(List<KeyField> fields, int cellCount) {
    this.fields = fields;
    this.cellCount = cellCount;
    fieldPositions = getFieldPositions(fields);
    words = new long[getWordCount(fields)][];
    for (int word = 0; word < words.length; word++) {
      words[word] =
          ArrayPool.allocateLongs(
              Groups.padToGroups(cellCount), word == 0 ? EMPTY_FIRST_WORD : Long.MIN_VALUE);
    }
  }

  static int getWordCount(List<KeyField> fields) {
    return getFieldPositions(fields)[fields.size() - 1] / 2 + 1;
  }

  /** Returns each field's position in half words, where a word's high half comes first. */
  private static int[] getFieldPositions(List<KeyField> fields) {
    int[] positions = new int[fields.size()];
    int next = 0;
    for (int field = 0; field < positions.length; field++) {
      boolean isFloat32 = fields.get(field).isFloat32();
      positions[field] = isFloat32 ? next : next + next % 2;
      next = positions[field] + (isFloat32 ? 1 : 2);
    }
    return positions;
  }

  @Override
  public void add(Workspace workspace) {
    Batch batch = workspace.getBatch();
    long[][] columns = workspace.getLongColumns(COLUMN_COUNT);
    long[] offered = columns[0];
    encodeWord(0, workspace, null, batch.count, offered);
    CellRuns runs = workspace.getRuns();
    if (words.length == 1) {
      if (runs.isListed()) {
        runs.maximizeByRun(offered, offered);
      }
      scatterMaxima(words[0], runs.getCells(), offered, runs.getRunCount(), columns[1]);
      return;
    }
    int[] rows = workspace.secondInts;
    int length;
    if (!runs.isListed()) {
      Groups.gatherWords(words[0], runs.getCells(), batch.count, columns[1]);
      length = listCandidates(offered, columns[1], batch.count, rows);
    } else if (isConstant(offered, batch.count)) {
      // Every reading ties, as with the time of a scene, so the second word selects among them.
      encodeWord(1, workspace, null, batch.count, columns[1]);
      runs.maximizeByRun(columns[1], columns[2]);
      runs.expandByRun(columns[2], columns[3]);
      length = listCandidates(columns[1], columns[3], batch.count, rows);
    } else {
      length = listRunCandidates(workspace, rows);
    }
    Groups.gatherWords(offered, rows, length, offered);
    for (int word = 0; length > 0 && word < words.length; word++) {
      if (word > 0) {
        encodeWord(word, workspace, rows, length, offered);
      }
      length = offerWord(word, workspace, rows, length);
    }
  }

  private static boolean isConstant(long[] column, int length) {
    return column[0] == column[length - 1]
        && Arrays.equals(column, 0, length - 1, column, 1, length);
  }

  /** Lists the readings whose first word is the maximum of both their run and their cell. */
  private int listRunCandidates(Workspace workspace, int[] rows) {
    long[][] columns = workspace.getLongColumns(COLUMN_COUNT);
    CellRuns runs = workspace.getRuns();
    int readingCount = workspace.getBatch().count;
    Groups.gatherWords(words[0], runs.getCells(), runs.getRunCount(), columns[1]);
    runs.maximizeByRun(columns[0], columns[2]);
    int[] winningRuns = workspace.thirdInts;
    int winningRunCount = listCandidates(columns[2], columns[1], runs.getRunCount(), winningRuns);
    if (winningRunCount * READINGS_PER_SEARCH <= readingCount) {
      int rowCount = 0;
      for (int index = 0; index < winningRunCount; index++) {
        int run = winningRuns[index];
        rowCount =
            listEqual(
                columns[0],
                runs.getStartIndex(run),
                runs.getStartIndex(run + 1),
                columns[2][run],
                rows,
                rowCount);
      }
      return rowCount;
    }
    computeMaxima(columns[1], runs.getRunCount(), columns[2]);
    runs.expandByRun(columns[2], columns[1]);
    return listCandidates(columns[0], columns[1], readingCount, rows);
  }

  /** Appends the rows in {@code [start, end)} that have {@code value}; returns the new length. */
  private static int listEqual(
      long[] column, int start, int end, long value, int[] rows, int length) {
    for (int index = start; index < end; index += DOUBLE_LANES) {
      long mask =
          LongVector.fromArray(LONGS, column, index).eq(value).toLong()
              & Groups.getRangeMask(index, end);
      for (; mask != 0; mask &= mask - 1) {
        rows[length++] = index + Long.numberOfTrailingZeros(mask);
      }
    }
    return length;
  }

  private static void computeMaxima(long[] source, int length, long[] target) {
    for (int index = 0; index < length; index += DOUBLE_LANES) {
      LongVector.fromArray(LONGS, source, index)
          .max(LongVector.fromArray(LONGS, target, index))
          .intoArray(target, index);
    }
  }

  /** Writes one word of the readings {@code rows[0, length)}, or of all if {@code rows} is null. */
  private void encodeWord(
      int word, Workspace workspace, int @Nullable [] rows, int length, long[] column) {
    for (int field = 0; field < fieldPositions.length; field++) {
      if (fieldPositions[field] / 2 != word) {
        continue;
      }
      KeyField keyField = fields.get(field);
      if (keyField.isFloat32()) {
        keyField.encodeIntKeys(workspace.getBatch(), rows, length, workspace.ints);
        packKeys(workspace.ints, length, fieldPositions[field] % 2 == 0, column);
      } else {
        keyField.encodeLongKeys(workspace.getBatch(), rows, length, column);
      }
    }
  }

  /**
   * Offers the readings {@code rows[0, length)}, whose words before {@code word} equal those of
   * their cells, and whose {@code word} is in the first scratch column. Leaves in {@code rows} the
   * readings that tie in that word too, and returns their number.
   */
  private int offerWord(int word, Workspace workspace, int[] rows, int length) {
    long[][] columns = workspace.getLongColumns(COLUMN_COUNT);
    int[] cells = workspace.ints;
    Groups.gatherInts(workspace.getCells(), rows, length, cells);
    scatterMaxima(words[word], cells, columns[0], length, columns[1]);
    if (word == words.length - 1) {
      return 0;
    }
    Groups.gatherWords(words[word], cells, length, columns[2]);
    int[] winners = workspace.thirdInts;
    int winnerCount = 0;
    int tieCount = 0;
    for (int start = 0; start < length; start += GROUP_SIZE) {
      long isMaximum = computeNotLess(columns[0], columns[2], start, length);
      long isNotRaising = computeNotLess(columns[1], columns[0], start, length);
      winnerCount =
          Groups.listSelected(rows, start, isMaximum & ~isNotRaising, winners, winnerCount);
      tieCount = Groups.listSelected(rows, start, isMaximum & isNotRaising, rows, tieCount);
    }
    for (int later = word + 1; later < words.length && winnerCount > 0; later++) {
      encodeWord(later, workspace, winners, winnerCount, columns[0]);
      scatterWinners(winners, winnerCount, workspace.getCells(), columns[0], words[later]);
    }
    return tieCount;
  }

  /** Lists the rows whose first word is not below its threshold, and returns their number. */
  private static int listCandidates(long[] offered, long[] thresholds, int length, int[] rows) {
    int rowCount = 0;
    for (int start = 0; start < length; start += GROUP_SIZE) {
      rowCount =
          Groups.listMembers(
              start, computeNotLess(offered, thresholds, start, length), rows, rowCount);
    }
    return rowCount;
  }

  /** Sets the high half of each word and clears the low one, or sets the low half. */
  private static void packKeys(int[] keys, int length, boolean isHighHalf, long[] column) {
    for (int index = 0; index < length; index += DOUBLE_LANES) {
      LongVector wide =
          IntVector.fromArray(HALF_INTS, keys, index)
              .convertShape(VectorOperators.I2L, LONGS, 0)
              .reinterpretAsLongs();
      if (isHighHalf) {
        wide.lanewise(VectorOperators.LSHL, Integer.SIZE).intoArray(column, index);
      } else {
        wide.sub(Integer.MIN_VALUE)
            .or(LongVector.fromArray(LONGS, column, index))
            .intoArray(column, index);
      }
    }
  }

  /** Raises each cell's word without a branch, and records the word that each row met. */
  private static void scatterMaxima(
      long[] words, int[] cells, long[] offered, int length, long[] previous) {
    for (int row = 0; row < length; row++) {
      int cell = cells[row];
      long stored = words[cell];
      previous[row] = stored;
      words[cell] = Math.max(stored, offered[row]);
    }
  }

  /**
   * Returns the mask of {@code left >= right} for 64 rows from {@code start}, up to {@code end}.
   */
  private static long computeNotLess(long[] left, long[] right, int start, int end) {
    long isLess = 0;
    for (int offset = 0; offset < GROUP_SIZE; offset += DOUBLE_LANES) {
      LongVector vector = LongVector.fromArray(LONGS, left, start + offset);
      isLess |= vector.lt(LongVector.fromArray(LONGS, right, start + offset)).toLong() << offset;
    }
    return ~isLess & Groups.getRangeMask(start, end);
  }

  private static void scatterWinners(
      int[] rows, int length, int[] cells, long[] source, long[] target) {
    for (int index = 0; index < length; index++) {
      target[cells[rows[index]]] = source[index];
    }
  }

  private void offerTuple(int cell, long[][] columns, int row) {
    int word = 0;
    while (word < words.length - 1 && columns[word][row] == words[word][cell]) {
      word++;
    }
    if (columns[word][row] > words[word][cell]) {
      for (; word < words.length; word++) {
        words[word][cell] = columns[word][row];
      }
    }
  }

  @Override
  public int getElementCount() {
    return words[0].length;
  }

  @Override
  public void extendCells(int newCellCount) {
    cellCount = newCellCount;
    for (int word = 0; word < words.length; word++) {
      words[word] =
          ArrayPool.extendLongs(
              words[word], newCellCount, word == 0 ? EMPTY_FIRST_WORD : Long.MIN_VALUE);
    }
  }

  @Override
  public void releaseElements() {
    Arrays.stream(words).forEach(ArrayPool::releaseArray);
  }

  @Override
  public int getElementBytes() {
    return words.length * Long.BYTES;
  }

  @Override
  public int getWordCount() {
    return words.length;
  }

  @Override
  public long getOccupancy(int start) {
    return Groups.findOccupied(words[0], start, EMPTY_FIRST_WORD);
  }

  @Override
  public void gatherElements(int[] elements, int length, long[][] columns) {
    for (int word = 0; word < words.length; word++) {
      Groups.gatherWords(words[word], elements, length, columns[word]);
    }
  }

  @Override
  public void mergeElements(int[] elements, int length, long[][] columns) {
    for (int row = 0; row < length; row++) {
      offerTuple(elements[row], columns, row);
    }
  }

  @Override
  public VariableState getVariableState() {
    return VariableState.NONE;
  }

  /** Returns whether the first field of the cell's tuple is above {@code score}. */
  boolean exceedsScore(int cell, double score) {
    KeyField field = fields.getFirst();
    long word = words[0][cell];
    // An empty cell decodes to NaN.
    return !field.isNegated()
        && field.decodeKey(field.isFloat32() ? word >> Integer.SIZE : word) > score;
  }

  /** Returns the values of one field of each cell's tuple. */
  ByteBuffer finishField(int field) {
    KeyField keyField = fields.get(field);
    int position = fieldPositions[field];
    long[] column = words[position / 2];
    if (!keyField.isFloat32()) {
      return Buffers.createDoubleResult(
          cellCount,
          (start, length, values) -> keyField.decodeLongKeys(column, start, length, values));
    }
    int[] keys = Workspace.getForCurrentThread().ints;
    return Buffers.createFloatResult(
        cellCount,
        (start, length, values) -> {
          unpackKeys(column, start, length, position % 2 == 0, keys);
          keyField.decodeIntKeys(keys, 0, length, values);
        });
  }

  private static void unpackKeys(
      long[] column, int start, int length, boolean isHighHalf, int[] keys) {
    int shift = isHighHalf ? Integer.SIZE : 0;
    int bias = isHighHalf ? 0 : Integer.MIN_VALUE;
    for (int index = 0; index < length; index++) {
      keys[index] = (int) (column[start + index] >>> shift) ^ bias;
    }
  }
}
