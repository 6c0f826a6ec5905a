package io.kelvin.cluster;

import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.Transport;

/**
 * Tells a {@link LeaderClient} of coordinators that joined after the node read its configuration.
 * It asks the leader rarely, and every known coordinator while the leader is unknown.
 */
public final class CoordinatorDiscovery {
  private static final long TICK_MILLIS = 500;
  private static final int TICKS_PER_REFRESH = 10;

  /** A node that reaches the leader learns of a new coordinator within this time. */
  public static final long MAX_DELAY_MILLIS = TICK_MILLIS * TICKS_PER_REFRESH + 2_000;

  private final LeaderClient client;
  private final Transport transport;
  private final EventLoop loop;
  private long tickCount;

  CoordinatorDiscovery(LeaderClient client, Transport transport, EventLoop loop) {
    this.client = client;
    this.transport = transport;
    this.loop = loop;
  }

  void scheduleTick() {
    loop.schedule(TICK_MILLIS, this::runTick);
  }

  private void runTick() {
    if (client.isLeaderUnknown()) {
      client.getAddresses().forEach(this::fetchAddresses);
    } else if (++tickCount % TICKS_PER_REFRESH == 0) {
      fetchAddresses(client.getLeaderAddress());
    }
    scheduleTick();
  }

  /** A failure is ignored, since a later tick repeats the call. */
  private void fetchAddresses(String address) {
    transport
        .call(
            address,
            LeaderMethods.GET_COORDINATORS,
            Empty.getDefaultInstance(),
            TICK_MILLIS * TICKS_PER_REFRESH)
        .thenAcceptAsync(response -> response.getAddressesList().forEach(client::addAddress), loop);
  }
}
