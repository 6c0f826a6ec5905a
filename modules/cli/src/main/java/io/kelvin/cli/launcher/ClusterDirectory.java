package io.kelvin.cli.launcher;

import io.kelvin.cli.console.Arguments;
import io.kelvin.client.ConnectionOptions;
import io.kelvin.client.KelvinClient;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The files of a local cluster.
 *
 * <pre>
 * cluster.json   the nodes, their ports and the settings
 * nodes.conf     the configuration that all nodes share, derived from cluster.json
 * token, secret  the admin token and the secret of the nodes, both of mode 600
 * secret-path    the path of the directory for which the secret was created
 * stopped        exists from "cluster stop" until the next start of a node
 * data/ID/       a node's data directory, in which the launcher keeps nothing
 * logs/ID.log    a node's output
 * </pre>
 */
public final class ClusterDirectory {
  private static final String TOKEN_NAME = "token";
  private static final String SECRET_NAME = "secret";
  private static final String STOPPED_NAME = "stopped";
  private static final int SECRET_BYTES = 32;

  private final Path path;

  /** Resolves symbolic links, because the path identifies the cluster's processes. */
  public ClusterDirectory(Path directory) throws IOException {
    path = directory.toFile().getCanonicalFile().toPath();
  }

  public Path getPath() {
    return path;
  }

  public boolean hasCluster() {
    return Files.exists(getLayoutFile());
  }

  public boolean isMarkedStopped() {
    return Files.exists(path.resolve(STOPPED_NAME));
  }

  void markStopped() {
    try {
      if (hasCluster()) {
        Files.write(path.resolve(STOPPED_NAME), new byte[0]);
      }
    } catch (IOException _) {
      // Clients then wait for their whole retry timeout.
    }
  }

  void unmarkStopped() throws IOException {
    Files.deleteIfExists(path.resolve(STOPPED_NAME));
  }

  public ClusterLayout readLayout() throws IOException {
    if (!hasCluster()) {
      throw Arguments.createError(
          path + " holds no cluster; 'kelvin cluster start --cluster DIR' creates one");
    }
    try {
      return ClusterLayout.fromJson(Json.parseObject(Files.readAllBytes(getLayoutFile())));
    } catch (KelvinException failure) {
      throw Arguments.createError(getLayoutFile() + ": " + failure.getMessage());
    }
  }

  public String readToken() throws IOException {
    return Json.decodeText(Files.readAllBytes(path.resolve(TOKEN_NAME)));
  }

  public @Nullable Path getCaFile(ClusterLayout layout) {
    String name = layout.getCaFileName();
    return name == null ? null : path.resolve(name);
  }

  KelvinClient createClient(ClusterLayout layout) throws IOException {
    return createClient(
        layout, layout.getEndpoints(), ConnectionOptions.DEFAULT_RETRY_TIMEOUT_MILLIS);
  }

  KelvinClient createClient(ClusterLayout layout, List<String> endpoints, long retryTimeoutMillis)
      throws IOException {
    return new KelvinClient(
        new ConnectionOptions(
            endpoints, readToken(), getCaFile(layout), false, retryTimeoutMillis));
  }

  /** Writes the files of a cluster whose one endpoint is a server that the caller runs. */
  public void createStandIn(int httpPort) throws IOException {
    var node = new ClusterLayout.Node("coordinator-1", Role.COORDINATOR, httpPort - 1);
    createSecrets();
    writeLayout(ClusterLayout.EMPTY.withNodes(List.of(node)));
  }

  Path getConfigFile() {
    return path.resolve("nodes.conf");
  }

  public Path getDataDirectory(String nodeId) {
    return path.resolve("data").resolve(nodeId);
  }

  Path getLogFile(String nodeId) {
    return path.resolve("logs").resolve(nodeId + ".log");
  }

  /** Creates the directory, and excludes other launchers until the channel is closed. */
  FileChannel acquireLock() throws IOException {
    try {
      Files.createDirectories(path.resolve("logs"));
    } catch (FileSystemException failure) {
      throw Arguments.createError("cannot create the cluster directory " + path + ": " + failure);
    }
    FileChannel channel =
        FileChannel.open(path.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    channel.lock();
    return channel;
  }

  /** Creates the token and the secret unless they exist. */
  void createSecrets() throws IOException {
    for (Path file : List.of(path.resolve(TOKEN_NAME), path.resolve(SECRET_NAME))) {
      if (!Files.exists(file)) {
        byte[] bytes = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(bytes);
        writeAtomically(file, HexFormat.of().formatHex(bytes));
      }
      Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
    }
  }

  /**
   * Replaces a secret that was created for another path, so that the nodes of a copied directory
   * cannot join the original's. No node of this directory may be running.
   */
  void claimSecret() throws IOException {
    Path pathFile = path.resolve("secret-path");
    if (Files.notExists(pathFile) || !Files.readString(pathFile).equals(path.toString())) {
      Files.deleteIfExists(path.resolve(SECRET_NAME));
      createSecrets();
      writeAtomically(pathFile, path.toString());
    }
  }

  /** Returns the keys that all nodes share. */
  static Map<String, String> createSharedConfig(ClusterLayout layout) {
    Map<String, String> config = new TreeMap<>(layout.settings());
    config.put("secret_file", SECRET_NAME);
    config.put("admin_token_file", TOKEN_NAME);
    for (ClusterLayout.Node node : layout.getNodes(Role.COORDINATOR)) {
      config.put("coordinator." + node.id() + ".address", ClusterLayout.HOST + ":" + node.port());
      config.put("coordinator." + node.id() + ".http_port", String.valueOf(node.getHttpPort()));
    }
    return config;
  }

  void writeLayout(ClusterLayout layout) throws IOException {
    Properties properties = new Properties();
    properties.putAll(createSharedConfig(layout));
    StringWriter config = new StringWriter();
    properties.store(
        config, "Rewritten by 'kelvin cluster start'; change it with --set KEY=VALUE.");
    writeAtomically(getConfigFile(), config.toString());
    writeAtomically(getLayoutFile(), Json.write(layout.toJson()) + "\n");
  }

  private Path getLayoutFile() {
    return path.resolve("cluster.json");
  }

  /** A temporary file has mode 600 from its creation. */
  private void writeAtomically(Path file, String text) throws IOException {
    Path temporary = Files.createTempFile(path, ".", ".tmp");
    Files.writeString(temporary, text, StandardCharsets.UTF_8, StandardOpenOption.SYNC);
    Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
