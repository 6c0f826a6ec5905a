package io.kelvin.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.Bounds;
import io.kelvin.core.CoordinateHashes;
import io.kelvin.fakes.Allocations;
import io.kelvin.protocol.proto.AddTile;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommitTile;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Decisions among tiles with one grid and time, which differ in a scalar coordinate. */
class EnsembleDecisionTest {
  private static final Bounds REGION = new Bounds(0, 0, 10, 10, 0, 1000);

  private TestCatalog catalog = TestCatalog.createWithSegments();

  @Test
  void decisionOnAMemberDecodesNoOtherMember() {
    long smallBytes = measureDecisionBytes("member", 100);
    long largeBytes = measureDecisionBytes("member", 2_000);
    assertTrue(largeBytes < 2 * smallBytes, smallBytes + " and " + largeBytes + " bytes");
  }

  @Test
  void decisionOnARunDecodesABoundedNumberOfOtherRuns() {
    long smallBytes = measureDecisionBytes("run", 100);
    long largeBytes = measureDecisionBytes("run", 2_000);
    assertTrue(largeBytes < 3 * smallBytes, smallBytes + " and " + largeBytes + " bytes");
  }

  @Test
  void sameRunAndTheNewestRunsWithACommonVariableRemainCandidates() {
    addMembers("run", 2_000);
    for (int run = 2_000; run < 3_500; run++) {
      CommitTile.Builder commit = addCoordinate(createCommit("wind-" + run), "run", run, run);
      commit.getVariablesBuilder(1).setName("wind");
      commit.getMetadataBuilder().addAuxiliaryNames("run");
      addTile(commit);
    }
    CommitTile.Builder upload = addCoordinate(createCommit("copy"), "run", 7, 7);
    upload.getMetadataBuilder().addAuxiliaryNames("run");
    assertEquals(
        IntStream.concat(IntStream.of(7), IntStream.range(1_968, 2_000))
            .mapToObj(run -> "run-" + run)
            .toList(),
        listComparedTileIds(upload));
  }

  @Test
  void tilesOfTheSameOrAnUnstatedMemberRemainCandidates() {
    addMembers("member", 200);
    addTile(createCommit("unstated"));
    addTile(addCoordinate(createCommit("level"), "level", 7, 7));
    assertEquals(
        List.of("member-7", "unstated", "level"),
        listComparedTileIds(addCoordinate(createCommit("copy"), "member", 7, 7)));
  }

  @Test
  void rangeOfMembersExcludesNoMember() {
    addMembers("member", 3);
    assertEquals(
        List.of("member-0", "member-1", "member-2"),
        listComparedTileIds(addCoordinate(createCommit("all"), "member", 0, 2)));
  }

  private List<String> listComparedTileIds(CommitTile.Builder commit) {
    return assertInstanceOf(
            CommitPolicy.MissingComparisons.class,
            catalog.state.getCommitPolicy().decideCommit(commit.build(), List.of()))
        .requests()
        .stream()
        .map(request -> request.getSecond().getTileId())
        .toList();
  }

  private long measureDecisionBytes(String name, int memberCount) {
    catalog = TestCatalog.createWithSegments();
    addMembers(name, memberCount);
    CommitTile upload = addCoordinate(createCommit("new"), name, memberCount, memberCount).build();
    Runnable decision = () -> catalog.state.getCommitPolicy().decideCommit(upload, List.of());
    decision.run(); // The first run also loads classes, and fills the cache of the levels.
    return Allocations.measureBytes(decision);
  }

  private void addMembers(String name, int count) {
    IntStream.range(0, count)
        .forEach(
            member ->
                addTile(addCoordinate(createCommit(name + "-" + member), name, member, member)));
  }

  private static CommitTile.Builder addCoordinate(
      CommitTile.Builder commit, String name, int min, int max) {
    commit.addVariablesBuilder().setName(name).setMin(min).setMax(max);
    commit
        .getMetadataBuilder()
        .addCoordinatesBuilder()
        .setName(name)
        .setHash(CoordinateHashes.hashRange(min, max, ""));
    return commit;
  }

  private CommitTile.Builder createCommit(String tileId) {
    return catalog
        .createCommit(tileId, "00")
        .setPositionHash(1)
        .setSections(0, TestCatalog.createSection(0, REGION));
  }

  private void addTile(CommitTile.Builder commit) {
    catalog.apply(Command.newBuilder().setAddTile(AddTile.newBuilder().setTile(commit)));
  }
}
