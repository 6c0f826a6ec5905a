package io.kelvin.export;

import io.kelvin.core.Grid;
import io.kelvin.core.Grouping;
import io.kelvin.core.ZoneMapping;
import io.kelvin.export.Window.Range;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Writes a result as RFC 4180 text in UTF-8, with one row per cell in row-major order. */
final class CsvWriter {
  private static final int BUFFER_LENGTH = 1 << 20;

  /** A spreadsheet would evaluate this text as a formula, unless it is a number. */
  private static final Pattern FORMULA = Pattern.compile("(?s)(?![-+]?[0-9.]+$)[-+=@\\t\\r].*");

  private final ResultView result;
  private final Grid grid;
  private final FileOutput output;
  private final StringBuilder text = new StringBuilder();

  // The fields of each row's and each column's label, with their separators.
  private final IntFunction<String> rowLabels;
  private final IntFunction<String> columnLabels;

  private CsvWriter(ResultView result, FileOutput output) {
    this.result = result;
    this.output = output;
    grid = result.grid();
    if (grid.mapping() instanceof ZoneMapping zones) {
      rowLabels = _ -> "";
      columnLabels = zone -> formatId(zones.ids().get(zone));
    } else {
      List<String> names = grid.mapping().getDimensionNames();
      double[] rowCenters = result.reader().getArray(names.getFirst()).readAll();
      double[] columnCenters = result.reader().getArray(names.getLast()).readAll();
      rowLabels = row -> rowCenters[row] + ",";
      columnLabels = column -> Double.toString(columnCenters[column]);
    }
  }

  static void writeResult(ResultView result, FileOutput output) throws IOException {
    CsvWriter writer = new CsvWriter(result, output);
    writer.appendHeader();
    writer.writeWindows();
    writer.flushText();
  }

  private void appendHeader() {
    List<String> names = new ArrayList<>(grid.hasTimeStep() ? List.of("time") : List.of());
    grid.grouping().getAxes().forEach(axis -> names.add(axis.getName()));
    names.addAll(grid.mapping().getDimensionNames());
    for (GridArray array : result.arrays()) {
      if (array.hasBins()) {
        for (double center : array.getBinCoordinate().readAll()) {
          names.add(array.getName() + "[" + center + "]");
        }
      } else {
        names.add(array.getName());
      }
    }
    text.append(names.stream().map(CsvWriter::escapeFormula).collect(Collectors.joining(",")));
    text.append("\r\n");
  }

  /**
   * A window has whole rows if one fits, and whole layers if one fits, so that they are in order.
   */
  private void writeWindows() throws IOException {
    int maxCellCount =
        Math.max(
            1,
            GridArray.MAX_WINDOW_ELEMENTS
                / result.arrays().stream().mapToInt(GridArray::getBinCount).sum());
    int rowCount = Math.max(1, maxCellCount / grid.width());
    int layerCount = Math.max(1, maxCellCount / grid.width() / grid.height());
    for (int layer = 0; layer < grid.getLayerCount(); layer += layerCount) {
      for (int row = 0; row < grid.height(); row += rowCount) {
        for (int column = 0; column < grid.width(); column += maxCellCount) {
          writeWindow(
              Range.clip(layer, layerCount, grid.getLayerCount()),
              Range.clip(row, rowCount, grid.height()),
              Range.clip(column, maxCellCount, grid.width()));
        }
      }
    }
  }

  private void writeWindow(Range layers, Range rows, Range columns) throws IOException {
    List<GridArray> arrays = result.arrays();
    List<double[]> elements =
        arrays.stream()
            .map(
                array ->
                    array.readWindow(
                        new Window(layers, rows, columns, new Range(0, array.getBinCount()))))
            .toList();
    int cell = 0;
    for (int layer = 0; layer < layers.length(); layer++) {
      String layerLabel = formatLayer(layers.start() + layer);
      for (int row = 0; row < rows.length(); row++) {
        String prefix = layerLabel + rowLabels.apply(rows.start() + row);
        for (int column = 0; column < columns.length(); column++, cell++) {
          text.append(prefix).append(columnLabels.apply(columns.start() + column));
          for (int index = 0; index < arrays.size(); index++) {
            appendValues(arrays.get(index), elements.get(index), cell);
          }
          if (text.append("\r\n").length() >= BUFFER_LENGTH) {
            flushText();
          }
        }
      }
    }
  }

  private String formatLayer(int layer) {
    Grouping grouping = grid.grouping();
    StringBuilder fields = new StringBuilder();
    if (grid.hasTimeStep()) {
      int step = layer / grouping.getGroupCount();
      fields.append(Instant.ofEpochMilli(grid.getStepStartMillis(step))).append(',');
    }
    int[] indices = grouping.getIndices(layer % grouping.getGroupCount());
    for (int axis = 0; axis < indices.length; axis++) {
      fields.append(grouping.getAxes().get(axis).formatLabel(indices[axis])).append(',');
    }
    return fields.toString();
  }

  /** Writes the shortest decimals that give each value as float64, and nothing for NaN. */
  private void appendValues(GridArray array, double[] elements, int cell) {
    for (int bin = 0; bin < array.getBinCount(); bin++) {
      double value = elements[cell * array.getBinCount() + bin];
      text.append(',');
      if (!array.getDataType().isFloatingPoint()) {
        text.append((long) value);
      } else if (!Double.isNaN(value)) {
        text.append(value);
      }
    }
  }

  private static String formatId(Object id) {
    return id instanceof String label
        ? '"' + escapeFormula(label).replace("\"", "\"\"") + '"'
        : id.toString();
  }

  private static String escapeFormula(String field) {
    return FORMULA.matcher(field).matches() ? "'" + field : field;
  }

  private void flushText() throws IOException {
    output.appendBytes(ByteBuffer.wrap(text.toString().getBytes(StandardCharsets.UTF_8)));
    text.setLength(0);
  }
}
