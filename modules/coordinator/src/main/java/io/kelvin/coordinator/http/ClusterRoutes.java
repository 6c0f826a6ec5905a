package io.kelvin.coordinator.http;

import static io.kelvin.protocol.proto.UserRole.USER_ROLE_QUERY;

import io.kelvin.catalog.Catalog;
import io.kelvin.cluster.ClusterConfig;
import io.kelvin.consensus.RaftMember;
import io.kelvin.consensus.ReplicatedLog;
import io.kelvin.coordinator.backup.CatalogBackups;
import io.kelvin.coordinator.leader.LeaderServices;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.replication.BlockRepair;
import io.kelvin.coordinator.replication.DefectiveTileCounter;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.FileLayout;
import io.kelvin.transport.HostPort;
import io.kelvin.transport.http.HttpResponse;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The state of the cluster, and the operator's changes to it. */
final class ClusterRoutes {
  private static final int MAX_DAMAGED_TILE_COUNT = 100;
  static final String COORDINATORS_PATH = "/v1/cluster/coordinators";
  private static final long MAX_MAINTENANCE_SECONDS = 7 * 24 * 3600;

  /** Below the clients' first attempt timeout of 1.5 s. */
  private static final long MAX_HEARTBEAT_WAIT_MILLIS = 1_000;

  private static final long HEARTBEAT_CHECK_INTERVAL_MILLIS = 25;

  private final String selfId;
  private final List<ClusterConfig.Coordinator> coordinators;
  private final ReplicatedLog<?, ?> log;
  private final CoordinatorProbe probe;

  ClusterRoutes(
      String selfId,
      List<ClusterConfig.Coordinator> coordinators,
      ReplicatedLog<?, ?> log,
      CoordinatorProbe probe) {
    this.selfId = selfId;
    this.coordinators = coordinators;
    this.log = log;
    this.probe = probe;
  }

  void addTo(LeaderRouter router) {
    router.addRoute("GET", "/v1/cluster", USER_ROLE_QUERY, this::getCluster);
    String nodePath = "/v1/cluster/nodes/{id}";
    router.addNodeRoute("PUT", nodePath + "/drain", call -> setDraining(call, true));
    router.addNodeRoute("DELETE", nodePath + "/drain", call -> setDraining(call, false));
    router.addNodeRoute("PUT", nodePath + "/maintenance", ClusterRoutes::startMaintenance);
    router.addNodeRoute("DELETE", nodePath + "/maintenance", call -> setMaintenance(call, 0));
    router.addNodeRoute("DELETE", nodePath, ClusterRoutes::removeNode);
    router.addAdminRoute("PUT", COORDINATORS_PATH, this::setCoordinators);
    router.addAdminRoute("PUT", "/v1/cluster/collection", ClusterRoutes::enableCollection);
  }

  private CompletableFuture<HttpResponse> getCluster(ApiCall call) {
    List<RaftMember> members = new ArrayList<>(log.getMembers());
    List<String> votingIds = members.stream().map(RaftMember::id).toList();
    for (ClusterConfig.Coordinator coordinator : coordinators) {
      if (!votingIds.contains(coordinator.id())) {
        members.add(new RaftMember(coordinator.id(), coordinator.address()));
      }
    }
    LeaderServices leader = call.leader();
    CompletableFuture<Void> heartbeats =
        awaitFirstHeartbeats(leader, leader.term().getMillis() + MAX_HEARTBEAT_WAIT_MILLIS);
    return probe
        .getStates(members)
        .thenCombine(heartbeats, (states, _) -> states)
        .thenCompose(
            states ->
                leader
                    .replication()
                    .countDefectiveTiles()
                    .thenApply(
                        defects -> {
                          // A replaced coordinator stays in this node's configuration until the
                          // next start.
                          members.removeIf(
                              member ->
                                  !votingIds.contains(member.id())
                                      && "dead".equals(states.get(member.id())));
                          return HttpResponse.json(
                              200, describeCluster(leader, members, states, defects));
                        }));
  }

  /** A new leader would otherwise report live nodes as starting, and their tiles as unavailable. */
  private static CompletableFuture<Void> awaitFirstHeartbeats(
      LeaderServices leader, long deadlineMillis) {
    leader.term().checkNotEnded();
    if (leader.term().getMillis() >= deadlineMillis
        || leader
            .membership()
            .getNodes(node -> node.getState() == Node.State.PRESUMED_LIVE)
            .isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return Delays.createDelay(leader.term().getLoop(), HEARTBEAT_CHECK_INTERVAL_MILLIS)
        .thenCompose(_ -> awaitFirstHeartbeats(leader, deadlineMillis));
  }

  private Map<String, Object> describeCluster(
      LeaderServices leader,
      List<RaftMember> members,
      Map<String, String> states,
      DefectiveTileCounter.Counts defects) {
    List<Map<String, Object>> nodes = new ArrayList<>();
    for (RaftMember member : members) {
      nodes.add(
          Json.createObject(
              "id", member.id(),
              "role", "coordinator",
              "state", states.get(member.id()),
              "address", member.address()));
    }
    leader.membership().getNodes().forEach(node -> nodes.add(describeNode(leader, node)));
    Catalog catalog = leader.term().getCatalog();
    CatalogBackups.Status backups = leader.backups().getStatus();
    BlockRepair blockRepair = leader.replication().getBlockRepair();
    FileLayout files = leader.compaction().sumFileLayouts();
    return Json.createObject(
        "leader", selfId,
        "endpoints", coordinators.stream().map(ClusterConfig.Coordinator::httpUrl).toList(),
        "time", Instant.ofEpochMilli(leader.term().getLoop().getEpochMillis()).toString(),
        "version", catalog.getVersion(),
        "feature_level", catalog.getFeatureLevel(),
        "replica_count", leader.term().getOptions().replicaCount(),
        "under_replicated_tile_count", defects.underReplicatedCount(),
        "unavailable_tile_count", defects.unavailableCount(),
        "misplaced_tile_count", defects.misplacedCount(),
        "uncompacted_tile_count", files.getUncompactedTileCount(),
        "uncompacted_bytes", files.getUncompactedBytes(),
        "segment_count", files.getSegmentCount(),
        "damaged_tile_count", blockRepair.countDamagedTiles(),
        "damaged_tiles",
            blockRepair.listDamagedTiles(MAX_DAMAGED_TILE_COUNT).stream()
                .map(ClusterRoutes::describeDamagedTile)
                .toList(),
        "under_replicated_result_count", leader.replication().countUnderReplicatedResults(),
        "is_collection_enabled", catalog.isCollectionEnabled(),
        "catalog_backup_age_seconds",
            Double.isFinite(backups.ageSeconds()) ? backups.ageSeconds() : null,
        "catalog_backup_lag_seconds", backups.lagSeconds(),
        "catalog_backup_node_ids", backups.nodeIds(),
        "nodes", nodes);
  }

  private static Map<String, Object> describeDamagedTile(BlockRepair.DamagedTile damaged) {
    return Json.createObject(
        "dataset", damaged.tile().getDataset(),
        "tile_id", damaged.tile().getTileId(),
        "lost_bytes", damaged.lostBytes(),
        "nodes", damaged.holders().stream().map(Node::getId).toList());
  }

  private static Map<String, Object> describeNode(LeaderServices leader, Node node) {
    Map<String, Object> json =
        Json.createObject(
            "id",
            node.getId(),
            "role",
            node.isStorage() ? "storage" : "compute",
            "state",
            node.getStatus().getStateName(),
            "is_drained",
            leader.isDrained(node),
            "incarnation",
            Long.toHexString(node.getIncarnation()),
            "pid",
            node.getInfo().getProcessId(),
            "address",
            node.getAddress(),
            "host",
            node.getHost(),
            "core_count",
            node.getInfo().getCoreCount(),
            "stored_bytes",
            node.getHeartbeat().getStoredBytes(),
            "free_disk_bytes",
            node.getHeartbeat().getFreeDiskBytes());
    json.put("rack", node.getRack().isEmpty() ? null : node.getRack());
    json.put("max_feature_level", FeatureLevels.getMaxAllowedLevel(node.getInfo()));
    json.put("min_wire_version", node.getInfo().getMinWireVersion());
    json.put("max_wire_version", node.getInfo().getMaxWireVersion());
    json.put(
        "maintenance_seconds", Math.ceilDiv(leader.membership().getMaintenanceMillis(node), 1000));
    json.put("drain_obstacle", leader.replication().findDrainObstacle(node).orElse(null));
    if (node.isStorage()) {
      json.put("tile_count", leader.term().getCatalog().getReplicaCount(node.getNumber()));
    } else {
      json.put("http_url", node.getInfo().getHttpUrl());
      json.put("memory_budget_bytes", node.getInfo().getMemoryBudgetBytes());
      json.put("reserved_bytes", leader.admission().getReservedBytes(node.getId()));
      json.put("query_count", leader.admission().getQueryCount(node.getId()));
    }
    return json;
  }

  private static CompletableFuture<HttpResponse> startMaintenance(ApiCall call) {
    long seconds = call.request().getLongParameter("seconds", 0);
    if (seconds < 1 || seconds > MAX_MAINTENANCE_SECONDS) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          "a maintenance must last 1 to %d seconds, got %d"
              .formatted(MAX_MAINTENANCE_SECONDS, seconds));
    }
    if (AdminRequests.findAppliedRequest(call).isEmpty()) {
      call.leader().replication().checkMaintainable(getNode(call));
    }
    return setMaintenance(call, 1000 * seconds);
  }

  private static CompletableFuture<HttpResponse> setMaintenance(ApiCall call, long millis) {
    LeaderServices leader = call.leader();
    int level = leader.term().getCatalog().getFeatureLevel();
    if (level < FeatureLevels.MAINTENANCE) {
      throw new KelvinException(
          ErrorCode.REFUSED,
          "maintenance needs feature level %d, and the cluster has %d"
              .formatted(FeatureLevels.MAINTENANCE, level));
    }
    Node node = getNode(call);
    return AdminRequests.applyOnce(
            call, command -> leader.membership().setMaintenance(node, millis, command))
        .thenApply(_ -> HttpResponse.json(200, describeNode(leader, node)));
  }

  private static CompletableFuture<HttpResponse> setDraining(ApiCall call, boolean isDraining) {
    LeaderServices leader = call.leader();
    Node node = getNode(call);
    return AdminRequests.applyOnce(
            call,
            command -> {
              if (isDraining && !node.isDraining()) {
                leader.replication().checkDrainable(node);
              }
              return leader.membership().setDraining(node, isDraining, command);
            })
        .thenApply(_ -> HttpResponse.json(200, describeNode(leader, node)));
  }

  private static CompletableFuture<HttpResponse> removeNode(ApiCall call) {
    String nodeId = call.request().getPathParameter("id");
    boolean isForced = call.request().getBooleanParameter("force", false);
    return AdminRequests.removeOnce(
            call,
            call.leader().membership().findNode(nodeId) != null,
            command -> call.leader().replication().removeNode(getNode(call), isForced, command))
        .thenApply(_ -> HttpResponse.json(200, Map.of("id", nodeId)));
  }

  private CompletableFuture<HttpResponse> setCoordinators(ApiCall call) {
    return call.readBody()
        .thenApply(body -> Json.getObject(Json.parseObject(body), "coordinators"))
        .thenCompose(
            addresses ->
                setMembersOnce(call, parseMembers(addresses))
                    .thenApply(_ -> HttpResponse.json(200, Map.of("coordinators", addresses))));
  }

  private CompletableFuture<Void> setMembersOnce(ApiCall call, List<RaftMember> members) {
    return AdminRequests.startUnlessSuperseded(call)
        .thenCompose(
            isLatest -> {
              if (!isLatest) {
                throw new KelvinException(
                    ErrorCode.CONFLICT,
                    "another request has set the coordinators since the first attempt of this one; they are now "
                        + log.getMembers());
              }
              return log.setMembers(members);
            });
  }

  private static List<RaftMember> parseMembers(Map<String, Object> addresses) {
    if (addresses.isEmpty()) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT, "coordinators must map at least one node id to its address");
    }
    return addresses.keySet().stream()
        .map(id -> new RaftMember(id, HostPort.parse(Json.getString(addresses, id)).toString()))
        .toList();
  }

  private static CompletableFuture<HttpResponse> enableCollection(ApiCall call) {
    long confirmedTileCount = call.request().getLongParameter("delete_tile_count", 0);
    return AdminRequests.applyOnce(
            call,
            command -> call.leader().replication().enableCollection(confirmedTileCount, command))
        .thenApply(_ -> HttpResponse.json(200, Map.of("is_collection_enabled", true)));
  }

  private static Node getNode(ApiCall call) {
    return call.leader().membership().getNode(call.request().getPathParameter("id"));
  }
}
