package io.kelvin.executor.cache;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Transfers spans of the cache file, with one call for each run of adjacent spans. */
public final class FileBatch {
  private final List<FileSpan> spans = new ArrayList<>();

  public void addSpans(List<FileSpan> addedSpans) {
    spans.addAll(addedSpans);
  }

  /** Reads the spans consecutively into {@code destination}, from index 0. */
  public void read(CacheFile file, ByteBuffer destination) throws IOException {
    for (int first = 0, offset = 0, end; first < spans.size(); first = end) {
      end = findRunEnd(first);
      long position = spans.get(first).position();
      int length = (int) (spans.get(end - 1).getEnd() - position);
      file.read(position, destination.slice(offset, length));
      offset += length;
    }
  }

  /** Writes {@code sources}, which has one buffer for each call of {@link #addSpans}. */
  public void write(CacheFile file, List<ByteBuffer> sources) throws IOException {
    List<ByteBuffer> slices = new ArrayList<>();
    for (ByteBuffer source : sources) {
      for (int offset = 0; offset < source.limit(); offset += slices.getLast().limit()) {
        slices.add(source.slice(offset, (int) spans.get(slices.size()).length()));
      }
    }
    for (int first = 0, end; first < spans.size(); first = end) {
      end = findRunEnd(first);
      file.write(
          spans.get(first).position(), slices.subList(first, end).toArray(ByteBuffer[]::new));
    }
  }

  private int findRunEnd(int first) {
    int end = first + 1;
    while (end < spans.size() && spans.get(end).position() == spans.get(end - 1).getEnd()) {
      end++;
    }
    return end;
  }
}
