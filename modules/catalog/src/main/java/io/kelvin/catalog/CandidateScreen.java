package io.kelvin.catalog;

import io.kelvin.core.Bounds;
import io.kelvin.core.PositionSample;
import io.kelvin.protocol.proto.CompareTilesRequest;
import io.kelvin.protocol.proto.CompareTilesRequest.Screening.Criterion;
import io.kelvin.protocol.proto.TileComparison;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The screening of one tile's candidates, if they are too many to compare each. A compute node
 * excludes those that cannot repeat its readings, and the others are compared. The first round
 * names live tiles only by their blob ids. Later rounds locate those that the node has not cached.
 */
final class CandidateScreen {
  /** Bounds the records that one round decodes, and the work of one request. */
  private static final int MAX_LOCATED_COUNT = 1024;

  /** Exceeds what a node caches. */
  private static final int MAX_BLOB_ID_COUNT = 1 << 15;

  /** {@code variableNames} are empty if the test needs no values. */
  record Test(Criterion criterion, List<String> variableNames, boolean passesSimultaneous) {
    static final Test ANY_PARTNER = new Test(Criterion.ANY_PARTNER, List.of());

    Test(Criterion criterion, List<String> variableNames) {
      this(criterion, variableNames, false);
    }

    /** Tiles of one instrument can be duplicates without a common reading. */
    static Test ofSameInstrument(List<String> variableNames) {
      return new Test(Criterion.ANY_PARTNER, variableNames, true);
    }
  }

  private final TileProfile tile;
  private final boolean isEnabled;
  private final long[] excludedBlobIds;
  private final Set<Long> passedBlobIds = new HashSet<>();
  private final boolean hasResult;
  private final Map<Test, CompareTilesRequest.Screening.Builder> screenings = new LinkedHashMap<>();
  private int blobIdCount;
  private int locatedCount;

  /** If {@code isEnabled} is false, a node can be of a release that cannot screen. */
  CandidateScreen(TileProfile tile, boolean isEnabled, List<TileComparison> results) {
    this.tile = tile;
    this.isEnabled = isEnabled;
    List<TileComparison.Screening> verdicts =
        results.stream()
            .filter(TileComparison::hasScreening)
            .map(TileComparison::getScreening)
            .toList();
    hasResult = !verdicts.isEmpty();
    excludedBlobIds =
        new long[verdicts.stream().mapToInt(it -> it.getExcludedBlobIdsCount()).sum()];
    int count = 0;
    for (TileComparison.Screening verdict : verdicts) {
      passedBlobIds.addAll(verdict.getPassedBlobIdsList());
      for (int index = 0; index < verdict.getExcludedBlobIdsCount(); index++) {
        excludedBlobIds[count++] = verdict.getExcludedBlobIds(index);
      }
    }
    Arrays.sort(excludedBlobIds);
  }

  boolean isEnabled() {
    return isEnabled;
  }

  /** Returns whether a screening takes place anyway, so that a further tile costs little. */
  boolean isActive() {
    return hasResult || !screenings.isEmpty();
  }

  /** A comparison of two runs reads both, whereas all screenings together read each once. */
  int getMaxUnscreenedRunCount() {
    return isEnabled ? 2 : CandidateSearch.MAX_OVERLAPPING_COUNT;
  }

  boolean isExcluded(long blobId) {
    return Arrays.binarySearch(excludedBlobIds, blobId) >= 0;
  }

  boolean hasPassed(long blobId) {
    return passedBlobIds.contains(blobId);
  }

  /** Returns whether tiles are to be added by {@link #addBlobId}. */
  boolean isFirstRound() {
    return !hasResult;
  }

  /** Returns whether this round takes no further tile. A later round does. */
  boolean isFull() {
    return blobIdCount == MAX_BLOB_ID_COUNT || locatedCount == MAX_LOCATED_COUNT;
  }

  void addBlobId(Test test, long blobId) {
    if (!isFull()) {
      getScreening(test).addBlobIds(blobId);
      blobIdCount++;
    }
  }

  /** Returns whether {@code other} has passed. Without a verdict, it requests one. */
  boolean screenTile(Test test, TileProfile other) {
    if (hasPassed(other.getBlobId())) {
      return true;
    }
    if (!isExcluded(other.getBlobId()) && !isFull()) {
      getScreening(test).addLocatedTiles(other.toComparedTile(false));
      locatedCount++;
    }
    return false;
  }

  private CompareTilesRequest.Screening.Builder getScreening(Test test) {
    return screenings.computeIfAbsent(
        test,
        _ ->
            CompareTilesRequest.Screening.newBuilder()
                .setCriterion(test.criterion())
                .setPassesSimultaneous(test.passesSimultaneous())
                .setAffinityKey(computeAffinityKey()));
  }

  List<CompareTilesRequest> listRequests() {
    return screenings.entrySet().stream()
        .map(entry -> createRequest(entry.getKey(), entry.getValue()))
        .toList();
  }

  private CompareTilesRequest createRequest(
      Test test, CompareTilesRequest.Screening.Builder screening) {
    CompareTilesRequest.Builder request =
        CompareTilesRequest.newBuilder()
            .setFirst(tile.toComparedTile(false))
            .addAllVariableNames(test.variableNames())
            .setScreening(screening);
    PositionSample sample = tile.sample();
    if (test.passesSimultaneous() && sample != null) {
      request.getFirstSampleBuilder().setToleranceDegrees(sample.toleranceDegrees());
    }
    return request.build();
  }

  /** Tiles of one dataset and period have few keys, and those of other periods have others. */
  private long computeAffinityKey() {
    Bounds bounds = tile.bounds();
    long durationMillis = bounds.maxTimeMillis() - bounds.minTimeMillis();
    int periodBitCount = Long.SIZE - Long.numberOfLeadingZeros(durationMillis);
    long periodIndex = (bounds.minTimeMillis() + durationMillis / 2) >> periodBitCount;
    return 31 * periodIndex + tile.record().getDataset().hashCode();
  }
}
