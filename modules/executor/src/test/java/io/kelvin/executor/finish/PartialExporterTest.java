package io.kelvin.executor.finish;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.kelvin.core.Batch;
import io.kelvin.executor.partial.AccumulatorPool;
import io.kelvin.executor.partial.PartialTable;
import io.kelvin.executor.partial.QueryLayout;
import io.kelvin.executor.partial.SharedBlock;
import io.kelvin.executor.partial.SlicePartial;
import io.kelvin.executor.partial.TestLayouts;
import io.kelvin.fakes.Allocations;
import io.kelvin.protocol.proto.FetchPartialRequest;
import io.kelvin.protocol.proto.FetchPartialResponse;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartialExporterTest {
  private static final int SPILL_COUNT = 5_000;

  @TempDir Path directory;

  @Test
  void fetchesReturnEachPieceOnceWithoutListingTheOthers() {
    QueryLayout layout = TestLayouts.createLayout("{\"op\": \"count\"}");
    AccumulatorPool pool = new AccumulatorPool(0, directory);
    SlicePartial partial = new PartialTable(layout, pool.openAccount(0, 0)).findPartial(0, 1);
    Batch batch = new Batch(layout.query().getInputs().size());
    batch.count = 1;
    for (int blockIndex = 0; blockIndex < 2; blockIndex++) {
      SharedBlock block = partial.getOrCreateBlock(blockIndex);
      // Without memory, each update is spilled as one piece.
      for (int index = 0; index < SPILL_COUNT; index++) {
        block.update(stripe -> stripe.add(batch));
      }
    }

    int fragmentCount = 0;
    do {
      FetchPartialResponse response = fetchFragments(partial, fragmentCount, 3_000);
      fragmentCount += response.getFragmentsCount();
      assertEquals(fragmentCount % (2 * SPILL_COUNT), response.getNextFragment());
    } while (fragmentCount < 2 * SPILL_COUNT);
    assertEquals(1, fetchFragments(partial, SPILL_COUNT, 1).getFragments(0).getBlock());
    long allocatedBytes = Allocations.measureBytes(() -> fetchFragments(partial, SPILL_COUNT, 1));
    assertTrue(allocatedBytes < 4 * SPILL_COUNT, "one fetch allocated " + allocatedBytes);
  }

  private static FetchPartialResponse fetchFragments(
      SlicePartial partial, int firstFragment, int maxBytes) {
    FetchPartialRequest request =
        FetchPartialRequest.newBuilder()
            .setFirstFragment(firstFragment)
            .setMaxBytes(maxBytes)
            .build();
    return PartialExporter.encode(partial, ByteString.EMPTY, request, true).message();
  }
}
