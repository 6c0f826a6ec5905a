package io.kelvin.cli.command;

import io.kelvin.cli.console.Arguments;
import io.kelvin.cli.console.Flag;
import io.kelvin.cli.console.Terminal;
import io.kelvin.cli.launcher.ClusterStatus;
import io.kelvin.cli.launcher.LocalCluster;
import io.kelvin.client.KelvinClient;
import io.kelvin.cluster.CoordinatorDiscovery;
import io.kelvin.cluster.Setting;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** The operator's commands that need more than one line of {@link CommandType}. */
final class AdminCommands {
  static final Flag ROLE = new Flag("role", "ROLE", "query, ingest or admin (query)");
  static final Flag DELETE_TILES =
      new Flag("delete-tiles", "COUNT", "Confirm the number of tiles that the backup lacks");
  static final Flag SNAPSHOT_SECONDS =
      new Flag("snapshot-seconds", "N", "Set how long a superseded snapshot can be queried");
  static final Flag RESULT_SECONDS =
      new Flag("result-seconds", "N", "Set how long a result stays readable");

  static final Flag MAX_QUERIES =
      new Flag("max-queries", "N", "Refuse a query while N are queued or running; 0 for no limit");
  static final Flag MAX_RUNNING_QUERIES =
      new Flag(
          "max-running-queries", "N", "Keep a query queued while N are running; 0 for no limit");
  static final Flag MAX_QUERY_SECONDS =
      new Flag("max-query-seconds", "N", "Fail a query N s after its acceptance; 0 for no limit");

  private static final long POLL_MILLIS = 250;
  private static final long CATCH_UP_TIMEOUT_SECONDS = 300;

  private AdminCommands() {}

  static Map<String, Object> addUser(KelvinClient client, Arguments arguments) {
    return client.getAdmin().addUser(arguments.getOperand(0), arguments.getString(ROLE, "query"));
  }

  static Map<String, Object> setUserLimits(KelvinClient client, Arguments arguments) {
    Map<String, Long> limitsByKey = new LinkedHashMap<>();
    for (Flag flag : List.of(MAX_QUERIES, MAX_RUNNING_QUERIES, MAX_QUERY_SECONDS)) {
      if (arguments.has(flag)) {
        limitsByKey.put(
            flag.name().replace('-', '_'), arguments.getLong(flag, 0, 0, Integer.MAX_VALUE));
      }
    }
    return client.getAdmin().setUserLimits(arguments.getOperand(0), limitsByKey);
  }

  static Map<String, Object> enableCollection(KelvinClient client, Arguments arguments) {
    return client
        .getAdmin()
        .enableCollection(arguments.getLong(DELETE_TILES, 0, 0, Long.MAX_VALUE));
  }

  static Map<String, Object> setCoordinators(KelvinClient client, Arguments arguments) {
    Map<String, String> addresses = new LinkedHashMap<>();
    for (String operand : arguments.getOperands()) {
      String[] idAndAddress = operand.split("=", 2);
      if (idAndAddress.length < 2 || addresses.put(idAndAddress[0], idAndAddress[1]) != null) {
        throw Arguments.createError("'" + operand + "' is not ID=HOST:PORT with a distinct ID");
      }
    }
    Map<String, Map<String, Object>> deadNodes =
        new LinkedHashMap<>(ClusterStatus.indexNodes(client.getClusterStatus()));
    deadNodes.values().removeIf(node -> !Json.getString(node, "state").equals("dead"));
    Map<String, Object> reply = client.getAdmin().setCoordinators(addresses);
    addresses.keySet().stream()
        .filter(id -> !deadNodes.containsKey(id))
        .forEach(id -> waitUntilLive(client, id));
    waitForDiscovery();
    return reply;
  }

  /**
   * The next command can remove the only coordinator that running nodes knew before. A command that
   * changes nothing may repeat an interrupted addition.
   */
  private static void waitForDiscovery() {
    long deadlineNanos =
        System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(CoordinatorDiscovery.MAX_DELAY_MILLIS);
    while (System.nanoTime() < deadlineNanos) {
      LockSupport.parkNanos(deadlineNanos - System.nanoTime());
    }
  }

  /** Until a new coordinator has caught up it does not vote, so no other may be stopped. */
  private static void waitUntilLive(KelvinClient client, String nodeId) {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(CATCH_UP_TIMEOUT_SECONDS);
    while (!Set.of("live", "certificate_fault")
        .contains(Json.getString(fetchNode(client, nodeId), "state"))) {
      if (System.nanoTime() > deadlineNanos) {
        throw new KelvinException(
            ErrorCode.TIMEOUT,
            "coordinator %s is a member, but has not caught up in %d s; see its log"
                .formatted(nodeId, CATCH_UP_TIMEOUT_SECONDS));
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(POLL_MILLIS));
    }
  }

  static Map<String, Object> writeBackup(KelvinClient client, Arguments arguments)
      throws IOException {
    Path file = getNewBackupFile(arguments);
    return Json.createObject(
        "file", file.toString(), "bytes", client.getAdmin().downloadBackup(file));
  }

  static Path getNewBackupFile(Arguments arguments) {
    Path file = Path.of(arguments.getOperand(0));
    if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)
        || !Files.isDirectory(file.toAbsolutePath().resolveSibling(""))) {
      throw Arguments.createError("backup file " + file + " must be new, in an existing directory");
    }
    return file;
  }

  static Map<String, Object> updateRetention(KelvinClient client, Arguments arguments) {
    Map<String, Long> secondsByKey = new LinkedHashMap<>();
    Map.of(
            SNAPSHOT_SECONDS, Setting.SNAPSHOT_RETENTION_SECONDS,
            RESULT_SECONDS, Setting.RESULT_RETENTION_SECONDS)
        .forEach(
            (flag, setting) -> {
              if (arguments.has(flag)) {
                secondsByKey.put(
                    setting.getKey(), arguments.getLong(flag, 0, 0, Integer.MAX_VALUE));
              }
            });
    return client.getAdmin().updateRetention(secondsByKey);
  }

  static final class Drain implements Command {
    private static final long OBSTACLE_TIMEOUT_MILLIS = 30_000;
    private static final Flag NO_WAIT = new Flag("no-wait", "Return once draining has begun");
    private static final Flag UNDO = new Flag("undo", "Put the node back into service");

    @Override
    public List<Flag> getFlags() {
      return ConnectionFlags.appendTo(List.of(NO_WAIT, UNDO));
    }

    @Override
    public int run(Arguments arguments, Terminal terminal) throws IOException {
      KelvinClient client = ConnectionFlags.createClient(arguments);
      String nodeId = arguments.getOperand(0);
      Map<String, Object> node = client.getAdmin().setDraining(nodeId, !arguments.has(UNDO));
      int blockedPollCount = 0;
      long initialCount = Math.max(1, countRemaining(node));
      while (!arguments.has(UNDO)
          && !arguments.has(NO_WAIT)
          && !Json.getBoolean(node, "is_drained")) {
        long remainingCount = countRemaining(node);
        terminal.showProgress(
            1 - (double) remainingCount / initialCount, () -> remainingCount + " remaining");
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(POLL_MILLIS));
        node = fetchNode(client, nodeId);
        if (Json.getString(node, "state").equals("live")) {
          throw new KelvinException(ErrorCode.CANCELLED, nodeId + " is no longer draining");
        }
        Object obstacle = node.get("drain_obstacle");
        blockedPollCount = obstacle == null ? 0 : blockedPollCount + 1;
        if (blockedPollCount * POLL_MILLIS >= OBSTACLE_TIMEOUT_MILLIS) {
          throw new KelvinException(
              ErrorCode.INSUFFICIENT_NODES,
              "%s stays draining, but cannot finish: %s".formatted(nodeId, obstacle));
        }
      }
      terminal.printResult(node);
      return 0;
    }

    private static long countRemaining(Map<String, Object> node) {
      return Json.getLong(node, "tile_count", 0) + Json.getLong(node, "query_count", 0);
    }
  }

  /** The leader removes only a dead node, so a drained node of a local cluster is stopped first. */
  static final class RemoveNode implements Command {
    private static final Flag FORCE = new Flag("force", "Remove it although tiles lose a replica");

    @Override
    public List<Flag> getFlags() {
      return ConnectionFlags.appendTo(List.of(FORCE));
    }

    @Override
    public int run(Arguments arguments, Terminal terminal) throws IOException {
      KelvinClient client = ConnectionFlags.createClient(arguments);
      String nodeId = arguments.getOperand(0);
      boolean force = arguments.has(FORCE);
      Map<String, Object> node = fetchNode(client, nodeId);
      if (Json.getString(node, "role").equals("coordinator")) {
        throw Arguments.createError(nodeId + " is a coordinator; see 'cluster set-coordinators'");
      }
      boolean canStop =
          force
              || Json.getBoolean(node, "is_drained")
              || Json.getString(node, "state").equals("dead");
      if (canStop && !ConnectionFlags.isRemote(arguments)) {
        new LocalCluster(ConnectionFlags.getClusterDirectory(arguments), terminal)
            .removeNode(client, nodeId, force);
      } else if (canStop) {
        LocalCluster.removeRegistration(client, nodeId, force);
      } else {
        client.getAdmin().removeNode(nodeId, force);
      }
      terminal.printResult(Map.of("id", nodeId), () -> "Removed " + nodeId);
      return 0;
    }
  }

  private static Map<String, Object> fetchNode(KelvinClient client, String nodeId) {
    Map<String, Object> node = ClusterStatus.indexNodes(client.getClusterStatus()).get(nodeId);
    if (node == null) {
      throw new KelvinException(ErrorCode.NOT_FOUND, "the cluster has no node '" + nodeId + "'");
    }
    return node;
  }
}
