package io.kelvin.planner;

import static io.kelvin.planner.CostTerm.ALLOCATED_BYTE;
import static io.kelvin.planner.CostTerm.BUSIEST_DISK_SECOND;
import static io.kelvin.planner.CostTerm.BUSIEST_HOLDER_BYTE;
import static io.kelvin.planner.CostTerm.BUSIEST_STORAGE_BYTE;
import static io.kelvin.planner.CostTerm.BUSIEST_STORAGE_RANGE;
import static io.kelvin.planner.CostTerm.DECODING_UNIT;
import static io.kelvin.planner.CostTerm.DRIVER_BINDING;
import static io.kelvin.planner.CostTerm.LOAD;
import static io.kelvin.planner.CostTerm.MERGED_BYTE;
import static io.kelvin.planner.CostTerm.MESSAGE;
import static io.kelvin.planner.CostTerm.NODE_MERGED_BYTE;
import static io.kelvin.planner.CostTerm.NODE_READ_BYTE;
import static io.kelvin.planner.CostTerm.NODE_SHUFFLED_BYTE;
import static io.kelvin.planner.CostTerm.QUERY;
import static io.kelvin.planner.CostTerm.QUEUED_DISK_READ;
import static io.kelvin.planner.CostTerm.ROUND_TRIP;
import static io.kelvin.planner.CostTerm.SCALE;
import static io.kelvin.planner.CostTerm.SHARED_CORE;
import static io.kelvin.planner.CostTerm.SLICE;
import static io.kelvin.planner.CostTerm.STORED_RESULT_BYTE;

import java.util.List;

/**
 * The work of a plan, and the formula that turns it into time.
 *
 * @param amounts by {@link CostTerm}
 * @param scanCoreCount the mean number of cores that run tasks, the idle ones of the tail excluded
 * @param finishCoreCount the same for finishing slices
 */
@SuppressWarnings("ArrayRecordComponent")
record Workload(double[] amounts, double scanCoreCount, double finishCoreCount) {

  /** Returns the time from the start of planning until the last slice is stored. */
  double predictSeconds(double[] rates) {
    double sharedRate = rates[SHARED_CORE.getIndex()];
    double scanSeconds =
        computeSmoothMaximum(
            sumSeconds(DECODING_UNIT, MESSAGE, rates)
                * computeSmoothMaximum(1 / scanCoreCount, sharedRate),
            computeSmoothMaximum(
                getSeconds(DRIVER_BINDING, rates), getSeconds(BUSIEST_HOLDER_BYTE, rates)),
            computeSmoothMaximum(
                sumSeconds(BUSIEST_STORAGE_BYTE, BUSIEST_STORAGE_RANGE, rates),
                getSeconds(BUSIEST_DISK_SECOND, rates)),
            sumSeconds(NODE_READ_BYTE, NODE_SHUFFLED_BYTE, rates));
    double finishSeconds =
        computeSmoothMaximum(
            sumSeconds(MERGED_BYTE, SLICE, rates)
                * computeSmoothMaximum(1 / finishCoreCount, sharedRate),
            sumSeconds(NODE_MERGED_BYTE, STORED_RESULT_BYTE, rates));
    return (sumSeconds(QUERY, ROUND_TRIP, rates) + scanSeconds + finishSeconds)
            * (1 + getSeconds(LOAD, rates))
            * rates[SCALE.getIndex()]
        + amounts[LOAD.getIndex()] * getSeconds(QUEUED_DISK_READ, rates);
  }

  /** Returns the time without the work that grows with the replicas of slices. */
  double predictSecondsWithoutReplicas(double[] rates) {
    double[] remaining = amounts.clone();
    for (CostTerm term :
        List.of(ALLOCATED_BYTE, MESSAGE, BUSIEST_HOLDER_BYTE, MERGED_BYTE, NODE_MERGED_BYTE)) {
      remaining[term.getIndex()] = 0;
    }
    return new Workload(remaining, scanCoreCount, finishCoreCount).predictSeconds(rates);
  }

  /** Returns the CPU time on all nodes together. */
  double predictCoreSeconds(double[] rates) {
    return (sumSeconds(QUERY, MESSAGE, rates) + sumSeconds(MERGED_BYTE, SLICE, rates))
        * rates[SCALE.getIndex()];
  }

  private double getSeconds(CostTerm term, double[] rates) {
    return sumSeconds(term, term, rates);
  }

  private double sumSeconds(CostTerm first, CostTerm last, double[] rates) {
    double seconds = 0;
    for (int index = first.getIndex(); index <= last.getIndex(); index++) {
      seconds += amounts[index] * rates[index];
    }
    return seconds;
  }

  private static double computeSmoothMaximum(
      double first, double second, double third, double fourth) {
    return computeSmoothMaximum(
        computeSmoothMaximum(first, second), computeSmoothMaximum(third, fourth));
  }

  /** A smooth maximum, since the stages of a pipeline overlap, but not perfectly. */
  private static double computeSmoothMaximum(double first, double second) {
    return Math.sqrt(Math.sqrt(first * first * first * first + second * second * second * second));
  }
}
