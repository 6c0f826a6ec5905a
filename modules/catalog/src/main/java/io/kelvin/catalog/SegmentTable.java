package io.kelvin.catalog;

import io.kelvin.protocol.proto.SegmentRecord;
import io.kelvin.protocol.proto.TileRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The segments of all datasets, by blob id, and their part of the counts of replicas. */
final class SegmentTable {
  private static final int MAX_SEARCHED_SEGMENT_COUNT = 1 << 14;

  /** From the hash of each segment's blob id to the number of its dataset. */
  private final HandleIndex datasetIndex = new HandleIndex();

  /** These two have the datasets with a segment. */
  private final Map<Integer, Dataset> datasetsByNumber = new HashMap<>();

  private final Map<DatasetFiles, Integer> numbersByFiles = new HashMap<>();

  private final ReplicaSets replicaSets;
  private long lostEndedCount;
  private long heapBytes;
  private int nextDatasetNumber;

  SegmentTable(ReplicaSets replicaSets) {
    this.replicaSets = replicaSets;
  }

  /** Returns the number of segments without a replica that are retired or have no live member. */
  long getLostEndedCount() {
    return lostEndedCount;
  }

  long getHeapBytes() {
    return heapBytes;
  }

  @Nullable Segment findSegment(long blobId) {
    Dataset dataset = findDataset(blobId);
    return dataset == null ? null : dataset.files().findSegment(blobId);
  }

  Dataset getDataset(Segment segment) {
    return Objects.requireNonNull(findDataset(segment.getBlobId()));
  }

  private @Nullable Dataset findDataset(long blobId) {
    return datasetsByNumber.get(
        datasetIndex.find(
            Hashes.hashBlobId(blobId),
            number ->
                Objects.requireNonNull(datasetsByNumber.get(number)).files().findSegment(blobId)
                    != null));
  }

  /** See {@link Catalog#findSegments}. */
  Catalog.SegmentPage findSegments(
      Dataset dataset, long afterBlobId, LongPredicate minTimeFilter, int limit) {
    List<SegmentRecord> found = new ArrayList<>();
    int searchedCount = 0;
    for (Segment segment : dataset.files().getSegments().getSegmentsFrom(afterBlobId + 1)) {
      if (segment.getRetiredVersion() == 0
          && (segment.hasPurgedMember() || minTimeFilter.test(segment.getMinTimeMillis()))) {
        found.add(toRecord(segment));
      }
      if (found.size() == limit || ++searchedCount == MAX_SEARCHED_SEGMENT_COUNT) {
        return new Catalog.SegmentPage(found, segment.getBlobId());
      }
    }
    return new Catalog.SegmentPage(found, null);
  }

  int[] getReplicas(Segment segment) {
    return replicaSets.getNodeNumbers(segment.getReplicaSetId());
  }

  void addSegment(Dataset dataset, Segment segment) {
    int number = numbersByFiles.computeIfAbsent(dataset.files(), _ -> nextDatasetNumber++);
    datasetsByNumber.put(number, dataset);
    datasetIndex.add(Hashes.hashBlobId(segment.getBlobId()), number);
    dataset.files().addSegment(segment);
    updateCounts(segment, 1);
  }

  void removeSegment(Segment segment) {
    DatasetFiles files = getDataset(segment).files();
    files.removeSegment(segment);
    datasetIndex.remove(
        Hashes.hashBlobId(segment.getBlobId()), Objects.requireNonNull(numbersByFiles.get(files)));
    if (files.getSegments().getSize() == 0) {
      datasetsByNumber.remove(numbersByFiles.remove(files));
    }
    updateCounts(segment, -1);
  }

  void replaceSegment(Segment segment, Segment replacement) {
    DatasetFiles files = getDataset(segment).files();
    files.removeSegment(segment);
    updateCounts(segment, -1);
    files.addSegment(replacement);
    updateCounts(replacement, 1);
  }

  void setReplicas(Segment segment, int[] nodeNumbers) {
    replaceSegment(segment, segment.withReplicaSetId(replicaSets.intern(nodeNumbers)));
  }

  /** Like {@link DatasetFiles#visitSegmentsOf}, for {@code members} of one dataset. */
  void visitSegmentsOf(List<Tile> members, BiConsumer<Segment, List<Long>> visitor) {
    if (!members.isEmpty()) {
      long[] versions = members.stream().mapToLong(Tile::getVersion).sorted().toArray();
      members.getFirst().getFiles().visitSegmentsOf(versions, visitor);
    }
  }

  /** Gives the segments the end versions of {@code members}, which are of one dataset. */
  void copyEndVersions(List<Tile> members) {
    Map<Long, Long> endVersions =
        members.stream()
            .collect(Collectors.toMap(Tile::getVersion, Tile::getEndVersion, Math::min));
    visitSegmentsOf(
        members,
        (segment, versions) ->
            setEndVersions(
                segment,
                versions.stream().collect(Collectors.toMap(version -> version, endVersions::get))));
  }

  /** Removes and returns the segments of a dataset that has no retained tile. */
  List<Segment> removeSegmentsOf(Dataset dataset) {
    List<Segment> removed = dataset.files().getSegments().streamSegments().toList();
    removed.forEach(this::removeSegment);
    return removed;
  }

  /** Removes the segment if no member counts afterwards. */
  void setEndVersions(Segment segment, Map<Long, Long> endVersionsByMember) {
    Segment changed = segment.withEndVersions(endVersionsByMember);
    if (changed.getLastEndVersion() == Segment.PURGED) {
      removeSegment(segment);
    } else {
      replaceSegment(segment, changed);
    }
  }

  private void updateCounts(Segment segment, int delta) {
    replicaSets.addTiles(segment.getReplicaSetId(), delta, segment.getLength());
    heapBytes += delta * segment.estimateHeapBytes();
    if (getReplicas(segment).length == 0
        && (segment.getLastEndVersion() != Segment.LIVE || segment.getRetiredVersion() != 0)) {
      lostEndedCount += delta;
    }
  }

  TileRecord toFileRecord(Segment segment) {
    long endVersion = segment.getLastEndVersion();
    return TileRecord.newBuilder()
        .setIsSegment(true)
        .setDataset(getDataset(segment).summary().getName())
        .setTileId("segment " + HexFormat.of().toHexDigits(segment.getBlobId()))
        .setVersion(segment.getVersion())
        .setEndVersion(endVersion == Segment.LIVE ? 0 : endVersion)
        .setBlobId(segment.getBlobId())
        .setLength(segment.getLength())
        .setIndexLength(segment.visitSections((_, _, _, _, _, _) -> {}))
        .setReadingCount(segment.getReadingCount())
        .addAllReplicaNodeNumbers(Arrays.stream(getReplicas(segment)).boxed().toList())
        .build();
  }

  SegmentRecord toRecord(Segment segment) {
    SegmentRecord.Builder record =
        SegmentRecord.newBuilder()
            .setContent(segment.toContent())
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
