package io.kelvin.testing.simulation;

import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommandResult;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.TileRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Puts the storage nodes on hosts and into racks, and checks how replicas are spread over them. */
final class DomainChecker {
  private static final List<Function<NodeInfo, String>> DOMAIN_NAMES =
      List.of(NodeInfo::getHost, NodeInfo::getRack);

  private final SimulatedCluster cluster;

  /** A drain can take a whole domain out of the cluster. */
  private boolean hasDrainedStorageNode;

  DomainChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Draws up to as many hosts as storage nodes, in one to three racks of any sizes. */
  void drawLayout(RandomGenerator random) {
    int rackCount = random.nextInt(1, 4);
    boolean sharesHosts = random.nextBoolean();
    List<SimulatedDataNode> nodes = cluster.storageNodes;
    for (int index = 0; index < nodes.size(); index++) {
      int hostIndex = sharesHosts ? random.nextInt(nodes.size()) : index;
      SimulatedDataNode node = nodes.get(index);
      node.info =
          node.info.toBuilder()
              .setHost("host-" + hostIndex)
              .setRack("rack-" + hostIndex % rackCount)
              .build();
    }
  }

  /** Checks that a trim leaves each tile in as many domains as before, up to the replica count. */
  void checkCommit(Command command, CommandResult result) {
    hasDrainedStorageNode |=
        command.hasSetDraining()
            && cluster.storageNodes.contains(cluster.getNode(command.getSetDraining().getNodeId()));
    if (hasDrainedStorageNode || command.getRemoveReplicas().getMinRemainingCount() == 0) {
      return;
    }
    SimulatedNode trimmed = cluster.getNode(command.getRemoveReplicas().getNodeId());
    for (long blobId : result.getChangedBlobIdsList()) {
      TileRecord tile = cluster.catalog.findTile(blobId).orElseThrow();
      List<SimulatedDataNode> before = new ArrayList<>(cluster.getReplicas(tile));
      before.add((SimulatedDataNode) trimmed);
      if (!spansDomains(cluster.getReplicas(tile), before)) {
        cluster.reportFailure(
            "trimming %s on %s lost a domain".formatted(tile.getTileId(), trimmed));
      }
    }
  }

  boolean hasDrainedStorageNode() {
    return hasDrainedStorageNode;
  }

  /** Returns whether {@code replicas} span as many hosts and racks as the cluster allows. */
  boolean isFullySpread(List<SimulatedDataNode> replicas) {
    return spansDomains(replicas, cluster.storageNodes);
  }

  private boolean spansDomains(
      List<SimulatedDataNode> replicas, List<SimulatedDataNode> available) {
    return DOMAIN_NAMES.stream()
        .allMatch(
            getName ->
                countDomains(replicas, getName)
                    >= Math.min(
                        cluster.configuration.replicaCount(), countDomains(available, getName)));
  }

  private static long countDomains(
      List<SimulatedDataNode> nodes, Function<NodeInfo, String> getName) {
    return nodes.stream().map(node -> getName.apply(node.info)).distinct().count();
  }
}
