package io.kelvin.scan;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.Bounds;
import io.kelvin.core.GreatCircles;
import io.kelvin.core.Json;
import io.kelvin.core.ZoneGeometry;
import io.kelvin.core.ZoneMapping;
import io.kelvin.core.ZoneParser;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The index against a test of every edge and point. */
final class ZoneIndexTest {
  private static final double RADIUS_METERS = 900_000;

  /** The later cases have more edges and covers than the finest raster may hold. */
  @ParameterizedTest
  @CsvSource({"1, 3, 20", "2, 40, 5", "3, 40, 60", "4, 400, 85", "5, 2, 85"})
  void listsTheZonesOfAnyPosition(long seed, int zoneCount, int sizeDegrees) {
    Random random = new Random(seed);
    List<Map<String, Object>> geometries = new ArrayList<>();
    for (int zone = 0; zone < zoneCount; zone++) {
      geometries.add(createGeometry(random, zone % 5 == 0, sizeDegrees));
    }
    List<Map<String, Object>> features =
        geometries.stream()
            .map(geometry -> Json.createObject("type", "Feature", "geometry", geometry))
            .toList();
    ZoneMapping zones =
        ZoneParser.parseZones(
            Map.of(
                "features",
                Map.of("type", "FeatureCollection", "features", features),
                "radius_m",
                RADIUS_METERS));
    ZoneGeometry geometry = Objects.requireNonNull(zones.geometry());
    ZoneIndex index = ZoneIndexBuilder.buildIndex(zones, geometry, () -> {});
    long intCount =
        (long) index.states.length
            + index.cellStarts.length
            + index.entries.length
            + index.coverLists.length;
    assertTrue(intCount * Integer.BYTES <= zones.estimateIndexBytes());

    ZoneList list = new ZoneList(zoneCount);
    int hitCount = 0;
    for (int trial = 0; trial < 20_000; trial++) {
      // Half of the positions have whole degrees, as the vertices have.
      double fraction = trial % 2 == 0 ? 0 : random.nextDouble();
      double latitude = Math.min(90, random.nextInt(-90, 91) + fraction);
      double longitude = Math.min(360, random.nextInt(-180, 361) + fraction * random.nextDouble());
      list.clear();
      index.listZones(latitude, longitude, list);
      list.endReading();
      List<Integer> expected = listZones(geometry, latitude, longitude);
      assertEquals(expected, Arrays.stream(list.zones, 0, list.length).sorted().boxed().toList());
      Bounds bounds = Bounds.normalize(longitude - 0.3, latitude, longitude, latitude + 0.2, 0, 0);
      int zone = index.classifyBounds(bounds);
      if (zone != ZoneIndex.MIXED) {
        assertEquals(expected, zone == ZoneIndex.NO_ZONE ? List.of() : List.of(zone));
      }
      assertTrue(expected.isEmpty() || zones.intersects(bounds));
      hitCount += expected.size();
    }
    assertTrue(hitCount > 50, "hitCount is " + hitCount);
  }

  /** Returns a point, or two polygons whose edges cross. */
  private static Map<String, Object> createGeometry(Random random, boolean isPoint, int size) {
    int longitude = random.nextInt(-270, 270);
    int latitude = random.nextInt(-90, 91);
    if (isPoint) {
      return Map.of("type", "Point", "coordinates", List.of(longitude, latitude));
    }
    Supplier<List<Integer>> createVertex =
        () ->
            List.of(
                longitude + random.nextInt(-size, size),
                Math.clamp(latitude + random.nextLong(-size, size), -90, 90));
    return Map.of(
        "type",
        "MultiPolygon",
        "coordinates",
        Stream.generate(() -> List.of(Stream.generate(createVertex).limit(7).toList()))
            .limit(2)
            .toList());
  }

  private static List<Integer> listZones(ZoneGeometry geometry, double latitude, double longitude) {
    double x = longitude >= 180 ? longitude - 360 : longitude;
    return IntStream.range(0, geometry.getShapeCount())
        .filter(
            shape ->
                IntStream.of(-360, 0, 360)
                    .anyMatch(shift -> containsPosition(geometry, shape, latitude, x + shift)))
        .map(geometry::getZone)
        .distinct()
        .boxed()
        .toList();
  }

  private static boolean containsPosition(ZoneGeometry geometry, int shape, double y, double x) {
    int start = geometry.getStartVertex(shape);
    if (geometry.isPoint(shape)) {
      return GreatCircles.computeMeters(
              y, x, geometry.getLatitude(start), geometry.getLongitude(start))
          <= RADIUS_METERS;
    }
    double latitude = Math.min(y, Math.nextDown(90.0));
    boolean isInside = false;
    for (int vertex = start; vertex < geometry.getEndVertex(shape) - 2; vertex++) {
      Edge edge = Edge.create(shape, geometry.getData(), 2 * vertex);
      isInside ^= edge.spansLatitude(latitude) && x < edge.getCrossingLongitude(latitude);
    }
    return isInside;
  }
}
