package io.kelvin.testing.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.fakes.FakeLoop;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommandResult;
import io.kelvin.protocol.proto.QueryRecord;
import io.kelvin.protocol.proto.SliceResult;
import io.kelvin.storage.BlobKey;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** One seed: builds a cluster, puts it under load and faults, and checks the promises. */
final class Simulation {
  /** The bound on the time from the start of a permanent fault to the end of every query. */
  private static final long QUERY_TIMEOUT_MILLIS = 600_000;

  private static final long CLEANUP_TIMEOUT_MILLIS = 600_000;

  /** Longer than any message is delayed, and than a node takes to register. */
  private static final long SETTLING_MILLIS = 10_000;

  private static final int VARIANT_COUNT = 4;

  private final DirectedScenario directedScenario;
  private final SimulatedCluster cluster;
  private final Configuration configuration;
  private final FakeLoop clock;
  private final Faults faults;
  private final FaultSchedule schedule;
  private final WriteLoad writes;
  private final PathObserver pathObserver;
  private final DeletionChecker deletionChecker;
  private final List<QueryClient> queries = new ArrayList<>();
  private boolean hasProjectedGrids;

  /** The query whose variants this seed submits one after another, or null. */
  private TestQuery repeatedQuery;

  private boolean hasLoadEnded;

  /** Null in a seed without compaction. */
  private CompactionLoad compaction;

  /** If {@code directedScenario} is null, the seed draws the load and the faults. */
  Simulation(long seed, DirectedScenario directedScenario, Path spillDirectory, boolean isTraced) {
    this.directedScenario = directedScenario;
    cluster =
        new SimulatedCluster(
            seed,
            random ->
                directedScenario == null
                    ? Configuration.draw(random)
                    : Configuration.drawDirected(random, directedScenario.sharesScans()),
            spillDirectory,
            isTraced);
    configuration = cluster.configuration;
    clock = cluster.clock;
    faults = new Faults(cluster);
    schedule = new FaultSchedule(cluster, faults);
    writes = new WriteLoad(cluster, faults);
    pathObserver = new PathObserver(cluster);
    cluster.raft.addCommitListener(this::checkResultCopies);
    DomainChecker domainChecker = new DomainChecker(cluster);
    if (directedScenario == null) {
      domainChecker.drawLayout(new SplittableRandom(~seed));
    }
    cluster.raft.addCommitListener(domainChecker::checkCommit);
    deletionChecker = new DeletionChecker(cluster, domainChecker);
    if (configuration.scenario() == Scenario.HEALTHY
        || configuration.scenario() == Scenario.NODE_LOSS) {
      cluster.network.addObserver(new RedoChecker(cluster));
    }
  }

  Simulation withMaxFeatureLevel(int level) {
    cluster.maxFeatureLevel = level;
    return this;
  }

  Configuration getConfiguration() {
    return configuration;
  }

  Set<RecoveryPath> getPaths() {
    return cluster.paths;
  }

  List<String> getTrace() {
    return cluster.trace.getLines();
  }

  FaultSchedule getSchedule() {
    return schedule;
  }

  /** Returns the longest time from a query's acceptance to its end. */
  long getMaxQueryMillis() {
    return cluster.catalog.getQueries().stream()
        .mapToLong(query -> query.getEndTimeMillis() - query.getAcceptTimeMillis())
        .max()
        .orElse(0);
  }

  /** Throws an AssertionError at the first broken promise. */
  void run() {
    ScopedValue.where(TraceLogProvider.LISTENER, this::acceptLogRecord)
        .run(
            () -> {
              loadTiles();
              if (directedScenario == null) {
                runRandomLoad();
              } else {
                directedScenario.forcePaths(
                    new ScenarioContext(
                        cluster, faults, writes, compaction, schedule, this::addQuery));
              }
              schedule.stop();
              runAfterFaults();
              checkCleanup();
            });
  }

  private void loadTiles() {
    cluster.trace.add(configuration::toString);
    cluster.start();
    clock.runFor(1_500);
    int backupIndex = cluster.random.nextInt(configuration.tileCount());
    for (int index = 0; index < configuration.tileCount(); index++) {
      if (index == backupIndex) {
        waitUntil(writes::isIdle, QUERY_TIMEOUT_MILLIS, "the first tiles are not acknowledged");
        faults.backUpDisks();
      }
      writes.ingestNewTile();
    }
    waitUntil(writes::isIdle, QUERY_TIMEOUT_MILLIS, "the first tiles are not acknowledged");
  }

  private void runRandomLoad() {
    if (compaction != null && cluster.random.nextBoolean()) {
      compaction.compactAllTiles();
    }
    long loadMillis = configuration.loadMillis();
    long firstMillis = configuration.sharesScans() ? cluster.random.nextLong(loadMillis / 2) : 0;
    long spreadMillis =
        configuration.sharesScans()
            ? Math.min(loadMillis / 2, 2L * configuration.maxJobMillis())
            : loadMillis;
    for (int index = 0; index < configuration.queryCount(); index++) {
      QueryClient query = addRandomQuery();
      clock.schedule(
          firstMillis + cluster.random.nextLong(spreadMillis),
          () -> query.submit(configuration.scenario().isTolerated()));
    }
    for (int index = 0; index < configuration.writeCount(); index++) {
      clock.schedule(cluster.random.nextLong(loadMillis), writes::startRandomWrite);
    }
    if (cluster.random.nextInt(3) == 0) {
      repeatedQuery = drawQuery();
      submitVariants(VARIANT_COUNT);
    }
    if (compaction != null) {
      compaction.startRandomLoad(writes, this::addRandomQuery);
    }
    schedule.start();
    clock.runFor(loadMillis);
    // During an outage the leader can turn new queries away, and their clients keep trying.
    waitUntil(
        configuration.scenario() == Scenario.OUTAGE
            ? () -> queries.stream().noneMatch(QueryClient::isActive)
            : this::haveQueriesEnded,
        QUERY_TIMEOUT_MILLIS,
        "P4: a query or its download has neither succeeded nor failed");
    hasLoadEnded = true;
  }

  /**
   * Submits a variant of the repeated query, sometimes twice, and the next one when it has ended.
   */
  private void submitVariants(int count) {
    TestQuery variant = drawVariant();
    if (cluster.random.nextInt(4) == 0) {
      addQuery(variant).submit(configuration.scenario().isTolerated());
    }
    QueryClient query = addQuery(variant);
    query.submit(configuration.scenario().isTolerated());
    if (cluster.random.nextBoolean()) {
      writes.startRandomWrite();
    }
    submitVariantsAfter(query, count - 1);
  }

  private void submitVariantsAfter(QueryClient earlier, int count) {
    // QUERY_TIMEOUT_MILLIS bounds the time to one failure, and not to several in sequence.
    if (count == 0 || hasLoadEnded || earlier.hasFailed()) {
      return;
    }
    if (earlier.hasEnded()) {
      submitVariants(count);
    } else {
      clock.schedule(10, () -> submitVariantsAfter(earlier, count));
    }
  }

  private TestQuery drawVariant() {
    return repeatedQuery.createVariant(
        Configuration.choose(cluster.random, List.of(0, 0, 0, 2, 3)),
        cluster.random.nextInt(4, TestTile.DAY_COUNT + 1));
  }

  private void runAfterFaults() {
    clock.runFor(SETTLING_MILLIS);
    addRandomQuery().submit(!schedule.hasDestroyedTiles());
    if (repeatedQuery != null) {
      addQuery(drawVariant()).submit(!schedule.hasDestroyedTiles());
    }
    waitUntil(
        this::haveQueriesEnded, QUERY_TIMEOUT_MILLIS, "P4: a query does not end after the faults");
    waitUntil(writes::isIdle, QUERY_TIMEOUT_MILLIS, "a write does not end after the faults");
    if (compaction != null) {
      // The retained results are then recomputed from another layout.
      compaction.compactAllTiles();
      addRandomQuery().submit(!schedule.hasDestroyedTiles());
      waitUntil(
          this::haveQueriesEnded, QUERY_TIMEOUT_MILLIS, "P4: a query on segments does not end");
    }
    queries.forEach(QueryClient::checkOutcome);
    queries.forEach(query -> query.checkResult(schedule.hasDestroyedTiles()));
    queries.forEach(QueryClient::checkDownloads);
  }

  private void checkCleanup() {
    CleanupChecker checker = new CleanupChecker(cluster, schedule.hasDestroyedTiles());
    waitForNoProblem(checker::findProblem);
    if (compaction != null) {
      waitForNoProblem(compaction::findUnpurgedTile);
      compaction.compactAllTiles();
      waitForNoProblem(() -> compaction.findProblem().or(checker::findProblem));
    }
  }

  private void waitForNoProblem(Supplier<Optional<String>> findProblem) {
    for (long millis = 0; findProblem.get().isPresent(); millis += 2_000) {
      if (millis > CLEANUP_TIMEOUT_MILLIS) {
        fail(findProblem.get().orElseThrow());
      }
      clock.runFor(2_000);
    }
  }

  /** Compacts the dataset into small segments throughout the seed, and checks every layout. */
  Simulation withCompaction() {
    compaction = new CompactionLoad(cluster, faults, schedule, deletionChecker);
    return this;
  }

  /** Returns how often each event of a compaction has occurred. */
  Map<CompactionEvent, Integer> getCompactionEventCounts() {
    return compaction.getEventCounts();
  }

  /** Gives the drivers shapes whose tasks are whole tile units that exceed a contribution. */
  Simulation withWholeUnits() {
    cluster.hasWholeUnits = true;
    return this;
  }

  /** Gives three in four of the random queries a projected grid. */
  Simulation withProjectedGrids() {
    hasProjectedGrids = true;
    return this;
  }

  private QueryClient addRandomQuery() {
    return addQuery(drawQuery());
  }

  private TestQuery drawQuery() {
    TestQuery query =
        TestQuery.draw(
            cluster.random, configuration.largeQueryShare(), configuration.sharesScans());
    return hasProjectedGrids && cluster.random.nextInt(4) > 0 ? query.toProjected() : query;
  }

  private QueryClient addQuery(TestQuery query) {
    queries.add(new QueryClient(cluster, writes, faults, query, "key-" + queries.size()));
    return queries.getLast();
  }

  private boolean haveQueriesEnded() {
    return queries.stream().allMatch(query -> query.hasEnded() && query.hasDownloaded());
  }

  private void waitUntil(BooleanSupplier condition, long timeoutMillis, String problem) {
    for (long millis = 0; !condition.getAsBoolean(); millis += 100) {
      assertTrue(millis < timeoutMillis, problem);
      clock.runFor(100);
    }
  }

  /** Checks that a result, as it is published, is on the nodes that it names. */
  private void checkResultCopies(Command command, CommandResult result) {
    QueryRecord query = result.getQuery();
    for (SliceResult slice :
        command.hasFinishQuery() ? query.getSlicesList() : List.<SliceResult>of()) {
      BlobKey key =
          new BlobKey(BlobKind.BLOB_KIND_RESULT, query.getShape().getPlanHash(), slice.getSlice());
      long copyCount =
          slice.getCopiesList().stream()
              .map(BlobCopy::getNodeId)
              .distinct()
              .filter(
                  id ->
                      faults.hasLostResults(id)
                          || ((SimulatedDataNode) cluster.getNode(id)).hasBlob(key))
              .count();
      if (slice.getLength() > 0 && copyCount < Math.max(1, slice.getCopiesCount())) {
        cluster.reportFailure("a published slice is on " + copyCount + " nodes: " + key);
      }
    }
  }

  private void acceptLogRecord(String message, Throwable failure) {
    cluster.trace.add(
        () -> "LOG " + message + (failure == null ? "" : ": " + failure.getMessage()));
    pathObserver.onLogRecord(message);
    if (failure != null && KelvinException.from(failure).getCode() == ErrorCode.INTERNAL) {
      clock.reportFailure("internal error: " + failure.getMessage(), failure);
    }
  }
}
