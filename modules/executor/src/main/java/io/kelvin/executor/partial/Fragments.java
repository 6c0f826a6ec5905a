package io.kelvin.executor.partial;

import io.kelvin.aggregate.BlockPartial;
import io.kelvin.protocol.proto.Fragment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Fragments of blocks, collected into one payload. */
public final class Fragments {
  private final List<ByteBuffer> buffers = new ArrayList<>();
  private int byteCount;

  /** Adds the next {@code fragment.getLength()} bytes of {@code payload} to {@code target}. */
  public static void applyFragment(Fragment fragment, ByteBuffer payload, BlockPartial target) {
    ByteBuffer bytes = payload.slice(payload.position(), fragment.getLength());
    payload.position(payload.position() + fragment.getLength());
    if (fragment.getIsRows()) {
      target.importRows(bytes);
    } else {
      target.importPiece(bytes);
    }
  }

  /** Appends {@code bytes} to the payload, and returns their description. */
  public Fragment addFragment(int block, ByteBuffer bytes, boolean isRows) {
    buffers.add(bytes);
    byteCount += bytes.remaining();
    return Fragment.newBuilder()
        .setBlock(block)
        .setLength(bytes.remaining())
        .setIsRows(isRows)
        .build();
  }

  public int getByteCount() {
    return byteCount;
  }

  public ByteBuffer createPayload() {
    if (buffers.size() == 1) {
      return buffers.getFirst();
    }
    ByteBuffer payload = ByteBuffer.allocate(byteCount);
    buffers.forEach(payload::put);
    return payload.flip();
  }
}
