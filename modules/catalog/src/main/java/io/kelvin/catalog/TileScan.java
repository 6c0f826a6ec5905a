package io.kelvin.catalog;

import io.kelvin.catalog.Dataset.NumberedBlock;
import io.kelvin.core.Grid;
import java.util.BitSet;
import java.util.function.Consumer;

/**
 * A pass, in order of version, over the tiles of a snapshot that can intersect a grid. Commands can
 * be applied between its steps.
 */
final class TileScan {
  private final Grid grid;
  private final long snapshotVersion;
  private long nextVersion;
  private long hash;

  TileScan(Grid grid, long snapshotVersion) {
    this.grid = grid;
    this.snapshotVersion = snapshotVersion;
  }

  /** Returns the {@code KeptState.selection_hash} of the visited tiles. Query records store it. */
  long getHash() {
    return hash;
  }

  /** Passes the next tiles to {@code visitor}, and returns whether the pass has ended. */
  boolean runStep(Dataset dataset, WorkBudget budget, Consumer<Tile> visitor) {
    if (nextVersion > snapshotVersion) {
      return true;
    }
    BitSet rows = new BitSet(RowBlock.CAPACITY);
    for (NumberedBlock owner : dataset.getBlocksFrom(nextVersion)) {
      RowBlock block = owner.block();
      long lastVersion = block.getVersion(block.getRowCount() - 1);
      if (block.getVersion(0) > snapshotVersion) {
        break;
      }
      if (lastVersion < nextVersion) {
        continue;
      }
      if (budget.isExhausted()) {
        return false;
      }
      rows.clear();
      budget.chargeRows(1 + block.selectRows(grid, snapshotVersion, rows));
      // Blocks are never merged, so no visited row is in this one.
      for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
        visitor.accept(new Tile(owner, row));
        hash = (hash ^ block.getBlobId(row)) * 0x9e3779b97f4a7c15L + 1;
        hash ^= hash >>> 29;
      }
      nextVersion = lastVersion + 1;
    }
    nextVersion = Long.MAX_VALUE;
    return true;
  }
}
