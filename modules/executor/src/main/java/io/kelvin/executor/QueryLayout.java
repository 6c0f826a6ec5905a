package io.kelvin.executor;

import io.kelvin.aggregate.AccumulatorLayout;
import io.kelvin.aggregate.BlockPartial;
import io.kelvin.aggregate.PartialContext;
import io.kelvin.core.BlockLayout;
import io.kelvin.core.Query;
import io.kelvin.protocol.BlockLayouts;
import io.kelvin.protocol.QuerySpecs;
import io.kelvin.protocol.StatsMessages;
import io.kelvin.protocol.proto.OpenQueryRequest;
import io.kelvin.result.ResultSchema;
import io.kelvin.scan.ChunkScanner;
import io.kelvin.scan.ScanPlan;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The definitions of a query that every one of its executors shares.
 *
 * @param sliceStarts the first block of each slice, then the block count
 * @param idleScanners kept between tasks, because a scanner has 200 KB of buffers or more. The
 *     references are weak, so they need no budget
 */
record QueryLayout(
    long queryId,
    long planHash,
    Query query,
    BlockLayout blocks,
    int[] sliceStarts,
    ScanPlan scanPlan,
    Queue<WeakReference<ChunkScanner>> idleScanners,
    AccumulatorLayout accumulator,
    ResultSchema schema) {

  static QueryLayout create(OpenQueryRequest request) {
    Query query = QuerySpecs.parseQuery(request.getSpec());
    BlockLayout blocks = BlockLayouts.create(query.grid(), request.getShape());
    AccumulatorLayout accumulator =
        AccumulatorLayout.create(query, StatsMessages.getDatasetStats(request.getSpec()));
    return new QueryLayout(
        request.getSpec().getQueryId(),
        request.getShape().getPlanHash(),
        query,
        blocks,
        request.getSliceStartsList().stream().mapToInt(Integer::intValue).toArray(),
        new ScanPlan(query, blocks),
        new ConcurrentLinkedQueue<>(),
        accumulator,
        new ResultSchema(
            query, blocks, accumulator.getResultArrays(), request.getSpec().getSnapshotVersion()));
  }

  ChunkScanner takeScanner() {
    for (WeakReference<ChunkScanner> idle; (idle = idleScanners.poll()) != null; ) {
      ChunkScanner scanner = idle.get();
      if (scanner != null) {
        return scanner;
      }
    }
    return scanPlan.newScanner();
  }

  void returnScanner(ChunkScanner scanner) {
    idleScanners.add(new WeakReference<>(scanner));
  }

  int getSlice(int block) {
    int index = Arrays.binarySearch(sliceStarts, block);
    return index >= 0 ? index : -index - 2;
  }

  long getBlockBytes() {
    return (long) blocks.getCellsPerBlock() * accumulator.getBytesPerCell();
  }

  BlockPartial newBlockPartial(PartialContext context) {
    return accumulator.newPartial(blocks.getCellsPerBlock(), context);
  }
}
