package io.kelvin.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.catalog.CatalogState;
import io.kelvin.coordinator.term.AbsenceTimeouts;
import io.kelvin.coordinator.term.CompactionOptions;
import io.kelvin.coordinator.term.LeaderOptions;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.Retention;
import io.kelvin.protocol.proto.TileUpload;
import io.kelvin.protocol.proto.UserLimits;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/**
 * Retention and collection under wrong wall clocks, frequent elections and differing
 * configurations.
 */
class RetentionTest {
  private static final long YEAR_MILLIS = Duration.ofDays(365).toMillis();

  private final TestCluster cluster = new TestCluster(2, 1);
  private final FakeNode node = cluster.storageNodes.getFirst();

  @Test
  void clockThatIsAheadPurgesNothing() {
    replaceTile("a");
    replaceTile("b");
    cluster.loop.setWallClockOffsetMillis(YEAR_MILLIS);
    cluster.loop.runFor(TestCluster.RETENTION_MILLIS / 3);
    cluster.electLeader(1);
    cluster.loop.runFor(TestCluster.RETENTION_MILLIS / 2);
    assertEquals(0, cluster.catalog.getOldestVersion());
    assertEquals(2, node.tiles.size());
    cluster.loop.runFor(TestCluster.RETENTION_MILLIS / 2);
    assertEquals(1, node.tiles.size());
  }

  @Test
  void commitUnderAClockThatIsAheadDelaysNoPurge() {
    cluster.loop.setWallClockOffsetMillis(YEAR_MILLIS);
    replaceTile("a");
    cluster.loop.setWallClockOffsetMillis(0);
    replaceTile("b");
    cluster.loop.runFor(TestCluster.RETENTION_MILLIS + 20_000);
    assertEquals(1, node.tiles.size());
  }

  @Test
  void uncommittedTileIsCollectedAlthoughNoTermLastsForTheUploadTimeout() {
    TileUpload upload = cluster.createUpload("abandoned", "00");
    long blobId = cluster.writeCopies(upload, cluster.await(cluster.placeTile(upload))).getBlobId();
    assertTrue(node.tiles.contains(blobId));
    for (int election = 1; election <= 10; election++) {
      cluster.electLeader(election % 3);
      cluster.loop.runFor(TestCluster.UPLOAD_TIMEOUT_MILLIS / 2);
      assertTrue(election > 1 || !cluster.catalog.isCollectable(blobId));
    }
    assertFalse(node.tiles.contains(blobId));
  }

  @Test
  void electedCoordinatorWithAShorterPeriodExpiresNothing() {
    replaceTile("a");
    replaceTile("b");
    restartCoordinator(1, 0);
    cluster.electLeader(1);
    cluster.loop.runFor(TestCluster.RETENTION_MILLIS / 2);
    assertEquals(0, cluster.catalog.getOldestVersion());
    assertEquals(2, node.tiles.size());
    cluster.loop.runFor(TestCluster.RETENTION_MILLIS);
    assertEquals(1, node.tiles.size());
  }

  @Test
  void followerExtendsThePeriodUntilAnAdminSetsIt() {
    replaceTile("a");
    replaceTile("b");
    restartCoordinator(2, YEAR_MILLIS);
    cluster.loop.runFor(2 * TestCluster.RETENTION_MILLIS);
    assertEquals(2, node.tiles.size());

    Retention.Builder update = Retention.newBuilder();
    update.getSnapshotsBuilder().setMillis(1_000).setIsSetByAdmin(true);
    cluster.await(
        cluster.getLeader().term().submit(Command.newBuilder().setUpdateRetention(update)));
    restartCoordinator(2, YEAR_MILLIS);
    cluster.electLeader(2);
    cluster.loop.runFor(30_000);
    assertEquals(1, node.tiles.size());
    Retention retention = cluster.getLeader().term().getCatalog().getRetention();
    assertEquals(1_000, retention.getSnapshots().getMillis());
    assertEquals(YEAR_MILLIS, retention.getResults().getMillis());
  }

  private void restartCoordinator(int index, long retentionMillis) {
    LeaderOptions options =
        new LeaderOptions(
            2,
            1L << 30,
            TestCluster.MAX_QUEUE_LENGTH,
            retentionMillis,
            retentionMillis,
            TestCluster.UPLOAD_TIMEOUT_MILLIS,
            new AbsenceTimeouts(TestCluster.REPAIR_GRACE_MILLIS, 0),
            TestCluster.DEFAULT_FEATURE_LEVEL,
            TestCluster.HEAP_BYTES,
            CompactionOptions.DEFAULT,
            UserLimits.getDefaultInstance());
    cluster.startCoordinator(index, new CatalogState(), options, null);
  }

  private void replaceTile(String contentHash) {
    TileUpload upload = cluster.createUpload("tile", contentHash);
    cluster.await(cluster.uploadTile(upload.toBuilder().setReplace(true).build()));
  }
}
