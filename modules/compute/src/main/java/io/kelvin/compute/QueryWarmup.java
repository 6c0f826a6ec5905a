package io.kelvin.compute;

import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.FinishQueryRequest;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs whole queries on a {@link WarmupCluster}, so that the driver, the executor, the transport
 * and the blob store are loaded and compiled before the node joins; see journal/query-warm-up.md.
 */
final class QueryWarmup {
  private static final Logger LOG = LoggerFactory.getLogger(QueryWarmup.class);
  private static final String DIRECTORY_PREFIX = ".kelvin-warmup-";

  /** Most methods then reach their last tier, including those that run once in a query. */
  private static final int QUERY_COUNT = 200;

  /** Queries that run together share scans, and wait for one another's task slots. */
  private static final int CONCURRENT_QUERY_COUNT = 4;

  /** One query in this many sends contributions. Its many slices make it the most expensive. */
  private static final int PARTITIONED_INTERVAL = 13;

  /** The last queries, and the deletion of the cluster's files, take about this long. */
  private static final Duration CLOSE_DURATION = Duration.ofMillis(500);

  private QueryWarmup() {}

  /**
   * Returns by {@code deadlineNanos}, even if the disk hangs. A failure is only logged, since it
   * costs nothing but the speed of the first queries.
   */
  static void warmUpQueries(List<WarmupTiles.Tile> tiles, Path dataDirectory, long deadlineNanos) {
    long endNanos = deadlineNanos - CLOSE_DURATION.toNanos();
    if (System.nanoTime() - endNanos >= 0) {
      return;
    }
    // The warm-up nodes' threads inherit the group. By default their errors would halt the process.
    ThreadGroup group =
        new ThreadGroup("warmup") {
          @Override
          public void uncaughtException(Thread thread, Throwable failure) {
            logFailure(failure);
          }
        };
    Runnable warmup =
        () -> {
          try {
            runQueries(tiles, dataDirectory, QUERY_COUNT, () -> System.nanoTime() - endNanos >= 0);
          } catch (IOException failure) {
            logFailure(failure);
          }
        };
    try {
      Thread.ofPlatform()
          .group(group)
          .name("warmup")
          .daemon()
          .start(warmup)
          .join(Duration.ofNanos(deadlineNanos - System.nanoTime()));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns the bytes of the results, or throws the error of a query. It leaves no files. */
  static long runQueries(
      List<WarmupTiles.Tile> tiles, Path dataDirectory, int queryCount, BooleanSupplier isCancelled)
      throws IOException {
    List<String> texts = WarmupQueries.listQueryTexts();
    long byteCount = 0;
    try (var cluster = new WarmupCluster(new WarmupDataset(tiles))) {
      cluster.startNodes(Files.createTempDirectory(dataDirectory, DIRECTORY_PREFIX));
      for (int index = 0; index < queryCount && !isCancelled.getAsBoolean(); ) {
        List<CompletableFuture<FinishQueryRequest>> finishes = new ArrayList<>();
        for (; finishes.size() < CONCURRENT_QUERY_COUNT; index++) {
          Map<String, Object> query = Json.parseObject(texts.get(index % texts.size()));
          query.put("strategy", (index + 1) % PARTITIONED_INTERVAL == 0 ? "partitioned" : "auto");
          finishes.add(cluster.submitQuery(Json.write(query)));
        }
        for (CompletableFuture<FinishQueryRequest> finish : finishes) {
          byteCount += cluster.consumeResult(finish.join());
        }
      }
    } finally {
      // This includes those of earlier processes that were killed during their warm-up.
      deleteEntries(dataDirectory, DIRECTORY_PREFIX + "*");
    }
    return byteCount;
  }

  private static void deleteEntries(Path directory, String glob) throws IOException {
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory, glob)) {
      for (Path entry : entries) {
        if (Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS)) {
          deleteEntries(entry, "*");
        }
        Files.deleteIfExists(entry);
      }
    }
  }

  private static void logFailure(Throwable failure) {
    LOG.info("the warm-up queries failed: {}", KelvinException.from(failure).getMessage());
  }
}
