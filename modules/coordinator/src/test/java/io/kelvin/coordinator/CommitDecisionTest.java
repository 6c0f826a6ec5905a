package io.kelvin.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.ErrorCode;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommitUploadRequest;
import io.kelvin.protocol.proto.TileAcknowledgement;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.protocol.proto.TileUpload;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The leader's decisions on commits that arrive before the earlier ones have been applied. */
class CommitDecisionTest {
  private final TestCluster cluster = new TestCluster(2, 0);

  @Test
  void independentCommitsTakeOneRoundTripTogether() {
    List<CommitUploadRequest.Builder> commits =
        IntStream.range(0, 50).mapToObj(day -> prepareCommit("tile-" + day, day)).toList();
    List<CompletableFuture<TileAcknowledgement>> replies =
        commits.stream().map(this::startCommit).toList();
    // A commit that waited for an earlier one would follow this deletion in the log.
    Command.Builder delete = Command.newBuilder();
    delete.getDeleteTileBuilder().setDataset(TestCluster.DATASET).setTileId("tile-49");
    assertEquals(
        51, cluster.await(cluster.getLeader().term().submit(delete)).getTile().getEndVersion());
    assertEquals(50, cluster.await(replies.getLast()).getVersion());
  }

  @Test
  void commitSeesTheUnitsSourcesAndPositionsOfOneInFlight() {
    CommitUploadRequest.Builder first = prepareCommit("first", 0);
    CommitUploadRequest.Builder otherUnits = prepareCommit("units", 1);
    otherUnits.getVariablesBuilder(2).setUnits("degC");
    CommitUploadRequest.Builder otherSource = prepareCommit("source", 2);
    otherSource.getUploadBuilder().getMetadataBuilder().getSourcesBuilder(0).setSource("sst[850]");
    CommitUploadRequest.Builder otherContent = prepareCommit("first", 3);
    otherContent.getUploadBuilder().setContentHash("02");
    List<CompletableFuture<TileAcknowledgement>> replies =
        List.of(first, prepareCommit("copy", 0), otherUnits, otherSource, otherContent).stream()
            .map(this::startCommit)
            .toList();
    assertEquals(
        "first", cluster.await(replies.get(1)).getRequiredComparisons(0).getSecond().getTileId());
    replies.subList(2, 5).forEach(reply -> cluster.awaitFailure(ErrorCode.CONFLICT, reply));
    assertEquals(List.of("first"), listTileIds());
  }

  @Test
  void replacementDoesNotUndoADeletionInFlight() {
    cluster.await(startCommit(prepareCommit("a", 0)));
    CommitUploadRequest.Builder replacement = prepareCommit("a", 0);
    Command.Builder delete = Command.newBuilder();
    delete.getDeleteTileBuilder().setDataset(TestCluster.DATASET).setTileId("a");
    cluster.getLeader().term().submit(delete);
    assertTrue(
        cluster
            .awaitFailure(ErrorCode.CONFLICT, startCommit(replacement))
            .contains("base_version"));
    assertEquals(List.of(), listTileIds());
  }

  @Test
  void nextLeaderAcknowledgesARetryOnce() {
    CommitUploadRequest.Builder commit = prepareCommit("a", 0);
    CommitUploadRequest.Builder copy = prepareCommit("copy", 0);
    startCommit(commit);
    cluster.loop.runUntil(() -> cluster.catalog.getVersion() == 1, 1_000);
    cluster.electLeader(1);
    cluster.loop.runFor(2_000);
    assertEquals(1, cluster.await(startCommit(commit)).getVersion());
    assertEquals(1, cluster.await(startCommit(copy)).getRequiredComparisonsCount());
    assertEquals(List.of("a"), listTileIds());
  }

  /** A second commit of {@code tileId} has other content, and replaces the first. */
  private CommitUploadRequest.Builder prepareCommit(String tileId, int day) {
    boolean isLive = listTileIds().contains(tileId);
    TileUpload.Builder builder =
        cluster.createUpload(tileId, isLive ? "02" : "01").toBuilder().setReplace(isLive);
    builder.getMetadataBuilder().addSourcesBuilder().setName("sst").setSource("sst[500]");
    TileUpload upload = builder.build();
    CommitUploadRequest.Builder commit =
        cluster.writeCopies(upload, cluster.await(cluster.placeTile(upload))).toBuilder()
            .setPositionHash(day);
    commit
        .getSectionsBuilder(0)
        .setMinTimeMillis(day * 86_400_000L)
        .setMaxTimeMillis(day * 86_400_000L);
    return commit;
  }

  private CompletableFuture<TileAcknowledgement> startCommit(CommitUploadRequest.Builder commit) {
    return cluster.getLeader().replication().getIngest().commitUpload(commit.build());
  }

  private List<String> listTileIds() {
    return cluster.getLiveTiles().stream().map(TileRecord::getTileId).toList();
  }
}
