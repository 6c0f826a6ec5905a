package io.kelvin.catalog;

import io.kelvin.protocol.proto.CatalogPosition;
import io.kelvin.protocol.proto.StoredCatalog;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Counts the administrative changes, so that a position shows the loss of one without a version.
 */
final class ChangeHistory {
  private final NavigableMap<Long, Long> branchIdsByFirstCount = new TreeMap<>();
  private long changeCount;

  long getChangeCount() {
    return changeCount;
  }

  void addChange(long branchId) {
    if (getBranchId(++changeCount) != branchId) {
      branchIdsByFirstCount.put(changeCount, branchId);
    }
  }

  /** Returns the id of the branch of the change with the number {@code count}, or 0. */
  long getBranchId(long count) {
    Map.Entry<Long, Long> branch = branchIdsByFirstCount.floorEntry(count);
    return branch == null ? 0 : branch.getValue();
  }

  boolean lacksChanges(CatalogPosition position) {
    return position.getChangeCount() > changeCount
        || position.getChangeBranchId() != getBranchId(position.getChangeCount());
  }

  void save(StoredCatalog.Builder stored) {
    stored
        .setChangeCount(changeCount)
        .addAllChangeBranchFirstCounts(branchIdsByFirstCount.keySet())
        .addAllChangeBranchIds(branchIdsByFirstCount.values());
  }

  void load(StoredCatalog stored) {
    changeCount = stored.getChangeCount();
    for (int index = 0; index < stored.getChangeBranchIdsCount(); index++) {
      branchIdsByFirstCount.put(
          stored.getChangeBranchFirstCounts(index), stored.getChangeBranchIds(index));
    }
  }
}
