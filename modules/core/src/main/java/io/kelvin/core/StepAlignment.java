package io.kelvin.core;

import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Matches the steps of a grid with those of a base: a grid that differs only in its time range. A
 * step group is <em>aligned</em> if each of its steps, cut to the base's time range, is the
 * matching step of the base. A step that a grid lacks counts as empty.
 */
public final class StepAlignment {
  private final BitSet alignedGroups = new BitSet();
  private final int groupShift;
  private double keptMillis;

  public StepAlignment(Grid base, Grid grid, int stepsPerBlock) {
    long firstCommonMillis = Math.max(base.startMillis(), grid.startMillis());
    int stepShift = base.findStep(firstCommonMillis) - grid.findStep(firstCommonMillis);
    groupShift = stepShift / stepsPerBlock;
    for (int group = 0; group * stepsPerBlock < grid.getStepCount(); group++) {
      boolean isAligned = true;
      double groupMillis = 0;
      for (int step = group * stepsPerBlock; step < (group + 1) * stepsPerBlock; step++) {
        TimeRange kept = cutStep(base, step + groupShift * stepsPerBlock, base);
        isAligned &= kept.equals(cutStep(grid, step, base));
        groupMillis += (double) kept.endMillis() - (double) kept.startMillis();
      }
      alignedGroups.set(group, isAligned);
      keptMillis += isAligned ? groupMillis : 0;
    }
  }

  /** Returns a step group's index in the base, less its index in the grid. */
  public int getGroupShift() {
    return groupShift;
  }

  public IntStream getAlignedGroups() {
    return alignedGroups.stream();
  }

  /** Returns the total length of the base's steps in the aligned groups. */
  public double getKeptMillis() {
    return keptMillis;
  }

  private static TimeRange cutStep(Grid grid, int step, Grid base) {
    if (step < 0 || step >= grid.getStepCount()) {
      return TimeRange.EMPTY;
    }
    long startMillis = Math.max(grid.getStepStartMillis(step), base.startMillis());
    long endMillis = Math.min(grid.getStepStartMillis(step + 1), base.endMillis());
    return startMillis < endMillis ? new TimeRange(startMillis, endMillis) : TimeRange.EMPTY;
  }

  private record TimeRange(long startMillis, long endMillis) {
    static final TimeRange EMPTY = new TimeRange(0, 0);
  }
}
