package io.kelvin.executor.peer;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.fakes.FakeLoop;
import io.kelvin.fakes.FakeNetwork;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.proto.ReadBlobsRequest;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.Transport;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PeersTest {
  private static final long PROBE_TIMEOUT_MILLIS = 1_000;

  private final FakeLoop clock = new FakeLoop();
  private final FakeNetwork network = new FakeNetwork(clock);
  private final Peers peers = new Peers(network.connect("compute", clock), clock);

  /** The peer answers probes, and never a read. */
  PeersTest() {
    Transport storage = network.connect("storage", clock);
    storage.register(BlobMethods.PING, clock, CompletableFuture::completedFuture);
    storage.register(BlobMethods.READ_BLOBS, clock, _ -> new CompletableFuture<>());
  }

  @Test
  void unansweredProbeFailsEveryCall() {
    network.requestDelayMillis = _ -> -1;
    CompletableFuture<?> call = startRead(false);
    clock.runUntil(call::isCompletedExceptionally, 2 * PROBE_TIMEOUT_MILLIS);
    assertTrue(peers.isSuspected("storage"));
  }

  @Test
  void stalledPeerKeepsOnlyTheCallsThatNoOtherCanServe() {
    CompletableFuture<?> lastReplica = startRead(false);
    CompletableFuture<?> firstReplica = startRead(true);
    clock.runUntil(firstReplica::isCompletedExceptionally, 4 * PROBE_TIMEOUT_MILLIS);
    clock.runFor(20_000);
    assertFalse(lastReplica.isDone());
    clock.runUntil(lastReplica::isCompletedExceptionally, 10_000);
    clock.runUntil(startRead(false)::isCompletedExceptionally, 4 * PROBE_TIMEOUT_MILLIS);
  }

  @Test
  void writeToTheLastTargetTimesOutWhileTheBulkThreadIsBlocked() {
    CompletableFuture<?> write =
        peers.watchCall(
            "storage", new CompletableFuture<>(), PROBE_TIMEOUT_MILLIS, false, 60_000, _ -> {});
    clock.runFor(59_000);
    assertFalse(write.isDone());
    clock.runUntil(write::isCompletedExceptionally, 3_000);
  }

  private CompletableFuture<?> startRead(boolean hasAlternative) {
    return peers.exchange(
        "storage",
        BlobMethods.READ_BLOBS,
        Envelope.of(ReadBlobsRequest.getDefaultInstance()),
        PROBE_TIMEOUT_MILLIS,
        hasAlternative);
  }
}
