package io.kelvin.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.ErrorCode;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.VariableInfo;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The statistics that decide a result's types and units come from its snapshot alone. */
class SnapshotStatsTest {
  private record ResultTypes(VariableInfo variable, boolean hasUint32Counts) {}

  private final TestCatalog catalog = new TestCatalog(2);

  @Test
  void everyVersionEqualsACatalogOfOnlyItsTiles() throws IOException {
    Random random = new Random(1);
    Map<String, CommitTile.Builder> liveTiles = new TreeMap<>();
    Map<Long, ResultTypes> expectedTypes = new HashMap<>();
    for (int step = 0; step < 500; step++) {
      String tileId = "t" + random.nextInt(4);
      if (liveTiles.size() > 1 && liveTiles.containsKey(tileId) && random.nextBoolean()) {
        catalog.deleteTile(tileId, "");
        liveTiles.remove(tileId);
      } else {
        CommitTile.Builder commit =
            createCommit(tileId, createVariable(random))
                .setPositionHash(step)
                .setReadingCount(1 + random.nextLong(1L << 32));
        catalog.replayCommit(commit);
        liveTiles.put(tileId, commit);
      }
      TestCatalog fresh = new TestCatalog(2);
      liveTiles.values().forEach(fresh::replayCommit);
      ResultTypes types = getTypes(fresh, liveTiles.size());
      for (CommitTile.Builder tile : liveTiles.values()) {
        assertTrue(types.variable().getMin() <= tile.getVariables(1).getMin());
        assertTrue(types.variable().getMax() >= tile.getVariables(1).getMax());
      }
      expectedTypes.put(catalog.state.getVersion(), types);
      catalog.timeMillis += 1000;
      if (step % 25 == 0) {
        catalog.expire(40_000);
        catalog.reloadState();
      }
      for (long version = Math.max(1, catalog.state.getOldestVersion());
          version <= catalog.state.getVersion();
          version++) {
        assertEquals(expectedTypes.get(version), getTypes(catalog, version));
      }
    }
  }

  @Test
  void laterTilesDoNotChangeTheVersionsOfLegacyTiles() throws IOException {
    VariableInfo narrow =
        TestCatalog.createVariable("sst", 300).toBuilder().setIsFloat32(true).build();
    catalog.replayCommit(createCommit("legacy", narrow));
    VariableInfo wide =
        narrow.toBuilder().setUnits("kelvin").setMax(1e9).setIsFloat32(false).build();
    catalog.replayCommit(createCommit("later", wide).setPositionHash(1).setReadingCount(1L << 32));
    catalog.deleteTile("later", "");
    catalog.reloadState();
    for (long version : List.of(1, 3)) {
      assertEquals(new ResultTypes(narrow, true), getTypes(catalog, version));
    }
    assertEquals(false, getTypes(catalog, 2).variable().getIsFloat32());
    assertEquals(false, getTypes(catalog, 2).hasUint32Counts());
  }

  @Test
  void deletedLegacyTileLeavesTheTypesAndUnits() throws IOException {
    VariableInfo narrow =
        TestCatalog.createVariable("sst", 300).toBuilder().setIsFloat32(true).build();
    VariableInfo wide = narrow.toBuilder().setUnits("degC").setIsFloat32(false).build();
    List<CommitTile.Builder> commits =
        List.of(createCommit("first", narrow), createCommit("second", wide));
    commits.forEach(catalog::replayCommit);
    ResultTypes released = getTypes(catalog, 2);
    catalog.assertRejected(ErrorCode.UNAVAILABLE, () -> checkNewQuery(2));
    for (CommitTile.Builder commit : commits) {
      assertEquals(List.of(TestCatalog.DATASET), catalog.state.findUnclassifiedDatasets());
      Command.Builder command = Command.newBuilder();
      command
          .getClassifyTilesBuilder()
          .addTilesBuilder()
          .setBlobId(commit.getBlobId())
          .addAllVariables(commit.getVariablesList());
      catalog.state.apply(command.build());
      catalog.state.apply(command.build());
      catalog.reloadState();
    }
    assertEquals(List.of(), catalog.state.findUnclassifiedDatasets());
    catalog.assertRejected(ErrorCode.INVALID_QUERY, () -> checkNewQuery(2));
    catalog.replayCommit(createCommit("other", narrow).setDataset("other").setPositionHash(1));
    catalog.deleteTile("second", "");
    catalog.reloadState();
    assertEquals(released, getTypes(catalog, 2));
    assertEquals("", getTypes(catalog, 3).variable().getUnits());
    TestCatalog expected = new TestCatalog(2);
    expected.replayCommit(
        expected.createCommit("first", "00").setVariables(1, narrow).setPositionHash(1));
    assertEquals(getTypes(expected, 1), getTypes(catalog, 4));
    catalog.assertRejected(ErrorCode.INVALID_QUERY, () -> checkNewQuery(3));
    checkNewQuery(4);
  }

  /** Unlike a replay, the leader rejects a query of legacy tiles with mixed units. */
  private void checkNewQuery(long version) {
    catalog.state.createSpec(catalog.createAccept().setSnapshotVersion(version).build());
  }

  private CommitTile.Builder createCommit(String tileId, VariableInfo variable) {
    return catalog
        .createCommit(tileId, "version " + catalog.state.getVersion())
        .setReplace(true)
        .setVariables(1, variable);
  }

  private static VariableInfo createVariable(Random random) {
    int max = 1 + random.nextInt(1 << random.nextInt(20));
    return VariableInfo.newBuilder()
        .setName("sst")
        .setUnits(random.nextBoolean() ? "K" : "kelvin")
        .setMin(random.nextInt(-max, max))
        .setMax(max)
        .setLowestBitExponent(-random.nextInt(60))
        .setIsFloat32(random.nextInt(4) > 0)
        .build();
  }

  private static ResultTypes getTypes(TestCatalog source, long version) {
    QuerySpec spec =
        source.acceptQuery(source.createAccept().setSnapshotVersion(version)).getSpec();
    return new ResultTypes(
        spec.getVariablesList().getLast(), spec.getDatasetReadingCount() < 1L << 32);
  }
}
