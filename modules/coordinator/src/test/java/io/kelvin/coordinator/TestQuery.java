package io.kelvin.coordinator;

import com.google.protobuf.ByteString;
import io.kelvin.coordinator.query.QueryStatus;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Query;
import io.kelvin.core.QueryParser;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.MemoryBudget;
import io.kelvin.protocol.proto.BlobId;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.protocol.proto.FinishQueryRequest;
import io.kelvin.protocol.proto.KeptState;
import io.kelvin.protocol.proto.PlanShape;
import io.kelvin.protocol.proto.QueryRecord;
import io.kelvin.protocol.proto.ReportProgressRequest;
import io.kelvin.protocol.proto.ReportProgressResponse;
import io.kelvin.protocol.proto.ReserveMemoryRequest;
import io.kelvin.protocol.proto.ReserveMemoryResponse;
import io.kelvin.protocol.proto.SliceResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Plays the driver of one query of {@link TestCluster#QUERY_JSON}, which has two slices. */
final class TestQuery {
  final long id;
  PlanShape shape;
  int plannedSliceCount = 2;
  private final TestCluster cluster;

  TestQuery(TestCluster cluster, long id) {
    this.cluster = cluster;
    this.id = id;
    shape =
        PlanShape.newBuilder()
            .setBlockWidthLog2(3)
            .setBlockHeightLog2(3)
            .setStepsPerBlock(1)
            .setPlanHash(~id)
            .build();
  }

  static TestQuery submit(TestCluster cluster, String user) {
    return submit(cluster, user, QueryParser.parse(TestCluster.QUERY_JSON));
  }

  static TestQuery submit(TestCluster cluster, String user, Query query) {
    QueryRecord record =
        cluster.await(
            cluster
                .getLeader()
                .queries()
                .submitQuery(query, user, "key-" + cluster.random.nextLong()));
    cluster.loop.runFor(2);
    return new TestQuery(cluster, record.getSpec().getQueryId());
  }

  QueryRecord getRecord() {
    return cluster.catalog.findQuery(id).orElseThrow();
  }

  QueryStatus getStatus() {
    return cluster.getLeader().queries().getTable().getStatus(getRecord());
  }

  FakeNode getDriverNode() {
    return cluster.getNode(getRecord().getDriver().getNodeId());
  }

  /** Asks for all the memory of every compute node. */
  CompletableFuture<ReserveMemoryResponse> reserveMemory() {
    long bytes = new MemoryBudget(FakeNode.MEMORY_BYTES).getAccumulatorBytes();
    ReserveMemoryRequest request =
        ReserveMemoryRequest.newBuilder()
            .setQueryId(id)
            .setEpoch(getRecord().getEpoch())
            .setBytesPerNode(bytes)
            .setMinBytesPerNode(bytes)
            .setPlannedSliceCount(plannedSliceCount)
            .build();
    return cluster
        .callLeader(LeaderMethods.RESERVE_MEMORY, request)
        .thenApply(
            grant -> {
              grant
                  .getNodesList()
                  .forEach(node -> cluster.getNode(node.getNodeId()).reservations.put(id, bytes));
              return grant;
            });
  }

  /** Stores the pack of a one-block slice on the given nodes; without nodes the slice is empty. */
  SliceResult writeSlice(int slice, FakeNode... nodes) {
    SliceResult.Builder result =
        SliceResult.newBuilder().setSlice(slice).setFirstBlock(slice).setBlockCount(1);
    for (FakeNode node : nodes) {
      node.results.add(
          BlobId.newBuilder()
              .setKind(BlobKind.BLOB_KIND_RESULT)
              .setId(shape.getPlanHash())
              .setPart(slice)
              .build());
      result.setLength(100).addCopies(node.toCopy());
    }
    return result.build();
  }

  CompletableFuture<ReportProgressResponse> reportSlices(int epoch, SliceResult... slices) {
    return reportProgress(epoch, 0.5, slices);
  }

  CompletableFuture<ReportProgressResponse> reportProgress(
      int epoch, double progress, SliceResult... slices) {
    return cluster.callLeader(
        LeaderMethods.REPORT_PROGRESS,
        ReportProgressRequest.newBuilder()
            .setQueryId(id)
            .setEpoch(epoch)
            .setShape(shape)
            .setProgress(progress)
            .setPlannedSliceCount(plannedSliceCount)
            .addAllFinishedSlices(List.of(slices))
            .build());
  }

  CompletableFuture<Empty> finish(int epoch, SliceResult... slices) {
    cluster.computeNodes.forEach(node -> node.reservations.remove(id));
    return cluster.callLeader(
        LeaderMethods.FINISH_QUERY,
        FinishQueryRequest.newBuilder()
            .setQueryId(id)
            .setEpoch(epoch)
            .setShape(shape)
            .setKeptState(KeptState.newBuilder().setKey(ByteString.copyFromUtf8("key")))
            .setStrategy("hybrid")
            .setStatsJson("{\"bytes_read\": 7}")
            .addAllSlices(List.of(slices))
            .build());
  }

  /** Ends the present epoch with an error. */
  CompletableFuture<Empty> fail(ErrorCode code) {
    return cluster.callLeader(
        LeaderMethods.FINISH_QUERY,
        FinishQueryRequest.newBuilder()
            .setQueryId(id)
            .setEpoch(getRecord().getEpoch())
            .setErrorCode(code.getWireName())
            .build());
  }
}
