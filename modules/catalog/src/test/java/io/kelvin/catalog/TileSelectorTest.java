package io.kelvin.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.kelvin.core.Bounds;
import io.kelvin.protocol.RegionTree;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.ListTilesRequest;
import io.kelvin.protocol.proto.QuerySpec;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TileSelectorTest {
  private final TestCatalog catalog = new TestCatalog(3);

  @Test
  void cachedSelectionDoesNotRetainTheQueryText() {
    for (int index = 0; index <= TileSelector.DEFAULT_PAGE_TILE_COUNT; index++) {
      catalog.commitTile(catalog.createCommit("tile-" + index, "00"));
    }
    WeakReference<ByteString> text = listFirstPage();
    System.gc();
    assertNull(text.get());
  }

  @Test
  void projectedGridSelectsTheTilesInItsExtent() {
    List<Long> polarIds = new ArrayList<>();
    for (int index = 0; index < 2 * RowBlock.CAPACITY; index++) {
      boolean isPolar = index % 100 == 0;
      long blobId = commitTile(index, isPolar ? 85 : index % 120 - 60);
      if (isPolar) {
        polarIds.add(blobId);
      }
    }
    String json =
        """
        {"dataset": "swath", "aggregates": {"n": {"op": "count"}}, "grid":
         {"crs": "EPSG:6931", "extent": [-1000000, -1000000, 1000000, 1000000], "resolution": 25000}}
        """;
    assertEquals(
        polarIds, catalog.listPages(json, catalog.state.getVersion()).getFirst().getBlobIdsList());
  }

  @Test
  void regionsFollowTheNodeCountAndOnlyLargeChangesOfTheDataset() throws IOException {
    IntStream.range(0, 1600).forEach(index -> commitTile(index, index % 50));
    ByteString regions = getRegions(4);
    assertTrue(new RegionTree(regions).getRegionCount() >= 32);
    catalog.reloadState();
    assertEquals(regions, getRegions(4));

    IntStream.range(1600, 1700).forEach(index -> commitTile(index, -70));
    assertEquals(regions, getRegions(4));
    commitTile(1700, -70);
    assertNotEquals(regions, getRegions(4));
    assertTrue(new RegionTree(getRegions(100)).getRegionCount() >= 200);
  }

  @Test
  void unitsOfATileAreTheSameForEveryQuery() {
    CommitTile.Builder commit = catalog.createCommit("tile", "00").clearSections();
    for (int index = 0; index < 16; index++) {
      commit.addSections(
          TestCatalog.createSection(index, new Bounds(10 * index, 0, 10 * index + 9, 1, 0, 1))
              .toBuilder()
              .setReadingCount(TileUnits.TARGET_READING_COUNT / 8));
    }
    catalog.commitTile(commit.setReadingCount(2 * TileUnits.TARGET_READING_COUNT));

    List<Long> keys = listUnitKeys(-180, 180);
    assertEquals(Collections.nCopies(8, keys.getFirst()), keys.subList(0, 8));
    assertEquals(Collections.nCopies(8, keys.getLast()), keys.subList(8, 16));
    assertNotEquals(keys.getFirst(), keys.getLast());
    assertEquals(keys.subList(7, 9), listUnitKeys(75, 85));
    assertEquals(2, new RegionTree(getRegions(4)).getRegionCount() - countEmptyRegions());
  }

  private List<Long> listUnitKeys(double west, double east) {
    String json = TestCatalog.createQueryJson(west, -90, east, 90, "");
    return catalog.listPages(json, catalog.state.getVersion()).getFirst().getUnitKeysList();
  }

  private long countEmptyRegions() {
    RegionTree regions = new RegionTree(getRegions(4));
    return IntStream.range(0, regions.getRegionCount())
        .filter(region -> regions.getWeight(region) == 0)
        .count();
  }

  private long commitTile(int index, double south) {
    double west = index * 7 % 359 - 180;
    Bounds bounds = new Bounds(west, south, west + 1, south + 1, index, index);
    return catalog
        .commitTile(
            catalog
                .createCommit("tile-" + index, "00")
                .setSections(0, TestCatalog.createSection(0, bounds)))
        .getBlobId();
  }

  private ByteString getRegions(int computeNodeCount) {
    return catalog
        .state
        .listTiles(
            ListTilesRequest.newBuilder()
                .setSpec(catalog.state.createSpec(catalog.createAccept().build()))
                .setComputeNodeCount(computeNodeCount)
                .build())
        .getRegions();
  }

  private WeakReference<ByteString> listFirstPage() {
    ByteString text = ByteString.copyFromUtf8(TestCatalog.createQueryJson(-180, -90, 180, 90, ""));
    QuerySpec.Builder spec =
        QuerySpec.newBuilder()
            .setQueryJsonBytes(text)
            .setSnapshotVersion(catalog.state.getVersion());
    ListTilesRequest request = ListTilesRequest.newBuilder().setSpec(spec).build();
    assertEquals(2, catalog.state.listTiles(request).getPageCount());
    return new WeakReference<>(text);
  }
}
