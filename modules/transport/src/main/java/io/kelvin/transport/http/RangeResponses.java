package io.kelvin.transport.http;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.transport.Payload;
import io.kelvin.transport.PayloadSource;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Range and conditional requests (RFC 9110) for immutable objects. As the RFC permits, a Range
 * header that is malformed or has several ranges is ignored.
 */
public final class RangeResponses {
  private static final Pattern SINGLE_RANGE = Pattern.compile("(?i)bytes=([0-9]*)-([0-9]*)");
  private static final BigInteger MAX_POSITION = BigInteger.valueOf(Long.MAX_VALUE - 1);

  /** The offsets from {@code start} up to, but without, {@code end}. */
  public record Range(long start, long end) {
    public long getLength() {
      return end - start;
    }
  }

  /** Returns a 200 response with one range of an object. */
  public interface RangeReader {
    CompletableFuture<HttpResponse> readRange(Range range);
  }

  private RangeResponses() {}

  /** Returns the ETag of an object of {@code length} bytes that {@code identity} determines. */
  public static String createEtag(ByteBuffer identity, long length) {
    CRC32C checksum = new CRC32C();
    checksum.update(identity);
    return "\"%s-%x\"".formatted(HexFormat.of().toHexDigits((int) checksum.getValue()), length);
  }

  /** Adds an ETag to a response whose first payload is in memory, and determines any remainder. */
  public static HttpResponse addEtag(HttpResponse response) {
    return response.withHeader(
        "ETag", createEtag(response.body().getBuffer(), response.contentLength()));
  }

  /** Answers {@code request} from the whole object; a response without an ETag is passed on. */
  public static CompletableFuture<HttpResponse> serveObject(
      HttpRequest request, HttpResponse whole) {
    String etag = whole.headers().get("ETag");
    if (whole.status() != 200 || etag == null) {
      return CompletableFuture.completedFuture(whole);
    }
    boolean[] isRead = {false};
    CompletableFuture<HttpResponse> response =
        serveObject(
            request,
            whole.contentLength(),
            etag,
            range -> {
              isRead[0] = true;
              return CompletableFuture.completedFuture(sliceResponse(whole, range));
            });
    if (!isRead[0]) {
      whole.discard();
    }
    return response;
  }

  /** Answers {@code request}, and calls {@code reader} on this thread if that needs bytes. */
  public static CompletableFuture<HttpResponse> serveObject(
      HttpRequest request, long length, String etag, RangeReader reader) {
    return selectResponse(request, length, etag, reader)
        .thenApply(
            response -> response.withHeader("ETag", etag).withHeader("Accept-Ranges", "bytes"));
  }

  private static CompletableFuture<HttpResponse> selectResponse(
      HttpRequest request, long length, String etag, RangeReader reader) {
    String requiredEtags = request.getHeader("If-Match");
    if (requiredEtags != null && !matchesEtag(requiredEtags, etag)) {
      return CompletableFuture.completedFuture(
          createError(412, "If-Match does not have the object's ETag " + etag));
    }
    String cachedEtags = request.getHeader("If-None-Match");
    if (cachedEtags != null && matchesEtag(cachedEtags.replace("W/", ""), etag)) {
      return CompletableFuture.completedFuture(HttpResponse.empty(304));
    }
    Range range = parseRange(request, length, etag);
    if (range == null) {
      return reader.readRange(new Range(0, length));
    }
    if (range.getLength() <= 0) {
      return CompletableFuture.completedFuture(
          createError(416, "Range selects none of the object's " + length + " bytes")
              .withHeader("Content-Range", "bytes */" + length));
    }
    String contentRange = "bytes " + range.start() + "-" + (range.end() - 1) + "/" + length;
    return reader
        .readRange(range)
        .thenApply(response -> response.withStatus(206).withHeader("Content-Range", contentRange));
  }

  private static boolean matchesEtag(String header, String etag) {
    return Arrays.stream(header.split(",", -1))
        .map(String::strip)
        .anyMatch(candidate -> candidate.equals(etag) || candidate.equals("*"));
  }

  /** Returns null if the request is for the whole object. */
  private static @Nullable Range parseRange(HttpRequest request, long length, String etag) {
    String header = request.getHeader("Range");
    String condition = request.getHeader("If-Range");
    if (header == null
        || !request.getMethod().equals("GET")
        || (condition != null && !condition.equals(etag))) {
      return null;
    }
    Matcher match = SINGLE_RANGE.matcher(header);
    if (!match.matches() || (match.group(1).isEmpty() && match.group(2).isEmpty())) {
      return null;
    }
    long last = match.group(2).isEmpty() ? length - 1 : parsePosition(match.group(2));
    return match.group(1).isEmpty()
        ? new Range(Math.max(0, length - last), length)
        : new Range(parsePosition(match.group(1)), Math.min(last + 1, length));
  }

  private static long parsePosition(String digits) {
    return new BigInteger(digits).min(MAX_POSITION).longValue();
  }

  private static HttpResponse createError(int status, String message) {
    return HttpResponse.error(new KelvinException(ErrorCode.INVALID_INPUT, message))
        .withStatus(status);
  }

  private static HttpResponse sliceResponse(HttpResponse whole, Range range) {
    if (range.getLength() == whole.contentLength()) {
      return whole;
    }
    RangeSource source = new RangeSource(whole.remainder(), range);
    return new HttpResponse(
        200,
        whole.headers(),
        range.getLength(),
        source.slicePayload(whole.body()),
        whole.remainder() == null ? null : source);
  }

  /** Passes on the part of a stream that lies in a range. */
  private static final class RangeSource implements PayloadSource {
    private final @Nullable PayloadSource source;
    private final Range range;
    private long offset;

    RangeSource(@Nullable PayloadSource source, Range range) {
      this.source = source;
      this.range = range;
    }

    /** Takes the stream's next payload, and returns its bytes in the range. */
    Payload slicePayload(Payload payload) {
      int start = Math.clamp(range.start() - offset, 0, payload.getLength());
      int end = Math.clamp(range.end() - offset, 0, payload.getLength());
      offset += payload.getLength();
      return payload.slice(start, end - start);
    }

    @Override
    public CompletableFuture<Payload> read() {
      if (source == null) {
        return CompletableFuture.completedFuture(Payload.EMPTY);
      }
      return source
          .read()
          .thenCompose(
              payload -> {
                boolean isBeforeRange =
                    payload.getLength() > 0 && offset + payload.getLength() <= range.start();
                Payload slice = slicePayload(payload);
                if (!isBeforeRange) {
                  return CompletableFuture.completedFuture(slice);
                }
                slice.close();
                return read();
              });
    }

    @Override
    public void close() {
      if (source != null) {
        source.close();
      }
    }
  }
}
