package io.kelvin.testing.simulation;

import io.kelvin.executor.cache.CacheFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/** A cache file in memory, on a disk that can be full or fail. */
final class MemoryCacheFile implements CacheFile {
  boolean isFull;
  boolean isFailing;
  int truncationCount;

  private byte[] bytes = new byte[0];

  int getLength() {
    return bytes.length;
  }

  /** Flips about one bit per kilobyte. */
  void flipBits(RandomGenerator random) {
    for (int count = 0; count < Math.ceilDiv(bytes.length, 1024); count++) {
      bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    }
  }

  void swapContents(MemoryCacheFile other) {
    byte[] ownBytes = bytes;
    bytes = Arrays.copyOf(other.bytes, bytes.length);
    other.bytes = Arrays.copyOf(ownBytes, other.bytes.length);
  }

  @Override
  public void read(long position, ByteBuffer destination) throws IOException {
    checkDisk();
    if (position + destination.remaining() > bytes.length) {
      throw new EOFException();
    }
    destination.put(bytes, (int) position, destination.remaining());
  }

  @Override
  public void write(long position, ByteBuffer[] sources) throws IOException {
    checkDisk();
    int end = (int) position + Arrays.stream(sources).mapToInt(ByteBuffer::remaining).sum();
    if (end > bytes.length) {
      if (isFull) {
        throw new IOException("No space left on device");
      }
      bytes = Arrays.copyOf(bytes, end);
    }
    Arrays.stream(sources).forEach(ByteBuffer.wrap(bytes).position((int) position)::put);
  }

  @Override
  public void truncate(long length) {
    truncationCount++;
    if (length < bytes.length) {
      bytes = Arrays.copyOf(bytes, (int) length);
    }
  }

  @Override
  public long getMaxLength() {
    return isFull ? bytes.length : SimulatedDataNode.DISK_BYTES;
  }

  private void checkDisk() throws IOException {
    if (isFailing) {
      throw new IOException("Input/output error");
    }
  }
}
