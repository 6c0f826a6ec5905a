package io.kelvin.coordinator.http;

import io.kelvin.coordinator.leader.LeaderServices;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.core.BlockLayout;
import io.kelvin.core.CellMapping;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Grid;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.core.ProjectedMapping;
import io.kelvin.protocol.BlockLayouts;
import io.kelvin.protocol.DriverMethods;
import io.kelvin.protocol.QuerySpecs;
import io.kelvin.protocol.proto.DescribeSlicesRequest;
import io.kelvin.protocol.proto.DescribeSlicesResponse;
import io.kelvin.protocol.proto.QueryPhase;
import io.kelvin.protocol.proto.QueryRecord;
import io.kelvin.protocol.proto.SliceProgress;
import io.kelvin.protocol.proto.SliceResult;
import io.kelvin.protocol.proto.UserRole;
import io.kelvin.transport.http.HttpResponse;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Where a query's slices lie on its grid, and how far each is. */
final class SliceMapRoute {
  private static final int MAX_SIDE_LENGTH = 128;
  private static final long DRIVER_TIMEOUT_MILLIS = 1_000;

  private SliceMapRoute() {}

  static void addTo(LeaderRouter router, Executor worker) {
    router.addRoute(
        "GET",
        "/v1/queries/{id}/slice-map",
        UserRole.USER_ROLE_QUERY,
        call -> {
          QueryRecord record =
              call.leader().queries().getTable().getRecord(QueryRoutes.getQueryId(call));
          if (record.getSpec().getQueryJsonBytes().isEmpty()) {
            throw new KelvinException(
                ErrorCode.CONFLICT,
                "the query has ended, and its text and plan are no longer kept");
          }
          return fetchSlices(call.leader(), record)
              .thenApplyAsync(
                  slices -> HttpResponse.json(200, describeMap(call, record, slices)), worker);
        });
  }

  private static CompletableFuture<DescribeSlicesResponse> fetchSlices(
      LeaderServices leader, QueryRecord record) {
    Node driverNode = leader.membership().findNode(record.getDriver().getNodeId());
    if (record.getPhase() == QueryPhase.QUERY_PHASE_ACTIVE && driverNode != null) {
      DescribeSlicesRequest request =
          DescribeSlicesRequest.newBuilder().setQueryId(record.getSpec().getQueryId()).build();
      return leader
          .term()
          .call(
              driverNode.getAddress(),
              DriverMethods.DESCRIBE_SLICES,
              request,
              DRIVER_TIMEOUT_MILLIS);
    }
    DescribeSlicesResponse.Builder response =
        DescribeSlicesResponse.newBuilder().setShape(record.getShape());
    if (record.getPhase() == QueryPhase.QUERY_PHASE_SUCCEEDED) {
      for (SliceResult slice : leader.queries().getTable().getResultSlices(record)) {
        response.addSlices(
            SliceProgress.newBuilder()
                .setBlockCount(slice.getBlockCount())
                .setNodeId(slice.getCopiesCount() == 0 ? "" : slice.getCopies(0).getNodeId())
                .setIsFinished(true)
                .setProgress(1));
      }
    }
    return CompletableFuture.completedFuture(response.build());
  }

  private static Map<String, Object> describeMap(
      ApiCall call, QueryRecord record, DescribeSlicesResponse response) {
    Grid grid = QuerySpecs.parseGrid(record.getSpec());
    CellMapping.Extent extent = grid.mapping().getExtent();
    int step = call.getStep(grid);
    Map<String, Object> json =
        Json.createObject(
            "bbox",
            List.of(extent.minX(), extent.minY(), extent.getMaxX(), extent.maxY()),
            "width",
            grid.width(),
            "height",
            grid.height(),
            "step_count",
            grid.getStepCount());
    if (grid.hasTimeStep()) {
      json.put(
          "step_time",
          List.of(
              Instant.ofEpochMilli(grid.getStepStartMillis(step)).toString(),
              Instant.ofEpochMilli(grid.getStepStartMillis(step + 1)).toString()));
    }
    if (grid.mapping() instanceof ProjectedMapping mapping) {
      json.put("crs", mapping.crs().identifier());
      json.put("units", mapping.crs().formatUnits());
    }
    json.put(
        "slices", response.getSlicesList().stream().map(SliceMapRoute::describeSlice).toList());
    if (response.getSlicesCount() > 0) {
      json.putAll(
          sampleBlocks(
              BlockLayouts.create(grid, response.getShape()), step, response.getSlicesList()));
    }
    return json;
  }

  /** Returns the slice of each block, or of every n-th block of an axis that has too many. */
  private static Map<String, Object> sampleBlocks(
      BlockLayout layout, int step, List<SliceProgress> slices) {
    TreeMap<Integer, Integer> slicesByFirstBlock = new TreeMap<>();
    int firstBlock = 0;
    for (int index = 0; index < slices.size(); index++) {
      slicesByFirstBlock.put(firstBlock, index);
      firstBlock += slices.get(index).getBlockCount();
    }
    int rowStride = Math.ceilDiv(layout.getBlockRowCount(), MAX_SIDE_LENGTH);
    int columnStride = Math.ceilDiv(layout.getBlockColumnCount(), MAX_SIDE_LENGTH);
    List<List<Integer>> rows = new ArrayList<>();
    for (int row = 0; row < layout.getBlockRowCount(); row += rowStride) {
      List<Integer> indices = new ArrayList<>();
      for (int column = 0; column < layout.getBlockColumnCount(); column += columnStride) {
        int block = layout.getBlockIndex(step / layout.stepsPerBlock(), row, column);
        indices.add(Objects.requireNonNull(slicesByFirstBlock.floorEntry(block)).getValue());
      }
      rows.add(indices);
    }
    return Json.createObject(
        "sample_width",
        columnStride << layout.widthLog2(),
        "sample_height",
        rowStride << layout.heightLog2(),
        "slice_indices",
        rows);
  }

  private static Map<String, Object> describeSlice(SliceProgress slice) {
    boolean hasNode = !slice.getNodeId().isEmpty();
    String state = hasNode ? "running" : "pending";
    if (slice.getIsFinished()) {
      state = hasNode ? "finished" : "empty";
    }
    return Json.createObject(
        "state",
        state,
        "node",
        hasNode ? slice.getNodeId() : null,
        "progress",
        slice.getProgress());
  }
}
