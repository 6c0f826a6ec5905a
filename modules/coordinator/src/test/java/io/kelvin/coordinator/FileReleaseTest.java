package io.kelvin.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.coordinator.term.LayoutPins;
import io.kelvin.core.QueryParser;
import io.kelvin.protocol.DriverMethods;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommitUploadRequest;
import io.kelvin.protocol.proto.RecoverSliceRequest;
import io.kelvin.protocol.proto.SegmentContent;
import io.kelvin.protocol.proto.StartDriverRequest;
import io.kelvin.protocol.proto.SwapFiles;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.protocol.proto.TileUpload;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FileReleaseTest {
  private static final long RELEASE_MILLIS = 1_000;
  private static final long HOLD_MILLIS = 60_000;

  private final TestCluster cluster = TestCluster.createWithSegments(3, 2);
  private Set<Long> inputIds;

  @BeforeEach
  void ingestTiles() {
    cluster.ingestTiles(3);
    inputIds = cluster.getStoredBlobIds();
  }

  @Test
  void inputsAreDeletedBeforeTheWatermarkPassesThem() {
    assertReleased(cluster.swapTiles());
    assertTrue(inputIds.stream().allMatch(id -> id >= cluster.catalog.getCollectionWatermark()));
  }

  @Test
  void onlyAnActiveQueryOfAnEarlierLayoutKeepsTheInputs() {
    TestQuery earlier = TestQuery.submit(cluster, "ada");
    long segmentId = cluster.swapTiles();
    TestQuery later = TestQuery.submit(cluster, "ada");
    assertEquals(cluster.catalog.getVersion(), later.getRecord().getSpec().getLayoutVersion());
    cluster.electLeader(1);
    assertKept();
    cluster.await(earlier.finish(1, earlier.writeSlice(0), earlier.writeSlice(1)));
    assertReleased(segmentId);
  }

  @Test
  void pinEndsWhenItIsClosedOrItsTermEnds() {
    LayoutPins pins = cluster.getLeader().term().getLayoutPins();
    LayoutPins.Pin pin = pins.pinLayout(TestCluster.DATASET);
    pins.pinLayout("other");
    long segmentId = cluster.swapTiles();
    assertKept();
    pin.close();
    assertReleased(segmentId);

    cluster.ingestTiles(1);
    pins.pinLayout(TestCluster.DATASET);
    long nextId = cluster.swapTiles();
    cluster.electLeader(1);
    cluster.loop.runFor(2 * RELEASE_MILLIS);
    assertEquals(Set.of(segmentId, nextId), cluster.getStoredBlobIds());
  }

  @Test
  void recomputationTakesAndPinsThePresentLayout() {
    FakeNode owner = cluster.computeNodes.getFirst();
    TestQuery query = TestQuery.submit(cluster, "ada");
    cluster.await(query.finish(1, query.writeSlice(0, owner)));
    assertReleased(cluster.swapTiles());
    long layoutVersion = cluster.catalog.getVersion();
    RecoverSliceRequest.Builder recovery =
        RecoverSliceRequest.newBuilder()
            .setBlob(owner.results.getFirst())
            .addLackingAddresses(owner.getInfo().getAddress());
    cluster.await(cluster.callLeader(LeaderMethods.RECOVER_SLICE, recovery.build()));
    cluster.loop.runFor(100);
    StartDriverRequest start = query.getDriverNode().drivers.get(query.id);
    assertEquals(layoutVersion, start.getSpec().getLayoutVersion());

    cluster.ingestTiles(1);
    cluster.swapTiles();
    cluster.loop.runFor(5 * RELEASE_MILLIS);
    assertEquals(1, cluster.catalog.getFileLayout(TestCluster.DATASET).getRetiredFileCount());
    cluster.await(query.finish(start.getEpoch(), query.writeSlice(0, owner)));
    cluster.loop.runFor(RELEASE_MILLIS);
    assertEquals(0, cluster.catalog.getFileLayout(TestCluster.DATASET).getRetiredFileCount());
  }

  @Test
  void lostReplicaOfASegmentIsRepaired() {
    long segmentId = cluster.swapTiles();
    assertReleased(segmentId);
    FakeNode lost =
        cluster.getReplicas(cluster.catalog.findTile(segmentId).orElseThrow()).getFirst();
    lost.kill();
    cluster.loop.runFor(HOLD_MILLIS);
    assertEquals(
        2,
        cluster.storageNodes.stream()
            .filter(node -> node.isRunning() && node.tiles.contains(segmentId))
            .count());
  }

  @Test
  void explanationKeepsTheInputsUntilItEnds() {
    cluster.network.requestDelayMillis =
        call -> call.method().equals(DriverMethods.EXPLAIN) ? 25_000 : 1;
    CompletableFuture<String> explanation =
        cluster
            .getLeader()
            .queries()
            .explainQuery(QueryParser.parse(TestCluster.QUERY_JSON), "ada");
    long segmentId = cluster.swapTiles();
    cluster.loop.runFor(20_000);
    assertTrue(cluster.getStoredBlobIds().containsAll(inputIds));
    cluster.await(explanation);
    assertReleased(segmentId);
  }

  @Test
  void rewriteIsReleasedWhileAnotherSegmentOfItsTilesLacksAReplica() {
    List<Long> segmentIds = swapHalves(inputIds, 2);
    cluster.loop.runFor(RELEASE_MILLIS);
    assertEquals(Set.copyOf(segmentIds), cluster.getStoredBlobIds());
    long neighborId = segmentIds.getLast();
    cluster.storageNodes.forEach(node -> node.isCopyFailing = true);
    cluster.getReplicas(cluster.catalog.findTile(neighborId).orElseThrow()).getFirst().kill();
    cluster.loop.runFor(HOLD_MILLIS);

    long rewriteId = swapHalves(Set.of(segmentIds.getFirst()), 1).getFirst();
    cluster.loop.runFor(HOLD_MILLIS);
    assertEquals(0, cluster.catalog.getFileLayout(TestCluster.DATASET).getRetiredFileCount());
    assertEquals(
        Set.of(rewriteId, neighborId),
        cluster.storageNodes.stream()
            .filter(FakeNode::isRunning)
            .flatMap(node -> node.tiles.stream())
            .collect(Collectors.toSet()));
  }

  /** Swaps {@code blobIds} for segments that each have half of every tile's readings. */
  private List<Long> swapHalves(Set<Long> blobIds, int segmentCount) {
    SwapFiles.Builder swap =
        SwapFiles.newBuilder().setDataset(TestCluster.DATASET).addAllInputBlobIds(blobIds);
    for (int index = 0; index < segmentCount; index++) {
      TileUpload unused = cluster.createUpload("segment", "00");
      CommitUploadRequest file =
          cluster.writeCopies(unused, cluster.await(cluster.placeTile(unused)));
      SegmentContent.Builder content =
          swap.setCompactionId(file.getBlobId())
              .addOutputsBuilder()
              .addAllCopies(file.getCopiesList())
              .getContentBuilder()
              .setBlobId(file.getBlobId())
              .setLength(file.getLength())
              .setIndexLength(file.getIndexLength())
              .addAllSections(file.getSectionsList());
      for (TileRecord tile : cluster.getLiveTiles()) {
        content
            .addMemberVersions(tile.getVersion())
            .addMemberReadingCounts(tile.getReadingCount() / 2);
      }
    }
    cluster.await(cluster.getLeader().term().submit(Command.newBuilder().setSwapFiles(swap)));
    return swap.getOutputsList().stream().map(output -> output.getContent().getBlobId()).toList();
  }

  private void assertKept() {
    cluster.loop.runFor(HOLD_MILLIS);
    assertTrue(cluster.getStoredBlobIds().containsAll(inputIds));
  }

  private void assertReleased(long segmentId) {
    cluster.loop.runFor(RELEASE_MILLIS);
    assertEquals(Set.of(segmentId), cluster.getStoredBlobIds());
    assertEquals(List.of(), cluster.unsafeDeletions);
  }
}
