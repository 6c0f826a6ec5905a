package io.kelvin.storage;

import io.kelvin.transport.Payload;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;

/** Ranges in one buffer, which is released when this and all its payloads are closed. */
final class BufferedRanges implements OpenRanges {
  private final Payload buffer;
  private final Runnable onRelease;

  /** The offset of each range in the buffer, and then the end of the last. */
  private final int[] offsets;

  private final BitSet missingIndices = new BitSet();
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  /** Takes over {@code buffer}, which has the total length of {@code ranges}. */
  BufferedRanges(List<BlobStore.Range> ranges, Payload buffer, Runnable onRelease) {
    this.buffer = buffer;
    this.onRelease = onRelease;
    offsets = new int[ranges.size() + 1];
    for (int index = 0; index < ranges.size(); index++) {
      offsets[index + 1] = offsets[index] + ranges.get(index).length();
    }
  }

  /** Returns the memory into which the loader reads a range. */
  ByteBuffer getDestination(int index) {
    return buffer.getBuffer().slice(offsets[index], offsets[index + 1] - offsets[index]);
  }

  /**
   * Closes the gaps of the ranges that {@code files} could not serve. Called once, after loading.
   */
  void removeMissingRanges(FileRanges files) {
    ByteBuffer bytes = buffer.getBuffer();
    int end = 0;
    for (int index = 0; index < offsets.length - 1; index++) {
      int start = offsets[index];
      int length = offsets[index + 1] - start;
      offsets[index] = end;
      if (files.getFile(index) == null) {
        missingIndices.set(index);
      } else {
        if (start != end) {
          bytes.put(end, bytes, start, length);
        }
        end += length;
      }
    }
    offsets[offsets.length - 1] = end;
  }

  @Override
  public Payload read(int startIndex, int endIndex, IntConsumer onMissing) {
    missingIndices.get(startIndex, endIndex).stream()
        .forEach(index -> onMissing.accept(startIndex + index));
    referenceCount.incrementAndGet();
    int length = offsets[endIndex] - offsets[startIndex];
    return new Payload() {
      @Override
      public int getLength() {
        return length;
      }

      @Override
      public ByteBuffer getBuffer() {
        return buffer.getBuffer().slice(offsets[startIndex], length);
      }

      @Override
      public void close() {
        BufferedRanges.this.close();
      }
    };
  }

  @Override
  public void close() {
    if (referenceCount.decrementAndGet() == 0) {
      buffer.close();
      onRelease.run();
    }
  }
}
