package io.kelvin.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.Bounds;
import io.kelvin.core.CoordinateHashes;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.ReadingSketch;
import io.kelvin.protocol.proto.AddTile;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.CompareTilesRequest;
import io.kelvin.protocol.proto.TileComparison;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Which tiles are read where many overlap, below the feature level of screenings. Tiles of one
 * track have the same readings.
 */
class CandidateSearchTest {
  private static final Bounds REGION = new Bounds(0, 0, 10, 10, 0, 1000);
  private static final Bounds SUBREGION = new Bounds(1, 1, 2, 2, 0, 1000);

  private final TestCatalog catalog = TestCatalog.createWithSegments();
  private final CommitPolicy policy = catalog.state.getCommitPolicy();
  private final Map<Long, Integer> tracksByBlobId = new HashMap<>();
  private final List<TileComparison> results = new ArrayList<>();
  private int roundCount;

  @ParameterizedTest
  @ValueSource(ints = {40, 1000})
  void duplicateIsFoundAmongManyOverlappingTilesWithoutSketches(int tileCount) {
    addTile(createCommit(0, SUBREGION));
    addTracks(tileCount, false);
    CommitTile upload = createCommit(0, REGION).build();
    catalog.assertRejected(ErrorCode.CONFLICT, () -> decideCommit(upload, List.of()));
    assertTrue(roundCount <= 4, "roundCount is " + roundCount);
  }

  @Test
  void sketchesFindADuplicateAmongThousandsAndExcludeTheOthers() {
    addTile(cacheSketch(createCommit(0, SUBREGION)));
    addTracks(3000, true);
    CommitTile upload = cacheSketch(createCommit(0, REGION)).build();
    catalog.assertRejected(ErrorCode.CONFLICT, () -> decideCommit(upload, List.of()));
    assertComparisonCount(33);
  }

  @Test
  void newLeaderLearnsTheSketchesFromOneUpload() {
    addTracks(500, false);
    decideCommit(cacheSketch(createCommit(-1, REGION)).build(), List.of());
    assertEquals(500, results.size());
    decideCommit(cacheSketch(createCommit(-2, REGION)).build(), List.of());
    assertComparisonCount(32);
  }

  @Test
  void tileThatOnlyTouchesAnUploadIsReadWhateverItsSketch() {
    addTracks(100, true);
    long blobId = addTile(cacheSketch(createCommit(0, new Bounds(0, 0, 10, 10, 1000, 2000))));
    decideCommit(cacheSketch(createCommit(-1, REGION)).build(), List.of());
    assertTrue(results.stream().anyMatch(result -> result.getSecond().getBlobId() == blobId));
  }

  @Test
  void newestRunsWithEqualPositionsAreRead() {
    List<Long> blobIds =
        IntStream.rangeClosed(1, 40)
            .mapToObj(run -> addTile(addGranuleIndex(createRun(run), run)))
            .toList();
    decideCommit(addGranuleIndex(createRun(0), 0).build(), List.of());
    List<Long> readBlobIds =
        results.stream().map(result -> result.getSecond().getBlobId()).toList();
    assertTrue(readBlobIds.containsAll(blobIds.subList(8, 40)), "readBlobIds is " + readBlobIds);
  }

  @Test
  void everyNeighbourWithAnotherScalarCoordinateIsRead() {
    for (int index = 1; index <= 8; index++) {
      addTile(addGranuleIndex(createCommit(index, new Bounds(9, 0, 19, 10, 0, 1000)), index));
    }
    decideCommit(addGranuleIndex(createCommit(0, REGION), 0).build(), List.of());
    assertEquals(8, results.size());
  }

  @Test
  void pendingDuplicateIsAwaitedAndLessSimilarPendingTracksAreNotRead() {
    addTracks(100, true);
    List<PendingUpload> predecessors = new ArrayList<>();
    for (int track = 0; track > -90; track--) {
      CommitTile commit = cacheSketch(createCommit(track, SUBREGION)).build();
      predecessors.add(new PendingUpload(commit, catalog.state.getVersion(), List.of()));
    }
    assertEquals(
        new CommitPolicy.AwaitedUpload(predecessors.getFirst()),
        decideCommit(cacheSketch(createCommit(0, REGION)).build(), predecessors));
    assertComparisonCount(33);
  }

  @Test
  void checkOfADatasetNamesTheEarliestDuplicateAfterOneRound() {
    addTile(createCommit(0, SUBREGION));
    addTracks(100, false);
    addTile(createCommit(0, REGION));
    long blobId = addTile(createCommit(0, REGION));
    var report = answerComparisons(given -> policy.findEarlierDuplicate(blobId, given));
    assertEquals(
        "tile-0", assertInstanceOf(CommitPolicy.EarlierDuplicate.class, report).tile().getTileId());
    assertEquals(1, roundCount);
  }

  /** About 1 in 1,000 pairs of sketches has a common key by chance. */
  private void assertComparisonCount(int minCount) {
    assertTrue(
        results.size() >= minCount && results.size() <= minCount + 10,
        "the comparison count is " + results.size());
  }

  private CommitPolicy.CommitDecision decideCommit(CommitTile upload, List<PendingUpload> earlier) {
    PendingUpload pending = new PendingUpload(upload, catalog.state.getVersion(), earlier);
    return answerComparisons(given -> policy.decideCommit(upload, pending, given));
  }

  private <T> T answerComparisons(Function<List<TileComparison>, T> decision) {
    results.clear();
    for (roundCount = 0; ; roundCount++) {
      T outcome = decision.apply(results);
      if (!(outcome instanceof CommitPolicy.MissingComparisons missing)) {
        return outcome;
      }
      missing.requests().forEach(request -> results.add(compareTiles(request)));
    }
  }

  private TileComparison compareTiles(CompareTilesRequest request) {
    int track = tracksByBlobId.get(request.getSecond().getBlobId());
    float share = track == tracksByBlobId.get(request.getFirst().getBlobId()) ? 1 : 0;
    TileComparison.Builder result = TileComparison.newBuilder();
    result.getFirstBuilder().setBlobId(request.getFirst().getBlobId());
    result
        .getSecondBuilder()
        .setBlobId(request.getSecond().getBlobId())
        .setPartnerShare(share)
        .setValidPartnerShare(share)
        .addAllSketchKeys(request.getSecond().getNeedsSketch() ? listKeys(track) : List.of());
    if (request.getScope() != CompareTilesRequest.Scope.POSITIONS) {
      result.getSharedReadingsBuilder().setReadingCount((long) share).setIsMajority(share > 0);
    }
    return result.build();
  }

  private static List<Integer> listKeys(int track) {
    ReadingSketch.Builder sketch = new ReadingSketch.Builder();
    IntStream.range(0, 500).forEach(index -> sketch.addReading(1, 1, 500L * track + index));
    return sketch.listKeys();
  }

  private void addTracks(int tileCount, boolean hasSketches) {
    for (int track = 1; track <= tileCount; track++) {
      CommitTile.Builder commit = createCommit(track, REGION);
      addTile(hasSketches ? cacheSketch(commit) : commit);
    }
  }

  private CommitTile.Builder cacheSketch(CommitTile.Builder commit) {
    policy.cacheSketch(commit.getBlobId(), listKeys(tracksByBlobId.get(commit.getBlobId())));
    return commit;
  }

  private static CommitTile.Builder addGranuleIndex(CommitTile.Builder commit, int index) {
    commit.addVariablesBuilder().setName("granule_index").setMin(index).setMax(index);
    commit
        .getMetadataBuilder()
        .addCoordinatesBuilder()
        .setName("granule_index")
        .setHash(CoordinateHashes.hashRange(index, index, ""));
    return commit;
  }

  private CommitTile.Builder createRun(int track) {
    return createCommit(track, REGION).setPositionHash(1);
  }

  private CommitTile.Builder createCommit(int track, Bounds bounds) {
    CommitTile.Builder commit =
        catalog
            .createCommit("tile-" + tracksByBlobId.size(), "00")
            .setPositionHash(tracksByBlobId.size() + 1L)
            .setSections(0, TestCatalog.createSection(0, bounds));
    tracksByBlobId.put(commit.getBlobId(), track);
    return commit;
  }

  private long addTile(CommitTile.Builder commit) {
    catalog.apply(Command.newBuilder().setAddTile(AddTile.newBuilder().setTile(commit)));
    return commit.getBlobId();
  }
}
