package io.kelvin.cli.launcher;

import io.kelvin.cli.launcher.ClusterLayout.Node;
import io.kelvin.client.KelvinClient;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Combines the leader's view of a local cluster with the state of its processes. */
public final class ClusterStatus {
  private static final long RETRY_TIMEOUT_MILLIS = 5000;

  private ClusterStatus() {}

  /** Without a quorum, running nodes have the state "unknown" and the cluster's counts are null. */
  public static Map<String, @Nullable Object> getStatus(ClusterDirectory directory)
      throws IOException {
    ClusterLayout layout = directory.readLayout();
    Map<String, ProcessHandle> processes = new NodeProcesses(directory).findProcesses();
    List<String> activeEndpoints = new ArrayList<>();
    for (Node node : layout.getNodes(Role.COORDINATOR)) {
      ProcessHandle process = processes.get(node.id());
      if (process != null && !NodeProcesses.isPaused(process)) {
        activeEndpoints.add(layout.getEndpoint(node));
      }
    }
    Map<String, Object> leaderView =
        2 * activeEndpoints.size() > layout.getEndpoints().size()
            ? tryFetch(directory.createClient(layout, activeEndpoints, RETRY_TIMEOUT_MILLIS))
            : Map.of();
    Map<String, Map<String, Object>> reports = indexNodes(leaderView);
    List<Map<String, @Nullable Object>> nodes = new ArrayList<>();
    for (Node node : layout.nodes()) {
      nodes.add(describeNode(directory, node, processes.get(node.id()), reports.get(node.id())));
    }
    Map<String, @Nullable Object> status = new LinkedHashMap<>(leaderView);
    status.put("endpoints", layout.getEndpoints());
    status.putIfAbsent("leader", null);
    status.putIfAbsent("feature_level", null);
    status.putIfAbsent("under_replicated_tile_count", null);
    status.putIfAbsent("misplaced_tile_count", null);
    status.put("nodes", nodes);
    return status;
  }

  /** Returns the leader's view, or nothing while there is no leader. */
  static Map<String, Object> tryFetch(KelvinClient client) {
    try {
      return client.getClusterStatus();
    } catch (KelvinException failure) {
      if (failure.getCode().getHttpStatus() < 503) {
        throw failure;
      }
      return Map.of();
    }
  }

  public static Map<String, Map<String, Object>> indexNodes(Map<String, Object> leaderView) {
    Map<String, Map<String, Object>> reports = new HashMap<>();
    for (Object element : Json.asList(leaderView.getOrDefault("nodes", List.of()), "nodes")) {
      Map<String, Object> report = Json.asObject(element, "nodes");
      reports.put(Json.getString(report, "id"), report);
    }
    return reports;
  }

  /** Returns whether the leader has admitted this process, rather than its predecessor. */
  static boolean isServing(@Nullable Map<String, Object> report, @Nullable ProcessHandle process) {
    return report != null
        && process != null
        && Set.of("live", "draining", "disk_fault", "certificate_fault")
            .contains(Json.getString(report, "state"))
        && Json.getLong(report, "pid", process.pid()) == process.pid();
  }

  private static Map<String, @Nullable Object> describeNode(
      ClusterDirectory directory,
      Node node,
      @Nullable ProcessHandle process,
      @Nullable Map<String, Object> report) {
    String state;
    if (process == null) {
      state = "stopped";
    } else if (NodeProcesses.isPaused(process)) {
      state = "paused";
    } else if (report == null) {
      state = "unknown";
    } else {
      boolean isPredecessor = Json.getLong(report, "pid", process.pid()) != process.pid();
      state = isPredecessor ? "starting" : Json.getString(report, "state");
    }
    Map<String, @Nullable Object> description = new LinkedHashMap<>();
    description.put("id", node.id());
    description.put("role", node.role().getName());
    description.put("pid", process == null ? null : process.pid());
    description.put("data_directory", directory.getDataDirectory(node.id()).toString());
    description.put("state", state);
    description.put("log_file", directory.getLogFile(node.id()).toString());
    if (report != null) {
      Map<String, Object> otherFields = new LinkedHashMap<>(report);
      otherFields.keySet().removeAll(description.keySet());
      description.putAll(otherFields);
    }
    return description;
  }
}
