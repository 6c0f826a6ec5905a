package io.kelvin.scan;

import static io.kelvin.format.TileIndex.LAT_COLUMN;
import static io.kelvin.format.TileIndex.LON_COLUMN;
import static io.kelvin.format.TileIndex.TIME_COLUMN;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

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

  /** By conjunct. */
  private final PageFilter[] filters;

  private final CellMapper mapper;
  private final BatchSplitter splitter;

  /** Replaces the mapper and the splitter if the query has footprints. */
  private final @Nullable FootprintSpreader spreader;

  private ChunkPlan chunkPlan = ChunkPlan.SKIPPED;

  ChunkScanner(ScanPlan plan) {
    this.plan = plan;
    constants = new PageColumn[plan.graph.getColumnNames().size()];
    Arrays.setAll(constants, _ -> PageColumn.createConstant());
    columns = constants.clone();
    filters =
        plan.conjuncts.stream()
            .map(conjunct -> new PageFilter(conjunct, columns))
            .toArray(PageFilter[]::new);
    mapper = CellMapper.create(plan.layout);
    splitter = new BatchSplitter(plan, columns, mapper);
    spreader = plan.layout.grid().hasFootprints() ? new FootprintSpreader(plan, columns) : null;
  }

  void beginChunk(ChunkReader reader, ChunkPlan newPlan, BatchSink sink) {
    chunkPlan = newPlan;
    for (int position = 0; position < chunkPlan.decodedColumns().length; position++) {
      int tileColumn = chunkPlan.tileColumns()[position];
      PageColumn column = reader.getColumn(tileColumn);
      column.addNeededBuckets(chunkPlan.getBucketFilter(tileColumn));
      columns[chunkPlan.decodedColumns()[position]] = column;
    }
    for (int position = 0; position < chunkPlan.constantColumns().length; position++) {
      int column = chunkPlan.constantColumns()[position];
      columns[column] = constants[column];
      columns[column].setConstant(chunkPlan.constants()[position]);
    }
    for (ChunkPlan.Condition condition : chunkPlan.conditions()) {
      filters[condition.conjunct()].beginChunk(chunkPlan.float32Columns(), condition.tableOrigin());
    }
    mapper.beginChunk(reader.getShape());
    splitter.beginChunk(chunkPlan, sink);
    if (spreader != null) {
      spreader.beginChunk(chunkPlan, sink);
    }
  }

  /** Scans the {@code count} readings from index {@code start} of the chunk. */
  void scanPage(int start, int count) {
    if (!splitter.isActive()) {
      return;
    }
    Page.selectAll(selection, count);
    if (chunkPlan.dropsMissing() && plan.primaryColumns.length > 0) {
      deselectMissing();
    }
    for (ChunkPlan.Condition condition : chunkPlan.conditions()) {
      if (!Page.isEmpty(selection)) {
        filters[condition.conjunct()].applyCondition(selection, count);
      }
    }
    if (spreader != null) {
      spreader.addPage(selection, count);
    } else if (!Page.isEmpty(selection)) {
      mapReadings(start, count);
      splitter.addPage(selection, count);
    }
  }

  void endChunk() {
    splitter.endChunk();
    // An idle scanner must not keep the decoders that the reader discards.
    System.arraycopy(constants, 0, columns, 0, columns.length);
    if (spreader != null) {
      spreader.endChunk();
    }
  }

  private void applyMask() {
    if (chunkPlan.needsMask()) {
      Objects.requireNonNull(plan.findMaskIndex())
          .deselectOutside(
              columns[LAT_COLUMN].getValues(), columns[LON_COLUMN].getValues(), selection);
    }
  }

  private void deselectMissing() {
    long[] present = columns[plan.primaryColumns[0]].getPresent();
    for (int index = 1; index < plan.primaryColumns.length; index++) {
      Page.unite(present, columns[plan.primaryColumns[index]].getPresent(), presentInAny);
      present = presentInAny;
    }
    Page.intersect(selection, present, selection);
  }

  private void mapReadings(int start, int count) {
    int step = Math.max(chunkPlan.step(), 0);
    PageColumn latitudes = columns[LAT_COLUMN];
    PageColumn longitudes = columns[LON_COLUMN];
    mapper.mapPage(chunkPlan, latitudes, longitudes, step, selection, start, count);
    applyMask();
    if (chunkPlan.step() < 0) {
      mapper.applyTimes(columns[TIME_COLUMN].getValues(), selection, count);
    }
  }
}
