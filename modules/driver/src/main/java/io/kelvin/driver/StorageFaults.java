package io.kelvin.driver;

import io.kelvin.protocol.proto.ReadState;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds a participant that is cut off from storage: its reads keep failing while another's succeed.
 * If all fail, the storage nodes are at fault, and an eviction would only lose partials.
 */
final class StorageFaults {
  /** Longer than a read that was sent during an outage can take to fail after its end. */
  private static final long CONFIRMATION_MILLIS = 3_000;

  private final Map<Participant, Long> differsSinceMillis = new HashMap<>();
  private final Map<Participant, ReadState> states = new HashMap<>();

  /** Since when some participant's reads have been failing, and none's succeeding. */
  private long outageStartMillis = Long.MAX_VALUE;

  /** Returns the start of the present outage of storage nodes, or {@link Long#MAX_VALUE}. */
  long getOutageStartMillis() {
    return outageStartMillis;
  }

  /** Records a participant's latest state, and returns whether to evict it. */
  boolean recordState(
      Participant participant, ReadState state, long nowMillis, long extensionMillis) {
    if (states.put(participant, state) != state) {
      boolean isOutage =
          states.containsValue(ReadState.READ_STATE_FAILING)
              && !states.containsValue(ReadState.READ_STATE_SUCCEEDING);
      outageStartMillis = isOutage ? Math.min(outageStartMillis, nowMillis) : Long.MAX_VALUE;
    }
    if (state != ReadState.READ_STATE_FAILING
        || !states.containsValue(ReadState.READ_STATE_SUCCEEDING)) {
      differsSinceMillis.remove(participant);
      return false;
    }
    long sinceMillis = differsSinceMillis.computeIfAbsent(participant, _ -> nowMillis);
    return nowMillis - sinceMillis >= CONFIRMATION_MILLIS + extensionMillis;
  }

  void removeParticipant(Participant participant) {
    states.remove(participant);
    differsSinceMillis.remove(participant);
    // The failures may have been this participant's own.
    outageStartMillis = Long.MAX_VALUE;
  }
}
