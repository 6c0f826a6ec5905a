package io.kelvin.executor.partial;

import io.kelvin.aggregate.AccumulatorLayout;
import io.kelvin.aggregate.BlockPartial;
import io.kelvin.aggregate.PartialContext;
import io.kelvin.core.BlockLayout;
import io.kelvin.core.Optimization;
import io.kelvin.core.Query;
import io.kelvin.protocol.BlockLayouts;
import io.kelvin.protocol.QuerySpecs;
import io.kelvin.protocol.StatsMessages;
import io.kelvin.protocol.proto.OpenQueryRequest;
import io.kelvin.protocol.proto.RunTask;
import io.kelvin.protocol.proto.TaskKind;
import io.kelvin.result.ResultSchema;
import io.kelvin.scan.ScanPlan;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;

/**
 * The definitions of a query that every one of its executors shares.
 *
 * @param sliceStarts the first block of each slice, then the block count
 */
public record QueryLayout(
    long queryId,
    long planHash,
    Query query,
    BlockLayout blocks,
    int[] sliceStarts,
    Map<TaskKind, ScannerPool> scannerPools,
    AccumulatorLayout accumulator,
    ResultSchema schema) {

  public static QueryLayout create(OpenQueryRequest request) {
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
        ScannerPool.createPools(query, blocks, request.getShape()),
        accumulator,
        new ResultSchema(
            query, blocks, accumulator.getResultArrays(), request.getSpec().getSnapshotVersion()));
  }

  public ScannerPool getScannerPool(RunTask task) {
    return Objects.requireNonNull(scannerPools.get(task.getKind()));
  }

  /** Returns the plan of the query itself, whose mask index the other kinds' plans share. */
  public ScanPlan getUnfilteredPlan() {
    return Objects.requireNonNull(scannerPools.get(TaskKind.TASK_KIND_NEW_TILES)).getPlan();
  }

  public int getSlice(int block) {
    int index = Arrays.binarySearch(sliceStarts, block);
    return index >= 0 ? index : -index - 2;
  }

  public long getBlockBytes() {
    return (long) blocks.getCellsPerBlock() * accumulator.getBytesPerCell();
  }

  public BlockPartial newBlockPartial(PartialContext context) {
    return query.isEnabled(Optimization.SPARSE_REPLICAS)
        ? accumulator.newSparsePartial(blocks.getCellsPerBlock(), context)
        : accumulator.newPartial(blocks.getCellsPerBlock(), context);
  }
}
