package io.kelvin.cli.launcher;

import io.kelvin.cli.console.Terminal;
import io.kelvin.cli.query.OutputFormat;
import io.kelvin.cli.query.QueryRunner;
import io.kelvin.client.KelvinClient;
import io.kelvin.synthetic.SyntheticDataset;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/**
 * The AOT caches of storage and compute nodes, whose pages all nodes on a machine share.
 *
 * <p>They are recorded from a small cluster that ingests and runs queries. See
 * journal/jvm-sizing.md.
 */
final class NodeCaches {
  /** A smaller cluster gains less time and memory than the training costs. */
  private static final int MIN_NODE_COUNT = 25;

  private static final long DUMP_TIMEOUT_MILLIS = 120_000;
  private static final List<Role> ROLES = List.of(Role.STORAGE, Role.COMPUTE);
  private static final String TRAINING_QUERY =
      """
      {
        "dataset": "training", "bbox": [-180, -90, 180, 90], "strategy": "STRATEGY",
        "time": ["2026-01-01T00:00:00Z", "2026-01-03T00:00:00Z"],
        "grid": {"resolution": 1, "time_step": "P1D"}, "where": "quality >= 1 and flags & 4 == 0",
        "aggregates": {
          "a": {"op": "mean", "value": "sst"}, "b": {"op": "sum", "value": "radiance"},
          "c": {"op": "max", "value": "sst"}, "d": {"op": "count"},
          "e": {"op": "histogram", "value": "sst", "range": [270, 310], "bins": 4},
          "f": {"op": "best", "score": "(nir - red) / (nir + red)", "values": ["red"]}
        }
      }
      """;

  private NodeCaches() {}

  /** Returns the options that use the role's cache, if there is one. */
  static List<String> getLocalOptions(Role role) {
    Path cache = Installation.getNodeCache(role);
    // Relocation would copy the cache's pages into each process. Turning it off puts the cache at a
    // predictable address, so only nodes that listen on loopback do it.
    return cache == null || !Files.exists(cache)
        ? List.of()
        : List.of(
            "-XX:AOTCache=" + cache,
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:ArchiveRelocationMode=0");
  }

  /** Creates the caches if they are missing and a cluster of this size profits from them. */
  static void prepareCaches(int nodeCount, Terminal terminal) {
    Path computeCache = Installation.getNodeCache(Role.COMPUTE);
    if (nodeCount < MIN_NODE_COUNT || computeCache == null || Files.exists(computeCache)) {
      return;
    }
    terminal.printNote("Preparing the nodes' start-up caches, once for this installation");
    try {
      trainCaches(computeCache, terminal);
    } catch (IOException | RuntimeException failure) {
      terminal.printNote("warning: the nodes start without AOT caches: " + failure);
    }
  }

  private static void trainCaches(Path computeCache, Terminal terminal) throws IOException {
    // Nodes run in the cluster's directory, to which the relative paths refer.
    try (var cluster =
        new TemporaryCluster(
            node ->
                ROLES.contains(node.role()) && node.id().endsWith("-1")
                    ? List.of("-XX:AOTCacheOutput=" + node.role().getName() + ".aot")
                    : List.of(),
            terminal)) {
      KelvinClient client = cluster.startCluster(1, 2);
      cluster.ingestTiles("training", SyntheticDataset.ofSwaths(64, 256, 1));
      var output = new OutputFormat(cluster.getPath().resolve("result.zarr"), null);
      for (String strategy : List.of("replicated", "partitioned", "auto", "auto")) {
        new QueryRunner(client, terminal)
            .runQuery(TRAINING_QUERY.replace("STRATEGY", strategy), output);
      }
      cluster.stopCluster(DUMP_TIMEOUT_MILLIS);
      for (Role role : ROLES) {
        String name = role.getName() + ".aot";
        Path copy = computeCache.resolveSibling(name + "." + ProcessHandle.current().pid());
        Files.copy(cluster.getPath().resolve(name), copy);
        Files.move(copy, computeCache.resolveSibling(name), StandardCopyOption.ATOMIC_MOVE);
      }
    }
  }
}
