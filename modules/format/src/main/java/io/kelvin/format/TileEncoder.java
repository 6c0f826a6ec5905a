package io.kelvin.format;

import static io.kelvin.format.TileIndex.LAT_COLUMN;
import static io.kelvin.format.TileIndex.LON_COLUMN;
import static io.kelvin.format.TileIndex.TIME_COLUMN;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Encodes tiles, in the layout that {@link TileWriter} documents. */
public final class TileEncoder {
  private static final int COORDINATE_COUNT = TIME_COLUMN + 1;

  /** A coarse column that saves less than this many bytes, or a third, is not stored. */
  private static final int MIN_COARSE_SAVING_BYTES = 512;

  /** A source column, with the state that its encoding carries from chunk to chunk. */
  private record Source(
      PackedColumn column,
      MissingValueFilter filter,
      PlaneEncoder.SearchHistory lowHistory,
      PlaneEncoder.SearchHistory highHistory) {}

  private final List<Source> sources = new ArrayList<>();
  private final ColumnLoader loader;
  private final PlaneEncoder planeEncoder;
  private final TileWriter writer;
  private final ByteWriter columnBytes = new ByteWriter();

  /** One buffer for each coordinate; variables reuse that of time. */
  private final ColumnChunk[] buffers = new ColumnChunk[COORDINATE_COUNT];

  /** For lat and lon, the encoded length in the current chunk and the coarse column's history. */
  private final int[] coordinateLengths = new int[2];

  private final PlaneEncoder.SearchHistory[] coarseHistories = {
    new PlaneEncoder.SearchHistory(), new PlaneEncoder.SearchHistory()
  };

  /** The readings of the current chunk that have an invalid coordinate. */
  private final int[] invalidReadings;

  private final Map<String, Long> removedByRangeCounts = new TreeMap<>();
  private long invalidCoordinateCount;

  private TileEncoder(TileData data, int maxReadingCount) {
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
              CoordinateQuantizer.CONVERTER));
    }
    writer = new TileWriter(descriptors);
    loader = new ColumnLoader(maxReadingCount);
    planeEncoder = new PlaneEncoder(ColumnChunk.getCapacity(maxReadingCount));
    invalidReadings = new int[maxReadingCount];
    for (int i = 0; i < buffers.length; i++) {
      buffers[i] = new ColumnChunk(maxReadingCount);
    }
  }

  /** Returns the tile's bytes, which depend on {@code data} alone. Thread-safe. */
  public static EncodedTile encode(TileData data) {
    List<Chunk> chunks =
        RectangleChunker.isApplicable(data.shape())
            ? RectangleChunker.createChunks(data.shape())
            : PointChunker.createChunks(data);
    int maxReadingCount =
        chunks.stream().mapToInt(chunk -> chunk.getShape().readingCount()).max().orElse(0);
    TileEncoder encoder = new TileEncoder(data, maxReadingCount);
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
        if (column == LON_COLUMN) {
          writer.addChunk(
              shape, LongitudeRange.enclose(buffer.values, shape.readingCount(), statistics));
        }
        writeColumnChunk(source, buffer, shape, statistics);
        if (column < TIME_COLUMN) {
          coordinateLengths[column] = columnBytes.getLength();
        } else if (column == TIME_COLUMN) {
          writeCoarseChunk(LAT_COLUMN, shape);
          writeCoarseChunk(LON_COLUMN, shape);
        }
      }
    }
  }

  /** Overwrites the coordinate's buffer, whose own column has been written. */
  private void writeCoarseChunk(int coordinateColumn, ChunkShape shape) {
    ColumnChunk buffer = buffers[coordinateColumn];
    int count = shape.readingCount();
    int exactLength = coordinateLengths[coordinateColumn];
    int maxLength = Math.min(exactLength * 2 / 3, exactLength - MIN_COARSE_SAVING_BYTES);
    double limit = TileIndex.getGreatestValue(coordinateColumn);
    columnBytes.clear();
    if (maxLength > 0 && CoordinateQuantizer.quantize(buffer.values, count, limit, buffer.keys)) {
      buffer.validity.writeTo(columnBytes, shape.getPageLength());
      planeEncoder.writePlane(
          buffer.keys,
          buffer.validity,
          shape,
          Double.NaN,
          coarseHistories[coordinateColumn],
          columnBytes);
    }
    if (columnBytes.getLength() > 0 && columnBytes.getLength() <= maxLength) {
      CoordinateQuantizer.decodeKeys(buffer.keys, count, buffer.values);
    } else {
      Arrays.fill(buffer.values, 0, count, Double.NaN);
      buffer.validity.assign(buffer.values, count);
      columnBytes.clear();
      buffer.validity.writeTo(columnBytes, shape.getPageLength());
    }
    writer.addColumnChunk(
        columnBytes.getBytes(), ValueStatistics.measureValues(buffer.values, count));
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

  private void writeColumnChunk(
      Source source, ColumnChunk buffer, ChunkShape shape, ValueStatistics statistics) {
    PackedType type = source.column().type();
    columnBytes.clear();
    buffer.validity.writeTo(columnBytes, shape.getPageLength());
    if (buffer.validity.getPresentCount() > 0) {
      double spread = statistics.max() - statistics.min();
      double scale = Math.max(Math.abs(source.column().packing().scale()), Double.MIN_NORMAL);
      double floatSpread = type == PackedType.FLOAT32 ? spread / scale : Double.NaN;
      planeEncoder.writePlane(
          buffer.keys, buffer.validity, shape, floatSpread, source.lowHistory(), columnBytes);
      if (type.getPlaneCount() == 2) {
        planeEncoder.writePlane(
            buffer.highKeys, buffer.validity, shape, Double.NaN, source.highHistory(), columnBytes);
      }
    }
    writer.addColumnChunk(columnBytes.getBytes(), statistics);
  }
}
