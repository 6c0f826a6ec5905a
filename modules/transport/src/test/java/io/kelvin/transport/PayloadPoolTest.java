package io.kelvin.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class PayloadPoolTest {
  private static final int MIB = 1 << 20;

  private final PayloadArena arena = new PayloadArena(4 * MIB);
  private final PayloadPool pool = new PayloadPool(ByteBufAllocator.DEFAULT, arena);

  @Test
  void reusesTheFirstGapThatFitsAndStaysWithinItsLimit() {
    for (int index = 0; index < 4; index++) {
      assertEquals(index * MIB, arena.reserveRange(MIB - index));
    }
    assertEquals(-1, arena.reserveRange(1));
    arena.releaseRange(0, MIB);
    arena.releaseRange(2 * MIB, MIB - 2);
    assertEquals(-1, arena.reserveRange(MIB + 1));
    arena.releaseRange(3 * MIB, MIB - 3);
    assertEquals(2 * MIB, arena.reserveRange(2 * MIB));
    assertEquals(0, arena.reserveRange(MIB));
  }

  @Test
  void freesTheRegionOnlyWhenIdleAndEmpty() {
    try (Payload _ = pool.allocate(MIB)) {
      arena.trimIfIdle();
      arena.trimIfIdle();
      assertTrue(arena.hasRegion());
    }
    pool.allocate(MIB).close();
    arena.trimIfIdle();
    assertTrue(arena.hasRegion());
    arena.trimIfIdle();
    assertFalse(arena.hasRegion());
    pool.allocate(5 * MIB).close();
    assertFalse(arena.hasRegion());
  }

  @Test
  void keepsTheBytesOfOpenPayloadsApart() {
    Random random = new Random(1);
    Payload[] payloads = new Payload[16];
    byte[][] expectedBytes = new byte[payloads.length][];
    for (int step = 0; step < 400; step++) {
      int index = random.nextInt(payloads.length);
      if (payloads[index] != null) {
        assertEquals(ByteBuffer.wrap(expectedBytes[index]), payloads[index].getBuffer());
        payloads[index].close();
      }
      expectedBytes[index] = new byte[random.nextInt(MIB / 2)];
      random.nextBytes(expectedBytes[index]);
      payloads[index] = pool.allocate(expectedBytes[index].length);
      payloads[index].getBuffer().put(expectedBytes[index]);
    }
    for (Payload payload : payloads) {
      payload.close();
    }
    arena.trimRegion();
    assertFalse(arena.hasRegion());
  }
}
