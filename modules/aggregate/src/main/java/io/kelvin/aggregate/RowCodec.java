package io.kelvin.aggregate;

import io.kelvin.core.Batch;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The little-endian encoding of a batch: a uint16 reading count, the cells as {@link CellCodec}
 * writes them, and one column per input, as float32 where its range proves that exact.
 */
final class RowCodec {
  private static final int HEADER_BYTES = Character.BYTES + CellCodec.HEADER_BYTES;
  private static final int MIN_BUFFER_BYTES = 1024;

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
    private ByteBuffer bytes = Buffers.allocate(0);

    @Override
    public void append(Batch batch) {
      if (batch.count == 0) {
        return;
      }
      long requiredBytes = bytes.position() + HEADER_BYTES + (long) batch.count * getRowBytes();
      if (requiredBytes > bytes.capacity()) {
        long capacity = Math.max(requiredBytes, Math.max(MIN_BUFFER_BYTES, 2L * bytes.position()));
        bytes = Buffers.allocate(capacity).put(bytes.flip());
      }
      encodeBatch(batch, bytes);
    }

    @Override
    public int getByteCount() {
      return bytes.position();
    }

    @Override
    public void writeTo(ByteBuffer target) {
      target.put(bytes.slice(0, bytes.position()));
    }

    @Override
    public void clear() {
      bytes.clear();
    }
  }
}
