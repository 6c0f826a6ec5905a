package io.kelvin.ingest.source;

import io.kelvin.format.PackedColumn;
import java.util.List;

/** The boundaries that a file gives for its readings: four corners, or two edges per axis. */
public interface CellBoundaries {
  /** Returns the paths of the two variables. */
  String getDescription();

  long estimateHeapBytes();

  /** Returns whether a reading with a missing corner gets its corners from its neighbours. */
  default boolean allowsEstimates() {
    return false;
  }

  /** Returns one column per corner or edge, or none if they do not apply to the readings. */
  List<PackedColumn> readLatitudes();

  List<PackedColumn> readLongitudes();
}
