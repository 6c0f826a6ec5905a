package io.kelvin.server;

import io.kelvin.cluster.NodeConfig;
import io.kelvin.cluster.NodeRuntime;
import io.kelvin.compute.ComputeNode;
import io.kelvin.coordinator.CoordinatorNode;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.storage.StorageNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one node: {@code NodeMain CONFIG_FILE [key=value ...]}, with the keys of {@link NodeConfig}.
 * Only the classes of the configured role are loaded.
 */
public final class NodeMain {
  private static final Logger LOG = LoggerFactory.getLogger(NodeMain.class);

  /** Every role recovers from a crash, so a slow shutdown is cut short. */
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(2);

  private static volatile @Nullable UncaughtErrorReporter errorReporter;

  private NodeMain() {}

  public static void main(String[] arguments) throws InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler(NodeMain::haltProcess);
    // Both cost start-up time and memory in every process, and serve only debugging.
    System.getProperties().putIfAbsent("io.netty.jfr.enabled", "false");
    System.getProperties().putIfAbsent("io.netty.leakDetection.level", "disabled");
    try {
      if (arguments.length == 0) {
        throw new KelvinException(
            ErrorCode.INVALID_INPUT, "expected the arguments CONFIG_FILE [key=value ...]");
      }
      NodeConfig config =
          NodeConfig.load(Path.of(arguments[0]), List.of(arguments).subList(1, arguments.length));
      AutoCloseable node = startNode(config);
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stopNode(node), "shutdown"));
      LOG.info("node {} started on {}", config.nodeId(), config.dataDirectory());
    } catch (KelvinException failure) {
      LOG.error("cannot start: {}", failure.getMessage());
      System.exit(failure.getCode().getExitStatus());
    }
    new CountDownLatch(1).await();
  }

  private static AutoCloseable startNode(NodeConfig config) {
    return switch (config.role()) {
      case NODE_ROLE_COORDINATOR -> CoordinatorNode.start(config);
      case NODE_ROLE_STORAGE -> StorageNode.start(config);
      case NODE_ROLE_COMPUTE -> startComputeNode(config);
      default -> throw new IllegalArgumentException("unknown role " + config.role());
    };
  }

  private static AutoCloseable startComputeNode(NodeConfig config) {
    NodeRuntime runtime = ComputeNode.start(config);
    errorReporter = new UncaughtErrorReporter(runtime.getLeader(), runtime.getInfo());
    return runtime;
  }

  private static void stopNode(AutoCloseable node) {
    // Work that is cut off fails in many ways, none of which needs the process to halt.
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> LOG.debug("stopping", failure));
    Thread closer =
        Thread.ofPlatform()
            .daemon()
            .start(
                () -> {
                  try {
                    node.close();
                  } catch (Exception failure) {
                    LOG.warn("the node failed to close", failure);
                  }
                });
    try {
      closer.join(SHUTDOWN_TIMEOUT);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** A node whose state is in doubt must not answer again; the cluster tolerates its crash. */
  private static void haltProcess(Thread thread, Throwable failure) {
    try {
      LOG.error("stopping after an uncaught error in thread {}", thread.getName(), failure);
      UncaughtErrorReporter reporter = errorReporter;
      if (reporter != null) {
        reporter.reportError(thread.getName(), failure);
      }
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }
}
