package io.kelvin.executor.read;

import io.kelvin.executor.peer.Peers;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.proto.ReadBlobsResponse;
import org.jspecify.annotations.Nullable;

/** A storage node as this node's reads see it. Confined to the event loop. */
final class Replica {
  /** Differences of backlog well below this hardly affect the choice of a replica. */
  private static final double BASE_LATENCY_MILLIS = 20;

  private static final int REPORT_AGE_DIVISOR = 4;
  private static final long MEAN_BACKLOG_LIFETIME_MILLIS = 2_000;
  private static final long INITIAL_BYTES_PER_MILLI = 100_000;
  private static final long OVERDUE_PENALTY_MILLIS = 2_000;

  /** After timeouts for this long without any response, reads fail without being sent. */
  private static final long UNRESPONSIVE_MILLIS = 10_000;

  /** A timeout says nothing about the node after this long, unless a probe is pending. */
  private static final long TIMEOUT_LIFETIME_MILLIS = 5_000;

  final String address;

  /** The bytes that this node has requested, or is about to, and has not received. */
  long pendingBytes;

  /** Whether the copy of an overdue request is pending. Several would overload a slow link. */
  boolean hasPendingResend;

  /** Whether a probe is pending, and when the latest was sent. */
  boolean isProbed;

  long probeMillis;

  /** The send time of the latest probe that found no request waiting. */
  long emptyQueueMillis = Long.MIN_VALUE;

  /** When a read last failed without being sent. */
  long rejectionMillis = Long.MIN_VALUE;

  /** The first and the last timeout since the latest response, or null. */
  private @Nullable Timeouts timeouts;

  private long reportMillis;
  private ReadBlobsResponse report = ReadBlobsResponse.getDefaultInstance();
  private long pendingBytesAtReport;
  private long bytesPerMilli = INITIAL_BYTES_PER_MILLI;
  private long diskBytesPerMilli = INITIAL_BYTES_PER_MILLI;
  private long penaltyEndMillis = Long.MIN_VALUE;

  private record Timeouts(long firstMillis, long lastMillis) {}

  Replica(String address, long nowMillis) {
    this.address = address;
    reportMillis = nowMillis;
  }

  long getReportMillis() {
    return reportMillis;
  }

  long getBytesPerMilli() {
    return bytesPerMilli;
  }

  /** Returns the time that all nodes' requests needed on the link, as of the latest response. */
  long getLinkBacklogMillis() {
    return (report.getWaitingBytes() + report.getUnacknowledgedBytes()) / bytesPerMilli;
  }

  long getDiskBacklogMillis() {
    return report.getDiskBacklogMillis();
  }

  boolean isDiskBound() {
    return getDiskBacklogMillis() > getLinkBacklogMillis();
  }

  /** While requests wait for a hard disk, they must meet there even if the link is behind. */
  boolean isLinkBound() {
    boolean waitsForHardDisk =
        getDiskBacklogMillis() > 0 && getDiskReadMicros() >= BlobMethods.MIN_HARD_DISK_READ_MICROS;
    return !isDiskBound() && !waitsForHardDisk && getLinkBacklogMillis() > BASE_LATENCY_MILLIS;
  }

  /** The disk and the link work at the same time. */
  long getBacklogMillis() {
    return Math.max(getLinkBacklogMillis(), getDiskBacklogMillis());
  }

  /** Returns the disk's mean time per read, or 0 if it has not been needed lately. */
  long getDiskReadMicros() {
    return report.getDiskReadMicros();
  }

  /** Returns whether the node has reported that no query has lately needed its disk. */
  boolean readsFromPageCache() {
    return getDiskReadMicros() == 1;
  }

  /** Returns whether the node's reads lately needed its disk, and its link is not the limit. */
  boolean readsFromDisk() {
    return isDiskBound() || (getDiskReadMicros() > 1 && !isLinkBound());
  }

  boolean isDiskStalled() {
    return Peers.isDiskStalled(report);
  }

  void recordLoad(ReadBlobsResponse response, long nowMillis) {
    report = response;
    reportMillis = nowMillis;
    pendingBytesAtReport = pendingBytes;
    if (!isDiskStalled()) {
      timeouts = null;
    }
    if (response.getBytesPerMilli() > 0) {
      bytesPerMilli = response.getBytesPerMilli();
    }
    if (getDiskBacklogMillis() > 0) {
      diskBytesPerMilli = Math.max(1, response.getDiskWaitingBytes() / getDiskBacklogMillis());
    }
  }

  /** Records a failed call. Any other failure than a timeout is quick, or is a response. */
  void recordFailure(boolean isTimeout, long lastSuccessMillis, long nowMillis) {
    long firstMillis =
        timeouts == null || timeouts.firstMillis() <= lastSuccessMillis
            ? nowMillis
            : timeouts.firstMillis();
    timeouts = isTimeout ? new Timeouts(firstMillis, nowMillis) : null;
  }

  /** Returns whether the latest call timed out, and some job needs the node. */
  boolean needsRecoveryProbe(long nowMillis) {
    return timeouts != null
        && !isProbed
        && (pendingBytes > 0 || rejectionMillis > nowMillis - TIMEOUT_LIFETIME_MILLIS);
  }

  boolean isUnresponsive(long nowMillis) {
    return timeouts != null
        && timeouts.lastMillis() - timeouts.firstMillis() >= UNRESPONSIVE_MILLIS
        && (isProbed || nowMillis - timeouts.lastMillis() < TIMEOUT_LIFETIME_MILLIS);
  }

  void markOverdue(long nowMillis) {
    penaltyEndMillis = nowMillis + OVERDUE_PENALTY_MILLIS;
  }

  /** Returns whether a request was hedged a moment ago. */
  boolean isOverdue(long nowMillis) {
    return nowMillis < penaltyEndMillis;
  }

  /**
   * Returns a backlog that falls once the report is old, so that an avoided node is tried again.
   */
  double estimateMeanDiskBacklogMillis(long nowMillis) {
    long excessAgeMillis = Math.max(0, nowMillis - reportMillis - MEAN_BACKLOG_LIFETIME_MILLIS);
    return Math.max(
        0, report.getDiskMeanBacklogMillis() - (double) excessAgeMillis / REPORT_AGE_DIVISOR);
  }

  /**
   * Estimates the time until the node has served all requests. Those of other nodes count less as
   * the report ages, so that an avoided node is tried again.
   */
  double estimateWaitMillis(long nowMillis) {
    double rate =
        (double)
            (getDiskBacklogMillis() > 0
                ? Math.min(bytesPerMilli, diskBytesPerMilli)
                : bytesPerMilli);
    double otherMillis = (double) getBacklogMillis() - (double) pendingBytesAtReport / rate;
    return BASE_LATENCY_MILLIS
        + Math.max(0, otherMillis - (double) (nowMillis - reportMillis) / REPORT_AGE_DIVISOR)
        + (double) pendingBytes / rate;
  }
}
