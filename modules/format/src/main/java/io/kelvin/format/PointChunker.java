package io.kelvin.format;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Cuts points into chunks: in Hilbert order, or in their own order if that gives the shorter path,
 * as it does along a track. From version 2, a chunk of the first kind is then sorted in the Z-order
 * of its quanta.
 */
final class PointChunker {
  private static final int PAGE_LENGTH = ColumnDecoder.MAX_PAGE_LENGTH;
  private static final int AXIS_BITS = 16;
  private static final int AXIS_MAX = (1 << AXIS_BITS) - 1;
  private static final int INDEX_BITS = 30;

  /** The cell of a point without coordinates; no valid point has it. */
  private static final int NO_CELL = -1;

  /**
   * Points are sparse if successive ones are on average this many cells apart, about 1/60 degree.
   */
  private static final int SPARSE_STEP_CELLS = 4;

  /** Scattered points fill an area, so that much of a long chunk lies outside a query's box. */
  static final int MAX_SORTED_CHUNK_LENGTH = 8192;

  record Result(List<Chunk> chunks, CoordinateQuantizer quantizer) {}

  private PointChunker() {}

  /** Returns the greatest chunk length that gives enough chunks to fill the sections. */
  static int getChunkLength(int pointCount) {
    int pageCount = Math.ceilDiv(pointCount, TileSummary.MAX_SECTION_COUNT * PAGE_LENGTH);
    return Math.clamp((long) pageCount * PAGE_LENGTH, PAGE_LENGTH, TileIndex.MAX_CHUNK_READINGS);
  }

  static Result createChunks(TileData data, TileFormat format) {
    int pointCount = data.shape().getReadingCount();
    int chunkLength = getChunkLength(pointCount);
    PointCoordinates coordinates = new PointCoordinates(data, chunkLength);
    int[] cells = locatePoints(coordinates, pointCount, chunkLength);
    IntUnaryOperator order = i -> i;
    long pathLength = measurePath(cells, order);
    boolean isSorted = false;
    // Every format chooses the same order, since SampleMatcher compares the chunks of two tiles.
    // Repeated cells add nothing to a path, so a dense track is measured without them.
    int[] trialCells = pathLength > pointCount / 2 ? cells : removeRepeatedCells(cells);
    IntUnaryOperator trialOrder = sortPoints(trialCells);
    long hilbertLength = measurePath(trialCells, trialOrder);
    if (hilbertLength < pathLength) {
      order = trialCells.length == pointCount ? trialOrder : sortPoints(cells);
      pathLength = hilbertLength;
      isSorted = true;
    }
    boolean isInZOrder = isSorted && format != TileFormat.VERSION_1;
    if (isInZOrder) {
      chunkLength = Math.min(chunkLength, MAX_SORTED_CHUNK_LENGTH);
    }
    CoordinateQuantizer quantizer =
        format != TileFormat.VERSION_1 && pathLength >= (long) SPARSE_STEP_CELLS * pointCount
            ? CoordinateQuantizer.SPARSE
            : CoordinateQuantizer.DEFAULT;
    List<Chunk> chunks = new ArrayList<>();
    for (int start = 0; start < pointCount; start += chunkLength) {
      int[] path =
          IntStream.range(start, Math.min(start + chunkLength, pointCount)).map(order).toArray();
      if (isInZOrder) {
        path = coordinates.sortByZOrder(path, quantizer);
      }
      int[] points = new int[path.length];
      for (int rank = 0; rank < points.length; rank++) {
        points[PageTransposition.getIndex(rank, points.length)] = path[rank];
      }
      chunks.add(new Chunk.Points(data.shape(), points, isInZOrder));
    }
    return new Result(chunks, quantizer);
  }

  private static int[] removeRepeatedCells(int[] cells) {
    return IntStream.range(0, cells.length)
        .filter(i -> i == 0 || cells[i] != cells[i - 1])
        .map(i -> cells[i])
        .toArray();
  }

  /** Returns the point at each rank of the Hilbert order. */
  private static IntUnaryOperator sortPoints(int[] cells) {
    long[] sortKeys = new long[cells.length];
    Arrays.setAll(sortKeys, point -> getSortPosition(cells[point]) << INDEX_BITS | point);
    Arrays.sort(sortKeys);
    return rank -> (int) sortKeys[rank] & ((1 << INDEX_BITS) - 1);
  }

  /** Returns each point's cell in a global grid, as {@code y << 16 | x}. */
  private static int[] locatePoints(PointCoordinates coordinates, int pointCount, int chunkLength) {
    int[] cells = new int[pointCount];
    for (int start = 0; start < cells.length; start += chunkLength) {
      int end = Math.min(start + chunkLength, cells.length);
      coordinates.loadPoints(IntStream.range(start, end).toArray());
      for (int i = 0; i < end - start; i++) {
        double y = (coordinates.lat.values[i] + 90) / 180;
        double x = (LongitudeRange.wrapLongitude(coordinates.lon.values[i]) + 180) / 360;
        cells[start + i] =
            Double.isNaN(x + y)
                ? NO_CELL
                : (int) (y * (AXIS_MAX - 1)) << AXIS_BITS | (int) (x * AXIS_MAX);
      }
    }
    return cells;
  }

  /** Sorts points without coordinates last, where they fill chunks that are not stored. */
  private static long getSortPosition(int cell) {
    return cell == NO_CELL
        ? 1L << (2 * AXIS_BITS)
        : HilbertCurve.getPosition(cell & AXIS_MAX, cell >>> AXIS_BITS, AXIS_BITS);
  }

  /** Returns the Manhattan length of the path through the valid points, in cells. */
  private static long measurePath(int[] cells, IntUnaryOperator order) {
    long length = 0;
    int previous = NO_CELL;
    for (int i = 0; i < cells.length; i++) {
      int cell = cells[order.applyAsInt(i)];
      if (cell != NO_CELL) {
        if (previous != NO_CELL) {
          // The cast takes the shorter way around the globe.
          length += Math.abs((short) (cell - previous));
          length += Math.abs((cell >>> AXIS_BITS) - (previous >>> AXIS_BITS));
        }
        previous = cell;
      }
    }
    return length;
  }
}
