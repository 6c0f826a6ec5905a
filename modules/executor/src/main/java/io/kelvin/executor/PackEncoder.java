package io.kelvin.executor;

import io.kelvin.aggregate.BlockPartial;
import io.kelvin.core.ResultArray;
import io.kelvin.result.ChunkEncoder;
import io.kelvin.result.SlicePackWriter;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;

/** Encodes the finished blocks of a slice. */
final class PackEncoder {
  /** A slice pack and its CRC32C. It has no bytes if every cell is empty. */
  record Pack(ByteBuffer bytes, int checksum) {}

  private PackEncoder() {}

  static Pack encodePack(QueryLayout layout, Map<Integer, BlockPartial> blocks) {
    SlicePackWriter writer = new SlicePackWriter();
    List<ResultArray> arrays = layout.schema().getArrays();
    blocks.forEach(
        (block, partial) -> {
          ByteBuffer[] values = partial.finish();
          for (int index = 0; index < values.length; index++) {
            if (!ChunkEncoder.isEmpty(arrays.get(index), values[index])) {
              writer.add(
                  layout.schema().getChunkKey(index, block),
                  ChunkEncoder.encode(arrays.get(index), values[index]));
            }
          }
        });
    byte[] bytes = writer.getEntryCount() == 0 ? new byte[0] : writer.toByteArray();
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return new Pack(ByteBuffer.wrap(bytes), (int) checksum.getValue());
  }
}
