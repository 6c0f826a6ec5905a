package io.kelvin.coordinator.restore;

import io.kelvin.catalog.CatalogState;
import io.kelvin.coordinator.backup.CatalogBackups;
import java.util.List;
import java.util.Optional;

/**
 * A catalog that was rebuilt from storage nodes, and the evidence of what it lacks.
 *
 * @param latestKnownVersion the highest version that a storage node has recorded
 * @param latestKnownChangeCount the same for {@code CatalogPosition.change_count}
 * @param laterGenerationIds those that have recorded a position, but have no snapshot
 * @param absentNodeIds the catalog's storage nodes whose files were not read
 * @param damagedFiles each as {@code NODE_ID/NAME: REASON}
 */
public record RebuiltCatalog(
    CatalogState catalog,
    long latestKnownVersion,
    long latestKnownChangeCount,
    List<Long> laterGenerationIds,
    List<String> absentNodeIds,
    List<String> damagedFiles) {

  /** Returns why acknowledged changes are or may be missing, or nothing if none is. */
  public Optional<String> findIncompleteness() {
    String absence =
        absentNodeIds.isEmpty() ? "" : "; the files of " + absentNodeIds + " were not read";
    if (latestKnownVersion > catalog.getVersion()) {
      return Optional.of(
          "the backups end at version %d, and lack the changes after it up to version %d%s%s"
              .formatted(
                  catalog.getVersion(),
                  latestKnownVersion,
                  absence,
                  damagedFiles.isEmpty() ? "" : "; damaged: " + damagedFiles));
    }
    long missingChangeCount = latestKnownChangeCount - catalog.getPosition().getChangeCount();
    if (missingChangeCount > 0) {
      return Optional.of(
          "the backups end at version %d, and lack %d later changes of users, nodes, layouts or retention%s"
              .formatted(catalog.getVersion(), missingChangeCount, absence));
    }
    if (!laterGenerationIds.isEmpty()) {
      return Optional.of(
          "the backups end at version %d, and lack any change of the later generation %016x, which has no snapshot%s"
              .formatted(catalog.getVersion(), laterGenerationIds.getFirst(), absence));
    }
    return absentNodeIds.isEmpty()
            || absentNodeIds.size() < CatalogBackups.getRequiredNodeCount(catalog)
        ? Optional.empty()
        : Optional.of(
            "the backups end at version %d, but later changes may exist%s"
                .formatted(catalog.getVersion(), absence));
  }
}
