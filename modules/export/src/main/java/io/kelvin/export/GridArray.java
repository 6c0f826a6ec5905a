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
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;

/** A result array seen as layers x rows x columns x bins; an absent dimension has length 1. */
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

  /** The time and the group axes, which {@link #layers} flattens. */
  private final List<Dimension> layerDimensions;

  private final Dimension layers;
  private final boolean hasRows;
  private final Dimension rows;
  private final Dimension columns;
  private final Dimension bins;

  GridArray(ZarrReader reader, String name, Grid grid) {
    this.reader = reader;
    array = reader.getArray(name);
    List<Dimension> dimensions = new ArrayList<>(array.getDimensions());
    hasRows = grid.mapping().getDimensionNames().size() > 1;
    int layerRank = (grid.hasTimeStep() ? 1 : 0) + grid.grouping().getAxes().size();
    if (!hasRows) {
      dimensions.add(Math.min(layerRank, dimensions.size()), ABSENT);
    }
    int rank = dimensions.size();
    dimensions.addAll(Collections.nCopies(layerRank + 3, ABSENT));
    layerDimensions = List.copyOf(dimensions.subList(0, layerRank));
    layers =
        new Dimension(
            "layer",
            layerDimensions.stream().mapToInt(Dimension::length).reduce(1, Math::multiplyExact),
            layerDimensions.stream()
                .mapToInt(Dimension::chunkLength)
                .reduce(1, Math::multiplyExact));
    rows = dimensions.get(layerRank);
    columns = dimensions.get(layerRank + 1);
    bins = dimensions.get(layerRank + 2);
    if (layers.length() != grid.getLayerCount()
        || rows.length() != grid.height()
        || columns.length() != grid.width()
        || rank != layerRank + 2 + (hasBins() ? 1 : 0)) {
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

  int getLayerCount() {
    return layers.length();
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
    int endLayer = window.layers().start() + window.layers().length();
    int layerLength = window.getElementIndex(1, 0, 0, 0);
    double[] first = readBox(window, window.layers().start(), endLayer);
    if (first.length == window.layers().length() * layerLength) {
      return first;
    }
    double[] elements = Arrays.copyOf(first, window.layers().length() * layerLength);
    for (int offset = first.length; offset < elements.length; ) {
      double[] box = readBox(window, window.layers().start() + offset / layerLength, endLayer);
      System.arraycopy(box, 0, elements, offset, box.length);
      offset += box.length;
    }
    return elements;
  }

  /** Reads the most layers, from {@code startLayer} on, that form a box of the Zarr array. */
  private double[] readBox(Window window, int startLayer, int endLayer) {
    List<Range> ranges = new ArrayList<>(List.of(window.columns()));
    if (hasRows) {
      ranges.addFirst(window.rows());
    }
    int stride = 1;
    boolean hasWholeAxes = true;
    for (Dimension dimension : layerDimensions.reversed()) {
      int maxLength = hasWholeAxes ? (endLayer - startLayer) / stride : 1;
      Range range =
          Range.clip(startLayer / stride % dimension.length(), maxLength, dimension.length());
      ranges.addFirst(range);
      hasWholeAxes &= range.length() == dimension.length();
      stride *= dimension.length();
    }
    if (hasBins()) {
      ranges.add(window.bins());
    }
    return array.readRegion(
        ranges.stream().mapToInt(Range::start).toArray(),
        ranges.stream().mapToInt(Range::length).toArray());
  }

  /** Divides a range of layers into windows that have all bins and decode each chunk once. */
  List<Window> listWindows(Range layerRange) {
    List<Window> windows = new ArrayList<>();
    long chunkElementCount =
        (long) layers.chunkLength() * rows.chunkLength() * columns.chunkLength() * bins.length();
    int columnCount =
        (int) Math.max(1, MAX_WINDOW_ELEMENTS / chunkElementCount) * columns.chunkLength();
    int endLayer = layerRange.start() + layerRange.length();
    for (int layer = layerRange.start(); layer < endLayer; layer += layers.chunkLength()) {
      for (int row = 0; row < rows.length(); row += rows.chunkLength()) {
        for (int column = 0; column < columns.length(); column += columnCount) {
          windows.add(
              new Window(
                  Range.clip(layer, layers.chunkLength(), endLayer),
                  Range.clip(row, rows.chunkLength(), rows.length()),
                  Range.clip(column, columnCount, columns.length()),
                  new Range(0, bins.length())));
        }
      }
    }
    return windows;
  }
}
