package io.kelvin.cli.command;

import io.kelvin.cli.console.Arguments;
import io.kelvin.client.KelvinClient;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The table of commands. Only the classes of the command that runs are loaded. */
public enum CommandType {
  DEMO("demo", "", "Run a query on a small cluster, and write Zarr and a PNG"),
  QUERY("query", "[QUERY.json]", "Run a query and write its result; '-' reads standard input"),
  EXPLAIN("explain", "[QUERY.json]", "Show the predicted cost of a query under each strategy"),
  INGEST("ingest", "DATASET [PATH_OR_URL]...", "Add files, directories, archives or URLs of tiles"),
  INSPECT("inspect", "FILE...", "Show what ingest would take from a file"),
  GENERATE("generate", "DATASET", "Fill a dataset with synthetic swaths"),
  DATASET_LIST("dataset list", "", "List the datasets"),
  DATASET_DESCRIBE("dataset describe", "DATASET", "Show variables, extent and size"),
  DATASET_TILES("dataset tiles", "DATASET", "List the tiles and their replicas"),
  DATASET_CHECK("dataset check", "DATASET", "List the tiles that are duplicates of earlier ones"),
  DATASET_COMPACT("dataset compact", "DATASET", "Copy the tiles into segments, for faster queries"),
  DATASET_DELETE_TILE("dataset delete-tile", "DATASET TILE_ID", "Delete a tile"),
  DATASET_DELETE_TILES(
      "dataset delete-tiles", "DATASET [TILE_ID]...", "Delete tiles by id, pattern, time or area"),
  DATASET_DELETE("dataset delete", "DATASET", "Delete a dataset; `dataset undelete` undoes that"),
  DATASET_UNDELETE("dataset undelete", "DATASET", "Undo the deletion of a dataset"),
  DATASET_LAYOUTS("dataset layouts", "DATASET", "Show the layouts that are saved with a dataset"),
  DATASET_REMOVE_LAYOUT("dataset remove-layout", "DATASET NAME", "Remove a saved layout"),
  QUERIES_LIST("queries list", "", "List queued, running and recent queries"),
  QUERIES_STATUS(
      "queries status", "QUERY_ID", "Show the state, progress and statistics of a query"),
  QUERIES_DOWNLOAD(
      "queries download", "QUERY_ID", "Wait for a query and write its result; resumes"),
  QUERIES_CANCEL("queries cancel", "QUERY_ID", "Cancel a query, or release its result"),
  CLUSTER_START("cluster start", "", "Start a cluster on this machine"),
  CLUSTER_STATUS("cluster status", "", "Show the endpoints and nodes"),
  CLUSTER_START_NODE("cluster start-node", "NODE_ID", "Start a stopped node of a local cluster"),
  CLUSTER_ADD_NODE("cluster add-node", "ROLE", "Add a storage or compute node to a local cluster"),
  CLUSTER_STOP("cluster stop", "", "Stop every node of a local cluster"),
  CLUSTER_DRAIN("cluster drain", "NODE_ID", "Move tiles and queries off a node, and wait"),
  CLUSTER_MAINTENANCE("cluster maintenance", "NODE_ID", "Let a node be away without repair"),
  CLUSTER_REMOVE_NODE("cluster remove-node", "NODE_ID", "Remove a drained node from the cluster"),
  CLUSTER_SET_COORDINATORS(
      "cluster set-coordinators", "ID=HOST:PORT...", "Change the coordinators"),
  CLUSTER_RETENTION("cluster retention", "", "Show or set how long snapshots and results are kept"),
  CLUSTER_BACKUP("cluster backup", "FILE", "Write a backup of the catalog"),
  CLUSTER_FETCH_BACKUP(
      "cluster fetch-backup", "FILE", "Rebuild a lost catalog's backup from the storage nodes"),
  CLUSTER_RESTORE(
      "cluster restore", "FILE DATA_DIR...", "Fill coordinators' empty directories from a backup"),
  CLUSTER_ENABLE_COLLECTION(
      "cluster enable-collection", "", "Resume deleting unused files after a restore"),
  USER_ADD("user add", "NAME", "Issue a token, which replaces the user's previous one"),
  USER_LIST("user list", "", "List the users and their roles"),
  USER_SET_LIMITS(
      "user set-limits", "NAME", "Replace a user's limits; the others get the defaults"),
  USER_REVOKE("user revoke", "NAME", "Remove a user, and cancel the user's queries"),
  NODE("node", "CONFIG_FILE [KEY=VALUE]...", "Run one node in the foreground");

  private final String name;
  private final String operands;
  private final String summary;

  CommandType(String name, String operands, String summary) {
    this.name = name;
    this.operands = operands;
    this.summary = summary;
  }

  /** Returns the command whose name the words begin with. */
  public static @Nullable CommandType findByPrefix(List<String> words) {
    for (CommandType type : values()) {
      List<String> nameWords = List.of(type.name.split(" "));
      if (words.size() >= nameWords.size()
          && words.subList(0, nameWords.size()).equals(nameWords)) {
        return type;
      }
    }
    return null;
  }

  public Command createCommand() {
    return switch (this) {
      case DEMO -> new DemoCommand();
      case QUERY -> new QueryCommand();
      case EXPLAIN -> new ExplainCommand();
      case INGEST -> new IngestCommand();
      case INSPECT -> new InspectCommand();
      case GENERATE -> new GenerateCommand();
      case DATASET_LIST ->
          new ListCommand(
              KelvinClient::listDatasets,
              "datasets",
              List.of("name", "tile_count", "reading_count", "stored_bytes"));
      case DATASET_DESCRIBE ->
          RequestCommand.of((client, arguments) -> client.describeDataset(arguments.getOperand(0)));
      case DATASET_TILES -> new DatasetTilesCommand();
      case DATASET_CHECK -> new DatasetCheckCommand();
      case DATASET_COMPACT -> new DatasetCompactCommand();
      case DATASET_DELETE_TILE ->
          RequestCommand.of(
              (client, arguments) ->
                  client.deleteTile(arguments.getOperand(0), arguments.getOperand(1)));
      case DATASET_DELETE_TILES -> new DeleteTilesCommand();
      case DATASET_DELETE ->
          RequestCommand.of(
              (client, arguments) -> client.getAdmin().deleteDataset(arguments.getOperand(0)));
      case DATASET_UNDELETE ->
          RequestCommand.of(
              (client, arguments) -> client.getAdmin().undeleteDataset(arguments.getOperand(0)));
      case DATASET_LAYOUTS -> new DatasetLayoutsCommand();
      case DATASET_REMOVE_LAYOUT ->
          RequestCommand.of(
              (client, arguments) ->
                  client.removeLayout(arguments.getOperand(0), arguments.getOperand(1)));
      case QUERIES_LIST ->
          new ListCommand(
              KelvinClient::listQueries,
              "queries",
              List.of(
                  "query_id", "user", "accepted_at", "state", "progress", "strategy", "reason"));
      case QUERIES_STATUS ->
          RequestCommand.of(
              (client, arguments) -> client.getQuery(arguments.getOperand(0)).getStatus());
      case QUERIES_DOWNLOAD -> new DownloadCommand();
      case QUERIES_CANCEL ->
          RequestCommand.of(
              (client, arguments) -> client.getQuery(arguments.getOperand(0)).cancel());
      case CLUSTER_START -> new ClusterCommands.Start();
      case CLUSTER_STATUS -> new ClusterCommands.Status();
      case CLUSTER_START_NODE -> new ClusterCommands.StartNode();
      case CLUSTER_ADD_NODE -> new ClusterCommands.AddNode();
      case CLUSTER_STOP -> new ClusterCommands.Stop();
      case CLUSTER_MAINTENANCE -> new MaintenanceCommand();
      case CLUSTER_DRAIN -> new AdminCommands.Drain();
      case CLUSTER_REMOVE_NODE -> new AdminCommands.RemoveNode();
      case CLUSTER_SET_COORDINATORS -> RequestCommand.of(AdminCommands::setCoordinators);
      case CLUSTER_BACKUP -> RequestCommand.of(AdminCommands::writeBackup);
      case CLUSTER_FETCH_BACKUP -> new FetchBackupCommand();
      case CLUSTER_RETENTION ->
          RequestCommand.of(
              AdminCommands::updateRetention,
              AdminCommands.SNAPSHOT_SECONDS,
              AdminCommands.RESULT_SECONDS);
      case CLUSTER_RESTORE -> new RestoreCommand();
      case CLUSTER_ENABLE_COLLECTION ->
          RequestCommand.of(AdminCommands::enableCollection, AdminCommands.DELETE_TILES);
      case USER_ADD -> RequestCommand.of(AdminCommands::addUser, AdminCommands.ROLE);
      case USER_LIST ->
          new ListCommand(
              client -> client.getAdmin().listUsers(), "users", List.of("name", "role", "limits"));
      case USER_SET_LIMITS ->
          RequestCommand.of(
              AdminCommands::setUserLimits,
              AdminCommands.MAX_QUERIES,
              AdminCommands.MAX_RUNNING_QUERIES,
              AdminCommands.MAX_QUERY_SECONDS);
      case USER_REVOKE ->
          RequestCommand.of(
              (client, arguments) -> client.getAdmin().revokeUser(arguments.getOperand(0)));
      case NODE -> new NodeCommand();
    };
  }

  public String getName() {
    return name;
  }

  public int getWordCount() {
    return name.split(" ").length;
  }

  public String getSummary() {
    return summary;
  }

  public String getUsage() {
    return ("kelvin " + name + " [OPTIONS] " + operands).strip();
  }

  /** Checks the count against the usage, whose last operand may be [optional] or repeat.... */
  public void checkOperands(List<String> values) {
    int count = operands.isEmpty() ? 0 : operands.split(" ").length;
    if (values.size() < (operands.contains("[") ? count - 1 : count)
        || (values.size() > count && !operands.endsWith("..."))
        || values.contains("")) {
      throw Arguments.createError("got the operands " + values + "; usage: " + getUsage());
    }
  }
}
