package io.kelvin.scan;

import static io.kelvin.format.TileIndex.LAT_COLUMN;
import static io.kelvin.format.TileIndex.LON_COLUMN;
import static io.kelvin.format.TileIndex.TIME_COLUMN;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Turns chunks into batches, a page at a time: decodes, filters, maps to cells, splits by block and
 * evaluates the inputs. It allocates nothing per page. One thread may use it at a time.
 */
public final class ChunkScanner {
  private final ScanPlan plan;
  private final double[][] whereRegisters;
  private final long[][] whereSelections;
  private final long[] selection = new long[Page.WORD_COUNT];
  private final long[] presentInAny = new long[Page.WORD_COUNT];
  private final PageColumns page;
  private final CellMapper mapper;
  private final BatchSplitter splitter;

  ChunkScanner(ScanPlan plan) {
    this.plan = plan;
    whereRegisters = new double[plan.whereProgram.registerCount()][Page.LENGTH];
    whereSelections = new long[plan.whereProgram.selectionCount()][Page.WORD_COUNT];
    page = new PageColumns(plan.graph.getColumnNames().size(), whereRegisters);
    mapper = new CellMapper(plan.layout);
    BatchBuilder builder = new BatchBuilder(plan, page, mapper.cells);
    splitter = new BatchSplitter(plan.layout, builder, mapper.blockKeys);
  }

  /**
   * Passes every reading of the chunk that can affect the result to {@code sink}, once.
   *
   * @param columns the verified bytes of each of {@link TileScan#getColumns}, in that order
   */
  public void scanChunk(TileScan scan, int chunk, ByteBuffer[] columns, BatchSink sink) {
    ChunkPlan chunkPlan = scan.getChunkPlan(chunk);
    if (chunkPlan.isSkipped()) {
      return;
    }
    page.openChunk(scan.index, chunk, chunkPlan, columns);
    int remainingCount = scan.index.getReadingCount(chunk);
    while (remainingCount > 0) {
      int count = page.readPage(remainingCount);
      if (count == 0) {
        throw new IllegalStateException(
            "chunk " + chunk + " ends " + remainingCount + " readings before its recorded count");
      }
      remainingCount -= count;
      scanPage(chunkPlan, count, sink);
    }
  }

  private void scanPage(ChunkPlan chunkPlan, int count, BatchSink sink) {
    Page.selectAll(selection, count);
    boolean dropsComputed = chunkPlan.dropsMissing() && plan.primaryColumns.length == 0;
    if (chunkPlan.dropsMissing() && !dropsComputed) {
      deselectMissing();
    }
    if (chunkPlan.needsWhere() && Page.countSelected(selection) > 0) {
      applyWhere(count);
    }
    if (Page.countSelected(selection) > 0) {
      mapReadings(chunkPlan, count);
      splitter.emitBatches(selection, count, dropsComputed, sink);
    }
  }

  private void deselectMissing() {
    Arrays.fill(presentInAny, 0);
    for (int column : plan.primaryColumns) {
      Page.unite(presentInAny, page.findPresent(column), presentInAny);
    }
    Page.intersect(selection, presentInAny, selection);
  }

  private void applyWhere(int count) {
    Program where = plan.whereProgram;
    for (int column : where.columns()) {
      whereRegisters[column] = page.getValues(column);
    }
    where.execute(whereRegisters, whereSelections, count);
    Page.intersect(selection, whereSelections[where.outputs()[0]], selection);
  }

  private void mapReadings(ChunkPlan chunkPlan, int count) {
    int step = Math.max(chunkPlan.step(), 0);
    ChunkPlan.QuantumAxes quantumAxes = chunkPlan.quantumAxes();
    ChunkPlan.Float32Axes axes = chunkPlan.float32Axes();
    if (quantumAxes != null) {
      mapper.mapQuanta(
          page.getKeys(LAT_COLUMN), page.getKeys(LON_COLUMN), quantumAxes, step, selection, count);
      Page.intersect(selection, page.findPresent(LAT_COLUMN), selection);
    } else if (axes != null) {
      mapper.mapFloat32(
          page.float32Coordinates[LAT_COLUMN],
          page.float32Coordinates[LON_COLUMN],
          axes,
          chunkPlan.longitudeShift(),
          step,
          count);
    } else {
      mapFloat64(chunkPlan, step, count);
    }
    if (chunkPlan.step() < 0) {
      mapper.applyTimes(page.getValues(TIME_COLUMN), selection, count);
    }
  }

  private void mapFloat64(ChunkPlan chunkPlan, int step, int count) {
    double[] latitudes = page.getValues(LAT_COLUMN);
    double[] longitudes = page.getValues(LON_COLUMN);
    if (!chunkPlan.isInterior()) {
      mapper.mapBoundary(latitudes, longitudes, step, selection, count);
    } else if (page.isConstant(LAT_COLUMN) && page.isConstant(LON_COLUMN)) {
      mapper.mapConstant(latitudes[0], longitudes[0], step, count);
    } else {
      mapper.mapInterior(latitudes, longitudes, chunkPlan.longitudeShift(), step, count);
    }
    if (chunkPlan.needsMask() && plan.mask != null) {
      plan.mask.deselectOutside(latitudes, longitudes, selection);
    }
  }
}
