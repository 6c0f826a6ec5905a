package io.kelvin.planner;

import io.kelvin.core.Strategy;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a query is to run, and what that should cost.
 *
 * @param strategy never {@link Strategy#AUTO}
 * @param groupCount the nodes of one group may hold each other's slices
 * @param hotSliceReadingCount any node may hold a slice with more readings than this
 * @param denseBytes the memory per node for slices
 * @param growthBytes the memory per node for state that grows with the readings
 * @param sessionBytes the memory per node for all else that the query holds
 * @param scanExcessBytes the part of {@code sessionBytes} for a scan that exceeds the buffers
 * @param minBytes the least memory per node with which the query can run, with {@code sessionBytes}
 * @param placement null if tasks run at the homes of their slices
 * @param preferredNodeIds the nodes that {@code placement} gives tasks to
 */
public record Plan(
    Strategy strategy,
    int nodeCount,
    int groupCount,
    double hotSliceReadingCount,
    long denseBytes,
    long growthBytes,
    long sessionBytes,
    long scanExcessBytes,
    long minBytes,
    @Nullable TaskPlacement placement,
    List<String> preferredNodeIds,
    Prediction prediction) {

  /**
   * The cost model's estimates.
   *
   * @param seconds from the start of planning until the result is stored, without any queueing
   * @param maxHolderCount the holders of the slice that has most
   */
  public record Prediction(
      int passCount,
      int maxHolderCount,
      double seconds,
      double coreSeconds,
      double bytesRead,
      double bytesCached,
      double bytesShared,
      double bytesShuffled,
      double bytesMerged) {}

  /** Returns the plan for slices of {@code shareBytes}, out of {@code totalBytes} for all. */
  public Plan limitToShare(long shareBytes, long totalBytes) {
    double share = Math.min(1, (double) shareBytes / (double) Math.max(1, totalBytes));
    long limitedDenseBytes = Math.min(denseBytes, shareBytes);
    return new Plan(
        strategy,
        nodeCount,
        groupCount,
        hotSliceReadingCount,
        limitedDenseBytes,
        // One node may get all of those slices.
        (long) (Math.min(1, share * nodeCount) * (double) growthBytes),
        sessionBytes,
        scanExcessBytes,
        Math.min(minBytes, limitedDenseBytes + sessionBytes),
        placement,
        preferredNodeIds,
        prediction);
  }

  Plan withNodeCount(int newNodeCount) {
    return new Plan(
        strategy,
        newNodeCount,
        groupCount,
        hotSliceReadingCount,
        denseBytes,
        growthBytes,
        sessionBytes,
        scanExcessBytes,
        minBytes,
        placement,
        preferredNodeIds,
        prediction);
  }

  /** Returns the reservation in which a node holds one slice of {@code sliceBytes}. */
  public long getFloorBytes(long sliceBytes) {
    return getReservationBytes() - growthBytes - Math.max(0, denseBytes - sliceBytes);
  }

  public long getReservationBytes() {
    return denseBytes + growthBytes + sessionBytes;
  }
}
