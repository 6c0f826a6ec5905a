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

/** The catalog at one instant. Any thread can encode it, any number of times. */
public final class CatalogSnapshot implements ReplicatedState.Snapshot {
  /** A part of the state that no later command changes. */
  interface Frame {
    byte[] encodeFrame(int featureLevel);
  }

  private final int featureLevel;
  private final byte[] header;

  /** The groups spare the event loop a copy of the references to millions of segments. */
  private final List<List<? extends Frame>> frameGroups;

  CatalogSnapshot(int featureLevel, List<List<? extends Frame>> frameGroups) {
    header = SnapshotFrames.encodeHeader(featureLevel);
    this.featureLevel = featureLevel;
    this.frameGroups = frameGroups;
  }

  @Override
  public void writeTo(OutputStream output) throws IOException {
    output.write(header);
    for (List<? extends Frame> group : frameGroups) {
      for (Frame frame : group) {
        SnapshotFrames.writeFrame(output, frame.encodeFrame(featureLevel));
      }
    }
  }

  /** Returns the number of bytes of {@link #writeTo}, and takes most of its CPU time. */
  public long computeLength() {
    return header.length
        + frameGroups.stream()
            .flatMap(List::stream)
            .mapToLong(
                frame -> SnapshotFrames.PREFIX_BYTES + frame.encodeFrame(featureLevel).length)
            .sum();
  }

  /** Returns the bytes of {@link #writeTo}, of which it holds one frame at a time. */
  @SuppressWarnings("JdkObsolete") // SequenceInputStream takes no Iterator.
  public InputStream openStream() {
    Iterator<Frame> remaining = frameGroups.stream().<Frame>flatMap(List::stream).iterator();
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
            return SnapshotFrames.encodeFrame(remaining.next().encodeFrame(featureLevel))
                .newInput();
          }
        };
    return new SequenceInputStream(parts);
  }
}
