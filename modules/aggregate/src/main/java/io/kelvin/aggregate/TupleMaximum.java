package io.kelvin.aggregate;

import io.kelvin.core.Batch;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * The lexicographically greatest tuple of keys in each cell, among the readings whose first field
 * is not missing. This is {@code best}, and with one field the minimum or maximum of a float64.
 *
 * <p>A tuple is packed into signed 64-bit words that compare in the same order: a float64 key takes
 * a word, and two consecutive float32 keys share one. The first word rejects most readings.
 */
final class TupleMaximum implements Accumulator {
  /** Above the first word of any tuple whose first field is missing, and below all others. */
  private static final long EMPTY_FIRST_WORD = Long.MIN_VALUE + (1L << Integer.SIZE);

  private final List<KeyField> fields;
  private final int cellCount;
  private final int wordCount;
  private final int[] fieldPositions;
  private final long[] words;

  TupleMaximum(List<KeyField> fields, int cellCount) {
    this.fields = fields;
    this.cellCount = cellCount;
    fieldPositions = getFieldPositions(fields);
    wordCount = getWordCount(fields);
    words = new long[Math.multiplyExact(getElementCount(), wordCount)];
    Arrays.fill(words, Long.MIN_VALUE);
    for (int index = 0; index < words.length; index += wordCount) {
      words[index] = EMPTY_FIRST_WORD;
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
    long[][] columns = workspace.getLongColumns(wordCount);
    for (int field = 0; field < fieldPositions.length; field++) {
      encodeField(field, batch, workspace.ints, columns[fieldPositions[field] / 2]);
    }
    if (wordCount == 1) {
      addSingleWords(batch.cells, columns[0], batch.count);
      return;
    }
    int[] candidates = workspace.ints;
    int candidateCount = findCandidates(batch.cells, columns[0], batch.count, candidates);
    for (int index = 0; index < candidateCount; index++) {
      offerTuple(batch.cells[candidates[index]], columns, candidates[index]);
    }
  }

  private void encodeField(int field, Batch batch, int[] keys, long[] column) {
    KeyField keyField = fields.get(field);
    int count = batch.count;
    if (!keyField.isFloat32()) {
      keyField.encodeLongKeys(batch, column);
    } else if (fieldPositions[field] % 2 == 0) {
      keyField.encodeIntKeys(batch, keys);
      for (int index = 0; index < count; index++) {
        column[index] = (long) keys[index] << Integer.SIZE;
      }
    } else {
      keyField.encodeIntKeys(batch, keys);
      for (int index = 0; index < count; index++) {
        column[index] += (long) keys[index] - Integer.MIN_VALUE;
      }
    }
  }

  private void addSingleWords(int[] cells, long[] keys, int length) {
    long[] words = this.words;
    for (int index = 0; index < length; index++) {
      int cell = cells[index];
      words[cell] = Math.max(words[cell], keys[index]);
    }
  }

  /** Lists the readings whose first word is not below their cell's, without a branch or a chain. */
  private int findCandidates(int[] cells, long[] firstWords, int length, int[] candidates) {
    long[] words = this.words;
    int wordCount = this.wordCount;
    int candidateCount = 0;
    for (int index = 0; index < length; index++) {
      candidates[candidateCount] = index;
      // Halving both words prevents an overflow, and can only admit more candidates.
      long difference = (firstWords[index] >> 1) - (words[cells[index] * wordCount] >> 1);
      candidateCount += (int) (~difference >>> (Long.SIZE - 1));
    }
    return candidateCount;
  }

  /** Stores the tuple {@code columns[*][row]} in {@code cell} if it is greater than the cell's. */
  private void offerTuple(int cell, long[][] columns, int row) {
    int start = cell * wordCount;
    int word = 0;
    while (word < wordCount - 1 && columns[word][row] == words[start + word]) {
      word++;
    }
    if (columns[word][row] > words[start + word]) {
      for (; word < wordCount; word++) {
        words[start + word] = columns[word][row];
      }
    }
  }

  @Override
  public void mergeElements(Accumulator other) {
    long[] otherWords = ((TupleMaximum) other).words;
    long[][] columns = Workspace.getForCurrentThread().getLongColumns(wordCount);
    for (int cell = 0; cell < cellCount; cell++) {
      for (int word = 0; word < wordCount; word++) {
        columns[word][0] = otherWords[cell * wordCount + word];
      }
      offerTuple(cell, columns, 0);
    }
  }

  @Override
  public int getElementCount() {
    return Accumulator.padToGroups(cellCount);
  }

  @Override
  public int getElementBytes() {
    return wordCount * Long.BYTES;
  }

  @Override
  public long getOccupancy(int start) {
    long mask = 0;
    for (int offset = 0; offset < GROUP_SIZE; offset++) {
      mask |= (words[(start + offset) * wordCount] != EMPTY_FIRST_WORD ? 1L : 0L) << offset;
    }
    return mask;
  }

  @Override
  public void exportGroup(int start, long mask, ByteBuffer target) {
    for (; mask != 0; mask &= mask - 1) {
      int cell = start + Long.numberOfTrailingZeros(mask);
      for (int word = 0; word < wordCount; word++) {
        target.putLong(words[cell * wordCount + word]);
      }
    }
  }

  @Override
  public void importGroup(int start, long mask, ByteBuffer source) {
    long[][] columns = Workspace.getForCurrentThread().getLongColumns(wordCount);
    for (; mask != 0; mask &= mask - 1) {
      for (int word = 0; word < wordCount; word++) {
        columns[word][0] = source.getLong();
      }
      offerTuple(start + Long.numberOfTrailingZeros(mask), columns, 0);
    }
  }

  @Override
  public VariableState getVariableState() {
    return VariableState.NONE;
  }

  /** Returns the values of one field of each cell's tuple. */
  ByteBuffer finishField(int field) {
    KeyField keyField = fields.get(field);
    int position = fieldPositions[field];
    ByteBuffer result = Buffers.allocate((long) cellCount * keyField.getDataType().getByteCount());
    for (int cell = 0; cell < cellCount; cell++) {
      long key = words[cell * wordCount + position / 2];
      if (keyField.isFloat32()) {
        key = position % 2 == 0 ? key >> Integer.SIZE : (int) key ^ Integer.MIN_VALUE;
      }
      keyField.putValue(result, cell, key);
    }
    return result;
  }
}
