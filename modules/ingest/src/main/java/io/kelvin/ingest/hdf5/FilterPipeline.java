package io.kelvin.ingest.hdf5;

import io.kelvin.ingest.source.BlockBuffer;
import io.kelvin.ingest.source.BytePlanes;
import io.kelvin.ingest.source.Decompressors;
import io.kelvin.ingest.source.Failures;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The filters of a chunked dataset, in the order in which the writer applied them. */
record FilterPipeline(List<Filter> filters) {
  /** Reverses one filter on a chunk that is finally {@code chunkBytes} long. */
  interface Filter {
    void decode(BlockBuffer buffer, long chunkBytes);
  }

  private static final int DEFLATE = 1;
  private static final int SHUFFLE = 2;
  private static final int FLETCHER32 = 3;
  private static final int SZIP = 4;
  private static final int LZF = 32000;
  private static final int ZSTD = 32015;

  private static final Map<Integer, String> UNSUPPORTED_NAMES =
      Map.of(
          5,
          "nbit",
          6,
          "scaleoffset",
          307,
          "bzip2",
          32001,
          "blosc",
          32004,
          "lz4",
          32008,
          "bitshuffle");

  static FilterPipeline parse(@Nullable Cursor message) {
    List<Filter> filters = new ArrayList<>();
    if (message != null) {
      int version = message.readByte();
      int filterCount = message.readByte();
      message.skip(version == 1 ? 6 : 0);
      for (int index = 0; index < filterCount; index++) {
        int id = message.readShort();
        int nameBytes = version == 1 || id >= 256 ? message.readShort() : 0;
        int[] parameters = new int[message.skip(2).readShort()];
        message.skip(nameBytes);
        for (int parameter = 0; parameter < parameters.length; parameter++) {
          parameters[parameter] = (int) message.readInt();
        }
        message.skip(version == 1 ? parameters.length % 2 * 4 : 0);
        filters.add(createFilter(id, parameters));
      }
    }
    return new FilterPipeline(filters);
  }

  /** Returns a bound on the stored size of a chunk, which filters may have expanded. */
  static long getMaxEncodedBytes(long chunkBytes) {
    return 2 * chunkBytes + 1024;
  }

  void decode(BlockBuffer buffer, int skippedFilters, long chunkBytes) {
    for (int index = filters.size() - 1; index >= 0; index--) {
      if ((skippedFilters & (1 << index)) == 0) {
        filters.get(index).decode(buffer, chunkBytes);
      }
    }
  }

  private static Filter createFilter(int id, int[] parameters) {
    return switch (id) {
      case DEFLATE -> createDecompressor(Decompressors::inflate);
      case ZSTD -> createDecompressor(Decompressors::decompressZstd);
      case LZF -> createDecompressor(FilterPipeline::decompressLzf);
      case SZIP -> createDecompressor(new SzipDecoder(parameters));
      case SHUFFLE -> (buffer, _) -> unshuffle(buffer, parameters[0]);
      case FLETCHER32 -> (buffer, _) -> verifyFletcher32(buffer);
      default ->
          throw Failures.createInvalid(
              "HDF5 filter %d (%s) is not supported; rewrite the file with deflate, as `h5repack -f GZIP=4` does"
                  .formatted(id, UNSUPPORTED_NAMES.getOrDefault(id, "unknown")));
    };
  }

  private static Filter createDecompressor(BlockBuffer.Step step) {
    // The checksum may have been appended before compression.
    return (buffer, chunkBytes) -> buffer.apply(step, chunkBytes + Cursor.CHECKSUM_BYTES);
  }

  private static void unshuffle(BlockBuffer buffer, int width) {
    if (width > 1) {
      buffer.apply(
          (input, length, output, _) -> {
            int shuffledBytes = length - length % width;
            BytePlanes.interleave(input, output, 0, length / width, width);
            System.arraycopy(input, shuffledBytes, output, shuffledBytes, length - shuffledBytes);
            return length;
          },
          buffer.getLength());
    }
  }

  private static void verifyFletcher32(BlockBuffer buffer) {
    int length = buffer.getLength() - Cursor.CHECKSUM_BYTES;
    int stored = ByteBuffer.wrap(buffer.getBytes()).order(ByteOrder.LITTLE_ENDIAN).getInt(length);
    if (!Checksums.matchesFletcher32(buffer.getBytes(), length, stored)) {
      throw Failures.createCorrupt("the Fletcher-32 checksum of a chunk does not match");
    }
    buffer.truncate(length);
  }

  /** Decodes h5py's LZF: runs of up to 32 literals, and matches within the last 8 KiB. */
  private static int decompressLzf(byte[] input, int length, byte[] output, int capacity) {
    ByteBuffer source = ByteBuffer.wrap(input, 0, length);
    ByteBuffer target = ByteBuffer.wrap(output, 0, capacity);
    while (source.hasRemaining()) {
      int control = source.get() & 0xFF;
      if (control < 32) {
        target.put(source.slice(source.position(), control + 1));
        source.position(source.position() + control + 1);
      } else {
        int count = 2 + (control >> 5) + (control >> 5 == 7 ? source.get() & 0xFF : 0);
        int distance = 1 + ((control & 31) << 8) + (source.get() & 0xFF);
        for (; count > 0; count--) {
          target.put(target.get(target.position() - distance));
        }
      }
    }
    return target.position();
  }
}
