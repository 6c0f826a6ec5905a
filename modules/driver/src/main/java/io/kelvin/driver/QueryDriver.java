package io.kelvin.driver;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.planner.ClusterProfile;
import io.kelvin.planner.Planner;
import io.kelvin.planner.Task;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.AwaitIdenticalQueryRequest;
import io.kelvin.protocol.proto.DescribeSlicesResponse;
import io.kelvin.protocol.proto.FinishQueryRequest;
import io.kelvin.protocol.proto.ListFinishedSlicesRequest;
import io.kelvin.protocol.proto.ReportProgressRequest;
import io.kelvin.protocol.proto.SliceResult;
import io.kelvin.protocol.proto.StartDriverRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One epoch of a query, as the leader sees it: plan, execute, report progress, and finish. */
final class QueryDriver implements Execution.Listener {
  private static final long REPORT_INTERVAL_MILLIS = 400;
  private static final long LEADER_TIMEOUT_MILLIS = 5_000;
  private static final long RETRY_DELAY_MILLIS = 100;
  private static final long PLANNING_TIMEOUT_MILLIS = 60_000;
  private static final int SLICES_PER_PAGE = 8192;

  /** New packs of this size are reported at once, so that the client's link does not idle. */
  private static final long MAX_UNREPORTED_BYTES = 16 << 20;

  /** A driver whose reports arrive, and get no response for this long, is to be replaced. */
  private static final long MAX_UNANSWERED_MILLIS = 10_000;

  /** After this long without a leader the driver stops; a leader that returns starts another. */
  private static final long MAX_LEADER_SILENCE_MILLIS = 600_000;

  private final DriverContext context;
  private final Members members;

  private final StartDriverRequest request;
  private final Consumer<QueryDriver> onStop;
  private final QueryScope reporting;
  private final QueryScope running;
  private final QueryStats stats;
  private final Map<Integer, SliceResult> unreportedSlices = new TreeMap<>();
  private final Set<String> joinedNodeIds = new TreeSet<>();
  private final QueryPlanning planning;
  private long lastLeaderMillis;
  private long reportCount;
  private long unreportedBytes;
  private @Nullable Planner planner;
  private @Nullable Execution execution;
  private String statsJson = "{}";
  private boolean needsFullReport = true;
  private boolean needsLargerNode;
  private boolean isReportDue;
  private boolean isReporting;
  private boolean isFinishing;
  private boolean hasAwaitedIdenticalQuery;

  QueryDriver(
      DriverContext context,
      PlanningResources resources,
      long generationId,
      StartDriverRequest request,
      Consumer<QueryDriver> onStop) {
    this.context = context;
    members = resources.members();
    this.request = request;
    this.onStop = onStop;
    reporting =
        new QueryScope(
            context, request.getSpec(), generationId, request.getEpoch(), error -> stop());
    running =
        new QueryScope(
            context, request.getSpec(), generationId, request.getEpoch(), this::finishQuery);
    stats = new QueryStats(context.loop(), request.getEpoch());
    planning =
        new QueryPlanning(
            context,
            resources,
            request.getSpec(),
            "query " + request.getSpec().getUser(),
            this::restartPlanning);
    lastLeaderMillis = running.getMillis();
  }

  void start() {
    planQuery();
    reporting.schedule(REPORT_INTERVAL_MILLIS, this::reportPeriodically);
  }

  /** Ends this epoch. The executors keep their partials for a successor. */
  void stop() {
    running.close();
    reporting.close();
    planning.close();
    onStop.accept(this);
  }

  DescribeSlicesResponse describeSlices() {
    DescribeSlicesResponse.Builder response = DescribeSlicesResponse.newBuilder();
    if (planner != null && execution != null) {
      response
          .setShape(planner.getDecomposition().shape())
          .addAllSlices(execution.describeSlices());
    }
    return response.build();
  }

  @Override
  public void onSliceFinished(SliceResult result) {
    unreportedSlices.put(result.getSlice(), result);
    int unfinishedCount = execution == null ? 0 : execution.getUnfinishedSliceCount();
    // Each report of slices wakes the client, so the batches shrink only as the end nears.
    unreportedBytes += result.getCopiesCount() == 1 ? result.getLength() : 0;
    if (!isReportDue
        && (unreportedSlices.size() >= unfinishedCount
            || unreportedBytes >= MAX_UNREPORTED_BYTES)) {
      isReportDue = true;
      reporting.execute(this::sendReport);
    }
  }

  @Override
  public void onReplacementJoined(String nodeId) {
    // If the query makes the node exit, no heartbeat may tell the leader that it was there.
    joinedNodeIds.add(nodeId);
    isReportDue = true;
    reporting.execute(this::sendReport);
  }

  @Override
  public boolean tryReservePlanBytes(long totalBytes) {
    return planning.tryReserveBytes(totalBytes);
  }

  @Override
  public void onQueryFinished() {
    finishQuery(null);
  }

  @Override
  public void loadWindow(int window, Consumer<List<Task>> onLoaded) {
    awaitPlanning(
        () -> planning.cutWindow(Objects.requireNonNull(planner), window),
        onLoaded,
        running.getMillis());
  }

  private void planQuery() {
    awaitPlanning(
        () -> planning.planQuery(request.hasShape() ? request.getShape() : null),
        planned -> planned.ifPresent(this::acceptPlan),
        running.getMillis());
  }

  private void restartPlanning() {
    stats.restartPlanning();
    running.execute(this::planQuery);
  }

  private <T> void awaitPlanning(
      Supplier<CompletableFuture<T>> step, Consumer<T> onSuccess, long startMillis) {
    running.await(
        step.get(),
        onSuccess,
        failure -> {
          if (isFenced(failure)) {
            stop();
            return;
          }
          if (failure.getCode() == ErrorCode.REFUSED && request.hasShape() && hasLargerNode()) {
            requestLargerNode(failure);
            return;
          }
          if (!isTransient(failure)) {
            throw failure;
          }
          if (failure.getCode() == ErrorCode.TIMEOUT
              || running.getMillis() - startMillis > PLANNING_TIMEOUT_MILLIS) {
            // The fault may be this node's, so the leader is to try another.
            running.logInfo("giving up planning: " + failure.getMessage());
            stop();
          } else {
            running.schedule(RETRY_DELAY_MILLIS, () -> awaitPlanning(step, onSuccess, startMillis));
          }
        });
  }

  /** Does nothing further but report, until the leader replaces this driver or ends the query. */
  private void requestLargerNode(KelvinException refusal) {
    running.logInfo("waiting for a larger node: " + refusal.getMessage());
    running.close();
    planning.close();
    planner = null;
    execution = null;
    needsLargerNode = true;
    isReportDue = true;
    sendReport();
  }

  /** A node that is not available counts too, because it may be restarting. */
  private boolean hasLargerNode() {
    return ClusterProfile.findLargestBudgetBytes(members.getAll())
        > context.node().getMemoryBudgetBytes();
  }

  private void acceptPlan(Planner planned) {
    if (shouldAwaitIdenticalQuery(planned)) {
      hasAwaitedIdenticalQuery = true;
      // The other query can be waiting for this memory.
      planning.discardPlan();
      awaitIdenticalQuery();
    } else if (request.getShape().getPlanHash()
        != planned.getDecomposition().shape().getPlanHash()) {
      startExecution(planned, List.of());
    } else if (request.getMustListSlices()) {
      listFinishedSlices(planned, 0, new ArrayList<>());
    } else {
      startExecution(planned, request.getFinishedSlicesList());
    }
  }

  /** An identical query decides as this one does whether to keep its state. */
  private boolean shouldAwaitIdenticalQuery(Planner planned) {
    return request.getHasIdenticalQuery()
        && !hasAwaitedIdenticalQuery
        && planned.keepsState()
        && !planned.isMostlyReused();
  }

  private void awaitIdenticalQuery() {
    AwaitIdenticalQueryRequest wait =
        AwaitIdenticalQueryRequest.newBuilder().setQueryId(request.getSpec().getQueryId()).build();
    running.await(
        context.leader().call(LeaderMethods.AWAIT_IDENTICAL_QUERY, wait, LEADER_TIMEOUT_MILLIS),
        response -> {
          if (response.getIsWaiting()) {
            awaitIdenticalQuery();
          } else {
            restartPlanning();
          }
        },
        _ -> restartPlanning());
  }

  private void listFinishedSlices(Planner planned, int firstSlice, List<SliceResult> results) {
    if (firstSlice >= planned.getDecomposition().slices().size()) {
      startExecution(planned, results);
      return;
    }
    ListFinishedSlicesRequest page =
        ListFinishedSlicesRequest.newBuilder()
            .setQueryId(request.getSpec().getQueryId())
            .setEpoch(request.getEpoch())
            .setPlanHash(request.getShape().getPlanHash())
            .setFirstSlice(firstSlice)
            .setSliceCount(SLICES_PER_PAGE)
            .build();
    awaitPlanning(
        () ->
            context.leader().call(LeaderMethods.LIST_FINISHED_SLICES, page, LEADER_TIMEOUT_MILLIS),
        response -> {
          results.addAll(response.getSlicesList());
          listFinishedSlices(planned, firstSlice + SLICES_PER_PAGE, results);
        },
        running.getMillis());
  }

  private void startExecution(Planner planned, List<SliceResult> earlierResults) {
    planner = planned;
    stats.endPlanning(planned);
    needsFullReport = true;
    execution = new Execution(running, members, planned, stats, this);
    request.getUnreadablePackNodeIdsList().forEach(execution::recordUnreadablePack);
    execution.start(earlierResults, request.getSilentNodeId(), request.getIsRecomputation());
    isReportDue = true;
    sendReport();
  }

  private void reportPeriodically() {
    if (reporting.getMillis() - lastLeaderMillis > MAX_LEADER_SILENCE_MILLIS) {
      stop();
      return;
    }
    stats.queriesPerNode.accept(members.getState().getQueriesPerNode());
    statsJson = Json.write(stats.describe());
    isReportDue = true;
    sendReport();
    reporting.schedule(REPORT_INTERVAL_MILLIS, this::reportPeriodically);
  }

  private void sendReport() {
    if (isReporting || !isReportDue) {
      return;
    }
    isReporting = true;
    isReportDue = false;
    ReportProgressRequest report = createReport();
    reporting.await(
        context.leader().call(LeaderMethods.REPORT_PROGRESS, report, LEADER_TIMEOUT_MILLIS),
        response -> {
          isReporting = false;
          lastLeaderMillis = reporting.getMillis();
          needsFullReport |= response.getNeedsFullReport() && planner != null;
          isReportDue |= needsFullReport && planner != null;
          if (response.getMustPlanNow()) {
            planning.expediteClaim();
          }
          if (execution != null) {
            execution.recomputeSlices(response.getLostSlicesList());
          }
          if (execution != null && response.getMustYield()) {
            running.execute(execution::yieldMemory);
          }
          sendReport();
        },
        failure -> {
          isReporting = false;
          needsFullReport = true;
          if (isFenced(failure)) {
            stop();
          }
        });
  }

  private ReportProgressRequest createReport() {
    ReportProgressRequest.Builder report =
        ReportProgressRequest.newBuilder()
            .setQueryId(request.getSpec().getQueryId())
            .setEpoch(request.getEpoch())
            .setSequence(++reportCount)
            .setMissesResponses(reporting.getMillis() - lastLeaderMillis > MAX_UNANSWERED_MILLIS)
            .setPlanQueuePosition(planning.getQueuePosition())
            .setNeedsLargerNode(needsLargerNode)
            .addAllJoinedNodeIds(joinedNodeIds)
            .setStatsJson(statsJson);
    joinedNodeIds.clear();
    statsJson = "";
    if (planner == null || execution == null) {
      return report.build();
    }
    report
        .setProgress(execution.getProgress())
        .setWaitReason(execution.getWaitReason())
        .setStrategy(planner.getPlan().strategy().getWireName())
        .setShape(planner.getDecomposition().shape())
        .setPlannedSliceCount(planner.getDecomposition().slices().size())
        .setIsFullReport(needsFullReport)
        .addAllFinishedSlices(needsFullReport ? execution.getResults() : unreportedSlices.values());
    if (needsFullReport) {
      report.setPlanJson(Json.write(planner.explain()));
    }
    needsFullReport = false;
    unreportedSlices.clear();
    unreportedBytes = 0;
    return report.build();
  }

  private void finishQuery(@Nullable KelvinException error) {
    if (isFinishing) {
      return;
    }
    isFinishing = true;
    running.close();
    FinishQueryRequest.Builder finish =
        FinishQueryRequest.newBuilder()
            .setQueryId(request.getSpec().getQueryId())
            .setEpoch(request.getEpoch())
            .setStatsJson(Json.write(stats.describe()));
    if (planner != null && execution != null) {
      execution.closeSessions();
      finish
          .setStrategy(planner.getPlan().strategy().getWireName())
          .setPlanJson(Json.write(planner.explain()))
          .setShape(planner.getDecomposition().shape())
          .addAllSlices(error == null ? execution.getResults() : List.of());
    }
    if (planner != null && execution != null && error == null) {
      planning
          .getStateIdentity()
          .describeState(planner, execution.getEmptyBlocks())
          .ifPresent(finish::setKeptState);
    }
    if (planner != null
        && error == null
        && stats.lostNodeCount == 0
        && stats.preemptionCount == 0
        && !request.hasShape()) {
      finish.setObservation(
          planner.createObservation(
              stats.getActualSeconds(), stats.queriesPerNode.getAverage(), members.getAll()));
    }
    if (error != null) {
      finish.setErrorCode(error.getCode().getWireName()).setErrorMessage(error.getMessage());
    }
    // The client downloads the last slices while the commit is under way.
    sendReport();
    sendFinish(finish.build());
  }

  private void sendFinish(FinishQueryRequest finish) {
    reporting.await(
        context.leader().call(LeaderMethods.FINISH_QUERY, finish, LEADER_TIMEOUT_MILLIS),
        response -> stop(),
        failure -> {
          if (isTransient(failure)) {
            reporting.schedule(RETRY_DELAY_MILLIS, () -> sendFinish(finish));
          } else if (isFenced(failure) || !finish.getErrorCode().isEmpty()) {
            reporting.logInfo("the leader rejected the end of the query: " + failure.getMessage());
            stop();
          } else {
            sendFinish(
                FinishQueryRequest.newBuilder()
                    .setQueryId(finish.getQueryId())
                    .setEpoch(finish.getEpoch())
                    .setStatsJson(finish.getStatsJson())
                    .setErrorCode(ErrorCode.INTERNAL.getWireName())
                    .setErrorMessage("the result could not be committed: " + failure.getMessage())
                    .build());
          }
        });
  }

  private static boolean isFenced(KelvinException failure) {
    return failure.getCode() == ErrorCode.FENCED;
  }

  private static boolean isTransient(KelvinException failure) {
    return switch (failure.getCode()) {
      case UNAVAILABLE, TIMEOUT, NOT_LEADER -> true;
      default -> false;
    };
  }
}
