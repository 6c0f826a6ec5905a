package io.kelvin.executor.finish;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class CoverageCheckTest {
  private final CoverageCheck check =
      new CoverageCheck(7, RoaringBitmap.bitmapOf(1, 2, 3, 4), RoaringBitmap.bitmapOf(4));

  @Test
  void untouchedTaskMayBeInNoPartialOrInOne() {
    check.addPartial(RoaringBitmap.bitmapOf(1, 3));
    check.addPartial(RoaringBitmap.bitmapOf(2));
    assertDoesNotThrow(check::checkComplete);
    check.addPartial(RoaringBitmap.bitmapOf(4));
    assertDoesNotThrow(check::checkComplete);
  }

  @Test
  void taskInTwoPartialsIsRejected() {
    check.addPartial(RoaringBitmap.bitmapOf(1, 2));
    check.addPartial(RoaringBitmap.bitmapOf(3));
    assertRejected(
        "tasks {2} are in two partials", () -> check.addPartial(RoaringBitmap.bitmapOf(2)));
  }

  @Test
  void missingTaskIsRejected() {
    check.addPartial(RoaringBitmap.bitmapOf(1, 3, 4));
    assertRejected("tasks {2} are in no partial", check::checkComplete);
  }

  @Test
  void foreignTaskIsRejected() {
    check.addPartial(RoaringBitmap.bitmapOf(1, 2, 3, 9));
    assertRejected("tasks {9} cannot touch the slice", check::checkComplete);
  }

  private static void assertRejected(String expectedProblem, Runnable action) {
    assertEquals(
        "coverage of slice 7 is invalid: " + expectedProblem,
        assertThrows(CoverageCheck.InvalidCoverageException.class, action::run).getMessage());
  }
}
