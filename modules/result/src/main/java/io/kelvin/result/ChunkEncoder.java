package io.kelvin.result;

import io.kelvin.core.DataType;
import io.kelvin.core.Json;
import io.kelvin.core.ResultArray;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Map;

/** Encodes the dense buffers of finished blocks as Zarr chunks. Thread-safe. */
public final class ChunkEncoder {
  private ChunkEncoder() {}

  /** Encodes the remaining bytes of {@code dense}, whose position does not change. */
  public static byte[] encode(ResultArray array, ByteBuffer dense) {
    return BloscEncoder.encodeFrame(dense, array.dataType().getByteCount());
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
    Map<String, Object> blosc =
        Json.createObject("cname", "lz4", "clevel", 5, "shuffle", "shuffle", "blocksize", 0);
    blosc.put("typesize", array.dataType().getByteCount());
    return List.of(
        ArrayMetadata.BYTES_CODEC, Json.createObject("name", "blosc", "configuration", blosc));
  }
}
