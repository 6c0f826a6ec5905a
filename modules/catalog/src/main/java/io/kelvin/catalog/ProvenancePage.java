package io.kelvin.catalog;

import io.kelvin.protocol.proto.TileRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some tiles of a snapshot that meet a query's area and time, in order of version.
 *
 * @param nextAfterVersion where the next page starts, or null if this is the last
 */
public record ProvenancePage(
    long snapshotVersion, List<TileRecord> tiles, @Nullable Long nextAfterVersion) {}
