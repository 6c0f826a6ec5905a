package io.kelvin.coordinator.replication;

import static io.kelvin.coordinator.term.LeaderOptions.MIN_REPLICA_COUNT;

import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.membership.Permission;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.BlobMessages;
import io.kelvin.protocol.QueryIds;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.BlobId;
import io.kelvin.protocol.proto.CheckpointQuery;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.QueryRecord;
import io.kelvin.protocol.proto.SliceResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps two copies of each slice pack of the retained results, through failures and drains. A new
 * result gets its second copies after a delay, because most are released before.
 */
final class ResultRepair {
  private static final long CHECK_INTERVAL_MILLIS = 1_000;
  private static final long RETRY_DELAY_MILLIS = 30_000;
  private static final long COPY_DELAY_MILLIS = 5_000;

  /** Until this age, the lack of a second copy does not count as under-replication. */
  private static final long FIRST_COPY_ALLOWANCE_MILLIS = 15_000;

  private static final int CONCURRENT_QUERY_COUNT = 8;
  private static final int TRANSFERS_PER_QUERY = 16;

  private final LeaderTerm term;
  private final Membership membership;
  private final Placement placement;
  private final BlobClient blobs;
  private final ResultEviction eviction;
  private final Deque<Long> pendingQueryIds = new ArrayDeque<>();
  private BiPredicate<Long, SliceResult> tryRecompute = (_, _) -> false;
  private LongPredicate isRecomputing = _ -> false;

  /** By query id: the slices whose latest repair failed, with the reasons. */
  private final Map<Long, Map<Integer, String>> failures = new HashMap<>();

  private int workerCount;
  private long passMembersVersion;
  private long nextPassMillis;

  /** The results that were published up to this Unix time have been queued once. */
  private long queuedEndTimeMillis;

  ResultRepair(
      LeaderTerm term,
      Membership membership,
      Placement placement,
      BlobClient blobs,
      ResultEviction eviction) {
    this.term = term;
    this.membership = membership;
    this.placement = placement;
    this.blobs = blobs;
    this.eviction = eviction;
  }

  void start(BiPredicate<Long, SliceResult> recomputer, LongPredicate recomputationTest) {
    isRecomputing = recomputationTest;
    tryRecompute = recomputer;
    term.schedulePeriodic(CHECK_INTERVAL_MILLIS, this::checkResults);
  }

  /** Makes the next check a pass over all results, since one has slices with new copies. */
  void requestPass() {
    nextPassMillis = term.getMillis();
  }

  /** Returns whether a retained result names the node as a copy. */
  boolean holdsResults(Node node) {
    return term.getCatalog().getQueries().stream()
        .filter(ResultCollector::isRetained)
        .flatMap(query -> query.getSlicesList().stream())
        .flatMap(slice -> slice.getCopiesList().stream())
        .anyMatch(copy -> copy.getNodeId().equals(node.getId()));
  }

  /** Returns whether a slice on the draining {@code node} needs a copy that no node can take. */
  boolean hasUnplaceableSlice(Node node) {
    List<Node> candidates = placement.getPackCandidates(0);
    return term.getCatalog().getQueries().stream()
        .filter(ResultCollector::isRetained)
        .flatMap(query -> query.getSlicesList().stream())
        .filter(slice -> slice.getLength() > 0)
        .filter(slice -> membership.findNodes(slice.getCopiesList()).contains(node))
        .anyMatch(
            slice -> {
              List<Node> holders = membership.findNodes(getCopies(slice, this::isIntact));
              return holders.size() < MIN_REPLICA_COUNT
                  && candidates.stream()
                      .noneMatch(
                          target ->
                              target.getFreePackBytes() > slice.getLength()
                                  && !holders.contains(target));
            });
  }

  /**
   * Names a result that stays on the draining {@code node} because its repair fails, and that no
   * recomputation is about to replace.
   */
  Optional<String> findDrainFailure(Node node) {
    for (QueryRecord query : term.getCatalog().getQueries()) {
      long queryId = query.getSpec().getQueryId();
      Map<Integer, String> reasons = failures.get(queryId);
      if (reasons == null || !ResultCollector.isRetained(query) || isRecomputing.test(queryId)) {
        continue;
      }
      for (SliceResult slice : query.getSlicesList()) {
        String reason = reasons.get(slice.getSlice());
        if (reason != null && membership.findNodes(slice.getCopiesList()).contains(node)) {
          return Optional.of(
              "the result of query %s cannot be copied or recomputed, so release it: %s"
                  .formatted(QueryIds.format(queryId), reason));
        }
      }
    }
    return Optional.empty();
  }

  /** Counts the retained results of which some slice is not known to be on two live nodes. */
  long countUnderReplicatedResults() {
    Predicate<BlobCopy> isServed =
        copy -> isIntact(copy) && membership.getNode(copy.getNodeId()).isLive();
    return term.getCatalog().getQueries().stream()
        .filter(ResultCollector::isRetained)
        .filter(
            query ->
                query.getSlicesList().stream()
                    .filter(slice -> slice.getLength() > 0)
                    .anyMatch(
                        slice ->
                            getCopies(slice, isServed).size()
                                < getRequiredCopyCount(query, slice, FIRST_COPY_ALLOWANCE_MILLIS)))
        .count();
  }

  private int getRequiredCopyCount(QueryRecord query, SliceResult slice, long minAgeMillis) {
    // An end time in the future is from a wrong clock, and says nothing of the age.
    long ageMillis = term.getLoop().getEpochMillis() - query.getEndTimeMillis();
    boolean isNew = Math.abs(ageMillis) < minAgeMillis;
    return isNew && slice.getCopiesCount() == 1 ? 1 : MIN_REPLICA_COUNT;
  }

  /** Queues every result if a pass is due, and otherwise those that have reached the delay. */
  private void checkResults() {
    if (workerCount > 0) {
      return;
    }
    long nowMillis = term.getMillis();
    boolean isPassDue =
        passMembersVersion != membership.getVersion() || nowMillis >= nextPassMillis;
    if (isPassDue) {
      failures
          .keySet()
          .removeIf(
              id -> term.getCatalog().findQuery(id).filter(ResultCollector::isRetained).isEmpty());
      // The end of a grace period and a query that ends on a draining node change no version.
      boolean isSettled =
          membership.getNodes().stream()
              .noneMatch(node -> membership.isInRepairGrace(node) || node.isDraining());
      passMembersVersion = membership.getVersion();
      nextPassMillis = nowMillis + (isSettled ? RETRY_DELAY_MILLIS : CHECK_INTERVAL_MILLIS);
    }
    long dueEndTimeMillis = term.getLoop().getEpochMillis() - COPY_DELAY_MILLIS;
    for (QueryRecord query : term.getCatalog().getQueries().reversed()) {
      long endTimeMillis = query.getEndTimeMillis();
      if (ResultCollector.isRetained(query)
          && (isPassDue
              || (endTimeMillis > queuedEndTimeMillis && endTimeMillis <= dueEndTimeMillis))) {
        pendingQueryIds.add(query.getSpec().getQueryId());
      }
    }
    queuedEndTimeMillis = dueEndTimeMillis;
    workerCount = CONCURRENT_QUERY_COUNT;
    for (int index = 0; index < CONCURRENT_QUERY_COUNT; index++) {
      repairNextQuery();
    }
  }

  private void repairNextQuery() {
    Long queryId = pendingQueryIds.poll();
    if (queryId == null || term.hasEnded()) {
      workerCount--;
      return;
    }
    CompletableFuture<Void> repair = term.yieldLoop().thenCompose(_ -> repairSlices(queryId, 0));
    term.logFailure(repair, "repairing the result of query %016x".formatted(queryId));
    repair.whenComplete((_, failure) -> repairNextQuery());
  }

  private CompletableFuture<Void> repairSlices(long queryId, int firstIndex) {
    QueryRecord query =
        term.getCatalog().findQuery(queryId).filter(ResultCollector::isRetained).orElse(null);
    if (query == null) {
      return CompletableFuture.completedFuture(null);
    }
    CheckpointQuery.Builder update =
        CheckpointQuery.newBuilder()
            .setQueryId(queryId)
            .setEpoch(query.getEpoch())
            .setShape(query.getShape());
    List<CompletableFuture<?>> transfers = new ArrayList<>();
    int index = firstIndex;
    while (index < query.getSlicesCount()
        && transfers.size() + update.getSlicesCount() < TRANSFERS_PER_QUERY) {
      SliceResult slice = query.getSlices(index++);
      if (slice.getLength() > 0
          && getCopies(slice, this::isIntact).size()
              < getRequiredCopyCount(query, slice, COPY_DELAY_MILLIS)) {
        startTransfer(query, slice, update, transfers);
      } else if (slice.getLength() > 0
          && !getNodes(slice.getCopiesList(), Node::isDraining).isEmpty()) {
        // The other copies have become intact without a transfer, as when their node has returned.
        update.addSlices(dropSurplusCopies(slice, slice.getCopiesList()));
      }
    }
    if (transfers.isEmpty() && update.getSlicesCount() == 0) {
      return CompletableFuture.completedFuture(null);
    }
    int nextIndex = index;
    CompletableFuture<Void> allTransfers =
        CompletableFuture.allOf(transfers.toArray(CompletableFuture<?>[]::new));
    term.logFailure(allTransfers, "copying slices of query %016x".formatted(queryId));
    return allTransfers
        .exceptionally(failure -> null)
        .thenCompose(
            _ ->
                update.getSlicesCount() == 0
                    ? CompletableFuture.completedFuture(null)
                    : term.submit(Command.newBuilder().setCheckpointQuery(update)))
        .thenCompose(_ -> repairSlices(queryId, nextIndex));
  }

  /** A node that restarted is the preferred target: it fetches nothing if it kept its copy. */
  private void startTransfer(
      QueryRecord query,
      SliceResult slice,
      CheckpointQuery.Builder update,
      List<CompletableFuture<?>> transfers) {
    List<Node> sources = getNodes(slice.getCopiesList(), Node::isLive);
    if (sources.isEmpty()) {
      recordOutcome(query, slice, "no live node has a copy");
      recomputeIfLost(query, slice);
      return;
    }
    List<Node> restarted = getNodes(getCopies(slice, copy -> !isIntact(copy)), Permission.SCHEDULE);
    Node target =
        restarted.isEmpty()
            ? placement
                .getPolicy()
                .chooseTarget(
                    placement.getPackCandidates(slice.getLength()).stream()
                        .filter(node -> !eviction.hasRecentEviction(node))
                        .toList(),
                    getNodes(getCopies(slice, this::isIntact), node -> true),
                    node -> true)
            : restarted.get(term.getRandom().nextInt(restarted.size()));
    if (target == null) {
      return;
    }
    BlobId blob = BlobMessages.createPackId(query.getShape().getPlanHash(), slice.getSlice());
    transfers.add(
        blobs
            .copyBlob(blob, slice.getLength(), sources, target)
            .whenComplete(
                (_, failure) -> {
                  recordOutcome(
                      query,
                      slice,
                      failure == null ? null : KelvinException.from(failure).getMessage());
                  if (failure != null
                      && KelvinException.from(failure).getCode() == ErrorCode.DATA_UNAVAILABLE) {
                    recomputeIfLost(query, slice);
                  }
                })
            .thenAccept(
                copy -> {
                  update.addSlices(addCopy(slice, copy));
                  nextPassMillis = term.getMillis();
                }));
  }

  /** No live node has an intact copy. The slice is lost unless another node may still return. */
  private void recomputeIfLost(QueryRecord query, SliceResult slice) {
    boolean isLost =
        getNodes(slice.getCopiesList(), node -> !node.isLive()).stream()
            .allMatch(membership::isLastinglyUnavailable);
    if (!isLost || !tryRecompute.test(query.getSpec().getQueryId(), slice)) {
      if (isLost) {
        // The recomputation has only been postponed.
        recordOutcome(query, slice, null);
      }
      nextPassMillis = Math.min(nextPassMillis, term.getMillis() + CHECK_INTERVAL_MILLIS);
    }
  }

  private void recordOutcome(QueryRecord query, SliceResult slice, @Nullable String failure) {
    long queryId = query.getSpec().getQueryId();
    if (failure != null) {
      failures.computeIfAbsent(queryId, _ -> new HashMap<>()).put(slice.getSlice(), failure);
    } else if (failures.containsKey(queryId)) {
      failures.get(queryId).remove(slice.getSlice());
    }
  }

  /** Returns the slice with {@code added}. */
  private SliceResult addCopy(SliceResult slice, BlobCopy added) {
    List<BlobCopy> copies = new ArrayList<>(slice.getCopiesList());
    copies.replaceAll(copy -> copy.getNodeId().equals(added.getNodeId()) ? added : copy);
    if (!copies.contains(added)) {
      copies.add(added);
    }
    return dropSurplusCopies(slice, copies);
  }

  /** Returns the slice with {@code copies}; others are dropped only once two are intact. */
  private SliceResult dropSurplusCopies(SliceResult slice, List<BlobCopy> copies) {
    List<BlobCopy> intactCopies = copies.stream().filter(this::isIntact).toList();
    return slice.toBuilder()
        .clearCopies()
        .addAllCopies(intactCopies.size() >= MIN_REPLICA_COUNT ? intactCopies : copies)
        .build();
  }

  private boolean isIntact(BlobCopy copy) {
    Node node = membership.findNode(copy.getNodeId());
    if (node == null || node.isDraining()) {
      return false;
    }
    return node.isLive()
        ? node.getIncarnation() == copy.getIncarnation()
        : membership.isInRepairGrace(node);
  }

  private static List<BlobCopy> getCopies(SliceResult slice, Predicate<BlobCopy> filter) {
    return slice.getCopiesList().stream().filter(filter).toList();
  }

  private List<Node> getNodes(List<BlobCopy> copies, Predicate<Node> filter) {
    return membership.findNodes(copies).stream().filter(filter).toList();
  }
}
