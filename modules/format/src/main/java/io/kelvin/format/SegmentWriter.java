package io.kelvin.format;

import io.kelvin.core.ChecksumTrailer;
import io.kelvin.core.Checksums;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.format.SegmentDescription.Member;
import io.kelvin.format.SegmentOrder.Source;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Copies chunks of tiles and of other segments into a segment of version 3, or transcodes them into
 * one of version 4 ({@link TranscodedChunks}).
 *
 * <pre>
 * index: as in {@link TileWriter}, with version 3 or 4, the reading count of the chunks, and the {@link
 *        SegmentTable} in place of the descriptors
 * column chunks, in the file order of a tile. Each has the encoding of any version up to the
 *        segment's, and a new trailer. That of a variable which the tile lacks has no value
 * the {@link SegmentDescription}
 * the blocks of the {@link SegmentParity}
 * </pre>
 *
 * <p>The salts of the trailers continue from the column chunks to the last block.
 */
public final class SegmentWriter {
  /** Receives a file's bytes in order, and must not keep the buffer. */
  public interface Sink {
    void writeRange(long offset, ByteBuffer bytes);
  }

  /** A temporary file of {@link SegmentLimits#getScratchLength} bytes. */
  public record Scratch(Sink sink, TileValidator.RangeReader reader) {}

  /** A bitmap without words. */
  private static final ByteBuffer ABSENT_CONTENTS = ByteBuffer.allocate(Short.BYTES);

  private final SegmentSchemas schemas = new SegmentSchemas();
  private final List<String> columnNames;
  private final SegmentOrder order;
  private final SegmentChunks chunks;
  private final int version;
  private final ByteBuffer description;
  private final int firstSalt;
  private final ByteBuffer index;
  private final SegmentParity parity;

  /**
   * Lays out the segment from the inputs' indexes alone. Throws TOO_LARGE beyond the {@link
   * SegmentLimits}. The inputs must select at least one chunk.
   */
  public SegmentWriter(SegmentDescription.Origin origin, List<SegmentInput> inputs) {
    this(origin, inputs, null);
  }

  /**
   * With a {@code scratch} file, first transcodes the chunks into it, and needs it until the end of
   * {@link #writeTo}. Throws CORRUPT_DATA if an input is corrupt.
   */
  public SegmentWriter(
      SegmentDescription.Origin origin, List<SegmentInput> inputs, @Nullable Scratch scratch) {
    List<Source> sources = new ArrayList<>();
    Map<Long, Member> members = new TreeMap<>();
    SegmentLimits limits = new SegmentLimits();
    for (SegmentInput input : inputs) {
      for (int chunk : input.chunks().stream().toArray()) {
        limits.addChunk(input.index(), chunk);
        sources.add(new Source(input, chunk, schemas.addView(input.index().findView(chunk))));
        members.put(input.getMember(chunk).version(), input.getMember(chunk));
      }
    }
    if (sources.isEmpty()) {
      throw new IllegalArgumentException("the inputs of a segment select no chunk");
    }
    checkLimit(limits.isWithinLimits(), sources.size());
    columnNames = schemas.listColumnNames();
    order = new SegmentOrder(sources);
    chunks =
        scratch == null ? SegmentChunks.UNCHANGED : new TranscodedChunks(order.chunks, scratch);
    version =
        sources.stream()
            .mapToInt(source -> source.getIndex().getVersion())
            .reduce(
                scratch == null ? SegmentTable.FORMAT_VERSION : SegmentTable.DENSE_FORMAT_VERSION,
                Math::max);
    includeCoarseStatistics();
    description = new SegmentDescription(origin, List.copyOf(members.values())).encode();
    // Repair holds a block in memory.
    checkLimit(description.remaining() <= TileIndex.MAX_INDEX_BYTES, sources.size());
    ByteBuffer table = encodeTable(List.copyOf(members.keySet()));
    // The members' content hashes and the order of their chunks determine every block.
    firstSalt =
        31 * Checksums.computeCrc32c(description.duplicate())
            + Checksums.computeCrc32c(table.duplicate());
    index = createIndex(table);
    long bodyLength = (long) index.remaining() + description.remaining() + ChecksumTrailer.LENGTH;
    for (String name : columnNames) {
      bodyLength += listEntries(name).stream().mapToLong(PackedRecords.Entry::storedLength).sum();
    }
    checkLimit(bodyLength <= TileIndex.MAX_TILE_BYTES / 64 * 62, sources.size());
    parity = new SegmentParity((int) bodyLength);
  }

  /** Transcoding can give quanta to a schema whose tiles had none. */
  private void includeCoarseStatistics() {
    for (Source source : order.chunks) {
      for (int column : List.of(TileIndex.COARSE_LAT_COLUMN, TileIndex.COARSE_LON_COLUMN)) {
        schemas.includeStatistics(
            source.schema(), columnNames.get(column), chunks.getEntry(source, column).statistics());
      }
    }
  }

  private static void checkLimit(boolean isWithinLimit, int chunkCount) {
    if (!isWithinLimit) {
      throw new KelvinException(
          ErrorCode.TOO_LARGE, "the " + chunkCount + " chunks exceed the limits of a segment");
    }
  }

  public int getLength() {
    return parity.getFileLength();
  }

  public int getIndexLength() {
    return index.remaining();
  }

  /** Writes the whole file. Throws CORRUPT_DATA if an input fails its checksum. */
  public void writeTo(Sink sink) {
    ParityOutput output = new ParityOutput(parity, firstSalt, sink);
    output.writeBytes(index);
    for (int column = 0; column < columnNames.size(); ) {
      int width = column == TileIndex.LAT_COLUMN || column == TileIndex.COARSE_LAT_COLUMN ? 2 : 1;
      for (Source source : order.chunks) {
        for (String name : columnNames.subList(column, column + width)) {
          output.writeBlock(readContents(source, name));
        }
      }
      column += width;
    }
    output.writeBlock(description);
    output.writeParity();
  }

  private ByteBuffer readContents(Source source, String name) {
    int column = source.getIndex().findView(source.chunk()).getColumnIndex(name);
    return column < 0 ? ABSENT_CONTENTS : chunks.readContents(source, column);
  }

  private ByteBuffer encodeTable(List<Long> versions) {
    ByteWriter table = new ByteWriter();
    table.writeInt(description.remaining() + ChecksumTrailer.LENGTH);
    columnNames.stream().skip(TileIndex.FIRST_VARIABLE_COLUMN).forEach(table::writeString);
    table.writeInt(schemas.getSchemaCount());
    for (int schema = 0; schema < schemas.getSchemaCount(); schema++) {
      for (int column = 0; column < columnNames.size(); column++) {
        ColumnDescriptor descriptor = schemas.getDescriptor(schema, columnNames.get(column));
        if (SegmentTable.isAbsent(descriptor)) {
          table.writeByte(0);
        } else {
          descriptor.writeTo(table.writeByte(1), column, SegmentTable.FORMAT_VERSION);
        }
      }
    }
    PackedRecords.writeArray(versions, Long::longValue, table.writeInt(versions.size()));
    PackedRecords.writeArray(
        order.sectionEnds, Integer::longValue, table.writeInt(order.sectionEnds.size()));
    PackedRecords.writeArray(order.chunks, Source::schema, table);
    PackedRecords.writeArray(
        order.chunks,
        source ->
            Collections.binarySearch(versions, source.input().getMember(source.chunk()).version()),
        table);
    PackedRecords.writeArray(
        order.chunks, source -> source.getIndex().getOriginalChunk(source.chunk()), table);
    return table.getBytes();
  }

  private ByteBuffer createIndex(ByteBuffer table) {
    List<PackedRecords.ChunkRecord> records = order.chunks.stream().map(chunks::getRecord).toList();
    ByteWriter body = new ByteWriter();
    body.writeInt(table.remaining()).writeBytes(table);
    PackedRecords.writeRecords(
        records,
        columnNames.size(),
        column -> listEntries(columnNames.get(column)),
        firstSalt,
        body);
    long weight =
        SegmentTable.getWeight(records.size(), columnNames.size(), schemas.getSchemaCount());
    int readingCount = records.stream().mapToInt(chunk -> chunk.shape().readingCount()).sum();
    return TileHeader.createPaddedIndex(
        version, columnNames.size(), records.size(), readingCount, (int) weight, body);
  }

  private List<PackedRecords.Entry> listEntries(String name) {
    return order.chunks.stream().map(source -> createEntry(source, name)).toList();
  }

  private PackedRecords.Entry createEntry(Source source, String name) {
    TileIndex view = source.getIndex().findView(source.chunk());
    int column = view.getColumnIndex(name);
    if (column < 0) {
      return new PackedRecords.Entry(
          ABSENT_CONTENTS.remaining() + ChecksumTrailer.LENGTH,
          ValueStatistics.ofMissing(view.getReadingCount(source.chunk())),
          BitSummary.UNKNOWN,
          SegmentTable.ABSENT.converter());
    }
    return chunks.getEntry(source, column);
  }
}
