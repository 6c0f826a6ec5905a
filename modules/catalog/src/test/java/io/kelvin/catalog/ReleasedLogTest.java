package io.kelvin.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.core.Bounds;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.protocol.proto.UploadMetadata;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * Pins the outcome of each entry in a pseudorandom log of release 4cb9b28. A failure means that an
 * upgrade can drop an acknowledged tile: revert the change, and never update the expected values.
 */
class ReleasedLogTest {
  private static final int DATASET_COUNT = 4000;
  private static final int COMMANDS_PER_DATASET = 12;
  private static final List<String> UNITS =
      List.of(
          "K",
          "kelvin",
          "degC",
          "Celsius",
          "",
          "1",
          "kg/kg",
          "mol/mol",
          "m/s",
          "m s-1",
          "hPa",
          "mbar",
          "Pa",
          "%",
          "s since 2020-01-01",
          "seconds since 2020-01-02");
  private static final List<String> SOURCES =
      List.of(
          "sst",
          "day/sst",
          "night/sst",
          "s+t",
          "s-t",
          "sst[500]",
          "sst[850]",
          "sst[19] {pol=V}",
          "sst[19] {pol=H}",
          "sst[19;V] {frequency=19;pol=V}",
          "sst[V] {pol=V}");

  /** The algorithm of this class is part of its specification. */
  private final Random random = new Random(1);

  private final TestCatalog catalog = new TestCatalog(2);

  @Test
  void eachEntryHasTheOutcomeThatTheReleaseGaveIt() {
    StringBuilder outcomes = new StringBuilder();
    for (int index = 0; index < DATASET_COUNT * COMMANDS_PER_DATASET; index++) {
      Command.Builder command = createCommand(index / COMMANDS_PER_DATASET);
      try {
        TileRecord tile = catalog.apply(command).getTile();
        outcomes.append(tile.getVersion()).append(tile.getSupersededTileIdsList());
      } catch (KelvinException rejection) {
        outcomes.append(rejection.getCode());
      }
    }
    assertEquals(
        "18590 3be616189f1d2e837043affb286681b9",
        catalog.state.getVersion()
            + " "
            + HexFormat.of().formatHex(Hashes.computeSha256(outcomes.toString()), 0, 16));
  }

  private Command.Builder createCommand(int datasetIndex) {
    String dataset = "dataset-" + datasetIndex;
    String tileId = "tile-" + random.nextInt(4);
    List<TileRecord> liveTiles = catalog.state.listLiveTiles(dataset, 0, 4);
    Command.Builder command = Command.newBuilder();
    int kind = random.nextInt(12);
    if (kind == 0) {
      command.getDeleteTileBuilder().setDataset(dataset).setTileId(tileId);
    } else if (kind == 1 && !liveTiles.isEmpty()) {
      command
          .getRecordSourcesBuilder()
          .setBlobId(chooseElement(liveTiles).getBlobId())
          .addSourcesBuilder()
          .setName("sst")
          .setSource(chooseElement(SOURCES));
    } else {
      command.setCommitTile(createCommit(tileId, datasetIndex, liveTiles).setDataset(dataset));
    }
    return command;
  }

  private CommitTile.Builder createCommit(
      String tileId, int datasetIndex, List<TileRecord> liveTiles) {
    long startMillis = chooseElement(List.of(0L, 0L, 19_000L, 21_000L));
    CommitTile.Builder commit =
        catalog
            .createCommit(tileId, "0" + random.nextInt(3))
            .setSections(
                0,
                TestCatalog.createSection(
                    0, new Bounds(0, 0, 1, 1, startMillis, startMillis + 3_600_000)))
            .setReplace(random.nextBoolean())
            .setKeepBoth(random.nextInt(6) == 0)
            .setComparesReplacedLevel(random.nextInt(6) > 0)
            .setMaxSupersededVersion(catalog.state.getVersion() - random.nextInt(2));
    commit
        .getVariablesBuilder(1)
        .setUnits(
            random.nextInt(4) == 0 ? chooseElement(UNITS) : UNITS.get(datasetIndex % UNITS.size()));
    for (String name : List.of("wind", "mask", "height")) {
      if (random.nextInt(3) == 0) {
        commit.addVariables(
            TestCatalog.createVariable(name, 1 + random.nextInt(2)).toBuilder().setMin(1));
      }
    }
    if (random.nextInt(6) > 0) {
      commit.setPositionHash(random.nextInt(3)).setMetadata(createMetadata());
    }
    for (TileRecord tile : liveTiles) {
      if (random.nextInt(8) > 0) {
        commit
            .addComputedHashesBuilder()
            .setBlobId(tile.getBlobId())
            .setPositionHash(tile.getBlobId() % 3);
      }
    }
    return commit;
  }

  private UploadMetadata.Builder createMetadata() {
    UploadMetadata.Builder metadata = UploadMetadata.newBuilder();
    if (random.nextBoolean()) {
      float lon = 0.006f * random.nextInt(3);
      metadata.addAllSampleDegrees(List.of(0f, lon, 1f, lon)).setToleranceDegrees(0.01f);
    }
    for (String name : List.of(":platform", "height", "member")) {
      if (random.nextInt(4) == 0) {
        metadata.addCoordinatesBuilder().setName(name).setHash(random.nextInt(3));
      }
    }
    if (random.nextInt(3) == 0) {
      metadata.addSourcesBuilder().setName("sst").setSource(chooseElement(SOURCES));
    }
    if (random.nextInt(4) == 0) {
      metadata.addRelabelledNames("sst").addAuxiliaryNames("mask");
    }
    return metadata;
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
