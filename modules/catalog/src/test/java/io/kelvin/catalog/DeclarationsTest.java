package io.kelvin.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.DeclarationKeys;
import io.kelvin.core.ErrorCode;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.SetDeclarations;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A variable is one quantity in all live tiles. */
class DeclarationsTest {
  private final TestCatalog catalog = new TestCatalog(2);

  private CommitTile.Builder createCommit(String tileId, String name) {
    return catalog
        .createCommit(tileId, "00")
        .clearVariables()
        .addVariables(TestCatalog.createVariable(name, 1));
  }

  private CommitTile.Builder createCommit(String tileId, String name, String key, String value) {
    CommitTile.Builder commit = createCommit(tileId, name);
    commit.getMetadataBuilder().addDeclarationsBuilder().setName(name).setKey(key).setValue(value);
    return commit;
  }

  private void commitSource(String tileId, String name, String source) {
    CommitTile.Builder commit = createCommit(tileId, name);
    commit.getMetadataBuilder().addSourcesBuilder().setName(name).setSource(source);
    catalog.replayCommit(commit);
  }

  private void assertConflict(CommitTile.Builder commit) {
    catalog.assertRejected(ErrorCode.CONFLICT, () -> catalog.commitTile(commit));
  }

  @Test
  void comparesWithLiveTilesOnly() throws IOException {
    catalog.commitTile(createCommit("a", "flux", DeclarationKeys.POSITIVE, "up"));
    catalog.commitTile(createCommit("b", "flux", DeclarationKeys.POSITIVE, "up"));
    catalog.commitTile(createCommit("undeclared", "flux"));
    catalog.reloadState();
    assertConflict(createCommit("c", "flux", DeclarationKeys.POSITIVE, "down"));
    CommitTile.Builder replacement =
        createCommit("a", "flux", DeclarationKeys.POSITIVE, "down")
            .setContentHash("01")
            .setReplace(true);
    assertConflict(replacement);
    catalog.deleteTile("b", "");
    catalog.commitTile(replacement);
    assertConflict(createCommit("c", "flux", DeclarationKeys.POSITIVE, "up"));
  }

  @Test
  void rerunRecordsOnlyDeclarationsThatAreNewAndAgree() throws IOException {
    long firstBlobId = catalog.commitTile(createCommit("a", "flux")).getBlobId();
    long secondBlobId = catalog.commitTile(createCommit("b", "flux")).getBlobId();
    SetDeclarations rerun = createRerun(firstBlobId, "up");
    assertTrue(catalog.state.getCommitPolicy().hasNewDeclarations(rerun));
    catalog.apply(Command.newBuilder().setSetDeclarations(rerun));
    catalog.reloadState();
    assertConflict(createCommit("c", "flux", DeclarationKeys.POSITIVE, "down"));
    for (String direction : List.of("up", "down")) {
      assertFalse(
          catalog.state.getCommitPolicy().hasNewDeclarations(createRerun(secondBlobId, direction)));
    }
    catalog.deleteTile("a", "");
    catalog.commitTile(createCommit("c", "flux", DeclarationKeys.POSITIVE, "down"));
  }

  private SetDeclarations createRerun(long blobId, String direction) {
    return SetDeclarations.newBuilder()
        .setBlobId(blobId)
        .addAllDeclarations(
            createCommit("", "flux", DeclarationKeys.POSITIVE, direction)
                .getMetadata()
                .getDeclarationsList())
        .build();
  }

  @Test
  void comparesUnitsByMeaning() {
    catalog.commitTile(createCommit("a", "band_1", DeclarationKeys.UNITS, "K"));
    catalog.commitTile(createCommit("b", "band_1", DeclarationKeys.UNITS, "kelvin"));
    assertConflict(createCommit("c", "band_1", DeclarationKeys.UNITS, "degC"));
    assertConflict(createCommit("c", "band_1", DeclarationKeys.UNITS, ""));
  }

  @Test
  void relatesComponentsToTheirVariable() {
    catalog.commitTile(createCommit("a", "t_0", DeclarationKeys.DIMENSIONS, "level"));
    catalog.commitTile(createCommit("b", "t_1", DeclarationKeys.DIMENSIONS, "pressure_level"));
    assertConflict(createCommit("c", "t", DeclarationKeys.DIMENSIONS, ""));
    assertConflict(createCommit("c", "t_0_0", DeclarationKeys.DIMENSIONS, "expver,level"));
  }

  @Test
  void derivesDeclarationsOfEarlierReleases() {
    commitSource("a", "band_1", "band_1[units 1 K]");
    commitSource("ratio", "band_2", "band_2[units 1]");
    catalog.commitTile(createCommit("stated", "band_2", DeclarationKeys.UNITS, "reflectance"));
    commitSource("b", "t", "t");
    commitSource("c", "q_0", "q[50000 Pa]");
    assertConflict(createCommit("d", "band_1", DeclarationKeys.UNITS, ""));
    assertConflict(createCommit("d", "t_0", DeclarationKeys.DIMENSIONS, "expver"));
    assertConflict(createCommit("d", "q", DeclarationKeys.DIMENSIONS, ""));
    catalog.commitTile(createCommit("d", "band_1", DeclarationKeys.UNITS, "K"));
    commitSource("mixed", "t_0", "t[1]");
    catalog.commitTile(createCommit("e", "t_0", DeclarationKeys.DIMENSIONS, "expver"));
    catalog.commitTile(createCommit("f", "t", DeclarationKeys.DIMENSIONS, ""));
  }

  @Test
  void ordersContradictingCommits() {
    CommitDependencies up =
        new CommitDependencies(createCommit("a", "flux", DeclarationKeys.POSITIVE, "up").build());
    for (String direction : List.of("up", "down")) {
      CommitTile commit = createCommit("b", "flux", DeclarationKeys.POSITIVE, direction).build();
      assertEquals(direction.equals("down"), new CommitDependencies(commit).dependsOn(up));
    }
  }
}
