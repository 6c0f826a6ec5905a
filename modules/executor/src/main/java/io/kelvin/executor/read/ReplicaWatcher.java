package io.kelvin.executor.read;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.executor.peer.Peers;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.ReadBlobsRequest;
import io.kelvin.protocol.proto.ReadBlobsResponse;
import io.kelvin.transport.EventLoop;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides which requests to hedge. A request's age says nothing, since it can wait for seconds in a
 * healthy node's queue. So a node that is silent for longer than its backlog gets an empty read,
 * which skips the queues but needs the same connection. Requests are hedged if that probe is late
 * or reports a stalled disk, or if their node's link or disk is far slower than the others. See
 * journal/storage-priority.md.
 *
 * <p>A node whose calls time out is probed for as long as it is needed, so that jobs can fail
 * without a timeout each; see journal/hung-storage.md. Confined to the event loop.
 */
final class ReplicaWatcher {
  private static final long CHECK_INTERVAL_MILLIS = 100;
  private static final long MIN_PAUSE_MILLIS = 2 * CHECK_INTERVAL_MILLIS;
  private static final long MIN_PROBE_TIMEOUT_MILLIS = 200;
  private static final int PROBE_LATENCIES_PER_TIMEOUT = 4;
  private static final long MAX_EXPECTED_SILENCE_MILLIS = 1_000;
  private static final long MIN_SLOW_MILLIS = 500;
  private static final int SLOW_RATE_RATIO = 4;

  /** A seek and 1 MiB on a hard disk. Nodes with faster disks do not make it a straggler. */
  private static final long HEALTHY_READ_MICROS = 12_000;

  private static final ReadBlobsRequest PROBE =
      ReadBlobsRequest.newBuilder().setKind(BlobKind.BLOB_KIND_TILE).build();

  /** A pending read. */
  interface Request {
    Replica getReplica();

    long getSendMillis();

    long getPeerTimeoutMillis();

    /** {@code isResponsive} says that the node is only slow. */
    void hedgeRanges(boolean isResponsive);
  }

  private final EventLoop loop;
  private final Peers peers;
  private final ReadMonitor monitor;
  private final DiskLoad diskLoad;
  private final Map<String, Replica> replicas = new LinkedHashMap<>();
  private final Set<Request> unhedgedRequests = new LinkedHashSet<>();
  private long lastResponseMillis = Long.MIN_VALUE;

  /** The latest time at which a call was sent that has since been answered. */
  private long lastAnsweredSendMillis = Long.MIN_VALUE;

  private double meanProbeMillis;
  private boolean isScheduled;

  ReplicaWatcher(EventLoop loop, Peers peers, ReadMonitor monitor) {
    this.monitor = monitor;
    this.loop = loop;
    this.peers = peers;
    diskLoad = new DiskLoad(loop);
  }

  DiskLoad getDiskLoad() {
    return diskLoad;
  }

  Replica getReplica(String address) {
    return replicas.computeIfAbsent(address, _ -> new Replica(address, loop.getMillis()));
  }

  void addRequest(Request request) {
    unhedgedRequests.add(request);
    scheduleCheck();
  }

  void removeRequest(Request request) {
    unhedgedRequests.remove(request);
  }

  void recordResponse(Replica replica, long sendMillis, ReadBlobsResponse response) {
    lastResponseMillis = loop.getMillis();
    lastAnsweredSendMillis = Math.max(lastAnsweredSendMillis, sendMillis);
    replica.recordLoad(response, lastResponseMillis);
    diskLoad.recordResponse(replica);
    peers.setExpectedSilence(replica.address, getExpectedSilenceMillis(replica));
  }

  void recordFailure(Replica replica, ErrorCode code, long peerTimeoutMillis) {
    replica.recordFailure(
        code == ErrorCode.TIMEOUT, peers.getLastSuccessMillis(replica.address), loop.getMillis());
    if (code != ErrorCode.REFUSED) {
      monitor.recordFailure(replica.address);
    }
    probeIfNeeded(replica, peerTimeoutMillis);
  }

  /**
   * Returns whether a read of a tile is to fail because all {@code candidates} are unresponsive.
   */
  boolean tryRejectRead(List<Replica> candidates, long peerTimeoutMillis) {
    long nowMillis = loop.getMillis();
    for (Replica replica : candidates) {
      if (!replica.isUnresponsive(nowMillis)) {
        return false;
      }
    }
    for (Replica replica : candidates) {
      replica.rejectionMillis = nowMillis;
      probeIfNeeded(replica, peerTimeoutMillis);
    }
    return true;
  }

  private void probeIfNeeded(Replica replica, long peerTimeoutMillis) {
    if (replica.needsRecoveryProbe(loop.getMillis())) {
      startProbe(replica, peerTimeoutMillis);
    }
  }

  private static long getExpectedSilenceMillis(Replica replica) {
    return Math.min(MAX_EXPECTED_SILENCE_MILLIS, 2 * replica.getBacklogMillis());
  }

  private void scheduleCheck() {
    if (!isScheduled && !unhedgedRequests.isEmpty()) {
      isScheduled = true;
      long startMillis = loop.getMillis();
      loop.schedule(
          CHECK_INTERVAL_MILLIS,
          () -> {
            // After a pause of this node, responses may be waiting in its sockets.
            if (loop.getMillis() - startMillis < MIN_PAUSE_MILLIS) {
              checkRequests();
            }
            isScheduled = false;
            scheduleCheck();
          });
    }
  }

  private void checkRequests() {
    long nowMillis = loop.getMillis();
    long[] rates =
        replicas.values().stream().mapToLong(Replica::getBytesPerMilli).sorted().toArray();
    long typicalReadMicros = computeTypicalReadMicros();
    Map<Request, Boolean> overdueRequests = new LinkedHashMap<>();
    for (Request request : unhedgedRequests) {
      Replica replica = request.getReplica();
      diskLoad.recordPendingRequest(replica);
      long ageMillis = nowMillis - request.getSendMillis();
      boolean isLinkSlow =
          Math.min(ageMillis, replica.getLinkBacklogMillis()) > MIN_SLOW_MILLIS
              && replica.getBytesPerMilli() * SLOW_RATE_RATIO < rates[rates.length / 2];
      boolean isDiskSlow =
          Math.min(ageMillis, replica.getDiskBacklogMillis()) > MIN_SLOW_MILLIS
              && replica.getDiskReadMicros() > SLOW_RATE_RATIO * typicalReadMicros;
      boolean isLost =
          request.getSendMillis() < replica.emptyQueueMillis
              && nowMillis - replica.emptyQueueMillis >= MIN_PROBE_TIMEOUT_MILLIS;
      boolean isResponsive = !isLost && !isProbeOverdue(replica, nowMillis);
      if (isLinkSlow || isDiskSlow || !isResponsive) {
        replica.markOverdue(nowMillis);
        overdueRequests.put(request, isResponsive);
      } else if (!replica.isProbed
          && request.getSendMillis() >= replica.emptyQueueMillis
          && Math.min(ageMillis, nowMillis - replica.getReportMillis())
              >= CHECK_INTERVAL_MILLIS + getExpectedSilenceMillis(replica)) {
        startProbe(replica, request.getPeerTimeoutMillis());
      }
    }
    overdueRequests.keySet().forEach(unhedgedRequests::remove);
    overdueRequests.forEach(Request::hedgeRanges);
  }

  /** Returns the median of the disks' times per read, or that of a healthy hard disk if larger. */
  private long computeTypicalReadMicros() {
    long[] micros =
        replicas.values().stream()
            .mapToLong(Replica::getDiskReadMicros)
            .filter(readMicros -> readMicros > 0)
            .sorted()
            .toArray();
    return Math.max(HEALTHY_READ_MICROS, micros.length == 0 ? 0 : micros[(micros.length - 1) / 2]);
  }

  /**
   * While only earlier calls are being answered, this node's own link may delay the probe. A hedge
   * costs a seek and gains little until the request would have left the disk's queue.
   */
  private boolean isProbeOverdue(Replica replica, long nowMillis) {
    if (replica.isProbed && replica.isDiskStalled()) {
      return true;
    }
    long timeoutMillis =
        Math.max(MIN_PROBE_TIMEOUT_MILLIS, (long) (PROBE_LATENCIES_PER_TIMEOUT * meanProbeMillis))
            + Math.min(MAX_EXPECTED_SILENCE_MILLIS, replica.getDiskBacklogMillis());
    return replica.isProbed
        && nowMillis - replica.probeMillis >= timeoutMillis
        && (lastAnsweredSendMillis > replica.probeMillis
            || lastResponseMillis <= nowMillis - timeoutMillis);
  }

  private void startProbe(Replica replica, long peerTimeoutMillis) {
    replica.isProbed = true;
    replica.probeMillis = loop.getMillis();
    sendProbe(replica, peerTimeoutMillis);
  }

  private void sendProbe(Replica replica, long peerTimeoutMillis) {
    long sendMillis = loop.getMillis();
    peers
        .readTiles(replica.address, PROBE, peerTimeoutMillis, true, () -> false, _ -> {})
        .whenComplete(
            (response, failure) -> {
              if (failure == null) {
                response.payload().close();
                acceptProbeResponse(replica, sendMillis, response.message(), peerTimeoutMillis);
              } else {
                replica.isProbed = false;
                recordFailure(replica, KelvinException.from(failure).getCode(), peerTimeoutMillis);
              }
            });
  }

  /** While the disk is stalled, the probe is repeated, and times out like an unanswered one. */
  private void acceptProbeResponse(
      Replica replica, long sendMillis, ReadBlobsResponse response, long peerTimeoutMillis) {
    long latencyMillis = Math.min(loop.getMillis() - sendMillis, MIN_SLOW_MILLIS);
    meanProbeMillis += ((double) latencyMillis - meanProbeMillis) / 16;
    recordResponse(replica, sendMillis, response);
    if (!replica.isDiskStalled()) {
      replica.isProbed = false;
      if (response.getWaitingBytes() + response.getDiskWaitingBytes() == 0) {
        replica.emptyQueueMillis = sendMillis;
      }
    } else if (loop.getMillis() - replica.probeMillis
        < Peers.PROBE_TIMEOUTS_PER_STALL * peerTimeoutMillis) {
      loop.schedule(MIN_PROBE_TIMEOUT_MILLIS, () -> sendProbe(replica, peerTimeoutMillis));
    } else {
      replica.isProbed = false;
      recordFailure(replica, ErrorCode.TIMEOUT, peerTimeoutMillis);
    }
  }
}
