package io.kelvin.executor.read;

import io.kelvin.protocol.proto.ReadState;
import io.kelvin.transport.EventLoop;
import java.util.HashSet;
import java.util.Set;

/** Derives this node's {@link ReadState} from its reads. Confined to the event loop. */
final class ReadMonitor {
  private static final int MIN_FAILED_NODE_COUNT = 2;
  private static final long SUCCESS_LIFETIME_MILLIS = 5_000;

  /** A failure expires, so that an evicted node gets to read again. */
  private static final long FAILURE_LIFETIME_MILLIS = 10_000;

  private final EventLoop loop;
  private final Set<String> failedAddresses = new HashSet<>();
  private long expiryMillis = Long.MIN_VALUE;

  ReadMonitor(EventLoop loop) {
    this.loop = loop;
  }

  void recordSuccess() {
    failedAddresses.clear();
    expiryMillis = loop.getMillis() + SUCCESS_LIFETIME_MILLIS;
  }

  void recordFailure(String address) {
    failedAddresses.add(address);
    expiryMillis = loop.getMillis() + FAILURE_LIFETIME_MILLIS;
  }

  ReadState getState() {
    if (loop.getMillis() >= expiryMillis) {
      return ReadState.READ_STATE_UNKNOWN;
    }
    if (failedAddresses.size() >= MIN_FAILED_NODE_COUNT) {
      return ReadState.READ_STATE_FAILING;
    }
    return failedAddresses.isEmpty()
        ? ReadState.READ_STATE_SUCCEEDING
        : ReadState.READ_STATE_UNKNOWN;
  }
}
