package io.kelvin.format;

/**
 * Maps a reading to an array element: {@code offset + layerIndex * layer + rowIndex * row +
 * columnIndex * column}. A stride of 0 repeats values along that dimension.
 */
public record Strides(int offset, int layer, int row, int column) {
  public static final Strides PER_TILE = new Strides(0, 0, 0, 0);
  public static final Strides PER_ROW = new Strides(0, 0, 1, 0);
  public static final Strides PER_COLUMN = new Strides(0, 0, 0, 1);

  public int getElementIndex(int layerIndex, int rowIndex, int columnIndex) {
    return offset + layerIndex * layer + rowIndex * row + columnIndex * column;
  }
}
