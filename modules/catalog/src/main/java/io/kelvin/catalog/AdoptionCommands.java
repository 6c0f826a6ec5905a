package io.kelvin.catalog;

import io.kelvin.core.ErrorCode;
import io.kelvin.protocol.proto.AdoptSegments;
import io.kelvin.protocol.proto.SegmentContent;
import io.kelvin.protocol.proto.StoredSegment;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** Applies AdoptSegments. A replay runs its checks too, so their outcomes are frozen. */
record AdoptionCommands(
    TileTable tiles,
    VersionHistory history,
    NodeRegistry nodes,
    BlobIds blobIds,
    SwapCommands swaps) {

  private record TileMove(Tile tile, Set<Long> segmentIds) {}

  void adoptSegments(AdoptSegments command, long timeMillis) {
    Dataset dataset = swaps.getDataset(command.getDataset());
    if (blobIds.isCollectionEnabled()) {
      throw Rejections.create(
          ErrorCode.CONFLICT, "segments cannot be adopted once collection is enabled");
    }
    Map<Long, SegmentContent> newContents = validateNewSegments(command);
    Map<Long, TileMove> movesByVersion = new TreeMap<>();
    for (AdoptSegments.Move move : command.getMovesList()) {
      Tile tile = dataset.findTile(move.getMemberVersion());
      if (tile != null) {
        Set<Long> segmentIds = Set.copyOf(move.getSegmentBlobIdsList());
        checkReadingCount(tile, segmentIds, newContents);
        movesByVersion.put(tile.getVersion(), new TileMove(tile, segmentIds));
      }
    }

    long version = history.incrementVersion(timeMillis);
    dataset.files().replaceAllLayouts(version);
    Map<Long, Map<Long, Long>> endVersionsBySegment = new TreeMap<>();
    for (AdoptSegments.Segment added : command.getNewSegmentsList()) {
      addEmptySegment(dataset, added, version);
      endVersionsBySegment.put(added.getFile().getContent().getBlobId(), new HashMap<>());
    }
    movesByVersion
        .values()
        .forEach(move -> moveTile(move.tile(), move.segmentIds(), version, endVersionsBySegment));
    endVersionsBySegment.forEach(
        (blobId, endVersions) ->
            tiles
                .getSegments()
                .setEndVersions(
                    Objects.requireNonNull(dataset.files().findSegment(blobId)), endVersions));
  }

  private Map<Long, SegmentContent> validateNewSegments(AdoptSegments command) {
    Map<Long, SegmentContent> contents = new HashMap<>();
    Set<Long> usedIds = new HashSet<>();
    for (AdoptSegments.Segment added : command.getNewSegmentsList()) {
      SegmentContent content = added.getFile().getContent();
      SwapCommands.validateContent(content, usedIds);
      if (tiles.isBlobIdUsed(content.getBlobId())
          || nodes.findCurrentNodeNumbers(added.getFile().getCopiesList()).length == 0) {
        throw Rejections.create(
            ErrorCode.FENCED,
            "segment %016x has a blob id that is in use, or only copies on nodes that have restarted",
            content.getBlobId());
      }
      contents.put(content.getBlobId(), content);
    }
    return contents;
  }

  private static void checkReadingCount(
      Tile tile, Set<Long> segmentIds, Map<Long, SegmentContent> newContents) {
    long readingCount = 0;
    boolean areAllUsable = !segmentIds.isEmpty();
    for (long blobId : segmentIds) {
      Segment known = tile.getFiles().findSegment(blobId);
      SegmentContent content =
          known != null && known.getRetiredVersion() == 0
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
  }

  /** Collects the changes of the segments, so that each is copied once. */
  private void moveTile(
      Tile tile,
      Set<Long> segmentIds,
      long version,
      Map<Long, Map<Long, Long>> endVersionsBySegment) {
    if (!tile.isCompacted()) {
      tiles.retireFile(tile, version);
    }
    // A deleted file would count as an unavailable tile until collection is enabled.
    if (tile.hasFile() && tiles.getReplicas(tile).length == 0) {
      tiles.releaseFiles(List.of(tile));
      blobIds.markReleased(tile.getBlobId());
    }
    for (Segment segment : tile.getFiles().findSegmentsOf(tile.getVersion())) {
      endVersionsBySegment
          .computeIfAbsent(segment.getBlobId(), _ -> new HashMap<>())
          .put(tile.getVersion(), Segment.PURGED);
    }
    long endVersion = SwapCommands.getEndVersion(tile.owner().dataset(), tile.getVersion());
    for (long blobId : segmentIds) {
      endVersionsBySegment
          .computeIfAbsent(blobId, _ -> new HashMap<>())
          .put(tile.getVersion(), endVersion);
    }
  }
}
