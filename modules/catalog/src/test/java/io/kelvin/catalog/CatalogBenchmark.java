package io.kelvin.catalog;

import io.kelvin.consensus.RaftMember;
import io.kelvin.consensus.ReplicatedLog;
import io.kelvin.consensus.ReplicatedState;
import io.kelvin.consensus.SnapshotStore;
import io.kelvin.core.Bounds;
import io.kelvin.protocol.proto.AddTile;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommitTile;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Measures a catalog of synthetic swath granules with 16 sections each, one every 30 s.
 *
 * <p>Arguments: the tile count, {@code ordered} or {@code shuffled} (the order of ingest), and
 * optionally an empty directory, for the measurements of restart and catch-up. With the arguments
 * {@code TILE_COUNT backup FILE} it only writes a backup, for benchmarks/large_catalog.py.
 */
public final class CatalogBenchmark {
  private static final int STORAGE_NODE_COUNT = 166;
  private static final long GRANULE_INTERVAL_MILLIS = 30_000;
  private static final long DAY_MILLIS = 86_400_000;

  /** A prime, so that multiplying by it permutes the granules. */
  private static final long SHUFFLE_MULTIPLIER = 2_654_435_761L;

  private final TestCatalog catalog = new TestCatalog(STORAGE_NODE_COUNT);
  private final Random random = new Random(1);
  private final int tileCount;

  private CatalogBenchmark(int tileCount) {
    this.tileCount = tileCount;
  }

  public static void main(String[] arguments) throws IOException {
    CatalogBenchmark benchmark = new CatalogBenchmark(Integer.parseInt(arguments[0]));
    benchmark.commitTiles(arguments[1].equals("shuffled"));
    if (arguments[1].equals("backup")) {
      try (OutputStream output =
          new BufferedOutputStream(Files.newOutputStream(Path.of(arguments[2])))) {
        benchmark.catalog.state.captureSnapshot().writeTo(output);
      }
      return;
    }
    benchmark.measureDecisions();
    benchmark.measureQueries();
    benchmark.measureRepairScan();
    if (arguments.length > 2) {
      benchmark.measureRestart(Path.of(arguments[2]));
    }
  }

  private void commitTiles(boolean isShuffled) {
    long applyNanos = 0;
    for (int index = 0; index < tileCount; index++) {
      CommitTile.Builder commit =
          createCommit(isShuffled ? index * SHUFFLE_MULTIPLIER % tileCount : index);
      long start = System.nanoTime();
      catalog.apply(Command.newBuilder().setAddTile(AddTile.newBuilder().setTile(commit)));
      applyNanos += System.nanoTime() - start;
    }
    System.gc();
    long heapBytes = Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    System.out.printf(
        "commit: %.1f us per tile; heap: %.2f GB, %d bytes per tile%n",
        applyNanos / 1e3 / tileCount, heapBytes / 1e9, heapBytes / tileCount);
  }

  /** Times the leader's rules for a second sensor's granules, at random times. */
  private void measureDecisions() {
    double[] micros = new double[20_000];
    for (int index = 0; index < micros.length; index++) {
      CommitTile.Builder builder = createCommit(random.nextInt(tileCount)).setTileId("new");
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

  private CommitTile.Builder createCommit(long granule) {
    byte[] hash = new byte[32];
    random.nextBytes(hash);
    int node = random.nextInt(STORAGE_NODE_COUNT);
    int otherNode = (node + 1 + random.nextInt(STORAGE_NODE_COUNT - 1)) % STORAGE_NODE_COUNT;
    CommitTile.Builder commit =
        catalog
            .createCommit("SWATH_L2_SST_v01_" + granule + ".nc", HexFormat.of().formatHex(hash))
            .setCopies(0, TestCatalog.createCopy(1 + node))
            .setCopies(1, TestCatalog.createCopy(1 + otherNode))
            .setPositionHash(random.nextLong())
            .clearSections();
    double south = 80 * Math.sin(granule * 0.031) - 4;
    double west = granule * 1.9 % 360 - 180;
    commit
        .getMetadataBuilder()
        .addAllSampleDegrees(
            List.of((float) south, (float) west, (float) south + 4, (float) west + 4))
        .addCoordinatesBuilder()
        .setName(":platform")
        .setHash(1);
    commit
        .getMetadataBuilder()
        .addCoordinatesBuilder()
        .setName(":orbit")
        .setHash(1 + granule / 200);
    for (int index = 0; index < 16; index++) {
      int row = index / 4;
      double left = west + 2 * (index % 4);
      long time = granule * GRANULE_INTERVAL_MILLIS + row * 7500L;
      commit.addSections(
          TestCatalog.createSection(
              index,
              Bounds.normalize(
                  left, south + 2 * row, left + 2, south + 2 * row + 2, time, time + 7499)));
    }
    return commit;
  }

  private void measureQueries() {
    long periodMillis = tileCount * GRANULE_INTERVAL_MILLIS;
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
        "%s: %d tiles, %d bytes; median %.3f ms, maximum %.1f ms%n",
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
        "lost node: %d tiles, counted in %.1f ms, listed in %.0f ms, longest step %.1f ms%n",
        count, countMillis, getMillisSince(start), maxStepMillis);
  }

  private void measureRestart(Path directory) throws IOException {
    catalog.state.captureSnapshot(); // Loads the classes.
    long start = System.nanoTime();
    ReplicatedState.Snapshot snapshot = catalog.state.captureSnapshot();
    double captureMillis = getMillisSince(start);
    SnapshotStore.initializeDirectory(directory.resolve("a"), snapshot);
    System.out.printf(
        "snapshot: captured in %.1f ms, written in %.0f ms%n",
        captureMillis, getMillisSince(start));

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
