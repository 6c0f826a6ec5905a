package io.kelvin.scan;

import static io.kelvin.scan.Species.DOUBLE_LANES;
import static io.kelvin.scan.Species.HALF_INTS;

import io.kelvin.core.BlockLayout;
import io.kelvin.core.Bounds;
import java.util.Arrays;
import jdk.incubator.vector.IntVector;
import org.jspecify.annotations.Nullable;

/**
 * Maps to the cells of a {@link ZoneMapping}, in rounds. A round has one zone of each reading that
 * has any left, so a page without overlapping zones takes one.
 */
final class ZoneCellMapper extends CellMapper {
  /** A reading near very many edges takes milliseconds. */
  private static final int READINGS_PER_STEP = 256;

  private final GeometryIndexes indexes;

  /** Null unless an expression reads the distance. */
  private final @Nullable PageColumn distanceColumn;

  private final double[] distances = new double[Page.LENGTH];
  private final ZoneList zoneList;

  /** The readings in mixed cells whose zones have yet to be listed. */
  private final long[] unlisted = new long[Page.WORD_COUNT];

  // The listed readings that have zones left, and the part of zoneList that has those.
  private final int[] readings = new int[Page.LENGTH];
  private final int[] starts = new int[Page.LENGTH];
  private final int[] ends = new int[Page.LENGTH];
  private int readingCount;

  private double[] latitudes = {};
  private double[] longitudes = {};
  private BatchSink sink = BatchSplitter.NO_SINK;

  ZoneCellMapper(BlockLayout layout, GeometryIndexes indexes, @Nullable PageColumn distanceColumn) {
    super(layout);
    this.indexes = indexes;
    this.distanceColumn = distanceColumn;
    zoneList = new ZoneList(layout.grid().width());
    if (distanceColumn != null) {
      distanceColumn.setValues(distances, 0);
    }
  }

  /** Sets the sink that learns of the progress within a page, and can end it. */
  void setSink(BatchSink newSink) {
    sink = newSink;
  }

  /** Maps the first round. */
  @Override
  void mapPage(
      ChunkPlan chunkPlan,
      PageColumn latitudeColumn,
      PageColumn longitudeColumn,
      int layer,
      long[] selection,
      int start,
      int count) {
    latitudes = latitudeColumn.getValues();
    longitudes = longitudeColumn.getValues();
    readingCount = 0;
    Arrays.fill(unlisted, 0);
    Page.intersect(selection, latitudeColumn.getPresent(), selection);
    int zone =
        latitudeColumn.isConstant() && longitudeColumn.isConstant()
            ? findOnlyZone()
            : ZoneIndex.MIXED;
    if (zone >= 0) {
      Arrays.fill(columns, 0, count, zone);
    } else {
      classifyReadings(selection, count);
    }
    Arrays.fill(distances, 0, distanceColumn == null ? 0 : count, Double.NaN);
    addRound(layer, selection, count);
  }

  /** Replaces {@code selection} with the next round, or returns false if there is none. */
  boolean tryMapNextRound(int layer, long[] selection, int count) {
    if ((readingCount == 0 && Page.isEmpty(unlisted)) || !sink.isActive()) {
      return false;
    }
    sink.recordProgress();
    Arrays.fill(selection, 0);
    addRound(layer, selection, count);
    return true;
  }

  /** Returns the zone of the first reading if that is its only one, and polygons. */
  private int findOnlyZone() {
    ZoneIndex index = indexes.getZoneIndex();
    return Double.isNaN(latitudes[0] + longitudes[0])
        ? ZoneIndex.MIXED
        : index.classifyBounds(
            Bounds.normalize(longitudes[0], latitudes[0], longitudes[0], latitudes[0], 0, 0));
  }

  /** Leaves selected the readings whose raster cell has one zone, and finds the unlisted ones. */
  private void classifyReadings(long[] selection, int count) {
    int first = Page.findSelected(selection, 0);
    if (first < 0) {
      return;
    }
    ZoneIndex index = indexes.getZoneIndex();
    // A reading that the turn of the first one leaves outside the raster is listed.
    double middle = (index.columns.min() + index.columns.max()) / 2;
    double shift = 360 * Math.rint((longitudes[first] - middle) / 360);
    mapToAxis(latitudes, index.rows, 0, rows, count);
    mapToAxis(longitudes, index.columns, shift, columns, count);
    index.classifyCells(rows, columns, cells, columns, count);
    SelectionKernels.extractEqual(columns, ZoneIndex.MIXED, selection, unlisted);
    testEdges(index, shift);
    Page.unite(selection, unlisted, selection);
    SelectionKernels.extractEqual(columns, ZoneIndex.MIXED, selection, unlisted);
    AxisKernels.deselectNegative(columns, columns, selection, count);
  }

  /**
   * Finds the zone of the unlisted readings that have one, for those of a vector and cell at once.
   */
  private void testEdges(ZoneIndex index, double shift) {
    for (int first = Page.findSelected(unlisted, 0); first >= 0; ) {
      int start = first & -DOUBLE_LANES;
      long remaining = (unlisted[start >>> 6] >>> start) & ((1L << DOUBLE_LANES) - 1);
      while (remaining != 0) {
        int cell = cells[start + Long.numberOfTrailingZeros(remaining)];
        long lanes = remaining & IntVector.fromArray(HALF_INTS, cells, start).eq(cell).toLong();
        remaining &= ~lanes;
        if (index.canTestEdges(cell)) {
          index.testEdges(cell, latitudes, longitudes, shift, start, lanes, columns);
        }
      }
      first = Page.findSelected(unlisted, start + DOUBLE_LANES);
    }
  }

  private static void mapToAxis(
      double[] degrees, Axis axis, double shift, int[] indices, int count) {
    AxisKernels.mapRange(
        degrees, axis.min() + shift, axis.max() + shift, 0, axis.scale(), indices, count);
  }

  /** Adds the next zone of each listed reading to the round, and maps that. */
  private void addRound(int layer, long[] selection, int count) {
    ZoneIndex index = indexes.getZoneIndex();
    if (readingCount == 0) {
      listReadings(index);
    }
    int remainingCount = 0;
    for (int position = 0; position < readingCount; position++) {
      int reading = readings[position];
      columns[reading] = zoneList.zones[starts[position]];
      selection[reading >>> 6] |= 1L << reading;
      if (distanceColumn != null) {
        distances[reading] =
            index.computeDistance(columns[reading], latitudes[reading], longitudes[reading]);
      }
      readings[remainingCount] = reading;
      starts[remainingCount] = starts[position] + 1;
      ends[remainingCount] = ends[position];
      remainingCount += starts[remainingCount] < ends[remainingCount] ? 1 : 0;
    }
    readingCount = remainingCount;
    if (distanceColumn != null) {
      distanceColumn.setValues(distances, count);
    }
    Arrays.fill(rows, 0, count, 0);
    combineIndices(layer, count);
  }

  private void listReadings(ZoneIndex index) {
    zoneList.clear();
    int listedCount = 0;
    for (int reading = Page.findSelected(unlisted, 0);
        reading >= 0 && !zoneList.isFull();
        reading = Page.findSelected(unlisted, reading)) {
      Page.deselect(unlisted, reading);
      readings[readingCount] = reading;
      starts[readingCount] = zoneList.length;
      index.listZones(latitudes[reading], longitudes[reading], zoneList);
      zoneList.endReading();
      ends[readingCount] = zoneList.length;
      readingCount += starts[readingCount] < zoneList.length ? 1 : 0;
      if (++listedCount % READINGS_PER_STEP == 0) {
        sink.recordProgress();
      }
    }
  }
}
