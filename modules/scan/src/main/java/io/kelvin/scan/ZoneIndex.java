package io.kelvin.scan;

import static io.kelvin.scan.Edge.MARGIN;
import static io.kelvin.scan.Species.INTS;
import static io.kelvin.scan.Species.INT_LANES;

import io.kelvin.core.Bounds;
import io.kelvin.core.GreatCircles;
import io.kelvin.core.ZoneGeometry;
import io.kelvin.core.ZoneMapping;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;

/**
 * Finds the zones of positions and of chunks, by the rule of {@link MaskIndex}. Immutable once
 * {@link ZoneIndexBuilder} has filled it.
 *
 * <p>Each cell of a raster has the zones that cover it, and the edges and points near it. As in an
 * {@link EdgeIndex}, only those edges take part in the exact test.
 */
final class ZoneIndex {
  static final int NO_ZONE = -1;

  /** The positions need {@link #listZones}. */
  static final int MIXED = -2;

  // The bits of an entry, beside its vertex.
  static final int CONSTANT_TERM_BIT = 1 << 30;
  static final int POINT_BIT = 1 << 29;
  static final int LAST_OF_SHAPE_BIT = 1 << 28;
  private static final int VERTEX_MASK = LAST_OF_SHAPE_BIT - 1;

  private static final int SHAPE_STRIDE = 8;

  /** Larger bounds are taken to be mixed. */
  private static final int MAX_CLASSIFIED_CELL_COUNT = 1 << 14;

  final ZoneGeometry geometry;
  private final double radiusMeters;
  private final double maxRadiusDegrees;
  final Axis rows;
  final Axis columns;
  private final int lastRepeatedColumn;
  private final int firstRepeatingColumn;

  /** The shape of every {@link #SHAPE_STRIDE}-th vertex. */
  private final int[] shapesByStride;

  /**
   * By cell, twice its cover, plus 1 if it is mixed. A cover is a zone, {@link #NO_ZONE}, or -2
   * less an offset in {@link #coverLists}.
   */
  final int[] states;

  /** Each list is a length, and that many zones. */
  final int[] coverLists;

  final int[] cellStarts;

  /** The first vertices of the edges and points near each cell, ascending within a cell. */
  final int[] entries;

  ZoneIndex(ZoneMapping zones, ZoneGeometry geometry, Axis rows, Axis columns, int entryCount) {
    this.geometry = geometry;
    this.rows = rows;
    this.columns = columns;
    radiusMeters = zones.radiusMeters();
    maxRadiusDegrees = GreatCircles.toMaxDegrees(radiusMeters);
    boolean repeatsMeridians = columns.min() + 360 <= columns.max() + MARGIN;
    lastRepeatedColumn = repeatsMeridians ? columns.getIndex(columns.max() - 360 + MARGIN) : -1;
    firstRepeatingColumn =
        repeatsMeridians ? columns.getIndex(columns.min() + 360 - MARGIN) : columns.count();
    states = new int[rows.count() * columns.count()];
    cellStarts = new int[states.length + 1];
    coverLists = new int[zones.getMaxCoverLength()];
    entries = new int[entryCount];
    shapesByStride = new int[Math.ceilDiv(geometry.getVertexCount(), SHAPE_STRIDE)];
    for (int stride = 0, shape = 0; stride < shapesByStride.length; stride++) {
      shape = advanceShape(shape, stride * SHAPE_STRIDE);
      shapesByStride[stride] = shape;
    }
  }

  int findShape(int vertex) {
    return advanceShape(shapesByStride[vertex / SHAPE_STRIDE], vertex);
  }

  private int advanceShape(int firstShape, int vertex) {
    int shape = firstShape;
    while (geometry.getEndVertex(shape) <= vertex) {
      shape++;
    }
    return shape;
  }

  /** Returns the only zone of each position in a cell, {@link #NO_ZONE} or {@link #MIXED}. */
  private int classifyCell(int cell) {
    int state = states[cell];
    return (state & 1) == 0 ? state >> 1 : MIXED;
  }

  /**
   * Writes each reading's raster cell to {@code cells}, or -1 if its column is, and its {@link
   * #classifyCell} to {@code zones}. A row of -1 is in no zone. A column of -1 is mixed, since the
   * raster may have its meridian 360 degrees away.
   */
  void classifyCells(int[] rowIndices, int[] columnIndices, int[] cells, int[] zones, int count) {
    int columnCount = columns.count();
    for (int index = 0; index < count; index += INT_LANES) {
      IntVector column = IntVector.fromArray(INTS, columnIndices, index);
      IntVector.fromArray(INTS, rowIndices, index)
          .max(0)
          .min(rows.count() - 1)
          .mul(columnCount)
          .add(column.min(columnCount - 1))
          .blend(-1, column.lt(0))
          .intoArray(cells, index);
    }
    for (int index = 0; index < count; index++) {
      zones[index] = states[Math.max(cells[index], 0)];
    }
    for (int index = 0; index < count; index += INT_LANES) {
      IntVector state = IntVector.fromArray(INTS, zones, index);
      state
          .lanewise(VectorOperators.ASHR, 1)
          .blend(MIXED, state.and(1).eq(1).or(IntVector.fromArray(INTS, cells, index).lt(0)))
          .blend(NO_ZONE, IntVector.fromArray(INTS, rowIndices, index).lt(0))
          .intoArray(zones, index);
    }
  }

  /** Returns whether {@link #testEdges} applies to a cell, which may be -1. */
  boolean canTestEdges(int cell) {
    return radiusMeters == 0
        && cell >= 0
        && states[cell] >> 1 >= NO_ZONE
        && !hasSecondColumn(cell % columns.count());
  }

  /** Returns whether the raster also has some of the column's meridians 360 degrees away. */
  boolean hasSecondColumn(int column) {
    return column <= lastRepeatedColumn || column >= firstRepeatingColumn;
  }

  /**
   * Does the exact test for the readings {@code start + lane} of one cell, for each bit of {@code
   * lanes} within one vector. Writes each one's zone, {@link #NO_ZONE}, or {@link #MIXED} for
   * several.
   *
   * @param shift is subtracted from the longitudes
   */
  void testEdges(
      int cell,
      double[] latitudes,
      double[] longitudes,
      double shift,
      int start,
      long lanes,
      int[] zones) {
    double meridian = columns.getValue(cell % columns.count() + 0.5);
    int cover = states[cell] >> 1;
    long assigned = cover == NO_ZONE ? 0 : lanes;
    long repeated = 0;
    long inside = 0;
    fillLanes(zones, start, lanes, cover);
    for (int entry = cellStarts[cell]; entry < cellStarts[cell + 1]; entry++) {
      int bits = entries[entry];
      inside ^= getEdge(entry).getTerms(latitudes, longitudes, start, shift, meridian);
      inside ^= (bits & CONSTANT_TERM_BIT) != 0 ? -1L : 0;
      if ((bits & LAST_OF_SHAPE_BIT) != 0 && (inside &= lanes) != 0) {
        fillLanes(zones, start, inside, geometry.getZone(findShape(bits & VERTEX_MASK)));
        repeated |= inside & assigned;
        assigned |= inside;
        inside = 0;
      }
    }
    fillLanes(zones, start, repeated, MIXED);
  }

  private static void fillLanes(int[] zones, int start, long lanes, int zone) {
    for (long rest = lanes; rest != 0; rest &= rest - 1) {
      zones[start + Long.numberOfTrailingZeros(rest)] = zone;
    }
  }

  /** Like {@link #classifyCell}, for the positions within the bounds. */
  int classifyBounds(Bounds bounds) {
    int zone = NO_ZONE;
    for (int shift = -720; shift <= 360; shift += 360) {
      int shiftedZone =
          classifyBox(
              bounds.west() + shift - MARGIN,
              bounds.south(),
              bounds.east() + shift + MARGIN,
              bounds.north());
      if (shiftedZone != NO_ZONE) {
        zone = zone == NO_ZONE ? shiftedZone : MIXED;
      }
    }
    return zone;
  }

  /** The cells along the raster's edges are in no zone, or mixed, like all that is beyond them. */
  private int classifyBox(double west, double south, double east, double north) {
    if (!columns.overlaps(west, east) || !rows.overlaps(south, north)) {
      return NO_ZONE;
    }
    int firstRow = rows.getIndex(south);
    int firstColumn = columns.getIndex(west);
    int lastRow = rows.getIndex(north);
    int lastColumn = columns.getIndex(east);
    if ((lastRow - firstRow + 1) * (lastColumn - firstColumn + 1) > MAX_CLASSIFIED_CELL_COUNT) {
      return MIXED;
    }
    int zone = classifyCell(firstRow * columns.count() + firstColumn);
    for (int row = firstRow; row <= lastRow && zone != MIXED; row++) {
      for (int column = firstColumn; column <= lastColumn; column++) {
        zone = classifyCell(row * columns.count() + column) == zone ? zone : MIXED;
      }
    }
    return zone;
  }

  /** Adds the zones that contain a reading with valid coordinates to {@code output}. */
  void listZones(double latitude, double storedLongitude, ZoneList output) {
    double longitude = wrapLongitude(storedLongitude);
    if (rows.overlaps(latitude, latitude)) {
      for (int shift = -360; shift <= 360; shift += 360) {
        if (columns.overlaps(longitude + shift, longitude + shift)) {
          listZonesOfCell(latitude, longitude, shift, output);
        }
      }
    }
  }

  private void listZonesOfCell(
      double storedLatitude, double longitude, int shift, ZoneList output) {
    double latitude = storedLatitude == 90 ? MaskIndex.MAX_LATITUDE : storedLatitude;
    int column = columns.getIndex(longitude + shift);
    int cell = rows.getIndex(latitude) * columns.count() + column;
    int cover = states[cell] >> 1;
    if (cover >= 0) {
      output.addZone(cover);
    } else if (cover != NO_ZONE) {
      int offset = -2 - cover;
      for (int index = 1; index <= coverLists[offset]; index++) {
        output.addZone(coverLists[offset + index]);
      }
    }
    double meridian = columns.getValue(column + 0.5);
    boolean isInside = false;
    for (int entry = cellStarts[cell]; entry < cellStarts[cell + 1]; entry++) {
      int bits = entries[entry];
      int vertex = bits & VERTEX_MASK;
      if ((bits & POINT_BIT) != 0) {
        isInside = isWithinRadius(vertex, storedLatitude, longitude);
      } else {
        isInside ^=
            ((bits & CONSTANT_TERM_BIT) != 0)
                ^ getEdge(entry).getTerm(latitude, longitude + shift, meridian);
      }
      if (isInside && (bits & LAST_OF_SHAPE_BIT) != 0) {
        output.addZone(geometry.getZone(findShape(vertex)));
        isInside = false;
      }
    }
  }

  private boolean isWithinRadius(int vertex, double latitude, double longitude) {
    return Math.abs(latitude - geometry.getLatitude(vertex)) <= maxRadiusDegrees
        && computeMeters(vertex, latitude, longitude) <= radiusMeters;
  }

  /** Returns a reading's distance from its zone's point, or NaN if the zone is polygons. */
  double computeDistance(int zone, double latitude, double storedLongitude) {
    int low = 0;
    for (int high = geometry.getShapeCount() - 1; low < high; ) {
      int middle = (low + high) >>> 1;
      if (geometry.getZone(middle) < zone) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return geometry.isPoint(low)
        ? computeMeters(geometry.getStartVertex(low), latitude, wrapLongitude(storedLongitude))
        : Double.NaN;
  }

  private double computeMeters(int vertex, double latitude, double longitude) {
    return GreatCircles.computeMeters(
        latitude,
        longitude,
        geometry.getLatitude(vertex),
        wrapLongitude(geometry.getLongitude(vertex)));
  }

  private static double wrapLongitude(double longitude) {
    return longitude >= 180 ? longitude - 360 : longitude < -180 ? longitude + 360 : longitude;
  }

  int getVertex(int entry) {
    return entries[entry] & VERTEX_MASK;
  }

  Edge getEdge(int entry) {
    return Edge.create(/* polygon= */ 0, geometry.getData(), 2 * getVertex(entry));
  }
}
