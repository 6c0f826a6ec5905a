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

  private NodeWarmup() {}

  /** Returns within about the node's warm-up timeout. */
  static void warmUpNode(NodeConfig config) {
    Duration timeout = config.warmupTimeout();
    long startNanos = System.nanoTime();
    long deadlineNanos = startNanos + timeout.toNanos();
    List<WarmupTiles.Tile> tiles = WarmupTiles.createTiles();
    if (!KernelWarmup.warmUpKernels(tiles, deadlineNanos)) {
      LOG.info(
          "the kernels are not all compiled after node.warmup_seconds={}", timeout.toSeconds());
      return;
    }
    long kernelNanos = System.nanoTime() - startNanos;
    if (config.memoryBudgetBytes() >= MIN_QUERY_WARMUP_MEMORY_BYTES) {
      QueryWarmup.warmUpQueries(tiles, config.dataDirectory(), deadlineNanos);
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
