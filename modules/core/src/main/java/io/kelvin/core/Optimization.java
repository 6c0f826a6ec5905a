package io.kelvin.core;

import java.util.Arrays;
import java.util.Locale;

/**
 * What a query with a forced strategy can list in {@code disabled_optimizations}.
 *
 * <p>Disabling one gains no speed: it gives the textbook form of a strategy, so that the gain of
 * the optimization can be measured on a given cluster. Use it for that purpose only. The
 * measurements are in journal/strategy-study.md.
 */
public enum Optimization {
  /** Without it, every node of a group allocates and sends every cell of the group's slices. */
  SPARSE_REPLICAS,
  /** Without it, every node is the home of an equal area. */
  EQUAL_WORK_SLICES,
  /** Without it, tasks are cut in the catalog's order and assigned round-robin. */
  TASK_LOCALITY,
  /** Without it, a task runs on the node where it was first queued. */
  WORK_STEALING,
  /** Without it, readings for a remote holder are always sent one by one. */
  COMBINING,
  /** Without it, a query reads and decodes its input by itself (journal/shared-scans.md). */
  SHARED_SCANS,
  /** Without it, a query of the latest readings scans all older ones (journal/early-stop.md). */
  EARLY_STOP;

  /** Returns the optimization with the given name, or throws {@link ErrorCode#INVALID_QUERY}. */
  static Optimization fromWireName(String wireName) {
    return Arrays.stream(values())
        .filter(optimization -> optimization.getWireName().equals(wireName))
        .findFirst()
        .orElseThrow(
            () ->
                QueryFields.createError(
                    "disabled_optimizations must list some of %s, got %s",
                    Arrays.stream(values()).map(Optimization::getWireName).toList(),
                    Json.describe(wireName)));
  }

  public String getWireName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
