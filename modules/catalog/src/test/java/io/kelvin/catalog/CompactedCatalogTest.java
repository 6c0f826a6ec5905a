package io.kelvin.catalog;

import static io.kelvin.catalog.TestCatalog.DATASET;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.Bounds;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.SegmentContent;
import io.kelvin.protocol.proto.SegmentRecord;
import io.kelvin.protocol.proto.StoredSegment;
import io.kelvin.protocol.proto.SwapFiles;
import io.kelvin.protocol.proto.TileRecord;
import io.kelvin.protocol.proto.TileSection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The structures that keep a catalog of millions of segments small and fast. */
class CompactedCatalogTest {
  private static final long SEGMENT_BYTES = 64 << 20;

  @Test
  void releasedTileKeepsOneSectionAndEarlierSnapshotsKeepAll() throws IOException {
    SyntheticArchive archive = createArchive(0, 262_144);
    TestCatalog catalog = archive.catalog;
    List<CommitTile.Builder> commits = new ArrayList<>();
    List<TileRecord> tiles = new ArrayList<>();
    Map<Long, Long> readingCounts = new HashMap<>();
    List<Long> inputIds = new ArrayList<>();
    for (int index = 0; index < 600; index++) {
      commits.add(archive.createCommit(index));
      tiles.add(catalog.commitTile(commits.getLast()));
      if (index % 3 == 0) {
        readingCounts.put(tiles.getLast().getVersion(), 262_144L);
        inputIds.add(tiles.getLast().getBlobId());
      }
    }
    SwapFiles.Builder swap =
        catalog.createSwap(inputIds).addOutputs(catalog.createOutput(readingCounts));
    long layoutVersion = catalog.swapFiles(swap);
    CatalogSnapshot snapshot = catalog.state.captureSnapshot();
    byte[] snapshotBytes = TestCatalog.serializeSnapshot(snapshot);
    long heapBytes = catalog.state.estimateHeapBytes(SEGMENT_BYTES);

    catalog.releaseFiles(layoutVersion);
    assertArrayEquals(snapshotBytes, TestCatalog.serializeSnapshot(snapshot));
    long releasedHeapBytes = catalog.state.estimateHeapBytes(SEGMENT_BYTES);
    assertTrue(releasedHeapBytes < heapBytes - 250L * inputIds.size());
    catalog.reloadState();
    assertEquals(releasedHeapBytes, catalog.state.estimateHeapBytes(SEGMENT_BYTES));
    for (int index = 0; index < tiles.size(); index++) {
      TileRecord tile = tiles.get(index);
      List<TileSection> expected = commits.get(index).getSectionsList();
      List<TileSection> actual = catalog.state.listSections(tile.getBlobId());
      if (index % 3 == 0) {
        Bounds union = UploadChecks.validateSections(expected, 16);
        assertEquals(
            List.of(
                TestCatalog.createSection(0, union).toBuilder()
                    .setChunkCount(32)
                    .setReadingCount(262_144)
                    .build()),
            actual);
        tile = tile.toBuilder().setIsCompacted(true).clearReplicaNodeNumbers().build();
      } else {
        assertEquals(expected, actual);
      }
      assertEquals(tile, catalog.state.findTileByBlobId(tile.getBlobId()).orElseThrow());
    }
  }

  @Test
  void searchOfSegmentsIsBoundedAndFindsThoseOfATimeAndTheStaleOnes() throws IOException {
    TestCatalog catalog = createArchive(8_000, 32 << 20).catalog;
    long segmentCount = catalog.state.getFileLayout(DATASET).getSegmentCount();
    List<SegmentRecord> all = new ArrayList<>();
    collectSegments(catalog, 0, all);
    assertEquals(segmentCount, all.size());

    catalog.deleteTile("SWATH_L2_SST_v01_0.nc", "request");
    catalog.expire(0);
    catalog.reloadState();
    long startMillis = 7_000 * SyntheticArchive.GRANULE_INTERVAL_MILLIS;
    List<SegmentRecord> found = new ArrayList<>();
    collectSegments(catalog, startMillis, found);
    List<SegmentContent> expected =
        all.stream()
            .map(SegmentRecord::getContent)
            .filter(
                content ->
                    content.getSections(0).getMinTimeMillis() >= startMillis
                        || (content.getMemberVersions(0) == 1
                            && content.getMemberVersionsCount() > 1))
            .toList();
    assertEquals(expected, found.stream().map(SegmentRecord::getContent).toList());
    Long lastBlobId = catalog.state.findSegments(DATASET, 0, _ -> false, 1000).lastBlobId();
    assertTrue(lastBlobId != null && lastBlobId < all.getLast().getContent().getBlobId());
  }

  @Test
  void watcherReportsEveryChangeOrThatItMissedSome() throws IOException {
    TestCatalog catalog = TestCatalog.createWithSegments();
    Catalog.ReplicaSetWatcher watcher = catalog.state.createReplicaSetWatcher();
    assertFalse(watcher.visitChanges((_, _) -> {}));
    int[] tileCount = {0};
    for (int index = 1; index <= ReplicaSetChanges.CAPACITY; index++) {
      // A replacement makes three changes.
      catalog.replaceTile("tile-" + index % 1000, "content-" + index);
      if (index % 10_000 == 0 && index <= 80_000) {
        assertTrue(watcher.visitChanges((_, delta) -> tileCount[0] += delta));
        assertEquals(index, tileCount[0]);
      }
    }
    assertFalse(watcher.visitChanges((_, _) -> tileCount[0] = 0));
    assertEquals(80_000, tileCount[0]);
    catalog.state.readSnapshot(catalog.state.captureSnapshot().openStream()).run();
    assertFalse(watcher.visitChanges((_, _) -> {}));
  }

  @Test
  void segmentMapEqualsATree() {
    Random random = new Random(1);
    SegmentMap map = new SegmentMap();
    NavigableMap<Long, Segment> expected = new TreeMap<>();
    for (int step = 0; step < 20_000; step++) {
      long blobId = step < 500 ? step : random.nextLong(-500, 1_000);
      assertEquals(expected.get(blobId), map.findSegment(blobId));
      if (expected.remove(blobId) != null) {
        map.removeSegment(blobId);
      } else if (step < 15_000) {
        Segment segment =
            new Segment(
                StoredSegment.newBuilder()
                    .setContent(SegmentContent.newBuilder().setBlobId(blobId))
                    .build());
        expected.put(blobId, segment);
        map.addSegment(segment);
      }
      List<Segment> tail = new ArrayList<>();
      map.getSegmentsFrom(blobId).forEach(tail::add);
      assertEquals(List.copyOf(expected.tailMap(blobId).values()), tail);
      assertEquals(expected.size(), map.getSize());
    }
  }

  private static SyntheticArchive createArchive(int tileCount, int tileReadingCount) {
    return new SyntheticArchive(
        new SyntheticArchive.Options(tileCount, tileReadingCount, 3, 2, false, true));
  }

  private static void collectSegments(
      TestCatalog catalog, long startMillis, List<SegmentRecord> found) {
    for (Long blobId = 0L; blobId != null; ) {
      Catalog.SegmentPage page =
          catalog.state.findSegments(DATASET, blobId, time -> time >= startMillis, 128);
      found.addAll(page.segments());
      blobId = page.lastBlobId();
    }
  }
}
