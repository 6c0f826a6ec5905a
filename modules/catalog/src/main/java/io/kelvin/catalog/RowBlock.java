package io.kelvin.catalog;

import io.kelvin.core.Bounds;
import io.kelvin.core.Grid;
import io.kelvin.protocol.PackedBox;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Up to {@link #CAPACITY} tiles of one dataset, as columns, in order of version. Rows are only
 * appended, and the mutable columns are copied on write after a {@link #capture}, so a snapshot
 * shares the arrays.
 */
final class RowBlock {
  static final int CAPACITY_LOG2 = 14;
  static final int CAPACITY = 1 << CAPACITY_LOG2;

  static final int MAX_TAG_COLUMN_COUNT = 8;

  /** The replica set id of a purged row. */
  private static final int PURGED = -1;

  /** The replica set id of a compacted tile whose file has been released. */
  private static final int RELEASED = -2;

  private static final long[] NO_VALUES = {};
  private static final int BYTES_PER_ROW = 5 * Long.BYTES + 2 * Integer.BYTES;

  /** A row's part of the search index and of four hash indexes, and the end of its record. */
  private static final int INDEX_BYTES_PER_ROW = 76;

  private int rowCount;
  private int purgedCount;
  private int fileCount;
  private int endedCount;
  private long[] versions = NO_VALUES;
  private long[] blobIds = NO_VALUES;
  private long[] boxes = NO_VALUES;

  /** A tile without sections has a minimum time above its maximum. */
  private long[] minTimes = NO_VALUES;

  private long[] maxTimes = NO_VALUES;
  private int[] tileIdHashes = {};
  private RecordColumn records = new RecordColumn();

  private int[] replicaSetIds = {};

  /** These two are as long as the last ended row needs: empty in most blocks. */
  private long[] endVersions = NO_VALUES;

  private long[] endRequestHashes = NO_VALUES;

  /** As long as the last row with a fingerprint needs. */
  private long[] fingerprints = NO_VALUES;

  /** The cache of {@link LevelFilter}, which is no part of the replicated state. */
  private final Map<String, char[]> tagColumnsByName = new HashMap<>();

  private boolean isShared;

  /** Covers a prefix of the rows. */
  private @Nullable SearchIndex searchIndex;

  /** Appends a live row, and returns its number. {@code bounds} is null without sections. */
  int append(
      long version,
      long blobId,
      @Nullable Bounds bounds,
      int tileIdHash,
      byte[] record,
      int replicaSetId) {
    int row = rowCount++;
    if (row == versions.length) {
      resizeColumns(Math.min(CAPACITY, Math.max(4, row * 2)));
    }
    versions[row] = version;
    blobIds[row] = blobId;
    boxes[row] = bounds == null ? 0 : PackedBox.pack(bounds);
    minTimes[row] = bounds == null ? Long.MAX_VALUE : bounds.minTimeMillis();
    maxTimes[row] = bounds == null ? Long.MIN_VALUE : bounds.maxTimeMillis();
    tileIdHashes[row] = tileIdHash;
    replicaSetIds[row] = replicaSetId;
    records.append(record);
    fileCount += hasFile(row) ? 1 : 0;
    if (rowCount == CAPACITY) {
      seal();
    }
    return row;
  }

  private void resizeColumns(int capacity) {
    versions = Arrays.copyOf(versions, capacity);
    blobIds = Arrays.copyOf(blobIds, capacity);
    boxes = Arrays.copyOf(boxes, capacity);
    minTimes = Arrays.copyOf(minTimes, capacity);
    maxTimes = Arrays.copyOf(maxTimes, capacity);
    tileIdHashes = Arrays.copyOf(tileIdHashes, capacity);
    replicaSetIds = Arrays.copyOf(replicaSetIds, capacity);
  }

  /** Releases spare capacity, and indexes the present rows. */
  private void seal() {
    if (versions.length > rowCount) {
      resizeColumns(rowCount);
    }
    searchIndex = new SearchIndex(this);
  }

  int getRowCount() {
    return rowCount;
  }

  int getPurgedCount() {
    return purgedCount;
  }

  long getVersion(int row) {
    return versions[row];
  }

  /** Returns the first row whose version is at least {@code version}, or the row count. */
  int findRow(long version) {
    int row = Arrays.binarySearch(versions, 0, rowCount, version);
    return row >= 0 ? row : -row - 1;
  }

  long getBlobId(int row) {
    return blobIds[row];
  }

  int getTileIdHash(int row) {
    return tileIdHashes[row];
  }

  /** Returns the union of the row's sections, or null if it has none. */
  @Nullable Bounds getBounds(int row) {
    return minTimes[row] > maxTimes[row]
        ? null
        : PackedBox.unpack(boxes[row], minTimes[row], maxTimes[row]);
  }

  TileDetails getDetails(int row) {
    return TileDetails.decode(records.openRecord(row));
  }

  long getLength(int row) {
    return TileDetails.decodeLength(records.openRecord(row));
  }

  int getSchemaId(int row) {
    return TileDetails.decodeSchemaId(records.openRecord(row));
  }

  /** Passes each section of the row to {@code visitor}, and returns the tile's index length. */
  int visitSections(int row, SectionedFile.SectionVisitor visitor) {
    return TileDetails.decodeSections(records.openRecord(row), minTimes[row], visitor);
  }

  int getReplicaSetId(int row) {
    return replicaSetIds[row];
  }

  void setReplicaSetId(int row, int replicaSetId) {
    unshareColumns();
    fileCount += (replicaSetId >= 0 ? 1 : 0) - (hasFile(row) ? 1 : 0);
    replicaSetIds[row] = replicaSetId;
  }

  /** Returns the version that replaced or deleted the row, or 0 if it is live. */
  long getEndVersion(int row) {
    return row < endVersions.length ? endVersions[row] : 0;
  }

  boolean hasLiveRows() {
    return endedCount < rowCount;
  }

  /** Returns the hash of the id of the request that deleted the row, or 0. */
  long getEndRequestHash(int row) {
    return row < endRequestHashes.length ? endRequestHashes[row] : 0;
  }

  void setEndVersion(int row, long endVersion, long endRequestHash) {
    unshareColumns();
    if (row >= endVersions.length) {
      int length = Math.min(CAPACITY, 2 * row + 1);
      endVersions = Arrays.copyOf(endVersions, length);
      endRequestHashes = Arrays.copyOf(endRequestHashes, length);
    }
    endedCount += endVersions[row] == 0 ? 1 : 0;
    endVersions[row] = endVersion;
    endRequestHashes[row] = endRequestHash;
  }

  /** Returns the fingerprint of the row's source, or 0. */
  long getFingerprint(int row) {
    return row < fingerprints.length ? fingerprints[row] : 0;
  }

  void setFingerprint(int row, long fingerprint) {
    unshareColumns();
    if (row >= fingerprints.length) {
      fingerprints = Arrays.copyOf(fingerprints, Math.min(CAPACITY, 2 * row + 1));
    }
    fingerprints[row] = fingerprint;
  }

  /** Returns a writable column for the level {@code name}, with 0 in the rows not yet written. */
  char[] getTagColumn(String name) {
    if (tagColumnsByName.size() == MAX_TAG_COLUMN_COUNT && !tagColumnsByName.containsKey(name)) {
      tagColumnsByName.clear();
    }
    char[] tags = tagColumnsByName.computeIfAbsent(name, _ -> new char[versions.length]);
    if (tags.length < rowCount) {
      tags = Arrays.copyOf(tags, versions.length);
      tagColumnsByName.put(name, tags);
    }
    return tags;
  }

  boolean isPurged(int row) {
    return replicaSetIds[row] == PURGED;
  }

  /** Returns false if the row is purged, or its file has been released. */
  boolean hasFile(int row) {
    return replicaSetIds[row] >= 0;
  }

  /** Returns whether some row {@link #hasFile}. */
  boolean hasFiles() {
    return fileCount > 0;
  }

  void markReleased(BitSet rows) {
    rows.stream().forEach(row -> setReplicaSetId(row, RELEASED));
    mergeSections(rows.stream());
  }

  /** Nothing reads a released file, so its row needs only the sections' totals and their union. */
  private void mergeSections(IntStream releasedRows) {
    BitSet rows = new BitSet();
    releasedRows
        .filter(row -> TileDetails.decodeSectionCount(records.openRecord(row)) > 1)
        .forEach(rows::set);
    if (!rows.isEmpty()) {
      records.replaceRecords(
          rows,
          row ->
              TileDetails.mergeSections(
                  records.openRecord(row), Objects.requireNonNull(getBounds(row))));
    }
  }

  long estimateHeapBytes() {
    return (long) rowCount * (BYTES_PER_ROW + INDEX_BYTES_PER_ROW)
        + (2L * endVersions.length + fingerprints.length) * Long.BYTES
        + records.getByteCount();
  }

  void markPurged(int row) {
    setReplicaSetId(row, PURGED);
    purgedCount++;
  }

  private void unshareColumns() {
    if (isShared) {
      replicaSetIds = replicaSetIds.clone();
      endVersions = endVersions.clone();
      endRequestHashes = endRequestHashes.clone();
      fingerprints = fingerprints.clone();
      isShared = false;
    }
  }

  /**
   * Sets the bits of the rows that intersect {@code grid} and that the snapshot sees, and returns
   * the number of rows that it has tested.
   */
  int selectRows(Grid grid, long snapshotVersion, BitSet selectedRows) {
    int[] testedCount = {0};
    IntConsumer testRow =
        row -> {
          testedCount[0]++;
          long endVersion = getEndVersion(row);
          if (versions[row] <= snapshotVersion
              && (endVersion == 0 || endVersion > snapshotVersion)
              && maxTimes[row] >= grid.startMillis()
              && minTimes[row] < grid.endMillis()) {
            Bounds bounds = getBounds(row);
            if (bounds != null && grid.intersects(bounds)) {
              selectedRows.set(row);
            }
          }
        };
    if (searchIndex != null) {
      searchIndex.visitCandidates(grid, testRow);
    }
    visitUnindexedRows(testRow);
    return testedCount[0];
  }

  /** Visits the included live rows that {@link Overlap#intersects intersect} {@code bounds}. */
  void visitLiveRows(Bounds bounds, IntPredicate isIncluded, ObjIntConsumer<Bounds> visitor) {
    IntConsumer testRow =
        row -> {
          if (maxTimes[row] >= bounds.minTimeMillis()
              && minTimes[row] <= bounds.maxTimeMillis()
              && getEndVersion(row) == 0
              && isIncluded.test(row)) {
            Bounds other = getBounds(row);
            if (other != null && Overlap.intersects(bounds, other)) {
              visitor.accept(other, row);
            }
          }
        };
    if (searchIndex != null) {
      searchIndex.visitCandidates(bounds, testRow);
    }
    visitUnindexedRows(testRow);
  }

  private void visitUnindexedRows(IntConsumer visitor) {
    for (int row = searchIndex == null ? 0 : searchIndex.getRowCount(); row < rowCount; row++) {
      visitor.accept(row);
    }
  }

  /** Returns a block of the rows that are not purged. */
  RowBlock repack() {
    RowBlock repacked = new RowBlock();
    for (int row = 0; row < rowCount; row++) {
      if (!isPurged(row)) {
        byte[] record = records.copyRecord(row);
        int newRow =
            repacked.append(
                versions[row],
                blobIds[row],
                getBounds(row),
                tileIdHashes[row],
                record,
                replicaSetIds[row]);
        if (getEndVersion(row) != 0) {
          repacked.setEndVersion(newRow, endVersions[row], endRequestHashes[row]);
        }
        if (getFingerprint(row) != 0) {
          repacked.setFingerprint(newRow, fingerprints[row]);
        }
      }
    }
    repacked.seal();
    return repacked;
  }

  /**
   * Returns an encoder of the present rows, which any thread can run later. The encoding is the row
   * count, the length of the end columns, and then each column, in little-endian order. The
   * fingerprints take the rest of the bytes.
   */
  CatalogSnapshot.Frame capture() {
    isShared = true;
    int count = rowCount;
    RecordColumn capturedRecords = records.capture();
    List<long[]> longColumns = List.of(versions, blobIds, boxes, minTimes, maxTimes);
    List<int[]> intColumns = List.of(tileIdHashes, replicaSetIds);
    List<long[]> endColumns = List.of(endVersions, endRequestHashes);
    int endLength = endVersions.length;
    long[] capturedFingerprints = fingerprints;
    return _ -> {
      int length =
          8
              + count * BYTES_PER_ROW
              + endLength * 2 * Long.BYTES
              + capturedRecords.getEncodedLength()
              + capturedFingerprints.length * Long.BYTES;
      ByteBuffer output = ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
      output.putInt(count).putInt(endLength);
      longColumns.forEach(
          column -> advance(output, count * 8).asLongBuffer().put(column, 0, count));
      intColumns.forEach(column -> advance(output, count * 4).asIntBuffer().put(column, 0, count));
      endColumns.forEach(column -> advance(output, endLength * 8).asLongBuffer().put(column));
      capturedRecords.encode(output);
      output.asLongBuffer().put(capturedFingerprints);
      return output.array();
    };
  }

  /** Decodes what {@link #capture} encoded. */
  static RowBlock decode(byte[] bytes) {
    ByteBuffer input = ByteBuffer.wrap(bytes);
    RowBlock block = new RowBlock();
    int count = input.order(ByteOrder.LITTLE_ENDIAN).getInt();
    block.rowCount = count;
    block.resizeColumns(count);
    block.endVersions = new long[input.getInt()];
    block.endRequestHashes = new long[block.endVersions.length];
    for (long[] column :
        List.of(block.versions, block.blobIds, block.boxes, block.minTimes, block.maxTimes)) {
      advance(input, count * 8).asLongBuffer().get(column);
    }
    for (int[] column : List.of(block.tileIdHashes, block.replicaSetIds)) {
      advance(input, count * 4).asIntBuffer().get(column);
    }
    for (long[] column : List.of(block.endVersions, block.endRequestHashes)) {
      advance(input, column.length * 8).asLongBuffer().get(column);
    }
    block.records = RecordColumn.decode(input, count);
    block.fingerprints = new long[input.remaining() / Long.BYTES];
    input.asLongBuffer().get(block.fingerprints);
    block.purgedCount = (int) IntStream.range(0, count).filter(block::isPurged).count();
    block.fileCount = (int) IntStream.range(0, count).filter(block::hasFile).count();
    block.endedCount = (int) Arrays.stream(block.endVersions).filter(end -> end != 0).count();
    // Earlier releases kept those sections.
    block.mergeSections(
        IntStream.range(0, count).filter(row -> block.replicaSetIds[row] == RELEASED));
    block.seal();
    return block;
  }

  /** Returns a view of the next {@code length} bytes of {@code buffer}, and skips them. */
  private static ByteBuffer advance(ByteBuffer buffer, int length) {
    ByteBuffer view = buffer.slice(buffer.position(), length).order(buffer.order());
    buffer.position(buffer.position() + length);
    return view;
  }
}
