package io.kelvin.scan;

import static io.kelvin.core.FootprintColumns.CORNER_COUNT;
import static io.kelvin.format.TileIndex.LAT_COLUMN;
import static io.kelvin.format.TileIndex.LON_COLUMN;
import static io.kelvin.format.TileIndex.TIME_COLUMN;
import static io.kelvin.scan.OutlineTracer.MAX_RING_COUNT;

import io.kelvin.core.CellMapping;
import io.kelvin.core.Expression;
import io.kelvin.core.FootprintColumns;
import io.kelvin.core.GeographicMapping;
import io.kelvin.core.Grid;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Spreads the selected readings of a page over the cells that their footprints overlap. */
final class FootprintSpreader {
  /** Outlines are located together once they have this many vertices. */
  private static final int GROUP_VERTEX_COUNT = 512;

  private final ScanPlan plan;
  private final Grid grid;
  private final PageColumn[] columns;
  private final double[][] registers;
  private final long[][] selections;
  private final OutlineTracer tracer;
  private final CellMapping.Locator locator;
  private final MapPolygon polygon;
  private final @Nullable DistortionLimiter limiter;
  private final OverlapBatches batches;
  private final Rasterizer rasterizer;

  /** The page's values of {@link ScanPlan#footprintColumns}. */
  private final double[][] offsets = new double[2 * CORNER_COUNT][];

  private final double[] cornerLatitudes = new double[CORNER_COUNT];
  private final double[] cornerLongitudes = new double[CORNER_COUNT];

  // The current group: its readings, their rings in degrees, and the same in fractional cells.
  private final int[] readings = new int[Page.LENGTH];
  private final int[] ringEnds = new int[1 + MAX_RING_COUNT * Page.LENGTH];
  private final Vertices positions = new Vertices();
  private final Vertices cells = new Vertices();

  private ChunkPlan chunkPlan = ChunkPlan.SKIPPED;

  FootprintSpreader(ScanPlan plan, PageColumn[] columns) {
    this.plan = plan;
    this.columns = columns;
    grid = plan.layout.grid();
    registers = new double[plan.inputProgram.registerCount()][];
    Arrays.setAll(registers, register -> new double[register < columns.length ? 0 : Page.LENGTH]);
    selections = new long[plan.inputProgram.selectionCount()][Page.WORD_COUNT];
    tracer = new OutlineTracer(grid.mapping().getCutLongitude());
    locator = grid.mapping().newLocator();
    polygon = new MapPolygon(grid.mapping(), /* snapsSides= */ !grid.samplesCentres());
    limiter =
        grid.mapping() instanceof GeographicMapping ? null : new DistortionLimiter(grid.mapping());
    batches = new OverlapBatches(plan.layout, plan.inputs);
    rasterizer =
        grid.samplesCentres()
            ? new CentreRasterizer(plan.layout, polygon, batches)
            : new OverlapRasterizer(plan.layout, polygon, batches);
  }

  /** Returns the columns of the corners' latitudes, of their longitudes, and of the centre. */
  static int[] addColumns(ExpressionGraph graph) {
    return Stream.of(
            FootprintColumns.LAT_OFFSET_NAMES,
            FootprintColumns.LON_OFFSET_NAMES,
            List.of(Expression.LATITUDE, Expression.LONGITUDE))
        .flatMap(List::stream)
        .mapToInt(graph::addColumn)
        .toArray();
  }

  void beginChunk(ChunkPlan newPlan, BatchSink sink) {
    chunkPlan = newPlan;
    batches.beginChunk(sink);
    if (rasterizer instanceof CentreRasterizer centres) {
      centres.setMask(newPlan.needsMask() ? plan.findMaskIndex() : null);
    }
  }

  void addPage(long[] selection, int count) {
    if (Page.isEmpty(selection)) {
      return;
    }
    Page.intersect(selection, columns[LAT_COLUMN].getPresent(), selection);
    for (int column : plan.inputProgram.columns()) {
      registers[column] = columns[column].getValues();
    }
    plan.inputProgram.execute(registers, selections, chunkPlan.float32Columns(), count);
    Arrays.setAll(offsets, index -> columns[plan.footprintColumns[index]].getValues());
    for (int reading = Page.findSelected(selection, 0); reading >= 0; ) {
      int readingCount = 0;
      positions.setCount(0);
      for (;
          reading >= 0 && positions.count < GROUP_VERTEX_COUNT;
          reading = Page.findSelected(selection, reading + 1)) {
        traceRings(reading, 1 + MAX_RING_COUNT * readingCount);
        readings[readingCount++] = reading;
      }
      cells.setCount(positions.count);
      locator.locate(positions.y, positions.x, positions.count, cells.x, cells.y);
      for (int index = 0; index < readingCount; index++) {
        spreadReading(readings[index], MAX_RING_COUNT * index);
      }
    }
  }

  void endChunk() {
    batches.endChunk();
  }

  /** A reading without valid corners gets empty rings. */
  private void traceRings(int reading, int ringOffset) {
    if (loadCorners(reading)) {
      tracer.traceRings(cornerLatitudes, cornerLongitudes, positions, ringEnds, ringOffset);
    } else {
      Arrays.fill(ringEnds, ringOffset, ringOffset + MAX_RING_COUNT, positions.count);
    }
  }

  /** Returns whether the corners are valid. */
  private boolean loadCorners(int reading) {
    double latitude = FootprintColumns.roundToUnit(columns[LAT_COLUMN].getValues()[reading]);
    double longitude = FootprintColumns.roundToUnit(columns[LON_COLUMN].getValues()[reading]);
    for (int corner = 0; corner < CORNER_COUNT; corner++) {
      double longitudeOffset = offsets[CORNER_COUNT + corner][reading];
      cornerLatitudes[corner] = latitude + offsets[corner][reading];
      cornerLongitudes[corner] = longitude + longitudeOffset;
      if (!(Math.abs(cornerLatitudes[corner]) <= 90 && Math.abs(longitudeOffset) <= 180)) {
        return false;
      }
    }
    return true;
  }

  private void spreadReading(int reading, int ringOffset) {
    int step =
        chunkPlan.step() >= 0
            ? chunkPlan.step()
            : grid.findStep((long) columns[TIME_COLUMN].getValues()[reading]);
    if (step < 0) {
      return;
    }
    for (int input = 0; input < batches.values.length; input++) {
      batches.values[input] = registers[plan.inputProgram.outputs()[input]][reading];
    }
    CoordinatePrecision precision = chunkPlan.coordinatePrecision();
    double latError = 0;
    double lonError = 0;
    if (precision != null && loadCorners(reading)) {
      latError = precision.latitude().computeRelativeError(cornerLatitudes);
      lonError = precision.longitude().computeRelativeError(cornerLongitudes);
    }
    polygon.setRings(cells, ringEnds, ringOffset, latError, lonError);
    if (Double.isFinite(polygon.signedArea)
        && polygon.signedArea != 0
        && (limiter == null
            || limiter.tryConfine(
                polygon, positions, ringEnds[ringOffset], ringEnds[ringOffset + MAX_RING_COUNT]))
        && !InvertedLobes.hasInvertedLobe(polygon)) {
      rasterizer.addCells(step);
    } else if (!grid.samplesCentres()) {
      addPoint(reading, step);
    }
  }

  /** Adds a reading without an area: all of it lies in one cell, of which it covers nothing. */
  private void addPoint(int reading, int step) {
    long cell =
        grid.mapping()
            .findCell(
                columns[LAT_COLUMN].getValues()[reading], columns[LON_COLUMN].getValues()[reading]);
    int row = (int) (cell / grid.width());
    int column = (int) (cell % grid.width());
    if (cell >= 0 && batches.selectBlock(step, row, column)) {
      batches.addCell(plan.layout.getCellInBlock(step, row, column), 0, 1);
      batches.completeReading();
    }
  }
}
