package io.kelvin.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import io.kelvin.core.Bounds;
import io.kelvin.core.ErrorCode;
import io.kelvin.protocol.proto.AddTile;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.CompareTilesRequest.Scope;
import io.kelvin.protocol.proto.TileComparison;
import io.kelvin.protocol.proto.TileRecord;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The leader's rules, and the replay of their outcomes. */
class CommitPolicyTest {
  private static final Bounds BOUNDS = new Bounds(179, 0, 181, 1, 0, 1000);

  private final TestCatalog catalog = new TestCatalog(2);

  @Test
  void replayAppliesNoRule() {
    catalog.commitTile(createCommit("a", 1, BOUNDS));
    CommitTile.Builder duplicate = createCommit("b", 1, BOUNDS);
    duplicate.getVariablesBuilder(1).setUnits("degC");
    AddTile.Builder outcome = AddTile.newBuilder().setTile(duplicate);
    assertEquals(2, addTile(outcome).getVersion());
    assertEquals(2, addTile(outcome).getVersion());
  }

  @Test
  void replayRejectsAnOutcomeWhoseTilesHaveChanged() {
    TileRecord first = catalog.commitTile(createCommit("a", 1, BOUNDS));
    AddTile.Builder outcome = AddTile.newBuilder().setTile(createCommit("a", 1, BOUNDS));
    catalog.assertRejected(ErrorCode.CONFLICT, () -> addTile(outcome));
    catalog.deleteTile("a", "");
    catalog.assertRejected(
        ErrorCode.CONFLICT, () -> addTile(outcome.addEndedBlobIds(first.getBlobId())));
  }

  @Test
  void lostTileIsRestoredWithoutAComparisonWithItsNeighbours() {
    TileRecord lost = catalog.commitTile(createCommit("a", 1, BOUNDS));
    addTile(createCommit("neighbour", 2, BOUNDS));
    CommitTile.Builder repeated =
        createCommit("a", 1, BOUNDS)
            .setContentHash(lost.getContentHash())
            .setRequestId("repeated")
            .setRestoresCompactedTile(true);
    assertEquals(3, catalog.commitTile(repeated).getVersion());
  }

  @Test
  void overlappingTilesAreFoundInIndexedBlocks() throws IOException {
    catalog.commitTile(createCommit("east", 1, new Bounds(-180, 0, -179.5, 0, 500, 500)));
    catalog.commitTile(createCommit("edge", 2, new Bounds(178, 0, 179.4, 1, 0, 1000)));
    for (int day = 1; day < 100; day++) {
      long start = 900L * day;
      addTile(
          createCommit("day-" + day, 100 + day, new Bounds(179, 0, 181, 1, start, start + 899)));
    }
    CommitTile.Builder commit = createCommit("new", 0, BOUNDS);
    assertEquals(List.of("east"), listComparedTileIds(commit, Scope.POSITIONS));
    catalog.reloadState();
    assertEquals(List.of("east"), listComparedTileIds(commit, Scope.POSITIONS));
    assertEquals(List.of("edge", "day-1"), listComparedTileIds(commit, Scope.SHARED_READINGS));
    List.of("east", "edge", "day-1").forEach(tileId -> catalog.deleteTile(tileId, ""));
    catalog.commitTile(createCommit("new", 0, BOUNDS));
  }

  @Test
  void onlyTheMostSimilarOfTheTilesWithDisjointSketchesAreRead() {
    for (int index = 0; index < 100; index++) {
      Bounds bounds = new Bounds(179, 0, 181, 1, index, 1000);
      TileRecord tile = addTile(createCommit("tile-" + index, 1 + index, bounds));
      catalog.state.getCommitPolicy().cacheSketch(tile.getBlobId(), List.of(index));
    }
    CommitTile.Builder upload = createCommit("new", 100, BOUNDS);
    catalog.state.getCommitPolicy().cacheSketch(upload.getBlobId(), List.of(100));
    List<String> tileIds = listComparedTileIds(upload, Scope.POSITIONS);
    assertEquals(CandidateSearch.MAX_OVERLAPPING_COUNT + 1, tileIds.size());
    assertEquals(List.of("tile-0", "tile-99"), List.of(tileIds.getFirst(), tileIds.getLast()));
  }

  @Test
  void groupSurvivesASnapshot() throws IOException {
    TileRecord first = addTile(createCommit("a", 1, BOUNDS));
    TileRecord second = addTile(createCommit("b", 1, BOUNDS));
    Bounds later = new Bounds(179, 0, 181, 1, 5000, 6000);
    TileComparison.Builder comparison = TileComparison.newBuilder();
    comparison.getFirstBuilder().setBlobId(first.getBlobId()).setValidPartnerShare(1);
    comparison.getSecondBuilder().setBlobId(second.getBlobId()).setValidPartnerShare(1);
    catalog.commitTile(createReplacement("a", 2, later), comparison.build());
    catalog.reloadState();
    assertEquals(4, catalog.commitTile(createReplacement("b", 2, later)).getVersion());
  }

  @Test
  void lostTileIsSupersededOnlyByItsPositions() {
    TileRecord lost = catalog.commitTile(createCommit("lost", 1, BOUNDS));
    for (String nodeId : List.of("s1", "s2")) {
      Command.Builder command = Command.newBuilder();
      command.getRemoveReplicasBuilder().setNodeId(nodeId).addBlobIds(lost.getBlobId());
      catalog.apply(command);
    }
    catalog.assertRejected(
        ErrorCode.CONFLICT, () -> catalog.commitTile(createReplacement("new", 2, BOUNDS)));
    assertEquals(
        List.of("lost"),
        catalog.commitTile(createReplacement("new", 1, BOUNDS)).getSupersededTileIdsList());
  }

  @Test
  void unitsConflictWithLegacyTilesThatHaveNone() {
    for (String tileId : List.of("a", "b")) {
      CommitTile.Builder legacy = createCommit(tileId, 0, BOUNDS).clearPositionHash();
      legacy.getVariablesBuilder(1).clearUnits();
      catalog.replayCommit(legacy);
    }
    catalog.state.createSpec(catalog.createAccept().build());
    CommitTile.Builder commit = createReplacement("a", 1, BOUNDS).setKeepBoth(true);
    catalog.assertRejected(ErrorCode.CONFLICT, () -> catalog.commitTile(commit));
    commit.getMetadataBuilder().addRelabelledNames("sst");
    catalog.commitTile(commit);
    catalog.assertRejected(
        ErrorCode.INVALID_QUERY, () -> catalog.state.createSpec(catalog.createAccept().build()));
  }

  private CommitTile.Builder createCommit(String tileId, long positionHash, Bounds bounds) {
    return catalog
        .createCommit(tileId, "00")
        .setPositionHash(positionHash)
        .setSections(0, TestCatalog.createSection(0, bounds));
  }

  private CommitTile.Builder createReplacement(String tileId, long positionHash, Bounds bounds) {
    return createCommit(tileId, positionHash, bounds)
        .setContentHash("01")
        .setReplace(true)
        .setMaxSupersededVersion(catalog.state.getVersion());
  }

  private TileRecord addTile(CommitTile.Builder commit) {
    return addTile(AddTile.newBuilder().setTile(commit));
  }

  private TileRecord addTile(AddTile.Builder outcome) {
    return catalog.apply(Command.newBuilder().setAddTile(outcome)).getTile();
  }

  private List<String> listComparedTileIds(CommitTile.Builder commit, Scope scope) {
    return assertInstanceOf(
            CommitPolicy.MissingComparisons.class,
            catalog.state.getCommitPolicy().decideCommit(commit.build(), List.of()))
        .requests()
        .stream()
        .filter(request -> request.getScope() == scope)
        .map(request -> request.getSecond().getTileId())
        .toList();
  }
}
