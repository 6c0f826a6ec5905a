package io.kelvin.coordinator.compaction;

import io.kelvin.catalog.Catalog;
import io.kelvin.coordinator.membership.Permission;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.BuildSegmentsTask;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CompactionAttempt;
import io.kelvin.protocol.proto.CompactionInput;
import io.kelvin.protocol.proto.CompactionPlan;
import io.kelvin.protocol.proto.CompactionStep;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.PlanSegmentsTask;
import io.kelvin.protocol.proto.SegmentGroup;
import io.kelvin.protocol.proto.SegmentPlan;
import io.kelvin.protocol.proto.SegmentRecord;
import io.kelvin.protocol.proto.SegmentShape;
import io.kelvin.protocol.proto.StartCompactionTaskRequest;
import io.kelvin.protocol.proto.SwapFiles;
import io.kelvin.protocol.proto.TileRecord;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One compaction: it plans a batch, builds its segments and submits the swap. Only that command
 * changes the catalog's files. Until then, a {@link BatchRecord} lets a later leader resume it.
 */
final class BatchRun {
  /** The groups with a copy on a node that has failed since are built again, this often. */
  private static final int MAX_ROUND_COUNT = 4;

  /** More tasks use more compute nodes, and visit each wide input more often. */
  private static final int MIN_TASK_COUNT = 4;

  /** The errors of a swap that show that it has not taken effect, and never will. */
  private static final Set<ErrorCode> REJECTION_CODES =
      Set.of(ErrorCode.CONFLICT, ErrorCode.FENCED, ErrorCode.REFUSED, ErrorCode.TOO_LARGE);

  /** The segments of one task. */
  private static final class Group {
    final SegmentGroup plan;
    final int firstSegmentNumber;
    final int stepNumber;

    /** The node ids of the latest attempt's targets, and the blob ids that each has been given. */
    final Map<String, List<Long>> blobIdsByTarget = new LinkedHashMap<>();

    List<SwapFiles.Output> outputs;

    /** Empty unless an earlier leader has left an attempt that this one has yet to poll. */
    CompactionAttempt earlierAttempt;

    Group(SegmentGroup plan, int firstSegmentNumber, int stepNumber, CompactionStep earlierStep) {
      this.firstSegmentNumber = firstSegmentNumber;
      this.plan = plan;
      this.stepNumber = stepNumber;
      outputs = earlierStep.getResult().getSegmentsList();
      earlierAttempt = earlierStep.getAttempt();
      earlierStep
          .getTargetsList()
          .forEach(target -> blobIdsByTarget.put(target.getNodeId(), target.getBlobIdsList()));
    }

    CompactionStep.Builder createStep() {
      CompactionStep.Builder step = CompactionStep.newBuilder();
      blobIdsByTarget.forEach(
          (nodeId, blobIds) -> step.addTargetsBuilder().setNodeId(nodeId).addAllBlobIds(blobIds));
      return step;
    }
  }

  private final CompactionContext context;
  private final LeaderTerm term;
  private final String dataset;
  private final List<InputFile> files;

  /** The segments that a rebuild swaps out instead of its files, which are already retired. */
  private final Set<Long> replacedBlobIds;

  private final TaskRunner tasks;
  private final List<CompactionInput> inputs = new ArrayList<>();
  private final List<Group> groups = new ArrayList<>();
  private @Nullable BatchRecord batchRecord;
  private long readingCount;
  private int segmentCount;
  private boolean isSwapSubmitted;

  BatchRun(
      CompactionContext context, String dataset, List<InputFile> files, Set<Long> replacedBlobIds) {
    this.replacedBlobIds = replacedBlobIds;
    this.context = context;
    term = context.term();
    this.dataset = dataset;
    this.files = files;
    tasks = new TaskRunner(term, context.slots());
  }

  /** Completes once the swap has been applied, or at once if every file has been purged. */
  CompletableFuture<Void> run() {
    files.forEach(file -> describeInput(file).ifPresent(inputs::add));
    if (inputs.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return runSteps(
        context
            .placement()
            .acquireCompactionId()
            .thenAccept(id -> batchRecord = new BatchRecord(term, id))
            .thenCompose(_ -> recordInputs()));
  }

  /** Returns the batch of an earlier leader, without those of its files that have been purged. */
  static BatchRun restoreBatch(CompactionContext context, BatchRecord batchRecord) {
    CompactionStep step = batchRecord.getEarlierStep(BatchRecord.INPUTS_STEP);
    Catalog catalog = context.term().getCatalog();
    List<InputFile> files = new ArrayList<>();
    BatchRun batch = new BatchRun(context, step.getDataset(), files, Set.of());
    batch.batchRecord = batchRecord;
    for (CompactionInput input : step.getInputsList()) {
      CompactionInput.Builder restored = input.toBuilder();
      catalog
          .findTile(input.getBlobId())
          .ifPresent(
              file -> {
                files.add(InputFile.findFile(catalog, file.getBlobId()));
                batch.readingCount += file.getReadingCount();
                if (!file.getIsSegment()) {
                  restored.setTileId(file.getTileId()).setContentHash(file.getContentHash());
                }
              });
      batch.inputs.add(restored.build());
    }
    return batch;
  }

  /** Like {@link #run}, for a batch of {@link #restoreBatch} whose compaction id is held. */
  CompletableFuture<Void> resume() {
    return runSteps(CompletableFuture.completedFuture(null));
  }

  private CompletableFuture<Void> runSteps(CompletableFuture<?> start) {
    context.space().addRunningBytes(getInputBytes());
    return start
        .thenCompose(_ -> planBatch())
        .thenCompose(
            _ -> buildGroups(groups.stream().filter(group -> group.outputs.isEmpty()).toList()))
        .thenCompose(_ -> awaitAndSwap(2))
        .whenComplete(
            (_, failure) -> {
              if (batchRecord != null) {
                if (failure != null) {
                  abandonBatch(KelvinException.from(failure));
                }
                context.placement().releaseCompactionId(batchRecord.getCompactionId());
              }
              context.space().addRunningBytes(-getInputBytes());
            });
  }

  String getDataset() {
    return dataset;
  }

  private BatchRecord getRecord() {
    return Objects.requireNonNull(batchRecord);
  }

  private CompletableFuture<?> recordInputs() {
    CompactionStep.Builder step = CompactionStep.newBuilder().setDataset(dataset);
    inputs.forEach(input -> step.addInputs(input.toBuilder().clearTileId().clearContentHash()));
    return getRecord().recordStep(BatchRecord.INPUTS_STEP, step);
  }

  private CompletableFuture<?> planBatch() {
    CompactionStep earlierStep = getRecord().getEarlierStep(BatchRecord.PLAN_STEP);
    if (earlierStep.hasResult()) {
      addGroups(earlierStep.getResult().getPlan());
      return CompletableFuture.completedFuture(null);
    }
    return tasks
        .runTask(
            earlierStep.getAttempt(),
            attempt ->
                getRecord()
                    .recordStep(
                        BatchRecord.PLAN_STEP, CompactionStep.newBuilder().setAttempt(attempt))
                    .thenApply(_ -> createPlanRequest()))
        .thenCompose(
            result -> {
              checkPlan(result.getPlan());
              addGroups(result.getPlan());
              return getRecord()
                  .recordStep(BatchRecord.PLAN_STEP, CompactionStep.newBuilder().setResult(result));
            });
  }

  List<InputFile> getFiles() {
    return files;
  }

  boolean isRebuild() {
    return !replacedBlobIds.isEmpty();
  }

  long getInputBytes() {
    return InputFile.sumLengths(files);
  }

  long getFinishedBytes() {
    return tasks.getFinishedBytes()
        + groups.stream()
            .filter(group -> !group.outputs.isEmpty())
            .flatMap(group -> group.plan.getSegmentsList().stream())
            .mapToLong(SegmentPlan::getInputBytes)
            .sum();
  }

  Set<Long> getUnreadableBlobIds() {
    return tasks.getUnreadableBlobIds();
  }

  /** The excluded members are fixed here, since the plan depends on them. A purge is final. */
  private Optional<CompactionInput> describeInput(InputFile file) {
    return term.getCatalog()
        .findTile(file.blobId())
        .map(
            record -> {
              readingCount += record.getReadingCount();
              CompactionInput.Builder input =
                  CompactionInput.newBuilder()
                      .setBlobId(file.blobId())
                      .setIndexLength(record.getIndexLength())
                      .setChunkCount(file.chunkCount());
              if (file.isSegment()) {
                addPurgedMembers(input, term.getCatalog().findSegment(file.blobId()).orElseThrow());
              } else {
                input
                    .setTileId(record.getTileId())
                    .setVersion(record.getVersion())
                    .setContentHash(record.getContentHash());
              }
              return input.build();
            });
  }

  private static void addPurgedMembers(CompactionInput.Builder input, SegmentRecord segment) {
    for (int member = 0; member < segment.getMemberEndVersionsCount(); member++) {
      if (segment.getMemberEndVersions(member) == InputFile.PURGED_END_VERSION) {
        input.addExcludedVersions(segment.getContent().getMemberVersions(member));
      }
    }
  }

  /** Adds the replicas that the input has now. */
  private CompactionInput locateInput(CompactionInput input) {
    CompactionInput.Builder located = input.toBuilder();
    Optional<TileRecord> file = term.getCatalog().findTile(input.getBlobId());
    file.stream()
        .flatMap(found -> context.replicaSets().getReplicas(found, Permission.READ).stream())
        .forEach(node -> located.addReplicaAddresses(node.getAddress()));
    return located.build();
  }

  private StartCompactionTaskRequest.Builder createPlanRequest() {
    SegmentShape.Builder shape = context.getOptions().shape().toBuilder();
    shape.setTaskBytes(Math.min(shape.getTaskBytes(), getInputBytes() / MIN_TASK_COUNT));
    return StartCompactionTaskRequest.newBuilder()
        .addAllInputs(inputs.stream().map(this::locateInput).toList())
        .setPlan(PlanSegmentsTask.newBuilder().setShape(shape));
  }

  private void checkPlan(CompactionPlan plan) {
    PlanChecker.checkPlan(plan, inputs);
    new SwapSize(
            inputs,
            readingCount,
            term.getCatalog().getVersion(),
            context.placement().estimateCopyBytes())
        .checkPlan(plan);
  }

  private void addGroups(CompactionPlan plan) {
    for (SegmentGroup group : plan.getGroupsList()) {
      int stepNumber = BatchRecord.FIRST_GROUP_STEP + groups.size();
      groups.add(
          new Group(group, segmentCount, stepNumber, getRecord().getEarlierStep(stepNumber)));
      segmentCount += group.getSegmentsCount();
    }
  }

  /** A copy on a node that a new leader has yet to hear from is no reason to build it again. */
  private CompletableFuture<Void> awaitAndSwap(int round) {
    return context.placement().awaitNodeStates().thenCompose(_ -> buildAndSwap(round));
  }

  /** The check of the copies and the submission of the swap are one step of the event loop. */
  private CompletableFuture<Void> buildAndSwap(int round) {
    List<Group> unbuilt = groups.stream().filter(group -> !isBuilt(group)).toList();
    if (unbuilt.isEmpty()) {
      return submitSwap();
    }
    if (round > MAX_ROUND_COUNT) {
      throw new KelvinException(
          ErrorCode.UNAVAILABLE,
          "storage nodes with new segments have failed in each of %d rounds"
              .formatted(MAX_ROUND_COUNT));
    }
    return buildGroups(unbuilt).thenCompose(_ -> awaitAndSwap(round + 1));
  }

  /** Fails as soon as one group does. */
  private CompletableFuture<Void> buildGroups(List<Group> unbuilt) {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    CompletableFuture.allOf(
            unbuilt.stream()
                .map(group -> buildGroup(group).exceptionally(completion::completeExceptionally))
                .toArray(CompletableFuture<?>[]::new))
        .thenRun(() -> completion.complete(null));
    return completion;
  }

  private boolean isBuilt(Group group) {
    return !group.outputs.isEmpty()
        && group.outputs.stream()
            .allMatch(output -> context.placement().areCopiesHealthy(output.getCopiesList()));
  }

  private CompletableFuture<Boolean> buildGroup(Group group) {
    CompactionAttempt earlierAttempt = group.earlierAttempt;
    group.earlierAttempt = CompactionAttempt.getDefaultInstance();
    return tasks
        .runTask(earlierAttempt, attempt -> prepareAttempt(group, attempt))
        .thenCompose(
            result -> {
              group.outputs = result.getSegmentsList();
              return getRecord().recordStep(group.stepNumber, group.createStep().setResult(result));
            })
        .thenApply(_ -> true);
  }

  /** Deletes the files of the group's previous attempt, and records and describes the next one. */
  private CompletableFuture<StartCompactionTaskRequest.Builder> prepareAttempt(
      Group group, CompactionAttempt attempt) {
    return context
        .placement()
        .awaitNodeStates()
        .thenCompose(
            _ ->
                group.blobIdsByTarget.isEmpty()
                    ? CompletableFuture.completedFuture(null)
                    : getRecord()
                        .recordStep(group.stepNumber, CompactionStep.newBuilder())
                        .thenRun(() -> deleteOutputs(group)))
        .thenCompose(_ -> createBuildRequest(group))
        .thenCompose(
            request ->
                getRecord()
                    .recordStep(group.stepNumber, group.createStep().setAttempt(attempt))
                    .thenApply(_ -> request));
  }

  /** Each attempt has new blob ids, so that no message of an earlier one can affect its files. */
  private CompletableFuture<StartCompactionTaskRequest.Builder> createBuildRequest(Group group) {
    BuildSegmentsTask.Builder task =
        BuildSegmentsTask.newBuilder()
            .setDataset(dataset)
            .setTranscodes(term.getCatalog().getFeatureLevel() >= FeatureLevels.TILE_FORMAT_4)
            .setUsesRewriteReserve(InputFile.canUseReserve(files))
            .setCompactionId(getRecord().getCompactionId())
            .addAllConsumedBlobIds(listInputBlobIds())
            .setSegmentCount(segmentCount);
    CompletableFuture<Void> placement = CompletableFuture.completedFuture(null);
    for (SegmentPlan plan : group.plan.getSegmentsList()) {
      placement =
          placement
              .thenCompose(_ -> context.placement().allocateBlobId())
              .thenAccept(
                  blobId ->
                      task.addOutputs(
                          placeOutput(group, plan, blobId)
                              .setSegmentNumber(
                                  group.firstSegmentNumber + task.getOutputsCount())));
    }
    return placement.thenApply(
        _ ->
            StartCompactionTaskRequest.newBuilder().setBuild(task).addAllInputs(listInputs(group)));
  }

  private BuildSegmentsTask.Output.Builder placeOutput(Group group, SegmentPlan plan, long blobId) {
    BuildSegmentsTask.Output.Builder output =
        BuildSegmentsTask.Output.newBuilder().setPlan(plan).setBlobId(blobId);
    for (NodeInfo target :
        context
            .placement()
            .chooseTargets(
                plan.getInputBytes(),
                InputFile.canUseReserve(files),
                tasks.getFailedTargetAddresses())) {
      group.blobIdsByTarget.computeIfAbsent(target.getNodeId(), _ -> new ArrayList<>()).add(blobId);
      output.addTargetAddresses(target.getAddress());
    }
    return output;
  }

  /** The inputs that the group does not read are empty, and keep the indices of the others. */
  private List<CompactionInput> listInputs(Group group) {
    Set<Integer> usedIndices =
        group.plan.getSegmentsList().stream()
            .flatMap(plan -> plan.getInputIndicesList().stream())
            .collect(Collectors.toSet());
    List<CompactionInput> located = new ArrayList<>();
    for (int index = 0; index < inputs.size(); index++) {
      located.add(
          usedIndices.contains(index)
              ? locateInput(inputs.get(index))
              : CompactionInput.getDefaultInstance());
    }
    return located;
  }

  private List<Long> listInputBlobIds() {
    return isRebuild()
        ? List.copyOf(replacedBlobIds)
        : inputs.stream().map(CompactionInput::getBlobId).toList();
  }

  private CompletableFuture<Void> submitSwap() {
    SwapFiles.Builder swap =
        SwapFiles.newBuilder()
            .setDataset(dataset)
            .setCompactionId(getRecord().getCompactionId())
            .addAllInputBlobIds(listInputBlobIds())
            .setMinCopyCount(term.getOptions().replicaCount());
    groups.forEach(group -> swap.addAllOutputs(group.outputs));
    isSwapSubmitted = true;
    return term.submit(Command.newBuilder().setSwapFiles(swap))
        .thenAccept(
            result ->
                context
                    .space()
                    .recordSwap(
                        dataset,
                        result.getLayoutVersion(),
                        getInputBytes(),
                        swap.getInputBlobIdsList()));
  }

  /**
   * A swap with an unknown outcome can still take effect, so the inventory decides on its files.
   */
  private void abandonBatch(KelvinException error) {
    tasks.cancelTasks();
    boolean canDelete = !isSwapSubmitted || REJECTION_CODES.contains(error.getCode());
    term.logFailure(
        getRecord()
            .forgetBatch()
            .thenRun(
                () -> {
                  if (canDelete) {
                    groups.forEach(this::deleteOutputs);
                  }
                }),
        "abandoning a compaction of dataset " + dataset);
  }

  private void deleteOutputs(Group group) {
    group.outputs = List.of();
    group.blobIdsByTarget.forEach(context.placement()::deleteAbandonedSegments);
    group.blobIdsByTarget.clear();
  }
}
