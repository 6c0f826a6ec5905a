package io.kelvin.executor.finish;

import io.kelvin.aggregate.AccumulatorLayout;
import io.kelvin.aggregate.BlockPartial;
import io.kelvin.core.ResultArray;
import io.kelvin.executor.partial.QueryLayout;
import io.kelvin.result.ChunkEncoder;
import io.kelvin.result.SlicePackWriter;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;

/** Encodes the finished blocks of a slice. */
final class PackEncoder {
  private PackEncoder() {}

  /** Returns the slice pack, which has no bytes if every cell is empty. */
  static ByteBuffer encodePack(
      QueryLayout layout, Map<Integer, BlockPartial> blocks, Runnable onStep) {
    SlicePackWriter writer = new SlicePackWriter();
    List<ResultArray> arrays = layout.schema().getArrays();
    blocks.forEach(
        (block, partial) -> {
          onStep.run();
          ByteBuffer[] values = partial.finish();
          for (int index = 0; index < values.length; index++) {
            if (!ChunkEncoder.isEmpty(arrays.get(index), values[index])) {
              writer.add(
                  layout.schema().getChunkKey(index, block),
                  ChunkEncoder.encode(arrays.get(index), values[index]));
            }
          }
          AccumulatorLayout.releaseResults(values);
        });
    return ByteBuffer.wrap(writer.getEntryCount() == 0 ? new byte[0] : writer.toByteArray());
  }
}
