package io.kelvin.scan;

import static io.kelvin.format.TileIndex.LAT_COLUMN;
import static io.kelvin.format.TileIndex.LON_COLUMN;

import io.kelvin.core.BlockLayout;
import io.kelvin.core.Bounds;
import io.kelvin.core.BucketFilter;
import io.kelvin.format.TileIndex;

/** Reads no coordinates of a chunk within one zone, and the exact ones of any other. */
record ZoneCoordinatePlanner(BlockLayout layout, GeometryIndexes indexes)
    implements CoordinatePlanner {
  @Override
  public boolean reachesCells(Bounds bounds) {
    return indexes.getZoneIndex().classifyBounds(bounds) != ZoneIndex.NO_ZONE;
  }

  @Override
  public Plan planChunk(
      TileIndex index,
      int chunk,
      int layer,
      boolean needsMask,
      boolean[] isNeeded,
      int[] sourceColumns,
      ValueRange[] ranges) {
    int zone = indexes.getZoneIndex().classifyBounds(index.getBounds(chunk));
    boolean needsCoordinates = needsMask || ranges[LAT_COLUMN].mayBeMissing() || zone < 0;
    isNeeded[LAT_COLUMN] |= needsCoordinates;
    isNeeded[LON_COLUMN] |= needsCoordinates;
    int blockKey = zone < 0 || layer < 0 ? -1 : CellMapper.getBlockKey(layout, layer, 0, zone);
    return new Plan(
        new BucketFilter[] {BucketFilter.ALL, BucketFilter.ALL}, Double.NaN, null, null, blockKey);
  }
}
