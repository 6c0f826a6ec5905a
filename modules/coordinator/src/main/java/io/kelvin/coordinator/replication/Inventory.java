package io.kelvin.coordinator.replication;

import io.kelvin.catalog.Catalog;
import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.ListBlobsResponse;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.TileRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the tiles on storage nodes' disks with the catalog: before a node becomes live, and
 * periodically afterwards. Replicas that are missing or have a wrong length are removed, unrecorded
 * ones are verified and added, and blobs that can never commit are deleted.
 */
final class Inventory {
  private static final Logger LOG = LoggerFactory.getLogger(Inventory.class);
  static final long MIN_PERIOD_MILLIS = 60_000;
  private static final long RETRY_DELAY_MILLIS = 1_000;
  private static final int MAX_CONCURRENT_COUNT = 16;

  /** A requested inventory replaces one that has waited this long for a page. */
  private static final long STALL_MILLIS = 5_000;

  /** Bounds the leader's work on periodic inventories, over all nodes. */
  private static final long REPLICAS_PER_MILLI = 10;

  private final LeaderTerm term;
  private final Membership membership;
  private final ReplicaSets replicaSets;
  private final BlobClient blobs;
  private final UnrecordedCopies unrecordedCopies;
  private final UnverifiedReplicas unverifiedReplicas;
  private final Runnable changeListener;
  private final BiConsumer<Node, List<Long>> garbageListener;
  private final Map<Node, Reconciliation> running = new HashMap<>();
  private final Map<Node, Long> lastEndMillis = new HashMap<>();
  private final Map<Node, Long> lastFailureMillis = new HashMap<>();
  private final Set<String> requestedNodeIds = new HashSet<>();
  private final Map<Node, List<Long>> damagedIdsByNode = new LinkedHashMap<>();
  private final Map<Node, Set<Long>> lastDamagedIdsByNode = new HashMap<>();

  Inventory(
      LeaderTerm term,
      Membership membership,
      ReplicaSets replicaSets,
      BlobClient blobs,
      Runnable changeListener,
      BiConsumer<Node, List<Long>> garbageListener) {
    this.garbageListener = garbageListener;
    this.term = term;
    this.membership = membership;
    this.replicaSets = replicaSets;
    this.blobs = blobs;
    this.changeListener = changeListener;
    unrecordedCopies = new UnrecordedCopies(term, replicaSets, blobs);
    unverifiedReplicas = new UnverifiedReplicas(term, membership, replicaSets, blobs, this);
    membership.addListener(this::onNodeChanged);
    term.schedulePeriodic(RETRY_DELAY_MILLIS, this::startDueReconciliations);
    // The request for the inventory that would record a tile's last copy ends with its leader.
    boolean hasLostTiles = term.getCatalog().countTiles(replicas -> replicas.length == 0) > 0;
    membership
        .getNodes(node -> node.isStorage() && (hasLostTiles || node.getState() == Node.State.DEAD))
        .forEach(node -> requestedNodeIds.add(node.getId()));
  }

  /** While this is true, no replica may be trimmed from the node: its listing could add it back. */
  boolean isReconciling(Node node) {
    return running.containsKey(node);
  }

  /**
   * Tells a running inventory of a trim that was submitted before it started. The inventory can
   * have read these replicas from the catalog, and their deletion can precede its listing.
   */
  void excludeTrimmedReplicas(Node node, List<Long> blobIds) {
    Reconciliation reconciliation = running.get(node);
    if (reconciliation != null) {
      reconciliation.trimmedIds.addAll(blobIds);
    }
  }

  /** Makes the node's next periodic inventory due now. */
  void requestReconciliation(String nodeId) {
    requestedNodeIds.add(nodeId);
  }

  /** Returns the blob ids of the damaged files that were listed since the last call. */
  Map<Node, List<Long>> takeDamagedIds() {
    Map<Node, List<Long>> taken = new LinkedHashMap<>(damagedIdsByNode);
    damagedIdsByNode.clear();
    return taken;
  }

  /** Returns the blob ids of the damaged files in the node's latest complete inventory. */
  Set<Long> getDamagedIds(Node node) {
    return lastDamagedIdsByNode.getOrDefault(node, Set.of());
  }

  private void onNodeChanged(Node node) {
    if (node.getState() == Node.State.DEAD) {
      running.remove(node);
      lastFailureMillis.remove(node);
      // A process that resumes is live at once, but its disk can be why it was silent.
      if (node.isStorage()) {
        requestedNodeIds.add(node.getId());
      }
    } else if (node.getState() == Node.State.STARTING) {
      startDueReconciliations();
    }
  }

  private void startDueReconciliations() {
    long nowMillis = term.getMillis();
    List<Node> nodes = membership.getNodes(Node::isStorage);
    long replicaCount =
        nodes.stream().mapToLong(node -> term.getCatalog().getReplicaCount(node.getNumber())).sum();
    long periodMillis = Math.max(MIN_PERIOD_MILLIS, replicaCount / REPLICAS_PER_MILLI);
    for (Node node : nodes) {
      // The first period continues that of earlier terms, which may all be shorter than it.
      long endMillis =
          lastEndMillis.computeIfAbsent(
              node, _ -> nowMillis - term.getRunningTimeMillis() % periodMillis);
      Long failureMillis = lastFailureMillis.get(node);
      // Queries can be waiting for the replicas that a requested inventory adds.
      boolean isRequested = node.isLive() && requestedNodeIds.contains(node.getId());
      Reconciliation current = running.get(node);
      if (isRequested && current != null && current.pageRequestMillis <= nowMillis - STALL_MILLIS) {
        running.remove(node);
      }
      boolean isDue =
          (node.getState() == Node.State.STARTING || isRequested)
              ? (node.getState() == Node.State.STARTING ? countCatalogScans() : running.size())
                      < MAX_CONCURRENT_COUNT
                  && (failureMillis == null || nowMillis - failureMillis >= RETRY_DELAY_MILLIS)
              : node.isLive() && running.isEmpty() && nowMillis - endMillis >= periodMillis;
      if (isDue && !running.containsKey(node)) {
        startReconciliation(node);
      }
    }
  }

  /**
   * Only these limit the inventories of starting nodes. After a power cut every disk needs minutes
   * for its listing, and in turns they would exceed the outage timeout.
   */
  private long countCatalogScans() {
    return running.values().stream().filter(other -> other.isScanningCatalog).count();
  }

  private void startReconciliation(Node node) {
    Reconciliation reconciliation = new Reconciliation(node);
    running.put(node, reconciliation);
    requestedNodeIds.remove(node.getId());
    CompletableFuture<Void> completion = reconciliation.run();
    term.logFailure(completion, "the inventory of node " + node.getId());
    completion.whenCompleteAsync(
        (_, failure) -> {
          if (term.hasEnded() || !running.remove(node, reconciliation)) {
            return;
          }
          lastEndMillis.put(node, term.getMillis());
          if (failure == null) {
            lastDamagedIdsByNode.put(node, Set.copyOf(reconciliation.damagedIds));
            if (!reconciliation.damagedIds.isEmpty()) {
              damagedIdsByNode.put(node, reconciliation.damagedIds);
            }
            membership.markReconciled(node, reconciliation.info.getIncarnation());

            changeListener.run();
          } else {
            lastFailureMillis.put(node, term.getMillis());
            membership.recordInventoryFailure(node);
            requestedNodeIds.add(node.getId());
          }
          startDueReconciliations();
        },
        term.getLoop());
  }

  /**
   * One comparison. The catalog is read before the disk, so a replica that commits in between is
   * not taken for missing.
   */
  private final class Reconciliation {
    private final Node node;
    private final NodeInfo info;
    private final BlobCopy copy;
    private final BitSet foundIndices = new BitSet();
    private final List<Long> damagedIds = new ArrayList<>();
    private final List<Long> trimmedIds = new ArrayList<>();
    private final UnrecordedCopies.ReadBudget readBudget = new UnrecordedCopies.ReadBudget();
    private long[] expectedIds = {};
    private boolean isNodeMarked;
    private boolean isScanningCatalog = true;

    /** The start of the wait for a page of the listing, or Long.MAX_VALUE outside such a wait. */
    private long pageRequestMillis = Long.MAX_VALUE;

    Reconciliation(Node node) {
      this.node = node;
      info = node.getInfo();
      copy = node.toCopy();
    }

    CompletableFuture<Void> run() {
      LongStream.Builder ids = LongStream.builder();
      return replicaSets
          .scanNode(
              node,
              batch -> {
                batch.forEach(ids::add);
                return CompletableFuture.completedFuture(null);
              })
          .thenCompose(
              _ -> {
                isScanningCatalog = false;
                expectedIds = ids.build().sorted().distinct().toArray();
                pageRequestMillis = term.getMillis();
                return blobs.listTiles(info, this::isUrgent, this::comparePage);
              })
          .thenCompose(_ -> removeMissingReplicas());
    }

    /** A query waits for an unavailable tile no longer than a lost request takes to time out. */
    private boolean isUrgent() {
      return running.get(node) == this && replicaSets.hasUnreadableTiles();
    }

    private CompletableFuture<?> comparePage(ListBlobsResponse page) {
      checkRunning();
      pageRequestMillis = Long.MAX_VALUE;
      Catalog catalog = term.getCatalog();
      List<Long> unrecordedIds = new ArrayList<>();
      List<Long> garbageIds = new ArrayList<>();
      for (int position = 0; position < page.getIdsCount(); position++) {
        long blobId = page.getIds(position);
        int index = Arrays.binarySearch(expectedIds, blobId);
        TileRecord tile = catalog.findTile(blobId).orElse(null);
        long length = page.getLengths(position);
        if (tile != null && length >= 0 && length != tile.getLength()) {
          damagedIds.add(blobId);
        } else if (index >= 0) {
          foundIndices.set(index);
        } else if (catalog.isCollectable(blobId, node.getNumber())) {
          garbageIds.add(blobId);
        } else if (tile != null && isUnrecorded(tile)) {
          unrecordedIds.add(blobId);
        }
      }
      for (long blobId : page.getDamagedIdsList()) {
        (catalog.isCollectable(blobId, node.getNumber()) ? garbageIds : damagedIds).add(blobId);
      }
      garbageListener.accept(node, garbageIds);
      return unrecordedCopies
          .verifyCopies(node, unrecordedIds, readBudget, this::recordVerdicts)
          .thenRun(() -> pageRequestMillis = term.getMillis());
    }

    private CompletableFuture<?> recordVerdicts(UnrecordedCopies.Verdicts verdicts) {
      checkRunning();
      damagedIds.addAll(verdicts.damagedIds());
      if (!verdicts.unansweredIds().isEmpty()) {
        requestReconciliation(node.getId());
      }
      if (readBudget.isExceeded && !isNodeMarked && !verdicts.intactIds().isEmpty()) {
        isNodeMarked = true;
        return unverifiedReplicas.markNode(node).thenCompose(_ -> recordIntactCopies(verdicts));
      }
      return recordIntactCopies(verdicts);
    }

    private CompletableFuture<?> recordIntactCopies(UnrecordedCopies.Verdicts verdicts) {
      checkRunning();
      return replicaSets.addReplicas(copy, verdicts.intactIds());
    }

    private void checkRunning() {
      if (running.get(node) != this) {
        throw new KelvinException(
            ErrorCode.UNAVAILABLE, "node " + node.getId() + " has died or has a newer inventory");
      }
    }

    private boolean isUnrecorded(TileRecord tile) {
      return !ReplicaSets.isRecorded(tile, node);
    }

    private CompletableFuture<Void> removeMissingReplicas() {
      pageRequestMillis = Long.MAX_VALUE;
      trimmedIds.stream()
          .mapToInt(blobId -> Arrays.binarySearch(expectedIds, blobId))
          .filter(index -> index >= 0)
          .forEach(foundIndices::set);
      int missingCount = expectedIds.length - foundIndices.cardinality();
      if (missingCount > 0) {
        LOG.warn(
            "node {} lacks {} of its {} tiles", node.getId(), missingCount, expectedIds.length);
      }
      return removeMissingReplicasFrom(0);
    }

    private CompletableFuture<Void> removeMissingReplicasFrom(int firstIndex) {
      List<Long> missingIds = new ArrayList<>();
      int index = foundIndices.nextClearBit(firstIndex);
      while (index < expectedIds.length && missingIds.size() < ReplicaSets.BATCH_SIZE) {
        missingIds.add(expectedIds[index]);
        index = foundIndices.nextClearBit(index + 1);
      }
      int nextIndex = index;
      return missingIds.isEmpty()
          ? CompletableFuture.completedFuture(null)
          : replicaSets
              .removeReplicas(copy, missingIds, 0)
              .thenCompose(_ -> removeMissingReplicasFrom(nextIndex));
    }
  }
}
