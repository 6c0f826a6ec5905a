package io.kelvin.planner;

import io.kelvin.core.QueryIdentity;

/** Decides whether a query keeps its state for later ones; see journal/kept-states.md. */
final class StatePolicy {
  /**
   * Keeping this much costs a small part of the scan, which a query that is never repeated wastes.
   */
  private static final double MAX_BYTES_PER_READING = 4;

  /** Keeping this much costs tens of milliseconds. */
  private static final long SMALL_STATE_BYTES = 16 << 20;

  private StatePolicy() {}

  static boolean shouldKeepState(QueryModel model, Decomposition whole, ClusterProfile cluster) {
    double readingCount = whole.getReadingCount();
    double stateBytes =
        Math.min(
                (double) whole.getDenseBytes(),
                readingCount * model.cellsPerReading() * model.accumulator().getBytesPerCell())
            + readingCount * model.getVariableBytesPerReading();
    double capacityBytes =
        cluster.computeNodes.stream()
            .mapToDouble(node -> (double) node.getInfo().getMaxStateBytes())
            .sum();
    return QueryIdentity.permitsReuse(model.query())
        && stateBytes < capacityBytes / 2
        && (whole.sections().isRepeated()
            || stateBytes
                <= SMALL_STATE_BYTES
                    + MAX_BYTES_PER_READING * readingCount * model.cellsPerReading());
  }
}
