package io.kelvin.format;

import static io.kelvin.core.CoarseCoordinates.QUANTA_PER_DEGREE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CoordinateQuantizerTest {
  private static final int MAX_COUNT = 70;

  private final double[] coordinates = new double[MAX_COUNT + Simd.PADDING];
  private final int[] keys = new int[MAX_COUNT + Simd.PADDING];

  @Test
  void matchesScalarDefinitionAndIgnoresPadding() {
    SplittableRandom random = new SplittableRandom(1);
    for (int count = 0; count <= MAX_COUNT; count++) {
      Arrays.fill(coordinates, 0.1);
      Arrays.fill(keys, -1);
      for (int i = 0; i < count; i++) {
        coordinates[i] =
            switch (random.nextInt(5)) {
              case 0 -> Double.NaN;
              case 1 -> random.nextInt(-180 * 8, 360 * 8) / 8.0;
              case 2 -> -0.0;
              default -> random.nextDouble(-180, 0.1);
            };
      }
      assertTrue(CoordinateQuantizer.DEFAULT.quantize(coordinates, count, keys));

      for (int i = 0; i < count; i++) {
        assertEquals((int) Math.floor(coordinates[i] * QUANTA_PER_DEGREE), keys[i]);
      }
    }
  }

  @Test
  void rejectsInexactBoundariesAtEveryIndex() {
    for (double rejected : new double[] {0.1, Math.nextDown(12.5), -Double.MIN_VALUE}) {
      for (int index = 0; index < MAX_COUNT; index++) {
        Arrays.fill(coordinates, 1.2345);
        coordinates[index] = rejected;
        assertFalse(CoordinateQuantizer.DEFAULT.quantize(coordinates, MAX_COUNT, keys));
      }
    }
  }
}
