package io.kelvin.testing.simulation;

import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.coordinator.compaction.CompactionStatus;
import io.kelvin.coordinator.term.CompactionOptions;
import io.kelvin.protocol.proto.FileLayout;
import io.kelvin.protocol.proto.SegmentShape;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Compacts the dataset, by requests or in the background, with options that the seed draws. */
final class CompactionLoad {
  private static final long POLL_MILLIS = 1_000;
  private static final long COMPACTION_TIMEOUT_MILLIS = 1_200_000;
  private static final long QUIET_MILLIS = 400;
  private static final long MAX_DELAY_MILLIS = 2_000;
  private static final int MAX_WRITE_COUNT = 16;
  private static final int OLD_SNAPSHOT_QUERY_COUNT = 2;

  private final SimulatedCluster cluster;
  private final FaultSchedule schedule;
  private final LayoutChecker checker;
  private boolean isRepeating;

  CompactionLoad(
      SimulatedCluster cluster, Faults faults, FaultSchedule schedule, DeletionChecker deletions) {
    this.cluster = cluster;
    this.schedule = schedule;
    checker = new LayoutChecker(cluster, faults, deletions, schedule::hasDestroyedTiles);
    schedule.addCompactionTriggers();
    boolean isDirected = cluster.configuration.isDirected();
    long segmentBytes = isDirected ? 1 << 16 : cluster.choose(List.of(1 << 12, 1 << 15, 1 << 20));
    cluster.compactionOptions =
        new CompactionOptions(
            /* isBackground= */ !isDirected && cluster.random.nextBoolean(),
            SegmentShape.newBuilder()
                .setSegmentBytes(segmentBytes)
                .setTaskBytes(segmentBytes * cluster.choose(List.of(1, 4)))
                .setQueryDegrees(cluster.choose(List.of(2, 20)))
                .setQueryMillis(Duration.ofDays(cluster.choose(List.of(1, 8))).toMillis())
                .build(),
            Duration.ofDays(cluster.choose(List.of(2, 32))).toMillis(),
            QUIET_MILLIS,
            MAX_DELAY_MILLIS,
            /* spareBytes= */ !isDirected && cluster.random.nextInt(4) == 0 ? 0 : 1L << 30);
  }

  Map<CompactionEvent, Integer> getEventCounts() {
    return checker.getEventCounts();
  }

  /** Starts continuous compaction, writes that give it work, and queries of earlier snapshots. */
  void startRandomLoad(WriteLoad writes, Supplier<QueryClient> createQuery) {
    long loadMillis = cluster.configuration.loadMillis();
    for (int count = cluster.random.nextInt(MAX_WRITE_COUNT); count > 0; count--) {
      cluster.clock.schedule(cluster.random.nextLong(loadMillis), writes::startRandomWrite);
    }
    for (int index = 0; index < OLD_SNAPSHOT_QUERY_COUNT; index++) {
      cluster.clock.schedule(
          cluster.random.nextLong(loadMillis),
          () -> submitAtOldVersion(createQuery.get(), writes.getAcknowledgedVersion()));
    }
    isRepeating = !cluster.compactionOptions.isBackground();
    repeatRequests();
  }

  /** Completes with the status once the present tiles are compacted, as the command line does. */
  CompletableFuture<CompactionStatus> requestCompaction() {
    return pollCompaction(cluster.catalog.getVersion());
  }

  /** Waits until no tile is uncompacted. No fault may be active, and no write pending. */
  void compactAllTiles() {
    isRepeating = false;
    if (!cluster.compactionOptions.isBackground()) {
      CompletableFuture<CompactionStatus> status = requestCompaction();
      assertTrue(
          cluster.clock.tryRunUntil(status::isDone, COMPACTION_TIMEOUT_MILLIS),
          "a requested compaction does not end");
      if (!schedule.hasDestroyedTiles()) {
        assertNull(status.join().error(), "a compaction failed without a fault");
      }
    }
    assertTrue(
        schedule.hasDestroyedTiles()
            || cluster.clock.tryRunUntil(
                () -> getLayout().getUncompactedTileCount() == 0, COMPACTION_TIMEOUT_MILLIS),
        () -> "tiles stay uncompacted: " + getLayout());
  }

  Optional<String> findUnpurgedTile() {
    return checker.findUnpurgedTile();
  }

  /** Finds what compaction has yet to rewrite or release in an idle cluster. */
  Optional<String> findProblem() {
    FileLayout layout = getLayout();
    if (layout.getRetiredFileCount() > 0 && !hasDestroyedNewSegment()) {
      return Optional.of("retired files are not released: " + layout);
    }
    if (schedule.hasDestroyedTiles()) {
      return Optional.empty();
    }
    return layout.getSegmentCount() == 0 || layout.getStaleSegmentCount() > 0
        ? Optional.of("expected segments, and no stale one: " + layout)
        : checker.findPurgedReadings();
  }

  /** The unreleased inputs can then be the only copies of its readings, and must be kept. */
  private boolean hasDestroyedNewSegment() {
    return schedule.hasDestroyedTiles()
        && cluster.catalog.listUnreleasedSwaps(TestQuery.DATASET).stream()
            .flatMap(swap -> swap.outputBlobIds().stream())
            .map(blobId -> cluster.catalog.findSegment(blobId).orElseThrow())
            .anyMatch(
                segment ->
                    segment.getRetiredVersion() == 0 && segment.getReplicaNodeNumbersCount() == 0);
  }

  private void submitAtOldVersion(QueryClient query, long latestVersion) {
    long oldestVersion = Math.clamp(cluster.catalog.getOldestVersion(), 1, latestVersion);
    query.submitAtVersion(
        cluster.random.nextLong(oldestVersion, latestVersion + 1),
        cluster.configuration.scenario().isTolerated());
  }

  private FileLayout getLayout() {
    return cluster.catalog.getFileLayout(TestQuery.DATASET);
  }

  private void repeatRequests() {
    if (isRepeating) {
      requestCompaction()
          .whenComplete(
              (_, failure) -> {
                if (failure != null) {
                  cluster.clock.reportFailure("a request for compaction failed", failure);
                }
                cluster.clock.schedule(QUIET_MILLIS, this::repeatRequests);
              });
    }
  }

  private CompletableFuture<CompactionStatus> pollCompaction(long maxVersion) {
    return cluster
        .callLeader(
            leader ->
                leader.compaction().awaitCompaction(TestQuery.DATASET, maxVersion, POLL_MILLIS))
        .thenCompose(
            status ->
                status.isFinished()
                    ? CompletableFuture.completedFuture(status)
                    : pollCompaction(maxVersion));
  }
}
