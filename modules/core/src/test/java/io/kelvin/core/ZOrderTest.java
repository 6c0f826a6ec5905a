package io.kelvin.core;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Random;
import org.junit.jupiter.api.Test;

class ZOrderTest {
  @Test
  void matchesLongExpand() {
    Random random = new Random(1);
    for (int trial = 0; trial < 1000; trial++) {
      int even = random.nextInt();
      int odd = random.nextInt();
      assertEquals(
          Long.expand(even, 0x5555_5555_5555_5555L) | Long.expand(odd, 0xaaaa_aaaa_aaaa_aaaaL),
          ZOrder.interleaveBits(even, odd));
    }
  }
}
