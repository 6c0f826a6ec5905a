package io.kelvin.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.core.Bounds;
import io.kelvin.core.FootprintColumns;
import io.kelvin.core.LanguageVersion;
import io.kelvin.fakes.Allocations;
import io.kelvin.fakes.KnownBugs;
import io.kelvin.protocol.proto.AcceptQuery;
import io.kelvin.protocol.proto.AddTile;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.ListTilesRequest;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.TileRecord;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Expected failures. Each bug has a file in journal/bugs. */
class KnownCatalogBugsTest {
  private static final Bounds REGION = new Bounds(0, 0, 10, 10, 0, 1000);

  private TestCatalog catalog = TestCatalog.createWithSegments();
  private long lastPositionHash;

  @Test
  void heapEstimateCoversAnEpochPerTile() throws IOException {
    addTimeOffsetTiles(_ -> Instant.EPOCH);
    long commonEstimateBytes = catalog.state.estimateHeapBytes(64 << 20);
    long commonSnapshotBytes =
        TestCatalog.serializeSnapshot(catalog.state.captureSnapshot()).length;
    addTimeOffsetTiles(index -> Instant.ofEpochSecond(20L * index));
    long addedEstimateBytes = catalog.state.estimateHeapBytes(64 << 20) - commonEstimateBytes;
    long addedSnapshotBytes =
        TestCatalog.serializeSnapshot(catalog.state.captureSnapshot()).length - commonSnapshotBytes;
    // A value class takes more heap than its record in a snapshot does.
    KnownBugs.expectFailure(
        "K846",
        addedSnapshotBytes > 2 * addedEstimateBytes + 10_000,
        "the epochs of 1,000 tiles add %d bytes of state, and %d to the heap's estimate"
            .formatted(addedSnapshotBytes, addedEstimateBytes));
  }

  @Test
  void purgeIsLinearInTheMembersOfASegment() {
    long smallBytes = measurePurgeBytesPerTile(200);
    long largeBytes = measurePurgeBytesPerTile(4_000);
    KnownBugs.expectFailure(
        "K847",
        largeBytes > 3 * smallBytes,
        "a purge allocates %d bytes per tile among 200 members, and %d among 4,000"
            .formatted(smallBytes, largeBytes));
  }

  @Test
  void distantCoarseTileDoesNotWidenAFootprintQuery() {
    addFootprintTile("inside", new Bounds(0, 0, 1, 1, 0, 1), 0.001);
    addFootprintTile("outside", new Bounds(3, 0, 4, 1, 0, 1), 0.001);
    assertEquals(1, countSelectedTiles());
    addFootprintTile("coarse", new Bounds(100, 0, 120, 20, 0, 1), 5);
    KnownBugs.expectFailure(
        "K849",
        countSelectedTiles() > 1,
        "a coarse tile 100 degrees away makes the query read a tile that cannot affect it");
  }

  private void addTimeOffsetTiles(IntFunction<Instant> epochByIndex) {
    catalog = TestCatalog.createWithSegments();
    for (int index = 0; index < 1_000; index++) {
      CommitTile.Builder commit = createCommit("tile-" + index, REGION);
      commit.getVariablesBuilder(1).setUnits("seconds since " + epochByIndex.apply(index));
      addTile(commit);
    }
  }

  private long measurePurgeBytesPerTile(int memberCount) {
    catalog = TestCatalog.createWithSegments();
    List<TileRecord> tiles =
        IntStream.range(0, memberCount)
            .mapToObj(index -> addTile(createCommit("tile-" + index, REGION)))
            .toList();
    catalog.releaseFiles(
        catalog.swapFiles(
            catalog
                .createSwap(tiles.stream().map(TileRecord::getBlobId).toList())
                .addOutputs(
                    catalog.createOutput(
                        tiles.stream()
                            .collect(
                                Collectors.toMap(
                                    TileRecord::getVersion, TileRecord::getReadingCount))))));
    tiles.forEach(tile -> catalog.deleteTile(tile.getTileId(), ""));
    catalog.timeMillis += 3_600_000;
    long allocatedBytes = Allocations.measureBytes(() -> catalog.expire(0));
    assertEquals(0, catalog.state.getFileLayout(TestCatalog.DATASET).getSegmentCount());
    return allocatedBytes / memberCount;
  }

  private void addFootprintTile(String tileId, Bounds bounds, double radiusDegrees) {
    CommitTile.Builder commit = createCommit(tileId, bounds);
    FootprintColumns.NAMES.forEach(
        name -> commit.addVariables(TestCatalog.createVariable(name, radiusDegrees)));
    addTile(commit);
  }

  private int countSelectedTiles() {
    AcceptQuery accept =
        catalog
            .createAccept()
            .setQueryJson(TestCatalog.createQueryJson(0, 0, 1, 1, "\"footprints\": true,"))
            .setLanguageVersion(LanguageVersion.V3.getNumber())
            .addAllVariableNames(FootprintColumns.NAMES)
            .build();
    QuerySpec spec = catalog.state.createSpec(accept);
    return catalog
        .state
        .listTiles(ListTilesRequest.newBuilder().setSpec(spec).build())
        .getBlobIdsCount();
  }

  private CommitTile.Builder createCommit(String tileId, Bounds bounds) {
    return catalog
        .createCommit(tileId, "00")
        .setPositionHash(++lastPositionHash)
        .setSections(0, TestCatalog.createSection(0, bounds));
  }

  private TileRecord addTile(CommitTile.Builder commit) {
    return catalog
        .apply(Command.newBuilder().setAddTile(AddTile.newBuilder().setTile(commit)))
        .getTile();
  }
}
