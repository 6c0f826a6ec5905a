package io.kelvin.executor.partial;

import io.kelvin.protocol.proto.OpenQueryRequest;
import io.kelvin.protocol.proto.PlanShape;
import io.kelvin.protocol.proto.QuerySpec;
import java.util.List;

/** Creates the layout of a query that counts readings in 4 slices of one block each. */
public final class TestLayouts {
  static final int CELLS_PER_BLOCK = 64;

  private TestLayouts() {}

  static QueryLayout createCountLayout() {
    return createLayout("{\"op\": \"count\"}");
  }

  public static QueryLayout createLayout(String aggregateJson) {
    String queryJson =
        """
        {"dataset": "swath", "bbox": [0, 0, 16, 16], "grid": {"width": 16, "height": 16},
         "aggregates": {"total": %s}}
        """
            .formatted(aggregateJson);
    return QueryLayout.create(
        OpenQueryRequest.newBuilder()
            .setSpec(QuerySpec.newBuilder().setQueryJson(queryJson).setDatasetReadingCount(1 << 30))
            .setShape(
                PlanShape.newBuilder()
                    .setBlockWidthLog2(3)
                    .setBlockHeightLog2(3)
                    .setStepsPerBlock(1))
            .addAllSliceStarts(List.of(0, 1, 2, 3, 4))
            .build());
  }
}
