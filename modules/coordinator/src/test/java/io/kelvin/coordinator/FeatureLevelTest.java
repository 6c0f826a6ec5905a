package io.kelvin.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.catalog.CatalogState;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.term.AbsenceTimeouts;
import io.kelvin.coordinator.term.CompactionOptions;
import io.kelvin.coordinator.term.LeaderOptions;
import io.kelvin.core.ErrorCode;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommitUploadRequest;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.protocol.proto.FeatureRange;
import io.kelvin.protocol.proto.HeartbeatRequest;
import io.kelvin.protocol.proto.ReserveBlobRange;
import io.kelvin.protocol.proto.TileAcknowledgement;
import io.kelvin.protocol.proto.TileUpload;
import io.kelvin.transport.Method;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FeatureLevelTest {
  private static final long OUTAGE_MILLIS = 600_000;

  private TestCluster cluster = new TestCluster(0, 0);

  @Test
  void newClusterStartsAtTheHighestAllowedLevelAndRefusesANodeBelowIt() {
    assertEquals(2, cluster.catalog.getFeatureLevel());
    FakeNode node = cluster.addComputeNode();
    node.startWithMaxLevel(1);
    cluster.loop.runFor(5_000);
    assertEquals(0, cluster.catalog.getNodes().size());
    assertRefused(node);
  }

  @Test
  void levelRisesOnceTheLastNodeIsUpgraded() throws IOException {
    FakeNode oldNode = startMixedCluster();
    cluster.electLeader(1);
    cluster.loop.runFor(30_000);
    assertEquals(1, cluster.catalog.getFeatureLevel());
    oldNode.startWithMaxLevel(2);
    cluster.loop.runUntil(() -> cluster.catalog.getFeatureLevel() == 2, 1_000);
  }

  @Test
  void deadNodeDoesNotDelayTheRiseAndMustBeUpgradedToReturn() throws IOException {
    FakeNode oldNode = startMixedCluster();
    oldNode.kill();
    cluster.loop.runUntil(() -> cluster.catalog.getFeatureLevel() == 2, 4_000);
    oldNode.start();
    cluster.loop.runFor(5_000);
    assertEquals(Node.State.DEAD, cluster.getState(oldNode));
    assertRefused(oldNode);
    oldNode.startWithMaxLevel(2);
    cluster.loop.runUntil(() -> cluster.getState(oldNode) == Node.State.LIVE, 1_000);
  }

  @Test
  void oldNodeThatReturnsWithinTheOutageTimeoutIsAccepted() throws IOException {
    FakeNode oldNode = startMixedClusterWithOutageTimeout();
    oldNode.kill();
    cluster.loop.runFor(OUTAGE_MILLIS / 2);
    cluster.electLeader(1);
    cluster.loop.runFor(OUTAGE_MILLIS / 2 - 10_000);
    assertEquals(1, cluster.catalog.getFeatureLevel());
    oldNode.start();
    cluster.loop.runUntil(() -> cluster.getState(oldNode) == Node.State.LIVE, 1_000);

    oldNode.kill();
    cluster.loop.runUntil(() -> cluster.catalog.getFeatureLevel() == 2, OUTAGE_MILLIS + 5_000);
  }

  @Test
  void absentNodeThatSupportsTheLevelDoesNotDelayTheRise() throws IOException {
    FakeNode oldNode = startMixedClusterWithOutageTimeout();
    cluster.computeNodes.getFirst().kill();
    cluster.loop.runFor(20_000);
    oldNode.startWithMaxLevel(2);
    cluster.loop.runUntil(() -> cluster.catalog.getFeatureLevel() == 2, 2_000);
  }

  @Test
  void silentCoordinatorDelaysTheRiseForTheOutageTimeout() throws IOException {
    FakeNode oldNode = startMixedClusterWithOutageTimeout();
    cluster.network.disconnect("c2:1");
    cluster.electLeader(1);
    oldNode.startWithMaxLevel(2);
    cluster.loop.runFor(OUTAGE_MILLIS - 10_000);
    assertEquals(1, cluster.catalog.getFeatureLevel());
    cluster.loop.runUntil(() -> cluster.catalog.getFeatureLevel() == 2, 15_000);
  }

  @Test
  void coordinatorBelowTheLevelDelaysTheRiseUntilItIsDead() throws IOException {
    FakeNode oldNode = startMixedCluster();
    cluster.network.disconnect("c2:1");
    cluster
        .network
        .connect("c2:1", cluster.loop)
        .register(
            new Method<>(146, "get_feature_range", Empty.parser(), FeatureRange.parser()),
            cluster.loop,
            _ -> CompletableFuture.completedFuture(FeatureLevels.createRange(1, 1)));
    cluster.loop.runFor(1_000);
    oldNode.startWithMaxLevel(2);
    cluster.loop.runFor(30_000);
    cluster.network.disconnect("c2:1");
    cluster.loop.runFor(9_000);
    cluster.electLeader(1);
    cluster.loop.runFor(9_000);
    assertEquals(1, cluster.catalog.getFeatureLevel());
    cluster.loop.runUntil(() -> cluster.catalog.getFeatureLevel() == 2, 3_000);
  }

  @Test
  void levelRisesOnceEveryCoordinatorsSettingAllowsIt() {
    LeaderOptions raised = TestCluster.createWithSegments(0, 0).getLeader().term().getOptions();
    cluster.startCoordinator(1, new CatalogState(), raised, null);
    cluster.startCoordinator(2, new CatalogState(), raised, null);
    cluster.electLeader(1);
    cluster.loop.runFor(30_000);
    assertEquals(2, cluster.catalog.getFeatureLevel());
    cluster.startCoordinator(0, new CatalogState(), raised, null);
    cluster.loop.runUntil(() -> cluster.catalog.getFeatureLevel() == 3, 2_000);
  }

  @Test
  void newFormatsAreStoredOnlyFromLevelTwo() throws IOException {
    FakeNode oldNode = startMixedCluster();
    cluster.await(commitTile("a", 1));
    String message = cluster.awaitFailure(ErrorCode.INVALID_INPUT, commitTile("b", 2));
    assertTrue(message.contains("feature level 1"), message);
    assertEquals(1, cluster.getLiveTiles().size());
    assertFalse(isKeptStateRecorded());

    oldNode.startWithMaxLevel(2);
    cluster.loop.runFor(2_000);
    cluster.await(commitTile("b", 2));
    assertTrue(isKeptStateRecorded());
  }

  private FakeNode startMixedClusterWithOutageTimeout() throws IOException {
    cluster =
        new TestCluster(
            0,
            0,
            2,
            1,
            new AbsenceTimeouts(TestCluster.REPAIR_GRACE_MILLIS, OUTAGE_MILLIS),
            TestCluster.DEFAULT_FEATURE_LEVEL,
            CompactionOptions.DEFAULT);
    return startMixedCluster();
  }

  /** Returns the one node that supports only level 1, which the catalog has. */
  private FakeNode startMixedCluster() throws IOException {
    CatalogState released = new CatalogState();
    released.apply(
        Command.newBuilder().setReserveBlobRange(ReserveBlobRange.getDefaultInstance()).build());
    ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
    released.captureSnapshot().writeTo(snapshot);
    cluster.replaceCatalog(snapshot.toByteArray());
    cluster.addStorageNode("host-0");
    cluster.addStorageNode("host-1");
    cluster.addComputeNode();
    FakeNode oldNode = cluster.addComputeNode();
    oldNode.startWithMaxLevel(1);
    cluster.loop.runFor(30_000);
    assertEquals(Node.State.LIVE, cluster.getState(oldNode));
    assertEquals(1, cluster.catalog.getFeatureLevel());
    return oldNode;
  }

  private CompletableFuture<TileAcknowledgement> commitTile(String tileId, int formatVersion) {
    TileUpload upload = cluster.createUpload(tileId, "00");
    CommitUploadRequest request =
        cluster.writeCopies(upload, cluster.await(cluster.placeTile(upload)));
    return cluster.callLeader(
        LeaderMethods.COMMIT_UPLOAD,
        request.toBuilder().setTileFormatVersion(formatVersion).build());
  }

  private boolean isKeptStateRecorded() {
    TestQuery query = TestQuery.submit(cluster, "ada");
    cluster.await(query.finish(1, query.writeSlice(0), query.writeSlice(1)));
    return query.getRecord().hasKeptState();
  }

  private void assertRefused(FakeNode node) {
    HeartbeatRequest heartbeat =
        HeartbeatRequest.newBuilder().setInfo(node.getInfo()).setLineage(node.lineage).build();
    String message =
        cluster.awaitFailure(
            ErrorCode.UNAVAILABLE, cluster.callLeader(LeaderMethods.HEARTBEAT, heartbeat));
    assertTrue(message.contains("feature level 2, and this node supports levels 1 to 1"), message);
  }
}
