package io.kelvin.executor.task;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.aggregate.BlockPartial;
import io.kelvin.aggregate.PartialContext;
import io.kelvin.core.Batch;
import io.kelvin.executor.partial.AccumulatorPool;
import io.kelvin.executor.partial.Fragments;
import io.kelvin.executor.partial.QueryLayout;
import io.kelvin.protocol.proto.OpenQueryRequest;
import io.kelvin.protocol.proto.PlanShape;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.SliceContribution;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutgoingBlockTest {
  private static final String QUERY_JSON =
      """
      {"dataset": "tracks", "bbox": [0, 0, 16, 16], "grid": {"width": 256, "height": 256},
       "aggregates": {"total": {"op": "count"}}}
      """;

  /** Scatters the cells over the block, so that a piece needs all 16 bits of each. */
  private static final int CELL_STEP = 40_503;

  private final QueryLayout layout =
      QueryLayout.create(
          OpenQueryRequest.newBuilder()
              .setSpec(
                  QuerySpec.newBuilder().setQueryJson(QUERY_JSON).setDatasetReadingCount(1 << 30))
              .setShape(
                  PlanShape.newBuilder()
                      .setBlockWidthLog2(8)
                      .setBlockHeightLog2(8)
                      .setStepsPerBlock(1))
              .addAllSliceStarts(List.of(0, 1))
              .build());

  @ParameterizedTest
  @CsvSource({"1,true", "10,false"})
  void sendsTheSmallerOfRowsAndCombinedCells(
      int readingsPerCell, boolean expectsRows, @TempDir Path directory) {
    PartialContext context = new AccumulatorPool(1 << 20, directory).openAccount(0, 0);
    Batch batch = new Batch(0);
    batch.count = 1000;
    Arrays.setAll(batch.cells, index -> index / readingsPerCell * CELL_STEP % (1 << 16));
    Fragments fragments = new Fragments();
    SliceContribution.Builder slice = SliceContribution.newBuilder();
    try (OutgoingBlock outgoing = new OutgoingBlock(0, layout, context);
        BlockPartial holder = layout.newBlockPartial(context)) {
      outgoing.add(batch);
      outgoing.writeTo(fragments, slice);
      assertEquals(1, slice.getFragmentsCount());
      assertEquals(expectsRows, slice.getFragments(0).getIsRows());
      Fragments.applyFragment(slice.getFragments(0), fragments.createPayload(), holder);
      assertEquals(readingsPerCell, holder.finish()[0].getInt(CELL_STEP * Integer.BYTES));
    }
  }
}
