package io.kelvin.catalog;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.core.CoordinateHashes;
import io.kelvin.core.ErrorCode;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.ComputedPositionHash;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.protocol.proto.VariableInfo;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/**
 * The replay of commits with the same positions or other units, as earlier releases logged them. A
 * commit without a position hash is from before 4cb9b28.
 */
class MixedTilesTest {
  private final TestCatalog catalog = new TestCatalog(2);

  @Test
  void duplicateNeedsTheSameDatasetPositionsAndAVariable() {
    catalog.replayCommit(createCommit("a", 1, "K"));
    assertConflict(createCommit("b", 1, "K"));
    catalog.replayCommit(createCommit("b", 2, "K"));
    catalog.replayCommit(createCommit("c", 1, "K").setDataset("other"));
    catalog.replayCommit(
        createCommit("d", 1, "K").setVariables(1, TestCatalog.createVariable("wind", 1)));
    catalog.replayCommit(createCommit("empty-1", 0, "K").clearSections());
    catalog.replayCommit(createCommit("empty-2", 0, "K").clearSections());
    catalog.deleteTile("a", "");
    catalog.replayCommit(createCommit("e", 1, "K"));
    assertEquals(List.of("b", "d", "empty-1", "empty-2", "e"), listTileIds());
  }

  @Test
  void replaceEndsOneTileAtMost() throws IOException {
    catalog.replayCommit(createCommit("a", 1, "K"));
    catalog.replayCommit(createCommit("b", 1, "K").setKeepBoth(true).setReplace(true));
    catalog.replayCommit(createCommit("other", 2, "K"));
    catalog.reloadState();
    catalog.replayCommit(createCommit("b", 1, "K").setContentHash("01").setReplace(true));
    assertConflict(createCommit("b", 2, "K").setContentHash("02").setReplace(true));
    assertConflict(createCommit("c", 1, "K").setReplace(true));
    assertEquals(List.of("a", "other", "b"), listTileIds());
    catalog.deleteTile("a", "");
    TileRecord last = catalog.replayCommit(createCommit("c", 1, "K").setReplace(true));
    assertEquals(List.of("b"), last.getSupersededTileIdsList());
    assertEquals(2, catalog.listBlobIds(last.getVersion() - 1).size());
    assertEquals(List.of("other", "c"), listTileIds());
  }

  @Test
  void replacingALegacyTileKeepsItsDuplicates() {
    catalog.replayCommit(createCommit("a", 0, "K").clearPositionHash());
    catalog.replayCommit(createCommit("b", 0, "K").clearPositionHash());
    for (String tileId : List.of("b", "a")) {
      catalog.replayCommit(createCommit(tileId, 1, "K").setContentHash("01").setReplace(true));
    }
    assertEquals(List.of("b", "a"), listTileIds());
  }

  @Test
  void replaceLosesNoVariable() {
    VariableInfo wind = TestCatalog.createVariable("wind", 1);
    catalog.replayCommit(createCommit("a", 1, "K").addVariables(wind));
    assertConflict(createCommit("b", 1, "K").setReplace(true));
    assertConflict(
        createCommit("b", 1, "K").addVariables(wind.toBuilder().setName("rain")).setReplace(true));
    assertEquals(List.of("a"), listTileIds());
  }

  @Test
  void sharedScalarCoordinateMakesNoDuplicate() {
    VariableInfo height = TestCatalog.createVariable("height", 2).toBuilder().setMin(2).build();
    catalog.replayCommit(createCommit("a", 1, "K").addVariables(height));
    catalog.replayCommit(
        createCommit("b", 1, "K")
            .setVariables(1, TestCatalog.createVariable("wind", 1))
            .addVariables(height)
            .setReplace(true));
    assertConflict(createCommit("c", 1, "K").setVariables(1, height));
    assertEquals(List.of("a", "b"), listTileIds());
  }

  @Test
  void anotherLevelIsNoDuplicate() throws IOException {
    for (int level : List.of(10, 100)) {
      catalog.replayCommit(createLevelCommit("level-" + level, level).setReplace(true));
    }
    assertEquals(List.of("level-10", "level-100"), listTileIds());
    catalog.reloadState();
    assertConflict(createLevelCommit("revised", 100));
    catalog.replayCommit(createLevelCommit("revised", 100).setReplace(true));
    assertEquals(List.of("level-10", "revised"), listTileIds());
    catalog.replayCommit(createLevelCommit("unmarked", 50).clearMetadata().setReplace(true));
    assertEquals(List.of("level-10", "revised", "unmarked"), listTileIds());
  }

  @Test
  void levelOfATileWithoutCoordinateHashesIsRead() {
    TileRecord old = catalog.replayCommit(createLevelCommit("old", 10).clearMetadata());
    assertConflict(createLevelCommit("a", 100).setReplace(true));
    ComputedPositionHash.Builder computed = createComputedLevel(old, 10);
    catalog.replayCommit(createLevelCommit("a", 100).addComputedHashes(computed).setReplace(true));
    assertEquals(List.of("old", "a"), listTileIds());
    catalog.replayCommit(createLevelCommit("b", 10).addComputedHashes(computed).setReplace(true));
    assertEquals(List.of("a", "b"), listTileIds());
  }

  @Test
  void replacementWithTheLevelOfAnotherTileIsAConflict() {
    catalog.replayCommit(createLevelCommit("a", 2));
    catalog.replayCommit(createLevelCommit("b", 10));
    CommitTile.Builder commit = createLevelCommit("a", 10).setContentHash("01").setReplace(true);
    assertConflict(commit);
    assertConflict(createCommit("a", 1, "K").setContentHash("01").setReplace(true));
    assertConflict(commit.clone().setVariables(2, commit.getVariables(2).toBuilder().setMin(2)));
    catalog.replayCommit(commit.clearComparesReplacedLevel());
    catalog.replayCommit(createLevelCommit("a", 10).setContentHash("02").setReplace(true));
    catalog.replayCommit(createLevelCommit("b", 50).setContentHash("03").setReplace(true));
    assertEquals(List.of("a", "b"), listTileIds());
  }

  @Test
  void replacementWithTheMemberOfAnotherTileIsAConflict() {
    catalog.replayCommit(addCoordinate(createCommit("a", 1, "K"), "member", 1));
    catalog.replayCommit(addCoordinate(createCommit("b", 1, "K"), "member", 2).setKeepBoth(true));
    CommitTile.Builder commit = createCommit("a", 1, "K").setContentHash("01").setReplace(true);
    assertConflict(addCoordinate(commit.clone(), "member", 2));
    catalog.replayCommit(addCoordinate(commit, "member", 1));
  }

  @Test
  void replacementWithoutThePlatformIsAConflict() {
    catalog.replayCommit(addCoordinate(createSampledCommit("a", 10, 0), ":platform", 1));
    catalog.replayCommit(addCoordinate(createSampledCommit("b", 10.001f, 0), ":platform", 2));
    CommitTile.Builder commit =
        createSampledCommit("a", 10.002f, 0).setContentHash("01").setReplace(true);
    assertConflict(commit);
    catalog.replayCommit(commit.clearComparesReplacedLevel());
  }

  @Test
  void replacementThatMovesToThePositionsOfAnotherTileIsAConflict() {
    catalog.replayCommit(addCoordinate(createSampledCommit("a", 10, 0), ":platform", 1));
    catalog.replayCommit(createSampledCommit("b", 10.001f, 0).setKeepBoth(true));
    CommitTile.Builder commit =
        addCoordinate(createSampledCommit("a", 10.001f, 0), ":platform", 1)
            .setContentHash("01")
            .setReplace(true);
    assertConflict(commit);
    catalog.replayCommit(commit.clearComparesReplacedLevel());
  }

  @Test
  void replacementWithoutTheLevelOfALegacyTileIsAConflict() {
    TileRecord first =
        catalog.replayCommit(createLevelCommit("a", 2).clearMetadata().clearPositionHash());
    TileRecord second =
        catalog.replayCommit(createLevelCommit("b", 10).clearMetadata().clearPositionHash());
    CommitTile.Builder commit =
        createCommit("a", 1, "K")
            .addComputedHashes(createComputedLevel(second, 10).clearCoordinates())
            .setContentHash("01")
            .setReplace(true);
    assertConflict(commit);
    catalog.replayCommit(
        createLevelCommit("b", 10)
            .addComputedHashes(createComputedLevel(first, 2))
            .addComputedHashes(createComputedLevel(second, 10))
            .setContentHash("02")
            .setReplace(true));
    catalog.replayCommit(commit.clearComparesReplacedLevel());
    assertEquals(List.of("b", "a"), listTileIds());
  }

  @Test
  void levelOfAReplacedTileWithoutCoordinateHashesIsRead() {
    TileRecord old = catalog.replayCommit(createLevelCommit("a", 10).clearMetadata());
    catalog.replayCommit(createLevelCommit("b", 10).setKeepBoth(true));
    CommitTile.Builder commit = createLevelCommit("a", 10).setContentHash("01").setReplace(true);
    assertConflict(commit);
    assertConflict(commit.clone().addComputedHashes(createComputedLevel(old, 2)));
    catalog.replayCommit(commit.addComputedHashes(createComputedLevel(old, 10)));
    assertEquals(List.of("b", "a"), listTileIds());
  }

  @Test
  void otherOrUnknownCoordinateThatIsNoVariableIsNeverSuperseded() {
    catalog.replayCommit(addCoordinate(createCommit("a", 1, "K"), "member", 1));
    assertConflict(addCoordinate(createCommit("b", 1, "K"), "member", 2).setReplace(true));
    assertConflict(createCommit("b", 1, "K").setReplace(true));
    catalog.replayCommit(addCoordinate(createCommit("b", 1, "K"), "member", 2).setKeepBoth(true));
    catalog.replayCommit(
        addCoordinate(addCoordinate(createCommit("c", 1, "K"), "member", 2), ":platform", 5)
            .setReplace(true));
    assertEquals(List.of("a", "c"), listTileIds());
  }

  @Test
  void sharedMaskMakesNoDuplicate() {
    VariableInfo mask = TestCatalog.createVariable("mask", 1);
    catalog.replayCommit(createCommit("a", 1, "K").addVariables(mask));
    CommitTile.Builder commit =
        createCommit("b", 1, "K")
            .setVariables(1, TestCatalog.createVariable("wind", 1))
            .addVariables(mask);
    assertConflict(commit);
    commit.getMetadataBuilder().addAuxiliaryNames("mask");
    catalog.replayCommit(commit.setReplace(true));
    assertEquals(List.of("a", "b"), listTileIds());
  }

  @Test
  void sourceKeepsItsNameWhileATileHasIt() throws IOException {
    catalog.replayCommit(createSourceCommit("a", "sst", "day/sst"));
    catalog.replayCommit(createSourceCommit("b", "night_sst", "night/sst"));
    catalog.replayCommit(createSourceCommit("flat", "sst", "sst"));
    catalog.reloadState();
    assertConflict(createSourceCommit("c", "sst", "dusk/sst"));
    assertConflict(createSourceCommit("c", "other", "night/sst"));
    catalog.replayCommit(
        createSourceCommit("b", "other", "night/sst").setContentHash("01").setReplace(true));
    assertConflict(createSourceCommit("c", "night_sst", "night/sst"));
    catalog.deleteTile("a", "");
    catalog.replayCommit(createSourceCommit("c", "sst", "dusk/sst"));
    assertEquals(
        List.of("other night/sst", "sst dusk/sst", "sst sst"),
        catalog.state.findDataset(TestCatalog.DATASET).orElseThrow().getSourcesList().stream()
            .map(source -> source.getName() + " " + source.getSource())
            .toList());
  }

  @Test
  void legacyTileKeepsRecordedSourcesUntilItEnds() throws IOException {
    TileRecord first = catalog.replayCommit(createCommit("a", 1, "K").clearPositionHash());
    TileRecord second = catalog.replayCommit(createCommit("b", 2, "K").clearPositionHash());
    recordSource(first, "sst", "sst[500]");
    catalog.reloadState();
    catalog.assertRejected(ErrorCode.CONFLICT, () -> recordSource(second, "sst", "sst[850]"));
    catalog.assertRejected(ErrorCode.INVALID_INPUT, () -> recordSource(second, "t", "t[850]"));
    assertConflict(createSourceCommit("c", "sst", "sst[850]").setKeepBoth(true));
    catalog.deleteTile("a", "");
    recordSource(first, "sst", "sst[500]");
    recordSource(second, "sst", "sst[850]");
    catalog.replayCommit(
        createSourceCommit("b", "sst", "sst[250]")
            .setContentHash("01")
            .setReplace(true)
            .setKeepBoth(true));
    catalog.reloadState();
    assertConflict(createSourceCommit("c", "sst", "sst[850]"));
    catalog.deleteTile("b", "");
    catalog.replayCommit(createSourceCommit("c", "sst", "sst[100]"));
  }

  @Test
  void everyRepeatedUploadRecordsItsSources() throws IOException {
    recordSource(catalog.replayCommit(createCommit("a", 1, "K")), "sst", "sst[500]");
    recordSource(catalog.replayCommit(createCommit("b", 2, "K")), "sst", "sst[500]");
    catalog.reloadState();
    assertConflict(
        createSourceCommit("a", "sst", "sst[850]")
            .setContentHash("01")
            .setReplace(true)
            .setKeepBoth(true));
    catalog.deleteTile("a", "");
    assertConflict(createSourceCommit("c", "sst", "sst[850]"));
    catalog.deleteTile("b", "");
    catalog.replayCommit(createSourceCommit("c", "sst", "sst[850]"));
  }

  @Test
  void repeatedUploadAddsDetailToLabelledSource() throws IOException {
    recordSource(
        catalog.replayCommit(createSourceCommit("a", "sst", "sst[19]")), "sst", "sst[19] {pol=V}");
    catalog.reloadState();
    assertConflict(createSourceCommit("b", "sst", "sst[19] {pol=H}"));
    assertConflict(createSourceCommit("b", "sst", "sst[37] {pol=V}"));
    catalog.replayCommit(createSourceCommit("b", "sst", "sst[19]"));
    catalog.replayCommit(createSourceCommit("c", "sst", "sst[19] {pol=V}"));
  }

  @Test
  void detailsAreComparedPerCoordinate() {
    catalog.replayCommit(createSourceCommit("a", "sst", "sst[19;V] {frequency=19;pol=V}"));
    assertConflict(createSourceCommit("b", "sst", "sst[H] {pol=H}"));
    assertConflict(createSourceCommit("b", "sst", "sst[37] {pol=V}"));
    assertConflict(createSourceCommit("b", "sst", "sst[19;H]"));
    catalog.replayCommit(createSourceCommit("b", "sst", "sst[V] {pol=V}"));
    catalog.replayCommit(createSourceCommit("c", "sst", "sst[19] {pol=V}"));
    catalog.replayCommit(createSourceCommit("d", "sst", "sst[19;V]"));
  }

  @Test
  void repeatedUploadAddsLabelsToUnlabelledSources() throws IOException {
    recordSource(catalog.replayCommit(createSourceCommit("a", "sst", "sst")), "sst", "sst[500]");
    catalog.reloadState();
    assertConflict(createSourceCommit("c", "sst", "sst[850]"));
    recordSource(
        catalog.replayCommit(createCommit("b", 2, "K").clearPositionHash()), "sst", "sst[500]");
    catalog.deleteTile("a", "");
    assertConflict(createSourceCommit("c", "sst", "sst[850]").setKeepBoth(true));
    catalog.deleteTile("b", "");
    catalog.replayCommit(createSourceCommit("c", "other", "sst"));
    catalog.replayCommit(createSourceCommit("d", "sst", "sst[850]"));
  }

  @Test
  void revisedPositionsOrTimesConflictAndAreNeverSuperseded() throws IOException {
    catalog.replayCommit(createSampledCommit("a", 179.999f, 63_000));
    catalog.reloadState();
    assertConflict(createSampledCommit("b", -179.999f, 63_000).setReplace(true));
    assertConflict(createSampledCommit("b", 179.999f, 65_000).setReplace(true));
    catalog.replayCommit(createSampledCommit("beside", 179.9f, 63_000));
    catalog.replayCommit(createSampledCommit("tandem", 179.999f, 93_000));
    catalog.replayCommit(addCoordinate(createSampledCommit("first", 10, 0), ":platform", 1));
    catalog.replayCommit(addCoordinate(createSampledCommit("second", 10, 1), ":platform", 2));
    catalog.replayCommit(createSampledCommit("kept", 179.999f, 64_000).setKeepBoth(true));
    catalog.replayCommit(
        createSampledCommit("a", 179.998f, 63_000).setContentHash("01").setReplace(true));
    for (String tileId : List.of("a", "kept")) {
      catalog.deleteTile(tileId, "");
    }
    catalog.replayCommit(createSampledCommit("b", -179.999f, 63_000));
    assertEquals(List.of("beside", "tandem", "first", "second", "b"), listTileIds());
  }

  @Test
  void replacementWithEqualContentCorrectsAnAttribute() {
    TileRecord original =
        catalog.replayCommit(addCoordinate(createSampledCommit("a", 10, 63_000), ":platform", 1));
    CommitTile.Builder correction =
        addCoordinate(createSampledCommit("a", 10, 63_000), ":platform", 2)
            .clearRequestId()
            .setReplace(true);
    assertEquals(
        original.getVersion(),
        catalog.replayCommit(correction.setComparesReplacedLevel(false)).getVersion());
    correction.setComparesReplacedLevel(true);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertEquals(original.getVersion() + 1, catalog.replayCommit(correction).getVersion());
    }
    assertConflict(addCoordinate(createSampledCommit("b", 10.001f, 63_000), ":platform", 2));
  }

  @Test
  void relabelledVariableCanBeQueriedOnceAllTilesAgree() throws IOException {
    catalog.replayCommit(createCommit("a", 0, "K").clearPositionHash().setReadingCount(7));
    catalog.replayCommit(createCommit("b", 2, "K"));
    catalog.replayCommit(createCommit("c", 3, "K"));
    assertConflict(createCommit("c", 3, "degC").setContentHash("01").setReplace(true));
    assertConflict(createRelabellingCommit("d", 4).setKeepBoth(true));
    catalog.replayCommit(createRelabellingCommit("c", 3));
    catalog.replayCommit(createRelabellingCommit("b", 2));
    catalog.reloadState();
    catalog.replayCommit(createRelabellingCommit("a", 1));
    assertEquals(List.of("K", "degC"), List.of(getUnits(3), getUnits(6)));
    catalog.assertRejected(ErrorCode.INVALID_QUERY, () -> getUnits(4));
    catalog.assertRejected(ErrorCode.INVALID_QUERY, () -> getUnits(5));
  }

  @Test
  void delayedRetryDoesNotUndoASupersession() {
    CommitTile.Builder committed = createCommit("a", 1, "K").setReplace(true);
    CommitTile.Builder neverCommitted = createCommit("z", 1, "K").setReplace(true);
    catalog.replayCommit(committed);
    catalog.replayCommit(createCommit("b", 1, "K").setReplace(true));
    assertEquals(1, catalog.replayCommit(committed).getVersion());
    assertConflict(neverCommitted);
    assertEquals(List.of("b"), listTileIds());
  }

  @Test
  void duplicatesAreFoundAfterCompaction() {
    for (int index = 0; index < 100; index++) {
      catalog.replayCommit(createCommit("t" + index, index % 10, "K").setReplace(true));
    }
    assertEquals(90, catalog.expire(0).size());
    for (int index = 0; index < 10; index++) {
      assertEquals(
          List.of("t9" + index),
          catalog
              .replayCommit(createCommit("u" + index, index, "K").setReplace(true))
              .getSupersededTileIdsList());
    }
  }

  @Test
  void onlySpellingsOfTheLiveUnitsAreAccepted() {
    catalog.replayCommit(createCommit("a", 1, "K"));
    catalog.replayCommit(createCommit("b", 2, "kelvin"));
    assertConflict(createCommit("c", 3, "degC").setKeepBoth(true));
    assertConflict(createCommit("c", 3, ""));
    assertConflict(createCommit("c", 2, "degC").setReplace(true));
    assertEquals("K", getUnits(2));
  }

  @Test
  void earlierSnapshotsKeepTheirUnits() throws IOException {
    catalog.replayCommit(createCommit("a", 1, "K"));
    catalog.replayCommit(createCommit("b", 1, "degC").setReplace(true));
    catalog.reloadState();
    assertEquals(List.of("K", "degC"), List.of(getUnits(1), getUnits(2)));
    assertConflict(createCommit("c", 2, "K"));
  }

  @Test
  void variableWithMixedEpochsCannotBeQueried() {
    catalog.replayCommit(createCommit("a", 1, "s since 2020-01-01"));
    catalog.replayCommit(createCommit("b", 2, "seconds since 2020-01-01 00:00:00"));
    catalog.replayCommit(createCommit("c", 3, "s since 2020-01-02"));
    assertEquals("s since 2020-01-01", getUnits(2));
    catalog.assertRejected(ErrorCode.INVALID_QUERY, () -> getUnits(3));
    catalog.deleteTile("c", "");
    assertEquals("s since 2020-01-01", getUnits(4));
  }

  @Test
  void oldLogEntriesAndOldSnapshotGiveTheSameState() throws IOException {
    for (String units : List.of("K", "degC")) {
      catalog.replayCommit(createCommit(units, 0, units).clearPositionHash());
    }
    // Commit d6359ce wrote this snapshot after the same two commands.
    CatalogState restored = new CatalogState();
    try (InputStream input = getClass().getResourceAsStream("/mixed-units-v1.snapshot")) {
      restored.readSnapshot(input).run();
    }
    assertArrayEquals(
        TestCatalog.serializeSnapshot(restored.captureSnapshot()),
        TestCatalog.serializeSnapshot(catalog.state.captureSnapshot()));
    catalog.replayCommit(createCommit("c", 1, "K").setKeepBoth(true));
    assertConflict(createCommit("d", 2, "degC").setKeepBoth(true));
    assertEquals("", getUnits(3));
  }

  @Test
  void oldTileWithTheSameExtentIsADuplicateOnlyByComparison() throws IOException {
    TileRecord old = catalog.replayCommit(createCommit("old", 0, "K").clearPositionHash());
    catalog.reloadState();
    assertConflict(createCommit("a", 1, "degC").setKeepBoth(true));
    assertConflict(createCommit("a", 1, "K").setReplace(true));
    ComputedPositionHash hash =
        ComputedPositionHash.newBuilder().setBlobId(old.getBlobId()).setPositionHash(2).build();
    catalog.replayCommit(createCommit("a", 1, "K").addComputedHashes(hash).setReplace(true));
    assertConflict(createCommit("b", 2, "K").addComputedHashes(hash));
    catalog.replayCommit(createCommit("b", 2, "K").addComputedHashes(hash).setReplace(true));
    assertEquals(List.of("a", "b"), listTileIds());
  }

  @Test
  void tileWithoutSampleIsNeverNear() {
    catalog.replayCommit(createSampledCommit("old", 10, 63_000).clearMetadata());
    catalog.replayCommit(createSampledCommit("revised", 10, 65_000));
    assertEquals(List.of("old", "revised"), listTileIds());
  }

  private CommitTile.Builder createCommit(String tileId, long positionHash, String units) {
    CommitTile.Builder commit =
        catalog
            .createCommit(tileId, "00")
            .setPositionHash(positionHash)
            .setComparesReplacedLevel(true)
            .setMaxSupersededVersion(catalog.state.getVersion());
    commit.getVariablesBuilder(1).setUnits(units);
    return commit;
  }

  private CommitTile.Builder createLevelCommit(String tileId, int level) {
    return addCoordinate(createCommit(tileId, 1, "K"), "height", CoordinateHashes.UNKNOWN)
        .addVariables(
            TestCatalog.createVariable("height", level).toBuilder().setMin(level).setUnits("m"));
  }

  private static ComputedPositionHash.Builder createComputedLevel(TileRecord tile, int level) {
    ComputedPositionHash.Builder computed =
        ComputedPositionHash.newBuilder().setBlobId(tile.getBlobId()).setPositionHash(1);
    computed
        .addCoordinatesBuilder()
        .setName("height")
        .setHash(CoordinateHashes.hashRange(level, level, ""));
    return computed;
  }

  private static CommitTile.Builder addCoordinate(
      CommitTile.Builder commit, String name, long hash) {
    commit.getMetadataBuilder().addCoordinatesBuilder().setName(name).setHash(hash);
    return commit;
  }

  private CommitTile.Builder createSourceCommit(String tileId, String name, String source) {
    CommitTile.Builder commit = createCommit(tileId, tileId.hashCode(), "K");
    commit.getVariablesBuilder(1).setName(name);
    commit.getMetadataBuilder().addSourcesBuilder().setName(name).setSource(source);
    return commit;
  }

  /** The tile lasts for an hour. */
  private CommitTile.Builder createSampledCommit(String tileId, float lon, long startMillis) {
    CommitTile.Builder commit = createCommit(tileId, Objects.hash(lon, startMillis), "K");
    commit
        .getSectionsBuilderList()
        .forEach(
            section ->
                section.setMinTimeMillis(startMillis).setMaxTimeMillis(startMillis + 3_600_000));
    commit
        .getMetadataBuilder()
        .addAllSampleDegrees(List.of(1f, lon, 2f, lon))
        .setToleranceDegrees(0.01f);
    return commit;
  }

  private CommitTile.Builder createRelabellingCommit(String tileId, long positionHash) {
    CommitTile.Builder commit = createCommit(tileId, positionHash, "degC");
    commit.getMetadataBuilder().addRelabelledNames("sst");
    return commit.setContentHash("01").setReplace(true);
  }

  private void recordSource(TileRecord tile, String name, String source) {
    Command.Builder command = Command.newBuilder();
    command
        .getRecordSourcesBuilder()
        .setBlobId(tile.getBlobId())
        .addSourcesBuilder()
        .setName(name)
        .setSource(source);
    catalog.apply(command);
  }

  private void assertConflict(CommitTile.Builder commit) {
    catalog.assertRejected(ErrorCode.CONFLICT, () -> catalog.replayCommit(commit));
  }

  private List<String> listTileIds() {
    return catalog.state.listLiveTiles(TestCatalog.DATASET, 0, 100).stream()
        .map(TileRecord::getTileId)
        .toList();
  }

  private String getUnits(long version) {
    return catalog
        .acceptQuery(catalog.createAccept().setSnapshotVersion(version))
        .getSpec()
        .getVariablesList()
        .getLast()
        .getUnits();
  }
}
