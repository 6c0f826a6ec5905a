package io.kelvin.catalog;

import io.kelvin.consensus.ReplicatedState;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.util.Enumeration;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;

/** The catalog at one instant. Any thread can encode it, any number of times. */
public final class CatalogSnapshot implements ReplicatedState.Snapshot {
  private final byte[] header;
  private final List<Supplier<byte[]>> frames;

  CatalogSnapshot(int featureLevel, List<Supplier<byte[]>> frames) {
    header = SnapshotFrames.encodeHeader(featureLevel);
    this.frames = frames;
  }

  @Override
  public void writeTo(OutputStream output) throws IOException {
    output.write(header);
    for (Supplier<byte[]> frame : frames) {
      SnapshotFrames.writeFrame(output, frame.get());
    }
  }

  /** Returns the bytes of {@link #writeTo}, of which it holds one frame at a time. */
  @SuppressWarnings("JdkObsolete") // SequenceInputStream takes no Iterator.
  public InputStream openStream() {
    Iterator<Supplier<byte[]>> remaining = frames.iterator();
    Enumeration<InputStream> parts =
        new Enumeration<>() {
          private boolean isAtHeader = true;

          @Override
          public boolean hasMoreElements() {
            return isAtHeader || remaining.hasNext();
          }

          @Override
          public InputStream nextElement() {
            if (isAtHeader) {
              isAtHeader = false;
              return new ByteArrayInputStream(header);
            }
            return SnapshotFrames.encodeFrame(remaining.next().get()).newInput();
          }
        };
    return new SequenceInputStream(parts);
  }
}
