package io.kelvin.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.Bounds;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.core.TileFilter;
import io.kelvin.fakes.Allocations;
import io.kelvin.fakes.KnownBugs;
import io.kelvin.protocol.proto.AddTile;
import io.kelvin.protocol.proto.CancelQuery;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.ContinueDeletion;
import io.kelvin.protocol.proto.DeleteTiles;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.SetDatasetDeleted;
import io.kelvin.protocol.proto.StartDeletion;
import io.kelvin.protocol.proto.TileRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BulkDeletionTest {
  private static final String DATASET = TestCatalog.DATASET;

  private static final TileFilter ALL_TILES = TileFilter.parse(Map.of("id_pattern", "*"));

  private final TestCatalog catalog = TestCatalog.createWithSegments();

  @Test
  void deletesTilesInBoundedBatchesAndPurgesThemAfterRetention() throws IOException {
    int tileCount = 2 * DeletionBatch.MAX_TILE_COUNT + 5;
    IntStream.range(0, tileCount).forEach(index -> catalog.replaceTile("t" + index, "h"));
    List<Integer> batchSizes = new ArrayList<>();
    for (Long after = 0L; after != null; ) {
      DeletionBatch batch = catalog.state.selectDeletionBatch(DATASET, ALL_TILES, after, tileCount);
      batchSizes.add(deleteBatch(batch, "r" + after).size());
      after = batch.nextAfterVersion();
      catalog.reloadState();
    }
    assertEquals(List.of(1024, 1024, 5), batchSizes);
    assertEquals(List.of(), catalog.listBlobIds(tileCount + 3));
    assertEquals(tileCount, catalog.listBlobIds(tileCount).size());
    assertEquals(List.of(), catalog.expire(1000));
    catalog.timeMillis += 1000;
    assertEquals(tileCount, catalog.expire(1000).size());
  }

  /** K1308. */
  @Test
  void retryReportsADeletedTileWhoseIdWasIngestedAgain() {
    List.of("a", "b").forEach(tileId -> catalog.replaceTile(tileId, "h"));
    TileFilter filter = TileFilter.parse(Map.of("tile_ids", List.of("a", "b")));
    long baseVersion = catalog.state.getVersion();
    for (String hash : List.of("h2", "h3", "h4")) {
      DeletionBatch batch = catalog.state.selectDeletionBatch(DATASET, filter, 0, baseVersion);
      assertEquals(List.of("a", "b"), deleteBatch(batch, "request"));
      catalog.replaceTile("a", hash);
    }
    assertEquals(1, catalog.state.findDataset(DATASET).orElseThrow().getTileCount());
  }

  @Test
  void pendingDeletionEndsEveryTileAtOneVersion() throws IOException {
    int tileCount = 2 * DeletionBatch.MAX_TILE_COUNT + 5;
    List<TileRecord> tiles =
        IntStream.range(0, tileCount)
            .mapToObj(index -> catalog.replaceTile((index % 100 == 1 ? "kept" : "t") + index, "h"))
            .toList();
    List<Long> keptIds =
        tiles.stream()
            .filter(tile -> tile.getTileId().startsWith("kept"))
            .map(TileRecord::getBlobId)
            .toList();
    startDeletion(Map.of("id_pattern", "t*"));
    long endVersion = catalog.state.getVersion();
    continueDeletion();
    TileRecord replacement = catalog.replaceTile("t2000", "other");
    catalog.reloadState();
    catalog.assertRejected(
        ErrorCode.UNAVAILABLE, () -> catalog.acceptQuery(catalog.createAccept()));
    catalog.assertRejected(ErrorCode.UNAVAILABLE, () -> startDeletion(Map.of("id_pattern", "*")));
    catalog.acceptQuery(catalog.createAccept().setSnapshotVersion(endVersion - 1));

    continueDeletion();
    assertEquals(List.of(), catalog.state.listDatasetsWithPendingDeletion());
    assertEquals(tileCount, catalog.listBlobIds(endVersion - 1).size());
    for (long version = endVersion; version <= catalog.state.getVersion(); version++) {
      catalog.acceptQuery(catalog.createAccept().setSnapshotVersion(version));
      Set<Long> expectedIds = new HashSet<>(keptIds);
      if (version >= replacement.getVersion()) {
        expectedIds.add(replacement.getBlobId());
      }
      assertEquals(expectedIds, Set.copyOf(catalog.listBlobIds(version)));
    }
  }

  @Test
  void tileThatAPendingDeletionWillEndDoesNotAcknowledgeAnUpload() {
    IntStream.range(0, 2 * DeletionBatch.MAX_TILE_COUNT)
        .forEach(index -> catalog.replaceTile("t" + index, "h"));
    CommitTile upload = catalog.createCommit("t2000", "h").build();
    startDeletion(Map.of("id_pattern", "*"));
    continueDeletion();
    catalog.assertRejected(ErrorCode.UNAVAILABLE, () -> catalog.state.findAcknowledgement(upload));
    while (!catalog.state.listDatasetsWithPendingDeletion().isEmpty()) {
      continueDeletion();
    }
    assertTrue(
        catalog.state.findAcknowledgement(catalog.createCommit("t2000", "h").build()).isEmpty());
  }

  @Test
  void pendingDeletionOfDistantTilesKeepsThoseBetweenThem() {
    IntStream.range(0, 20_000).forEach(index -> catalog.replaceTile("t" + index, "h"));
    TileRecord compacted = catalog.state.findLiveTile(DATASET, "t19999").orElseThrow();
    catalog.swapFiles(
        catalog
            .createSwap(List.of(compacted.getBlobId()))
            .addOutputs(
                catalog.createOutput(Map.of(compacted.getVersion(), compacted.getReadingCount()))));
    startDeletion(Map.of("tile_ids", List.of("t1", "t19999")));
    long endVersion = catalog.state.getVersion();
    continueDeletion();
    assertEquals(List.of(DATASET), catalog.state.listDatasetsWithPendingDeletion());
    continueDeletion();
    assertEquals(List.of(), catalog.state.listDatasetsWithPendingDeletion());
    assertEquals(19_998, catalog.state.findDataset(DATASET).orElseThrow().getTileCount());
    assertEquals(endVersion, catalog.state.listFilesOf(compacted).getFirst().getEndVersion());
  }

  @Test
  void listingAndDeletionVisitASegmentOncePerBatch() {
    List<TileRecord> tiles =
        IntStream.range(0, 4_000).mapToObj(index -> catalog.replaceTile("t" + index, "h")).toList();
    catalog.swapFiles(
        catalog
            .createSwap(tiles.stream().map(TileRecord::getBlobId).toList())
            .addOutputs(
                catalog.createOutput(
                    tiles.stream()
                        .collect(
                            Collectors.toMap(
                                TileRecord::getVersion, TileRecord::getReadingCount)))));
    List<List<TileRecord>> files = catalog.state.listFilesOfEach(tiles);
    assertEquals(catalog.state.listFilesOf(tiles.getFirst()), files.getFirst());
    assertSame(files.getFirst().getFirst(), files.getLast().getFirst());

    DeletionBatch batch = catalog.state.selectDeletionBatch(DATASET, ALL_TILES, 0, tiles.size());
    long bytesPerTile =
        Allocations.measureBytes(() -> deleteBatch(batch, "r")) / batch.versions().size();
    assertTrue(
        bytesPerTile < tiles.size() * Long.BYTES / 2,
        "each tile copies the end versions: " + bytesPerTile);
  }

  private void startDeletion(Map<String, Object> filter) {
    StartDeletion.Builder command =
        StartDeletion.newBuilder().setDataset(DATASET).setRequestId("r");
    for (Long after = 0L; after != null; ) {
      DeletionBatch batch =
          catalog.state.selectDeletionBatch(
              DATASET, TileFilter.parse(filter), after, catalog.state.getVersion());
      command.addAllVersionBounds(batch.versionBounds());
      after = batch.nextAfterVersion();
    }
    catalog.apply(Command.newBuilder().setStartDeletion(command));
  }

  private void continueDeletion() {
    catalog.apply(
        Command.newBuilder()
            .setContinueDeletion(ContinueDeletion.newBuilder().setDataset(DATASET)));
  }

  @Test
  void deletedDatasetRefusesQueriesAndUploadsUntilItIsUndeleted() throws IOException {
    catalog.replaceTile("a", "h");
    CommitTile.Builder delayedUpload = catalog.createCommit("b", "h");
    setDeleted(true);
    setDeleted(true);
    catalog.reloadState();
    assertEquals(2, catalog.state.getVersion());
    catalog.assertRejected(
        ErrorCode.INVALID_QUERY, () -> catalog.acceptQuery(catalog.createAccept()));
    catalog.assertRejected(
        ErrorCode.CONFLICT,
        () -> catalog.state.findAcknowledgement(catalog.createCommit("a", "h").build()));
    catalog.assertRejected(
        ErrorCode.CONFLICT,
        () ->
            catalog.apply(
                Command.newBuilder().setAddTile(AddTile.newBuilder().setTile(delayedUpload))));
    assertEquals(List.of(), catalog.expire(1000));
    setDeleted(false);
    catalog.timeMillis += 1000;
    assertEquals(List.of(), catalog.expire(1000));
    catalog.commitTile(delayedUpload);
    assertEquals(
        2,
        catalog
            .listBlobIds(catalog.acceptQuery(catalog.createAccept()).getSpec().getSnapshotVersion())
            .size());
  }

  @Test
  void committedUploadIsAcknowledgedWhileItsDatasetIsDeleted() {
    CommitTile.Builder upload = catalog.createCommit("a", "h").setRequestId("request");
    catalog.commitTile(upload);
    assertTrue(catalog.state.findAcknowledgement(upload.build()).isPresent());
    setDeleted(true);
    boolean isRefused = false;
    try {
      assertTrue(catalog.state.findAcknowledgement(upload.build()).isPresent());
    } catch (KelvinException failure) {
      assertEquals(ErrorCode.CONFLICT, failure.getCode());
      isRefused = true;
    }
    KnownBugs.expectFailure("K1326", isRefused, "the retry of a committed upload got conflict");
  }

  @Test
  void deletedDatasetIsPurgedWithItsSegmentsAfterRetentionAndItsLastQuery() throws IOException {
    int tileCount = DeletionBatch.MAX_TILE_COUNT + 5;
    TileRecord compacted = catalog.replaceTile("t0", "h");
    IntStream.range(1, tileCount).forEach(index -> catalog.replaceTile("t" + index, "h"));
    catalog.swapFiles(
        catalog
            .createSwap(List.of(compacted.getBlobId()))
            .addOutputs(
                catalog.createOutput(Map.of(compacted.getVersion(), compacted.getReadingCount()))));
    setDeleted(true);
    QuerySpec earlier =
        catalog.acceptQuery(catalog.createAccept().setSnapshotVersion(tileCount)).getSpec();
    catalog.timeMillis += 1000;
    assertEquals(List.of(), catalog.expire(1000));
    catalog.reloadState();
    catalog.assertRejected(ErrorCode.NOT_FOUND, () -> setDeleted(false));
    assertEquals(tileCount, catalog.listBlobIds(tileCount).size());

    catalog.apply(
        Command.newBuilder()
            .setCancelQuery(CancelQuery.newBuilder().setQueryId(earlier.getQueryId())));
    assertEquals(tileCount + 1, catalog.expire(1000).size());
    assertEquals(List.of(), catalog.state.getDatasets());
    catalog.replaceTile("t0", "other");
    assertEquals(0, catalog.state.findDataset(DATASET).orElseThrow().getDeletedVersion());
  }

  private void setDeleted(boolean isDeleted) {
    catalog.apply(
        Command.newBuilder()
            .setSetDatasetDeleted(
                SetDatasetDeleted.newBuilder().setDataset(DATASET).setIsDeleted(isDeleted)));
  }

  @Test
  void delayedRetryReportsSameTilesAndKeepsLaterOnes() throws IOException {
    catalog.replaceTile("a", "h");
    catalog.replaceTile("b", "h");
    DeletionBatch batch = catalog.state.selectDeletionBatch(DATASET, ALL_TILES, 0, 2);
    assertEquals(List.of("a", "b"), deleteBatch(batch, "r"));
    catalog.commitTile(
        catalog.createCommit("a", "h").setVariables(1, TestCatalog.createVariable("sst", 7)));
    catalog.reloadState();
    assertEquals(List.of("a", "b"), deleteBatch(batch, "r"));
    assertEquals(
        List.of("a", "b"),
        deleteBatch(catalog.state.selectDeletionBatch(DATASET, ALL_TILES, 0, 2), "r"));
    assertEquals(List.of(), deleteBatch(batch, "other"));
    assertEquals(4, catalog.state.getVersion());
    assertEquals(1, catalog.state.findDataset(DATASET).orElseThrow().getTileCount());
  }

  @Test
  void tileThatIsReplacedBeforeCommitStays() {
    catalog.replaceTile("a", "h");
    CommitTile.Builder delayedUpload = catalog.createCommit("b", "h");
    catalog.replaceTile("b", "h");
    DeletionBatch batch = catalog.state.selectDeletionBatch(DATASET, ALL_TILES, 0, 2);
    catalog.replaceTile("a", "other");
    assertEquals(List.of("b"), deleteBatch(batch, "r"));
    assertEquals(1, catalog.state.findDataset(DATASET).orElseThrow().getTileCount());
    catalog.assertRejected(ErrorCode.CONFLICT, () -> catalog.commitTile(delayedUpload));
  }

  @Test
  void filterSelectsOnlyTilesThatMeetEveryCondition() {
    addTile("a.nc", new Bounds(175, 0, 185, 1, 0, 999));
    addTile("ab.nc", new Bounds(-175, 0, -170, 1, 500, 1000));
    addTile("a".repeat(200), new Bounds(0, 0, 1, 1, 2000, 2000));
    assertEquals(List.of("a.nc"), selectIds("{'id_pattern': '?.nc'}"));
    assertEquals(List.of("a.nc", "ab.nc"), selectIds("{'id_pattern': '*a*.*'}"));
    assertEquals(List.of(), selectIds("{'id_pattern': '" + "*a".repeat(100) + "b'}"));
    assertEquals(List.of("a.nc"), selectIds("{'time': ['1970', '1970-01-01T00:00:01']}"));
    assertEquals(List.of("a.nc", "ab.nc"), selectIds("{'bbox': [175, 0, -170, 1]}"));
    assertEquals(List.of("ab.nc"), selectIds("{'bbox': [180, 0, 190, 1]}"));
    assertEquals(List.of(), selectIds("{'bbox': [-180, 0.5, 180, 1]}"));
    assertEquals(3, selectIds("{'bbox': [-180, 0, 180, 1]}").size());
    assertEquals(
        List.of("ab.nc"),
        selectIds("{'tile_ids': ['ab.nc', 'x', 'a.nc', 'ab.nc'], 'id_pattern': 'ab*'}"));
    assertEquals(List.of(), selectIds("{'tile_ids': []}"));
    for (String invalid :
        List.of(
            "{}",
            "{'tile_id': 'a'}",
            "{'time': null}",
            "{'tile_ids': null}",
            "{'bbox': null}",
            "{'id_pattern': null}",
            "{'id_pattern': ''}")) {
      catalog.assertRejected(ErrorCode.INVALID_INPUT, () -> selectIds(invalid));
    }
  }

  private void addTile(String tileId, Bounds bounds) {
    catalog.commitTile(
        catalog.createCommit(tileId, "h").setSections(0, TestCatalog.createSection(0, bounds)));
  }

  private List<String> selectIds(String filterJson) {
    TileFilter filter = TileFilter.parse(Json.parseObject(filterJson.replace('\'', '"')));
    return catalog
        .state
        .selectDeletionBatch(DATASET, filter, 0, catalog.state.getVersion())
        .liveTiles()
        .getTileIdsList();
  }

  private List<String> deleteBatch(DeletionBatch batch, String requestId) {
    DeleteTiles.Builder command =
        DeleteTiles.newBuilder()
            .setDataset(DATASET)
            .addAllVersions(batch.versions())
            .setRequestId(requestId);
    return catalog
        .apply(Command.newBuilder().setDeleteTiles(command))
        .getDeletedTiles()
        .getTileIdsList();
  }
}
