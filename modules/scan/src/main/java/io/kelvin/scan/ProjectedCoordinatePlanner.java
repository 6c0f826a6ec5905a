package io.kelvin.scan;

import static io.kelvin.format.TileIndex.LAT_COLUMN;
import static io.kelvin.format.TileIndex.LON_COLUMN;

import io.kelvin.core.BucketFilter;
import io.kelvin.core.ProjectedMapping;
import io.kelvin.format.TileIndex;

/** Reads exact coordinates, since cell edges are curved, unless a chunk lies within one cell. */
record ProjectedCoordinatePlanner(ProjectedMapping mapping) implements CoordinatePlanner {
  @Override
  public Plan planChunk(
      TileIndex index,
      int chunk,
      int step,
      boolean needsMask,
      boolean[] isNeeded,
      int[] sourceColumns,
      ValueRange[] ranges) {
    boolean needsCoordinates =
        needsMask
            || ranges[LAT_COLUMN].mayBeMissing()
            || !mapping.isWithinOneCell(index.getBounds(chunk));
    isNeeded[LAT_COLUMN] |= needsCoordinates;
    isNeeded[LON_COLUMN] |= needsCoordinates;
    return new Plan(
        new BucketFilter[] {BucketFilter.ALL, BucketFilter.ALL}, Double.NaN, null, null, -1);
  }
}
