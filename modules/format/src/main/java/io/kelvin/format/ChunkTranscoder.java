package io.kelvin.format;

import static io.kelvin.format.TileIndex.COARSE_LAT_COLUMN;
import static io.kelvin.format.TileIndex.COARSE_LON_COLUMN;
import static io.kelvin.format.TileIndex.LAT_COLUMN;
import static io.kelvin.format.TileIndex.LON_COLUMN;
import static io.kelvin.format.TileIndex.TIME_COLUMN;

import io.kelvin.core.ChecksumTrailer;
import io.kelvin.format.EncodedChunk.Column;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the columns of one stored chunk after another in format version 4. Keys, shapes and
 * statistics stay as they are. A column chunk keeps its encoding unless the saving repays the
 * longer decoding. Not thread-safe.
 */
final class ChunkTranscoder {
  /**
   * Rice codes must save a bit for this many values, or this share of the bytes. A bit from a hard
   * disk is worth about 2.5 ns of CPU time, and they add 0.3 ns; see journal/dense-codec.md.
   */
  private static final int MIN_SAVING_DIVISOR = 8;

  /** A shorter column chunk is not decoded. */
  private static final int MIN_TRANSCODED_LENGTH = 32;

  private static final int CAPACITY = ColumnChunk.getCapacity(TileIndex.MAX_CHUNK_READINGS);
  private static final ByteBuffer ABSENT_CONTENTS = ByteBuffer.allocate(Short.BYTES);

  private final ColumnDecoder decoder = new ColumnDecoder();
  private final double[] page = new double[ColumnDecoder.OUTPUT_LENGTH];
  private final ColumnChunk buffer = new ColumnChunk(TileIndex.MAX_CHUNK_READINGS);
  private final RiceEncoder riceEncoder = new RiceEncoder(CAPACITY);
  private final DenseColumnEncoder encoder = new DenseColumnEncoder(riceEncoder, CAPACITY);
  private final CoordinateRefiner refiner = new CoordinateRefiner(CAPACITY);
  private final int[][] quanta = new int[2][CAPACITY];
  private final ByteWriter output = new ByteWriter();

  /** By column name. */
  private final Map<String, DenseColumnEncoder.History> histories = new HashMap<>();

  /** One chunk of an input, whose columns are numbered as in that input. */
  final class InputChunk {
    private final SegmentInput input;
    private final int chunk;
    private final TileIndex view;
    private final ChunkShape shape;
    private final @Nullable ByteBuffer[] cachedBytes =
        new ByteBuffer[TileIndex.FIRST_VARIABLE_COLUMN + 1];
    private int cachedVariable;

    InputChunk(SegmentInput input, int chunk) {
      this.input = input;
      this.chunk = chunk;
      view = input.index().findView(chunk);
      shape = view.getChunkShape(chunk);
    }

    /** Returns a column chunk as it is stored. */
    Column copyColumn(int column) {
      return new Column(
          view.sliceContents(readColumn(column)),
          PackedRecords.Entry.copyOf(view, chunk, column).statistics(),
          view.getRefinement(chunk, column));
    }

    /** Transcodes a column chunk that has its own planes. The result is never longer. */
    Column transcodeColumn(int column) {
      Column stored = copyColumn(column);
      if (stored.contents().remaining() < MIN_TRANSCODED_LENGTH
          || stored.statistics().missingCount() == shape.readingCount()) {
        return stored;
      }
      loadColumn(column);
      return chooseColumn(stored, encodeBuffer(column));
    }

    /** Returns lat, lon and their two coarse columns, which can be longer than before. */
    List<Column> transcodeCoordinates() {
      if (view.hasZOrderCodes(chunk)) {
        return List.of(
            transcodeUnlessRefined(LAT_COLUMN),
            transcodeUnlessRefined(LON_COLUMN),
            transcodeZOrderCodes(),
            copyColumn(COARSE_LON_COLUMN));
      }
      CoordinateEncoder.Columns lat = transcodeCoordinate(LAT_COLUMN);
      CoordinateEncoder.Columns lon = transcodeCoordinate(LON_COLUMN);
      return List.of(lat.exact(), lon.exact(), lat.coarse(), lon.coarse());
    }

    /** Scattered points cannot be predicted, so their residuals stay in buckets. */
    private Column transcodeUnlessRefined(int column) {
      return view.getRefinement(chunk, column) == null
          ? transcodeColumn(column)
          : copyColumn(column);
    }

    private Column transcodeZOrderCodes() {
      int count = shape.readingCount();
      for (int column = LAT_COLUMN; column <= LON_COLUMN; column++) {
        loadColumn(COARSE_LAT_COLUMN + column);
        System.arraycopy(buffer.keys, 0, quanta[column], 0, count);
      }
      CoordinateQuantizer quantizer = view.getQuantizer();
      output.clear();
      buffer.validity.writeTo(output, shape.getPageLength());
      output.writeInt(quantizer.findQuantum(view.getMin(chunk, LAT_COLUMN)));
      output.writeInt(quantizer.findQuantum(view.getMin(chunk, LON_COLUMN)));
      ZOrderEncoder.computeResiduals(
          quanta[LAT_COLUMN], quanta[LON_COLUMN], buffer.validity, count, buffer.keys);
      riceEncoder.writeResiduals(buffer.keys, buffer.validity.getPresentCount(), false, 0, output);
      return chooseColumn(copyColumn(COARSE_LAT_COLUMN), output.copyBytes());
    }

    /** Decides again, with the shorter plain encoding, on the coarse column and the refinement. */
    private CoordinateEncoder.Columns transcodeCoordinate(int column) {
      Column stored = copyColumn(column);
      loadColumn(column);
      ByteBuffer dense = encodeBuffer(column);
      Column plain =
          stored.refinement() == null
              ? chooseColumn(stored, dense)
              : new Column(dense, stored.statistics(), null);
      CoordinateEncoder.Input coordinate =
          new CoordinateEncoder.Input(
              column,
              view.getConverter(column),
              buffer,
              shape,
              shape.rowLength() == Chunk.Points.ROW_LENGTH,
              stored.statistics());
      Column absent =
          new Column(ABSENT_CONTENTS, ValueStatistics.ofMissing(shape.readingCount()), null);
      int maxLength = CoordinateEncoder.getMaxCoarseLength(coordinate, plain.getStoredLength());
      if (maxLength <= 0) {
        return new CoordinateEncoder.Columns(plain, absent);
      }
      boolean touchesBoundary =
          !view.getQuantizer().quantize(buffer.values, shape.readingCount(), quanta[column]);
      Column coarse = encodeCoarse(column, stored.statistics());
      if (coarse.getStoredLength() > maxLength) {
        return new CoordinateEncoder.Columns(plain, absent);
      }
      // The disk reads a refined column whole even for an aligned grid if it touches a boundary, so
      // that is no reason for a higher limit.
      CoordinateRefiner.Limit limit =
          new CoordinateRefiner.Limit(
              plain.getStoredLength(),
              coarse.getStoredLength(),
              CoordinateRefiner.MAX_GROWTH_RATIO);
      Column refined =
          stored.refinement() == null
              ? refiner.encodeRefined(
                  coordinate, view.getQuantizer(), quanta[column], limit, touchesBoundary)
              : stored;
      return refined != null && limit.allowsLength(coordinate, refined.getStoredLength())
          ? new CoordinateEncoder.Columns(refined, coarse)
          : new CoordinateEncoder.Columns(plain, touchesBoundary ? absent : coarse);
    }

    private Column encodeCoarse(int column, ValueStatistics exactStatistics) {
      int coarseColumn = COARSE_LAT_COLUMN + column;
      ByteBuffer dense =
          encoder.encodeColumn(
              new DenseColumnEncoder.Input(
                  quanta[column],
                  quanta[column],
                  buffer.validity,
                  PackedType.INT32,
                  shape,
                  Double.NaN,
                  true),
              getHistory(coarseColumn));
      return view.hasQuanta(chunk, column)
          ? chooseColumn(copyColumn(coarseColumn), dense)
          : new Column(dense, view.getQuantizer().deriveStatistics(exactStatistics), null);
    }

    private Column chooseColumn(Column stored, ByteBuffer dense) {
      int length = stored.contents().remaining() + ChecksumTrailer.LENGTH;
      int valueCount = buffer.validity.getPresentCount();
      int minSaving = Math.min(length, valueCount / Byte.SIZE) / MIN_SAVING_DIVISOR;
      return stored.contents().remaining() - dense.remaining() > minSaving
          ? new Column(dense, stored.statistics(), null)
          : stored;
    }

    /** Encodes the column chunk that was loaded last. */
    private ByteBuffer encodeBuffer(int column) {
      ValueConverter converter = view.getConverter(column);
      // A scan maps an axis once for each row or position, which a surface would prevent.
      boolean isAxis =
          decoder.dependsOnlyOn(ColumnDecoder.Dimension.ROW)
              || decoder.dependsOnlyOn(ColumnDecoder.Dimension.POSITION);
      double spread = view.getMax(chunk, column) - view.getMin(chunk, column);
      return encoder.encodeColumn(
          new DenseColumnEncoder.Input(
              buffer.keys,
              buffer.highKeys,
              buffer.validity,
              converter.type(),
              shape,
              PlaneEncoder.getFloatSpread(converter.type(), converter.scale(), spread),
              column <= TIME_COLUMN && !isAxis),
          getHistory(column));
    }

    private DenseColumnEncoder.History getHistory(int column) {
      return histories.computeIfAbsent(
          view.getColumnName(column), _ -> new DenseColumnEncoder.History());
    }

    /** Decodes a column chunk that has a value into {@link #buffer}. */
    private void loadColumn(int column) {
      decoder.open(view, chunk, column, this::readColumn);
      boolean hasHighKeys = view.getConverter(column).type().getPlaneCount() == 2;
      for (int start = 0, length; (length = decoder.read(page)) > 0; start += length) {
        System.arraycopy(page, 0, buffer.values, start, length);
        System.arraycopy(decoder.getKeys(), 0, buffer.keys, start, length);
        if (hasHighKeys) {
          System.arraycopy(decoder.getHighKeys(), 0, buffer.highKeys, start, length);
        }
      }
      buffer.validity.assign(buffer.values, shape.readingCount());
      int presentCount = shape.readingCount() - view.getMissingCount(chunk, column);
      Corruption.checkRange(
          "a column chunk's value count",
          buffer.validity.getPresentCount(),
          Math.max(1, presentCount),
          presentCount);
    }

    /** Keeps the bytes of the coordinates and of the last variable, which are read twice. */
    private ByteBuffer readColumn(int column) {
      int slot = Math.min(column, TileIndex.FIRST_VARIABLE_COLUMN);
      ByteBuffer bytes = cachedBytes[slot];
      if (bytes == null || (slot == TileIndex.FIRST_VARIABLE_COLUMN && column != cachedVariable)) {
        bytes = input.readColumn(chunk, column);
        cachedBytes[slot] = bytes;
        cachedVariable = slot == TileIndex.FIRST_VARIABLE_COLUMN ? column : cachedVariable;
      }
      return bytes;
    }
  }
}
