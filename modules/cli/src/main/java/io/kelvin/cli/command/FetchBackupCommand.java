package io.kelvin.cli.command;

import io.kelvin.cli.console.Arguments;
import io.kelvin.cli.console.Flag;
import io.kelvin.cli.console.Terminal;
import io.kelvin.cli.launcher.ClusterDirectory;
import io.kelvin.cli.launcher.ClusterLayout;
import io.kelvin.cli.launcher.Role;
import io.kelvin.client.FileTrees;
import io.kelvin.cluster.NodeConfig;
import io.kelvin.coordinator.restore.BackupSource;
import io.kelvin.coordinator.restore.CatalogRebuilder;
import io.kelvin.coordinator.restore.RebuiltCatalog;
import io.kelvin.coordinator.restore.StorageNodeFinder;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/** Writes a backup file from the automatic backups on the storage nodes, without a coordinator. */
final class FetchBackupCommand implements Command {
  private static final Flag CONFIG =
      new Flag("config", "FILE", "The configuration of an installed cluster");
  private static final Flag COORDINATOR =
      new Flag("coordinator", "ID", "With --config: the stopped coordinator of this host");
  private static final Flag GENERATION =
      new Flag("generation", "ID", "A generation of the catalog other than the latest");
  private static final Flag ALLOW_INCOMPLETE =
      new Flag("allow-incomplete", "Write the file although acknowledged changes may be missing");

  private interface SourceOpener {
    BackupSource openSource(String nodeId) throws IOException;
  }

  @Override
  public List<Flag> getFlags() {
    return List.of(ConnectionFlags.CLUSTER, CONFIG, COORDINATOR, GENERATION, ALLOW_INCOMPLETE);
  }

  @Override
  public int run(Arguments arguments, Terminal terminal) throws IOException {
    Path file = AdminCommands.getNewBackupFile(arguments);
    OptionalLong generationId = parseGeneration(arguments);
    RebuiltCatalog rebuilt =
        arguments.has(CONFIG) || arguments.has(COORDINATOR)
            ? fetchFromNodes(arguments, generationId, terminal)
            : readFromDirectories(arguments, generationId, terminal);
    Optional<String> incompleteness = rebuilt.findIncompleteness();
    if (incompleteness.isPresent() && !arguments.has(ALLOW_INCOMPLETE)) {
      throw new KelvinException(
          ErrorCode.DATA_UNAVAILABLE,
          "%s. Bring back the storage nodes, or accept the loss with %s"
              .formatted(incompleteness.get(), ALLOW_INCOMPLETE));
    }
    long length =
        FileTrees.writePrivateFile(
            file,
            temporary -> {
              try (OutputStream output =
                  new BufferedOutputStream(Files.newOutputStream(temporary))) {
                rebuilt.catalog().captureSnapshot().writeTo(output);
              }
            });
    terminal.printResult(
        Json.createObject(
            "file", file.toString(),
            "bytes", length,
            "generation", HexFormat.of().toHexDigits(rebuilt.catalog().getGenerationId()),
            "version", rebuilt.catalog().getVersion(),
            "latest_known_version", rebuilt.latestKnownVersion(),
            "is_complete", incompleteness.isEmpty(),
            "absent_node_ids", rebuilt.absentNodeIds(),
            "damaged_files", rebuilt.damagedFiles()));
    incompleteness.ifPresent(reason -> terminal.printNote("warning: " + reason));
    return 0;
  }

  private static OptionalLong parseGeneration(Arguments arguments) {
    String text = arguments.getOptional(GENERATION);
    if (text == null) {
      return OptionalLong.empty();
    }
    if (!text.matches("[0-9a-f]{16}")) {
      throw Arguments.createError(
          GENERATION + " must have 16 hexadecimal digits, got " + Json.describe(text));
    }
    return OptionalLong.of(HexFormat.fromHexDigitsToLong(text));
  }

  private static RebuiltCatalog readFromDirectories(
      Arguments arguments, OptionalLong generationId, Terminal terminal) throws IOException {
    ClusterDirectory directory = ConnectionFlags.getClusterDirectory(arguments);
    return CatalogRebuilder.rebuildCatalog(
        openSources(
            directory.readLayout().getNodes(Role.STORAGE).stream()
                .map(ClusterLayout.Node::id)
                .toList(),
            nodeId -> BackupSource.openDirectory(nodeId, directory.getDataDirectory(nodeId)),
            terminal),
        generationId);
  }

  private static RebuiltCatalog fetchFromNodes(
      Arguments arguments, OptionalLong generationId, Terminal terminal) throws IOException {
    if (arguments.has(ConnectionFlags.CLUSTER)) {
      throw Arguments.createError(
          "%s excludes %s and %s".formatted(ConnectionFlags.CLUSTER, CONFIG, COORDINATOR));
    }
    NodeConfig coordinator =
        NodeConfig.load(
            arguments.getPath(CONFIG),
            List.of(
                "node.id=" + arguments.getString(COORDINATOR),
                "node.role=coordinator",
                "node.data_directory=."));
    try (StorageNodeFinder finder = new StorageNodeFinder(coordinator)) {
      Map<String, String> addresses = finder.awaitStorageNodes();
      return CatalogRebuilder.rebuildCatalog(
          openSources(
              addresses.keySet(),
              nodeId ->
                  BackupSource.openNode(
                      nodeId, String.valueOf(addresses.get(nodeId)), finder.getTransport()),
              terminal),
          generationId);
    } catch (InterruptedException failure) {
      throw new KelvinException(ErrorCode.CANCELLED, "the wait for storage nodes ended", failure);
    }
  }

  private static List<BackupSource> openSources(
      Collection<String> nodeIds, SourceOpener opener, Terminal terminal) {
    List<BackupSource> sources = new ArrayList<>();
    for (String nodeId : nodeIds) {
      try {
        sources.add(opener.openSource(nodeId));
      } catch (IOException failure) {
        terminal.printNote("warning: cannot list the backups of " + nodeId + ": " + failure);
      }
    }
    return sources;
  }
}
