package io.kelvin.planner;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.core.Query;
import io.kelvin.core.Strategy;
import io.kelvin.protocol.MemoryBudget;
import io.kelvin.protocol.proto.NodeInfo;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Refuses the queries that no amount of waiting would make fit. It needs no list of tiles. */
public final class Feasibility {
  private static final int MAX_CHUNK_READINGS = 16_384;

  private Feasibility() {}

  /**
   * Throws REFUSED, with the needed and available bytes and what would make the query fit.
   *
   * @param awaitedNodeCount the absent compute nodes that are expected to return
   */
  public static void check(
      QueryModel model,
      List<NodeInfo> liveComputeNodes,
      int awaitedNodeCount,
      long maxResultBytes) {
    checkSize(model, liveComputeNodes, maxResultBytes);
    Query query = model.query();
    if (query.strategy() != Strategy.AUTO && !liveComputeNodes.isEmpty()) {
      int nodeCount = liveComputeNodes.size() + awaitedNodeCount;
      int groupCount = getGroupCount(query.strategy(), query.groupCount(), nodeCount);
      Optional<String> reason =
          findObstacle(model, query.strategy(), groupCount, getSmallestBudget(liveComputeNodes));
      if (reason.isPresent()) {
        throw createRefusal(reason.get());
      }
    }
  }

  /** Like {@link #check}, but refuses only what fits under no strategy, and so has no plan. */
  public static void checkSize(
      QueryModel model, List<NodeInfo> liveComputeNodes, long maxResultBytes) {
    if (model.getResultBytes() > (double) maxResultBytes) {
      throw createRefusal(
          format(
              "the dense result needs %.0f bytes, and the cluster's limit is %d bytes; use a"
                  + " coarser grid, a smaller bbox, or fewer time steps, bins or aggregates",
              model.getResultBytes(), maxResultBytes));
    }
    if (!liveComputeNodes.isEmpty()) {
      checkMinimalPass(model, getSmallestBudget(liveComputeNodes));
    }
  }

  private static MemoryBudget getSmallestBudget(List<NodeInfo> nodes) {
    return new MemoryBudget(
        nodes.stream().mapToLong(NodeInfo::getMemoryBudgetBytes).min().orElseThrow());
  }

  /** Returns the strategy's number of groups; {@code requestedCount} is 0 for the default. */
  static int getGroupCount(Strategy strategy, int requestedCount, int nodeCount) {
    return switch (strategy) {
      case AUTO, REPLICATED -> 1;
      case PARTITIONED -> nodeCount;
      case HYBRID ->
          Math.clamp(
              requestedCount > 0 ? requestedCount : Math.round(Math.sqrt(nodeCount)), 1, nodeCount);
    };
  }

  /** Returns why a node cannot hold its group's share of the dense accumulator, if it cannot. */
  static Optional<String> findObstacle(
      QueryModel model, Strategy strategy, int groupCount, MemoryBudget budget) {
    double shareBytes = Math.ceil(model.getDenseBytes() / groupCount);
    // This exceeds the accumulator memory of a large node. Other holders or passes take the rest.
    long maxBytes = budget.totalBytes() - budget.getBufferBytes();
    if (shareBytes <= (double) maxBytes) {
      return Optional.empty();
    }
    return Optional.of(
        format(
            "strategy %s needs %.0f bytes of accumulator on each node, and %d bytes of the memory"
                + " budget of %d are available for accumulators; it would fit with strategy auto, a"
                + " coarser grid, or at least %.0f groups of nodes",
            strategy.getWireName(),
            shareBytes,
            maxBytes,
            budget.totalBytes(),
            Math.ceil(model.getDenseBytes() / (double) maxBytes)));
  }

  private static void checkMinimalPass(QueryModel model, MemoryBudget budget) {
    long maxSliceBytes = ShapeChooser.getMaxSliceBytes(budget);
    if (model.getBufferBytesPerCell() > maxSliceBytes) {
      throw createRefusal(
          format(
              "one cell needs %d bytes, and %d bytes are available for a slice; use fewer bins or"
                  + " aggregates, or a larger compute memory budget",
              model.getBufferBytesPerCell(), maxSliceBytes));
    }
    double blockCount = ShapeChooser.getMinBlockCount(model, budget);
    if (blockCount > ShapeChooser.MAX_BLOCK_COUNT) {
      throw createRefusal(
          format(
              "the accumulator of %.0f bytes needs %.0f blocks, and at most %d are available; use a coarser grid, or a compute memory budget of at least 64 MiB",
              model.getDenseBytes(), blockCount, ShapeChooser.MAX_BLOCK_COUNT));
    }
    double chunkBytes =
        MAX_CHUNK_READINGS * (model.storedBytesPerReading() + model.accumulator().getRowBytes());
    if (chunkBytes > (double) budget.getTaskPoolBytes()) {
      throw createRefusal(
          format(
              "one chunk needs %.0f bytes of buffers, and %d bytes are available; use fewer"
                  + " variables or aggregates, or a larger compute memory budget",
              chunkBytes, budget.getTaskPoolBytes()));
    }
  }

  private static KelvinException createRefusal(String message) {
    return new KelvinException(ErrorCode.REFUSED, message);
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private static String format(String template, Object... values) {
    return String.format(Locale.ROOT, template, values);
  }
}
