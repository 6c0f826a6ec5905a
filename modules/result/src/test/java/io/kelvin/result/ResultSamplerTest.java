package io.kelvin.result;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.BlockLayout;
import io.kelvin.core.DataType;
import io.kelvin.core.QueryParser;
import io.kelvin.core.ResultArray;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ResultSamplerTest {
  private static BlockLayout createLayout(int width, int height) {
    String json =
        """
 {"dataset": "d", "bbox": [0, 0, 20, 10], "grid": {"width": %d, "height": %d}, "aggregates": {"n": {"op": "count"}}}
 """
            .formatted(width, height);
    return new BlockLayout(QueryParser.parse(json).grid(), 7, 6, 1);
  }

  @Test
  void histogramPixelsAreTotalsAndAbsentChunksAreZero() {
    BlockLayout layout = createLayout(200, 100);
    ResultArray array = new ResultArray("histogram", DataType.UINT32, 2, Map.of());
    ByteBuffer dense =
        ByteBuffer.allocate(layout.getCellsPerBlock() * 8).order(ByteOrder.LITTLE_ENDIAN);
    int offset = layout.getCellInBlock(0, 70, 199) * 8;
    dense.putInt(offset, 3).putInt(offset + 4, 4);
    ResultSampler sampler = new ResultSampler(layout, array, 0);
    sampler.addChunk(layout.getBlockOfCell(0, 70, 199), ChunkEncoder.encode(array, dense));
    List<Double> expected = new ArrayList<>(Collections.nCopies(200 * 100, 0.0));
    expected.set(70 * 200 + 199, 7.0);
    assertEquals(expected, sampler.getValues());
  }

  @Test
  void largeResultIsReadInPart() {
    BlockLayout layout = createLayout(100_000, 50_000);
    ResultSampler sampler =
        new ResultSampler(layout, new ResultArray("sum", DataType.FLOAT64, 0, Map.of()), 0);
    assertEquals(List.of(360, 180), List.of(sampler.getWidth(), sampler.getHeight()));
    long decodedBytes = 8L * layout.getCellsPerBlock() * sampler.getBlocks().size();
    assertTrue(decodedBytes > 128 << 20 && decodedBytes <= 256 << 20, decodedBytes + " bytes");
  }
}
