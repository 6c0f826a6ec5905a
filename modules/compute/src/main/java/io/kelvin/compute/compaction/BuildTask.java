package io.kelvin.compute.compaction;

import io.kelvin.compute.sections.SectionMessages;
import io.kelvin.format.SegmentDescription;
import io.kelvin.format.SegmentInput;
import io.kelvin.format.SegmentLimits;
import io.kelvin.format.SegmentVerifier;
import io.kelvin.format.SegmentWriter;
import io.kelvin.format.TileIndex;
import io.kelvin.protocol.proto.BuildSegmentsTask;
import io.kelvin.protocol.proto.CompactionInput;
import io.kelvin.protocol.proto.CompactionTaskResult;
import io.kelvin.protocol.proto.SegmentContent;
import io.kelvin.protocol.proto.SegmentPlan;
import io.kelvin.protocol.proto.SwapFiles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.zip.CRC32C;

/**
 * Builds adjacent segments. It visits each input once for all of them, spools what it reads, and
 * then transcodes, writes, verifies and stores one segment after another. It never waits for memory
 * while it holds some, so tasks cannot deadlock.
 */
final class BuildTask {
  private static final int MAX_READ_LENGTH = 4 << 20;
  private static final int READS_PER_BUFFER_BUDGET = 16;
  private static final int MAX_PARALLEL_READ_COUNT = 4;

  /** One segment is written while another is being stored. */
  private static final int PARALLEL_SEGMENT_COUNT = 2;

  private final TaskContext context;
  private final List<CompactionInput> inputs;
  private final BuildSegmentsTask task;
  private final SortedMap<Integer, SpooledInput> spooledByIndex = new TreeMap<>();
  private final SwapFiles.Output[] outputs;
  private long indexSpoolLength;

  private BuildTask(TaskContext context, List<CompactionInput> inputs, BuildSegmentsTask task) {
    this.context = context;
    this.inputs = inputs;
    this.task = task;
    outputs = new SwapFiles.Output[task.getOutputsCount()];
    selectChunks(task.getOutputsList().stream().map(BuildSegmentsTask.Output::getPlan).toList())
        .forEach(
            (inputIndex, chunks) -> {
              CompactionInput input = inputs.get(inputIndex);
              spooledByIndex.put(
                  inputIndex, new SpooledInput(context, input, chunks, indexSpoolLength));
              indexSpoolLength += input.getIndexLength();
            });
  }

  static CompletableFuture<CompactionTaskResult> buildSegments(
      TaskContext context, List<CompactionInput> inputs, BuildSegmentsTask task) {
    BuildTask build = new BuildTask(context, inputs, task);
    return Spool.runWithSpool(context, build.indexSpoolLength, build::runWithIndexSpool)
        .thenApply(
            _ ->
                CompactionTaskResult.newBuilder()
                    .addAllSegments(Arrays.asList(build.outputs))
                    .build());
  }

  private CompletableFuture<Void> runWithIndexSpool(Spool indexes) {
    return forEachInput(
            InputReader.estimateIndexReadBytes(inputs),
            InputReader.MAX_PARALLEL_INDEX_COUNT,
            input -> input.fetchIndex(indexes))
        .thenCompose(
            _ -> {
              long length = 0;
              for (SpooledInput input : spooledByIndex.values()) {
                length = input.assignDataOffset(length);
              }
              return Spool.runWithSpool(context, length, data -> runWithSpools(indexes, data));
            });
  }

  private CompletableFuture<Void> runWithSpools(Spool indexes, Spool data) {
    int readLength =
        (int)
            Math.min(MAX_READ_LENGTH, context.budget().getBufferBytes() / READS_PER_BUFFER_BUDGET);
    long heapBytes =
        spooledByIndex.values().stream().mapToLong(SpooledInput::getHeapBytes).max().orElse(0);
    return forEachInput(
            Math.max(readLength, TileIndex.MAX_COLUMN_CHUNK_BYTES) + heapBytes,
            MAX_PARALLEL_READ_COUNT,
            input ->
                CompletableFuture.completedFuture(input)
                    .thenComposeAsync(
                        _ -> input.fetchData(indexes, data, readLength),
                        context.blobs().tileExecutor()))
        .thenCompose(
            _ ->
                context.runSteps(
                    outputs.length,
                    PARALLEL_SEGMENT_COUNT,
                    outputIndex -> new SegmentBuild(outputIndex, indexes, data).run()));
  }

  private CompletableFuture<Void> forEachInput(
      long stepBytes, int maxParallelism, Function<SpooledInput, CompletableFuture<?>> step) {
    List<SpooledInput> spooled = new ArrayList<>(spooledByIndex.values());
    int parallelism = context.getParallelism(stepBytes, maxParallelism);
    return context.runWithMemory(
        parallelism * stepBytes,
        () ->
            context.runSteps(spooled.size(), parallelism, index -> step.apply(spooled.get(index))));
  }

  private static SortedMap<Integer, BitSet> selectChunks(List<SegmentPlan> plans) {
    SortedMap<Integer, BitSet> chunksByInput = new TreeMap<>();
    for (SegmentPlan plan : plans) {
      for (int range = 0; range < plan.getInputIndicesCount(); range++) {
        int firstChunk = plan.getFirstChunks(range);
        chunksByInput
            .computeIfAbsent(plan.getInputIndices(range), _ -> new BitSet())
            .set(firstChunk, firstChunk + plan.getChunkCounts(range));
      }
    }
    return chunksByInput;
  }

  private final class SegmentBuild {
    private final int outputIndex;
    private final BuildSegmentsTask.Output output;
    private final Spool indexes;
    private final Spool data;
    private final Map<Integer, BitSet> chunksByInput;
    private final SegmentDescription.Origin origin;

    SegmentBuild(int outputIndex, Spool indexes, Spool data) {
      this.outputIndex = outputIndex;
      this.indexes = indexes;
      this.data = data;
      output = task.getOutputs(outputIndex);
      chunksByInput = selectChunks(List.of(output.getPlan()));
      origin =
          new SegmentDescription.Origin(
              task.getDataset(),
              task.getCompactionId(),
              output.getSegmentNumber(),
              task.getSegmentCount(),
              task.getConsumedBlobIdsList());
    }

    /** The writer's memory follows from the indexes, which are therefore parsed twice. */
    CompletableFuture<Void> run() {
      long inputBytes =
          chunksByInput.keySet().stream()
              .mapToLong(inputIndex -> getSpooledInput(inputIndex).getHeapBytes())
              .sum();
      return context
          .runWithMemory(
              inputBytes,
              () ->
                  CompletableFuture.supplyAsync(
                      () -> sumLimits(openInputs()).estimateHeapBytes(), context.workers()))
          .thenCompose(
              writerBytes ->
                  context.runWithMemory(
                      inputBytes + writerBytes,
                      () ->
                          CompletableFuture.supplyAsync(this::openInputs, context.workers())
                              .thenComposeAsync(this::buildSegment, context.workers())));
    }

    private SpooledInput getSpooledInput(int inputIndex) {
      return Objects.requireNonNull(spooledByIndex.get(inputIndex));
    }

    private List<SegmentInput> openInputs() {
      return chunksByInput.entrySet().stream()
          .map(entry -> getSpooledInput(entry.getKey()).openInput(indexes, data, entry.getValue()))
          .toList();
    }

    private static SegmentLimits sumLimits(List<SegmentInput> segmentInputs) {
      SegmentLimits limits = new SegmentLimits();
      for (SegmentInput input : segmentInputs) {
        input.chunks().stream().forEach(chunk -> limits.addChunk(input.index(), chunk));
      }
      return limits;
    }

    private CompletableFuture<Void> buildSegment(List<SegmentInput> segmentInputs) {
      if (!task.getTranscodes()) {
        return writeSegment(new SegmentWriter(origin, segmentInputs), segmentInputs);
      }
      return Spool.runWithSpool(
          context,
          sumLimits(segmentInputs).getScratchLength(),
          scratch ->
              CompletableFuture.supplyAsync(
                      () ->
                          new SegmentWriter(
                              origin,
                              segmentInputs,
                              new SegmentWriter.Scratch(scratch::writeRange, scratch::copyRange)),
                      context.workers())
                  .thenCompose(writer -> writeSegment(writer, segmentInputs)));
    }

    private CompletableFuture<Void> writeSegment(
        SegmentWriter writer, List<SegmentInput> segmentInputs) {
      return Spool.runWithSpool(
          context,
          writer.getLength(),
          file ->
              CompletableFuture.supplyAsync(() -> writeFile(writer, file), context.workers())
                  .thenComposeAsync(
                      replication -> verifyAndStore(replication, segmentInputs),
                      context.workers()));
    }

    private SegmentReplication writeFile(SegmentWriter writer, Spool file) {
      CRC32C checksum = new CRC32C();
      writer.writeTo(
          (offset, bytes) -> {
            checksum.update(bytes.duplicate());
            file.writeRange(offset, bytes);
          });
      return new SegmentReplication(
          context,
          file,
          writer.getLength(),
          (int) checksum.getValue(),
          task.getUsesRewriteReserve());
    }

    /**
     * The checksum precedes the verification, so it shows that each copy has the verified bytes.
     */
    private CompletableFuture<Void> verifyAndStore(
        SegmentReplication replication, List<SegmentInput> segmentInputs) {
      TileIndex index =
          SegmentVerifier.verifySegment(
              replication.file()::copyRange, replication.length(), origin, segmentInputs);
      SegmentContent content =
          SegmentContent.newBuilder()
              .setBlobId(output.getBlobId())
              .setLength(replication.length())
              .setIndexLength(index.getIndexLength())
              .addAllSections(SectionMessages.listSections(index.getSummary()))
              .addAllMemberVersions(index.getMemberReadingCounts().keySet())
              .addAllMemberReadingCounts(index.getMemberReadingCounts().values())
              .build();
      return replication
          .storeCopies(output.getBlobId(), output.getTargetAddressesList())
          .thenAccept(
              copies -> {
                outputs[outputIndex] =
                    SwapFiles.Output.newBuilder().setContent(content).addAllCopies(copies).build();
                context.state().addFinishedBytes(output.getPlan().getInputBytes());
              });
    }
  }
}
