package io.kelvin.core;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A grid of one row, with a cell per zone. A reading counts in each zone that contains it; the scan
 * finds those with an index of the geometry (journal/zones.md).
 *
 * @param ids the labels: all Longs, or all Strings
 * @param radiusMeters of the zones that are points; 0 if there is none
 * @param geometry null if it has been uploaded, as a tile of {@link #UPLOAD_DATASET}
 */
public record ZoneMapping(
    List<Object> ids, double radiusMeters, ZoneSummary summary, @Nullable ZoneGeometry geometry)
    implements CellMapping {
  public static final String DIMENSION_NAME = "zone";

  /** The name of the operand that is a reading's distance from its zone's point. */
  public static final String DISTANCE = "distance";

  /** The dataset of uploaded geometry. A tile's id is {@link ZoneSummary#hash}. */
  public static final String UPLOAD_DATASET = "kelvin.zones";

  // The variables of such a tile: an element of ZoneGeometry.getData, and its index.
  public static final String ELEMENT_VARIABLE = "element";
  public static final String INDEX_VARIABLE = "index";

  /** Returns the error for uploaded geometry that the cluster lacks. */
  public static KelvinException createMissingUploadError(String hash) {
    return QueryFields.createError(
        "grid.zones.hash %s has not been uploaded, or was deleted from the dataset %s; run `kelvin zones upload`",
        hash, UPLOAD_DATASET);
  }

  /** Throws INVALID_QUERY unless {@code uploaded} is the geometry that this mapping describes. */
  public void checkUploadedGeometry(ZoneGeometry uploaded) {
    // Only then is the array known to be well-formed.
    if (!uploaded.computeHash().equals(summary.hash())) {
      throw createMismatchError();
    }
    ZoneSummary actual = ZoneSummary.create(uploaded, radiusMeters);
    boolean hasPointShapes = IntStream.range(0, actual.shapeCount()).anyMatch(uploaded::isPoint);
    if (actual.shapeCount() != summary.shapeCount()
        || !actual.boxes().equals(summary.boxes())
        || uploaded.getZone(actual.shapeCount() - 1) >= width()
        || hasPointShapes != hasPoints()) {
      throw createMismatchError();
    }
  }

  public KelvinException createMismatchError() {
    return QueryFields.createError(
        "grid.zones does not describe the geometry of hash %s; use what `kelvin zones upload` prints",
        summary.hash());
  }

  public boolean hasPoints() {
    return radiusMeters > 0;
  }

  public boolean hasIntegerIds() {
    return ids.getFirst() instanceof Long;
  }

  /** Returns a bound on the cells of the raster of the scan's index. */
  public int getMaxRasterCellCount() {
    return (int) Math.min(2048L * Math.max(8, width()), 1 << 19) + summary.length() / 8;
  }

  /** Returns a bound on the edges and points in the cells of that raster, counted once per cell. */
  public int getMaxEntryCount() {
    return summary.length() * 3 / 4 + getMaxRasterCellCount() / 2;
  }

  /** Returns a bound on the length of the lists of zones that cover the cells of that raster. */
  public int getMaxCoverLength() {
    return getMaxRasterCellCount() / 4 + width() + 1;
  }

  /** Returns a bound on the heap of the labels, and of the geometry if it is present. */
  public long estimateBytes() {
    long byteCount = geometry == null ? 0 : (long) summary.length() * Double.BYTES;
    for (Object id : ids) {
      byteCount += 64 + (id instanceof String text ? 2L * text.length() : 0);
    }
    return byteCount;
  }

  /**
   * Returns a bound on the heap of the scan's index and of uploaded geometry, also during its
   * construction.
   */
  public long estimateIndexBytes() {
    // The index has the shape of every 8th vertex, and its construction 3 ints per shape.
    long shapeIntCount = summary.length() / 16 + 1 + 3L * summary.shapeCount();
    return Integer.BYTES
            * (2L * getMaxRasterCellCount()
                + getMaxEntryCount()
                + getMaxCoverLength()
                + shapeIntCount)
        + (geometry == null ? (long) summary.length() * Double.BYTES : 0);
  }

  @Override
  public int width() {
    return ids.size();
  }

  @Override
  public int height() {
    return 1;
  }

  /** Returns the box of the zones' vertices. */
  @Override
  public Extent getExtent() {
    ZoneGeometry.Box box = summary.boxes().stream().reduce(ZoneGeometry.Box::union).orElseThrow();
    double margin = GreatCircles.toMaxDegrees(radiusMeters);
    return new Extent(
        box.west() - margin,
        box.south() - margin,
        box.east() - box.west() + 2 * margin,
        box.north() + margin);
  }

  @Override
  public List<String> getDimensionNames() {
    return List.of(DIMENSION_NAME);
  }

  @Override
  public long findCell(double latitude, double longitude) {
    throw new UnsupportedOperationException("a position can be in several zones");
  }

  @Override
  public Locator newLocator() {
    throw new UnsupportedOperationException("zones have no fractional cells");
  }

  @Override
  public double getCutLongitude() {
    return Double.NaN;
  }

  @Override
  public boolean intersects(Bounds bounds) {
    Bounds reach = hasPoints() ? bounds.widen(GreatCircles.toMaxDegrees(radiusMeters)) : bounds;
    for (ZoneGeometry.Box box : summary.boxes()) {
      if (reach.intersectsBox(box.west(), box.south(), box.east(), box.north())) {
        return true;
      }
    }
    return false;
  }

  /** The order of the zones is arbitrary, so the rectangle is the whole row. */
  @Override
  public void forEachRectangle(Bounds bounds, RectangleVisitor visitor) {
    if (intersects(bounds)) {
      visitor.visit(0, width(), 0, 1);
    }
  }

  @Override
  public double getDegreesPerUnit() {
    return 1;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ZoneMapping zones
        && ids.equals(zones.ids)
        && radiusMeters == zones.radiusMeters
        && summary.equals(zones.summary);
  }

  @Override
  public int hashCode() {
    return summary.hash().hashCode();
  }

  @Override
  public String toString() {
    return "ZoneMapping[zoneCount=%d, hash=%s]".formatted(width(), summary.hash());
  }
}
