package io.kelvin.catalog;

import io.kelvin.consensus.RaftMember;
import io.kelvin.consensus.ReplicatedLog;
import io.kelvin.consensus.SnapshotStore;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.DeleteTiles;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Measures the catalog of a {@link SyntheticArchive}.
 *
 * <p>Arguments: the tile count, {@code ordered} or {@code shuffled} (the order of ingest), and
 * optionally an empty directory, for the measurements of restart and catch-up. With the arguments
 * {@code TILE_COUNT backup FILE} it first writes a backup, for benchmarks/large_catalog.py, and
 * with {@code TILE_COUNT load FILE} it measures the catalog of that backup. The system properties
 * {@code kelvin.compacted}, {@code kelvin.tile_reading_count}, {@code kelvin.storage_node_count}
 * and {@code kelvin.replica_count} set the archive's other options.
 */
public final class CatalogBenchmark {
  private static final long DAY_MILLIS = 86_400_000;

  private final SyntheticArchive archive;
  private final TestCatalog catalog;
  private final Random random = new Random(1);
  private final int tileCount;

  private CatalogBenchmark(int tileCount, String mode) {
    this.tileCount = tileCount;
    archive =
        new SyntheticArchive(
            new SyntheticArchive.Options(
                mode.equals("load") ? 0 : tileCount,
                Integer.getInteger("kelvin.tile_reading_count", 262_144),
                Integer.getInteger("kelvin.storage_node_count", 166),
                Integer.getInteger("kelvin.replica_count", 2),
                mode.equals("shuffled"),
                Boolean.getBoolean("kelvin.compacted")));
    catalog = archive.catalog;
  }

  public static void main(String[] arguments) throws IOException {
    CatalogBenchmark benchmark = new CatalogBenchmark(Integer.parseInt(arguments[0]), arguments[1]);
    if (arguments[1].equals("load")) {
      benchmark.measureLoad(Path.of(arguments[2]));
    }
    benchmark.measureHeap();
    if (arguments[1].equals("backup")) {
      try (OutputStream output =
          new BufferedOutputStream(Files.newOutputStream(Path.of(arguments[2])))) {
        benchmark.catalog.state.captureSnapshot().writeTo(output);
      }
    }
    benchmark.measureDecisions();
    benchmark.measureQueries();
    benchmark.measureRepairScan();
    benchmark.measureCapture();
    benchmark.measureDeletion();
    if (arguments.length > 2 && !List.of("backup", "load").contains(arguments[1])) {
      benchmark.measureRestart(Path.of(arguments[2]));
    }
  }

  private void measureLoad(Path backupFile) throws IOException {
    long start = System.nanoTime();
    try (InputStream input = new BufferedInputStream(Files.newInputStream(backupFile))) {
      catalog.state.readSnapshot(input).run();
    }
    System.out.printf("snapshot: read in %.0f ms%n", getMillisSince(start));
  }

  private void measureHeap() {
    System.gc();
    long heapBytes = Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    System.out.printf(
        "commit: %.1f us per tile; heap: %.2f GB, %d bytes per tile, estimated as %.2f GB%n",
        archive.commitNanos / 1e3 / tileCount,
        heapBytes / 1e9,
        heapBytes / tileCount,
        catalog.state.estimateHeapBytes(Long.MAX_VALUE) / 1e9);
    System.out.printf(
        "%d segments with %d members; longest swap %.0f ms, longest release %.0f ms%n",
        catalog.state.getFileLayout(TestCatalog.DATASET).getSegmentCount(),
        archive.memberCount,
        archive.maxSwapNanos / 1e6,
        archive.maxReleaseNanos / 1e6);
  }

  /** Times the leader's rules for a second sensor's granules, at random times. */
  private void measureDecisions() {
    double[] micros = new double[20_000];
    for (int index = 0; index < micros.length; index++) {
      CommitTile.Builder builder = archive.createCommit(random.nextInt(tileCount)).setTileId("new");
      builder.getMetadataBuilder().getCoordinatesBuilder(0).setHash(2);
      CommitTile commit = builder.build();
      long start = System.nanoTime();
      catalog.state.getCommitPolicy().decideCommit(commit, List.of());
      micros[index] = 1000 * getMillisSince(start);
    }
    Arrays.sort(micros);
    System.out.printf(
        "decision: median %.0f us, 99th percentile %.0f us%n",
        micros[micros.length / 2], micros[micros.length * 99 / 100]);
  }

  private void measureQueries() {
    long periodMillis = tileCount * SyntheticArchive.GRANULE_INTERVAL_MILLIS;
    measureQuery(
        "the first query, which derives the regions",
        1,
        () -> createQuery(20, 20, DAY_MILLIS, periodMillis));
    measureQuery(
        "a tenth of the period, global",
        5,
        () -> createQuery(360, 180, periodMillis / 10, periodMillis));
    measureQuery("one day, 20 degrees", 2000, () -> createQuery(20, 20, DAY_MILLIS, periodMillis));
    measureQuery("all time, 1 degree", 50, () -> createQuery(1, 1, periodMillis, periodMillis));
  }

  private String createQuery(int width, int height, long durationMillis, long periodMillis) {
    int west = random.nextInt(361 - width) - 180;
    int south = random.nextInt(181 - height) - 90;
    long start = random.nextLong(Math.max(1, periodMillis - durationMillis));
    String time = TestCatalog.formatTimeRange(start, start + durationMillis);
    return TestCatalog.createQueryJson(west, south, west + width, south + height, time);
  }

  /** Times listing and serializing every page of fresh queries. */
  private void measureQuery(String name, int repeatCount, Supplier<String> querySupplier) {
    double[] millis = new double[repeatCount];
    AtomicLong selectedCount = new AtomicLong();
    AtomicLong byteCount = new AtomicLong();
    for (int index = 0; index < repeatCount; index++) {
      String json = querySupplier.get();
      long start = System.nanoTime();
      catalog.visitPages(
          json,
          catalog.state.getVersion(),
          page -> {
            selectedCount.addAndGet(page.getBlobIdsCount());
            byteCount.addAndGet(page.toByteArray().length);
          });
      millis[index] = getMillisSince(start);
    }
    Arrays.sort(millis);
    System.out.printf(
        "%s: %d files, %d bytes; median %.3f ms, maximum %.1f ms%n",
        name,
        selectedCount.get() / repeatCount,
        byteCount.get() / repeatCount,
        millis[repeatCount / 2],
        millis[repeatCount - 1]);
  }

  private void measureRepairScan() {
    Predicate<int[]> hasLostNode = replicas -> Arrays.binarySearch(replicas, 7) >= 0;
    long start = System.nanoTime();
    long count = catalog.state.countTiles(hasLostNode);
    double countMillis = getMillisSince(start);
    double maxStepMillis = 0;
    for (Catalog.TileCursor cursor = catalog.state.scanTiles(hasLostNode); !cursor.isDone(); ) {
      long stepStart = System.nanoTime();
      cursor.readNext(1000);
      maxStepMillis = Math.max(maxStepMillis, getMillisSince(stepStart));
    }
    System.out.printf(
        "lost node: %d files, counted in %.1f ms, listed in %.0f ms, longest step %.1f ms%n",
        count, countMillis, getMillisSince(start), maxStepMillis);
  }

  private void measureCapture() {
    catalog.state.captureSnapshot(); // Loads the classes.
    long start = System.nanoTime();
    catalog.state.captureSnapshot();
    System.out.printf("snapshot: captured in %.1f ms%n", getMillisSince(start));
  }

  /** Deletes and purges the first tiles, whose segments have the most swaps after them. */
  private void measureDeletion() {
    double maxMillis = 0;
    for (int batch = 0; batch < 4; batch++) {
      DeleteTiles.Builder delete =
          DeleteTiles.newBuilder().setDataset(TestCatalog.DATASET).setRequestId("delete-" + batch);
      catalog
          .state
          .listLiveTiles(TestCatalog.DATASET, 0, DeletionBatch.MAX_TILE_COUNT)
          .forEach(tile -> delete.addVersions(tile.getVersion()));
      long start = System.nanoTime();
      catalog.apply(Command.newBuilder().setDeleteTiles(delete));
      maxMillis = Math.max(maxMillis, getMillisSince(start));
    }
    long start = System.nanoTime();
    int fileCount = catalog.expire(0).size();
    System.out.printf(
        "deletion: longest command %.0f ms; %d files purged in %.0f ms%n",
        maxMillis, fileCount, getMillisSince(start));
  }

  private void measureRestart(Path directory) throws IOException {
    long start = System.nanoTime();
    SnapshotStore.initializeDirectory(directory.resolve("a"), catalog.state.captureSnapshot());
    System.out.printf("snapshot: written in %.0f ms%n", getMillisSince(start));

    try (CatalogMember first = new CatalogMember("a");
        CatalogMember second = new CatalogMember("b")) {
      List<RaftMember> members = List.of(first.getSelf(), second.getSelf());
      start = System.nanoTime();
      first.start(directory.resolve("a"), List.of(first.getSelf())).join();
      System.out.printf("restart until leading: %.0f ms%n", getMillisSince(start));
      start = System.nanoTime();
      second.start(directory.resolve("b"), members);
      CompletableFuture<Void> change = first.evaluate(log -> log.setMembers(members));
      while (!second.evaluate(ReplicatedLog::isReady) && !change.isCompletedExceptionally()) {
        LockSupport.parkNanos(10_000_000);
      }
      change.join();
      System.out.printf(
          "catch-up of an empty member to version %d: %.0f ms%n",
          second.evaluate(_ -> second.state.getVersion()), getMillisSince(start));
    }
  }

  private static double getMillisSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e6;
  }
}
