package io.kelvin.coordinator.membership;

import io.kelvin.coordinator.admission.Admission;
import io.kelvin.coordinator.term.AbsenceTimeouts;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.DropNode;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.protocol.proto.HeartbeatRequest;
import io.kelvin.protocol.proto.ListBlobsRequest;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.NodeRecord;
import io.kelvin.protocol.proto.RegisterNode;
import io.kelvin.protocol.proto.RemoveNode;
import io.kelvin.protocol.proto.SetDraining;
import io.kelvin.protocol.proto.SetMaintenance;
import io.kelvin.protocol.proto.SetOutage;
import io.kelvin.protocol.proto.SetUnverifiedReplicas;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The registered nodes and their liveness. The catalog records registrations and deaths. */
public final class Membership implements Admission.ComputeNodes {
  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
  private static final long PROBE_TIMEOUT_MILLIS = 10_000;
  private static final long STARTING_HOLD_MILLIS = 500;

  private static final int MAX_NAMED_NODE_COUNT = 20;

  /** After this many deaths in consecutive warm-ups, a compute node is in a crash loop. */
  private static final int MAX_INTERRUPTED_START_COUNT = 5;

  private static final int MAX_STORAGE_PROBE_COUNT = 4;

  /** A new leader does not keep queries waiting for this few silent nodes per live one. */
  private static final double MAX_UNHEARD_RATIO = 0.1;

  private final LeaderTerm term;
  private final FailureDetector detector;
  private final Map<String, Node> nodesById = new TreeMap<>();
  private final List<@Nullable Node> nodesByNumber = new ArrayList<>();
  private final Set<String> registeringNodeIds = new HashSet<>();
  private final List<Consumer<Node>> listeners = new ArrayList<>();
  private final long startMillis;
  private long version;
  private long storageLatenessMillis;
  private List<Node> liveStorageNodes = List.of();
  private long liveStorageNodesVersion;

  public Membership(LeaderTerm term) {
    this.term = term;
    startMillis = term.getMillis();
    detector = new FailureDetector(term.getLoop());
    version = term.getRandom().nextLong(1, Long.MAX_VALUE / 2);
    for (NodeRecord record : term.getCatalog().getNodes()) {
      boolean isDead = record.getIsDropped();
      Node node = addNode(record, isDead ? Node.State.DEAD : Node.State.PRESUMED_LIVE);
      if (!isDead) {
        detector.expectNode(node.getId());
      } else if (record.getAbsenceStartMillis() != 0) {
        node.unavailableSinceMillis -=
            Math.max(0, term.getRunningTimeMillis() - record.getAbsenceStartMillis());
      }
    }
    term.schedulePeriodic(FailureDetector.TICK_MILLIS, this::detectFailures);
  }

  /** Calls {@code listener} after each change of a node's state, incarnation or draining flag. */
  public void addListener(Consumer<Node> listener) {
    listeners.add(listener);
  }

  public FailureDetector getDetector() {
    return detector;
  }

  /**
   * Returns what other nodes add to their timeouts for storage nodes: half the median allowance.
   */
  public long getStorageLatenessMillis() {
    return storageLatenessMillis;
  }

  /** Returns a number that changes whenever listeners are called or a node is removed. */
  public long getVersion() {
    return version;
  }

  /** Returns the nodes in order of id. */
  public Collection<Node> getNodes() {
    return Collections.unmodifiableCollection(nodesById.values());
  }

  public List<Node> getNodes(Predicate<Node> filter) {
    return nodesById.values().stream().filter(filter).toList();
  }

  public @Nullable Node findNode(String nodeId) {
    return nodesById.get(nodeId);
  }

  public @Nullable Node findNode(int nodeNumber) {
    return nodeNumber < nodesByNumber.size() ? nodesByNumber.get(nodeNumber) : null;
  }

  /** Returns the nodes of those copies whose node is registered. */
  public List<Node> findNodes(List<BlobCopy> copies) {
    return copies.stream()
        .map(copy -> findNode(copy.getNodeId()))
        .filter(Objects::nonNull)
        .toList();
  }

  /** Returns the node, or fails with NOT_FOUND. */
  public Node getNode(String nodeId) {
    Node node = nodesById.get(nodeId);
    if (node == null) {
      throw new KelvinException(
          ErrorCode.NOT_FOUND, "no storage or compute node has the id " + Json.describe(nodeId));
    }
    return node;
  }

  /** Returns whether a live node has missed a heartbeat, which makes it a poor choice for work. */
  public boolean isLate(Node node) {
    return term.getMillis() - node.heartbeatMillis > 2 * detector.getIntervalMillis();
  }

  /** Returns whether the node is later than the congestion of its link can explain. */
  public boolean isOverdue(Node node) {
    return term.getMillis() - node.heartbeatMillis
        > 2 * detector.getIntervalMillis() + node.allowance.getMillis();
  }

  /** Returns whether a node that is not live may still return before its replicas are restored. */
  public boolean isInRepairGrace(Node node) {
    long unavailableMillis = term.getMillis() - node.unavailableSinceMillis;
    AbsenceTimeouts timeouts = term.getOptions().absenceTimeouts();
    long graceMillis =
        Math.max(timeouts.repairGraceMillis(), node.isInOutage ? timeouts.outageMillis() : 0);
    if (node.isInMaintenance && !node.isLive()) {
      return true;
    }
    return switch (node.state) {
      case PRESUMED_LIVE -> true;
      case STARTING ->
          unavailableMillis
              < graceMillis + (node.hasFailedInventory ? 0 : AbsenceTimeouts.INVENTORY_MILLIS);
      case DEAD -> unavailableMillis < graceMillis;
      case LIVE -> false;
    };
  }

  /** Returns whether queries that cannot do without the node wait for its return. */
  public boolean isAwaited(Node node) {
    long outageMillis = term.getOptions().absenceTimeouts().outageMillis();
    return !node.permits(Permission.READ)
        && (node.isInMaintenance || term.getMillis() - node.unavailableSinceMillis < outageMillis);
  }

  /** Returns the rest of the node's maintenance, or 0. */
  public long getMaintenanceMillis(Node node) {
    return Math.max(0, node.record.getMaintenanceEndMillis() - term.getRunningTimeMillis());
  }

  /** Returns whether a node is in its repair grace, and for no longer than a restart takes. */
  public boolean isBrieflyUnavailable(Node node) {
    return isInRepairGrace(node)
        && term.getMillis() - node.unavailableSinceMillis < AbsenceTimeouts.RESTART_MILLIS;
  }

  /**
   * Returns whether a drain, or a compute node's maintenance, keeps queries off the node. Such
   * compute nodes take queries while no other compute node is live or presumed live.
   */
  public boolean isExcludedByDrain(Node node) {
    if (node.isStorage()) {
      return node.isDraining();
    }
    Predicate<Node> isLeaving = other -> other.isDraining() || other.isInMaintenance;
    return isLeaving.test(node)
        && nodesById.values().stream()
            .anyMatch(isLeaving.negate().and(Permission.READ).and(other -> !other.isStorage()));
  }

  /** Returns whether the node is a compute node that may be chosen for a new query or driver. */
  public boolean acceptsQueries(Node node) {
    return !node.isStorage() && node.permits(Permission.READ) && !isExcludedByDrain(node);
  }

  /** Returns whether a compute node that is not in a crash loop is about to take work. */
  public boolean hasWarmingComputeNode() {
    return nodesById.values().stream()
        .anyMatch(
            node ->
                !node.isStorage()
                    && node.state == Node.State.STARTING
                    && node.interruptedStartCount < MAX_INTERRUPTED_START_COUNT
                    && !isExcludedByDrain(node));
  }

  /** Returns whether a compute node warms up, or has been dead for less than a restart takes. */
  public boolean hasRestartingComputeNode() {
    return hasWarmingComputeNode()
        || nodesById.values().stream()
            .anyMatch(
                node ->
                    !node.isStorage()
                        && node.state == Node.State.DEAD
                        && !isLastinglyUnavailable(node));
  }

  /** Returns whether the node is draining, or has been dead for longer than a restart takes. */
  public boolean isLastinglyUnavailable(Node node) {
    return node.isDraining() || isLastinglyDead(node);
  }

  /** Returns whether the node has been dead for longer than a restart takes. */
  public boolean isLastinglyDead(Node node) {
    return node.state == Node.State.DEAD
        && term.getMillis() - node.unavailableSinceMillis >= AbsenceTimeouts.RESTART_MILLIS;
  }

  /**
   * Throws UNAVAILABLE, which clients retry, while a new leader awaits the first heartbeat of a
   * node of the role. A rejection that depends on the nodes' states would be premature until then.
   */
  public void checkStatesKnown(boolean isStorage) {
    List<Node> unheard =
        getNodes(node -> node.isStorage() == isStorage && node.state == Node.State.PRESUMED_LIVE);
    if (!unheard.isEmpty()) {
      throw new KelvinException(
          ErrorCode.UNAVAILABLE,
          "the new leader has had no heartbeat of node " + unheard.getFirst().getId() + " yet");
    }
  }

  /** Returns a clause for an error message that names the nodes of a role that are not live. */
  public String describeUnavailableNodes(boolean isStorage) {
    List<Node> nodes =
        getNodes(
            node -> node.isStorage() == isStorage && !node.permits(Permission.REPLACE_OTHER_COPY));
    if (nodes.isEmpty()) {
      return "no others are registered";
    }
    return nodes.stream()
        .limit(MAX_NAMED_NODE_COUNT)
        .map(Node::getId)
        .collect(
            Collectors.joining(
                ", ",
                "dead, starting, draining, in maintenance or with a disk or certificate fault: ",
                nodes.size() > MAX_NAMED_NODE_COUNT ? ", ... (" + nodes.size() + " in all)" : ""));
  }

  @Override
  public List<NodeInfo> getLiveComputeNodes() {
    return getComputeNodeInfos(Node::isLive);
  }

  @Override
  public List<NodeInfo> getSchedulableComputeNodes() {
    return getComputeNodeInfos(this::isSchedulable);
  }

  private boolean isSchedulable(Node node) {
    return acceptsQueries(node) && node.permits(Permission.COUNT_COPY);
  }

  /**
   * Returns the compute nodes that reach no storage node, or only slowly, or whose own disk stalls,
   * and those of {@link SlowNodeMonitor}. If those are the majority, the cause is a common one, and
   * the list is empty.
   */
  @Override
  public List<String> getDegradedNodeIds() {
    List<Node> computeNodes =
        getNodes(node -> !node.isStorage() && node.permits(Permission.SCHEDULE));
    List<String> nodeIds =
        computeNodes.stream()
            .filter(
                node ->
                    node.heartbeat.getIsStorageUnreachable()
                        || node.heartbeat.getIsStorageLinkSlow()
                        || node.heartbeat.getIsDiskSlow()
                        || node.isSlow())
            .map(Node::getId)
            .toList();
    return 2 * nodeIds.size() <= computeNodes.size() ? nodeIds : List.of();
  }

  void setSlow(Node node, boolean isSlow) {
    node.slowIncarnation = isSlow ? node.getIncarnation() : 0;
    node.slowSinceMillis = detector.getObservedMillis();
    version++;
  }

  /**
   * Returns the storage nodes to probe. A sole compute node gets the work anyway, so has none. Each
   * heartbeat calls this, so it must not visit every node; see journal/observatory.md.
   */
  public List<String> listStorageProbeAddresses(Node prober) {
    if (prober.isStorage()
        || nodesById.values().stream().filter(this::isSchedulable).limit(2).count() < 2) {
      return List.of();
    }
    if (liveStorageNodesVersion != version) {
      liveStorageNodesVersion = version;
      liveStorageNodes = getNodes(node -> node.isStorage() && node.isLive());
    }
    return IntStream.range(0, Math.min(MAX_STORAGE_PROBE_COUNT, liveStorageNodes.size()))
        .mapToObj(
            index -> liveStorageNodes.get((prober.getNumber() + index) % liveStorageNodes.size()))
        .map(Node::getAddress)
        .toList();
  }

  public List<NodeInfo> getComputeNodeInfos(Predicate<Node> filter) {
    return nodesById.values().stream()
        .filter(node -> !node.isStorage() && filter.test(node))
        .map(Node::getInfo)
        .toList();
  }

  @Override
  public boolean isComputeViewComplete() {
    int unheardCount = getComputeNodeInfos(node -> node.state == Node.State.PRESUMED_LIVE).size();
    return unheardCount == 0
        || (term.getMillis() - startMillis > 2 * detector.getIntervalMillis()
            && unheardCount <= MAX_UNHEARD_RATIO * getLiveComputeNodes().size());
  }

  /** Registers the sender if needed, and returns it; a starting node is held until it is live. */
  public CompletableFuture<Node> acceptHeartbeat(HeartbeatRequest heartbeat) {
    NodeInfo info = heartbeat.getInfo();
    Node known = nodesById.get(info.getNodeId());
    boolean isSameProcess = known != null && known.getIncarnation() == info.getIncarnation();
    if (known != null && isSameProcess && known.hasStopped()) {
      throw new KelvinException(
          ErrorCode.UNAVAILABLE,
          "this process of node " + info.getNodeId() + " has reported its stop");
    }
    // A process that has joined a new generation has a new disk id, which the catalog must have.
    if (known != null
        && isSameProcess
        && known.state != Node.State.DEAD
        && known.getInfo().getDiskId() == info.getDiskId()) {
      recordHeartbeat(known, heartbeat, known.state == Node.State.PRESUMED_LIVE);
      return holdWhileStarting(known);
    }
    if (!registeringNodeIds.add(info.getNodeId())) {
      throw new KelvinException(
          ErrorCode.UNAVAILABLE,
          "the registration of node " + info.getNodeId() + " is in progress");
    }
    boolean needsProbe = known != null && !isSameProcess;
    CompletableFuture<?> probe =
        needsProbe ? probeIncarnation(info) : CompletableFuture.completedFuture(null);
    return probe
        .thenCompose(
            _ ->
                term.submit(
                    Command.newBuilder().setRegisterNode(RegisterNode.newBuilder().setInfo(info))))
        .whenComplete((result, failure) -> registeringNodeIds.remove(info.getNodeId()))
        .thenCompose(result -> completeRegistration(result.getNode(), heartbeat, isSameProcess));
  }

  /** Makes a starting storage node live, now that the catalog knows what it holds. */
  public void markReconciled(Node node, long incarnation) {
    if (node.state == Node.State.STARTING && node.getIncarnation() == incarnation) {
      setState(node, Node.State.LIVE);
    }
  }

  /** Ends the time for which repair waits for the inventory of {@code node}. */
  public void recordInventoryFailure(Node node) {
    node.hasFailedInventory |= node.state == Node.State.STARTING;
  }

  /**
   * Counts a {@code process} that is shutting down as dead. The catalog records that only when the
   * failure detector does, so that a stop of the whole cluster looks like a crash to the next
   * leader.
   */
  public CompletableFuture<Empty> recordStop(BlobCopy process) {
    Node node = findNode(process.getNodeId());
    if (node != null && node.getIncarnation() == process.getIncarnation()) {
      node.stoppedIncarnation = process.getIncarnation();
      boolean wasAvailable = node.permits(Permission.READ);
      if (node.state != Node.State.DEAD) {
        setState(node, Node.State.DEAD);
      }
      if (wasAvailable) {
        // A restart has as much time before repair as one after a crash.
        node.unavailableSinceMillis += detector.getTimeoutMillis(node.allowance.getMillis());
      }
    }
    return CompletableFuture.completedFuture(Empty.getDefaultInstance());
  }

  public CompletableFuture<Void> setDraining(Node node, boolean isDraining) {
    return setDraining(node, isDraining, Command.newBuilder());
  }

  /** Submits the change in {@code command}, which can have the record of its request. */
  public CompletableFuture<Void> setDraining(
      Node node, boolean isDraining, Command.Builder command) {
    SetDraining.Builder change =
        SetDraining.newBuilder().setNodeId(node.getId()).setIsDraining(isDraining);
    int drainCount = isDraining ? 1 : 0;
    node.pendingDrainCount += drainCount;
    return term.submit(command.setSetDraining(change))
        .whenComplete((_, _) -> node.pendingDrainCount -= drainCount)
        .thenAccept(
            result -> {
              node.record = result.getNode();
              notifyListeners(node);
            });
  }

  public CompletableFuture<Void> setMaintenance(Node node, long durationMillis) {
    return setMaintenance(node, durationMillis, Command.newBuilder());
  }

  /** Starts or extends the node's maintenance in {@code command}; a duration of 0 ends it. */
  public CompletableFuture<Void> setMaintenance(
      Node node, long durationMillis, Command.Builder command) {
    long endMillis = durationMillis == 0 ? 0 : term.getRunningTimeMillis() + durationMillis;
    SetMaintenance.Builder change =
        SetMaintenance.newBuilder().setNodeId(node.getId()).setEndMillis(endMillis);
    node.pendingMaintenanceCount++;
    return term.submit(command.setSetMaintenance(change))
        .thenAccept(
            result -> {
              node.record = result.getNode();
              updateAbsences();
            })
        .whenComplete((_, _) -> node.pendingMaintenanceCount--);
  }

  /** Sets NodeRecord.first_unverified_blob_id. Below its feature level, only this term has it. */
  public CompletableFuture<Void> setFirstUnverifiedBlobId(Node node, long blobId) {
    version += node.hasUnverifiedReplicas() == (blobId != 0) ? 0 : 1;
    node.firstUnverifiedBlobId = blobId;
    if (term.getCatalog().getFeatureLevel() < FeatureLevels.UNVERIFIED_REPLICAS) {
      return CompletableFuture.completedFuture(null);
    }
    SetUnverifiedReplicas.Builder command =
        SetUnverifiedReplicas.newBuilder().setNodeId(node.getId()).setFirstBlobId(blobId);
    return term.submit(Command.newBuilder().setSetUnverifiedReplicas(command))
        .thenAccept(result -> node.record = result.getNode());
  }

  public CompletableFuture<Void> removeNode(Node node, Command.Builder command) {
    return term.submit(command.setRemoveNode(RemoveNode.newBuilder().setNodeId(node.getId())))
        .thenRun(
            () -> {
              nodesById.remove(node.getId(), node);
              nodesByNumber.set(node.getNumber(), null);
              detector.forgetNode(node.getId());
              version++;
            });
  }

  /**
   * Fails unless the process still runs, so that a delayed heartbeat cannot retire its successor.
   */
  private CompletableFuture<?> probeIncarnation(NodeInfo info) {
    ListBlobsRequest request =
        ListBlobsRequest.newBuilder()
            .setIncarnation(info.getIncarnation())
            .setFence(term.createFence())
            .setKind(BlobKind.BLOB_KIND_RESULT)
            .build();
    return term.call(info.getAddress(), BlobMethods.LIST_BLOBS, request, PROBE_TIMEOUT_MILLIS);
  }

  private CompletableFuture<Node> completeRegistration(
      NodeRecord record, HeartbeatRequest heartbeat, boolean isSameProcess) {
    Node node = nodesById.get(record.getInfo().getNodeId());
    if (node == null) {
      node = addNode(record, Node.State.DEAD);
    } else if (!isSameProcess && node.state != Node.State.DEAD) {
      setState(node, Node.State.DEAD);
    }
    node.record = record;
    if (!isSameProcess) {
      node.allowance = new LatenessAllowance();
      detector.recordRestart(node.getId());
    }
    // has_been_live says nothing of a node that this catalog has not registered before.
    recordHeartbeat(
        node, isSameProcess ? heartbeat : heartbeat.toBuilder().clearHasBeenLive().build(), true);
    return holdWhileStarting(node);
  }

  private void recordHeartbeat(Node node, HeartbeatRequest heartbeat, boolean isFirst) {
    if (heartbeat.getIsStorageUnreachable() != node.heartbeat.getIsStorageUnreachable()) {
      LOG.warn(
          "node {} reaches {}",
          node.getId(),
          heartbeat.getIsStorageUnreachable() ? "no storage node" : "the storage nodes again");
      version++;
    }
    if (heartbeat.getIsStorageLinkSlow() != node.heartbeat.getIsStorageLinkSlow()) {
      LOG.warn(
          "the link of node {} to the storage nodes is {}",
          node.getId(),
          heartbeat.getIsStorageLinkSlow() ? "slow" : "no longer slow");
      version++;
    }
    node.heartbeat = heartbeat;
    node.heartbeatMillis = term.getMillis();
    if (node.permits(Permission.READ)) {
      node.lastLiveMillis = term.getMillis();
    }
    if (node.isStorage()) {
      node.allowance.recordHeartbeat(detector.getObservedMillis(), detector.getIntervalMillis());
    }
    detector.recordHeartbeat(node.getId(), node.allowance.getMillis());
    if (isFirst) {
      // A restored catalog has the replicas of its backup, whatever an earlier leader reconciled.
      boolean isRestored = !term.getCatalog().isCollectionEnabled();
      boolean needsInventory = node.isStorage() && (isRestored || !heartbeat.getHasBeenLive());
      boolean isReady = !needsInventory && !heartbeat.getIsWarmingUp();
      setState(node, isReady ? Node.State.LIVE : Node.State.STARTING);
    } else if (!node.isStorage()
        && node.state == Node.State.STARTING
        && !heartbeat.getIsWarmingUp()) {
      setState(node, Node.State.LIVE);
    }
  }

  private CompletableFuture<Node> holdWhileStarting(Node node) {
    if (node.state != Node.State.STARTING || !node.isStorage()) {
      return CompletableFuture.completedFuture(node);
    }
    CompletableFuture<Node> response = node.liveSignal.thenApply(_ -> node);
    term.getLoop().schedule(STARTING_HOLD_MILLIS, () -> response.complete(node));
    return response;
  }

  private void detectFailures() {
    Map<String, Integer> nodeCountsByHost = new HashMap<>();
    int maxHostNodeCount = 0;
    for (Node node : getNodes(Node::isLive)) {
      int count = nodeCountsByHost.merge(node.getHost(), 1, Integer::sum);
      maxHostNodeCount = Math.max(maxHostNodeCount, count);
    }
    long[] allowances =
        getNodes(node -> node.isLive() && node.isStorage()).stream()
            .mapToLong(node -> node.allowance.getMillis())
            .sorted()
            .toArray();
    storageLatenessMillis =
        allowances.length == 0 ? 0 : allowances[(allowances.length - 1) / 2] / 2;
    for (String nodeId : detector.removeSilentNodes(maxHostNodeCount)) {
      Node node = getNode(nodeId);
      if (node.state != Node.State.DEAD) {
        setState(node, Node.State.DEAD);
      }
      // A registration in flight decides the record's state.
      if (!registeringNodeIds.contains(nodeId)) {
        DropNode.Builder command =
            DropNode.newBuilder().setNodeId(nodeId).setIncarnation(node.getIncarnation());
        if (node.isStorage()
            && term.getCatalog().getFeatureLevel() >= FeatureLevels.ABSENCE_TIMES) {
          long absenceMillis = term.getMillis() - node.unavailableSinceMillis;
          command.setAbsenceStartMillis(Math.max(1, term.getRunningTimeMillis() - absenceMillis));
        }
        term.logFailure(
            term.submit(Command.newBuilder().setDropNode(command)), "dropping node " + nodeId);
      }
    }
    updateAbsences();
  }

  /** Applies the timeouts that have expired, and detects an outage of the storage nodes. */
  private void updateAbsences() {
    for (Node node : List.copyOf(nodesById.values())) {
      boolean wasInMaintenance = node.isInMaintenance;
      boolean wasAwaited = node.isAwaited;
      node.isInMaintenance = getMaintenanceMillis(node) > 0;
      node.isAwaited = isAwaited(node);
      version += node.isInMaintenance == wasInMaintenance && node.isAwaited == wasAwaited ? 0 : 1;
    }
    // A node whose repair has begun is no sign of a power cut.
    OutageDetector.markAbsentNodes(
        getNodes(node -> node.isStorage() && (node.isLive() || isInRepairGrace(node))));
    if (term.getCatalog().getFeatureLevel() >= FeatureLevels.OUTAGE_RECORDS) {
      getNodes(node -> node.isOutageRecorded != (node.isInOutage && node.isAwaited))
          .forEach(node -> recordOutage(node, !node.isOutageRecorded));
    }
  }

  /** Sets NodeRecord.is_in_outage, since a later leader cannot see which nodes have restarted. */
  private void recordOutage(Node node, boolean isInOutage) {
    node.isOutageRecorded = isInOutage;
    SetOutage.Builder command =
        SetOutage.newBuilder().setNodeId(node.getId()).setIsInOutage(isInOutage);
    term.logFailure(
        term.submit(Command.newBuilder().setSetOutage(command)),
        "recording the outage of node " + node.getId());
  }

  private void setState(Node node, Node.State state) {
    if (node.state != Node.State.PRESUMED_LIVE || state != Node.State.LIVE) {
      LOG.info("node {} changes from {} to {}", node.getId(), node.state, state);
    }
    if (node.permits(Permission.READ)) {
      node.unavailableSinceMillis = term.getMillis();
    } else if (state == Node.State.LIVE) {
      node.availableSinceMillis = term.getMillis();
      node.lastLiveMillis = term.getMillis();
    }
    node.hasFailedInventory =
        state != Node.State.LIVE && (node.hasFailedInventory || node.state == Node.State.STARTING);
    if (state == Node.State.LIVE) {
      node.interruptedStartCount = 0;
      node.isInOutage = false;
      node.isAbsentSinceEarlierTerm = false;
    } else if (state == Node.State.DEAD && node.state == Node.State.STARTING) {
      node.interruptedStartCount++;
    }
    node.state = state;
    notifyListeners(node);
    if (state == Node.State.LIVE) {
      CompletableFuture<Void> signal = node.liveSignal;
      node.liveSignal = new CompletableFuture<>();
      signal.complete(null);
    }
  }

  private void notifyListeners(Node node) {
    version++;
    listeners.forEach(listener -> listener.accept(node));
  }

  private Node addNode(NodeRecord record, Node.State state) {
    Node node = new Node(record, state, term.getMillis());
    node.isInMaintenance = getMaintenanceMillis(node) > 0;
    nodesById.put(node.getId(), node);
    while (nodesByNumber.size() <= node.getNumber()) {
      nodesByNumber.add(null);
    }
    nodesByNumber.set(node.getNumber(), node);
    return node;
  }
}
