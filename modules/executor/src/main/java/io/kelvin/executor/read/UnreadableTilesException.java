package io.kelvin.executor.read;

import java.util.List;

/** No replica of some tiles gave intact bytes. */
public final class UnreadableTilesException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public final long[] blobIds;

  /** Those that failed at a node that responded. */
  public final long[] damagedBlobIds;

  UnreadableTilesException(List<TileReplicas> tiles) {
    super(null, null, false, false);
    blobIds = tiles.stream().mapToLong(tile -> tile.blobId).toArray();
    damagedBlobIds =
        tiles.stream()
            .filter(tile -> tile.hasDamagedReplica)
            .mapToLong(tile -> tile.blobId)
            .toArray();
  }
}
