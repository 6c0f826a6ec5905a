package io.kelvin.format;

import io.kelvin.core.ChecksumTrailer;
import io.kelvin.core.Checksums;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Passes a segment's body to a sink in large pieces, and then appends its parity. */
final class ParityOutput {
  private static final int BUFFER_LENGTH = 64 * SegmentParity.PAGE_LENGTH;

  private final SegmentParity layout;
  private final SegmentWriter.Sink sink;
  private final byte[][] parityBlocks;
  private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_LENGTH);
  private int nextSalt;
  private int flushedLength;

  ParityOutput(SegmentParity layout, int firstSalt, SegmentWriter.Sink sink) {
    this.layout = layout;
    this.sink = sink;
    nextSalt = firstSalt;
    parityBlocks = new byte[layout.getStripeCount()][SegmentParity.BLOCK_LENGTH];
  }

  /** Writes the remaining bytes, without changing their position. */
  void writeBytes(ByteBuffer bytes) {
    for (int position = bytes.position(); position < bytes.limit(); ) {
      int length = Math.min(buffer.remaining(), bytes.limit() - position);
      buffer.put(bytes.slice(position, length));
      position += length;
      if (!buffer.hasRemaining()) {
        flushBuffer();
      }
    }
  }

  /** Writes {@code contents} and a {@link ChecksumTrailer} with the next salt. */
  void writeBlock(ByteBuffer contents) {
    writeBytes(contents);
    writeBytes(
        ByteBuffer.allocate(ChecksumTrailer.LENGTH)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putInt(0, Checksums.computeCrc32c(contents.duplicate()) ^ nextSalt++));
  }

  /** Ends the body, and writes the parity. */
  void writeParity() {
    flushBuffer();
    if (flushedLength != layout.bodyLength()) {
      throw new IllegalStateException(
          "the segment has %d bytes instead of %d".formatted(flushedLength, layout.bodyLength()));
    }
    for (byte[] block : parityBlocks) {
      ChecksumTrailer.writeTrailer(ByteBuffer.wrap(block), nextSalt++);
      writeBytes(ByteBuffer.wrap(block));
    }
    flushBuffer();
  }

  private void flushBuffer() {
    int length = buffer.position();
    if (flushedLength < layout.bodyLength()) {
      for (int offset = 0; offset < length; offset += SegmentParity.PAGE_LENGTH) {
        int page = (flushedLength + offset) / SegmentParity.PAGE_LENGTH;
        layout.addPage(
            parityBlocks[page % parityBlocks.length],
            page,
            buffer.slice(offset, Math.min(SegmentParity.PAGE_LENGTH, length - offset)));
      }
    }
    if (length > 0) {
      sink.writeRange(flushedLength, buffer.slice(0, length));
    }
    flushedLength += length;
    buffer.clear();
  }
}
