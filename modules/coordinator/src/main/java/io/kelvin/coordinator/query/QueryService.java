package io.kelvin.coordinator.query;

import io.kelvin.catalog.Catalog;
import io.kelvin.coordinator.admission.Admission;
import io.kelvin.coordinator.membership.FailureDetector;
import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.replication.ResultCollector;
import io.kelvin.coordinator.term.LayoutPins;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.core.Query;
import io.kelvin.planner.Feasibility;
import io.kelvin.planner.QueryModel;
import io.kelvin.protocol.DriverMethods;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.QueryIds;
import io.kelvin.protocol.QuerySpecs;
import io.kelvin.protocol.proto.AcceptQuery;
import io.kelvin.protocol.proto.CancelQuery;
import io.kelvin.protocol.proto.CheckpointQuery;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommandResult;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.protocol.proto.ExplainResponse;
import io.kelvin.protocol.proto.FinishQueryRequest;
import io.kelvin.protocol.proto.ListFinishedSlicesRequest;
import io.kelvin.protocol.proto.ListFinishedSlicesResponse;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.QueryPhase;
import io.kelvin.protocol.proto.QueryRecord;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.ReportProgressRequest;
import io.kelvin.protocol.proto.ReportProgressResponse;
import io.kelvin.protocol.proto.Reservation;
import io.kelvin.protocol.proto.ReserveMemoryRequest;
import io.kelvin.protocol.proto.ReserveMemoryResponse;
import io.kelvin.transport.Failures;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The lifecycle of queries: acceptance, the driver's calls, checkpoints, and every way to end. */
public final class QueryService {
  private static final Logger LOG = LoggerFactory.getLogger(QueryService.class);

  static final long CHECKPOINT_INTERVAL_MILLIS = 2_000;
  private static final long EXPLAIN_TIMEOUT_MILLIS = 30_000;
  private static final int EXPLAIN_ATTEMPT_COUNT = 3;

  /** The time that a driver gets to find a new leader, beyond its silence timeout. */
  private static final long FAILOVER_GRACE_MILLIS = 1_500;

  /** A driver that has listed an ended layout may go on, unless it stalls for this long. */
  private static final long LAYOUT_STALL_MILLIS = 3_000;

  /** The errors of a driver whose layout has ended: it cannot be listed, or its files are lost. */
  private static final Set<String> LAYOUT_ERROR_CODES =
      Stream.of(ErrorCode.CONFLICT, ErrorCode.DATA_UNAVAILABLE, ErrorCode.CORRUPT_DATA)
          .map(ErrorCode::getWireName)
          .collect(Collectors.toUnmodifiableSet());

  private final LeaderTerm term;
  private final Membership membership;
  private final Admission admission;
  private final ResultCollector results;
  private final QueryTable table;
  private final DriverSupervisor drivers;
  private final SliceRecovery recovery;
  private final MemoryFailures memoryFailures;
  private final SliceBudget sliceBudget;
  private final UserLimitChecker userLimits;
  private final IdenticalQueries identicalQueries;

  /** The user of each acceptance whose commit is in flight. */
  private final List<String> acceptingUsers = new ArrayList<>();

  public QueryService(
      LeaderTerm term, Membership membership, Admission admission, ResultCollector results) {
    this.term = term;
    this.membership = membership;
    this.admission = admission;
    this.results = results;
    table = new QueryTable(term, admission);
    identicalQueries = new IdenticalQueries(term, table);
    sliceBudget = new SliceBudget(term, table.getActiveQueries());
    CrashSuspects suspects =
        new CrashSuspects(
            term,
            membership,
            table.getActiveQueries(),
            query -> query.isStartDeferred || table.findMemoryWait(query) != null,
            this::failQuery);
    drivers =
        new DriverSupervisor(
            term,
            membership,
            admission,
            table.getActiveQueries(),
            suspects::recordStall,
            this::failQuery);
    memoryFailures =
        new MemoryFailures(term, membership, table.getActiveQueries(), this::failQuery);
    userLimits = new UserLimitChecker(term, table.getActiveQueries(), this::failQuery);
    admission.setMaxRunningCounts(userLimits::getMaxRunningCount);
    recovery = new SliceRecovery(term, membership, table, drivers, this::failQuery);
    for (QueryRecord record : term.getCatalog().getActiveQueries()) {
      ActiveQuery query = new ActiveQuery(record, getObservedMillis() + FAILOVER_GRACE_MILLIS);
      suspects.restoreIncidents(query, record);
      table.addQuery(query);
    }
    results.startSweeps(this::getActivePlanHashes);
    term.schedulePeriodic(FailureDetector.TICK_MILLIS, drivers::checkDrivers);
    term.schedulePeriodic(FailureDetector.TICK_MILLIS, suspects::checkNodes);
    term.schedulePeriodic(UserLimitChecker.INTERVAL_MILLIS, userLimits::failOverdueQueries);
    term.schedulePeriodic(
        CHECKPOINT_INTERVAL_MILLIS, () -> table.getActiveQueries().forEach(this::checkpointQuery));
  }

  public QueryTable getTable() {
    return table;
  }

  public IdenticalQueries getIdenticalQueries() {
    return identicalQueries;
  }

  public SliceRecovery getRecovery() {
    return recovery;
  }

  /** Ends the long polls, once the term has ended. */
  public void close() {
    List.copyOf(table.getActiveQueries()).forEach(ActiveQuery::wakeAllWatchers);
  }

  /** Accepts a query without a timeout. */
  public CompletableFuture<QueryRecord> submitQuery(
      Query query, String user, String idempotencyKey) {
    return submitQuery(query, user, idempotencyKey, 0);
  }

  /**
   * Accepts a query with one commit, which fixes its snapshot and its first driver. The caller
   * confirms the leadership before it passes on a rejection. A known {@code idempotencyKey} of the
   * user returns that query, or is a conflict if that is another query.
   */
  public CompletableFuture<QueryRecord> submitQuery(
      Query query, String user, String idempotencyKey, int timeoutSeconds) {
    if (timeoutSeconds > 0) {
      FeatureLevels.checkEnabled(
          "timeout_seconds", FeatureLevels.USER_LIMITS, term.getCatalog().getFeatureLevel());
    }
    Optional<QueryRecord> known = term.getCatalog().findQuery(user, idempotencyKey);
    if (known.isPresent()) {
      return CompletableFuture.completedFuture(checkSameQuery(known.get(), query));
    }
    AcceptQuery.Builder command =
        createAcceptance(query, user)
            .setIdempotencyKey(idempotencyKey)
            .setTimeoutSeconds(timeoutSeconds)
            .setQueryFingerprint(query.fingerprint());
    return narrowRadii(query, command, () -> acceptQuery(query, command));
  }

  /** Returns {@code action}'s result, after setting the footprint radii of {@code command}. */
  private <T> CompletableFuture<T> narrowRadii(
      Query query, AcceptQuery.Builder command, Supplier<CompletableFuture<T>> action) {
    Catalog catalog = term.getCatalog();
    if (!query.grid().hasFootprints() || catalog.getFeatureLevel() < FeatureLevels.QUERY_RADII) {
      return action.get();
    }
    return term.runRead(catalog.startRadiusScan(catalog.createSpec(command.build())))
        .thenAccept(command::setFootprintRadii)
        .thenCompose(_ -> action.get());
  }

  private CompletableFuture<QueryRecord> acceptQuery(Query query, AcceptQuery.Builder command) {
    String user = command.getUser();
    Feasibility.check(
        QueryModel.create(term.getCatalog().createSpec(command.build()), query),
        getUsableNodes(),
        countAwaitedNodes(),
        term.getOptions().maxResultBytes());
    CoordinateLimit.checkSize(query, term.getOptions().getMemory());
    checkQueueLength(user);
    RecordBudget.applyLimits(term, command);
    Node node = chooseComputeNode();
    acceptingUsers.add(user);
    return term.submit(Command.newBuilder().setAcceptQuery(command.setDriver(node.toCopy())))
        .whenComplete((result, failure) -> acceptingUsers.remove(user))
        .thenApply(result -> checkSameQuery(startQuery(result.getQuery()), query));
  }

  private static QueryRecord checkSameQuery(QueryRecord record, Query query) {
    if (record.hasQueryFingerprint()
        ? record.getQueryFingerprint() != query.fingerprint()
        : !QuerySpecs.decodeQueryJson(record.getSpec()).equals(query.json())) {
      throw new KelvinException(
          ErrorCode.CONFLICT,
          "Idempotency-Key %s belongs to query %s, which differs from this one; use a new key for each query"
              .formatted(
                  Json.describe(record.getIdempotencyKey()),
                  QueryIds.format(record.getSpec().getQueryId())));
    }
    return record;
  }

  /**
   * Returns a compute node's explanation, as JSON, or refuses a query that is too large to plan.
   */
  public CompletableFuture<String> explainQuery(Query query, String user) {
    AcceptQuery.Builder command = createAcceptance(query, user);
    return narrowRadii(
        query, command, () -> explainSpec(query, term.getCatalog().createSpec(command.build())));
  }

  private CompletableFuture<String> explainSpec(Query query, QuerySpec spec) {
    Feasibility.checkSize(
        QueryModel.create(spec, query), getUsableNodes(), term.getOptions().maxResultBytes());
    LayoutPins.Pin pin = term.getLayoutPins().pinLayout(query.dataset());
    return Failures.capture(() -> requestExplanation(spec, new ArrayList<>()))
        .whenComplete((_, _) -> pin.close());
  }

  /**
   * Returns a lightly loaded compute node. Without one, fails with UNAVAILABLE while one may be
   * restarting, and then with INSUFFICIENT_NODES.
   */
  public Node chooseComputeNode() {
    return chooseComputeNode(List.of());
  }

  private Node chooseComputeNode(List<String> avoidedNodeIds) {
    Node node = drivers.chooseNode(avoidedNodeIds);
    if (node == null) {
      throw drivers.createNoNodeError(
          membership.hasRestartingComputeNode()
              ? ErrorCode.UNAVAILABLE
              : ErrorCode.INSUFFICIENT_NODES);
    }
    return node;
  }

  /** Cancels an active query, or releases the result of one that succeeded. */
  public CompletableFuture<QueryRecord> cancelQuery(long queryId) {
    QueryRecord before = table.getRecord(queryId);
    return term.submit(
            Command.newBuilder().setCancelQuery(CancelQuery.newBuilder().setQueryId(queryId)))
        .thenApply(
            result -> {
              if (ResultCollector.isRetained(before)) {
                results.deleteResult(before.getShape().getPlanHash(), before.getSlicesList());
              }
              endQuery(result.getQuery(), true);
              return result.getQuery();
            });
  }

  /** Cancels the queries of {@code user} that are queued or running. Their results stay. */
  public CompletableFuture<Void> cancelQueriesOf(String user) {
    return CompletableFuture.allOf(
        List.copyOf(table.getActiveQueries()).stream()
            .filter(query -> query.spec.getUser().equals(user) && !query.isRecomputation)
            .map(query -> cancelQuery(query.getId()))
            .toArray(CompletableFuture[]::new));
  }

  public CompletableFuture<ReserveMemoryResponse> reserveMemory(ReserveMemoryRequest request) {
    ActiveQuery query = table.findActiveQuery(request.getQueryId());
    if (query == null || query.epoch != request.getEpoch() || query.isEnding) {
      return rejectDriver(request.getQueryId(), request.getEpoch());
    }
    if (query.crashes.isSuspended()) {
      admission.abortQuery(query.getId());
      return postponeReservation();
    }
    if (!sliceBudget.tryReserveSlices(query, request.getPlannedSliceCount())) {
      return postponeReservation();
    }
    long ageMillis = query.getAgeMillis(term);
    return admission
        .reserveMemory(request, query.spec.getUser(), query.driver.getNodeId(), ageMillis)
        .thenApply(
            grant -> {
              query.hasBeenGranted |= grant.getNodesCount() > 0;
              grant
                  .getNodesList()
                  .forEach(node -> query.recordPresence(node.getNodeId(), term.getMillis()));
              query.withoutExecutorSinceMillis = -1;
              return grant;
            })
        .exceptionallyCompose(
            failure ->
                KelvinException.from(failure).getCode() == ErrorCode.REFUSED
                        && drivers.tryWaitForLargerExecutor(query, request.getFloorBytesPerNode())
                    ? postponeReservation()
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<ReserveMemoryResponse> postponeReservation() {
    // The driver repeats the call as soon as it has a response without nodes.
    CompletableFuture<ReserveMemoryResponse> response = new CompletableFuture<>();
    term.getLoop()
        .schedule(
            SliceBudget.RETRY_DELAY_MILLIS,
            () -> response.complete(ReserveMemoryResponse.getDefaultInstance()));
    return response;
  }

  public CompletableFuture<ReportProgressResponse> reportProgress(ReportProgressRequest report) {
    ActiveQuery query = table.findActiveQuery(report.getQueryId());
    if (query == null || query.epoch != report.getEpoch()) {
      return rejectDriver(report.getQueryId(), report.getEpoch());
    }
    if (!report.getMissesResponses()) {
      query.lastReportMillis = getObservedMillis();
    }
    query.recordPresence(query.driver.getNodeId(), term.getMillis());
    report.getJoinedNodeIdsList().forEach(nodeId -> query.recordPresence(nodeId, term.getMillis()));
    double previousProgress = query.progress;
    query.applyReport(report, term.getMillis());
    recovery.verifyPacks(query.getId(), report.getShape(), report.getFinishedSlicesList());
    if (query.crashes.isSuspended() && !query.hasPlan()) {
      // Only a driver that has a plan can yield.
      drivers.stopDriver(query);
    }
    if (report.getNeedsLargerNode()) {
      drivers.requireLargerNode(query);
    }
    if (query.progress != previousProgress) {
      query.lastAdvanceMillis = getObservedMillis();
    } else if (query.hasBeenGranted
        && !query.crashes.isSuspended()
        && getObservedMillis() - query.lastAdvanceMillis > LAYOUT_STALL_MILLIS) {
      drivers.tryRestartInPresentLayout(query);
    }
    return CompletableFuture.completedFuture(
        ReportProgressResponse.newBuilder()
            .setMustPlanNow(query.planQueuePosition > 0 && admission.hasReservation(query.getId()))
            .setMustYield(admission.isPreempted(query.getId()) || query.crashes.isSuspended())
            .setNeedsFullReport(!query.hasFullReport)
            .addAllLostSlices(query.slices.getLostSlices())
            .build());
  }

  public CompletableFuture<Empty> finishQuery(FinishQueryRequest received) {
    FinishQueryRequest request =
        term.getCatalog().getFeatureLevel() >= FeatureLevels.KEPT_STATES
            ? received
            : received.toBuilder().clearKeptState().build();
    ActiveQuery query = table.findActiveQuery(request.getQueryId());
    CompletableFuture<Void> commit;
    if (query == null || query.epoch != request.getEpoch()) {
      // A repeated call must not stage the slices of a published result again.
      boolean hasEnded =
          term.getCatalog()
              .findQuery(request.getQueryId())
              .filter(record -> record.getPhase() != QueryPhase.QUERY_PHASE_ACTIVE)
              .isPresent();
      commit = commitEnd(hasEnded ? request.toBuilder().clearSlices().build() : request, false);
    } else if (query.isRecomputation && query.isReplacingDriver) {
      // A new recomputation has the epoch of the previous one until its own is committed.
      return rejectDriver(request.getQueryId(), request.getEpoch());
    } else if (LAYOUT_ERROR_CODES.contains(request.getErrorCode())
        && drivers.tryRestartInPresentLayout(query)) {
      commit = CompletableFuture.completedFuture(null);
    } else {
      // A driver repeats the call if the commits of a large result outlast its timeout.
      if (query.finishCommit == null || query.finishCommit.isDone()) {
        query.finishCommit = commitEnd(request, false);
      }
      commit = query.finishCommit;
    }
    return commit.thenApply(_ -> Empty.getDefaultInstance());
  }

  public CompletableFuture<ListFinishedSlicesResponse> listFinishedSlices(
      ListFinishedSlicesRequest request) {
    ActiveQuery query = table.findActiveQuery(request.getQueryId());
    if (query == null || query.epoch != request.getEpoch()) {
      return rejectDriver(request.getQueryId(), request.getEpoch());
    }
    boolean isSamePlan = query.slices.getShape().getPlanHash() == request.getPlanHash();
    ListFinishedSlicesResponse.Builder response = ListFinishedSlicesResponse.newBuilder();
    IntStream.range(request.getFirstSlice(), request.getFirstSlice() + request.getSliceCount())
        .filter(index -> isSamePlan && !query.slices.isLost(index))
        .mapToObj(query.slices::findSlice)
        .filter(Objects::nonNull)
        .forEach(response::addSlices);
    return CompletableFuture.completedFuture(response.build());
  }

  public CompletableFuture<Empty> recordOutOfMemory(NodeInfo process) {
    memoryFailures.recordFailure(process, /* isOutOfMemory= */ true);
    return CompletableFuture.completedFuture(Empty.getDefaultInstance());
  }

  public CompletableFuture<Empty> recordUncaughtError(NodeInfo process) {
    memoryFailures.recordFailure(process, /* isOutOfMemory= */ false);
    return CompletableFuture.completedFuture(Empty.getDefaultInstance());
  }

  /** Applies a heartbeat's reservations, and returns the ids of those whose query has ended. */
  public CompletableFuture<List<Long>> applyReservations(
      Node node, List<Reservation> reservations) {
    List<Reservation> heldReservations = new ArrayList<>();
    List<Long> inactiveIds = new ArrayList<>();
    for (Reservation reservation : reservations) {
      ActiveQuery query = table.findActiveQuery(reservation.getQueryId());
      if (query == null) {
        inactiveIds.add(reservation.getQueryId());
      } else if (!query.isEnding) {
        query.hasBeenGranted = true;
        query.recordPresence(node.getId(), term.getMillis());
        admission.recordRunningQuery(query.getId(), query.spec.getUser());
        heldReservations.add(reservation);
      }
    }
    admission.setPlanUsage(node.getId(), node.getHeartbeat().getPlanUsage());
    admission.applyHeartbeat(node.getId(), heldReservations);
    // An unknown query may be one that a later leader accepted.
    return inactiveIds.stream().allMatch(id -> term.getCatalog().findQuery(id).isPresent())
        ? CompletableFuture.completedFuture(inactiveIds)
        : term.awaitReadBarrier().thenApply(_ -> inactiveIds);
  }

  private List<NodeInfo> getUsableNodes() {
    return membership.getComputeNodeInfos(membership::acceptsQueries);
  }

  private int countAwaitedNodes() {
    return membership
        .getComputeNodeInfos(node -> membership.isAwaited(node) && !node.isDraining())
        .size();
  }

  private AcceptQuery.Builder createAcceptance(Query query, String user) {
    AcceptQuery.Builder command =
        AcceptQuery.newBuilder()
            .setQueryId(term.getRandom().nextLong(1, Long.MAX_VALUE))
            .setQueryJson(query.json())
            .setLanguageVersion(
                LanguageVersions.selectVersion(query, term.getCatalog().getFeatureLevel())
                    .getNumber())
            .setUser(user)
            .setDataset(query.dataset())
            .addAllVariableNames(query.getVariableNames());
    query.snapshotVersion().ifPresent(command::setSnapshotVersion);
    return command;
  }

  /** The last tenth of the queue is for users who have less than a tenth of it. */
  private void checkQueueLength(String user) {
    List<String> users = new ArrayList<>(acceptingUsers);
    table.getActiveQueries().stream()
        .filter(query -> !query.isRecomputation)
        .forEach(query -> users.add(query.spec.getUser()));
    long ownCount = users.stream().filter(user::equals).count();
    userLimits.checkQueryCount(user, ownCount);
    int maxLength = term.getOptions().maxQueueLength();
    int limit = ownCount < maxLength / 10 ? maxLength : maxLength - maxLength / 10;
    if (users.size() >= limit) {
      throw new KelvinException(
          ErrorCode.REFUSED,
          "the queue is full: %d queries are queued or running, %d of them of user %s, and max_queue_length is %d; submit again when some have ended"
              .formatted(users.size(), ownCount, user, maxLength));
    }
  }

  private QueryRecord startQuery(QueryRecord record) {
    if (record.getPhase() == QueryPhase.QUERY_PHASE_ACTIVE
        && table.findActiveQuery(record.getSpec().getQueryId()) == null) {
      ActiveQuery query = new ActiveQuery(record, getObservedMillis());
      table.addQuery(query);
      identicalQueries.addQuery(query);
      drivers.startDriver(query, "");
      LOG.info(
          "query {}: accepted for user {} at snapshot {}, driver on node {}",
          query.getIdText(),
          query.spec.getUser(),
          query.spec.getSnapshotVersion(),
          query.driver.getNodeId());
    }
    return record;
  }

  private CompletableFuture<String> requestExplanation(QuerySpec spec, List<String> triedNodeIds) {
    Node node = chooseComputeNode(triedNodeIds);
    triedNodeIds.add(node.getId());
    CompletableFuture<ExplainResponse> response =
        term.call(node.getAddress(), DriverMethods.EXPLAIN, spec, EXPLAIN_TIMEOUT_MILLIS);
    boolean canTryOtherNode =
        triedNodeIds.size()
            < Math.min(
                EXPLAIN_ATTEMPT_COUNT, membership.getNodes(membership::acceptsQueries).size());
    return (canTryOtherNode ? term.watchCall(node.getAddress(), response) : response)
        .thenApply(ExplainResponse::getExplanationJson)
        .exceptionallyCompose(
            failure ->
                KelvinException.from(failure).getCode() == ErrorCode.UNAVAILABLE
                        && triedNodeIds.size() < EXPLAIN_ATTEMPT_COUNT
                    ? requestExplanation(spec, triedNodeIds)
                    : CompletableFuture.failedFuture(failure));
  }

  private <T> CompletableFuture<T> rejectDriver(long queryId, int epoch) {
    return term.rejectIfLeader(
        new KelvinException(
            ErrorCode.FENCED,
            "query %s has ended, or epoch %d is not its driver's"
                .formatted(QueryIds.format(queryId), epoch)));
  }

  private void failQuery(ActiveQuery query, KelvinException error) {
    if (query.isEnding || query.hasEnded) {
      return;
    }
    if (query.isReplacingDriver && !query.isRecomputation) {
      // The catalog would reject the present epoch.
      query.pendingError = error;
      return;
    }
    FinishQueryRequest request =
        FinishQueryRequest.newBuilder()
            .setQueryId(query.getId())
            .setEpoch(query.epoch)
            .setStrategy(query.strategy)
            .setStatsJson(query.statsJson)
            .setErrorCode(error.getCode().getWireName())
            .setErrorMessage(error.getMessage())
            .build();
    term.logFailure(commitEnd(request, true), "failing query " + query.getIdText());
  }

  private CompletableFuture<Void> commitEnd(FinishQueryRequest request, boolean stopsDriver) {
    ActiveQuery query = table.findActiveQuery(request.getQueryId());
    CompletableFuture<Void> commit =
        (query != null && query.isRecomputation && query.epoch == request.getEpoch()
                ? recovery.commitEnd(request)
                : SliceCommits.stageSlices(
                    term,
                    request,
                    last ->
                        term.submit(Command.newBuilder().setFinishQuery(last))
                            .thenApply(CommandResult::getQuery)))
            .thenAccept(record -> endQuery(record, stopsDriver));
    if (query != null && query.epoch == request.getEpoch() && !query.isReplacingDriver) {
      // The next query gets the memory without waiting for the commit.
      query.isEnding = true;
      releaseMemory(query, stopsDriver);
      commit.whenComplete((_, failure) -> query.isEnding = false);
    }
    return commit;
  }

  private void endQuery(QueryRecord record, boolean stopsDriver) {
    ActiveQuery query = table.findActiveQuery(record.getSpec().getQueryId());
    if (query == null) {
      return;
    }
    if (ResultCollector.isRetained(record)) {
      if (query.slices.hasShape()
          && query.slices.getShape().getPlanHash() != record.getShape().getPlanHash()) {
        deleteReportedSlices(query);
      }
      query.slices.setShape(record.getShape());
      query.slices.putSlices(record.getSlicesList());
    } else {
      deleteReportedSlices(query);
    }
    table.endQuery(query, record);
    releaseMemory(query, stopsDriver);
    if (stopsDriver) {
      drivers.stopDriver(query);
    }
    if (query.isRecomputation) {
      return;
    }
    LOG.info(
        "query {}: {} after {} ms{}",
        query.getIdText(),
        QueryStatus.fromEndedQuery(record, false, "").state().getWireName(),
        record.getEndTimeMillis() - record.getAcceptTimeMillis(),
        record.getErrorMessage().isEmpty() ? "" : ": " + record.getErrorMessage());
  }

  private void releaseMemory(ActiveQuery query, boolean stopsDriver) {
    if (stopsDriver) {
      admission.abortQuery(query.getId());
    } else {
      admission.releaseQuery(query.getId());
    }
  }

  private void deleteReportedSlices(ActiveQuery query) {
    results.deleteResult(query.slices.getShape().getPlanHash(), query.slices.getSlicesAfter(0));
  }

  /** Only a query that has had a grant is checkpointed, so a new leader knows that it runs. */
  private void checkpointQuery(ActiveQuery query) {
    if (query.slices.getLastSequence() == query.checkpointedSequence
        || query.isCheckpointing
        || query.hasEnded
        || !query.hasBeenGranted
        || query.isEnding
        || query.isReplacingDriver) {
      return;
    }
    long sequence = query.slices.findBatchEnd(query.checkpointedSequence);
    boolean isLastBatch = sequence == query.slices.getLastSequence();
    CheckpointQuery.Builder command =
        CheckpointQuery.newBuilder()
            .setQueryId(query.getId())
            .setEpoch(query.epoch)
            .setShape(query.slices.getShape())
            .setPlannedSliceCount(query.reservedSliceCount)
            .addAllSlices(query.slices.getSlicesBetween(query.checkpointedSequence, sequence));
    query.isCheckpointing = true;
    // After a failure the next checkpoint has the same slices.
    term.submit(Command.newBuilder().setCheckpointQuery(command))
        .whenComplete((_, _) -> query.isCheckpointing = false)
        .thenRun(
            () -> {
              query.checkpointedSequence = sequence;
              if (!isLastBatch) {
                checkpointQuery(query);
              }
            });
  }

  private Set<Long> getActivePlanHashes() {
    return table.getActiveQueries().stream()
        .map(query -> query.slices.getShape().getPlanHash())
        .collect(Collectors.toSet());
  }

  private long getObservedMillis() {
    return membership.getDetector().getObservedMillis();
  }
}
