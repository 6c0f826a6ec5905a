package io.kelvin.cli.launcher;

import io.kelvin.cli.console.ShutdownHook;
import io.kelvin.cli.console.Terminal;
import io.kelvin.cli.ingest.IngestPipeline;
import io.kelvin.cli.ingest.SyntheticInput;
import io.kelvin.client.FileTrees;
import io.kelvin.client.KelvinClient;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.synthetic.SyntheticDataset;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;

/** A cluster that is stopped and deleted on close, and on an interrupt signal. */
public final class TemporaryCluster implements AutoCloseable {
  private final ClusterDirectory directory;
  private final LocalCluster cluster;
  private final Terminal terminal;
  private final ShutdownHook hook;

  public TemporaryCluster(Terminal terminal) throws IOException {
    this(node -> NodeCaches.getLocalOptions(node.role()), terminal);
  }

  TemporaryCluster(Function<ClusterLayout.Node, List<String>> jvmOptions, Terminal terminal)
      throws IOException {
    this.directory = new ClusterDirectory(Files.createTempDirectory("kelvin-cluster-"));
    this.cluster = new LocalCluster(directory, jvmOptions, terminal);
    this.terminal = terminal;
    this.hook = new ShutdownHook(this::deleteCluster, terminal);
  }

  /** Starts the cluster with two storage nodes, and returns its client. */
  public KelvinClient startCluster(int coordinatorCount, int computeCount) throws IOException {
    cluster.startCluster(
        layout ->
            layout
                .withNodeCount(Role.COORDINATOR, coordinatorCount)
                .withNodeCount(Role.STORAGE, 2)
                .withNodeCount(Role.COMPUTE, computeCount));
    return createClient();
  }

  public void ingestTiles(String name, SyntheticDataset dataset) throws IOException {
    int exitStatus =
        new IngestPipeline(
                createClient().createUploader(name),
                false,
                false,
                IngestPipeline.DEFAULT_MEMORY_BYTES,
                terminal.withoutResults())
            .ingestTiles(dataset.getTileCount(), index -> new SyntheticInput(dataset, index));
    if (exitStatus != 0) {
      throw new KelvinException(ErrorCode.INTERNAL, "not every synthetic tile was ingested");
    }
  }

  Path getPath() {
    return directory.getPath();
  }

  /** Gives the nodes up to {@code timeoutMillis} to exit by themselves. */
  void stopCluster(long timeoutMillis) {
    cluster.stopCluster(timeoutMillis);
  }

  @Override
  public void close() throws IOException {
    deleteCluster();
    hook.close();
  }

  private KelvinClient createClient() throws IOException {
    return directory.createClient(directory.readLayout());
  }

  private synchronized void deleteCluster() throws IOException {
    // Without its configuration, a node that another thread starts from now on exits at once.
    Files.deleteIfExists(directory.getConfigFile());
    cluster.stopCluster();
    FileTrees.deleteTree(directory.getPath());
  }
}
