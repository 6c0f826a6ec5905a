package io.kelvin.catalog;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.kelvin.consensus.ReplicatedState;
import io.kelvin.core.Bounds;
import io.kelvin.core.Grid;
import io.kelvin.core.QueryParser;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.TilePage;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.protocol.proto.TileSection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares the catalog with a list of tiles, through block growth, purges and reloads. */
class CatalogModelTest {
  private static final long PERIOD_MILLIS = 1_000_000_000;

  private static final class ModelTile {
    final CommitTile commit;
    final long version;
    long endVersion = Long.MAX_VALUE;

    ModelTile(CommitTile commit, long version) {
      this.commit = commit;
      this.version = version;
    }
  }

  private final TestCatalog catalog = new TestCatalog(5);
  private final Map<Long, ModelTile> retained = new LinkedHashMap<>();
  private final Map<String, ModelTile> live = new HashMap<>();
  private final Random random = new Random(1);

  private void commitRandomTile(String tileId) {
    CommitTile.Builder commit =
        catalog
            .createCommit(tileId, "content-" + catalog.state.getVersion())
            .setReplace(true)
            .setCopies(1, TestCatalog.createCopy(2 + random.nextInt(4)))
            .clearSections();
    double west = random.nextDouble(-180, 180);
    double south = random.nextDouble(-90, 70);
    long time = random.nextLong(-PERIOD_MILLIS, PERIOD_MILLIS);
    for (int index = 0, count = random.nextInt(40) == 0 ? 0 : 3; index < count; index++) {
      double start = west + random.nextDouble(20);
      double width = random.nextInt(100) == 0 ? 360 : 3;
      double bottom = south + random.nextDouble(17);
      long startMillis = time + random.nextInt(1_000_000);
      commit.addSections(
          TestCatalog.createSection(
              index,
              Bounds.normalize(
                  start, bottom, start + width, bottom + 3, startMillis, startMillis + 1000)));
    }
    ModelTile tile = new ModelTile(commit.build(), catalog.commitTile(commit).getVersion());
    retained.put(commit.getBlobId(), tile);
    ModelTile replaced = live.put(tileId, tile);
    if (replaced != null) {
      replaced.endVersion = tile.version;
    }
  }

  @Test
  void randomHistoryMatchesTheModel() throws IOException {
    for (int round = 0; round < 8; round++) {
      ReplicatedState.Snapshot earlier = catalog.state.captureSnapshot();
      byte[] earlierBytes = TestCatalog.serializeSnapshot(earlier);
      for (int step = 0; step < 12_000; step++) {
        catalog.timeMillis++;
        String tileId = "tile-" + random.nextInt(25_000);
        if (live.containsKey(tileId) && random.nextInt(3) == 0) {
          live.remove(tileId).endVersion = catalog.deleteTile(tileId, "").getEndVersion();
        } else {
          commitRandomTile(tileId);
        }
      }
      long version = catalog.state.getVersion();
      String globalQuery = TestCatalog.createQueryJson(-180, -90, 180, 90, "");
      List<TilePage> pagesBeforePurge = catalog.listPages(globalQuery, version);
      List<Long> purgedIds = catalog.expire(5000);
      assertEquals(
          retained.values().stream()
              .filter(tile -> tile.endVersion <= catalog.state.getOldestVersion())
              .map(tile -> tile.commit.getBlobId())
              .toList(),
          purgedIds.stream().sorted().toList());
      purgedIds.forEach(retained::remove);
      assertArrayEquals(earlierBytes, TestCatalog.serializeSnapshot(earlier));
      if (round % 2 == 1) {
        byte[] bytes = TestCatalog.serializeSnapshot(catalog.state.captureSnapshot());
        catalog.reloadState();
        assertArrayEquals(bytes, TestCatalog.serializeSnapshot(catalog.state.captureSnapshot()));
      }
      assertEquals(pagesBeforePurge, catalog.listPages(globalQuery, version));
      purgedIds.forEach(blobId -> assertEquals(Optional.empty(), catalog.state.findTile(blobId)));
      checkLookups();
      checkReplicaScan();
      for (int index = 0; index < 12; index++) {
        checkRandomQuery();
      }
    }
  }

  private void checkLookups() {
    retained.forEach(
        (blobId, tile) ->
            assertEquals(tile.version, catalog.state.findTile(blobId).orElseThrow().getVersion()));
    live.forEach(
        (tileId, tile) ->
            assertEquals(
                tile.version,
                catalog
                    .state
                    .findLiveTile(TestCatalog.DATASET, tileId)
                    .orElseThrow()
                    .getVersion()));
    List<Long> versions = new ArrayList<>();
    List<TileRecord> page = catalog.state.listLiveTiles(TestCatalog.DATASET, 0, 999);
    while (!page.isEmpty()) {
      page.forEach(tile -> versions.add(tile.getVersion()));
      page = catalog.state.listLiveTiles(TestCatalog.DATASET, versions.getLast(), 999);
    }
    assertEquals(live.values().stream().map(tile -> tile.version).sorted().toList(), versions);
    assertEquals(live.size(), catalog.state.getDatasets().getFirst().getTileCount());
  }

  private void checkReplicaScan() {
    List<Long> expected =
        retained.values().stream()
            .filter(tile -> tile.commit.getCopies(1).getNodeId().equals("s3"))
            .map(tile -> tile.commit.getBlobId())
            .toList();
    Predicate<int[]> hasNode = replicas -> replicas[1] == 3;
    List<Long> actual = new ArrayList<>();
    for (Catalog.TileCursor cursor = catalog.state.scanTiles(hasNode); !cursor.isDone(); ) {
      cursor.readNext(777).forEach(tile -> actual.add(tile.getBlobId()));
    }
    assertEquals(expected, actual);
    assertEquals(expected.size(), catalog.state.countTiles(hasNode));
    assertEquals(expected.size(), catalog.state.getReplicaCount(3));
    assertEquals(
        expected.stream()
            .mapToLong(id -> catalog.state.findTile(id).orElseThrow().getLength())
            .sum(),
        catalog.state.getReplicaBytes(3));
  }

  private void checkRandomQuery() {
    long version =
        random.nextLong(catalog.state.getOldestVersion(), catalog.state.getVersion() + 1);
    double south = random.nextDouble(-90, 60);
    long startMillis = random.nextLong(-PERIOD_MILLIS, PERIOD_MILLIS);
    String time =
        random.nextBoolean()
            ? TestCatalog.formatTimeRange(startMillis, startMillis + PERIOD_MILLIS / 20)
            : "";
    String json =
        TestCatalog.createQueryJson(
            random.nextDouble(0, 360), south, random.nextDouble(0, 360), south + 30, time);
    Grid grid = QueryParser.parse(json).grid();
    Map<Long, List<TileSection>> expected = new HashMap<>();
    for (ModelTile tile : retained.values()) {
      List<TileSection> sections = selectSections(tile, grid);
      if (tile.version <= version && version < tile.endVersion && !sections.isEmpty()) {
        expected.put(tile.commit.getBlobId(), sections);
      }
    }
    assertEquals(expected, listSections(json, version));
  }

  /** Returns the sections of all pages by blob id, and fails if a tile is listed twice. */
  private Map<Long, List<TileSection>> listSections(String json, long version) {
    Map<Long, List<TileSection>> sectionsByBlobId = new HashMap<>();
    for (TilePage page : catalog.listPages(json, version)) {
      List<TileSection> sections = getSections(page).toList();
      for (int tile = 0, start = 0; tile < page.getBlobIdsCount(); tile++) {
        int end = start + page.getSectionCounts(tile);
        assertNull(sectionsByBlobId.put(page.getBlobIds(tile), sections.subList(start, end)));
        start = end;
      }
    }
    return sectionsByBlobId;
  }

  @Test
  void largeSelectionHasSmallSectionsMerged() {
    for (int index = 0; index < 30_000; index++) {
      commitRandomTile("tile-" + index);
    }
    String json = TestCatalog.createQueryJson(-170, -85, 175, 85, "");
    Grid grid = QueryParser.parse(json).grid();
    Map<Long, List<TileSection>> expected = new HashMap<>();
    for (ModelTile tile : retained.values()) {
      List<TileSection> sections = selectSections(tile, grid);
      if (!sections.isEmpty()) {
        Bounds union =
            sections.stream().map(DatasetSummary::getBounds).reduce(Bounds::union).orElseThrow();
        int firstChunk = sections.getFirst().getFirstChunk();
        expected.put(
            tile.commit.getBlobId(),
            List.of(
                TestCatalog.createSection(0, union).toBuilder()
                    .setFirstChunk(firstChunk)
                    .setChunkCount(sections.getLast().getFirstChunk() + 2 - firstChunk)
                    .setReadingCount(16_384L * sections.size())
                    .build()));
      }
    }
    assertEquals(expected, listSections(json, catalog.state.getVersion()));
  }

  @Test
  void everyPageIsAnEvenSampleOfPeriodicTiles() {
    int period = 10;
    for (int index = 0; index < period * TileSelector.DEFAULT_PAGE_TILE_COUNT; index++) {
      Bounds bounds = new Bounds(index % period, 0, index % period + 1, 1, index, index);
      catalog.commitTile(
          catalog
              .createCommit("tile-" + index, "00")
              .clearSections()
              .addSections(TestCatalog.createSection(0, bounds)));
    }
    String json = TestCatalog.createQueryJson(-180, -90, 180, 90, "");
    List<TilePage> pages = catalog.listPages(json, catalog.state.getVersion());
    assertEquals(period, pages.size());
    for (TilePage page : pages) {
      Map<Long, Integer> countsByBox = new HashMap<>();
      page.getBoxesList().forEach(box -> countsByBox.merge(box, 1, Integer::sum));
      assertEquals(period, countsByBox.size());
      double meanCount = (double) page.getBoxesCount() / period;
      countsByBox.values().forEach(count -> assertEquals(meanCount, count, meanCount / 4));
    }
  }

  private static List<TileSection> selectSections(ModelTile tile, Grid grid) {
    return tile.commit.getSectionsList().stream()
        .filter(section -> grid.intersects(DatasetSummary.getBounds(section)))
        .toList();
  }

  private static Stream<TileSection> getSections(TilePage page) {
    return IntStream.range(0, page.getBoxesCount())
        .mapToObj(
            index ->
                TileSection.newBuilder()
                    .setFirstChunk(page.getFirstChunks(index))
                    .setChunkCount(page.getChunkCounts(index))
                    .setReadingCount(page.getReadingCounts(index))
                    .setBox(page.getBoxes(index))
                    .setMinTimeMillis(page.getMinTimeMillis(index))
                    .setMaxTimeMillis(page.getMaxTimeMillis(index))
                    .build());
  }
}
