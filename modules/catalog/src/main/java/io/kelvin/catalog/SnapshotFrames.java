package io.kelvin.catalog;

import com.google.protobuf.ByteString;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.FeatureLevels;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The framing of a snapshot file, in big-endian 32-bit integers: the magic {@code KCAT} and the
 * format version, and then frames. A frame is its length, the length's complement, the CRC32C of
 * its bytes, and the bytes.
 */
final class SnapshotFrames {
  /** The format version at each feature level, from the first. */
  private static final List<Integer> VERSIONS_BY_LEVEL = List.of(4, 5, 6, 7, 7, 9, 9);

  /** No release has written it; see {@link FeatureLevels#RESERVED}. */
  private static final int RESERVED_VERSION = 8;

  private static final int FORMAT_VERSION = VERSIONS_BY_LEVEL.getLast();

  /** The bytes of a frame before its content. */
  static final int PREFIX_BYTES = 12;

  private static final int MAGIC = 0x4b434154;

  private SnapshotFrames() {}

  static byte[] encodeHeader(int featureLevel) {
    int version = VERSIONS_BY_LEVEL.get(featureLevel - FeatureLevels.INITIAL);
    return ByteBuffer.allocate(8).putInt(MAGIC).putInt(version).array();
  }

  static void readHeader(InputStream input) throws IOException {
    ByteBuffer header = ByteBuffer.wrap(readBytes(input, 8));
    if (header.getInt() != MAGIC) {
      throw createCorruptionError("it does not start with KCAT");
    }
    int version = header.getInt();
    if (version < 1 || version > FORMAT_VERSION || version == RESERVED_VERSION) {
      throw createCorruptionError(
          "its format version is %d, but this build reads 1 to %d, except %d"
              .formatted(version, FORMAT_VERSION, RESERVED_VERSION));
    }
  }

  static void writeFrame(OutputStream output, byte[] frame) throws IOException {
    output.write(encodePrefix(frame));
    output.write(frame);
  }

  static ByteString encodeFrame(byte[] frame) {
    return ByteString.copyFrom(encodePrefix(frame)).concat(ByteString.copyFrom(frame));
  }

  private static byte[] encodePrefix(byte[] frame) {
    ByteBuffer prefix =
        ByteBuffer.allocate(PREFIX_BYTES).putInt(frame.length).putInt(~frame.length);
    return prefix.putInt(computeChecksum(frame)).array();
  }

  static byte[] readFrame(InputStream input) throws IOException {
    ByteBuffer prefix = ByteBuffer.wrap(readBytes(input, PREFIX_BYTES));
    int length = prefix.getInt();
    if (length < 0 || prefix.getInt() != ~length) {
      throw createCorruptionError("a frame has an invalid length");
    }
    byte[] frame = readBytes(input, length);
    if (prefix.getInt() != computeChecksum(frame)) {
      throw createCorruptionError("a frame fails its checksum");
    }
    return frame;
  }

  static void readEnd(InputStream input) throws IOException {
    if (input.read() >= 0) {
      throw createCorruptionError("it has bytes after the last frame");
    }
  }

  private static byte[] readBytes(InputStream input, int length) throws IOException {
    byte[] bytes = new byte[length];
    if (input.readNBytes(bytes, 0, length) < length) {
      throw createCorruptionError("it is truncated");
    }
    return bytes;
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  private static KelvinException createCorruptionError(String reason) {
    return new KelvinException(ErrorCode.CORRUPT_DATA, "invalid catalog snapshot: " + reason);
  }
}
