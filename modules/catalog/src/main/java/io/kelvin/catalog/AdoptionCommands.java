package io.kelvin.catalog;

import io.kelvin.core.ErrorCode;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.AdoptSegments;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.SegmentContent;
import io.kelvin.protocol.proto.StoredSegment;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Applies the two commands that have an AdoptSegments. A replay runs their checks too, so their
 * outcomes are frozen.
 */
record AdoptionCommands(
    TileTable tiles,
    VersionHistory history,
    NodeRegistry nodes,
    BlobIds blobIds,
    SwapCommands swaps) {

  /** Without {@code segmentIds}, the tile moves to its own file on {@code fileNodeNumbers}. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record TileMove(Tile tile, Set<Long> segmentIds, int[] fileNodeNumbers) {}

  /** The command of feature levels 3 to 5. */
  void adoptSegments(AdoptSegments command, long timeMillis) {
    Dataset dataset = swaps.getDataset(command.getDataset());
    if (blobIds.isCollectionEnabled()) {
      throw Rejections.create(
          ErrorCode.CONFLICT, "segments cannot be adopted once collection is enabled");
    }
    applyMoves(command, dataset, false, timeMillis);
  }

  void moveTiles(AdoptSegments command, long timeMillis) {
    FeatureLevels.checkEnabled("move_tiles", FeatureLevels.TILE_MOVES, nodes.getFeatureLevel());
    applyMoves(command, swaps.getDataset(command.getDataset()), true, timeMillis);
  }

  /** With {@code usesRetiredFiles}, files return from retirement, and unused ones are retired. */
  private void applyMoves(
      AdoptSegments command, Dataset dataset, boolean usesRetiredFiles, long timeMillis) {
    Map<Long, SegmentContent> newContents = validateNewSegments(command, usesRetiredFiles ? 0 : 1);
    Map<Long, TileMove> movesByVersion = new TreeMap<>();
    for (AdoptSegments.Move move : command.getMovesList()) {
      Tile tile = dataset.findTile(move.getMemberVersion());
      if (tile == null) {
        continue;
      }
      Set<Long> segmentIds = new TreeSet<>(move.getSegmentBlobIdsList());
      int[] fileNodeNumbers = {};
      if (usesRetiredFiles && segmentIds.isEmpty()) {
        fileNodeNumbers = findFileReplicas(tile, move);
      } else {
        checkReadingCount(tile, segmentIds, newContents, usesRetiredFiles);
      }
      movesByVersion.put(tile.getVersion(), new TileMove(tile, segmentIds, fileNodeNumbers));
    }

    long version = swaps.incrementVersion(timeMillis);
    dataset.files().replaceAllLayouts(version);
    Map<Long, Map<Long, Long>> endVersionsBySegment = new TreeMap<>();
    for (AdoptSegments.Segment added : command.getNewSegmentsList()) {
      addEmptySegment(dataset, added, version);
      endVersionsBySegment.put(added.getFile().getContent().getBlobId(), new HashMap<>());
    }
    for (TileMove move : movesByVersion.values()) {
      moveOwnFile(move, version);
      collectEndVersions(move, usesRetiredFiles, endVersionsBySegment);
    }
    endVersionsBySegment.forEach(
        (blobId, endVersions) -> {
          Segment segment = Objects.requireNonNull(dataset.files().findSegment(blobId));
          if (usesRetiredFiles) {
            updateSegment(segment, endVersions, version);
          } else {
            tiles.getSegments().setEndVersions(segment, endVersions);
          }
        });
  }

  private Map<Long, SegmentContent> validateNewSegments(AdoptSegments command, int minCopyCount) {
    Map<Long, SegmentContent> contents = new HashMap<>();
    Set<Long> usedIds = new HashSet<>();
    for (AdoptSegments.Segment added : command.getNewSegmentsList()) {
      SegmentContent content = added.getFile().getContent();
      SwapCommands.validateContent(content, usedIds);
      List<BlobCopy> copies = added.getFile().getCopiesList();
      if (tiles.isBlobIdUsed(content.getBlobId())
          || nodes.findCurrentNodeNumbers(copies).length
              < Math.max(minCopyCount, Math.min(1, copies.size()))) {
        throw Rejections.create(
            ErrorCode.FENCED,
            "segment %016x has a blob id that is in use, or only copies on nodes that have restarted",
            content.getBlobId());
      }
      contents.put(content.getBlobId(), content);
    }
    return contents;
  }

  private int[] findFileReplicas(Tile tile, AdoptSegments.Move move) {
    int[] nodeNumbers =
        IntStream.concat(
                Arrays.stream(tiles.getReplicas(tile)),
                Arrays.stream(nodes.findCurrentNodeNumbers(move.getFileCopiesList())))
            .sorted()
            .distinct()
            .toArray();
    if (nodeNumbers.length == 0) {
      throw Rejections.create(
          ErrorCode.FENCED,
          "the file of %s has no replica, and no copy on a node that has not restarted",
          UploadChecks.describeTile(tile.getSummary().getName(), tile.getDetails().tileId()));
    }
    return nodeNumbers;
  }

  private static void checkReadingCount(
      Tile tile,
      Set<Long> segmentIds,
      Map<Long, SegmentContent> newContents,
      boolean usesRetiredFiles) {
    long readingCount = 0;
    boolean areAllUsable = !segmentIds.isEmpty();
    for (long blobId : segmentIds) {
      Segment known = tile.getFiles().findSegment(blobId);
      SegmentContent content =
          known != null && (usesRetiredFiles || known.getRetiredVersion() == 0)
              ? known.toContent()
              : newContents.getOrDefault(blobId, SegmentContent.getDefaultInstance());
      int index = Collections.binarySearch(content.getMemberVersionsList(), tile.getVersion());
      areAllUsable &= index >= 0;
      readingCount += index >= 0 ? content.getMemberReadingCounts(index) : 0;
    }
    if (!areAllUsable || readingCount != tile.countStoredReadings()) {
      throw Rejections.create(
          ErrorCode.CONFLICT,
          "%s has %d readings, and its %d segments have %d, or one is retired or lacks it",
          UploadChecks.describeTile(tile.getSummary().getName(), tile.getDetails().tileId()),
          tile.countStoredReadings(),
          segmentIds.size(),
          readingCount);
    }
  }

  private void addEmptySegment(Dataset dataset, AdoptSegments.Segment added, long version) {
    SegmentContent content = added.getFile().getContent();
    int[] nodeNumbers = nodes.findCurrentNodeNumbers(added.getFile().getCopiesList());
    StoredSegment.Builder stored =
        StoredSegment.newBuilder()
            .setContent(content)
            .setCompactionId(added.getCompactionId())
            .setVersion(version)
            .setReplicaSetId(tiles.getReplicaSets().intern(nodeNumbers))
            .addAllMemberEndVersions(
                Collections.nCopies(content.getMemberVersionsCount(), Segment.PURGED));
    tiles.getSegments().addSegment(dataset, new Segment(stored.build()));
    // Without an intact copy, the node of the damaged one is unknown.
    int lastNodeNumber = Arrays.stream(nodeNumbers).max().orElse(Integer.MAX_VALUE);
    if (blobIds.isCollectionEnabled()
        && blobIds.needsConfirmation(content.getBlobId(), lastNodeNumber)
        && content.getMemberVersionsList().stream().anyMatch(history::isLostInRestore)) {
      blobIds.markUnconfirmed(content.getBlobId());
    }
  }

  private void moveOwnFile(TileMove move, long version) {
    Tile tile = move.tile();
    if (move.segmentIds().isEmpty()) {
      tiles.restoreFile(tile, move.fileNodeNumbers());
      return;
    }
    if (!tile.isCompacted()) {
      tiles.retireFile(tile, version);
    }
    if (tile.hasFile() && !needsRelease(tiles.getReplicas(tile))) {
      tiles.releaseFiles(List.of(tile));
      blobIds.markReleased(tile.getBlobId());
    }
  }

  /**
   * A file without a replica can still have damaged copies, or one on a node that returns. Until
   * collection is enabled it is more likely deleted, and the audit of enable-collection covers it.
   */
  private boolean needsRelease(int[] replicaNodeNumbers) {
    return replicaNodeNumbers.length > 0 || blobIds.isCollectionEnabled();
  }

  /** Collects the changes of the segments, so that each is copied once. */
  private static void collectEndVersions(
      TileMove move,
      boolean keepsRetiredSegments,
      Map<Long, Map<Long, Long>> endVersionsBySegment) {
    Tile tile = move.tile();
    for (Segment segment : tile.getFiles().findSegmentsOf(tile.getVersion())) {
      if (!keepsRetiredSegments || segment.getRetiredVersion() == 0) {
        endVersionsBySegment
            .computeIfAbsent(segment.getBlobId(), _ -> new HashMap<>())
            .put(tile.getVersion(), Segment.PURGED);
      }
    }
    long endVersion = SwapCommands.getEndVersion(tile.owner().dataset(), tile.getVersion());
    for (long blobId : move.segmentIds()) {
      endVersionsBySegment
          .computeIfAbsent(blobId, _ -> new HashMap<>())
          .put(tile.getVersion(), endVersion);
    }
  }

  /** Retires a segment that its last member leaves; its release verifies the other files. */
  private void updateSegment(Segment segment, Map<Long, Long> endVersions, long version) {
    SegmentTable segments = tiles.getSegments();
    if (segment.getRetiredVersion() != 0) {
      for (int index = 0; index < segment.getMemberCount(); index++) {
        endVersions.putIfAbsent(segment.getMemberVersion(index), Segment.PURGED);
      }
      segments.replaceSegment(segment, segment.withRetiredVersion(0).withEndVersions(endVersions));
    } else if (segment.getLastEndVersion() != Segment.PURGED
        && segment.withEndVersions(endVersions).getLastEndVersion() == Segment.PURGED
        && needsRelease(segments.getReplicas(segment))) {
      segments.replaceSegment(segment, segment.withRetiredVersion(version));
    } else {
      segments.setEndVersions(segment, endVersions);
    }
  }
}
