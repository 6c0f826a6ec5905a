package io.kelvin.protocol;

import io.kelvin.core.Mask;
import io.kelvin.core.Query;
import io.kelvin.core.ScanMemory;
import io.kelvin.protocol.proto.PlanShape;

/** Estimates the heap that a query holds on each of its nodes beside its accumulators. */
public final class SessionMemory {
  private static final long BASE_BYTES = 32 << 10;

  /** The commands and reports of the tasks that wait for one core. */
  private static final long CORE_BYTES = 32 << 10;

  /** The text, and the variable names of its expressions. */
  private static final long BYTES_PER_CHARACTER = 3;

  /** A distinct operation and its leaves: in the tree, in the scan's graph and in its program. */
  private static final long OPERATION_BYTES = 640;

  /** A slice's bounds and size, its last partial id, and the tasks that did not touch it. */
  private static final long SLICE_BYTES = 160;

  /** With a base, one scan plan keeps the readings in its time range, and one those outside it. */
  private static final int FILTERED_PLAN_COUNT = 2;

  /** A plan's condition on the time, and its tables. */
  private static final long FILTERED_PLAN_BYTES = 8 << 10;

  private static final long MASK_RASTER_BYTES = 256 << 10;

  /** A vertex in its ring and as an edge, and its share of a polygon. */
  private static final long VERTEX_BYTES = 96;

  /** The cells and entries of the edge index grow with the vertices, up to a limit. */
  private static final long EDGE_GRID_BYTES_PER_VERTEX = 128;

  private static final long MAX_EDGE_GRID_BYTES = 1 << 20;
  private static final int CHUNK_READING_COUNT = 16_384;
  private static final int MAX_COLUMN_CHUNK_BYTES = CHUNK_READING_COUNT * Long.BYTES + 4096;
  private static final int COORDINATE_COLUMN_COUNT = 3;

  private SessionMemory() {}

  /** Returns the size of the query's definitions, its mask's index and its queued tasks. */
  public static long estimateStateBytes(
      Query query, PlanShape shape, int sliceCount, int coreCount) {
    long scanPlanBytes = query.countOperations() * OPERATION_BYTES;
    return BASE_BYTES
        + coreCount * CORE_BYTES
        + query.json().length() * BYTES_PER_CHARACTER
        + scanPlanBytes
        + (shape.hasBase() ? FILTERED_PLAN_COUNT * (FILTERED_PLAN_BYTES + scanPlanBytes) : 0)
        + (long) query.grid().getStepCount() * Long.BYTES
        + sliceCount * SLICE_BYTES
        + (query.mask() == null ? 0 : estimateMaskBytes(query.mask()));
  }

  /**
   * Returns how far the scan of one incompressible chunk can exceed a node's buffers, which is 0
   * for all but queries of many variables. It is at most half of the accumulator memory.
   *
   * @param rowBytes the size of one reading in a contribution
   */
  public static long estimateScanExcessBytes(Query query, int rowBytes, MemoryBudget budget) {
    int columnCount = COORDINATE_COLUMN_COUNT + query.getVariableNames().size();
    long scanBytes =
        ScanMemory.estimateScannerBytes(
                query.grid(),
                columnCount,
                columnCount,
                query.getInputs().size(),
                query.getInputs().size())
            + (long) columnCount * MAX_COLUMN_CHUNK_BYTES
            + ScanMemory.estimateDecodersBytes(
                ScanMemory.countDecoders(columnCount), MAX_COLUMN_CHUNK_BYTES)
            + 2L * CHUNK_READING_COUNT * rowBytes;
    long coveredBytes =
        ScanMemory.UNCHARGED_BYTES
            + budget.getMultipartPoolBytes()
            + MemoryBudget.MULTIPART_HEAP_BYTES;
    return Math.clamp(scanBytes - coveredBytes, 0, budget.getAccumulatorBytes() / 2);
  }

  private static long estimateMaskBytes(Mask mask) {
    long vertexCount =
        mask.polygons().stream()
            .flatMap(polygon -> polygon.rings().stream())
            .mapToLong(ring -> ring.length / 2)
            .sum();
    return MASK_RASTER_BYTES
        + vertexCount * VERTEX_BYTES
        + Math.min(MAX_EDGE_GRID_BYTES, vertexCount * EDGE_GRID_BYTES_PER_VERTEX);
  }
}
