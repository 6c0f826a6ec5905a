package io.kelvin.protocol;

import io.kelvin.protocol.proto.CloseQueryRequest;
import io.kelvin.protocol.proto.ContributeRequest;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.protocol.proto.FetchContributionRequest;
import io.kelvin.protocol.proto.FetchPartialRequest;
import io.kelvin.protocol.proto.FetchPartialResponse;
import io.kelvin.protocol.proto.FetchStateRequest;
import io.kelvin.protocol.proto.FetchStateResponse;
import io.kelvin.protocol.proto.ListStatesRequest;
import io.kelvin.protocol.proto.ListStatesResponse;
import io.kelvin.protocol.proto.OpenQueryRequest;
import io.kelvin.protocol.proto.OpenQueryResponse;
import io.kelvin.protocol.proto.SyncRequest;
import io.kelvin.protocol.proto.SyncResponse;
import io.kelvin.transport.Method;

/** Methods of a compute node's executor, which drivers and other executors call. */
public final class ExecutorMethods {
  public static final Method<OpenQueryRequest, OpenQueryResponse> OPEN_QUERY =
      new Method<>(400, "open_query", OpenQueryRequest.parser(), OpenQueryResponse.parser());
  public static final Method<SyncRequest, SyncResponse> SYNC =
      new Method<>(401, "sync", SyncRequest.parser(), SyncResponse.parser());
  public static final Method<CloseQueryRequest, Empty> CLOSE_QUERY =
      new Method<>(402, "close_query", CloseQueryRequest.parser(), Empty.parser());
  public static final Method<ContributeRequest, Empty> CONTRIBUTE =
      new Method<>(403, "contribute", ContributeRequest.parser(), Empty.parser());
  public static final Method<FetchContributionRequest, Empty> FETCH_CONTRIBUTION =
      new Method<>(404, "fetch_contribution", FetchContributionRequest.parser(), Empty.parser())
          .asBulk();
  public static final Method<FetchPartialRequest, FetchPartialResponse> FETCH_PARTIAL =
      new Method<>(
              405, "fetch_partial", FetchPartialRequest.parser(), FetchPartialResponse.parser())
          .asBulk();

  public static final Method<ListStatesRequest, ListStatesResponse> LIST_STATES =
      new Method<>(420, "list_states", ListStatesRequest.parser(), ListStatesResponse.parser());

  public static final Method<FetchStateRequest, FetchStateResponse> FETCH_STATE =
      new Method<>(421, "fetch_state", FetchStateRequest.parser(), FetchStateResponse.parser())
          .asBulk();

  private ExecutorMethods() {}
}
