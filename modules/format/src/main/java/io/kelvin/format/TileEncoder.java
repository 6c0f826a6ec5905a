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
  private static final int COORDINATE_COUNT = TileIndex.COORDINATE_NAMES.size();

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
          ColumnDescriptor.createEmpty(
              isVariable ? column.name() : TileIndex.COORDINATE_NAMES.get(index),
              isVariable ? column.units() : TileIndex.COORDINATE_UNITS.get(index),
              ValueConverter.forColumn(column)));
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
      }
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
