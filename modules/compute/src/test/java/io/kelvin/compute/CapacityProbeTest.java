package io.kelvin.compute;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.fakes.FakeLoop;
import io.kelvin.fakes.FakeNetwork;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.NodeCapacities;
import io.kelvin.protocol.proto.MeasureCapacityRequest;
import io.kelvin.protocol.proto.NodeCapacity;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CapacityProbeTest {
  /** Its link carries one echo at a time. */
  private final class FakeHost implements CapacityProbe.Host {
    double coreShare = 1;
    long linkBytesPerMilli = 100_000;
    long pauseEndMillis;
    long otherBytesPerMilli;
    long echoedBytes;
    long busyUntilMillis;
    @Nullable CompletableFuture<?> cpuLoadEnd;

    @Override
    public CapacityProbe.Usage readUsage() {
      long runningMillis = Math.max(0, clock.getMillis() - pauseEndMillis);
      return new CapacityProbe.Usage(
          (long) (coreShare * 1e6 * (double) runningMillis),
          echoedBytes + otherBytesPerMilli * runningMillis,
          echoedBytes);
    }

    @Override
    public void consumeCpu(CompletableFuture<?> end) {
      cpuLoadEnd = end;
    }

    long queueEcho(FakeNetwork.Call call) {
      busyUntilMillis =
          Math.max(busyUntilMillis, clock.getMillis())
              + Math.ceilDiv(call.request().getSerializedSize(), linkBytesPerMilli);
      return busyUntilMillis - clock.getMillis();
    }
  }

  private final FakeLoop clock = new FakeLoop();
  private final FakeHost host = new FakeHost();

  @Test
  void busyNodePassesEarlyWithoutFurtherCpuLoad() {
    long startMillis = clock.getMillis();
    assertTrue(NodeCapacities.isSufficient(measureCapacity()));
    assertTrue(clock.getMillis() - startMillis <= 100);
    assertNull(host.cpuLoadEnd);
  }

  @Test
  void slowLinkIsMeasuredAndLeftWithAShortQueue() {
    host.linkBytesPerMilli = 1_250;
    assertEquals(1.25e6, measureCapacity().getLinkBytesPerSecond(), 0.15e6);
    assertTrue(host.busyUntilMillis - clock.getMillis() < 1_000);
  }

  @Test
  void linkThatOtherTrafficFillsIsSufficient() {
    host.linkBytesPerMilli = 100;
    host.otherBytesPerMilli = 10_000;
    assertTrue(NodeCapacities.isSufficient(measureCapacity()));
  }

  @Test
  void smallCoreShareIsMeasured() {
    host.coreShare = 0.05;
    assertEquals(0.05, measureCapacity().getCoreShare(), 0.001);
    assertTrue(host.cpuLoadEnd != null && host.cpuLoadEnd.isDone());
  }

  @Test
  void onePauseIsNoLackOfCapacity() {
    host.pauseEndMillis = clock.getMillis() + 400;
    assertTrue(NodeCapacities.isSufficient(measureCapacity()));
  }

  private NodeCapacity measureCapacity() {
    FakeNetwork network = new FakeNetwork(clock);
    network.requestDelayMillis = host::queueEcho;
    network
        .connect("peer", clock)
        .register(
            BlobMethods.ECHO,
            clock,
            request -> {
              host.echoedBytes += request.getSerializedSize();
              return CompletableFuture.completedFuture(request);
            });
    CompletableFuture<NodeCapacity> capacity =
        new CapacityProbe(network.connect("compute", clock), clock, host)
            .measureCapacity(MeasureCapacityRequest.newBuilder().addPeerAddresses("peer").build());
    clock.runUntil(capacity::isDone, 1_000);
    return capacity.join();
  }
}
