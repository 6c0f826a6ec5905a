package io.kelvin.compute;

import com.sun.management.OperatingSystemMXBean;
import io.kelvin.format.TileIndex;
import io.kelvin.format.TileValidator;
import java.lang.foreign.Arena;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs queries on generated tiles until the JIT compiler has optimized the kernels. Before that,
 * Vector API code is about 50 times slower; see journal/jit-warm-up.md.
 */
public final class KernelWarmup {
  /** Enough for a kernel that one query calls once per chunk to reach the compiler's threshold. */
  private static final int ROUND_COUNT = 48;

  /** Rows, shared scans and finishing are exercised in one of this many rounds, for each query. */
  private static final int FINISH_INTERVAL = 4;

  /** Compilations that take this long during one query show that more are queued. */
  private static final long MIN_BUSY_COMPILER_MILLIS = 5;

  /** The resolution of a process's CPU time on Linux. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private final List<WarmupTiles.Tile> tiles;
  private final List<WarmupTiles.Tile> segments = WarmupTiles.loadSegments();
  private final List<WarmupQuery> queries;
  private int stepCount;

  KernelWarmup(List<WarmupTiles.Tile> tiles) {
    loadBufferClasses();
    this.tiles = tiles;
    queries = WarmupQueries.createQueries(tiles);
  }

  /** For benchmarks of the kernels alone; returns whether all rounds ran within the timeout. */
  public static boolean warmUpKernels(Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    return new KernelWarmup(WarmupTiles.loadTiles()).runRounds(1, deadlineNanos);
  }

  /**
   * Continues on the calling thread, until about {@code deadlineNanos} at the latest.
   *
   * @return whether {@link #getProgress} has reached {@code progress}
   */
  boolean runRounds(double progress, long deadlineNanos) {
    CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
    for (; getProgress() < progress; stepCount++) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        return false;
      }
      long startMillis = compilers.getTotalCompilationTime();
      runQuery(stepCount / queries.size(), stepCount % queries.size());
      if (compilers.getTotalCompilationTime() - startMillis >= MIN_BUSY_COMPILER_MILLIS) {
        awaitCompilers(deadlineNanos);
      }
    }
    return true;
  }

  /** Returns the share of the rounds that have run. */
  double getProgress() {
    return (double) stepCount / (ROUND_COUNT * queries.size());
  }

  private void runQuery(int round, int index) {
    WarmupQuery query = queries.get(index);
    // Both formats from the first round on, so that no compilation omits a decoder.
    ((round + index) % 2 == 0 ? tiles : segments).forEach(query::addLocally);
    if ((round + index) % FINISH_INTERVAL == 0) {
      WarmupQuery other = queries.get((index + 1) % queries.size());
      tiles.forEach(query::addAsRows);
      query.addShared(tiles.get(round % tiles.size()), other);
      query.finishBlocks();
    }
    TileIndex.parse(tiles.get((round + index) % tiles.size()).bytes());
  }

  /** The validator of uploads has vector kernels of its own; see journal/ingest-speed.md. */
  static void warmUpValidator(List<WarmupTiles.Tile> tiles, long deadlineNanos) {
    for (int round = 0; round < ROUND_COUNT && System.nanoTime() - deadlineNanos < 0; round++) {
      TileValidator.validate(tiles.get(round % tiles.size()).bytes());
    }
  }

  /** Sleeps while other threads run. Unoptimized kernels would take the compilers' CPU time. */
  private static void awaitCompilers(long deadlineNanos) {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    long cpuNanos;
    do {
      cpuNanos = system.getProcessCpuTime();
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    } while (system.getProcessCpuTime() > cpuNanos && System.nanoTime() - deadlineNanos < 0);
  }

  /**
   * Loads the subclasses that messages and the transport use. Loading one later would discard all
   * code that was optimized for the classes without it.
   */
  private static void loadBufferClasses() {
    try (Arena arena = Arena.ofShared()) {
      for (ByteBuffer buffer : List.of(ByteBuffer.allocate(0), arena.allocate(0).asByteBuffer())) {
        var _ = buffer.asReadOnlyBuffer();
      }
    }
  }
}
