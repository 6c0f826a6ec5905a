package io.kelvin.storage;

import static io.kelvin.storage.Extent.MAX_GAP_LENGTH;
import static io.kelvin.storage.Extent.MAX_READ_LENGTH;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ExtentTest {
  @Test
  void nearbyRangesShareAReadAndDistantOnesDoNot() {
    long distant = 9_000 + MAX_GAP_LENGTH + 1;
    assertEquals(
        List.of(new Extent(4_096, 9_000), new Extent(distant & -4_096, distant + 1)),
        Extent.planReads(
            List.of(
                new Extent(5_000, 6_000),
                new Extent(5_500, 5_600),
                new Extent(8_000, 9_000),
                new Extent(distant, distant + 1))));
  }

  @Test
  void longRangeIsReadInTheLargestRequests() {
    List<Extent> reads = Extent.planReads(List.of(new Extent(0, 100L * MAX_READ_LENGTH)));
    assertEquals(100, reads.size());
  }

  @Test
  void readsAreAlignedAndSortedAndCoverEveryRange() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 200; round++) {
      List<Extent> ranges =
          random
              .longs(random.nextInt(30), 0, 20 << 20)
              .mapToObj(start -> new Extent(start, start + random.nextInt(1 << random.nextInt(23))))
              .sorted(Comparator.comparingLong(Extent::start))
              .toList();
      BitSet unreadBytes = new BitSet();
      ranges.forEach(range -> unreadBytes.set((int) range.start(), (int) range.end()));
      long previousEnd = 0;
      for (Extent read : Extent.planReads(ranges)) {
        assertEquals(0, read.start() % BlobFile.PAGE_LENGTH);
        assertTrue(read.start() >= previousEnd && read.getLength() <= MAX_READ_LENGTH);
        assertTrue(unreadBytes.get((int) read.end() - 1), "a read ends in a gap");
        unreadBytes.clear((int) read.start(), (int) read.end());
        previousEnd = read.end();
      }
      assertTrue(unreadBytes.isEmpty());
    }
  }
}
