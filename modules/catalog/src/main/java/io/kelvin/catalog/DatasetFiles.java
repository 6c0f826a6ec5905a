package io.kelvin.catalog;

import io.kelvin.core.Bounds;
import io.kelvin.core.Grid;
import io.kelvin.protocol.proto.FileLayout;
import io.kelvin.protocol.proto.StoredFileLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The segments of one dataset, its retired files, and their totals. */
final class DatasetFiles {
  /** {@link #batchesByMemberRange} has ranges of 2 to this power versions. */
  private static final int MEMBER_RANGE_LOG2 = 12;

  private record RetiredFile(long version, long blobId) {}

  /** The segments that one swap has added. Its bounds let a search skip them all. */
  private static final class Batch {
    final SegmentMap segments = new SegmentMap();
    final Set<Long> memberRanges = new HashSet<>();
    long minMemberVersion = Long.MAX_VALUE;
    long maxMemberVersion;
    @Nullable Bounds bounds;

    boolean spansAny(long[] ascendingVersions) {
      int position = Arrays.binarySearch(ascendingVersions, minMemberVersion);
      int index = position >= 0 ? position : -position - 1;
      return index < ascendingVersions.length && ascendingVersions[index] <= maxMemberVersion;
    }

    void putSegment(Segment segment) {
      segments.addSegment(segment);
      minMemberVersion = Math.min(minMemberVersion, segment.getMemberVersion(0));
      maxMemberVersion =
          Math.max(maxMemberVersion, segment.getMemberVersion(segment.getMemberCount() - 1));
      Bounds added = segment.getBounds();
      if (added != null) {
        bounds = bounds == null ? added : bounds.union(added);
      }
    }
  }

  private final SegmentMap segments = new SegmentMap();
  private final NavigableMap<Long, Batch> batchesByVersion = new TreeMap<>();

  /** The batches that have had a member in each range of versions, by their own version. */
  private final Map<Long, NavigableMap<Long, Batch>> batchesByMemberRange = new HashMap<>();

  private final NavigableSet<RetiredFile> retiredFiles =
      new TreeSet<>(
          Comparator.comparingLong(RetiredFile::version).thenComparingLong(RetiredFile::blobId));
  private final Map<Long, Long> retiredVersionsByTile = new HashMap<>();
  private final FileLayout.Builder totals = FileLayout.newBuilder();
  private long oldestVersion;

  /** The segments of the tiles of one range are found with one search. */
  static long getMemberRange(long memberVersion) {
    return memberVersion >> MEMBER_RANGE_LOG2;
  }

  long getVersion() {
    return totals.getVersion();
  }

  void setVersion(long version) {
    totals.setVersion(version);
  }

  /** Starts a layout that is the only one that can be listed. */
  void replaceAllLayouts(long version) {
    setVersion(version);
    oldestVersion = version;
  }

  /** Returns the lowest layout version none of whose files has been released. */
  long getOldestVersion() {
    return oldestVersion;
  }

  FileLayout toRecord() {
    return totals.setRetiredFileCount(retiredFiles.size()).build();
  }

  long getUncompactedBytes() {
    return totals.getUncompactedBytes();
  }

  void addUncompactedTiles(int delta, long length) {
    totals
        .setUncompactedTileCount(totals.getUncompactedTileCount() + delta)
        .setUncompactedBytes(totals.getUncompactedBytes() + delta * length);
  }

  @Nullable Segment findSegment(long blobId) {
    return segments.findSegment(blobId);
  }

  /** Includes the retired ones. The caller must not change them. */
  SegmentMap getSegments() {
    return segments;
  }

  /** Returns the segments in which the member counts, including the retired ones. */
  List<Segment> findSegmentsOf(long memberVersion) {
    List<Segment> found = new ArrayList<>();
    visitSegmentsOf(new long[] {memberVersion}, (segment, _) -> found.add(segment));
    return found;
  }

  /**
   * Passes each segment in which some of the ascending {@code memberVersions} count to {@code
   * visitor}, with those versions. The visitor may replace the segment.
   */
  void visitSegmentsOf(long[] memberVersions, BiConsumer<Segment, List<Long>> visitor) {
    NavigableMap<Long, Batch> batches = new TreeMap<>();
    Arrays.stream(memberVersions)
        .map(DatasetFiles::getMemberRange)
        .distinct()
        .forEach(
            range ->
                batches.putAll(
                    batchesByMemberRange.getOrDefault(range, Collections.emptyNavigableMap())));
    List<Map.Entry<Segment, List<Long>>> matches =
        batches.values().stream()
            .filter(batch -> batch.spansAny(memberVersions))
            .flatMap(batch -> batch.segments.streamSegments())
            .<Map.Entry<Segment, List<Long>>>mapMulti(
                (segment, consumer) -> {
                  List<Long> versions = segment.selectCountedMembers(memberVersions);
                  if (!versions.isEmpty()) {
                    consumer.accept(Map.entry(segment, versions));
                  }
                })
            .toList();
    matches.forEach(match -> visitor.accept(match.getKey(), match.getValue()));
  }

  /**
   * Visits the layout's segments that intersect {@code grid} and have a member of the snapshot,
   * from the swap {@code firstSwapVersion} on. Returns the next swap if {@code budget} runs out.
   */
  OptionalLong selectSegments(
      Grid grid,
      long snapshotVersion,
      long layoutVersion,
      long firstSwapVersion,
      WorkBudget budget,
      Consumer<Segment> visitor) {
    Consumer<Segment> filteredVisitor =
        segment -> {
          if (segment.isInLayout(layoutVersion)
              && segment.hasMemberBetween(0, snapshotVersion, snapshotVersion)) {
            visitor.accept(segment);
          }
        };
    for (Map.Entry<Long, Batch> entry :
        batchesByVersion.subMap(firstSwapVersion, true, layoutVersion, true).entrySet()) {
      if (budget.isExhausted()) {
        return OptionalLong.of(entry.getKey());
      }
      budget.chargeRows(1);
      Batch batch = entry.getValue();
      if (batch.bounds != null && grid.intersects(batch.bounds)) {
        batch.segments.visitSegments(grid, budget, filteredVisitor);
      }
    }
    return OptionalLong.empty();
  }

  void addSegment(Segment segment) {
    segments.addSegment(segment);
    Batch batch = batchesByVersion.computeIfAbsent(segment.getVersion(), _ -> new Batch());
    batch.putSegment(segment);
    long previousRange = -1;
    for (int index = 0; index < segment.getMemberCount(); index++) {
      long range = getMemberRange(segment.getMemberVersion(index));
      if (range != previousRange && batch.memberRanges.add(range)) {
        batchesByMemberRange
            .computeIfAbsent(range, _ -> new TreeMap<>())
            .put(segment.getVersion(), batch);
      }
      previousRange = range;
    }
    if (segment.getRetiredVersion() != 0) {
      retiredFiles.add(new RetiredFile(segment.getRetiredVersion(), segment.getBlobId()));
    } else {
      addToTotals(segment, 1);
    }
  }

  void removeSegment(Segment segment) {
    segments.removeSegment(segment.getBlobId());
    Batch batch = Objects.requireNonNull(batchesByVersion.get(segment.getVersion()));
    batch.segments.removeSegment(segment.getBlobId());
    if (batch.segments.getSize() == 0) {
      batchesByVersion.remove(segment.getVersion());
      for (long range : batch.memberRanges) {
        batchesByMemberRange.computeIfPresent(
            range,
            (_, batches) -> {
              batches.remove(segment.getVersion());
              return batches.isEmpty() ? null : batches;
            });
      }
    }
    if (segment.getRetiredVersion() != 0) {
      retiredFiles.remove(new RetiredFile(segment.getRetiredVersion(), segment.getBlobId()));
    } else {
      addToTotals(segment, -1);
    }
  }

  private void addToTotals(Segment segment, int delta) {
    totals
        .setSegmentCount(totals.getSegmentCount() + delta)
        .setSegmentBytes(totals.getSegmentBytes() + delta * segment.getLength())
        .setSegmentReadingCount(totals.getSegmentReadingCount() + delta * segment.getReadingCount())
        .setStaleSegmentCount(
            totals.getStaleSegmentCount() + (segment.hasPurgedMember() ? delta : 0));
  }

  /** Returns the version that retired a tile's file, or 0 if it is current or has been released. */
  long getRetiredVersion(long tileBlobId) {
    return retiredVersionsByTile.isEmpty() ? 0 : retiredVersionsByTile.getOrDefault(tileBlobId, 0L);
  }

  void addRetiredTile(long blobId, long version) {
    retiredVersionsByTile.put(blobId, version);
    retiredFiles.add(new RetiredFile(version, blobId));
  }

  void removeRetiredTile(long blobId) {
    retiredFiles.remove(new RetiredFile(getRetiredVersion(blobId), blobId));
    retiredVersionsByTile.remove(blobId);
  }

  /**
   * Returns the blob ids of up to {@code limit} files that were retired by {@code layoutVersion},
   * and ends the layouts that have them.
   */
  List<Long> startRelease(long layoutVersion, int limit) {
    List<Long> blobIds = new ArrayList<>();
    for (RetiredFile file : retiredFiles) {
      if (file.version() > layoutVersion || blobIds.size() == limit) {
        break;
      }
      blobIds.add(file.blobId());
      oldestVersion = Math.max(oldestVersion, file.version());
    }
    return blobIds;
  }

  List<UnreleasedSwap> listUnreleasedSwaps() {
    List<UnreleasedSwap> swaps = new ArrayList<>();
    for (RetiredFile file : retiredFiles) {
      if (swaps.isEmpty() || swaps.getLast().version() != file.version()) {
        Batch batch = batchesByVersion.get(file.version());
        swaps.add(
            new UnreleasedSwap(
                file.version(),
                file.version() > oldestVersion,
                new ArrayList<>(),
                batch == null
                    ? List.of()
                    : batch.segments.streamSegments().map(Segment::getBlobId).toList()));
      }
      swaps.getLast().inputBlobIds().add(file.blobId());
    }
    return swaps;
  }

  boolean hasFilesRetiredBy(long layoutVersion) {
    return !retiredFiles.isEmpty() && retiredFiles.getFirst().version() <= layoutVersion;
  }

  StoredFileLayout save() {
    StoredFileLayout.Builder stored =
        StoredFileLayout.newBuilder()
            .setVersion(getVersion())
            .setOldestVersion(oldestVersion)
            .setSegmentCount(segments.getSize());
    for (RetiredFile file : retiredFiles) {
      if (retiredVersionsByTile.containsKey(file.blobId())) {
        stored.addRetiredTileBlobIds(file.blobId()).addRetiredTileVersions(file.version());
      }
    }
    return stored.build();
  }

  /** Precedes the loading of the dataset's tiles and segments. */
  void load(StoredFileLayout stored) {
    setVersion(stored.getVersion());
    oldestVersion = stored.getOldestVersion();
    for (int index = 0; index < stored.getRetiredTileBlobIdsCount(); index++) {
      addRetiredTile(stored.getRetiredTileBlobIds(index), stored.getRetiredTileVersions(index));
    }
  }
}
