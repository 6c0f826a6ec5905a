package io.kelvin.executor.task;

import io.kelvin.core.Bounds;
import io.kelvin.core.ZOrder;
import io.kelvin.executor.partial.ScannerPool;
import io.kelvin.executor.read.ColumnChunks;
import io.kelvin.executor.session.ExecutorResources;
import io.kelvin.executor.session.QuerySession;
import io.kelvin.format.TileIndex;
import io.kelvin.scan.ChunkReader;
import io.kelvin.scan.ChunkScanner;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;

/** Decodes each chunk of some tasks once, for all of them that need it. Runs on a worker. */
final class SharedScan {
  private static final ThreadLocal<ChunkReader> READERS = ThreadLocal.withInitial(ChunkReader::new);

  private static final long LONG_SCAN_NANOS = 500_000_000;

  /** One task's need for one chunk. */
  private record Visit(long location, TaskInput.Chunk chunk, TaskScan task) {
    boolean hasChunkOf(Visit other) {
      return chunk.blobId() == other.chunk.blobId() && chunk.index() == other.chunk.index();
    }
  }

  /** Neighbouring chunks follow one another, so that the cells they update are still in cache. */
  private static final Comparator<Visit> SCAN_ORDER =
      (first, second) -> {
        int order = Long.compare(first.location, second.location);
        if (order == 0) {
          order = Long.compare(first.chunk.blobId(), second.chunk.blobId());
        }
        return order != 0 ? order : Integer.compare(first.chunk.index(), second.chunk.index());
      };

  private SharedScan() {}

  /** Scans the tasks' chunks and creates their contributions. Returns the nanoseconds taken. */
  static long scanTasks(List<TaskScan> tasks, ColumnChunks input, ExecutorResources resources) {
    long startNanos = resources.getNanos();
    try {
      scanPart(tasks, input, resources);
      tasks.forEach(TaskScan::finishChunks);
    } finally {
      tasks.forEach(TaskScan::closeRouter);
    }
    return resources.getNanos() - startNanos;
  }

  /** Scans the selected chunks of the tasks, and returns the nanoseconds taken. */
  static long scanPart(List<TaskScan> tasks, ColumnChunks input, ExecutorResources resources) {
    long startNanos = resources.getNanos();
    // The tasks of one query and kind have no chunk in common, unless they are attempts at one
    // task.
    IdentityHashMap<ScannerPool, ChunkScanner> scanners = new IdentityHashMap<>();
    Runnable onStep = resources.workers()::recordStep;
    try {
      List<Visit> visits = listVisits(tasks);
      for (int start = 0, end; start < visits.size(); start = end) {
        end = start + 1;
        while (end < visits.size() && visits.get(end).hasChunkOf(visits.get(start))) {
          end++;
        }
        if (isAnyActive(visits.subList(start, end))) {
          long chunkStartNanos = resources.getNanos();
          openChunk(visits.subList(start, end), input, scanners).scanChunk(onStep);
          if (chunkStartNanos - startNanos >= LONG_SCAN_NANOS) {
            recordProgress(visits.subList(start, end), resources.getNanos() - chunkStartNanos);
          }
        }
      }
      scanners.forEach(ScannerPool::releaseScanner);
    } finally {
      READERS.get().trimDecoders();
    }
    return resources.getNanos() - startNanos;
  }

  private static void recordProgress(List<Visit> visits, long nanos) {
    for (Visit visit : visits) {
      QuerySession session = visit.task().run.session;
      session.longScanNanos.add(nanos / visits.size());
      session.longScanReadingCount.add(visit.chunk().tile().getReadingCount(visit.chunk().index()));
    }
  }

  private static boolean isAnyActive(List<Visit> visits) {
    boolean isActive = false;
    for (Visit visit : visits) {
      isActive |= visit.task().isActive();
    }
    return isActive;
  }

  private static List<Visit> listVisits(List<TaskScan> tasks) {
    List<Visit> visits = new ArrayList<>();
    for (TaskScan task : tasks) {
      for (TaskInput.Chunk chunk : task.input.getChunks()) {
        Bounds bounds = chunk.tile().getBounds(chunk.index());
        visits.add(new Visit(computeLocation(bounds), chunk, task));
      }
    }
    visits.sort(SCAN_ORDER);
    return visits;
  }

  /** Returns the position of the bounds' centre along a Z-order curve. */
  private static long computeLocation(Bounds bounds) {
    int x = (int) ((bounds.west() + bounds.east() + 360) * 1024);
    int y = (int) ((bounds.south() + bounds.north() + 180) * 1024);
    return ZOrder.interleaveBits(x, y);
  }

  /** Returns this thread's reader, to which each visit's task has subscribed. */
  private static ChunkReader openChunk(
      List<Visit> visits, ColumnChunks input, IdentityHashMap<ScannerPool, ChunkScanner> scanners) {
    long blobId = visits.getFirst().chunk().blobId();
    TileIndex tile = visits.getFirst().chunk().tile();
    int chunk = visits.getFirst().chunk().index();
    BitSet neededColumns = new BitSet();
    for (Visit visit : visits) {
      for (int column : visit.chunk().scan().getColumns(chunk)) {
        neededColumns.set(column);
      }
    }
    int[] columns = new int[neededColumns.cardinality()];
    ByteBuffer[] bytes = new ByteBuffer[columns.length];
    for (int position = 0, column = -1; position < columns.length; position++) {
      column = neededColumns.nextSetBit(column + 1);
      columns[position] = column;
      bytes[position] = input.getColumn(blobId, tile, chunk, column);
    }
    ChunkReader reader = READERS.get();
    reader.openChunk(tile, chunk, columns, bytes);
    int sharedCount = visits.size() > 1 ? tile.getReadingCount(chunk) : 0;
    List<ChunkScanner> usedScanners = new ArrayList<>();
    for (Visit visit : visits) {
      ScannerPool pool = visit.task().run.session.layout.getScannerPool(visit.task().run.command);
      ChunkScanner scanner = scanners.computeIfAbsent(pool, ScannerPool::takeScanner);
      scanner = usedScanners.contains(scanner) ? pool.takeScanner() : scanner;
      usedScanners.add(scanner);
      visit.task().joinChunk(reader, scanner, visit.chunk().scan(), sharedCount);
    }
    return reader;
  }
}
