package io.kelvin.coordinator;

import io.kelvin.cluster.ClusterConfig;
import io.kelvin.cluster.HeartbeatSender;
import io.kelvin.cluster.LeaderClient;
import io.kelvin.cluster.NodeConfig;
import io.kelvin.cluster.NodeLineage;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.HeartbeatRequest;
import io.kelvin.protocol.proto.ListBlobsResponse;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.NodeRole;
import io.kelvin.transport.IoThreads;
import io.kelvin.transport.NettyTransport;
import io.kelvin.transport.ThreadEventLoop;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Measures the leader's CPU time under the heartbeats of many idle nodes, each with its own
 * connection. It leaves the nodes registered, so run it on a disposable local cluster.
 *
 * <p>Arguments: the cluster's configuration file, the leader's process id, and the node count.
 */
final class HeartbeatBenchmark {
  private static final Duration PERIOD = Duration.ofSeconds(15);
  private static final int PERIOD_COUNT = 4;

  private HeartbeatBenchmark() {}

  public static void main(String[] arguments) throws InterruptedException {
    ClusterConfig cluster =
        NodeConfig.load(
                Path.of(arguments[0]),
                List.of("node.id=benchmark", "node.role=storage", "node.data_directory=."))
            .cluster();
    ProcessHandle leader = ProcessHandle.of(Long.parseLong(arguments[1])).orElseThrow();
    try (IoThreads threads = new IoThreads(1, 1 << 20);
        ThreadEventLoop loop = new ThreadEventLoop("heartbeats")) {
      List<HeartbeatSender> senders = new ArrayList<>();
      for (int index = 0; index < Integer.parseInt(arguments[2]); index++) {
        senders.add(startNode(index, cluster, threads, loop));
      }
      for (int period = 0; period < PERIOD_COUNT; period++) {
        Duration before = getCpuTime(leader);
        Thread.sleep(PERIOD);
        System.out.printf(
            "%d nodes live, leader at %.3f cores%n",
            senders.stream().filter(HeartbeatSender::isLive).count(),
            (double) getCpuTime(leader).minus(before).toMillis() / (double) PERIOD.toMillis());
      }
      senders.forEach(HeartbeatSender::close);
    }
  }

  private static HeartbeatSender startNode(
      int index, ClusterConfig cluster, IoThreads threads, ThreadEventLoop loop) {
    NettyTransport transport =
        new NettyTransport(threads, NettyTransport.Options.forLoopback(cluster.secret()));
    transport.register(
        BlobMethods.LIST_BLOBS,
        loop,
        _ -> CompletableFuture.completedFuture(ListBlobsResponse.getDefaultInstance()));
    NodeInfo info =
        NodeInfo.newBuilder()
            .setFeatureRange(FeatureLevels.SUPPORTED)
            .setNodeId("benchmark-" + index)
            .setRole(index % 6 == 0 ? NodeRole.NODE_ROLE_STORAGE : NodeRole.NODE_ROLE_COMPUTE)
            .setAddress(transport.getAddress())
            .setIncarnation(System.nanoTime())
            .build();
    HeartbeatSender sender =
        new HeartbeatSender(
            new LeaderClient(transport, loop, cluster.getCoordinatorAddresses()),
            new NodeLineage(),
            loop,
            () -> HeartbeatRequest.newBuilder().setInfo(info).build(),
            _ -> {});
    sender.start();
    return sender;
  }

  private static Duration getCpuTime(ProcessHandle process) {
    return process.info().totalCpuDuration().orElseThrow();
  }
}
