package io.kelvin.coordinator.replication;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.membership.Permission;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.BlobMessages;
import io.kelvin.protocol.QueryIds;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.CheckpointQuery;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.QueryRecord;
import io.kelvin.protocol.proto.SliceResult;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees disk space for uploads by deleting storage nodes' copies of retained results. A copy is
 * deleted only after a compute node has verified its own, and only while every tile has a live
 * replica, so that the result can also be recomputed.
 */
final class ResultEviction {
  private static final Logger LOG = LoggerFactory.getLogger(ResultEviction.class);

  /** The time for a heartbeat to report the freed space. */
  private static final long HEARTBEAT_DELAY_MILLIS = 2_000;

  /** How long a node gets no new copies of results after an eviction. */
  private static final long REPAIR_DELAY_MILLIS = 30_000;

  /** How long a result is skipped after its eviction has failed. */
  private static final long RETRY_DELAY_MILLIS = 60_000;

  /** Beyond the tile's length, one part in this many is freed, for the uploads that follow. */
  private static final int SURPLUS_DIVISOR = 2;

  private static final int SLICES_PER_COMMAND = 64;

  private final LeaderTerm term;
  private final Membership membership;
  private final ReplicaSets replicaSets;
  private final BlobClient blobs;
  private final Set<Node> evictingNodes = new HashSet<>();
  private final Map<Node, Long> endMillisByNode = new HashMap<>();
  private final Set<Long> skippedQueryIds = new HashSet<>();
  private LongPredicate isRecomputing = _ -> false;

  ResultEviction(
      LeaderTerm term, Membership membership, ReplicaSets replicaSets, BlobClient blobs) {
    this.term = term;
    this.membership = membership;
    this.replicaSets = replicaSets;
    this.blobs = blobs;
  }

  void setRecomputationTest(LongPredicate recomputationTest) {
    isRecomputing = recomputationTest;
  }

  /** Returns whether a new copy of a result on {@code node} would take space freed for uploads. */
  boolean hasRecentEviction(Node node) {
    Long endMillis = endMillisByNode.get(node);
    return evictingNodes.contains(node)
        || (endMillis != null && term.getMillis() - endMillis < REPAIR_DELAY_MILLIS);
  }

  /**
   * Starts evictions if they give {@code requiredCount} of {@code fullNodes} space for {@code
   * length} bytes. Returns whether that many are running.
   */
  boolean tryEvictResults(List<Node> fullNodes, int requiredCount, long length) {
    List<Node> nodes =
        fullNodes.stream()
            .sorted(Comparator.comparing(node -> !evictingNodes.contains(node)))
            .filter(
                node ->
                    evictingNodes.contains(node)
                        || Placement.hasSpace(node, length - countEvictableBytes(node)))
            .limit(requiredCount)
            .toList();
    if (nodes.size() < requiredCount) {
      return false;
    }
    for (Node node : nodes) {
      if (evictingNodes.add(node)) {
        startEviction(node, length);
      }
    }
    return true;
  }

  private void startEviction(Node node, long length) {
    long remainingBytes =
        length
            + 1
            - node.getHeartbeat().getFreeDiskBytes()
            + countEvictableBytes(node) / SURPLUS_DIVISOR;
    CompletableFuture<Void> eviction = completedFuture(null);
    for (QueryRecord query : listEvictableResults(node)) {
      if (remainingBytes <= 0) {
        break;
      }
      remainingBytes -= countBytes(query, node);
      long queryId = query.getSpec().getQueryId();
      eviction =
          eviction
              .thenComposeAsync(_ -> evictResult(queryId, node), term.getLoop())
              .exceptionally(
                  failure -> {
                    skipResult(queryId, node, failure);
                    return null;
                  });
    }
    eviction.whenComplete(
        (_, _) -> {
          endMillisByNode.put(node, term.getMillis());
          term.getLoop().schedule(HEARTBEAT_DELAY_MILLIS, () -> evictingNodes.remove(node));
        });
  }

  /** Deletes before it commits, because no later eviction would find an unrecorded pack. */
  private CompletableFuture<Void> evictResult(long queryId, Node node) {
    term.checkNotEnded();
    QueryRecord query = findEvictableResult(queryId, node).orElse(null);
    if (query == null) {
      return completedFuture(null);
    }
    List<SliceResult> slices = listSlices(query, node);
    long planHash = query.getShape().getPlanHash();
    CompletableFuture<?> confirmation = completedFuture(null);
    for (SliceResult slice : slices) {
      Node holder = findComputeHolder(slice).orElseThrow();
      confirmation =
          confirmation.thenComposeAsync(
              _ ->
                  blobs.confirmPack(
                      holder,
                      BlobMessages.createPackId(planHash, slice.getSlice()),
                      slice.getLength()),
              term.getLoop());
    }
    return confirmation
        .thenCompose(_ -> term.awaitReadBarrier())
        .thenCompose(
            _ -> {
              if (findEvictableResult(queryId, node)
                  .filter(current -> current.getEpoch() == query.getEpoch())
                  .filter(current -> listSlices(current, node).equals(slices))
                  .isEmpty()) {
                return completedFuture(null);
              }
              LOG.warn(
                  "query {}: deleting the copies of its result on node {} to free space for tiles",
                  QueryIds.format(queryId),
                  node.getId());
              return blobs
                  .evictPacks(node.getInfo(), planHash)
                  .thenCompose(_ -> removeRecordedCopies(queryId, node));
            });
  }

  private CompletableFuture<Void> removeRecordedCopies(long queryId, Node node) {
    QueryRecord query =
        term.getCatalog().findQuery(queryId).filter(ResultCollector::isRetained).orElse(null);
    if (query == null) {
      return completedFuture(null);
    }
    List<CompletableFuture<?>> commits = new ArrayList<>();
    listSlices(query, node).stream()
        .map(slice -> removeCopy(slice, node))
        .gather(Gatherers.windowFixed(SLICES_PER_COMMAND))
        .forEach(slices -> commits.add(commitSlices(query, slices)));
    return CompletableFuture.allOf(commits.toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<?> commitSlices(QueryRecord query, List<SliceResult> slices) {
    return term.submit(
        Command.newBuilder()
            .setCheckpointQuery(
                CheckpointQuery.newBuilder()
                    .setQueryId(query.getSpec().getQueryId())
                    .setEpoch(query.getEpoch())
                    .setShape(query.getShape())
                    .addAllSlices(slices)));
  }

  private void skipResult(long queryId, Node node, Throwable failure) {
    if (!term.hasEnded() && skippedQueryIds.add(queryId)) {
      LOG.warn(
          "query {}: cannot evict its result from node {}: {}",
          QueryIds.format(queryId),
          node.getId(),
          KelvinException.from(failure).getMessage());
      term.getLoop().schedule(RETRY_DELAY_MILLIS, () -> skippedQueryIds.remove(queryId));
    }
  }

  private long countEvictableBytes(Node node) {
    long packBytes = node.getHeartbeat().getEvictableDiskBytes();
    return packBytes == 0
        ? 0
        : Math.min(
            packBytes,
            listEvictableResults(node).stream().mapToLong(query -> countBytes(query, node)).sum());
  }

  private List<QueryRecord> listEvictableResults(Node node) {
    return replicaSets.hasUnreadableTiles()
        ? List.of()
        : term.getCatalog().getQueries().stream()
            .filter(query -> isEvictable(query, node))
            .toList();
  }

  private Optional<QueryRecord> findEvictableResult(long queryId, Node node) {
    return term.getCatalog()
        .findQuery(queryId)
        .filter(query -> isEvictable(query, node) && !replicaSets.hasUnreadableTiles());
  }

  /** A deletion takes all of a result's packs from a node, so each needs its other copy. */
  private boolean isEvictable(QueryRecord query, Node node) {
    long queryId = query.getSpec().getQueryId();
    return ResultCollector.isRetained(query)
        && !skippedQueryIds.contains(queryId)
        && !isRecomputing.test(queryId)
        && countBytes(query, node) > 0
        && listSlices(query, node).stream().allMatch(slice -> findComputeHolder(slice).isPresent());
  }

  private Optional<Node> findComputeHolder(SliceResult slice) {
    return membership.findNodes(slice.getCopiesList()).stream()
        .filter(node -> !node.isStorage() && node.permits(Permission.SCHEDULE))
        .findFirst();
  }

  private static long countBytes(QueryRecord query, Node node) {
    return listSlices(query, node).stream().mapToLong(SliceResult::getLength).sum();
  }

  private static List<SliceResult> listSlices(QueryRecord query, Node node) {
    return query.getSlicesList().stream()
        .filter(slice -> slice.getCopiesList().stream().anyMatch(copy -> isOnNode(copy, node)))
        .toList();
  }

  private static SliceResult removeCopy(SliceResult slice, Node node) {
    return slice.toBuilder()
        .clearCopies()
        .addAllCopies(slice.getCopiesList().stream().filter(copy -> !isOnNode(copy, node)).toList())
        .build();
  }

  private static boolean isOnNode(BlobCopy copy, Node node) {
    return copy.getNodeId().equals(node.getId());
  }
}
