package io.kelvin.planner;

import io.kelvin.core.Optimization;
import io.kelvin.core.Query;
import io.kelvin.protocol.BlockLayouts;
import io.kelvin.protocol.proto.PlanShape;
import io.kelvin.protocol.proto.TaskKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * A query's slices and tasks. They are a function of the query, its snapshot, its layout and the
 * shape alone, so a replacement driver arrives at the same ones, and confirms that with the plan
 * hash.
 *
 * <p>A query of many tiles has several windows, and {@code sections} and {@code tasks} are those of
 * the first. The slices, which follow from it, then cover every block. The tasks of each later
 * window are numbered after those of the one before.
 *
 * <p>A recomputation can read another layout. It keeps the published slices and the plan hash,
 * which names their packs.
 */
public record Decomposition(
    SectionTable sections, PlanShape shape, long blockBytes, List<Slice> slices, List<Task> tasks) {

  /** Cuts the output into slices and the input into tasks, and sets the shape's plan hash. */
  public static Decomposition create(
      QueryModel model, SectionTable sections, PlanShape shape, PlanningControl control) {
    PlanningControl windowControl = reserveWindow(model, sections, shape, control);
    SectionFootprints footprints = measureFootprints(model, sections, shape, windowControl);
    long cellsPerBlock = BlockLayouts.create(model.query().grid(), shape).getCellsPerBlock();
    long blockBytes = cellsPerBlock * model.accumulator().getBytesPerCell();
    double scale = sections.getScale();
    double[] readingCounts = footprints.getBlockReadingCounts();
    if (scale > 1) {
      // A later window can touch a block that the first one does not.
      readingCounts = Arrays.stream(readingCounts).map(count -> scale * count + 1).toArray();
    }
    boolean keepsSlices =
        shape.getPublishedSliceBlockCountsList().stream().mapToLong(Integer::longValue).sum()
            == readingCounts.length;
    List<Slice> slices =
        keepsSlices
            ? measurePublishedSlices(model.query(), readingCounts, blockBytes, shape, windowControl)
            : cutSlices(model.query(), readingCounts, blockBytes, shape, windowControl);
    List<Task> tasks =
        shape.hasBase()
            ? new Decomposition(sections, shape, blockBytes, slices, List.of())
                .cutTasks(model, sections, control)
            : new TaskCutter(
                    sections,
                    footprints,
                    slices,
                    shape,
                    TaskKind.TASK_KIND_NEW_TILES,
                    windowControl)
                .cutTasks();
    long hash = computeHash(model, sections, shape, slices, tasks);
    PlanShape fixedShape =
        shape.toBuilder()
            .setWindowPageCount(sections.getPageCount())
            .setPlanHash(keepsSlices ? shape.getPlanHash() : hash)
            .setRecomputationHash(keepsSlices ? hash : 0)
            .clearPublishedSliceBlockCounts()
            .build();
    return new Decomposition(sections, fixedShape, blockBytes, slices, tasks);
  }

  public int getWindowCount() {
    return Math.ceilDiv(sections.getTotalPageCount(), sections.getPageCount());
  }

  /** Returns the tasks of one window. */
  List<Task> cutTasks(QueryModel model, SectionTable window, PlanningControl control) {
    PlanningControl windowControl = reserveWindow(model, window, shape, control);
    windowControl.reserveBytes(slices.size() * PlanSize.BYTES_PER_PLANNED_SLICE);
    if (!shape.hasBase()) {
      return cutTasks(model, window, TaskKind.TASK_KIND_NEW_TILES, windowControl);
    }
    List<Task> allTasks = new ArrayList<>();
    for (TaskKind kind :
        List.of(
            TaskKind.TASK_KIND_NEW_TILES, TaskKind.TASK_KIND_NEW_TIMES, TaskKind.TASK_KIND_KEPT)) {
      SectionTable part = window.selectSections(kind, model.query().grid(), shape.getBase());
      PlanningControl partControl = windowControl.addBytes(PlanSize.estimateTaskBytes(allTasks));
      allTasks.addAll(cutTasks(model, part, kind, partControl));
    }
    allTasks.sort(
        Comparator.comparingLong(shape.getRegions().isEmpty() ? Task::centerSlice : Task::key));
    return allTasks;
  }

  /**
   * Returns the tasks of {@code part}. The caller has reserved {@link #reserveWindow its arrays}.
   */
  List<Task> cutTasks(QueryModel model, SectionTable part, TaskKind kind, PlanningControl control) {
    if (part.getSectionCount() == 0) {
      return List.of();
    }
    SectionFootprints footprints = measureFootprints(model, part, shape, control);
    return new TaskCutter(part, footprints, slices, shape, kind, control).cutTasks();
  }

  /** Returns an estimate of the slices' readings. */
  public double getReadingCount() {
    return slices.stream().mapToDouble(Slice::readingCount).sum();
  }

  public long getDenseBytes() {
    return slices.stream().mapToLong(Slice::denseBytes).sum();
  }

  public long getLargestSliceBytes() {
    return slices.stream().mapToLong(Slice::denseBytes).max().orElse(0);
  }

  /** Reserves the arrays per section and block, and returns a control for the bytes beyond them. */
  static PlanningControl reserveWindow(
      QueryModel model, SectionTable sections, PlanShape shape, PlanningControl control) {
    long blockCount = BlockLayouts.create(model.query().grid(), shape).getBlockCount();
    long windowBytes = PlanSize.estimateWindowBytes(sections, shape, blockCount);
    control.reserveBytes(windowBytes);
    return control.addBytes(windowBytes);
  }

  static SectionFootprints measureFootprints(
      QueryModel model, SectionTable sections, PlanShape shape, PlanningControl control) {
    return new SectionFootprints(
        sections,
        BlockLayouts.create(model.query().grid(), shape),
        model.query().isEnabled(Optimization.TASK_LOCALITY),
        shape,
        control);
  }

  private static List<Slice> cutSlices(
      Query query,
      double[] readingCounts,
      long blockBytes,
      PlanShape shape,
      PlanningControl control) {
    boolean skipsEmptyBlocks = skipsEmptyBlocks(query);
    List<Slice> slices = new ArrayList<>();
    int firstBlock = 0;
    int usedBlockCount = 0;
    double readingCount = 0;
    for (int block = 0; block < readingCounts.length; block++) {
      if (readingCounts[block] == 0 && skipsEmptyBlocks) {
        continue;
      }
      boolean isFull =
          usedBlockCount >= shape.getSliceBlockCount()
              || readingCount + readingCounts[block] > (double) shape.getSliceReadingCount();
      if (usedBlockCount > 0 && isFull) {
        control.reserveBytes((slices.size() + 1) * PlanSize.BYTES_PER_PLANNED_SLICE);
        slices.add(
            new Slice(firstBlock, block - firstBlock, usedBlockCount * blockBytes, readingCount));
        firstBlock = block;
        usedBlockCount = 0;
        readingCount = 0;
      }
      usedBlockCount++;
      readingCount += readingCounts[block];
    }
    int blockCount = readingCounts.length - firstBlock;
    slices.add(new Slice(firstBlock, blockCount, usedBlockCount * blockBytes, readingCount));
    return slices;
  }

  private static List<Slice> measurePublishedSlices(
      Query query,
      double[] readingCounts,
      long blockBytes,
      PlanShape shape,
      PlanningControl control) {
    control.reserveBytes(
        shape.getPublishedSliceBlockCountsCount() * PlanSize.BYTES_PER_PLANNED_SLICE);
    List<Slice> slices = new ArrayList<>();
    int firstBlock = 0;
    for (int blockCount : shape.getPublishedSliceBlockCountsList()) {
      int usedBlockCount = 0;
      double readingCount = 0;
      for (int block = firstBlock; block < firstBlock + blockCount; block++) {
        usedBlockCount += readingCounts[block] > 0 || !skipsEmptyBlocks(query) ? 1 : 0;
        readingCount += readingCounts[block];
      }
      // The first plan has shown that the readings fall in no more blocks, whatever today's bounds.
      usedBlockCount = Math.min(usedBlockCount, Math.max(1, shape.getSliceBlockCount()));
      slices.add(new Slice(firstBlock, blockCount, usedBlockCount * blockBytes, readingCount));
      firstBlock += blockCount;
    }
    return slices;
  }

  private static boolean skipsEmptyBlocks(Query query) {
    return query.isEnabled(Optimization.SPARSE_REPLICAS)
        && query.isEnabled(Optimization.EQUAL_WORK_SLICES);
  }

  private static long computeHash(
      QueryModel model,
      SectionTable sections,
      PlanShape shape,
      List<Slice> slices,
      List<Task> tasks) {
    long hash = mixHash(0, model.spec().getQueryId());
    if (model.spec().getLayoutVersion() != 0) {
      // It decides the files of the later windows, and the members that count in each file.
      hash = mixHash(hash, model.spec().getLayoutVersion());
    }
    hash = mixHash(hash, (long) sections.getTotalPageCount() << 32 | sections.getPageCount());
    // These cut the later windows, whose tasks are not hashed.
    hash = mixHash(hash, shape.getTaskReadingCount());
    hash = mixHash(hash, shape.getUnitReadingCount());
    hash = mixHash(hash, shape.getTaskRowCount());
    hash = mixHash(hash, shape.getTaskBlockCount());
    hash = mixHash(hash, Arrays.hashCode(shape.getRegions().toByteArray()));
    hash = mixHash(hash, shape.getBlockWidthLog2());
    hash = mixHash(hash, shape.getBlockHeightLog2());
    hash = mixHash(hash, shape.getStepsPerBlock());
    if (shape.hasBase()) {
      hash = mixHash(hash, shape.getBase().getQueryId());
    }
    for (Slice slice : slices) {
      hash = mixHash(hash, slice.blockCount());
    }
    for (Task task : tasks) {
      hash = mixHash(hash, task.ranges().size());
      for (Task.ChunkRange range : task.ranges()) {
        hash = mixHash(hash, range.tile().blobId());
        hash = mixHash(hash, (long) range.firstChunk() << 32 | range.chunkCount());
      }
    }
    return hash;
  }

  private static long mixHash(long hash, long value) {
    long mixed = (hash ^ value) * 0x9e3779b97f4a7c15L + 1;
    return mixed ^ mixed >>> 29;
  }
}
