package io.kelvin.driver;

import io.kelvin.core.Json;
import io.kelvin.planner.Planner;
import io.kelvin.protocol.QueryIds;
import io.kelvin.protocol.proto.SyncResponse;
import io.kelvin.protocol.proto.WorkStats;
import io.kelvin.transport.EventLoop;
import java.util.DoubleSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** What one driver's part of a query has cost. */
final class QueryStats {
  private static final class NodeLoad {
    long readingCount;
    long busyNanos;
    long receivedBytes;
    long applyNanos;
    long spilledBytes;
  }

  long taskCount;
  long taskAttemptCount;
  long duplicateAttemptCount;
  long stolenTaskCount;
  long lostNodeCount;
  long preemptionCount;
  long passCount;
  private long peakMemoryBytes;
  long resultBytes;

  /** An estimate of the readings whose contributions were lost with their holders. */
  double redoneReadingCount;

  /** An estimate of the readings that finished slices have from the base's state. */
  double reusedReadingCount;

  /** Samples of the cluster's load. */
  final DoubleSummaryStatistics queriesPerNode = new DoubleSummaryStatistics();

  private final EventLoop loop;
  private final int epoch;
  private final WorkStats.Builder work = WorkStats.newBuilder();
  private final Map<String, NodeLoad> nodeLoads = new TreeMap<>();
  private long startNanos;
  private long planQueueNanos;
  private long plannedNanos = Long.MAX_VALUE;
  private long admittedNanos = Long.MAX_VALUE;
  private double predictedSeconds;
  private long baseQueryId;

  QueryStats(EventLoop loop, int epoch) {
    this.loop = loop;
    this.epoch = epoch;
    startNanos = loop.getNanos();
  }

  /** Counts the time so far as queueing. */
  void restartPlanning() {
    long waitNanos = loop.getNanos() - startNanos;
    planQueueNanos += waitNanos;
    startNanos += waitNanos;
  }

  void endPlanning(Planner planner) {
    plannedNanos = loop.getNanos();
    predictedSeconds = planner.getPlan().prediction().seconds();
    baseQueryId = planner.getDecomposition().shape().getBase().getQueryId();
  }

  void endQueueing() {
    admittedNanos = Math.min(admittedNanos, loop.getNanos());
  }

  void addWork(String nodeId, WorkStats added) {
    work.setBytesRead(work.getBytesRead() + added.getBytesRead())
        .setBytesCached(work.getBytesCached() + added.getBytesCached())
        .setBytesShared(work.getBytesShared() + added.getBytesShared())
        .setBytesReused(work.getBytesReused() + added.getBytesReused())
        .setBytesKept(work.getBytesKept() + added.getBytesKept())
        .setKeepNanos(work.getKeepNanos() + added.getKeepNanos())
        .setBytesShuffled(work.getBytesShuffled() + added.getBytesShuffled())
        .setBytesMerged(work.getBytesMerged() + added.getBytesMerged())
        .setReadingsShared(work.getReadingsShared() + added.getReadingsShared())
        .setReadNanos(work.getReadNanos() + added.getReadNanos())
        .setScanNanos(work.getScanNanos() + added.getScanNanos())
        .setShuffleNanos(work.getShuffleNanos() + added.getShuffleNanos())
        .setMergeNanos(work.getMergeNanos() + added.getMergeNanos())
        .setEncodeNanos(work.getEncodeNanos() + added.getEncodeNanos())
        .setStoreNanos(work.getStoreNanos() + added.getStoreNanos());
    NodeLoad load = nodeLoads.computeIfAbsent(nodeId, key -> new NodeLoad());
    load.readingCount += added.getReadingsScanned();
    load.busyNanos += added.getScanNanos() + added.getEncodeNanos();
  }

  void updateTotals(String nodeId, SyncResponse totals) {
    peakMemoryBytes = Math.max(peakMemoryBytes, totals.getPeakAccumulatorBytes());
    if (totals.getReceivedBytes() > 0 || totals.getSpilledBytes() > 0) {
      NodeLoad load = nodeLoads.computeIfAbsent(nodeId, key -> new NodeLoad());
      load.receivedBytes = totals.getReceivedBytes();
      load.spilledBytes = totals.getSpilledBytes();
      load.applyNanos = totals.getApplyNanos();
    }
  }

  /** Returns the time so far without the wait for memory, which is what the planner predicts. */
  double getActualSeconds() {
    long nowNanos = loop.getNanos();
    long queueNanos = Math.min(admittedNanos, nowNanos) - Math.min(plannedNanos, nowNanos);
    return toSeconds(nowNanos - startNanos - queueNanos);
  }

  /** Returns the statistics as a JSON object. */
  Map<String, Object> describe() {
    long nowNanos = loop.getNanos();
    long planned = Math.min(plannedNanos, nowNanos);
    long admitted = Math.min(admittedNanos, nowNanos);
    return Json.createObject(
        "bytes_read",
        work.getBytesRead(),
        "bytes_cached",
        work.getBytesCached(),
        "bytes_shared",
        work.getBytesShared(),
        "bytes_shuffled",
        work.getBytesShuffled(),
        "bytes_merged",
        work.getBytesMerged(),
        "bytes_spilled",
        sumLoads(load -> load.spilledBytes),
        "bytes_reused",
        work.getBytesReused(),
        "bytes_kept",
        work.getBytesKept(),
        "result_bytes",
        resultBytes,
        "peak_memory_bytes",
        peakMemoryBytes,
        "reading_count",
        sumLoads(load -> load.readingCount),
        "shared_reading_count",
        work.getReadingsShared(),
        "redone_reading_count",
        (long) redoneReadingCount,
        "reused_reading_count",
        Math.round(reusedReadingCount),
        "base_query_id",
        work.getBytesReused() > 0 ? QueryIds.format(baseQueryId) : null,
        "task_count",
        taskCount,
        "task_attempt_count",
        taskAttemptCount,
        "duplicate_attempt_count",
        duplicateAttemptCount,
        "stolen_task_count",
        stolenTaskCount,
        "lost_node_count",
        lostNodeCount,
        "preemption_count",
        preemptionCount,
        "pass_count",
        passCount,
        "driver_epoch",
        epoch,
        "predicted_seconds",
        predictedSeconds,
        "actual_seconds",
        getActualSeconds(),
        "phase_seconds",
        Json.createObject(
            "plan", toSeconds(planned - startNanos),
            "queue", toSeconds(planQueueNanos + admitted - planned),
            "execute", toSeconds(nowNanos - admitted)),
        "work_seconds",
        Json.createObject(
            "read",
            toSeconds(work.getReadNanos()),
            "scan",
            toSeconds(work.getScanNanos()),
            "shuffle",
            toSeconds(work.getShuffleNanos()),
            "merge",
            toSeconds(work.getMergeNanos()),
            "encode",
            toSeconds(work.getEncodeNanos()),
            "keep",
            toSeconds(work.getKeepNanos()),
            "store",
            toSeconds(work.getStoreNanos())),
        "nodes",
        nodeLoads.entrySet().stream()
            .map(entry -> describeLoad(entry.getKey(), entry.getValue()))
            .toList());
  }

  private long sumLoads(ToLongFunction<NodeLoad> field) {
    return nodeLoads.values().stream().mapToLong(field).sum();
  }

  private static Map<String, Object> describeLoad(String nodeId, NodeLoad load) {
    return Json.createObject(
        "id",
        nodeId,
        "reading_count",
        load.readingCount,
        "received_bytes",
        load.receivedBytes,
        "busy_seconds",
        toSeconds(load.busyNanos + load.applyNanos));
  }

  private static double toSeconds(long nanos) {
    return Math.rint((double) nanos / 1e4) / 1e5;
  }
}
