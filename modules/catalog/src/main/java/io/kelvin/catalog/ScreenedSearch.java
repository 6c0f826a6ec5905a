package io.kelvin.catalog;

import io.kelvin.catalog.CandidateScreen.Test;
import io.kelvin.core.CoordinateHashes;
import io.kelvin.core.GranuleKey;
import io.kelvin.protocol.proto.CompareTilesRequest.Screening.Criterion;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Completes the bounded selection of {@link CandidateSearch}: every other tile whose bounds
 * intersect is {@link CandidateScreen screened}. A profile costs far more than a record's details,
 * so most tiles get none.
 */
final class ScreenedSearch {
  private final TileTable tiles;
  private final DuplicateJudge judge;
  private final CandidateScreen screen;
  private final TileProfile tile;
  private final List<String> identifyingNames;
  private final Map<Integer, List<String>> measurementNamesBySchemaId = new HashMap<>();

  ScreenedSearch(TileTable tiles, DuplicateJudge judge, TileProfile tile) {
    this.tiles = tiles;
    this.judge = judge;
    this.tile = tile;
    screen = judge.getScreen();
    identifyingNames =
        GranuleKey.IDENTIFYING_NAMES.stream().filter(tile.coordinateHashes()::containsKey).toList();
  }

  /** Returns the tiles to compare, in order of version. */
  List<TileProfile> completeSelection(List<TileProfile> selected, List<Tile> intersectingTiles) {
    if (!screen.isEnabled()) {
      return selected;
    }
    Set<Long> selectedBlobIds = new HashSet<>();
    selected.forEach(other -> selectedBlobIds.add(other.getBlobId()));
    List<TileProfile> candidates = new ArrayList<>();
    for (Tile other : intersectingTiles) {
      if (!selectedBlobIds.contains(other.getBlobId())) {
        screenTile(other, candidates);
      }
    }
    boolean isScreening =
        screen.isActive()
            || selected.stream().filter(other -> judge.isCheaperToScreen(tile, other)).count()
                > screen.getMaxUnscreenedRunCount();
    for (TileProfile other : selected) {
      if (!isScreening || !judge.isScreenable(tile, other) || screenProfile(other)) {
        candidates.add(other);
      }
    }
    candidates.sort(Comparator.comparingLong(other -> other.record().getVersion()));
    return candidates;
  }

  private void screenTile(Tile other, List<TileProfile> candidates) {
    long blobId = other.getBlobId();
    boolean isCompared = screen.hasPassed(blobId) || hasEqualIdentifier(other);
    if (!isCompared && (screen.isExcluded(blobId) || screen.isFull())) {
      return;
    }
    TileDetails details = other.getDetails();
    List<String> measurementNames =
        measurementNamesBySchemaId.computeIfAbsent(
            details.schemaId(),
            _ -> judge.listCommonMeasurements(tile, TileProfile.ofTile(tiles, other)));
    if (measurementNames.isEmpty() || details.tileId().equals(tile.getTileId())) {
      return;
    }
    if (!isCompared && screen.isFirstRound() && !needsProfile(details)) {
      // The search selects every tile with equal positions that is no other run.
      screen.addBlobId(
          details.positionHash().equals(tile.positionHash())
              ? new Test(Criterion.COPIED_RUN, measurementNames)
              : mayBeSameInstrument(other, details)
                  ? Test.ofSameInstrument(measurementNames)
                  : Test.ANY_PARTNER,
          blobId);
      return;
    }
    TileProfile profile = TileProfile.ofTile(tiles, other);
    if (judge.mayBeDuplicates(tile, profile)
        && ((isCompared && judge.mayBeSameGranule(tile, profile)) || screenProfile(profile))) {
      candidates.add(profile);
    }
  }

  private boolean needsProfile(TileDetails details) {
    return details.positionHash().isEmpty()
        || tile.positionHash().isEmpty()
        || tile.coordinateHashes().containsKey(GranuleKey.REFERENCE_TIME);
  }

  /** Returns true for every tile that can be {@link DuplicateMatch#SAME_INSTRUMENT}. */
  private boolean mayBeSameInstrument(Tile other, TileDetails details) {
    Map<String, Long> hashes = tile.coordinateHashes();
    if (!hashes.containsKey(GranuleKey.PLATFORM) || !hashes.containsKey(GranuleKey.INSTRUMENT)) {
      return false;
    }
    List<String> names = other.getSummary().getSchema(details).coordinateNames();
    for (int index = 0; index < names.size(); index++) {
      String name = names.get(index);
      Long hash = hashes.get(name);
      if (hash != null
          && name.startsWith(CoordinateHashes.ATTRIBUTE_PREFIX)
          && !hash.equals(details.coordinateHashes().get(index))) {
        return false;
      }
    }
    return names.contains(GranuleKey.PLATFORM)
        && names.contains(GranuleKey.INSTRUMENT)
        && Overlap.isMajor(tile.bounds(), Objects.requireNonNull(other.getBounds()));
  }

  private boolean hasEqualIdentifier(Tile other) {
    if (identifyingNames.isEmpty()) {
      return false;
    }
    TileDetails details = other.getDetails();
    List<String> names = other.getSummary().getSchema(details).coordinateNames();
    for (String name : identifyingNames) {
      int index = names.lastIndexOf(name);
      if (index >= 0
          && details.coordinateHashes().get(index).equals(tile.coordinateHashes().get(name))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code other} is to be compared. A lost tile cannot be read into the cache. */
  private boolean screenProfile(TileProfile other) {
    if (screen.isExcluded(other.getBlobId())) {
      return false;
    }
    if (other.isLost()) {
      return true;
    }
    Test test = judge.chooseTest(tile, other);
    if (screen.isFirstRound()) {
      screen.addBlobId(test, other.getBlobId());
      return false;
    }
    return screen.screenTile(test, other);
  }
}
