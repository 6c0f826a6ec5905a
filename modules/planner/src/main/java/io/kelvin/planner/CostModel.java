package io.kelvin.planner;

import com.google.protobuf.ByteString;
import io.kelvin.core.Strategy;
import io.kelvin.planner.TrafficEstimator.Distribution;
import io.kelvin.protocol.RegionTree;
import io.kelvin.protocol.SessionMemory;
import io.kelvin.protocol.proto.Member;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Predicts the memory, traffic and time of the ways to run one query. */
final class CostModel {
  /** Stolen tasks add replicas beyond those of the first placement. */
  private static final double REPLICA_SLACK = 1.4;

  /** A node that runs out of room shuffles, so a small reservation gets more slack. */
  private static final double AMPLE_REPLICA_SLACK = 3;

  private static final double SMALL_MEMORY_SHARE = 1.0 / 32;

  /** The share of a task's duration for which the mean core is idle at the end of a pass. */
  private static final double TAIL_SHARE = 0.7;

  /** Sums and counters that overflow their cells take memory beyond the dense size. */
  private static final long MIN_GROWTH_BYTES = 256 << 10;

  /** The objects of one aggregate in one block, beside its dense size. */
  private static final long BLOCK_BYTES_PER_AGGREGATE = 1 << 10;

  /** Blocks are small enough to exceed this share only if a node holds few of them. */
  private static final double MAX_BLOCK_OVERHEAD_SHARE = 1.0 / 8;

  /**
   * On an idle cluster a node keeps this multiple of the mean work. Each other query allows 1 more,
   * since it fills the idle nodes.
   */
  private static final double MAX_IDLE_LOAD_RATIO = 1.05;

  /**
   * Per other query on the node, a core also keeps this much work: about one task, for which it
   * would wait elsewhere too.
   */
  private static final double MIN_COST_UNITS_PER_QUERY = 1e8;

  /**
   * Replicas along regions are sparse, borrow free memory and can spill, so a plan reserves only
   * this share for them.
   */
  private static final double REGIONAL_MEMORY_SHARE = 1.0 / 32;

  /** The largest read of a storage node from its disk. */
  private static final long DISK_READ_BYTES = 1 << 20;

  /** A plan, and the work that its prediction rests on. */
  record Candidate(Plan plan, Workload workload) {}

  private final QueryModel model;
  private final Decomposition decomposition;
  private final ClusterProfile cluster;
  private final PlanningControl control;
  private final long capacityBytes;
  private final long denseBytes;
  private final long largestSliceBytes;
  private final long stateBytes;
  private final long scanExcessBytes;

  /** What the objects of blocks add to their dense size, as a share of it. */
  private final double blockOverheadShare;

  private final double selectedReadingCount;
  private final double busiestStorageShare;
  private final @Nullable RegionAssignment assignment;

  CostModel(
      QueryModel model,
      Decomposition decomposition,
      ClusterProfile cluster,
      PlanningControl control) {
    this.control = control;
    this.model = model;
    this.decomposition = decomposition;
    this.cluster = cluster;
    capacityBytes = cluster.budget.getAccumulatorBytes();
    denseBytes = decomposition.getDenseBytes();
    largestSliceBytes = decomposition.getLargestSliceBytes();
    stateBytes =
        SessionMemory.estimateStateBytes(
            model.query(),
            decomposition.shape(),
            decomposition.slices().size(),
            (int) Math.ceil(cluster.coresPerNode));
    scanExcessBytes =
        SessionMemory.estimateScanExcessBytes(
            model.query(), model.accumulator().getRowBytes(), cluster.budget);
    blockOverheadShare =
        Math.min(
            MAX_BLOCK_OVERHEAD_SHARE,
            (double) (BLOCK_BYTES_PER_AGGREGATE * model.query().aggregates().size())
                / (double) Math.max(1, decomposition.blockBytes()));
    selectedReadingCount = decomposition.slices().stream().mapToDouble(Slice::readingCount).sum();
    ByteString regions = decomposition.shape().getRegions();
    assignment =
        regions.isEmpty()
            ? null
            : new RegionAssignment(
                new RegionTree(regions), model.query().dataset(), cluster.regionNodes, control);
    busiestStorageShare = decomposition.sections().computeBusiestNodeShare();
  }

  /** Returns the memory per node in which the slices fit at once, without any replica. */
  long getSinglePassBytes(int nodeCount) {
    return Math.min(denseBytes, denseBytes / nodeCount + largestSliceBytes);
  }

  /** Evaluates a forced strategy: all nodes, and a group's whole share reserved on each. */
  Candidate evaluateForced(Strategy strategy, int groupCount) {
    Distribution distribution =
        new Distribution(
            cluster.computeNodeCount,
            groupCount,
            Double.POSITIVE_INFINITY,
            capacityBytes,
            groupCount == 1 && hasRegions() ? createPlacement(cluster.computeNodeCount) : null,
            cluster.computeNodes);
    TrafficEstimator traffic = new TrafficEstimator(model, decomposition, distribution, control);
    long nodeBytes =
        Math.min(capacityBytes, Math.max(getSinglePassBytes(groupCount), traffic.peakNodeBytes));
    return createCandidate(strategy, distribution, traffic, nodeBytes, nodeBytes);
  }

  boolean hasRegions() {
    return assignment != null && !decomposition.tasks().isEmpty();
  }

  /**
   * Evaluates running tasks on their regions' nodes, spread over at least about {@code
   * minNodeCount}.
   */
  Candidate evaluateRegional(int minNodeCount) {
    control.checkCancelled();
    TaskPlacement placement = createPlacement(minNodeCount);
    List<Member> nodes =
        Arrays.stream(placement.placeTasks(decomposition.tasks(), cluster.computeNodes))
            .distinct()
            .mapToObj(cluster.computeNodes::get)
            .toList();
    long singlePassBytes = getSinglePassBytes(nodes.size());
    long limit =
        limitDenseBytes(
            Math.clamp(
                2 * singlePassBytes,
                (long) (REGIONAL_MEMORY_SHARE * (double) capacityBytes),
                capacityBytes * 3 / 4));
    Distribution distribution = new Distribution(nodes.size(), 1, 0, limit, placement, nodes);
    TrafficEstimator traffic = new TrafficEstimator(model, decomposition, distribution, control);
    long nodeBytes = Math.min(denseBytes, limit);
    return createCandidate(
        Strategy.REPLICATED,
        distribution,
        traffic,
        nodeBytes,
        Math.min(nodeBytes, singlePassBytes));
  }

  private TaskPlacement createPlacement(int minNodeCount) {
    return new TaskPlacement(
        Objects.requireNonNull(assignment),
        (MAX_IDLE_LOAD_RATIO + cluster.load) / minNodeCount,
        cluster.load * MIN_COST_UNITS_PER_QUERY / model.costPerReading());
  }

  /** Evaluates a plan that reserves what it should touch, and at most {@code maxNodeBytes}. */
  Candidate evaluateAuto(int nodeCount, int groupCount, long maxNodeBytes) {
    long limit = limitDenseBytes(maxNodeBytes);
    // A holder of more than half a node's share of the readings would limit the query.
    double hotReadingCount = selectedReadingCount / (2.0 * nodeCount);
    Distribution distribution =
        new Distribution(nodeCount, groupCount, hotReadingCount, limit, null, List.of());
    TrafficEstimator traffic = new TrafficEstimator(model, decomposition, distribution, control);
    double peakBytes = (double) traffic.peakNodeBytes;
    double slackBytes =
        Math.clamp(
            SMALL_MEMORY_SHARE * (double) capacityBytes,
            REPLICA_SLACK * peakBytes,
            AMPLE_REPLICA_SLACK * peakBytes);
    long nodeBytes = Math.min(Math.min(denseBytes, limit), (long) slackBytes);
    long minBytes = Math.min(nodeBytes, Math.max(2 * largestSliceBytes, nodeBytes / 4));
    Strategy strategy =
        groupCount == 1
            ? Strategy.REPLICATED
            : groupCount == nodeCount ? Strategy.PARTITIONED : Strategy.HYBRID;
    return createCandidate(strategy, distribution, traffic, nodeBytes, minBytes);
  }

  /** Returns the part of {@code maxNodeBytes} that fits beside the session, or else one slice. */
  private long limitDenseBytes(long maxNodeBytes) {
    long maxDenseBytes =
        (long) ((double) (capacityBytes - stateBytes - scanExcessBytes) / (1 + blockOverheadShare));
    return Math.min(
        capacityBytes, Math.max(Math.min(maxNodeBytes, maxDenseBytes), largestSliceBytes));
  }

  private Candidate createCandidate(
      Strategy strategy,
      Distribution distribution,
      TrafficEstimator traffic,
      long nodeBytes,
      long minBytes) {
    int nodeCount = distribution.nodeCount();
    double variableBytes = selectedReadingCount / nodeCount * model.getVariableBytesPerReading();
    long overflowBytes = Math.min(capacityBytes / 64, MIN_GROWTH_BYTES + nodeBytes / 16);
    // A query that fills a node runs alone there, and the heap beyond the budget has its state.
    long freeBytes = capacityBytes - nodeBytes;
    long reservedStateBytes =
        Math.min(freeBytes, stateBytes + (long) (blockOverheadShare * (double) nodeBytes));
    long sessionBytes = Math.min(freeBytes, reservedStateBytes + scanExcessBytes);
    long growthBytes =
        Math.min((long) variableBytes + overflowBytes, (freeBytes - sessionBytes) / 2);
    Workload workload = measureWorkload(traffic, nodeCount);
    Plan.Prediction prediction =
        new Plan.Prediction(
            traffic.passCount,
            traffic.peakHolderCount,
            workload.predictSeconds(cluster.rates),
            workload.predictCoreSeconds(cluster.rates),
            getBytesRead(traffic),
            getBytesCached(traffic),
            getBytesShared(traffic),
            traffic.shuffledBytes,
            traffic.mergedBytes);
    return new Candidate(
        new Plan(
            strategy,
            nodeCount,
            distribution.groupCount(),
            distribution.hotSliceReadingCount(),
            nodeBytes,
            growthBytes,
            sessionBytes,
            sessionBytes - reservedStateBytes,
            minBytes + sessionBytes,
            distribution.placement(),
            distribution.nodes().stream().map(node -> node.getInfo().getNodeId()).toList(),
            prediction),
        workload);
  }

  private Workload measureWorkload(TrafficEstimator traffic, int nodeCount) {
    double[] amounts =
        Arrays.stream(CostTerm.values())
            .mapToDouble(term -> getAmount(term, traffic, nodeCount))
            .toArray();
    double coreCount = nodeCount * cluster.coresPerNode;
    return new Workload(
        amounts,
        getBusyCoreCount(traffic.taskCount, coreCount),
        getBusyCoreCount(decomposition.slices().size(), coreCount));
  }

  private double getAmount(CostTerm term, TrafficEstimator traffic, int nodeCount) {
    double resultBytes =
        (double) denseBytes
            * (double) model.accumulator().getResultBytesPerCell()
            / (double) Math.max(1, model.accumulator().getBytesPerCell());
    return switch (term) {
      case QUERY -> 1;
      case SECTION -> decomposition.sections().getSectionCount();
      case NODE -> nodeCount;
      // A query on one node makes no calls between compute nodes.
      case ROUND_TRIP ->
          traffic.passCount
              * ((nodeCount > 1 ? 3 : 1) + getFetchRoundCount(traffic.peakHolderCount - 1));
      case DECODING_UNIT -> traffic.scannedReadingCount * model.decodingCost();
      case EXPRESSION_UNIT -> traffic.scannedReadingCount * model.expressionCost();
      case ACCUMULATION_UNIT -> selectedReadingCount * model.getAccumulationCost();
      case READ_BYTE -> getBytesRead(traffic);
      case TASK -> traffic.taskCount;
      case CHUNK_RANGE -> traffic.rangeCount;
      case TOUCHED_BYTE -> traffic.touchedBytes;
      case ALLOCATED_BYTE -> (double) denseBytes + traffic.replicaBytes;
      case SHUFFLED_BYTE -> traffic.shuffledBytes;
      case MESSAGE -> traffic.messageCount;
      case DRIVER_BINDING -> traffic.bindingCount + 10 * traffic.taskCount;
      case BUSIEST_HOLDER_BYTE ->
          (traffic.peakShuffledBytes + traffic.peakMergedBytes) / cluster.coresPerNode;
      case BUSIEST_STORAGE_BYTE -> getBytesRead(traffic) * busiestStorageShare;
      case BUSIEST_STORAGE_RANGE -> traffic.rangeCount * busiestStorageShare;
      case BUSIEST_DISK_SECOND ->
          countDiskReads(traffic) * busiestStorageShare * cluster.secondsPerDiskRead;
      case NODE_READ_BYTE -> getBytesRead(traffic) / Math.clamp(traffic.taskCount, 1, nodeCount);
      case NODE_SHUFFLED_BYTE -> traffic.peakShuffledBytes;
      case MERGED_BYTE -> traffic.mergedBytes;
      case RESULT_BYTE -> resultBytes;
      case SLICE -> decomposition.slices().size();
      case NODE_MERGED_BYTE -> traffic.peakMergedBytes;
      case STORED_RESULT_BYTE -> resultBytes / Math.min(nodeCount, cluster.storageNodeCount);
      case LOAD -> cluster.load;
      case QUEUED_DISK_READ -> getBytesRead(traffic) > 0 ? cluster.secondsPerDiskRead : 0;
      case SHARED_CORE, SCALE -> 0;
    };
  }

  private int getFetchRoundCount(int sourceCount) {
    int fetchCount = cluster.budget.getParallelFetchCount(sourceCount, decomposition.blockBytes());
    return Math.ceilDiv(sourceCount, Math.max(1, fetchCount));
  }

  /** A chunk range takes a read per column, and more if a column exceeds the size of a read. */
  private double countDiskReads(TrafficEstimator traffic) {
    double neededBytes = traffic.scannedReadingCount * model.storedBytesPerReading();
    return Math.max(traffic.rangeCount * model.getColumnCount(), neededBytes / DISK_READ_BYTES)
        * getBytesRead(traffic)
        / Math.max(1, neededBytes);
  }

  private double getBytesRead(TrafficEstimator traffic) {
    return Math.max(
        0,
        traffic.scannedReadingCount * model.storedBytesPerReading()
            - getBytesCached(traffic)
            - getBytesShared(traffic));
  }

  private double getBytesCached(TrafficEstimator traffic) {
    return model.query().cache()
        ? traffic.regionalReadingCount * model.storedBytesPerReading() * cluster.cachedByteFraction
        : 0;
  }

  private double getBytesShared(TrafficEstimator traffic) {
    return traffic.regionalReadingCount
        * model.storedBytesPerReading()
        * cluster.sharedByteFraction
        * Math.min(1, cluster.load);
  }

  private static double getBusyCoreCount(double jobCount, double coreCount) {
    double durationInJobs = Math.max(1, jobCount / coreCount + TAIL_SHARE * (1 - 1 / coreCount));
    return Math.max(1, jobCount / durationInJobs);
  }
}
