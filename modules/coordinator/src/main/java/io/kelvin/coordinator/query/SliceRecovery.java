package io.kelvin.coordinator.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.replication.ResultCollector;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.BlobMessages;
import io.kelvin.protocol.QueryIds;
import io.kelvin.protocol.QuerySpecs;
import io.kelvin.protocol.proto.BlobId;
import io.kelvin.protocol.proto.CheckpointQuery;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommandResult;
import io.kelvin.protocol.proto.FinishQueryRequest;
import io.kelvin.protocol.proto.PackReplacement;
import io.kelvin.protocol.proto.PlanShape;
import io.kelvin.protocol.proto.QueryPhase;
import io.kelvin.protocol.proto.QueryRecord;
import io.kelvin.protocol.proto.RecoverSliceRequest;
import io.kelvin.protocol.proto.RecoverSliceResponse;
import io.kelvin.protocol.proto.SliceResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has slices recomputed of which no copy can be read. The driver of a running query learns of them
 * in the responses to its reports. A query that has succeeded gets a driver again, which is given
 * the other slices as finished. See journal/result-recovery.md.
 */
public final class SliceRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(SliceRecovery.class);

  private static final long HOLD_MILLIS = 1_000;
  private static final long CHECK_INTERVAL_MILLIS = 1_000;
  private static final long SCAN_INTERVAL_MILLIS = 10_000;

  /** For this long after a failure, readers get its error, and no recomputation starts. */
  private static final long RETRY_DELAY_MILLIS = 5_000;

  private static final long HISTORY_RETENTION_MILLIS = 600_000;

  /** A recomputation that no reader waits for is not repeated for this long if it did not help. */
  private static final long BACKGROUND_RETRY_DELAY_MILLIS = 120_000;

  /**
   * Clients are not told to wait for a slice whose new pack was unreadable at once, on a node that
   * had not failed, more often than this in a row.
   */
  private static final int MAX_EXPECTED_LOSS_COUNT = 3;

  /** A waiting reader reports an unreadable pack within this time. */
  private static final long LOSS_REPORT_MILLIS = 60_000;

  /** Readers wait for missing nodes for the outage timeout, or for this long if that is more. */
  private static final long MIN_NODE_WAIT_MILLIS = 600_000;

  /** No recomputation that no reader waits for starts while this many are in progress. */
  private static final int MAX_BACKGROUND_COUNT = 2;

  /**
   * A lack of working compute nodes says nothing about the tiles, so it is final only if it lasts.
   *
   * @param startMillis since when consecutive recomputations have lacked nodes
   */
  private record Failure(
      String message, boolean isFinal, long startMillis, long millis, long membersVersion) {}

  /** The recent recomputations of one query. */
  private final class History {
    final RecomputedPacks packs = new RecomputedPacks(term, membership);
    final Map<Integer, Integer> lossCounts = new HashMap<>();
    final Set<String> unreadablePackNodeIds = new TreeSet<>();
    @Nullable Failure failure;

    /** Whether the latest recomputation failed because compute nodes exited under it. */
    boolean hasCausedExits;

    /** The record before the latest recomputation that had another plan. */
    @Nullable QueryRecord replacedRecord;

    long lastUseMillis;

    /** When a recomputation last started or was seen in progress. */
    long lastRecomputationMillis;

    boolean isLostTooOften(SliceResult slice) {
      return lossCounts.getOrDefault(slice.getSlice(), 0) > MAX_EXPECTED_LOSS_COUNT;
    }
  }

  private final LeaderTerm term;
  private final Membership membership;
  private final QueryTable table;
  private final DriverSupervisor drivers;
  private final BiConsumer<ActiveQuery, KelvinException> failureHandler;
  private final Map<Long, History> histories = new HashMap<>();

  SliceRecovery(
      LeaderTerm term,
      Membership membership,
      QueryTable table,
      DriverSupervisor drivers,
      BiConsumer<ActiveQuery, KelvinException> failureHandler) {
    this.term = term;
    this.membership = membership;
    this.table = table;
    this.drivers = drivers;
    this.failureHandler = failureHandler;
    table.setRecomputationWaitReasons(this::getWaitReason);
    term.schedulePeriodic(CHECK_INTERVAL_MILLIS, this::removeExpiredState);
  }

  /** Answers a relay that could read no copy of a slice. */
  public CompletableFuture<RecoverSliceResponse> recoverSlice(RecoverSliceRequest request) {
    BlobId blob = request.getBlob();
    QueryRecord record = findRecord(blob.getId());
    SliceResult slice = record == null ? null : findSlice(record, blob);
    if (record == null || slice == null) {
      return completedFuture(describeUnknownBlob(blob));
    }
    forgetOldLosses(record.getSpec().getQueryId());
    if (request.hasLostResult() && !slice.equals(request.getLostResult())) {
      return completedFuture(createResponse(slice));
    }
    Set<String> unreachable = new HashSet<>(request.getUnreachableAddressesList());
    membership
        .getNodes(node -> node.getState() == Node.State.DEAD)
        .forEach(node -> unreachable.add(node.getAddress()));
    if (!getAddresses(slice).stream()
        .allMatch(
            address ->
                unreachable.contains(address)
                    || request.getLackingAddressesList().contains(address))) {
      return completedFuture(createResponse(slice));
    }
    long queryId = record.getSpec().getQueryId();
    ActiveQuery query = recomputeSlice(record, blob.getId(), slice, unreachable);
    CompletableFuture<?> change =
        query == null ? delayNextPoll(queryId) : table.awaitChange(query, true, HOLD_MILLIS);
    return change.thenApply(_ -> describeOutcome(queryId, blob, slice));
  }

  /** Without the delay, each reader would poll 50 times a second while nothing can start. */
  private CompletableFuture<?> delayNextPoll(long queryId) {
    Failure failure = findFailure(queryId, RETRY_DELAY_MILLIS);
    return failure != null && failure.isFinal()
        ? completedFuture(queryId)
        : CompletableFuture.runAsync(
            term::checkNotEnded, action -> term.getLoop().schedule(HOLD_MILLIS, action));
  }

  /** Recomputes a lost slice that no reader waits for; returns false if it has to be postponed. */
  public boolean tryRecomputeSlice(long queryId, SliceResult lost) {
    QueryRecord record =
        term.getCatalog().findQuery(queryId).filter(ResultCollector::isRetained).orElse(null);
    if (record == null || findFailure(queryId, BACKGROUND_RETRY_DELAY_MILLIS) != null) {
      return true;
    }
    History history = histories.get(queryId);
    if (history != null && history.hasCausedExits) {
      history.lastUseMillis = term.getMillis();
      return true;
    }
    if (history != null
        && history.isLostTooOften(lost)
        && term.getMillis() - history.lastUseMillis < BACKGROUND_RETRY_DELAY_MILLIS) {
      return true;
    }
    if (table.findActiveQuery(queryId) == null
        && listRecomputations().size() >= MAX_BACKGROUND_COUNT) {
      return false;
    }
    return recomputeSlice(record, record.getShape().getPlanHash(), lost, Set.of()) != null;
  }

  /** Lets recomputations start again at once, after an upload has restored a tile. */
  public void forgetFailures() {
    histories.values().stream()
        .filter(history -> !history.hasCausedExits)
        .forEach(history -> history.failure = null);
  }

  /** Returns whether a driver is recomputing slices of the published result of {@code queryId}. */
  public boolean isRecomputing(long queryId) {
    ActiveQuery query = table.findActiveQuery(queryId);
    return query != null && query.isRecomputation;
  }

  /** Returns the error of the latest recomputation if readers retry it, or the empty string. */
  private String getWaitReason(long queryId) {
    Failure failure = findFailure(queryId, HISTORY_RETENTION_MILLIS);
    return failure == null || failure.isFinal()
        ? ""
        : "waiting to recompute lost slices: " + failure.message();
  }

  /** Returns whether the slice with {@code sliceIndex} of that plan awaits its recomputation. */
  public boolean isSliceLost(long queryId, long planHash, int sliceIndex) {
    ActiveQuery query = table.findActiveQuery(queryId);
    return query != null
        && query.slices.getShape().getPlanHash() == planHash
        && query.slices.isLost(sliceIndex);
  }

  /** Verifies the new packs of those {@code slices} that have been lost repeatedly. */
  void verifyPacks(long queryId, PlanShape shape, List<SliceResult> slices) {
    History history = histories.get(queryId);
    if (history != null) {
      slices.stream()
          .filter(slice -> history.lossCounts.getOrDefault(slice.getSlice(), 0) > 1)
          .forEach(slice -> history.packs.verifyPack(shape.getPlanHash(), slice));
    }
  }

  /** Records the end of a recomputation, and returns the query's record afterwards. */
  CompletableFuture<QueryRecord> commitEnd(FinishQueryRequest request) {
    long queryId = request.getQueryId();
    History history = getHistory(queryId);
    if (request.getErrorCode().isEmpty()) {
      history.failure = null;
      history.hasCausedExits = false;
      verifyPacks(queryId, request.getShape(), request.getSlicesList());
      QueryRecord earlier = table.getRecord(queryId);
      if (earlier.getShape().getPlanHash() != request.getShape().getPlanHash()) {
        history.replacedRecord = earlier;
      }
      return SliceCommits.stageSlices(term, request, this::commitRecomputation);
    }
    LOG.warn(
        "query {}: the recomputation failed: {}",
        QueryIds.format(queryId),
        request.getErrorMessage());
    ActiveQuery query = table.findActiveQuery(queryId);
    history.hasCausedExits =
        query != null && (MemoryFailures.hasReachedLimit(query) || query.crashes.hasFailedQuery());
    long nowMillis = term.getMillis();
    boolean lacksNodes = request.getErrorCode().equals(ErrorCode.INSUFFICIENT_NODES.getWireName());
    long startMillis = lacksNodes && query != null ? findNodeWaitStart(query, history) : nowMillis;
    long maxWaitMillis =
        Math.max(MIN_NODE_WAIT_MILLIS, term.getOptions().absenceTimeouts().outageMillis());
    boolean isFinal = !lacksNodes || nowMillis - startMillis > maxWaitMillis;
    history.failure =
        new Failure(
            request.getErrorMessage(), isFinal, startMillis, nowMillis, membership.getVersion());
    return term.yieldLoop().thenApply(_ -> table.getRecord(queryId));
  }

  /** Returns since when {@code query} and the recomputations just before it have lacked nodes. */
  private long findNodeWaitStart(ActiveQuery query, History history) {
    long sinceMillis = Math.max(query.withoutDriverSinceMillis, query.withoutExecutorSinceMillis);
    long waitMillis =
        sinceMillis < 0 ? 0 : membership.getDetector().getObservedMillis() - sinceMillis;
    long startMillis = term.getMillis() - waitMillis;
    Failure previous = history.failure;
    return previous != null && startMillis - previous.millis() < LOSS_REPORT_MILLIS
        ? previous.startMillis()
        : startMillis;
  }

  private CompletableFuture<QueryRecord> commitRecomputation(FinishQueryRequest request) {
    CheckpointQuery.Builder command =
        CheckpointQuery.newBuilder()
            .setQueryId(request.getQueryId())
            .setEpoch(request.getEpoch())
            .setShape(request.getShape())
            .setStagedSliceCount(request.getStagedSliceCount())
            .addAllSlices(request.getSlicesList());
    return term.submit(Command.newBuilder().setFinishRecomputation(command))
        .thenApply(CommandResult::getQuery);
  }

  /**
   * Returns the query that recomputes {@code lost} and the slices whose copies are all at {@code
   * unreachableAddresses}, or null if none can start now.
   */
  private @Nullable ActiveQuery recomputeSlice(
      QueryRecord record, long planHash, SliceResult lost, Set<String> unreachableAddresses) {
    long queryId = record.getSpec().getQueryId();
    History history = getHistory(queryId);
    ActiveQuery query = table.findActiveQuery(queryId);
    if (query != null) {
      // A recomputation with another plan, as after an upgrade, replaces every slice anyway.
      if (query.slices.getShape().getPlanHash() == planHash) {
        // A query would never end if each new pack were as unreachable as the last.
        markLostSlices(
            query,
            history,
            findLostSlices(query, lost, unreachableAddresses).stream()
                .filter(slice -> !history.isLostTooOften(slice) || haveHoldersFailed(slice))
                .toList());
      }
      return query;
    }
    boolean mayStart =
        ResultCollector.isRetained(record) && findFailure(queryId, RETRY_DELAY_MILLIS) == null;
    Node driver = mayStart ? drivers.chooseNode(List.of()) : null;
    if (driver == null) {
      return null;
    }
    query =
        new ActiveQuery(
            record,
            membership.getDetector().getObservedMillis(),
            term.getLayoutPins().pinLayout(QuerySpecs.getDataset(record.getSpec())));
    markLostSlices(query, history, findLostSlices(query, lost, unreachableAddresses));
    table.addQuery(query);
    drivers.assignDriver(query, driver.toCopy());
    return query;
  }

  /**
   * Returns {@code reported}, unless it has a newer result, and the other slices on unreachable
   * nodes, which readers would otherwise find one timeout after another. The plan is scanned for
   * those once per {@link #SCAN_INTERVAL_MILLIS}, and for each new address.
   */
  private List<SliceResult> findLostSlices(
      ActiveQuery query, SliceResult reported, Set<String> unreachableAddresses) {
    if (term.getMillis() - query.lossScanMillis > SCAN_INTERVAL_MILLIS) {
      query.lossScanAddresses.clear();
    }
    if (!query.lossScanAddresses.addAll(unreachableAddresses)) {
      return reported.equals(query.slices.findSlice(reported.getSlice()))
          ? List.of(reported)
          : List.of();
    }
    query.lossScanMillis = term.getMillis();
    return query.slices.getSlicesAfter(0).stream()
        .filter(
            slice ->
                slice.equals(reported)
                    || (slice.getLength() > 0
                        && unreachableAddresses.containsAll(getAddresses(slice))))
        .toList();
  }

  private void markLostSlices(ActiveQuery query, History history, List<SliceResult> lostSlices) {
    long queryId = query.getId();
    List<Integer> indices = new ArrayList<>();
    for (SliceResult slice : lostSlices) {
      if (slice.getLength() > 0 && !query.slices.isLost(slice.getSlice())) {
        query.slices.markLost(slice);
        indices.add(slice.getSlice());
        history.lastRecomputationMillis = term.getMillis();
        if (haveHoldersFailed(slice)) {
          history.lossCounts.remove(slice.getSlice());
        } else {
          slice
              .getCopiesList()
              .forEach(copy -> history.unreadablePackNodeIds.add(copy.getNodeId()));
        }
        query.isRecoveryFailing |=
            history.lossCounts.merge(slice.getSlice(), 1, Integer::sum) > MAX_EXPECTED_LOSS_COUNT;
        history.packs.checkForDamage(slice, () -> resetLossCount(queryId, slice));
      }
    }
    query.unreadablePackNodeIds = List.copyOf(history.unreadablePackNodeIds);
    if (!indices.isEmpty()) {
      LOG.warn(
          "query {}: recomputing the {} slices {}, of which no copy is readable",
          query.getIdText(),
          query.isRecomputation ? "published" : "finished",
          indices);
    }
  }

  /**
   * The last recomputation of {@code lost} has helped, so its present loss is the first in a row.
   */
  private void resetLossCount(long queryId, SliceResult lost) {
    History history = getHistory(queryId);
    history.lossCounts.put(lost.getSlice(), 1);
    ActiveQuery query = table.findActiveQuery(queryId);
    if (query != null && query.isRecoveryFailing) {
      query.isRecoveryFailing =
          Collections.max(history.lossCounts.values()) > MAX_EXPECTED_LOSS_COUNT;
    }
  }

  /** Returns whether every process that stored the pack has died, which explains its loss. */
  private boolean haveHoldersFailed(SliceResult slice) {
    return slice.getCopiesList().stream()
        .allMatch(
            copy -> {
              Node node = membership.findNode(copy.getNodeId());
              return node == null
                  || node.getState() == Node.State.DEAD
                  || node.getIncarnation() != copy.getIncarnation();
            });
  }

  private RecoverSliceResponse describeOutcome(long queryId, BlobId blob, SliceResult lost) {
    SliceResult slice = findSlice(table.getRecord(queryId), blob);
    if (slice != null && !slice.equals(lost)) {
      return createResponse(slice);
    }
    Failure failure = findFailure(queryId, RETRY_DELAY_MILLIS);
    if (failure != null && failure.isFinal()) {
      throw new KelvinException(
          ErrorCode.DATA_UNAVAILABLE,
          "no copy of slice %d of the result is readable, and its recomputation failed: %s"
              .formatted(lost.getSlice(), failure.message()));
    }
    return RecoverSliceResponse.newBuilder().setLostResult(lost).build();
  }

  /** Names the packs that have replaced {@code blob}, whose blocks a new plan keeps. */
  private RecoverSliceResponse describeUnknownBlob(BlobId blob) {
    RecoverSliceResponse.Builder response = RecoverSliceResponse.newBuilder().setIsUnknown(true);
    for (History history : histories.values()) {
      QueryRecord replaced = history.replacedRecord;
      if (replaced == null || replaced.getShape().getPlanHash() != blob.getId()) {
        continue;
      }
      QueryRecord current =
          term.getCatalog()
              .findQuery(replaced.getSpec().getQueryId())
              .filter(ResultCollector::isRetained)
              .orElse(null);
      SliceResult slice = findSlice(replaced, blob);
      if (current != null && slice != null) {
        response.setReplacement(findOverlappingPacks(current, slice));
      }
    }
    return response.build();
  }

  private PackReplacement findOverlappingPacks(QueryRecord record, SliceResult replaced) {
    PackReplacement.Builder replacement = PackReplacement.newBuilder();
    for (SliceResult slice : record.getSlicesList()) {
      if (slice.getLength() > 0
          && slice.getFirstBlock() < replaced.getFirstBlock() + replaced.getBlockCount()
          && replaced.getFirstBlock() < slice.getFirstBlock() + slice.getBlockCount()) {
        replacement
            .addPacksBuilder()
            .setBlob(BlobMessages.createPackId(record.getShape().getPlanHash(), slice.getSlice()))
            .addAllAddresses(getAddresses(slice));
      }
    }
    return replacement.build();
  }

  private @Nullable QueryRecord findRecord(long planHash) {
    for (ActiveQuery query : table.getActiveQueries()) {
      if (query.slices.getShape().getPlanHash() == planHash) {
        return table.getRecord(query.getId());
      }
    }
    return term.getCatalog().getQueries().stream()
        .filter(record -> record.getShape().getPlanHash() == planHash)
        .findFirst()
        .orElse(null);
  }

  /** Returns the latest result of the slice, or fails with CONFLICT if nobody may read it. */
  private @Nullable SliceResult findSlice(QueryRecord record, BlobId blob) {
    long queryId = record.getSpec().getQueryId();
    if (record.getPhase() != QueryPhase.QUERY_PHASE_ACTIVE && !ResultCollector.isRetained(record)) {
      throw new KelvinException(
          ErrorCode.CONFLICT,
          "query %s has failed or was cancelled, or its result was released or has expired"
              .formatted(QueryIds.format(queryId)));
    }
    ActiveQuery query = table.findActiveQuery(queryId);
    if (query != null && query.slices.getShape().getPlanHash() == blob.getId()) {
      return query.slices.findSlice(blob.getPart());
    }
    if (record.getShape().getPlanHash() != blob.getId()) {
      return null;
    }
    // A published result has every slice at its index; a checkpoint has only the finished ones.
    int index = blob.getPart();
    return index >= 0
            && index < record.getSlicesCount()
            && record.getSlices(index).getSlice() == index
        ? record.getSlices(index)
        : record.getSlicesList().stream()
            .filter(slice -> slice.getSlice() == index)
            .findFirst()
            .orElse(null);
  }

  /**
   * A failure is obsolete once a node has changed its state, unless the recomputation caused that.
   */
  private @Nullable Failure findFailure(long queryId, long maxAgeMillis) {
    History history = histories.get(queryId);
    if (history == null) {
      return null;
    }
    Failure failure = history.failure;
    return failure != null
            && (history.hasCausedExits || failure.membersVersion() == membership.getVersion())
            && term.getMillis() - failure.millis() < maxAgeMillis
        ? failure
        : null;
  }

  /** The last recomputation has helped if no reader has reported its packs since. */
  private void forgetOldLosses(long queryId) {
    History history = histories.get(queryId);
    if (history != null
        && term.getMillis() - history.lastRecomputationMillis > LOSS_REPORT_MILLIS) {
      history.lossCounts.clear();
      history.unreadablePackNodeIds.clear();
      ActiveQuery query = table.findActiveQuery(queryId);
      if (query != null) {
        query.isRecoveryFailing = false;
      }
    }
  }

  private History getHistory(long queryId) {
    History history = histories.computeIfAbsent(queryId, _ -> new History());
    history.lastUseMillis = term.getMillis();
    return history;
  }

  private void removeExpiredState() {
    histories
        .values()
        .removeIf(history -> term.getMillis() - history.lastUseMillis > HISTORY_RETENTION_MILLIS);
    for (ActiveQuery query : table.getActiveQueries()) {
      if (query.isRecomputation || !query.slices.getLostSlices().isEmpty()) {
        getHistory(query.getId()).lastRecomputationMillis = term.getMillis();
      }
    }
    for (ActiveQuery query : listRecomputations()) {
      if (!ResultCollector.isRetained(table.getRecord(query.getId()))) {
        failureHandler.accept(
            query, new KelvinException(ErrorCode.CONFLICT, "the result has expired"));
      }
    }
  }

  private List<ActiveQuery> listRecomputations() {
    return table.getActiveQueries().stream().filter(query -> query.isRecomputation).toList();
  }

  private RecoverSliceResponse createResponse(SliceResult slice) {
    return RecoverSliceResponse.newBuilder().addAllAddresses(getAddresses(slice)).build();
  }

  private List<String> getAddresses(SliceResult slice) {
    return membership.findNodes(slice.getCopiesList()).stream().map(Node::getAddress).toList();
  }
}
