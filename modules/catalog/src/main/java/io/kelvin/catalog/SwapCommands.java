package io.kelvin.catalog;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.CommandResult;
import io.kelvin.protocol.proto.ReleaseFiles;
import io.kelvin.protocol.proto.SegmentContent;
import io.kelvin.protocol.proto.StoredSegment;
import io.kelvin.protocol.proto.SwapFiles;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;

/**
 * Applies the commands that replace files with segments. Its checks preserve the invariant of
 * segments.proto whatever the leader submits. A replay runs them too, so their outcomes are frozen.
 */
record SwapCommands(TileTable tiles, VersionHistory history, NodeRegistry nodes, BlobIds blobIds) {
  private static final int MAX_RELEASED_FILE_COUNT = 4096;

  private record Inputs(List<Tile> tiles, List<Segment> segments) {}

  /**
   * Returns the dataset's layout version afterwards.
   *
   * @param oldestReadableVersion the lowest version that is retained or pinned
   */
  long swapFiles(SwapFiles command, long oldestReadableVersion, long timeMillis) {
    Dataset dataset = getDataset(command.getDataset());
    if (isRepeated(command, dataset)) {
      return dataset.files().getVersion();
    }
    validateOutputs(command);
    Inputs inputs = findInputs(command, dataset);
    checkReadingCounts(command, dataset, inputs, oldestReadableVersion);
    List<int[]> replicaSets =
        command.getOutputsList().stream().map(output -> validateCopies(command, output)).toList();

    long version = incrementVersion(timeMillis);
    dataset.files().setVersion(version);
    SegmentTable segments = tiles.getSegments();
    inputs.tiles().forEach(tile -> tiles.retireFile(tile, version));
    inputs
        .segments()
        .forEach(input -> segments.replaceSegment(input, input.withRetiredVersion(version)));
    for (int index = 0; index < command.getOutputsCount(); index++) {
      SegmentContent content = command.getOutputs(index).getContent();
      StoredSegment.Builder stored =
          StoredSegment.newBuilder()
              .setContent(content)
              .setCompactionId(command.getCompactionId())
              .setVersion(version)
              .setReplicaSetId(tiles.getReplicaSets().intern(replicaSets.get(index)));
      for (long memberVersion : content.getMemberVersionsList()) {
        stored.addMemberEndVersions(getEndVersion(dataset, memberVersion));
      }
      Segment segment = new Segment(stored.build());
      if (segment.getLastEndVersion() != Segment.PURGED) {
        segments.addSegment(dataset, segment);
      }
    }
    return version;
  }

  /** Returns the version of a command that changes files, and no tile. */
  long incrementVersion(long timeMillis) {
    return nodes.getFeatureLevel() >= FeatureLevels.LAYOUT_ONLY_VERSIONS
        ? history.incrementLayoutVersion()
        : history.incrementVersion(timeMillis);
  }

  /** Returns the dataset of a command that adds segments, or rejects the command. */
  Dataset getDataset(String name) {
    if (nodes.getFeatureLevel() < FeatureLevels.SEGMENTS) {
      throw Rejections.create(
          ErrorCode.REFUSED,
          "segments need feature level %d, and the cluster has %d; see max_feature_level",
          FeatureLevels.SEGMENTS,
          nodes.getFeatureLevel());
    }
    Dataset dataset = tiles.getDatasets().get(name);
    if (dataset == null) {
      throw Rejections.create(
          ErrorCode.CONFLICT, "dataset %s has no retained tile", Json.describe(name));
    }
    return dataset;
  }

  void releaseFiles(ReleaseFiles command, CommandResult.Builder result) {
    Dataset dataset = tiles.getDatasets().get(command.getDataset());
    if (dataset == null) {
      return;
    }
    DatasetFiles files = dataset.files();
    List<Tile> releasedTiles = new ArrayList<>();
    for (long blobId : files.startRelease(command.getLayoutVersion(), MAX_RELEASED_FILE_COUNT)) {
      Segment segment = files.findSegment(blobId);
      if (segment == null) {
        Tile tile = Objects.requireNonNull(tiles.findByBlobId(blobId));
        result.addPurgedTiles(TileCommands.describePurge(blobId, tiles.getReplicas(tile)));
        releasedTiles.add(tile);
      } else {
        result.addPurgedTiles(
            TileCommands.describePurge(blobId, tiles.getSegments().getReplicas(segment)));
        tiles.getSegments().removeSegment(segment);
      }
      blobIds.markReleased(blobId);
    }
    tiles.releaseFiles(releasedTiles);
    result.setHasMore(files.hasFilesRetiredBy(command.getLayoutVersion()));
  }

  /** Returns the end version that the tile has in the segments in which it counts. */
  static long getEndVersion(Dataset dataset, long memberVersion) {
    Tile tile = dataset.findTile(memberVersion);
    if (tile == null) {
      return Segment.PURGED;
    }
    return tile.isLive() ? Segment.LIVE : tile.getEndVersion();
  }

  private static boolean isRepeated(SwapFiles command, Dataset dataset) {
    return command.getOutputsList().stream()
        .map(output -> dataset.files().findSegment(output.getContent().getBlobId()))
        .anyMatch(known -> known != null && known.getCompactionId() == command.getCompactionId());
  }

  private static void validateOutputs(SwapFiles command) {
    Set<Long> usedIds = new HashSet<>(command.getInputBlobIdsList());
    if (usedIds.size() < command.getInputBlobIdsCount()) {
      throw Rejections.create(ErrorCode.INVALID_INPUT, "input_blob_ids has a repeated id");
    }
    command.getOutputsList().forEach(output -> validateContent(output.getContent(), usedIds));
  }

  /** Adds the blob id to {@code usedIds}, which must lack it. */
  static void validateContent(SegmentContent content, Set<Long> usedIds) {
    try {
      if (!usedIds.add(content.getBlobId())) {
        throw new IllegalArgumentException("the command has its blob id twice");
      }
      UploadChecks.validateSections(content.getSectionsList(), Catalog.MAX_SEGMENT_SECTION_COUNT);
      validateMembers(content);
    } catch (IllegalArgumentException e) {
      throw Rejections.create(
          ErrorCode.INVALID_INPUT,
          "segment %016x is invalid: %s",
          content.getBlobId(),
          String.valueOf(e.getMessage()));
    }
  }

  private static void validateMembers(SegmentContent content) {
    int count = content.getMemberVersionsCount();
    if (count == 0
        || count > Catalog.MAX_SEGMENT_MEMBER_COUNT
        || count != content.getMemberReadingCountsCount()) {
      throw new IllegalArgumentException(
          "it needs 1 to %d member_versions and as many member_reading_counts, got %d and %d"
              .formatted(
                  Catalog.MAX_SEGMENT_MEMBER_COUNT, count, content.getMemberReadingCountsCount()));
    }
    for (int index = 0; index < count; index++) {
      if (content.getMemberVersions(index)
              <= (index == 0 ? 0 : content.getMemberVersions(index - 1))
          || content.getMemberReadingCounts(index) <= 0) {
        throw new IllegalArgumentException("member %d is empty or out of order".formatted(index));
      }
    }
  }

  private Inputs findInputs(SwapFiles command, Dataset dataset) {
    Inputs inputs = new Inputs(new ArrayList<>(), new ArrayList<>());
    for (long blobId : command.getInputBlobIdsList()) {
      Tile tile = tiles.findByBlobId(blobId);
      Segment segment = tiles.getSegments().findSegment(blobId);
      if (tile != null) {
        checkInput(blobId, dataset, tile.owner().dataset(), tile.isCompacted());
        inputs.tiles().add(tile);
      } else if (segment != null) {
        checkInput(
            blobId,
            dataset,
            tiles.getSegments().getDataset(segment),
            segment.getRetiredVersion() != 0);
        inputs.segments().add(segment);
      }
    }
    return inputs;
  }

  private static void checkInput(long blobId, Dataset expected, Dataset actual, boolean isRetired) {
    String name = actual.summary().getName();
    if (!name.equals(expected.summary().getName())) {
      throw Rejections.create(
          ErrorCode.INVALID_INPUT,
          "input %016x belongs to dataset %s",
          blobId,
          Json.describe(name));
    }
    if (isRetired) {
      throw Rejections.create(
          ErrorCode.CONFLICT, "another compaction has replaced input %016x", blobId);
    }
  }

  /**
   * An input that another swap has retired and released is unknown, so its readings are a surplus.
   * The outputs may lack a tile that awaits its purge: a leader of release 0.6.0 can have purged
   * it.
   */
  private static void checkReadingCounts(
      SwapFiles command, Dataset dataset, Inputs inputs, long oldestReadableVersion) {
    Map<Long, Long> surplusByMember = new TreeMap<>();
    command
        .getOutputsList()
        .forEach(output -> addReadings(surplusByMember, output.getContent(), _ -> 1));
    inputs
        .segments()
        .forEach(
            segment ->
                addReadings(
                    surplusByMember,
                    segment.toContent(),
                    index -> segment.getEndVersion(index) == Segment.PURGED ? 0 : -1));
    for (Tile tile : inputs.tiles()) {
      if (!surplusByMember.containsKey(tile.getVersion())) {
        throw Rejections.create(
            ErrorCode.CONFLICT, "no output has readings of input %016x", tile.getBlobId());
      }
      surplusByMember.merge(tile.getVersion(), -tile.countStoredReadings(), Long::sum);
    }
    surplusByMember.forEach(
        (version, surplus) -> {
          Tile tile = surplus == 0 ? null : dataset.findTile(version);
          if (tile != null
              && (surplus > 0 || tile.isLive() || tile.getEndVersion() > oldestReadableVersion)) {
            throw Rejections.create(
                ErrorCode.CONFLICT,
                "the outputs differ from the current inputs by %+d readings of %s at version %d",
                surplus,
                UploadChecks.describeTile(command.getDataset(), tile.getDetails().tileId()),
                version);
          }
        });
  }

  private static void addReadings(
      Map<Long, Long> countsByMember, SegmentContent content, IntUnaryOperator getSign) {
    for (int index = 0; index < content.getMemberVersionsCount(); index++) {
      countsByMember.merge(
          content.getMemberVersions(index),
          getSign.applyAsInt(index) * content.getMemberReadingCounts(index),
          Long::sum);
    }
  }

  /** Checks the blob id and the copies, and returns the node numbers of the current copies. */
  private int[] validateCopies(SwapFiles command, SwapFiles.Output output) {
    long blobId = output.getContent().getBlobId();
    if (tiles.isBlobIdUsed(blobId)
        || blobIds.isReleased(blobId)
        || blobId < blobIds.getWatermark()) {
      throw Rejections.create(
          ErrorCode.FENCED,
          "the blob id of segment %016x is in use or below the collection watermark %016x",
          blobId,
          blobIds.getWatermark());
    }
    int[] nodeNumbers = nodes.findCurrentNodeNumbers(output.getCopiesList());
    int requiredCount = Math.max(2, command.getMinCopyCount());
    if (nodeNumbers.length < requiredCount) {
      throw Rejections.create(
          ErrorCode.FENCED,
          "segment %016x needs %d copies on storage nodes that have not restarted or been dropped"
              + " since the write, but has %d",
          blobId,
          requiredCount,
          nodeNumbers.length);
    }
    return nodeNumbers;
  }
}
