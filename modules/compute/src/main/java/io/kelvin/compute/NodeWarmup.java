package io.kelvin.compute;

import io.kelvin.cluster.NodeConfig;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets a compute node's code compiled before the node joins. One that joined without that would
 * delay every query that gave it tasks. The steps are in the order of their benefit, since the
 * timeout skips the last ones.
 */
final class NodeWarmup {
  private static final Logger LOG = LoggerFactory.getLogger(NodeWarmup.class);

  /** The heap of a smaller node is less than the budgets of the warm-up's own nodes. */
  private static final long MIN_QUERY_WARMUP_MEMORY_BYTES = 256 << 20;

  /** The kernels' later rounds gain less than the first queries; see journal/query-warm-up.md. */
  private static final double FIRST_KERNEL_PROGRESS = 0.25;

  private NodeWarmup() {}

  /** Returns within about the node's warm-up timeout. */
  static void warmUpNode(NodeConfig config) {
    Duration timeout = config.warmupTimeout();
    long startNanos = System.nanoTime();
    long deadlineNanos = startNanos + timeout.toNanos();
    List<WarmupTiles.Tile> tiles = WarmupTiles.loadTiles();
    KernelWarmup kernels = new KernelWarmup(tiles);
    long kernelNanos = 0;
    if (config.memoryBudgetBytes() >= MIN_QUERY_WARMUP_MEMORY_BYTES) {
      kernels.runRounds(FIRST_KERNEL_PROGRESS, deadlineNanos);
      kernelNanos = System.nanoTime() - startNanos;
      QueryWarmup.warmUpQueries(tiles, config.dataDirectory(), deadlineNanos);
    }
    if (!kernels.runRounds(1, deadlineNanos)) {
      LOG.info(
          "{}% of the kernels' warm-up ran within node.warmup_seconds={}",
          Math.round(100 * kernels.getProgress()), timeout.toSeconds());
    }
    KernelWarmup.warmUpValidator(tiles, deadlineNanos);
    // This frees the code that later compilations have replaced, whose memory the next ones reuse.
    System.gc();
    LOG.info(
        "the warm-up took {} ms, of which {} ms for the kernels",
        Duration.ofNanos(System.nanoTime() - startNanos).toMillis(),
        Duration.ofNanos(kernelNanos).toMillis());
  }
}
