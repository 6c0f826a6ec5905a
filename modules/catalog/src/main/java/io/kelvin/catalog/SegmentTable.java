package io.kelvin.catalog;

import io.kelvin.protocol.proto.SegmentRecord;
import io.kelvin.protocol.proto.TileRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The segments of all datasets, by blob id, and their part of the counts of replicas. */
final class SegmentTable {
  private final Map<Long, Dataset> datasetsByBlobId = new HashMap<>();
  private final ReplicaSets replicaSets;
  private long lostEndedCount;

  SegmentTable(ReplicaSets replicaSets) {
    this.replicaSets = replicaSets;
  }

  /** Returns the number of segments without a live member and without a replica. */
  long getLostEndedCount() {
    return lostEndedCount;
  }

  @Nullable Segment findSegment(long blobId) {
    Dataset dataset = datasetsByBlobId.get(blobId);
    return dataset == null ? null : dataset.files().findSegment(blobId);
  }

  Dataset getDataset(Segment segment) {
    return Objects.requireNonNull(datasetsByBlobId.get(segment.getBlobId()));
  }

  int[] getReplicas(Segment segment) {
    return replicaSets.getNodeNumbers(segment.getReplicaSetId());
  }

  void addSegment(Dataset dataset, Segment segment) {
    datasetsByBlobId.put(segment.getBlobId(), dataset);
    dataset.files().addSegment(segment);
    updateCounts(segment, 1);
  }

  void removeSegment(Segment segment) {
    getDataset(segment).files().removeSegment(segment);
    datasetsByBlobId.remove(segment.getBlobId());
    updateCounts(segment, -1);
  }

  void replaceSegment(Segment segment, Segment replacement) {
    Dataset dataset = getDataset(segment);
    removeSegment(segment);
    addSegment(dataset, replacement);
  }

  void setReplicas(Segment segment, int[] nodeNumbers) {
    replaceSegment(segment, segment.withReplicaSetId(replicaSets.intern(nodeNumbers)));
  }

  /**
   * Records the end or the purge of a compacted tile. Removes and returns the segments that have no
   * retained member afterwards.
   */
  List<Segment> setEndVersion(Tile member, long endVersion) {
    List<Segment> removed = new ArrayList<>();
    for (Segment segment : member.getFiles().findSegmentsOf(member.getVersion())) {
      if (!setEndVersions(segment, Map.of(member.getVersion(), endVersion))) {
        removed.add(segment);
      }
    }
    return removed;
  }

  /** Returns false if no member counts afterwards, in which case it has removed the segment. */
  boolean setEndVersions(Segment segment, Map<Long, Long> endVersionsByMember) {
    Segment changed = segment.withEndVersions(endVersionsByMember);
    if (changed.getLastEndVersion() == Segment.PURGED) {
      removeSegment(segment);
      return false;
    }
    replaceSegment(segment, changed);
    return true;
  }

  private void updateCounts(Segment segment, int delta) {
    replicaSets.addTiles(segment.getReplicaSetId(), delta, segment.getContent().getLength());
    if (getReplicas(segment).length == 0 && segment.getLastEndVersion() != Segment.LIVE) {
      lostEndedCount += delta;
    }
  }

  TileRecord toFileRecord(Segment segment) {
    long endVersion = segment.getLastEndVersion();
    return TileRecord.newBuilder()
        .setIsSegment(true)
        .setDataset(getDataset(segment).summary().getName())
        .setTileId("segment %016x".formatted(segment.getBlobId()))
        .setVersion(segment.getVersion())
        .setEndVersion(endVersion == Segment.LIVE ? 0 : endVersion)
        .setBlobId(segment.getBlobId())
        .setLength(segment.getContent().getLength())
        .setIndexLength(segment.getContent().getIndexLength())
        .setReadingCount(segment.getReadingCount())
        .addAllReplicaNodeNumbers(Arrays.stream(getReplicas(segment)).boxed().toList())
        .build();
  }

  SegmentRecord toRecord(Segment segment) {
    SegmentRecord.Builder record =
        SegmentRecord.newBuilder()
            .setContent(segment.getContent())
            .setDataset(getDataset(segment).summary().getName())
            .setCompactionId(segment.getCompactionId())
            .setVersion(segment.getVersion())
            .setRetiredVersion(segment.getRetiredVersion());
    IntStream.range(0, segment.getMemberCount())
        .mapToLong(segment::getEndVersion)
        .forEach(record::addMemberEndVersions);
    Arrays.stream(getReplicas(segment)).forEach(record::addReplicaNodeNumbers);
    return record.build();
  }
}
