package io.kelvin.transport;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Concatenated ranges of open files. They are sent with {@code sendfile}, and read into memory only
 * if {@link #getBuffer} is called.
 */
public final class FilePayload implements Payload {
  /** Bytes of a file that stays open until the payload is closed. */
  public record Range(FileChannel file, long offset, int length) {
    /** Adds the range to {@code ranges}, or extends the last of them if this one continues it. */
    public void appendTo(List<Range> ranges) {
      Range last = ranges.isEmpty() ? null : ranges.getLast();
      if (last != null && last.file.equals(file) && last.offset + last.length == offset) {
        ranges.set(ranges.size() - 1, new Range(file, last.offset, last.length + length));
      } else {
        ranges.add(this);
      }
    }

    /** Appends the range to {@code destination}. */
    public void readInto(ByteBuffer destination) throws IOException {
      ByteBuffer view = destination.slice(destination.position(), length);
      while (view.hasRemaining()) {
        if (file.read(view, offset + view.position()) < 0) {
          throw new EOFException("the file ends before offset " + (offset + length));
        }
      }
      destination.position(destination.position() + length);
    }
  }

  private final List<Range> ranges;
  private final int length;
  private final IntFunction<Payload> allocator;
  private final Runnable onClose;
  private @Nullable Payload contents;
  private boolean isClosed;
  private volatile Runnable sendFailureListener = () -> {};

  /** Creates a payload whose {@code onClose} releases the files. */
  public FilePayload(List<Range> ranges, PayloadPool pool, Runnable onClose) {
    this(ranges, byteCount -> pool.allocate(byteCount), onClose);
  }

  /** Creates a payload whose {@link #getBuffer} takes its memory from {@code allocator}. */
  public FilePayload(List<Range> ranges, IntFunction<Payload> allocator, Runnable onClose) {
    this.ranges = ranges;
    this.allocator = allocator;
    this.onClose = onClose;
    int totalLength = 0;
    for (Range range : ranges) {
      totalLength = Math.addExact(totalLength, range.length());
    }
    length = totalLength;
  }

  /** Sets what runs, on an I/O thread, if a file or the connection fails during the send. */
  public void setSendFailureListener(Runnable listener) {
    sendFailureListener = listener;
  }

  void reportSendFailure() {
    sendFailureListener.run();
  }

  List<Range> getRanges() {
    return ranges;
  }

  @Override
  public int getLength() {
    return length;
  }

  @Override
  public synchronized ByteBuffer getBuffer() {
    if (contents == null) {
      Payload target = allocator.apply(length);
      try {
        ByteBuffer buffer = target.getBuffer();
        for (Range range : ranges) {
          range.readInto(buffer);
        }
      } catch (IOException failure) {
        target.close();
        throw new KelvinException(ErrorCode.CORRUPT_DATA, "file read failed: " + failure, failure);
      }
      contents = target;
    }
    return contents.getBuffer();
  }

  @Override
  public Payload slice(int offset, int length) {
    List<Range> parts = new ArrayList<>();
    long rangeOffset = 0;
    for (Range range : ranges) {
      int start = Math.clamp(offset - rangeOffset, 0, range.length());
      int end = Math.clamp((long) offset + length - rangeOffset, 0, range.length());
      if (start < end) {
        parts.add(new Range(range.file(), range.offset() + start, end - start));
      }
      rangeOffset += range.length();
    }
    if (parts.isEmpty()) {
      close();
      return Payload.EMPTY;
    }
    FilePayload slice = new FilePayload(parts, allocator, this::close);
    slice.setSendFailureListener(this::reportSendFailure);
    return slice;
  }

  @Override
  public synchronized void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    if (contents != null) {
      contents.close();
    }
    onClose.run();
  }
}
