package io.kelvin.compute;

import com.google.protobuf.MessageLite;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.CheckTicketResponse;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.protocol.proto.FinishQueryRequest;
import io.kelvin.protocol.proto.GetCoordinatorsResponse;
import io.kelvin.protocol.proto.GetMembersResponse;
import io.kelvin.protocol.proto.HeartbeatResponse;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.ReportProgressResponse;
import io.kelvin.protocol.proto.ReserveMemoryResponse;
import io.kelvin.protocol.proto.TilePage;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.Method;
import io.kelvin.transport.Transport;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** The leader of a {@link WarmupCluster}: one dataset, and memory for every query. Thread-safe. */
final class WarmupLeader {
  private static final int HEARTBEAT_INTERVAL_MILLIS = 100;
  private static final int REGIONS_PER_NODE = 2;

  private final Transport transport;
  private final Map<Long, CompletableFuture<FinishQueryRequest>> finishes =
      new ConcurrentHashMap<>();

  WarmupLeader(Transport transport) {
    this.transport = transport;
    // A node that is told that it is live logs so, as if the real node had joined its cluster.
    register(
        LeaderMethods.HEARTBEAT,
        _ -> HeartbeatResponse.newBuilder().setIntervalMillis(HEARTBEAT_INTERVAL_MILLIS).build());
    register(LeaderMethods.GET_COORDINATORS, _ -> GetCoordinatorsResponse.getDefaultInstance());
    register(LeaderMethods.REPORT_PROGRESS, _ -> ReportProgressResponse.getDefaultInstance());
    register(LeaderMethods.CHECK_TICKET, _ -> CheckTicketResponse.getDefaultInstance());
    register(
        LeaderMethods.FINISH_QUERY,
        finish -> {
          getFinish(finish.getQueryId()).complete(finish);
          return Empty.getDefaultInstance();
        });
  }

  /** Each of {@code storageNodes} must have every file of {@code dataset}. */
  void serveDataset(
      WarmupDataset dataset, List<NodeInfo> storageNodes, List<NodeInfo> computeNodes) {
    GetMembersResponse.Builder builder = GetMembersResponse.newBuilder();
    for (List<NodeInfo> nodes : List.of(storageNodes, computeNodes)) {
      for (NodeInfo node : nodes) {
        int nodeNumber = builder.getMembersCount();
        builder.addMembersBuilder().setInfo(node).setIsLive(true).setNodeNumber(nodeNumber);
      }
    }
    GetMembersResponse members = builder.build();
    TilePage page = dataset.createPage(storageNodes.size(), REGIONS_PER_NODE * computeNodes.size());
    register(LeaderMethods.GET_MEMBERS, _ -> members);
    register(LeaderMethods.LIST_TILES, _ -> page);
    register(
        LeaderMethods.RESERVE_MEMORY,
        request ->
            ReserveMemoryResponse.newBuilder()
                .addAllNodes(computeNodes)
                .setBytesPerNode(request.getBytesPerNode())
                .build());
  }

  /** Returns the request with which the query's driver will finish it. */
  CompletableFuture<FinishQueryRequest> getFinish(long queryId) {
    return finishes.computeIfAbsent(queryId, _ -> new CompletableFuture<>());
  }

  private <Q extends MessageLite, R extends MessageLite> void register(
      Method<Q, R> method, Function<Q, R> handler) {
    transport.register(
        method,
        request -> {
          request.payload().close();
          return CompletableFuture.completedFuture(Envelope.of(handler.apply(request.message())));
        });
  }
}
