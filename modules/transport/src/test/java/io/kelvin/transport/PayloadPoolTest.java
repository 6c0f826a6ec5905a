package io.kelvin.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.netty.buffer.ByteBufAllocator;
import org.junit.jupiter.api.Test;

class PayloadPoolTest {
  private static final int MIB = 1 << 20;

  private final PayloadPool pool = new PayloadPool(ByteBufAllocator.DEFAULT, 8 * MIB);

  @Test
  void retainsOnlyWhatFitsBesideTheBuffersInUse() {
    pool.allocate(MIB).close();
    assertEquals(MIB, pool.getRetainedBytes());
    try (Payload _ = pool.allocate(MIB)) {
      assertEquals(0, pool.getRetainedBytes());
    }
    try (Payload _ = pool.allocate(8 * MIB)) {
      assertEquals(0, pool.getRetainedBytes());
      pool.allocate(MIB).close();
      assertEquals(0, pool.getRetainedBytes());
    }
    assertEquals(8 * MIB, pool.getRetainedBytes());
    pool.trim(0);
  }
}
