package io.kelvin.coordinator.membership;

import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.HeartbeatRequest;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.NodeRecord;
import io.kelvin.protocol.proto.NodeRole;
import java.util.concurrent.CompletableFuture;

/** What the leader knows of a storage or compute node. */
public final class Node {
  public enum State {
    /** Live under the previous leader, and no heartbeat has reached this one yet. */
    PRESUMED_LIVE,
    /**
     * Registered, but the catalog does not know yet which tiles the node holds, or it is warming
     * up.
     */
    STARTING,
    LIVE,
    DEAD
  }

  NodeRecord record;
  State state;
  HeartbeatRequest heartbeat = HeartbeatRequest.getDefaultInstance();
  long heartbeatMillis;

  /** Stays 0 for a compute node, whose loss delays queries until it is detected. */
  LatenessAllowance allowance = new LatenessAllowance();

  /** The time at which the node last stopped being live, or if that is unknown, the term began. */
  long unavailableSinceMillis;

  /** Whether an inventory has failed, or a process has died during one, since the node was live. */
  boolean hasFailedInventory;

  /** The number of processes that have died while starting, since the node was live. */
  int interruptedStartCount;

  /** The number of commands that start a drain of the node, and have yet to be applied. */
  int pendingDrainCount;

  /** The same for its maintenance. */
  int pendingMaintenanceCount;

  /** Whether the record's maintenance had yet to end at the last check. */
  boolean isInMaintenance;

  /** Whether queries waited for the node at the last check. */
  boolean isAwaited;

  /** Whether {@link OutageDetector} has found a power cut since the node was live. */
  boolean isInOutage;

  /** NodeRecord.is_in_outage, from the submission of its command on. */
  boolean isOutageRecorded;

  /** NodeRecord.first_unverified_blob_id, from the submission of its command on. */
  long firstUnverifiedBlobId;

  /** Whether the node was dead when the term began, or new, and has not been live since. */
  boolean isAbsentSinceEarlierTerm;

  /** The time of the latest heartbeat while the node was live, or at which the term began. */
  long lastLiveMillis;

  /** The time at which the node last became live after an absence, or at which the term began. */
  long availableSinceMillis;

  /** The incarnation that has reported its shutdown, or 0. */
  long stoppedIncarnation;

  /** The incarnation that {@link SlowNodeMonitor} has found slow, or 0. */
  long slowIncarnation;

  /** On the failure detector's clock: the time of that verdict. */
  long slowSinceMillis;

  /** Completes when the node next becomes live. */
  CompletableFuture<Void> liveSignal = new CompletableFuture<>();

  Node(NodeRecord record, State state, long nowMillis) {
    this.record = record;
    this.state = state;
    unavailableSinceMillis = nowMillis;
    lastLiveMillis = nowMillis;
    isAbsentSinceEarlierTerm = state == State.DEAD;
    availableSinceMillis = nowMillis;
    firstUnverifiedBlobId = record.getFirstUnverifiedBlobId();
    isInOutage = record.getIsInOutage();
    isOutageRecorded = isInOutage;
  }

  public NodeInfo getInfo() {
    return record.getInfo();
  }

  public String getId() {
    return getInfo().getNodeId();
  }

  public String getAddress() {
    return getInfo().getAddress();
  }

  public String getHost() {
    return getInfo().getHost();
  }

  /** Returns the value of node.rack, which is empty if that is not set. */
  public String getRack() {
    return getInfo().getRack();
  }

  public long getIncarnation() {
    return getInfo().getIncarnation();
  }

  public int getNumber() {
    return record.getNodeNumber();
  }

  public State getState() {
    return state;
  }

  public NodeStatus getStatus() {
    return new NodeStatus(
        state,
        record.getIsDraining(),
        isInMaintenance(),
        heartbeat.getHasDiskFault(),
        heartbeat.getHasCertificateFault(),
        hasUnverifiedReplicas());
  }

  public boolean permits(Permission permission) {
    return permission.test(this);
  }

  /** Returns the latest heartbeat, or an empty one. */
  public HeartbeatRequest getHeartbeat() {
    return heartbeat;
  }

  /** Returns the bytes that the node has stored and can still store; at least 1. */
  public long getCapacityBytes() {
    return Math.max(1, heartbeat.getStoredBytes() + heartbeat.getFreeDiskBytes());
  }

  /** Returns the disk space that slice packs can take. */
  public long getFreePackBytes() {
    return heartbeat.getFreeDiskBytes() - heartbeat.getTileReserveBytes();
  }

  public long getHeartbeatMillis() {
    return heartbeatMillis;
  }

  public boolean isStorage() {
    return getInfo().getRole() == NodeRole.NODE_ROLE_STORAGE;
  }

  public boolean isDraining() {
    return record.getIsDraining();
  }

  public boolean isInMaintenance() {
    return isInMaintenance || pendingMaintenanceCount > 0;
  }

  public boolean hasUnverifiedReplicas() {
    return firstUnverifiedBlobId != 0;
  }

  public long getFirstUnverifiedBlobId() {
    return firstUnverifiedBlobId;
  }

  public boolean hasPendingDrain() {
    return pendingDrainCount > 0;
  }

  /** Returns whether the process has reported its shutdown. */
  public boolean hasStopped() {
    return stoppedIncarnation != 0 && stoppedIncarnation == getIncarnation();
  }

  /** Returns whether the process gets a fraction of its peers' CPU time or bandwidth. */
  public boolean isSlow() {
    return slowIncarnation != 0 && slowIncarnation == getIncarnation();
  }

  /** Returns whether the node was found slow after {@code millis} of the failure detector. */
  public boolean hasBecomeSlowAfter(long millis) {
    return isSlow() && slowSinceMillis > millis;
  }

  public boolean isLive() {
    return state == State.LIVE;
  }

  /** Returns whether the node's disk fails writes or listings, although its tiles can be read. */
  public boolean hasDiskFault() {
    return heartbeat.getHasDiskFault();
  }

  /** Returns whether the node reports that peers reject its TLS certificate. */
  public boolean hasCertificateFault() {
    return heartbeat.getHasCertificateFault();
  }

  public BlobCopy toCopy() {
    return BlobCopy.newBuilder().setNodeId(getId()).setIncarnation(getIncarnation()).build();
  }
}
