package io.kelvin.coordinator;

import io.kelvin.core.Bounds;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.CompactionMethods;
import io.kelvin.protocol.PackedBox;
import io.kelvin.protocol.proto.BuildSegmentsTask;
import io.kelvin.protocol.proto.CompactionInput;
import io.kelvin.protocol.proto.CompactionPlan;
import io.kelvin.protocol.proto.CompactionTaskResult;
import io.kelvin.protocol.proto.CompactionTaskStatus;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.protocol.proto.SegmentContent;
import io.kelvin.protocol.proto.SegmentPlan;
import io.kelvin.protocol.proto.StartCompactionTaskRequest;
import io.kelvin.protocol.proto.SwapFiles;
import io.kelvin.protocol.proto.TileSection;
import io.kelvin.transport.Transport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * Runs the compaction tasks of a {@link TestCluster}'s compute nodes. Each member is one chunk, and
 * each task builds one segment from two inputs.
 */
final class FakeCompactor {
  private static final long READINGS_PER_TILE = 50;

  private record Task(long startMillis, long endMillis, CompactionTaskResult result) {}

  final List<StartCompactionTaskRequest> requests = new ArrayList<>();
  long buildMillis = 100;

  /** Replaces the result of a task whose files have been written. */
  BiFunction<StartCompactionTaskRequest, CompactionTaskResult, CompactionTaskResult> changeResult =
      (_, result) -> result;

  private final TestCluster cluster;
  private final Map<Long, Task> tasksById = new HashMap<>();

  FakeCompactor(TestCluster cluster) {
    this.cluster = cluster;
    cluster.computeNodes.forEach(this::restartNode);
    cluster.loop.runFor(1_000);
  }

  void restartNode(FakeNode node) {
    Transport transport = node.start();
    transport.register(CompactionMethods.START_TASK, cluster.loop, this::startTask);
    transport.register(
        CompactionMethods.POLL_TASK, cluster.loop, id -> pollTask(tasksById.get(id.getTaskId())));
  }

  void expireLeases() {
    tasksById.clear();
  }

  long countBuildRequests() {
    return requests.stream().filter(StartCompactionTaskRequest::hasBuild).count();
  }

  private CompletableFuture<Empty> startTask(StartCompactionTaskRequest request) {
    requests.add(request);
    CompactionTaskResult.Builder result = CompactionTaskResult.newBuilder();
    if (request.hasPlan()) {
      result.setPlan(planSegments(request.getInputsList()));
    }
    for (BuildSegmentsTask.Output output : request.getBuild().getOutputsList()) {
      result.addSegments(buildSegment(request.getInputsList(), output));
    }
    long endMillis = cluster.loop.getMillis() + (request.hasBuild() ? buildMillis : 0);
    tasksById.put(
        request.getTaskId(),
        new Task(cluster.loop.getMillis(), endMillis, changeResult.apply(request, result.build())));
    return CompletableFuture.completedFuture(Empty.getDefaultInstance());
  }

  private CompletableFuture<CompactionTaskStatus> pollTask(Task task) {
    if (task == null) {
      throw new KelvinException(ErrorCode.NOT_FOUND, "this node has no such compaction task");
    }
    long remainingMillis = task.endMillis() - cluster.loop.getMillis();
    CompactionTaskStatus.Builder status =
        CompactionTaskStatus.newBuilder()
            .setStallMillis(cluster.loop.getMillis() - task.startMillis());
    if (remainingMillis <= CompactionMethods.POLL_HOLD_MILLIS) {
      status.setResult(task.result());
    }
    CompletableFuture<CompactionTaskStatus> response = new CompletableFuture<>();
    cluster.loop.schedule(
        Math.clamp(remainingMillis, 0, CompactionMethods.POLL_HOLD_MILLIS),
        () -> response.complete(status.build()));
    return response;
  }

  private CompactionPlan planSegments(List<CompactionInput> inputs) {
    CompactionPlan.Builder plan = CompactionPlan.newBuilder();
    for (int start = 0; start < inputs.size(); start += 2) {
      SegmentPlan.Builder segment = plan.addGroupsBuilder().addSegmentsBuilder();
      for (int index = start; index < Math.min(start + 2, inputs.size()); index++) {
        int chunkCount = listMembers(inputs.get(index)).size();
        segment.addInputIndices(index).addFirstChunks(0).addChunkCounts(chunkCount);
      }
      segment.setInputBytes(FakeNode.TILE_HEADER.getLength());
    }
    return plan.build();
  }

  private SwapFiles.Output buildSegment(
      List<CompactionInput> inputs, BuildSegmentsTask.Output output) {
    List<Long> members =
        output.getPlan().getInputIndicesList().stream()
            .flatMap(index -> listMembers(inputs.get(index)).stream())
            .sorted()
            .toList();
    SwapFiles.Output.Builder segment =
        SwapFiles.Output.newBuilder()
            .setContent(
                SegmentContent.newBuilder()
                    .setBlobId(output.getBlobId())
                    .setLength(FakeNode.TILE_HEADER.getLength())
                    .setIndexLength(100)
                    .addSections(
                        TileSection.newBuilder()
                            .setChunkCount(members.size())
                            .setReadingCount(READINGS_PER_TILE * members.size())
                            .setBox(PackedBox.pack(new Bounds(1, 1, 2, 2, 0, 0))))
                    .addAllMemberVersions(members)
                    .addAllMemberReadingCounts(
                        members.stream().map(_ -> READINGS_PER_TILE).toList()));
    for (FakeNode node : cluster.storageNodes) {
      if (output.getTargetAddressesList().contains(node.getInfo().getAddress())) {
        node.tiles.add(output.getBlobId());
        segment.addCopies(node.toCopy());
      }
    }
    return segment.build();
  }

  private List<Long> listMembers(CompactionInput input) {
    return cluster
        .catalog
        .findSegment(input.getBlobId())
        .map(segment -> segment.getContent().getMemberVersionsList())
        .orElse(List.of(input.getVersion()))
        .stream()
        .filter(version -> !input.getExcludedVersionsList().contains(version))
        .toList();
  }
}
