package io.kelvin.scan;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.core.Mask;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MaskIndexTest {
  @ParameterizedTest
  @ValueSource(doubles = {0, 0.3, 40})
  void matchesTheRayTestOnStrips(double shearDegrees) {
    List<Mask.Polygon> strips = new ArrayList<>();
    for (int strip = 0; strip < 1440; strip++) {
      double x = strip * 0.125 - 90;
      double top = x + shearDegrees;
      strips.add(createPolygon(x, -80, x + 0.0625, -80, top + 0.0625, 80, top, 80));
    }
    assertMatchesRayTest(new Mask(strips), 1);
  }

  /** With edges in bands of latitude alone, this index takes billions of edge tests. */
  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void buildsAndTestsOverlappingNorthSouthStripsQuickly() {
    List<Mask.Polygon> strips = new ArrayList<>();
    for (int strip = 0; strip < 9600; strip++) {
      int track = strip / 40;
      double x = track * 0.5 - 60 + (strip % 40) * 0.001;
      strips.add(createPolygon(x, -60, x + 0.02, -60, x + 0.02, 60, x, 60));
    }
    for (int seed = 0; seed < 10; seed++) {
      assertMatchesRayTest(new Mask(strips), seed);
    }
  }

  /** Each edge is within the margin of every point of the box. */
  @Test
  void indexOfManyEdgesInATinyBoxStaysSmall() {
    double[] vertices = new double[2 * 20_000];
    Arrays.setAll(vertices, index -> 3 + Math.sin(index / 2 + index % 2) * 1e-13);
    assertMatchesRayTest(new Mask(List.of(createPolygon(vertices))), 1);
  }

  /** The polygons overlap and cross themselves; on a coarse lattice they also share edges. */
  @Test
  void matchesTheRayTestOnRandomPolygons() {
    for (int seed = 0; seed < 1000; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int latticeSize = 1 << random.nextInt(1, 12);
      double spacing = new double[] {80, 0.7, 1e-8}[seed % 3] / latticeSize;
      List<Mask.Polygon> polygons = new ArrayList<>();
      for (int count = random.nextInt(1, 5); count > 0; count--) {
        polygons.add(
            createPolygon(
                random
                    .ints(2L * random.nextInt(3, 30), 0, latticeSize)
                    .mapToDouble(index -> 3 + index * spacing)
                    .toArray()));
      }
      assertMatchesRayTest(new Mask(polygons), seed);
    }
  }

  /** Tests vertices, points on and next to edges, and points between edges. */
  private static void assertMatchesRayTest(Mask mask, int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Edge> edges = Edge.listEdges(mask);
    int count = Page.WORD_COUNT * Long.SIZE;
    double[] latitudes = new double[count];
    double[] longitudes = new double[count];
    for (int index = 0; index < count; index++) {
      Edge first = edges.get(random.nextInt(edges.size()));
      Edge second = random.nextBoolean() ? first : edges.get(random.nextInt(edges.size()));
      double fraction = random.nextBoolean() ? random.nextInt(3) / 2.0 : random.nextDouble();
      double y =
          first.southLatitude() + fraction * (second.northLatitude() - first.southLatitude());
      double x =
          first.southLongitude() + fraction * (second.northLongitude() - first.southLongitude());
      latitudes[index] = y + random.nextInt(-1, 2) * Math.ulp(y);
      longitudes[index] = x + random.nextInt(-1, 2) * Math.ulp(x);
    }
    long[] selection = new long[Page.WORD_COUNT];
    Page.selectAll(selection, count);
    new MaskIndex(mask, () -> {}).deselectOutside(latitudes, longitudes, selection);
    for (int index = 0; index < count; index++) {
      assertEquals(
          ScalarScan.containsReading(mask, latitudes[index], longitudes[index]),
          Page.findSelected(selection, index) == index,
          "seed " + seed + ", point " + index);
    }
  }

  private static Mask.Polygon createPolygon(double... vertices) {
    double[] ring = Arrays.copyOf(vertices, vertices.length + 2);
    System.arraycopy(vertices, 0, ring, vertices.length, 2);
    DoubleSummaryStatistics x = summarizeAxis(ring, 0);
    DoubleSummaryStatistics y = summarizeAxis(ring, 1);
    return new Mask.Polygon(List.of(ring), x.getMin(), y.getMin(), x.getMax(), y.getMax());
  }

  private static DoubleSummaryStatistics summarizeAxis(double[] ring, int axis) {
    return IntStream.range(0, ring.length / 2)
        .mapToDouble(vertex -> ring[2 * vertex + axis])
        .summaryStatistics();
  }
}
