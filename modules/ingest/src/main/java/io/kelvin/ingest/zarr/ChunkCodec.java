package io.kelvin.ingest.zarr;

import io.kelvin.core.Json;
import io.kelvin.format.PackedType;
import io.kelvin.ingest.source.BlockBuffer;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.NumericArray;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a chunk, or the inner chunks of a shard, by a list of codecs in the form of version 3.
 */
final class ChunkCodec {
  /** An inner chunk that was never written has this offset in its shard's index. */
  private static final long ABSENT_OFFSET = -1;

  private record Sharding(
      ChunkCodec chunks, ChunkCodec index, int indexBytes, boolean isIndexFirst) {}

  private final long[] shape;
  private final int width;
  private final List<BlockBuffer.Step> decoders = new ArrayList<>();
  private ByteOrder order = ByteOrder.LITTLE_ENDIAN;
  private @Nullable Sharding sharding;

  /** The chunk's axis for each stored axis, or null if they are the same. */
  private int @Nullable [] storedAxes;

  ChunkCodec(List<Object> codecs, long[] shape, PackedType type) {
    this.shape = shape;
    width = type.getByteCount();
    if (getMaxEncodedBytes() > BlockBuffer.MAX_BYTES) {
      throw Failures.createTooLarge("a chunk of shape " + Arrays.toString(shape) + " is too large");
    }
    for (Object json : codecs) {
      ZarrExtension codec = ZarrExtension.parse(json, "a codec");
      Map<String, Object> configuration = codec.configuration();
      String name = codec.name().replaceFirst("^numcodecs\\.", "");
      switch (name) {
        case "bitround", "quantize" -> {} // They only round the values that are written.
        case "bytes" ->
            order =
                Json.getString(configuration, "endian", "little").equals("big")
                    ? ByteOrder.BIG_ENDIAN
                    : ByteOrder.LITTLE_ENDIAN;
        case "transpose" -> addTransposition(ArrayMetadata.getLongs(configuration, "order"));
        case "sharding_indexed" -> sharding = parseSharding(configuration, type);
        default -> decoders.addFirst(ByteCodecs.createDecoder(name, configuration));
      }
    }
  }

  private void addTransposition(long[] axes) {
    int[] previous = storedAxes == null ? IntStream.range(0, shape.length).toArray() : storedAxes;
    if (axes.length != shape.length || Arrays.stream(axes).distinct().count() != axes.length) {
      throw Failures.createCorrupt("the transposition is " + Arrays.toString(axes));
    }
    storedAxes = Arrays.stream(axes).mapToInt(axis -> previous[Math.toIntExact(axis)]).toArray();
  }

  private Sharding parseSharding(Map<String, Object> configuration, PackedType type) {
    long[] innerShape = ArrayMetadata.getLongs(configuration, "chunk_shape");
    if (storedAxes != null
        || innerShape.length != shape.length
        || IntStream.range(0, shape.length)
            .anyMatch(axis -> innerShape[axis] == 0 || shape[axis] % innerShape[axis] != 0)) {
      throw Failures.createInvalid(
          "shards of shape %s are transposed, or no multiple of their chunks %s"
              .formatted(Arrays.toString(shape), Arrays.toString(innerShape)));
    }
    long entryCount =
        2 * NumericArray.countElements(shape) / NumericArray.countElements(innerShape);
    var index =
        new ChunkCodec(
            Json.getList(configuration, "index_codecs"), new long[] {entryCount}, PackedType.INT64);
    return new Sharding(
        new ChunkCodec(Json.getList(configuration, "codecs"), innerShape, type),
        index,
        (int) entryCount * Long.BYTES + Integer.BYTES * index.decoders.size(),
        Json.getString(configuration, "index_location", "end").equals("start"));
  }

  /** Returns the shape of the chunks that {@link #decodeChunks} yields. */
  long[] getInnerShape() {
    return sharding == null ? shape : sharding.chunks.getInnerShape();
  }

  ByteOrder getByteOrder() {
    return sharding == null ? order : sharding.chunks.getByteOrder();
  }

  /** Exceeds what any supported codec makes of incompressible values. */
  long getMaxEncodedBytes() {
    long count = NumericArray.countElements(shape);
    double innerCount = (double) count / NumericArray.countElements(getInnerShape());
    return (long) (1.02 * count * width + 1024 * innerCount);
  }

  /**
   * Passes the origin and the row-major bytes of each chunk in {@code encoded} to {@code consumer}.
   *
   * @param isNeeded tells by an inner chunk's origin whether to decode it
   */
  void decodeChunks(
      byte[] encoded,
      long[] origin,
      Predicate<long[]> isNeeded,
      BiConsumer<long[], byte[]> consumer) {
    if (sharding == null) {
      if (isNeeded.test(origin)) {
        consumer.accept(origin, decodeValues(encoded));
      }
      return;
    }
    byte[] shard = decodeBytes(encoded);
    if (shard.length < sharding.indexBytes) {
      throw Failures.createCorrupt("a shard is shorter than its index");
    }
    int indexStart = sharding.isIndexFirst ? 0 : shard.length - sharding.indexBytes;
    byte[] entries = Arrays.copyOfRange(shard, indexStart, indexStart + sharding.indexBytes);
    ByteBuffer index =
        ByteBuffer.wrap(sharding.index.decodeValues(entries)).order(sharding.index.order);
    long[] innerShape = sharding.chunks.shape;
    for (int number = 0; index.hasRemaining(); number++) {
      long offset = index.getLong();
      long length = index.getLong();
      if (offset == ABSENT_OFFSET && length == ABSENT_OFFSET) {
        continue;
      } else if (offset < 0 || length < 0 || length > shard.length - offset) {
        throw Failures.createCorrupt("a shard's index refers to bytes beyond its end");
      }
      long[] innerOrigin = origin.clone();
      long remainder = number;
      for (int axis = shape.length - 1; axis >= 0; axis--) {
        long count = shape[axis] / innerShape[axis];
        innerOrigin[axis] += remainder % count * innerShape[axis];
        remainder /= count;
      }
      sharding.chunks.decodeChunks(
          Arrays.copyOfRange(shard, (int) offset, (int) (offset + length)),
          innerOrigin,
          isNeeded,
          consumer);
    }
  }

  private byte[] decodeBytes(byte[] encoded) {
    byte[] bytes = encoded;
    for (BlockBuffer.Step decoder : decoders) {
      byte[] output = new byte[(int) getMaxEncodedBytes()];
      bytes = Arrays.copyOf(output, decoder.apply(bytes, bytes.length, output, output.length));
    }
    return bytes;
  }

  private byte[] decodeValues(byte[] encoded) {
    byte[] bytes = decodeBytes(encoded);
    long byteCount = NumericArray.countElements(shape) * width;
    if (bytes.length != byteCount) {
      throw Failures.createCorrupt(
          "it decodes to %d bytes instead of %d".formatted(bytes.length, byteCount));
    }
    return storedAxes == null ? bytes : restoreAxes(bytes, storedAxes);
  }

  private byte[] restoreAxes(byte[] stored, int[] axes) {
    int[] strides = new int[shape.length];
    for (int axis = shape.length - 1, stride = width; axis >= 0; stride *= (int) shape[axis--]) {
      strides[axis] = stride;
    }
    byte[] output = new byte[stored.length];
    int[] position = new int[shape.length];
    for (int source = 0, target = 0; source < stored.length; source += width) {
      System.arraycopy(stored, source, output, target, width);
      for (int index = axes.length - 1; index >= 0; index--) {
        int axis = axes[index];
        target += strides[axis];
        if (++position[axis] < shape[axis]) {
          break;
        }
        target -= position[axis] * strides[axis];
        position[axis] = 0;
      }
    }
    return output;
  }
}
