package io.kelvin.catalog;

import io.kelvin.core.Bounds;
import io.kelvin.core.Grid;
import io.kelvin.protocol.proto.FileLayout;
import io.kelvin.protocol.proto.StoredFileLayout;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The segments of one dataset, its retired files, and their totals. */
final class DatasetFiles {
  private record RetiredFile(long version, long blobId) {}

  /** The segments that one swap has added. Its bounds let a search skip them all. */
  private static final class Batch {
    final NavigableMap<Long, Segment> segments = new TreeMap<>();
    long minMemberVersion = Long.MAX_VALUE;
    long maxMemberVersion;
    @Nullable Bounds bounds;

    void putSegment(Segment segment) {
      segments.put(segment.getBlobId(), segment);
      minMemberVersion = Math.min(minMemberVersion, segment.getMemberVersion(0));
      maxMemberVersion =
          Math.max(maxMemberVersion, segment.getMemberVersion(segment.getMemberCount() - 1));
      Bounds added = segment.getBounds();
      if (added != null) {
        bounds = bounds == null ? added : bounds.union(added);
      }
    }
  }

  private final NavigableMap<Long, Segment> segmentsByBlobId = new TreeMap<>();
  private final NavigableMap<Long, Batch> batchesByVersion = new TreeMap<>();
  private final NavigableSet<RetiredFile> retiredFiles =
      new TreeSet<>(
          Comparator.comparingLong(RetiredFile::version).thenComparingLong(RetiredFile::blobId));
  private final Map<Long, Long> retiredVersionsByTile = new HashMap<>();
  private final FileLayout.Builder totals = FileLayout.newBuilder();
  private long oldestVersion;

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

  void addUncompactedTiles(int delta, long length) {
    totals
        .setUncompactedTileCount(totals.getUncompactedTileCount() + delta)
        .setUncompactedBytes(totals.getUncompactedBytes() + delta * length);
  }

  @Nullable Segment findSegment(long blobId) {
    return segmentsByBlobId.get(blobId);
  }

  /** Returns the segments from {@code firstBlobId} on, including the retired ones. */
  Collection<Segment> getSegmentsFrom(long firstBlobId) {
    return segmentsByBlobId.tailMap(firstBlobId, true).values();
  }

  /** Returns the segments in which the member counts, including the retired ones. */
  List<Segment> findSegmentsOf(long memberVersion) {
    return batchesByVersion.tailMap(memberVersion, false).values().stream()
        .filter(
            batch ->
                batch.minMemberVersion <= memberVersion && memberVersion <= batch.maxMemberVersion)
        .flatMap(batch -> batch.segments.values().stream())
        .filter(segment -> segment.countsMember(memberVersion))
        .toList();
  }

  /**
   * Returns the layout's segments that intersect {@code grid} and have a member of the snapshot.
   */
  Stream<Segment> selectSegments(Grid grid, long snapshotVersion, long layoutVersion) {
    return batchesByVersion.headMap(layoutVersion, true).values().stream()
        .filter(batch -> batch.bounds != null && grid.intersects(batch.bounds))
        .flatMap(batch -> batch.segments.values().stream())
        .filter(segment -> segment.isInLayout(layoutVersion))
        .filter(segment -> segment.getBounds() != null && grid.intersects(segment.getBounds()))
        .filter(segment -> segment.hasMemberBetween(0, snapshotVersion, snapshotVersion));
  }

  void addSegment(Segment segment) {
    segmentsByBlobId.put(segment.getBlobId(), segment);
    batchesByVersion.computeIfAbsent(segment.getVersion(), _ -> new Batch()).putSegment(segment);
    if (segment.getRetiredVersion() != 0) {
      retiredFiles.add(new RetiredFile(segment.getRetiredVersion(), segment.getBlobId()));
    } else {
      addToTotals(segment, 1);
    }
  }

  void removeSegment(Segment segment) {
    segmentsByBlobId.remove(segment.getBlobId());
    batchesByVersion.computeIfPresent(
        segment.getVersion(),
        (_, batch) -> {
          batch.segments.remove(segment.getBlobId());
          return batch.segments.isEmpty() ? null : batch;
        });
    if (segment.getRetiredVersion() != 0) {
      retiredFiles.remove(new RetiredFile(segment.getRetiredVersion(), segment.getBlobId()));
    } else {
      addToTotals(segment, -1);
    }
  }

  private void addToTotals(Segment segment, int delta) {
    totals
        .setSegmentCount(totals.getSegmentCount() + delta)
        .setSegmentBytes(totals.getSegmentBytes() + delta * segment.getContent().getLength())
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
                batch == null ? List.of() : List.copyOf(batch.segments.keySet())));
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
            .setSegmentCount(segmentsByBlobId.size());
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
