package io.kelvin.compute;

import com.google.protobuf.ByteString;
import io.kelvin.core.Backoff;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.proto.EchoMessage;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.Transport;
import java.util.List;

/**
 * Detects that this compute node's link to storage carries less than about 2 Mbit/s. It compares a
 * padded echo with a ping, so that latency and a busy CPU, which delay both, do not count. Confined
 * to the event loop.
 */
public final class BandwidthProbe {
  private static final EchoMessage ECHO_REQUEST =
      EchoMessage.newBuilder().setPadding(ByteString.copyFrom(new byte[64 << 10])).build();

  /** Each echo on a slow link takes bandwidth from the work that only this node can do. */
  private static final Backoff INTERVALS = new Backoff(5_000, 60_000);

  private static final long TIMEOUT_MILLIS = 10_000;
  private static final long MAX_TRANSFER_MILLIS = 500;

  /** An echo takes twice as long at 10 Mbit/s. */
  private static final long MAX_UNDELAYED_TRANSFER_MILLIS = 50;

  private static final int ROUND_TRIPS_PER_ECHO = 2;

  /** Covers every address that the leader sends, so that one slow storage node does not count. */
  private static final int MIN_SLOW_ECHO_COUNT = 4;

  private final Transport transport;
  private final EventLoop loop;
  private long nextProbeMillis = Long.MIN_VALUE;
  private int addressIndex;
  private int slowEchoCount;
  private boolean isPending;
  private boolean wasEchoDelayed;

  public BandwidthProbe(Transport transport, EventLoop loop) {
    this.transport = transport;
    this.loop = loop;
  }

  /** Returns whether the latest {@link #MIN_SLOW_ECHO_COUNT} echoes have all been slow. */
  public boolean isLinkSlow() {
    return slowEchoCount >= MIN_SLOW_ECHO_COUNT;
  }

  /** Returns whether the latest echo was slow enough to be a symptom, though not a proof. */
  boolean wasEchoDelayed() {
    return wasEchoDelayed;
  }

  /** Probes the next of {@code addresses} if that is due. A failed ping changes nothing. */
  public void probeIfDue(List<String> addresses) {
    if (isPending || addresses.isEmpty() || loop.getMillis() < nextProbeMillis) {
      return;
    }
    isPending = true;
    long startMillis = loop.getMillis();
    nextProbeMillis =
        startMillis
            + INTERVALS.getDelayMillis(Math.max(1, slowEchoCount - MIN_SLOW_ECHO_COUNT + 1));
    addressIndex = (addressIndex + 1) % addresses.size();
    String address = addresses.get(addressIndex);
    transport
        .call(address, BlobMethods.PING, Empty.getDefaultInstance(), TIMEOUT_MILLIS)
        .whenCompleteAsync(
            (_, failure) -> {
              if (failure == null) {
                sendEcho(address, loop.getMillis() - startMillis);
              } else {
                isPending = false;
              }
            },
            loop);
  }

  private void sendEcho(String address, long pingMillis) {
    long earliestEndMillis = loop.getMillis() + ROUND_TRIPS_PER_ECHO * pingMillis;
    transport
        .call(address, BlobMethods.ECHO, ECHO_REQUEST, TIMEOUT_MILLIS)
        .whenCompleteAsync(
            (_, _) -> {
              isPending = false;
              long transferMillis = loop.getMillis() - earliestEndMillis;
              wasEchoDelayed = transferMillis > MAX_UNDELAYED_TRANSFER_MILLIS;
              if (transferMillis <= MAX_TRANSFER_MILLIS) {
                slowEchoCount = 0;
              } else if (++slowEchoCount < MIN_SLOW_ECHO_COUNT) {
                nextProbeMillis = Long.MIN_VALUE;
              }
            },
            loop);
  }
}
