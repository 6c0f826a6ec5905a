package io.kelvin.format;

import static io.kelvin.format.TileIndex.COARSE_LAT_COLUMN;
import static io.kelvin.format.TileIndex.COARSE_LON_COLUMN;
import static io.kelvin.format.TileIndex.LAT_COLUMN;
import static io.kelvin.format.TileIndex.LON_COLUMN;

import io.kelvin.core.ChecksumTrailer;
import io.kelvin.format.EncodedChunk.Column;
import io.kelvin.format.SegmentOrder.Source;
import java.nio.ByteBuffer;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The chunks of a segment in format version 4. They wait in a scratch file, because the index that
 * precedes them needs their lengths. No chunk is longer than in its input, so the input's lengths
 * bound both the scratch file and the segment.
 */
final class TranscodedChunks implements SegmentChunks {
  private static final List<Integer> POSITION_COLUMNS =
      List.of(LAT_COLUMN, LON_COLUMN, COARSE_LAT_COLUMN, COARSE_LON_COLUMN);

  private static final int BUFFER_LENGTH = 256 << 10;

  /** What has changed about one chunk. The arrays are by the input's columns. */
  private static final class Changes {
    final int[] offsets;
    final int[] lengths;
    final @Nullable Refinement[] refinements = new Refinement[2];
    final ValueStatistics[] coarseStatistics = new ValueStatistics[2];

    Changes(int columnCount) {
      offsets = new int[columnCount];
      lengths = new int[columnCount];
    }
  }

  private final SegmentWriter.Scratch scratch;
  private final IdentityHashMap<Source, Changes> changesBySource = new IdentityHashMap<>();
  private final ByteWriter pending = new ByteWriter();
  private int flushedLength;

  /** Transcodes the chunks, except those that are in version 4 already. */
  TranscodedChunks(List<Source> sources, SegmentWriter.Scratch scratch) {
    this.scratch = scratch;
    ChunkTranscoder transcoder = new ChunkTranscoder();
    for (Source source : sources) {
      if (source.getIndex().getVersion() < SegmentTable.DENSE_FORMAT_VERSION) {
        changesBySource.put(
            source,
            transcodeChunk(source, transcoder.new InputChunk(source.input(), source.chunk())));
      }
    }
    flushPending();
  }

  private Changes transcodeChunk(Source source, ChunkTranscoder.InputChunk chunk) {
    TileIndex index = source.getIndex();
    Changes changes = new Changes(index.getColumnCount());
    int spareLength = 0;
    for (int column = 0; column < index.getColumnCount(); column++) {
      spareLength += index.getContentLength(source.chunk(), column);
      if (!POSITION_COLUMNS.contains(column)) {
        spareLength -= appendColumn(chunk.transcodeColumn(column), column, changes);
      }
    }
    List<Column> positions = chunk.transcodeCoordinates();
    if (positions.stream().mapToInt(column -> column.contents().remaining()).sum() > spareLength) {
      positions = POSITION_COLUMNS.stream().map(chunk::copyColumn).toList();
    }
    for (int column = LAT_COLUMN; column <= LON_COLUMN; column++) {
      appendColumn(positions.get(column), column, changes);
      appendColumn(positions.get(2 + column), COARSE_LAT_COLUMN + column, changes);
      changes.refinements[column] = positions.get(column).refinement();
      changes.coarseStatistics[column] = positions.get(2 + column).statistics();
    }
    return changes;
  }

  /** Returns the length of the contents. */
  private int appendColumn(Column encoded, int column, Changes changes) {
    changes.offsets[column] = flushedLength + pending.getLength();
    changes.lengths[column] = encoded.contents().remaining();
    pending.writeBytes(encoded.contents().duplicate());
    if (pending.getLength() >= BUFFER_LENGTH) {
      flushPending();
    }
    return changes.lengths[column];
  }

  private void flushPending() {
    if (pending.getLength() > 0) {
      scratch.sink().writeRange(flushedLength, pending.getBytes());
    }
    flushedLength += pending.getLength();
    pending.clear();
  }

  @Override
  public PackedRecords.ChunkRecord getRecord(Source source) {
    PackedRecords.ChunkRecord record = SegmentChunks.super.getRecord(source);
    Changes changes = changesBySource.get(source);
    return changes == null
        ? record
        : new PackedRecords.ChunkRecord(
            record.shape(),
            changes.refinements[LAT_COLUMN],
            changes.refinements[LON_COLUMN],
            record.longitudes());
  }

  @Override
  public PackedRecords.Entry getEntry(Source source, int column) {
    PackedRecords.Entry entry = SegmentChunks.super.getEntry(source, column);
    Changes changes = changesBySource.get(source);
    return changes == null
        ? entry
        : new PackedRecords.Entry(
            changes.lengths[column] + ChecksumTrailer.LENGTH,
            TileIndex.isCoarse(column)
                ? Objects.requireNonNull(changes.coarseStatistics[column - COARSE_LAT_COLUMN])
                : entry.statistics(),
            entry.bits(),
            entry.converter());
  }

  @Override
  public ByteBuffer readContents(Source source, int column) {
    Changes changes = changesBySource.get(source);
    if (changes == null) {
      return SegmentChunks.super.readContents(source, column);
    }
    return changes.lengths[column] == 0
        ? ByteBuffer.allocate(0)
        : scratch.reader().readRange(changes.offsets[column], changes.lengths[column]);
  }
}
