package io.kelvin.catalog;

import io.kelvin.protocol.proto.DeletedTiles;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One step of a deletion of tiles.
 *
 * @param versions the tiles to name in a DeleteTiles command
 * @param versionBounds the live ones, as ranges for a StartDeletion command
 * @param liveTiles those of them that the command would end now
 * @param nextAfterVersion where the next step starts, or null after the last
 */
public record DeletionBatch(
    List<Long> versions,
    List<Long> versionBounds,
    DeletedTiles liveTiles,
    @Nullable Long nextAfterVersion) {
  /** The most tiles that one step examines, and that one command ends. */
  public static final int MAX_TILE_COUNT = 1024;
}
