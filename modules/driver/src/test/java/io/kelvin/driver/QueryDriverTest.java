package io.kelvin.driver;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.protobuf.MessageLite;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.fakes.FakeLoop;
import io.kelvin.fakes.FakeNetwork;
import io.kelvin.protocol.DriverMethods;
import io.kelvin.protocol.Leader;
import io.kelvin.protocol.proto.FinishQueryRequest;
import io.kelvin.protocol.proto.GetMembersRequest;
import io.kelvin.protocol.proto.GetMembersResponse;
import io.kelvin.protocol.proto.ListTilesRequest;
import io.kelvin.protocol.proto.Member;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.NodeRole;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.StartDriverRequest;
import io.kelvin.protocol.proto.TilePage;
import io.kelvin.transport.Method;
import io.kelvin.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class QueryDriverTest {
  private static final String QUERY_JSON =
      """
      {"dataset": "d", "bbox": [0, 0, 1, 1], "grid": {"resolution": 1}, "aggregates": {"n": {"op": "count"}}}
      """;
  private static final NodeInfo NODE =
      NodeInfo.newBuilder()
          .setNodeId("driver")
          .setAddress("driver")
          .setRole(NodeRole.NODE_ROLE_COMPUTE)
          .setCoreCount(1)
          .setMemoryBudgetBytes(256 << 20)
          .build();

  /** Has no tiles, and rejects every final commit. */
  private static final class RejectingLeader implements Leader {
    final List<String> errorMessages = new ArrayList<>();

    @Override
    @SuppressWarnings("unchecked") // Each request gets the response of its method.
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
        Method<Q, R> method, Q request, long timeoutMillis) {
      return switch (request) {
        case GetMembersRequest _ ->
            CompletableFuture.completedFuture(
                (R)
                    GetMembersResponse.newBuilder()
                        .addMembers(Member.newBuilder().setInfo(NODE).setIsLive(true))
                        .build());
        case ListTilesRequest _ ->
            CompletableFuture.completedFuture((R) TilePage.newBuilder().setPageCount(1).build());
        case FinishQueryRequest finish -> {
          errorMessages.add(finish.getErrorMessage());
          yield CompletableFuture.failedFuture(
              new KelvinException(ErrorCode.TOO_LARGE, "too large"));
        }
        default -> new CompletableFuture<>();
      };
    }
  }

  @Test
  void burstOfDriversFetchesFewFirstPagesAtOnce() {
    FakeLoop loop = new FakeLoop();
    List<CompletableFuture<?>> fetches = new ArrayList<>();
    Leader silentLeader =
        new Leader() {
          @Override
          public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
              Method<Q, R> method, Q request, long timeoutMillis) {
            CompletableFuture<R> response = new CompletableFuture<>();
            if (request instanceof ListTilesRequest) {
              fetches.add(response);
            } else if (request instanceof GetMembersRequest) {
              return new RejectingLeader().call(method, request, timeoutMillis);
            }
            return response;
          }
        };
    startDrivers(loop, silentLeader, 100);
    assertEquals(2, fetches.size());

    fetches
        .getFirst()
        .completeExceptionally(new KelvinException(ErrorCode.UNAVAILABLE, "no leader"));
    loop.runFor(1_000);
    assertEquals(3, fetches.size());
  }

  @Test
  void rejectedCommitFailsTheQueryWithTheReason() {
    RejectingLeader leader = new RejectingLeader();
    DriverService service = startDrivers(new FakeLoop(), leader, 1);

    assertEquals(List.of("", "the result could not be committed: too large"), leader.errorMessages);
    assertEquals(0, service.getDriverCount());
  }

  private static DriverService startDrivers(FakeLoop loop, Leader leader, int driverCount) {
    FakeNetwork network = new FakeNetwork(loop);
    DriverService service =
        new DriverService(
            new DriverContext(
                NODE,
                loop,
                network.connect("driver", loop),
                leader,
                loop,
                new FakeMemoryLender(192 << 20),
                new SplittableRandom(1)));
    Transport transport = network.connect("leader", loop);
    for (int queryId = 1; queryId <= driverCount; queryId++) {
      StartDriverRequest request =
          StartDriverRequest.newBuilder()
              .setSpec(QuerySpec.newBuilder().setQueryId(queryId).setQueryJson(QUERY_JSON))
              .setEpoch(1)
              .build();
      transport.call("driver", DriverMethods.START_DRIVER, request, 1_000);
    }
    loop.runFor(1_000);
    return service;
  }
}
