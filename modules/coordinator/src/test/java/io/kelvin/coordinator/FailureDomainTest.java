package io.kelvin.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.coordinator.membership.Node;
import io.kelvin.fakes.KnownBugs;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.PlaceTileRequest;
import io.kelvin.protocol.proto.ReportLostTilesRequest;
import io.kelvin.protocol.proto.TileRecord;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader keeps replicas on distinct hosts and racks, and balances them by capacity. */
class FailureDomainTest {
  private static final long TILE_BYTES = FakeNode.TILE_HEADER.getLength();

  private TestCluster cluster = new TestCluster(0, 0);

  @Test
  void lateHeartbeatsLeaveNoTileOnOneHost() {
    IntStream.range(0, 4).forEach(index -> cluster.addStorageNode("host-" + index / 2));
    cluster.storageNodes.subList(0, 2).forEach(node -> node.heartbeatDelayMillis = 1_200);
    cluster.loop.runFor(3_000);
    for (int index = 0; index < 100; index++) {
      cluster.loop.runFor(50);
      TileRecord tile = ingestTile();
      assertEquals(2, countDomains(tile, NodeInfo::getHost));
    }
  }

  @Test
  void uploadAvoidsTheOnlyOtherHostWhileThatIsSilent() {
    IntStream.range(0, 4).forEach(index -> cluster.addStorageNode("host-" + index / 2));
    cluster.loop.runFor(3_000);
    cluster.storageNodes.subList(0, 2).forEach(node -> node.heartbeatDelayMillis = 600_000);
    cluster.loop.runFor(2_500);
    List<NodeInfo> targets =
        cluster.await(cluster.placeTile(cluster.createUpload("tile", "00"))).getTargetsList();
    assertEquals(2, targets.size());
    KnownBugs.expectFailure(
        "K1227",
        targets.stream().anyMatch(target -> target.getHost().equals("host-0")),
        "a target is on a host that has been silent for 2 s");
  }

  @Test
  void racksOfADeadNodeAreKnownToANewLeader() {
    addRack("a", 2);
    List<FakeNode> rack = addRack("b", 2);
    rack.forEach(FakeNode::kill);
    cluster.loop.runFor(20_000);
    cluster.ingestTiles(30);
    cluster.electLeader(1);
    cluster.loop.runFor(5_000);
    assertEquals(0, cluster.countUnderReplicatedTiles());
    assertEquals(30, countMisplacedTiles());

    rack.forEach(FakeNode::start);
    assertRelocation(2);
    assertEquals(30, countCopies());
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void labelsThatAreAddedOrChangedMoveTiles(int replicaCount) {
    cluster = new TestCluster(6, 0, replicaCount, 1);
    cluster.ingestTiles(300);
    for (List<String> racks :
        List.of(List.of("a", "a", "a", "b", "b", "b"), List.of("a", "b", "c", "a", "b", "c"))) {
      for (int index = 0; index < racks.size(); index++) {
        cluster.storageNodes.get(index).startInRack(racks.get(index));
        cluster.loop.runFor(1_000);
      }
      assertRelocation(replicaCount);
      long rackCount = Math.min(replicaCount, racks.stream().distinct().count());
      cluster
          .getLiveTiles()
          .forEach(tile -> assertEquals(rackCount, countDomains(tile, NodeInfo::getRack)));
    }
  }

  @Test
  void labellingTheOnlyRackMovesNothing() {
    cluster = new TestCluster(5, 0);
    cluster.ingestTiles(200);
    for (FakeNode node : cluster.storageNodes) {
      node.startInRack("a");
      cluster.loop.runFor(30_000);
    }
    assertEquals(0, countCopies());
  }

  @Test
  void relocationLeavesATenthOfASmallRackFreeAndStillReportsTheRest() {
    addRack("a", 8);
    cluster.ingestTiles(1_200);
    FakeNode small = cluster.addStorageNode("small-host", "b");
    small.capacityBytes = 1_000 * TILE_BYTES;
    small.start();
    // Room is known from commits and heartbeats, which instant copies would outrun.
    cluster.network.responseDelayMillis =
        call -> call.method().equals(BlobMethods.COPY_BLOB) ? 100 : 1;
    cluster.loop.runFor(600_000);
    // Eight transfers can be running, and eight more can await their commits.
    assertEquals(900, small.tiles.size(), 16);
    assertEquals(1_200 - small.tiles.size(), countMisplacedTiles());
    int copyCount = countCopies();
    cluster.loop.runFor(900_000);
    assertEquals(copyCount, countCopies());

    addRack("b", 1);
    assertRelocation(2);
  }

  @Test
  void corruptCopyInTheOtherRackKeepsBothIntactReplicas() {
    addRack("a", 2);
    cluster.ingestTiles(1);
    long blobId = cluster.getLiveTiles().getFirst().getBlobId();
    FakeNode target = cluster.addStorageNode("host-b", "b");
    cluster.loop.runUntil(() -> target.tiles.contains(blobId), 5_000);
    target.corruptTiles.add(blobId);
    cluster.loop.runUntil(
        () -> {
          assertTrue(
              cluster.storageNodes.stream().filter(n -> n.hasIntactTile(blobId)).count() > 1);
          return target.hasIntactTile(blobId);
        },
        200_000);
    assertRelocation(2);
  }

  @Test
  void drainWaitsForRoomInItsRack() {
    addRack("a", 2);
    List<FakeNode> rack = addRack("b", 2);
    cluster.ingestTiles(40);
    rack.getLast().freeDiskBytes = 0;
    cluster.loop.runFor(1_000);
    Node member = cluster.getMember(rack.getFirst());
    cluster.await(cluster.getLeader().membership().setDraining(member, true));
    cluster.loop.runFor(60_000);
    assertFalse(cluster.getLeader().isDrained(member));
    assertEquals(0, countMisplacedTiles());
    String obstacle = cluster.getLeader().replication().findDrainObstacle(member).orElseThrow();
    assertTrue(obstacle.contains("too few hosts or racks"), obstacle);

    rack.getLast().freeDiskBytes = 1L << 40;
    cluster.loop.runUntil(() -> cluster.getLeader().isDrained(member), 60_000);
    assertRelocation(2);
  }

  @Test
  void wholeRackCanBeDrained() {
    addRack("a", 2);
    List<Node> members = addRack("b", 2).stream().map(cluster::getMember).toList();
    cluster.ingestTiles(40);
    members.forEach(
        node -> cluster.await(cluster.getLeader().membership().setDraining(node, true)));
    cluster.loop.runUntil(() -> members.stream().allMatch(cluster.getLeader()::isDrained), 60_000);
    assertRelocation(2);
  }

  @Test
  void uploadReplacesAFailedTargetWithinItsRack() {
    addRack("a", 6);
    List<FakeNode> rack = addRack("b", 2);
    for (int index = 0; index < 20; index++) {
      PlaceTileRequest request =
          PlaceTileRequest.newBuilder()
              .setUpload(cluster.createUpload("tile-" + index, "00"))
              .addExcludedNodeIds(rack.getFirst().id)
              .build();
      assertTrue(
          cluster
              .await(cluster.callLeader(LeaderMethods.PLACE_TILE, request))
              .getTargetsList()
              .contains(rack.getLast().getInfo()));
    }
  }

  @Test
  void secondCopyOfAResultGoesToAnotherRack() {
    addRack("a", 6);
    FakeNode other = addRack("b", 1).getFirst();
    FakeNode owner = cluster.addComputeNode();
    owner.startInRack("a");
    cluster.loop.runFor(2_000);
    cluster.ingestTiles(3);
    for (int index = 1; index <= 4; index++) {
      TestQuery query = TestQuery.submit(cluster, "ada");
      cluster.await(query.finish(1, query.writeSlice(0, owner)));
      cluster.loop.runFor(8_000);
      assertEquals(
          List.of(owner.toCopy(), other.toCopy()), query.getRecord().getSlices(0).getCopiesList());
    }
  }

  /** The last tile of the catalog loses a replica while a slow pass is at the first ones. */
  @ParameterizedTest
  @ValueSource(strings = {"drain", "relocation"})
  void lastCopyOvertakes(String work) {
    addRack("a", 5);
    cluster.ingestTiles(1_000);
    cluster.network.responseDelayMillis =
        call -> call.method().equals(BlobMethods.COPY_BLOB) ? 2_000 : 1;
    FakeNode drained = cluster.storageNodes.getFirst();
    if (work.equals("drain")) {
      cluster.await(cluster.getLeader().membership().setDraining(cluster.getMember(drained), true));
    } else {
      addRack("b", 1);
    }
    cluster.loop.runFor(3_000);
    TileRecord tile = cluster.getLiveTiles().getLast();
    FakeNode holder = cluster.getReplicas(tile).getLast();
    holder.tiles.remove(tile.getBlobId());
    cluster.await(
        cluster.callLeader(
            LeaderMethods.REPORT_LOST_TILES,
            ReportLostTilesRequest.newBuilder()
                .setNodeId(holder.id)
                .setIncarnation(holder.getInfo().getIncarnation())
                .addBlobIds(tile.getBlobId())
                .build()));
    assertEquals(1, cluster.countUnderReplicatedTiles());
    cluster.loop.runUntil(() -> cluster.countUnderReplicatedTiles() == 0, 6_000);
  }

  @Test
  void smallAndLargeNodesFillEvenly() {
    List<FakeNode> nodes = addRack("a", 6);
    nodes.forEach(
        node -> node.capacityBytes = (nodes.indexOf(node) < 3 ? 500 : 1_000) * TILE_BYTES);
    cluster.loop.runFor(1_000);
    cluster.ingestTiles(1_440);
    assertFill(nodes, 0.64, 0.01);
    assertEquals(0, countCopies());
  }

  /**
   * Earlier releases gave all nodes equal counts. The large ones are within 10% of their shares.
   */
  @Test
  void oneSmallNodeAmongManyIsRelieved() {
    List<FakeNode> nodes = addRack("a", 12);
    cluster.ingestTiles(2_880);
    nodes.forEach(node -> node.capacityBytes = 1_000 * TILE_BYTES);
    nodes.getFirst().capacityBytes = 500 * TILE_BYTES;
    cluster.loop.runFor(600_000);
    cluster.assertReplication(2);
    assertFill(nodes, 0.5, 0.05);
    assertTrue(countCopies() < 300, countCopies() + " copies");
  }

  @Test
  void newNodeOfTheLargerRackGetsItsShareOfThatRack() {
    addRack("a", 7);
    addRack("b", 2);
    cluster.ingestTiles(1_600);
    FakeNode added = addRack("a", 1).getFirst();
    assertRelocation(2);
    cluster.loop.runFor(900_000);
    assertEquals(200, added.tiles.size(), 20);
    assertEquals(added.tiles.size(), countCopies());
  }

  private static void assertFill(List<FakeNode> nodes, double expectedFraction, double tolerance) {
    for (FakeNode node : nodes) {
      double fraction = (double) (node.tiles.size() * TILE_BYTES) / node.capacityBytes;
      assertEquals(expectedFraction, fraction, tolerance, node.id);
    }
  }

  /** Lets the moves end, and checks at each step that no tile lacks a copy because of them. */
  private void assertRelocation(int replicaCount) {
    cluster.loop.runFor(2_000);
    for (int step = 0; step < 300; step++) {
      assertEquals(0, cluster.countUnderReplicatedTiles());
      cluster.loop.runFor(400);
    }
    assertEquals(0, countMisplacedTiles());
    cluster.assertReplication(replicaCount);
  }

  /** Adds {@code nodeCount} storage nodes on hosts of their own. */
  private List<FakeNode> addRack(String rack, int nodeCount) {
    List<FakeNode> nodes =
        IntStream.range(0, nodeCount)
            .mapToObj(_ -> cluster.addStorageNode("host-" + cluster.storageNodes.size(), rack))
            .toList();
    cluster.loop.runFor(1_000);
    return nodes;
  }

  private TileRecord ingestTile() {
    cluster.ingestTiles(1);
    return cluster.getLiveTiles().getLast();
  }

  private long countDomains(TileRecord tile, Function<NodeInfo, String> getName) {
    return cluster.getReplicas(tile).stream()
        .map(FakeNode::getInfo)
        .map(getName)
        .distinct()
        .count();
  }

  private long countMisplacedTiles() {
    return cluster.getLeader().replication().getReplicaSets().takeCensus().getMisplacedCount();
  }

  private int countCopies() {
    return cluster.storageNodes.stream().mapToInt(node -> node.copyCount).sum();
  }
}
