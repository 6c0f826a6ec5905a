package io.kelvin.catalog;

import io.kelvin.core.Bounds;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.RecordSources;
import io.kelvin.protocol.proto.TileRecord;
import java.util.ArrayList;
import java.util.List;

/**
 * Replays the commands of releases up to 4cb9b28, which logged each request and judged it when it
 * was applied. No leader submits them any more. Any change of an outcome, here or in a method that
 * this class calls, can drop an acknowledged tile at an upgrade; ReleasedLogTest pins them. New
 * rules belong in {@link CommitPolicy}.
 */
record ReleasedCommands(TileTable tiles, TileCommands commands, UploadChecks checks) {
  TileRecord commitTile(CommitTile commit, long timeMillis) {
    Tile acknowledged = checks.findAcknowledged(commit);
    if (acknowledged != null) {
      return tiles.toRecord(acknowledged);
    }
    Bounds bounds = UploadChecks.validateSummary(commit);
    int[] nodeNumbers = commands.validateCopies(commit);
    checks.checkDatasetCount(commit);
    Tile latest = tiles.findLatest(commit.getDataset(), commit.getTileId());
    List<Tile> endedTiles =
        new ArrayList<>(new ReleasedDuplicateRules(tiles, commit, bounds).findSupersededTiles());
    if (latest != null && latest.isLive()) {
      endedTiles.add(latest);
    }
    Dataset dataset = tiles.getDatasets().get(commit.getDataset());
    if (commit.hasPositionHash() && dataset != null) {
      boolean changesOnlyMetadata =
          latest != null
              && checks.replacesMetadata(commit)
              && latest.getDetails().contentHash().equals(commit.getContentHash());
      dataset.summary().checkSources(commit, changesOnlyMetadata ? List.of() : endedTiles);
      dataset.summary().checkUnits(commit, endedTiles.stream().map(Tile::getDetails).toList());
    }
    return commands.storeTile(commit, nodeNumbers, endedTiles, timeMillis);
  }

  void recordSources(RecordSources command) {
    if (checks.checkNewSources(command)) {
      commands.setSources(command);
    }
  }
}
