package io.kelvin.cli.launcher;

import io.kelvin.cli.console.Arguments;
import io.kelvin.cli.console.ByteSize;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The nodes and settings of a local cluster.
 *
 * @param computeMemoryBytes the budget of each compute node
 * @param coordinatorMemoryBytes the largest heap of each coordinator
 * @param settings further keys of the nodes' configuration file
 */
public record ClusterLayout(
    List<Node> nodes,
    long computeMemoryBytes,
    long coordinatorMemoryBytes,
    Map<String, String> settings) {
  static final String HOST = "127.0.0.1";

  /** The layout of a directory that has no cluster yet. */
  public static final ClusterLayout EMPTY =
      new ClusterLayout(
          List.of(), 256 * ByteSize.MIB, JvmSizing.DEFAULT_COORDINATOR_BYTES, Map.of());

  private static final long FORMAT_VERSION = 1;

  /** A node, which listens on {@code port} and on the next port for HTTP. */
  public record Node(String id, Role role, int port) {
    static final int PORT_COUNT = 2;

    int getHttpPort() {
      return port + 1;
    }
  }

  public List<Node> getNodes(Role role) {
    List<Node> matches = new ArrayList<>();
    for (Node node : nodes) {
      if (node.role() == role) {
        matches.add(node);
      }
    }
    return matches;
  }

  public Node getNode(String id) {
    return nodes.stream()
        .filter(node -> node.id().equals(id))
        .findFirst()
        .orElseThrow(
            () ->
                new KelvinException(
                    ErrorCode.NOT_FOUND,
                    "the cluster has no node '" + id + "'; 'kelvin cluster status' lists them"));
  }

  public List<String> getEndpoints() {
    List<String> endpoints = new ArrayList<>();
    for (Node node : getNodes(Role.COORDINATOR)) {
      endpoints.add(getEndpoint(node));
    }
    return endpoints;
  }

  String getEndpoint(Node node) {
    return (getCaFileName() == null ? "http://" : "https://") + HOST + ":" + node.getHttpPort();
  }

  /** Returns the certificates that clients trust, or null if the cluster has no TLS. */
  @Nullable String getCaFileName() {
    return settings.getOrDefault("tls.trust_file", settings.get("tls.certificate_file"));
  }

  /**
   * Returns a layout with {@code count} nodes of the role. Added nodes get free ports. Only compute
   * nodes can be dropped, since they hold no data that cannot be recomputed.
   */
  public ClusterLayout withNodeCount(Role role, int count) {
    List<Node> existingNodes = getNodes(role);
    int existingCount = existingNodes.size();
    if (role == Role.COORDINATOR && existingCount > 0 && count != existingCount) {
      throw Arguments.createError(
          "the cluster has %d coordinators, which cannot become %d"
              .formatted(existingCount, count));
    }
    if (role == Role.STORAGE && count < existingCount) {
      throw Arguments.createError(
          "the cluster has %d storage nodes, and %d could lack tiles; use 'kelvin cluster remove-node'"
              .formatted(existingCount, count));
    }
    List<Node> newNodes = new ArrayList<>(nodes);
    newNodes.removeAll(existingNodes.subList(Math.min(count, existingCount), existingCount));
    int number = 0;
    if (existingCount > 0) {
      number =
          Integer.parseInt(existingNodes.getLast().id().substring(role.getName().length() + 1));
    }
    for (int port : Ports.allocatePorts(nodes, count - existingCount)) {
      newNodes.add(new Node(role.getName() + "-" + ++number, role, port));
    }
    return withNodes(newNodes);
  }

  ClusterLayout withNodes(List<Node> newNodes) {
    return new ClusterLayout(newNodes, computeMemoryBytes, coordinatorMemoryBytes, settings);
  }

  static ClusterLayout fromJson(Map<String, Object> json) {
    if (Json.getLong(json, "kelvin_cluster_version") != FORMAT_VERSION) {
      throw Arguments.createError("kelvin_cluster_version is not " + FORMAT_VERSION);
    }
    List<Node> nodes = new ArrayList<>();
    for (Object element : Json.getList(json, "nodes")) {
      Map<String, Object> node = Json.asObject(element, "nodes");
      nodes.add(
          new Node(
              Json.getString(node, "id"),
              Role.parse(Json.getString(node, "role")),
              (int) Json.getLong(node, "port")));
    }
    Map<String, String> settings = new TreeMap<>();
    Json.getObject(json, "settings")
        .forEach((key, value) -> settings.put(key, Json.asString(value, key)));
    return new ClusterLayout(
        nodes,
        Json.getLong(json, "compute_memory_bytes"),
        Json.getLong(json, "coordinator_memory_bytes"),
        settings);
  }

  Map<String, Object> toJson() {
    return Json.createObject(
        "kelvin_cluster_version", FORMAT_VERSION,
        "endpoints", getEndpoints(), // these two are derived, for clients in other languages
        "ca_file", getCaFileName(),
        "compute_memory_bytes", computeMemoryBytes,
        "coordinator_memory_bytes", coordinatorMemoryBytes,
        "settings", settings,
        "nodes",
            nodes.stream()
                .map(
                    node ->
                        Json.createObject(
                            "id", node.id(), "role", node.role().getName(), "port", node.port()))
                .toList());
  }
}
