package io.kelvin.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.Bounds;
import io.kelvin.core.CoordinateHashes;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.GranuleKey;
import io.kelvin.core.KelvinException;
import io.kelvin.core.ReadingSketch;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.AddTile;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.CompareTilesRequest;
import io.kelvin.protocol.proto.CompareTilesRequest.Screening.Criterion;
import io.kelvin.protocol.proto.TileComparison;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * K920 and K973: no limit lets a repetition pass. Only the tile "original" has readings of the
 * upload; it is the oldest and the least similar, and its sketch shows nothing.
 */
class ScreenedSearchTest {
  private static final Bounds REGION = new Bounds(0, 0, 10, 10, 0, 1000);
  private static final Bounds SUBREGION = new Bounds(1, 1, 2, 2, 0, 1000);

  /** The kinds of tiles that had a limit, with a count above it. */
  enum Archive {
    TRACKS(1500, Criterion.ANY_PARTNER),
    TRACKS_WITHOUT_SKETCHES(3000, Criterion.ANY_PARTNER),
    TRACKS_WITH_A_SCALAR(10, Criterion.ANY_PARTNER),
    RUNS(100, Criterion.COPIED_RUN),
    FORECASTS(10, Criterion.COPIED_FORECAST);

    final int tileCount;
    final Criterion criterion;

    Archive(int tileCount, Criterion criterion) {
      this.tileCount = tileCount;
      this.criterion = criterion;
    }
  }

  private final TestCatalog catalog = TestCatalog.createAtLevel(FeatureLevels.LATEST, 3);
  private final CommitPolicy policy = catalog.state.getCommitPolicy();
  private final Set<Long> cachedBlobIds = new HashSet<>();
  private final Set<Criterion> criteria = EnumSet.noneOf(Criterion.class);
  private long originalBlobId;
  private long copyBlobId;
  private long reprocessedBlobId;
  private int roundCount;
  private int comparisonCount;

  @ParameterizedTest
  @EnumSource
  void repetitionOfTheLeastSimilarTileIsAConflict(Archive archive) {
    addArchive(archive);
    CommitTile copy = createCopy(archive).build();
    assertConflict(copy);
    assertEquals(Set.of(archive.criterion), criteria);
    assertTrue(roundCount <= 7, "roundCount is " + roundCount);
    // Now the node has cached every tile.
    assertConflict(copy);
    assertTrue(roundCount <= 3, "roundCount is " + roundCount);
    assertTrue(comparisonCount <= 5, "comparisonCount is " + comparisonCount);
  }

  @ParameterizedTest
  @EnumSource
  void distinctUploadTakesOneRoundOnceTheTilesAreCached(Archive archive) {
    addArchive(archive);
    for (int index = 1; index <= 2; index++) {
      CommitTile upload = createCommit(archive, archive.tileCount + index).build();
      assertInstanceOf(CommitPolicy.NewTile.class, decideCommit(upload, List.of()));
    }
    assertEquals(1, roundCount);
    // The overlaps with the most similar forecasts are reported.
    assertEquals(archive == Archive.FORECASTS ? 4 : 0, comparisonCount);
  }

  @ParameterizedTest
  @EnumSource
  void checkOfADatasetListsTheRepetition(Archive archive) {
    addArchive(archive);
    long blobId = addTile(createCopy(archive));
    var report = answerRequests(results -> policy.findEarlierDuplicate(blobId, results));
    assertEquals(
        "original",
        assertInstanceOf(CommitPolicy.EarlierDuplicate.class, report).tile().getTileId());
  }

  @ParameterizedTest
  @EnumSource(names = {"TRACKS", "RUNS"})
  void oldestOfManyPendingUploadsIsAwaited(Archive archive) {
    List<PendingUpload> predecessors =
        IntStream.range(0, 100)
            .mapToObj(index -> createCommit(archive, index).build())
            .map(commit -> new PendingUpload(commit, catalog.state.getVersion(), List.of()))
            .toList();
    assertEquals(
        new CommitPolicy.AwaitedUpload(predecessors.getFirst()),
        decideCommit(createCopy(archive).build(), predecessors));
  }

  @Test
  void tileOfTheSameOrbitIsComparedWithoutACommonReading() {
    IntFunction<CommitTile.Builder> factory =
        index -> addCoordinate(createCommit(Archive.TRACKS, index), GranuleKey.ORBIT, index % 100);
    IntStream.range(0, 100).forEach(index -> addTile(factory.apply(index)));
    assertConflict(factory.apply(100).build());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reprocessingOfTheLeastSimilarTileIsAConflict(boolean isPending) {
    IntFunction<CommitTile> factory =
        index -> {
          CommitTile.Builder commit = createCommit(Archive.TRACKS, index);
          addCoordinate(commit, GranuleKey.PLATFORM, 1);
          return addCoordinate(commit, GranuleKey.INSTRUMENT, 2).build();
        };
    List<CommitTile> commits = IntStream.range(0, 100).mapToObj(factory).toList();
    CommitTile upload = factory.apply(100);
    reprocessedBlobId = upload.getBlobId();
    if (isPending) {
      List<PendingUpload> predecessors =
          commits.stream()
              .map(commit -> new PendingUpload(commit, catalog.state.getVersion(), List.of()))
              .toList();
      assertEquals(
          new CommitPolicy.AwaitedUpload(predecessors.getFirst()),
          decideCommit(upload, predecessors));
      return;
    }
    commits.forEach(commit -> addTile(commit.toBuilder()));
    // The second decision finds every tile cached.
    for (int attempt = 0; attempt < 2; attempt++) {
      assertConflict(upload);
      assertEquals(1, comparisonCount);
    }
  }

  @Test
  void tilesOfOtherVariablesNeedNoScreening() {
    for (int index = 0; index < 100; index++) {
      CommitTile.Builder commit = createCommit(Archive.TRACKS, index);
      commit.getVariablesBuilder(1).setName("variable_" + index);
      addTile(commit);
    }
    decideCommit(createCommit(Archive.TRACKS, 100).build(), List.of());
    assertEquals(0, roundCount);
  }

  private void assertConflict(CommitTile upload) {
    KelvinException error =
        assertThrows(KelvinException.class, () -> decideCommit(upload, List.of()));
    assertEquals(ErrorCode.CONFLICT, error.getCode());
    assertTrue(error.getMessage().contains("\"original\""), error.getMessage());
  }

  private CommitPolicy.CommitDecision decideCommit(CommitTile upload, List<PendingUpload> earlier) {
    PendingUpload pending = new PendingUpload(upload, catalog.state.getVersion(), earlier);
    return answerRequests(results -> policy.decideCommit(upload, pending, results));
  }

  private <T> T answerRequests(Function<List<TileComparison>, T> decision) {
    List<TileComparison> results = new ArrayList<>();
    comparisonCount = 0;
    for (roundCount = 0; ; roundCount++) {
      T outcome = decision.apply(results);
      if (!(outcome instanceof CommitPolicy.MissingComparisons missing)) {
        return outcome;
      }
      for (CompareTilesRequest request : missing.requests()) {
        results.add(request.hasScreening() ? screenTiles(request) : compareTiles(request));
      }
    }
  }

  private TileComparison screenTiles(CompareTilesRequest request) {
    criteria.add(request.getScreening().getCriterion());
    List<Long> blobIds = new ArrayList<>(request.getScreening().getBlobIdsList());
    blobIds.retainAll(cachedBlobIds);
    request.getScreening().getLocatedTilesList().forEach(tile -> blobIds.add(tile.getBlobId()));
    cachedBlobIds.addAll(blobIds);
    TileComparison.Builder result = TileComparison.newBuilder();
    TileComparison.Screening.Builder screening = result.getScreeningBuilder();
    for (long blobId : blobIds) {
      long firstBlobId = request.getFirst().getBlobId();
      if (blobId == originalBlobId
          && (firstBlobId == copyBlobId
              || (firstBlobId == reprocessedBlobId
                  && request.getScreening().getPassesSimultaneous()))) {
        screening.addPassedBlobIds(blobId);
      } else {
        screening.addExcludedBlobIds(blobId);
      }
    }
    return result.build();
  }

  private TileComparison compareTiles(CompareTilesRequest request) {
    comparisonCount++;
    boolean isOriginal = request.getSecond().getBlobId() == originalBlobId;
    boolean isRepeated = isOriginal && request.getFirst().getBlobId() == copyBlobId;
    TileComparison.Builder result = TileComparison.newBuilder().setMayShareReadings(isRepeated);
    result.getFirstBuilder().setBlobId(request.getFirst().getBlobId());
    result
        .getSecondBuilder()
        .setBlobId(request.getSecond().getBlobId())
        .setFootprintShare(isOriginal ? 1 : 0)
        .setSimultaneousShare(isOriginal ? 1 : 0);
    if (request.getScope() != CompareTilesRequest.Scope.POSITIONS) {
      result
          .getSharedReadingsBuilder()
          .setReadingCount(isRepeated ? 2 : 0)
          .setHasEqualValues(isRepeated)
          .setIsMajority(request.getScope() == CompareTilesRequest.Scope.COPIED_READINGS);
    }
    return result.build();
  }

  private void addArchive(Archive archive) {
    IntStream.range(0, archive.tileCount).forEach(index -> addTile(createCommit(archive, index)));
  }

  private CommitTile.Builder createCopy(Archive archive) {
    CommitTile.Builder copy = createCommit(archive, archive.tileCount);
    copyBlobId = copy.getBlobId();
    return copy;
  }

  private CommitTile.Builder createCommit(Archive archive, int index) {
    Bounds bounds =
        switch (archive) {
          case FORECASTS -> new Bounds(0, 0, 10, 10, 10L * index, 10L * index + 1000);
          case RUNS -> REGION;
          default -> index == 0 ? SUBREGION : REGION;
        };
    CommitTile.Builder commit =
        catalog
            .createCommit(index == 0 ? "original" : "tile-" + index, "00")
            .setPositionHash(archive == Archive.RUNS ? 1 : index + 1)
            .setSections(0, TestCatalog.createSection(0, bounds));
    if (index == 0) {
      originalBlobId = commit.getBlobId();
    }
    if (archive == Archive.TRACKS) {
      ReadingSketch.Builder sketch = new ReadingSketch.Builder();
      IntStream.range(0, 500).forEach(step -> sketch.addReading(1, 1, 500L * index + step));
      policy.cacheSketch(commit.getBlobId(), sketch.listKeys());
    } else if (archive == Archive.FORECASTS) {
      addCoordinate(commit, GranuleKey.REFERENCE_TIME, index);
    } else if (archive != Archive.TRACKS_WITHOUT_SKETCHES) {
      commit.addVariablesBuilder().setName("expver").setMin(index).setMax(index);
      addCoordinate(commit, "expver", index);
    }
    return commit;
  }

  private static CommitTile.Builder addCoordinate(
      CommitTile.Builder commit, String name, int value) {
    commit
        .getMetadataBuilder()
        .addCoordinatesBuilder()
        .setName(name)
        .setHash(CoordinateHashes.hashRange(value, value, ""));
    return commit;
  }

  private long addTile(CommitTile.Builder commit) {
    catalog.apply(Command.newBuilder().setAddTile(AddTile.newBuilder().setTile(commit)));
    return commit.getBlobId();
  }
}
