package io.kelvin.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.MessageLite;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.GetCoordinatorsResponse;
import io.kelvin.protocol.proto.HeartbeatRequest;
import io.kelvin.protocol.proto.HeartbeatResponse;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.Method;
import io.kelvin.transport.Transport;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** Runs the leader client and heartbeats in virtual time. */
class LeaderClientTest {
  private static final HeartbeatRequest REQUEST = HeartbeatRequest.getDefaultInstance();

  private final Coordinators coordinators = new Coordinators();
  private final LeaderClient client =
      new LeaderClient(coordinators, coordinators, List.of("a", "b", "c"));

  @Test
  void remembersTheLeader() {
    coordinators.leader = "c";
    assertTrue(call(10_000, 10).isDone());
    coordinators.calledAddresses.clear();
    assertTrue(call(10_000, 5000).isDone());
    assertEquals(List.of("c"), coordinators.calledAddresses);
  }

  @Test
  void findsALeaderThatJoinedAfterTheConfigurationWasRead() {
    coordinators.leader = "d";
    assertEquals(Future.State.FAILED, call(2000, 2001).state());
    new CoordinatorDiscovery(client, coordinators, coordinators).scheduleTick();
    assertEquals(Future.State.SUCCESS, call(2000, 2001).state());
  }

  @Test
  void leavesAPausedLeaderSoonAfterItHasASuccessor() {
    coordinators.pausedAddresses.add("a");
    CompletableFuture<?> result = call(60_000, 5000);
    assertFalse(result.isDone());
    coordinators.leader = "b";
    coordinators.advance(500);
    assertEquals(Future.State.SUCCESS, result.state());
  }

  @Test
  void waitsForASlowLeaderAndResendsALostRequest() {
    coordinators.replyMillis = 4000;
    assertEquals(Future.State.SUCCESS, call(10_000, 4001).state());
    coordinators.replyMillis = 1;
    coordinators.pausedAddresses.add("a");
    CompletableFuture<?> result = call(10_000, 10);
    coordinators.pausedAddresses.clear();
    coordinators.advance(2000);
    assertEquals(Future.State.SUCCESS, result.state());
  }

  @Test
  void slowLeaderStaysKnownUntilItsCallTimesOut() {
    coordinators.pausedAddresses.add("a");
    call(2500, 2000);
    assertTrue(coordinators.calledAddresses.contains("b"));
    assertFalse(client.isLeaderUnknown());
    coordinators.advance(1000);
    assertTrue(client.isLeaderUnknown());
  }

  @Test
  void retriesOnlyTransientErrorsAndNamesThem() {
    coordinators.error = new KelvinException(ErrorCode.CONFLICT, "the tile exists");
    assertEquals(coordinators.error, call(10_000, 10).exceptionNow());
    assertEquals(1, coordinators.calledAddresses.size());
    coordinators.error = new KelvinException(ErrorCode.UNAVAILABLE, "one storage node is live");
    String message = call(10_000, 10_001).exceptionNow().getMessage();
    assertTrue(message.endsWith("within 10000 ms; one storage node is live"), message);
    assertTrue(coordinators.calledAddresses.size() < 100);
  }

  @Test
  void sendsHeartbeatsThroughAnOutage() {
    HeartbeatSender sender =
        new HeartbeatSender(client, new NodeLineage(), coordinators, () -> REQUEST, _ -> {});
    sender.start();
    coordinators.advance(2400);
    assertTrue(sender.isLive());
    assertEquals(5, coordinators.calledAddresses.size());
    assertTrue(coordinators.lastRequest.getHasBeenLive());
    coordinators.leader = "";
    coordinators.advance(10_000);
    assertFalse(sender.isLive());
    coordinators.leader = "b";
    coordinators.advance(1000);
    assertTrue(sender.isLive());
  }

  @Test
  void supersededNodeStops() {
    new HeartbeatSender(client, new NodeLineage(), coordinators, () -> REQUEST, _ -> {}).start();
    coordinators.error = new KelvinException(ErrorCode.FENCED, "it has been superseded");
    assertThrows(IllegalStateException.class, () -> coordinators.advance(1000));
  }

  private CompletableFuture<?> call(long timeoutMillis, long elapsedMillis) {
    CompletableFuture<?> result = client.call(LeaderMethods.HEARTBEAT, REQUEST, timeoutMillis);
    coordinators.advance(elapsedMillis);
    return result;
  }

  /** Three coordinators that answer heartbeats, and their virtual clock. */
  private static final class Coordinators implements Transport, EventLoop {
    final Set<String> pausedAddresses = new HashSet<>();
    final List<String> calledAddresses = new ArrayList<>();
    String leader = "a";
    long replyMillis = 1;
    KelvinException error;
    HeartbeatRequest lastRequest;

    /** By time in the upper half, and by order of scheduling in the lower. */
    private final TreeMap<Long, Runnable> actions = new TreeMap<>();

    private long nowMillis;
    private int actionCount;

    void advance(long millis) {
      long endMillis = nowMillis + millis;
      while (!actions.isEmpty() && actions.firstKey() >> 32 <= endMillis) {
        nowMillis = actions.firstKey() >> 32;
        actions.pollFirstEntry().getValue().run();
      }
      nowMillis = endMillis;
    }

    @Override
    public Timer schedule(long delayMillis, Runnable action) {
      long key = (nowMillis + delayMillis) << 32 | actionCount++;
      actions.put(key, action);
      return () -> actions.remove(key);
    }

    @Override
    public void execute(Runnable action) {
      schedule(0, action);
    }

    @Override
    public long getNanos() {
      return nowMillis * 1_000_000;
    }

    @Override
    public long getEpochMillis() {
      return nowMillis;
    }

    @Override
    @SuppressWarnings("unchecked")
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<Envelope<R>> exchange(
        String address, Method<Q, R> method, Envelope<Q> request, long timeoutMillis) {
      calledAddresses.add(address);
      if (method.equals(LeaderMethods.GET_COORDINATORS)) {
        return CompletableFuture.completedFuture(
            Envelope.of((R) GetCoordinatorsResponse.newBuilder().addAddresses(leader).build()));
      }
      lastRequest = (HeartbeatRequest) request.message();
      CompletableFuture<Envelope<R>> result = new CompletableFuture<>();
      R response =
          (R) HeartbeatResponse.newBuilder().setIsLive(true).setIntervalMillis(500).build();
      if (pausedAddresses.contains(address)) {
        fail(result, timeoutMillis, new KelvinException(ErrorCode.TIMEOUT, "timed out"));
      } else if (!address.equals(leader)) {
        fail(result, 1, new KelvinException(ErrorCode.NOT_LEADER, "not the leader"));
      } else if (error != null) {
        fail(result, 1, error);
      } else {
        schedule(replyMillis, () -> result.complete(Envelope.of(response)));
      }
      return result;
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> void register(
        Method<Q, R> method, Handler<Q, R> handler) {
      throw new UnsupportedOperationException("the client serves no method");
    }

    private void fail(CompletableFuture<?> result, long delayMillis, KelvinException failure) {
      schedule(delayMillis, () -> result.completeExceptionally(failure));
    }
  }
}
