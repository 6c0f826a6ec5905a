package io.kelvin.transport.http;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.transport.Payload;
import io.kelvin.transport.PayloadSource;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A request whose headers have arrived. The body is received only as the handler reads it. */
public final class HttpRequest {
  private final String method;
  private final String uri;
  private final List<String> pathSegments;
  private final Map<String, List<String>> parameters;
  private final Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final PayloadSource body;
  private final Runnable onAuthenticated;
  private final BooleanSupplier isClientConnected;
  private Map<String, String> pathParameters = Map.of();

  /** Creates a request for {@code uri}, which is the percent-encoded path and query. */
  public HttpRequest(
      String method,
      String uri,
      Iterable<Map.Entry<String, String>> headers,
      PayloadSource body,
      Runnable onAuthenticated,
      BooleanSupplier isClientConnected) {
    this.method = method;
    this.uri = uri;
    this.body = body;
    this.onAuthenticated = onAuthenticated;
    this.isClientConnected = isClientConnected;
    headers.forEach(header -> this.headers.putIfAbsent(header.getKey(), header.getValue()));
    try {
      QueryStringDecoder decoder =
          QueryStringDecoder.builder().semicolonIsNormalChar(true).build(uri);
      parameters = decoder.parameters();
      pathSegments =
          Arrays.stream(decoder.rawPath().split("/", -1))
              .skip(1)
              .map(segment -> new QueryStringDecoder(segment).path())
              .toList();
    } catch (IllegalArgumentException _) {
      throw new KelvinException(ErrorCode.INVALID_INPUT, "the URL has invalid percent-encoding");
    }
  }

  /** Creates a request from memory, such as one that another node has forwarded. */
  public static HttpRequest of(
      String method, String uri, Map<String, String> headers, byte[] body) {
    ByteBuffer unread = ByteBuffer.wrap(body);
    return new HttpRequest(
        method,
        uri,
        headers.entrySet(),
        () -> {
          Payload payload = Payload.wrap(unread.slice());
          unread.position(unread.limit());
          return CompletableFuture.completedFuture(payload);
        },
        () -> {},
        () -> true);
  }

  /**
   * Records that the request has a valid credential. Until then, its connection may hold little
   * input, and is closed if the server is short of memory or connections.
   */
  public void markAuthenticated() {
    onAuthenticated.run();
  }

  public boolean isClientConnected() {
    return isClientConnected.getAsBoolean();
  }

  public String getMethod() {
    return method;
  }

  /** Returns the path and query as sent. It can contain a ticket, so it must not be logged. */
  public String getUri() {
    return uri;
  }

  public String getPath() {
    return "/" + String.join("/", pathSegments);
  }

  public String getPathParameter(String name) {
    String value = pathParameters.get(name);
    if (value == null) {
      throw new IllegalArgumentException("the route has no parameter " + name);
    }
    return value;
  }

  /** Returns the first value of a query parameter. */
  public @Nullable String getParameter(String name) {
    List<String> values = parameters.get(name);
    return values == null ? null : values.getFirst();
  }

  public String getRequiredParameter(String name) {
    String value = getParameter(name);
    if (value == null || value.isEmpty()) {
      throw new KelvinException(ErrorCode.INVALID_INPUT, "parameter " + name + " is missing");
    }
    return value;
  }

  /** Returns a query parameter that must be a non-negative integer if it is present. */
  public long getLongParameter(String name, long defaultValue) {
    String value = getParameter(name);
    return value == null ? defaultValue : parseCount("parameter " + name, value);
  }

  public boolean getBooleanParameter(String name, boolean defaultValue) {
    String value = getParameter(name);
    return switch (value) {
      case null -> defaultValue;
      case "true" -> true;
      case "false" -> false;
      default ->
          throw new KelvinException(
              ErrorCode.INVALID_INPUT,
              "parameter " + name + " must be true or false, got " + Json.describe(value));
    };
  }

  public @Nullable String getHeader(String name) {
    return headers.get(name);
  }

  /** Returns the declared length of the body, or -1. */
  public long getContentLength() {
    String value = getHeader("Content-Length");
    return value == null ? -1 : parseCount("Content-Length", value);
  }

  /** Returns the body as a stream, which can be read once. */
  public PayloadSource getBody() {
    return body;
  }

  /** Reads the whole body, or fails with TOO_LARGE as soon as it exceeds {@code maxBytes}. */
  public CompletableFuture<byte[]> readBody(int maxBytes) {
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    if (getContentLength() > maxBytes) {
      result.completeExceptionally(createTooLarge(maxBytes));
    } else {
      collectBody(new ByteArrayOutputStream(), maxBytes, result);
    }
    return result;
  }

  public List<String> getPathSegments() {
    return pathSegments;
  }

  void setPathParameters(Map<String, String> pathParameters) {
    this.pathParameters = pathParameters;
  }

  private void collectBody(
      ByteArrayOutputStream collected, int maxBytes, CompletableFuture<byte[]> result) {
    body.read()
        .thenAccept(
            payload -> {
              byte[] bytes = new byte[payload.getLength()];
              payload.getBuffer().get(bytes);
              payload.close();
              if (bytes.length > maxBytes - collected.size()) {
                throw createTooLarge(maxBytes);
              }
              collected.writeBytes(bytes);
              if (bytes.length == 0) {
                result.complete(collected.toByteArray());
              } else {
                collectBody(collected, maxBytes, result);
              }
            })
        .exceptionally(
            failure -> {
              result.completeExceptionally(failure);
              return null;
            });
  }

  private static KelvinException createTooLarge(int maxBytes) {
    return new KelvinException(
        ErrorCode.TOO_LARGE, "the request body exceeds the limit of " + maxBytes + " bytes");
  }

  private static long parseCount(String field, String value) {
    try {
      long count = Long.parseLong(value);
      if (count >= 0) {
        return count;
      }
    } catch (NumberFormatException _) {
      // Reported below, like a negative value.
    }
    throw new KelvinException(
        ErrorCode.INVALID_INPUT,
        field + " must be a non-negative integer, got " + Json.describe(value));
  }
}
