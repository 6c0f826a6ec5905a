package io.kelvin.catalog;

import io.kelvin.catalog.Dataset.NumberedBlock;
import io.kelvin.protocol.proto.TileRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * A pass over the files whose replicas pass a filter: by dataset, its tiles by version and then its
 * segments.
 */
final class ReplicaCursor implements Catalog.TileCursor {
  private static final int MAX_SCANNED_ROW_COUNT = 1 << 19;

  /** Supplies the current table, which an installed snapshot can replace between two steps. */
  private final Supplier<TileTable> tableSupplier;

  private final Predicate<int[]> filter;
  private String datasetName = "";
  private long nextVersion;
  private long nextSegmentId;
  private boolean isDone;

  ReplicaCursor(Supplier<TileTable> tableSupplier, Predicate<int[]> filter) {
    this.tableSupplier = tableSupplier;
    this.filter = filter;
  }

  @Override
  public List<TileRecord> readNext(int limit) {
    List<TileRecord> records = new ArrayList<>();
    if (isDone) {
      return records;
    }
    TileTable table = tableSupplier.get();
    IntPredicate isSelectedSet = table.getReplicaSets().memoize(filter);
    int scannedCount = 0;
    WorkBudget segmentBudget = new WorkBudget(2 * WorkBudget.STEP_ROW_COUNT);
    for (Dataset dataset : table.getDatasets().tailMap(datasetName, true).values()) {
      if (!dataset.summary().getName().equals(datasetName)) {
        datasetName = dataset.summary().getName();
        nextVersion = 0;
        nextSegmentId = Long.MIN_VALUE;
      }
      for (NumberedBlock owner : dataset.getBlocksFrom(nextVersion)) {
        RowBlock block = owner.block();
        for (int row = block.findRow(nextVersion);
            block.hasFiles() && row < block.getRowCount();
            row++) {
          if (records.size() >= limit || ++scannedCount > MAX_SCANNED_ROW_COUNT) {
            nextVersion = block.getVersion(row);
            return records;
          }
          if (block.hasFile(row) && isSelectedSet.test(block.getReplicaSetId(row))) {
            records.add(table.toRecord(new Tile(owner, row)));
          }
        }
      }
      nextVersion = Long.MAX_VALUE;
      OptionalLong next =
          dataset
              .files()
              .getSegments()
              .scanReplicaSets(
                  nextSegmentId,
                  isSelectedSet,
                  segmentBudget,
                  segment ->
                      records.size() < limit
                          && records.add(table.getSegments().toFileRecord(segment)));
      if (next.isPresent()) {
        nextSegmentId = next.getAsLong();
        return records;
      }
    }
    isDone = true;
    return records;
  }

  @Override
  public boolean isDone() {
    return isDone;
  }
}
