package io.kelvin.catalog;

import io.kelvin.core.Bounds;
import org.jspecify.annotations.Nullable;

/** A reference to one row of a block, which is valid until the next purge. */
record Tile(Dataset.NumberedBlock owner, int row) {
  RowBlock getBlock() {
    return owner.block();
  }

  DatasetSummary getSummary() {
    return owner.dataset().summary();
  }

  int getHandle() {
    return owner.getHandle(row);
  }

  long getVersion() {
    return getBlock().getVersion(row);
  }

  long getEndVersion() {
    return getBlock().getEndVersion(row);
  }

  boolean isLive() {
    return getEndVersion() == 0;
  }

  long getBlobId() {
    return getBlock().getBlobId(row);
  }

  int getTileIdHash() {
    return getBlock().getTileIdHash(row);
  }

  int getReplicaSetId() {
    return getBlock().getReplicaSetId(row);
  }

  /** Returns null if no reading has valid coordinates. */
  @Nullable Bounds getBounds() {
    return getBlock().getBounds(row);
  }

  TileDetails getDetails() {
    return getBlock().getDetails(row);
  }
}
