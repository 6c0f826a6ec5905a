package io.kelvin.catalog;

import io.kelvin.catalog.DuplicateJudge.Duplicate;
import io.kelvin.core.Bounds;
import io.kelvin.core.DryRun;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.AddTile;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.CompareTilesRequest;
import io.kelvin.protocol.proto.RecordSources;
import io.kelvin.protocol.proto.SetDeclarations;
import io.kelvin.protocol.proto.TileComparison;
import io.kelvin.protocol.proto.TileOverlap;
import io.kelvin.protocol.proto.TileRecord;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The leader's rules for duplicates, sources and units. They read the catalog and change nothing.
 * The log holds only their outcomes, so a release can change them.
 */
public final class CommitPolicy {
  /** What an upload's commit does next. */
  public sealed interface CommitDecision {}

  /** What is known of the duplicates of a live tile. */
  public sealed interface DuplicateReport {}

  /** The catalog already has the upload. */
  public record KnownTile(TileRecord tile) implements CommitDecision {}

  /** Is valid if no command that {@link CommitDependencies} relates to it is in flight. */
  public record NewTile(AddTile command, List<TileOverlap> overlaps) implements CommitDecision {}

  /** The call is to be repeated with these results too. The requests lack replica addresses. */
  public record MissingComparisons(List<CompareTilesRequest> requests)
      implements CommitDecision, DuplicateReport {}

  /** The call is to be repeated once {@code predecessor}, a possible duplicate, has ended. */
  public record AwaitedUpload(PendingUpload predecessor) implements CommitDecision {}

  /** The tile is no duplicate of an earlier one, or has ended. */
  public record NoDuplicate() implements DuplicateReport {}

  /** The earliest tile of which the tile is a duplicate, and a variable of both. */
  public record EarlierDuplicate(TileRecord tile, DuplicateMatch match, String variableName)
      implements DuplicateReport {}

  private final TileTable tiles;
  private final UploadChecks checks;
  private final NodeRegistry nodes;

  CommitPolicy(TileTable tiles, UploadChecks checks, NodeRegistry nodes) {
    this.nodes = nodes;
    this.tiles = tiles;
    this.checks = checks;
  }

  /** Keeps the sketch of an upload for later decisions. It is no part of the catalog's state. */
  public void cacheSketch(long blobId, List<Integer> sketchKeys) {
    tiles.getSketches().addSketch(blobId, sketchKeys);
  }

  /** Decides on an upload that is the only pending one, and is compared with all live tiles. */
  CommitDecision decideCommit(CommitTile commit, List<TileComparison> comparisons) {
    return decideCommit(
        commit, new PendingUpload(commit, Long.MAX_VALUE - 1, List.of()), comparisons);
  }

  /** Fails with CONFLICT, INVALID_INPUT or REFUSED if the upload is rejected. */
  public CommitDecision decideCommit(
      CommitTile commit, PendingUpload pending, List<TileComparison> comparisons) {
    Tile acknowledged = checks.findAcknowledged(commit);
    if (acknowledged != null) {
      return new KnownTile(tiles.toRecord(acknowledged));
    }
    Bounds bounds = UploadChecks.validateSummary(commit);
    checks.checkDatasetCount(commit);
    AddTile.Builder outcome = AddTile.newBuilder().setTile(commit);
    Dataset dataset =
        Objects.requireNonNullElseGet(
            tiles.getDatasets().get(commit.getDataset()),
            () -> new Dataset(new DatasetSummary(commit.getDataset())));
    // Even a replacement must not give the names of the tile that it ends to other sources.
    dataset.summary().checkSources(commit, List.of());
    DuplicateRules rules = null;
    Tile replaced = tiles.findLive(commit.getDataset(), commit.getTileId());
    // A lost tile's content was accepted before, and its neighbours can be lost with it.
    boolean isRestoration =
        replaced != null
            && replaced.getDetails().contentHash().equals(commit.getContentHash())
            && !checks.replacesMetadata(commit);
    boolean mayConflict = !commit.getKeepBoth() && !isRestoration;
    if (bounds != null
        && commit.hasPositionHash()
        && (mayConflict || !pending.getPredecessors().isEmpty())) {
      TileProfile upload = TileProfile.ofUpload(commit, bounds);
      Set<String> auxiliaryNames = Set.copyOf(commit.getMetadata().getAuxiliaryNamesList());
      DuplicateJudge judge =
          new DuplicateJudge(
              dataset.summary(),
              tiles.getSketches(),
              createScreen(upload, comparisons),
              upload,
              auxiliaryNames,
              comparisons);
      // This search decides whether there is a screening, which the predecessors then join.
      List<TileProfile> candidates =
          mayConflict
              ? new CandidateSearch(tiles, dataset, judge)
                  .findForUpload(upload, commit, pending.getLastVersion())
              : List.of();
      PredecessorCheck predecessors = new PredecessorCheck(tiles, dataset, judge, upload, pending);
      rules =
          mayConflict
              ? new DuplicateRules(
                  tiles,
                  dataset,
                  commit,
                  upload,
                  judge,
                  pending.getLastVersion(),
                  Stream.concat(candidates.stream(), predecessors.getCommittedTiles().stream())
                      .toList())
              : null;
      if (!judge.getMissingComparisons().isEmpty()) {
        return new MissingComparisons(judge.getMissingComparisons());
      }
      if (predecessors.getAwaitedUpload() != null) {
        return new AwaitedUpload(predecessors.getAwaitedUpload());
      }
      if (rules != null) {
        rules.addOutcome(outcome);
      }
    }
    if (replaced != null) {
      outcome.addEndedBlobIds(replaced.getBlobId());
    }
    List<Tile> ended =
        outcome.getEndedBlobIdsList().stream()
            .map(blobId -> Objects.requireNonNull(tiles.findByBlobId(blobId)))
            .toList();
    if (commit.hasPositionHash()) {
      List<TileDetails> endedTiles = ended.stream().map(Tile::getDetails).toList();
      dataset.summary().checkUnits(commit, endedTiles);
      dataset.summary().checkUnitlessLegacyTiles(commit, endedTiles);
    }
    dataset.summary().checkDeclarations(commit, ended);
    if (rules == null) {
      return acceptTile(outcome.build(), List.of());
    }
    rules.checkRepeatedReadings();
    return acceptTile(outcome.build(), rules.getOverlaps());
  }

  private CandidateScreen createScreen(TileProfile tile, List<TileComparison> comparisons) {
    return new CandidateScreen(
        tile, nodes.getFeatureLevel() >= FeatureLevels.CANDIDATE_SCREENING, comparisons);
  }

  private static NewTile acceptTile(AddTile command, List<TileOverlap> overlaps) {
    if (command.getTile().getDryRun()) {
      throw DryRun.createAcceptance();
    }
    return new NewTile(command, overlaps);
  }

  /**
   * Returns whether the live tile lacks the groups or labels that a repeated upload states. Fails
   * with CONFLICT if they contradict those of live tiles, even if this one has sources.
   */
  public boolean checkNewSources(RecordSources command) {
    return checks.checkNewSources(command);
  }

  /**
   * Returns whether the live tile has no declarations, and those of its repeated upload add to the
   * dataset's without contradicting them. One tile suffices to record a property.
   */
  public boolean hasNewDeclarations(SetDeclarations command) {
    Tile tile = tiles.findByBlobId(command.getBlobId());
    return tile != null
        && tile.isLive()
        && tile.getSummary().hasNewDeclarations(tile, command.getDeclarationsList());
  }

  /**
   * Compares a tile with the live tiles of lower versions. A neighbour whose readings it repeats,
   * or may repeat, is reported only if no other tile is its duplicate.
   */
  public DuplicateReport findEarlierDuplicate(long blobId, List<TileComparison> comparisons) {
    Tile tile = tiles.findByBlobId(blobId);
    if (tile == null || !tile.isLive() || tile.getBounds() == null) {
      return new NoDuplicate();
    }
    TileProfile profile = TileProfile.ofTile(tiles, tile);
    DuplicateJudge judge =
        new DuplicateJudge(
            tile.getSummary(),
            tiles.getSketches(),
            createScreen(profile, comparisons),
            null,
            Set.of(),
            comparisons);
    DuplicateReport neighbourReport = null;
    for (TileProfile other :
        new CandidateSearch(tiles, tile.owner().dataset(), judge).findEarlier(profile)) {
      Optional<Duplicate> duplicate = judge.findDuplicate(profile, other);
      if (duplicate.isPresent()) {
        DuplicateMatch match = duplicate.get().match();
        DuplicateReport report =
            new EarlierDuplicate(
                other.record(), match, judge.listCommonMeasurements(profile, other).getFirst());
        if (match != DuplicateMatch.REPEATED_READINGS && match != DuplicateMatch.UNREADABLE) {
          // A tile whose comparison is missing can be an earlier duplicate.
          return judge.getMissingComparisons().isEmpty()
              ? report
              : new MissingComparisons(judge.getMissingComparisons());
        }
        neighbourReport = Objects.requireNonNullElse(neighbourReport, report);
      }
    }
    if (!judge.getMissingComparisons().isEmpty()) {
      return new MissingComparisons(judge.getMissingComparisons());
    }
    return Objects.requireNonNullElseGet(neighbourReport, NoDuplicate::new);
  }
}
