package io.kelvin.result;

import io.kelvin.core.DataType;
import io.kelvin.core.ResultArray;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/** Encodes the dense buffers of finished blocks as Zarr chunks. Thread-safe. */
public final class ChunkEncoder {
  private ChunkEncoder() {}

  /** Encodes the remaining bytes of {@code dense}, whose position does not change. */
  public static byte[] encode(ResultArray array, ByteBuffer dense) {
    byte[] chunk = new byte[dense.remaining()];
    dense.get(dense.position(), chunk);
    return chunk;
  }

  /** Returns whether every element is the fill value, so that the chunk can be omitted. */
  public static boolean isEmpty(ResultArray array, ByteBuffer dense) {
    int elementBytes = array.dataType().getByteCount();
    if (!dense.hasRemaining()) {
      return true;
    }
    ByteBuffer elements = dense.slice().order(ByteOrder.LITTLE_ENDIAN);
    DataType dataType = array.dataType();
    int restBytes = elements.remaining() - elementBytes;
    return Double.compare(dataType.getElement(elements, 0), array.fillValue()) == 0
        && elements.slice(0, restBytes).equals(elements.slice(elementBytes, restBytes));
  }

  static List<?> describeCodecs(ResultArray array) {
    return List.of(ArrayMetadata.BYTES_CODEC);
  }
}
