package io.kelvin.coordinator.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.kelvin.catalog.CatalogState;
import io.kelvin.cluster.CoordinatorDiscovery;
import io.kelvin.consensus.RaftMember;
import io.kelvin.consensus.ReplicatedLog;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.fakes.FakeLoop;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ClusterRoutesTest {
  private static final RaftMember OLD_MEMBER = new RaftMember("old", "old:1");
  private static final RaftMember NEW_MEMBER = new RaftMember("new", "new:1");

  private final FakeLoop loop = new FakeLoop();
  private final AtomicLong changeCount = new AtomicLong();
  private final LeaderTerm term =
      new LeaderTerm(
          new LeaderTerm.Environment(loop, null, new CatalogState(), null, null, null), 1, 0);

  @Test
  void additionOfACoordinatorIsNotDelayed() {
    Future<Void> change =
        ClusterRoutes.setMembers(
            createLog(OLD_MEMBER), term, changeCount, List.of(OLD_MEMBER, NEW_MEMBER));
    assertEquals(Future.State.SUCCESS, change.state());
  }

  @Test
  void removalOfACoordinatorWaitsForDiscovery() {
    Future<Void> change = startRemoval();
    loop.runFor(CoordinatorDiscovery.MAX_DELAY_MILLIS - 1);
    assertFalse(change.isDone());
    loop.runFor(2);
    assertEquals(Future.State.SUCCESS, change.state());
  }

  @Test
  void laterChangeCancelsADelayedRemoval() {
    Future<Void> removal = startRemoval();
    Future<Void> correction =
        ClusterRoutes.setMembers(
            createLog(OLD_MEMBER, NEW_MEMBER), term, changeCount, List.of(OLD_MEMBER, NEW_MEMBER));
    assertEquals(Future.State.SUCCESS, correction.state());
    assertFailsAfterDelay(ErrorCode.REFUSED, removal);
  }

  @Test
  void endOfTheTermCancelsADelayedRemoval() {
    Future<Void> removal = startRemoval();
    term.end();
    assertFailsAfterDelay(ErrorCode.NOT_LEADER, removal);
  }

  private Future<Void> startRemoval() {
    return ClusterRoutes.setMembers(
        createLog(OLD_MEMBER, NEW_MEMBER), term, changeCount, List.of(NEW_MEMBER));
  }

  private void assertFailsAfterDelay(ErrorCode expectedCode, Future<Void> removal) {
    loop.runFor(CoordinatorDiscovery.MAX_DELAY_MILLIS + 1);
    assertEquals(Future.State.FAILED, removal.state());
    assertEquals(expectedCode, KelvinException.from(removal.exceptionNow()).getCode());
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
