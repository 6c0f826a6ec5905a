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
 */
public record ConflictOptions(boolean replace, boolean keepBoth, Predicate<String> isInBatch) {}
