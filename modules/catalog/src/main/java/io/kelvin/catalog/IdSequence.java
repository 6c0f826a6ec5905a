package io.kelvin.catalog;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * An append-only list of versions or blob ids, as differences. An id takes a quarter of a byte in a
 * run of consecutive ones, and otherwise one or two bytes if it is near its predecessor.
 */
final class IdSequence {
  private static final int GROUP_LENGTH = 128;
  private static final int GROUP_HEAP_BYTES = 32;
  private static final int ARRAY_HEADER_BYTES = 16;
  private static final int MAX_VARINT_BYTES = 10;
  private static final byte[] CONSECUTIVE = {};

  /** The differences are signed varints, or empty if each is 1. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Group(long firstId, byte[] differences) {}

  private final List<Group> groups = new ArrayList<>();

  /** The ids after the last full group. */
  private final long[] tail = new long[GROUP_LENGTH];

  private int size;
  private long heapBytes = (long) GROUP_LENGTH * Long.BYTES;

  int getSize() {
    return size;
  }

  long getHeapBytes() {
    return heapBytes;
  }

  void addId(long id) {
    tail[size++ % GROUP_LENGTH] = id;
    if (size % GROUP_LENGTH == 0) {
      byte[] differences = encodeTail();
      groups.add(new Group(tail[0], differences));
      heapBytes +=
          GROUP_HEAP_BYTES
              + (differences.length == 0 ? 0 : ARRAY_HEADER_BYTES + differences.length);
    }
  }

  long getId(int index) {
    int offset = index % GROUP_LENGTH;
    if (index / GROUP_LENGTH == groups.size()) {
      return tail[offset];
    }
    Group group = groups.get(index / GROUP_LENGTH);
    if (group.differences().length == 0) {
      return group.firstId() + offset;
    }
    CodedInputStream input = CodedInputStream.newInstance(group.differences());
    long id = group.firstId();
    try {
      for (; offset > 0; offset--) {
        id += input.readSInt64();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return id;
  }

  private byte[] encodeTail() {
    int runLength = 1;
    while (runLength < GROUP_LENGTH && tail[runLength] == tail[0] + runLength) {
      runLength++;
    }
    if (runLength == GROUP_LENGTH) {
      return CONSECUTIVE;
    }
    byte[] bytes = new byte[GROUP_LENGTH * MAX_VARINT_BYTES];
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    try {
      for (int index = 1; index < GROUP_LENGTH; index++) {
        output.writeSInt64NoTag(tail[index] - tail[index - 1]);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Arrays.copyOf(bytes, output.getTotalBytesWritten());
  }
}
