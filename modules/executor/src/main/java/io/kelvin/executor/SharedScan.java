package io.kelvin.executor;

import io.kelvin.core.Bounds;
import io.kelvin.scan.ChunkReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/** Decodes each chunk of some tasks once, for all of them that need it. Runs on a worker. */
final class SharedScan {
  private static final ThreadLocal<ChunkReader> READERS = ThreadLocal.withInitial(ChunkReader::new);

  /** One task's need for one chunk. */
  private record Visit(long location, TaskInput.Chunk chunk, TaskScan task) {
    boolean hasChunkOf(Visit other) {
      return chunk.tile().equals(other.chunk.tile()) && chunk.index() == other.chunk.index();
    }
  }

  /** Neighbouring chunks follow one another, so that the cells they update are still in cache. */
  private static final Comparator<Visit> SCAN_ORDER =
      (first, second) -> {
        int order = Long.compare(first.location, second.location);
        if (order == 0) {
          order = Long.compare(first.chunk.tile().blobId, second.chunk.tile().blobId);
        }
        return order != 0 ? order : Integer.compare(first.chunk.index(), second.chunk.index());
      };

  private SharedScan() {}

  /** Scans the tasks' chunks and creates their contributions. Returns the nanoseconds taken. */
  static long scanTasks(List<TaskScan> tasks, ExecutorResources resources) {
    long startNanos = resources.getNanos();
    try {
      scanPart(tasks, resources);
      tasks.forEach(TaskScan::finishChunks);
    } finally {
      tasks.forEach(TaskScan::closeRouter);
    }
    return resources.getNanos() - startNanos;
  }

  /** Scans the selected chunks of the tasks, and returns the nanoseconds taken. */
  static long scanPart(List<TaskScan> tasks, ExecutorResources resources) {
    long startNanos = resources.getNanos();
    try {
      List<Visit> visits = listVisits(tasks);
      for (int start = 0, end; start < visits.size(); start = end) {
        end = start + 1;
        while (end < visits.size() && visits.get(end).hasChunkOf(visits.get(start))) {
          end++;
        }
        scanChunk(visits.subList(start, end), resources.workers());
      }
    } finally {
      READERS.get().trimDecoders();
    }
    return resources.getNanos() - startNanos;
  }

  private static List<Visit> listVisits(List<TaskScan> tasks) {
    List<Visit> visits = new ArrayList<>();
    for (TaskScan task : tasks) {
      for (TaskInput.Chunk chunk : task.input.getChunks()) {
        Bounds bounds = chunk.tile().getIndex().getBounds(chunk.index());
        visits.add(new Visit(computeLocation(bounds), chunk, task));
      }
    }
    visits.sort(SCAN_ORDER);
    return visits;
  }

  /** Returns the position of the bounds' centre along a Z-order curve. */
  private static long computeLocation(Bounds bounds) {
    long x = (long) ((bounds.west() + bounds.east() + 360) * 1024);
    long y = (long) ((bounds.south() + bounds.north() + 180) * 1024);
    return Long.expand(x, 0x5555_5555_5555_5555L) | Long.expand(y, 0x2AAA_AAAA_AAAA_AAAAL);
  }

  private static void scanChunk(List<Visit> visits, Workers workers) {
    boolean isNeeded = false;
    for (Visit visit : visits) {
      visit.task().recordStep();
      isNeeded |= !visit.task().hasFailed();
    }
    if (!isNeeded) {
      return;
    }
    TileInput tile = visits.getFirst().chunk().tile();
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
      bytes[position] = tile.getColumn(chunk, column);
    }
    ChunkReader reader = READERS.get();
    reader.openChunk(tile.getIndex(), chunk, columns, bytes);
    int sharedCount = visits.size() > 1 ? tile.getIndex().getReadingCount(chunk) : 0;
    for (Visit visit : visits) {
      visit.task().joinChunk(reader, visit.chunk().scan(), sharedCount);
    }
    reader.scanChunk(workers::recordStep);
  }
}
