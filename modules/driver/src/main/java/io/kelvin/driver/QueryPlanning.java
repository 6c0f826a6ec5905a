package io.kelvin.driver;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.planner.ClusterProfile;
import io.kelvin.planner.Feasibility;
import io.kelvin.planner.Planner;
import io.kelvin.planner.QueryModel;
import io.kelvin.planner.SectionTable;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.MemoryBudget;
import io.kelvin.protocol.proto.ListTilesRequest;
import io.kelvin.protocol.proto.NodeRole;
import io.kelvin.protocol.proto.PlanShape;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.TilePage;
import io.kelvin.transport.EventLoop;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Lists a query's tiles and plans it. */
final class QueryPlanning {
  private static final long PAGE_TIMEOUT_MILLIS = 10_000;

  /** The planner takes far less, unless its threads are stalled. */
  private static final long PLANNER_TIMEOUT_MILLIS = 15_000;

  private static final long SECTIONS_PER_TIMEOUT_MILLI = 20;
  private static final int PARALLEL_PAGE_COUNT = 4;

  private final DriverContext context;
  private final Members members;
  private final QuerySpec spec;

  QueryPlanning(DriverContext context, Members members, QuerySpec spec) {
    this.context = context;
    this.members = members;
    this.spec = spec;
  }

  /** Is called, and completes, on the event loop. */
  CompletableFuture<Planner> planQuery(@Nullable PlanShape earlierShape) {
    return members
        .refresh()
        .thenApply(refreshed -> describeCluster())
        .thenCombine(
            fetchPage(0).thenCompose(this::fetchOtherPages),
            (cluster, pages) -> runPlanner(cluster, pages, earlierShape))
        .thenCompose(planning -> planning)
        .whenCompleteAsync((planner, failure) -> {}, context.loop());
  }

  /** Fails with TIMEOUT if the planning threads are stalled. */
  private CompletableFuture<Planner> runPlanner(
      ClusterProfile cluster, List<TilePage> pages, @Nullable PlanShape earlierShape) {
    CompletableFuture<Planner> planning =
        CompletableFuture.supplyAsync(
            () ->
                new Planner(
                    QueryModel.create(spec), new SectionTable(pages), cluster, earlierShape),
            context.planningThreads());
    long sectionCount = pages.stream().mapToLong(TilePage::getBoxesCount).sum();
    long timeoutMillis = PLANNER_TIMEOUT_MILLIS + sectionCount / SECTIONS_PER_TIMEOUT_MILLI;
    String message =
        "the planner on " + context.node().getNodeId() + " took over " + timeoutMillis + " ms";
    EventLoop.Timer timer =
        context
            .loop()
            .schedule(
                timeoutMillis,
                () ->
                    planning.completeExceptionally(
                        new KelvinException(ErrorCode.TIMEOUT, message)));
    return planning.whenCompleteAsync((planner, failure) -> timer.cancel(), context.loop());
  }

  private ClusterProfile describeCluster() {
    if (members.getAvailable(NodeRole.NODE_ROLE_COMPUTE).isEmpty()) {
      throw new KelvinException(ErrorCode.UNAVAILABLE, "no compute node is live");
    }
    return new ClusterProfile(members.getAll(), members.getState());
  }

  private CompletableFuture<List<TilePage>> fetchOtherPages(TilePage firstPage) {
    TilePage[] pages = new TilePage[Math.max(1, firstPage.getPageCount())];
    pages[0] = firstPage;
    Feasibility.checkPlanSize(
        (long) firstPage.getBoxesCount() * Math.max(1, pages.length - 1),
        0,
        new MemoryBudget(context.node().getMemoryBudgetBytes()));
    return CompletableFuture.allOf(
            IntStream.rangeClosed(1, PARALLEL_PAGE_COUNT)
                .mapToObj(page -> fetchPagesFrom(page, pages))
                .toArray(CompletableFuture[]::new))
        .thenApply(fetched -> Arrays.asList(pages));
  }

  private CompletableFuture<Void> fetchPagesFrom(int page, TilePage[] pages) {
    if (page >= pages.length) {
      return CompletableFuture.completedFuture(null);
    }
    return fetchPage(page)
        .thenCompose(
            fetched -> {
              pages[page] = fetched;
              return fetchPagesFrom(page + PARALLEL_PAGE_COUNT, pages);
            });
  }

  private CompletableFuture<TilePage> fetchPage(int page) {
    ListTilesRequest request = ListTilesRequest.newBuilder().setSpec(spec).setPage(page).build();
    return context.leader().call(LeaderMethods.LIST_TILES, request, PAGE_TIMEOUT_MILLIS);
  }
}
