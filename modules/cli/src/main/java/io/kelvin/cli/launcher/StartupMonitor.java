package io.kelvin.cli.launcher;

import io.kelvin.cli.console.Terminal;
import io.kelvin.cli.launcher.ClusterLayout.Node;
import io.kelvin.client.KelvinClient;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** Follows starting nodes until they are ready, and fails as soon as one of them exits. */
final class StartupMonitor {
  /** The longest time without any node becoming ready. */
  private static final long STALL_TIMEOUT_SECONDS = 180;

  private static final int LOG_TAIL_BYTES = 2000;
  private static final int MAX_LISTED_NODES = 10;

  private final ClusterDirectory directory;
  private final ClusterLayout layout;
  private final Terminal terminal;
  private final KelvinClient client;
  private final int nodeCount;
  private final Map<Node, ProcessHandle> pendingNodes = new LinkedHashMap<>();
  private final Map<Node, KelvinClient> coordinatorClients = new HashMap<>();
  private final Map<Node, String> readyStates = new HashMap<>();
  private int readyCount;

  StartupMonitor(ClusterDirectory directory, ClusterLayout layout, int nodeCount, Terminal terminal)
      throws IOException {
    this.directory = directory;
    this.layout = layout;
    this.nodeCount = nodeCount;
    this.terminal = terminal;
    this.client = directory.createClient(layout, layout.getEndpoints(), 0);
  }

  void addNode(Node node, ProcessHandle process) throws IOException {
    if (NodeProcesses.isPaused(process)) {
      throw new KelvinException(
          ErrorCode.UNAVAILABLE,
          "%s (pid %d) is paused; resume it with SIGCONT, or kill it"
              .formatted(node.id(), process.pid()));
    }
    pendingNodes.put(node, process);
    if (node.role() == Role.COORDINATOR) {
      coordinatorClients.put(
          node, directory.createClient(layout, List.of(layout.getEndpoint(node)), 0));
    }
  }

  /** Returns once at most {@code maxPendingCount} of the added nodes are not ready. */
  void awaitNodes(int maxPendingCount) throws IOException {
    long progressNanos = System.nanoTime();
    while (pendingNodes.size() > maxPendingCount) {
      for (Map.Entry<Node, ProcessHandle> entry : pendingNodes.entrySet()) {
        if (NodeProcesses.hasExited(entry.getValue())) {
          throw createFailure(ErrorCode.INTERNAL, entry.getKey().id() + " exited", entry.getKey());
        }
      }
      long pollNanos = System.nanoTime();
      if (removeReadyNodes()) {
        progressNanos = System.nanoTime();
      } else if (pollNanos - progressNanos > TimeUnit.SECONDS.toNanos(STALL_TIMEOUT_SECONDS)) {
        List<String> ids =
            pendingNodes.keySet().stream().limit(MAX_LISTED_NODES).map(Node::id).toList();
        throw createFailure(
            ErrorCode.TIMEOUT,
            "%d node(s) are not ready after %d s: %s"
                .formatted(pendingNodes.size(), STALL_TIMEOUT_SECONDS, ids),
            pendingNodes.keySet().iterator().next());
      }
      terminal.showProgress(
          (double) readyCount / nodeCount, () -> readyCount + " of " + nodeCount + " nodes ready");
      // The status of a large cluster is costly, so polling takes at most a quarter of the time.
      long resumeNanos =
          System.nanoTime() + Math.min(3 * (System.nanoTime() - pollNanos), 300_000_000);
      do {
        NodeProcesses.sleepBriefly();
      } while (pendingNodes.size() > maxPendingCount && System.nanoTime() - resumeNanos < 0);
    }
  }

  /** Returns the state in which {@code node} became ready. */
  String getReadyState(Node node) {
    return Objects.requireNonNull(readyStates.get(node));
  }

  private boolean removeReadyNodes() {
    Map<String, Map<String, Object>> reports =
        ClusterStatus.indexNodes(ClusterStatus.tryFetch(client));
    int previousCount = readyCount;
    for (Node node : List.copyOf(pendingNodes.keySet())) {
      boolean isReady =
          node.role() == Role.COORDINATOR
              ? Objects.requireNonNull(coordinatorClients.get(node)).isHealthy()
              : ClusterStatus.isServing(reports.get(node.id()), pendingNodes.get(node));
      if (isReady) {
        pendingNodes.remove(node);
        readyStates.put(
            node,
            node.role() == Role.COORDINATOR
                ? "live"
                : Json.getString(Objects.requireNonNull(reports.get(node.id())), "state"));
        readyCount++;
      }
    }
    return readyCount > previousCount;
  }

  private KelvinException createFailure(ErrorCode code, String reason, Node node)
      throws IOException {
    Path logFile = directory.getLogFile(node.id());
    try (InputStream log = Files.newInputStream(logFile)) {
      log.skipNBytes(Math.max(0, Files.size(logFile) - LOG_TAIL_BYTES));
      String tail = new String(log.readNBytes(LOG_TAIL_BYTES), StandardCharsets.UTF_8);
      return new KelvinException(
          code, reason + "; " + logFile + " ends with:\n" + tail.replace('\t', ' ').strip());
    }
  }
}
