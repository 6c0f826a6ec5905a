package io.kelvin.storage;

import static io.kelvin.protocol.proto.BlobKind.BLOB_KIND_TILE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

/** Reads of 1 MiB scan a store of 4 GiB again and again, through a first-in, first-out cache. */
class CacheBypassTest {
  private static final int MIB = 1 << 20;
  private static final int READ_COUNT = 100_000;

  private long cachedReadCount;
  private boolean hasBacklog;

  @Test
  void smallCacheIsBypassedAndMeasuredAgain() {
    assertTrue(measureBypassShare(128) > 0.95);
    assertTrue(cachedReadCount > 10 * 128);
  }

  @Test
  void cacheOfAThirdOfTheStoreIsUsed() {
    assertEquals(0, measureBypassShare(4096 / 3));
  }

  @Test
  void backlogDelaysTheUseOfAnAmpleCacheOnlyOnce() {
    hasBacklog = true;
    assertEquals(
        CacheBypass.INITIAL_BACKLOG_BYPASS_BYTES / (double) MIB,
        READ_COUNT * measureBypassShare(4096),
        0.5);
  }

  private double measureBypassShare(int cacheMib) {
    CacheBypass bypass =
        new CacheBypass(() -> 4096L * MIB, range -> cachedReadCount - range.offset() > cacheMib);
    for (int index = 0; index < READ_COUNT; index++) {
      if (bypass.isActive(hasBacklog)) {
        bypass.recordDirectRead(MIB);
      } else {
        bypass.recordCachedRead(
            new BlobStore.Range(new BlobKey(BLOB_KIND_TILE, 1, 0), ++cachedReadCount, MIB), MIB);
      }
    }
    return 1 - (double) cachedReadCount / READ_COUNT;
  }
}
