package io.kelvin.ingest.zarr;

import io.kelvin.core.Json;
import io.kelvin.ingest.source.BlockBuffer;
import io.kelvin.ingest.source.BytePlanes;
import io.kelvin.ingest.source.Decompressors;
import io.kelvin.ingest.source.Failures;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Map;
import java.util.zip.CRC32C;
import java.util.zip.GZIPInputStream;

/** The decoders of the codecs from bytes to bytes, by their names in either version of Zarr. */
final class ByteCodecs {
  private ByteCodecs() {}

  static BlockBuffer.Step createDecoder(String name, Map<String, Object> configuration) {
    return switch (name) {
      case "blosc" -> Blosc::decompress;
      case "zstd" -> Decompressors::decompressZstd;
      case "zlib" -> Decompressors::inflate;
      case "gzip" -> ByteCodecs::decompressGzip;
      case "lz4" -> ByteCodecs::decompressLz4;
      case "crc32c" -> {
        if (Json.getString(configuration, "location", "end").equals("start")) {
          throw Failures.createInvalid("the codec crc32c is supported only with the location end");
        }
        yield ByteCodecs::verifyChecksum;
      }
      case "shuffle" -> {
        int width = (int) Math.clamp(Json.getLong(configuration, "elementsize", 4), 1, 1 << 16);
        yield (input, length, output, _) -> {
          System.arraycopy(input, 0, output, 0, length);
          BytePlanes.interleave(input, output, 0, length / width, width);
          return length;
        };
      }
      default -> throw Failures.createInvalid("the codec '" + name + "' is not supported");
    };
  }

  private static int decompressGzip(byte[] input, int length, byte[] output, int capacity) {
    try (InputStream stream =
        new GZIPInputStream(new ByteArrayInputStream(input, 0, length), 1 << 16)) {
      int count = stream.readNBytes(output, 0, capacity);
      if (stream.read() >= 0) {
        throw new IOException("it does not end within " + capacity + " bytes");
      }
      return count;
    } catch (IOException e) {
      throw Failures.createCorrupt("a gzip stream is invalid (" + e + ")");
    }
  }

  /** The block follows its decoded length, of 4 bytes. */
  private static int decompressLz4(byte[] input, int length, byte[] output, int capacity) {
    return Decompressors.decompressLz4(
        Arrays.copyOfRange(input, 4, length), length - 4, output, capacity);
  }

  private static int verifyChecksum(byte[] input, int length, byte[] output, int capacity) {
    CRC32C checksum = new CRC32C();
    checksum.update(input, 0, length - 4);
    int stated = ByteBuffer.wrap(input).order(ByteOrder.LITTLE_ENDIAN).getInt(length - 4);
    if ((int) checksum.getValue() != stated || length - 4 > capacity) {
      throw Failures.createCorrupt("the CRC-32C checksum does not match");
    }
    System.arraycopy(input, 0, output, 0, length - 4);
    return length - 4;
  }
}
