package io.kelvin.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.ReadingSketch.Relation;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ReadingSketchTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void tileWithHalfOfItsReadingsInAnotherIsNeverDisjoint() {
    for (int trial = 0; trial < 2000; trial++) {
      int largeCount = 1 + random.nextInt(1 << random.nextInt(16));
      int smallCount = 1 + random.nextInt(Math.min(largeCount, 1 << random.nextInt(16)));
      ReadingSketch large = createSketch(trial, 0, largeCount, false);
      int start = largeCount - Math.ceilDiv(smallCount, 2);
      ReadingSketch small = createSketch(trial, start, start + smallCount, true);
      assertNotEquals(Relation.DISJOINT, large.compareKeys(small), "trial " + trial);
      assertEquals(large.compareKeys(small), small.compareKeys(large), "trial " + trial);
    }
  }

  @Test
  void tracksWithTheSameTimesAreDisjointAndASmallOverlapIsNot() {
    int disjointCount = 0;
    int missedCount = 0;
    for (int trial = 0; trial < 300; trial++) {
      ReadingSketch track = createSketch(trial, 0, 20_000, false);
      ReadingSketch otherTrack = createSketch(trial + 1, 0, 10_000, false);
      disjointCount += track.compareKeys(otherTrack) == Relation.DISJOINT ? 1 : 0;
      ReadingSketch successor = createSketch(trial, 19_000, 39_000, true);
      missedCount += track.compareKeys(successor) == Relation.INTERSECTING ? 0 : 1;
    }
    assertTrue(disjointCount >= 295, "disjointCount is " + disjointCount);
    assertTrue(missedCount <= 3, "missedCount is " + missedCount);
  }

  /** A copy has float32 positions, and longitudes from 0 to 360. */
  private static ReadingSketch createSketch(int track, int start, int end, boolean isCopy) {
    ReadingSketch.Builder builder = new ReadingSketch.Builder();
    for (int second = start; second < end; second++) {
      double lat = 60 * Math.sin(second / 900.0 + track);
      double lon = (second * 0.06 + 7.3 * track) % 360;
      if (isCopy) {
        builder.addReading((float) lat, (float) lon, 1000L * second);
      } else {
        builder.addReading(lat, lon > 180 ? lon - 360 : lon, 1000L * second);
      }
    }
    return new ReadingSketch(builder.listKeys());
  }
}
