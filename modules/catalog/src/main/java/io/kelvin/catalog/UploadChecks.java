package io.kelvin.catalog;

import io.kelvin.core.Bounds;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.PositionSample;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.RecordSources;
import io.kelvin.protocol.proto.TileSection;
import io.kelvin.protocol.proto.UploadMetadata;
import io.kelvin.protocol.proto.VariableInfo;
import io.kelvin.protocol.proto.VariableSource;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Validates an upload, and compares it with the earlier versions of its tile id. {@link
 * ReleasedCommands} calls these methods too, so their outcomes are frozen.
 */
record UploadChecks(TileTable tiles, VersionHistory history) {
  private static final int MAX_SECTION_COUNT = 16;
  private static final int MAX_COORDINATE_COUNT = 8192;
  private static final int MAX_DATASET_COUNT = 10_000;
  private static final int MAX_DATASET_NAME_LENGTH = 255;
  private static final int MAX_TILE_ID_LENGTH = 1024;
  private static final int MAX_CONTENT_HASH_LENGTH = 256;

  /** The number of versions of one tile id that are searched for a request id. */
  private static final int MAX_HISTORY_DEPTH = 1000;

  void checkDatasetCount(CommitTile commit) {
    if (!tiles.getDatasets().containsKey(commit.getDataset())
        && tiles.getDatasets().size() >= MAX_DATASET_COUNT) {
      throw Rejections.create(
          ErrorCode.REFUSED,
          "the catalog is full: it holds at most %d datasets",
          MAX_DATASET_COUNT);
    }
  }

  /** See {@link CommitPolicy#checkNewSources}. */
  boolean checkNewSources(RecordSources command) {
    Tile tile = tiles.findByBlobId(command.getBlobId());
    if (tile == null
        || !tile.isLive()
        || !tile.getSummary().hasUnrecordedSources(tile, command.getSourcesList())) {
      return false;
    }
    DatasetSummary summary = tile.getSummary();
    TileDetails details = tile.getDetails();
    try {
      validateMetadata(
          UploadMetadata.newBuilder().addAllSources(command.getSourcesList()).build(),
          Set.copyOf(summary.getSchema(details).variableNames()));
    } catch (IllegalArgumentException e) {
      throw Rejections.create(
          ErrorCode.INVALID_INPUT,
          "%s has invalid metadata: %s",
          describeTile(summary.getName(), details.tileId()),
          String.valueOf(e.getMessage()));
    }
    return summary.checkNewSources(tile, command.getSourcesList());
  }

  /** Returns the version that acknowledges {@code commit}, or null if it can add one. */
  @Nullable Tile findAcknowledged(CommitTile commit) {
    String dataset = commit.getDataset();
    String tileId = commit.getTileId();
    Rejections.checkName("dataset", dataset, MAX_DATASET_NAME_LENGTH);
    Rejections.checkName("tile_id", tileId, MAX_TILE_ID_LENGTH);
    Rejections.checkName("content_hash", commit.getContentHash(), MAX_CONTENT_HASH_LENGTH);
    checkNotDeleted(tiles, dataset);
    Tile latest = tiles.findLatest(dataset, tileId);
    Tile retried =
        findByRequest(
            latest,
            commit.getRequestId(),
            tile ->
                tile.getDetails().contentHash().equals(commit.getContentHash())
                    ? tile.getDetails().requestHash()
                    : 0);
    if (retried != null) {
      return retried;
    }
    if (latest != null && latest.isLive()) {
      boolean isSameContent = latest.getDetails().contentHash().equals(commit.getContentHash());
      if (isSameContent
          && !replacesMetadata(commit)
          && !tiles.isLost(latest)
          && !commit.getRestoresCompactedTile()) {
        // A pending deletion may still end this version, at a catalog version before this upload.
        BulkDeletion.checkNoPendingDeletion(latest.getSummary(), history.getVersion());
        return latest;
      }
      if (!isSameContent && !commit.getReplace()) {
        throw Rejections.create(
            ErrorCode.CONFLICT,
            "%s already has different content, at version %d; use --replace to replace it",
            describeTile(dataset, tileId),
            latest.getVersion());
      }
    }
    if (commit.hasBaseVersion()) {
      long lastChange =
          latest == null
              ? history.getPurgedEndVersion(Hashes.hashTileId(dataset, tileId))
              : Math.max(latest.getVersion(), latest.getEndVersion());
      checkBaseVersion(dataset, tileId, lastChange, commit.getBaseVersion());
    }
    return null;
  }

  boolean replacesMetadata(CommitTile commit) {
    Tile latest = tiles.findLatest(commit.getDataset(), commit.getTileId());
    return commit.getReplace()
        && commit.getComparesReplacedLevel()
        && latest != null
        && new CoordinateComparator(commit).changesMetadataOf(latest);
  }

  /** Searches {@code latest} and its predecessors for the hash of {@code requestId}. */
  @Nullable Tile findByRequest(
      @Nullable Tile latest, String requestId, ToLongFunction<Tile> getRequestHash) {
    if (latest == null || requestId.isEmpty()) {
      return null;
    }
    long requestHash = Hashes.hashRequestId(requestId);
    Tile tile = latest;
    for (int depth = 0; tile != null && depth < MAX_HISTORY_DEPTH; depth++) {
      if (getRequestHash.applyAsLong(tile) == requestHash) {
        return tile;
      }
      tile = tiles.findPrevious(tile);
    }
    return null;
  }

  /** The tiles of a deleted dataset are still live, but must not acknowledge an upload. */
  static void checkNotDeleted(TileTable tiles, String datasetName) {
    Dataset dataset = tiles.getDatasets().get(datasetName);
    if (dataset != null && dataset.summary().getDeletedVersion() != 0) {
      throw Rejections.create(
          ErrorCode.CONFLICT,
          "dataset %s was deleted at version %d, and its name is reserved until its tiles are purged;"
              + " use another name, or `kelvin dataset undelete`",
          Json.describe(datasetName),
          dataset.summary().getDeletedVersion());
    }
  }

  static void checkBaseVersion(String dataset, String tileId, long lastChange, long baseVersion) {
    if (lastChange > baseVersion) {
      throw Rejections.create(
          ErrorCode.CONFLICT,
          "%s changed at version %d, after this request's base_version %d; send a new request",
          describeTile(dataset, tileId),
          lastChange,
          baseVersion);
    }
  }

  /** Checks the sections and variables, and returns the union of the sections, if there are any. */
  static @Nullable Bounds validateSummary(CommitTile commit) {
    try {
      Set<String> names = new HashSet<>();
      for (VariableInfo variable : commit.getVariablesList()) {
        if (!names.add(variable.getName())) {
          throw new IllegalArgumentException("two variables are named " + variable.getName());
        }
      }
      validateMetadata(commit.getMetadata(), names);
      return validateSections(commit.getSectionsList(), MAX_SECTION_COUNT);
    } catch (IllegalArgumentException e) {
      throw Rejections.create(
          ErrorCode.INVALID_INPUT,
          "%s has an invalid summary: %s",
          describeTile(commit.getDataset(), commit.getTileId()),
          String.valueOf(e.getMessage()));
    }
  }

  /** Returns the union of the sections, if there are any, or throws IllegalArgumentException. */
  static @Nullable Bounds validateSections(List<TileSection> sections, int maxCount) {
    if (sections.size() > maxCount) {
      throw new IllegalArgumentException(
          "%d sections exceed %d".formatted(sections.size(), maxCount));
    }
    Bounds union = null;
    long nextChunk = 0;
    for (TileSection section : sections) {
      if (section.getFirstChunk() < nextChunk || section.getChunkCount() <= 0) {
        throw new IllegalArgumentException(
            "the section at chunk %d is empty or out of order".formatted(section.getFirstChunk()));
      }
      nextChunk = (long) section.getFirstChunk() + section.getChunkCount();
      Bounds bounds = DatasetSummary.getBounds(section);
      union = union == null ? bounds : union.union(bounds);
    }
    return union;
  }

  private static void validateMetadata(UploadMetadata metadata, Set<String> variableNames) {
    Set<String> unusedNames = new HashSet<>(variableNames);
    Set<String> sources = new HashSet<>();
    for (VariableSource variable : metadata.getSourcesList()) {
      if (!unusedNames.remove(variable.getName()) || !sources.add(variable.getSource())) {
        throw new IllegalArgumentException(
            "sources has an unknown variable or a repeated source at "
                + Json.describe(variable.getName()));
      }
    }
    if (metadata.getCoordinatesCount() > MAX_COORDINATE_COUNT) {
      throw new IllegalArgumentException(
          "%d coordinate_hashes exceed %d"
              .formatted(metadata.getCoordinatesCount(), MAX_COORDINATE_COUNT));
    }
    List<Float> degrees = metadata.getSampleDegreesList();
    float tolerance = metadata.getToleranceDegrees();
    if (!degrees.isEmpty()
        && !(degrees.size() == PositionSample.VALUE_COUNT
            && degrees.stream().allMatch(value -> Math.abs(value) <= 360)
            && tolerance >= 0
            && tolerance <= PositionSample.MAX_TOLERANCE_DEGREES)) {
      throw new IllegalArgumentException(
          "the sample needs %d degrees from -360 to 360, and tolerance_degrees from 0 to %s"
              .formatted(PositionSample.VALUE_COUNT, PositionSample.MAX_TOLERANCE_DEGREES));
    }
  }

  static String describeTile(String dataset, String tileId) {
    return "tile %s of dataset %s".formatted(Json.describe(tileId), Json.describe(dataset));
  }
}
