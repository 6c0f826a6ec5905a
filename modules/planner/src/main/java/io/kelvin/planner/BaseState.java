package io.kelvin.planner;

import io.kelvin.core.BlockLayout;
import io.kelvin.core.Grid;
import io.kelvin.core.Query;
import io.kelvin.core.StepAlignment;
import io.kelvin.protocol.BlockLayouts;
import io.kelvin.protocol.MemoryBudget;
import io.kelvin.protocol.TaskSets;
import io.kelvin.protocol.proto.BaseListing;
import io.kelvin.protocol.proto.KeptState;
import io.kelvin.protocol.proto.PlanShape;
import io.kelvin.protocol.proto.StateRef;
import io.kelvin.protocol.proto.TaskKind;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * What compute nodes still have of the kept state of a query's base, in terms of the query's
 * blocks.
 */
public final class BaseState {
  private final BaseListing listing;
  private final BlockLayout baseBlocks;
  private final int blockShift;
  private final RoaringBitmap alignedBlocks = new RoaringBitmap();

  // These two are in the base's numbering.
  private final NavigableMap<Integer, StateRef> statesByFirstBlock = new TreeMap<>();
  private final RoaringBitmap missingBlocks;

  /** Creates a base of which no slice's state is known yet. */
  public BaseState(Query query, BaseListing listing) {
    this.listing = listing;
    KeptState state = listing.getState();
    Grid baseGrid = query.grid().withTime(state.getTimeJson());
    baseBlocks = BlockLayouts.create(baseGrid, setBlocks(PlanShape.newBuilder()).build());
    StepAlignment alignment = new StepAlignment(baseGrid, query.grid(), state.getStepsPerBlock());
    long groupBlockCount = baseBlocks.getSpatialBlockCount();
    boolean hasTooManyBlocks =
        groupBlockCount * Math.ceilDiv(query.grid().getStepCount(), state.getStepsPerBlock())
            > ShapeChooser.MAX_BLOCK_COUNT;
    blockShift = hasTooManyBlocks ? 0 : (int) (alignment.getGroupShift() * groupBlockCount);
    if (!hasTooManyBlocks) {
      alignment
          .getAlignedGroups()
          .forEach(
              group -> alignedBlocks.add(group * groupBlockCount, (group + 1) * groupBlockCount));
    }
    missingBlocks =
        RoaringBitmap.flip(TaskSets.decode(state.getEmptyBlocks()), 0L, baseBlocks.getBlockCount());
  }

  public long getPlanHash() {
    return listing.getState().getPlanHash();
  }

  /** Returns a block's index in the base, less its index in the query. */
  public int getBlockShift() {
    return blockShift;
  }

  public void addState(StateRef state) {
    statesByFirstBlock.putIfAbsent(state.getFirstBlock(), state);
    missingBlocks.remove(
        state.getFirstBlock(), (long) state.getFirstBlock() + state.getBlockCount());
  }

  /** Returns the heap of the listing and the states, after {@code addedCount} more are added. */
  public long estimateBytes(int addedCount) {
    return PlanSize.estimateListingBytes(listing)
        + (statesByFirstBlock.size() + addedCount) * PlanSize.BYTES_PER_KEPT_STATE
        + alignedBlocks.getLongSizeInBytes()
        + missingBlocks.getLongSizeInBytes();
  }

  public boolean isComplete() {
    return missingBlocks.isEmpty();
  }

  /** Returns the states that overlap one of the query's slices. */
  public List<StateRef> listStates(Slice slice) {
    int firstBlock = slice.firstBlock() + blockShift;
    int firstKey = Objects.requireNonNullElse(statesByFirstBlock.floorKey(firstBlock), firstBlock);
    return statesByFirstBlock.subMap(firstKey, firstBlock + slice.blockCount()).values().stream()
        .filter(state -> state.getFirstBlock() + state.getBlockCount() > firstBlock)
        .toList();
  }

  /** Returns whether some state is left, and a plan can have the base's blocks. */
  boolean isUsable(QueryModel model, MemoryBudget budget) {
    return !statesByFirstBlock.isEmpty()
        && !alignedBlocks.isEmpty()
        && baseBlocks.getCellsPerBlock() * model.getBufferBytesPerCell()
            <= ShapeChooser.getMaxSliceBytes(budget);
  }

  /** Returns {@code shape} with this base and its blocks, and slices and tasks of as many cells. */
  PlanShape adaptShape(PlanShape shape) {
    double blockRatio =
        (double) ShapeChooser.getCellsPerBlock(shape) / baseBlocks.getCellsPerBlock();
    return setBlocks(shape.toBuilder())
        .setBase(listing.getRef())
        .setSliceBlockCount(Math.max(1, (int) (blockRatio * shape.getSliceBlockCount())))
        .setTaskBlockCount(Math.max(1, (int) (blockRatio * shape.getTaskBlockCount())))
        .build();
  }

  /** Returns the slices whose state is aligned and complete, and has no tile that was removed. */
  BitSet findReusableSlices(
      QueryModel model, Decomposition decomposition, PlanningControl control) {
    BitSet reusableSlices = new BitSet();
    for (int index = 0; index < decomposition.slices().size(); index++) {
      control.checkCancelled();
      Slice slice = decomposition.slices().get(index);
      reusableSlices.set(
          index,
          IntStream.range(slice.firstBlock(), slice.firstBlock() + slice.blockCount())
              .allMatch(
                  block ->
                      alignedBlocks.contains(block)
                          && !missingBlocks.contains(block + blockShift)));
    }
    SectionTable removed = new SectionTable(List.of(listing.getRemovedTiles()));
    PlanningControl removedControl =
        Decomposition.reserveWindow(model, removed, decomposition.shape(), control);
    for (Task task :
        decomposition.cutTasks(model, removed, TaskKind.TASK_KIND_KEPT, removedControl)) {
      Arrays.stream(task.slices()).forEach(reusableSlices::clear);
    }
    return reusableSlices;
  }

  private PlanShape.Builder setBlocks(PlanShape.Builder shape) {
    return shape
        .setBlockWidthLog2(listing.getState().getBlockWidthLog2())
        .setBlockHeightLog2(listing.getState().getBlockHeightLog2())
        .setStepsPerBlock(listing.getState().getStepsPerBlock());
  }
}
