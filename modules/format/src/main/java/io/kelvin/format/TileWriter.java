package io.kelvin.format;

import io.kelvin.core.ChecksumTrailer;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Assembles encoded chunks into a tile.
 *
 * <pre>
 * index:
 *   u8[4]  magic "KLVT"
 *   u16    version, 2
 *   u16    column count: lat, lon, time, coarse lat, coarse lon and the variables
 *   u32    index length, including the checksum
 *   u32    chunk count
 *   u32    reading count of the source
 *   u32    length of the descriptors, and for each column a {@link ColumnDescriptor}
 *   the {@link PackedRecords}
 *   zeros, if the index would otherwise have less than 2 bytes for each column chunk
 *   u32    CRC32C of the preceding bytes
 * column chunks, in file order: lat and lon of chunk 0, lat and lon of chunk 1, ...; time of all
 * chunks; coarse lat and lon, alternating likewise; then all chunks of each variable. Each is
 *   a {@link ValidityBitmap}
 *   unless every value is missing, the low plane and, for a 64-bit type or UINT32, the high plane
 *   ({@link PlaneEncoder})
 *   a {@link ChecksumTrailer}
 * </pre>
 *
 * <p>A chunk of lat or lon can be a {@link Refinement} instead, and the two coarse columns can be
 * one ({@link ZOrderEncoder}).
 *
 * <p>In this order a range of chunks is one byte range for the coordinates and one for each
 * variable.
 *
 * <p>In version 1, the reading count is followed by the {@link FixedRecords}, the descriptors and
 * the checksum, and a column chunk has no trailer.
 */
final class TileWriter {
  private final int version;
  private final List<ColumnDescriptor> descriptors;
  private final List<EncodedChunk> chunks = new ArrayList<>();
  private long dataLength;

  TileWriter(TileFormat format, List<ColumnDescriptor> emptyDescriptors) {
    version = format.getVersion();
    descriptors = new ArrayList<>(emptyDescriptors);
  }

  void addChunk(EncodedChunk chunk) {
    chunks.add(chunk);
    for (int column = 0; column < descriptors.size(); column++) {
      EncodedChunk.Column entry = chunk.columns().get(column);
      descriptors.set(column, descriptors.get(column).include(entry.statistics()));
      dataLength += version == 1 ? entry.contents().remaining() : entry.getStoredLength();
    }
    checkLimits(0);
  }

  @SuppressWarnings("ByteBufferBackingArray") // allocateTile allocates the array.
  byte[] finish(int sourceReadingCount) {
    EncodedChunk.Column[] entries = sortEntries();
    if (version == 1) {
      ByteBuffer tile = allocateTile(createVersionOneIndex(sourceReadingCount, entries));
      for (EncodedChunk.Column entry : entries) {
        tile.put(entry.contents().duplicate());
      }
      return tile.array();
    }
    int salt = computeFirstSalt(entries);
    ByteBuffer tile = allocateTile(createIndex(sourceReadingCount, salt));
    for (EncodedChunk.Column entry : entries) {
      ByteBuffer stored = tile.slice(tile.position(), entry.getStoredLength());
      tile.put(entry.contents().duplicate()).putInt(0);
      ChecksumTrailer.writeTrailer(stored, salt++);
    }
    return tile.array();
  }

  /** Returns a buffer of the tile's length, positioned after {@code index}. */
  private ByteBuffer allocateTile(ByteBuffer index) {
    checkLimits(index.remaining());
    return ByteBuffer.allocate(index.remaining() + (int) dataLength).put(index);
  }

  private ByteWriter encodeDescriptors() {
    ByteWriter output = new ByteWriter();
    for (int column = 0; column < descriptors.size(); column++) {
      descriptors.get(column).writeTo(output, column, version);
    }
    return output;
  }

  private ByteBuffer createVersionOneIndex(int sourceReadingCount, EncodedChunk.Column[] entries) {
    ByteWriter descriptorBytes = encodeDescriptors();
    int indexLength =
        TileHeader.LENGTH
            + chunks.size() * FixedRecords.CHUNK_BYTES
            + entries.length * FixedRecords.ENTRY_BYTES
            + descriptorBytes.getLength()
            + Integer.BYTES;
    ByteWriter body = new ByteWriter();
    FixedRecords.writeRecords(chunks, entries, indexLength, body);
    body.writeBytes(descriptorBytes.getBytes());
    return new TileHeader(
            version, descriptors.size(), indexLength, chunks.size(), sourceReadingCount)
        .createIndex(body.getBytes());
  }

  private ByteBuffer createIndex(int sourceReadingCount, int firstSalt) {
    ByteWriter descriptorBytes = encodeDescriptors();
    ByteWriter body = new ByteWriter();
    body.writeInt(descriptorBytes.getLength()).writeBytes(descriptorBytes.getBytes());
    PackedRecords.writeRecords(
        chunks.stream().map(EncodedChunk::toRecord).toList(),
        descriptors.size(),
        this::listEntries,
        firstSalt,
        body);
    return TileHeader.createPaddedIndex(
        version,
        descriptors.size(),
        chunks.size(),
        sourceReadingCount,
        chunks.size() * descriptors.size(),
        body);
  }

  private List<PackedRecords.Entry> listEntries(int column) {
    ValueConverter converter = descriptors.get(column).converter();
    return chunks.stream()
        .map(chunk -> chunk.columns().get(column))
        .map(
            entry ->
                new PackedRecords.Entry(
                    entry.getStoredLength(), entry.statistics(), entry.bits(), converter))
        .toList();
  }

  /** Hashes all contents, so that a column chunk of another tile fails its checksum in this one. */
  private static int computeFirstSalt(EncodedChunk.Column[] entries) {
    CRC32C checksum = new CRC32C();
    for (EncodedChunk.Column entry : entries) {
      checksum.update(entry.contents().duplicate());
    }
    return (int) checksum.getValue();
  }

  private EncodedChunk.Column[] sortEntries() {
    EncodedChunk.Column[] sorted = new EncodedChunk.Column[chunks.size() * descriptors.size()];
    for (int chunk = 0; chunk < chunks.size(); chunk++) {
      for (int column = 0; column < descriptors.size(); column++) {
        sorted[TileIndex.getEntryIndex(chunk, column, chunks.size())] =
            chunks.get(chunk).columns().get(column);
      }
    }
    return sorted;
  }

  private void checkLimits(int indexLength) {
    if (indexLength > TileIndex.MAX_INDEX_BYTES
        || indexLength + dataLength > TileIndex.MAX_TILE_BYTES
        || chunks.size() * descriptors.size() > TileIndex.MAX_ENTRY_COUNT) {
      throw new KelvinException(
          ErrorCode.TOO_LARGE,
          ("the tile exceeds the limit of %d bytes, %d bytes of index, or %d column chunks; split"
                  + " the file or select fewer variables")
              .formatted(
                  TileIndex.MAX_TILE_BYTES, TileIndex.MAX_INDEX_BYTES, TileIndex.MAX_ENTRY_COUNT));
    }
  }
}
