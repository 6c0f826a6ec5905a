package io.kelvin.testing.simulation;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.kelvin.core.BlockLayout;
import io.kelvin.core.Bounds;
import io.kelvin.core.Grid;
import io.kelvin.planner.QueryModel;
import io.kelvin.protocol.BlockLayouts;
import io.kelvin.protocol.MemoryBudget;
import io.kelvin.protocol.RegionTree;
import io.kelvin.protocol.proto.ContributeRequest;
import io.kelvin.protocol.proto.FetchPartialRequest;
import io.kelvin.protocol.proto.OpenQueryRequest;
import io.kelvin.protocol.proto.OpenQueryResponse;
import io.kelvin.protocol.proto.PlanShape;
import io.kelvin.protocol.proto.StartDriverRequest;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.Method;
import io.kelvin.transport.Payload;
import io.kelvin.transport.Transport;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * Shrinks the sizes in the requests that a node receives, so that a few thousand readings exercise
 * what billions otherwise would. Most new drivers get a plan shape with tiny blocks, slices and
 * tasks, as if an earlier driver had fixed it, and some merges get tiny responses. In a directed
 * scenario every driver gets the same shape, a session reserves no memory for state that grows, and
 * some holders have to fetch a small contribution.
 */
record ShrinkingTransport(
    Transport delegate,
    RandomGenerator random,
    Configuration configuration,
    BooleanSupplier spillsAllBlocks,
    BooleanSupplier hasWholeUnits)
    implements Transport {
  private static final long MAX_SLICE_BYTES = 64 << 10;
  private static final int MAX_BLOCK_COUNT = 300;
  private static final ByteString REGIONS = createRegions();

  @Override
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<Envelope<R>> exchange(
      String address, Method<Q, R> method, Envelope<Q> request, long timeoutMillis) {
    return delegate.exchange(address, method, request, timeoutMillis);
  }

  @Override
  @SuppressWarnings("unchecked") // Shrinking keeps the type of a message.
  public <Q extends MessageLite, R extends MessageLite> void register(
      Method<Q, R> method, Handler<Q, R> handler) {
    delegate.register(
        method,
        request ->
            handler
                .handle(
                    new Envelope<>((Q) shrinkRequest(request.message()), shrinkPayload(request)))
                .thenApply(response -> restoreDenseBytes(request.message(), response)));
  }

  /** The driver must not learn that a session has no memory for blocks, or it opens no slice. */
  @SuppressWarnings("unchecked")
  private <R extends MessageLite> Envelope<R> restoreDenseBytes(
      MessageLite request, Envelope<R> response) {
    return request instanceof OpenQueryRequest open
            && response.message() instanceof OpenQueryResponse opened
            && spillsAllBlocks.getAsBoolean()
        ? Envelope.of((R) opened.toBuilder().setDenseBytes(open.getDenseBytes()).build())
        : response;
  }

  /** Returns a session without memory for blocks, which leaves too little in the pool to borrow. */
  private OpenQueryRequest removeDenseBytes(OpenQueryRequest open) {
    long capacityBytes = new MemoryBudget(configuration.memoryBudgetBytes()).getAccumulatorBytes();
    return open.toBuilder().setDenseBytes(0).setReservationBytes(capacityBytes * 3 / 4).build();
  }

  /** Without its payload, a contribution looks like one that is too large to be sent inline. */
  private Payload shrinkPayload(Envelope<?> request) {
    if (configuration.isDirected()
        && request.message() instanceof ContributeRequest
        && random.nextBoolean()) {
      request.payload().close();
      return Payload.EMPTY;
    }
    return request.payload();
  }

  private MessageLite shrinkRequest(MessageLite request) {
    return switch (request) {
      case StartDriverRequest start when !start.hasShape() ->
          configuration.isDirected() ? addFixedShape(start) : addRandomShape(start);
      case FetchPartialRequest fetch when random.nextBoolean() ->
          fetch.toBuilder().setMaxBytes(1).build();
      case OpenQueryRequest open when spillsAllBlocks.getAsBoolean() -> removeDenseBytes(open);
      case OpenQueryRequest open when configuration.isDirected() ->
          open.toBuilder()
              .setReservationBytes(open.getDenseBytes())
              .clearSessionBytes()
              .clearScanExcessBytes()
              .build();
      default -> request;
    };
  }

  /** The shape has up to 16 by 16 blocks, and about one task per tile. */
  private StartDriverRequest addFixedShape(StartDriverRequest request) {
    QueryModel model = QueryModel.create(request.getSpec());
    Grid grid = model.query().grid();
    PlanShape.Builder shape =
        PlanShape.newBuilder()
            .setBlockWidthLog2(computeSideLog2(grid.width(), 4))
            .setBlockHeightLog2(computeSideLog2(grid.height(), 4))
            .setStepsPerBlock(grid.getStepCount())
            .setTaskReadingCount(50)
            .setSliceReadingCount(100_000);
    if (configuration.sharesScans()) {
      shape.setRegions(REGIONS);
    }
    long blockBytes =
        BlockLayouts.create(grid, shape.build()).getCellsPerBlock() * model.getBufferBytesPerCell();
    shape.setSliceBlockCount(Math.clamp(MAX_SLICE_BYTES / blockBytes, 1, 16));
    return request.toBuilder().setShape(shape).build();
  }

  private StartDriverRequest addRandomShape(StartDriverRequest request) {
    QueryModel model = QueryModel.create(request.getSpec());
    Grid grid = model.query().grid();
    PlanShape.Builder shape =
        PlanShape.newBuilder()
            .setBlockWidthLog2(drawSideLog2(grid.width()))
            .setBlockHeightLog2(drawSideLog2(grid.height()))
            .setStepsPerBlock(random.nextInt(grid.getStepCount()) + 1)
            .setTaskReadingCount(Configuration.choose(random, List.of(500, 2_500, 6_000)))
            .setSliceReadingCount(Configuration.choose(random, List.of(100, 500, 100_000)));
    if (configuration.sharesScans()) {
      shape
          .setStepsPerBlock(grid.getStepCount())
          .setTaskReadingCount(Configuration.choose(random, List.of(50, 200, 500)));
    }
    if (configuration.sharesScans() || random.nextBoolean()) {
      shape.setRegions(REGIONS);
    }
    if (hasWholeUnits.getAsBoolean()) {
      shape
          .setRegions(REGIONS)
          .setUnitReadingCount(shape.getTaskReadingCount())
          .setTaskRowCount(1)
          .setTaskBlockCount(random.nextInt(1, 5));
    }
    BlockLayout layout = BlockLayouts.create(grid, shape.build());
    long blockBytes = layout.getCellsPerBlock() * model.getBufferBytesPerCell();
    if (blockBytes > MAX_SLICE_BYTES
        || layout.getBlockCount() > MAX_BLOCK_COUNT
        || random.nextInt(8) == 0) {
      return request;
    }
    shape.setSliceBlockCount((int) Math.min(random.nextInt(2, 40), MAX_SLICE_BYTES / blockBytes));
    return request.toBuilder().setShape(shape).build();
  }

  /** Returns a side that cuts {@code cellCount} cells into 1 to 16 blocks. */
  private int drawSideLog2(int cellCount) {
    return computeSideLog2(cellCount, random.nextInt(5));
  }

  private static int computeSideLog2(int cellCount, int blockCountLog2) {
    return Math.max(0, Integer.SIZE - Integer.numberOfLeadingZeros(cellCount - 1) - blockCountLog2);
  }

  /** Returns 128 regions of equal area. */
  private static ByteString createRegions() {
    RegionTree.Builder builder = new RegionTree.Builder();
    for (int index = 0; index < 128; index++) {
      double west = index % 16 * 22.5 - 180;
      double south = (index >> 4) * 22.5 - 90;
      builder.addUnit(
          RegionTree.computeKey(new Bounds(west, south, west + 1, south + 1, 0, 0), index), 1);
    }
    return builder.encode(128);
  }
}
