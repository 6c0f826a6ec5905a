package io.kelvin.coordinator.replication;

import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.membership.Permission;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.QueryPhase;
import io.kelvin.protocol.proto.QueryRecord;
import io.kelvin.protocol.proto.SliceResult;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Deletes slice packs: at once where their copies are known, and otherwise in a periodic sweep of
 * every node, which finds those of lost reports, replaced drivers and nodes that were down.
 */
public final class ResultCollector {
  static final long SWEEP_INTERVAL_MILLIS = 30_000;

  private final LeaderTerm term;
  private final Membership membership;
  private final BlobClient blobs;

  /** The ids that the last sweep found on each node, and that no query owned. */
  private Map<Node, Set<Long>> unownedIdsByNode = new HashMap<>();

  ResultCollector(LeaderTerm term, Membership membership, BlobClient blobs) {
    this.term = term;
    this.membership = membership;
    this.blobs = blobs;
  }

  /**
   * Starts the periodic sweep.
   *
   * @param activePlanHashes supplies the plan hashes that drivers have reported to this leader
   */
  public void startSweeps(Supplier<Set<Long>> activePlanHashes) {
    term.schedulePeriodic(
        SWEEP_INTERVAL_MILLIS,
        () ->
            term.logFailure(
                term.awaitReadBarrier().thenRun(() -> sweepNodes(activePlanHashes)),
                "the sweep of results"));
  }

  public static boolean isRetained(QueryRecord query) {
    return query.getPhase() == QueryPhase.QUERY_PHASE_SUCCEEDED && !query.getIsReleased();
  }

  public void deleteResult(long planHash, Collection<SliceResult> slices) {
    Set<String> nodeIds = new TreeSet<>();
    for (SliceResult slice : slices) {
      slice.getCopiesList().stream().map(BlobCopy::getNodeId).forEach(nodeIds::add);
    }
    for (String nodeId : nodeIds) {
      Node node = membership.findNode(nodeId);
      if (node != null && node.permits(Permission.READ)) {
        blobs.deleteResults(node.getInfo(), List.of(planHash));
      }
    }
  }

  /** A driver writes packs before it reports them, so an id must be unowned in two sweeps. */
  private void sweepNodes(Supplier<Set<Long>> activePlanHashes) {
    if (!term.getCatalog().isCollectionEnabled()) {
      return;
    }
    Set<Long> ownedIds = new HashSet<>(activePlanHashes.get());
    for (QueryRecord query : term.getCatalog().getQueries()) {
      if (isRetained(query) || query.getPhase() == QueryPhase.QUERY_PHASE_ACTIVE) {
        ownedIds.add(query.getShape().getPlanHash());
      }
    }
    Map<Node, Set<Long>> previousIdsByNode = unownedIdsByNode;
    unownedIdsByNode = new HashMap<>();
    for (Node node : membership.getNodes(Node::isLive)) {
      NodeInfo info = node.getInfo();
      Set<Long> garbageIds = new TreeSet<>(previousIdsByNode.getOrDefault(node, Set.of()));
      garbageIds.removeAll(ownedIds);
      blobs.deleteResults(info, garbageIds);
      Set<Long> unownedIds = new HashSet<>();
      unownedIdsByNode.put(node, unownedIds);
      term.logFailure(
          blobs.listBlobs(
              info,
              BlobKind.BLOB_KIND_RESULT,
              page -> {
                page.getIdsList().stream()
                    .filter(id -> !ownedIds.contains(id) && !garbageIds.contains(id))
                    .forEach(unownedIds::add);
                return CompletableFuture.completedFuture(null);
              }),
          "listing the results on node " + node.getId());
    }
  }
}
