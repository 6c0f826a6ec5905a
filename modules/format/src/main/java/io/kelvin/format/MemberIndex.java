package io.kelvin.format;

import io.kelvin.core.Checksums;
import io.kelvin.core.KelvinException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * A compacted tile, as an index with the tile's own chunk numbers and variables, and the locations
 * of its column chunks in segments. It keeps no segment's index.
 */
public final class MemberIndex {
  /** A column chunk in the segment that was added as number {@code segment}, from 0. */
  public record Location(int segment, int offset, int length, int checksum) {
    /** Throws CORRUPT_DATA unless the remaining bytes are this column chunk. */
    public void verify(ByteBuffer bytes) {
      if (bytes.remaining() != length || Checksums.computeCrc32c(bytes) != checksum) {
        throw Corruption.createError(
            "the column chunk at offset " + offset + " does not match its checksum");
      }
    }
  }

  private record MemberChunk(
      PackedRecords.ChunkRecord record,
      List<PackedRecords.Entry> entries,
      List<Location> locations) {}

  private final long version;
  private final TreeMap<Integer, MemberChunk> chunks = new TreeMap<>();
  private final List<ColumnDescriptor> descriptors = new ArrayList<>();
  private int segmentCount;

  public MemberIndex(long version) {
    this.version = version;
  }

  /** Adds the member's chunks in one segment. */
  public void addSegment(TileIndex segment) {
    if (!segment.isSegment()) {
      throw Corruption.createError("the file is a tile, not a segment");
    }
    for (int chunk = 0; chunk < segment.getChunkCount(); chunk++) {
      if (segment.getMemberVersion(chunk) == version) {
        addChunk(segment.findView(chunk), chunk);
      }
    }
    segmentCount++;
  }

  private void addChunk(TileIndex view, int chunk) {
    if (descriptors.isEmpty()) {
      IntStream.range(0, view.getColumnCount())
          .mapToObj(view::getDescriptor)
          .filter(descriptor -> !SegmentTable.isAbsent(descriptor))
          .forEach(descriptors::add);
    }
    List<PackedRecords.Entry> entries = new ArrayList<>(descriptors.size());
    List<Location> locations = new ArrayList<>(descriptors.size());
    for (int position = 0; position < descriptors.size(); position++) {
      ColumnDescriptor descriptor = descriptors.get(position);
      int column = view.getColumnIndex(descriptor.name());
      if (column < 0 || !view.getConverter(column).equals(descriptor.converter())) {
        throw createError("have different schemas");
      }
      descriptors.set(position, descriptor.include(view.getDescriptor(column)));
      entries.add(PackedRecords.Entry.copyOf(view, chunk, column));
      locations.add(
          new Location(
              segmentCount,
              view.getOffset(chunk, column),
              view.getLength(chunk, column),
              view.getBlockChecksum(view.getEntryIndex(chunk, column))));
    }
    MemberChunk added =
        new MemberChunk(PackedRecords.ChunkRecord.copyOf(view, chunk), entries, locations);
    if (chunks.put(view.getOriginalChunk(chunk), added) != null) {
      throw createError("repeat a chunk");
    }
  }

  /**
   * Returns the tile's index, once all its segments are added. Its offsets and checksums are those
   * of no file; use {@link #getLocation}.
   */
  public TileIndex createIndex() {
    if (chunks.isEmpty() || chunks.firstKey() != 0 || chunks.lastKey() != chunks.size() - 1) {
      throw createError("lack a chunk");
    }
    List<PackedRecords.ChunkRecord> records =
        chunks.values().stream().map(MemberChunk::record).toList();
    ByteWriter descriptorBytes = new ByteWriter();
    for (int column = 0; column < descriptors.size(); column++) {
      descriptors.get(column).writeTo(descriptorBytes, column, 2);
    }
    ByteWriter body = new ByteWriter();
    body.writeInt(descriptorBytes.getLength()).writeBytes(descriptorBytes.getBytes());
    PackedRecords.writeRecords(
        records,
        descriptors.size(),
        column -> chunks.values().stream().map(chunk -> chunk.entries().get(column)).toList(),
        0,
        body);
    int readingCount = records.stream().mapToInt(chunk -> chunk.shape().readingCount()).sum();
    return TileIndex.parseValidated(
        TileHeader.createPaddedIndex(
            2,
            descriptors.size(),
            records.size(),
            readingCount,
            records.size() * descriptors.size(),
            body));
  }

  /** Returns where a column chunk of {@link #createIndex} is stored. */
  public Location getLocation(int chunk, int column) {
    return Objects.requireNonNull(chunks.get(chunk)).locations().get(column);
  }

  private KelvinException createError(String defect) {
    return Corruption.createError("the segments of the tile of version " + version + " " + defect);
  }
}
