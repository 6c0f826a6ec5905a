package io.kelvin.compute;

import io.kelvin.protocol.PeerProber;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.Transport;
import java.util.List;

/**
 * Finds out whether this compute node is cut off from storage, before a request has to wait for it.
 * Pings do not queue behind reads, so a busy node passes. Confined to the event loop.
 */
public final class StorageProbe {
  private static final long INTERVAL_MILLIS = 1_000;
  private static final long TIMEOUT_MILLIS = 2_000;

  private final PeerProber prober;
  private final EventLoop loop;
  private long nextRoundMillis = Long.MIN_VALUE;
  private int pendingCount;
  private boolean hasRoundPassed;
  private volatile boolean isStorageUnreachable;

  public StorageProbe(Transport transport, EventLoop loop) {
    prober = new PeerProber(transport, loop);
    this.loop = loop;
  }

  /** Returns whether every ping of the latest round has failed. Thread-safe. */
  public boolean isStorageUnreachable() {
    return isStorageUnreachable;
  }

  /** Starts a round if one is due. It pings the first address, and the others if that fails. */
  public void probeIfDue(List<String> addresses) {
    if (pendingCount > 0 || loop.getMillis() < nextRoundMillis) {
      return;
    }
    nextRoundMillis = loop.getMillis() + INTERVAL_MILLIS;
    hasRoundPassed = false;
    if (addresses.isEmpty()) {
      isStorageUnreachable = false;
    } else {
      sendPing(addresses.getFirst(), addresses.subList(1, addresses.size()));
    }
  }

  private void sendPing(String address, List<String> fallbackAddresses) {
    pendingCount++;
    prober
        .probePeer(address, TIMEOUT_MILLIS)
        .whenComplete(
            (_, failure) -> {
              pendingCount--;
              if (failure == null) {
                hasRoundPassed = true;
                isStorageUnreachable = false;
              } else {
                fallbackAddresses.forEach(fallback -> sendPing(fallback, List.of()));
                isStorageUnreachable |= pendingCount == 0 && !hasRoundPassed;
              }
            });
  }
}
