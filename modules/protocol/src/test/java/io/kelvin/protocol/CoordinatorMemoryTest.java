package io.kelvin.protocol;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.protocol.CoordinatorMemory.Share;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CoordinatorMemoryTest {
  private static final long TILE_BYTES = 530;

  @ParameterizedTest
  @ValueSource(longs = {64, 100, 128, 2048, 4095, 4096, 4097, 7168, 65_536, 1 << 20})
  void sharesLeaveAQuarterOfTheHeapToTheCatalog(long heapMib) {
    CoordinatorMemory memory = new CoordinatorMemory(heapMib << 20);
    long shareBytes = Arrays.stream(Share.values()).mapToLong(memory::getBytes).sum();
    assertEquals(
        memory.heapBytes(), shareBytes + memory.getReserveBytes() + memory.getCatalogBytes());
    assertTrue(memory.getCatalogBytes() >= memory.heapBytes() / 4);
    assertTrue(Arrays.stream(Share.values()).allMatch(share -> memory.getBytes(share) > 0));
  }

  @ParameterizedTest
  @ValueSource(longs = {64, 4096, 65_536})
  void compactionTakesOnlyItsShareAndTheCatalogsUnusedBytes(long heapMib) {
    CoordinatorMemory memory = new CoordinatorMemory(heapMib << 20);
    long shareBytes = memory.getBytes(Share.COMPACTION_BATCHES);
    for (int tenths = 0; tenths <= 11; tenths++) {
      long usedBytes = memory.getCatalogBytes() * tenths / 10;
      long loanBytes = memory.getCompactionBytes(usedBytes) - shareBytes;
      assertTrue(loanBytes >= 0 && loanBytes <= Math.max(0, memory.getCatalogBytes() - usedBytes));
    }
  }

  @Test
  void documentedHeapsHoldTheirUncompactedTiles() {
    assertTrue(
        new CoordinatorMemory(CoordinatorMemory.DEFAULT_HEAP_BYTES).getCatalogBytes()
            >= 2_000_000 * TILE_BYTES);
    assertTrue(new CoordinatorMemory(10L << 30).getCatalogBytes() >= 10_000_000 * TILE_BYTES);
  }
}
