package io.kelvin.executor.cache;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.fakes.Allocations;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ExtentTableTest {
  private static final int MEMORY_BYTES = 1 << 20;
  private static final int CAPACITY_BYTES = 10_000;
  private static final int LARGE_EXTENT_COUNT = 20_000;

  private final ExtentTable table = new ExtentTable(MEMORY_BYTES);

  /** Per byte of the file, the blob id and the offset that were written there. */
  private final long[] file = new long[CAPACITY_BYTES];

  ExtentTableTest() {
    table.setCapacityBytes(CAPACITY_BYTES);
  }

  @Test
  void extentsKeepTheirBytesThroughEvictionsAndResizes() {
    SplittableRandom random = new SplittableRandom(1);
    int hitCount = 0;
    for (int step = 0; step < 200_000; step++) {
      int blobId = step / 100 + random.nextInt(1 + random.nextInt(1000));
      hitCount += readBlob(blobId, 2 + blobId * 7 % 59) ? 1 : 0;
      if (step % 5_000 == 0) {
        table.setCapacityBytes(random.nextInt(CAPACITY_BYTES));
      }
    }
    assertTrue(hitCount > 20_000, hitCount + " hits");
  }

  @Test
  void repeatedScanHitsTheWholeCapacity() {
    for (int scan = 0; scan < 10; scan++) {
      int hitCount = 0;
      for (int index = 0; index < 600; index++) {
        hitCount += readBlob((index + 250 * scan) % 600, 100) ? 1 : 0;
      }
      assertEquals(scan == 0 ? 0 : 100, hitCount);
    }
  }

  @Test
  void newWorkingSetReplacesAnOldOne() {
    for (int step = 0; step < 100_000; step++) {
      readBlob(step % 100, 100);
    }
    for (int step = 0; step < 20_000; step++) {
      readBlob(100 + step % 100, 100);
    }
    for (int blobId = 100; blobId < 200; blobId++) {
      assertTrue(readBlob(blobId, 100));
    }
  }

  @Test
  void metadataStaysWithinItsMemory() {
    table.setCapacityBytes(1L << 42);
    for (int blobId = 0; blobId < 100_000; blobId++) {
      table.admitRange(blobId, 0, 1 << 20, 1, false);
    }
    assertTrue(table.getMemoryBytes() <= MEMORY_BYTES);
  }

  @Test
  void largeTableShrinksInBoundedSteps() {
    ExtentTable large = createFullTable();
    long fullBytes = large.getMemoryBytes();
    int stepCount = 1;
    for (; !large.setCapacityBytes(LARGE_EXTENT_COUNT * 10 / 2); stepCount++) {
      assertNull(large.admitRange(-1, 0, 10, 100, true));
    }
    assertTrue(stepCount >= LARGE_EXTENT_COUNT / 2048, "stepCount is " + stepCount);
    assertTrue(large.getMemoryBytes() < fullBytes);
    for (int blobId = 0; blobId < LARGE_EXTENT_COUNT; blobId++) {
      assertEquals(blobId < LARGE_EXTENT_COUNT / 2, large.findExtent(blobId, 0, 10) != null);
    }
    assertNotNull(large.admitRange(-1, 0, 10, 100, true));
  }

  @Test
  void clearVisitsNoExtent() {
    createFullTable().clear();
    ExtentTable large = createFullTable();
    Extent earlier = large.findExtent(0, 0, 10);
    large.acquireExtent(earlier, 10);
    long allocatedBytes = Allocations.measureBytes(large::clear);
    assertTrue(allocatedBytes < LARGE_EXTENT_COUNT, "allocatedBytes is " + allocatedBytes);

    large.releaseExtent(earlier, true);
    assertNull(large.findExtent(0, 0, 10));
    assertNotNull(large.admitRange(0, 0, LARGE_EXTENT_COUNT * 10, 1, false));
  }

  private static ExtentTable createFullTable() {
    ExtentTable large = new ExtentTable(16 << 20);
    large.setCapacityBytes(LARGE_EXTENT_COUNT * 10);
    for (int blobId = 0; blobId < LARGE_EXTENT_COUNT; blobId++) {
      large.releaseExtent(large.admitRange(blobId, 0, 10, 1, false), false);
    }
    return large;
  }

  @Test
  void extentIsUnreadableUntilPublishedAndExcludesOverlaps() {
    Extent extent = table.admitRange(1, 100, 100, 1, false);
    assertNull(table.findExtent(1, 100, 100));
    assertNull(table.admitRange(1, 50, 51, 1, false));
    assertNotNull(table.admitRange(1, 50, 50, 1, false));
    table.releaseExtent(extent, false);
    assertEquals(extent, table.findExtent(1, 150, 50));
    assertNull(table.findExtent(1, 150, 51));
  }

  @Test
  void awaitedExtentOutlivesMoreFrequentOnesUntilItIsReadOrExpires() {
    readFrequently(0);
    Extent first = table.admitRange(-1, 0, 100, 1, true);
    Extent second = table.admitRange(-2, 0, 100, 1, true);
    table.releaseExtent(first, true);
    table.releaseExtent(second, true);
    readFrequently(1_000);
    assertTrue(table.findExtent(-1, 0, 100) != null && table.findExtent(-2, 0, 100) != null);

    table.acquireExtent(first, 100);
    table.expirePins(1);
    readFrequently(2_000);
    assertEquals(first, table.findExtent(-1, 0, 100));
    assertNull(table.findExtent(-2, 0, 100));

    table.releaseExtent(first, false);
    readFrequently(3_000);
    assertNull(table.findExtent(-1, 0, 100));
  }

  private void readFrequently(int firstBlobId) {
    for (int step = 0; step < 1_000; step++) {
      readBlob(firstBlobId + step % 200, 100);
    }
  }

  /** Returns whether the blob was cached. A hit checks all bytes but the first. */
  private boolean readBlob(long blobId, int length) {
    float frequency = table.recordAccess(blobId, 0, 0, length, 1);
    Extent hit = table.findExtent(blobId, 0, length);
    Extent extent = hit != null ? hit : table.admitRange(blobId, 0, length, frequency, false);
    if (extent == null) {
      return false;
    }
    int offset = 1;
    for (FileSpan span : extent.locateRange(offset, length - offset)) {
      for (int position = (int) span.position(); position < span.getEnd(); position++) {
        long expected = blobId << 32 | offset++;
        if (hit != null) {
          assertEquals(expected, file[position]);
        }
        file[position] = expected;
      }
    }
    assertEquals(length, offset);
    if (hit != null) {
      table.acquireExtent(hit, length);
      table.releaseExtent(hit, false);
    } else {
      table.releaseExtent(extent, false);
    }
    return hit != null;
  }
}
