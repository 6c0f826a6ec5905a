package io.kelvin.scan;

import static io.kelvin.format.TileIndex.LAT_COLUMN;
import static io.kelvin.format.TileIndex.LON_COLUMN;
import static io.kelvin.format.TileIndex.TIME_COLUMN;

import io.kelvin.core.ZoneMapping;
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

  /** The mapper if the grid is zones. */
  private final @Nullable ZoneCellMapper zoneMapper;

  private final LayerMapper layerMapper;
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
    zoneMapper =
        plan.layout.grid().mapping() instanceof ZoneMapping
            ? new ZoneCellMapper(
                plan.layout,
                plan.geometryIndexes,
                plan.distanceColumn < 0 ? null : constants[plan.distanceColumn])
            : null;
    mapper = zoneMapper == null ? CellMapper.create(plan.layout) : zoneMapper;
    layerMapper = new LayerMapper(plan.layerPlanner, columns);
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
    if (zoneMapper != null) {
      zoneMapper.setSink(sink);
    }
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
    if (zoneMapper != null) {
      scanZones(zoneMapper, start, count);
      return;
    }
    filterReadings(count);
    if (spreader != null) {
      if (chunkPlan.layer() < 0) {
        layerMapper.mapPage(chunkPlan, selection, count);
      }
      spreader.addPage(selection, layerMapper.layers, count);
    } else if (!Page.isEmpty(selection)) {
      mapPositions(start, count);
      mapLayers(count);
      splitter.addPage(selection, count);
    }
  }

  void endChunk() {
    splitter.endChunk();
    if (zoneMapper != null) {
      zoneMapper.setSink(BatchSplitter.NO_SINK);
    }
    // An idle scanner must not keep the decoders that the reader discards.
    System.arraycopy(constants, 0, columns, 0, columns.length);
    if (spreader != null) {
      spreader.endChunk();
    }
  }

  private void scanZones(ZoneCellMapper zones, int start, int count) {
    // The distance differs between a reading's zones, so a filter that can read it follows each.
    boolean filtersRounds = plan.distanceColumn >= 0;
    if (!filtersRounds) {
      filterReadings(count);
    }
    if (Page.isEmpty(selection)) {
      return;
    }
    mapPositions(start, count);
    do {
      if (filtersRounds) {
        filterReadings(count);
      }
      mapLayers(count);
      splitter.addPage(selection, count);
    } while (zones.tryMapNextRound(Math.max(chunkPlan.layer(), 0), selection, count));
  }

  private void filterReadings(int count) {
    if (chunkPlan.dropsMissing() && plan.primaryColumns.length > 0) {
      deselectMissing();
    }
    for (ChunkPlan.Condition condition : chunkPlan.conditions()) {
      if (!Page.isEmpty(selection)) {
        filters[condition.conjunct()].applyCondition(selection, count);
      }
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

  private void mapPositions(int start, int count) {
    int layer = Math.max(chunkPlan.layer(), 0);
    PageColumn latitudes = columns[LAT_COLUMN];
    PageColumn longitudes = columns[LON_COLUMN];
    mapper.mapPage(chunkPlan, latitudes, longitudes, layer, selection, start, count);
  }

  /** Applies the mask, and moves the mapped readings to their layers. */
  private void mapLayers(int count) {
    applyMask();
    if (chunkPlan.layer() >= 0) {
      return;
    }
    if (plan.layerPlanner.keys.isEmpty()) {
      mapper.applyTimes(columns[TIME_COLUMN].getValues(), selection, count);
    } else {
      layerMapper.mapPage(chunkPlan, selection, count);
      mapper.applyLayers(layerMapper.layers, count);
    }
  }
}
