package io.kelvin.planner;

import static io.kelvin.planner.Fixtures.MIB;
import static io.kelvin.planner.Fixtures.createGlobalSpec;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.Query;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class HomeAssignerTest {
  private static final Query QUERY = QueryModel.create(createGlobalSpec(1, "")).query();

  @Property(tries = 2000)
  void opensTheLongestRunThatFitsWithinEachNodesMemory(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Slice> slices =
        Stream.generate(() -> new Slice(0, 1, random.nextInt(50), Math.exp(random.nextInt(20))))
            .limit(random.nextInt(60))
            .toList();
    long[] freeBytes = random.longs(random.nextInt(1, 12), -10, 300).toArray();
    int expectedCount = 0;
    for (long bytes : freeBytes) {
      while (expectedCount < slices.size() && slices.get(expectedCount).denseBytes() <= bytes) {
        bytes -= slices.get(expectedCount++).denseBytes();
      }
    }

    int[] homes = new HomeAssigner(QUERY, slices).assignHomes(0, freeBytes);
    assertEquals(expectedCount, homes.length);
    for (int index = 0; index < homes.length; index++) {
      freeBytes[homes[index]] -= slices.get(index).denseBytes();
      assertTrue(freeBytes[homes[index]] >= 0);
      assertTrue(index == 0 || homes[index] >= homes[index - 1]);
    }
  }

  @Test
  void givesNodesEqualWork() {
    assertArrayEquals(new int[] {0, 1, 1, 1, 1, 2, 2}, assignHomes(3, 4, 1, 1, 1, 1, 2, 2));
  }

  @Test
  void leavesNodesFreeForTheTasksOfAHotSlice() {
    assertArrayEquals(new int[] {0, 1, 5}, assignHomes(6, 1, 4, 1));
    assertArrayEquals(new int[] {0, 1, 2}, assignHomes(6, 1, 1, 4));
  }

  private static int[] assignHomes(int nodeCount, double... millionReadings) {
    List<Slice> slices =
        DoubleStream.of(millionReadings)
            .mapToObj(count -> new Slice(0, 1, 1, 1e6 * count))
            .toList();
    return new HomeAssigner(QUERY, slices)
        .assignHomes(0, LongStream.generate(() -> MIB).limit(nodeCount).toArray());
  }
}
