package io.kelvin.transport;

import java.util.ArrayList;
import java.util.List;

/**
 * Limits the bytes that wait in the network, whose queues know no priorities, to about {@link
 * #TARGET_DELAY_MILLIS} of the link's measured rate. See journal/storage-priority.md.
 *
 * <p>The link's queue is first in, first out. So once a response's first bytes are acknowledged,
 * earlier ones are held up by their own connections, and count only toward a looser limit.
 */
final class SendWindow {
  private static final long TARGET_DELAY_MILLIS = 30;
  private static final long MIN_WINDOW_BYTES = 256 << 10;
  private static final long MAX_ROUND_TRIP_MILLIS = 100;
  private static final int MAX_UNACKNOWLEDGED_WINDOWS = 4;

  /** A connection without progress in the time of this many windows has nothing in the queue. */
  private static final int WINDOWS_PER_STALL = 3;

  /** Until then it may await a retransmission, and counts toward the looser limit. */
  private static final long MAX_STALL_MILLIS = 500;

  private static final long RATE_INTERVAL_MILLIS = 100;
  private static final double RATE_DECAY_PER_INTERVAL = 0.8;

  /** A response, as positions in the bytes that were sent to its receiver. */
  private record Transfer(SendQueue.Receiver receiver, long start, long end, long sequence) {}

  private final List<Transfer> transfers = new ArrayList<>();
  private final List<SendQueue.Receiver> busyReceivers = new ArrayList<>();
  private long transferCount;
  private long lastArrivingSequence;

  /** The unacknowledged bytes from {@link #lastArrivingSequence} on, without stalled ones. */
  private long queuedBytes;

  private long activeBytes;
  private long unacknowledgedBytes;
  private long minRoundTripMillis = Long.MAX_VALUE;
  private long bytesPerMilli = MIN_WINDOW_BYTES / TARGET_DELAY_MILLIS;
  private long intervalStartMillis;
  private long intervalBytes;
  private boolean isIntervalSaturated;

  SendWindow(long nowMillis) {
    intervalStartMillis = nowMillis;
  }

  long getBytesPerMilli() {
    return bytesPerMilli;
  }

  long getUnacknowledgedBytes() {
    return unacknowledgedBytes;
  }

  boolean isOpen() {
    return queuedBytes < getWindowBytes()
        && activeBytes < MAX_UNACKNOWLEDGED_WINDOWS * getWindowBytes();
  }

  boolean isOpen(SendQueue.Receiver receiver) {
    return receiver.sentBytes - receiver.acknowledgedBytes < getWindowBytes();
  }

  boolean isPollDue(long nowMillis) {
    return nowMillis - intervalStartMillis >= RATE_INTERVAL_MILLIS;
  }

  /** Records that the window was open with nothing to send, so a low rate is not the link's. */
  void markUnsaturated() {
    isIntervalSaturated = false;
  }

  void addTransfer(SendQueue.Receiver receiver, long byteCount, long nowMillis) {
    if (receiver.sentBytes == receiver.acknowledgedBytes) {
      busyReceivers.add(receiver);
      receiver.progressMillis = nowMillis;
      receiver.isAwaitingFirstBytes = true;
    }
    receiver.openMillis = nowMillis;
    long start = receiver.sentBytes;
    receiver.sentBytes += byteCount;
    transfers.add(new Transfer(receiver, start, receiver.sentBytes, transferCount++));
    queuedBytes += byteCount;
    activeBytes += byteCount;
    unacknowledgedBytes += byteCount;
  }

  void removeReceiver(SendQueue.Receiver receiver) {
    if (busyReceivers.remove(receiver)) {
      unacknowledgedBytes -= receiver.sentBytes - receiver.acknowledgedBytes;
      transfers.removeIf(transfer -> transfer.receiver().equals(receiver));
    }
  }

  void pollReceivers(long nowMillis) {
    for (SendQueue.Receiver receiver : busyReceivers) {
      long byteCount = receiver.pollAcknowledgements();
      if (byteCount > 0) {
        if (receiver.isAwaitingFirstBytes) {
          minRoundTripMillis = Math.min(minRoundTripMillis, nowMillis - receiver.progressMillis);
        }
        receiver.isAwaitingFirstBytes = false;
        receiver.progressMillis = nowMillis;
        intervalBytes += byteCount;
        unacknowledgedBytes -= byteCount;
      }
      receiver.openMillis = isOpen(receiver) ? nowMillis : receiver.openMillis;
      receiver.isBlocked = nowMillis - receiver.openMillis >= MAX_STALL_MILLIS;
    }
    busyReceivers.removeIf(receiver -> receiver.sentBytes == receiver.acknowledgedBytes);
    countPendingBytes(nowMillis);
    updateRate(nowMillis);
  }

  private void countPendingBytes(long nowMillis) {
    long stallMillis =
        Math.min(MAX_STALL_MILLIS, WINDOWS_PER_STALL * getWindowBytes() / bytesPerMilli);
    queuedBytes = 0;
    activeBytes = 0;
    for (Transfer transfer : transfers.reversed()) {
      SendQueue.Receiver receiver = transfer.receiver();
      if (receiver.acknowledgedBytes > transfer.start()) {
        lastArrivingSequence = Math.max(lastArrivingSequence, transfer.sequence());
      }
      long silenceMillis = nowMillis - receiver.progressMillis;
      if (silenceMillis < MAX_STALL_MILLIS) {
        long pendingBytes =
            transfer.end()
                - Math.clamp(receiver.acknowledgedBytes, transfer.start(), transfer.end());
        activeBytes += pendingBytes;
        queuedBytes +=
            transfer.sequence() >= lastArrivingSequence && silenceMillis < stallMillis
                ? pendingBytes
                : 0;
      }
    }
    transfers.removeIf(transfer -> transfer.receiver().acknowledgedBytes >= transfer.end());
  }

  /** The rate is a peak that decays only while the window is the limit. */
  private void updateRate(long nowMillis) {
    long sample = intervalBytes / Math.max(RATE_INTERVAL_MILLIS, nowMillis - intervalStartMillis);
    if (isPollDue(nowMillis)) {
      if (isIntervalSaturated) {
        bytesPerMilli = (long) Math.ceil(RATE_DECAY_PER_INTERVAL * (double) bytesPerMilli);
      }
      intervalStartMillis = nowMillis;
      intervalBytes = 0;
      isIntervalSaturated = true;
    }
    bytesPerMilli = Math.max(bytesPerMilli, sample);
  }

  private long getDelayMillis() {
    return TARGET_DELAY_MILLIS
        + (minRoundTripMillis <= MAX_ROUND_TRIP_MILLIS ? minRoundTripMillis : 0);
  }

  private long getWindowBytes() {
    return Math.max(MIN_WINDOW_BYTES, bytesPerMilli * getDelayMillis());
  }
}
