package io.kelvin.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.UploadReplies;
import io.kelvin.protocol.proto.CommitUploadRequest;
import io.kelvin.protocol.proto.CompareTilesRequest;
import io.kelvin.protocol.proto.RenewUploadRequest;
import io.kelvin.protocol.proto.TileAcknowledgement;
import io.kelvin.protocol.proto.TileComparison;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.protocol.proto.TileUpload;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * Uploads with one box and time, whose duplicate checks overlap. Two tiles have the same readings
 * if their ids are equal up to the hyphen.
 */
class ConcurrentUploadTest {
  private TestCluster cluster = new TestCluster(2, 0);

  @Test
  void laterUploadsAddNoRoundToAnEarlierOne() {
    commitUpload(prepareCommit("station"));
    CommitUploadRequest.Builder grid = prepareCommit("grid");
    TileAcknowledgement reply = sendCommit(grid);
    for (int index = 0; index < 20; index++) {
      renewUpload(grid, /* isAbandoned= */ false);
      commitUpload(prepareCommit("station" + index));
    }
    addComparisons(grid, reply);
    assertEquals(22, sendCommit(grid).getVersion());
  }

  @Test
  void duplicateCheckOutlastsTheUploadTimeoutWhileItIsRenewed() {
    CommitUploadRequest.Builder grid = startPendingUpload();
    CommitUploadRequest.Builder silent = prepareCommit("silent");
    long timeoutMillis = cluster.getLeader().term().getOptions().uploadTimeoutMillis();
    for (long millis = 0; millis < timeoutMillis + 30_000; millis += 1_000) {
      renewUpload(grid, /* isAbandoned= */ false);
      cluster.loop.runFor(1_000);
    }
    assertEquals(2, sendCommit(grid).getVersion());
    cluster.loop.runFor(20_000);
    assertTrue(
        cluster.getLeader().term().getCatalog().getCollectionWatermark() > silent.getBlobId());
  }

  @Test
  void duplicateOfAPendingUploadAwaitsItsOutcome() {
    CommitUploadRequest.Builder grid = startPendingUpload();
    CommitUploadRequest.Builder subset = startAwaitingUpload(prepareCommit("grid-subset"));
    cluster.awaitFailure(
        ErrorCode.UNAVAILABLE, startCommit(subset.clone().setAcceptsAwaitedTileId(false)));
    commitUpload(grid);
    assertTrue(cluster.awaitFailure(ErrorCode.CONFLICT, startCommit(subset)).contains("grid"));
  }

  @Test
  void keptDuplicateCommitsAfterThePendingUpload() {
    CommitUploadRequest.Builder grid = startPendingUpload();
    CommitUploadRequest.Builder subset = prepareCommit("grid-subset");
    subset.getUploadBuilder().setKeepBoth(true);
    startAwaitingUpload(subset);
    commitUpload(grid);
    commitUpload(subset);
    assertEquals(List.of("station", "grid", "grid-subset"), listTileIds());
  }

  @Test
  void abandonedUploadBlocksNoOther() {
    CommitUploadRequest.Builder grid = startPendingUpload();
    CommitUploadRequest.Builder subset = startAwaitingUpload(prepareCommit("grid-subset"));
    CompletableFuture<TileAcknowledgement> reply = startCommit(subset);
    renewUpload(grid, /* isAbandoned= */ true);
    assertEquals(2, cluster.await(reply).getVersion());
  }

  @Test
  void uploadThatOutlivesItsLeaseIsComparedWithLaterTiles() {
    CommitUploadRequest.Builder grid = startPendingUpload();
    CommitUploadRequest.Builder subset = startAwaitingUpload(prepareCommit("grid-subset"));
    for (int second = 0; second < 20; second++) {
      renewUpload(grid, /* isAbandoned= */ false);
      assertEquals("grid", sendCommit(subset).getAwaitedTileId());
    }
    cluster.loop.runFor(10_000);
    commitUpload(subset);
    addComparisons(grid, sendCommit(grid));
    cluster.awaitFailure(ErrorCode.CONFLICT, startCommit(grid));
  }

  @Test
  void dryRunBlocksNoUpload() {
    commitUpload(prepareCommit("station"));
    CommitUploadRequest.Builder dryRun = prepareCommit("grid");
    dryRun.getUploadBuilder().setDryRun(true);
    assertTrue(UploadReplies.isUndecided(sendCommit(dryRun)));
    commitUpload(prepareCommit("grid-subset"));
  }

  @Test
  void oneOfEachSetOfDuplicatesCommitsDespiteElectionsAndExpiredLeases() {
    for (int seed = 0; seed < 40; seed++) {
      cluster = new TestCluster(2, 0);
      Random random = new Random(seed);
      List<CommitUploadRequest.Builder> commits = new ArrayList<>();
      for (int index = 0; index < 12; index++) {
        commits.add(prepareCommit("content" + index % 4 + "-" + index));
      }
      for (int step = 0; !commits.isEmpty(); step++) {
        assertTrue(step < 500, "seed " + seed);
        switch (random.nextInt(20)) {
          case 0 -> {
            cluster.electLeader(random.nextInt(3));
            cluster.loop.runFor(2_000);
          }
          case 1 -> cluster.loop.runFor(10_000);
          case 2 -> renewUpload(commits.get(random.nextInt(commits.size())), true);
          default -> runRounds(commits, random);
        }
      }
      assertEquals(
          List.of("content0", "content1", "content2", "content3"),
          listTileIds().stream().map(ConcurrentUploadTest::getContentName).sorted().toList(),
          "seed " + seed);
    }
  }

  /** Sends some of {@code commits} at once, and removes those that are decided. */
  private void runRounds(List<CommitUploadRequest.Builder> commits, Random random) {
    List<CommitUploadRequest.Builder> sent =
        commits.stream().filter(_ -> random.nextInt(3) == 0).toList();
    List<CompletableFuture<TileAcknowledgement>> replies =
        sent.stream().map(this::startCommit).toList();
    Set<Long> decidedBlobIds = new HashSet<>();
    for (int index = 0; index < sent.size(); index++) {
      CompletableFuture<TileAcknowledgement> reply = replies.get(index);
      cluster.loop.runUntil(reply::isDone, 10_000);
      if (reply.isCompletedExceptionally()) {
        assertEquals(ErrorCode.CONFLICT, KelvinException.from(reply.exceptionNow()).getCode());
      } else if (UploadReplies.isUndecided(reply.resultNow())) {
        addComparisons(sent.get(index), reply.resultNow());
        continue;
      }
      decidedBlobIds.add(sent.get(index).getBlobId());
    }
    commits.removeIf(commit -> decidedBlobIds.contains(commit.getBlobId()));
  }

  /** Returns the request with which the pending upload "grid" commits beside "station". */
  private CommitUploadRequest.Builder startPendingUpload() {
    commitUpload(prepareCommit("station"));
    CommitUploadRequest.Builder grid = prepareCommit("grid");
    addComparisons(grid, sendCommit(grid));
    return grid;
  }

  private CommitUploadRequest.Builder startAwaitingUpload(CommitUploadRequest.Builder commit) {
    addComparisons(commit, sendCommit(commit));
    assertEquals("grid", sendCommit(commit).getAwaitedTileId());
    return commit;
  }

  private void commitUpload(CommitUploadRequest.Builder commit) {
    TileAcknowledgement reply = sendCommit(commit);
    if (UploadReplies.isUndecided(reply)) {
      addComparisons(commit, reply);
      assertFalse(UploadReplies.isUndecided(sendCommit(commit)));
    }
  }

  private static void addComparisons(
      CommitUploadRequest.Builder commit, TileAcknowledgement reply) {
    for (CompareTilesRequest request : reply.getRequiredComparisonsList()) {
      assertEquals(2, request.getSecond().getReplicaAddressesCount());
      String content = getContentName(request.getFirst().getTileId());
      float share = content.equals(getContentName(request.getSecond().getTileId())) ? 1 : 0;
      TileComparison.Builder result = commit.addComparisonsBuilder();
      result.getFirstBuilder().setBlobId(request.getFirst().getBlobId());
      result
          .getSecondBuilder()
          .setBlobId(request.getSecond().getBlobId())
          .setPartnerShare(share)
          .setValidPartnerShare(share);
    }
  }

  private static String getContentName(String tileId) {
    return tileId.replaceFirst("-.*", "");
  }

  private CommitUploadRequest.Builder prepareCommit(String tileId) {
    TileUpload upload = cluster.createUpload(tileId, "01");
    CommitUploadRequest.Builder commit =
        cluster.writeCopies(upload, cluster.await(cluster.placeTile(upload))).toBuilder();
    commit.getSectionsBuilder(0).setMinTimeMillis(0).setMaxTimeMillis(1000);
    return commit.setPositionHash(commit.getBlobId()).setAcceptsAwaitedTileId(true);
  }

  private void renewUpload(CommitUploadRequest.Builder commit, boolean isAbandoned) {
    RenewUploadRequest.Builder renewal =
        RenewUploadRequest.newBuilder().setBlobId(commit.getBlobId()).setIsAbandoned(isAbandoned);
    cluster.await(cluster.callLeader(LeaderMethods.RENEW_UPLOAD, renewal.build()));
  }

  private CompletableFuture<TileAcknowledgement> startCommit(CommitUploadRequest.Builder commit) {
    return cluster.getLeader().replication().getIngest().commitUpload(commit.build());
  }

  private TileAcknowledgement sendCommit(CommitUploadRequest.Builder commit) {
    return cluster.await(cluster.callLeader(LeaderMethods.COMMIT_UPLOAD, commit.build()));
  }

  private List<String> listTileIds() {
    return cluster.getLiveTiles().stream().map(TileRecord::getTileId).toList();
  }
}
