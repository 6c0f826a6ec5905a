package io.kelvin.coordinator.http;

import io.kelvin.coordinator.leader.LeaderServices;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.membership.Permission;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.core.ResultArray;
import io.kelvin.protocol.DriverMethods;
import io.kelvin.protocol.proto.PreviewResultRequest;
import io.kelvin.protocol.proto.PreviewResultResponse;
import io.kelvin.protocol.proto.QueryRecord;
import io.kelvin.protocol.proto.SliceLocation;
import io.kelvin.protocol.proto.SliceResult;
import io.kelvin.result.ResultSchema;
import io.kelvin.transport.http.HttpResponse;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/** Gets the preview of a result from a compute node. */
final class Previews {
  /**
   * Below the timeout of a follower that forwards the request. The node times each of its reads.
   */
  private static final long TIMEOUT_MILLIS = 110_000;

  private static final long LAST_NODE_PING_TIMEOUT_MILLIS = 30_000;
  private static final int MAX_ATTEMPT_COUNT = 3;

  private Previews() {}

  /** Returns the preview that the parameters {@code array} and {@code step} select. */
  static CompletableFuture<HttpResponse> fetchPreview(
      ApiCall call, QueryRecord record, ResultSchema schema, Executor worker) {
    List<String> names = schema.getArrays().stream().map(ResultArray::name).toList();
    String name =
        Objects.requireNonNullElse(call.request().getParameter("array"), names.getFirst());
    int arrayIndex = names.indexOf(name);
    if (arrayIndex < 0) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          "parameter array must be one of %s, got %s".formatted(names, Json.describe(name)));
    }
    LeaderServices leader = call.leader();
    PreviewResultRequest.Builder request =
        PreviewResultRequest.newBuilder()
            .setSpec(record.getSpec())
            .setShape(record.getShape())
            .setArrayIndex(arrayIndex)
            .setStep(call.getStep(schema.getGrid()));
    record.getSlicesList().stream()
        .filter(slice -> slice.getLength() > 0)
        .forEach(slice -> request.addSlices(locateSlice(leader, slice)));
    return requestPreview(leader, request.build(), chooseNodes(leader))
        .thenApplyAsync(
            preview ->
                HttpResponse.json(
                    200, describePreview(schema.getArrays().get(arrayIndex), names, preview)),
            worker);
  }

  /** Returns a lightly loaded compute node, and then those with the latest heartbeats. */
  private static List<Node> chooseNodes(LeaderServices leader) {
    return Stream.concat(
            Stream.of(leader.queries().chooseComputeNode()),
            leader
                .membership()
                .getNodes(node -> !node.isStorage() && node.permits(Permission.SCHEDULE))
                .stream()
                .sorted(Comparator.comparingLong(Node::getHeartbeatMillis).reversed()))
        .distinct()
        .limit(MAX_ATTEMPT_COUNT)
        .toList();
  }

  /** Calls {@code nodes} in order, while they fail with UNAVAILABLE or answer no ping. */
  private static CompletableFuture<PreviewResultResponse> requestPreview(
      LeaderServices leader, PreviewResultRequest request, List<Node> nodes) {
    String address = nodes.getFirst().getAddress();
    CompletableFuture<PreviewResultResponse> response =
        leader.term().callRelay(address, DriverMethods.PREVIEW_RESULT, request, TIMEOUT_MILLIS);
    if (nodes.size() == 1) {
      return leader.term().watchCall(address, response, LAST_NODE_PING_TIMEOUT_MILLIS);
    }
    return leader
        .term()
        .watchCall(address, response)
        .exceptionallyCompose(
            failure ->
                KelvinException.from(failure).getCode() == ErrorCode.UNAVAILABLE
                    ? requestPreview(leader, request, nodes.subList(1, nodes.size()))
                    : CompletableFuture.failedFuture(failure));
  }

  private static SliceLocation locateSlice(LeaderServices leader, SliceResult slice) {
    List<String> addresses =
        leader.membership().findNodes(slice.getCopiesList()).stream()
            .map(Node::getAddress)
            .toList();
    return SliceLocation.newBuilder()
        .setSlice(slice.getSlice())
        .setFirstBlock(slice.getFirstBlock())
        .setBlockCount(slice.getBlockCount())
        .addAllAddresses(addresses)
        .build();
  }

  private static Map<String, Object> describePreview(
      ResultArray array, List<String> arrayNames, PreviewResultResponse preview) {
    return Json.createObject(
        "array",
        array.name(),
        "arrays",
        arrayNames,
        "units",
        array.attributes().get("units"),
        "width",
        preview.getWidth(),
        "height",
        preview.getHeight(),
        "values",
        preview.getValuesList().stream()
            .map(value -> Double.isFinite(value) ? value : null)
            .toList());
  }
}
