package io.kelvin.catalog;

import io.kelvin.core.Bounds;
import org.jspecify.annotations.Nullable;

/** A reference to one row of a segment, which is valid until the next purge. */
record Tile(Dataset.NumberedSegment owner, int row) {
  Segment getSegment() {
    return owner.segment();
  }

  DatasetSummary getSummary() {
    return owner.dataset().summary();
  }

  int getHandle() {
    return owner.getHandle(row);
  }

  long getVersion() {
    return getSegment().getVersion(row);
  }

  long getEndVersion() {
    return getSegment().getEndVersion(row);
  }

  boolean isLive() {
    return getEndVersion() == 0;
  }

  long getBlobId() {
    return getSegment().getBlobId(row);
  }

  int getTileIdHash() {
    return getSegment().getTileIdHash(row);
  }

  int getReplicaSetId() {
    return getSegment().getReplicaSetId(row);
  }

  /** Returns null if no reading has valid coordinates. */
  @Nullable Bounds getBounds() {
    return getSegment().getBounds(row);
  }

  TileDetails getDetails() {
    return getSegment().getDetails(row);
  }
}
