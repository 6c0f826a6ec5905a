package io.kelvin.compute.compaction;

import io.kelvin.core.Bounds;
import io.kelvin.format.BatchSchemas;
import io.kelvin.format.TileIndex;
import java.util.Arrays;
import java.util.BitSet;

/** What planning needs of each chunk of a batch, in columns. Rows ascend by input and chunk. */
final class ChunkTable {
  /** Longitude, latitude and time. */
  static final int AXIS_COUNT = 3;

  static final int TIME_AXIS = 2;

  private static final int INT_FIELD_COUNT = 5;

  /** The columns, and the planner's two arrays. */
  static final long BYTES_PER_ROW =
      (INT_FIELD_COUNT + 2L * AXIS_COUNT + 1) * Integer.BYTES + Long.BYTES;

  private final int[] inputIndices;
  private final int[] chunks;
  private final int[] lengths;
  private final int[] weights;
  private final int[] schemaNumbers;
  private final BatchSchemas schemas = new BatchSchemas();
  private final float[][] lowerBounds = new float[AXIS_COUNT][];
  private final float[][] upperBounds = new float[AXIS_COUNT][];

  /** Times are relative to the first row's, so that float32 resolves them. */
  private long originMillis;

  private int rowCount;

  ChunkTable(int capacity) {
    inputIndices = new int[capacity];
    chunks = new int[capacity];
    lengths = new int[capacity];
    weights = new int[capacity];
    schemaNumbers = new int[capacity];
    Arrays.setAll(lowerBounds, _ -> new float[capacity]);
    Arrays.setAll(upperBounds, _ -> new float[capacity]);
  }

  /**
   * Appends a chunk.
   *
   * @param weight its share of a segment in bytes, which exceeds {@code length} if the limits of an
   *     index bind before that of the size
   */
  void addChunk(int inputIndex, int chunk, int length, int weight, Bounds bounds) {
    if (rowCount == 0) {
      originMillis = bounds.minTimeMillis();
    }
    inputIndices[rowCount] = inputIndex;
    chunks[rowCount] = chunk;
    lengths[rowCount] = length;
    weights[rowCount] = weight;
    lowerBounds[0][rowCount] = (float) bounds.west();
    upperBounds[0][rowCount] = (float) bounds.east();
    lowerBounds[1][rowCount] = (float) bounds.south();
    upperBounds[1][rowCount] = (float) bounds.north();
    lowerBounds[TIME_AXIS][rowCount] = (float) (bounds.minTimeMillis() - originMillis);
    upperBounds[TIME_AXIS][rowCount] = (float) (bounds.maxTimeMillis() - originMillis);
    rowCount++;
  }

  /** Returns the number of the schema of {@code view}, for {@link #setLastSchema}. */
  int addSchema(TileIndex view) {
    return schemas.addView(view);
  }

  /** Sets the schema of the last row, which is 0 otherwise. */
  void setLastSchema(int schemaNumber) {
    schemaNumbers[rowCount - 1] = schemaNumber;
  }

  /** Returns whether the schemas of {@code rows}, from start to end, fit in one segment. */
  boolean canShareSegment(int[] rows, int start, int end) {
    BitSet numbers = new BitSet();
    Arrays.stream(rows, start, end).forEach(row -> numbers.set(schemaNumbers[row]));
    return schemas.canShareSegment(numbers, end - start);
  }

  int getRowCount() {
    return rowCount;
  }

  int getInputIndex(int row) {
    return inputIndices[row];
  }

  int getChunk(int row) {
    return chunks[row];
  }

  int getLength(int row) {
    return lengths[row];
  }

  int getWeight(int row) {
    return weights[row];
  }

  float getLowerBound(int row, int axis) {
    return lowerBounds[axis][row];
  }

  float getUpperBound(int row, int axis) {
    return upperBounds[axis][row];
  }
}
