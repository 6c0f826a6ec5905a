package io.kelvin.ingest.source;

import io.kelvin.format.PackedColumn;
import java.util.List;

/** The boundaries that a file gives for its readings: four corners, or two edges per axis. */
public interface CellBoundaries {
  /** Returns the paths of the two variables. */
  String getDescription();

  long estimateHeapBytes();

  /** Returns one column per corner or edge. */
  List<PackedColumn> readLatitudes();

  List<PackedColumn> readLongitudes();
}
