package io.kelvin.export;

import static io.kelvin.export.Canvas.CHARACTER_WIDTH;
import static io.kelvin.export.Canvas.TEXT_HEIGHT;

import io.kelvin.core.CellMapping;
import io.kelvin.core.Grid;
import io.kelvin.core.Json;
import io.kelvin.core.ProjectedMapping;
import io.kelvin.core.crs.GridCrs;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Draws the first array of a result as maps, one per time step, above a shared colour bar. */
final class MapFigure {
  /** With more steps than this, evenly spaced ones are drawn. */
  private static final int MAX_PANEL_COUNT = 16;

  private static final int MAX_MAPS_WIDTH = 1440;
  private static final int MAX_MAPS_HEIGHT = 1080;
  private static final int MIN_MAPS_WIDTH = 800;
  private static final int MIN_PANEL_SIDE = 40;
  private static final int MIN_CAPTIONED_WIDTH = 28 * CHARACTER_WIDTH;
  private static final int SIDE_MARGIN = 112;
  private static final int GAP = 32;
  private static final int TITLE_HEIGHT = 76;
  private static final int FOOTER_HEIGHT = 150;
  private static final int TICK_LENGTH = 6;
  private static final int BAR_WIDTH = 720;
  private static final int BAR_HEIGHT = 22;
  private static final int BACKGROUND = 0xFFFFFF;
  private static final int FOREGROUND = 0x1E232B;
  private static final int SECONDARY = 0x68707C;

  private final ResultView result;
  private final Grid grid;
  private final CellMapping.Extent extent;

  /** Null if the grid is geographic. */
  private final @Nullable GridCrs crs;

  private final GridArray array;
  private final int panelCount;
  private final int columnCount;
  private final int panelWidth;
  private final int panelHeight;
  private final int columnPitch;
  private final int captionHeight;
  private final int mapsLeft;
  private final Canvas canvas;

  private MapFigure(ResultView result) {
    this.result = result;
    grid = result.grid();
    extent = grid.mapping().getExtent();
    crs = grid.mapping() instanceof ProjectedMapping mapping ? mapping.crs() : null;
    array = result.arrays().getFirst();
    panelCount = Math.min(array.getStepCount(), MAX_PANEL_COUNT);
    columnCount = (int) Math.ceil(Math.sqrt(panelCount));
    int rowCount = Math.ceilDiv(panelCount, columnCount);
    double pixelsPerUnit =
        Math.min(
            MAX_MAPS_WIDTH / (columnCount * extent.spanX()),
            MAX_MAPS_HEIGHT / (rowCount * extent.getSpanY()));
    panelWidth = Math.max(MIN_PANEL_SIDE, (int) Math.round(pixelsPerUnit * extent.spanX()));
    panelHeight = Math.max(MIN_PANEL_SIDE, (int) Math.round(pixelsPerUnit * extent.getSpanY()));
    captionHeight = grid.hasTimeStep() ? GAP + TICK_LENGTH : 0;
    columnPitch = Math.max(panelWidth, grid.hasTimeStep() ? MIN_CAPTIONED_WIDTH : 0) + GAP;
    int mapsWidth = columnCount * columnPitch - GAP;
    int width = Math.max(mapsWidth, MIN_MAPS_WIDTH) + 2 * SIDE_MARGIN;
    mapsLeft = (width - mapsWidth) / 2;
    int height = TITLE_HEIGHT + rowCount * (captionHeight + panelHeight) + FOOTER_HEIGHT;
    canvas = new Canvas(width, height, BACKGROUND);
  }

  static Canvas drawResult(ResultView result) throws IOException {
    MapFigure figure = new MapFigure(result);
    List<double[]> panels = new ArrayList<>();
    for (int panel = 0; panel < figure.panelCount; panel++) {
      panels.add(
          PanelSampler.sampleStep(
              figure.array,
              figure.grid,
              figure.getStep(panel),
              figure.panelWidth,
              figure.panelHeight));
    }
    ColorScale scale = ColorScale.fitValues(panels);
    figure.drawTitle();
    for (int panel = 0; panel < panels.size(); panel++) {
      figure.drawPanel(panel, panels.get(panel), scale);
    }
    figure.drawColorBar(scale);
    return figure.canvas;
  }

  private int getStep(int panel) {
    return (int) ((long) panel * (array.getStepCount() - 1) / Math.max(1, panelCount - 1));
  }

  private void drawTitle() {
    String title =
        Json.getString(array.getZarrArray().getAttributes(), "long_name", array.getName());
    String subtitle = Json.getString(result.reader().getAttributes(), "dataset", "");
    if (grid.hasTimeRange()) {
      subtitle +=
          ", "
              + ResultView.formatTime(grid.startMillis())
              + " to "
              + ResultView.formatTime(grid.endMillis());
    }
    subtitle += ", " + grid.width() + " x " + grid.height() + " cells";
    if (crs != null) {
      subtitle += ", " + (isInMeters(crs) ? "km" : crs.formatUnits()) + " in " + crs.identifier();
    }
    drawCenteredLine(title, 16, FOREGROUND);
    drawCenteredLine(subtitle, 42, SECONDARY);
  }

  private void drawCenteredLine(String text, int top, int color) {
    int maxLength = canvas.getWidth() / CHARACTER_WIDTH - 2;
    String line = text.length() <= maxLength ? text : text.substring(0, maxLength - 3) + "...";
    canvas.drawText(line, canvas.getWidth() / 2, top, 0.5, color);
  }

  private void drawPanel(int panel, double[] values, ColorScale scale) {
    int center = mapsLeft + panel % columnCount * columnPitch + (columnPitch - GAP) / 2;
    int left = center - panelWidth / 2;
    int top = TITLE_HEIGHT + panel / columnCount * (captionHeight + panelHeight) + captionHeight;
    canvas.fillRectangle(left - 1, top - 1, panelWidth + 2, panelHeight + 2, FOREGROUND);
    for (int i = 0; i < values.length; i++) {
      canvas.fillRectangle(
          left + i % panelWidth, top + i / panelWidth, 1, 1, scale.getColor(values[i]));
    }
    if (grid.hasTimeStep()) {
      int step = getStep(panel);
      String caption =
          result.formatStep(step) + " (" + (step + 1) + "/" + array.getStepCount() + ")";
      canvas.drawText(caption, center, top - TEXT_HEIGHT - 4, 0.5, FOREGROUND);
    }
    if (panel % columnCount == 0) {
      drawVerticalAxis(left, top);
    }
    if (panel / columnCount == (panelCount - 1) / columnCount) {
      drawHorizontalAxis(left, top + panelHeight);
    }
  }

  private void drawVerticalAxis(int left, int top) {
    int maxGapCount = panelHeight / (5 * TEXT_HEIGHT);
    for (BigDecimal tick :
        Ticks.chooseValues(extent.minY(), extent.maxY(), maxGapCount, crs == null)) {
      int y =
          top
              + (int)
                  ((extent.maxY() - tick.doubleValue()) / extent.getSpanY() * (panelHeight - 1));
      canvas.fillRectangle(left - TICK_LENGTH, y, TICK_LENGTH, 1, FOREGROUND);
      canvas.drawText(
          crs == null ? Ticks.formatLatitude(tick) : formatLength(tick, crs),
          left - 2 * TICK_LENGTH,
          y - 7,
          1,
          SECONDARY);
    }
  }

  private void drawHorizontalAxis(int left, int bottom) {
    int maxGapCount = panelWidth / (11 * CHARACTER_WIDTH);
    for (BigDecimal tick :
        Ticks.chooseValues(extent.minX(), extent.getMaxX(), maxGapCount, crs == null)) {
      double fraction = (tick.doubleValue() - extent.minX()) / extent.spanX();
      // Labels of adjacent panels stay within their own panel's width.
      double alignment = columnCount > 1 ? fraction : 0.5;
      drawBottomTick(
          crs == null ? Ticks.formatLongitude(tick) : formatLength(tick, crs),
          left + (int) (fraction * (panelWidth - 1)),
          bottom,
          alignment);
    }
  }

  private static boolean isInMeters(GridCrs crs) {
    return crs.system().metersPerUnit() == 1;
  }

  /** Formats metres as kilometres, which fit the margin. */
  private static String formatLength(BigDecimal length, GridCrs crs) {
    return Ticks.formatNumber(isInMeters(crs) ? length.movePointLeft(3) : length);
  }

  private void drawBottomTick(String label, int x, int bottom, double alignment) {
    canvas.fillRectangle(x, bottom, 1, TICK_LENGTH, FOREGROUND);
    canvas.drawText(label, x, bottom + 2 * TICK_LENGTH, alignment, SECONDARY);
  }

  private void drawColorBar(ColorScale scale) {
    int left = (canvas.getWidth() - BAR_WIDTH) / 2;
    int top = canvas.getHeight() - FOOTER_HEIGHT + 54;
    canvas.fillRectangle(left - 1, top - 1, BAR_WIDTH + 2, BAR_HEIGHT + 2, FOREGROUND);
    for (int x = 0; x < BAR_WIDTH; x++) {
      canvas.fillRectangle(
          left + x, top, 1, BAR_HEIGHT, ColorScale.interpolateColor(x / (BAR_WIDTH - 1.0)));
    }
    // A triangle at an end shows that values go beyond it.
    for (int x = 0; x < BAR_HEIGHT / 2; x++) {
      int height = BAR_HEIGHT - 2 * x;
      if (scale.isClippedBelow()) {
        canvas.fillRectangle(left - 4 - x, top + x, 1, height, ColorScale.interpolateColor(0));
      }
      if (scale.isClippedAbove()) {
        canvas.fillRectangle(
            left + BAR_WIDTH + 3 + x, top + x, 1, height, ColorScale.interpolateColor(1));
      }
    }
    for (BigDecimal value : Ticks.chooseValues(scale.min(), scale.max(), 7, false)) {
      int x = left + (int) (scale.getFraction(value.doubleValue()) * (BAR_WIDTH - 1));
      drawBottomTick(Ticks.formatNumber(value), x, top + BAR_HEIGHT, 0.5);
    }
    drawCenteredLine(describeQuantity(), top + BAR_HEIGHT + 42, FOREGROUND);
  }

  private String describeQuantity() {
    String units =
        array.hasBins()
            ? Json.getString(array.getBinCoordinate().getAttributes(), "units", "")
            : array.getUnits();
    return array.getName()
        + (array.hasBins() ? ", most frequent bin" : "")
        + (units.isEmpty() || units.equals("1") ? "" : " (" + units + ")");
  }
}
