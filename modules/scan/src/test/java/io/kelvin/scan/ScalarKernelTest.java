package io.kelvin.scan;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import io.kelvin.core.Operator;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ScalarKernelTest {
  @Test
  void repeatedAndCollidingOperandsGiveEachOperatorsOwnResults() {
    SplittableRandom random = new SplittableRandom(1);
    double[] first = createOperands(random);
    double[] second = createOperands(random);
    for (Operator operator : Operator.values()) {
      double[] expected = new double[first.length];
      Arrays.setAll(expected, index -> operator.apply(first[index], second[index], 0));
      double[] values = first.clone();

      ScalarKernel.applyOperator(operator, values, second, values, values.length);

      assertArrayEquals(expected, values, operator.name());
    }
  }

  private static double[] createOperands(SplittableRandom random) {
    return random.ints(50_000, -60, 60).mapToDouble(n -> n == 7 ? Double.NaN : n / 8.0).toArray();
  }
}
