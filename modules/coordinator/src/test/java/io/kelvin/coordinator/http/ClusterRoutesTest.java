package io.kelvin.coordinator.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.kelvin.cluster.CoordinatorDiscovery;
import io.kelvin.consensus.RaftMember;
import io.kelvin.consensus.ReplicatedLog;
import io.kelvin.fakes.FakeLoop;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

class ClusterRoutesTest {
  private static final RaftMember OLD_MEMBER = new RaftMember("old", "old:1");
  private static final RaftMember NEW_MEMBER = new RaftMember("new", "new:1");

  private final FakeLoop loop = new FakeLoop();

  @Test
  void additionOfACoordinatorIsNotDelayed() {
    Future<Void> change =
        ClusterRoutes.setMembers(createLog(OLD_MEMBER), loop, List.of(OLD_MEMBER, NEW_MEMBER));
    assertEquals(Future.State.SUCCESS, change.state());
  }

  @Test
  void removalOfACoordinatorWaitsForDiscovery() {
    Future<Void> change =
        ClusterRoutes.setMembers(createLog(OLD_MEMBER, NEW_MEMBER), loop, List.of(NEW_MEMBER));
    loop.runFor(CoordinatorDiscovery.MAX_DELAY_MILLIS - 1);
    assertFalse(change.isDone());
    loop.runFor(2);
    assertEquals(Future.State.SUCCESS, change.state());
  }

  /** Returns a stub that has {@code members} and commits every change at once. */
  private static ReplicatedLog<?, ?> createLog(RaftMember... members) {
    return (ReplicatedLog<?, ?>)
        Proxy.newProxyInstance(
            ReplicatedLog.class.getClassLoader(),
            new Class<?>[] {ReplicatedLog.class},
            (_, method, _) ->
                method.getName().equals("getMembers")
                    ? List.of(members)
                    : CompletableFuture.completedFuture(null));
  }
}
