package io.kelvin.catalog;

import io.kelvin.core.Bounds;
import io.kelvin.protocol.proto.TileSection;
import org.jspecify.annotations.Nullable;

/** A reference to one row of a block, which is valid until the next purge. */
record Tile(Dataset.NumberedBlock owner, int row) implements SectionedFile {
  RowBlock getBlock() {
    return owner.block();
  }

  DatasetSummary getSummary() {
    return owner.dataset().summary();
  }

  DatasetFiles getFiles() {
    return owner.dataset().files();
  }

  boolean hasFile() {
    return getBlock().hasFile(row);
  }

  /** Returns whether the present layout has the tile's readings in segments. */
  boolean isCompacted() {
    return !isFileInLayout(Long.MAX_VALUE);
  }

  /** Returns whether a layout that is still retained has the tile's own file. */
  boolean isFileInLayout(long layoutVersion) {
    long retiredVersion = getFiles().getRetiredVersion(getBlobId());
    return hasFile() && (retiredVersion == 0 || retiredVersion > layoutVersion);
  }

  /** Returns whether the tile counts in {@code FileLayout.uncompacted_tile_count}. */
  boolean awaitsCompaction() {
    return isLive() && !isCompacted() && getBounds() != null;
  }

  @Override
  public int visitSections(SectionVisitor visitor) {
    return getBlock().visitSections(row, visitor);
  }

  /** Excludes the readings that ingest has dropped for their invalid coordinates. */
  long countStoredReadings() {
    return listSections().stream().mapToLong(TileSection::getReadingCount).sum();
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

  @Override
  public long getBlobId() {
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
