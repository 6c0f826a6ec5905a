package io.kelvin.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.ErrorCode;
import io.kelvin.protocol.proto.AcceptQuery;
import io.kelvin.protocol.proto.AssignDriver;
import io.kelvin.protocol.proto.CancelQuery;
import io.kelvin.protocol.proto.CheckpointQuery;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.DatasetRecord;
import io.kelvin.protocol.proto.FinishQueryRequest;
import io.kelvin.protocol.proto.PlanShape;
import io.kelvin.protocol.proto.QueryPhase;
import io.kelvin.protocol.proto.QueryRecord;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.SliceResult;
import io.kelvin.protocol.proto.TileRecord;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class QueryCommandsTest {
  private final TestCatalog catalog = new TestCatalog(2);
  private final TileRecord tile = catalog.replaceTile("t", "a");

  @Test
  void idempotencyKeyReturnsTheFirstRecordOfTheSameUser() throws IOException {
    QueryRecord first = catalog.acceptQuery(catalog.createAccept().setIdempotencyKey("k"));
    catalog.replaceTile("u", "a");
    catalog.reloadState();
    assertEquals(first, catalog.acceptQuery(catalog.createAccept().setIdempotencyKey("k")));
    QueryRecord other =
        catalog.acceptQuery(catalog.createAccept().setIdempotencyKey("k").setUser("bob"));
    assertEquals(2, other.getSpec().getSnapshotVersion());
    catalog.acceptQuery(catalog.createAccept());
    catalog.acceptQuery(catalog.createAccept());
    assertEquals(4, catalog.state.getActiveQueries().size());
  }

  @Test
  void variablesFollowTheSnapshotAndBoundsNeverShrink() throws IOException {
    catalog.commitTile(
        catalog
            .createCommit("u", "a")
            .setVariables(1, TestCatalog.createVariable("sst", 400))
            .addVariables(TestCatalog.createVariable("wind", 50)));
    catalog.deleteTile("u", "");
    catalog.reloadState();
    for (long version : List.of(1L, 3L)) {
      catalog.assertRejected(
          ErrorCode.INVALID_QUERY,
          () ->
              catalog.acceptQuery(
                  catalog.createAccept().addVariableNames("wind").setSnapshotVersion(version)));
    }
    QuerySpec spec =
        catalog
            .acceptQuery(catalog.createAccept().addVariableNames("wind").setSnapshotVersion(2))
            .getSpec();
    assertEquals(2 * 16_384, spec.getDatasetReadingCount());
    assertEquals(
        List.of(90.0, 400.0, 50.0), spec.getVariablesList().stream().map(v -> v.getMax()).toList());
    DatasetRecord dataset = catalog.state.findDataset(TestCatalog.DATASET).orElseThrow();
    assertEquals(1, dataset.getTileCount());
    assertEquals(2, dataset.getVariablesCount());
    catalog.assertRejected(
        ErrorCode.INVALID_QUERY, () -> catalog.acceptQuery(catalog.createAccept().setDataset("x")));
  }

  @Test
  void newDriverFencesTheOldOneAndKeepsItsSlices() {
    long queryId = catalog.acceptQuery(catalog.createAccept()).getSpec().getQueryId();
    checkpointSlice(queryId, 1, 11, 5);
    assertEquals(2, assignDriver(queryId, 2).getEpoch());
    assertEquals(2, assignDriver(queryId, 1).getEpoch());
    catalog.assertRejected(ErrorCode.FENCED, () -> checkpointSlice(queryId, 1, 11, 6));
    catalog.assertRejected(ErrorCode.FENCED, () -> finishQuery(queryId, 1, ""));
    assertEquals(List.of(3, 5), checkpointSlice(queryId, 2, 11, 3));
    assertEquals(List.of(4), checkpointSlice(queryId, 2, 12, 4));

    QueryRecord finished = finishQuery(queryId, 2, "");
    assertEquals(QueryPhase.QUERY_PHASE_SUCCEEDED, finished.getPhase());
    assertEquals(finished, finishQuery(queryId, 2, "internal"));
    assertEquals(List.of(0), checkpointSlice(queryId, 2, 12, 0));
    catalog.assertRejected(ErrorCode.FENCED, () -> checkpointSlice(queryId, 2, 13, 0));
    assertTrue(cancelQuery(queryId).getIsReleased());
  }

  @Test
  void recomputationReplacesOnlyARetainedResult() {
    QueryRecord accepted = catalog.acceptQuery(catalog.createAccept());
    long queryId = accepted.getSpec().getQueryId();
    Command.Builder assign =
        Command.newBuilder()
            .setAssignRecomputation(
                AssignDriver.newBuilder()
                    .setQueryId(queryId)
                    .setEpoch(2)
                    .setDriver(accepted.getDriver()));
    Command.Builder finish =
        Command.newBuilder()
            .setFinishRecomputation(
                CheckpointQuery.newBuilder()
                    .setQueryId(queryId)
                    .setEpoch(2)
                    .setShape(PlanShape.newBuilder().setPlanHash(13))
                    .addSlices(SliceResult.newBuilder().setSlice(1)));
    assertEquals(1, catalog.apply(assign).getQuery().getEpoch());
    QueryRecord published = finishQuery(queryId, 1, "");
    catalog.assertRejected(ErrorCode.FENCED, () -> catalog.apply(finish));

    assertEquals(2, catalog.apply(assign).getQuery().getEpoch());
    assertEquals(
        published.toBuilder()
            .setEpoch(2)
            .setShape(finish.getFinishRecomputation().getShape())
            .setSlices(0, finish.getFinishRecomputation().getSlices(0))
            .build(),
        catalog.apply(finish).getQuery());
    assertEquals(List.of(), catalog.state.getActiveQueries());
    cancelQuery(queryId);
    catalog.assertRejected(ErrorCode.FENCED, () -> catalog.apply(finish));
  }

  @Test
  void cancelledQueryCannotFinish() {
    long queryId = catalog.acceptQuery(catalog.createAccept()).getSpec().getQueryId();
    assertEquals(QueryPhase.QUERY_PHASE_CANCELLED, cancelQuery(queryId).getPhase());
    catalog.assertRejected(ErrorCode.FENCED, () -> finishQuery(queryId, 1, ""));
    catalog.assertRejected(ErrorCode.NOT_FOUND, () -> cancelQuery(queryId + 1));
    assertEquals(List.of(), catalog.state.getActiveQueries());
  }

  @Test
  void retentionAndThenAPinKeepAReplacedTile() {
    catalog.timeMillis += 50_000;
    catalog.replaceTile("t", "b");
    catalog.timeMillis += 9_999;
    assertEquals(List.of(), catalog.expire(10_000));
    AcceptQuery.Builder accept =
        catalog.createAccept().setSnapshotVersion(1).setIdempotencyKey("k");
    catalog.acceptQuery(accept);

    catalog.timeMillis += 1;
    assertEquals(List.of(), catalog.expire(10_000));
    for (long version : List.of(1L, 3L)) {
      catalog.assertRejected(
          ErrorCode.INVALID_QUERY,
          () -> catalog.acceptQuery(catalog.createAccept().setSnapshotVersion(version)));
    }
    finishQuery(accept.getQueryId(), 1, "");
    assertEquals(List.of(), catalog.expire(10_000));
    assertEquals(List.of(tile.getBlobId()), catalog.listBlobIds(1));

    catalog.timeMillis += 10_000;
    assertEquals(List.of(tile.getBlobId()), catalog.expire(10_000));
    assertTrue(catalog.state.findQuery("ada", "k").orElseThrow().getIsReleased());
    catalog.assertRejected(ErrorCode.INVALID_QUERY, () -> catalog.listBlobIds(1));
    catalog.timeMillis += 10_000;
    catalog.expire(10_000);
    assertEquals(List.of(), catalog.state.getQueries());
  }

  private QueryRecord assignDriver(long queryId, int epoch) {
    AssignDriver.Builder assign = AssignDriver.newBuilder().setQueryId(queryId).setEpoch(epoch);
    return catalog.apply(Command.newBuilder().setAssignDriver(assign)).getQuery();
  }

  private List<Integer> checkpointSlice(long queryId, int epoch, long planHash, int slice) {
    CheckpointQuery.Builder checkpoint =
        CheckpointQuery.newBuilder()
            .setQueryId(queryId)
            .setEpoch(epoch)
            .setShape(PlanShape.newBuilder().setPlanHash(planHash))
            .addSlices(SliceResult.newBuilder().setSlice(slice));
    QueryRecord query =
        catalog.apply(Command.newBuilder().setCheckpointQuery(checkpoint)).getQuery();
    return query.getSlicesList().stream().map(SliceResult::getSlice).toList();
  }

  private QueryRecord finishQuery(long queryId, int epoch, String errorCode) {
    FinishQueryRequest.Builder finish =
        FinishQueryRequest.newBuilder()
            .setQueryId(queryId)
            .setEpoch(epoch)
            .setErrorCode(errorCode)
            .addSlices(SliceResult.newBuilder().setSlice(0));
    return catalog.apply(Command.newBuilder().setFinishQuery(finish)).getQuery();
  }

  private QueryRecord cancelQuery(long queryId) {
    CancelQuery.Builder cancel = CancelQuery.newBuilder().setQueryId(queryId);
    return catalog.apply(Command.newBuilder().setCancelQuery(cancel)).getQuery();
  }
}
