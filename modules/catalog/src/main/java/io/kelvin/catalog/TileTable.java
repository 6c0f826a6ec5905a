package io.kelvin.catalog;

import io.kelvin.catalog.Dataset.NumberedBlock;
import io.kelvin.core.Bounds;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.SampleMessages;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.TileRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The retained tiles of all datasets, indexed by blob id, by tile id and by positions. */
final class TileTable {
  /** The handles of this many blocks fit in 31 bits. */
  private static final int MAX_BLOCK_COUNT = (1 << (31 - RowBlock.CAPACITY_LOG2)) - 1;

  /** At feature level 7, this decides how many tiles one command purges. */
  private static final int MAX_PURGE_GROUP_SIZE = 512;

  private static final int ENDED_TILE_HEAP_BYTES = 32;

  private record EndedTile(long endVersion, long blobId) {}

  private final NavigableMap<String, Dataset> datasets = new TreeMap<>();
  private final List<@Nullable NumberedBlock> blocksByNumber = new ArrayList<>();
  private final Deque<Integer> freeBlockNumbers = new ArrayDeque<>();
  private final HandleIndex blobIndex = new HandleIndex();

  /** Holds the latest version of each tile id. */
  private final HandleIndex tileIdIndex = new HandleIndex();

  private final PositionIndex positionIndex = new PositionIndex(this::getTile);
  private final SketchCache sketches = new SketchCache();
  private final SampleIndex sampleIndex = new SampleIndex(this::getTile);
  private final ReplicaSets replicaSets = new ReplicaSets();
  private final SegmentTable segments = new SegmentTable(replicaSets);

  /** The order is total, since a reload builds another heap and must purge the same tiles. */
  private final Queue<EndedTile> endedTiles =
      new PriorityQueue<>(
          Comparator.comparingLong(EndedTile::endVersion).thenComparingLong(EndedTile::blobId));

  private long repackCount;
  private long lostEndedTileCount;

  NavigableMap<String, Dataset> getDatasets() {
    return datasets;
  }

  PositionIndex getPositionIndex() {
    return positionIndex;
  }

  SketchCache getSketches() {
    return sketches;
  }

  SampleIndex getSampleIndex() {
    return sampleIndex;
  }

  SegmentTable getSegments() {
    return segments;
  }

  ReplicaSets getReplicaSets() {
    return replicaSets;
  }

  /** Returns a number that changes whenever handles change their meaning. */
  long getRepackCount() {
    return repackCount;
  }

  boolean isFull() {
    return blocksByNumber.size() == MAX_BLOCK_COUNT && freeBlockNumbers.isEmpty();
  }

  Tile getTile(int handle) {
    return new Tile(getOwner(handle), handle & (RowBlock.CAPACITY - 1));
  }

  long getVersion(int handle) {
    return getOwner(handle).block().getVersion(handle & (RowBlock.CAPACITY - 1));
  }

  NumberedBlock getOwner(int handle) {
    return Objects.requireNonNull(blocksByNumber.get(handle >>> RowBlock.CAPACITY_LOG2));
  }

  boolean isBlobIdUsed(long blobId) {
    return findByBlobId(blobId) != null || segments.findSegment(blobId) != null;
  }

  /** Returns the segment, or the tile if its file has not been released. */
  Optional<TileRecord> findFile(long blobId) {
    return Optional.ofNullable(findByBlobId(blobId))
        .filter(Tile::hasFile)
        .map(this::toRecord)
        .or(() -> Optional.ofNullable(segments.findSegment(blobId)).map(segments::toFileRecord));
  }

  boolean hasFile(long blobId) {
    Tile tile = findByBlobId(blobId);
    return tile == null ? segments.findSegment(blobId) != null : tile.hasFile();
  }

  /** Also returns a tile whose file has been released, since the blob id still identifies it. */
  @Nullable Tile findByBlobId(long blobId) {
    return find(blobIndex, Hashes.hashBlobId(blobId), tile -> tile.getBlobId() == blobId);
  }

  /** Returns the latest retained version of a tile id, live or not. */
  @Nullable Tile findLatest(String dataset, String tileId) {
    return find(
        tileIdIndex,
        Hashes.hashTileId(dataset, tileId),
        tile ->
            tile.owner().dataset().summary().getName().equals(dataset)
                && tile.getDetails().tileId().equals(tileId));
  }

  @Nullable Tile findLive(String dataset, String tileId) {
    Tile latest = findLatest(dataset, tileId);
    return latest != null && latest.isLive() ? latest : null;
  }

  private @Nullable Tile find(HandleIndex index, int hash, Predicate<Tile> hasKey) {
    int handle = index.find(hash, candidate -> hasKey.test(getTile(candidate)));
    return handle == HandleIndex.ABSENT ? null : getTile(handle);
  }

  /** Returns the preceding version of the same tile id, if it is retained. */
  @Nullable Tile findPrevious(Tile tile) {
    return tile.owner().dataset().findTile(tile.getDetails().previousVersion());
  }

  /** Adds a live tile after {@code previous}, the latest version of its tile id. */
  Tile add(
      CommitTile commit,
      @Nullable Bounds bounds,
      long version,
      long oldestVersion,
      int[] nodeNumbers,
      @Nullable Tile previous,
      int featureLevel) {
    Dataset dataset =
        datasets.computeIfAbsent(
            commit.getDataset(), name -> new Dataset(new DatasetSummary(name)));
    SortedMap<Integer, String> omittedUnits =
        featureLevel >= FeatureLevels.BOUNDED_EPOCHS
            ? dataset.summary().findOmittedUnits(commit)
            : Collections.emptySortedMap();
    List<Integer> classIds =
        dataset.summary().addTile(commit, omittedUnits.keySet(), bounds, version, oldestVersion);
    TileDetails details =
        new TileDetails(
            commit.getTileId(),
            commit.getContentHash(),
            Hashes.hashRequestId(commit.getRequestId()),
            previous == null ? 0 : previous.getVersion(),
            commit.getLength(),
            commit.getReadingCount(),
            dataset.summary().internSchema(commit),
            new CoordinateComparator(commit).listHashes(),
            SampleMessages.getSample(commit.getMetadata()),
            commit.getMetadata().getSource(),
            omittedUnits,
            commit.hasPositionHash()
                ? OptionalLong.of(commit.getPositionHash())
                : OptionalLong.empty(),
            classIds);
    byte[] record =
        details.encodeRecord(
            commit.getIndexLength(),
            commit.getSectionsList(),
            bounds == null ? 0 : bounds.minTimeMillis());
    Map.Entry<Long, NumberedBlock> last = dataset.blocks().lastEntry();
    NumberedBlock owner =
        last != null && last.getValue().block().getRowCount() < RowBlock.CAPACITY
            ? last.getValue()
            : addBlock(dataset, version, new RowBlock());
    int tileIdHash = Hashes.hashTileId(commit.getDataset(), commit.getTileId());
    int setId = replicaSets.intern(nodeNumbers);
    int row = owner.block().append(version, commit.getBlobId(), bounds, tileIdHash, record, setId);
    Tile tile = new Tile(owner, row);
    updateCounts(tile, 1);
    blobIndex.add(Hashes.hashBlobId(commit.getBlobId()), tile.getHandle());
    if (previous != null) {
      tileIdIndex.remove(tileIdHash, previous.getHandle());
    }
    tileIdIndex.add(tileIdHash, tile.getHandle());
    positionIndex.addTile(tile);
    sampleIndex.addTile(tile);
    return tile;
  }

  private NumberedBlock addBlock(Dataset dataset, long firstVersion, RowBlock block) {
    if (freeBlockNumbers.isEmpty()) {
      freeBlockNumbers.push(blocksByNumber.size());
      blocksByNumber.add(null);
    }
    NumberedBlock numbered = new NumberedBlock(freeBlockNumbers.pop(), dataset, block);
    blocksByNumber.set(numbered.number(), numbered);
    dataset.blocks().put(firstVersion, numbered);
    return numbered;
  }

  /**
   * Ends live tiles of one dataset: snapshots from {@code endVersion} on do not see them. A tile of
   * the pending deletion ends at the earlier version of that deletion, whichever command ends it.
   */
  void markEnded(List<Tile> liveTiles, long endVersion, long oldestVersion, long requestHash) {
    for (Tile tile : liveTiles) {
      PendingDeletion deletion = tile.getSummary().getPendingDeletion();
      positionIndex.removeTile(tile);
      sampleIndex.removeTile(tile);
      updateCounts(tile, -1);
      if (deletion != null && deletion.versions().contains(tile.getVersion())) {
        tile.getBlock().setEndVersion(tile.row(), deletion.endVersion(), deletion.requestHash());
      } else {
        tile.getBlock().setEndVersion(tile.row(), endVersion, requestHash);
      }
      updateCounts(tile, 1);
      // The summary's histories only grow at their ends, so they keep the tile until endVersion.
      tile.getSummary().removeTile(tile.getDetails(), tile.getVersion(), endVersion, oldestVersion);
      endedTiles.add(new EndedTile(tile.getEndVersion(), tile.getBlobId()));
    }
    // A tile that has moved back to its own file can still count in retired segments.
    segments.copyEndVersions(liveTiles);
  }

  void retireFile(Tile tile, long layoutVersion) {
    updateCounts(tile, -1);
    tile.getFiles().addRetiredTile(tile.getBlobId(), layoutVersion);
    updateCounts(tile, 1);
  }

  /** Returns a tile's retired or released file to the layout, with {@code nodeNumbers}. */
  void restoreFile(Tile tile, int[] nodeNumbers) {
    updateCounts(tile, -1);
    tile.getFiles().removeRetiredTile(tile.getBlobId());
    tile.getBlock().setReplicaSetId(tile.row(), replicaSets.intern(nodeNumbers));
    updateCounts(tile, 1);
  }

  void releaseFiles(List<Tile> releasedTiles) {
    Map<RowBlock, BitSet> rowsByBlock = new LinkedHashMap<>();
    for (Tile tile : releasedTiles) {
      updateCounts(tile, -1);
      tile.getFiles().removeRetiredTile(tile.getBlobId());
      rowsByBlock.computeIfAbsent(tile.getBlock(), _ -> new BitSet()).set(tile.row());
    }
    rowsByBlock.forEach(RowBlock::markReleased);
  }

  /** See {@link Catalog#estimateHeapBytes}. */
  long estimateHeapBytes(long segmentBytes) {
    long byteCount = replicaSets.estimateHeapBytes() + segments.getHeapBytes();
    byteCount += (long) endedTiles.size() * ENDED_TILE_HEAP_BYTES;
    for (Dataset dataset : datasets.values()) {
      byteCount += dataset.summary().estimateHeapBytes();
      byteCount +=
          dataset.files().getUncompactedBytes() / segmentBytes * Segment.TYPICAL_HEAP_BYTES;
      for (NumberedBlock owner : dataset.blocks().values()) {
        byteCount += owner.block().estimateHeapBytes();
      }
    }
    return byteCount;
  }

  /** Returns the files in which the present layout has the readings of {@code tile}. */
  List<TileRecord> listFiles(Tile tile) {
    return listFiles(List.of(tile)).getFirst();
  }

  /** Returns the files of each of one dataset's {@code tiles}, and visits each segment once. */
  List<List<TileRecord>> listFiles(List<Tile> tiles) {
    Map<Long, List<TileRecord>> filesByVersion = new HashMap<>();
    segments.visitSegmentsOf(
        tiles.stream().filter(Tile::isCompacted).toList(),
        (segment, versions) -> {
          if (segment.getRetiredVersion() == 0) {
            TileRecord file = segments.toFileRecord(segment);
            for (long version : versions) {
              filesByVersion.computeIfAbsent(version, _ -> new ArrayList<>()).add(file);
            }
          }
        });
    return tiles.stream()
        .map(
            tile ->
                tile.isCompacted()
                    ? filesByVersion.getOrDefault(tile.getVersion(), List.of())
                    : List.of(toRecord(tile)))
        .toList();
  }

  /** Returns whether one of those files has no replica. */
  boolean isLost(Tile tile) {
    return tile.isCompacted()
        ? listFiles(tile).stream().anyMatch(file -> file.getReplicaNodeNumbersCount() == 0)
        : getReplicas(tile).length == 0;
  }

  int[] getReplicas(Tile tile) {
    return tile.hasFile() ? replicaSets.getNodeNumbers(tile.getReplicaSetId()) : new int[0];
  }

  void setReplicas(Tile tile, int[] nodeNumbers) {
    updateCounts(tile, -1);
    tile.getBlock().setReplicaSetId(tile.row(), replicaSets.intern(nodeNumbers));
    updateCounts(tile, 1);
  }

  long getLostEndedTileCount() {
    return lostEndedTileCount + segments.getLostEndedCount();
  }

  /** Adds {@code delta} to each count that includes {@code tile} in its current state. */
  private void updateCounts(Tile tile, int delta) {
    if (!tile.hasFile()) {
      return;
    }
    long length = tile.getBlock().getLength(tile.row());
    replicaSets.addTiles(tile.getReplicaSetId(), delta, length);
    if (tile.awaitsCompaction()) {
      tile.getFiles().addUncompactedTiles(delta, length);
    }
    if ((!tile.isLive() || tile.isCompacted()) && getReplicas(tile).length == 0) {
      lostEndedTileCount += delta;
    }
  }

  /** Returns the tile that ended first, if its end version is at most {@code maxEndVersion}. */
  @Nullable Tile findPurgeable(long maxEndVersion) {
    EndedTile first = endedTiles.peek();
    return first == null || first.endVersion() > maxEndVersion
        ? null
        : findByBlobId(first.blobId());
  }

  /**
   * Starts the purge of {@code first}, which {@link #findPurgeable} returned, and of the tiles that
   * it returns next, while they are of the same dataset and {@link DatasetFiles#getMemberRange
   * range}. See {@link MemberPurge} for {@code layoutVersion}.
   */
  MemberPurge startPurge(Tile first, long maxEndVersion, @Nullable LongSupplier layoutVersion) {
    List<EndedTile> group = new ArrayList<>();
    LongStream.Builder versions = LongStream.builder();
    String datasetName = first.getSummary().getName();
    long range = DatasetFiles.getMemberRange(first.getVersion());
    for (Tile tile = first;
        tile != null
            && group.size() < MAX_PURGE_GROUP_SIZE
            && tile.getSummary().getName().equals(datasetName)
            && DatasetFiles.getMemberRange(tile.getVersion()) == range;
        tile = findPurgeable(maxEndVersion)) {
      versions.add(tile.getVersion());
      group.add(endedTiles.remove());
    }
    endedTiles.addAll(group);
    return new MemberPurge(
        segments, first.getFiles(), versions.build().sorted().toArray(), layoutVersion);
  }

  /**
   * Removes the tile that {@link #findPurgeable} returned, which is one of {@code group}, and
   * returns the segments that go with it.
   */
  List<Segment> purge(Tile tile, MemberPurge group) {
    endedTiles.remove();
    updateCounts(tile, -1);
    List<Segment> removedSegments = group.purgeMember(tile);
    tile.getFiles().removeRetiredTile(tile.getBlobId());
    blobIndex.remove(Hashes.hashBlobId(tile.getBlobId()), tile.getHandle());
    tileIdIndex.remove(tile.getTileIdHash(), tile.getHandle());
    RowBlock block = tile.getBlock();
    block.markPurged(tile.row());
    if (block.getPurgedCount() * 2 > block.getRowCount()) {
      repackBlock(tile.owner());
    }
    if (tile.owner().dataset().blocks().isEmpty()) {
      group.applyChanges();
      removedSegments.addAll(segments.removeSegmentsOf(tile.owner().dataset()));
    }
    return removedSegments;
  }

  private void repackBlock(NumberedBlock old) {
    repackCount++;
    Dataset dataset = old.dataset();
    RowBlock repacked = old.block().repack();
    dataset.blocks().remove(old.block().getVersion(0));
    blocksByNumber.set(old.number(), null);
    freeBlockNumbers.push(old.number());
    if (repacked.getRowCount() == 0) {
      if (dataset.blocks().isEmpty()) {
        datasets.remove(dataset.summary().getName());
      }
      return;
    }
    NumberedBlock replacement = addBlock(dataset, repacked.getVersion(0), repacked);
    // Rows only move down, so a new handle never equals an old one that is still indexed.
    for (int row = 0; row < repacked.getRowCount(); row++) {
      int oldHandle = old.getHandle(old.block().findRow(repacked.getVersion(row)));
      int newHandle = replacement.getHandle(row);
      moveHandle(blobIndex, Hashes.hashBlobId(repacked.getBlobId(row)), oldHandle, newHandle);
      moveHandle(tileIdIndex, repacked.getTileIdHash(row), oldHandle, newHandle);
      positionIndex.moveTile(oldHandle, new Tile(replacement, row));
      sampleIndex.moveTile(oldHandle, new Tile(replacement, row));
    }
  }

  private static void moveHandle(HandleIndex index, int hash, int oldHandle, int newHandle) {
    if (index.remove(hash, oldHandle)) {
      index.add(hash, newHandle);
    }
  }

  /**
   * Adds the next block of {@code dataset} from a snapshot. {@link #indexPositions} must follow.
   */
  NumberedBlock loadBlock(Dataset dataset, RowBlock block) {
    datasets.put(dataset.summary().getName(), dataset);
    NumberedBlock owner = addBlock(dataset, block.getVersion(0), block);
    for (int row = 0; row < block.getRowCount(); row++) {
      if (block.isPurged(row)) {
        continue;
      }
      Tile tile = new Tile(owner, row);
      updateCounts(tile, 1);
      blobIndex.add(Hashes.hashBlobId(tile.getBlobId()), tile.getHandle());
      Tile previous =
          find(
              tileIdIndex,
              tile.getTileIdHash(),
              candidate -> candidate.getVersion() == tile.getDetails().previousVersion());
      if (previous != null) {
        tileIdIndex.remove(tile.getTileIdHash(), previous.getHandle());
      }
      tileIdIndex.add(tile.getTileIdHash(), tile.getHandle());
      if (!tile.isLive()) {
        endedTiles.add(new EndedTile(tile.getEndVersion(), tile.getBlobId()));
      }
    }
    return owner;
  }

  /** One other thread can run this while the rest of the snapshot is loaded. */
  void indexPositions(NumberedBlock loaded) {
    for (int row = 0; row < loaded.block().getRowCount(); row++) {
      Tile tile = new Tile(loaded, row);
      if (tile.isLive()) {
        positionIndex.addTile(tile);
        sampleIndex.addTile(tile);
      }
    }
  }

  TileRecord toRecord(Tile tile) {
    TileDetails details = tile.getDetails();
    TileRecord.Builder record =
        TileRecord.newBuilder()
            .setDataset(tile.owner().dataset().summary().getName())
            .setTileId(details.tileId())
            .setVersion(tile.getVersion())
            .setEndVersion(tile.getEndVersion())
            .setContentHash(details.contentHash())
            .setSource(details.source())
            .setFingerprint(tile.getBlock().getFingerprint(tile.row()))
            .setIsCompacted(tile.isCompacted())
            .setBlobId(tile.getBlobId())
            .setLength(details.length())
            .setIndexLength(tile.getBlock().visitSections(tile.row(), (_, _, _, _, _, _) -> {}))
            .setReadingCount(details.readingCount());
    for (int nodeNumber : getReplicas(tile)) {
      record.addReplicaNodeNumbers(nodeNumber);
    }
    return record.build();
  }
}
