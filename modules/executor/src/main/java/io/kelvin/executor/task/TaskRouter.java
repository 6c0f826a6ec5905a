package io.kelvin.executor.task;

import io.kelvin.aggregate.BlockPartial;
import io.kelvin.core.Batch;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.executor.partial.Fragments;
import io.kelvin.executor.partial.SharedBlock;
import io.kelvin.executor.partial.SlicePartial;
import io.kelvin.executor.session.QuerySession;
import io.kelvin.protocol.proto.PartialRef;
import io.kelvin.protocol.proto.RunTask;
import io.kelvin.protocol.proto.SliceContribution;
import io.kelvin.scan.BatchSink;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes the batches of one task to local partials, or collects them for remote holders. */
final class TaskRouter implements BatchSink, AutoCloseable {
  private final QuerySession session;
  private final RunTask command;
  private final ContributionBudget budget;
  private final Map<Integer, PartialRef> bindings = new HashMap<>();
  private final Map<Integer, SlicePartial> localPartials = new HashMap<>();
  private final Map<Integer, Consumer<Batch>> routes = new HashMap<>();
  private final TreeMap<Integer, OutgoingBlock> outgoingBlocks = new TreeMap<>();
  private final BitSet touchedSlices = new BitSet();
  private final BitSet skippedSlices = new BitSet();
  private long outgoingRowBytes;
  private long fragmentBytes;
  private int lastBlock = -1;
  private Consumer<Batch> lastRoute = TaskRouter::dropBatch;

  /** Readings for a local binding that is not in {@code writable} are duplicates. */
  TaskRouter(
      QuerySession session,
      RunTask command,
      List<SlicePartial> writable,
      ContributionBudget budget) {
    this.session = session;
    this.command = command;
    this.budget = budget;
    command.getBindingsList().forEach(binding -> bindings.put(binding.getSlice(), binding));
    command.getSkippedSlicesList().forEach(skippedSlices::set);
    writable.forEach(partial -> localPartials.put(partial.slice, partial));
  }

  @Override
  public void accept(int block, Batch batch) {
    if (block != lastBlock) {
      Consumer<Batch> route = routes.computeIfAbsent(block, this::createRoute);
      lastRoute = route == null ? TaskRouter::dropBatch : route;
      lastBlock = block;
    }
    lastRoute.accept(batch);
  }

  @Override
  public boolean isBlockNeeded(int block) {
    // A duplicate's slices are needed too, because the task reports which ones it has touched.
    return bindings.containsKey(session.layout.getSlice(block));
  }

  boolean isTouched(int slice) {
    return touchedSlices.get(slice);
  }

  /** Returns one contribution per holder that has readings; invalid if the budget is exceeded. */
  List<Contributions.Outgoing> createContributions() {
    Map<String, List<PartialRef>> byAddress = new TreeMap<>();
    for (PartialRef binding : command.getBindingsList()) {
      if (!binding.getAddress().isEmpty() && isTouched(binding.getSlice())) {
        byAddress.computeIfAbsent(binding.getAddress(), key -> new ArrayList<>()).add(binding);
      }
    }
    return byAddress.entrySet().stream()
        .map(entry -> createContribution(entry.getKey(), entry.getValue()))
        .toList();
  }

  @Override
  public void close() {
    outgoingBlocks.values().forEach(OutgoingBlock::close);
  }

  private Contributions.Outgoing createContribution(String address, List<PartialRef> partials) {
    Fragments fragments = new Fragments();
    List<SliceContribution> slices = new ArrayList<>();
    int[] starts = session.layout.sliceStarts();
    for (PartialRef partial : partials) {
      SliceContribution.Builder slice =
          SliceContribution.newBuilder().setPartial(session.createKey(partial));
      for (OutgoingBlock block :
          outgoingBlocks
              .subMap(starts[partial.getSlice()], starts[partial.getSlice() + 1])
              .values()) {
        int earlierBytes = fragments.getByteCount();
        block.writeTo(fragments, slice);
        block.close();
        fragmentBytes += fragments.getByteCount() - earlierBytes;
        if (!budget.tryCoverBytes(2 * fragmentBytes)) {
          fragments = new Fragments();
        }
      }
      slices.add(slice.build());
    }
    return new Contributions.Outgoing(address, slices, fragments.createPayload());
  }

  /** Returns null for a block whose readings are dropped, of which there can be millions. */
  private @Nullable Consumer<Batch> createRoute(int block) {
    int slice = session.layout.getSlice(block);
    touchedSlices.set(slice);
    SlicePartial partial = localPartials.get(slice);
    if (partial != null) {
      return new LocalRoute(partial.getOrCreateBlock(block))::add;
    }
    PartialRef binding = bindings.get(slice);
    if (binding == null && !skippedSlices.get(slice)) {
      throw new IllegalStateException(
          "task %d has readings in slice %d, which its bounds exclude"
              .formatted(command.getTask(), slice));
    }
    if (binding == null || binding.getAddress().isEmpty()) {
      return null;
    }
    OutgoingBlock outgoing =
        new OutgoingBlock(block, session.layout, session.partials.getAccount());
    outgoingBlocks.put(block, outgoing);
    if (!OutgoingBlock.hasUnboundedRows(session.layout)) {
      return outgoing::add;
    }
    return batch -> {
      countOutgoingRows(batch.count);
      // A contribution is copied once, into its payload.
      long blockBytes = outgoingBlocks.size() * TaskInput.OUTGOING_BLOCK_BYTES;
      if (budget.tryCoverBytes(2 * outgoingRowBytes + blockBytes)) {
        outgoing.add(batch);
      }
    };
  }

  private void countOutgoingRows(int rowCount) {
    outgoingRowBytes += (long) rowCount * session.layout.accumulator().getRowBytes();
    long maxBytes = session.resources.taskPool().getCapacityBytes();
    if (outgoingRowBytes > maxBytes) {
      int chunkCount = command.getChunkCountsList().stream().mapToInt(Integer::intValue).sum();
      throw new KelvinException(
          ErrorCode.REFUSED,
          "%s more than the %d bytes of buffers, because footprints repeat the readings; use a coarser grid, a shorter time range, no percentiles, or a larger compute memory budget"
              .formatted(
                  chunkCount == 1 ? "one chunk needs" : "a task of " + chunkCount + " chunks needs",
                  maxBytes));
    }
  }

  @SuppressWarnings("UnusedVariable")
  private static void dropBatch(Batch batch) {}

  private record LocalRoute(SharedBlock block) {
    void add(Batch batch) {
      block.update((BlockPartial partial) -> partial.add(batch));
    }
  }
}
