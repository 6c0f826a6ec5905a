package io.kelvin.format;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Cuts a swath or grid into rectangles of similar size, in Hilbert order. */
final class RectangleChunker {
  private static final int SIDE = 128;

  /** Widths are multiples of this where possible, so that rows are whole vectors. */
  private static final int WIDTH_UNIT = 16;

  /** Layers smaller than this are stacked in one chunk, up to this number of readings. */
  private static final int STACKED_READING_COUNT = 4096;

  private RectangleChunker() {}

  static boolean isApplicable(Shape shape) {
    return shape.rowCount() >= 2
        && shape.columnCount() >= ChunkShape.MIN_ROW_LENGTH
        && (shape.rowCount() >= ChunkShape.MIN_ROW_LENGTH || shape.layerCount() > 1);
  }

  /** Returns the chunks, with all layers of one rectangle adjacent. */
  static List<Chunk> createChunks(Shape shape) {
    int[] rowEdges = splitExtent(shape.rowCount(), shape.columnCount(), 1);
    int[] columnEdges = splitExtent(shape.columnCount(), shape.rowCount(), WIDTH_UNIT);
    int bitCount =
        Integer.SIZE
            - Integer.numberOfLeadingZeros(Math.max(rowEdges.length, columnEdges.length) - 2);
    record Cell(int row, int column, long position) {}
    List<Cell> cells = new ArrayList<>();
    for (int row = 0; row + 1 < rowEdges.length; row++) {
      for (int column = 0; column + 1 < columnEdges.length; column++) {
        cells.add(new Cell(row, column, HilbertCurve.getPosition(column, row, bitCount)));
      }
    }
    cells.sort(Comparator.comparingLong(Cell::position));
    List<Chunk> chunks = new ArrayList<>();
    for (Cell cell : cells) {
      int firstRow = rowEdges[cell.row()];
      int rowCount = rowEdges[cell.row() + 1] - firstRow;
      int firstColumn = columnEdges[cell.column()];
      int columnCount = columnEdges[cell.column() + 1] - firstColumn;
      int layerStep = Math.max(1, STACKED_READING_COUNT / (rowCount * columnCount));
      for (int layer = 0; layer < shape.layerCount(); layer += layerStep) {
        int layerCount = Math.min(layerStep, shape.layerCount() - layer);
        chunks.add(
            new Chunk.Rectangle(layer, layerCount, firstRow, rowCount, firstColumn, columnCount));
      }
    }
    return chunks;
  }

  /** Returns the edges of nearly equal parts, which are longer if the other extent is short. */
  private static int[] splitExtent(int extent, int otherExtent, int unit) {
    int partCount = Math.ceilDiv(extent, otherExtent > SIDE / 2 ? SIDE : 2 * SIDE);
    long unitCount = Math.ceilDiv(extent, unit);
    int[] edges = new int[partCount + 1];
    for (int part = 0; part <= partCount; part++) {
      edges[part] = (int) Math.min(extent, unitCount * part / partCount * unit);
    }
    return edges;
  }
}
