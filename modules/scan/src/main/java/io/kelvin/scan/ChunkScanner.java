package io.kelvin.scan;

import static io.kelvin.format.TileIndex.LAT_COLUMN;
import static io.kelvin.format.TileIndex.LON_COLUMN;
import static io.kelvin.format.TileIndex.TIME_COLUMN;

import java.util.Arrays;
import java.util.Objects;

/**
 * Turns the pages of a {@link ChunkReader} into one query's batches: filters, maps to cells, splits
 * by block and evaluates the inputs. It allocates nothing per page. One thread may use it at a
 * time.
 */
public final class ChunkScanner {
  private final ScanPlan plan;
  private final long[] selection = new long[Page.WORD_COUNT];
  private final long[] presentInAny = new long[Page.WORD_COUNT];

  /** By the query's column; undefined for one that the current chunk does not need. */
  private final PageColumn[] columns;

  private final PageColumn[] constants;
  private final PageFilter filter;
  private final CellMapper mapper;
  private final BatchSplitter splitter;
  private ChunkPlan chunkPlan = ChunkPlan.SKIPPED;

  ChunkScanner(ScanPlan plan) {
    this.plan = plan;
    constants = new PageColumn[plan.graph.getColumnNames().size()];
    Arrays.setAll(constants, _ -> PageColumn.createConstant());
    columns = constants.clone();
    filter = new PageFilter(plan.whereProgram, columns);
    mapper = new CellMapper(plan.layout);
    splitter = new BatchSplitter(plan, columns, mapper);
  }

  void beginChunk(ChunkReader reader, ChunkPlan newPlan, BatchSink sink) {
    chunkPlan = newPlan;
    for (int position = 0; position < chunkPlan.decodedColumns().length; position++) {
      columns[chunkPlan.decodedColumns()[position]] =
          reader.getColumn(chunkPlan.tileColumns()[position]);
    }
    for (int position = 0; position < chunkPlan.constantColumns().length; position++) {
      int column = chunkPlan.constantColumns()[position];
      columns[column] = constants[column];
      columns[column].setConstant(chunkPlan.constants()[position]);
    }
    splitter.beginChunk(chunkPlan, sink);
  }

  void scanPage(int count) {
    Page.selectAll(selection, count);
    if (chunkPlan.dropsMissing() && plan.primaryColumns.length > 0) {
      deselectMissing();
    }
    if (chunkPlan.needsWhere() && !Page.isEmpty(selection)) {
      filter.applyWhere(chunkPlan, selection, count);
    }
    if (!Page.isEmpty(selection)) {
      mapReadings(count);
      splitter.addPage(selection, count);
    }
  }

  void endChunk() {
    splitter.endChunk();
    // An idle scanner must not keep the decoders that the reader discards.
    System.arraycopy(constants, 0, columns, 0, columns.length);
  }

  private void deselectMissing() {
    long[] present = columns[plan.primaryColumns[0]].getPresent();
    for (int index = 1; index < plan.primaryColumns.length; index++) {
      Page.unite(present, columns[plan.primaryColumns[index]].getPresent(), presentInAny);
      present = presentInAny;
    }
    Page.intersect(selection, present, selection);
  }

  private void mapReadings(int count) {
    int step = Math.max(chunkPlan.step(), 0);
    PageColumn latitudes = columns[LAT_COLUMN];
    PageColumn longitudes = columns[LON_COLUMN];
    ChunkPlan.QuantumAxes quantumAxes = chunkPlan.quantumAxes();
    ChunkPlan.Float32Axes axes = chunkPlan.float32Axes();
    if (quantumAxes != null) {
      int[] longitudeKeys = longitudes.getKeys();
      if (!chunkPlan.isInterior()) {
        Page.intersect(selection, latitudes.getPresent(), selection);
        longitudeKeys =
            mapper.selectQuanta(latitudes.getKeys(), longitudeKeys, quantumAxes, selection, count);
      }
      mapper.mapQuanta(
          latitudes.getKeys(), longitudeKeys, quantumAxes, step, chunkPlan.blockKey() < 0, count);
    } else if (axes != null) {
      mapper.mapFloat32(
          latitudes.getFloats(false),
          longitudes.getFloats(false),
          axes,
          chunkPlan.longitudeShift(),
          step,
          count);
    } else {
      mapFloat64(step, count);
    }
    if (chunkPlan.step() < 0) {
      mapper.applyTimes(columns[TIME_COLUMN].getValues(), selection, count);
    }
  }

  private void mapFloat64(int step, int count) {
    double[] latitudes = columns[LAT_COLUMN].getValues();
    double[] longitudes = columns[LON_COLUMN].getValues();
    if (!chunkPlan.isInterior()) {
      mapper.mapBoundary(latitudes, longitudes, step, selection, count);
    } else if (columns[LAT_COLUMN].isConstant() && columns[LON_COLUMN].isConstant()) {
      mapper.mapConstant(latitudes[0], longitudes[0], step, count);
    } else {
      mapper.mapInterior(latitudes, longitudes, chunkPlan.longitudeShift(), step, count);
    }
    if (chunkPlan.needsMask()) {
      Objects.requireNonNull(plan.findMaskIndex())
          .deselectOutside(latitudes, longitudes, selection);
    }
  }
}
