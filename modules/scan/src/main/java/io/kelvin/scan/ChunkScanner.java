package io.kelvin.scan;

import static io.kelvin.format.TileIndex.LAT_COLUMN;
import static io.kelvin.format.TileIndex.LON_COLUMN;
import static io.kelvin.format.TileIndex.TIME_COLUMN;

import io.kelvin.core.Batch;
import io.kelvin.format.ColumnDecoder;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Turns chunks into batches, a page at a time: decodes, maps to cells, filters, evaluates the
 * inputs and splits by block. It allocates nothing per page. One thread may use it at a time.
 */
public final class ChunkScanner {
  /** The time to compress one column, in the units of {@link Program#cost}. */
  private static final int COMPRESS_COST = 2;

  private final ScanPlan plan;
  private final ColumnDecoder[] decoders;
  private final double[][] registers;
  private final float[][] float32Coordinates = new float[2][Page.LENGTH];
  private final long[][] selections;
  private final long[] selection = new long[Page.WORD_COUNT];
  private final long[] presentInOne = new long[Page.WORD_COUNT];
  private final long[] presentInAny = new long[Page.WORD_COUNT];
  private final CellMapper mapper;
  private final Batch page;
  private final BatchSplitter splitter;

  ChunkScanner(ScanPlan plan) {
    this.plan = plan;
    Program where = plan.whereProgram;
    Program inputs = plan.inputProgram;
    decoders = new ColumnDecoder[plan.graph.getColumnNames().size()];
    registers = new double[Math.max(where.registerCount(), inputs.registerCount())][Page.LENGTH];
    selections =
        new long[Math.max(where.selectionCount(), inputs.selectionCount())][Page.WORD_COUNT];
    mapper = new CellMapper(plan.layout);
    page = new Batch(mapper.cells, new double[inputs.outputs().length][]);
    for (int input = 0; input < page.inputs.length; input++) {
      page.inputs[input] = registers[inputs.outputs()[input]];
    }
    splitter = new BatchSplitter(plan.layout, page, mapper.blockKeys);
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
    int[] tileColumns = chunkPlan.tileColumns();
    for (int position = 0; position < tileColumns.length; position++) {
      if (decoders[position] == null) {
        decoders[position] = new ColumnDecoder();
      }
      decoders[position].open(scan.index, chunk, tileColumns[position], columns[position]);
    }
    int remainingCount = scan.index.getReadingCount(chunk);
    while (remainingCount > 0) {
      int count = decodePage(chunkPlan, remainingCount);
      if (count == 0) {
        throw new IllegalStateException(
            "chunk " + chunk + " ends " + remainingCount + " readings before its recorded count");
      }
      remainingCount -= count;
      scanPage(chunkPlan, count, sink);
    }
  }

  private int decodePage(ChunkPlan chunkPlan, int remainingCount) {
    int count = Math.min(remainingCount, ColumnDecoder.MAX_PAGE_LENGTH);
    int[] decodedColumns = chunkPlan.decodedColumns();
    for (int position = 0; position < decodedColumns.length; position++) {
      int column = decodedColumns[position];
      count =
          column <= LON_COLUMN && chunkPlan.float32Axes() != null
              ? decoders[position].read(float32Coordinates[column])
              : decoders[position].read(registers[column]);
    }
    int[] constantColumns = chunkPlan.constantColumns();
    for (int position = 0; position < constantColumns.length; position++) {
      Arrays.fill(registers[constantColumns[position]], 0, count, chunkPlan.constants()[position]);
    }
    return count;
  }

  private void scanPage(ChunkPlan chunkPlan, int decodedCount, BatchSink sink) {
    int count = decodedCount;
    Page.selectAll(selection, count);
    if (chunkPlan.needsWhere()) {
      plan.whereProgram.execute(registers, selections, count);
      Page.intersect(selection, selections[plan.whereProgram.outputs()[0]], selection);
      if (Page.countSelected(selection) == 0) {
        return;
      }
    }
    mapReadings(chunkPlan, count);
    int selectedCount = Page.countSelected(selection);
    if (selectedCount == 0) {
      return;
    }
    Program inputs = plan.inputProgram;
    long avoidableCost = (long) (count - selectedCount) * inputs.cost();
    if (avoidableCost > (long) count * COMPRESS_COST * (inputs.columns().length + 1L)) {
      compressPage(count, selectedCount);
      count = selectedCount;
    }
    inputs.execute(registers, selections, count);
    if (chunkPlan.dropsMissing()) {
      deselectMissing(count);
    }
    splitter.emitBatches(selection, count, sink);
  }

  private void mapReadings(ChunkPlan chunkPlan, int count) {
    double[] latitudes = registers[LAT_COLUMN];
    double[] longitudes = registers[LON_COLUMN];
    int step = Math.max(chunkPlan.step(), 0);
    ChunkPlan.Float32Axes axes = chunkPlan.float32Axes();
    if (axes != null) {
      mapper.mapFloat32(
          float32Coordinates[LAT_COLUMN],
          float32Coordinates[LON_COLUMN],
          axes,
          chunkPlan.longitudeShift(),
          step,
          count);
    } else if (chunkPlan.isInterior()) {
      mapper.mapInterior(latitudes, longitudes, chunkPlan.longitudeShift(), step, count);
    } else {
      mapper.mapBoundary(latitudes, longitudes, step, selection, count);
    }
    if (chunkPlan.step() < 0) {
      mapper.applyTimes(registers[TIME_COLUMN], selection, count);
    }
    if (chunkPlan.needsMask() && plan.mask != null) {
      plan.mask.deselectOutside(latitudes, longitudes, selection);
    }
  }

  /** Removes the unselected readings, so that costly inputs are not evaluated for them. */
  private void compressPage(int count, int selectedCount) {
    CompressKernels.compress(mapper.cells, selection, mapper.cells, count);
    CompressKernels.compress(mapper.blockKeys, selection, mapper.blockKeys, count);
    for (int column : plan.inputProgram.columns()) {
      CompressKernels.compress(registers[column], selection, registers[column], count);
    }
    Page.selectAll(selection, selectedCount);
  }

  private void deselectMissing(int count) {
    Arrays.fill(presentInAny, 0);
    for (int input : plan.primaryInputs) {
      SelectionKernels.selectPresent(page.inputs[input], presentInOne, count);
      Page.unite(presentInAny, presentInOne, presentInAny);
    }
    Page.intersect(selection, presentInAny, selection);
  }
}
