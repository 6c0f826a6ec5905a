package io.kelvin.driver;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.planner.BaseState;
import io.kelvin.planner.ClusterProfile;
import io.kelvin.planner.Planner;
import io.kelvin.planner.PlanningControl;
import io.kelvin.planner.QueryModel;
import io.kelvin.planner.SectionTable;
import io.kelvin.planner.Task;
import io.kelvin.planner.WindowSize;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.MemoryBudget;
import io.kelvin.protocol.QuerySpecs;
import io.kelvin.protocol.proto.BaseRef;
import io.kelvin.protocol.proto.ListTilesRequest;
import io.kelvin.protocol.proto.NodeRole;
import io.kelvin.protocol.proto.PlanShape;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.TilePage;
import io.kelvin.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lists a query's tiles, one window at a time, and plans it from the first. It holds the plan's
 * memory until it is closed. Its methods are called, and complete, on the event loop.
 */
final class QueryPlanning {
  private static final long PAGE_TIMEOUT_MILLIS = 10_000;

  /** The planner checks for cancellation far more often, unless its thread is stalled. */
  private static final long STALL_TIMEOUT_MILLIS = 15_000;

  /** A plan that has outgrown its claim asks for this much more, since it may grow further. */
  private static final double GROWTH_FACTOR = 1.25;

  /** One run of the planner. */
  private final class Job implements PlanningControl {
    final PlanMemory.Claim jobClaim = Objects.requireNonNull(claim);
    final AtomicLong checkCount = new AtomicLong();
    volatile boolean isAbandoned;

    /** The reservation that could not be granted without waiting, or 0. */
    volatile long deniedBytes;

    EventLoop.@Nullable Timer timer;

    @Override
    public void checkCancelled() {
      checkCount.incrementAndGet();
      if (isClosed || isAbandoned) {
        throw createClosedError();
      }
    }

    @Override
    public void reserveBytes(long totalBytes) {
      checkCancelled();
      if (!jobClaim.tryGrow(totalBytes)) {
        deniedBytes = totalBytes;
        throw new KelvinException(
            ErrorCode.UNAVAILABLE,
            "node %s does not have %d bytes free for the plan"
                .formatted(context.node().getNodeId(), totalBytes));
      }
    }
  }

  private final DriverContext context;
  private final PlanningResources resources;
  private final Members members;
  private final QuerySpec spec;
  private final String holder;
  private final Runnable onDelayedGrant;
  private PlanMemory.@Nullable Claim claim;
  private @Nullable StateIdentity stateIdentity;
  private int runningJobCount;
  private volatile boolean isClosed;

  /**
   * @param holder the plans of one holder share its part of the memory and of the threads
   * @param onDelayedGrant runs when the memory is free for which planning gave no result
   */
  QueryPlanning(
      DriverContext context,
      PlanningResources resources,
      QuerySpec spec,
      String holder,
      Runnable onDelayedGrant) {
    this.context = context;
    this.resources = resources;
    this.spec = spec;
    this.holder = holder;
    this.onDelayedGrant = onDelayedGrant;
    members = resources.members();
  }

  /** Returns the plan, with the memory for running it, or nothing if that has to be awaited. */
  CompletableFuture<Optional<Planner>> planQuery(@Nullable PlanShape earlierShape) {
    return planFirstWindow(
            earlierShape,
            (planner, control) -> {
              if (earlierShape != null) {
                planner.checkDriverBudget(getBudget());
              }
              control.reserveBytes(planner.getDriverBytes());
              return planner;
            })
        .thenApply(
            planned -> {
              planned.ifPresent(planner -> getClaim().shrink(planner.getDriverBytes()));
              return planned;
            });
  }

  /** Returns the explanation as JSON, or nothing if memory has to be awaited. */
  CompletableFuture<Optional<String>> explainQuery() {
    return planFirstWindow(null, (planner, _) -> Json.write(planner.explainWithForcedStrategies()));
  }

  /** Lists and cuts one window of a planned query. Fails with UNAVAILABLE if memory is lacking. */
  CompletableFuture<List<Task>> cutWindow(Planner planner, int window) {
    SectionTable first = planner.getDecomposition().sections();
    int firstPage = window * first.getPageCount();
    int endPage = Math.min(first.getTotalPageCount(), firstPage + first.getPageCount());
    expediteClaim();
    Job job = new Job();
    return planPages(
        job,
        fetchPages(firstPage, endPage, findBaseRef(planner.getDecomposition().shape())),
        sections -> planner.cutWindow(sections, job));
  }

  /** Returns 1 if its claim is the earliest that waits for memory, and 0 if it does not wait. */
  int getQueuePosition() {
    return claim == null ? 0 : claim.getQueuePosition();
  }

  long getHeldBytes() {
    return claim != null && claim.isGranted() ? claim.getBytes() : 0;
  }

  /** Raises the plan's memory to {@code totalBytes}, if that is possible without waiting. */
  boolean tryReserveBytes(long totalBytes) {
    return totalBytes <= getBudget().getMaxPlanBytes() && getClaim().tryGrow(totalBytes);
  }

  /** For a query that holds accumulators, which other plans may wait for. */
  void expediteClaim() {
    if (claim != null) {
      claim.markUrgent();
    }
  }

  /** Frees the memory of the plan that {@link #planQuery} has returned. It can be called again. */
  void discardPlan() {
    getClaim().release();
    claim = null;
  }

  /** The first call parses the query, on the event loop and therefore one query at a time. */
  StateIdentity getStateIdentity() {
    if (stateIdentity == null) {
      stateIdentity = StateIdentity.create(spec);
    }
    return stateIdentity;
  }

  /** Ends the planner, and frees the memory once its thread has ended or is stalled. */
  void close() {
    isClosed = true;
    if (claim != null && runningJobCount == 0) {
      claim.release();
    }
  }

  private MemoryBudget getBudget() {
    return new MemoryBudget(context.node().getMemoryBudgetBytes());
  }

  private PlanMemory.Claim getClaim() {
    return Objects.requireNonNull(claim);
  }

  private <T> CompletableFuture<Optional<T>> planFirstWindow(
      @Nullable PlanShape earlierShape, BiFunction<Planner, PlanningControl, T> finisher) {
    return resources
        .firstPages()
        .runOperation("", () -> fetchFirstPage(findBaseRef(earlierShape)))
        .thenCompose(
            firstPage ->
                tryClaimMemory(firstPage)
                    ? planWithMemory(firstPage, earlierShape, finisher)
                    : CompletableFuture.completedFuture(Optional.<T>empty()))
        .whenCompleteAsync((_, _) -> {}, context.loop());
  }

  private CompletableFuture<TilePage> fetchFirstPage(@Nullable BaseRef base) {
    checkOpen();
    return members.refresh().thenCombine(fetchPage(0, base), (_, page) -> page);
  }

  private boolean tryClaimMemory(TilePage firstPage) {
    checkOpen();
    if (claim == null) {
      long bytes = WindowSize.estimateFirstWindowBytes(spec, firstPage, getBudget());
      claim = resources.memory().claimBytes(holder, bytes, onDelayedGrant);
    }
    return claim.isGranted();
  }

  private <T> CompletableFuture<Optional<T>> planWithMemory(
      TilePage firstPage,
      @Nullable PlanShape earlierShape,
      BiFunction<Planner, PlanningControl, T> finisher) {
    ClusterProfile cluster = describeCluster();
    Job job = new Job();
    // A base changes the tasks, so a plan that was fixed without one cannot get one.
    boolean hasBase =
        firstPage.hasBase()
            && (earlierShape == null || earlierShape.getPlanHash() == 0 || earlierShape.hasBase());
    BaseRef baseRef = hasBase ? firstPage.getBase().getRef() : findBaseRef(earlierShape);
    return choosePageCount(job, cluster, firstPage, earlierShape)
        .thenCompose(
            pageCount -> {
              List<CompletableFuture<TilePage>> pages = fetchPages(1, pageCount, baseRef);
              pages.addFirst(CompletableFuture.completedFuture(firstPage));
              CompletableFuture<Optional<BaseState>> search =
                  hasBase
                      ? findBase(job, firstPage)
                      : CompletableFuture.completedFuture(Optional.empty());
              return search.thenCompose(
                  base ->
                      planPages(
                          job,
                          pages,
                          sections ->
                              finisher.apply(
                                  createPlanner(sections, cluster, earlierShape, base, job), job)));
            })
        .thenApply(Optional::of)
        .exceptionallyCompose(
            failure -> {
              if (job.deniedBytes == 0 || job.isAbandoned || isClosed) {
                return CompletableFuture.failedFuture(failure);
              }
              job.jobClaim.requeue((long) (GROWTH_FACTOR * (double) job.deniedBytes));
              return CompletableFuture.completedFuture(Optional.empty());
            });
  }

  /** Completes with the states of the page's base for which the job has memory at once. */
  private CompletableFuture<Optional<BaseState>> findBase(Job job, TilePage firstPage) {
    long windowBytes = WindowSize.estimateFirstWindowBytes(spec, firstPage, getBudget());
    LongPredicate tryReserve =
        bytes ->
            windowBytes + bytes <= getBudget().getMaxPlanBytes()
                && job.jobClaim.tryGrow(windowBytes + bytes);
    return submitJob(job, () -> new BaseState(QuerySpecs.parseQuery(spec), firstPage.getBase()))
        .thenCompose(
            base ->
                StateSearch.findStates(context, members, base, tryReserve)
                    .thenApply(_ -> Optional.of(base)));
  }

  /** A plan with a base is larger, so a query can fit without one where it is refused with it. */
  private Planner createPlanner(
      SectionTable sections,
      ClusterProfile cluster,
      @Nullable PlanShape earlierShape,
      Optional<BaseState> base,
      Job job) {
    QueryModel model = QueryModel.create(spec);
    try {
      return new Planner(model, sections, cluster, earlierShape, base.orElse(null), job);
    } catch (KelvinException failure) {
      if (base.isEmpty() || failure.getCode() != ErrorCode.REFUSED) {
        throw failure;
      }
      return new Planner(model, sections, cluster, earlierShape, null, job);
    }
  }

  private static @Nullable BaseRef findBaseRef(@Nullable PlanShape shape) {
    return shape != null && shape.hasBase() ? shape.getBase() : null;
  }

  private CompletableFuture<Integer> choosePageCount(
      Job job, ClusterProfile cluster, TilePage firstPage, @Nullable PlanShape earlierShape) {
    // A shape from a release without windows keeps its blocks, which are a result's Zarr chunks.
    if (earlierShape != null && earlierShape.getWindowPageCount() > 0) {
      // A recomputation can have fewer pages than the first run.
      return CompletableFuture.completedFuture(
          Math.clamp(firstPage.getPageCount(), 1, earlierShape.getWindowPageCount()));
    }
    int totalCount = firstPage.getPageCount();
    return totalCount <= 1
        ? CompletableFuture.completedFuture(totalCount)
        : planPages(
            job,
            List.of(CompletableFuture.completedFuture(firstPage)),
            sample ->
                Math.min(
                    totalCount,
                    WindowSize.choosePageCount(QueryModel.create(spec), sample, cluster, job)));
  }

  private <T> CompletableFuture<T> planPages(
      Job job, List<CompletableFuture<TilePage>> pages, Function<SectionTable, T> planner) {
    Supplier<T> work =
        () -> planner.apply(new SectionTable(pages.stream().map(CompletableFuture::join).toList()));
    return CompletableFuture.allOf(pages.toArray(CompletableFuture[]::new))
        .thenComposeAsync(_ -> submitJob(job, work), context.loop());
  }

  private <T> CompletableFuture<T> submitJob(Job job, Supplier<T> work) {
    return resources.plannerJobs().runOperation(holder, () -> runJob(job, work));
  }

  /** Fails with TIMEOUT if the planning thread is stalled. */
  private <T> CompletableFuture<T> runJob(Job job, Supplier<T> work) {
    checkOpen();
    runningJobCount++;
    CompletableFuture<T> result =
        CompletableFuture.supplyAsync(work, context.planningThreads())
            .whenCompleteAsync(
                (_, _) -> {
                  if (!job.isAbandoned) {
                    endJob(job);
                  }
                },
                context.loop())
            .copy();
    watchJob(job, result);
    return result;
  }

  private void watchJob(Job job, CompletableFuture<?> result) {
    long checkCount = job.checkCount.get();
    job.timer =
        context
            .loop()
            .schedule(
                STALL_TIMEOUT_MILLIS,
                () -> {
                  if (job.checkCount.get() != checkCount) {
                    watchJob(job, result);
                    return;
                  }
                  // Otherwise the claims of stalled jobs would keep later drivers waiting for ever.
                  job.isAbandoned = true;
                  endJob(job);
                  result.completeExceptionally(
                      new KelvinException(
                          ErrorCode.TIMEOUT,
                          "the planner on %s made no progress for %d ms"
                              .formatted(context.node().getNodeId(), STALL_TIMEOUT_MILLIS)));
                });
  }

  private void endJob(Job job) {
    if (job.timer != null) {
      job.timer.cancel();
      job.timer = null;
    }
    if (--runningJobCount == 0 && isClosed) {
      job.jobClaim.release();
    }
  }

  private void checkOpen() {
    if (isClosed) {
      throw createClosedError();
    }
  }

  private static KelvinException createClosedError() {
    return new KelvinException(ErrorCode.FENCED, "the query or its explanation has ended");
  }

  private ClusterProfile describeCluster() {
    if (members.getAvailable(NodeRole.NODE_ROLE_COMPUTE).isEmpty()) {
      throw new KelvinException(ErrorCode.UNAVAILABLE, "no compute node is live");
    }
    return new ClusterProfile(members.listForPlanning(), members.getState());
  }

  private List<CompletableFuture<TilePage>> fetchPages(
      int firstPage, int endPage, @Nullable BaseRef base) {
    List<CompletableFuture<TilePage>> pages = new ArrayList<>();
    for (int page = firstPage; page < endPage; page++) {
      pages.add(fetchPage(page, base));
    }
    return pages;
  }

  private CompletableFuture<TilePage> fetchPage(int page, @Nullable BaseRef base) {
    ListTilesRequest.Builder request = ListTilesRequest.newBuilder().setSpec(spec).setPage(page);
    if (page == 0) {
      request.setStateKey(getStateIdentity().key());
    }
    if (base != null) {
      request.setBase(base);
    }
    return context.leader().call(LeaderMethods.LIST_TILES, request.build(), PAGE_TIMEOUT_MILLIS);
  }
}
