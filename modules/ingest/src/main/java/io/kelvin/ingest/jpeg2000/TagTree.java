package io.kelvin.ingest.jpeg2000;

import org.jspecify.annotations.Nullable;

/** One level of a quadtree whose nodes hold the minimum of their children (T.800, B.10.2). */
final class TagTree {
  private final int width;
  private final int[] lowerBounds;
  private final boolean[] isExact;
  private final @Nullable TagTree parent;

  TagTree(int width, int height) {
    this.width = width;
    lowerBounds = new int[width * height];
    isExact = new boolean[width * height];
    parent = width * height > 1 ? new TagTree((width + 1) / 2, (height + 1) / 2) : null;
  }

  /**
   * Returns the value of node {@code index}, row-major, or {@code limit} if it is at least that.
   */
  int readValue(int index, int limit, HeaderBits bits) {
    if (parent != null) {
      int parentIndex = index / width / 2 * parent.width + index % width / 2;
      lowerBounds[index] = Math.max(lowerBounds[index], parent.readValue(parentIndex, limit, bits));
    }
    while (!isExact[index] && lowerBounds[index] < limit) {
      isExact[index] = bits.readBits(1) == 1;
      lowerBounds[index] += isExact[index] ? 0 : 1;
    }
    return lowerBounds[index];
  }
}
