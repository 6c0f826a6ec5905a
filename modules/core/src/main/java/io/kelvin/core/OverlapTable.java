package io.kelvin.core;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Caches how each box of 5 by 5 degrees overlaps a grid, so that the catalog's search projects only
 * the tiles near the grid's edge. Thread-safe: a race computes an entry twice.
 */
final class OverlapTable {
  private static final int BOX_DEGREES = 5;
  private static final int COLUMN_COUNT = 360 / BOX_DEGREES;
  private static final int ROW_COUNT = 180 / BOX_DEGREES;

  enum Overlap {
    OUTSIDE,
    UNKNOWN,
    INSIDE
  }

  private final @Nullable Overlap[] overlaps = new Overlap[ROW_COUNT * COLUMN_COUNT];
  private final Function<Bounds, Overlap> classifier;

  /** {@code classifier} returns OUTSIDE or INSIDE only if that holds for a whole box. */
  OverlapTable(Function<Bounds, Overlap> classifier) {
    this.classifier = classifier;
  }

  /** Returns INSIDE only if a part of the bounds is inside, and OUTSIDE only if no part is. */
  Overlap classifyBounds(Bounds bounds) {
    Overlap result = Overlap.OUTSIDE;
    int firstColumn = getColumn(bounds.west());
    int lastColumn = getColumn(bounds.east());
    int lastRow = getRow(bounds.north());
    for (int row = getRow(bounds.south()); row <= lastRow; row++) {
      for (int column = firstColumn; column <= lastColumn; column++) {
        Overlap overlap = getOverlap(row, column % COLUMN_COUNT);
        if (overlap == Overlap.INSIDE) {
          return overlap;
        }
        result = overlap == Overlap.UNKNOWN ? overlap : result;
      }
    }
    return result;
  }

  private static int getColumn(double longitude) {
    return (int) Math.floor(longitude / BOX_DEGREES) + COLUMN_COUNT / 2;
  }

  private static int getRow(double latitude) {
    return Math.clamp((long) Math.floor(latitude / BOX_DEGREES) + ROW_COUNT / 2, 0, ROW_COUNT - 1);
  }

  private Overlap getOverlap(int row, int column) {
    Overlap overlap = overlaps[row * COLUMN_COUNT + column];
    if (overlap == null) {
      int west = column * BOX_DEGREES - 180;
      int south = row * BOX_DEGREES - 90;
      overlap =
          classifier.apply(new Bounds(west, south, west + BOX_DEGREES, south + BOX_DEGREES, 0, 0));
      overlaps[row * COLUMN_COUNT + column] = overlap;
    }
    return overlap;
  }
}
