package io.kelvin.format;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;

/**
 * The arrangement of a tile's readings. Readings in adjacent rows or columns should be adjacent on
 * the Earth; layers (time steps, levels) repeat the same area.
 */
public record Shape(int layerCount, int rowCount, int columnCount) {
  /** The largest number of readings in a tile. */
  public static final int MAX_READING_COUNT = 1 << 30;

  public Shape {
    String text = "tile shape " + layerCount + " x " + rowCount + " x " + columnCount;
    if (layerCount < 0 || rowCount < 0 || columnCount < 0) {
      throw new KelvinException(ErrorCode.INVALID_INPUT, text + " has a negative extent");
    }
    if ((double) layerCount * rowCount * columnCount > MAX_READING_COUNT) {
      throw new KelvinException(
          ErrorCode.TOO_LARGE, text + " exceeds the limit of " + MAX_READING_COUNT + " readings");
    }
  }

  /** Returns the shape of a swath or of a grid without a time dimension. */
  public static Shape ofRows(int rowCount, int columnCount) {
    return new Shape(1, rowCount, columnCount);
  }

  /** Returns the shape of scattered or along-track points, which the encoder sorts spatially. */
  public static Shape ofPoints(int pointCount) {
    return new Shape(1, 1, pointCount);
  }

  public int getReadingCount() {
    return layerCount * rowCount * columnCount;
  }

  /** Returns the strides of a row-major array with one element per reading. */
  public Strides getDenseStrides() {
    return new Strides(0, rowCount * columnCount, columnCount, 1);
  }
}
