package io.kelvin.export;

import io.kelvin.core.DataType;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Grid;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.export.Window.Range;
import io.kelvin.result.Dimension;
import io.kelvin.result.ZarrArray;
import io.kelvin.result.ZarrReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** A result array seen as steps x rows x columns x bins; an absent dimension has length 1. */
final class GridArray {
  /** The elements read at once, unless one chunk has more: 16 MiB. */
  static final int MAX_WINDOW_ELEMENTS = 1 << 21;

  private static final Dimension ABSENT = new Dimension("", 1, 1);

  /** Receives the elements of a window. */
  interface WindowConsumer {
    void accept(Window window, double[] elements) throws IOException;
  }

  private final ZarrReader reader;
  private final ZarrArray array;
  private final Dimension steps;
  private final Dimension rows;
  private final Dimension columns;
  private final Dimension bins;

  GridArray(ZarrReader reader, String name, Grid grid) {
    this.reader = reader;
    array = reader.getArray(name);
    List<Dimension> dimensions = new ArrayList<>(array.getDimensions());
    if (!grid.hasTimeStep()) {
      dimensions.addFirst(ABSENT);
    }
    dimensions.addAll(List.of(ABSENT, ABSENT));
    steps = dimensions.get(0);
    rows = dimensions.get(1);
    columns = dimensions.get(2);
    bins = dimensions.get(3);
    if (steps.length() != grid.getStepCount()
        || rows.length() != grid.height()
        || columns.length() != grid.width()
        || array.getDimensions().size() != (grid.hasTimeStep() ? 3 : 2) + (hasBins() ? 1 : 0)) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          "array " + name + " does not have the shape of its query's grid");
    }
  }

  ZarrArray getZarrArray() {
    return array;
  }

  String getName() {
    return array.getName();
  }

  DataType getDataType() {
    return array.getDataType();
  }

  /** Returns the CF units, or an empty string. */
  String getUnits() {
    return Json.getString(array.getAttributes(), "units", "");
  }

  int getStepCount() {
    return steps.length();
  }

  int getBinCount() {
    return bins.length();
  }

  boolean hasBins() {
    return !bins.equals(ABSENT);
  }

  /** Returns the bins' centres; requires {@link #hasBins}. */
  ZarrArray getBinCoordinate() {
    return reader.getArray(bins.name());
  }

  double[] readWindow(Window window) {
    List<Range> ranges = new ArrayList<>(List.of(window.rows(), window.columns()));
    if (!steps.equals(ABSENT)) {
      ranges.addFirst(window.steps());
    }
    if (hasBins()) {
      ranges.add(window.bins());
    }
    return array.readRegion(
        ranges.stream().mapToInt(Range::start).toArray(),
        ranges.stream().mapToInt(Range::length).toArray());
  }

  /** Reads a range of steps in windows that have all bins and decode each chunk once. */
  void forEachWindow(Range stepRange, WindowConsumer consumer) throws IOException {
    long chunkElementCount =
        (long) steps.chunkLength() * rows.chunkLength() * columns.chunkLength() * bins.length();
    int columnCount =
        (int) Math.max(1, MAX_WINDOW_ELEMENTS / chunkElementCount) * columns.chunkLength();
    int endStep = stepRange.start() + stepRange.length();
    for (int step = stepRange.start(); step < endStep; step += steps.chunkLength()) {
      for (int row = 0; row < rows.length(); row += rows.chunkLength()) {
        for (int column = 0; column < columns.length(); column += columnCount) {
          Window window =
              new Window(
                  Range.clip(step, steps.chunkLength(), endStep),
                  Range.clip(row, rows.chunkLength(), rows.length()),
                  Range.clip(column, columnCount, columns.length()),
                  new Range(0, bins.length()));
          consumer.accept(window, readWindow(window));
        }
      }
    }
  }
}
