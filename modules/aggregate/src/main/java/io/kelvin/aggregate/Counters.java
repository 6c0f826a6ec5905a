package io.kelvin.aggregate;

import static io.kelvin.aggregate.Species.INTS;
import static io.kelvin.aggregate.Species.INT_LANES;

import io.kelvin.core.Batch;
import io.kelvin.core.DataType;
import java.nio.ByteBuffer;
import java.util.Arrays;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;

/**
 * Counters of 16 or 32 bits, packed in 32-bit words, that move their value to an {@link
 * OverflowTable} before they can wrap around.
 *
 * <p>The inner loop is a bare addition to memory; any overflow check there doubles its time
 * (journal/accumulator-kernels.md). Instead, each page of words has a headroom: the number of
 * increments that all its counters can still take. When it runs out, a scan of the page evicts the
 * counters in the upper half of their range, and restores the headroom to half of that range.
 */
final class Counters implements Accumulator {
  private static final int NARROW_PAGE_WORDS_LOG2 = 11;

  private final CounterIndexer indexer;
  private final OverflowTable overflow;
  private int counterCount;
  private int[] words;

  /** The base-2 logarithm of the counters per word: 0 or 1. */
  private final int packingLog2;

  /** The highest bit of each counter of a word. */
  private final int highBits;

  private final int fullHeadroom;
  private final int pageWordsLog2;
  private int[] pageHeadrooms;

  Counters(CounterIndexer indexer, boolean isNarrow, int cellCount, PartialContext context) {
    this.indexer = indexer;
    overflow = new OverflowTable(context);
    counterCount = Math.multiplyExact(cellCount, indexer.getCountersPerCell());
    packingLog2 = isNarrow ? 1 : 0;
    highBits = isNarrow ? 0x8000_8000 : 0x8000_0000;
    words = ArrayPool.allocateInts(Groups.padToGroups(counterCount) >> packingLog2, 0);
    fullHeadroom = isNarrow ? Short.MAX_VALUE : Integer.MAX_VALUE;
    pageWordsLog2 = isNarrow ? NARROW_PAGE_WORDS_LOG2 : Integer.SIZE - 1;
    pageHeadrooms = new int[((words.length - 1) >> pageWordsLog2) + 1];
    Arrays.fill(pageHeadrooms, fullHeadroom);
  }

  int getPackingLog2() {
    return packingLog2;
  }

  @Override
  public void add(Workspace workspace) {
    Batch batch = workspace.getBatch();
    long range =
        pageHeadrooms.length == 1 ? 0 : CellRange.findRange(workspace.getCells(), batch.count);
    int shift = packingLog2 + pageWordsLog2;
    int firstPage = (CellRange.getMinCell(range) * indexer.getCountersPerCell()) >> shift;
    int lastPage = ((CellRange.getMaxCell(range) + 1) * indexer.getCountersPerCell() - 1) >> shift;
    for (int page = firstPage; page <= lastPage; page++) {
      if (pageHeadrooms[page] < batch.count) {
        restoreHeadroom(page);
      }
      pageHeadrooms[page] -= batch.count;
    }
    indexer.addBatch(workspace, this);
  }

  private void restoreHeadroom(int page) {
    int start = page << pageWordsLog2;
    int end = (int) Math.min(words.length, start + (1L << pageWordsLog2));
    IntVector bits = IntVector.zero(INTS);
    for (int index = start; index < end; index += INT_LANES) {
      bits = bits.or(IntVector.fromArray(INTS, words, index));
    }
    if ((bits.reduceLanes(VectorOperators.OR) & highBits) != 0) {
      for (int index = start; index < end; index++) {
        if ((words[index] & highBits) != 0) {
          mergeWord(index, 0);
        }
      }
    }
    pageHeadrooms[page] = fullHeadroom;
  }

  /** Adds 1 to each of the words {@code indices[0..length)}, for the current batch. */
  void scatterIncrements(int[] indices, int length) {
    int[] words = this.words;
    for (int position = 0; position < length; position++) {
      words[indices[position]]++;
    }
  }

  /** Adds {@code amounts[i]} to word {@code indices[i]}, for the current batch. */
  void scatterAmounts(int[] indices, int[] amounts, int length) {
    int[] words = this.words;
    for (int first = 0; first < SCATTER_STRIDE; first++) {
      for (int position = first; position < length; position += SCATTER_STRIDE) {
        words[indices[position]] += amounts[position];
      }
    }
  }

  /** Adds any word's counters, and leaves those of word {@code index} in their lower half. */
  private void mergeWord(int index, int addend) {
    int word = words[index];
    int kept = 0;
    for (int counter = index << packingLog2; counter < (index + 1) << packingLog2; counter++) {
      long sum = extractCount(word, counter) + extractCount(addend, counter);
      if (sum <= fullHeadroom) {
        kept |= (int) sum << getShift(counter);
      } else {
        overflow.addScaled(counter, sum, 0);
      }
    }
    words[index] = kept;
  }

  private int getShift(int counter) {
    return (counter & packingLog2) * Short.SIZE;
  }

  private long extractCount(int word, int counter) {
    return (word >>> getShift(counter)) & (2L * fullHeadroom + 1);
  }

  @Override
  public int getElementCount() {
    return words.length << packingLog2;
  }

  @Override
  public int getElementsPerCell() {
    return indexer.getCountersPerCell();
  }

  @Override
  public void extendCells(int newCellCount) {
    counterCount = newCellCount * indexer.getCountersPerCell();
    words = ArrayPool.extendInts(words, counterCount >> packingLog2, 0);
    // A new page gets its headroom at its first use.
    pageHeadrooms = Arrays.copyOf(pageHeadrooms, ((words.length - 1) >> pageWordsLog2) + 1);
  }

  @Override
  public void releaseElements() {
    ArrayPool.releaseArray(words);
  }

  @Override
  public int getElementBytes() {
    return Integer.BYTES >> packingLog2;
  }

  @Override
  public long getOccupancy(int start) {
    return packingLog2 == 0
        ? Groups.findOccupied(words, start, 0)
        : Groups.findOccupiedHalves(words, start);
  }

  @Override
  public void gatherElements(int[] elements, int length, long[][] columns) {
    long[] column = columns[0];
    for (int index = 0; index < length; index++) {
      column[index] = extractCount(words[elements[index] >> packingLog2], elements[index]);
    }
  }

  @Override
  public void mergeElements(int[] elements, int length, long[][] columns) {
    long[] counts = columns[0];
    for (int index = scatterWhileSmall(elements, counts, 0, length);
        index < length;
        index = scatterWhileSmall(elements, counts, index + 1, length)) {
      mergeWord(elements[index] >> packingLog2, (int) counts[index] << getShift(elements[index]));
    }
  }

  /** Returns the index of the first count that would leave a counter in its upper half. */
  private int scatterWhileSmall(int[] counters, long[] counts, int start, int end) {
    int[] words = this.words;
    for (int index = start; index < end; index++) {
      int word = words[counters[index] >> packingLog2];
      int addend = (int) counts[index] << getShift(counters[index]);
      if (((word | addend | (word + addend)) & highBits) != 0) {
        return index;
      }
      words[counters[index] >> packingLog2] = word + addend;
    }
    return end;
  }

  @Override
  public VariableState getVariableState() {
    return overflow;
  }

  long getCount(int counter) {
    long count = extractCount(words[counter >> packingLog2], counter);
    return overflow.containsElement(counter) ? count + overflow.getCount(counter) : count;
  }

  /** Writes the values of {@code length} 32-bit counters from {@code start} on. */
  void getCounts(int start, int length, double[] counts) {
    boolean hasOverflow = overflow.getPieceCount() > 0;
    for (int index = 0; index < length; index++) {
      counts[index] =
          (double)
              (hasOverflow
                  ? getCount(start + index)
                  : Integer.toUnsignedLong(words[start + index]));
    }
  }

  ByteBuffer finishCounts(DataType dataType) {
    int countBytes = dataType.getByteCount();
    ByteBuffer result = Buffers.allocateFilledResult(counterCount, dataType, 0);
    if (countBytes == getElementBytes()) {
      result.asIntBuffer().put(words, 0, counterCount);
    } else {
      widenCounts(result, countBytes);
    }
    overflow.forEachElement(
        countBytes == Long.BYTES
            ? counter -> result.putLong(counter * Long.BYTES, getCount(counter))
            : counter -> result.putInt(counter * Integer.BYTES, getUint32Count(counter)));
    return result;
  }

  /** Writes the counters as little-endian integers to {@code result}, which is all zeros. */
  private void widenCounts(ByteBuffer result, int countBytes) {
    for (int start = 0; start < counterCount; start += GROUP_SIZE) {
      for (long mask = getOccupancy(start); mask != 0; mask &= mask - 1) {
        int counter = start + Long.numberOfTrailingZeros(mask);
        result.putInt(
            counter * countBytes, (int) extractCount(words[counter >> packingLog2], counter));
      }
    }
  }

  private int getUint32Count(int counter) {
    long count = getCount(counter);
    if (count >>> Integer.SIZE != 0) {
      throw new IllegalStateException("count " + count + " exceeds the dataset's reading count");
    }
    return (int) count;
  }
}
