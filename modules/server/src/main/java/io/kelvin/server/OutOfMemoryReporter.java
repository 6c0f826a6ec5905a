package io.kelvin.server;

import io.kelvin.cluster.ClusterConfig;
import io.kelvin.cluster.LeaderClient;
import io.kelvin.cluster.NodeConfig;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.transport.IoThreads;
import io.kelvin.transport.NettyTransport;
import io.kelvin.transport.ThreadEventLoop;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the leader that a compute node has run out of heap: {@code OutOfMemoryReporter PROCESS_ID}.
 * The node's JVM, which can do nothing itself, runs this and exits when it has ended.
 */
public final class OutOfMemoryReporter {
  private static final Logger LOG = LoggerFactory.getLogger(OutOfMemoryReporter.class);
  private static final long TIMEOUT_MILLIS = 5_000;
  private static final int BUFFER_BYTES = 1 << 20;

  private OutOfMemoryReporter() {}

  public static void main(String[] arguments) throws InterruptedException {
    try {
      sendReport(Long.parseLong(arguments[0]));
    } catch (ExecutionException | TimeoutException | RuntimeException failure) {
      LOG.warn("cannot tell the leader that the node ran out of memory", failure);
    } finally {
      Runtime.getRuntime().halt(0);
    }
  }

  private static void sendReport(long processId)
      throws ExecutionException, InterruptedException, TimeoutException {
    List<String> command =
        List.of(ProcessHandle.of(processId).orElseThrow().info().arguments().orElseThrow());
    int configIndex = command.indexOf(NodeMain.class.getName()) + 1;
    NodeConfig config =
        NodeConfig.load(
            Path.of(command.get(configIndex)), command.subList(configIndex + 1, command.size()));
    ClusterConfig cluster = config.cluster();
    NettyTransport transport =
        new NettyTransport(
            new IoThreads(1, BUFFER_BYTES),
            config.createTransportOptions(0, BUFFER_BYTES, BUFFER_BYTES));
    NodeInfo process =
        NodeInfo.newBuilder()
            .setNodeId(config.nodeId())
            .setProcessId(processId)
            .setIncarnation(ThreadLocalRandom.current().nextLong())
            .build();
    new LeaderClient(transport, new ThreadEventLoop("report"), cluster.getCoordinatorAddresses())
        .call(LeaderMethods.REPORT_OUT_OF_MEMORY, process, TIMEOUT_MILLIS)
        .get(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }
}
