package io.kelvin.compute;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.fakes.FakeLoop;
import io.kelvin.fakes.FakeNetwork;
import io.kelvin.protocol.BlobMethods;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BandwidthProbeTest {
  private static final List<String> ADDRESSES = List.of("first", "second", "third", "fourth");
  private static final long HEARTBEAT_INTERVAL_MILLIS = 400;

  private final FakeLoop clock = new FakeLoop();
  private final FakeNetwork network = new FakeNetwork(clock);
  private final BandwidthProbe probe = new BandwidthProbe(network.connect("compute", clock), clock);

  BandwidthProbeTest() {
    for (String address : ADDRESSES) {
      FakeNetwork.Endpoint storage = network.connect(address, clock);
      storage.register(BlobMethods.PING, clock, CompletableFuture::completedFuture);
      storage.register(BlobMethods.ECHO, clock, CompletableFuture::completedFuture);
    }
  }

  @Test
  void linkIsSlowUntilAnEchoIsFastAgain() {
    network.requestDelayMillis = BandwidthProbeTest::getSlowLinkMillis;
    assertTrue(detectSlowLink(6_000));
    network.requestDelayMillis = _ -> 1;
    detectSlowLink(6_000);
    assertFalse(probe.isLinkSlow());
  }

  @Test
  void slowLinkGetsAnEchoPerMinute() {
    network.requestDelayMillis = BandwidthProbeTest::getSlowLinkMillis;
    assertTrue(detectSlowLink(120_000));
    List<FakeNetwork.Call> calls = new ArrayList<>();
    network.requestDelayMillis =
        call -> {
          calls.add(call);
          return getSlowLinkMillis(call);
        };
    detectSlowLink(600_000);
    assertEquals(10, calls.stream().filter(call -> call.method().equals(BlobMethods.ECHO)).count());
  }

  @Test
  void oneFastStorageNodeSuffices() {
    network.requestDelayMillis = call -> call.to().equals("third") ? 1 : getSlowLinkMillis(call);
    assertFalse(detectSlowLink(60_000));
  }

  @Test
  void latencyIsNotLowBandwidth() {
    network.requestDelayMillis = _ -> 1_500;
    assertFalse(detectSlowLink(60_000));
  }

  /** Returns the time of a request and an equal response at 1 Mbit/s. */
  private static long getSlowLinkMillis(FakeNetwork.Call call) {
    return 2L * call.request().getSerializedSize() / 125;
  }

  /** Probes for {@code durationMillis}, and returns whether the link has ever counted as slow. */
  private boolean detectSlowLink(long durationMillis) {
    boolean wasSlow = false;
    for (long millis = 0; millis < durationMillis; millis += HEARTBEAT_INTERVAL_MILLIS) {
      probe.probeIfDue(ADDRESSES);
      clock.runFor(HEARTBEAT_INTERVAL_MILLIS);
      wasSlow |= probe.isLinkSlow();
    }
    return wasSlow;
  }
}
