package io.kelvin.client;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Syncs files while others are written, so that little is left to sync after the last write.
 * Thread-safe. An abandoned instance needs no cleanup, since idle threads end.
 */
final class BackgroundSync {
  /** Concurrent calls of fsync share one commit of the file system's journal. */
  private static final int THREAD_COUNT = 16;

  private static final long IDLE_TIMEOUT_SECONDS = 5;
  private static final long MAX_BACKLOG_BYTES = 16 << 20;
  private static final int MAX_BACKLOG_PATH_COUNT = 128;

  private final FileTrees.PathAction sync;
  private final ExecutorService threads = createThreads();
  private final Set<Path> backlog = new LinkedHashSet<>();
  private long backlogBytes;
  private volatile @Nullable Throwable failure;

  BackgroundSync(FileTrees.PathAction sync) {
    this.sync = sync;
  }

  private static ExecutorService createThreads() {
    var threads =
        new ThreadPoolExecutor(
            THREAD_COUNT,
            THREAD_COUNT,
            IDLE_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().factory());
    threads.allowCoreThreadTimeOut(true);
    return threads;
  }

  /**
   * Schedules the sync of a file or directory, after {@code byteCount} bytes were written to it.
   */
  synchronized void addPath(Path path, long byteCount) {
    backlog.add(path);
    backlogBytes += byteCount;
    if (backlogBytes >= MAX_BACKLOG_BYTES || backlog.size() >= MAX_BACKLOG_PATH_COUNT) {
      submitBacklog();
    }
  }

  /** Returns once every added path is durable. No path may be added afterwards. */
  synchronized void awaitCompletion() throws IOException {
    submitBacklog();
    threads.close();
    if (failure != null || Thread.currentThread().isInterrupted()) {
      throw new IOException(
          "cannot sync the output: " + (failure == null ? "interrupted" : failure), failure);
    }
  }

  private void submitBacklog() {
    List<Path> paths = List.copyOf(backlog);
    backlog.clear();
    backlogBytes = 0;
    int batchSize = Math.ceilDiv(paths.size(), THREAD_COUNT);
    for (int start = 0; start < paths.size(); start += batchSize) {
      List<Path> batch = paths.subList(start, Math.min(start + batchSize, paths.size()));
      threads.execute(() -> syncPaths(batch));
    }
  }

  private void syncPaths(List<Path> paths) {
    try {
      for (Path path : paths) {
        sync.accept(path);
      }
    } catch (IOException | RuntimeException | Error syncFailure) {
      failure = syncFailure;
    }
  }
}
