package io.kelvin.export;

import io.kelvin.core.Grid;
import io.kelvin.export.Window.Range;
import java.io.IOException;
import java.util.Arrays;

/** Reduces one time step of an array to the pixels of a map. */
final class PanelSampler {
  private PanelSampler() {}

  /**
   * Returns the pixels' values from the north-west: the mean of the cells that a pixel covers, or
   * NaN if all are missing. The value of a histogram's cell is the centre of its fullest bin.
   */
  static double[] sampleStep(GridArray array, Grid grid, int step, int width, int height)
      throws IOException {
    int binnedWidth = Math.min(width, grid.width());
    int binnedHeight = Math.min(height, grid.height());
    double[] means = new double[binnedWidth * binnedHeight];
    int[] counts = new int[means.length];
    double[] binCenters = array.hasBins() ? array.getBinCoordinate().readAll() : new double[0];
    array.convertWindows(
        array.listWindows(new Range(step, 1)),
        (_, elements) -> array.hasBins() ? findModes(elements, binCenters) : elements,
        (window, values) -> {
          int[] pixelColumns = new int[window.columns().length()];
          Arrays.setAll(
              pixelColumns,
              column -> rescaleIndex(window.columns().start() + column, grid.width(), binnedWidth));
          for (int row = 0; row < window.rows().length(); row++) {
            int y = rescaleIndex(window.rows().start() + row, grid.height(), binnedHeight);
            for (int column = 0; column < pixelColumns.length; column++) {
              double value = values[row * pixelColumns.length + column];
              if (Double.isFinite(value)) {
                int i = y * binnedWidth + pixelColumns[column];
                counts[i]++;
                means[i] += value / counts[i] - means[i] / counts[i];
              }
            }
          }
        });
    double[] pixels = new double[width * height];
    for (int y = 0; y < height; y++) {
      int rowStart = rescaleIndex(height - 1 - y, height, binnedHeight) * binnedWidth;
      for (int x = 0; x < width; x++) {
        int i = rowStart + rescaleIndex(x, width, binnedWidth);
        pixels[y * width + x] = counts[i] == 0 ? Double.NaN : means[i];
      }
    }
    return pixels;
  }

  /** Returns which of {@code newLength} intervals holds the centre of one of {@code length}. */
  private static int rescaleIndex(int index, int length, int newLength) {
    return (int) ((2L * index + 1) * newLength / (2L * length));
  }

  private static double[] findModes(double[] counts, double[] binCenters) {
    double[] modes = new double[counts.length / binCenters.length];
    Arrays.setAll(modes, cell -> findMode(counts, cell * binCenters.length, binCenters));
    return modes;
  }

  private static double findMode(double[] counts, int start, double[] binCenters) {
    int fullest = 0;
    for (int bin = 1; bin < binCenters.length; bin++) {
      fullest = counts[start + bin] > counts[start + fullest] ? bin : fullest;
    }
    return counts[start + fullest] > 0 ? binCenters[fullest] : Double.NaN;
  }
}
