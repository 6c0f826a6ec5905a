package io.kelvin.format;

import static io.kelvin.format.TileIndex.LAT_COLUMN;
import static io.kelvin.format.TileIndex.LON_COLUMN;
import static io.kelvin.format.TileIndex.TIME_COLUMN;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Encodes tiles, in the layout that {@link TileWriter} documents. */
public final class TileEncoder {
  private static final int COORDINATE_COUNT = TIME_COLUMN + 1;

  /** A source column, with the state that its encoding carries from chunk to chunk. */
  private record Source(
      PackedColumn column,
      MissingValueFilter filter,
      PlaneEncoder.SearchHistory lowHistory,
      PlaneEncoder.SearchHistory highHistory) {}

  private final List<Source> sources = new ArrayList<>();
  private final ColumnLoader loader;
  private final PlaneEncoder planeEncoder;
  private final CoordinateEncoder coordinateEncoder;
  private final TileWriter writer;
  private final ByteWriter columnBytes = new ByteWriter();

  /** One buffer for each coordinate; variables reuse that of time. */
  private final ColumnChunk[] buffers = new ColumnChunk[COORDINATE_COUNT];

  /** The readings of the current chunk that have an invalid coordinate. */
  private final int[] invalidReadings;

  private final Map<String, Long> removedByRangeCounts = new TreeMap<>();
  private long invalidCoordinateCount;

  private TileEncoder(
      TileData data, TileFormat format, int maxReadingCount, CoordinateQuantizer quantizer) {
    List<ColumnDescriptor> descriptors = new ArrayList<>();
    for (PackedColumn column : data.getColumns()) {
      int index = sources.size();
      sources.add(
          new Source(
              column,
              MissingValueFilter.forColumn(column, index),
              new PlaneEncoder.SearchHistory(),
              new PlaneEncoder.SearchHistory()));
      boolean isVariable = index >= COORDINATE_COUNT;
      descriptors.add(
          isVariable
              ? ColumnDescriptor.createEmpty(column)
              : ColumnDescriptor.createEmpty(
                  TileIndex.COORDINATE_NAMES.get(index),
                  TileIndex.COORDINATE_UNITS.get(index),
                  ValueConverter.forColumn(column)));
    }
    for (int column = TileIndex.COARSE_LAT_COLUMN;
        column <= TileIndex.COARSE_LON_COLUMN;
        column++) {
      descriptors.add(
          column,
          ColumnDescriptor.createEmpty(
              TileIndex.COORDINATE_NAMES.get(column),
              TileIndex.COORDINATE_UNITS.get(column),
              quantizer.converter));
    }
    writer = new TileWriter(format, descriptors);
    loader = new ColumnLoader(maxReadingCount);
    planeEncoder = new PlaneEncoder(ColumnChunk.getCapacity(maxReadingCount), format);
    coordinateEncoder =
        new CoordinateEncoder(
            format, quantizer, planeEncoder, ColumnChunk.getCapacity(maxReadingCount));
    invalidReadings = new int[maxReadingCount];
    for (int i = 0; i < buffers.length; i++) {
      buffers[i] = new ColumnChunk(maxReadingCount);
    }
  }

  /** Encodes {@code data} in the latest format. */
  public static EncodedTile encode(TileData data) {
    return encode(data, TileFormat.LATEST);
  }

  /** Returns the tile's bytes, which depend on the arguments alone. Thread-safe. */
  public static EncodedTile encode(TileData data, TileFormat format) {
    if (RectangleChunker.isApplicable(data.shape())) {
      return encodeChunks(
          data, format, RectangleChunker.createChunks(data.shape()), CoordinateQuantizer.DEFAULT);
    }
    PointChunker.Result points = PointChunker.createChunks(data, format);
    return encodeChunks(data, format, points.chunks(), points.quantizer());
  }

  private static EncodedTile encodeChunks(
      TileData data, TileFormat format, List<Chunk> chunks, CoordinateQuantizer quantizer) {
    int maxReadingCount =
        chunks.stream().mapToInt(chunk -> chunk.getShape().readingCount()).max().orElse(0);
    TileEncoder encoder = new TileEncoder(data, format, maxReadingCount, quantizer);
    chunks.forEach(encoder::encodeChunk);
    int readingCount = data.shape().getReadingCount();
    return new EncodedTile(
        encoder.writer.finish(readingCount),
        readingCount,
        encoder.invalidCoordinateCount,
        Collections.unmodifiableMap(encoder.removedByRangeCounts));
  }

  /** A chunk without valid coordinates is not stored, but its values are still counted. */
  private void encodeChunk(Chunk chunk) {
    ChunkShape shape = chunk.getShape();
    for (int column = 0; column < COORDINATE_COUNT; column++) {
      Source source = sources.get(column);
      loader.loadColumn(source.column(), source.filter(), chunk, buffers[column]);
    }
    int invalidCount = findInvalidReadings(shape.readingCount());
    invalidCoordinateCount += invalidCount;
    List<EncodedChunk.Column> columns = new ArrayList<>();
    List<EncodedChunk.Column> coarseColumns = new ArrayList<>();
    for (int column = 0; column < sources.size(); column++) {
      Source source = sources.get(column);
      ColumnChunk buffer = buffers[Math.min(column, TIME_COLUMN)];
      if (column >= COORDINATE_COUNT) {
        long removedCount = loader.loadColumn(source.column(), source.filter(), chunk, buffer);
        if (removedCount > 0) {
          removedByRangeCounts.merge(source.column().name(), removedCount, Long::sum);
        }
      }
      if (invalidCount < shape.readingCount()) {
        markInvalidReadings(buffer, invalidCount, shape.readingCount());
        ValueStatistics statistics =
            ValueStatistics.measureValues(buffer.values, shape.readingCount());
        if (column <= LON_COLUMN) {
          ValueConverter converter = ValueConverter.forColumn(source.column());
          CoordinateEncoder.Columns coordinate =
              coordinateEncoder.encodeColumns(
                  new CoordinateEncoder.Input(
                      column, converter, buffer, shape, chunk instanceof Chunk.Points, statistics),
                  () -> encodeColumnChunk(source, buffer, shape, statistics));
          columns.add(coordinate.exact());
          coarseColumns.add(coordinate.coarse());
        } else {
          BitSummary bits =
              BitSummary.measureValues(
                  ValueConverter.forColumn(source.column()), buffer.values, shape.readingCount());
          columns.add(encodeColumnChunk(source, buffer, shape, statistics).withBits(bits));
        }
      }
    }
    if (!columns.isEmpty()) {
      LongitudeRange longitudes =
          LongitudeRange.enclose(
              buffers[LON_COLUMN].values,
              shape.readingCount(),
              columns.get(LON_COLUMN).statistics());
      columns.addAll(
          TileIndex.COARSE_LAT_COLUMN,
          chunk instanceof Chunk.Points points && points.isInZOrder()
              ? coordinateEncoder.combineCoarseColumns(
                  columns, coarseColumns, buffers[LAT_COLUMN].validity, shape)
              : coarseColumns);
      writer.addChunk(new EncodedChunk(shape, longitudes, columns));
    }
  }

  private int findInvalidReadings(int count) {
    int invalidCount = 0;
    for (int start = 0; start < count; start += Integer.SIZE) {
      int invalidBits =
          ~(buffers[LAT_COLUMN].validity.getWord(start)
              & buffers[LON_COLUMN].validity.getWord(start)
              & buffers[TIME_COLUMN].validity.getWord(start));
      invalidBits &= -1 >>> Math.max(0, start + Integer.SIZE - count);
      for (; invalidBits != 0; invalidBits &= invalidBits - 1) {
        invalidReadings[invalidCount++] = start + Integer.numberOfTrailingZeros(invalidBits);
      }
    }
    return invalidCount;
  }

  private void markInvalidReadings(ColumnChunk buffer, int invalidCount, int count) {
    if (invalidCount > 0) {
      for (int i = 0; i < invalidCount; i++) {
        buffer.values[invalidReadings[i]] = Double.NaN;
      }
      buffer.validity.assign(buffer.values, count);
    }
  }

  private EncodedChunk.Column encodeColumnChunk(
      Source source, ColumnChunk buffer, ChunkShape shape, ValueStatistics statistics) {
    PackedType type = source.column().type();
    columnBytes.clear();
    buffer.validity.writeTo(columnBytes, shape.getPageLength());
    if (buffer.validity.getPresentCount() > 0) {
      double spread = statistics.max() - statistics.min();
      double floatSpread =
          PlaneEncoder.getFloatSpread(type, source.column().packing().scale(), spread);
      planeEncoder.writePlane(
          buffer.keys, buffer.validity, shape, floatSpread, source.lowHistory(), columnBytes);
      if (type.getPlaneCount() == 2) {
        planeEncoder.writePlane(
            buffer.highKeys, buffer.validity, shape, Double.NaN, source.highHistory(), columnBytes);
      }
    }
    return EncodedChunk.Column.copyOf(columnBytes, statistics, null);
  }
}
