package io.kelvin.catalog;

import static io.kelvin.catalog.TestCatalog.DATASET;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.fakes.Allocations;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.AddTile;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommandResult;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.DeleteTiles;
import io.kelvin.protocol.proto.Expire;
import io.kelvin.protocol.proto.SwapFiles;
import io.kelvin.protocol.proto.TileRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** K847: the work of purging the members of segments. */
class MemberPurgeTest {
  private TestCatalog catalog = TestCatalog.createWithSegments();

  @Test
  void purgeIsLinearInTheMembersOfASegment() {
    long smallBytes = measurePurgeBytesPerTile(200);
    long largeBytes = measurePurgeBytesPerTile(4_000);
    assertTrue(
        largeBytes <= 3 * smallBytes,
        "a purge allocates %d bytes per tile among 200 members, and %d among 4,000"
            .formatted(smallBytes, largeBytes));
  }

  /** The digest has this order, and the limit of a command counts the segments too. */
  @Test
  void earlierLevelsPurgeASegmentDirectlyAfterItsLastMember() {
    catalog = TestCatalog.createAtLevel(FeatureLevels.STATE_DIGESTS, 3);
    List<Long> expectedIds = new ArrayList<>();
    for (int swap = 0; swap < 6; swap++) {
      List<TileRecord> tiles = addTiles(700);
      tiles.forEach(tile -> expectedIds.add(tile.getBlobId()));
      expectedIds.addAll(compactTiles(tiles, 128));
      deleteTiles(tiles);
    }
    CommandResult first = applyExpire();
    assertEquals(
        expectedIds.subList(0, 5 * (700 + 128)),
        first.getPurgedTilesList().stream().map(TileRecord::getBlobId).toList());
    assertEquals(expectedIds.subList(5 * (700 + 128), expectedIds.size()), catalog.expire(0));
  }

  @Test
  void commandBoundsItsPairsOfATileAndASegment() {
    catalog = TestCatalog.createAtLevel(FeatureLevels.LATEST, 3);
    List<TileRecord> tiles = addTiles(1_024);
    compactTiles(tiles, 128);
    deleteTiles(tiles);
    CommandResult first = applyExpire();
    assertEquals(512, first.getPurgedTilesCount());
    assertTrue(first.getHasMore());
    assertEquals(128, catalog.state.getFileLayout(DATASET).getStaleSegmentCount());
    assertEquals(512 + 128, catalog.expire(0).size());
  }

  private long measurePurgeBytesPerTile(int memberCount) {
    catalog = TestCatalog.createWithSegments();
    List<TileRecord> tiles = addTiles(memberCount);
    compactTiles(tiles, 1);
    tiles.forEach(tile -> catalog.deleteTile(tile.getTileId(), ""));
    long allocatedBytes = Allocations.measureBytes(() -> catalog.expire(0));
    assertEquals(0, catalog.state.getFileLayout(DATASET).getSegmentCount());
    return allocatedBytes / memberCount;
  }

  private List<TileRecord> addTiles(int count) {
    List<TileRecord> tiles = new ArrayList<>();
    while (tiles.size() < count) {
      long version = catalog.state.getVersion();
      CommitTile.Builder commit =
          catalog.createCommit("tile-" + version, "00").setPositionHash(version);
      tiles.add(
          catalog
              .apply(Command.newBuilder().setAddTile(AddTile.newBuilder().setTile(commit)))
              .getTile());
    }
    return tiles;
  }

  /** Returns the ids of the segments, each of which has an equal part of every tile. */
  private List<Long> compactTiles(List<TileRecord> tiles, int segmentCount) {
    SwapFiles.Builder swap = catalog.createSwap(tiles.stream().map(TileRecord::getBlobId).toList());
    for (int index = 0; index < segmentCount; index++) {
      swap.addOutputs(
          catalog.createOutput(
              tiles.stream()
                  .collect(
                      Collectors.toMap(
                          TileRecord::getVersion, tile -> tile.getReadingCount() / segmentCount))));
    }
    catalog.releaseFiles(catalog.swapFiles(swap));
    return swap.getOutputsList().stream().map(output -> output.getContent().getBlobId()).toList();
  }

  private void deleteTiles(List<TileRecord> tiles) {
    DeleteTiles.Builder delete = DeleteTiles.newBuilder().setDataset(DATASET).setRequestId("id");
    tiles.forEach(tile -> delete.addVersions(tile.getVersion()));
    catalog.apply(Command.newBuilder().setDeleteTiles(delete));
  }

  private CommandResult applyExpire() {
    return catalog.apply(Command.newBuilder().setExpire(Expire.getDefaultInstance()));
  }
}
