package io.kelvin.catalog;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.DropNode;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.NodeRecord;
import io.kelvin.protocol.proto.NodeRole;
import io.kelvin.protocol.proto.SetDraining;
import io.kelvin.protocol.proto.SetMaintenance;
import io.kelvin.protocol.proto.SetOutage;
import io.kelvin.protocol.proto.SetUnverifiedReplicas;
import io.kelvin.protocol.proto.StoredCatalog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The storage and compute nodes, with their numbers and incarnations, and the feature level, which
 * all that are not dropped support.
 */
final class NodeRegistry {
  private static final int MAX_RETIRED_INCARNATION_COUNT = 8;

  private final Map<String, NodeRecord> nodesById = new HashMap<>();
  private final Map<Integer, NodeRecord> nodesByNumber = new TreeMap<>();
  private int lastNodeNumber;
  private int featureLevel = FeatureLevels.INITIAL;

  int getFeatureLevel() {
    return featureLevel;
  }

  void raiseFeatureLevel(int level) {
    if (level <= featureLevel) {
      return;
    }
    for (NodeRecord node : nodesByNumber.values()) {
      if (!node.getIsDropped()
          && !FeatureLevels.containsLevel(FeatureLevels.getRange(node.getInfo()), level)) {
        throw Rejections.create(
            ErrorCode.CONFLICT,
            "node %s does not support feature level %d",
            node.getInfo().getNodeId(),
            level);
      }
    }
    if (!FeatureLevels.containsLevel(FeatureLevels.SUPPORTED, level)) {
      // A rejection would make this replica diverge from those that support the level.
      throw new IllegalStateException(describeUnsupportedLevel(level));
    }
    featureLevel = level;
  }

  private static String describeUnsupportedLevel(int level) {
    return FeatureLevels.describeMismatch("this build", FeatureLevels.SUPPORTED, level);
  }

  List<NodeRecord> getNodes() {
    return List.copyOf(nodesByNumber.values());
  }

  Optional<NodeRecord> findNode(String nodeId) {
    return Optional.ofNullable(nodesById.get(nodeId));
  }

  Optional<NodeRecord> findNode(int nodeNumber) {
    return Optional.ofNullable(nodesByNumber.get(nodeNumber));
  }

  NodeRecord getNode(String nodeId) {
    return findNode(nodeId)
        .orElseThrow(
            () ->
                Rejections.create(
                    ErrorCode.NOT_FOUND, "node %s is not registered", Json.describe(nodeId)));
  }

  /** Returns the storage node of {@code copy}, unless it has restarted or been dropped since. */
  Optional<NodeRecord> findCurrentStorageNode(BlobCopy copy) {
    return findNode(copy.getNodeId())
        .filter(
            node ->
                node.getInfo().getRole() == NodeRole.NODE_ROLE_STORAGE
                    && node.getInfo().getIncarnation() == copy.getIncarnation()
                    && !node.getIsDropped());
  }

  /** Returns the ascending numbers of the nodes that {@link #findCurrentStorageNode} finds. */
  int[] findCurrentNodeNumbers(List<BlobCopy> copies) {
    return copies.stream()
        .flatMap(copy -> findCurrentStorageNode(copy).stream())
        .mapToInt(NodeRecord::getNodeNumber)
        .sorted()
        .distinct()
        .toArray();
  }

  NodeRecord registerNode(NodeInfo info) {
    Rejections.checkName("node_id", info.getNodeId(), 255);
    FeatureLevels.checkSupport(info, featureLevel);
    NodeRecord known = nodesById.get(info.getNodeId());
    if (known == null) {
      return putNode(NodeRecord.newBuilder().setInfo(info).setNodeNumber(++lastNodeNumber));
    }
    if (known.getInfo().getRole() != info.getRole()) {
      throw Rejections.create(
          ErrorCode.CONFLICT,
          "node %s is registered with role %s, not %s",
          info.getNodeId(),
          known.getInfo().getRole(),
          info.getRole());
    }
    if (known.getRetiredIncarnationsList().contains(info.getIncarnation())) {
      throw Rejections.create(
          ErrorCode.FENCED,
          "incarnation %x of node %s has been superseded",
          info.getIncarnation(),
          info.getNodeId());
    }
    NodeRecord.Builder updated =
        known.toBuilder().setInfo(info).setIsDropped(false).clearAbsenceStartMillis();
    if (known.getInfo().getIncarnation() != info.getIncarnation()) {
      updated.clearRetiredIncarnations().addRetiredIncarnations(known.getInfo().getIncarnation());
      known.getRetiredIncarnationsList().stream()
          .limit(MAX_RETIRED_INCARNATION_COUNT - 1)
          .forEach(updated::addRetiredIncarnations);
    }
    return putNode(updated);
  }

  NodeRecord dropNode(DropNode command) {
    NodeRecord node = getNode(command.getNodeId());
    return node.getInfo().getIncarnation() == command.getIncarnation()
        ? putNode(
            node.toBuilder()
                .setIsDropped(true)
                .setAbsenceStartMillis(command.getAbsenceStartMillis()))
        : node;
  }

  NodeRecord setDraining(SetDraining command) {
    return putNode(getNode(command.getNodeId()).toBuilder().setIsDraining(command.getIsDraining()));
  }

  NodeRecord setMaintenance(SetMaintenance command) {
    return putNode(
        getNode(command.getNodeId()).toBuilder().setMaintenanceEndMillis(command.getEndMillis()));
  }

  NodeRecord setUnverifiedReplicas(SetUnverifiedReplicas command) {
    return putNode(
        getNode(command.getNodeId()).toBuilder()
            .setFirstUnverifiedBlobId(command.getFirstBlobId()));
  }

  NodeRecord setOutage(SetOutage command) {
    return putNode(getNode(command.getNodeId()).toBuilder().setIsInOutage(command.getIsInOutage()));
  }

  void removeNode(String nodeId, ReplicaSets replicaSets) {
    NodeRecord node = nodesById.get(nodeId);
    if (node == null) {
      return;
    }
    long replicaCount = replicaSets.getReplicaCount(node.getNodeNumber());
    if (replicaCount > 0) {
      throw Rejections.create(
          ErrorCode.CONFLICT,
          "node %s is still a replica of %d tiles; drain it first",
          nodeId,
          replicaCount);
    }
    nodesById.remove(nodeId);
    nodesByNumber.remove(node.getNodeNumber());
  }

  private NodeRecord putNode(NodeRecord.Builder builder) {
    NodeRecord node = builder.build();
    nodesById.put(node.getInfo().getNodeId(), node);
    nodesByNumber.put(node.getNodeNumber(), node);
    return node;
  }

  void save(StoredCatalog.Builder stored) {
    stored.addAllNodes(nodesByNumber.values()).setLastNodeNumber(lastNodeNumber);
    if (featureLevel > FeatureLevels.INITIAL) {
      stored.setFeatureLevel(featureLevel);
    }
  }

  void load(StoredCatalog stored) {
    featureLevel = Math.max(FeatureLevels.INITIAL, stored.getFeatureLevel());
    if (!FeatureLevels.containsLevel(FeatureLevels.SUPPORTED, featureLevel)) {
      throw new KelvinException(ErrorCode.CORRUPT_DATA, describeUnsupportedLevel(featureLevel));
    }
    stored.getNodesList().forEach(node -> putNode(node.toBuilder()));
    lastNodeNumber = stored.getLastNodeNumber();
  }
}
