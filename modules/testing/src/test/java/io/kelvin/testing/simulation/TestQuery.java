package io.kelvin.testing.simulation;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A random query, and its expected result, which shares no code with the engine.
 *
 * @param endDay the day after the time range
 * @param stepDays the length of a time step, or 0 for none
 * @param minSst the lower bound of a filter, or NaN for none
 * @param isProjected whether the box is on a sinusoidal map around the antimeridian
 */
record TestQuery(
    int west,
    int south,
    int span,
    int width,
    int height,
    int firstDay,
    int endDay,
    int stepDays,
    double minSst,
    List<TestAggregate> aggregates,
    String strategy,
    boolean isProjected) {

  private static final double METERS_PER_DEGREE = 112_000;

  // A position this far below a cell's edge counts as on it; see docs/queries.md.
  private static final double EDGE_TOLERANCE_DEGREES = 0x1p-38;
  private static final double EDGE_TOLERANCE_METERS = 0x1p-14;

  static final String DATASET = "swath";

  /** One element of one result array. */
  record Element(String arrayName, int step, int row, int column, int bin) {}

  private record Cell(int step, int row, int column) {}

  static TestQuery draw(RandomGenerator random, double largeShare, boolean sharesScans) {
    List<TestAggregate> aggregates = new ArrayList<>(TestAggregate.ALL);
    Collections.shuffle(aggregates, random);
    boolean isWholeRegion = sharesScans || random.nextInt(3) > 0;
    boolean isLarge = random.nextDouble() < largeShare;
    int maxSide = isLarge ? 500 : Configuration.choose(random, List.of(4, 24, 100));
    int minSide = isLarge ? 200 : 1;
    return new TestQuery(
        isWholeRegion ? 150 : random.nextInt(150, 185),
        isWholeRegion ? -30 : random.nextInt(-30, 5),
        isWholeRegion ? 60 : random.nextInt(5, 40),
        random.nextInt(minSide, maxSide),
        random.nextInt(minSide, maxSide),
        0,
        random.nextInt(3) == 0 ? random.nextInt(4, TestTile.DAY_COUNT) : TestTile.DAY_COUNT,
        random.nextInt(4) == 0 ? random.nextInt(2, 4) : 0,
        random.nextInt(4) == 0 ? random.nextInt(42) : Double.NaN,
        List.copyOf(aggregates.subList(0, random.nextInt(1, 4))),
        isLarge && random.nextInt(4) > 0
            ? "auto"
            : Configuration.choose(
                random,
                List.of("auto", "replicated", "partitioned", "hybrid")
                    .subList(0, sharesScans ? 2 : 4)),
        /* isProjected= */ false);
  }

  TestQuery toProjected() {
    return new TestQuery(
        west,
        south,
        span,
        width,
        height,
        firstDay,
        endDay,
        stepDays,
        minSst,
        aggregates,
        strategy,
        /* isProjected= */ true);
  }

  /** Returns a query that can start from this one's kept state, and keep its own. */
  TestQuery createVariant(int newFirstDay, int newEndDay) {
    return new TestQuery(
        west,
        south,
        span,
        width,
        height,
        newFirstDay,
        newEndDay,
        stepDays,
        minSst,
        aggregates,
        "auto",
        isProjected);
  }

  String toJson() {
    String aggregatesJson =
        aggregates.stream()
            .map(aggregate -> "\"%s\": {%s}".formatted(aggregate.name(), aggregate.json()))
            .collect(Collectors.joining(", "));
    return """
        {"dataset": "%s", %s"time": ["%s", "%s"], \
        "grid": {%s"width": %d, "height": %d%s}, %s"aggregates": {%s}, "strategy": "%s"}"""
        .formatted(
            DATASET,
            isProjected
                ? ""
                : "\"bbox\": %s, ".formatted(List.of(west, south, west + span, south + span)),
            TestTile.FIRST_DAY.plusSeconds(86_400L * firstDay),
            TestTile.FIRST_DAY.plusSeconds(86_400L * endDay),
            isProjected ? formatProjection() : "",
            width,
            height,
            stepDays == 0 ? "" : ", \"time_step\": \"P" + stepDays + "D\"",
            Double.isNaN(minSst) ? "" : "\"where\": \"sst >= " + minSst + "\", ",
            aggregatesJson,
            strategy);
  }

  /**
   * Returns the expected elements, other than those of empty cells.
   *
   * @param fillValues by array name, the value of an empty cell
   */
  Map<Element, Double> computeResult(Collection<TestTile> tiles, Map<String, Double> fillValues) {
    Map<Element, Double> elements = new HashMap<>();
    groupByCell(tiles)
        .forEach(
            (cell, readings) -> {
              for (TestAggregate aggregate : aggregates) {
                String name = aggregate.arrayName();
                double[] values = aggregate.reducer().apply(readings);
                for (int bin = 0; bin < values.length; bin++) {
                  if (!Double.isNaN(values[bin]) && values[bin] != fillValues.get(name)) {
                    elements.put(
                        new Element(name, cell.step(), cell.row(), cell.column(), bin),
                        values[bin]);
                  }
                }
              }
            });
    return elements;
  }

  private String formatProjection() {
    return "\"crs\": \"+proj=sinu +lon_0=180 +R=%s\", \"extent\": %s, "
        .formatted(
            Math.toDegrees(METERS_PER_DEGREE),
            Stream.of(west - 180, south, west - 180 + span, south + span)
                .map(degrees -> degrees * METERS_PER_DEGREE)
                .toList());
  }

  /** Returns null outside the grid. */
  private Cell findCell(int step, double lat, double lon) {
    double x = lon - west;
    x += x < 0 ? 360 : 0;
    return x >= 0 && x < span && lat >= south && lat < south + span
        ? new Cell(
            step,
            Math.min(
                (int) ((lat - south + EDGE_TOLERANCE_DEGREES) * ((double) height / span)),
                height - 1),
            Math.min((int) ((x + EDGE_TOLERANCE_DEGREES) * ((double) width / span)), width - 1))
        : null;
  }

  private Cell findProjectedCell(int step, double lat, double lon) {
    double x = (lon < 0 ? lon + 180 : lon - 180) * StrictMath.cos(Math.toRadians(lat));
    double column = toFractionalCell(x, west - 180, width);
    double row = toFractionalCell(lat, south, height);
    return column >= 0 && column < width && row >= 0 && row < height
        ? new Cell(step, (int) row, (int) column)
        : null;
  }

  private double toFractionalCell(double degrees, int start, int cellCount) {
    double meters = degrees * METERS_PER_DEGREE + EDGE_TOLERANCE_METERS;
    return (meters - start * METERS_PER_DEGREE) / (span * METERS_PER_DEGREE / cellCount);
  }

  private Map<Cell, List<TestAggregate.Reading>> groupByCell(Collection<TestTile> tiles) {
    Map<Cell, List<TestAggregate.Reading>> cells = new HashMap<>();
    for (TestTile tile : tiles) {
      for (int index = 0; index < tile.lat().length; index++) {
        int day = tile.days()[index];
        boolean passesFilter =
            day >= firstDay
                && day < endDay
                && (Double.isNaN(minSst) || tile.sst()[index] >= minSst);
        int step = stepDays == 0 ? 0 : (day - firstDay) / stepDays;
        Cell cell =
            isProjected
                ? findProjectedCell(step, tile.lat()[index], tile.lon()[index])
                : findCell(step, tile.lat()[index], tile.lon()[index]);
        if (passesFilter && cell != null) {
          cells
              .computeIfAbsent(cell, _ -> new ArrayList<>())
              .add(
                  new TestAggregate.Reading(
                      tile.sst()[index],
                      tile.flux()[index],
                      tile.wide()[index],
                      tile.getTimeMillis(index)));
        }
      }
    }
    return cells;
  }
}
