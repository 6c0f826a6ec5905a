package io.kelvin.scan;

import io.kelvin.core.Expression;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.core.Query;
import io.kelvin.core.QueryParser;
import io.kelvin.format.PackedColumn;
import io.kelvin.format.Shape;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.DoubleSupplier;
import java.util.stream.DoubleStream;

/** Draws queries and tiles around one location, with many values on boundaries. */
final class RandomInputs {
  private static final long DAY_MILLIS = 86_400_000;
  private static final double[] SPECIAL_VALUES = {
    0,
    -0.0,
    1,
    -1,
    2,
    3,
    4,
    0.5,
    -0.5,
    63,
    64,
    0x1p50,
    -0x1p50,
    0x1p50 - 1,
    0x1p53,
    0x1p63,
    -0x1p63,
    1e308,
    -1e308,
    Double.MIN_VALUE,
    0x1p-1023,
    0x1p1023,
    0.1
  };
  private static final String[] NAMES = {
    "a", "b", "c", "a", "b", "c", "absent", "lat", "lon", "time"
  };
  private static final String[] INFIX_OPERATORS =
      "+ - * / + - * / // % ** & & | ^ << >> < <= > >= == != and or and or".split(" ", -1);
  private static final String[] PREFIXES =
      "- ~ not abs sqrt floor ceil round isnan isnan exp log sin".split(" ", -1);

  private final Random random;
  private final int centerLongitude;
  private final int centerLatitude;

  RandomInputs(long seed) {
    random = new Random(seed);
    centerLongitude =
        random.nextBoolean() ? random.nextInt(-1, 3) * 180 : random.nextInt(-180, 360);
    centerLatitude =
        random.nextInt(4) == 0 ? random.nextInt(2) * 170 - 85 : random.nextInt(-80, 80);
  }

  int drawInteger(int bound) {
    return random.nextInt(bound);
  }

  /** Draws a query on an azimuthal map around the tiles, with or without a bbox. */
  Query drawProjectedQuery() {
    Map<String, Object> query = Json.parseObject(drawQuery(1, random.nextInt(4) == 0).json());
    double radius = Math.scalb(1e5, random.nextInt(8));
    Map<String, Object> grid = Json.getObject(query, "grid");
    grid.put(
        "crs",
        "+proj=laea +lat_0=%d +lon_0=%d"
            .formatted(
                Math.abs(centerLatitude) == 85 ? centerLatitude / 85 * 90 : centerLatitude,
                centerLongitude));
    grid.put("extent", List.of(-radius, -radius, radius, radius));
    if (random.nextBoolean()) {
      query.remove("bbox");
    }
    return QueryParser.parse(Json.write(query));
  }

  Query drawQuery(int expressionDepth, boolean hasMask) {
    Map<String, Object> grid =
        Json.createObject(
            "width",
            1 << random.nextInt(10),
            "height",
            1 + random.nextInt(1 << random.nextInt(10)));
    boolean hasTime = random.nextBoolean();
    if (hasTime && random.nextBoolean()) {
      grid.put("time_step", random.nextBoolean() ? "P1D" : "PT7H");
    }
    Map<String, Object> aggregates = new TreeMap<>();
    for (int index = random.nextInt(3); index >= 0; index--) {
      String value = drawExpression(expressionDepth);
      aggregates.put(
          "result" + index,
          switch (random.nextInt(8)) {
            case 0 -> Map.of("op", "count");
            case 1 -> Map.of("op", "best", "score", value, "values", List.of(drawExpression(1)));
            case 2 -> Map.of("op", "count", "where", value);
            case 3 ->
                Map.of(
                    "op",
                    "mean",
                    "value",
                    value,
                    "weight",
                    drawExpression(1),
                    "where",
                    drawExpression(1));
            default -> Map.of("op", "sum", "value", value);
          });
    }
    return QueryParser.parse(
        Json.write(
            Json.createObject(
                "dataset",
                "test",
                "bbox",
                drawBox(),
                "time",
                hasTime ? List.of("1970-01-02", "1970-01-06") : null,
                "grid",
                grid,
                "where",
                random.nextBoolean() ? drawExpression(expressionDepth) : null,
                "mask",
                hasMask ? drawMask() : null,
                "aggregates",
                aggregates)));
  }

  TestTile drawTile(int maxSide) {
    Shape shape =
        random.nextBoolean()
            ? Shape.ofRows(1 + random.nextInt(maxSide), 1 + random.nextInt(maxSide))
            : Shape.ofPoints(1 + random.nextInt(maxSide * maxSide / 2));
    int count = shape.getReadingCount();
    double extent = Math.scalb(1.0, random.nextInt(-4, 8));
    double south = centerLatitude + random.nextInt(-8, 8) - extent / 2;
    double west = centerLongitude + random.nextInt(-8, 8) - extent / 2;
    int minLongitude = random.nextBoolean() ? -180 : 0;
    long firstTime = random.nextInt(1, 6) * DAY_MILLIS - random.nextInt(2);
    long duration = 1L << random.nextInt(31);
    boolean isFloat32 = random.nextBoolean();
    int perturbationInterval = random.nextBoolean() ? 12 : 1000;
    boolean hasInvalidReadings = random.nextInt(4) == 0;
    double[] latitudes = new double[count];
    double[] longitudes = new double[count];
    long[] times = new long[count];
    for (int reading = 0; reading < count; reading++) {
      double rowFraction = Math.floorDiv(reading, shape.columnCount()) / (double) shape.rowCount();
      double latitude =
          south + extent * (shape.rowCount() == 1 ? random.nextDouble() : rowFraction);
      double longitude = west + extent * (reading % shape.columnCount()) / shape.columnCount();
      longitude -= 360 * Math.floor((longitude - minLongitude) / 360);
      latitude = Math.clamp(perturbCoordinate(latitude, extent, perturbationInterval), -90, 90);
      longitude = Math.clamp(perturbCoordinate(longitude, extent, perturbationInterval), -180, 360);
      latitudes[reading] = isFloat32 ? (float) latitude : latitude;
      longitudes[reading] = isFloat32 ? (float) longitude : longitude;
      times[reading] = firstTime + random.nextLong(duration);
      switch (hasInvalidReadings ? random.nextInt(50) : -1) {
        case 0 -> latitudes[reading] = Double.NaN;
        case 1 -> longitudes[reading] = -999;
        case 2 -> times[reading] = PackedColumn.MISSING_TIME;
        default -> {}
      }
    }
    Map<String, double[]> variables = new TreeMap<>();
    for (String name : List.of("a", "b", "c")) {
      variables.put(name, drawColumn(count));
    }
    return new TestTile(shape, latitudes, longitudes, times, variables);
  }

  /** Moves some coordinates onto a multiple of a power of two, or next to it. */
  private double perturbCoordinate(double degrees, double extent, int interval) {
    double rounded = Math.rint(degrees / extent * 16) * extent / 16;
    return switch (random.nextInt(interval)) {
      case 0 -> rounded;
      case 1 -> Math.nextDown(rounded);
      case 2 -> Math.nextUp(rounded);
      default -> degrees;
    };
  }

  private double[] drawColumn(int count) {
    double constant = drawSpecialValue();
    int min = random.nextInt(-4, 5);
    int bound = min + (1 << random.nextInt(8));
    DoubleSupplier source =
        switch (random.nextInt(11)) {
          case 8, 9 -> () -> (float) (random.nextInt(min, bound) / 10.0);
          case 10 -> () -> random.nextInt(min, bound) / 10.0;
          case 0 -> () -> constant;
          case 1 -> this::drawSpecialValue;
          case 2, 3 -> () -> random.nextDouble(min, bound);
          default -> () -> random.nextInt(min, bound);
        };
    double missingFraction = random.nextBoolean() ? 0 : random.nextInt(11) / 10.0;
    return DoubleStream.generate(source)
        .limit(count)
        .map(value -> random.nextDouble() < missingFraction ? Double.NaN : value)
        .toArray();
  }

  private double drawSpecialValue() {
    return SPECIAL_VALUES[random.nextInt(random.nextBoolean() ? 7 : SPECIAL_VALUES.length)];
  }

  /** {@code ~} of arithmetic on conditions is invalid unless a unary plus makes it a number. */
  private static String applyPrefix(String prefix, String operand) {
    String text = "(" + prefix + "(" + operand + "))";
    try {
      Expression.parse(text);
      return text;
    } catch (KelvinException invalid) {
      return "(" + prefix + "+(" + operand + "))";
    }
  }

  private String drawExpression(int maxDepth) {
    if (maxDepth == 0 || random.nextInt(6) == 0) {
      return random.nextInt(3) == 0 ? "(" + drawSpecialValue() + ")" : chooseElement(NAMES);
    }
    String first = drawExpression(maxDepth - 1);
    String second = random.nextInt(8) == 0 ? first : drawExpression(maxDepth - 1);
    return switch (random.nextInt(16)) {
      case 0, 1, 2 -> applyPrefix(chooseElement(PREFIXES), first);
      case 3 -> chooseElement("min", "max", "atan2") + "(" + first + ", " + second + ")";
      case 4 -> "(" + first + " if " + drawExpression(maxDepth - 1) + " else " + second + ")";
      case 5, 6 -> drawThresholdComparison();
      default -> "(" + first + " " + chooseElement(INFIX_OPERATORS) + " " + second + ")";
    };
  }

  private String drawThresholdComparison() {
    String name = chooseElement(NAMES);
    String symbol = chooseElement("<", "<=", ">", ">=", "==", "!=");
    double threshold = random.nextInt(-4, 8) / 10.0;
    return "("
        + (random.nextBoolean() ? name + symbol + threshold : threshold + symbol + name)
        + ")";
  }

  private List<Integer> drawBox() {
    if (random.nextInt(4) == 0) {
      int west = -180 * random.nextInt(2);
      return List.of(west, -90, west + 360, 90);
    }
    int radius = 1 << random.nextInt(7);
    int origin = 180 * random.nextInt(2);
    return List.of(
        Math.floorMod(centerLongitude - radius + origin, 360) - origin,
        Math.max(-90, centerLatitude - radius),
        Math.floorMod(centerLongitude + radius + origin, 360) - origin,
        Math.min(90, centerLatitude + radius));
  }

  private Map<String, Object> drawMask() {
    List<Object> polygons = new ArrayList<>();
    for (int polygon = random.nextInt(3); polygon >= 0; polygon--) {
      int longitude = Math.floorMod(centerLongitude + random.nextInt(-8, 8) + 180, 360) - 180;
      int radius = 1 << random.nextInt(1, 7);
      List<Object> rings = new ArrayList<>(List.of(drawRing(longitude, radius)));
      if (random.nextBoolean()) {
        rings.add(drawRing(longitude, radius / 2));
      }
      polygons.add(rings);
    }
    return Map.of("type", "MultiPolygon", "coordinates", polygons);
  }

  private Object drawRing(int longitude, int radius) {
    int vertexCount = 3 + random.nextInt(1 << random.nextInt(7));
    double precision = random.nextBoolean() ? 1 : 1000;
    List<List<Double>> ring = new ArrayList<>();
    for (int vertex = 0; vertex < vertexCount; vertex++) {
      double angle = 2 * Math.PI * vertex / vertexCount;
      double distance = precision * radius * random.nextDouble(0.5, 1);
      double latitude = centerLatitude + Math.rint(distance * Math.sin(angle)) / precision;
      ring.add(
          List.of(
              longitude + Math.rint(distance * Math.cos(angle)) / precision,
              Math.clamp(latitude, -90, 90)));
    }
    return ring;
  }

  private String chooseElement(String... elements) {
    return elements[random.nextInt(elements.length)];
  }
}
