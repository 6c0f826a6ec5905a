package io.kelvin.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.catalog.CommitPolicy.CommitDecision;
import io.kelvin.catalog.CommitPolicy.MissingComparisons;
import io.kelvin.catalog.CommitPolicy.NewTile;
import io.kelvin.core.Bounds;
import io.kelvin.core.GranuleKey;
import io.kelvin.core.InexactDuplicate;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.AddTile;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.CompareTilesRequest;
import io.kelvin.protocol.proto.TileComparison;
import io.kelvin.protocol.proto.TileComparison.SharedReadings;
import io.kelvin.protocol.proto.TileRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** K840: the verdict on an upload that shares half or less of its readings with a live tile. */
class RepeatedReadingsTest {
  private static final Bounds FIRST_DAY = new Bounds(0, 0, 10, 10, 0, 86_400_000);
  private static final Bounds SECOND_DAY = new Bounds(0, 0, 10, 10, 86_400_000, 172_800_000);
  private static final Map<String, Bounds> BOUNDS_BY_OVERLAP =
      Map.of(
          "midnight", SECOND_DAY,
          "hours", new Bounds(0, 0, 10, 10, 80_000_000, 172_800_000),
          "margin", new Bounds(9, 0, 19, 10, 0, 86_400_000));

  private final Map<Set<Long>, SharedReadings> sharedByBlobIds = new HashMap<>();
  private TestCatalog catalog = new TestCatalog(2);

  @ParameterizedTest
  @CsvSource({
    // overlap, readingCount, equalCount, interiorEqualCount, hasVaryingVariable, isConflict
    "midnight,    1,    1,    1, true,  true",
    "margin,      1,    1,    0, true,  true",
    "margin,    100,  100,  100, true,  true",
    "midnight,  100,   99,   20, true,  true",
    "midnight,  100,  100,    0, false, true",
    "hours,     100,  100,    0, true,  true",
    "hours,     100,  100,    0, false, false",
    "margin,    100,  100,    0, true,  false",
    "margin,      1,    1,    0, false, false",
    "midnight,  100,   70,    2, true,  false",
    "midnight,  100,   50,   50, true,  false",
    "midnight,    1,    0,    0, true,  false",
    "midnight,    0,    0,    0, true,  false",
  })
  void verdictIsTheSameInEitherOrder(
      String overlap,
      long readingCount,
      long equalCount,
      long interiorEqualCount,
      boolean hasVaryingVariable,
      boolean isConflict) {
    SharedReadings shared =
        createShared(readingCount, equalCount).toBuilder()
            .setInteriorEqualCount(interiorEqualCount)
            .setHasVaryingVariable(hasVaryingVariable)
            .build();
    List<Bounds> pair = List.of(FIRST_DAY, BOUNDS_BY_OVERLAP.get(overlap));
    for (List<Bounds> order : List.of(pair, pair.reversed())) {
      catalog = new TestCatalog(2);
      TileRecord live = addTile(createCommit("live", 1, order.getFirst()));
      CommitTile.Builder upload = createCommit("upload", 2, order.getLast());
      setShared(upload.getBlobId(), live, shared);
      if (isConflict) {
        assertConflict(upload, "live", "remove the %d reading".formatted(readingCount));
      } else {
        assertEquals(readingCount > 0 ? 1 : 0, decideCommit(upload).overlaps().size());
      }
    }
  }

  @Test
  void resultOfAnEarlierReleaseIsAConflict() {
    TileRecord first = addTile(createCommit("first", 1, FIRST_DAY));
    CommitTile.Builder second = createCommit("second", 2, SECOND_DAY);
    setShared(
        second.getBlobId(),
        first,
        SharedReadings.newBuilder().setReadingCount(12).setHasEqualValues(true).build());
    assertConflict(second, "first", "12 readings that both have at 1970-01-02T00:00:00Z");
  }

  /** Of independent classes with shares of 10%, 75% and 15%, 59.5% are equal, 56% in the middle. */
  @ParameterizedTest
  @CsvSource({
    // equalCount, interiorEqualCount, chanceEqualCount, isConflict
    "298, 281, 297.5, false",
    "450, 350, 297.5, true",
    "298, 281,     0, true",
    "495, 495,   495, true",
  })
  void independentClassesWithAnInteriorModeAreNoConflict(
      long equalCount, long interiorEqualCount, double chanceEqualCount, boolean isConflict) {
    TileRecord first = addTile(createCommit("first", 1, FIRST_DAY));
    CommitTile.Builder second = createCommit("second", 2, BOUNDS_BY_OVERLAP.get("margin"));
    setShared(
        second.getBlobId(),
        first,
        createShared(500, equalCount).toBuilder()
            .setInteriorEqualCount(interiorEqualCount)
            .setChanceEqualCount(chanceEqualCount)
            .build());
    if (isConflict) {
      assertConflict(second, "first", "remove the 500 readings");
    } else {
      assertEquals(1, decideCommit(second).overlaps().size());
    }
  }

  @Test
  void dryForecastRunsAreNoConflict() {
    TileRecord first = addTile(setReferenceTime(createCommit("first", 1, FIRST_DAY), 1));
    CommitTile.Builder second = setReferenceTime(createCommit("second", 2, SECOND_DAY), 2);
    setShared(
        second.getBlobId(),
        first,
        createShared(100, 100).toBuilder().clearInteriorEqualCount().build());
    assertEquals(1, decideCommit(second).overlaps().size());
  }

  @Test
  void replaceNeverEndsTheOverlappedTile() {
    TileRecord first = addTile(createCommit("first", 1, new Bounds(0, 0, 10, 10, 0, 1000)));
    CommitTile.Builder both = createReplacement("both", 2, FIRST_DAY);
    setShared(both.getBlobId(), first, createShared(10, 10));
    assertConflict(both, "first", "--keep-both");
    assertEquals(List.of(), decideCommit(both.setKeepBoth(true)).command().getEndedBlobIdsList());
  }

  @ParameterizedTest
  @CsvSource({
    // positionHash, earlierCount, earlierEqualCount, readingCount, isConflict
    "2, 100, 100, 100, false",
    "2, 100,   0, 100, false",
    "2,  90,  90, 100, false",
    "3, 100, 100,  90, false",
    "2,   0,   0, 100, true",
    "3,  90,  90, 100, true",
  })
  void replacementKeepsAnOverlapButDoesNotExtendIt(
      long positionHash,
      long earlierCount,
      long earlierEqualCount,
      long readingCount,
      boolean isConflict) {
    TileRecord first = addTile(createCommit("first", 1, FIRST_DAY));
    TileRecord second = addTile(createCommit("second", 2, SECOND_DAY));
    CommitTile.Builder upload = createReplacement("second", positionHash, SECOND_DAY);
    setShared(second.getBlobId(), first, createShared(earlierCount, earlierEqualCount));
    setShared(upload.getBlobId(), first, createShared(readingCount, readingCount));
    if (isConflict) {
      assertConflict(upload, "first", "--keep-both");
    } else {
      assertEquals(
          List.of(second.getBlobId()), decideCommit(upload).command().getEndedBlobIdsList());
    }
  }

  @Test
  void unitsConflictPrecedesTheOverlap() {
    TileRecord first = addTile(createCommit("first", 1, FIRST_DAY));
    CommitTile.Builder second = createCommit("second", 2, SECOND_DAY);
    second.getVariablesBuilder(1).setUnits("degC");
    setShared(second.getBlobId(), first, createShared(1, 1));
    String message = assertThrows(KelvinException.class, () -> decideCommit(second)).getMessage();
    assertTrue(message.contains("degC"), message);
  }

  @Test
  void lostNeighbourIsAConflict() {
    TileRecord lost = addTile(createCommit("lost", 1, FIRST_DAY));
    for (String nodeId : List.of("s1", "s2")) {
      Command.Builder command = Command.newBuilder();
      command.getRemoveReplicasBuilder().setNodeId(nodeId).addBlobIds(lost.getBlobId());
      catalog.apply(command);
    }
    assertConflict(createCommit("second", 2, SECOND_DAY), "lost", "no replica to compare");
  }

  private static SharedReadings createShared(long readingCount, long equalCount) {
    return SharedReadings.newBuilder()
        .setReadingCount(readingCount)
        .setEqualCount(equalCount)
        .setInteriorEqualCount(equalCount)
        .setHasVaryingVariable(true)
        .build();
  }

  private static CommitTile.Builder setReferenceTime(CommitTile.Builder commit, long hash) {
    commit
        .getMetadataBuilder()
        .addCoordinatesBuilder()
        .setName(GranuleKey.REFERENCE_TIME)
        .setHash(hash);
    return commit;
  }

  private void setShared(long blobId, TileRecord tile, SharedReadings shared) {
    sharedByBlobIds.put(Set.of(blobId, tile.getBlobId()), shared);
  }

  /** A client replaces the tile that a conflict names as covered, so no overlap may do that. */
  private void assertConflict(CommitTile.Builder upload, String tileId, String expectedText) {
    KelvinException conflict = assertThrows(KelvinException.class, () -> decideCommit(upload));
    assertEquals(
        new InexactDuplicate(tileId, false),
        InexactDuplicate.parseConflict(conflict).orElseThrow());
    assertTrue(conflict.getMessage().contains(expectedText), conflict.getMessage());
  }

  private NewTile decideCommit(CommitTile.Builder upload) {
    List<TileComparison> results = new ArrayList<>();
    while (true) {
      CommitDecision decision =
          catalog.state.getCommitPolicy().decideCommit(upload.build(), results);
      if (!(decision instanceof MissingComparisons missing)) {
        return assertInstanceOf(NewTile.class, decision);
      }
      missing.requests().forEach(request -> results.add(compareTiles(request)));
    }
  }

  private TileComparison compareTiles(CompareTilesRequest request) {
    long firstBlobId = request.getFirst().getBlobId();
    long secondBlobId = request.getSecond().getBlobId();
    SharedReadings shared = sharedByBlobIds.get(Set.of(firstBlobId, secondBlobId));
    TileComparison.Builder result = TileComparison.newBuilder();
    result.getFirstBuilder().setBlobId(firstBlobId);
    result.getSecondBuilder().setBlobId(secondBlobId);
    if (request.getScope() == CompareTilesRequest.Scope.POSITIONS) {
      result.getSecondBuilder().setValidPartnerShare(0.01f);
    } else {
      result.setSharedReadings(shared);
    }
    return result.build();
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
    return catalog
        .apply(Command.newBuilder().setAddTile(AddTile.newBuilder().setTile(commit)))
        .getTile();
  }
}
