package io.kelvin.compute;

import io.kelvin.core.PositionSample;
import io.kelvin.format.PackedColumn;
import io.kelvin.format.PackedType;
import io.kelvin.format.Packing;
import io.kelvin.format.Shape;
import io.kelvin.format.TileData;
import io.kelvin.format.TileEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;

/** A random window of a lattice in space and time, with an exhaustive search for partners. */
record LatticeTile(Shape shape, List<Reading> readings) {
  static final List<String> VARIABLE_NAMES = List.of("sst", "wind");
  private static final List<ToDoubleFunction<Reading>> VARIABLES =
      List.of(Reading::sst, Reading::wind);

  /** Each value can be NaN. */
  record Reading(double lat, double lon, long timeMillis, double sst, double wind) {
    boolean isValid(List<ToDoubleFunction<Reading>> variables) {
      return variables.isEmpty()
          || variables.stream().anyMatch(variable -> !Double.isNaN(variable.applyAsDouble(this)));
    }

    boolean hasValuesOf(Reading other, List<ToDoubleFunction<Reading>> variables) {
      return variables.stream()
          .allMatch(
              variable ->
                  Double.compare(variable.applyAsDouble(this), variable.applyAsDouble(other)) == 0);
    }
  }

  /** The windows of one lattice share readings, unless one of them is shifted. */
  record Lattice(double west, double spacingDegrees, long rowMillis, int maxSide) {
    static Lattice createRandom(SplittableRandom random) {
      return new Lattice(
          choose(random, -100.0, -0.05, 179.95),
          choose(random, 0.001, 1 / 64.0, 0.1),
          choose(random, 0L, 0L, 1500L),
          choose(random, 20, 100, 330));
    }

    LatticeTile createWindow(SplittableRandom random) {
      boolean isWhole = random.nextInt(3) == 0;
      int rowCount = isWhole ? maxSide : 1 + random.nextInt(choose(random, 3, maxSide));
      int columnCount = isWhole ? maxSide : 1 + random.nextInt(choose(random, 3, maxSide, maxSide));
      int firstRow = random.nextInt(maxSide - rowCount + 3) - 1;
      int firstColumn = random.nextInt(maxSide - columnCount + 3) - 1;
      int firstStep = choose(random, 0, 0, 0, 1);
      int stepCount = choose(random, 1, 2, 3);
      double shiftDegrees = choose(random, 0.0, 0.0, 0.0, 0.0, 3e-5, 3e-4);
      long shiftMillis = choose(random, 0L, 0L, 0L, 0L, 0L, 1L, 30_000L);
      int missingParity = choose(random, -1, -1, 0, 1);
      double sstOffset = choose(random, 0.0, 0.0, 0.5);
      boolean hasPositiveLongitudes = random.nextBoolean();
      double keptShare = choose(random, 1.0, 1.0, 0.3);
      List<Reading> readings = new ArrayList<>();
      for (int step = firstStep; step < firstStep + stepCount; step++) {
        for (int row = firstRow; row < firstRow + rowCount; row++) {
          for (int column = firstColumn; column < firstColumn + columnCount; column++) {
            double lon = west + column * spacingDegrees + shiftDegrees;
            lon = hasPositiveLongitudes ? (lon + 360) % 360 : (lon + 540) % 360 - 180;
            boolean isMissing = Math.floorMod(row + column, 2) == missingParity;
            if (readings.isEmpty() || random.nextDouble() < keptShare) {
              readings.add(
                  new Reading(
                      10 + row * spacingDegrees - shiftDegrees,
                      lon,
                      1_700_000_000_000L + step * 3_600_000L + row * rowMillis + shiftMillis,
                      isMissing ? Double.NaN : Math.floorMod(row * 7 + column, 50) + sstOffset,
                      isMissing || column % 5 == 0 ? Double.NaN : Math.floorMod(row + step, 9)));
            }
          }
        }
      }
      return new LatticeTile(
          keptShare == 1
              ? new Shape(stepCount, rowCount, columnCount)
              : Shape.ofPoints(readings.size()),
          readings);
    }
  }

  /** Wider than the tolerance. */
  private record Cell(long row, long column, long timeMillis) {
    static Cell of(Reading reading, int rowOffset, int columnOffset) {
      return new Cell(
          Math.round(reading.lat() * 1000) + rowOffset,
          Math.floorMod(Math.round(reading.lon() * 1000) + columnOffset, 360_000),
          reading.timeMillis());
    }
  }

  @SafeVarargs
  private static <T> T choose(SplittableRandom random, T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  byte[] encodeTile() {
    long[] times = readings.stream().mapToLong(Reading::timeMillis).toArray();
    return TileEncoder.encode(
            new TileData(
                shape,
                createColumn("lat", Reading::lat),
                createColumn("lon", Reading::lon),
                PackedColumn.ofTime(times, shape.getDenseStrides()),
                List.of(createColumn("sst", Reading::sst), createColumn("wind", Reading::wind))))
        .bytes();
  }

  /** Returns the variables that decide about validity in a comparison of positions. */
  List<ToDoubleFunction<Reading>> listPartialVariables(LatticeTile other) {
    return VARIABLES.stream()
        .filter(
            variable -> {
              long valueCount =
                  streamValues(variable).count() + other.streamValues(variable).count();
              return valueCount > 0 && valueCount < readings.size() + other.readings.size();
            })
        .toList();
  }

  /** Returns the variables that a count of shared readings compares. */
  List<ToDoubleFunction<Reading>> listVaryingVariables(LatticeTile other) {
    List<ToDoubleFunction<Reading>> variables =
        VARIABLES.stream()
            .filter(
                variable ->
                    streamValues(variable).distinct().count() > 1
                        || other.streamValues(variable).distinct().count() > 1)
            .toList();
    return variables.isEmpty() ? VARIABLES : variables;
  }

  private DoubleStream streamValues(ToDoubleFunction<Reading> variable) {
    return readings.stream().mapToDouble(variable).filter(value -> !Double.isNaN(value));
  }

  /** Returns, for each reading, its partner in {@code other} or null. It has at most one. */
  List<Reading> findPartners(LatticeTile other) {
    Map<Cell, List<Reading>> readingsByCell = new HashMap<>();
    for (Reading reading : other.readings) {
      readingsByCell.computeIfAbsent(Cell.of(reading, 0, 0), _ -> new ArrayList<>()).add(reading);
    }
    Reading[] partners = new Reading[readings.size()];
    for (int index = 0; index < partners.length; index++) {
      Reading reading = readings.get(index);
      for (int neighbor = 0; neighbor < 9 && partners[index] == null; neighbor++) {
        Cell cell = Cell.of(reading, (neighbor + 1) % 3 - 1, (neighbor / 3 + 1) % 3 - 1);
        for (Reading candidate : readingsByCell.getOrDefault(cell, List.of())) {
          if (Math.abs(candidate.lat() - reading.lat()) <= TileOutline.TOLERANCE_DEGREES
              && PositionSample.computeDistance(candidate.lon(), reading.lon())
                  <= TileOutline.TOLERANCE_DEGREES) {
            partners[index] = candidate;
          }
        }
      }
    }
    return Arrays.asList(partners);
  }

  private PackedColumn createColumn(String name, ToDoubleFunction<Reading> getter) {
    double[] values = readings.stream().mapToDouble(getter).toArray();
    return new PackedColumn(
        name, "", PackedType.FLOAT64, values, shape.getDenseStrides(), Packing.IDENTITY);
  }
}
