package io.kelvin.executor.read;

import io.kelvin.transport.EventLoop;
import io.kelvin.transport.SendQueue;

/** What this node's reads have shown of the storage nodes' disks. Confined to the event loop. */
public final class DiskLoad {
  /** A shorter queue does not explain an overdue task. */
  static final long MIN_BACKLOG_MILLIS = 100;

  /** Covers the scan between two reads of a node that is limited by the disks. */
  static final long WAIT_LIFETIME_MILLIS = 300;

  /** The mean is mostly that of this many responses. */
  private static final int SAMPLE_COUNT = 32;

  private static final int BACKLOG_SAMPLE_COUNT = 8;
  private static final double MIN_MEAN_BACKLOG_MILLIS = 30;
  private static final double MAX_MEAN_BACKLOG_MILLIS = SendQueue.MAX_WAIT_MILLIS * 0.6;

  /** A node with a pending request hears from a busy disk more often than this. */
  private static final long BACKLOG_LIFETIME_MILLIS = 2_000;

  private final EventLoop loop;
  private double meanBacklogMillis;
  private long responseMillis;
  private double meanReadMicros;
  private long waitEndMillis = Long.MIN_VALUE;

  DiskLoad(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns the recent mean time of a disk for one read, or 0 if none has been reported. */
  public double getSecondsPerRead() {
    return meanReadMicros / 1e6;
  }

  /** Returns whether a request has lately been pending at a disk with a long queue. */
  public boolean isWaiting() {
    return loop.getMillis() < waitEndMillis;
  }

  /** Returns whether the disks, and not the links, have lately made requests wait. */
  boolean hasBacklog() {
    return meanBacklogMillis >= MIN_MEAN_BACKLOG_MILLIS
        && loop.getMillis() - responseMillis < BACKLOG_LIFETIME_MILLIS;
  }

  /** Returns whether further requests could wait until the disks refuse them. */
  public boolean isSaturated() {
    return hasBacklog() && meanBacklogMillis > MAX_MEAN_BACKLOG_MILLIS;
  }

  void recordResponse(Replica replica) {
    responseMillis = loop.getMillis();
    // A request for cached bytes also joins the disk's queue, if its file is not open yet.
    boolean waitsForDisk = replica.isDiskBound() && !replica.readsFromPageCache();
    double backlogMillis = waitsForDisk ? (double) replica.getDiskBacklogMillis() : 0;
    meanBacklogMillis += (backlogMillis - meanBacklogMillis) / BACKLOG_SAMPLE_COUNT;
    double readMicros = (double) replica.getDiskReadMicros();
    if (readMicros > 0) {
      meanReadMicros += (readMicros - meanReadMicros) / (meanReadMicros == 0 ? 1 : SAMPLE_COUNT);
    }
  }

  void recordPendingRequest(Replica replica) {
    if (replica.getDiskBacklogMillis() >= MIN_BACKLOG_MILLIS) {
      waitEndMillis = loop.getMillis() + WAIT_LIFETIME_MILLIS;
    }
  }
}
