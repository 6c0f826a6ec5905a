package io.kelvin.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.fakes.KnownBugs;
import io.kelvin.protocol.proto.PlaceTileResponse;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The upload that restores a tile without an intact replica. */
class FullDiskRestoreTest {
  private final TestCluster cluster = new TestCluster(2, 1);

  @Test
  void tileIsRestoredWhileEveryDiskIsFull() {
    cluster.await(cluster.uploadTile(cluster.createUpload("tile", "00")));
    long blobId = cluster.getLiveTiles().getFirst().getBlobId();
    for (FakeNode node : cluster.storageNodes) {
      node.tiles.remove(blobId);
      node.start();
    }
    cluster.loop.runFor(3_000);
    assertEquals(blobId, cluster.await(placeTileAgain()).getBlobId());

    cluster.storageNodes.forEach(node -> node.freeDiskBytes = 0);
    cluster.loop.runFor(3_000);
    CompletableFuture<PlaceTileResponse> placement = placeTileAgain();
    cluster.loop.runUntil(placement::isDone, 60_000);
    KnownBugs.expectFailure(
        "K1225",
        placement.isCompletedExceptionally()
            && KelvinException.from(placement.exceptionNow()).getCode() == ErrorCode.DISK_FULL,
        "the upload that restores a tile failed with disk_full");
  }

  /** K1325. */
  @Test
  void storedTileIsAcknowledgedWhileEveryDiskIsFull() {
    cluster.await(cluster.uploadTile(cluster.createUpload("tile", "00")));
    cluster.storageNodes.forEach(node -> node.freeDiskBytes = 0);
    cluster.loop.runFor(3_000);

    cluster.getLeader().replication().getIngest().checkCapacity();

    assertTrue(cluster.await(placeTileAgain()).hasAcknowledgement());
    cluster.awaitFailure(ErrorCode.DISK_FULL, cluster.placeTile(cluster.createUpload("new", "01")));
  }

  private CompletableFuture<PlaceTileResponse> placeTileAgain() {
    return cluster.placeTile(cluster.createUpload("tile", "00"));
  }
}
