package io.kelvin.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.ErrorCode;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.AddTile;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommitTile;
import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import org.junit.jupiter.api.Test;

/** K846: the tables whose keys can differ from file to file are bounded, or in the estimate. */
class EpochPerTileTest {
  private static final int TILE_COUNT = 1_000;
  private static final int LIMIT = 64;

  private record Size(long estimatedBytes, long snapshotBytes) {}

  private TestCatalog catalog = TestCatalog.createAtLevel(FeatureLevels.LATEST, 3);

  @Test
  void epochsTakeLittleMoreThanTheirText() throws IOException {
    Size added = measureAddedSize(FeatureLevels.LATEST, EpochPerTileTest::setEpoch);
    assertTrue(added.snapshotBytes() < 45 * TILE_COUNT, added.toString());
    assertTrue(added.estimatedBytes() < 120 * TILE_COUNT, added.toString());
  }

  @Test
  void estimateCoversTheEpochsOfAnEarlierLevel() throws IOException {
    assertCovered(measureAddedSize(FeatureLevels.SEGMENTS, EpochPerTileTest::setEpoch));
  }

  @Test
  void estimateCoversAVariableNamePerTile() throws IOException {
    assertCovered(
        measureAddedSize(
            FeatureLevels.LATEST,
            (commit, index) -> commit.getVariablesBuilder(1).setName("band_" + index)));
  }

  @Test
  void estimateCoversASchemaPerTile() throws IOException {
    assertCovered(
        measureAddedSize(
            FeatureLevels.LATEST,
            (commit, index) ->
                commit.getMetadataBuilder().addCoordinatesBuilder().setName("level_" + index)));
  }

  @Test
  void replacingEveryTileWithOneEpochMakesTheVariableQueryable() throws IOException {
    for (int index = 0; index < 3 * LIMIT; index++) {
      putTile(index, formatUnits(index));
    }
    for (int index = 0; index < 3 * LIMIT; index++) {
      catalog.assertRejected(ErrorCode.INVALID_QUERY, this::getUnits);
      putTile(index, formatUnits(-1));
    }
    catalog.reloadState();
    assertEquals(formatUnits(-1), getUnits());
  }

  @Test
  void variableIsQueryableExactlyWhileItsTilesHaveOneEpoch() throws IOException {
    Random random = new Random(1);
    for (int round = 0; round < 30; round++) {
      catalog = TestCatalog.createAtLevel(FeatureLevels.LATEST, 3);
      Map<Integer, String> unitsByTile = new HashMap<>();
      for (int index = 0; index < LIMIT + 6; index++) {
        // The texts also differ in their lengths.
        unitsByTile.put(
            index,
            index < LIMIT ? formatUnits(index) : "s since 1" + "9".repeat(random.nextInt(3)));
        putTile(index, unitsByTile.get(index));
      }
      for (int index = 0; index < LIMIT + 5; index++) {
        catalog.deleteTile("tile-" + index, "");
        unitsByTile.remove(index);
        if (index >= LIMIT - 2) {
          catalog.reloadState();
          Set<String> distinctUnits = Set.copyOf(unitsByTile.values());
          if (distinctUnits.size() == 1) {
            assertEquals(distinctUnits, Set.of(getUnits()));
          } else {
            catalog.assertRejected(ErrorCode.INVALID_QUERY, this::getUnits);
          }
        }
      }
    }
  }

  @Test
  void otherUnitsAreAConflictBesideOmittedEpochs() {
    for (int index = 0; index <= LIMIT; index++) {
      putTile(index, formatUnits(index));
    }
    for (int index = 0; index < LIMIT; index++) {
      catalog.deleteTile("tile-" + index, "");
    }
    catalog.assertRejected(ErrorCode.CONFLICT, () -> putTile(0, "days since 2020-01-01"));
  }

  /** An object takes more heap than its record in a snapshot does. */
  private static void assertCovered(Size added) {
    assertTrue(added.estimatedBytes() > 5 * added.snapshotBytes(), added.toString());
    assertTrue(added.snapshotBytes() > 10 * TILE_COUNT, added.toString());
  }

  /** Compares tiles that {@code change} has given their own index with those that all have 0. */
  private Size measureAddedSize(int featureLevel, ObjIntConsumer<CommitTile.Builder> change)
      throws IOException {
    Size common = measureSize(featureLevel, (commit, _) -> change.accept(commit, 0));
    Size distinct = measureSize(featureLevel, change);
    return new Size(
        distinct.estimatedBytes() - common.estimatedBytes(),
        distinct.snapshotBytes() - common.snapshotBytes());
  }

  private Size measureSize(int featureLevel, ObjIntConsumer<CommitTile.Builder> change)
      throws IOException {
    catalog = TestCatalog.createAtLevel(featureLevel, 3);
    for (int index = 0; index < TILE_COUNT; index++) {
      CommitTile.Builder commit = createCommit(index);
      change.accept(commit, index);
      catalog.apply(Command.newBuilder().setAddTile(AddTile.newBuilder().setTile(commit)));
    }
    long estimatedBytes = catalog.state.estimateHeapBytes(64 << 20);
    catalog.reloadState();
    assertEquals(estimatedBytes, catalog.state.estimateHeapBytes(64 << 20));
    return new Size(
        estimatedBytes, TestCatalog.serializeSnapshot(catalog.state.captureSnapshot()).length);
  }

  private static void setEpoch(CommitTile.Builder commit, int index) {
    commit.getVariablesBuilder(1).setUnits(formatUnits(index));
  }

  private static String formatUnits(int index) {
    return "seconds since " + Instant.ofEpochSecond(20L * index);
  }

  private CommitTile.Builder createCommit(int index) {
    // Without sections, no tile is a candidate for a duplicate.
    return catalog.createCommit("tile-" + index, "00").setPositionHash(index).clearSections();
  }

  private void putTile(int index, String units) {
    CommitTile.Builder commit = createCommit(index).setContentHash(units).setReplace(true);
    commit.getVariablesBuilder(1).setUnits(units);
    catalog.commitTile(commit);
  }

  private String getUnits() {
    return catalog.state.createSpec(catalog.createAccept().build()).getVariables(1).getUnits();
  }
}
