package io.kelvin.compute;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.kelvin.protocol.BlobMessages;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.BlobWriter;
import io.kelvin.protocol.DriverMethods;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.protocol.proto.PreviewResultRequest;
import io.kelvin.protocol.proto.PreviewResultResponse;
import io.kelvin.result.SlicePackWriter;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.NettyTransport;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResultPreviewTest {
  private static final int SLICE_COUNT = 8;
  private static final long TIMEOUT_MILLIS = 60_000;
  private static final String QUERY =
      """
      {"dataset": "d", "bbox": [0, 0, 8, 1], "grid": {"resolution": 1},
       "aggregates": {"count": {"op": "count"}}}\
      """;

  /** The preview of a large result reads thousands of slices within one timeout. */
  @Test
  void readsSlicesConcurrently(@TempDir Path directory) throws IOException {
    try (RelayCluster cluster = new RelayCluster(directory)) {
      String storage = cluster.startStorageNode(Long.MAX_VALUE).getInfo().getAddress();
      NettyTransport proxy = cluster.createTransport();
      proxy.register(
          BlobMethods.PING,
          _ -> CompletableFuture.completedFuture(Envelope.of(Empty.getDefaultInstance())));
      Set<Integer> requestedSlices = ConcurrentHashMap.newKeySet();
      CompletableFuture<Void> allRequested = new CompletableFuture<>();
      proxy.register(
          BlobMethods.READ_BLOBS,
          read -> {
            requestedSlices.addAll(read.message().getPartsList());
            if (requestedSlices.size() == SLICE_COUNT) {
              allRequested.complete(null);
            }
            return allRequested.thenCompose(
                _ -> proxy.exchange(storage, BlobMethods.READ_BLOBS, read, TIMEOUT_MILLIS));
          });
      PreviewResultRequest.Builder request = PreviewResultRequest.newBuilder();
      request.getSpecBuilder().setQueryJson(QUERY).setLanguageVersion(1);
      request.getShapeBuilder().setPlanHash(7).setStepsPerBlock(1);
      for (int slice = 0; slice < SLICE_COUNT; slice++) {
        ByteBuffer pack = ByteBuffer.wrap(new SlicePackWriter().toByteArray());
        BlobWriter.write(
                cluster.leader, storage, BlobMessages.createPackId(7, slice), pack, TIMEOUT_MILLIS)
            .join();
        request
            .addSlicesBuilder()
            .setSlice(slice)
            .setFirstBlock(slice)
            .setBlockCount(1)
            .addAddresses(proxy.getAddress());
      }
      String compute = cluster.compute.getInfo().getAddress();
      PreviewResultResponse preview =
          cluster
              .leader
              .call(compute, DriverMethods.PREVIEW_RESULT, request.build(), TIMEOUT_MILLIS)
              .join();
      assertEquals(SLICE_COUNT, preview.getValuesCount());
    }
  }
}
