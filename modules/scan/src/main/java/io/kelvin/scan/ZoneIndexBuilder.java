package io.kelvin.scan;

import static io.kelvin.scan.Edge.MARGIN;

import io.kelvin.core.ZoneGeometry;
import io.kelvin.core.ZoneMapping;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Builds the finest {@link ZoneIndex} that stays within {@link ZoneMapping#estimateIndexBytes}. */
final class ZoneIndexBuilder {
  /** Receives a range of cells that the edge or point at {@code vertex} is near. */
  @FunctionalInterface
  private interface EntryVisitor {
    void visitEntries(int vertex, int startCell, int endCell);
  }

  private static final int VERTICES_PER_STEP = 256;

  private final ZoneMapping zones;
  private final ZoneGeometry geometry;
  private final Axis rows;
  private final Axis columns;
  private final Runnable onStep;

  // The polygons that contain the sweep's position, and the position of each in that list.
  private final int[] activeShapes;
  private final int[] activePositions;
  private int activeCount;

  /** By shape, the last cell that has one of its edges, plus 1. */
  private final int[] lastCells;

  private int coverLength;
  private long entryCount;

  private ZoneIndexBuilder(
      ZoneMapping zones, ZoneGeometry geometry, Axis rows, Axis columns, Runnable onStep) {
    this.zones = zones;
    this.geometry = geometry;
    this.rows = rows;
    this.columns = columns;
    this.onStep = onStep;
    activeShapes = new int[geometry.getShapeCount()];
    activePositions = new int[geometry.getShapeCount()];
    lastCells = new int[geometry.getShapeCount()];
  }

  /** Can take seconds. It calls {@code onStep} every few milliseconds, which may throw. */
  static ZoneIndex buildIndex(ZoneMapping zones, ZoneGeometry geometry, Runnable onStep) {
    ZoneGeometry.Box box =
        IntStream.range(0, geometry.getShapeCount())
            .mapToObj(shape -> geometry.getBox(shape, zones.radiusMeters()))
            .reduce(ZoneGeometry.Box::union)
            .orElseThrow();
    double aspectRatio =
        (box.east() - box.west() + 2 * MARGIN) / (box.north() - box.south() + 2 * MARGIN);
    // A raster of one cell has an entry per vertex and no cover, so it always fits.
    for (int cellCount = zones.getMaxRasterCellCount(); ; cellCount = Math.ceilDiv(cellCount, 2)) {
      int columnCount = Math.clamp((long) Math.sqrt(cellCount * aspectRatio), 1, cellCount);
      Axis rows = Axis.of(box.south() - MARGIN, box.north() + MARGIN, cellCount / columnCount);
      Axis columns = Axis.of(box.west() - MARGIN, box.east() + MARGIN, columnCount);
      ZoneIndex index = new ZoneIndexBuilder(zones, geometry, rows, columns, onStep).tryBuild();
      if (index != null) {
        return index;
      }
    }
  }

  private @Nullable ZoneIndex tryBuild() {
    visitEntries((_, startCell, endCell) -> entryCount += endCell - startCell);
    if (entryCount > zones.getMaxEntryCount()) {
      return null;
    }
    ZoneIndex index = new ZoneIndex(zones, geometry, rows, columns, (int) entryCount);
    sortEntries(index);
    for (int row = 0; row < rows.count(); row++) {
      if (!trySweepRow(index, row)) {
        return null;
      }
    }
    return index;
  }

  /** Visits the vertices in descending order. It stops once the entries exceed their limit. */
  private void visitEntries(EntryVisitor visitor) {
    for (int shape = geometry.getShapeCount() - 1; shape >= 0; shape--) {
      int start = geometry.getStartVertex(shape);
      for (int vertex = geometry.getEndVertex(shape) - 2; vertex >= start; vertex--) {
        if (vertex % VERTICES_PER_STEP == 0) {
          onStep.run();
        }
        if (entryCount > zones.getMaxEntryCount()) {
          return;
        }
        int visited = vertex;
        if (geometry.isPoint(shape)) {
          visitBox(geometry.getBox(shape, zones.radiusMeters()), vertex, visitor);
        } else if (!Double.isNaN(geometry.getLatitude(vertex) + geometry.getLatitude(vertex + 1))) {
          Edge.create(shape, geometry.getData(), 2 * vertex)
              .visitNearCells(
                  rows, columns, (first, end) -> visitor.visitEntries(visited, first, end));
        }
      }
    }
  }

  private void visitBox(ZoneGeometry.Box box, int vertex, EntryVisitor visitor) {
    int lastRow = rows.getIndex(box.north() + MARGIN);
    for (int row = rows.getIndex(box.south() - MARGIN); row <= lastRow; row++) {
      visitor.visitEntries(
          vertex,
          row * columns.count() + columns.getIndex(box.west() - MARGIN),
          row * columns.count() + columns.getIndex(box.east() + MARGIN) + 1);
    }
  }

  private void sortEntries(ZoneIndex index) {
    int[] starts = index.cellStarts;
    visitEntries(
        (_, startCell, endCell) -> {
          for (int cell = startCell; cell < endCell; cell++) {
            starts[cell]++;
          }
        });
    for (int cell = 1; cell < starts.length; cell++) {
      starts[cell] += starts[cell - 1];
    }
    visitEntries(
        (vertex, startCell, endCell) -> {
          for (int cell = startCell; cell < endCell; cell++) {
            index.entries[--starts[cell]] = vertex;
          }
        });
  }

  /** Follows the row's central parallel from the east. Returns false if the covers do not fit. */
  private boolean trySweepRow(ZoneIndex index, int row) {
    onStep.run();
    double latitude = rows.getValue(row + 0.5);
    int cover = ZoneIndex.NO_ZONE;
    boolean wasEmpty = true;
    for (int column = columns.count() - 1; column >= 0; column--) {
      int cell = row * columns.count() + column;
      boolean isEmpty = index.cellStarts[cell] == index.cellStarts[cell + 1];
      if (!isEmpty || !wasEmpty) {
        crossHalfCell(index, cell, latitude, /* isEastHalf= */ true);
        setEntryBits(index, cell, latitude);
        OptionalInt newCover = tryAddCover(index, cell);
        if (newCover.isEmpty()) {
          return false;
        }
        cover = newCover.getAsInt();
        crossHalfCell(index, cell, latitude, /* isEastHalf= */ false);
      }
      wasEmpty = isEmpty;
      boolean isMixed = !isEmpty || cover < ZoneIndex.NO_ZONE || index.hasSecondColumn(column);
      index.states[cell] = cover << 1 | (isMixed ? 1 : 0);
    }
    return true;
  }

  private void crossHalfCell(ZoneIndex index, int cell, double latitude, boolean isEastHalf) {
    for (int entry = index.cellStarts[cell]; entry < index.cellStarts[cell + 1]; entry++) {
      int shape = index.findShape(index.getVertex(entry));
      if (!geometry.isPoint(shape)
          && index
              .getEdge(entry)
              .crossesHalfCell(latitude, columns, cell % columns.count(), isEastHalf)) {
        toggleShape(shape);
      }
    }
  }

  private boolean isActive(int shape) {
    return activePositions[shape] < activeCount && activeShapes[activePositions[shape]] == shape;
  }

  private void toggleShape(int shape) {
    if (isActive(shape)) {
      int lastShape = activeShapes[--activeCount];
      activeShapes[activePositions[shape]] = lastShape;
      activePositions[lastShape] = activePositions[shape];
    } else {
      activePositions[shape] = activeCount;
      activeShapes[activeCount++] = shape;
    }
  }

  /** The terms of a polygon's entries then add up to whether it contains the cell's centre. */
  private void setEntryBits(ZoneIndex index, int cell, double latitude) {
    double meridian = columns.getValue(cell % columns.count() + 0.5);
    for (int entry = index.cellStarts[cell + 1] - 1; entry >= index.cellStarts[cell]; entry--) {
      int shape = index.findShape(index.getVertex(entry));
      boolean isLast = lastCells[shape] != cell + 1;
      lastCells[shape] = cell + 1;
      index.entries[entry] |= isLast ? ZoneIndex.LAST_OF_SHAPE_BIT : 0;
      if (geometry.isPoint(shape)) {
        index.entries[entry] |= ZoneIndex.POINT_BIT;
      } else if ((isLast && isActive(shape))
          ^ index.getEdge(entry).getTerm(latitude, meridian, meridian)) {
        index.entries[entry] |= ZoneIndex.CONSTANT_TERM_BIT;
      }
    }
  }

  /** Returns the cover of the active polygons that have no edge near the cell, if it fits. */
  private OptionalInt tryAddCover(ZoneIndex index, int cell) {
    int[] lists = index.coverLists;
    int end = coverLength + 1;
    for (int position = 0; position < activeCount; position++) {
      if (lastCells[activeShapes[position]] != cell + 1) {
        if (end >= lists.length) {
          return OptionalInt.empty();
        }
        lists[end++] = geometry.getZone(activeShapes[position]);
      }
    }
    int zoneCount = end - coverLength - 1;
    if (zoneCount <= 1) {
      return OptionalInt.of(zoneCount == 0 ? ZoneIndex.NO_ZONE : lists[end - 1]);
    }
    lists[coverLength] = zoneCount;
    int cover = -2 - coverLength;
    coverLength = end;
    return OptionalInt.of(cover);
  }
}
