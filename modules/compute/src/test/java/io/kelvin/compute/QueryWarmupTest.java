package io.kelvin.compute;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.Json;
import io.kelvin.protocol.proto.FinishQueryRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QueryWarmupTest {
  private static final List<WarmupTiles.Tile> TILES = WarmupTiles.loadTiles();

  @TempDir Path directory;

  @Test
  void everyQueryScansMergesAndIsDownloaded() throws IOException {
    long mergedBytes = 0;
    try (WarmupCluster cluster = new WarmupCluster(new WarmupDataset(TILES))) {
      cluster.startNodes(directory);
      for (String text : WarmupQueries.listQueryTexts()) {
        FinishQueryRequest finish = cluster.submitQuery(text).join();
        assertTrue(cluster.consumeResult(finish) > 0, text);
        Map<String, Object> stats = Json.parseObject(finish.getStatsJson());
        assertEquals(0, Json.getLong(stats, "lost_node_count"), text);
        mergedBytes += Json.getLong(stats, "bytes_merged");
      }
    }
    assertTrue(mergedBytes > 0);
  }

  @Test
  void cancellationEndsTheQueriesAndDeletesOnlyWarmupFiles() throws IOException {
    Path staleDirectory = Files.createDirectories(directory.resolve(".kelvin-warmup-1/node"));
    Path userDirectory = Files.createDirectory(directory.resolve("warmup"));
    Path userFile = Files.createFile(userDirectory.resolve("notes"));
    Files.createSymbolicLink(staleDirectory.resolve("link"), userDirectory);
    AtomicInteger checkCount = new AtomicInteger();

    QueryWarmup.runQueries(TILES, directory, 1000, () -> checkCount.incrementAndGet() > 1);

    assertEquals(2, checkCount.get());
    assertArrayEquals(new String[] {"warmup"}, directory.toFile().list());
    assertTrue(Files.exists(userFile));
  }

  @Test
  void unusableDirectoryDoesNotFailTheNode() {
    Path missingDirectory = directory.resolve("missing");
    long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(10);

    QueryWarmup.warmUpQueries(TILES, missingDirectory, deadlineNanos);

    assertFalse(Files.exists(missingDirectory));
  }
}
