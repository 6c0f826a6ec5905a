package io.kelvin.core;

/** Bounds on the heap that a scan needs beside its input and its accumulators. */
public final class ScanMemory {
  /** What one scan may use without a charge: a compute node's heap provides it for each core. */
  public static final long UNCHARGED_BYTES = 2 << 20;

  private static final long REGISTER_BYTES = (Batch.CAPACITY + Batch.PADDING) * Double.BYTES + 64;

  /**
   * The cells of a page and of four batches, the table that groups a page by block, and the tables
   * that map quanta and an image's axes to cells.
   */
  private static final long SCANNER_BASE_BYTES = 128 << 10;

  /** A page's projected coordinates, and the intermediate values of the projection. */
  private static final long PROJECTION_BYTES = 128 << 10;

  /** The outlines of a group of footprints, and the cells and fractions of their batches. */
  private static final long FOOTPRINT_BASE_BYTES = 192 << 10;

  /** Footprints fill a batch for each of 2 x 2 adjacent blocks, with an array for each input. */
  private static final long FOOTPRINT_BATCH_COUNT = 4;

  /** A page of a constant, as float32 and as float64. */
  private static final long CONSTANT_BYTES = 14 << 10;

  /** Four batches as float32 and as float64, and one that is widened. */
  private static final long REGISTERS_PER_INPUT_COLUMN = 7;

  /** The page buffers of one decoded column. */
  private static final long DECODER_BASE_BYTES = 64 << 10;

  /** What the decoder of a refined coordinate has in addition: its buckets' cursors and pages. */
  public static final long REFINEMENT_BYTES = 96 << 10;

  /** Lat and lon, each of which can be refined and has a coarse column. */
  private static final int POSITION_COLUMN_COUNT = 2;

  private ScanMemory() {}

  /**
   * Returns a bound on one query's buffers in one scan.
   *
   * @param columnCount the columns of the query, with lat, lon and time
   * @param inputColumnCount those of them that the aggregates' inputs read
   * @param registerCount the intermediate values that its expressions hold at once
   * @param inputCount the distinct inputs of the aggregates
   */
  public static long estimateScannerBytes(
      Grid grid, int columnCount, int inputColumnCount, int registerCount, int inputCount) {
    long footprintBytes =
        FOOTPRINT_BASE_BYTES
            + (inputCount * FOOTPRINT_BATCH_COUNT + registerCount) * REGISTER_BYTES;
    return SCANNER_BASE_BYTES
        + (grid.hasFootprints() ? footprintBytes : 0)
        + (grid.mapping() instanceof ProjectedMapping ? PROJECTION_BYTES : 0)
        + columnCount * CONSTANT_BYTES
        + (inputColumnCount * REGISTERS_PER_INPUT_COLUMN + registerCount) * REGISTER_BYTES;
  }

  /** Returns a bound on the decoders of a query's columns: lat and lon also have coarse ones. */
  public static int countDecoders(int columnCount) {
    return columnCount + POSITION_COLUMN_COUNT;
  }

  /** Returns a bound on the decoders of one scan. A refined one also copies its coarse chunk. */
  public static long estimateDecodersBytes(int decoderCount, int maxChunkLength) {
    return decoderCount * estimateDecoderBytes(maxChunkLength)
        + POSITION_COLUMN_COUNT * (REFINEMENT_BYTES + maxChunkLength);
  }

  /** Returns a bound on a column's decoder, which keeps a copy of its largest chunk. */
  public static long estimateDecoderBytes(int maxChunkLength) {
    return DECODER_BASE_BYTES + maxChunkLength + maxChunkLength / 4;
  }
}
