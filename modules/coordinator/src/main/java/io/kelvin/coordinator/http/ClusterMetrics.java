package io.kelvin.coordinator.http;

import io.kelvin.coordinator.backup.CatalogBackups;
import io.kelvin.coordinator.leader.Coordinator;
import io.kelvin.coordinator.leader.LeaderServices;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.membership.Permission;
import io.kelvin.coordinator.placement.ReplicaHealth;
import io.kelvin.coordinator.query.QueryStatus;
import io.kelvin.coordinator.query.QueryTable;
import io.kelvin.coordinator.query.QueryTotals;
import io.kelvin.coordinator.replication.DefectiveTileCounter;
import io.kelvin.coordinator.replication.ReplicaCensus;
import io.kelvin.coordinator.term.CatalogCapacity;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.proto.DiskQueueUsage;
import io.kelvin.protocol.proto.FileLayout;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** One coordinator's metrics, read on its event loop. docs/monitoring.md lists them. */
final class ClusterMetrics {
  private final List<MetricSnapshot> snapshots = new ArrayList<>();

  /** Is called, and completes, on the event loop. */
  static CompletableFuture<List<MetricSnapshot>> takeSnapshots(Coordinator coordinator) {
    if (!coordinator.isLeader()) {
      return CompletableFuture.completedFuture(new ClusterMetrics(coordinator, null).snapshots);
    }
    return coordinator
        .getServices()
        .replication()
        .countDefectiveTiles()
        .thenApply(defects -> new ClusterMetrics(coordinator, defects).snapshots);
  }

  private ClusterMetrics(Coordinator coordinator, DefectiveTileCounter.@Nullable Counts defects) {
    LeaderTerm.Environment environment = coordinator.getEnvironment();
    addGauge("coordinator_leader", "1 if this coordinator leads", coordinator.isLeader() ? 1 : 0);
    addGauge(
        "coordinator_ready",
        "1 if this coordinator has caught up and votes",
        environment.log().isReady() ? 1 : 0);
    addGauge(
        "catalog_version",
        "The version of this coordinator's catalog",
        (double) environment.catalog().getVersion());
    addGauge(
        "feature_level",
        "The feature level of this coordinator's catalog",
        environment.catalog().getFeatureLevel());
    addCallMetrics(environment.transport().getReceivedCallCounts());
    if (defects != null && coordinator.isLeader()) {
      addTileMetrics(coordinator.getServices(), defects);
      addCatalogMetrics(CatalogCapacity.measure(coordinator.getServices().term()));
      addCompactionMetrics(coordinator.getServices().compaction().sumFileLayouts());
      addBackupMetrics(coordinator.getServices().backups().getStatus());
      addQueryMetrics(coordinator.getServices());
      addNodeMetrics(coordinator.getServices());
    }
  }

  private void addCallMetrics(Map<String, Long> countsByMethod) {
    CounterSnapshot.Builder calls =
        CounterSnapshot.builder()
            .name("kelvin_coordinator_calls")
            .help("Calls that this coordinator has received from other nodes");
    countsByMethod.forEach(
        (method, count) ->
            calls.dataPoint(
                CounterSnapshot.CounterDataPointSnapshot.builder()
                    .labels(Labels.of("method", method))
                    .value(count.doubleValue())
                    .build()));
    snapshots.add(calls.build());
  }

  private void addTileMetrics(LeaderServices leader, DefectiveTileCounter.Counts defects) {
    ReplicaCensus census = leader.replication().getReplicaSets().takeCensus();
    addGauge(
        "under_replicated_tiles",
        "Tiles with fewer live replicas than replica_count",
        (double) defects.underReplicatedCount());
    addGauge(
        "unavailable_tiles", "Tiles without a live replica", (double) defects.unavailableCount());
    addGauge(
        "misplaced_tiles",
        "Tiles whose replicas share a host or rack although another exists",
        (double) defects.misplacedCount());
    addGauge(
        "over_replicated_tiles",
        "Tiles with a surplus replica that has yet to be deleted",
        (double) census.getTileCount(ReplicaHealth.OVER_REPLICATED));
    addGauge(
        "damaged_tiles",
        "Tiles with a block that is damaged on every replica",
        (double) leader.replication().getBlockRepair().countDamagedTiles());
    addGauge(
        "under_replicated_results",
        "Results with a slice that lacks a copy",
        (double) leader.replication().countUnderReplicatedResults());
    addGauge(
        "collection_enabled",
        "0 from a restore until enable-collection",
        leader.term().getCatalog().isCollectionEnabled() ? 1 : 0);
  }

  private void addCatalogMetrics(CatalogCapacity capacity) {
    addGauge(
        "catalog_heap_bytes",
        "The estimated heap of the catalog's tiles and segments",
        (double) capacity.usedBytes());
    addGauge(
        "catalog_heap_limit_bytes",
        "The value of that estimate from which new tiles are refused",
        (double) capacity.maxBytes());
  }

  private void addCompactionMetrics(FileLayout files) {
    addGauge(
        "uncompacted_tiles",
        "Live tiles that are not in segments",
        (double) files.getUncompactedTileCount());
    addGauge(
        "uncompacted_bytes",
        "The length of one replica of those tiles",
        (double) files.getUncompactedBytes());
    addGauge("segments", "Segments of the present layout", (double) files.getSegmentCount());
    addGauge(
        "stale_segments",
        "Segments with readings of purged tiles",
        (double) files.getStaleSegmentCount());
    addGauge(
        "retired_files",
        "Inputs of compactions that have yet to be deleted",
        (double) files.getRetiredFileCount());
  }

  private void addBackupMetrics(CatalogBackups.Status backups) {
    addGauge(
        "catalog_backup_age_seconds",
        "The age of the catalog's latest snapshot on storage nodes",
        backups.ageSeconds());
    addGauge(
        "catalog_backup_lag_seconds",
        "The age of the oldest command that a restore would lack",
        backups.lagSeconds());
    addGauge(
        "catalog_backup_copies",
        "Live storage nodes with the latest snapshot",
        backups.nodeIds().size());
  }

  private void addQueryMetrics(LeaderServices leader) {
    QueryTable table = leader.queries().getTable();
    List<QueryStatus.State> activeStates =
        leader.term().getCatalog().getActiveQueries().stream()
            .map(record -> table.getStatus(record).state())
            .toList();
    addGauges(
        "queries",
        "Queries that have not ended",
        List.of(QueryStatus.State.QUEUED, QueryStatus.State.RUNNING),
        ClusterMetrics::createLabels,
        state -> Collections.frequency(activeStates, state));

    QueryTotals totals = table.getTotals();
    CounterSnapshot.Builder ended =
        CounterSnapshot.builder()
            .name("kelvin_queries_ended")
            .help("Queries that ended under this leader");
    for (QueryStatus.State state :
        List.of(
            QueryStatus.State.SUCCEEDED, QueryStatus.State.FAILED, QueryStatus.State.CANCELLED)) {
      ended.dataPoint(
          CounterSnapshot.CounterDataPointSnapshot.builder()
              .labels(createLabels(state))
              .value((double) totals.getCount(state))
              .build());
    }
    snapshots.add(ended.build());
    CounterSnapshot.Builder input =
        CounterSnapshot.builder()
            .name("kelvin_query_input_bytes")
            .help("Input of the queries that ended under this leader");
    for (QueryTotals.InputSource source : QueryTotals.InputSource.values()) {
      input.dataPoint(
          CounterSnapshot.CounterDataPointSnapshot.builder()
              .labels(Labels.of("source", source.name().toLowerCase(Locale.ROOT)))
              .value((double) totals.getInputBytes(source))
              .build());
    }
    snapshots.add(input.build());
    snapshots.add(
        HistogramSnapshot.builder()
            .name("kelvin_query_duration_seconds")
            .help("Time from acceptance to success")
            .dataPoint(
                HistogramSnapshot.HistogramDataPointSnapshot.builder()
                    .classicHistogramBuckets(
                        ClassicHistogramBuckets.of(
                            QueryTotals.BUCKET_SECONDS, totals.getBucketCounts()))
                    .sum(totals.getTotalSeconds())
                    .build())
            .build());
  }

  private void addNodeMetrics(LeaderServices leader) {
    Collection<Node> nodes = leader.membership().getNodes();
    addNodeGauges(
        "live", "1 if the node serves", nodes, node -> node.permits(Permission.CONNECT) ? 1 : 0);
    addNodeGauges(
        "draining", "1 if the node is draining", nodes, node -> node.isDraining() ? 1 : 0);
    List<Node> liveNodes = leader.membership().getNodes(Node::isLive);
    addNodeGauges(
        "stored_bytes",
        "Bytes of tiles and results",
        liveNodes,
        node -> (double) node.getHeartbeat().getStoredBytes());
    addNodeGauges(
        "free_disk_bytes",
        "Bytes that can still be stored",
        liveNodes,
        node -> (double) node.getHeartbeat().getFreeDiskBytes());
    addNodeGauges(
        "tiles",
        "Replicas on the node",
        leader.membership().getNodes(Node::isStorage),
        node -> (double) leader.term().getCatalog().getReplicaCount(node.getNumber()));
    addNodeGauges(
        "unverified_age_seconds",
        "Time since the oldest unverified tile was last written or verified",
        liveNodes.stream().filter(Node::isStorage).toList(),
        node -> node.getHeartbeat().getUnverifiedAgeMillis() / 1e3);
    addDiskMetrics(liveNodes.stream().filter(Node::isStorage).toList());
    List<Node> computeNodes = leader.membership().getNodes(node -> !node.isStorage());
    addNodeGauges(
        "memory_budget_bytes",
        "The value of node.memory",
        computeNodes,
        node -> (double) node.getInfo().getMemoryBudgetBytes());
    addNodeGauges(
        "memory_reserved_bytes",
        "Memory granted to queries",
        computeNodes,
        node -> (double) leader.admission().getReservedBytes(node.getId()));
    addNodeGauges(
        "queries",
        "Queries that hold memory on the node",
        computeNodes,
        node -> leader.admission().getQueryCount(node.getId()));
  }

  private void addDiskMetrics(List<Node> nodes) {
    addNodeGauges(
        "disk_queue_requests",
        "Requests that wait for the disk",
        nodes,
        node -> node.getHeartbeat().getDiskQueue().getWaitingCount());
    addDiskCounters(
        "requests",
        "Requests that the disk has started",
        nodes,
        usage -> (double) usage.getStartedCount());
    addDiskCounters(
        "wait_seconds",
        "Time that those requests waited for the disk",
        nodes,
        usage -> usage.getWaitMillis() / 1e3);
    addDiskCounters(
        "busy_seconds",
        "Time for which the disk was serving requests",
        nodes,
        usage -> usage.getBusyMillis() / 1e3);
  }

  private void addDiskCounters(
      String name, String help, List<Node> nodes, ToDoubleFunction<DiskQueueUsage> value) {
    CounterSnapshot.Builder counter =
        CounterSnapshot.builder().name("kelvin_node_disk_" + name).help(help);
    for (Node node : nodes) {
      counter.dataPoint(
          CounterSnapshot.CounterDataPointSnapshot.builder()
              .labels(createLabels(node))
              .value(value.applyAsDouble(node.getHeartbeat().getDiskQueue()))
              .build());
    }
    snapshots.add(counter.build());
  }

  private static Labels createLabels(Node node) {
    return Labels.of("node", node.getId(), "role", node.isStorage() ? "storage" : "compute");
  }

  private static Labels createLabels(QueryStatus.State state) {
    return Labels.of("state", state.getWireName());
  }

  private void addGauge(String name, String help, double value) {
    addGauges(name, help, List.of(value), _ -> Labels.EMPTY, Double::doubleValue);
  }

  private void addNodeGauges(
      String name, String help, Collection<Node> nodes, ToDoubleFunction<Node> value) {
    addGauges("node_" + name, help, nodes, ClusterMetrics::createLabels, value);
  }

  private <T> void addGauges(
      String name,
      String help,
      Collection<T> subjects,
      Function<T, Labels> labels,
      ToDoubleFunction<T> value) {
    GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name("kelvin_" + name).help(help);
    for (T subject : subjects) {
      gauge.dataPoint(
          GaugeSnapshot.GaugeDataPointSnapshot.builder()
              .labels(labels.apply(subject))
              .value(value.applyAsDouble(subject))
              .build());
    }
    snapshots.add(gauge.build());
  }
}
