package io.kelvin.client;

import java.util.function.Predicate;

/**
 * What an upload does about live tiles that conflict with it. A duplicate is a tile with another id
 * that has the same readings or is the same granule, and a variable in common.
 *
 * @param replace whether to replace other content under the same tile id, and to supersede
 *     duplicates
 * @param keepBoth whether to keep duplicates, even with {@code replace}
 * @param isInBatch accepts the ids of tiles that are uploaded together, and so are not superseded
 * @param isDryRun whether to fail with {@link io.kelvin.core.DryRun} instead of adding a tile;
 *     nodes of release 0.6.0 ignore it
 */
public record ConflictOptions(
    boolean replace, boolean keepBoth, Predicate<String> isInBatch, boolean isDryRun) {
  /** Ends no tile, even on nodes that ignore the dry run. */
  public static final ConflictOptions DRY_RUN = new ConflictOptions(false, false, _ -> true, true);

  public ConflictOptions(boolean replace, boolean keepBoth, Predicate<String> isInBatch) {
    this(replace, keepBoth, isInBatch, false);
  }
}
