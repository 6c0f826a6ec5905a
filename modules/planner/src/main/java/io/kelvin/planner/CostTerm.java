package io.kelvin.planner;

import java.util.Locale;

/**
 * The terms of the time model. A plan has an amount of each, and a cluster has a rate for each.
 *
 * <p>A rate starts from a speed that the nodes measure, times the term's weight. The weights are
 * proportions between kinds of work, good to a small factor; {@link Calibrator} corrects them.
 */
enum CostTerm {
  // Latency.
  QUERY(Basis.SCAN, 1.5e8),
  SECTION(Basis.SCAN, 4e3),
  NODE(Basis.SCAN, 3e6),
  ROUND_TRIP(Basis.SCAN, 1e7),

  // The CPU time of tasks, which all cores share.
  DECODING_UNIT(Basis.SCAN, 1),
  EXPRESSION_UNIT(Basis.SCAN, 1),
  ACCUMULATION_UNIT(Basis.SCAN, 1),
  READ_BYTE(Basis.SCAN, 5),
  TASK(Basis.SCAN, 4e6),
  CHUNK_RANGE(Basis.SCAN, 1e5),
  TOUCHED_BYTE(Basis.SCAN, 1),
  ALLOCATED_BYTE(Basis.SCAN, 5),
  SHUFFLED_BYTE(Basis.SCAN, 40),
  MESSAGE(Basis.SCAN, 3e6),

  // Resources that work in parallel with those cores.
  DRIVER_BINDING(Basis.SCAN, 1e5),
  BUSIEST_HOLDER_BYTE(Basis.SCAN, 20),
  BUSIEST_STORAGE_BYTE(Basis.STORAGE_LINK, 1),
  BUSIEST_STORAGE_RANGE(Basis.SCAN, 1e5),
  BUSIEST_DISK_SECOND(Basis.NONE, 1),
  NODE_READ_BYTE(Basis.STORAGE_LINK, 1),
  NODE_SHUFFLED_BYTE(Basis.PEER_LINK, 1),

  // Finishing slices.
  MERGED_BYTE(Basis.SCAN, 30),
  RESULT_BYTE(Basis.ENCODING, 1.5),
  SLICE(Basis.SCAN, 1e7),
  NODE_MERGED_BYTE(Basis.PEER_LINK, 1),
  STORED_RESULT_BYTE(Basis.STORAGE_LINK, 0.5),

  /** The inverse of the number of cores that can run at once, if nodes share machines. */
  SHARED_CORE(Basis.INVERSE_CORE_COUNT, 0.5),

  /** The slowdown per other query on a node. */
  LOAD(Basis.NONE, 0.6),

  /** The reads of one disk that each other query on a node has queued ahead of this one's. */
  QUEUED_DISK_READ(Basis.NONE, 20),

  /** A factor on the whole time, which absorbs what slows every kind of work alike. */
  SCALE(Basis.NONE, 1);

  /** What a weight is multiplied by. */
  enum Basis {
    SCAN,
    ENCODING,
    STORAGE_LINK,
    PEER_LINK,
    INVERSE_CORE_COUNT,
    NONE
  }

  static final int COUNT = values().length;

  final Basis basis;
  final double weight;

  CostTerm(Basis basis, double weight) {
    this.basis = basis;
    this.weight = weight;
  }

  /** Returns the standard deviation of the logarithm of the true rate over the initial one. */
  double getUncertainty() {
    return switch (this) {
      case SHARED_CORE, BUSIEST_STORAGE_BYTE, BUSIEST_STORAGE_RANGE, QUEUED_DISK_READ -> 1.5;
      case LOAD -> 0.4;
      default -> 0.8;
    };
  }

  String getWireName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the index of this term in arrays of amounts and rates. */
  @SuppressWarnings("EnumOrdinal")
  int getIndex() {
    return ordinal();
  }
}
