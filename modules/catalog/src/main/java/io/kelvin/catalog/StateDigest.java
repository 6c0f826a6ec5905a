package io.kelvin.catalog;

import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.CommandResult;
import io.kelvin.protocol.proto.LayoutRecord;
import io.kelvin.protocol.proto.NodeRecord;
import io.kelvin.protocol.proto.QueryRecord;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.protocol.proto.UserRecord;
import java.util.Arrays;

/**
 * A hash of the state in which the catalog reached {@link FeatureLevels#STATE_DIGESTS}, and of the
 * outcome of every later command. The log stores its values, so its inputs must never change. It
 * names each field for that reason, and hashes no message that a release may extend.
 */
final class StateDigest {
  private long value;

  /** Returns 0 before the first {@link #addState}. */
  long getValue() {
    return value;
  }

  void setValue(long storedValue) {
    value = storedValue;
  }

  /** Adds what earlier releases can have left different between members, in time linear in it. */
  void addState(CatalogTables tables) {
    addNumbers(
        tables.history.getCommandCount(),
        tables.blobIds.getNextId(),
        tables.blobIds.getWatermark());
    addNumbers(
        tables.retention.getSnapshots().getMillis(), tables.retention.getResults().getMillis());
    for (UserRecord user : tables.users.getUsers()) {
      addNumbers(
          user.getName().hashCode(),
          user.getRoleValue(),
          Arrays.hashCode(user.getTokenHash().toByteArray()));
    }
    for (LayoutRecord layout : tables.layouts.getLayouts()) {
      addNumbers(
          layout.getDataset().hashCode(), layout.getName().hashCode(), layout.getJson().hashCode());
    }
    tables.nodes.getNodes().forEach(this::addNode);
    tables.queries.getQueries().forEach(this::addQuery);
    tables.tiles.getDatasets().values().forEach(dataset -> addDataset(dataset, tables.tiles));
  }

  void addResult(CommandResult result) {
    addFile(result.getTile());
    addQuery(result.getQuery());
    addNode(result.getNode());
    addNumbers(
        result.getFirstBlobId(),
        result.getLayoutVersion(),
        result.getDeletedTiles().getTileIdsCount(),
        result.getHasMore() ? 1 : 0);
    result.getChangedBlobIdsList().forEach(this::addNumber);
    result.getPurgedTilesList().forEach(this::addFile);
    result.getExpiredQueriesList().forEach(this::addQuery);
  }

  void addRejection(KelvinException rejection) {
    addNumber(rejection.getCode().getWireName().hashCode());
  }

  void addVersions(VersionHistory history) {
    addNumbers(history.getVersion(), history.getOldestVersion());
  }

  /** The purged rows count too, since they decide when a block is repacked and a purge ends. */
  private void addDataset(Dataset dataset, TileTable tiles) {
    addNumbers(
        dataset.summary().getName().hashCode(),
        dataset.summary().getDeletedVersion(),
        dataset.files().getVersion());
    for (Dataset.NumberedBlock owner : dataset.blocks().values()) {
      RowBlock block = owner.block();
      for (int row = 0; row < block.getRowCount(); row++) {
        addNumber(block.getVersion(row));
        addNumber(block.getBlobId(row));
        addNumber(block.isPurged(row) ? -1 : block.getEndVersion(row));
        addNumber(
            block.hasFile(row) ? Arrays.hashCode(tiles.getReplicas(new Tile(owner, row))) : 0);
      }
    }
    for (Segment segment : dataset.files().getSegments().getSegmentsFrom(Long.MIN_VALUE)) {
      addNumbers(
          segment.getBlobId(),
          segment.getRetiredVersion(),
          Arrays.hashCode(tiles.getSegments().getReplicas(segment)));
    }
  }

  private void addFile(TileRecord file) {
    addNumbers(file.getBlobId(), file.getVersion(), file.getEndVersion());
    file.getReplicaNodeNumbersList().forEach(this::addNumber);
  }

  private void addQuery(QueryRecord query) {
    QuerySpec spec = query.getSpec();
    addNumbers(spec.getQueryId(), spec.getSnapshotVersion(), spec.getLayoutVersion());
    addNumbers(query.getPhaseValue(), query.getEpoch(), query.getSlicesCount());
  }

  private void addNode(NodeRecord node) {
    addNumbers(
        node.getNodeNumber(), node.getInfo().getIncarnation(), node.getMaintenanceEndMillis());
    addNumbers(node.getIsDraining() ? 1 : 0, node.getIsDropped() ? 1 : 0);
  }

  private void addNumbers(long... numbers) {
    for (long number : numbers) {
      addNumber(number);
    }
  }

  /** Each step is a bijection, so two values that differ stay different under equal inputs. */
  private void addNumber(long number) {
    value = (value ^ number) * 0x9e3779b97f4a7c15L + 1;
    value ^= value >>> 29;
  }
}
