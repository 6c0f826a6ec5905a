package io.kelvin.protocol;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.roaringbitmap.RoaringBitmap;

/** The wire form of a set of tasks. */
public final class TaskSets {
  private TaskSets() {}

  public static ByteString encode(RoaringBitmap tasks) {
    ByteBuffer buffer = ByteBuffer.allocate(tasks.serializedSizeInBytes());
    tasks.serialize(buffer);
    return ByteString.copyFrom(buffer.array());
  }

  public static RoaringBitmap decode(ByteString bytes) {
    RoaringBitmap tasks = new RoaringBitmap();
    try {
      tasks.deserialize(bytes.asReadOnlyByteBuffer());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return tasks;
  }
}
