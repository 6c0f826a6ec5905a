package io.kelvin.compute;

import io.kelvin.aggregate.AccumulatorLayout;
import io.kelvin.core.BlockLayout;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.core.Query;
import io.kelvin.core.ResultArray;
import io.kelvin.protocol.BlobMessages;
import io.kelvin.protocol.BlockLayouts;
import io.kelvin.protocol.QuerySpecs;
import io.kelvin.protocol.StatsMessages;
import io.kelvin.protocol.proto.BlobId;
import io.kelvin.protocol.proto.PreviewResultRequest;
import io.kelvin.protocol.proto.PreviewResultResponse;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.SliceLocation;
import io.kelvin.result.ResultSampler;
import io.kelvin.result.ResultSchema;
import io.kelvin.result.SlicePackIndex;
import io.kelvin.transport.Payload;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Samples results for the leader, so that their chunks do not pass through a coordinator. */
final class ResultPreviewer {
  private static final int MAX_PENDING_COUNT = 8;

  /** Each block of a large result is in another slice, and takes three round trips. */
  private static final int MAX_CONCURRENT_SLICE_COUNT = 16;

  private final ResultDownloader downloader;
  private final Executor worker;
  private final Semaphore permits = new Semaphore(MAX_PENDING_COUNT);

  /** Creates a previewer whose reads block {@code worker}. */
  ResultPreviewer(ResultDownloader downloader, Executor worker) {
    this.downloader = downloader;
    this.worker = worker;
  }

  CompletableFuture<PreviewResultResponse> previewResult(PreviewResultRequest request) {
    if (!permits.tryAcquire()) {
      throw new KelvinException(
          ErrorCode.UNAVAILABLE, MAX_PENDING_COUNT + " previews are already pending on this node");
    }
    return CompletableFuture.supplyAsync(() -> sampleResult(request), worker)
        .whenComplete((_, _) -> permits.release());
  }

  private PreviewResultResponse sampleResult(PreviewResultRequest request) {
    QuerySpec spec = request.getSpec();
    Query query = QuerySpecs.parseQuery(spec);
    BlockLayout layout = BlockLayouts.create(query.grid(), request.getShape());
    ResultArray array =
        AccumulatorLayout.create(query, StatsMessages.getDatasetStats(spec))
            .getResultArrays()
            .get(request.getArrayIndex());
    ResultSchema schema =
        new ResultSchema(query, layout, List.of(array), spec.getSnapshotVersion());
    ResultSampler sampler = new ResultSampler(layout, array, request.getStep());
    NavigableSet<Integer> allBlocks = sampler.getBlocks();
    Function<SliceLocation, SliceLocation> sampleSlice =
        slice -> {
          BlobId blob =
              BlobMessages.createPackId(request.getShape().getPlanHash(), slice.getSlice());
          PackReader reader = downloader.createReader(blob, slice.getAddressesList());
          SlicePackIndex index = reader.readIndex().join().contents();
          for (int block : selectBlocks(allBlocks, slice)) {
            index
                .findEntry(schema.getChunkKey(0, block))
                .ifPresent(entry -> addChunk(sampler, block, reader, entry));
          }
          return slice;
        };
    request.getSlicesList().stream()
        .filter(slice -> !selectBlocks(allBlocks, slice).isEmpty())
        .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_SLICE_COUNT, sampleSlice))
        .forEach(_ -> {});
    return PreviewResultResponse.newBuilder()
        .setWidth(sampler.getWidth())
        .setHeight(sampler.getHeight())
        .addAllValues(sampler.getValues())
        .build();
  }

  private static Set<Integer> selectBlocks(NavigableSet<Integer> blocks, SliceLocation slice) {
    return blocks.subSet(slice.getFirstBlock(), slice.getFirstBlock() + slice.getBlockCount());
  }

  /** Only one chunk at a time is outside the downloader's budget. */
  private static void addChunk(
      ResultSampler sampler, int block, PackReader reader, SlicePackIndex.Entry entry) {
    try (Payload value = reader.readValues(List.of(entry)).join()) {
      synchronized (sampler) {
        byte[] bytes = new byte[value.getLength()];
        value.getBuffer().get(bytes);
        sampler.addChunk(block, bytes);
      }
    }
  }
}
