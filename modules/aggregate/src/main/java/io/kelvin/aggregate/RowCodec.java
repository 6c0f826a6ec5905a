package io.kelvin.aggregate;

import io.kelvin.core.Batch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The little-endian encoding of a batch: a uint16 reading count, the cells as {@link CellCodec}
 * writes them, and one column per input, as float32 where its range proves that exact.
 */
final class RowCodec {
  private static final int HEADER_BYTES = Character.BYTES + CellCodec.HEADER_BYTES;
  private static final int MIN_BUFFER_BYTES = 1024;

  /** Beyond this, doubling would leave up to half of a task's contribution unused and uncharged. */
  private static final int MAX_DOUBLED_BYTES = 32 << 10;

  private final List<ValueRange> inputRanges;
  private final int valueBytes;

  RowCodec(List<ValueRange> inputRanges) {
    this.inputRanges = inputRanges;
    valueBytes = inputRanges.stream().mapToInt(ValueRange::getByteCount).sum();
  }

  int getInputCount() {
    return inputRanges.size();
  }

  /** Returns the most bytes of one row, without the header of its batch. */
  int getRowBytes() {
    return Integer.BYTES + valueBytes;
  }

  RowBuffer createBuffer() {
    return new GrowingBuffer();
  }

  private void encodeBatch(Batch batch, ByteBuffer target) {
    int count = batch.count;
    CellCodec.writeCells(batch.cells, count, target.putChar((char) count));
    for (int input = 0; input < inputRanges.size(); input++) {
      double[] values = batch.getValues(input);
      if (inputRanges.get(input).isFloat32()) {
        int start = target.position();
        for (int index = 0; index < count; index++) {
          target.putFloat(start + index * Float.BYTES, (float) values[index]);
        }
      } else {
        target.asDoubleBuffer().put(values, 0, count);
      }
      Buffers.skipBytes(target, count * inputRanges.get(input).getByteCount());
    }
  }

  void decodeBatch(ByteBuffer source, Batch batch) {
    int count = source.getChar();
    if (count > Batch.CAPACITY) {
      throw new IllegalArgumentException("a batch has " + count + " readings");
    }
    batch.count = count;
    CellCodec.readCells(source, count, batch.cells);
    for (int input = 0; input < inputRanges.size(); input++) {
      double[] values = batch.getValues(input);
      if (inputRanges.get(input).isFloat32()) {
        int start = source.position();
        for (int index = 0; index < count; index++) {
          values[index] = source.getFloat(start + index * Float.BYTES);
        }
      } else {
        source.asDoubleBuffer().get(values, 0, count);
      }
      Buffers.skipBytes(source, count * inputRanges.get(input).getByteCount());
    }
  }

  private final class GrowingBuffer implements RowBuffer {
    /** The earlier rows, without unused bytes. */
    private final List<byte[]> pages = new ArrayList<>();

    private int pageBytes;
    private ByteBuffer bytes = Buffers.allocate(0);

    @Override
    public void append(Batch batch) {
      if (batch.count == 0) {
        return;
      }
      long batchBytes = HEADER_BYTES + (long) batch.count * getRowBytes();
      if (batchBytes > bytes.remaining() && bytes.position() > MAX_DOUBLED_BYTES) {
        byte[] page = new byte[bytes.position()];
        bytes.flip().get(page).clear();
        pages.add(page);
        pageBytes = Math.addExact(pageBytes, page.length);
      }
      long requiredBytes = bytes.position() + batchBytes;
      if (requiredBytes > bytes.capacity()) {
        long capacity = Math.max(requiredBytes, Math.max(MIN_BUFFER_BYTES, 2L * bytes.position()));
        bytes = Buffers.allocate(capacity).put(bytes.flip());
      }
      encodeBatch(batch, bytes);
    }

    @Override
    public int getByteCount() {
      return pageBytes + bytes.position();
    }

    @Override
    public void writeTo(ByteBuffer target) {
      pages.forEach(target::put);
      target.put(bytes.slice(0, bytes.position()));
    }

    @Override
    public void clear() {
      pages.clear();
      pageBytes = 0;
      bytes.clear();
    }
  }
}
