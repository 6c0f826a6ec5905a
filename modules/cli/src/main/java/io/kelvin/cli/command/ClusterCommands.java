package io.kelvin.cli.command;

import io.kelvin.cli.console.Arguments;
import io.kelvin.cli.console.ByteSize;
import io.kelvin.cli.console.Flag;
import io.kelvin.cli.console.Terminal;
import io.kelvin.cli.console.TextFormat;
import io.kelvin.cli.launcher.ClusterDirectory;
import io.kelvin.cli.launcher.ClusterLayout;
import io.kelvin.cli.launcher.ClusterStatus;
import io.kelvin.cli.launcher.LocalCluster;
import io.kelvin.cli.launcher.Role;
import io.kelvin.core.Json;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The commands that start, show and stop a local cluster. */
final class ClusterCommands {
  private ClusterCommands() {}

  static final class Start implements Command {
    private static final int MAX_NODE_COUNT = 5000;
    private static final int MAX_COORDINATOR_COUNT = 7;

    private static final Flag STORAGE = new Flag("storage", "N", "Storage nodes (2)");
    private static final Flag COMPUTE = new Flag("compute", "N", "Compute nodes (2)");
    private static final Flag COORDINATORS = new Flag("coordinators", "N", "Coordinators (3)");
    private static final Flag COMPUTE_MEMORY =
        new Flag("compute-memory", "SIZE", "Each compute node's budget (256MiB)");
    private static final Flag COMPUTE_CACHE =
        new Flag("compute-cache", "SIZE", "Each compute node's cache (half of the free disk)");
    private static final Flag SET =
        new Flag("set", "KEY=VALUE", "A key of the nodes' configuration; repeats; KEY= removes it");

    @Override
    public List<Flag> getFlags() {
      return List.of(
          ConnectionFlags.CLUSTER,
          STORAGE,
          COMPUTE,
          COORDINATORS,
          COMPUTE_MEMORY,
          COMPUTE_CACHE,
          NodeCommand.COORDINATOR_MEMORY,
          SET);
    }

    @Override
    public int run(Arguments arguments, Terminal terminal) throws IOException {
      ClusterDirectory directory = ConnectionFlags.getClusterDirectory(arguments);
      new LocalCluster(directory, terminal).startCluster(layout -> applyFlags(layout, arguments));
      printStatus(ClusterStatus.getStatus(directory), terminal);
      terminal.printNote(
          "A local cluster keeps all its copies on one disk, in %s. Keep the files that you ingest."
              .formatted(directory.getPath()));
      return 0;
    }

    /** A flag that is left out keeps its value from the previous start. */
    private static ClusterLayout applyFlags(ClusterLayout previous, Arguments arguments) {
      Map<String, String> settings = new TreeMap<>(previous.settings());
      for (String assignment : arguments.getAll(SET)) {
        String[] keyAndValue = assignment.split("=", 2);
        if (keyAndValue.length < 2) {
          throw Arguments.createError(SET + " '" + assignment + "' is not of the form KEY=VALUE");
        }
        settings.put(keyAndValue[0], keyAndValue[1]);
      }
      if (arguments.has(COMPUTE_CACHE)) {
        settings.put("node.cache_bytes", String.valueOf(arguments.getBytes(COMPUTE_CACHE, 0, 0)));
      }
      settings.values().removeIf(String::isEmpty);
      ClusterLayout layout =
          new ClusterLayout(
              previous.nodes(),
              arguments.getBytes(COMPUTE_MEMORY, previous.computeMemoryBytes(), 8 * ByteSize.MIB),
              NodeCommand.getCoordinatorBytes(arguments, previous.coordinatorMemoryBytes()),
              settings);
      for (Role role : Role.values()) {
        boolean isCoordinator = role == Role.COORDINATOR;
        Flag flag = isCoordinator ? COORDINATORS : role == Role.STORAGE ? STORAGE : COMPUTE;
        int defaultCount =
            previous.nodes().isEmpty() ? (isCoordinator ? 3 : 2) : previous.getNodes(role).size();
        int maxCount = isCoordinator ? MAX_COORDINATOR_COUNT : MAX_NODE_COUNT;
        layout = layout.withNodeCount(role, arguments.getInt(flag, defaultCount, 1, maxCount));
      }
      return layout;
    }
  }

  static final class Status implements Command {
    @Override
    public List<Flag> getFlags() {
      return ConnectionFlags.appendTo(List.of());
    }

    @Override
    public int run(Arguments arguments, Terminal terminal) throws IOException {
      printStatus(
          ConnectionFlags.isRemote(arguments)
              ? ConnectionFlags.createClient(arguments).getClusterStatus()
              : ClusterStatus.getStatus(ConnectionFlags.getClusterDirectory(arguments)),
          terminal);
      return 0;
    }
  }

  /** A command whose only flag is the cluster's directory. */
  interface LocalCommand extends Command {
    @Override
    default List<Flag> getFlags() {
      return List.of(ConnectionFlags.CLUSTER);
    }
  }

  static final class StartNode implements LocalCommand {
    @Override
    public int run(Arguments arguments, Terminal terminal) throws IOException {
      String nodeId = arguments.getOperand(0);
      var cluster = new LocalCluster(ConnectionFlags.getClusterDirectory(arguments), terminal);
      printReady(nodeId, cluster.startNode(nodeId), terminal);
      return 0;
    }
  }

  static final class AddNode implements LocalCommand {
    @Override
    public int run(Arguments arguments, Terminal terminal) throws IOException {
      var cluster = new LocalCluster(ConnectionFlags.getClusterDirectory(arguments), terminal);
      printReady(cluster.addNode(Role.parse(arguments.getOperand(0))), "live", terminal);
      return 0;
    }
  }

  static final class Stop implements LocalCommand {
    @Override
    public int run(Arguments arguments, Terminal terminal) throws IOException {
      ClusterDirectory directory = ConnectionFlags.getClusterDirectory(arguments);
      int count = new LocalCluster(directory, terminal).stopCluster();
      if (count == 0 && !directory.hasCluster()) {
        throw Arguments.createError(directory.getPath() + " holds no cluster");
      }
      terminal.printResult(
          Map.of("stopped_node_count", count), () -> "Stopped " + count + " node(s)");
      return 0;
    }
  }

  private static void printReady(String nodeId, String state, Terminal terminal) {
    terminal.printResult(
        Json.createObject("id", nodeId, "state", state),
        () -> nodeId + (state.equals("live") ? " is ready" : " is running in state " + state));
  }

  private static void printStatus(Map<String, ?> status, Terminal terminal) {
    terminal.printResult(
        status,
        () -> {
          Map<String, ?> summary = new LinkedHashMap<>(status);
          summary.remove("nodes");
          return TextFormat.formatObject(summary)
              + "\n\n"
              + TextFormat.formatTable(
                  Json.getList(status, "nodes"),
                  List.of("id", "role", "state", "pid", "address", "stored_bytes"));
        });
  }
}
