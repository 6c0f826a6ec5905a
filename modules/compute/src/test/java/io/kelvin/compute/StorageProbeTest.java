package io.kelvin.compute;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.fakes.FakeLoop;
import io.kelvin.fakes.FakeNetwork;
import io.kelvin.protocol.BlobMethods;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class StorageProbeTest {
  private static final List<String> ADDRESSES = List.of("first", "second", "third");

  private final FakeLoop clock = new FakeLoop();
  private final FakeNetwork network = new FakeNetwork(clock);
  private final StorageProbe probe = new StorageProbe(network.connect("compute", clock), clock);

  StorageProbeTest() {
    for (String address : ADDRESSES) {
      network
          .connect(address, clock)
          .register(BlobMethods.PING, clock, CompletableFuture::completedFuture);
    }
  }

  @Test
  void oneReachableNodeSuffices() {
    network.requestDelayMillis = call -> call.to().equals("second") ? 1 : -1;
    runRound();
    assertFalse(probe.isStorageUnreachable());
  }

  @Test
  void storageIsUnreachableUntilANodeAnswersAgain() {
    network.requestDelayMillis = _ -> -1;
    runRound();
    assertTrue(probe.isStorageUnreachable());
    network.requestDelayMillis = call -> call.to().equals("third") ? 1 : -1;
    runRound();
    assertFalse(probe.isStorageUnreachable());
  }

  private void runRound() {
    probe.probeIfDue(ADDRESSES);
    clock.runFor(5_000);
  }
}
