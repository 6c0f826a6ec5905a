package io.kelvin.server;

import io.kelvin.protocol.Leader;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.NodeInfo;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the leader of a compute node's uncaught error that a query may have caused. The leader
 * would otherwise take the exit for an ordinary crash, and run that query on further nodes.
 */
record UncaughtErrorReporter(Leader leader, NodeInfo process) {
  private static final Logger LOG = LoggerFactory.getLogger(UncaughtErrorReporter.class);

  /** Short, because the node's other threads still answer requests meanwhile. */
  private static final long TIMEOUT_MILLIS = 500;

  /** The threads that {@code ComputeNode} creates for drivers and executors. */
  private static final Pattern QUERY_THREAD_NAME =
      Pattern.compile("query|(planner|worker|express)-[0-9]+");

  /** Blocks until the leader has responded, or for {@link #TIMEOUT_MILLIS}. */
  void reportError(String threadName, Throwable error) {
    boolean isOutOfMemory = error instanceof OutOfMemoryError;
    // The JVM throws InternalError for an I/O error in a mapped file, which is the disk's fault.
    if (error instanceof InternalError
        || (!isOutOfMemory && !QUERY_THREAD_NAME.matcher(threadName).matches())) {
      return;
    }
    try {
      leader
          .call(
              isOutOfMemory
                  ? LeaderMethods.REPORT_OUT_OF_MEMORY
                  : LeaderMethods.REPORT_UNCAUGHT_ERROR,
              process,
              TIMEOUT_MILLIS)
          .get(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    } catch (ExecutionException | InterruptedException | TimeoutException failure) {
      LOG.warn("cannot tell the leader of the uncaught error", failure);
    }
  }
}
