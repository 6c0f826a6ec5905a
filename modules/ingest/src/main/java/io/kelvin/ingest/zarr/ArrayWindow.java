package io.kelvin.ingest.zarr;

import io.kelvin.core.KelvinException;
import io.kelvin.ingest.source.ArrayStorage;
import io.kelvin.ingest.source.BlockBuffer;
import io.kelvin.ingest.source.ChunkGrid;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.NumericArray;
import java.nio.BufferOverflowException;
import java.nio.BufferUnderflowException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** The part of an array that starts at the index {@code start} and has the shape {@code extent}. */
final class ArrayWindow implements ArrayStorage {
  private static final long MAX_CHUNK_COUNT = 1 << 20;
  private static final long MAX_FETCHED_BYTES = 64 << 20;

  /** Resolving a layout reads an axis several times, so one of up to this length is cached. */
  private static final long MAX_CACHED_LENGTH = 1 << 16;

  private record Chunk(long[] origin, Optional<byte[]> bytes) {}

  private final StoreObjects objects;
  private final ArrayMetadata array;
  private final DataType type;
  private final long[] start;
  private final long[] extent;
  private final Map<String, Optional<byte[]>> cachedChunks = new ConcurrentHashMap<>();

  ArrayWindow(
      StoreObjects objects, ArrayMetadata array, DataType type, long[] start, long[] extent) {
    this.objects = objects;
    this.array = array;
    this.type = type;
    this.start = start;
    this.extent = extent;
  }

  private ChunkCodec createCodec() {
    return new ChunkCodec(array.codecs(), array.chunkShape(), type.packedType());
  }

  @Override
  public void checkSupported() {
    createCodec();
  }

  @Override
  public boolean hasDefaultFillValue() {
    return false;
  }

  @Override
  public long getBufferBytes() {
    long chunkBytes = createCodec().getMaxEncodedBytes();
    return (2 * getRequestCount(chunkBytes) + 3) * chunkBytes;
  }

  private static int getRequestCount(long chunkBytes) {
    return Math.clamp(MAX_FETCHED_BYTES / chunkBytes, 1, StoreObjects.MAX_REQUEST_COUNT);
  }

  Stream<String> streamKeys() {
    return streamOrigins().map(array::formatKey);
  }

  /** Returns a checksum of each chunk's stored bytes, whatever their codec. */
  String hashChunks() {
    return streamKeys()
        .map(key -> objects.readObject(key, BlockBuffer.MAX_BYTES))
        .map(
            bytes -> {
              CRC32C checksum = new CRC32C();
              bytes.ifPresent(checksum::update);
              return checksum.getValue();
            })
        .toList()
        .toString();
  }

  /** Returns the origins of the chunks that intersect the window, in row-major order. */
  private Stream<long[]> streamOrigins() {
    long[] chunkShape = array.chunkShape();
    long[] counts = new long[extent.length];
    Arrays.setAll(
        counts,
        axis ->
            extent[axis] == 0
                ? 0
                : Math.ceilDiv(start[axis] % chunkShape[axis] + extent[axis], chunkShape[axis]));
    long chunkCount = NumericArray.countElements(counts);
    if (chunkCount > MAX_CHUNK_COUNT) {
      throw Failures.createTooLarge(
          "%s has %d chunks in one tile; the limit is %d"
              .formatted(array.path(), chunkCount, MAX_CHUNK_COUNT));
    }
    return LongStream.range(0, chunkCount)
        .mapToObj(
            number -> {
              long[] origin = new long[counts.length];
              long remainder = number;
              for (int axis = counts.length - 1; axis >= 0; remainder /= counts[axis--]) {
                origin[axis] =
                    (start[axis] / chunkShape[axis] + remainder % counts[axis]) * chunkShape[axis];
              }
              return origin;
            });
  }

  /**
   * An absent chunk holds the fill value, which is a reading unless an attribute makes it missing.
   */
  @Override
  public BitSet read(NumericArray target, long[] shape) {
    ChunkCodec codec = createCodec();
    target.fill(0, target.getLength(), type.parseFillValue(array.fillValue()));
    ChunkGrid grid = new ChunkGrid(target, extent, codec.getInnerShape());
    long maxBytes = codec.getMaxEncodedBytes();
    streamOrigins()
        .gather(
            Gatherers.mapConcurrent(
                getRequestCount(maxBytes),
                origin -> new Chunk(origin, fetchChunk(origin, maxBytes))))
        .forEachOrdered(
            chunk -> chunk.bytes.ifPresent(bytes -> copyChunk(bytes, chunk.origin, codec, grid)));
    return new BitSet();
  }

  private Optional<byte[]> fetchChunk(long[] origin, long maxBytes) {
    String key = array.formatKey(origin);
    Optional<byte[]> bytes =
        cachedChunks.containsKey(key) ? cachedChunks.get(key) : objects.readObject(key, maxBytes);
    if (extent.length <= 1 && NumericArray.countElements(extent) <= MAX_CACHED_LENGTH) {
      cachedChunks.put(key, bytes);
    }
    return bytes;
  }

  private void copyChunk(byte[] bytes, long[] origin, ChunkCodec codec, ChunkGrid grid) {
    long[] innerShape = codec.getInnerShape();
    long[] relative =
        IntStream.range(0, origin.length).mapToLong(axis -> origin[axis] - start[axis]).toArray();
    try {
      codec.decodeChunks(
          bytes,
          relative,
          inner ->
              IntStream.range(0, inner.length)
                  .allMatch(
                      axis -> inner[axis] < extent[axis] && inner[axis] + innerShape[axis] > 0),
          (inner, values) -> grid.copyChunk(values, codec.getByteOrder(), inner, extent));
    } catch (KelvinException failure) {
      throw Failures.addContext("chunk " + array.formatKey(origin), failure);
    } catch (BufferUnderflowException
        | BufferOverflowException
        | IndexOutOfBoundsException
        | IllegalArgumentException failure) {
      throw Failures.createCorrupt(
          "chunk %s cannot be decoded (%s)".formatted(array.formatKey(origin), failure));
    }
  }
}
