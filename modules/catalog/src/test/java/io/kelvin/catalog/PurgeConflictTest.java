package io.kelvin.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.core.ErrorCode;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.Expire;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A purge conflicts with the delayed uploads of its own tile, and with no others. */
class PurgeConflictTest {
  private static final int TILE_COUNT = 500;

  private final TestCatalog catalog = new TestCatalog(2);

  @Test
  void purgeOfADeletedDatasetDoesNotLowerTheEndVersionOfABucket() {
    VersionHistory history = new VersionHistory();
    history.recordPurge(1, 9, 0);
    history.recordPurge(1, 5, 0);
    assertEquals(9, history.getPurgedEndVersion(1));
    assertEquals(9, history.getOldestCompleteVersion());
  }

  @Test
  void purgesOfOtherTilesAreNoConflict() throws IOException {
    List<CommitTile.Builder> commits = createCommits("new-");
    purgeTiles(TILE_COUNT);
    commits.forEach(
        commit -> assertEquals(commit.getTileId(), catalog.commitTile(commit).getTileId()));
  }

  @Test
  void delayedUploadOfAPurgedTileIsAConflictHoweverOldThePurgeIs() throws IOException {
    List<CommitTile.Builder> commits = createCommits("old-");
    purgeTiles(TILE_COUNT / 2);
    commits.forEach(
        commit -> catalog.assertRejected(ErrorCode.CONFLICT, () -> catalog.commitTile(commit)));
  }

  private List<CommitTile.Builder> createCommits(String prefix) {
    return IntStream.range(0, TILE_COUNT)
        .mapToObj(index -> catalog.createCommit(prefix + index, "a").setBaseVersion(0))
        .toList();
  }

  private void purgeTiles(int exactPurgeCount) throws IOException {
    for (int index = 0; index < TILE_COUNT; index++) {
      catalog.replaceTile("old-" + index, "a");
      catalog.deleteTile("old-" + index, "delete-" + index);
    }
    Command.Builder expire =
        Command.newBuilder().setExpire(Expire.newBuilder().setExactPurgeCount(exactPurgeCount));
    assertEquals(TILE_COUNT, catalog.apply(expire).getPurgedTilesCount());
    catalog.reloadState();
  }
}
