package io.kelvin.protocol;

import io.kelvin.protocol.proto.CompareTilesRequest;
import io.kelvin.protocol.proto.DescribeSlicesRequest;
import io.kelvin.protocol.proto.DescribeSlicesResponse;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.protocol.proto.ExplainResponse;
import io.kelvin.protocol.proto.MeasureCapacityRequest;
import io.kelvin.protocol.proto.NodeCapacity;
import io.kelvin.protocol.proto.PreviewResultRequest;
import io.kelvin.protocol.proto.PreviewResultResponse;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.ReadChunkRequest;
import io.kelvin.protocol.proto.ReadChunkResponse;
import io.kelvin.protocol.proto.StartDriverRequest;
import io.kelvin.protocol.proto.StopDriverRequest;
import io.kelvin.protocol.proto.TileComparison;
import io.kelvin.transport.Method;

/** Methods that the coordinator leader calls on a compute node. */
public final class DriverMethods {
  public static final Method<StartDriverRequest, Empty> START_DRIVER =
      new Method<>(300, "start_driver", StartDriverRequest.parser(), Empty.parser());
  public static final Method<StopDriverRequest, Empty> STOP_DRIVER =
      new Method<>(301, "stop_driver", StopDriverRequest.parser(), Empty.parser());
  public static final Method<QuerySpec, ExplainResponse> EXPLAIN =
      new Method<>(302, "explain", QuerySpec.parser(), ExplainResponse.parser());

  public static final Method<DescribeSlicesRequest, DescribeSlicesResponse> DESCRIBE_SLICES =
      new Method<>(
          310, "describe_slices", DescribeSlicesRequest.parser(), DescribeSlicesResponse.parser());
  public static final Method<PreviewResultRequest, PreviewResultResponse> PREVIEW_RESULT =
      new Method<>(
              311, "preview_result", PreviewResultRequest.parser(), PreviewResultResponse.parser())
          .asBulk();
  public static final Method<ReadChunkRequest, ReadChunkResponse> READ_CHUNK =
      new Method<>(312, "read_chunk", ReadChunkRequest.parser(), ReadChunkResponse.parser())
          .asBulk();

  public static final Method<CompareTilesRequest, TileComparison> COMPARE_TILES =
      new Method<>(320, "compare_tiles", CompareTilesRequest.parser(), TileComparison.parser());

  public static final Method<MeasureCapacityRequest, NodeCapacity> MEASURE_CAPACITY =
      new Method<>(330, "measure_capacity", MeasureCapacityRequest.parser(), NodeCapacity.parser());

  private DriverMethods() {}
}
