package io.kelvin.driver;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.planner.ClusterProfile;
import io.kelvin.planner.Planner;
import io.kelvin.planner.PlanningControl;
import io.kelvin.planner.QueryModel;
import io.kelvin.planner.SectionTable;
import io.kelvin.planner.Task;
import io.kelvin.planner.WindowSize;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.MemoryBudget;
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
                planner.checkDriverBudget(new MemoryBudget(context.node().getMemoryBudgetBytes()));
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
        job, fetchPages(firstPage, endPage), sections -> planner.cutWindow(sections, job));
  }

  /** Returns 1 if its claim is the earliest that waits for memory, and 0 if it does not wait. */
  int getQueuePosition() {
    return claim == null ? 0 : claim.getQueuePosition();
  }

  long getHeldBytes() {
    return claim != null && claim.isGranted() ? claim.getBytes() : 0;
  }

  /** For a query that holds accumulators, which other plans may wait for. */
  void expediteClaim() {
    if (claim != null) {
      claim.markUrgent();
    }
  }

  /** Ends the planner, and frees the memory once its thread has ended or is stalled. */
  void close() {
    isClosed = true;
    if (claim != null && runningJobCount == 0) {
      claim.release();
    }
  }

  private PlanMemory.Claim getClaim() {
    return Objects.requireNonNull(claim);
  }

  private <T> CompletableFuture<Optional<T>> planFirstWindow(
      @Nullable PlanShape earlierShape, BiFunction<Planner, PlanningControl, T> finisher) {
    return resources
        .firstPages()
        .runOperation("", this::fetchFirstPage)
        .thenCompose(
            firstPage ->
                tryClaimMemory(firstPage)
                    ? planWithMemory(firstPage, earlierShape, finisher)
                    : CompletableFuture.completedFuture(Optional.<T>empty()))
        .whenCompleteAsync((_, _) -> {}, context.loop());
  }

  private CompletableFuture<TilePage> fetchFirstPage() {
    checkOpen();
    return members.refresh().thenCombine(fetchPage(0), (_, page) -> page);
  }

  private boolean tryClaimMemory(TilePage firstPage) {
    checkOpen();
    if (claim == null) {
      MemoryBudget budget = new MemoryBudget(context.node().getMemoryBudgetBytes());
      long bytes = WindowSize.estimateFirstWindowBytes(spec, firstPage, budget);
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
    return choosePageCount(job, cluster, firstPage, earlierShape)
        .thenCompose(
            pageCount -> {
              List<CompletableFuture<TilePage>> pages = fetchPages(1, pageCount);
              pages.addFirst(CompletableFuture.completedFuture(firstPage));
              return planPages(
                  job,
                  pages,
                  sections ->
                      finisher.apply(
                          new Planner(
                              QueryModel.create(spec), sections, cluster, earlierShape, job),
                          job));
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

  private CompletableFuture<Integer> choosePageCount(
      Job job, ClusterProfile cluster, TilePage firstPage, @Nullable PlanShape earlierShape) {
    // A shape from a release without windows keeps its blocks, which are a result's Zarr chunks.
    if (earlierShape != null && earlierShape.getWindowPageCount() > 0) {
      return CompletableFuture.completedFuture(earlierShape.getWindowPageCount());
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
                    WindowSize.choosePageCount(QueryModel.create(spec), sample, cluster)));
  }

  private <T> CompletableFuture<T> planPages(
      Job job, List<CompletableFuture<TilePage>> pages, Function<SectionTable, T> planner) {
    Supplier<T> work =
        () -> planner.apply(new SectionTable(pages.stream().map(CompletableFuture::join).toList()));
    return CompletableFuture.allOf(pages.toArray(CompletableFuture[]::new))
        .thenComposeAsync(
            _ -> resources.plannerJobs().runOperation(holder, () -> runJob(job, work)),
            context.loop());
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
    return new ClusterProfile(members.getAll(), members.getState());
  }

  private List<CompletableFuture<TilePage>> fetchPages(int firstPage, int endPage) {
    List<CompletableFuture<TilePage>> pages = new ArrayList<>();
    for (int page = firstPage; page < endPage; page++) {
      pages.add(fetchPage(page));
    }
    return pages;
  }

  private CompletableFuture<TilePage> fetchPage(int page) {
    ListTilesRequest request = ListTilesRequest.newBuilder().setSpec(spec).setPage(page).build();
    return context.leader().call(LeaderMethods.LIST_TILES, request, PAGE_TIMEOUT_MILLIS);
  }
}
