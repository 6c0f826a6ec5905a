package io.kelvin.compute;

import java.nio.file.Path;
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

  private NodeWarmup() {}

  /** Returns within about {@code timeout}. It has temporary files in {@code dataDirectory}. */
  static void warmUpNode(Path dataDirectory, Duration timeout) {
    long startNanos = System.nanoTime();
    long deadlineNanos = startNanos + timeout.toNanos();
    List<WarmupTiles.Tile> tiles = WarmupTiles.createTiles();
    if (!KernelWarmup.warmUpKernels(tiles, deadlineNanos)) {
      LOG.info(
          "the kernels are not all compiled after node.warmup_seconds={}", timeout.toSeconds());
      return;
    }
    long kernelNanos = System.nanoTime() - startNanos;
    QueryWarmup.warmUpQueries(tiles, dataDirectory, deadlineNanos);
    KernelWarmup.warmUpValidator(tiles, deadlineNanos);
    // This frees the code that later compilations have replaced, whose memory the next ones reuse.
    System.gc();
    LOG.info(
        "the warm-up took {} ms, of which {} ms for the kernels",
        Duration.ofNanos(System.nanoTime() - startNanos).toMillis(),
        Duration.ofNanos(kernelNanos).toMillis());
  }
}
