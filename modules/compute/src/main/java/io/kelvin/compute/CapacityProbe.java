package io.kelvin.compute;

import com.google.protobuf.ByteString;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.NodeCapacities;
import io.kelvin.protocol.proto.EchoMessage;
import io.kelvin.protocol.proto.MeasureCapacityRequest;
import io.kelvin.protocol.proto.NodeCapacity;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.Transport;
import java.util.concurrent.CompletableFuture;

/**
 * Measures how much CPU time and bandwidth this node can get. It adds load to both and counts the
 * node's total use, so a busy node passes by its own work. The load on a resource ends once that
 * has proved sufficient. See journal/slow-nodes-at-scale.md. Confined to the event loop.
 */
final class CapacityProbe {
  /** Counters that only grow. */
  record Usage(long cpuNanos, long receivedBytes, long sentBytes) {
    long countBytesSince(Usage earlier) {
      return Math.max(receivedBytes - earlier.receivedBytes, sentBytes - earlier.sentBytes);
    }

    NodeCapacity computeRatesSince(Usage earlier, double seconds) {
      return NodeCapacity.newBuilder()
          .setCoreShare((double) (cpuNanos - earlier.cpuNanos) / 1e9 / seconds)
          .setLinkBytesPerSecond((double) countBytesSince(earlier) / seconds)
          .build();
    }
  }

  /** The operating system's part of a measurement. */
  interface Host {
    Usage readUsage();

    /** Keeps a thread runnable until {@code end} is done. */
    void consumeCpu(CompletableFuture<?> end);
  }

  private static final long WINDOW_MILLIS = 300;

  /** The first window can include a pause, a connection's set-up and TCP's slow start. */
  private static final int WINDOW_COUNT = 2;

  private static final long POLL_MILLIS = 20;

  /** These exceed the limits of {@link NodeCapacities} if they are used within one window. */
  private static final long SUFFICIENT_CPU_NANOS = 60_000_000;

  private static final long SUFFICIENT_BYTES = 1 << 20;

  /** On a node that uses more, further load would take CPU time from its work. */
  private static final double MAX_LOADED_CORE_SHARE = 0.7;

  private static final EchoMessage ECHO_REQUEST =
      EchoMessage.newBuilder().setPadding(ByteString.copyFrom(new byte[32 << 10])).build();

  private static final long ECHO_TIMEOUT_MILLIS = 30_000;
  private static final int MAX_PENDING_ECHO_COUNT = 32;

  private final Transport transport;
  private final EventLoop loop;
  private final Host host;

  CapacityProbe(Transport transport, EventLoop loop, Host host) {
    this.transport = transport;
    this.loop = loop;
    this.host = host;
  }

  CompletableFuture<NodeCapacity> measureCapacity(MeasureCapacityRequest request) {
    Measurement measurement = new Measurement();
    request.getPeerAddressesList().forEach(measurement::sendEchoes);
    loop.schedule(POLL_MILLIS, measurement::checkUsage);
    return measurement.coreShare.thenCombine(
        measurement.linkRate,
        (coreShare, linkRate) ->
            NodeCapacity.newBuilder()
                .setCoreShare(coreShare)
                .setLinkBytesPerSecond(linkRate)
                .build());
  }

  private final class Measurement {
    final CompletableFuture<Double> coreShare = new CompletableFuture<>();
    final CompletableFuture<Double> linkRate = new CompletableFuture<>();
    private long windowStartNanos = loop.getNanos();
    private Usage windowStartUsage = host.readUsage();
    private int endedWindowCount;
    private double maxCoreShare;
    private double maxLinkRate;
    private int pendingEchoCount;
    private boolean isConsumingCpu;

    /** Each response starts two echoes, so a slow link is left with a short queue. */
    void sendEchoes(String address) {
      for (int count = 0;
          count < 2 && pendingEchoCount < MAX_PENDING_ECHO_COUNT && !linkRate.isDone();
          count++) {
        pendingEchoCount++;
        transport
            .call(address, BlobMethods.ECHO, ECHO_REQUEST, ECHO_TIMEOUT_MILLIS)
            .whenCompleteAsync(
                (_, failure) -> {
                  pendingEchoCount--;
                  if (failure == null) {
                    sendEchoes(address);
                  }
                },
                loop);
      }
    }

    void checkUsage() {
      Usage usage = host.readUsage();
      long nowNanos = loop.getNanos();
      double seconds = (double) (nowNanos - windowStartNanos) / 1e9;
      long cpuNanos = usage.cpuNanos() - windowStartUsage.cpuNanos();
      long byteCount = usage.countBytesSince(windowStartUsage);
      NodeCapacity used = usage.computeRatesSince(windowStartUsage, seconds);
      double share = used.getCoreShare();
      double rate = used.getLinkBytesPerSecond();
      if (cpuNanos >= SUFFICIENT_CPU_NANOS && share >= NodeCapacities.MIN_CORE_SHARE) {
        coreShare.complete(share);
      }
      if (share < MAX_LOADED_CORE_SHARE && !isConsumingCpu) {
        isConsumingCpu = true;
        host.consumeCpu(coreShare);
      }
      if (byteCount >= SUFFICIENT_BYTES && rate >= NodeCapacities.MIN_LINK_BYTES_PER_SECOND) {
        linkRate.complete(rate);
      }
      if (1000 * seconds >= WINDOW_MILLIS) {
        maxCoreShare = Math.max(maxCoreShare, share);
        maxLinkRate = Math.max(maxLinkRate, rate);
        windowStartNanos = nowNanos;
        windowStartUsage = usage;
        endedWindowCount++;
      }
      if (endedWindowCount == WINDOW_COUNT) {
        coreShare.complete(maxCoreShare);
        linkRate.complete(maxLinkRate);
      } else if (!coreShare.isDone() || !linkRate.isDone()) {
        loop.schedule(POLL_MILLIS, this::checkUsage);
      }
    }
  }
}
