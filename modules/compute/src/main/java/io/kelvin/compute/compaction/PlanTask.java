package io.kelvin.compute.compaction;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.format.BatchSchemas;
import io.kelvin.format.SegmentLimits;
import io.kelvin.format.TileIndex;
import io.kelvin.protocol.proto.CompactionInput;
import io.kelvin.protocol.proto.CompactionTaskResult;
import io.kelvin.protocol.proto.PlanSegmentsTask;
import io.kelvin.protocol.proto.SegmentShape;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Reads the indexes of a batch, and plans its segments. */
final class PlanTask {
  /** Segments of many small chunks stay below their size, so that small nodes can write them. */
  private static final double MAX_SEGMENT_HEAP_BYTES = 16 << 20;

  /** A range of the plan in the builder, and in the encoded response. */
  private static final long PLAN_BYTES_PER_CHUNK = 32;

  /** An index has at least this for the descriptors of the coordinates and one variable. */
  private static final int MIN_INDEX_BYTES_PER_SCHEMA = 336;

  private final TaskContext context;
  private final List<CompactionInput> inputs;
  private final SegmentShape shape;
  private final ChunkTable chunks;

  /** Indexes arrive in any order, and are added in that of the inputs. */
  private CompletableFuture<Void> lastAddition = CompletableFuture.completedFuture(null);

  private PlanTask(
      TaskContext context, List<CompactionInput> inputs, SegmentShape shape, int chunkCount) {
    this.context = context;
    this.inputs = inputs;
    this.shape = shape;
    chunks = new ChunkTable(chunkCount);
  }

  static CompletableFuture<CompactionTaskResult> planBatch(
      TaskContext context, List<CompactionInput> inputs, PlanSegmentsTask task) {
    int chunkCount = inputs.stream().mapToInt(CompactionInput::getChunkCount).sum();
    long schemaCount = inputs.stream().mapToLong(PlanTask::getMaxSchemaCount).sum();
    long readBytes = InputReader.estimateIndexReadBytes(inputs);
    int parallelism = context.getParallelism(readBytes, InputReader.MAX_PARALLEL_INDEX_COUNT);
    return context.runWithMemory(
        parallelism * readBytes
            + schemaCount * BatchSchemas.BYTES_PER_SCHEMA
            + chunkCount * (ChunkTable.BYTES_PER_ROW + PLAN_BYTES_PER_CHUNK),
        () -> new PlanTask(context, inputs, task.getShape(), chunkCount).run(parallelism));
  }

  /** Only a segment, which has no version, can have several schemas. */
  private static long getMaxSchemaCount(CompactionInput input) {
    return input.getVersion() != 0
        ? 1
        : Math.min(input.getChunkCount(), input.getIndexLength() / MIN_INDEX_BYTES_PER_SCHEMA);
  }

  private CompletableFuture<CompactionTaskResult> run(int parallelism) {
    return context
        .runSteps(inputs.size(), parallelism, this::readInput)
        .thenApplyAsync(_ -> SegmentPlanner.planSegments(chunks, shape), context.workers())
        .thenApply(plan -> CompactionTaskResult.newBuilder().setPlan(plan).build());
  }

  private CompletableFuture<Void> readInput(int inputIndex) {
    lastAddition =
        lastAddition.thenAcceptBothAsync(
            context.reader().readIndex(inputs.get(inputIndex), TileIndex::parseValidated),
            (_, index) -> addChunks(inputIndex, index),
            context.workers());
    return lastAddition;
  }

  private void addChunks(int inputIndex, TileIndex index) {
    CompactionInput input = inputs.get(inputIndex);
    if (index.getChunkCount() != input.getChunkCount()) {
      throw new KelvinException(
          ErrorCode.INTERNAL,
          "blob %x has %d chunks, and the catalog has %d"
              .formatted(input.getBlobId(), index.getChunkCount(), input.getChunkCount()));
    }
    Set<Long> excludedVersions = Set.copyOf(input.getExcludedVersionsList());
    double heapShare =
        SegmentLimits.estimateChunkHeapBytes(index.getColumnCount()) / MAX_SEGMENT_HEAP_BYTES;
    int minWeight = (int) (heapShare * (double) shape.getSegmentBytes());
    IdentityHashMap<TileIndex, Integer> schemasByView = new IdentityHashMap<>();
    for (int chunk = 0; chunk < index.getChunkCount(); chunk++) {
      if (!index.isSegment() || !excludedVersions.contains(index.getMemberVersion(chunk))) {
        int length = 0;
        for (int column = 0; column < index.getColumnCount(); column++) {
          length += index.getLength(chunk, column);
        }
        chunks.addChunk(
            inputIndex, chunk, length, Math.max(length, minWeight), index.getBounds(chunk));
        chunks.setLastSchema(
            schemasByView.computeIfAbsent(index.findView(chunk), chunks::addSchema));
      }
    }
  }
}
