package io.kelvin.cluster;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.result.ZeroChunk;
import io.kelvin.transport.Failures;
import io.kelvin.transport.http.HttpHandler;
import io.kelvin.transport.http.HttpRequest;
import io.kelvin.transport.http.HttpResponse;
import io.kelvin.transport.http.RangeResponses;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;

/**
 * The responses to a request for one Zarr chunk. Each names its chunk, so that a client can tell it
 * from a truncated or altered response, and from any other 404.
 */
public final class ChunkResponses {
  private static final String KEY_HEADER = "Kelvin-Chunk-Key";
  private static final String ALLOW_REDIRECT_HEADER = "Kelvin-Allow-Redirect";
  private static final String SHAPE_HEADER = "Kelvin-Chunk-Shape";

  private ChunkResponses() {}

  /**
   * An application can replace GDAL's user agent, but its requests for chunks keep their Accept and
   * Accept-Encoding headers.
   */
  private static boolean isFromGdal(HttpRequest request) {
    return hasGdalUserAgent(request)
        || ("*/*".equals(request.getHeader("Accept"))
            && "gzip".equals(request.getHeader("Accept-Encoding")));
  }

  public static boolean hasGdalUserAgent(HttpRequest request) {
    return String.valueOf(request.getHeader("User-Agent")).startsWith("GDAL/");
  }

  /** Returns whether {@code response} states that its chunk has only empty cells. */
  public static boolean isEmptyChunk(HttpResponse response) {
    return response.status() == 404 && response.headers().containsKey(KEY_HEADER);
  }

  /** Returns whether the client has stated that it handles the failure of a redirect's location. */
  public static boolean allowsRedirect(HttpRequest request) {
    return "true".equals(request.getHeader(ALLOW_REDIRECT_HEADER)) && !isFromGdal(request);
  }

  /**
   * Returns the headers that {@link #allowsRedirect} and {@link #checkChunkShape} need at the
   * leader.
   */
  public static Map<String, String> getForwardedHeaders(HttpRequest request) {
    Map<String, String> headers = new HashMap<>();
    if (allowsRedirect(request)) {
      headers.put(ALLOW_REDIRECT_HEADER, "true");
    }
    String expectedShape = request.getHeader(SHAPE_HEADER);
    if (expectedShape != null) {
      headers.put(SHAPE_HEADER, expectedShape);
    }
    return headers;
  }

  /**
   * Throws {@code conflict} if {@code request} expects another chunk shape than {@code shape}. A
   * query that runs again after a restore can get another one, in which a key names other cells.
   */
  public static void checkChunkShape(HttpRequest request, List<Integer> shape) {
    String expectedShape = request.getHeader(SHAPE_HEADER);
    String actualShape = shape.stream().map(String::valueOf).collect(Collectors.joining(","));
    if (expectedShape != null && !expectedShape.equals(actualShape)) {
      throw new KelvinException(
          ErrorCode.CONFLICT,
          "the array's chunk shape is %s, not %s, as when its query has run again after a restore; open the result again"
              .formatted(Json.describe(actualShape), Json.describe(expectedShape)));
    }
  }

  /** Redirects to the first of the URLs of the chunk's slice pack, and lists the others. */
  public static HttpResponse createRedirect(
      String key, Optional<ZeroChunk> zeroChunk, List<String> packUrls) {
    String parameters =
        zeroChunk
                .map(
                    zeros ->
                        "&zero_count="
                            + zeros.elementCount()
                            + "&zero_bytes="
                            + zeros.elementBytes())
                .orElse("")
            + ("&key=" + encodeKey(key));
    List<String> urls = packUrls.stream().map(url -> url + parameters).toList();
    HttpResponse response = HttpResponse.redirect(urls.getFirst());
    return urls.size() == 1
        ? response
        : response.withHeader(
            "Kelvin-Alternative-Locations", String.join(" ", urls.subList(1, urls.size())));
  }

  /** Returns the {@code zeroChunk} of the redirect that {@code request} follows. */
  public static Optional<ZeroChunk> readZeroChunk(HttpRequest request) {
    long elementCount = request.getLongParameter("zero_count", 0);
    return elementCount == 0
        ? Optional.empty()
        : Optional.of(new ZeroChunk(elementCount, request.getLongParameter("zero_bytes", 0)));
  }

  /**
   * Runs {@code handler} on a request for a chunk. GDAL takes every error status for an empty
   * chunk, so it gets the error's body with the status 200, which it reports as an undecodable
   * chunk.
   */
  public static CompletableFuture<HttpResponse> handleChunkRequest(
      HttpRequest request, HttpHandler handler) {
    if (!isFromGdal(request)) {
      return handler.handle(request);
    }
    return Failures.capture(() -> handler.handle(request))
        .exceptionally(HttpResponse::error)
        .thenApply(
            response ->
                response.status() < 400 || isEmptyChunk(response)
                    ? response
                    : response.withStatus(200));
  }

  /** Returns a chunk whose cells are all empty: {@code zeroChunk} if there is one, or else 404. */
  public static HttpResponse createEmptyResponse(String key, Optional<ZeroChunk> zeroChunk) {
    if (zeroChunk.isPresent()) {
      byte[] chunk = zeroChunk.get().encodeChunk();
      return addChunkHeaders(HttpResponse.bytes(200, HttpResponse.BINARY_TYPE, chunk), key);
    }
    return HttpResponse.error(
            new KelvinException(ErrorCode.NOT_FOUND, "chunk " + Json.describe(key) + " is empty"))
        .withHeader(KEY_HEADER, encodeKey(key));
  }

  /** Adds the key, the checksum and the ETag to a response whose body is the whole chunk. */
  public static HttpResponse addChunkHeaders(HttpResponse response, String key) {
    CRC32C checksum = new CRC32C();
    checksum.update(response.body().getBuffer().duplicate());
    return RangeResponses.addEtag(response)
        .withHeader(KEY_HEADER, encodeKey(key))
        .withHeader("Kelvin-Chunk-Crc32c", HexFormat.of().toHexDigits((int) checksum.getValue()));
  }

  private static String encodeKey(String key) {
    return URLEncoder.encode(key, StandardCharsets.UTF_8);
  }
}
