package io.kelvin.aggregate;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Random;
import org.junit.jupiter.api.Test;

final class Float32BinsTest {
  private static final double TOLERANCE_BINS = 0x1p-30;

  @Test
  void acceptsOnlyRangesInWhichTheFormulaIsExact() {
    assertNotNull(Float32Bins.tryCreate(268, 308, 64, TOLERANCE_BINS));
    assertNull(Float32Bins.tryCreate(-1, 1, 32, TOLERANCE_BINS));
    assertNull(Float32Bins.tryCreate(-1e300, 1e300, 2, TOLERANCE_BINS));
    assertNull(Float32Bins.tryCreate(0, 1e-50, 2, TOLERANCE_BINS));
  }

  @Test
  void valuesAroundEveryEdgeGetTheBinOfTheDefinition() {
    Random random = new Random(1);
    int acceptedCount = 0;
    for (int trial = 0; trial < 3000; trial++) {
      double unit = Math.pow(10, -random.nextInt(3));
      double low = random.nextInt(-3000, 3000) * unit;
      double high = low + random.nextInt(1, 500) * unit;
      int binCount = random.nextInt(1, 40);
      Float32Bins formula = Float32Bins.tryCreate(low, high, binCount, TOLERANCE_BINS);
      for (int edge = 0; formula != null && edge <= binCount; edge++) {
        float nearest = (float) (low + (high - low) * edge / binCount);
        float[] values = new float[Workspace.LENGTH];
        int length = 17;
        for (int index = 0; index < length; index++) {
          values[index] = nearest + (index - 8) * Math.ulp(nearest) / 2;
        }
        int[] bins = new int[Workspace.LENGTH];
        formula.computeBins(values, length, bins);
        for (int index = 0; index < length; index++) {
          double value = values[index];
          int bin =
              Math.min(
                  binCount - 1, (int) ((value - low) * (binCount / (high - low)) + TOLERANCE_BINS));
          assertEquals(value < low || value > high ? -1 : bin, Math.min(binCount - 1, bins[index]));
        }
      }
      acceptedCount += formula == null ? 0 : 1;
    }
    assertTrue(acceptedCount > 300, "accepted " + acceptedCount);
  }
}
