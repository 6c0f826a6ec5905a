package io.kelvin.driver;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;

import com.google.protobuf.MessageLite;
import io.kelvin.fakes.FakeLoop;
import io.kelvin.fakes.FakeNetwork;
import io.kelvin.planner.Slice;
import io.kelvin.protocol.Leader;
import io.kelvin.protocol.proto.AttemptReport;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.transport.Method;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LinkFaultsTest {
  private static final class SilentLeader implements Leader {
    @Override
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
        Method<Q, R> method, Q request, long timeoutMillis) {
      return new CompletableFuture<>();
    }
  }

  private final FakeLoop loop = new FakeLoop();
  private final DriverContext context =
      new DriverContext(
          NodeInfo.getDefaultInstance(),
          loop,
          new FakeNetwork(loop).connect("driver", loop),
          new SilentLeader(),
          loop,
          new FakeMemoryLender(0),
          new SplittableRandom(1));

  @Test
  void evictsOnlyWhenAnAttemptFailsThatStartedAfterTheFirstFailure() {
    LinkFaults faults = new LinkFaults(new Members(context));
    long startMillis = loop.getMillis();
    // The nodes last answered the driver after the first failure, so neither has died.
    loop.runFor(2_000);
    Participant owner = createParticipant("owner");
    Participant holder = createParticipant("holder");

    assertNull(faults.recordFailure(owner, holder, startMillis, startMillis + 1_000));
    assertNull(faults.recordFailure(owner, holder, startMillis, startMillis + 2_000));
    assertSame(
        holder, faults.recordFailure(owner, holder, startMillis + 1_250, startMillis + 3_000));
  }

  @Test
  void evictsAHolderThatSuccessiveOwnersFailToReach() {
    LinkFaults faults = new LinkFaults(new Members(context));
    long startMillis = loop.getMillis();
    loop.runFor(2_000);
    Participant holder = createParticipant("holder");

    assertNull(
        faults.recordFailure(createParticipant("a"), holder, startMillis, startMillis + 1_000));
    assertNull(
        faults.recordFailure(
            createParticipant("b"), holder, startMillis + 1_250, startMillis + 2_000));
    assertSame(
        holder,
        faults.recordFailure(
            createParticipant("c"), holder, startMillis + 2_250, startMillis + 3_000));
  }

  @Test
  void ignoresTheFailuresOfASupersededMerge() {
    SliceState slice = new SliceState(0, new Slice(0, 1, 1, 1));
    Attempt superseded = new Attempt.OfSlice(slice, 1, 0);
    Attempt current = new Attempt.OfSlice(slice, 2, 7);
    slice.finishAttempt = current;
    AttemptReport report = AttemptReport.newBuilder().addFailedAddresses("holder:1").build();

    assertEquals(
        List.of(new LinkFaults.Failure("holder:1", 7)), LinkFaults.findFailures(current, report));
    assertEquals(List.of(), LinkFaults.findFailures(superseded, report));
  }

  private Participant createParticipant(String nodeId) {
    QueryScope scope = new QueryScope(context, QuerySpec.getDefaultInstance(), 0, 1, error -> {});
    ExecutorChannel channel =
        new ExecutorChannel(scope, nodeId, 1, new ExecutorChannel.Timeouts(1, 1, 1), () -> 0);
    return new Participant(NodeInfo.newBuilder().setNodeId(nodeId).build(), 0, channel, 0);
  }
}
