package io.kelvin.driver;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.DriverMethods;
import io.kelvin.protocol.proto.DescribeSlicesRequest;
import io.kelvin.protocol.proto.DescribeSlicesResponse;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.protocol.proto.ExplainResponse;
import io.kelvin.protocol.proto.PlanUsage;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.StartDriverRequest;
import io.kelvin.protocol.proto.StopDriverRequest;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Starts and stops the drivers that run on one compute node. Confined to the event loop. */
public final class DriverService {
  private static final int MAX_REMEMBERED_QUERY_COUNT = 10_000;
  private static final CompletableFuture<Empty> DONE =
      CompletableFuture.completedFuture(Empty.getDefaultInstance());

  private final DriverContext context;
  private final PlanningResources resources;
  private final Map<Long, QueryDriver> drivers = new HashMap<>();

  /** Keeps a delayed request from starting an epoch a second time. */
  private final LinkedHashMap<Long, Integer> greatestEpochs = new LinkedHashMap<>();

  private long generationId;

  /** Registers the {@link DriverMethods} with the context's transport. */
  public DriverService(DriverContext context) {
    this.context = context;
    resources = PlanningResources.create(context);
    context.transport().register(DriverMethods.START_DRIVER, context.loop(), this::startDriver);
    context.transport().register(DriverMethods.STOP_DRIVER, context.loop(), this::stopDriver);
    context.transport().register(DriverMethods.EXPLAIN, context.loop(), this::explainQuery);
    context
        .transport()
        .register(DriverMethods.DESCRIBE_SLICES, context.loop(), this::describeSlices);
  }

  public PlanUsage getPlanUsage() {
    return resources.memory().getUsage();
  }

  public int getDriverCount() {
    return drivers.size();
  }

  /** Stops every driver and forgets its epoch, since a restored catalog can assign a lower one. */
  public void joinGeneration(long generationId) {
    this.generationId = generationId;
    List.copyOf(drivers.values()).forEach(QueryDriver::stop);
    greatestEpochs.clear();
  }

  private CompletableFuture<Empty> startDriver(StartDriverRequest request) {
    long queryId = request.getSpec().getQueryId();
    int greatestEpoch = greatestEpochs.getOrDefault(queryId, -1);
    if (request.getIncarnation() != context.node().getIncarnation()
        || request.getEpoch() < greatestEpoch) {
      throw new KelvinException(
          ErrorCode.FENCED, "epoch " + request.getEpoch() + " or its node has been superseded");
    }
    if (request.getEpoch() > greatestEpoch) {
      fenceEpoch(queryId, request.getEpoch());
      QueryDriver driver =
          new QueryDriver(
              context,
              resources,
              generationId,
              request,
              stopped -> drivers.remove(queryId, stopped));
      drivers.put(queryId, driver);
      driver.start();
    }
    return DONE;
  }

  private CompletableFuture<Empty> stopDriver(StopDriverRequest request) {
    if (request.getEpoch() >= greatestEpochs.getOrDefault(request.getQueryId(), -1)) {
      fenceEpoch(request.getQueryId(), request.getEpoch());
    }
    return DONE;
  }

  private CompletableFuture<DescribeSlicesResponse> describeSlices(DescribeSlicesRequest request) {
    QueryDriver driver = drivers.get(request.getQueryId());
    return CompletableFuture.completedFuture(
        driver == null ? DescribeSlicesResponse.getDefaultInstance() : driver.describeSlices());
  }

  private void fenceEpoch(long queryId, int epoch) {
    greatestEpochs.putLast(queryId, epoch);
    if (greatestEpochs.size() > MAX_REMEMBERED_QUERY_COUNT) {
      greatestEpochs.pollFirstEntry();
    }
    QueryDriver driver = drivers.get(queryId);
    if (driver != null) {
      driver.stop();
    }
  }

  private CompletableFuture<ExplainResponse> explainQuery(QuerySpec spec) {
    return new QueryExplainer(context, resources, spec).explainQuery();
  }
}
