package io.kelvin.coordinator.restore;

import io.kelvin.catalog.CatalogState;
import io.kelvin.coordinator.term.LeaderOptions;
import io.kelvin.protocol.proto.NodeRole;
import java.util.List;
import java.util.Optional;

/**
 * A catalog that was rebuilt from storage nodes, and the evidence of what it lacks.
 *
 * @param latestKnownVersion the highest version that a storage node has recorded
 * @param absentNodeIds the catalog's storage nodes whose files were not read
 * @param damagedFiles each as {@code NODE_ID/NAME: REASON}
 */
public record RebuiltCatalog(
    CatalogState catalog,
    long latestKnownVersion,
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
    long storageCount =
        catalog.getNodes().stream()
            .filter(node -> node.getInfo().getRole() == NodeRole.NODE_ROLE_STORAGE)
            .count();
    // One of two nodes takes the changes alone whenever the other is down.
    int copyCount =
        storageCount > LeaderOptions.MIN_REPLICA_COUNT ? LeaderOptions.MIN_REPLICA_COUNT : 1;
    return absentNodeIds.size() < copyCount
        ? Optional.empty()
        : Optional.of(
            "the backups end at version %d, but later changes may exist%s"
                .formatted(catalog.getVersion(), absence));
  }
}
