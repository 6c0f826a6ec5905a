package io.kelvin.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.Bounds;
import io.kelvin.core.FootprintColumns;
import io.kelvin.core.LanguageVersion;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.QuerySpecs;
import io.kelvin.protocol.proto.AcceptQuery;
import io.kelvin.protocol.proto.AddTile;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.ListTilesRequest;
import io.kelvin.protocol.proto.QuerySpec;
import java.util.List;
import org.junit.jupiter.api.Test;

/** K849: a query of the box from 0 to 1 degree has the radii of the tiles that can affect it. */
class RadiusScanTest {
  private static final double FINE_DEGREES = 0.001;
  private static final double COARSE_DEGREES = 5;

  private final TestCatalog catalog = TestCatalog.createAtLevel(FeatureLevels.LATEST, 3);
  private final long insideId = addTile("inside", 0, FINE_DEGREES);

  @Test
  void distantCoarseTileDoesNotWidenAFootprintQuery() {
    addTile("outside", 3, FINE_DEGREES);
    addTile("coarse", 100, COARSE_DEGREES);
    QuerySpec spec = catalog.acceptQuery(scanRadii(createAccept())).getSpec();
    assertEquals(List.of(insideId), listBlobIds(spec));
    for (String name :
        List.of(FootprintColumns.MAX_RADIUS_NAME, FootprintColumns.MEAN_RADIUS_NAME)) {
      double degrees = QuerySpecs.getRadiusDegrees(spec, name);
      assertTrue(FINE_DEGREES <= degrees && degrees < 2 * FINE_DEGREES, name + ": " + degrees);
    }
  }

  @Test
  void coarseTileThatReachesTheGridIsSelected() {
    long coarseId = addTile("coarse", 5, COARSE_DEGREES);
    assertEquals(
        List.of(insideId, coarseId),
        listBlobIds(catalog.acceptQuery(scanRadii(createAccept())).getSpec()));
  }

  @Test
  void coarseTileThatIsCommittedAfterTheScanIsSelected() {
    AcceptQuery.Builder accept = scanRadii(createAccept());
    long coarseId = addTile("coarse", 5, COARSE_DEGREES);
    assertEquals(List.of(insideId, coarseId), listBlobIds(catalog.acceptQuery(accept).getSpec()));
  }

  @Test
  void deletedCoarseTileIsSelectedInItsSnapshot() {
    long coarseId = addTile("coarse", 5, COARSE_DEGREES);
    AcceptQuery.Builder accept = createAccept().setSnapshotVersion(catalog.state.getVersion());
    catalog.deleteTile("coarse", "");
    // This takes the id of the deleted tile's value class.
    addTile("finer", 100, FINE_DEGREES / 8);
    assertEquals(
        List.of(insideId, coarseId), listBlobIds(catalog.acceptQuery(scanRadii(accept)).getSpec()));
  }

  @Test
  void queriesWithOtherRadiiShareNoSelection() {
    for (int index = 0; index < TileSelector.DEFAULT_PAGE_TILE_COUNT; index++) {
      addTile("outside-" + index, 3, FINE_DEGREES);
    }
    addTile("coarse", 100, COARSE_DEGREES);
    assertTrue(listBlobIds(catalog.acceptQuery(createAccept()).getSpec()).size() > 1);
    assertEquals(
        List.of(insideId), listBlobIds(catalog.acceptQuery(scanRadii(createAccept())).getSpec()));
  }

  private long addTile(String tileId, double west, double radiusDegrees) {
    CommitTile.Builder commit =
        catalog
            .createCommit(tileId, "00")
            .setPositionHash(catalog.state.getVersion())
            .setSections(0, TestCatalog.createSection(0, new Bounds(west, 0, west + 1, 1, 0, 1)));
    FootprintColumns.NAMES.forEach(
        name ->
            commit.addVariables(
                TestCatalog.createVariable(name, radiusDegrees).toBuilder()
                    .setLowestBitExponent(-30)));
    return catalog
        .apply(Command.newBuilder().setAddTile(AddTile.newBuilder().setTile(commit)))
        .getTile()
        .getBlobId();
  }

  private AcceptQuery.Builder createAccept() {
    return catalog
        .createAccept()
        .setQueryJson(TestCatalog.createQueryJson(0, 0, 1, 1, "\"footprints\": true,"))
        .setLanguageVersion(LanguageVersion.V3.getNumber())
        .addAllVariableNames(FootprintColumns.NAMES);
  }

  private AcceptQuery.Builder scanRadii(AcceptQuery.Builder accept) {
    QuerySpec spec = catalog.state.createSpec(accept.build());
    return accept.setFootprintRadii(catalog.state.startRadiusScan(spec).runAllSteps());
  }

  private List<Long> listBlobIds(QuerySpec spec) {
    return catalog
        .state
        .listTiles(ListTilesRequest.newBuilder().setSpec(spec).build())
        .getBlobIdsList();
  }
}
