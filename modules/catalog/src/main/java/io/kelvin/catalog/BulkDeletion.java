package io.kelvin.catalog;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.core.TileFilter;
import io.kelvin.protocol.proto.DeleteTiles;
import io.kelvin.protocol.proto.DeletedTiles;
import io.kelvin.protocol.proto.SetDatasetDeleted;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Deletes datasets, and their tiles in bounded batches. See journal/bulk-deletion.md. */
final class BulkDeletion {
  private final TileTable tiles;
  private final VersionHistory history;

  BulkDeletion(TileTable tiles, VersionHistory history) {
    this.tiles = tiles;
    this.history = history;
  }

  /** See {@link Catalog#selectDeletionBatch}. No command may call this. */
  DeletionBatch selectBatch(
      String datasetName, TileFilter filter, long afterVersion, long baseVersion) {
    Dataset dataset = getUndeletedDataset(datasetName);
    List<String> tileIds = filter.getTileIds();
    List<Tile> candidates =
        (tileIds == null
                ? streamTiles(dataset, afterVersion)
                : streamLatestTiles(datasetName, tileIds, afterVersion))
            .takeWhile(tile -> tile.getVersion() <= baseVersion)
            .limit(DeletionBatch.MAX_TILE_COUNT)
            .toList();
    // Tiles that have ended since baseVersion stay in the batch, so that a retry reports them too.
    List<Tile> selected =
        candidates.stream()
            .filter(tile -> tile.isLive() || tile.getEndVersion() > baseVersion)
            .filter(tile -> filter.matches(tile.getDetails().tileId(), tile.getBounds()))
            .toList();
    return new DeletionBatch(
        selected.stream().map(Tile::getVersion).toList(),
        summarizeTiles(selected.stream().filter(Tile::isLive)),
        candidates.size() < DeletionBatch.MAX_TILE_COUNT
            ? null
            : candidates.getLast().getVersion());
  }

  DeletedTiles deleteTiles(DeleteTiles command, long timeMillis) {
    if (command.getVersionsCount() > DeletionBatch.MAX_TILE_COUNT
        || command.getRequestId().isEmpty()) {
      throw Rejections.create(
          ErrorCode.INVALID_INPUT,
          "DeleteTiles needs a request_id and at most %d versions",
          DeletionBatch.MAX_TILE_COUNT);
    }
    Dataset dataset = getUndeletedDataset(command.getDataset());
    List<Tile> named =
        command.getVersionsList().stream()
            .distinct()
            .flatMap(version -> Stream.ofNullable(dataset.findTile(version)))
            .toList();
    List<Tile> live = named.stream().filter(Tile::isLive).toList();
    long requestHash = Hashes.hashRequestId(command.getRequestId());
    if (!live.isEmpty()) {
      endTiles(live, history.incrementVersion(timeMillis), requestHash);
    }
    return summarizeTiles(
        named.stream()
            .filter(tile -> tile.getBlock().getEndRequestHash(tile.row()) == requestHash));
  }

  void setDatasetDeleted(SetDatasetDeleted command, long timeMillis) {
    Dataset dataset = tiles.getDatasets().get(command.getDataset());
    if (dataset == null || dataset.summary().isDeletedAt(history.getOldestVersion())) {
      throw createNotFoundError(command.getDataset());
    }
    if (command.getIsDeleted() != dataset.summary().isDeletedAt(history.getVersion())) {
      long version = history.incrementVersion(timeMillis);
      dataset.summary().setDeletedVersion(command.getIsDeleted() ? version : 0);
    }
  }

  /**
   * Ends one batch of tiles of a dataset whose deletion can no longer be undone, and returns
   * whether there was one. They end at the version of the deletion, from which on no query was
   * accepted.
   */
  boolean endExpiredTiles() {
    for (Dataset dataset : tiles.getDatasets().values()) {
      DatasetSummary summary = dataset.summary();
      if (summary.isDeletedAt(history.getOldestVersion()) && summary.getTileCount() > 0) {
        endTiles(
            streamTiles(dataset, 0)
                .filter(Tile::isLive)
                .limit(DeletionBatch.MAX_TILE_COUNT)
                .toList(),
            summary.getDeletedVersion(),
            0);
        return true;
      }
    }
    return false;
  }

  private void endTiles(List<Tile> liveTiles, long endVersion, long requestHash) {
    for (Tile tile : liveTiles) {
      tiles.markEnded(tile, endVersion, history.getOldestVersion(), requestHash);
      tile.getSummary().getGroups().removeMember(tile.getDetails().tileId());
    }
  }

  private Dataset getUndeletedDataset(String name) {
    Dataset dataset = tiles.getDatasets().get(name);
    if (dataset == null || dataset.summary().isDeletedAt(history.getVersion())) {
      throw createNotFoundError(name);
    }
    return dataset;
  }

  private static KelvinException createNotFoundError(String name) {
    return Rejections.create(
        ErrorCode.NOT_FOUND, "no dataset has the name %s", Json.describe(name));
  }

  private static Stream<Tile> streamTiles(Dataset dataset, long afterVersion) {
    return dataset.getBlocksFrom(afterVersion).stream()
        .flatMap(
            owner ->
                IntStream.range(
                        owner.block().findRow(afterVersion + 1), owner.block().getRowCount())
                    .filter(row -> !owner.block().isPurged(row))
                    .mapToObj(row -> new Tile(owner, row)));
  }

  private Stream<Tile> streamLatestTiles(String dataset, List<String> tileIds, long afterVersion) {
    return tileIds.stream()
        .flatMap(tileId -> Stream.ofNullable(tiles.findLatest(dataset, tileId)))
        .filter(tile -> tile.getVersion() > afterVersion)
        .sorted(Comparator.comparingLong(Tile::getVersion));
  }

  private static DeletedTiles summarizeTiles(Stream<Tile> deleted) {
    DeletedTiles.Builder summary = DeletedTiles.newBuilder();
    deleted
        .map(Tile::getDetails)
        .forEachOrdered(
            details ->
                summary
                    .addTileIds(details.tileId())
                    .setReadingCount(summary.getReadingCount() + details.readingCount())
                    .setStoredBytes(summary.getStoredBytes() + details.length()));
    return summary.build();
  }
}
