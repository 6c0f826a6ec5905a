package io.kelvin.coordinator.http;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.kelvin.cluster.ChunkResponses;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.export.VirtualGeoTiff;
import io.kelvin.protocol.CoordinatorMemory;
import io.kelvin.protocol.CoordinatorMemory.Share;
import io.kelvin.result.ResultSchema;
import io.kelvin.result.ZarrReader;
import io.kelvin.result.ZarrStore;
import io.kelvin.transport.ByteBudget;
import io.kelvin.transport.Payload;
import io.kelvin.transport.PayloadSource;
import io.kelvin.transport.http.HttpRequest;
import io.kelvin.transport.http.HttpResponse;
import io.kelvin.transport.http.HttpRouter;
import io.kelvin.transport.http.RangeResponses;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Serves an array of a result as a {@link VirtualGeoTiff}. The coordinator that receives the
 * request reads the result's Zarr store from the leader, with the client's token.
 */
final class GeoTiffRoute {
  static final String DIRECTORY_NAME = "arrays";
  private static final String EXTENSION = ".tif";
  private static final int PIECE_BYTES = 1 << 20;

  /** A conversion holds the result's metadata, a chunk, a tile and a piece of the response. */
  private static final long HEAP_BYTES_PER_CONVERSION = 8 << 20;

  private static final Executor VIRTUAL_THREADS = Thread::startVirtualThread;

  private record ChunkKey(String storePath, String metadataEtag, String key) {}

  private final Forwarder forwarder;
  private final ResponseBudget responses;
  private final ByteBudget conversionPermits;

  /**
   * Decoded chunks: neighbouring tiles share them, and so do the bands of one tile. Also the files'
   * headers and directories.
   */
  private final Cache<ChunkKey, byte[]> chunks;

  private final Map<ChunkKey, CompletableFuture<byte[]>> runningEncodings =
      new ConcurrentHashMap<>();

  GeoTiffRoute(Forwarder forwarder, ResponseBudget responses, CoordinatorMemory memory) {
    this.forwarder = forwarder;
    this.responses = responses;
    conversionPermits =
        new ByteBudget(
            Math.max(2, memory.getBytes(Share.GEOTIFF_CONVERSIONS) / HEAP_BYTES_PER_CONVERSION));
    chunks =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(memory.getBytes(Share.GEOTIFF_CHUNKS))
            .weigher((ChunkKey key, byte[] chunk) -> chunk.length + 2 * key.toString().length())
            .build();
  }

  /** GDAL takes a chunk that it cannot fetch for an empty one, so it may not open the store. */
  static void refuseZarrForGdal(HttpRequest request) {
    List<String> segments = request.getPathSegments();
    if (ChunkResponses.hasGdalUserAgent(request)
        && ResultRoutes.findStoreKey(segments).endsWith(ResultSchema.METADATA_KEY)) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          "GDAL would read a failed request for a chunk as empty cells; open /v1/queries/%s/%s/ARRAY%s instead"
              .formatted(segments.get(2), DIRECTORY_NAME, EXTENSION));
    }
  }

  void addTo(HttpRouter localRouter) {
    localRouter.add("GET", "/v1/queries/{id}/" + DIRECTORY_NAME + "/{file}", this::serveFile);
  }

  private CompletableFuture<HttpResponse> serveFile(HttpRequest request) {
    // This authenticates the client, also if every chunk is in the cache.
    String storePath =
        QueryRoutes.PATH
            + "/"
            + URLEncoder.encode(request.getPathParameter("id"), StandardCharsets.UTF_8)
            + "/result.zarr";
    return fetchPath(request, storePath + "/" + ResultSchema.METADATA_KEY)
        .thenCompose(
            metadata -> {
              if (metadata.status() != 200) {
                return CompletableFuture.completedFuture(metadata);
              }
              request.markAuthenticated();
              RemoteStore store = new RemoteStore(request, storePath, metadata);
              return runConversion(() -> store.openFile().getLength())
                  .thenCompose(
                      length ->
                          RangeResponses.serveObject(
                              request,
                              length,
                              RangeResponses.createEtag(ByteBuffer.wrap(store.metadata), length),
                              range -> streamRange(store, range)));
            });
  }

  /** The first piece precedes the status, so that its failure gets an error's body. */
  private CompletableFuture<HttpResponse> streamRange(
      RemoteStore store, RangeResponses.Range range) {
    PayloadSource source =
        new PayloadSource() {
          private long offset = range.start();

          @Override
          public CompletableFuture<Payload> read() {
            long start = offset;
            int length = (int) Math.min(PIECE_BYTES, range.end() - start);
            offset += length;
            return runConversion(() -> store.openFile().readRange(start, length))
                .thenCompose(bytes -> responses.chargeBody(Payload.wrap(ByteBuffer.wrap(bytes))));
          }
        };
    return (store.request.getMethod().equals("HEAD")
            ? CompletableFuture.completedFuture(Payload.EMPTY)
            : source.read())
        .thenApply(first -> HttpResponse.stream("image/tiff", range.getLength(), first, source));
  }

  private <T> CompletableFuture<T> runConversion(Supplier<T> conversion) {
    return conversionPermits
        .acquire(1)
        .thenApplyAsync(_ -> conversion.get(), VIRTUAL_THREADS)
        .whenComplete((_, _) -> conversionPermits.release(1));
  }

  private CompletableFuture<HttpResponse> fetchPath(HttpRequest client, String path) {
    Map<String, String> headers =
        Map.of("Authorization", "Bearer " + Authenticator.getToken(client));
    return forwarder.sendToLeader(HttpRequest.of("GET", path, headers, new byte[0]), Map.of());
  }

  /** The store of one client's request. Its reads block. */
  private final class RemoteStore implements ZarrStore {
    private final HttpRequest request;
    private final String path;
    private final byte[] metadata;
    private final String metadataEtag;

    RemoteStore(HttpRequest request, String path, HttpResponse metadataResponse) {
      this.request = request;
      this.path = path;
      metadata = metadataResponse.getBodyBytes();
      metadataEtag = RangeResponses.createEtag(ByteBuffer.wrap(metadata), metadata.length);
    }

    /** The result is not kept between pieces, so a slow client holds only {@link #metadata}. */
    VirtualGeoTiff openFile() {
      ZarrReader reader = ZarrReader.open(this);
      String fileName = request.getPathParameter("file");
      List<String> fileNames =
          reader.getArrayNames().stream().map(name -> name + EXTENSION).toList();
      if (!fileNames.contains(fileName)) {
        throw new KelvinException(
            ErrorCode.NOT_FOUND,
            "the result has no file %s; its files are %s"
                .formatted(Json.describe(fileName), String.join(", ", fileNames)));
      }
      return new VirtualGeoTiff(
          reader,
          reader.getArrayNames().get(fileNames.indexOf(fileName)),
          (name, encoder) -> getCachedPart(fileName + "#" + name, encoder));
    }

    /** The encoder reads chunks, so it must not run within an operation of the cache. */
    private byte[] getCachedPart(String key, Supplier<byte[]> encoder) {
      ChunkKey cacheKey = new ChunkKey(path, metadataEtag, key);
      byte[] part = chunks.getIfPresent(cacheKey);
      if (part != null) {
        return part;
      }
      CompletableFuture<byte[]> encoding = new CompletableFuture<>();
      CompletableFuture<byte[]> earlier = runningEncodings.putIfAbsent(cacheKey, encoding);
      if (earlier != null) {
        // The earlier request can fail for a reason of its own client.
        return earlier.handle((bytes, _) -> Optional.ofNullable(bytes)).join().orElseGet(encoder);
      }
      try {
        part = encoder.get();
        chunks.put(cacheKey, part);
        encoding.complete(part);
        return part;
      } finally {
        runningEncodings.remove(cacheKey);
        encoding.cancel(false);
      }
    }

    @Override
    public byte @Nullable [] readObject(String key, UnaryOperator<byte[]> decoder) {
      if (key.equals(ResultSchema.METADATA_KEY)) {
        return decoder.apply(metadata);
      }
      ChunkKey cacheKey = new ChunkKey(path, metadataEtag, key);
      byte[] chunk = chunks.getIfPresent(cacheKey);
      if (chunk != null) {
        return chunk;
      }
      if (!request.isClientConnected()) {
        throw new KelvinException(ErrorCode.UNAVAILABLE, "the client closed the connection");
      }
      HttpResponse response = fetchPath(request, path + "/" + key).join();
      if (ChunkResponses.isEmptyChunk(response)) {
        return null;
      }
      if (response.status() != 200) {
        Map<String, Object> error =
            Json.getObject(Json.parseObject(response.getBodyBytes()), "error");
        throw new KelvinException(
            ErrorCode.fromWireName(Json.getString(error, "code")),
            Json.getString(error, "message"));
      }
      chunk = decoder.apply(response.getBodyBytes());
      chunks.put(cacheKey, chunk);
      return chunk;
    }

    @Override
    public String toString() {
      return path;
    }
  }
}
