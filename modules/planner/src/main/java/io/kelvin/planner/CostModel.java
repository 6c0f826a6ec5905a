package io.kelvin.planner;

import io.kelvin.core.Strategy;
import java.util.Arrays;
import java.util.List;

/** Predicts a plan's memory, traffic and time by placing its tasks as the driver would. */
final class CostModel {
  // Costs in the units of QueryModel.costPerReading, which each node calibrates.
  private static final double TRANSFER_COST_PER_BYTE = 6;
  private static final double ROW_COST = 30;
  private static final double REPLICA_COST_PER_BYTE = 10;
  private static final double RESULT_COST_PER_BYTE = 30;
  private static final double NODE_COST = 2e6;
  private static final double QUERY_COST = 2e8;

  /** Stolen tasks add replicas beyond those of the first placement. */
  private static final double REPLICA_SLACK = 1.5;

  private final QueryModel model;
  private final Decomposition decomposition;
  private final ClusterProfile cluster;
  private final List<Slice> slices;

  CostModel(QueryModel model, Decomposition decomposition, ClusterProfile cluster) {
    this.model = model;
    this.decomposition = decomposition;
    this.cluster = cluster;
    slices = decomposition.slices();
  }

  Plan evaluate(Strategy strategy, int nodeCount, int groupCount) {
    boolean isForced = model.query().strategy() != Strategy.AUTO;
    long capacity = cluster.budget().getAccumulatorBytes();
    double readingCount = (double) decomposition.sections().getReadingCount();
    double hotReadingCount = isForced ? Double.POSITIVE_INFINITY : readingCount / (2.0 * nodeCount);
    long largestSliceBytes = decomposition.getLargestSliceBytes();
    long evenBytes = decomposition.getDenseBytes() / nodeCount + largestSliceBytes;
    // A query that needs several passes anyway leaves room for others.
    long limit = isForced || evenBytes <= capacity * 3 / 4 ? capacity : capacity / 2;
    Traffic traffic = placeTasks(nodeCount, groupCount, hotReadingCount, limit);

    long denseBytes;
    if (isForced) {
      long groupBytes = decomposition.getDenseBytes() / groupCount + largestSliceBytes;
      denseBytes = Math.max(groupBytes, traffic.peakNodeBytes);
    } else {
      denseBytes = (long) (REPLICA_SLACK * (double) traffic.peakNodeBytes);
    }
    denseBytes = Math.min(Math.min(denseBytes, decomposition.getDenseBytes()), limit);
    double growth = readingCount / nodeCount * model.accumulator().getVariableBytesPerReading();
    long growthBytes = Math.min((long) growth, (capacity - denseBytes) / 2);
    long minBytes =
        isForced
            ? denseBytes
            : Math.min(denseBytes, Math.max(2 * largestSliceBytes, denseBytes / 4));
    return new Plan(
        strategy,
        nodeCount,
        groupCount,
        hotReadingCount,
        denseBytes,
        growthBytes,
        minBytes,
        predict(traffic, nodeCount));
  }

  private Plan.Prediction predict(Traffic traffic, int nodeCount) {
    double bytesRead = traffic.scannedReadingCount * model.storedBytesPerReading();
    double resultBytes =
        (double) decomposition.getDenseBytes()
            * model.accumulator().getResultBytesPerCell()
            / model.accumulator().getBytesPerCell();
    double cost =
        traffic.scannedReadingCount * model.costPerReading()
            + (bytesRead + traffic.shuffledBytes + traffic.mergedBytes) * TRANSFER_COST_PER_BYTE
            + traffic.shuffledBytes / model.accumulator().getRowBytes() * ROW_COST
            + traffic.mergedBytes * REPLICA_COST_PER_BYTE
            + resultBytes * RESULT_COST_PER_BYTE;
    double secondsPerUnit = cluster.nanosPerCostUnit() * 1e-9;
    double coreCount =
        Math.clamp(decomposition.tasks().size(), 1, nodeCount * cluster.coresPerNode());
    double storageSeconds =
        bytesRead / (cluster.storageNodeCount() * cluster.storageBytesPerSecond());
    double networkSeconds =
        (bytesRead + traffic.shuffledBytes + traffic.mergedBytes)
            / (nodeCount * cluster.peerBytesPerSecond());
    double seconds =
        Math.max(cost * secondsPerUnit / coreCount, Math.max(storageSeconds, networkSeconds))
            + (QUERY_COST + NODE_COST * nodeCount) * secondsPerUnit;
    return new Plan.Prediction(
        traffic.passCount,
        seconds,
        cost * secondsPerUnit,
        bytesRead,
        traffic.shuffledBytes,
        traffic.mergedBytes);
  }

  private static final class Traffic {
    int passCount;
    long peakNodeBytes;
    double scannedReadingCount;
    double shuffledBytes;
    double mergedBytes;
  }

  private Traffic placeTasks(int nodeCount, int groupCount, double hotReadingCount, long limit) {
    Traffic traffic = new Traffic();
    long[] freeBytes = new long[nodeCount];
    Arrays.fill(freeBytes, Math.max(limit, decomposition.getLargestSliceBytes()));
    for (int first = 0; first < slices.size(); traffic.passCount++) {
      int[] homes = HomeAssigner.assignHomes(slices.subList(first, slices.size()), freeBytes);
      placePass(traffic, first, homes, nodeCount, groupCount, hotReadingCount, limit);
      first += homes.length;
    }
    return traffic;
  }

  private void placePass(
      Traffic traffic,
      int firstSlice,
      int[] homes,
      int nodeCount,
      int groupCount,
      double hotReadingCount,
      long limit) {
    long[] nodeBytes = new long[nodeCount];
    double passReadingCount = 0;
    for (int index = 0; index < homes.length; index++) {
      nodeBytes[homes[index]] += slices.get(firstSlice + index).denseBytes();
      passReadingCount += slices.get(firstSlice + index).readingCount();
    }
    // Nodes run consecutive tasks, so a slice's latest replica is the only one a task can reuse.
    int[] latestReplica = new int[homes.length];
    Arrays.fill(latestReplica, -1);
    double maxNodeReadingCount = 1.1 * passReadingCount / nodeCount;
    double nodeReadingCount = 0;
    int node = 0;
    for (Task task : decomposition.tasks()) {
      int centerHome = homes[Math.clamp(task.centerSlice() - firstSlice, 0, homes.length - 1)];
      boolean isFull = nodeReadingCount > maxNodeReadingCount && node + 1 < nodeCount;
      if (centerHome > node || isFull) {
        node = Math.max(centerHome, node + 1);
        nodeReadingCount = 0;
      }
      for (int index = 0; index < task.slices().length; index++) {
        int offset = task.slices()[index] - firstSlice;
        if (offset < 0 || offset >= homes.length) {
          continue;
        }
        double readingCount = task.sliceReadingCounts()[index];
        nodeReadingCount += readingCount;
        traffic.scannedReadingCount += readingCount;
        Slice slice = slices.get(firstSlice + offset);
        if (homes[offset] == node) {
          continue;
        }
        boolean mayHold =
            slice.readingCount() > hotReadingCount
                || HomeAssigner.getGroup(node, nodeCount, groupCount)
                    == HomeAssigner.getGroup(homes[offset], nodeCount, groupCount);
        if (latestReplica[offset] != node
            && mayHold
            && nodeBytes[node] + slice.denseBytes() <= limit) {
          latestReplica[offset] = node;
          nodeBytes[node] += slice.denseBytes();
          traffic.mergedBytes += (double) slice.denseBytes() / 2;
        }
        if (latestReplica[offset] == node) {
          traffic.mergedBytes += readingCount * model.accumulator().getVariableBytesPerReading();
        } else {
          traffic.shuffledBytes +=
              Math.min(
                  readingCount * model.accumulator().getRowBytes(), (double) slice.denseBytes());
        }
      }
    }
    traffic.peakNodeBytes =
        Math.max(traffic.peakNodeBytes, Arrays.stream(nodeBytes).max().orElse(0));
  }
}
