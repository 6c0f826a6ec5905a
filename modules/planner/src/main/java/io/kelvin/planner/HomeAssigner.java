package io.kelvin.planner;

import io.kelvin.core.Optimization;
import io.kelvin.core.Query;
import java.util.Arrays;
import java.util.List;

/**
 * Gives each slice of a pass a home: the node whose memory is set aside for it, and which runs the
 * tasks around it. Each node gets consecutive slices, of equal work as far as memory allows. The
 * nodes after the home of a hot slice get no slices, and take its tasks instead.
 */
public final class HomeAssigner {

  private static final int BISECTION_STEP_COUNT = 16;

  private final long[] sliceBytes;
  private final double[] sliceWork;

  public HomeAssigner(Query query, List<Slice> slices) {
    boolean hasEqualWork = query.isEnabled(Optimization.EQUAL_WORK_SLICES);
    sliceBytes = new long[slices.size()];
    sliceWork = new double[slices.size()];
    for (int index = 0; index < sliceBytes.length; index++) {
      Slice slice = slices.get(index);
      sliceBytes[index] = slice.denseBytes();
      sliceWork[index] = (hasEqualWork ? slice.readingCount() : 0) + slice.getFinishingWork();
    }
  }

  /**
   * Returns the node index of each slice in the longest run from {@code firstSlice} that fits.
   *
   * @param freeBytes the memory that each node has for slices
   */
  public int[] assignHomes(int firstSlice, long[] freeBytes) {
    int[] homes =
        new int
            [countCandidates(
                firstSlice, Arrays.stream(freeBytes).map(bytes -> Math.max(0, bytes)).sum())];
    homes = Arrays.copyOf(homes, fillNodes(firstSlice, freeBytes, Double.MAX_VALUE, homes));
    double high = Arrays.stream(sliceWork, firstSlice, firstSlice + homes.length).sum() + 1;
    double low = high / (2 * freeBytes.length + 1);
    for (int step = 0; step < BISECTION_STEP_COUNT; step++) {
      double middle = Math.sqrt(low * high);
      if (fillNodes(firstSlice, freeBytes, middle, homes) == homes.length) {
        high = middle;
      } else {
        low = middle;
      }
    }
    fillNodes(firstSlice, freeBytes, high, homes);
    return homes;
  }

  /**
   * Returns the number of slices from {@code firstSlice}, up to the first that exceeds the memory.
   */
  private int countCandidates(int firstSlice, long totalFreeBytes) {
    int endSlice = firstSlice;
    for (long bytes = 0; endSlice < sliceBytes.length && bytes <= totalFreeBytes; endSlice++) {
      bytes += sliceBytes[endSlice];
    }
    return endSlice - firstSlice;
  }

  /** Returns the group of the node with the given index. Groups are consecutive nodes. */
  public static int getGroup(int nodeIndex, int nodeCount, int groupCount) {
    return (int) ((long) nodeIndex * Math.min(groupCount, nodeCount) / nodeCount);
  }

  /**
   * Fills one node after another, and returns how many slices got a home. What a node gets beyond
   * {@code nodeWork} is deducted from the next, so that rounding errors do not add up.
   */
  private int fillNodes(int firstSlice, long[] freeBytes, double nodeWork, int[] homes) {
    int count = 0;
    double excessWork = 0;
    for (int node = 0; node < freeBytes.length; node++) {
      long bytes = 0;
      double work = excessWork;
      while (count < homes.length) {
        int slice = firstSlice + count;
        boolean isFull = work + Math.min(sliceWork[slice], nodeWork) / 2 > nodeWork;
        bytes += sliceBytes[slice];
        if (isFull || bytes > freeBytes[node]) {
          break;
        }
        work += sliceWork[slice];
        homes[count++] = node;
      }
      excessWork = Math.max(work - nodeWork, -nodeWork / 2);
      // The slices fit only if the nodes also have room for the work of the last one.
      if (count == homes.length && excessWork <= nodeWork * (freeBytes.length - node - 1)) {
        return count;
      }
    }
    return count == homes.length && count > 0 ? count - 1 : count;
  }
}
