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
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;

/** A result array seen as steps x rows x columns x bins; an absent dimension has length 1. */
final class GridArray {
  /** The elements read at once, unless one chunk has more: 16 MiB. */
  static final int MAX_WINDOW_ELEMENTS = 1 << 21;

  private static final Dimension ABSENT = new Dimension("", 1, 1);

  /** Each takes up to 32 MiB while it is converted. */
  private static final int MAX_PARALLEL_WINDOWS =
      Math.clamp(
          Runtime.getRuntime().maxMemory() / (128 << 20),
          1,
          Math.min(8, Runtime.getRuntime().availableProcessors()));

  /** Receives the converted elements of a window. */
  interface WindowConsumer<T> {
    void accept(Window window, T converted) throws IOException;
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

  /** Reads and converts several windows at a time, and consumes them in order on this thread. */
  <T> void convertWindows(
      List<Window> windows, BiFunction<Window, double[], T> converter, WindowConsumer<T> consumer)
      throws IOException {
    Queue<CompletableFuture<T>> conversions = new ArrayDeque<>();
    Iterator<Window> unstarted = windows.iterator();
    for (Window window : windows) {
      while (unstarted.hasNext() && conversions.size() < MAX_PARALLEL_WINDOWS) {
        Window next = unstarted.next();
        conversions.add(
            CompletableFuture.supplyAsync(() -> converter.apply(next, readWindow(next))));
      }
      try {
        consumer.accept(window, conversions.remove().join());
      } catch (CompletionException failure) {
        throw KelvinException.from(failure);
      }
    }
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

  /** Divides a range of steps into windows that have all bins and decode each chunk once. */
  List<Window> listWindows(Range stepRange) {
    List<Window> windows = new ArrayList<>();
    long chunkElementCount =
        (long) steps.chunkLength() * rows.chunkLength() * columns.chunkLength() * bins.length();
    int columnCount =
        (int) Math.max(1, MAX_WINDOW_ELEMENTS / chunkElementCount) * columns.chunkLength();
    int endStep = stepRange.start() + stepRange.length();
    for (int step = stepRange.start(); step < endStep; step += steps.chunkLength()) {
      for (int row = 0; row < rows.length(); row += rows.chunkLength()) {
        for (int column = 0; column < columns.length(); column += columnCount) {
          windows.add(
              new Window(
                  Range.clip(step, steps.chunkLength(), endStep),
                  Range.clip(row, rows.chunkLength(), rows.length()),
                  Range.clip(column, columnCount, columns.length()),
                  new Range(0, bins.length())));
        }
      }
    }
    return windows;
  }
}
