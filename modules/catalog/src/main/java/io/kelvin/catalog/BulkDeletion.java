package io.kelvin.catalog;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.core.TileFilter;
import io.kelvin.protocol.proto.DeleteTiles;
import io.kelvin.protocol.proto.DeletedTiles;
import io.kelvin.protocol.proto.SetDatasetDeleted;
import io.kelvin.protocol.proto.StartDeletion;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Deletes datasets, and their tiles in bounded batches. See journal/bulk-deletion.md. */
final class BulkDeletion {
  /** Bounds the work of one ContinueDeletion where few tiles are in its ranges. */
  private static final int MAX_EXAMINED_TILE_COUNT = 16 * DeletionBatch.MAX_TILE_COUNT;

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
                ? dataset.streamTiles(afterVersion)
                : streamLatestTiles(datasetName, tileIds, afterVersion, baseVersion))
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
        listVersionBounds(candidates, selected, /* isConsecutive= */ tileIds == null),
        summarizeTiles(selected.stream().filter(Tile::isLive)),
        candidates.size() < DeletionBatch.MAX_TILE_COUNT
            ? null
            : candidates.getLast().getVersion());
  }

  /**
   * Returns the bounds of ranges of versions whose live tiles are those of {@code selected}.
   *
   * @param isConsecutive whether the dataset has no tile between two adjacent {@code candidates}
   */
  private static List<Long> listVersionBounds(
      List<Tile> candidates, List<Tile> selected, boolean isConsecutive) {
    Set<Long> selectedVersions =
        selected.stream().map(Tile::getVersion).collect(Collectors.toSet());
    IdRanges ranges = new IdRanges();
    boolean extendsRange = false;
    for (Tile tile : candidates) {
      if (tile.isLive()) {
        boolean isSelected = selectedVersions.contains(tile.getVersion());
        if (isSelected) {
          ranges.addRange(
              extendsRange ? ranges.getEnd() : tile.getVersion(), tile.getVersion() + 1);
        }
        extendsRange = isSelected && isConsecutive;
      }
    }
    return ranges.getBounds();
  }

  void startDeletion(StartDeletion command, long timeMillis) {
    List<Long> bounds = command.getVersionBoundsList();
    if (bounds.isEmpty()
        || bounds.size() % 2 != 0
        || bounds.getLast() > history.getVersion() + 1
        || IntStream.range(1, bounds.size())
            .anyMatch(index -> bounds.get(index) < bounds.get(index - 1))
        || command.getRequestId().isEmpty()) {
      throw Rejections.create(
          ErrorCode.INVALID_INPUT,
          "StartDeletion needs a request_id, and ascending ranges of assigned versions");
    }
    DatasetSummary summary = getUndeletedDataset(command.getDataset()).summary();
    checkNoPendingDeletion(summary, history.getVersion());
    IdRanges versions = new IdRanges();
    versions.addBounds(bounds);
    summary.setPendingDeletion(
        new PendingDeletion(
            versions,
            history.incrementVersion(timeMillis),
            Hashes.hashRequestId(command.getRequestId()),
            Math.max(0, bounds.getFirst() - 1)));
  }

  void continueDeletion(String datasetName, long timeMillis) {
    Dataset dataset = tiles.getDatasets().get(datasetName);
    PendingDeletion deletion = dataset == null ? null : dataset.summary().getPendingDeletion();
    if (dataset == null || deletion == null) {
      return;
    }
    List<Tile> examined =
        dataset
            .streamTiles(deletion.afterVersion())
            .takeWhile(tile -> tile.getVersion() < deletion.versions().getEnd())
            .limit(MAX_EXAMINED_TILE_COUNT)
            .toList();
    List<Tile> live =
        examined.stream()
            .filter(tile -> tile.isLive() && deletion.versions().contains(tile.getVersion()))
            .limit(DeletionBatch.MAX_TILE_COUNT)
            .toList();
    if (!live.isEmpty()) {
      endTiles(live, history.incrementVersion(timeMillis), deletion.requestHash());
    }
    boolean isFull = live.size() == DeletionBatch.MAX_TILE_COUNT;
    dataset
        .summary()
        .setPendingDeletion(
            isFull || examined.size() == MAX_EXAMINED_TILE_COUNT
                ? deletion.withAfterVersion((isFull ? live : examined).getLast().getVersion())
                : null);
  }

  /** Fails with UNAVAILABLE while the snapshot {@code version} has tiles that it must not have. */
  static void checkNoPendingDeletion(DatasetSummary summary, long version) {
    PendingDeletion deletion = summary.getPendingDeletion();
    if (deletion != null && deletion.endVersion() <= version) {
      throw Rejections.create(
          ErrorCode.UNAVAILABLE,
          "the deletion of tiles of dataset %s at version %d is still being applied; retry",
          Json.describe(summary.getName()),
          deletion.endVersion());
    }
  }

  List<String> listDatasetsWithPendingDeletion() {
    return tiles.getDatasets().values().stream()
        .map(Dataset::summary)
        .filter(summary -> summary.getPendingDeletion() != null)
        .map(DatasetSummary::getName)
        .toList();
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
            dataset.blocks().values().stream()
                .filter(owner -> owner.block().hasLiveRows())
                .flatMap(owner -> owner.streamTiles(0))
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
    tiles.markEnded(liveTiles, endVersion, history.getOldestVersion(), requestHash);
    for (Tile tile : liveTiles) {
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

  /** Streams each id's latest tile up to {@code baseVersion}. */
  private Stream<Tile> streamLatestTiles(
      String dataset, List<String> tileIds, long afterVersion, long baseVersion) {
    return tileIds.stream()
        .flatMap(
            tileId -> {
              Tile tile = tiles.findLatest(dataset, tileId);
              while (tile != null && tile.getVersion() > baseVersion) {
                tile = tiles.findPrevious(tile);
              }
              return Stream.ofNullable(tile);
            })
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
