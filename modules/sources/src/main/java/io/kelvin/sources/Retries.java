package io.kelvin.sources;

import io.kelvin.core.Backoff;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.apache.hc.client5.http.utils.DateUtils;

/** Repeats the transfers of a source that fail with an {@link IOException}. */
public final class Retries {
  /** One attempt. */
  public interface Transfer<T> {
    T run() throws IOException;
  }

  /** The server is overloaded or has failed. */
  static final class BusyServerException extends IOException {
    private static final long serialVersionUID = 1;
    private final long retryAfterMillis;

    BusyServerException(String message, long retryAfterMillis) {
      super(message);
      this.retryAfterMillis = retryAfterMillis;
    }
  }

  /** The cause of a failure that is a server's final answer. */
  private static final class StatusException extends Exception {
    private static final long serialVersionUID = 1;
    private final int status;

    StatusException(int status) {
      super("HTTP status " + status);
      this.status = status;
    }
  }

  /** How long a connection, or any one read, may take. */
  static final Duration IO_TIMEOUT = Duration.ofSeconds(60);

  private static final int MAX_ATTEMPT_COUNT = 6;
  private static final long MAX_DELAY_MILLIS = 60_000;
  private static final Backoff BACKOFF = new Backoff(250, MAX_DELAY_MILLIS);

  private Retries() {}

  /** Fails with DATA_UNAVAILABLE, which names {@code location}, after the last attempt. */
  public static <T> T runTransfer(String location, Transfer<T> transfer) {
    for (int attempt = 1; ; attempt++) {
      try {
        return transfer.run();
      } catch (IOException failure) {
        if (attempt == MAX_ATTEMPT_COUNT
            || failure instanceof SSLPeerUnverifiedException
            || (failure instanceof SSLHandshakeException
                && failure.getCause() instanceof CertificateException)) {
          throw new KelvinException(
              ErrorCode.DATA_UNAVAILABLE,
              "%s: cannot be read in %d attempt(s): %s"
                  .formatted(location, attempt, failure.getMessage()));
        }
        long retryAfterMillis = failure instanceof BusyServerException e ? e.retryAfterMillis : 0;
        long backoffMillis = BACKOFF.getDelayMillis(attempt, ThreadLocalRandom.current());
        sleepMillis(Math.clamp(retryAfterMillis, backoffMillis, MAX_DELAY_MILLIS));
      }
    }
  }

  /**
   * Returns the failure for an HTTP {@code status} that no retry would change; throws any other.
   */
  static KelvinException classifyStatus(
      String location, int status, String detail, Optional<String> retryAfter) throws IOException {
    String message = ("HTTP status " + status + " " + detail).strip();
    if (status == 408 || status == 429 || (status >= 500 && status != 501)) {
      throw new BusyServerException(message, retryAfter.map(Retries::parseDelayMillis).orElse(0L));
    }
    return createStatusError(location + ": " + message, status);
  }

  /** Returns a failure for which {@link #findStatus} gives {@code status}. */
  public static KelvinException createStatusError(String message, int status) {
    ErrorCode code = status == 404 || status == 410 ? ErrorCode.NOT_FOUND : ErrorCode.INVALID_INPUT;
    return new KelvinException(code, message, new StatusException(status));
  }

  /** Returns the HTTP status with which a server has refused the request of {@code failure}. */
  public static OptionalInt findStatus(KelvinException failure) {
    return failure.getCause() instanceof StatusException cause
        ? OptionalInt.of(cause.status)
        : OptionalInt.empty();
  }

  /** {@code Retry-After} is a number of seconds or an HTTP date. */
  static long parseDelayMillis(String text) {
    if (text.matches("\\d{1,9}")) {
      return 1000 * Long.parseLong(text);
    }
    Instant time = DateUtils.parseStandardDate(text);
    return time == null ? 0 : Duration.between(Instant.now(), time).toMillis();
  }

  private static void sleepMillis(long millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new KelvinException(ErrorCode.CANCELLED, "the transfer was interrupted");
    }
  }
}
