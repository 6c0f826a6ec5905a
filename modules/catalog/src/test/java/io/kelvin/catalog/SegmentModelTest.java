package io.kelvin.catalog;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.AddReplicas;
import io.kelvin.protocol.proto.AdoptSegments;
import io.kelvin.protocol.proto.CancelQuery;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.FileLayout;
import io.kelvin.protocol.proto.ListTilesRequest;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.SegmentContent;
import io.kelvin.protocol.proto.SegmentRecord;
import io.kelvin.protocol.proto.SwapFiles;
import io.kelvin.protocol.proto.TilePage;
import io.kelvin.protocol.proto.TileRecord;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Interleaves compactions with commits, deletions, purges, releases, moves and reloads. Each
 * query's pages must stay the same, and have each reading of its snapshot once.
 */
class SegmentModelTest {
  private static final long READING_COUNT = 16_384;
  private static final int PAGE_TILE_COUNT = 3;
  private static final int TILE_ID_COUNT = 25;

  private record OpenQuery(QuerySpec spec, List<TilePage> pages) {}

  private TestCatalog catalog;

  /**
   * The files that have been committed and not deleted, with their readings of each tile version.
   */
  private final Map<Long, Map<Long, Long>> files = new TreeMap<>();

  private final Map<Long, Long> endVersionsByTile = new TreeMap<>();
  private final Map<String, Long> liveVersionsById = new HashMap<>();
  private final List<SwapFiles.Builder> pendingSwaps = new ArrayList<>();
  private final List<OpenQuery> queries = new ArrayList<>();
  private Random random;
  private int swapCount;
  private int conflictCount;
  private int returnedSegmentCount;

  static Stream<Arguments> listSequences() {
    return LongStream.rangeClosed(1, 8)
        .boxed()
        .flatMap(seed -> Stream.of(Arguments.of(seed, false), Arguments.of(seed, true)));
  }

  @ParameterizedTest
  @MethodSource("listSequences")
  void eachSnapshotHasEachReadingOnce(long seed, boolean hasMoves) throws IOException {
    random = new Random(seed);
    catalog =
        TestCatalog.createAtLevel(seed % 2 == 0 ? FeatureLevels.SEGMENTS : FeatureLevels.LATEST, 3);
    reloadState();
    commitTile("permanent");
    for (int step = 0; step < 2000; step++) {
      catalog.timeMillis += 1000;
      switch (random.nextInt(hasMoves ? 13 : 12)) {
        case 0, 1, 2 -> commitTile("tile-" + random.nextInt(TILE_ID_COUNT));
        case 3 -> deleteTile("tile-" + random.nextInt(TILE_ID_COUNT));
        case 4 -> planSwap();
        case 5 -> commitSwap();
        case 6 -> releaseFiles();
        case 7 -> catalog.expire(random.nextInt(30_000)).forEach(files::remove);
        case 8 -> openQuery();
        case 9 -> closeQuery();
        case 10 -> addReplica();
        case 12 -> moveTile();
        default -> reloadState();
      }
      queries.forEach(query -> assertEquals(query.pages(), listPages(query.spec())));
      checkReadings(catalog.state.createSpec(catalog.createAccept().build()));
      checkFiles();
    }
    assertTrue(
        swapCount > 20 && conflictCount > 5, swapCount + " swaps, " + conflictCount + " conflicts");
    assertEquals(hasMoves && seed % 2 != 0, returnedSegmentCount > 0);
  }

  private void commitTile(String tileId) {
    TileRecord tile = catalog.replaceTile(tileId, "content-" + catalog.timeMillis);
    endTile(tileId, tile.getVersion());
    liveVersionsById.put(tileId, tile.getVersion());
    endVersionsByTile.put(tile.getVersion(), Long.MAX_VALUE);
    files.put(tile.getBlobId(), Map.of(tile.getVersion(), READING_COUNT));
  }

  private void deleteTile(String tileId) {
    if (liveVersionsById.containsKey(tileId)) {
      endTile(tileId, catalog.deleteTile(tileId, "deletion-" + catalog.timeMillis).getEndVersion());
    }
  }

  private void endTile(String tileId, long endVersion) {
    Long version = liveVersionsById.remove(tileId);
    if (version != null) {
      endVersionsByTile.put(version, endVersion);
    }
  }

  private void planSwap() {
    List<Long> inputIds = new ArrayList<>();
    Map<Long, Long> readingCounts = new TreeMap<>();
    for (TileRecord tile : catalog.state.listUncompactedTiles(TestCatalog.DATASET, 0, 100)) {
      if (random.nextBoolean()) {
        inputIds.add(tile.getBlobId());
        readingCounts.put(tile.getVersion(), tile.getReadingCount());
      }
    }
    for (SegmentRecord segment :
        catalog.state.findSegments(TestCatalog.DATASET, 0, _ -> true, 1000).segments()) {
      SegmentContent content = segment.getContent();
      if (random.nextInt(10) == 0) {
        inputIds.add(content.getBlobId());
        for (int index = 0; index < content.getMemberVersionsCount(); index++) {
          if (segment.getMemberEndVersions(index) != 0) {
            readingCounts.merge(
                content.getMemberVersions(index), content.getMemberReadingCounts(index), Long::sum);
          }
        }
      }
    }
    List<Map<Long, Long>> outputs = List.of(new HashMap<>(), new HashMap<>(), new HashMap<>());
    readingCounts.forEach(
        (version, count) -> {
          long partCount = random.nextLong(count) + 1;
          outputs.get(random.nextInt(3)).merge(version, partCount, Long::sum);
          if (partCount < count) {
            outputs.get(random.nextInt(3)).merge(version, count - partCount, Long::sum);
          }
        });
    SwapFiles.Builder swap = catalog.createSwap(inputIds);
    outputs.stream()
        .filter(output -> !output.isEmpty())
        .map(catalog::createOutput)
        .forEach(swap::addOutputs);
    pendingSwaps.add(swap);
    if (pendingSwaps.size() > 2) {
      pendingSwaps.removeFirst();
    }
  }

  private void commitSwap() {
    if (pendingSwaps.isEmpty()) {
      return;
    }
    SwapFiles.Builder swap = pendingSwaps.remove(random.nextInt(pendingSwaps.size()));
    try {
      catalog.swapFiles(swap);
    } catch (KelvinException failure) {
      assertEquals(ErrorCode.CONFLICT, failure.getCode());
      conflictCount++;
      return;
    }
    swapCount++;
    for (SwapFiles.Output output : swap.getOutputsList()) {
      SegmentContent content = output.getContent();
      Map<Long, Long> members = new TreeMap<>();
      for (int index = 0; index < content.getMemberVersionsCount(); index++) {
        members.put(content.getMemberVersions(index), content.getMemberReadingCounts(index));
      }
      if (members.keySet().stream()
          .anyMatch(
              version ->
                  catalog.state.findTileByVersion(TestCatalog.DATASET, version).isPresent())) {
        files.put(content.getBlobId(), members);
      }
    }
  }

  /** Moves a retained tile to any segments that have as many readings, or else to its own file. */
  private void moveTile() {
    List<TileRecord> tiles =
        endVersionsByTile.keySet().stream()
            .flatMap(
                version -> catalog.state.findTileByVersion(TestCatalog.DATASET, version).stream())
            .toList();
    TileRecord tile = tiles.get(random.nextInt(tiles.size()));
    AdoptSegments.Builder command = AdoptSegments.newBuilder().setDataset(TestCatalog.DATASET);
    AdoptSegments.Move.Builder move = command.addMovesBuilder().setMemberVersion(tile.getVersion());
    if (catalog.state.getFeatureLevel() < FeatureLevels.TILE_MOVES) {
      catalog.assertRejected(
          ErrorCode.CONFLICT, () -> catalog.apply(Command.newBuilder().setMoveTiles(command)));
      return;
    }
    List<SegmentRecord> segments = findRetiredCover(tile.getVersion());
    segments.forEach(segment -> move.addSegmentBlobIds(segment.getContent().getBlobId()));
    returnedSegmentCount += segments.size();
    if (segments.isEmpty()) {
      move.addFileCopies(TestCatalog.createCopy(1 + random.nextInt(3)));
      files.put(tile.getBlobId(), Map.of(tile.getVersion(), READING_COUNT));
    }
    catalog.apply(Command.newBuilder().setMoveTiles(command));
    while (!queries.isEmpty()) {
      QuerySpec spec = queries.getFirst().spec();
      catalog.assertRejected(ErrorCode.CONFLICT, () -> listPages(spec));
      closeQuery();
    }
  }

  /** Returns segments of one compaction that have the whole tile, of which one is retired. */
  private List<SegmentRecord> findRetiredCover(long version) {
    Map<Long, List<SegmentRecord>> segmentsByCompaction =
        files.keySet().stream()
            .filter(blobId -> files.get(blobId).containsKey(version))
            .flatMap(blobId -> catalog.state.findSegment(blobId).stream())
            .collect(
                Collectors.groupingBy(
                    SegmentRecord::getVersion, TreeMap::new, Collectors.toList()));
    return segmentsByCompaction.values().stream()
        .filter(segments -> segments.stream().anyMatch(segment -> segment.getRetiredVersion() != 0))
        .filter(
            segments ->
                segments.stream()
                        .mapToLong(
                            segment -> files.get(segment.getContent().getBlobId()).get(version))
                        .sum()
                    == READING_COUNT)
        .findFirst()
        .orElse(List.of());
  }

  private void releaseFiles() {
    long layoutVersion =
        queries.stream()
            .mapToLong(query -> query.spec().getLayoutVersion())
            .min()
            .orElse(catalog.state.getVersion());
    catalog
        .releaseFiles(layoutVersion)
        .getPurgedTilesList()
        .forEach(file -> files.remove(file.getBlobId()));
  }

  private void openQuery() {
    long oldestVersion = Math.max(1, catalog.state.getOldestVersion());
    long version = random.nextLong(oldestVersion, catalog.state.getVersion() + 1);
    QuerySpec spec =
        catalog.acceptQuery(catalog.createAccept().setSnapshotVersion(version)).getSpec();
    checkReadings(spec);
    queries.add(new OpenQuery(spec, listPages(spec)));
    if (queries.size() > 3) {
      closeQuery();
    }
  }

  private void closeQuery() {
    if (!queries.isEmpty()) {
      long queryId = queries.removeFirst().spec().getQueryId();
      catalog.apply(
          Command.newBuilder().setCancelQuery(CancelQuery.newBuilder().setQueryId(queryId)));
    }
  }

  /** Also names the files that have been deleted. */
  private void addReplica() {
    long blobId = List.copyOf(files.keySet()).getLast() - random.nextInt(50);
    AddReplicas.Builder command =
        AddReplicas.newBuilder()
            .setCopy(TestCatalog.createCopy(1 + random.nextInt(3)))
            .addBlobIds(blobId);
    catalog.apply(Command.newBuilder().setAddReplicas(command));
  }

  private void reloadState() throws IOException {
    byte[] snapshot = TestCatalog.serializeSnapshot(catalog.state.captureSnapshot());
    FileLayout layout = catalog.state.getFileLayout(TestCatalog.DATASET);
    catalog.state = new CatalogState(PAGE_TILE_COUNT);
    catalog.state.readSnapshot(new ByteArrayInputStream(snapshot)).run();
    assertArrayEquals(snapshot, TestCatalog.serializeSnapshot(catalog.state.captureSnapshot()));
    assertEquals(layout, catalog.state.getFileLayout(TestCatalog.DATASET));
  }

  /** Omits what may change: the replicas and the regions. */
  private List<TilePage> listPages(QuerySpec spec) {
    List<TilePage> pages = new ArrayList<>();
    do {
      ListTilesRequest request =
          ListTilesRequest.newBuilder().setSpec(spec).setPage(pages.size()).build();
      pages.add(
          catalog.state.listTiles(request).toBuilder()
              .clearRegions()
              .clearReplicaCounts()
              .clearReplicaNodeNumbers()
              .build());
    } while (pages.size() < pages.getFirst().getPageCount());
    return pages;
  }

  private void checkReadings(QuerySpec spec) {
    long snapshotVersion = spec.getSnapshotVersion();
    Map<Long, Long> expected = new TreeMap<>();
    endVersionsByTile.forEach(
        (version, endVersion) -> {
          if (version <= snapshotVersion && snapshotVersion < endVersion) {
            expected.put(version, READING_COUNT);
          }
        });
    Map<Long, Long> actual = new TreeMap<>();
    for (TilePage page : listPages(spec)) {
      int start = 0;
      for (int index = 0; index < page.getBlobIdsCount(); index++) {
        int end = start + (page.getExcludedCountsCount() == 0 ? 0 : page.getExcludedCounts(index));
        List<Long> excluded = page.getExcludedVersionsList().subList(start, end);
        files
            .get(page.getBlobIds(index))
            .forEach(
                (version, count) -> {
                  if (version <= snapshotVersion && !excluded.contains(version)) {
                    actual.merge(version, count, Long::sum);
                  }
                });
        start = end;
      }
    }
    assertEquals(expected, actual);
  }

  private void checkFiles() {
    Set<Long> scannedIds = new HashSet<>();
    long[] replicaBytes = new long[4];
    for (Catalog.TileCursor cursor = catalog.state.scanTiles(_ -> true); !cursor.isDone(); ) {
      for (TileRecord file : cursor.readNext(7)) {
        assertTrue(scannedIds.add(file.getBlobId()));
        assertEquals(file, catalog.state.findTile(file.getBlobId()).orElseThrow());
        file.getReplicaNodeNumbersList()
            .forEach(number -> replicaBytes[number] += file.getLength());
      }
    }
    assertEquals(files.keySet(), scannedIds);
    assertEquals(files.size(), catalog.state.countTiles(_ -> true));
    assertTrue(files.keySet().stream().noneMatch(catalog.state::isCollectable));
    for (int number = 1; number <= 3; number++) {
      assertEquals(replicaBytes[number], catalog.state.getReplicaBytes(number));
    }
    assertEquals(
        catalog.state.listUncompactedTiles(TestCatalog.DATASET, 0, 100).size(),
        catalog.state.getFileLayout(TestCatalog.DATASET).getUncompactedTileCount());
  }
}
