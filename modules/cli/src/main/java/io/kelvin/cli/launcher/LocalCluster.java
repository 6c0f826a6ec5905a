package io.kelvin.cli.launcher;

import io.kelvin.cli.console.Terminal;
import io.kelvin.cli.launcher.ClusterLayout.Node;
import io.kelvin.client.KelvinClient;
import io.kelvin.cluster.NodeConfig;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Starts and stops the nodes of a cluster on this machine. They outlive this process. */
public final class LocalCluster {
  /** More JVMs starting at once would only starve the heartbeats of those that are running. */
  private static final int STARTING_NODES_PER_CORE = 2;

  private static final int MIN_STARTING_NODES = 12;
  private static final Duration DETECTION_TIMEOUT = Duration.ofSeconds(60);

  private final ClusterDirectory directory;
  private final NodeProcesses processes;
  private final Function<Node, List<String>> jvmOptions;
  private final Terminal terminal;

  public LocalCluster(ClusterDirectory directory, Terminal terminal) {
    this(directory, node -> NodeCaches.getLocalOptions(node.role()), terminal);
  }

  /** {@code jvmOptions} gives the options of a node besides its sizing. */
  public LocalCluster(
      ClusterDirectory directory, Function<Node, List<String>> jvmOptions, Terminal terminal) {
    this.directory = directory;
    this.processes = new NodeProcesses(directory);
    this.jvmOptions = jvmOptions;
    this.terminal = terminal;
  }

  /**
   * Applies {@code change} to the layout, starts every node that is not running, and waits until
   * all are ready. On failure it stops the nodes that it started.
   */
  public void startCluster(UnaryOperator<ClusterLayout> change) throws IOException {
    try (var _ = directory.acquireLock()) {
      ClusterLayout previous =
          directory.hasCluster() ? directory.readLayout() : ClusterLayout.EMPTY;
      ClusterLayout layout = change.apply(previous);
      Map<String, ProcessHandle> running = processes.findProcesses();
      boolean onlyAddsNodes =
          layout.nodes().containsAll(previous.nodes())
              && layout.withNodes(previous.nodes()).equals(previous);
      if (!running.isEmpty() && !(onlyAddsNodes && directory.hasCluster())) {
        throw new KelvinException(
            ErrorCode.CONFLICT,
            "the cluster in "
                + directory.getPath()
                + " is running with other options; stop it first");
      }
      separateFromCopies(previous, running);
      saveLayout(layout);
      directory.unmarkStopped();
      NodeCaches.prepareCaches(layout.nodes().size(), terminal);
      startAll(layout, running);
      // Until the leader gives them up, it would plan queries for the nodes that were dropped.
      KelvinClient client = directory.createClient(layout);
      for (Node node : previous.nodes()) {
        if (!layout.nodes().contains(node)) {
          removeRegistration(client, node.id(), false);
        }
      }
    }
  }

  /**
   * Starts a node unless it is running, waits until it is ready, and returns its state. It is never
   * stopped again.
   */
  public String startNode(String nodeId) throws IOException {
    ClusterLayout layout = directory.readLayout();
    Node node = layout.getNode(nodeId);
    var monitor = new StartupMonitor(directory, layout, 1, terminal);
    // The wait is outside the lock, since a coordinator may be waiting for another to be started.
    try (var _ = directory.acquireLock()) {
      Map<String, ProcessHandle> running = processes.findProcesses();
      separateFromCopies(layout, running);
      directory.unmarkStopped();
      ProcessHandle process = running.get(nodeId);
      monitor.addNode(
          node, process == null ? startProcess(Machine.detect(), layout, node, null) : process);
    }
    monitor.awaitNodes(0);
    return monitor.getReadyState(node);
  }

  /** Adds a node and starts it; returns its id. */
  public String addNode(Role role) throws IOException {
    directory.readLayout(); // fails before the lock creates a directory
    ClusterLayout layout;
    try (var _ = directory.acquireLock()) {
      layout = directory.readLayout();
      DirectoryCopies.checkEndpoints(directory, layout);
      layout = layout.withNodeCount(role, layout.getNodes(role).size() + 1);
      saveLayout(layout);
    }
    String nodeId = layout.nodes().getLast().id();
    startNode(nodeId);
    return nodeId;
  }

  /** Stops a node, and removes it from the leader's registry and the layout. Its data stays. */
  public void removeNode(KelvinClient client, String nodeId, boolean force) throws IOException {
    try (var _ = directory.acquireLock()) {
      ProcessHandle process = processes.findProcesses().get(nodeId);
      if (process != null) {
        NodeProcesses.stopProcesses(List.of(process));
      }
      removeRegistration(client, nodeId, force);
      ClusterLayout layout = directory.readLayout();
      directory.writeLayout(
          layout.withNodes(
              layout.nodes().stream().filter(node -> !node.id().equals(nodeId)).toList()));
    }
  }

  /** Stops every node, even if the directory has been deleted; returns their number. */
  public int stopCluster() {
    return stopCluster(NodeProcesses.TERMINATE_TIMEOUT_MILLIS);
  }

  public int stopCluster(long terminateTimeoutMillis) {
    // This takes no lock, so that it can end a start in progress, which fails when its nodes exit.
    int stoppedCount = 0;
    for (var running = processes.findProcesses();
        !running.isEmpty();
        running = processes.findProcesses()) {
      NodeProcesses.stopProcesses(running.values(), terminateTimeoutMillis);
      stoppedCount += running.size();
    }
    directory.markStopped();
    return stoppedCount;
  }

  /** The leader removes a stopped node only after it has noticed that the node is dead. */
  public static void removeRegistration(KelvinClient client, String nodeId, boolean force) {
    long deadlineNanos = System.nanoTime() + DETECTION_TIMEOUT.toNanos();
    while (true) {
      Map<String, Object> report = ClusterStatus.indexNodes(client.getClusterStatus()).get(nodeId);
      if (report == null) {
        return;
      }
      if (Json.getString(report, "state").equals("dead") || System.nanoTime() - deadlineNanos > 0) {
        client.getAdmin().removeNode(nodeId, force);
        return;
      }
      NodeProcesses.sleepBriefly();
    }
  }

  private void separateFromCopies(ClusterLayout layout, Map<String, ProcessHandle> running)
      throws IOException {
    DirectoryCopies.checkEndpoints(directory, layout);
    if (running.isEmpty()) {
      directory.claimSecret();
    }
  }

  private void saveLayout(ClusterLayout layout) throws IOException {
    Machine.detect().checkCapacity(layout);
    directory.createSecrets();
    Map<String, String> config = ClusterDirectory.createSharedConfig(layout);
    config.put("node.id", layout.getNodes(Role.COORDINATOR).getFirst().id());
    config.put("node.role", Role.COORDINATOR.getName());
    config.put("node.data_directory", "data");
    config.put("node.memory", String.valueOf(layout.computeMemoryBytes()));
    NodeConfig.parse(config, directory.getPath()); // rejects a bad setting before it is saved
    directory.writeLayout(layout);
  }

  private void startAll(ClusterLayout layout, Map<String, ProcessHandle> running)
      throws IOException {
    Machine machine = Machine.detect();
    int maxStartingCount =
        Math.max(MIN_STARTING_NODES, STARTING_NODES_PER_CORE * machine.coreCount());
    var monitor = new StartupMonitor(directory, layout, layout.nodes().size(), terminal);
    List<ProcessHandle> started = new ArrayList<>();
    List<SharedSession> sessions = new ArrayList<>();
    try {
      while (sessions.size() < machine.getSharedSessionCount(layout)) {
        sessions.add(processes.openSharedSession());
      }
      for (Node node : layout.nodes()) {
        ProcessHandle process = running.get(node.id());
        if (process == null) {
          monitor.awaitNodes(maxStartingCount - 1);
          boolean isShared = node.role() == Role.COMPUTE && !sessions.isEmpty();
          process =
              startProcess(
                  machine,
                  layout,
                  node,
                  isShared ? sessions.get(started.size() % sessions.size()) : null);
          started.add(process);
        }
        monitor.addNode(node, process);
      }
      monitor.awaitNodes(0);
    } catch (IOException | RuntimeException failure) {
      NodeProcesses.stopProcesses(started);
      throw failure;
    } finally {
      for (SharedSession session : sessions) {
        session.close();
      }
    }
  }

  private ProcessHandle startProcess(
      Machine machine, ClusterLayout layout, Node node, @Nullable SharedSession session)
      throws IOException {
    List<String> options = new ArrayList<>(jvmOptions.apply(node));
    if (node.role() == Role.COMPUTE) {
      options.addAll(machine.getCompilerOptions(layout));
      if (machine.canTouchComputeHeaps(layout)) {
        options.add("-XX:+AlwaysPreTouch");
      }
    }
    JvmSizing sizing = machine.getSizing(layout, node.role());
    if (layout.getCaFileName() != null) {
      options.addAll(sizing.getTlsOptions());
    }
    return processes.startProcess(
        node, sizing, options, machine.getNodeSettings(layout, node), session);
  }
}
