package io.kelvin.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.AddTile;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.DeleteTile;
import io.kelvin.protocol.proto.DeleteTiles;
import io.kelvin.protocol.proto.Expire;
import io.kelvin.protocol.proto.PutUser;
import io.kelvin.protocol.proto.RaiseFeatureLevel;
import io.kelvin.protocol.proto.SetDatasetDeleted;
import io.kelvin.protocol.proto.SwapFiles;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.protocol.proto.UserRecord;
import io.kelvin.protocol.proto.UserRole;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Logs and states in which the members of release 0.6.0 can differ. */
class DivergedLogTest {
  /** Purging this many rows takes as many repacks as one Expire does. */
  private static final int DELETED_TILE_COUNT = 1_024;

  @Test
  void swapReplaysAlthoughItsLeaderHadPurgedMoreTiles() {
    TestCatalog catalog = TestCatalog.createAtLevel(FeatureLevels.TILE_SOURCES, 3);
    deleteTileOfOtherDataset(catalog);
    List<TileRecord> tiles =
        IntStream.rangeClosed(0, DELETED_TILE_COUNT)
            .mapToObj(index -> catalog.replaceTile("tile-" + index, "00"))
            .toList();
    SwapFiles.Output.Builder segment =
        catalog.createOutput(
            tiles.stream()
                .collect(Collectors.toMap(TileRecord::getVersion, TileRecord::getReadingCount)));
    catalog.swapFiles(
        catalog.createSwap(tiles.stream().map(TileRecord::getBlobId).toList()).addOutputs(segment));
    catalog.apply(
        Command.newBuilder()
            .setDeleteTiles(
                DeleteTiles.newBuilder()
                    .setDataset(TestCatalog.DATASET)
                    .setRequestId("bulk")
                    .addAllVersions(
                        tiles.stream()
                            .limit(DELETED_TILE_COUNT)
                            .map(TileRecord::getVersion)
                            .toList())));
    assertTrue(
        catalog.apply(Command.newBuilder().setExpire(Expire.getDefaultInstance())).getHasMore());
    long version = catalog.state.getVersion();

    TileRecord live = tiles.getLast();
    catalog.swapFiles(
        catalog
            .createSwap(List.of(segment.getContent().getBlobId()))
            .addOutputs(catalog.createOutput(Map.of(live.getVersion(), live.getReadingCount()))));

    assertEquals(version + 1, catalog.state.getVersion());
  }

  @Test
  void tileReplaysAlthoughOnlyItsLeaderHadPurgedTheDeletedDataset() {
    TestCatalog catalog = TestCatalog.createAtLevel(FeatureLevels.TILE_SOURCES, 3);
    deleteTileOfOtherDataset(catalog);
    IntStream.range(0, DELETED_TILE_COUNT)
        .forEach(index -> catalog.replaceTile("tile-" + index, "00"));
    catalog.apply(
        Command.newBuilder()
            .setSetDatasetDeleted(
                SetDatasetDeleted.newBuilder().setDataset(TestCatalog.DATASET).setIsDeleted(true)));
    catalog.apply(Command.newBuilder().setExpire(Expire.getDefaultInstance()));
    assertTrue(catalog.state.findDataset(TestCatalog.DATASET).isPresent());

    catalog.apply(
        Command.newBuilder()
            .setAddTile(AddTile.newBuilder().setTile(catalog.createCommit("new", "00"))));

    assertTrue(catalog.state.findLiveTile(TestCatalog.DATASET, "new").isPresent());
  }

  /** The purge of this tile takes one of the repacks of the next Expire. */
  private static void deleteTileOfOtherDataset(TestCatalog catalog) {
    catalog.commitTile(catalog.createCommit("tile", "00").setDataset("other"));
    catalog.apply(
        Command.newBuilder()
            .setDeleteTile(DeleteTile.newBuilder().setDataset("other").setTileId("tile")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "tile", "replica", "user"})
  void differenceFromBeforeTheUpgradeShowsInTheDigest(String difference) {
    assertEquals(
        difference.equals("nothing"), computeDigest("nothing") == computeDigest(difference));
  }

  private static long computeDigest(String difference) {
    TestCatalog catalog = TestCatalog.createAtLevel(FeatureLevels.TILE_SOURCES, 3);
    catalog.replaceTile("first", "00");
    catalog.commitTile(
        catalog
            .createCommit("second", "00")
            .setCopies(0, TestCatalog.createCopy(difference.equals("replica") ? 3 : 1)));
    catalog.deleteTile(difference.equals("tile") ? "first" : "second", "deletion");
    catalog.apply(
        Command.newBuilder()
            .setPutUser(
                PutUser.newBuilder()
                    .setUser(
                        UserRecord.newBuilder()
                            .setName("ada")
                            .setRole(UserRole.USER_ROLE_QUERY)
                            .setTokenHash(
                                CatalogState.hashToken(
                                    difference.equals("user") ? "old" : "new")))));
    assertEquals(0, catalog.state.getDigest());
    catalog.apply(
        Command.newBuilder()
            .setRaiseFeatureLevel(
                RaiseFeatureLevel.newBuilder().setLevel(FeatureLevels.STATE_DIGESTS)));
    catalog.replaceTile("third", "00");
    return catalog.state.getDigest();
  }
}
