package io.kelvin.planner;

import java.util.Arrays;
import java.util.List;

/**
 * Gives each slice of a pass a home: the node whose memory is set aside for it, and which runs the
 * tasks around it. Each node gets consecutive slices, of equal work as far as memory allows.
 */
public final class HomeAssigner {
  /** Allocating, encoding and storing one byte of accumulator, in readings. */
  private static final double READINGS_PER_DENSE_BYTE = 0.3;

  private static final int BISECTION_STEP_COUNT = 24;

  private HomeAssigner() {}

  /**
   * Returns the node index of each slice in the longest prefix of {@code slices} that fits.
   *
   * @param freeBytes the memory that each node has for slices
   */
  public static int[] assignHomes(List<Slice> slices, long[] freeBytes) {
    int[] homes = new int[slices.size()];
    List<Slice> pass = slices.subList(0, fillNodes(slices, freeBytes, Double.MAX_VALUE, homes));
    double low = 0;
    double high = pass.stream().mapToDouble(HomeAssigner::getWork).sum() + 1;
    for (int step = 0; step < BISECTION_STEP_COUNT; step++) {
      double middle = (low + high) / 2;
      if (fillNodes(pass, freeBytes, middle, homes) == pass.size()) {
        high = middle;
      } else {
        low = middle;
      }
    }
    fillNodes(pass, freeBytes, high, homes);
    return Arrays.copyOf(homes, pass.size());
  }

  /** Returns the group of the node with the given index. Groups are consecutive nodes. */
  public static int getGroup(int nodeIndex, int nodeCount, int groupCount) {
    return (int) ((long) nodeIndex * Math.min(groupCount, nodeCount) / nodeCount);
  }

  private static double getWork(Slice slice) {
    return slice.readingCount() + READINGS_PER_DENSE_BYTE * (double) slice.denseBytes();
  }

  /** Fills one node after another, and returns how many slices got a home. */
  private static int fillNodes(List<Slice> slices, long[] freeBytes, double maxWork, int[] homes) {
    int index = 0;
    for (int node = 0; node < freeBytes.length; node++) {
      long bytes = 0;
      double work = 0;
      for (; index < slices.size(); index++) {
        Slice slice = slices.get(index);
        boolean isFirst = work == 0;
        bytes += slice.denseBytes();
        work += getWork(slice);
        if (bytes > freeBytes[node] || (work > maxWork && !isFirst)) {
          break;
        }
        homes[index] = node;
      }
    }
    return index;
  }
}
